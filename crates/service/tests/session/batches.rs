//! Large requests, and answers that leave together.

use freshledger_protocol::DocumentChange::Grant;
use freshledger_protocol::{Identifier, Principal, Role, ShardMask, WriteBody, encode};
use freshledger_wire::Response;
use freshledger_wire::schedule::{Class, EstimateCost};

use crate::harness::*;

/// Returns the id and the number of answers of each response of connection 0.
fn take_answer_counts(harness: &mut Harness) -> Vec<(u64, usize)> {
    let count_answers = |(id, response)| match response {
        Response::Certified(response) => (id, response.answers.len()),
        response => panic!("expected an answer: {response:?}"),
    };
    harness.take_responses(0).into_iter().map(count_answers).collect()
}

#[test]
fn request_larger_than_the_window_is_admitted_alone() {
    let mut harness = Harness::new(2);
    assert!(build_reads(0, 512).estimate_cost() > 2 * WINDOW_BYTES);
    harness.send_reads(0, 512);
    harness.send_reads(1, 1);
    assert_eq!(harness.count_actions(), [1, 0]);
    harness.complete_action(0, 0, Some(1));
    assert_eq!(
        (take_answer_counts(&mut harness), harness.count_actions()),
        (vec![(1, 1)], vec![0, 1])
    );
}

#[test]
fn few_large_writes_fill_the_window_by_their_bytes() {
    let build_grant = |index: usize| {
        let user = Identifier::parse("user", format!("{index:0>200}")).unwrap();
        Grant(Principal::User(user), Role::Viewer)
    };
    let mut writes = build_writes(&vec![build_grant(0); 16]);
    for write in &mut writes.writes {
        let WriteBody::Document { changes, .. } = &mut write.body else { unreachable!() };
        *changes = (0..100).map(build_grant).collect();
    }
    assert!(encode(&writes).len() > WINDOW_BYTES);
    let mut harness = Harness::new(2);
    for index in 0..2 {
        harness.send_request(index, build_request([writes.clone()]), build_schedule(Class::Write));
    }
    assert_eq!(
        (harness.count_actions(), harness.service.get_load().waiting_count),
        (vec![1, 0], 1)
    );
}

#[test]
fn answers_of_a_request_leave_whole_and_after_earlier_heads_of_their_shards() {
    let mut harness = Harness::new(1);
    harness.connections[0].backend.cold_shards = ShardMask(1);
    harness.send_request(0, build_request([build_reads(0, 1), build_reads(1, 1)]), None);
    harness.complete_action(0, 0, Some(5));
    harness.send_request(0, build_request([build_reads(1, 1)]), None);
    harness.complete_action(0, 1, Some(7));
    harness.advance_ms(9);
    assert_eq!(take_answer_counts(&mut harness), []);
    harness.complete_action(0, 0, Some(5));
    assert_eq!(take_answer_counts(&mut harness), [(1, 2), (2, 1)]);
    harness.assert_idle();
}
