//! The admission of whole restores.

use std::time::Duration;

use freshledger_protocol::NodeId;
use freshledger_protocol::wire::Refusal;
use freshledger_replica::consensus::MemberQueueWaits;
use freshledger_service::{AdmittedCall, Notification, QueuedCall, SegmentCounts};
use freshledger_wire::schedule::{CallHeader, CallNotice, Class};
use freshledger_wire::{Request, Response};

use crate::harness::*;

/// The restores of any size that may be in progress.
const CALL_COUNT: usize = 4;

fn build_header(rank_percent: u32) -> CallHeader {
    let rank = u32::MAX / 100 * rank_percent;
    CallHeader { rank, cost: u32::MAX, timeout_ms: 5_000, is_redirected: false }
}

fn fill_capacity(harness: &Harness) -> Vec<AdmittedCall> {
    let admit_call = |_| harness.service.admit_handshake(harness.now, build_header(0), 0).ok();
    (0..CALL_COUNT).map(admit_call).map(Option::unwrap).collect()
}

/// Its address is `rank_percent`.
fn queue_handshake(harness: &Harness, rank_percent: u32) -> QueuedCall<usize> {
    let header = build_header(rank_percent);
    harness.service.admit_handshake(harness.now, header, rank_percent as usize).err().unwrap()
}

/// Returns the addresses and notices of the due decisions. Each admitted call ends at once.
fn take_decisions(harness: &Harness) -> Vec<(usize, Option<CallNotice>)> {
    let take_next = || match harness.service.poll_notification(harness.now)? {
        (address, Notification::CallDecided(decision)) => Some((address, decision.result.err())),
        _ => panic!("no request waits"),
    };
    std::iter::from_fn(take_next).collect()
}

fn list_admitted(harness: &Harness) -> Vec<usize> {
    let decisions = take_decisions(harness).into_iter();
    decisions.filter_map(|(address, notice)| notice.is_none().then_some(address)).collect()
}

fn send_restore(harness: &mut Harness, index: usize, header: Option<CallHeader>) -> u64 {
    header.map(|header| harness.send_request(index, Request::BeginCall(header), None));
    harness.send_request(index, build_request([build_reads(0, 0)]), build_schedule(Class::Restore))
}

#[test]
fn nodes_admit_a_burst_in_one_order_whatever_the_order_of_arrival() {
    for ranks in [[90, 10, 70, 30, 50], [30, 70, 50, 90, 10]] {
        let mut harness = Harness::new(0);
        let running = fill_capacity(&harness);
        let _queued = ranks.map(|rank| {
            harness.now += Duration::from_millis(20);
            queue_handshake(&harness, rank)
        });
        drop(running);
        // The last ones form a short queue, which goes by deadline.
        assert_eq!(list_admitted(&harness)[..3], [10, 30, 50]);
    }
}

#[test]
fn old_call_passes_a_lower_rank_only_until_calls_expire() {
    for (wait_ms, expected_address) in [(3_900, 90), (4_000, 10)] {
        let mut harness = Harness::new(0);
        let (running, _oldest) = (fill_capacity(&harness), queue_handshake(&harness, 99));
        harness.now += Duration::from_millis(100);
        let _old = queue_handshake(&harness, 90);
        harness.now += Duration::from_millis(wait_ms - 100);
        let _new = queue_handshake(&harness, 10);
        let is_refused =
            matches!(take_decisions(&harness)[..], [(99, Some(CallNotice::Refused { .. }))]);
        assert_eq!(is_refused, wait_ms == 4_000);
        drop(running);
        assert_eq!(list_admitted(&harness)[0], expected_address);
    }
}

#[test]
fn lasting_overload_prefers_calls_with_half_of_their_wait_left() {
    let mut harness = Harness::new(0);
    let (running, _expiring) = (fill_capacity(&harness), queue_handshake(&harness, 99));
    harness.now += Duration::from_millis(1_000);
    let _old = queue_handshake(&harness, 10);
    harness.now += Duration::from_millis(3_000);
    let _new = queue_handshake(&harness, 90);
    drop(running);
    assert_eq!(list_admitted(&harness), [90, 10]);
}

