//! Answers from other threads that are far larger than their estimated cost.

use freshledger_protocol::ShardMask;
use freshledger_protocol::limits::RESPONSE_BYTES_MAX;
use freshledger_wire::Response;
use freshledger_wire::schedule::Class;

use crate::harness::*;

/// Returns a harness with one request for two shards, whose disk reads ended while the socket blocked.
fn build_unsent_answers(answer_bytes: usize) -> Harness {
    let mut harness = Harness::new(1);
    harness.connections[0].backend.cold_shards = ShardMask(0b11);
    let request = build_request([build_reads(0, 1), build_reads(1, 1)]);
    harness.send_request(0, request, build_schedule(Class::Read));
    harness.complete_action(0, 0, Some(1));
    let connection = &mut harness.connections[0];
    (connection.backend.answer_bytes, connection.is_reading) = (answer_bytes, false);
    // The refusal of a second request blocks the socket.
    harness.send_reads(0, 1);
    harness.complete_action(0, 2, None);
    harness.take_responses(0);
    (0..2).for_each(|_| harness.complete_action(0, 0, Some(1)));
    harness
}

#[test]
fn answers_that_wait_together_leave_in_frames_below_the_limit() {
    let mut harness = build_unsent_answers(35 << 20);
    harness.connections[0].is_reading = true;
    harness.advance_ms(1);
    let mut answer_count = 0;
    for (_, response) in harness.take_responses(0) {
        assert!(borsh::object_length(&response).unwrap() <= RESPONSE_BYTES_MAX);
        let Response::Certified(response) = response else { panic!("expected Certified") };
        answer_count += response.answers.len();
    }
    assert_eq!(answer_count, 2);
    harness.advance_ms(250);
    harness.assert_idle();
}

#[test]
fn answers_that_wait_for_a_slow_reader_count_against_the_memory_limit() {
    let mut harness = build_unsent_answers(135 << 20);
    assert!(harness.service.get_load().response_bytes >= 270 << 20);
    harness.advance_ms(1_000);
    assert!(harness.connections[0].session.is_none());
    assert_eq!(harness.service.get_load().response_bytes, 0);
}
