//! Accounts' deletions without the account filter.

use freshledger_client::Decision;
use freshledger_cluster::InitOptions;
use freshledger_protocol::account_filter::{FilterChange, FilterStage};
use freshledger_protocol::{GroupChange, NodeId, Principal, ShardId, WriteBody};

use crate::raw_connection::find_document;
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

#[test]
fn suspension_and_deletion_need_only_the_cell_of_their_account() {
    let options = InitOptions { node_count: 10, shard_count: SHARD_COUNT, ..Default::default() };
    let (cluster, document) =
        (TestCluster::start_with_options(options), find_document(DOCUMENT_SHARD));
    let [suspended, deleted, active] = Vec::from_iter(list_users().take(3)).try_into().unwrap();
    cluster.run_successfully(&format!("grant {document} anyone viewer"));
    cluster.kill_nodes(&[1, 2, 3, 4, 5].map(NodeId)).unwrap();
    for (index, command) in
        [format!("suspend-account {suspended}"), format!("delete-account {deleted}")]
            .iter()
            .enumerate()
    {
        assert_eq!(cluster.run_successfully(command)["leaf_index"], index);
    }
    cluster.start_stopped_nodes().unwrap();
    for (user, expected) in [(suspended, "denied"), (deleted, "denied"), (active, "viewer")] {
        assert_eq!(cluster.check_access(&format!("{document} {user}")), expected);
    }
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
