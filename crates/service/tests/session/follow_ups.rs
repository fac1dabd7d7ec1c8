//! Reads at the versions that a restore's request has certified.

use std::sync::Arc;

use freshledger_protocol::wire::{Refusal, ShardRequest};
use freshledger_protocol::{
    EntryPosition, Header, Identifier, Nonce, ObjectKey, Parent, Read, ShardId, ShardMask, encode,
};
use freshledger_service::Action;
use freshledger_wire::schedule::Class;
use freshledger_wire::{FollowUpRequest, Request, Response};

use crate::harness::*;

/// Sends a restore's request for shards 0 and 1, and takes its hints.
fn start_restore() -> Harness {
    let mut harness = Harness::new(2);
    let request = build_request([build_reads(0, 1), build_reads(1, 0)]);
    harness.send_request(0, request, build_schedule(Class::Restore));
    assert_eq!(harness.take_responses(0), [(1, Response::GroupHints(Vec::new()))]);
    harness
}

fn send_follow_up(harness: &mut Harness, index: usize, nonce_byte: u8, shards: &[u8]) -> u64 {
    let reads = shards.iter().map(|&shard| (ShardId(shard), build_reads(shard, 1).reads)).collect();
    let request = Request::FollowUp(FollowUpRequest { nonce: Nonce([nonce_byte; 32]), reads });
    harness.send_request(index, request, build_schedule(Class::Restore))
}

#[track_caller]
fn assert_not_retained(harness: &mut Harness, index: usize, nonce_byte: u8) {
    let id = send_follow_up(harness, index, nonce_byte, &[0]);
    let expected = Response::Refused(ShardMask(1), Refusal::NotRetained);
    assert_eq!(harness.take_responses(index), [(id, expected)]);
}

#[test]
fn early_follow_up_is_answered_right_after_the_certificate_without_a_round() {
    let mut harness = start_restore();
    send_follow_up(&mut harness, 0, 1, &[0, 1]);
    assert_eq!((harness.count_actions(), harness.take_responses(0)), (vec![1, 0], vec![]));
    harness.complete_action(0, 0, Some(5));
    let responses = harness.take_responses(0);
    assert!(
        matches!(&responses[..], [(1, Response::Certified(_)), (2, Response::StateProofs(proofs, _))] if proofs.len() == 2),
        "{responses:?}"
    );
}

#[test]
fn late_follow_up_reads_the_certified_version_after_a_newer_head_was_sent() {
    let mut harness = start_restore();
    harness.complete_action(0, 0, Some(5));
    harness.send_reads(0, 1);
    harness.complete_action(0, 0, Some(9));
    harness.take_responses(0);
    harness.connections[0].backend.cold_shards = ShardMask(1);
    let id = send_follow_up(&mut harness, 0, 1, &[0]);
    let action = &harness.connections[0].actions[0];
    assert!(
        matches!(action, Action::ReadDisk(_, job, ..) if job.version.head.size == 5),
        "{action:?}"
    );
    harness.complete_action(0, 0, Some(5));
    let expected = Response::StateProofs(vec![(ShardId(0), Vec::new())], Default::default());
    assert_eq!(harness.take_responses(0), [(id, expected)]);
}

#[test]
fn versions_serve_only_their_nonce_and_connection_and_expire_with_their_memory() {
    let mut harness = start_restore();
    harness.complete_action(0, 0, Some(5));
    harness.take_responses(0);
    assert_not_retained(&mut harness, 0, 2);
    assert_not_retained(&mut harness, 1, 1);
    assert!(harness.service.get_load().request_bytes > 0);
    harness.advance_ms(250);
    assert_not_retained(&mut harness, 0, 1);
    harness.assert_idle();
}

/// Returns a harness with a lease, and with the certificate of a restore at size 5.
fn certify_restore() -> Harness {
    let mut harness = start_restore();
    harness.connections[0].backend.leased_version = Some(build_version(ShardId(0), 5));
    harness.complete_action(0, 0, Some(5));
    harness.take_responses(0);
    harness
}

#[test]
fn versions_are_retained_until_a_follow_up_is_answered() {
    let mut harness = certify_restore();
    for delay_ms in [2_000, 200] {
        harness.advance_ms(delay_ms);
        let id = send_follow_up(&mut harness, 0, 1, &[0]);
        let expected = Response::StateProofs(vec![(ShardId(0), Vec::new())], Default::default());
        assert_eq!(harness.take_responses(0), [(id, expected)]);
    }
    harness.advance_ms(250);
    assert_not_retained(&mut harness, 0, 1);
    harness.assert_idle();
}

#[test]
fn versions_of_a_restore_that_read_the_disk_outlast_its_first_follow_up() {
    let mut harness = start_restore();
    let backend = &mut harness.connections[0].backend;
    backend.leased_version = Some(build_version(ShardId(0), 5));
    backend.cold_shards = ShardId(1).into();
    harness.complete_action(0, 0, Some(5));
    send_follow_up(&mut harness, 0, 1, &[0]);
    harness.advance_ms(600);
    harness.complete_action(0, 0, Some(5));
    harness.advance_ms(600);
    harness.take_responses(0);
    let id = send_follow_up(&mut harness, 0, 1, &[0]);
    let expected = Response::StateProofs(vec![(ShardId(0), Vec::new())], Default::default());
    assert_eq!(harness.take_responses(0), [(id, expected)]);
    harness.advance_ms(4_000);
    harness.assert_idle();
}

