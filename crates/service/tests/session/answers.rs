//! The order of heads on a connection, and clients that do not read.

use freshledger_protocol::DocumentChange::Trash;
use freshledger_protocol::wire::{Refusal, ShardAnswer};
use freshledger_protocol::{ShardId, ShardMask};
use freshledger_service::Action;
use freshledger_wire::{Request, Response};

use crate::harness::*;

fn take_answers(harness: &mut Harness) -> Vec<ShardAnswer> {
    let responses = harness.take_responses(0).into_iter();
    responses
        .flat_map(|(_, response)| match response {
            Response::Certified(response) => response.answers,
            response => panic!("expected an answer: {response:?}"),
        })
        .collect()
}

/// Returns the shard, the linked size and the size of each sent head.
fn take_heads(harness: &mut Harness) -> Vec<(u8, u64, u64)> {
    let answers = take_answers(harness).into_iter();
    answers.map(|answer| (answer.head.shard.0, answer.linked_size, answer.head.size)).collect()
}

#[test]
fn head_below_a_sent_one_is_certified_again_without_repeating_its_writes() {
    let mut harness = Harness::new(1);
    harness.send_request(0, build_request([build_writes(&[Trash]), build_reads(1, 1)]), None);
    harness.send_reads(0, 1);
    harness.complete_action(0, 1, Some(7));
    harness.complete_action(0, 0, Some(5));
    assert_eq!(take_heads(&mut harness), [(0, 0, 7), (1, 0, 5)]);
    let Action::Certify(_, request) = &harness.connections[0].actions[0] else {
        panic!("expected Certify")
    };
    assert_eq!((request.shards, request.writes.len()), (ShardMask(1), 0));
    harness.complete_action(0, 0, Some(9));
    let answer = take_answers(&mut harness).remove(0);
    assert_eq!(
        (answer.linked_size, answer.head.size, answer.write_leaf_indexes),
        (7, 9, vec![Some(4)])
    );
    harness.assert_idle();
}

#[test]
fn disk_read_delays_later_heads_of_its_shard_but_no_other_shard() {
    let mut harness = Harness::new(1);
    harness.connections[0].backend.cold_shards = ShardMask(1);
    harness.send_request(0, build_request([build_reads(0, 1), build_reads(1, 1)]), None);
    harness.complete_action(0, 0, Some(5));
    harness.connections[0].backend.cold_shards = ShardMask::EMPTY;
    harness.send_request(0, build_request([build_reads(0, 1), build_reads(1, 1)]), None);
    harness.complete_action(0, 1, Some(7));
    harness.advance_ms(10);
    assert_eq!(take_heads(&mut harness), [(1, 0, 5), (1, 5, 7)]);
    harness.complete_action(0, 0, Some(5));
    assert_eq!(take_heads(&mut harness), [(0, 0, 5), (0, 5, 7)]);
}

/// Leaves a read of shard 0 at size 5 in the disk, and certifies a later one at size 7.
fn stall_disk_read(harness: &mut Harness) {
    harness.send_reads(0, 1);
    harness.complete_action(0, 0, Some(2));
    assert_eq!(take_heads(harness), [(0, 0, 2)]);
    harness.connections[0].backend.cold_shards = ShardMask(1);
    harness.send_reads(0, 1);
    harness.complete_action(0, 0, Some(5));
    harness.connections[0].backend.cold_shards = ShardMask::EMPTY;
    harness.send_reads(0, 1);
    harness.complete_action(0, 1, Some(7));
}

#[test]
fn later_head_overtakes_a_stalled_disk_read_which_is_then_certified_again() {
    let mut harness = Harness::new(1);
    stall_disk_read(&mut harness);
    harness.advance_ms(40);
    assert_eq!(take_heads(&mut harness), [(0, 2, 7)]);
    harness.complete_action(0, 0, Some(5));
    assert_eq!(take_heads(&mut harness), []);
    harness.complete_action(0, 0, Some(9));
    assert_eq!(take_heads(&mut harness), [(0, 7, 9)]);
    harness.assert_idle();
}

