//! A herd in zone `a` opens its first connections.

use std::time::Duration;

use freshledger_client::Error;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{NodeId, ShardMask, encode};
use freshledger_wire::{Response, ResponseFrame};

use crate::harness::NodeState::{self, *};
use crate::harness::{Harness, ORDER_COUNT, TIMEOUT_MS};

/// One client for each order of the five members.
const CLIENT_COUNT: usize = ORDER_COUNT;

#[derive(Debug, Default)]
struct HerdResult {
    client_counts: [usize; 5],
    connect_count: usize,
    handshake_count: usize,
    elapsed_time_max: Duration,
}

fn configure_network(mut harness: Harness, states: [NodeState; 5], round_trip_ms: u64) -> Harness {
    harness.states[..5].copy_from_slice(&states);
    harness.zone_round_trip = Duration::from_millis(round_trip_ms);
    harness
}

fn create_harness(seed: u64, states: [NodeState; 5], round_trip_ms: u64) -> Harness {
    configure_network(Harness::new(seed), states, round_trip_ms)
}

fn connect_clients(
    clients: impl Iterator<Item = Harness>,
    states: [NodeState; 5],
    round_trip_ms: u64,
) -> HerdResult {
    let mut result = HerdResult::default();
    for harness in clients {
        let mut harness = configure_network(harness, states, round_trip_ms);
        harness.start_head_call(0);
        harness.wait_for_request();
        let request = harness.take_request();
        result.elapsed_time_max = result.elapsed_time_max.max(request.elapsed_time);
        result.client_counts[request.node.0 as usize - 1] += 1;
        result.connect_count += harness.connect_count;
        result.handshake_count += harness.handshake_count;
    }
    result
}

/// Connects one herd for each of several seeds, which determine the jitter of the backoff.
fn connect_herds(states: [NodeState; 5], round_trip_ms: u64) -> impl Iterator<Item = HerdResult> {
    (0..10).map(move |seed| {
        let clients = (0..ORDER_COUNT).map(|index| Harness::with_member_order(seed, index));
        connect_clients(clients, states, round_trip_ms)
    })
}

#[test]
fn herd_spreads_evenly_although_the_nearest_node_answers_first() {
    for round_trip_ms in [1, 2, 3, 4, 15] {
        for result in connect_herds([Live; 5], round_trip_ms) {
            assert_eq!((result.client_counts, result.handshake_count), ([24; 5], CLIENT_COUNT));
        }
    }
}

#[test]
fn clients_of_one_manifest_choose_their_orders_at_random() {
    let result = connect_clients((0..3_000).map(Harness::new), [Live; 5], 15);
    assert!(result.client_counts.iter().all(|count| count.abs_diff(600) <= 60), "{result:?}");
}

#[test]
fn unreachable_zone_costs_no_handshake_and_delays_the_slowest_client_by_less_than_1_ms() {
    for state in [DropsPackets, RefusesConnections] {
        for states in [[Live, Live, state, state, Live], [state, state, Live, Live, Live]] {
            for result in connect_herds(states, 2) {
                assert_eq!(result.client_counts, states.map(|it| if it == Live { 40 } else { 0 }));
                assert_eq!(result.handshake_count, CLIENT_COUNT);
                // Two round trips, and a quarter of one for which a preferred node may be late.
                assert!(
                    result.elapsed_time_max <= Duration::from_micros(4_500),
                    "{states:?}: {result:?}"
                );
            }
        }
    }
}

#[test]
fn paused_zone_is_left_with_a_second_handshake() {
    for result in connect_herds([Live, Live, Paused, Paused, Live], 2) {
        assert_eq!(result.client_counts, [40, 40, 0, 0, 40]);
        assert_eq!(result.handshake_count, CLIENT_COUNT * 7 / 5);
        assert!(result.elapsed_time_max <= Duration::from_millis(15), "{result:?}");
    }
}

#[test]
fn overload_causes_at_most_two_handshakes_for_each_client() {
    for result in connect_herds([Overloaded; 5], 2) {
        assert_eq!(result.handshake_count, 2 * CLIENT_COUNT);
    }
}

