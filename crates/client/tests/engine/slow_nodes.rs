//! A node that serves this client slowly or not at all, whether or not its peers report it.

use freshledger_protocol::{LeafRead, NodeId, ShardId};
use freshledger_wire::{AvoidedShares, Response};
use futures_util::future::join_all;

use crate::harness::{Harness, NodeState, get_zone};

#[test]
fn light_client_leaves_a_node_whose_answers_are_all_late() {
    let (mut harness, slow_node, _) = Harness::with_spare(0);
    let has_left = (0..20).any(|_| {
        let _result = harness.start_head_call(0);
        let has_left = harness.requests.iter().all(|request| request.node != slow_node);
        harness.advance_ms(if has_left { 1 } else { 300 });
        harness.answer_requests();
        has_left
    });
    assert!(has_left, "the client stayed for 6 s on a node that answers after 300 ms");
}

#[test]
fn late_read_of_a_new_client_leaves_a_node_that_reports_it_as_queued() {
    let (mut harness, node, _) = Harness::with_spare(0);
    let (result, stalled) = (harness.start_head_call(0), harness.take_request());
    for _ in 0..35 {
        harness.send_response(&stalled, Response::Pending, Some(u32::MAX));
        harness.start_head_call(1);
        harness.advance_ms(3);
        harness.answer_requests();
    }
    assert_eq!(result.take(), Some(Ok(0)), "the read stayed for 105 ms on node {node}");
}

/// Makes a call every 2 ms for 6 s, and answers each at once. The first node answers probes after
/// `probe_delay_ms`, or never. Returns whether the client has left that node.
fn run_calls_with_late_probes(probe_delay_ms: Option<u64>) -> bool {
    let (mut harness, slow_node, _) = Harness::with_spare(0);
    let has_left = (0..3_000).any(|_| {
        let result = harness.start_head_call(0);
        let request = harness.requests.pop_front().unwrap();
        harness.send_answer(&request);
        assert_eq!(result.take(), Some(Ok(0)));
        let late_probe = harness.requests.pop_front_if(|probe| probe.node == slow_node);
        harness.answer_requests();
        if let Some((probe, delay_ms)) = late_probe.zip(probe_delay_ms) {
            harness.advance_ms(delay_ms);
            harness.send_answer(&probe);
        }
        harness.advance_ms(2);
        request.node != slow_node
    });
    let statistics = harness.client.statistics();
    assert_eq!((statistics.retry_count, harness.handshake_count), (0, 2));
    assert!(statistics.probe_count * 100 < statistics.request_count, "{statistics:?}");
    has_left
}

#[test]
fn running_client_finds_the_fastest_coordinator() {
    assert_eq!([None, Some(3), Some(1)].map(run_calls_with_late_probes), [true, true, false]);
}

#[test]
fn late_read_leaves_a_responsive_node_only_when_a_later_request_overtakes_it() {
    const READ_COUNT: usize = 12;
    /// Below half of the minimum hedge delay, so the node never counts as silent.
    const ANSWER_INTERVAL_MS: u64 = 3;
    let (mut harness, node, spare) = Harness::with_spare(0);
    harness.ledger.write(crate::ledger::build_grant(0, 0));
    harness.run_head_calls(200);
    let result = harness.start_call(async |client| {
        let read_leaf = |_| client.read_leaves(ShardId(0), LeafRead::Range { start: 0, count: 1 });
        join_all((0..READ_COUNT).map(read_leaf)).await.iter().all(Result::is_ok)
    });
    let mut queued = std::mem::take(&mut harness.requests);
    assert_eq!((queued.len(), queued.pop_back().unwrap().node), (READ_COUNT, node));
    for request in queued {
        harness.advance_ms(ANSWER_INTERVAL_MS);
        harness.send_answer(&request);
        assert_eq!(harness.client.statistics().hedge_count, 0);
    }
    let mut answered = Vec::new();
    for _ in 0..5 {
        harness.advance_ms(ANSWER_INTERVAL_MS);
        harness.start_head_call(0);
        answered.extend(harness.answer_requests());
        assert_eq!(harness.client.statistics().hedge_count, 1);
    }
    answered.retain(|request| request.list_shard_requests()[0].leaf_read.is_some());
    assert_eq!((answered.len(), answered[0].node, result.take()), (1, spare, Some(true)));
}

