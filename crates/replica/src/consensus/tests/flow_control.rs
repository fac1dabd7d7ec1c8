//! Replicas that apply or sync entries more slowly than commands arrive. All durations are virtual.

use freshledger_protocol::ShardId;

use super::cluster::{Cluster, NODES};
use crate::consensus::Tuning;

const COMMAND_BYTES: usize = 128;
/// The interval between two batches of offered commands.
const BATCH_INTERVAL_MS: u64 = 5;

/// Proposes `count` commands for `shard` through node 3. Each starts with the current time.
fn offer_commands(cluster: &mut Cluster, shard: ShardId, count: usize) {
    let mut command = cluster.now_ms.to_le_bytes().to_vec();
    command.resize(COMMAND_BYTES, 0);
    (0..count).for_each(|_| cluster.driver_mut(3).propose(shard, command.clone()));
}

/// Offers `rate` commands a second to shard 0 for `duration_ms`.
fn run_load(cluster: &mut Cluster, rate: u64, duration_ms: u64) {
    for _ in 0..duration_ms / BATCH_INTERVAL_MS {
        offer_commands(cluster, ShardId(0), (rate * BATCH_INTERVAL_MS / 1_000) as usize);
        cluster.run_for_ms(BATCH_INTERVAL_MS);
    }
}

fn count_applied(cluster: &Cluster, node: u32) -> usize {
    cluster.host(node).machines[0].commands.len()
}

/// Returns the time since the last command that `node` has applied was offered.
fn get_apply_delay_ms(cluster: &Cluster, node: u32) -> u64 {
    let command = cluster.host(node).machines[0].commands.last().unwrap();
    cluster.now_ms - u64::from_le_bytes(*command.first_chunk().unwrap())
}

fn count_elections(cluster: &Cluster) -> u64 {
    NODES.iter().map(|&node| cluster.driver(node).counters().election_count).sum()
}

/// Limits `nodes` to applying about `rate` commands a second.
fn limit_apply_rate(cluster: &mut Cluster, nodes: &[u32], rate: u64) {
    for &node in nodes {
        cluster.host_mut(node).apply_bandwidth.set_limit(rate * COMMAND_BYTES as u64);
    }
}

#[test]
fn a_slow_quorum_applies_recent_commands_at_its_capacity_without_an_election() {
    for slow_nodes in [&NODES[..], &NODES[2..]] {
        let mut cluster = Cluster::start();
        limit_apply_rate(&mut cluster, slow_nodes, 1_000);
        run_load(&mut cluster, 5_000, 8_000);
        let previous_count = count_applied(&cluster, 5);
        for _ in 0..100 {
            run_load(&mut cluster, 5_000, 100);
            let delay_ms = get_apply_delay_ms(&cluster, 5);
            assert!(delay_ms < 2_000, "slow_nodes {slow_nodes:?}: delay_ms {delay_ms}");
        }
        let applied_count = count_applied(&cluster, 5) - previous_count;
        assert!(applied_count > 7_000, "slow_nodes {slow_nodes:?}: applied_count {applied_count}");
        assert_eq!(count_elections(&cluster), 1);
    }
}

#[test]
fn slow_wals_commit_recent_commands() {
    let mut cluster = Cluster::start();
    NODES.iter().for_each(|&node| cluster.host_mut(node).wal_bandwidth.set_limit(1 << 20));
    run_load(&mut cluster, 30_000, 8_000);
    let delay_ms = get_apply_delay_ms(&cluster, 5);
    assert!(delay_ms < 2_000, "delay_ms {delay_ms}");
    assert_eq!(count_elections(&cluster), 1);
}

#[test]
fn a_slow_minority_limits_no_command_even_if_it_includes_the_leader() {
    let mut cluster = Cluster::start();
    limit_apply_rate(&mut cluster, &[1, 2], 1_000);
    run_load(&mut cluster, 5_000, 3_000);
    cluster.run_for_ms(30);
    assert_eq!(count_applied(&cluster, 5), 15_000);
}

#[test]
fn the_limit_ends_after_the_quorum_has_recovered() {
    let mut cluster = Cluster::start();
    NODES.iter().for_each(|&node| cluster.host_mut(node).is_apply_stalled = true);
    run_load(&mut cluster, 5_000, 10_000);
    NODES.iter().for_each(|&node| cluster.host_mut(node).is_apply_stalled = false);
    run_load(&mut cluster, 5_000, 2_300);
    assert!(get_apply_delay_ms(&cluster, 5) <= 30);
}

/// Returns a cell whose replicas accept no entries above 2,000 unapplied bytes.
fn start_with_small_backlog(shard_count: u8) -> Cluster {
    let tuning = Tuning { unapplied_bytes_max: 2_000, ..Tuning::default() };
    let mut cluster = Cluster::start_with(shard_count, tuning);
    cluster.run_for_ms(2_000);
    cluster
}

