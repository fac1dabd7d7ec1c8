//! Restores that wait for a real node before their TLS handshakes.

use freshledger_cluster::InitOptions;
use freshledger_protocol::{Identifier, Principal, Role};
use freshledger_transport::ClientTls;
use freshledger_wire::schedule::{CallHeader, CallNotice};
use futures_util::future::join_all;
use tokio::net::TcpStream;

use crate::raw_connection::{NODE, fetch_metric};
use crate::support::{TIMEOUT, TestCluster, wait_until};

/// Each node admits four restores at a time.
fn start_cluster() -> TestCluster {
    let settings = "[clients]\nwindow_reads = 1".parse().unwrap();
    TestCluster::start_with_options(InitOptions { shard_count: 4, settings, ..Default::default() })
}

#[tokio::test]
async fn excess_handshakes_are_queued_and_then_continue_or_are_refused() {
    let cluster = start_cluster();
    let address = cluster.load_node_config(NODE).unwrap().listen_address;
    let tls = ClientTls::new(&cluster.root_key());
    // The connections stay open without a hello, so each holds its capacity until the announcement ends.
    let connect = async |timeout_ms: u32| {
        let header = CallHeader { rank: 0, cost: u32::MAX, timeout_ms, is_redirected: true };
        let (stream, mut notices) = (TcpStream::connect(address).await.unwrap(), Vec::new());
        let result = tls.connect_for_call(stream, NODE, header, |it| notices.push(it)).await;
        (result, notices)
    };
    let timeouts_ms = [60_000; 40].into_iter().chain([0; 40]);
    let results = join_all(timeouts_ms.map(connect)).await;
    let (long_calls, expired_calls) = results.split_at(40);
    assert!(long_calls.iter().all(|(result, _)| result.is_ok()));
    assert!(long_calls.iter().any(|(_, it)| matches!(it[..], [CallNotice::Queued { .. }, ..])));
    let refused = Vec::from_iter(expired_calls.iter().filter(|(result, _)| result.is_err()));
    assert!(!refused.is_empty());
    assert!(refused.iter().all(|(_, it)| matches!(it[..], [.., CallNotice::Refused { .. }])));
    wait_until(|| fetch_metric(&cluster, "waiting_restores") == Some(0));
}

#[tokio::test]
async fn herd_beyond_the_admission_limit_gets_fresh_answers() {
    let cluster = start_cluster();
    let (document, user) = (
        Identifier::parse("id", "roadmap").unwrap(),
        Principal::User(Identifier::parse("id", "alice").unwrap()),
    );
    let writer = cluster.open_client().await;
    writer.grant(&document, &user, Role::Editor).await.unwrap();
    let clients = join_all((0..100).map(|_| cluster.open_client())).await;
    writer.revoke(&document, &user).await.unwrap();
    let working_set = [(document, user)];
    let restore = async |client: &freshledger_client::Client| {
        client.with_timeout(TIMEOUT).restore(&working_set).await
    };
    for restored in join_all(clients.iter().map(restore)).await {
        restored.heads.unwrap();
        let [result] = restored.checks.try_into().unwrap();
        assert_eq!(result.unwrap().decision, freshledger_client::Decision::Denied);
    }
}