#[test]
fn late_answers_cause_at_most_one_hedge_in_100_requests_and_no_handshake() {
    const CALL_COUNT: u64 = 2_000;
    let (mut harness, ..) = Harness::with_spare(0);
    harness.run_head_calls(50);
    for index in 0..CALL_COUNT {
        let result = harness.start_head_call(0);
        if index % 20 == 0 {
            harness.advance_ms(9);
        }
        harness.answer_requests();
        assert_eq!(result.take(), Some(Ok(0)));
    }
    let retry_count = harness.client.statistics().retry_count;
    assert!(
        (1..=CALL_COUNT / 100).contains(&retry_count) && harness.handshake_count == 2,
        "{retry_count}"
    );
}

#[test]
fn light_client_saves_no_budget_for_a_hedge() {
    let (mut harness, ..) = Harness::with_spare(0);
    for _ in 0..300 {
        harness.advance_ms(100);
        harness.run_head_call();
    }
    let (_result, _request) = (harness.start_head_call(0), harness.take_request());
    assert!(harness.wait_for_request() >= 1_000);
}

const CLIENT_COUNT: usize = 300;

fn create_client(seed: usize, shares: &[(u32, u8)]) -> Harness {
    let mut harness = Harness::new(seed as u64);
    let shares = shares.iter().map(|(node, percent)| (NodeId(*node), *percent));
    harness.shares = Some(AvoidedShares(shares.collect()));
    harness
}

#[test]
fn first_request_leaves_a_node_that_only_this_client_cannot_reach() {
    for state in [NodeState::DropsPackets, NodeState::RefusesConnections] {
        for seed in 0..20 {
            // A node of the previous release promises no early frame, so only its silence timeout applies.
            let clients = [(create_client(seed, &[]), 110), (Harness::new(seed as u64), 1_500)];
            for (mut harness, elapsed_ms) in clients {
                let (result, request) = (harness.start_head_call(0), harness.take_request());
                harness.states[request.node.0 as usize - 1] = state;
                assert!(harness.wait_for_request() <= elapsed_ms, "{state:?}, seed {seed}");
                assert_ne!(harness.answer_requests()[0].node, request.node);
                assert_eq!(result.take(), Some(Ok(0)));
            }
        }
    }
}

#[test]
fn client_leaves_a_slow_node_and_returns_without_a_handshake_or_a_retry() {
    let (mut harness, node, spare) = Harness::with_spare(0);
    let (result, request) = (harness.start_head_call(0), harness.take_request());
    harness.send_watch_response(spare, Response::MemberSlow);
    harness.advance_ms(90);
    harness.send_answer(&request);
    assert_eq!(result.take(), Some(Ok(0)));
    for _ in 0..10 {
        assert_eq!(harness.run_head_call(), spare);
        harness.advance_ms(1_000);
    }
    harness.send_watch_response(spare, Response::MemberState { is_down: false });
    assert_eq!((harness.run_head_call(), harness.handshake_count), (node, 2));
    assert_eq!(harness.client.statistics().retry_count, 0);
}

#[test]
fn late_request_leaves_a_slow_node_only_if_the_spare_is_not_slow() {
    for is_spare_slow in [false, true] {
        let (mut harness, node, spare) = Harness::with_spare(0);
        let (_result, _request) = (harness.start_head_call(0), harness.take_request());
        harness.send_watch_response(spare, Response::MemberSlow);
        if is_spare_slow {
            harness.send_watch_response(node, Response::MemberSlow);
        }
        harness.advance_ms(900);
        let nodes = Vec::from_iter(harness.requests.iter().map(|request| request.node));
        assert_eq!(nodes, if is_spare_slow { vec![] } else { vec![spare] });
    }
}

