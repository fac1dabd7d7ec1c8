//! The spare connection and its watch, silence and refusals.

use std::collections::BTreeSet;
use std::time::Duration;

use freshledger_client::engine::Timer;
use freshledger_protocol::ShardMask;
use freshledger_protocol::wire::Refusal;
use freshledger_wire::Response;

use crate::harness::{Harness, NodeState, get_zone};

const DOWN: Response = Response::MemberState { is_down: true };

#[test]
fn spare_is_in_another_zone_and_watches_the_node_in_use() {
    for seed in 0..100 {
        let (harness, node, spare) = Harness::with_spare(seed);
        assert_ne!(get_zone(node), get_zone(spare));
        assert_eq!(harness.connections[&spare].watch.unwrap().1, node);
        assert_eq!(
            (harness.connections[&node].watch.unwrap().1, harness.handshake_count),
            (spare, 2)
        );
    }
}

#[test]
fn client_that_its_only_node_refuses_tries_another_zone() {
    for seed in 0..100 {
        let mut harness = Harness::new(seed);
        let (_result, request) = (harness.start_head_call(0), harness.take_request());
        harness.send_refusal(&request, Refusal::Lagging);
        assert_ne!(get_zone(harness.take_request().node), get_zone(request.node));
    }
}

#[test]
fn short_lived_or_idle_client_has_no_spare_and_no_timer() {
    let mut harness = Harness::new(0);
    for _ in 0..10 {
        harness.run_head_call();
        harness.advance_ms(100);
    }
    harness.advance_ms(3_600_000);
    assert_eq!((harness.handshake_count, harness.engine.next_deadline()), (1, None));
}

#[test]
fn client_that_is_still_in_use_after_1_s_opens_its_spare() {
    for seed in 0..100 {
        let mut harness = Harness::new(seed);
        harness.run_head_call();
        harness.advance_ms(1_000);
        harness.run_head_call();
        assert_eq!(harness.connections.len(), 2, "seed {seed}");
    }
}

#[test]
fn cell_that_refuses_after_an_outage_gets_no_further_request_or_handshake_for_1_s() {
    for seed in 0..100 {
        let mut harness = Harness::new(seed);
        harness.states.fill(NodeState::RefusesConnections);
        let result = harness.start_head_call(0);
        harness.advance_ms(2_000);
        harness.states.fill(NodeState::Live);
        harness.wait_for_request();
        let request = harness.take_request();
        harness.send_refusal(&request, Refusal::NotActive);
        harness.advance_ms(998);
        assert_eq!((harness.requests.len(), harness.handshake_count), (0, 1));
        assert!(harness.wait_for_request() <= 2);
        harness.answer_requests();
        assert_eq!(result.take(), Some(Ok(0)));
    }
}

#[test]
fn failover_takes_no_time_and_no_handshake() {
    for cause in ["report", "reset", "refusal", "invalid frame"] {
        let (mut harness, node, spare) = Harness::with_spare(0);
        harness.advance_ms(60_000);
        let (result, request) = (harness.start_head_call(0), harness.take_request());
        let connect_count = harness.connect_count;
        match cause {
            "report" => harness.send_watch_response(spare, DOWN),
            "reset" => harness.reset_connection(node),
            "refusal" => harness.send_refusal(&request, Refusal::NoQuorum),
            _ => harness.send_payload(node, &[0xff; 20]),
        }
        assert_eq!(harness.answer_requests()[0].node, spare, "{cause}");
        assert_eq!(result.take(), Some(Ok(0)));
        harness.advance_ms(900);
        assert_eq!((harness.run_head_call(), harness.connect_count), (spare, connect_count));

        harness.advance_ms(5_000);
        assert_eq!((harness.run_head_call(), harness.handshake_count), (spare, 3));
        let mut watches = harness.connections.values().filter_map(|connection| connection.watch);
        assert!(watches.any(|(_, member)| member == spare), "no new spare after a {cause}");
    }
}

#[test]
fn client_returns_to_a_node_that_lagged_once_and_replaces_one_that_lags_again() {
    let (mut harness, node, spare) = Harness::with_spare(0);
    for (expected_node, expected_handshake_count) in [(node, 2), (spare, 3)] {
        let (result, request) = (harness.start_head_call(0), harness.take_request());
        harness.send_refusal(&request, Refusal::Lagging);
        assert_eq!(harness.connections[&node].watch.unwrap().1, spare);
        assert_eq!((harness.answer_requests()[0].node, result.take()), (spare, Some(Ok(0))));
        harness.advance_ms(5_000);
        harness.run_head_call();
        assert_eq!(harness.run_head_call(), expected_node);
        assert_eq!(harness.handshake_count, expected_handshake_count);
    }
}

