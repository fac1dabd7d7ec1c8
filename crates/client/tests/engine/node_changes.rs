//! What a change of the node in use costs the calls in progress.

use std::collections::BTreeSet;

use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{Chain, NodeId};
use freshledger_wire::{MovePlan, Response};

use crate::harness::{Harness, NodeState, build_member};
use crate::ledger::derive_node_key;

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

#[test]
fn sent_and_queued_jobs_follow_their_shard_to_a_new_cell_without_a_delay() {
    let mut harness = Harness::new(0);
    let members = (11..=15).map(NodeId).map(build_member).collect();
    let manifest = harness.client.manifest().begin_move(members).unwrap();
    let manifest = Chain::new(manifest.hand_over_shards().unwrap(), &derive_node_key(NodeId(0)));
    // The last two calls wait for the answers to the first two.
    let _calls = [1, 0, 1, 0].map(|shard| harness.start_head_call(shard));
    assert_eq!(harness.requests.len(), 2);
    for request in std::mem::take(&mut harness.requests) {
        harness.send_refusal(&request, Refusal::ManifestOutdated(manifest.clone().into()));
    }
    let routes = harness.requests.iter().flat_map(|request| {
        request.list_shard_requests().iter().map(|it| (it.shard.0, (request.node.0 - 1) / 5))
    });
    assert_eq!(BTreeSet::from_iter(routes), [(0, 0), (1, 2)].into());
}