#[test]
fn call_that_cannot_begin_in_time_is_refused_at_once_but_only_after_one_has_expired() {
    for (wait_ms, has_expired) in [(3_900, false), (4_000, true)] {
        let mut harness = Harness::new(0);
        let (_running, _oldest) = (fill_capacity(&harness), queue_handshake(&harness, 0));
        harness.now += Duration::from_millis(wait_ms);
        assert_eq!(take_decisions(&harness).len(), usize::from(has_expired));
        // No call has begun, so each counts as 600 ms, and the queue holds 5 s of them.
        let queued = Vec::from_iter((1..=10).map(|rank| queue_handshake(&harness, rank)));
        let notice = Some(CallNotice::Refused { retry_after_ms: 5_500 });
        let expected = if has_expired { vec![(9, notice), (10, notice)] } else { Vec::new() };
        assert_eq!(take_decisions(&harness), expected);
        let next_notice_ms = if has_expired { 4_100 } else { 2_000 };
        let expected = Some(CallNotice::Queued { next_notice_ms });
        assert_eq!(queued[0].build_notice(harness.now).0, expected);
    }
}

#[test]
fn full_queue_lets_a_refused_call_return_in_time_only_in_a_burst() {
    for (age_ms, retry_after_ms) in [(0, 2_250), (1_000, 5_500)] {
        let mut harness = Harness::new(0);
        let _running = fill_capacity(&harness);
        let _queued = Vec::from_iter((0..100).map(|rank| queue_handshake(&harness, rank)));
        harness.now += Duration::from_millis(age_ms);
        let _excess = queue_handshake(&harness, 100);
        assert_eq!(take_decisions(&harness), [(100, Some(CallNotice::Refused { retry_after_ms }))]);
    }
}

#[test]
fn expiry_of_a_short_timeout_refuses_no_other_call() {
    let mut harness = Harness::new(0);
    let (_running, _first) = (fill_capacity(&harness), queue_handshake(&harness, 0));
    let header = CallHeader { timeout_ms: 100, ..build_header(1) };
    let _short = harness.service.admit_handshake(harness.now, header, 1).err();
    harness.now += Duration::from_millis(80);
    assert!(matches!(take_decisions(&harness)[..], [(1, Some(CallNotice::Refused { .. }))]));
    let _queued = Vec::from_iter((2..20).map(|rank| queue_handshake(&harness, rank)));
    assert_eq!(take_decisions(&harness), []);
}

#[test]
fn recent_rate_admits_further_calls_only_while_no_large_one_runs_and_no_socket_waits() {
    for (wakeup_delay_ms, has_large_call, expected) in
        [(0, false, true), (100, false, false), (0, true, false)]
    {
        let mut harness = Harness::with_window(2, 8 << 10);
        let header = CallHeader { cost: 8 << 10, ..build_header(1) };
        for _ in 0..40 {
            send_restore(&mut harness, 0, Some(header));
            harness.complete_action(0, 0, Some(5));
            harness.take_responses(0);
        }
        harness.service.handle_wakeup_delay(Duration::from_millis(wakeup_delay_ms));
        if has_large_call {
            send_restore(&mut harness, 1, Some(CallHeader { cost: 16 << 10, ..header }));
        }
        let admit_call = |_| harness.service.admit_handshake(harness.now, header, 0).ok();
        let calls = Vec::from_iter((0..2 * CALL_COUNT).map_while(admit_call));
        assert_eq!(calls.len() > CALL_COUNT, expected, "{wakeup_delay_ms} ms, {has_large_call}");
    }
}

#[test]
fn full_queue_refuses_the_highest_rank_and_forgets_a_closed_connection() {
    let mut harness = Harness::new(0);
    let running = fill_capacity(&harness);
    let queued = Vec::from_iter((0..=100).rev().map(|rank| queue_handshake(&harness, rank)));
    assert!(matches!(take_decisions(&harness)[..], [(100, Some(CallNotice::Refused { .. }))]));
    drop((queued, running));
    assert_eq!(take_decisions(&harness), []);
    harness.assert_idle();
}

