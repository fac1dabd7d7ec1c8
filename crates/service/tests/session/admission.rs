//! Classes, credits, notices and expiry.

use freshledger_protocol::DocumentChange::{Trash, Untrash};
use freshledger_protocol::wire::{Refusal, ShardRequest};
use freshledger_protocol::{CredentialRole, NodeId, ShardMask, encode};
use freshledger_wire::schedule::{Class, EstimateCost, SILENCE_MAX, Schedule};
use freshledger_wire::{Request, Response};

use crate::harness::*;

/// Returns the class whose full queue makes `request` wait.
fn find_class(role: CredentialRole, request: &Request, stated: Option<Class>) -> Option<Class> {
    Class::ALL.into_iter().find(|&class| {
        let mut harness = Harness::new(1);
        while harness.service.get_load().waiting_count == 0 {
            harness.send_request(0, build_request([build_reads(0, 0)]), build_schedule(class));
        }
        let index = harness.open_connection(role);
        harness.send_request(index, request.clone(), stated.and_then(build_schedule));
        harness.service.get_load().waiting_count == 2
    })
}

#[test]
fn stated_class_holds_only_for_contents_and_credentials_that_belong_in_it() {
    use Class::*;
    use CredentialRole::*;
    let revocation = build_writes(&[Trash]);
    let mixed = ShardRequest { reads: build_reads(0, 1).reads, ..revocation.clone() };
    let [head, read, revocation, grant, mixed] =
        [build_reads(0, 0), build_reads(0, 1), revocation, build_writes(&[Trash, Untrash]), mixed]
            .map(|shard| build_request([shard]));
    for (role, request, stated, expected) in [
        (Writer, &revocation, Some(Narrowing), Narrowing),
        (Writer, &revocation, None, Narrowing),
        (Writer, &revocation, Some(Bulk), Bulk),
        (Writer, &grant, Some(Narrowing), Write),
        (Writer, &grant, None, Write),
        (Writer, &head, Some(Narrowing), Narrowing),
        (Writer, &head, Some(Write), Write),
        (Writer, &mixed, Some(Narrowing), Read),
        (Writer, &read, Some(Write), Read),
        (Reader, &head, Some(Narrowing), Read),
        (Reader, &read, Some(Restore), Restore),
        (Reader, &read, None, Read),
        (Admin, &Request::GetStatus, None, Narrowing),
        (Reader, &Request::GetStatus, Some(Narrowing), Read),
        (Reader, &Request::GetManifest, None, Read),
    ] {
        assert_eq!(
            find_class(role, request, stated),
            Some(expected),
            "{role} {stated:?} {request:?}"
        );
    }
}

#[test]
fn unauthorized_or_invalid_request_is_refused_without_waiting() {
    let mut harness = Harness::new(1);
    harness.send_reads(0, 256);
    let index = harness.open_connection(CredentialRole::Reader);
    for shard in
        [build_writes(&[Trash]), build_reads(2, 1), build_reads(255, 1), build_reads(0, 513)]
    {
        harness.send_request(index, build_request([shard]), build_schedule(Class::Read));
        let responses = harness.take_responses(index);
        assert!(matches!(
            responses[..],
            [(_, Response::Refused(_, Refusal::Unauthorized(_) | Refusal::Invalid(_)))]
        ));
    }
    harness.complete_action(0, 0, Some(1));
    harness.assert_idle();
}

#[test]
fn waiting_request_gets_its_credit_at_once_and_connections_share_it_equally() {
    let mut harness = Harness::new(4);
    (0..4).for_each(|index| harness.send_reads(index, 256));
    let get_credit =
        |harness: &Harness, index: usize| harness.connections[index].frames.last().unwrap().credit;
    assert_eq!(get_credit(&harness, 3), Some(8 * WINDOW_BYTES as u32 / 4));
    for (index, busy_count) in [3, 2, 1, 1].into_iter().enumerate() {
        assert_eq!(harness.count_actions().iter().sum::<usize>(), 1);
        harness.complete_action(index, 0, Some(1));
        assert_eq!(get_credit(&harness, index), Some(8 * WINDOW_BYTES as u32 / busy_count));
    }
}

#[test]
fn bulk_work_gets_one_request_at_a_time_only_beside_other_requests() {
    let mut harness = Harness::new(1);
    harness.send_reads(0, 1);
    harness.complete_action(0, 0, Some(1));
    for expected in [1, 8 * WINDOW_BYTES as u32] {
        harness.send_request(0, build_request([build_reads(0, 1)]), build_schedule(Class::Bulk));
        harness.complete_action(0, 0, Some(1));
        assert_eq!(harness.connections[0].frames.pop().unwrap().credit, Some(expected));
        harness.advance_ms(100);
    }
}