#[test]
fn a_stuck_leader_is_replaced_within_a_second_if_its_peers_are_current() {
    let mut cluster = start_with_small_backlog(1);
    cluster.host_mut(1).is_apply_stalled = true;
    run_load(&mut cluster, 1_000, 1_100);
    assert!(cluster.is_leader(2));
}

#[test]
fn a_stuck_leader_is_replaced_later_if_all_of_its_peers_have_lagged_recently() {
    let mut cluster = start_with_small_backlog(1);
    NODES.iter().for_each(|&node| cluster.host_mut(node).is_apply_stalled = true);
    run_load(&mut cluster, 1_000, 500);
    (2..=5).for_each(|node| cluster.host_mut(node).is_apply_stalled = false);
    run_load(&mut cluster, 1_000, 2_000);
    assert!(cluster.is_leader(1));
    run_load(&mut cluster, 1_000, 700);
    assert!(cluster.is_leader(2));
}

/// A checkpoint stalls an apply thread, so a slow disk makes each node stall at different times.
#[test]
fn nodes_that_stall_in_turn_cause_no_election() {
    let mut cluster = start_with_small_backlog(1);
    NODES.iter().for_each(|&node| cluster.host_mut(node).is_apply_stalled = true);
    run_load(&mut cluster, 1_000, 500);
    for turn in 0..40 {
        for node in NODES {
            cluster.host_mut(node).is_apply_stalled = node != turn % 5 + 1;
        }
        run_load(&mut cluster, 1_000, 400);
    }
    assert_eq!(count_elections(&cluster), 1);
}

#[test]
fn a_first_node_that_stalls_repeatedly_regains_its_shard_only_after_the_last_stall() {
    let mut cluster = start_with_small_backlog(1);
    for is_stalled in [true, false].repeat(5) {
        cluster.host_mut(1).is_apply_stalled = is_stalled;
        run_load(&mut cluster, 1_000, 1_500);
    }
    assert_eq!(count_elections(&cluster), 2);
    run_load(&mut cluster, 1_000, 2_000);
    assert!(cluster.is_leader(1));
}

#[test]
fn a_new_leader_resumes_at_the_previous_rate_after_a_short_lag() {
    let mut cluster = Cluster::start();
    run_load(&mut cluster, 5_000, 5_000);
    cluster.kill_nodes(&[1, 2]);
    cluster.wait_until(|cluster| (3..=5).any(|node| cluster.is_leader(node)));
    cluster.host_mut(5).is_apply_stalled = true;
    offer_commands(&mut cluster, ShardId(0), 1);
    cluster.run_for_ms(400);
    cluster.host_mut(5).is_apply_stalled = false;
    cluster.run_for_ms(100);
    let previous_count = count_applied(&cluster, 5);
    run_load(&mut cluster, 5_000, 500);
    let applied_count = count_applied(&cluster, 5) - previous_count;
    assert!(applied_count > 2_000, "applied_count {applied_count}");
}

#[test]
fn a_first_node_regains_its_shard_within_two_seconds_of_its_lag() {
    let mut cluster = start_with_small_backlog(1);
    cluster.host_mut(1).is_apply_stalled = true;
    run_load(&mut cluster, 1_000, 1_500);
    assert!(cluster.is_leader(2));
    cluster.host_mut(1).is_apply_stalled = false;
    run_load(&mut cluster, 1_000, 2_000);
    assert!(cluster.is_leader(1));
}

/// Node 5 completes its syncs every 800 ms, so each of its votes outlasts the election timeout.
#[test]
fn election_waits_for_a_slow_sync_that_every_majority_needs() {
    const SHARD_COUNT: u8 = 20;
    let mut cluster = Cluster::start_with(SHARD_COUNT, Tuning::default());
    cluster.run_for_ms(4_000);
    let run_slow_syncs = |cluster: &mut Cluster, sync_count| {
        for _ in 0..sync_count {
            cluster.host_mut(5).is_sync_stalled = true;
            (0..SHARD_COUNT).for_each(|shard| offer_commands(cluster, ShardId(shard), 1));
            cluster.run_for_ms(799);
            cluster.host_mut(5).is_sync_stalled = false;
            cluster.run_for_ms(1);
        }
    };
    let list_applied_counts = |cluster: &Cluster| {
        Vec::from_iter(cluster.host(3).machines.iter().map(|machine| machine.commands.len()))
    };
    run_slow_syncs(&mut cluster, 4);
    cluster.kill_nodes(&[1, 2]);
    // Two terms with a vote each, and the new leader's first entry.
    run_slow_syncs(&mut cluster, 4);
    for _ in 0..12 {
        let old_counts = list_applied_counts(&cluster);
        run_slow_syncs(&mut cluster, 1);
        let counts = list_applied_counts(&cluster);
        assert!(
            counts.iter().zip(&old_counts).all(|(new, old)| new > old),
            "{old_counts:?} {counts:?}"
        );
    }
}
