//! A client that is not idle, and has too few answers to pay for a hedge.

use freshledger_protocol::NodeId;
use freshledger_wire::{AvoidedShares, Response};

use crate::harness::Harness;

/// Returns such a client, and the nodes of its two connections.
fn start_light_client(seed: u64) -> (Harness, Vec<NodeId>) {
    let mut harness = Harness::new(seed);
    harness.shares = Some(AvoidedShares::default());
    for _ in 0..5 {
        harness.run_head_call();
        harness.advance_ms(500);
    }
    let nodes = Vec::from_iter(harness.connections.keys().copied());
    assert_eq!(nodes.len(), 2);
    (harness, nodes)
}

#[test]
fn call_of_a_light_client_takes_at_most_60_ms_after_a_nat_drops_both_connections() {
    for seed in 0..10 {
        let (mut harness, dropped) = start_light_client(seed);
        let result = harness.start_head_call(0);
        harness.advance_ms(60);
        harness.requests.retain(|request| !dropped.contains(&request.node));
        harness.answer_requests();
        assert_eq!(result.take(), Some(Ok(0)));
    }
}

#[test]
fn pong_of_either_node_keeps_a_late_request_on_its_connection_until_the_silence_timeout() {
    for index in 0..2 {
        let (mut harness, nodes) = start_light_client(0);
        let probe_count = harness.client.statistics().probe_count;
        let _result = harness.start_head_call(0);
        harness.advance_ms(52);
        harness.send_watch_response(nodes[index], Response::MemberState { is_down: false });
        harness.advance_ms(850);
        let statistics = harness.client.statistics();
        assert_eq!((statistics.probe_count - probe_count, statistics.retry_count), (2, 0));
        assert_eq!(harness.handshake_count, 2);
        // If the silent spare closes first, the timeout doubles.
        harness.advance_ms(2_200);
        assert!(harness.client.statistics().retry_count > 0);
    }
}

#[test]
fn late_request_that_tcp_has_acknowledged_causes_no_ping() {
    let (mut harness, _) = start_light_client(0);
    harness.is_tcp_acknowledged = true;
    let (probe_count, _result) =
        (harness.client.statistics().probe_count, harness.start_head_call(0));
    harness.advance_ms(900);
    assert_eq!(
        (harness.client.statistics().probe_count, harness.handshake_count),
        (probe_count, 2)
    );
}
