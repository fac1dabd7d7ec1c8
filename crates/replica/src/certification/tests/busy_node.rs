//! The rules that make the rounds of a busy coordinator cheaper.

use std::time::Duration;

use freshledger_protocol::{NodeId, ShardId};

use super::harness::{ROUND_TRIP, TICK, TestCell};
use super::{SHARD_0, SHARDS_0_AND_1};
use crate::certification::CertificationTuning;

/// Runs one round to its end, and returns the signatures that the cell made for it.
fn count_round_signatures(cell: &mut TestCell) -> u64 {
    let previous_count = cell.count_signatures();
    let read = cell.send_read(SHARD_0);
    cell.run_for(ROUND_TRIP + TICK);
    assert_eq!(cell.list_sizes(read), [(1, vec![0])]);
    cell.count_signatures() - previous_count
}

/// Creates a cell whose coordinator asks only nodes 1 and 2 first.
fn create_busy_cell() -> TestCell {
    let mut cell = TestCell::new(CertificationTuning::default());
    for _ in 0..17 {
        assert_eq!(count_round_signatures(&mut cell), 5);
    }
    assert_eq!(count_round_signatures(&mut cell), 3);
    cell
}

#[test]
fn all_peers_are_asked_periodically_and_after_an_idle_interval() {
    let mut cell = create_busy_cell();
    let signature_count: u64 = (0..16).map(|_| count_round_signatures(&mut cell)).sum();
    assert_eq!(signature_count, 15 * 3 + 5);
    cell.run_for(Duration::from_millis(10));
    assert_eq!(count_round_signatures(&mut cell), 5);
}

#[test]
fn paused_peer_delays_one_round_until_its_hedge() {
    let mut cell = create_busy_cell();
    cell.nodes[1].is_paused = true;
    let read = cell.send_read(SHARD_0);
    cell.run_for(ROUND_TRIP * 5);
    assert_eq!(cell.list_sizes(read), [(4, vec![0])]);
    assert_eq!(count_round_signatures(&mut cell), 4);
}

#[test]
fn slow_peer_is_asked_only_when_the_others_do_not_suffice() {
    let mut cell = create_busy_cell();
    cell.nodes[0].raft.slow_peer = Some(NodeId(1));
    assert_eq!(count_round_signatures(&mut cell), 4);
    assert_eq!(count_round_signatures(&mut cell), 3);
    cell.nodes[2..4].iter_mut().for_each(|node| node.is_paused = true);
    let signature_count = cell.nodes[1].certification.metrics().signature_count;
    assert_eq!(signature_count, 18);
    let read = cell.send_read(SHARD_0);
    cell.run_for(ROUND_TRIP * 5);
    assert_eq!(cell.list_sizes(read), [(4, vec![0])]);
}

#[test]
fn reply_without_a_signature_starts_the_hedge_at_once() {
    let mut cell = create_busy_cell();
    cell.nodes[1].raft.inactive_shards = SHARD_0.into();
    let read = cell.send_read(SHARD_0);
    cell.run_for(ROUND_TRIP * 3);
    assert_eq!(cell.list_sizes(read), [(2, vec![0])]);
}

#[test]
fn round_of_writes_waits_for_outstanding_replies_unless_a_read_joins_it() {
    let mut cell = TestCell::new(CertificationTuning::default());
    let count_rounds = |cell: &TestCell| cell.nodes[0].certification.metrics().round_count;
    cell.send_read(SHARD_0);
    cell.run_for(TICK);
    cell.send_writes(ShardId(1));
    cell.apply_write(1);
    cell.run_for(ROUND_TRIP / 2);
    assert_eq!(count_rounds(&cell), 1);
    cell.send_read(SHARD_0);
    cell.run_for(TICK);
    assert_eq!(count_rounds(&cell), 2);
}

#[test]
fn writes_of_a_slow_request_wait_longer_for_each_other() {
    let mut cell = TestCell::new(CertificationTuning::default());
    let writes = cell.send_writes(SHARDS_0_AND_1);
    cell.run_for(Duration::from_millis(10));
    cell.apply_write(0);
    cell.run_for(Duration::from_millis(8));
    cell.apply_write(1);
    cell.run_for(ROUND_TRIP * 2);
    assert_eq!(cell.list_sizes(writes), [(10, vec![1, 1])]);
}