#[test]
fn admitted_client_that_sends_nothing_loses_its_capacity() {
    let mut harness = Harness::new(0);
    let (_running, _queued) = (fill_capacity(&harness), queue_handshake(&harness, 7));
    for expected in [Vec::new(), vec![7]] {
        harness.now += Duration::from_millis(100);
        harness.service.handle_tick(harness.now, SegmentCounts::default());
        assert_eq!(list_admitted(&harness), expected);
    }
}

#[test]
fn only_the_first_request_of_a_new_restore_waits_for_those_in_progress() {
    let mut harness = Harness::with_window(CALL_COUNT + 1, 1 << 20);
    (0..=CALL_COUNT).for_each(|index| _ = send_restore(&mut harness, index, Some(build_header(1))));
    send_restore(&mut harness, 0, Some(build_header(1)));
    send_restore(&mut harness, 1, None);
    send_restore(&mut harness, 2, Some(build_header(2)));
    harness.send_reads(3, 1);
    assert_eq!(harness.count_actions(), [2, 2, 1, 2, 0]);
    harness.close_connection(0);
    assert_eq!(harness.count_actions()[1..], [2, 1, 2, 1]);
}

#[test]
fn requests_without_a_header_keep_no_call_waiting() {
    let mut harness = Harness::with_window(2 * CALL_COUNT, 1);
    (0..2 * CALL_COUNT).for_each(|index| _ = send_restore(&mut harness, index, None));
    assert_eq!(fill_capacity(&harness).len(), CALL_COUNT);
}

#[test]
fn restores_of_a_stalled_shard_do_not_hold_up_others() {
    let mut harness = Harness::with_window(CALL_COUNT + 1, 1 << 20);
    (0..=CALL_COUNT).for_each(|index| _ = send_restore(&mut harness, index, Some(build_header(1))));
    harness.advance_ms(1_000);
    assert_eq!(harness.count_actions(), [1; CALL_COUNT + 1]);
}

#[test]
fn expired_first_request_is_refused_and_leaves_nothing_reserved() {
    let mut harness = Harness::new(1);
    let running = fill_capacity(&harness);
    let id = send_restore(&mut harness, 0, Some(CallHeader { timeout_ms: 100, ..build_header(1) }));
    harness.advance_ms(80);
    let responses = harness.take_responses(0);
    let [(refused_id, Response::Refused(_, Refusal::Overloaded { .. }))] = responses[..] else {
        panic!("unexpected {responses:?}");
    };
    assert_eq!((refused_id, harness.count_actions()), (id, vec![0]));
    drop(running);
    harness.assert_idle();
}

#[test]
fn handshakes_move_once_and_only_to_a_peer_with_spare_capacity() {
    for (own_ms, peer_ms, is_redirected, expects_move) in [
        (2_000, 0, false, true),
        (2_000, 0, true, false),
        (2_000, 1_100, false, false),
        (450, 200, false, false),
    ] {
        let harness = Harness::new(0);
        let (_running, header) = (fill_capacity(&harness), build_header(1));
        let header = CallHeader { is_redirected, ..header };
        let _queued = [0; 2].map(|_| harness.service.admit_handshake(harness.now, header, 5).err());
        let [own, peer_wait] = [own_ms, peer_ms].map(Duration::from_millis);
        // An imbalance counts at its eighth heartbeat.
        for _ in 0..8 {
            assert_eq!(take_decisions(&harness), []);
            let peers = vec![(NodeId(2), peer_wait)];
            harness.service.handle_queue_waits(MemberQueueWaits { own, peers });
        }
        let expected = expects_move.then_some((5, Some(CallNotice::Redirected(NodeId(2)))));
        assert_eq!(take_decisions(&harness), Vec::from_iter(expected), "{own_ms}, {peer_ms}");
    }
}

#[test]
fn node_without_a_quorum_does_not_ask_a_client_to_wait() {
    let mut harness = Harness::new(0);
    let (_running, queued) = (fill_capacity(&harness), queue_handshake(&harness, 1));
    assert_eq!(
        queued.build_notice(harness.now).0,
        Some(CallNotice::Queued { next_notice_ms: 2_000 })
    );
    harness.set_silent_peers(&[2, 3, 4]);
    assert_eq!(queued.build_notice(harness.now).0, None);
}
