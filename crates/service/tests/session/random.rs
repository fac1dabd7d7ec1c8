//! Random orders of requests, certificates, disk reads, timeouts and blocked sockets.

use std::collections::BTreeMap;

use freshledger_protocol::DocumentChange::Trash;
use freshledger_protocol::{Nonce, ShardMask};
use freshledger_wire::schedule::{Class, Schedule};
use freshledger_wire::{FollowUpRequest, Request, Response};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::harness::*;

/// The shards of each request id.
type Requests = BTreeMap<u64, ShardMask>;

fn run_step(harness: &mut Harness, index: usize, requests: &mut Requests, rng: &mut SmallRng) {
    let connection = &mut harness.connections[index];
    match (rng.random_range(0..10), connection.actions.len()) {
        (0, _) => connection.is_reading = rng.random_bool(0.7),
        (1, _) => connection.backend.cold_shards = ShardMask(rng.random_range(0..4)),
        (2, _) => connection.backend.answer_bytes = 1 << rng.random_range(0..21),
        (3..=5, _) => {
            let reads = build_reads(1, rng.random_range(0..200));
            let shards =
                [vec![build_reads(0, 1)], vec![reads.clone()], vec![build_writes(&[Trash]), reads]];
            let (mask, class) = (rng.random_range(1..4), Class::ALL[rng.random_range(0..5)]);
            let schedule = Schedule { class, timeout_ms: rng.random_range(0..2_000) };
            let request = build_request(shards[mask - 1].clone());
            let id = harness.send_request(index, request, rng.random_bool(0.8).then_some(schedule));
            requests.insert(id, ShardMask(mask as u64));
            if class == Class::Restore {
                let reads = shards[2].iter().map(|part| (part.shard, part.reads.clone())).collect();
                let request = Request::FollowUp(FollowUpRequest { nonce: Nonce([1; 32]), reads });
                requests.insert(harness.send_request(index, request, Some(schedule)), ShardMask(3));
            }
        }
        (6..=8, action_count @ 1..) => {
            let size = requests.len() as u64 + rng.random_range(0..10);
            harness.complete_action(
                index,
                rng.random_range(0..action_count),
                rng.random_bool(0.9).then_some(size),
            );
        }
        _ => harness.advance_ms(rng.random_range(1..150)),
    }
}

fn check_responses(responses: Vec<(u64, Response)>, mut requests: Requests, seed: u64) {
    let mut sent_sizes = [0; 2];
    for (id, response) in responses {
        let shards = match response {
            Response::Refused(shards, _) => shards,
            Response::GroupHints(_) => continue,
            Response::StateProofs(proofs, _) => proofs.iter().map(|(shard, _)| *shard).collect(),
            Response::Certified(response) => {
                ShardMask::from_iter(response.answers.iter().map(|answer| {
                    let previous_size = std::mem::replace(
                        &mut sent_sizes[answer.head.shard.index()],
                        answer.head.size,
                    );
                    assert!(
                        (previous_size..=answer.head.size).contains(&answer.linked_size),
                        "seed {seed}"
                    );
                    answer.head.shard
                }))
            }
            response => panic!("seed {seed}: unexpected {response:?}"),
        };
        let unanswered = requests.get_mut(&id).unwrap();
        assert!(!shards.is_empty() && (shards - *unanswered).is_empty(), "seed {seed}");
        *unanswered = *unanswered - shards;
    }
    assert!(requests.values().all(|shards| shards.is_empty()), "seed {seed}");
}

#[test]
fn every_shard_is_answered_once_in_order_and_nothing_leaks() {
    for seed in 0..200 {
        let (mut harness, mut rng) = (Harness::new(3), SmallRng::seed_from_u64(seed));
        let mut requests = [const { Requests::new() }; 3];
        for _ in 0..400 {
            let index = rng.random_range(0..3);
            run_step(&mut harness, index, &mut requests[index], &mut rng);
        }
        harness.connections.iter_mut().for_each(|connection| connection.is_reading = true);
        harness.advance_ms(10);
        while let Some(index) = harness.count_actions().iter().position(|count| *count > 0) {
            harness.complete_action(index, 0, Some(1_000));
        }
        for (index, requests) in requests.into_iter().enumerate() {
            check_responses(harness.take_responses(index), requests, seed);
        }
        // The versions of the last restores expire.
        harness.advance_ms(250);
        harness.assert_idle();
    }
}
