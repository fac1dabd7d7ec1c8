//! The calls, batching and splitting against correct nodes.

use std::time::{Duration, Instant};

use freshledger_client::{Client, ClientOptions, Decision, Error, WriteRequest};
use freshledger_protocol::{
    CredentialId, CredentialRole, DocumentChange, Identifier, LeafRead, NodeId, ObjectStatus,
    Principal, Read, Rejection, Role, ShardId, WriteBody,
};
use freshledger_verifier::{VerifiedFile, verify_file};
use freshledger_wire::Request;
use futures_util::future::join_all;

use crate::cluster::{Cluster, OPTIONS, build_grant, build_id, build_user, check_access};

#[tokio::test]
async fn every_write_shows_in_the_next_check() -> Result<(), Error> {
    let cluster = Cluster::start(8).await;
    let client = cluster.create_client();
    let (document, group, user) = (build_id(0), build_id(1), build_user(0));
    client.grant(&document, &user, Role::Viewer).await?;
    assert_eq!(check_access(&client).await?, Decision::Allowed(Role::Viewer));
    client.grant(&document, &Principal::Group(group.clone()), Role::Owner).await?;
    client.add_member(&group, &user).await?;
    assert!(client.is_member(&group, &user).await?);
    assert_eq!(client.list_members(&group).await?.entries[0].principal, user);
    assert_eq!(check_access(&cluster.create_client()).await?, Decision::Allowed(Role::Owner));
    client.remove_member(&group, &user).await?;
    assert!(client.revoke(&document, &user).await?.is_changed);
    assert!(!client.revoke(&document, &user).await?.is_changed);
    assert_eq!(check_access(&client).await?, Decision::Denied);
    client.grant(&document, &Principal::Anyone, Role::Editor).await?;
    client.trash(&document).await?;
    assert_eq!(check_access(&client).await?, Decision::Trashed);
    client.untrash(&document).await?;
    assert_eq!(check_access(&client).await?, Decision::Allowed(Role::Editor));
    client.delete_account(&user).await?;
    assert_eq!(client.get_account_status(&user).await?, ObjectStatus::Deleted);
    assert_eq!(check_access(&client).await?, Decision::Denied);
    let conditional = WriteRequest::from(build_grant(0, 1)).if_version(None);
    assert_eq!(client.write(conditional).await, Err(Error::Rejected(Rejection::VersionMismatch)));
    client.delete(&document).await?;
    assert_eq!(client.get_document_status(&document).await?, ObjectStatus::Deleted);
    assert_eq!(client.trash(&document).await, Err(Error::Rejected(Rejection::DocumentDeleted)));
    assert!(client.revoke_credential(CredentialId(9)).await.iter().all(Result::is_ok));
    let statuses = client.get_credential_statuses(CredentialId(9)).await;
    assert_eq!(statuses, vec![Ok(ObjectStatus::Deleted); 8]);
    Ok(())
}

#[tokio::test]
async fn restore_takes_one_request() {
    let cluster = Cluster::start(64).await;
    let working_set: Vec<_> = (0..256).map(|index| (build_id(index), build_user(index))).collect();
    let client = cluster.create_client();
    let restored = client.restore(&working_set).await;
    assert_eq!(restored.heads.unwrap().heads().len(), 64);
    assert_eq!(restored.checks.iter().flatten().count(), 256);
    let statistics = client.statistics();
    assert_eq!(statistics.request_count - statistics.hedge_count, 1);
}

#[tokio::test]
async fn second_write_fetches_all_heads_of_its_cell_and_waits_only_for_its_own() {
    let cluster = Cluster::start(64).await;
    let client = cluster.create_client();
    let first_shard = client.write(build_grant(0, 0)).await.unwrap().shard;
    let mut grants = (1..).map(|index| build_grant(index, 0));
    let grant = grants.find(|grant| grant.compute_shard(64) != first_shard).unwrap();
    let (shard, (sender, receiver)) = (grant.compute_shard(64), std::sync::mpsc::channel());
    cluster.set_handler(move |mut exchange| {
        if let Request::Certified(request) = &mut exchange.request {
            sender.send(request.shards.len()).unwrap();
            request.shards.retain(|request| request.shard == shard);
        }
        exchange.send_answer();
    });
    assert!(client.write(grant).await.unwrap().is_changed);
    assert_eq!(receiver.recv(), Ok(63));
}

