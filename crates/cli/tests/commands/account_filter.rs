//! Accounts' deletions without the account filter, and its end in an upgrade.

use freshledger_client::Decision;
use freshledger_cluster::InitOptions;
use freshledger_protocol::account_filter::{FilterStage, Fingerprint};
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{
    GroupChange, Identifier, NodeId, ObjectKey, Principal, Read, RequestId, ShardId, Write,
    WriteBody,
};
use freshledger_wire::filter_changes::FilterChange;

use crate::raw_connection::{RawConnection, find_document};
use crate::support::TestCluster;
use crate::upgrade::start_old_cluster;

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

#[tokio::test(flavor = "multi_thread")]
async fn ledger_with_a_complete_filter_gives_the_same_answers_throughout_its_upgrade() {
    let cluster = start_old_cluster(10);
    for (shard, node) in [(ShardId(0), NodeId(1)), (ShardId(1), NodeId(6))] {
        let body =
            FilterChange::build_write(shard, 2, &[FilterChange::Raise(FilterStage::Complete)]);
        let write = Write {
            request_id: RequestId([1; 16]),
            base_size: 0,
            if_version: None,
            actor: None,
            body,
        };
        let request = ShardRequest { writes: vec![write], ..ShardRequest::new(shard, 0) };
        RawConnection::open(&cluster, node, "admin").await.fetch_answer(request).await;
    }
    cluster.run_script(
        "set-parent plan team; set-parent team root; grant root group:staff commenter; \
         group add group:staff user:bob; group add group:staff user:suspended; \
         grant team user:deleted owner; suspend-account user:suspended; delete-account user:deleted",
    );
    let expected = [
        ("ann", "editor"),
        ("bob", "commenter"),
        ("suspended", ""),
        ("deleted", ""),
        ("other", ""),
    ];
    let checks = expected.map(|(user, _)| {
        (Identifier::parse("id", "plan").unwrap(), format!("user:{user}").parse().unwrap())
    });
    let client = cluster.open_client().await;
    let assert_answers = async || {
        let roles =
            client.check_many(&checks).await.into_iter().map(|it| it.unwrap().decision.role());
        assert_eq!(Vec::from_iter(roles), expected.map(|(_, role)| role.parse().ok()));
    };
    let read_stage = async || {
        let object = ObjectKey::for_first_account(ShardId(0));
        let read = Read::Mark { object, fingerprint: Fingerprint::for_account(&object) };
        client.read(read).await.unwrap().filter_stage().unwrap()
    };
    assert_answers().await;
    assert_eq!(read_stage().await, FilterStage::Complete);
    std::thread::scope(|scope| {
        let upgrade = scope.spawn(|| cluster.run_script("cluster upgrade --dir ."));
        while !upgrade.is_finished() {
            tokio::task::block_in_place(|| {
                tokio::runtime::Handle::current().block_on(assert_answers())
            });
        }
    });
    assert_eq!(read_stage().await, FilterStage::Absent);
    assert_answers().await;
    // These writes convert each header.
    cluster.run_script(
        "grant plan user:new viewer; grant team user:new viewer; grant root user:new viewer; \
         group add group:staff user:new; audit",
    );
    assert_answers().await;
}
