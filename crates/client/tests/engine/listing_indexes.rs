//! Every link to a parent has its reverse record, and a backfill indexes old documents.

use std::collections::BTreeSet;

use freshledger_client::DeletionPolicy;
use freshledger_protocol::{
    DocumentChange, EntryPosition, FormatVersion, Identifier, IndexWrite, Principal, Read,
    RequestId, Role, ShardId, Write, WriteBody,
};

use crate::final_deletions::start_writes;
use crate::harness::Harness;
use crate::ledger::{build_id, build_user};
use crate::reverse_index::{
    activate_format, create_old_cluster, is_index_complete, is_prune, run_backfill, run_call,
    wait_for_write, write_all,
};

const FOLDERS: [usize; 2] = [100_000, 100_001];

fn build_body(document: usize, change: DocumentChange) -> WriteBody {
    WriteBody::Document { document: build_id(document), changes: vec![change] }
}

fn build_move(document: usize, parent: usize) -> WriteBody {
    build_body(document, DocumentChange::for_parent(Some(build_id(parent))))
}

fn build_ids(indexes: impl IntoIterator<Item = usize>) -> BTreeSet<Identifier> {
    indexes.into_iter().map(build_id).collect()
}

fn list_children(harness: &mut Harness, parent: usize) -> BTreeSet<Identifier> {
    let read = Read::for_children(&build_id(parent), EntryPosition::FIRST, 10_000);
    let page = run_call(harness, async move |client| client.read(read).await.unwrap());
    page.reverse_records().iter().map(|record| record.target.clone()).collect()
}

fn list_granted(harness: &mut Harness, principal: &Principal) -> BTreeSet<Identifier> {
    let reads =
        [0, 1, 2].map(|it| Read::for_grants(principal, ShardId(it), EntryPosition::FIRST, 10_000));
    let pages = run_call(harness, async move |client| client.read_many(&reads).await);
    let grants = pages.iter().flat_map(|page| page.as_ref().unwrap().indexed_grants());
    grants.map(|grant| grant.document.clone()).collect()
}

#[test]
fn every_way_to_set_a_parent_writes_its_record() {
    let (mut harness, [folder, _]) = (Harness::with_admin_credential(0), FOLDERS);
    write_all(&mut harness, [build_move(0, folder)]);
    let restriction = DocumentChange::for_move(Some(build_id(folder)), true);
    write_all(&mut harness, [build_move(1, folder), build_body(2, restriction)]);
    run_call(&mut harness, async move |client| {
        let overrider = client.with_deletion_policy(DeletionPolicy::Override);
        overrider.write(build_move(3, folder)).await.unwrap();
        let (request_id, body) = (RequestId([1; 16]), build_move(4, folder));
        let write = Write { request_id, base_size: 0, if_version: None, actor: None, body };
        client.write(freshledger_client::WriteRequest::from_write_unchecked(write)).await.unwrap();
    });
    assert_eq!(list_children(&mut harness, folder), build_ids(0..5));
}

#[test]
fn moves_and_deletions_prune_their_records_in_batches() {
    let (mut harness, [old, new]) = (Harness::new(0), FOLDERS);
    write_all(&mut harness, (0..300).map(|document| build_move(document, old)));
    write_all(&mut harness, (0..100).map(|document| build_move(document, new)));
    write_all(&mut harness, (100..200).map(|it| build_body(it, DocumentChange::ClearParent)));
    write_all(&mut harness, [build_move(0, old)]);
    let restriction = DocumentChange::for_move(Some(build_id(old)), true);
    write_all(&mut harness, [build_body(299, restriction)]);
    assert_eq!(list_children(&mut harness, old).len(), 300);
    write_all(&mut harness, (200..255).map(|it| build_body(it, DocumentChange::Delete)));
    assert_eq!(list_children(&mut harness, old), build_ids((255..300).chain([0])));
    assert_eq!(list_children(&mut harness, new), build_ids(1..100));
}

#[test]
fn delayed_prune_keeps_the_record_of_a_document_that_has_returned() {
    let (mut harness, [old, new]) = (Harness::new(0), FOLDERS);
    write_all(&mut harness, (0..256).map(|document| build_move(document, old)));
    let _moves = start_writes(&mut harness, (0..256).map(|it| build_move(it, new)).collect());
    let prune = wait_for_write(&mut harness, is_prune);
    write_all(&mut harness, [build_move(7, old)]);
    harness.send_answer(&prune);
    assert_eq!(list_children(&mut harness, old), build_ids([7]));
}

#[test]
fn backfill_indexes_documents_of_every_format_version_and_resumes() {
    let (mut harness, [old, new]) = (create_old_cluster(FormatVersion::V2), FOLDERS);
    let build_grant = |document, user| {
        build_body(document, DocumentChange::Grant(build_user(user), Role::Editor))
    };
    (0..3_500).for_each(|document| harness.ledger.write(build_grant(document, 0)));
    harness.ledger.shards.iter_mut().for_each(|shard| shard.format_version = FormatVersion::V3);
    (1..1_200).for_each(|user| harness.ledger.write(build_grant(0, user)));
    (3_000..4_000).for_each(|document| harness.ledger.write(build_move(document, old)));
    harness.ledger.write(build_move(3_000, new));
    harness.ledger.write(build_body(3_001, DocumentChange::Delete));
    activate_format(&mut harness);
    // This document's first leaf is a confirmation.
    harness.ledger.write(IndexWrite::ConfirmParent(build_id(4_000)).into());
    harness.ledger.write(build_move(4_000, new));
    let (mut position, mut step_count) = (run_backfill(&mut harness, None, 1), 0);
    while position.is_some() {
        assert!(!is_index_complete(&mut harness) && step_count < 1_000);
        (position, step_count) = (run_backfill(&mut harness, position, 1), step_count + 1);
    }
    assert!(is_index_complete(&mut harness));
    let expected = build_ids((0..3_500).filter(|document| *document != 3_001));
    assert_eq!(list_granted(&mut harness, &build_user(0)), expected);
    for user in (1..1_200).step_by(7) {
        assert_eq!(list_granted(&mut harness, &build_user(user)), build_ids([0]), "{user}");
    }
    assert_eq!(list_children(&mut harness, old), build_ids(3_002..4_000));
    assert_eq!(list_children(&mut harness, new), build_ids([3_000, 4_000]));
}

#[test]
fn backfill_after_a_loss_restores_the_records_of_children() {
    let (mut harness, [folder, _]) = (Harness::with_admin_credential(0), FOLDERS);
    harness.ledger.write(build_move(0, folder));
    activate_format(&mut harness);
    harness.ledger.write(IndexWrite::Begin { shard: ShardId(1), id: [7; 16] }.into());
    assert_eq!(list_children(&mut harness, folder), build_ids([]));
    assert_eq!(run_backfill(&mut harness, None, 100), None);
    assert_eq!(list_children(&mut harness, folder), build_ids([0]));
}

#[test]
fn move_from_before_the_backfill_is_reissued_with_its_record() {
    let (mut harness, [folder, _]) = (create_old_cluster(FormatVersion::V3), FOLDERS);
    let results = start_writes(&mut harness, vec![build_move(0, folder)]);
    let request = wait_for_write(&mut harness, |body| body.find_document() == Some(&build_id(0)));
    activate_format(&mut harness);
    assert_eq!(run_backfill(&mut harness, None, 100), None);
    harness.send_answer(&request);
    harness.answer_requests();
    assert!(results.take().unwrap()[0].as_ref().unwrap().is_changed);
    assert_eq!(list_children(&mut harness, folder), build_ids([0]));
}