#[tokio::test]
async fn concurrent_calls_share_a_nonce_and_get_their_own_answers() {
    let cluster = Cluster::start(2).await;
    (0..100).step_by(3).for_each(|index| cluster.ledger.lock().write(build_grant(index, 0)));
    let client = &cluster.create_client();
    let check =
        |index| async move { client.check(&build_id(index), &build_user(0)).await.unwrap() };
    let results = join_all((0..100).map(check)).await;
    for (index, result) in results.iter().enumerate() {
        assert_eq!(result.decision != Decision::Denied, index % 3 == 0);
        assert_eq!(result.nonce, results[0].nonce);
    }
    assert_ne!(check(0).await.nonce, results[0].nonce);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_batches_are_split_at_the_request_limits() {
    let cluster = Cluster::start(2).await;
    let client = cluster.create_client().with_bulk_priority();
    let mut writes: Vec<_> = (0..3_000).map(|index| build_grant(2 * index, 0).into()).collect();
    let build_change = |index| {
        let user = Principal::User(Identifier::parse("id", format!("{index:0256}")).unwrap());
        DocumentChange::Grant(user, Role::Viewer)
    };
    let changes: Vec<_> = (0..1_000).map(build_change).collect();
    let build_write =
        |index| WriteBody::Document { document: build_id(index), changes: changes.clone() };
    writes.extend((10_000..10_012).map(|index| WriteRequest::from(build_write(index))));
    assert!(client.write_many(writes).await.into_iter().all(|result| result.unwrap().is_changed));
    let checks: Vec<_> = (0..6_000).map(|index| (build_id(index), build_user(0))).collect();
    for (index, result) in client.check_many(&checks).await.into_iter().enumerate() {
        assert_eq!(result.unwrap().decision == Decision::Denied, index % 2 == 1);
    }
    assert!(client.check_many(&[]).await.is_empty());
}

#[tokio::test]
async fn listing_holds_one_version_of_an_acl_that_changes_between_pages() {
    const GRANT_COUNT: usize = 12_000;
    let cluster = Cluster::start(1).await;
    (0..GRANT_COUNT).for_each(|index| cluster.ledger.lock().write(build_grant(0, index)));
    cluster.ledger.lock().write(WriteBody::DeleteAccount(build_user(5_000)));
    let mut roles = [Role::Editor, Role::Owner].into_iter();
    cluster.set_handler(move |exchange| {
        exchange.send_answer();
        let read = exchange.get_certified().and_then(|request| request.shards[0].reads.first());
        if let (Some(Read::List { .. }), Some(role)) = (read, roles.next()) {
            let changes = (0..1_000).map(|index| DocumentChange::Grant(build_user(index), role));
            let body = WriteBody::Document { document: build_id(0), changes: changes.collect() };
            exchange.ledger.lock().write(body);
        }
    });
    let entries = cluster.create_client().list_acl(&build_id(0)).await.unwrap().entries;
    let count_role = |role| entries.iter().filter(|entry| entry.role == Some(role)).count();
    assert_eq!(Role::ALL.map(count_role), [GRANT_COUNT - 1_000, 0, 0, 1_000]);
    let deleted = entries.iter().filter(|entry| entry.is_deleted).map(|entry| &entry.principal);
    assert!(deleted.eq([&build_user(5_000)]));
}

#[tokio::test]
async fn saved_proof_of_a_group_check_verifies_offline() -> Result<(), Error> {
    let cluster = Cluster::start(8).await;
    let client = cluster.create_client();
    client.grant(&build_id(0), &Principal::Group(build_id(1)), Role::Editor).await?;
    client.add_member(&build_id(1), &build_user(0)).await?;
    let saved = client.check_with_proof(&build_id(0), &build_user(0)).await?;
    assert_eq!(saved.result.decision, Decision::Allowed(Role::Editor));
    let root_key = cluster.root_key.to_public_key();
    let verified = verify_file(&saved.to_json(), &root_key, Some(saved.result.nonce));
    assert_eq!(verified, Ok(VerifiedFile::Check(Box::new(saved))));
    Ok(())
}

#[tokio::test]
async fn invalid_input_fails_before_any_request() {
    let client = Cluster::start(1).await.create_client();
    let object = freshledger_protocol::ObjectKey::for_document(&build_id(0));
    let start = freshledger_protocol::EntryPosition::FIRST;
    let empty_write = WriteBody::Document { document: build_id(0), changes: Vec::new() };
    for (error, expected) in [
        (client.write(empty_write).await.err(), "changes"),
        (client.delete_account(&Principal::Anyone).await.err(), "principal"),
        (client.read(Read::List { object, start, limit: 10_001 }).await.err(), "limit"),
        (
            client.read_leaves(ShardId(0), LeafRead::Range { start: 0, count: 0 }).await.err(),
            "count",
        ),
        (client.fetch_head(ShardId(200)).await.err(), "shard"),
    ] {
        assert!(matches!(error, Some(Error::InvalidInput(error)) if error.field == expected));
    }
    assert_eq!(client.statistics().request_count, 0);
}

#[tokio::test]
async fn group_reads_share_one_request_although_the_documents_arrive_separately() {
    let cluster = Cluster::start(8).await;
    let working_set: Vec<_> = (0..32).map(|index| (build_id(index), build_user(index))).collect();
    for (document, _) in &working_set {
        let changes = vec![DocumentChange::Grant(Principal::Group(document.clone()), Role::Viewer)];
        cluster.ledger.lock().write(WriteBody::Document { document: document.clone(), changes });
    }
    let mut is_first = true;
    let mut exchanges = cluster.intercept_requests(move |_| std::mem::take(&mut is_first));
    let run_node = async {
        let mut exchange = exchanges.recv().await.unwrap();
        for shard in exchange.get_certified().unwrap().shards.clone() {
            let Request::Certified(request) = &mut exchange.request else { unreachable!() };
            request.shards = vec![shard];
            exchange.send_answer();
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let options = ClientOptions { coordinator: Some(NodeId(1)), ..OPTIONS };
    let client = Client::from_parts(cluster.build_parts(CredentialRole::Reader), options).unwrap();
    let (restored, ()) = tokio::join!(client.restore(&working_set), run_node);
    assert_eq!(restored.checks.iter().flatten().count(), working_set.len());
    assert_eq!(client.statistics().request_count, 2);
}

#[tokio::test]
async fn unanswered_requests_space_later_ones_but_never_block_them() {
    const CALL_COUNT: usize = 200;
    let cluster = Cluster::start(1).await;
    let options = ClientOptions { coordinator: Some(NodeId(1)), ..OPTIONS };
    let client = Client::from_parts(cluster.build_parts(CredentialRole::Reader), options).unwrap();
    check_access(&client).await.unwrap();
    let (mut exchanges, started_at) = (cluster.intercept_requests(|_| true), Instant::now());
    for client in vec![client; CALL_COUNT] {
        tokio::spawn(async move { check_access(&client).await });
        tokio::task::yield_now().await;
    }
    let (mut read_count, mut request_count) = (0, 0);
    while read_count < CALL_COUNT {
        read_count +=
            exchanges.recv().await.unwrap().get_certified().unwrap().shards[0].reads.len();
        request_count += 1;
    }
    assert!(request_count <= 2 + started_at.elapsed().as_millis(), "{request_count} requests");
}