#[test]
fn stalled_shard_leaves_the_window_and_the_credit_to_the_others() {
    let mut harness = Harness::new(2);
    harness.send_reads(0, 512);
    harness.send_request(1, build_request([build_reads(1, 1)]), build_schedule(Class::Read));
    assert_eq!(harness.count_actions(), [1, 0]);
    harness.advance_ms(600);
    assert_eq!(harness.count_actions(), [1, 1]);
    let credit = harness.connections[0].frames[0].credit.unwrap() as usize;
    assert!(credit >= build_reads(0, 512).estimate_cost() + WINDOW_BYTES);
    (0..2).for_each(|index| harness.complete_action(index, 0, None));
    harness.assert_idle();
}

#[test]
fn node_sends_notices_within_the_silence_limit_only_while_it_has_a_quorum() {
    let mut harness = Harness::new(20);
    (0..20).for_each(|index| harness.send_reads(index, 256));
    for silent_peers in [&[][..], &[], &[2, 3], &[2, 3, 4], &[2, 3, 4], &[]] {
        harness.set_silent_peers(silent_peers);
        harness.advance_ms(SILENCE_MAX.as_millis() as u64);
        let expected_counts = if silent_peers.len() < 3 { 1..=3 } else { 0..=0 };
        for connection in &mut harness.connections {
            assert!(expected_counts.contains(&connection.frames.len()), "{:?}", connection.frames);
            assert!(connection.frames.drain(..).all(|frame| frame.response == Response::Pending));
        }
    }
}

#[test]
fn request_that_cannot_be_answered_in_time_is_refused_before_any_work() {
    let mut harness = Harness::new(2);
    harness.send_reads(0, 256);
    let schedule = Some(Schedule { class: Class::Read, timeout_ms: 300 });
    harness.send_request(1, build_request([build_writes(&[Trash]), build_reads(1, 1)]), schedule);
    harness.advance_ms(299);
    assert_eq!(harness.take_responses(1), [(1, Response::Refused(ShardMask(0b11), OVERLOADED))]);
    harness.complete_action(0, 0, Some(1));
    assert_eq!(harness.count_actions(), [0, 0]);
    harness.assert_idle();
}

#[test]
fn request_that_is_certified_after_its_timeout_is_not_proven() {
    let mut harness = Harness::new(1);
    harness.send_reads(0, 1);
    harness.advance_ms(5_000);
    harness.complete_action(0, 0, Some(1));
    assert_eq!(harness.take_responses(0), [(1, Response::Refused(ShardMask(1), OVERLOADED))]);
}

#[test]
fn request_without_a_schedule_gets_no_notice_and_no_credit() {
    let mut harness = Harness::new(1);
    for _ in 0..40 {
        harness.send_request(0, build_request([build_reads(0, 256)]), None);
    }
    harness.send_request(0, Request::GetStatus, None);
    harness.set_silent_peers(&[2]);
    harness.advance_ms(10_000);
    assert!(harness.count_actions()[0] < 40, "no request has expired");
    while harness.count_actions() != [0] {
        harness.complete_action(0, 0, Some(1));
    }
    assert_eq!(harness.connections[0].frames.len(), 41);
    for frame in &harness.connections[0].frames {
        let bytes = encode(frame);
        assert!(bytes[8] <= 4 && bytes == encode(&(frame.id, &frame.response)), "{frame:?}");
    }
}

#[test]
fn clients_that_ignore_their_credit_take_bounded_memory_and_delay_no_revocation() {
    let mut harness = Harness::new(12);
    for index in 1..12 {
        while harness.take_responses(index).is_empty() {
            harness.send_reads(index, 0);
            assert!(harness.service.get_load().request_bytes < (index * (33 << 20)).min(257 << 20));
        }
    }
    harness.send_request(0, build_request([build_writes(&[Trash])]), None);
    assert_eq!(harness.count_actions()[0], 1);
    (0..12).for_each(|index| harness.close_connection(index));
    harness.assert_idle();
}

#[test]
fn first_request_after_a_watch_or_an_idle_period_gets_a_notice_at_once() {
    let mut harness = Harness::new(1);
    for (idle_ms, is_watch_sent, expected_count) in
        [(0, false, 0), (3_999, false, 0), (4_000, false, 1), (0, true, 1), (0, false, 0)]
    {
        harness.advance_ms(idle_ms);
        if is_watch_sent {
            harness.send_request(0, Request::WatchMember(NodeId(2)), None);
        }
        harness.connections[0].frames.clear();
        harness.send_reads(0, 1);
        assert_eq!(harness.connections[0].frames.len(), expected_count, "after {idle_ms} ms");
        harness.complete_action(0, 0, Some(1));
    }
}
