//! Durability, message counts, compaction, snapshots and back-pressure.

use std::time::Duration;

use freshledger_protocol::{ShardId, decode};

use super::cluster::{Cluster, NODES, Route, SHARD};
use crate::consensus::Tuning;
use crate::consensus::frame::{Frame, PeerMessage};
use crate::consensus::raft_message::RaftBody;
use crate::consensus::recovery::DiskState;
use crate::{RaftIndex, RaftPosition};

#[test]
fn a_command_commits_only_once_three_nodes_have_synced_it() {
    let mut cluster = Cluster::start();
    for node in [1, 2, 3] {
        cluster.host_mut(node).is_sync_stalled = true;
    }
    let term = cluster.get_term(1);
    cluster.propose_command(4, "grant");
    cluster.run_for_ms(3_000);
    assert!(NODES.iter().all(|&node| !cluster.has_applied(node, "grant")));

    // Three followers suffice: the leader's own sync is still outstanding.
    cluster.host_mut(3).is_sync_stalled = false;
    cluster.wait_until(|cluster| NODES.iter().all(|&node| cluster.has_applied(node, "grant")));
    assert_eq!(cluster.get_term(1), term, "slow disks cause no election");
}

#[test]
fn commands_of_one_flush_share_an_entry_that_costs_three_messages_for_each_follower() {
    let mut cluster = Cluster::start();
    // Start just after a heartbeat exchange, whose responses would trigger probes.
    cluster.wait_until(|cluster| cluster.now_ms % 1_000 == 15);
    cluster.trace.clear();
    ["a", "b", "c"].iter().for_each(|command| cluster.propose_command(1, command));
    cluster.wait_until(|cluster| NODES.iter().all(|&node| cluster.has_applied(node, "c")));
    let frames = cluster.trace.iter().map(|bytes| decode::<Frame>(bytes).unwrap());
    let message_counts = frames.map(|frame| {
        let is_report = |message: &&_| matches!(message, PeerMessage::SizeReport(_));
        let count = frame.messages.iter().filter(|message| !is_report(message)).count();
        assert!(count > 0, "a size report must not cause a frame: {frame:?}");
        count
    });
    assert_eq!(message_counts.sum::<usize>(), 12);
    assert_eq!(cluster.driver(1).counters().proposed_entry_count, 1);
}

#[test]
fn a_commit_hint_commits_only_the_exact_entry() {
    let mut cluster = Cluster::start();
    cluster.set_filter(|_, to, message| match message {
        PeerMessage::Raft(_, raft) => to != 5 || matches!(raft.body, RaftBody::Append { .. }),
        _ => to != 5,
    });
    cluster.commit_command(1, "grant");
    let position = cluster.host(1).machines[0].position;
    let wrong_term = RaftPosition { term: position.term + 1, ..position };
    for hint in [wrong_term, RaftPosition { term: 0, index: position.index.next() }] {
        cluster.driver_mut(5).handle_commit_hint(SHARD, hint);
        cluster.run_for_ms(5);
        assert!(!cluster.has_applied(5, "grant"));
    }
    cluster.driver_mut(5).handle_commit_hint(SHARD, position);
    cluster.run_for_ms(5);
    assert!(cluster.has_applied(5, "grant"));
}

#[test]
fn a_lagging_replica_needs_a_snapshot_only_beyond_retained_bytes_max() {
    for (retained_bytes_max, expected_snapshot_count) in [(1 << 20, 0), (500, 1)] {
        let mut cluster =
            Cluster::start_with(1, Tuning { retained_bytes_max, ..Tuning::default() });
        cluster.partition_network(&[5]);
        (0..50).for_each(|number| cluster.commit_command(2, &number.to_string()));
        cluster.run_for_ms(50);
        assert!(cluster.driver(1).replicas.get(SHARD).count_retained_bytes() <= retained_bytes_max);
        cluster.heal_network();
        cluster.commit_command(5, "last");
        assert_eq!(cluster.driver(5).counters().snapshot_count, expected_snapshot_count);

        // The WAL continues from the snapshot, and nothing is retained once all are current.
        cluster.kill_nodes(&[5]);
        cluster.start_nodes(&[5]);
        cluster.run_for_ms(1_000);
        assert_eq!(cluster.host(5).machines, cluster.host(1).machines);
        assert_eq!(cluster.driver(5).status().incarnation, 1);
        assert_eq!(cluster.driver(2).replicas.get(SHARD).count_retained_bytes(), 0);
    }
}

#[test]
fn truncation_keeps_terms_incarnations_and_entries_above_the_checkpoint() {
    let mut cluster = Cluster::start_with(4, Tuning::default());
    (0..20).for_each(|number| cluster.commit_command(1, &number.to_string()));
    cluster.host_mut(2).save_checkpoints();
    cluster.run_for_ms(5);
    assert_eq!(cluster.host(2).disk.records.len(), 1, "idle shards pin no record");

    cluster.host_mut(2).is_apply_stalled = true;
    cluster.commit_command(1, "unapplied");
    cluster.host_mut(2).save_checkpoints();
    cluster.run_for_ms(5);
    let get_durable_state = |cluster: &Cluster| {
        let driver = cluster.driver(2);
        let reports =
            driver.replicas.iter().map(|replica| replica.build_report(DiskState::Undamaged));
        (driver.node_state.clone(), reports.collect::<Vec<_>>())
    };
    let expected = get_durable_state(&cluster);
    cluster.kill_nodes(&[2]);
    cluster.start_nodes(&[2]);
    assert_eq!(get_durable_state(&cluster), expected);
}