#[test]
fn read_that_is_always_slow_does_not_starve_on_a_busy_connection() {
    let mut harness = Harness::new(1);
    stall_disk_read(&mut harness);
    let mut overtaken_count = 0;
    for size in (10..).step_by(2) {
        harness.advance_ms(150);
        harness.complete_action(0, 0, Some(0));
        if harness.count_actions() == [0] {
            break;
        }
        overtaken_count += 1;
        harness.connections[0].backend.cold_shards = ShardMask(1);
        harness.complete_action(0, 0, Some(size));
        harness.connections[0].backend.cold_shards = ShardMask::EMPTY;
        harness.send_reads(0, 1);
        harness.complete_action(0, 1, Some(size + 1));
        assert!(overtaken_count <= 2, "the timeout does not grow");
    }
    let sizes = Vec::from_iter(take_heads(&mut harness).into_iter().map(|(.., size)| size));
    assert_eq!(sizes, [7, 11, 12, 13]);
    harness.assert_idle();
}

#[test]
fn consistency_proof_ends_at_a_certified_size() {
    let mut harness = Harness::new(2);
    harness.send_reads(0, 1);
    harness.complete_action(0, 0, Some(5));
    for (shard, to) in [(0, 6), (1, 5), (0, 5)] {
        harness.send_request(
            1,
            Request::GetConsistencyProof { shard: ShardId(shard), from: 1, to },
            None,
        );
    }
    let refusal = Response::Refused(ShardMask::EMPTY, Refusal::Lagging);
    assert_eq!(harness.take_responses(1), [(1, refusal.clone()), (2, refusal)]);
    assert_eq!(harness.count_actions(), [0, 1]);
}

/// Makes connection `index` block on the first of two answers of `answer_bytes`.
fn block_connection(harness: &mut Harness, index: usize, answer_bytes: usize) {
    harness.connections[index].is_reading = false;
    harness.connections[index].backend.answer_bytes = answer_bytes;
    harness.send_request(index, build_request([build_reads(0, 1), build_reads(1, 1)]), None);
    let is_admitted = |_| {
        harness.advance_ms(1);
        !harness.connections[index].actions.is_empty()
    };
    assert!((0..1_000).any(is_admitted), "connection {index} has waited for 1 s");
    harness.complete_action(index, 0, Some(1));
    harness.connections[index].frames.clear();
}

#[test]
fn client_that_does_not_read_holds_the_window_briefly_and_is_disconnected() {
    let mut harness = Harness::new(2);
    block_connection(&mut harness, 0, 2 << 20);
    harness.send_reads(1, 1);
    assert_eq!(harness.count_actions(), [0, 0]);
    harness.advance_ms(600);
    harness.complete_action(1, 0, Some(1));
    harness.advance_ms(9_000);
    assert_eq!(harness.service.get_load().response_bytes >> 20, 2);
    harness.advance_ms(1_000);
    assert!(harness.connections[0].session.is_none());
    harness.assert_idle();
}

#[test]
fn waiting_requests_of_a_client_that_does_not_read_delay_no_other_client() {
    let mut harness = Harness::new(2);
    harness.connections[0].is_reading = false;
    (0..20).for_each(|_| harness.send_reads(0, 256));
    harness.complete_action(0, 0, Some(1));
    harness.send_reads(1, 1);
    harness.advance_ms(1_000);
    assert_eq!(harness.count_actions()[1], 1);
}

#[test]
fn unsent_responses_of_many_clients_take_bounded_memory() {
    let mut harness = Harness::new(16);
    for index in 0..16 {
        block_connection(&mut harness, index, 32 << 20);
        assert!(harness.service.get_load().response_bytes < (256 + 32) << 20);
    }
}
