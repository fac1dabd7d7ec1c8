//! Slow, refusing and replaced nodes.

use std::time::{Duration, Instant};

use freshledger_client::{Client, ClientOptions, Decision, Error};
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{
    CredentialRole, NodeId, ObjectKey, Principal, Role, ShardId, SignedManifest,
};
use freshledger_transport::TextFile;
use freshledger_wire::Request;

use crate::cluster::{Cluster, OPTIONS, SHORT_TIMEOUT, build_id, build_user, check_access};

#[tokio::test]
async fn client_leaves_a_paused_coordinator_and_stays_away() {
    let cluster = Cluster::start(4).await;
    let client = cluster.create_client();
    check_access(&client).await.unwrap();
    let paused = cluster.intercept_next_node();
    check_access(&client).await.unwrap();
    assert!(client.statistics().hedge_count >= 1);
    client.fetch_heads().await.unwrap();
    assert_eq!(paused.len(), 1);
}

#[tokio::test]
async fn client_leaves_a_paused_coordinator_although_its_calls_expire_before_the_silence_timeout() {
    let cluster = Cluster::start(1).await;
    let _paused = cluster.intercept_next_node();
    let client = cluster.create_client().with_timeout(Duration::from_millis(500));
    for failure_count in 0.. {
        assert!(failure_count < 40, "the client never left the paused node");
        if check_access(&client).await.is_ok() {
            break;
        }
    }
}

#[tokio::test]
async fn stalled_cell_gets_at_most_one_copy_for_each_node() {
    let cluster = Cluster::start(1).await;
    let (new_client, running_client) = (cluster.create_client(), cluster.create_client());
    check_access(&running_client).await.unwrap();
    let mut stalled = cluster.intercept_requests(|_| true);
    let result = check_access(&running_client.with_timeout(SHORT_TIMEOUT)).await;
    assert!(matches!(result, Err(Error::Unavailable(_))));
    let mut nodes: Vec<_> = std::iter::from_fn(|| Some(stalled.try_recv().ok()?.node)).collect();
    nodes.sort();
    assert!(nodes.is_sorted_by(|left, right| left < right), "{nodes:?}");

    // A new client, as in a herd, repeats no request within a second.
    assert!(check_access(&new_client.with_timeout(Duration::from_millis(900))).await.is_err());
    assert_eq!(new_client.statistics().hedge_count, 0);
}

#[tokio::test]
async fn refusal_or_lost_connection_moves_the_call_to_another_node() {
    let unauthorized = Refusal::Unauthorized(String::new());
    for refusal in [Some(Refusal::NotActive), Some(Refusal::NoQuorum), Some(unauthorized), None] {
        let cluster = Cluster::start(4).await;
        let mut failing_node = None;
        cluster.set_handler(move |exchange| match &refusal {
            _ if *failing_node.get_or_insert(exchange.node) != exchange.node => {
                exchange.send_answer()
            }
            Some(refusal) => exchange.send_refusal(refusal.clone()),
            None => exchange.close_connection(),
        });
        assert_eq!(check_access(&cluster.create_client()).await, Ok(Decision::Denied));
    }
}

#[tokio::test]
async fn credential_that_every_node_refuses_is_unauthorized() {
    let cluster = Cluster::start(1).await;
    cluster.set_handler(|exchange| exchange.send_refusal(Refusal::Unauthorized("a\nb".into())));
    let result = cluster.create_client().trash(&build_id(0)).await;
    assert_eq!(result, Err(Error::Unauthorized("a b".into())));
}

#[tokio::test]
async fn fixed_coordinator_is_retried_only_after_its_retry_after() {
    let cluster = Cluster::start(1).await;
    let create_client = |node| {
        let options = ClientOptions { coordinator: Some(NodeId(node)), ..OPTIONS };
        Client::from_parts(cluster.build_parts(CredentialRole::Reader), options)
    };
    assert!(matches!(create_client(6), Err(Error::InvalidInput(_))));
    let client = create_client(4).unwrap();
    let mut exchanges = cluster.intercept_requests(|_| true);
    let run_node = async {
        let first = exchanges.recv().await.unwrap();
        let refused_at = Instant::now();
        first.send_refusal(Refusal::Overloaded { retry_after_ms: 100 });
        let second = exchanges.recv().await.unwrap();
        assert!(refused_at.elapsed() >= Duration::from_millis(100));
        second.send_refusal(Refusal::Lagging);
        let third = exchanges.recv().await.unwrap();
        assert_eq!([first.node, second.node, third.node], [NodeId(4); 3]);
        third.send_answer();
    };
    tokio::join!(check_access(&client), run_node).0.unwrap();
}

#[tokio::test]
async fn stalled_shard_fails_only_the_checks_that_need_it() {
    let cluster = Cluster::start(2).await;
    let find_index = |shard, compute_key: fn(usize) -> ObjectKey| {
        (0..).find(|&index| compute_key(index).compute_shard(2) == ShardId(shard)).unwrap()
    };
    let [live_document, stalled_document] = [0, 1].map(|shard| {
        build_id(find_index(shard, |index| ObjectKey::for_document(&build_id(index))))
    });
    let group = build_id(find_index(0, |index| ObjectKey::for_group(&build_id(index))));
    let user = build_user(find_index(0, |index| ObjectKey::for_account(&build_user(index))));
    let client = cluster.create_client();
    client.grant(&live_document, &Principal::Group(group.clone()), Role::Owner).await.unwrap();
    client.add_member(&group, &user).await.unwrap();
    cluster.set_handler(|mut exchange| {
        if let Request::Certified(request) = &mut exchange.request {
            request.shards.retain(|request| request.shard == ShardId(0));
            if request.shards.is_empty() {
                return;
            }
        }
        exchange.send_answer();
    });
    let checks = [(stalled_document, user.clone()), (live_document, user)];
    let restored = client.with_timeout(SHORT_TIMEOUT).restore(&checks).await;
    assert!(matches!(restored.heads, Err(Error::Unavailable(_))));
    assert!(matches!(restored.checks[0], Err(Error::Unavailable(_))));
    assert_eq!(restored.checks[1].as_ref().unwrap().decision, Decision::Allowed(Role::Owner));
}

