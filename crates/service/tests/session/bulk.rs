//! Bulk reads yield to other requests, and wait without being refused.

use freshledger_service::{Action, WINDOW_MAX_DEFAULT};
use freshledger_wire::Response;
use freshledger_wire::schedule::{Class, Schedule};

use crate::harness::*;

fn send_bulk_reads(harness: &mut Harness, index: usize, read_count: usize) {
    let schedule = Some(Schedule { class: Class::Bulk, timeout_ms: 300_000 });
    harness.send_request(index, build_request([build_reads(0, read_count)]), schedule);
}

#[test]
fn only_large_bulk_proofs_leave_the_client_thread() {
    for (class, read_count, expected) in
        [(Class::Bulk, 300, true), (Class::Bulk, 4, false), (Class::Restore, 300, false)]
    {
        let mut harness = Harness::new(1);
        harness.send_request(0, build_request([build_reads(0, read_count)]), build_schedule(class));
        harness.complete_action(0, 0, Some(1));
        let action = harness.connections[0].actions.front();
        assert_eq!(matches!(action, Some(Action::ProveBulk(..))), expected);
        if expected {
            harness.complete_action(0, 0, Some(1));
        }
        assert!(matches!(harness.take_responses(0)[..], [.., (1, Response::Certified(_))]));
        harness.advance_ms(250);
        harness.assert_idle();
    }
}

#[test]
fn read_overtakes_a_starved_bulk_proof_which_then_uses_the_client_thread() {
    let mut harness = Harness::new(1);
    send_bulk_reads(&mut harness, 0, 300);
    harness.complete_action(0, 0, Some(1));
    harness.send_reads(0, 1);
    harness.complete_action(0, 1, Some(2));
    harness.advance_ms(40);
    assert!(matches!(harness.take_responses(0)[..], [(2, Response::Certified(_))]));
    (0..2).for_each(|_| harness.complete_action(0, 0, Some(2)));
    assert!(matches!(harness.take_responses(0)[..], [(1, Response::Certified(_))]));
    harness.assert_idle();
}

#[test]
fn bulk_request_waits_half_a_minute_without_a_refusal() {
    let mut harness = Harness::new(100);
    (0..100).for_each(|index| send_bulk_reads(&mut harness, index, 300));
    for index in 0..100 {
        harness.advance_ms(300);
        (0..2).for_each(|_| harness.complete_action(index, 0, Some(1)));
        assert!(matches!(harness.take_responses(index)[..], [(1, Response::Certified(_))]));
    }
}

#[test]
fn stalled_reads_keep_the_bulk_window_which_also_limits_the_credit() {
    let mut harness = Harness::with_window(2, WINDOW_MAX_DEFAULT);
    (0..20).for_each(|_| harness.send_reads(0, 1));
    (0..19).for_each(|_| harness.complete_action(0, 0, Some(1)));
    harness.advance_ms(300);
    (0..4).for_each(|_| send_bulk_reads(&mut harness, 1, 300));
    assert_eq!(harness.count_actions(), [1, 1]);
    assert_eq!(harness.connections[1].frames[0].credit, Some(8 * WINDOW_BYTES as u32));
    harness.complete_action(0, 0, Some(1));
    harness.advance_ms(100);
    assert_eq!(harness.count_actions(), [0, 4]);
}