#[test]
fn bulk_request_stays_on_a_slow_node() {
    let (mut harness, _, spare) = Harness::with_spare(0);
    let result = harness.start_call(async |client| {
        client.with_bulk_priority().fetch_head(ShardId(0)).await.is_ok()
    });
    let request = harness.take_request();
    harness.send_watch_response(spare, Response::MemberSlow);
    harness.advance_ms(900);
    assert!(harness.requests.is_empty());
    harness.send_answer(&request);
    assert_eq!(result.take(), Some(true));
}

#[test]
fn new_client_avoids_a_slow_node_with_one_further_trip_also_while_a_zone_drops_packets() {
    for (first_zone_state, slow_state) in [NodeState::Live, NodeState::DropsPackets]
        .into_iter()
        .flat_map(|state| [(state, NodeState::Live), (state, NodeState::Overloaded)])
    {
        for seed in 0..CLIENT_COUNT {
            let mut harness = create_client(seed, &[(3, 100)]);
            harness.states[..3].copy_from_slice(&[first_zone_state, first_zone_state, slow_state]);
            harness.zone_round_trip = std::time::Duration::from_millis(2);
            harness.start_head_call(0);
            // A connect and two handshakes. A late greeting is awaited for 9 ms instead of 2.
            let elapsed_ms_max = if slow_state == NodeState::Live { 7 } else { 14 };
            assert!(harness.wait_for_request() <= elapsed_ms_max, "seed {seed}");
            assert_ne!(harness.take_request().node, NodeId(3));
            assert_eq!(harness.connections.len(), 1);
        }
    }
}

#[test]
fn client_that_reaches_only_the_slow_node_uses_it() {
    for seed in 0..CLIENT_COUNT {
        let mut harness = create_client(seed, &[(3, 100)]);
        harness.states[..5].fill(NodeState::DropsPackets);
        harness.states[2] = NodeState::Live;
        let result = harness.start_head_call(0);
        assert!(harness.wait_for_request() < 1_000);
        assert_eq!((harness.answer_requests()[0].node, result.take()), (NodeId(3), Some(Ok(0))));
    }
}

#[test]
fn restore_uses_an_avoided_node_if_the_other_members_of_its_manifest_are_lost() {
    for seed in 0..CLIENT_COUNT {
        // The cell has replaced nodes 1 and 2, so its greeting no longer reports them as down.
        let mut harness = create_client(seed, &[(3, 100), (4, 100), (5, 100)]);
        harness.states[..2].fill(NodeState::DropsPackets);
        let result = harness.start_call(async |client| client.restore(&[]).await);
        harness.advance_ms(400);
        harness.answer_requests();
        assert!(result.take().is_some_and(|it| it.heads.is_ok()), "seed {seed}");
    }
}

#[test]
fn spare_shares_the_zone_of_the_first_node_only_while_two_members_are_down() {
    let count_shared_zones = |shares: &[(u32, u8)]| {
        let shares_zone = |seed: &usize| {
            let mut harness = create_client(*seed, shares);
            harness.states[..shares.len()].fill(NodeState::RefusesConnections);
            harness.run_head_call();
            harness.advance_ms(1_000);
            harness.run_head_call();
            let zones = Vec::from_iter(harness.connections.keys().map(|node| get_zone(*node)));
            zones[0] == zones[1]
        };
        (0..CLIENT_COUNT).filter(shares_zone).count()
    };
    let down = [1, 2].map(|node| (node, AvoidedShares::DOWN));
    let [all_up, one_down, two_down] = [0, 1, 2].map(|count| count_shared_zones(&down[..count]));
    assert!(all_up + one_down == 0 && two_down.abs_diff(CLIENT_COUNT / 3) < 25, "{two_down}");
}
