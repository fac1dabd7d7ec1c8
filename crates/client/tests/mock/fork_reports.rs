//! Which heads a client reports, how often, and when a report counts as done.

use std::sync::Arc;

use freshledger_client::{Client, Error, ForkEvidence, ForkReport};
use freshledger_proof::Hash;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{NodeId, ShardId};
use freshledger_wire::{Request, Response};
use parking_lot::Mutex;

use crate::cluster::{Cluster, build_grant, check_access};

/// The log root of each reported head.
type ReportedRoots = Arc<Mutex<Vec<Hash>>>;

/// Answers each report with `is_conflict`, or refuses it if that is `None`.
fn answer_reports(cluster: &Cluster, is_conflict: fn(NodeId) -> Option<bool>) -> ReportedRoots {
    let roots = ReportedRoots::default();
    let recorded_roots = Arc::clone(&roots);
    cluster.set_handler(move |exchange| {
        let Request::ReportHead(report) = &exchange.request else { return exchange.send_answer() };
        recorded_roots.lock().push(report.heads[0].log_root);
        match is_conflict(exchange.node) {
            Some(is_conflict) => exchange.send_response(Response::HeadChecked { is_conflict }),
            None => exchange.send_refusal(Refusal::NoQuorum),
        }
    });
    roots
}

async fn fetch_evidence(client: &Client, shard: ShardId) -> Arc<ForkEvidence> {
    match client.fetch_head(shard).await {
        Err(Error::Fork(evidence)) => evidence,
        result => panic!("expected a fork, found {result:?}"),
    }
}

#[tokio::test]
async fn undecided_report_never_contains_the_head_of_the_rolled_back_disks() {
    for size in [2, 3, 5] {
        let cluster = Cluster::start(1).await;
        (0..3).for_each(|index| cluster.ledger.lock().write(build_grant(index, 0)));
        let client = cluster.create_client();
        let trusted_root = client.fetch_head(ShardId(0)).await.unwrap().log_root;
        cluster.ledger.lock().replace_history(size);
        // Two answers decide nothing, so the client repeats its report.
        let roots = answer_reports(&cluster, |node| (node.0 <= 2).then_some(false));
        fetch_evidence(&client, ShardId(0)).await;
        while roots.lock().len() < 15 {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        assert!(roots.lock().iter().all(|root| *root == trusted_root), "size {size}");
    }
}

#[tokio::test]
async fn report_needs_three_confirmations() {
    let cluster = Cluster::start(1).await;
    cluster.ledger.lock().write(build_grant(0, 0));
    let client = cluster.create_client();
    check_access(&client).await.unwrap();
    cluster.ledger.lock().replace_history(0);
    let evidence = fetch_evidence(&client, ShardId(0)).await;
    answer_reports(&cluster, |node| (node.0 <= 2).then_some(true));
    assert!(matches!(client.report_fork(&evidence).await, Err(Error::Unavailable(_))));
    answer_reports(&cluster, |node| (node.0 <= 3).then_some(true));
    assert_eq!(client.report_fork(&evidence).await, Ok(ForkReport::Fenced));
}

#[tokio::test]
async fn report_follows_a_moved_shard() {
    let cluster = Cluster::start(2).await;
    let manifest = cluster.add_cell().await;
    let shard = manifest.cells[1].shards.iter().next().unwrap();
    (0..20).for_each(|index| cluster.ledger.lock().write(build_grant(index, 0)));
    let witness = cluster.create_client();
    witness.disable_fork_reports();
    witness.fetch_head(shard).await.unwrap();
    cluster.ledger.lock().replace_history(0);
    let evidence = fetch_evidence(&witness, shard).await;
    cluster.set_handler(move |exchange| match exchange.request {
        Request::GetManifest => {
            exchange.send_response(Response::Manifest(manifest.signed().clone()));
        }
        _ if exchange.node.0 > 5 => {
            exchange.send_response(Response::HeadChecked { is_conflict: true });
        }
        _ => {
            exchange.send_refusal(Refusal::ManifestOutdated(manifest.signed().clone().into()));
        }
    });
    assert_eq!(cluster.create_client().report_fork(&evidence).await, Ok(ForkReport::Fenced));
}
