//! What a change of the node in use costs the calls in progress.

use std::collections::BTreeSet;

use freshledger_protocol::wire::Response;

use crate::harness::{Harness, NodeState};

#[test]
fn rotation_to_another_node_repeats_no_request() {
    // After an idle hour, both connections have expired.
    for (seed, idle_ms) in [(0, 0), (1, 0), (2, 3_600_000), (3, 3_600_000)] {
        let (mut harness, ..) = Harness::with_spare(seed);
        harness.advance_ms(idle_ms);
        let mut nodes = BTreeSet::new();
        let mut previous = (harness.start_head_call(0), harness.take_request());
        if idle_ms > 0 {
            harness.send_response(&previous.1, Response::Pending, None);
        }
        // One request is unanswered at every instant of these 30 minutes.
        for _ in 0..3_600 {
            harness.advance_ms(500);
            let next = (harness.start_head_call(0), harness.take_request());
            if next.1.node != previous.1.node {
                // A node acknowledges the first request after a watch at once.
                harness.send_response(&next.1, Response::Pending, None);
            }
            let (result, request) = std::mem::replace(&mut previous, next);
            harness.send_answer(&request);
            assert_eq!(result.take(), Some(Ok(0)));
            nodes.insert(request.node);
        }
        assert!(nodes.len() > 1, "seed {seed}");
        assert_eq!(harness.client.statistics().retry_count, 0, "seed {seed}");
    }
}

#[test]
fn first_request_leaves_a_node_that_is_down_within_110_ms() {
    for seed in 0..100 {
        let mut harness = Harness::new(seed);
        let (result, request) = (harness.start_head_call(0), harness.take_request());
        harness.states[request.node.0 as usize - 1] = NodeState::DropsPackets;
        harness.advance_ms(110);
        let spare = *harness.connections.keys().find(|node| **node != request.node).unwrap();
        harness.send_watch_response(spare, Response::MemberState { is_down: true });
        assert_eq!((harness.answer_requests()[0].node, result.take()), (spare, Some(Ok(0))));
    }
}
