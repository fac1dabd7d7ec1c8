//! A restore's round is spaced only from those of other restores.

use std::time::Duration;

use super::harness::{ALL_SHARDS, ROUND_TRIP, TICK, TestCell};

/// Sends 20,000 reads/s for 100 ms, and a restore every `restore_interval` ticks. Returns how long
/// each restore waited for its round, and the number of signatures.
fn run_restores_beside_reads(restore_interval: usize) -> (Vec<Duration>, u64) {
    let (mut cell, mut handles) = (TestCell::with_zone_down(), Vec::new());
    for tick in 0..2_000 {
        cell.send_read(ALL_SHARDS);
        if tick % restore_interval == 0 {
            handles.push(cell.send_restore());
        }
        cell.run_for(TICK);
    }
    cell.run_for(ROUND_TRIP * 4);
    let waits = handles.into_iter().map(|handle| cell.list_certified(handle)[0].1.times.batch);
    (waits.collect(), cell.count_signatures())
}

#[test]
fn a_restore_does_not_wait_for_the_spacing_of_other_reads() {
    let (waits, _) = run_restores_beside_reads(150);
    assert!(waits.iter().all(|wait| *wait <= TICK), "{waits:?}");
}

#[test]
fn frequent_restores_still_share_rounds() {
    let (_, signature_count) = run_restores_beside_reads(5);
    // 400 restores, and at most one round of three signatures in each millisecond.
    assert!(signature_count <= 300, "{signature_count} signatures");
}