#[test]
fn congestion_causes_two_connects_and_one_handshake_for_each_client() {
    for result in
        connect_herds([DropsPackets, DropsPackets, Overloaded, Overloaded, Overloaded], 40)
    {
        assert_eq!(result.client_counts, [0, 0, 40, 40, 40]);
        assert_eq!(
            (result.connect_count, result.handshake_count),
            (2 * CLIENT_COUNT, CLIENT_COUNT)
        );
    }
}

#[test]
fn only_reachable_zone_is_found_wherever_it_is_in_the_order() {
    for (state, elapsed_ms_max) in [(DropsPackets, 300), (RefusesConnections, 10)] {
        for result in connect_herds([state, state, state, state, Live], 2) {
            assert_eq!(result.client_counts, [0, 0, 0, 0, CLIENT_COUNT]);
            assert!(result.elapsed_time_max <= Duration::from_millis(elapsed_ms_max), "{result:?}");
        }
    }
}

#[test]
fn dropped_syn_is_repeated_before_tcp_would_resend_it() {
    for result in connect_herds([BacklogFull; 5], 2) {
        assert_eq!(result.client_counts, [24; 5]);
        assert!(result.elapsed_time_max < Duration::from_millis(300), "{result:?}");
    }
}

#[test]
fn dropped_syn_is_followed_by_another_connect_with_any_jitter() {
    for seed in 0..100 {
        let mut harness = create_harness(seed, [DropsPackets; 5], 2);
        harness.start_head_call(0);
        harness.advance_ms(100);
        harness.states.fill(Live);
        assert!(harness.wait_for_request() < 200);
    }
}

#[test]
fn connect_and_handshake_that_outlast_every_race_complete() {
    for seed in 0..20 {
        let states = [DropsPackets, HighLatency, DropsPackets, HighLatency, HighLatency];
        let mut harness = create_harness(seed, states, 2);
        harness.start_head_call(0);
        assert!(harness.wait_for_request() < 8_000);
    }
}

#[test]
fn failing_handshakes_back_off_are_reported_and_end_after_the_last_call() {
    let mut harness = create_harness(0, [FailsHandshakes; 5], 2);
    let result = harness.start_head_call(0);
    harness.advance_ms(1_000);
    assert!(harness.discovery_count > 0 && harness.handshake_count <= 35);
    harness.advance_ms(TIMEOUT_MS + 12_000);
    let message = result.take().unwrap().unwrap_err().to_string();
    assert!(message.contains("cannot connect to a node of shard 0: node "), "{message}");
    assert!(message.ends_with("invalid certificate"), "{message}");
    assert_eq!(harness.engine.next_deadline(), None);
}

/// Runs a call in which each node but `upgraded_node` refuses the hello, as one of release 0.3.0 does.
fn run_call_on_old_nodes(seed: u64, upgraded_node: Option<NodeId>) -> Result<u64, Error> {
    let mut harness = Harness::new(seed);
    harness.client = harness.client.with_timeout(Duration::from_secs(5));
    let result = harness.start_head_call(0);
    let refusal = Refusal::Invalid("wire_version is 4; expected 1 to 3".to_owned());
    let response = Response::Refused(ShardMask::EMPTY, refusal);
    let payload = encode(&ResponseFrame::new(ResponseFrame::CONNECTION_ID, response));
    while result.borrow().is_none() {
        match harness.requests.pop_front() {
            Some(request) if Some(request.node) == upgraded_node => harness.send_answer(&request),
            Some(request) => harness.send_payload(request.node, &payload),
            None => harness.advance_ms(1),
        }
        assert!(harness.handshake_count < 15);
    }
    result.take().unwrap()
}

#[test]
fn older_node_is_skipped_or_named_as_needing_an_upgrade() {
    (0..20).for_each(|seed| assert_eq!(run_call_on_old_nodes(seed, Some(NodeId(3))), Ok(0)));
    let error = run_call_on_old_nodes(0, None).unwrap_err();
    assert!(matches!(error, Error::Unavailable(_)), "{error:?}");
    assert!(error.to_string().contains("upgrade the node"), "{error}");
}