#[tokio::test]
async fn client_follows_a_redirect_and_stores_the_manifest() {
    let (cluster, directory) = (Cluster::start(4).await, tempfile::tempdir().unwrap());
    let config = cluster.write_config(directory.path());
    let expected = cluster.move_nodes().await.signed().clone();
    let mut redirects = vec![Cluster::start(4).await.move_nodes().await.signed().clone()];
    redirects.push(cluster.get_signed_manifest());
    let newest = expected.clone();
    cluster.set_handler(move |exchange| match exchange.get_certified() {
        Some(request) if request.manifest_version == 1 => {
            let manifest = redirects.pop().unwrap_or(newest.clone());
            exchange.send_refusal(Refusal::ManifestOutdated(Box::new(manifest)));
        }
        _ => exchange.send_answer(),
    });
    let client = Client::open(&config, OPTIONS).await.unwrap();
    client.check_with_proof(&build_id(0), &build_user(0)).await.unwrap();
    client.flush().await.unwrap();
    assert_eq!(SignedManifest::load(&config.manifest_file).unwrap(), expected);
    check_access(&cluster.create_client()).await.unwrap();
}

#[tokio::test]
async fn seed_leads_to_the_manifest_when_every_member_is_gone() {
    let mut cluster = Cluster::start(1).await;
    let manifest = cluster.move_nodes().await;
    cluster.retire_addresses().await;
    let result = check_access(&cluster.create_client().with_timeout(SHORT_TIMEOUT)).await;
    assert!(result.unwrap_err().to_string().contains("cannot connect to a node of shard 0"));
    let mut parts = cluster.build_parts(CredentialRole::Reader);
    parts.seeds.push(manifest.cells[0].members[0].address.clone());
    let client = Client::from_parts(parts, OPTIONS).unwrap();
    check_access(&client).await.unwrap();
    assert_eq!(client.fetch_manifest(NodeId(2)).await, Ok(manifest));
}

#[tokio::test]
async fn timeout_names_the_step_of_the_connection() {
    let mut cluster = Cluster::start(1).await;
    let mut listeners = cluster.replace_addresses().await;
    for expected in ["the TLS handshake timed out", "the TCP connect"] {
        let result =
            check_access(&cluster.create_pinned_client().with_timeout(SHORT_TIMEOUT)).await;
        let message = result.unwrap_err().to_string();
        assert!(
            message.contains("node 1 at 127.0.0.1:") && message.contains(expected),
            "{message}"
        );
        listeners.clear();
    }
}

#[tokio::test]
async fn retired_node_gets_no_credential_as_a_seed_or_at_its_successors_address() {
    let mut cluster = Cluster::start(1).await;
    let retired_address = cluster.retire_first_node();
    // A request follows the credential in the same write.
    let mut requests = cluster.intercept_requests(|exchange| exchange.node == NodeId(1));
    let directory = tempfile::tempdir().unwrap();
    let mut config = cluster.write_config(directory.path());
    config.seeds.push(retired_address);
    // An unknown coordinator makes the client ask every member and seed for its manifest.
    let options = freshledger_client::ClientOptions { coordinator: Some(NodeId(7)), ..OPTIONS };
    let error = Client::open(&config, options).await.unwrap_err();
    assert!(error.to_string().contains("7 is not a member in manifest 2"), "{error}");
    for node in [NodeId(1), NodeId(6)] {
        cluster.create_client().get_node_status(node).await.unwrap_err();
    }
    assert!(requests.try_recv().is_err(), "the retired node received a request");
}

#[tokio::test]
async fn client_adopts_a_retirement_that_another_process_stored_in_the_head_file() {
    let mut cluster = Cluster::start(1).await;
    let directory = tempfile::tempdir().unwrap();
    let config = cluster.write_config(directory.path());
    let client = Client::open(&config, OPTIONS).await.unwrap();
    cluster.retire_first_node();
    let heads = cluster.build_parts(CredentialRole::Reader).heads;
    std::fs::write(&config.head_file, heads.to_json()).unwrap();
    check_access(&client).await.unwrap();
    client.flush().await.unwrap();
    assert_eq!(client.manifest().find_node_cell(NodeId(1)), None);
}

#[tokio::test]
async fn response_that_arrives_slower_than_the_silence_timeout_is_received() {
    let mut cluster = Cluster::start(1).await;
    cluster.throttle_responses(Duration::from_millis(10)).await;
    // Over 10 s on this link, and the longest silence timeout is 8 s.
    let reason = "x".repeat(1 << 20);
    let mut refusal = Some(Refusal::Invalid(reason));
    cluster.set_handler(move |exchange| match refusal.take() {
        Some(refusal) => exchange.send_refusal(refusal),
        None => exchange.send_answer(),
    });
    let client = cluster.create_pinned_client();
    check_access(&client).await.unwrap();
    let statistics = client.statistics();
    assert!(statistics.response_bytes > 1 << 20 && statistics.hedge_count == 0, "{statistics:?}");
}
