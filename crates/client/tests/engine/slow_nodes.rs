//! A node that its peers do not report, but that serves this client slowly or not at all.

use freshledger_protocol::wire::Response;

use crate::harness::Harness;

#[test]
fn running_client_finds_the_fastest_coordinator() {
    let (mut harness, slow_node, _) = Harness::with_spare(0);
    let has_left = (0..100).any(|_| {
        let _result = harness.start_head_call(0);
        let has_left = harness.requests.iter().all(|request| request.node != slow_node);
        harness.advance_ms(if has_left { 1 } else { 300 });
        harness.answer_requests();
        has_left
    });
    assert!(has_left, "the client stayed for 30 s on a node that answers after 300 ms");
}

#[test]
fn late_read_leaves_a_responsive_node_when_later_requests_overtake_it() {
    let (mut harness, node, _) = Harness::with_spare(0);
    let (result, stalled) = (harness.start_head_call(0), harness.take_request());
    for _ in 0..1_000 {
        harness.send_response(&stalled, Response::Pending, Some(u32::MAX));
        harness.start_head_call(1);
        harness.advance_ms(3);
        harness.answer_requests();
    }
    assert_eq!(result.take(), Some(Ok(0)), "the read stayed for 3 s on node {node}");
}
