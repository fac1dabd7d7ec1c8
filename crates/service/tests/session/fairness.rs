//! The shares of connections within one class.

use freshledger_protocol::DocumentChange::Trash;
use freshledger_wire::schedule::{Class, EstimateCost, REQUEST_COST, Schedule};

use crate::harness::*;

const READ_COUNT: usize = 3;

/// Returns the number of requests that fill `window_bytes`, which is 35 for the whole window.
fn count_filling_requests(window_bytes: usize) -> usize {
    window_bytes.div_ceil(REQUEST_COST + build_reads(0, READ_COUNT).estimate_cost())
}

fn send_requests(harness: &mut Harness, index: usize, class: Class, request_count: usize) {
    for _ in 0..request_count {
        let request = build_request([build_reads(0, READ_COUNT)]);
        harness.send_request(index, request, build_schedule(class));
    }
}

/// Completes the requests in progress `pass_count` times, and replaces each by a new one. Returns the
/// completions of each connection.
fn run_closed_loop(harness: &mut Harness, class: Class, pass_count: usize) -> Vec<usize> {
    let mut completed_counts = vec![0; harness.connections.len()];
    for _ in 0..pass_count {
        for (index, action_count) in harness.count_actions().into_iter().enumerate() {
            for _ in 0..action_count {
                harness.complete_action(index, 0, Some(1));
                send_requests(harness, index, class, 1);
            }
            completed_counts[index] += action_count;
        }
    }
    completed_counts
}

#[test]
fn connections_share_the_window_equally_whatever_their_backlogs_and_leave_no_reservation() {
    let window_count = count_filling_requests(WINDOW_BYTES);
    for class in [Class::Restore, Class::Read] {
        for other_count in [0, 1, 3, 15, 99] {
            let mut harness = Harness::new(1 + other_count);
            send_requests(&mut harness, 0, class, 2_000);
            assert_eq!(harness.count_actions()[0], window_count);
            (1..=other_count).for_each(|index| send_requests(&mut harness, index, class, 64));
            // The first connection begins with the whole window, and with the earliest requests.
            let pass_count = 200 * (1 + other_count) / window_count + 100;
            run_closed_loop(&mut harness, class, pass_count);
            let counts = run_closed_loop(&mut harness, class, 3 * pass_count);
            let expected = counts.iter().sum::<usize>() / counts.len();
            let is_equal = |count: &usize| count.abs_diff(expected) <= expected / 20;
            assert!(counts.iter().all(is_equal), "{counts:?}");
            (0..=other_count).for_each(|index| harness.close_connection(index));
            harness.assert_idle();
        }
    }
}

#[test]
fn backlog_of_one_connection_delays_none_of_its_writes_and_yields_half_of_the_window() {
    let mut harness = Harness::new(2);
    send_requests(&mut harness, 0, Class::Read, 2_000);
    harness.send_request(0, build_request([build_writes(&[Trash])]), build_schedule(Class::Write));
    let window_count = count_filling_requests(WINDOW_BYTES);
    assert_eq!(harness.count_actions(), [window_count + 1, 0]);
    send_requests(&mut harness, 1, Class::Read, 2_000);
    (0..=window_count).for_each(|_| harness.complete_action(0, 0, Some(1)));
    run_closed_loop(&mut harness, Class::Read, 1);
    let counts = harness.count_actions();
    assert!(counts.iter().all(|count| *count >= window_count / 2), "{counts:?}");
}

#[test]
fn oversized_restore_leaves_half_of_the_window_to_the_other_connections() {
    let mut harness = Harness::new(2);
    let request = build_request([build_reads(0, 512), build_reads(1, 512)]);
    harness.send_request(0, request, build_schedule(Class::Restore));
    send_requests(&mut harness, 1, Class::Restore, 100);
    assert_eq!(harness.count_actions(), [1, count_filling_requests(WINDOW_BYTES / 2)]);
}

#[test]
fn request_with_a_long_timeout_is_answered_during_an_overload_of_short_ones() {
    const SHORT_COUNT: usize = 200;
    let mut harness = Harness::new(SHORT_COUNT + 1);
    let send_request = |harness: &mut Harness, index, timeout_ms| {
        let request = build_request([build_reads(0, READ_COUNT)]);
        harness.send_request(index, request, Some(Schedule { class: Class::Read, timeout_ms }));
    };
    (0..SHORT_COUNT).for_each(|index| send_request(&mut harness, index, 1_000));
    send_request(&mut harness, SHORT_COUNT, 30_000);
    // The node completes 35 requests in 100 ms, so the 200 earlier ones take 600 ms.
    for _ in 0..7 {
        harness.advance_ms(100);
        let action_counts = harness.count_actions();
        for index in (0..=SHORT_COUNT).filter(|index| action_counts[*index] > 0) {
            harness.complete_action(index, 0, Some(1));
            if index < SHORT_COUNT {
                send_request(&mut harness, index, 1_000);
            }
        }
    }
    assert_eq!(harness.take_responses(SHORT_COUNT).len(), 1);
}
