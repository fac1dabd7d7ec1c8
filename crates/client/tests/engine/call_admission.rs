//! A restore whose handshakes wait for the nodes' admission. The nodes complete none by themselves.

use freshledger_client::Restored;
use freshledger_protocol::{NodeId, ShardId};
use freshledger_wire::schedule::CallNotice;

use crate::harness::{Harness, NodeState, TIMEOUT_MS};
use crate::runtime::CallResult;

const QUEUED: CallNotice = CallNotice::Queued { next_notice_ms: 8_000 };

/// Returns the restore, with the node of each cell that has queued it.
fn start_queued_restore() -> (Harness, CallResult<Restored>, [NodeId; 2]) {
    let mut harness = Harness::new(1);
    harness.states = [NodeState::Paused; _];
    let result = harness.start_call(async |client| client.restore(&[]).await);
    let nodes = [0, 1].map(|index| harness.handshake_headers[index].0);
    nodes.iter().for_each(|node| harness.send_call_notice(*node, QUEUED));
    (harness, result, nodes)
}

#[test]
fn queued_restore_has_one_rank_and_one_socket_in_each_cell() {
    let (mut harness, _result, nodes) = start_queued_restore();
    let connect_count = harness.connect_count;
    harness.advance_ms(8_000);
    assert_eq!((harness.list_sockets(), harness.connect_count), (nodes.into(), connect_count));
    let [(_, Some(first)), (_, Some(second))] = harness.handshake_headers[..] else {
        panic!("unexpected {:?}", harness.handshake_headers);
    };
    assert_eq!((first.rank, first.timeout_ms), (second.rank, TIMEOUT_MS as u32));
    // The first cell has two of the three shards.
    assert_eq!(first.cost, 2 * second.cost);
}

#[test]
fn no_cell_gets_a_request_until_all_have_admitted_the_restore() {
    let (mut harness, result, [first, second]) = start_queued_restore();
    harness.finish_handshake(first);
    for _ in 0..2 {
        harness.advance_ms(8_000);
        harness.send_call_notice(second, QUEUED);
    }
    assert!(harness.requests.is_empty());
    harness.finish_handshake(second);
    let rank = harness.handshake_headers[0].1.unwrap().rank;
    let ranks = Vec::from_iter(harness.call_headers.iter().map(|(node, it)| (*node, it.rank)));
    assert_eq!(ranks, [(first, rank), (second, rank)]);
    assert_eq!(harness.answer_requests().len(), 2);
    result.take().unwrap().heads.unwrap();
}

#[test]
fn restore_leaves_a_node_that_misses_its_notice_or_fails() {
    for is_reset in [false, true] {
        let (mut harness, result, [first, second]) = start_queued_restore();
        harness.finish_handshake(second);
        harness.states = [NodeState::Live; _];
        match is_reset {
            true => harness.reset_connection(first),
            false => harness.advance_ms(8_500),
        }
        assert!(harness.answer_requests().iter().all(|request| request.node != first));
        result.take().unwrap().heads.unwrap();
    }
}

#[test]
fn refused_restore_returns_to_its_node_after_the_stated_time() {
    let (mut harness, _result, [first, second]) = start_queued_restore();
    harness.send_call_notice(first, CallNotice::Refused { retry_after_ms: 2_000 });
    harness.advance_ms(2_000);
    assert_eq!(harness.list_sockets(), [second]);
    harness.advance_ms(300);
    let (node, header) = harness.handshake_headers[2];
    assert_eq!((node, header.unwrap().rank), (first, harness.handshake_headers[0].1.unwrap().rank));
}

#[test]
fn redirected_restore_goes_to_the_named_member() {
    for peer in (1..=5).map(NodeId) {
        let (mut harness, _result, [first, _]) = start_queued_restore();
        harness.send_call_notice(first, CallNotice::Redirected(peer));
        let (node, header) = harness.handshake_headers[2];
        assert!(header.unwrap().is_redirected);
        // A node that names itself is left like one that has failed.
        assert_eq!(node == peer, peer != first);
    }
}

#[test]
fn other_call_does_not_wait_for_the_admission_of_a_restore() {
    let (mut harness, _result, _) = start_queued_restore();
    harness.states = [NodeState::Live; _];
    harness.run_head_call();
    assert_eq!(harness.handshake_headers[2].1, None);
}

#[test]
fn restore_that_is_never_admitted_names_the_overload_and_opens_no_connection_afterward() {
    let (mut harness, result, nodes) = start_queued_restore();
    for _ in 0..TIMEOUT_MS / 5_000 {
        nodes.iter().for_each(|node| harness.send_call_notice(*node, QUEUED));
        harness.advance_ms(5_000);
    }
    let error = result.take().unwrap().heads.unwrap_err().to_string();
    assert!(error.contains("the node is overloaded"), "{error}");
    harness.advance_ms(20_000);
    assert_eq!((harness.list_sockets(), harness.handshake_count), (Vec::new(), 2));
}

#[test]
fn refused_restore_asks_only_a_cell_that_has_not_queued_it_and_with_the_last_rank() {
    for is_queued in [false, true] {
        let mut harness = Harness::new(1);
        harness.states = [NodeState::Paused; _];
        let _result = harness.start_call(async |client| client.restore(&[]).await);
        let [first, second] = [0, 1].map(|index| harness.handshake_headers[index].0);
        harness.send_call_notice(second, QUEUED);
        if is_queued {
            harness.send_call_notice(first, QUEUED);
        }
        harness.finish_handshake(first);
        harness.send_call_notice(second, CallNotice::Refused { retry_after_ms: 2_000 });
        let ranks = Vec::from_iter(harness.call_headers.iter().map(|(node, it)| (*node, it.rank)));
        let expected = Vec::from_iter((!is_queued).then_some((first, u32::MAX)));
        assert_eq!((harness.requests.len(), ranks), (expected.len(), expected));
    }
}

#[test]
fn read_with_restore_priority_does_not_wait_for_the_admission_in_another_cell() {
    let (mut harness, _result, [first, _]) = start_queued_restore();
    harness.finish_handshake(first);
    let result = harness.start_call(async |client| {
        client.with_restore_priority().fetch_head(ShardId(0)).await.map(drop)
    });
    harness.answer_requests();
    result.take().unwrap().unwrap();
}

#[test]
fn small_read_with_restore_priority_begins_no_restore_on_an_open_connection() {
    let mut harness = Harness::new(1);
    harness.run_head_call();
    let _result = harness.start_call(async |client| {
        client.with_restore_priority().fetch_head(ShardId(0)).await.map(drop)
    });
    assert_eq!((harness.requests.len(), harness.call_headers.len()), (1, 0));
}
