//! `cluster activate-filter`, and checks and deletions after it.

use freshledger_client::{Client, Decision};
use freshledger_cluster::InitOptions;
use freshledger_protocol::account_filter::{FilterChange, FilterStage};
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{
    GroupChange, Identifier, NodeId, Principal, RequestId, Role, ShardId, Write, WriteBody,
};

use crate::raw_connection::{RawConnection, find_document};
use crate::support::TestCluster;

const SHARD_COUNT: u8 = 4;
/// In the first cell. The users' shard is in the second.
const DOCUMENT_SHARD: ShardId = ShardId(0);
const USER_SHARD: ShardId = ShardId(1);

fn list_users() -> impl Iterator<Item = Principal> {
    let users = (0..).map(|index| format!("user:{index}").parse::<Principal>().unwrap());
    users.filter(|user| {
        WriteBody::DeleteAccount(user.clone()).compute_shard(SHARD_COUNT) == USER_SHARD
    })
}

/// Starts two cells with a public document, deletes the first of `list_users`, and activates the filter.
fn start_cluster() -> (TestCluster, Identifier) {
    let options = InitOptions { node_count: 10, shard_count: SHARD_COUNT, ..Default::default() };
    let (cluster, document) =
        (TestCluster::start_with_options(options), find_document(DOCUMENT_SHARD));
    let user = list_users().next().unwrap();
    cluster.run_script(&format!("grant {document} anyone viewer; delete-account {user}"));
    for _ in 0..2 {
        let result = cluster.run_successfully("cluster activate-filter --dir .");
        assert_eq!(result["deleted_account_count"], 1);
    }
    (cluster, document)
}

/// Returns the decision of a check, and the number of its nonces.
async fn count_requests(
    client: &Client,
    document: &Identifier,
    user: &Principal,
) -> (Decision, u64) {
    let count_first_attempts =
        || client.statistics().request_count - client.statistics().retry_count;
    let old_count = count_first_attempts();
    let decision = client.check(document, user).await.unwrap().decision;
    (decision, count_first_attempts() - old_count)
}

#[tokio::test]
async fn check_needs_one_cell_and_a_deletion_needs_all() {
    let (cluster, document) = start_cluster();
    let [old, new, active, kept] = Vec::from_iter(list_users().take(4)).try_into().unwrap();
    let (client, allowed) = (cluster.open_client().await, Decision::Allowed(Role::Viewer));
    client.check(&document, &active).await.unwrap();
    cluster.run_successfully(&format!("delete-account {new}"));
    assert_eq!(count_requests(&client, &document, &active).await, (allowed, 1));
    for user in [&old, &new] {
        assert_eq!(count_requests(&client, &document, user).await, (Decision::Denied, 2));
        assert_eq!(cluster.check_access(&format!("{document} {user}")), "denied");
    }
    cluster.run_successfully("audit");
    let changes = cluster.run_command("changes --json --timeout 2m").expect_code(0).stdout;
    assert!(changes.contains(&new.to_string()) && !changes.contains("filter"), "{changes}");

    let first_cell = [1, 2, 3, 4, 5].map(NodeId);
    cluster.kill_nodes(&first_cell).unwrap();
    cluster
        .run_command(&format!("delete-account {kept} --timeout 2s"))
        .expect_error(3, "unavailable");
    cluster.start_stopped_nodes().unwrap();
    assert_eq!(client.check(&document, &kept).await.unwrap().decision, allowed);
    cluster.kill_nodes(&[6, 7, 8, 9, 10].map(NodeId)).unwrap();
    assert_eq!(client.check(&document, &active).await.unwrap().decision, allowed);
}

#[tokio::test]
async fn deletion_without_a_permit_has_no_leaf_and_no_effect() {
    let (cluster, document) = start_cluster();
    let user = list_users().nth(1).unwrap();
    let body = WriteBody::DeleteAccount(user.clone());
    let writes = vec![Write {
        request_id: RequestId([1; 16]),
        base_size: 0,
        if_version: None,
        body,
        actor: None,
    }];
    let mut connection = RawConnection::open(&cluster, NodeId(6), "writer").await;
    let request = ShardRequest { writes, ..ShardRequest::new(USER_SHARD, 0) };
    assert_eq!(connection.fetch_answer(request).await.write_leaf_indexes, [None]);
    assert_eq!(cluster.check_access(&format!("{document} {user}")), "viewer");
}

#[tokio::test]
async fn removal_from_a_group_cannot_complete_a_filter_that_lacks_a_deleted_account() {
    let options = InitOptions { shard_count: SHARD_COUNT, ..Default::default() };
    let (cluster, document) =
        (TestCluster::start_with_options(options), find_document(DOCUMENT_SHARD));
    let user = list_users().next().unwrap();
    cluster.run_script(&format!("grant {document} anyone viewer; delete-account {user}"));
    let changes = [FilterChange::Raise(FilterStage::Complete)];
    let body = FilterChange::build_write(DOCUMENT_SHARD, SHARD_COUNT, &changes);
    let WriteBody::Group { group, changes } = &body else { panic!("{body:?}") };
    let [GroupChange::Remove(member)] = &changes[..] else { panic!("{changes:?}") };

    let output = cluster.run_command(&format!(
        "group remove group:{group} {member} --config clients/admin/client.toml --timeout 2m"
    ));
    let client = cluster.open_client().await;
    for _ in 0..2 {
        assert_eq!(client.check(&document, &user).await.unwrap().decision, Decision::Denied);
    }
    output.expect_error(2, "reserved");
}