#[test]
fn client_returns_to_a_node_that_resumes_and_ignores_its_late_answer() {
    let (mut harness, node, spare) = Harness::with_spare(0);
    let (result, abandoned) = (harness.start_head_call(0), harness.take_request());
    harness.send_watch_response(spare, DOWN);
    harness.send_answer(&abandoned);
    assert_eq!(result.take(), None);
    assert_ne!(harness.answer_requests()[0].request, abandoned.request, "the nonce is reused");
    harness.send_watch_response(spare, Response::MemberState { is_down: false });
    assert_eq!((harness.run_head_call(), harness.handshake_count), (node, 2));
}

#[test]
fn client_without_a_spare_opens_one_when_its_node_is_silent() {
    let mut harness = Harness::new(0);
    let (result, request) = (harness.start_head_call(0), harness.take_request());
    harness.advance_ms(500);
    assert!(harness.requests.is_empty(), "silence alone repeats no request within 1 s");
    let spare = *harness.connections.keys().find(|node| **node != request.node).unwrap();
    harness.send_watch_response(spare, DOWN);
    assert_eq!((harness.answer_requests()[0].node, result.take()), (spare, Some(Ok(0))));
}

#[test]
fn silent_node_is_left_without_a_report_even_if_every_call_expires_first() {
    let (mut harness, node, spare) = Harness::with_spare(0);
    harness.client = harness.client.with_timeout(Duration::from_millis(50));
    for elapsed_ms in (0..2_000).step_by(100) {
        assert!(elapsed_ms >= 1_000 || harness.connections.contains_key(&node));
        harness.start_head_call(0);
        harness.requests.retain(|request| request.node != node);
        harness.answer_requests();
        harness.advance_ms(100);
    }
    assert!(!harness.connections.contains_key(&node));
    assert_eq!(harness.run_head_call(), spare);
}

#[test]
fn notices_keep_a_request_on_its_node_without_a_copy_or_a_handshake() {
    for mut harness in [Harness::new(0), Harness::with_spare(0).0] {
        let (result, request) = (harness.start_head_call(0), harness.take_request());
        let connect_count = harness.connect_count;
        for _ in 0..40 {
            harness.send_response(&request, Response::Pending, Some(1));
            harness.advance_ms(600);
        }
        assert_eq!((harness.requests.len(), harness.connect_count), (0, connect_count));
        harness.send_answer(&request);
        assert_eq!(result.take(), Some(Ok(0)));
    }
}

#[test]
fn silent_cell_holds_one_copy_of_a_request_and_gets_retries_ever_more_slowly() {
    let (mut harness, ..) = Harness::with_spare(0);
    harness.start_head_call(0);
    for _ in 0..290 {
        harness.advance_ms(100);
        assert!(harness.requests.len() <= 1);
    }
    assert!((4..=6).contains(&harness.client.statistics().retry_count));
    assert!(harness.handshake_count <= 8, "{} handshakes", harness.handshake_count);
}

/// Returns the milliseconds until a call is answered, after a NAT has dropped all open connections.
fn run_call_after_nat_reset(mut harness: Harness) -> u64 {
    let (result, handshake_count) = (harness.start_head_call(0), harness.handshake_count);
    let mut elapsed_ms = 0;
    while harness.handshake_count == handshake_count {
        harness.advance_ms(1);
        elapsed_ms += 1;
    }
    let dropped = harness.requests.iter().map(|request| request.node).collect::<Vec<_>>();
    assert!(dropped.is_empty(), "a request still waits on the dropped connection to {dropped:?}");
    elapsed_ms += harness.wait_for_request();
    harness.answer_requests();
    assert_eq!(result.take(), Some(Ok(0)));
    elapsed_ms
}

#[test]
fn call_waits_only_for_acknowledgements_after_a_nat_drops_both_connections() {
    for (idle_ms, elapsed_ms_max) in [(5_000, 205), (0, 1_605)] {
        for seed in 0..20 {
            let (mut harness, ..) = Harness::with_spare(seed);
            harness.advance_ms(idle_ms);
            let elapsed_ms = run_call_after_nat_reset(harness);
            assert!(elapsed_ms <= elapsed_ms_max, "{elapsed_ms} ms after {idle_ms} idle ms");
        }
    }
}

