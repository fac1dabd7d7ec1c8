//! Reads and writes that clients have chosen.

use freshledger_protocol::wire::{Refusal, ShardRequest};
use freshledger_protocol::{
    CredentialId, DocumentChange, EntryPosition, Leaf, LeafContent, LeafRead, ObjectKey, Read,
    ShardMask, WriteBody,
};
use freshledger_verifier::ProvenResults;
use freshledger_wire::schedule::Class;

use crate::cells::SHARD_COUNT;
use crate::harness::*;

fn start_write(harness: &mut Harness, client: u64, body: WriteBody) -> usize {
    let request = ShardRequest::new(body.compute_shard(SHARD_COUNT), 0);
    let writes = vec![harness.cells.build_write(body)];
    harness.start_shards(client, Class::Write, vec![ShardRequest { writes, ..request }])
}

fn get_results(harness: &mut Harness, call: usize) -> ProvenResults {
    match harness.finish_call(call).pop() {
        Some(Outcome::Answered(results)) => results,
        outcome => panic!("call {call} has {outcome:?}"),
    }
}

#[test]
fn merged_writes_keep_their_credentials_and_a_revoked_one_fails_alone() {
    let (mut harness, document) = (Harness::new(), find_document(0, 0));
    harness.cells.revoked_credentials.push(CredentialId(3));
    let calls = [1, 2, 3, 4].map(|client| {
        start_write(&mut harness, client, build_grant(&document, &find_user(0, client as usize)))
    });
    assert!(matches!(
        harness.finish_call(calls[2])[..],
        [Outcome::Refused(Refusal::Unauthorized(_))]
    ));
    let indexes = [0, 1, 3]
        .map(|index| get_results(&mut harness, calls[index]).writes[0].unwrap().leaf_index);
    assert_eq!((indexes, harness.gateway.get_statistics().request_count), ([0, 1, 2], 1));
    let request =
        ShardRequest::new(ObjectKey::for_document(&document).compute_shard(SHARD_COUNT), 0);
    let leaf_read = Some(LeafRead::Range { start: 0, count: 10 });
    let call = harness.start_shards(1, Class::Read, vec![ShardRequest { leaf_read, ..request }]);
    let credentials =
        get_results(&mut harness, call).leaves.into_iter().map(|leaf| match leaf.decode() {
            Ok(Leaf { content: LeafContent::Write { credential, .. }, .. }) => credential.0,
            leaf => panic!("expected a write, not {leaf:?}"),
        });
    assert_eq!(Vec::from_iter(credentials), [1, 2, 4]);
}

#[test]
fn write_is_sent_once_and_a_revocation_shares_no_request_with_a_grant() {
    let (mut harness, document, user) = (Harness::new(), find_document(0, 0), find_user(0, 0));
    let grant = start_write(&mut harness, 1, build_grant(&document, &user));
    let revocation =
        start_write(&mut harness, 2, build_change(&document, DocumentChange::Revoke(user)));
    harness.flush();
    assert_eq!(harness.requests.len(), 2);
    for request in std::mem::take(&mut harness.requests) {
        harness.gateway.handle_failure(request.id, ShardMask::EMPTY, Refusal::NotActive);
    }
    for call in [grant, revocation] {
        assert_eq!(harness.finish_call(call), [Outcome::Refused(Refusal::NotActive)]);
    }
    assert_eq!(harness.gateway.get_statistics().request_count, 2);
}

#[test]
fn point_reads_are_merged_and_each_listing_has_its_own_request() {
    let (mut harness, document) = (Harness::new(), find_document(0, 0));
    let (users, object) =
        ([0, 1, 2].map(|index| find_user(0, index)), ObjectKey::for_document(&document));
    users[..2].iter().for_each(|user| harness.cells.write(build_grant(&document, user)));
    let entries = users
        .each_ref()
        .map(|user| Read::Entry { object, position: EntryPosition::for_principal(user) });
    let listing = Read::List { object, start: EntryPosition::FIRST, limit: 10_000 };
    let reads =
        [vec![entries[2], entries[0]], vec![entries[0], entries[1]], vec![listing], vec![listing]];
    let request = ShardRequest::new(object.compute_shard(SHARD_COUNT), 0);
    let calls = reads.map(|reads| {
        harness.start_shards(1, Class::Read, vec![ShardRequest { reads, ..request.clone() }])
    });
    let counts = calls.map(|call| {
        Vec::from_iter(get_results(&mut harness, call).reads.iter().map(|it| it.entries().len()))
    });
    assert_eq!(counts, [vec![0, 1], vec![1, 1], vec![2], vec![2]]);
    let statistics = harness.gateway.get_statistics();
    assert_eq!((statistics.request_count, statistics.read_count), (3, 5));
}
