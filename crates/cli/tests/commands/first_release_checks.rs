//! Checks of a client of wire version 1, which reads the account in parallel with the document.

use freshledger_protocol::wire::{Refusal, Response, ShardRequest};
use freshledger_protocol::{EntryPosition, ObjectKey, Read, ShardId};

use crate::raw_connection::{NODE, RawConnection, SHARD_COUNT, build_request, find_document};
use crate::support::TestCluster;

const SHARD: ShardId = ShardId(0);

/// Returns the reason for which the node refuses `read`, if it does.
async fn find_read_refusal(connection: &mut RawConnection, read: Read) -> Option<String> {
    let shard = read.object().compute_shard(SHARD_COUNT);
    let request = ShardRequest { reads: vec![read], ..ShardRequest::new(shard, 0) };
    match connection.run_request(build_request(vec![request])).await {
        Response::Certified(_) => None,
        Response::Refused(_, Refusal::Invalid(reason)) => Some(reason),
        response => panic!("unexpected response for {read:?}: {response:?}"),
    }
}

/// The same for the access of `principal`. The node must treat its membership alike.
async fn find_refusal(connection: &mut RawConnection, principal: &str) -> Option<String> {
    let (id, position) =
        (find_document(SHARD), EntryPosition::for_principal(&principal.parse().unwrap()));
    let access = Read::Access { object: ObjectKey::for_document(&id), position };
    let membership = Read::Entry { object: ObjectKey::for_group(&id), position };
    let reason = find_read_refusal(connection, access).await;
    assert_eq!(
        find_read_refusal(connection, membership).await,
        reason,
        "membership of {principal}"
    );
    reason
}

/// The header may be that of another check, so its read does not excuse a deleted account.
#[tokio::test]
async fn read_of_the_account_in_the_same_shard_needs_no_filter_while_it_is_active() {
    let (cluster, object) =
        (TestCluster::start_one_shard(), ObjectKey::for_document(&find_document(SHARD)));
    cluster.run_successfully("delete-account user:eve");
    let mut connection = RawConnection::open(&cluster, NODE, "reader").await;
    for (user, is_answered) in [("user:ann", true), ("user:eve", false)] {
        let principal = user.parse().unwrap();
        let access = Read::Access { object, position: EntryPosition::for_principal(&principal) };
        let reads = vec![access, Read::Header { object: ObjectKey::for_account(&principal) }];
        let request = build_request(vec![ShardRequest { reads, ..ShardRequest::new(SHARD, 0) }]);
        match connection.run_request(request).await {
            Response::Certified(_) if is_answered => {}
            Response::Refused(_, Refusal::Invalid(_)) if !is_answered => {}
            response => panic!("unexpected response for {user}: {response:?}"),
        }
    }
}

/// The client may have read the account before its deletion, and would then allow it.
#[tokio::test]
async fn grant_after_a_deletion_is_never_shown_and_other_accounts_need_the_filter() {
    let options =
        freshledger_cluster::InitOptions { shard_count: SHARD_COUNT, ..Default::default() };
    let (cluster, document) = (TestCluster::start_with_options(options), find_document(SHARD));
    cluster.run_script(&format!(
        "delete-account user:eve; grant {document} user:eve editor; grant {document} user:ann editor"
    ));
    let mut connection = RawConnection::open(&cluster, NODE, "reader").await;
    for user in ["user:eve", "user:ann"] {
        let reason = find_refusal(&mut connection, user).await.expect(user);
        assert!(
            reason.contains("upgrade the client") && reason.contains("activate-filter"),
            "{reason}"
        );
    }
    assert_eq!(find_refusal(&mut connection, "anyone").await, None);

    cluster.run_successfully("cluster activate-filter --dir .");
    let reason = find_refusal(&mut connection, "user:eve").await.unwrap();
    assert!(reason.contains("upgrade the client"), "{reason}");
    assert_eq!(find_refusal(&mut connection, "user:ann").await, None);
}