#[test]
fn call_takes_at_most_20_ms_each_time_that_a_nat_drops_both_connections() {
    // After 410 calls, a probe has just used the spare.
    for (call_count, idle_ms, seed_count) in [(0, 5_000, 10), (50, 0, 10), (410, 0, 1)] {
        for seed in 0..seed_count {
            let (mut harness, ..) = Harness::with_spare(seed);
            for _ in 0..3 {
                harness.run_head_calls(call_count);
                harness.advance_ms(idle_ms);
                let dropped = Vec::from_iter(harness.connections.keys().copied());
                let result = harness.start_head_call(0);
                harness.advance_ms(20);
                harness.requests.retain(|request| !dropped.contains(&request.node));
                harness.answer_requests();
                assert_eq!((dropped.len(), result.take()), (2, Some(Ok(0))), "{idle_ms} idle ms");
                harness.advance_ms(10_000);
                harness.run_head_call();
            }
        }
    }
}

#[test]
fn request_on_an_open_connection_sets_three_timers() {
    let (mut harness, ..) = Harness::with_spare(0);
    harness.run_head_calls(50);
    harness.start_head_call(0);
    let timers = Vec::from_iter(harness.engine.list_timers().map(|(timer, _)| timer));
    assert_eq!(timers, [Timer::Expiry, Timer::Hedge, Timer::Silence]);
}

#[test]
fn acknowledged_request_stays_on_its_idle_connection() {
    let (mut harness, ..) = Harness::with_spare(0);
    harness.advance_ms(60_000);
    let (result, request) = (harness.start_head_call(0), harness.take_request());
    harness.send_response(&request, Response::Pending, None);
    harness.advance_ms(900);
    harness.send_answer(&request);
    assert_eq!((result.take(), harness.client.statistics().retry_count), (Some(Ok(0)), 0));
}

#[test]
fn response_that_is_still_arriving_is_not_discarded() {
    let (mut harness, node, _) = Harness::with_spare(0);
    let (result, request) = (harness.start_head_call(0), harness.take_request());
    for _ in 0..40 {
        harness.advance_ms(500);
        harness.engine.handle_partial_frame(node);
    }
    harness.send_answer(&request);
    assert_eq!((result.take(), harness.client.statistics().retry_count), (Some(Ok(0)), 0));
}

#[test]
fn false_report_does_not_stop_a_client_whose_other_nodes_are_unreachable() {
    let (mut harness, node, spare) = Harness::with_spare(0);
    harness.states.fill(NodeState::DropsPackets);
    harness.send_watch_response(spare, DOWN);
    harness.reset_connection(spare);
    let result = harness.start_head_call(0);
    assert!(harness.wait_for_request() <= 500);
    assert_eq!((harness.answer_requests()[0].node, result.take()), (node, Some(Ok(0))));
}

#[test]
fn overloaded_node_keeps_a_job_for_five_retries_each_after_its_delay() {
    let (mut harness, node, spare) = Harness::with_spare(0);
    harness.start_head_call(0);
    for _ in 0..6 {
        let request = harness.take_request();
        assert_eq!(request.node, node);
        harness.send_refusal(&request, Refusal::Overloaded { retry_after_ms: 100 });
        assert!(harness.wait_for_request() >= 100);
    }
    assert_eq!((harness.take_request().node, harness.handshake_count), (spare, 2));
}

#[test]
fn refused_watch_closes_only_the_spare() {
    let (mut harness, node, spare) = Harness::with_spare(0);
    let refusal = Refusal::Overloaded { retry_after_ms: 400 };
    harness.send_watch_response(spare, Response::Refused(ShardMask::EMPTY, refusal));
    assert_eq!((harness.run_head_call(), harness.connections.len()), (node, 1));
}

#[test]
fn call_reaches_the_only_node_that_answers() {
    for seed in 0..100 {
        let (mut harness, ..) = Harness::with_spare(seed);
        harness.client = harness.client.with_timeout(Duration::from_secs(5));
        let result = harness.start_head_call(0);
        while result.borrow().is_none() {
            match harness.requests.pop_front() {
                Some(request) if u64::from(request.node.0) == seed % 5 + 1 => {
                    harness.send_answer(&request)
                }
                Some(request) => harness.send_refusal(&request, Refusal::NotActive),
                None => harness.advance_ms(1),
            }
        }
        assert_eq!(result.take(), Some(Ok(0)), "seed {seed}");
        assert!(harness.client.statistics().request_count < 40);
    }
}

#[test]
fn long_lived_client_rotates_over_all_nodes() {
    let (mut harness, mut nodes) = (Harness::new(0), BTreeSet::new());
    for _ in 0..720 {
        nodes.insert(harness.run_head_call());
        harness.advance_ms(10_000);
    }
    assert_eq!(nodes.len(), 5);
    assert!(harness.handshake_count < 50, "{} handshakes in 2 hours", harness.handshake_count);
}