#[test]
fn many_later_leaves_end_the_retention() {
    let mut harness = certify_restore();
    harness.send_reads(1, 1);
    harness.complete_action(1, 0, Some(40_000));
    harness.advance_ms(250);
    assert_not_retained(&mut harness, 0, 1);
    harness.assert_idle();
}

#[test]
fn waiting_follow_up_is_refused_with_its_request() {
    let mut harness = start_restore();
    send_follow_up(&mut harness, 0, 1, &[1]);
    harness.complete_action(0, 0, None);
    let expected = [
        (1, Response::Refused(ShardMask(0b11), Refusal::NoQuorum)),
        (2, Response::Refused(ShardMask(0b10), Refusal::NotRetained)),
    ];
    assert_eq!(harness.take_responses(0), expected);
    harness.assert_idle();
}

#[test]
fn follow_up_with_missing_repeated_or_foreign_shards_is_invalid() {
    let mut harness = start_restore();
    for shards in [&[][..], &[0, 0], &[1, 0], &[2], &[200]] {
        send_follow_up(&mut harness, 0, 1, shards);
        let responses = harness.take_responses(0);
        let is_invalid = matches!(responses[..], [(_, Response::Refused(_, Refusal::Invalid(_)))]);
        assert!(is_invalid, "{shards:?}: {responses:?}");
    }
}

#[test]
fn late_follow_up_needs_a_lease_and_the_timeout_ends_the_retention() {
    let mut harness = certify_restore();
    harness.advance_ms(250);
    harness.connections[0].backend.leased_version = None;
    assert_not_retained(&mut harness, 0, 1);
    assert!(harness.service.get_load().request_bytes > 0);
    harness.advance_ms(4_750);
    harness.assert_idle();
}

#[test]
fn follow_up_for_an_ancestor_gets_hints_before_the_certificate() {
    let mut harness = start_restore();
    let read = Read::Access {
        object: *build_reads(0, 1).reads[0].object(),
        position: EntryPosition::LAST,
    };
    let request = FollowUpRequest { nonce: Nonce([1; 32]), reads: vec![(ShardId(0), vec![read])] };
    let id = harness.send_request(0, Request::FollowUp(request), build_schedule(Class::Restore));
    assert_eq!(harness.take_responses(0), [(id, Response::GroupHints(Vec::new()))]);
}

#[test]
fn restore_gets_ancestor_hints_with_its_request_and_with_every_follow_up_but_the_first() {
    let parent_id = Identifier::parse("id", "f").unwrap();
    let parent = ObjectKey::for_document(&parent_id);
    let [document, root] = [1, 2].map(|byte| ObjectKey { digest: [byte; _], ..parent });
    let link = Parent { document: parent_id, added_index: 0 };
    let header = Header { parent: Some(link.into()), ..Header::default() };
    let mut harness = Harness::new(1);
    let leased_version = &mut harness.connections[0].backend.leased_version;
    let version = Arc::make_mut(leased_version.insert(build_version(ShardId(0), 5)));
    let mut editor = version.state.edit();
    editor.insert(document.to_header_key(), &encode(&header)).unwrap();
    editor.insert(document.to_entry_key(&EntryPosition::ANCESTOR_HINTS), &encode(&root)).unwrap();
    version.state = editor.finish();

    let reads = vec![Read::Access { object: document, position: EntryPosition::LAST }];
    let request = build_request([ShardRequest { reads: reads.clone(), ..build_reads(0, 0) }]);
    harness.send_request(0, request, build_schedule(Class::Restore));
    let chains = Response::AncestorHints(vec![vec![document, parent, root]]);
    assert_eq!(harness.take_responses(0), [(1, chains), (1, Response::GroupHints(Vec::new()))]);
    harness.complete_action(0, 0, Some(5));
    harness.take_responses(0);
    let request = FollowUpRequest { nonce: Nonce([1; 32]), reads: vec![(ShardId(0), reads)] };
    for is_hinted in [false, true] {
        let request = Request::FollowUp(request.clone());
        let id = harness.send_request(0, request, build_schedule(Class::Restore));
        let mut responses = harness.take_responses(0);
        assert!(matches!(responses.pop(), Some((_, Response::StateProofs(..)))));
        assert_eq!(responses.pop(), Some((id, Response::GroupHints(Vec::new()))));
        let expected = is_hinted.then(|| (id, Response::AncestorHints(vec![vec![parent, root]])));
        assert_eq!(responses, expected.as_slice());
    }
}

#[test]
fn ancestor_hints_precede_only_the_answers_of_scheduled_requests_outside_a_restore() {
    for (class, is_hinted) in
        [(Some(Class::Read), true), (Some(Class::Restore), false), (None, false)]
    {
        let (mut harness, chains) = (Harness::new(1), vec![vec![ObjectKey::for_membership(); 2]]);
        harness.connections[0].backend.hints.ancestor_chains.clone_from(&chains);
        harness.send_request(0, build_request([build_reads(0, 1)]), class.and_then(build_schedule));
        harness.take_responses(0);
        harness.complete_action(0, 0, Some(5));
        let mut responses = harness.take_responses(0);
        assert!(matches!(responses.pop(), Some((1, Response::Certified(_)))));
        let expected = is_hinted.then_some((1, Response::AncestorHints(chains)));
        assert_eq!(responses, expected.as_slice());
    }
}