#[test]
fn a_stalled_wal_or_state_machine_takes_bounded_memory_and_catches_up() {
    let tuning =
        Tuning { unsynced_bytes_max: 2_000, unapplied_bytes_max: 2_000, ..Tuning::default() };
    let mut cluster = Cluster::start_with(1, tuning);
    // Node 1 leads, so it also has to hand over.
    cluster.host_mut(1).is_apply_stalled = true;
    cluster.host_mut(5).is_sync_stalled = true;
    (0..200).for_each(|number| cluster.commit_command(3, &number.to_string()));
    assert!(cluster.driver(1).replicas.get(SHARD).last_position().index < RaftIndex(40));
    assert!(cluster.host(5).unsynced.len() < 40);
    cluster.host_mut(1).is_apply_stalled = false;
    cluster.host_mut(5).is_sync_stalled = false;
    cluster.wait_until(|cluster| cluster.has_applied(1, "199") && cluster.has_applied(5, "199"));
}

#[test]
fn a_full_queue_of_one_shard_drops_its_commands_and_leaves_capacity_for_others() {
    let tuning = Tuning { unsynced_bytes_max: 2_000, ..Tuning::default() };
    let mut cluster = Cluster::start_with(2, tuning);
    (0..1_000).for_each(|_| cluster.driver_mut(1).propose(ShardId(1), vec![0; 10]));
    cluster.propose_command(1, "revoke");
    cluster.run_for_ms(100);
    assert_eq!(cluster.driver(1).counters().dropped_command_count, 899);
    assert!(cluster.has_applied(1, "revoke"));
}

#[test]
fn an_unreadable_state_is_replaced_by_a_snapshot_even_on_the_leader() {
    let mut cluster = Cluster::start();
    cluster.host_mut(1).is_apply_stalled = true;
    cluster.commit_command(2, "dropped by the state machine");
    cluster.host_mut(1).unapplied.clear();
    cluster.host_mut(1).is_apply_stalled = false;
    cluster.driver_mut(1).handle_snapshot_required(SHARD);
    cluster.commit_command(1, "later");
    assert!(cluster.has_applied(1, "dropped by the state machine"));
}

#[test]
fn equal_seeds_give_equal_frames() {
    let record_trace = || {
        let mut cluster = Cluster::start_with(8, Tuning::default());
        cluster.partition_network(&[1, 2]);
        cluster.commit_command(3, "grant");
        cluster.heal_network();
        cluster.restart_wiped(4);
        cluster.run_for_ms(3_000);
        cluster.trace
    };
    assert!(record_trace() == record_trace());
}

#[test]
fn only_a_loaded_node_spaces_its_appends_and_it_wakes_for_them() {
    let (batch_spacing_unit, batch_spacing_max) =
        (Duration::from_millis(10), Duration::from_millis(20));
    let mut cluster = Cluster::start_with(
        1,
        Tuning {
            unpaced_command_count: 1,
            batch_spacing_unit,
            batch_spacing_max,
            ..Tuning::default()
        },
    );
    let count_entries = |cluster: &Cluster| cluster.driver(1).counters().proposed_entry_count;
    let mut appended_at = Duration::ZERO;
    for number in 0..200 {
        let previous_count = count_entries(&cluster);
        cluster.propose_command(1, &number.to_string());
        cluster.run_for_ms(5);
        if count_entries(&cluster) > previous_count {
            appended_at = Duration::from_millis(cluster.now_ms);
        } else {
            assert!(cluster.driver(1).next_deadline() <= appended_at + batch_spacing_max);
        }
    }
    cluster.wait_until(|cluster| cluster.host(2).machines[0].commands.len() == 200);
    assert!((50..=55).contains(&count_entries(&cluster)));

    // Idle again: a forward, an append, an acknowledgement and a commit hint, without any delay.
    cluster.run_for_ms(100);
    cluster.propose_command(2, "idle");
    assert_eq!(cluster.wait_until(|cluster| cluster.has_applied(2, "idle")), 25);
}

#[test]
fn queue_in_the_network_limits_frames_and_delays_no_command_for_long() {
    let [(idle_count, _), (paced_count, latency_ms)] = [0, 20].map(|delay_ms| {
        let mut cluster =
            Cluster::start_with(1, Tuning { host_node_count: 64, ..Tuning::default() });
        cluster.delay_ms = Some(delay_ms);
        cluster.set_router(|_, _, _| Route::Delay);
        cluster.run_for_ms(1_000);
        let earlier_count = cluster.driver(1).counters().proposed_entry_count;
        for index in 0..100 {
            cluster.propose_command(1, &index.to_string());
            cluster.run_for_ms(5);
        }
        let latency_ms = cluster.wait_until(|cluster| cluster.has_applied(2, "99"));
        (cluster.driver(1).counters().proposed_entry_count - earlier_count, latency_ms)
    });
    assert!(paced_count < 30 && idle_count > 60, "{paced_count} and {idle_count} entries");
    assert!(latency_ms < 200, "{latency_ms} ms");
}
