//! Reports of a silent member to the spare connections that watch it.

use std::time::Duration;

use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{NodeId, ShardMask};
use freshledger_wire::{AvoidedShares, Request, Response, ResponseFrame};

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
fn repeated_watch_is_answered_at_once_even_without_a_quorum() {
    let mut harness = Harness::new(1);
    harness.set_silent_peers(&[3, 4, 5]);
    watch_member(&mut harness, 0, 2);
    watch_member(&mut harness, 0, 2);
    assert_eq!(harness.take_responses(0), [(2, Response::MemberState { is_down: false })]);
}

fn set_share(harness: &mut Harness, percent: u8) {
    harness.service.exchange_delays(harness.now, AvoidedShares(vec![(NodeId(2), percent)]));
    harness.advance_ms(1);
}

#[test]
fn change_of_a_share_is_reported_only_to_the_watchers_that_it_moves() {
    for (request, slow) in [
        (Request::WatchMemberSpeed(NodeId(2)), Response::MemberSlow),
        (Request::WatchMember(NodeId(2)), DOWN),
    ] {
        let mut harness = Harness::new(100);
        for index in 0..100 {
            // A connection in use is no spare, so `spare_count_max` does not limit its watch.
            harness.send_request(index, Request::GetStatus, None);
            harness.send_request(index, request.clone(), None);
        }
        let up = Response::MemberState { is_down: false };
        for (percent, response, count) in
            [(30, &slow, 30), (100, &slow, 70), (90, &up, 10), (0, &up, 90)]
        {
            set_share(&mut harness, percent);
            let frames = (0..100).flat_map(|index| harness.take_responses(index));
            assert_eq!(Vec::from_iter(frames), vec![(2, response.clone()); count]);
        }
    }
}

#[test]
fn first_request_of_a_connection_gets_a_notice_after_50_ms() {
    let mut harness = Harness::new(1);
    harness.send_reads(0, 1);
    assert_eq!(harness.connections[0].frames, []);
    harness.advance_ms(50);
    assert!(matches!(
        harness.connections[0].frames[..],
        [ResponseFrame { response: Response::Pending, .. }]
    ));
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
fn spare_count_max_does_not_limit_the_watch_of_a_gateway() {
    let mut harness = Harness::new(2);
    let gateway = harness.open_session(None);
    for index in [0, 1, gateway] {
        watch_member(&mut harness, index, 2);
    }
    harness.set_silent_peers(&[2]);
    assert_eq!(harness.take_responses(gateway), [(1, DOWN)]);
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
