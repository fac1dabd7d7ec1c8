//! Widening writes that reach the log after a narrowing of another key of their object.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use freshledger_client::{Client, ClientOptions};
use freshledger_protocol::{Identifier, NodeId, Principal, Role};
use futures_util::future::join_all;
use serde_json::json;
use tokio::task::JoinSet;

use crate::support::{TIMEOUT, TestCluster, open_client, wait_until};

/// Leaves a grant to `anyone` in a paused coordinator until its call was canceled and the
/// document's ACL was emptied. The request's timeout has not passed, so the grant reaches the log.
pub(crate) async fn assert_expired_grant_is_rejected(cluster: &TestCluster) {
    let document = Identifier::parse("document", "late").unwrap();
    let options = ClientOptions { timeout: TIMEOUT, coordinator: Some(NodeId(3)) };
    let client = open_client(cluster.load_client_config(), options).await;
    let alice = "user:alice".parse().unwrap();
    // The grant is sent without a request for its base only if the previous write is recent.
    let receipt = loop {
        let receipt = client.grant(&document, &alice, Role::Owner).await.unwrap();
        cluster.pause_node(NodeId(3)).unwrap();
        let (has_base, request_count) =
            (Arc::new(OnceLock::new()), client.statistics().request_count);
        let writer = client.with_caller_check({
            let has_base = Arc::clone(&has_base);
            move || *has_base.get_or_init(|| true)
        });
        let grant = writer.grant(&document, &Principal::Anyone, Role::Viewer);
        tokio::time::timeout(Duration::from_millis(500), grant).await.unwrap_err();
        if has_base.get().is_some() && client.statistics().request_count > request_count {
            break receipt;
        }
        cluster.resume_node(NodeId(3)).unwrap();
    };
    cluster.run_successfully("revoke late user:alice --node 1");
    let fetch_size = || {
        cluster.run_successfully("heads --node 1")["heads"][receipt.shard.index()]["size"].as_u64()
    };
    let revoked_size = fetch_size();
    cluster.resume_node(NodeId(3)).unwrap();
    wait_until(|| fetch_size() > revoked_size);
    assert_eq!(cluster.run_successfully("acl late")["entries"], json!([]));
}

#[tokio::test]
async fn grant_in_a_paused_coordinator_does_not_follow_a_later_revocation() {
    assert_expired_grant_is_rejected(&TestCluster::start_one_shard()).await;
}

/// Starts a revocation on `document` each millisecond, until the task is aborted.
async fn revoke_continuously(client: Client, document: Identifier) {
    const PENDING_COUNT_MAX: usize = 256;
    let (mut interval, mut calls) =
        (tokio::time::interval(Duration::from_millis(1)), JoinSet::new());
    for index in 0_u64.. {
        interval.tick().await;
        let (client, document) = (client.clone(), document.clone());
        let user = format!("user:revoked-{index}").parse().unwrap();
        calls.spawn(async move { client.revoke(&document, &user).await });
        if calls.len() == PENDING_COUNT_MAX {
            calls.join_next().await.unwrap().unwrap().unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn grants_and_imports_succeed_beside_1000_revocations_a_second() {
    let cluster = TestCluster::start_one_shard();
    let document = Identifier::parse("document", "busy").unwrap();
    let revoker = tokio::spawn(revoke_continuously(cluster.open_client().await, document.clone()));
    wait_until(|| cluster.run_successfully("heads")["heads"][0]["size"].as_u64() > Some(100));
    let client = cluster.open_client().await;
    let users = Vec::from_iter((0..50).map(|index| format!("user:{index}").parse().unwrap()));
    let results = join_all(users.iter().map(|user| client.grant(&document, user, Role::Viewer)));
    assert!(results.await.into_iter().all(|result| result.unwrap().is_changed));
    cluster.run_successfully("grant busy anyone viewer");
    cluster.write_file("grants.csv", "document,principal,role\nbusy,user:imported,editor\n");
    assert_eq!(cluster.run_successfully("import grants.csv")["imported_count"], 1);
    assert!(!revoker.is_finished());
    revoker.abort();
    assert_eq!(cluster.run_successfully("import grants.csv")["already_imported_count"], 1);
    assert_eq!(cluster.run_successfully("acl busy")["entries"].as_array().unwrap().len(), 52);
    cluster.run_successfully("audit");
}

#[test]
fn if_version_covers_only_changes_to_the_written_object() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script("grant plan group:staff owner; group add group:staff user:alice");
    for (change, expected_code) in [
        ("group remove group:staff user:alice", 0),
        ("delete-account user:alice", 0),
        ("revoke plan user:absent", 0),
        ("revoke plan group:staff", 1),
        ("trash plan", 1),
    ] {
        let version = cluster.run_successfully("acl plan")["version"].clone();
        cluster.run_successfully(change);
        let grant = format!("grant plan user:bob viewer --if-version {version}");
        cluster.run_json(&grant).expect_code(expected_code);
    }
}
