//! Checks of a client of wire version 1, which reads the account in parallel with the document.

use freshledger_protocol::wire::{Refusal, Response, ShardRequest};
use freshledger_protocol::{EntryPosition, ObjectKey, Read, ShardId};

use crate::raw_connection::{NODE, RawConnection, build_request, find_document};
use crate::support::TestCluster;

const SHARD: ShardId = ShardId(0);

/// Returns the reason for which the node refuses to read the access of `principal`, if it does.
async fn find_refusal(connection: &mut RawConnection, principal: &str) -> Option<String> {
    let object = ObjectKey::for_document(&find_document(SHARD));
    let position = EntryPosition::for_principal(&principal.parse().unwrap());
    let reads = vec![Read::Access { object, position }];
    let request = build_request(vec![ShardRequest { reads, ..ShardRequest::new(SHARD, 0) }]);
    match connection.run_request(request).await {
        Response::Certified(_) => None,
        Response::Refused(_, Refusal::Invalid(reason)) => Some(reason),
        response => panic!("unexpected response for {principal}: {response:?}"),
    }
}

/// The client may have read the account before its deletion, and would then allow it.
#[tokio::test]
async fn grant_after_a_deletion_is_never_shown_and_other_accounts_need_the_filter() {
    let options = freshledger_cluster::InitOptions { shard_count: 4, ..Default::default() };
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
