//! Reports of a silent member to the spare connections that watch it.

use std::time::Duration;

use freshledger_protocol::wire::{Refusal, Request, Response};
use freshledger_protocol::{NodeId, ShardMask};

use crate::harness::*;

const DOWN: Response = Response::MemberState { is_down: true };

fn watch_member(harness: &mut Harness, index: usize, member: u32) {
    harness.send_request(index, Request::WatchMember(NodeId(member)), None);
}

#[test]
fn member_is_reported_down_at_once_and_up_after_a_second_without_silence() {
    let mut harness = Harness::new(2);
    watch_member(&mut harness, 0, 2);
    watch_member(&mut harness, 1, 3);
    harness.set_silent_peers(&[2]);
    assert_eq!(harness.take_responses(0), [(1, DOWN)]);
    for silent_peers in [&[][..], &[2], &[]] {
        harness.set_silent_peers(silent_peers);
        harness.advance_ms(900);
    }
    assert_eq!(harness.take_responses(0), []);
    harness.advance_ms(200);
    assert_eq!(harness.take_responses(0), [(1, Response::MemberState { is_down: false })]);
    assert_eq!(harness.connections[1].frames, []);
    assert_eq!(harness.connections[1].session.as_ref().unwrap().next_deadline(), None);
}

#[test]
fn new_watch_replaces_the_previous_one_and_learns_of_an_earlier_failure() {
    let mut harness = Harness::new(1);
    harness.set_silent_peers(&[3]);
    watch_member(&mut harness, 0, 2);
    watch_member(&mut harness, 0, 3);
    harness.set_silent_peers(&[2, 3]);
    assert_eq!(harness.take_responses(0), [(2, DOWN)]);
}

#[test]
fn node_without_a_quorum_reports_no_member() {
    let mut harness = Harness::new(1);
    watch_member(&mut harness, 0, 2);
    harness.set_silent_peers(&[2, 3, 4]);
    assert_eq!(harness.take_responses(0), []);
    harness.set_silent_peers(&[2, 3]);
    assert_eq!(harness.take_responses(0), [(1, DOWN)]);
}

#[test]
fn isolated_node_refuses_new_requests_until_a_peer_answers() {
    let mut harness = Harness::new(3);
    harness.set_silent_peers(&[2, 3, 4, 5]);
    harness.send_reads(0, 1);
    harness.advance_ms(400);
    harness.send_reads(1, 1);
    harness.set_silent_peers(&[2, 3, 4]);
    harness.send_reads(2, 1);
    assert!(matches!(
        harness.take_responses(1)[..],
        [(1, Response::Refused(_, Refusal::NoQuorum))]
    ));
    assert_eq!((harness.take_responses(0), harness.take_responses(2)), (vec![], vec![]));
}

#[test]
fn watch_past_spare_count_max_is_refused_until_another_closes() {
    let mut harness = Harness::new(3);
    for (index, member) in [(0, 3), (0, 2), (1, 2), (2, 2)] {
        watch_member(&mut harness, index, member);
    }
    harness.close_connection(0);
    watch_member(&mut harness, 2, 2);
    harness.set_silent_peers(&[2]);
    assert_eq!(harness.take_responses(1), [(1, DOWN)]);
    assert_eq!(
        harness.take_responses(2),
        [(1, Response::Refused(ShardMask::EMPTY, OVERLOADED)), (2, DOWN)]
    );
}

#[test]
fn node_with_a_congested_link_reports_a_member_only_once_the_congestion_ends() {
    let mut harness = Harness::new(1);
    watch_member(&mut harness, 0, 2);
    harness.service.handle_peer_round_trip(Duration::from_millis(150));
    harness.set_silent_peers(&[2]);
    harness.advance_ms(200);
    assert_eq!(harness.take_responses(0), []);
    harness.service.handle_peer_round_trip(Duration::from_millis(50));
    harness.advance_ms(100);
    assert_eq!(harness.take_responses(0), [(1, DOWN)]);
}
