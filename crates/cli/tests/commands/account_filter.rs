//! `cluster activate-filter`, and checks and deletions after it.

use freshledger_client::{Client, Decision};
use freshledger_cluster::InitOptions;
use freshledger_protocol::account_filter::{FilterChange, FilterStage};
use freshledger_protocol::wire::{Refusal, Response, ShardRequest};
use freshledger_protocol::{
    EntryPosition, GroupChange, Identifier, NodeId, ObjectKey, Principal, Read, RequestId, Role,
    ShardId, Write, WriteBody,
};

use crate::raw_connection::{RawConnection, build_request, find_document};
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
async fn deletion_of_an_older_client_is_refused_with_the_advice_to_upgrade() {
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
    let request = build_request(vec![ShardRequest { writes, ..ShardRequest::new(USER_SHARD, 0) }]);
    let response =
        RawConnection::open(&cluster, NodeId(6), "writer").await.run_request(request).await;
    assert!(
        matches!(&response, Response::Refused(_, Refusal::Invalid(reason)) if reason.contains("upgrade the client")),
        "{response:?}"
    );
    assert_eq!(cluster.check_access(&format!("{document} {user}")), "viewer");
}

/// Such a client may have read the account before the suspension, or read it after the resumption.
#[tokio::test]
async fn client_of_wire_version_1_gets_no_grant_or_membership_of_an_account_after_its_suspension() {
    let (cluster, document) = (TestCluster::start(), find_document(DOCUMENT_SHARD));
    let [resumed, suspended, deleted, active] =
        Vec::from_iter(list_users().take(4)).try_into().unwrap();
    cluster.run_script(&format!(
        "suspend-account {resumed}; resume-account {resumed}; cluster activate-filter --dir .; \
         suspend-account {suspended}; delete-account {deleted}; grant {document} anyone viewer"
    ));
    let mut connection = RawConnection::open(&cluster, NodeId(1), "reader").await;
    for (user, is_refused) in
        [(&resumed, true), (&suspended, true), (&deleted, true), (&active, false)]
    {
        let position = EntryPosition::for_principal(user);
        for read in [
            Read::Access { object: ObjectKey::for_document(&document), position },
            Read::Entry { object: ObjectKey::for_group(&document), position },
        ] {
            let shard = read.object().compute_shard(SHARD_COUNT);
            let request = ShardRequest { reads: vec![read], ..ShardRequest::new(shard, 0) };
            match connection.run_request(build_request(vec![request])).await {
                Response::Refused(_, Refusal::Invalid(reason)) if is_refused => {
                    assert!(reason.contains("upgrade the client"), "{reason}");
                }
                Response::Certified(_) if !is_refused => {}
                response => panic!("unexpected response for {user}: {response:?}"),
            }
        }
    }
    assert_eq!(cluster.check_access(&format!("{document} {resumed}")), "viewer");
    cluster.run_successfully("audit");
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

    // An older client does not know that the group is reserved.
    let writes = vec![Write {
        request_id: RequestId([1; 16]),
        base_size: 0,
        if_version: None,
        body,
        actor: None,
    }];
    let shards = vec![ShardRequest { writes, ..ShardRequest::new(DOCUMENT_SHARD, 0) }];
    let mut connection = RawConnection::open(&cluster, NodeId(1), "admin").await;
    let response = connection.run_request(build_request(shards)).await;
    assert!(
        matches!(&response, Response::Refused(_, Refusal::Invalid(reason)) if reason.contains("reserved")),
        "{response:?}"
    );
}
