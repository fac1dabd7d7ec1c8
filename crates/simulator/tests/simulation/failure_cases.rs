//! Failures that other replicated systems and transparency logs have reported.

use std::time::Duration;

use freshledger_protocol::{DocumentChange, ShardId};
use freshledger_replica::consensus::Tuning;
use freshledger_simulator::workload::{build_check, build_document_write, build_user};
use freshledger_simulator::{
    Call, CallResult, Config, Counter, CrashKind, DiskFault, Fault, LinkState, StorageStep, World,
};
use freshledger_verifier::Decision;

use crate::script::*;

const DELETED: CallResult = CallResult::Decided(Decision::Deleted);

fn list_majorities() -> Vec<[u32; 3]> {
    let pairs = (1..=5).flat_map(|a| (a + 1..=5).map(move |b| (a, b)));
    pairs.flat_map(|(a, b)| (b + 1..=5).map(move |c| [a, b, c])).collect()
}

/// Every entry is checkpointed and none is retained, so a replica that misses one needs a snapshot.
fn build_snapshot_config() -> Config {
    let consensus = Tuning { retained_bytes_max: 0, ..Tuning::default() };
    Config { consensus, checkpoint_probability: 1.0, ..Config::default() }
}

/// etcd: delayed replies confirmed a read to which they did not belong.
#[test]
fn old_replies_and_duplicate_requests_at_a_resumed_leader_certify_no_revoked_grant() -> ScriptResult
{
    let config =
        Config { replay_probability: 1.0, response_replay_probability: 1.0, ..Config::default() };
    let mut world = start_with_grant(config)?;
    connect_client(&mut world, READER, &[1])?;
    set_links(&mut world, &NODES, &[1], LinkState::Held)?;
    world.start_call(2, &[1], build_check(0, 0), CALL_TIMEOUT);
    world.run_for(Duration::from_millis(100))?;
    world.inject_fault(Fault::Pause(1))?;
    world.partition_network(&[&[2, 3, 4, 5]])?;
    complete_change(&mut world, &[2], build_revocation())?;
    // The old leader gets the new request, then only the replies from before its pause.
    world.inject_fault(Fault::Resume(1))?;
    let check = start_check(&mut world, &[1]);
    world.run_for(Duration::from_millis(5))?;
    set_links(&mut world, &NODES, &[1], LinkState::Open)?;
    set_links(&mut world, &NODES, &[1], LinkState::Cut)?;
    assert_ne!(world.wait_for_result(check)?, ALLOWED);
    assert_denied_after_healing(&mut world)
}

/// Redis-Raft: a new leader read at an outdated commit index.
#[test]
fn a_write_acknowledged_just_before_the_leader_crashes_is_visible_through_every_majority()
-> ScriptResult {
    for majority in list_majorities() {
        let mut world = start_with_revocation_on_majority()?;
        world.partition_network(&[&majority])?;
        for restarted in [&[1][..], &NODES] {
            restart_nodes(&mut world, restarted, CrashKind::Kill)?;
            for node in majority.into_iter().rev() {
                assert_eq!(run_check(&mut world, &[node])?, DENIED, "node {node} of {majority:?}");
            }
        }
    }
    Ok(())
}

/// TiKV: a follower read was answered at an older commit index than it had validated.
#[test]
fn follower_reads_during_a_leadership_transfer_on_slow_storage_are_fresh() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    world.inject_fault(Fault::Crash(1, CrashKind::Kill))?;
    world.wait_until("a new leader", |world| get_leader(world, 2) == Some(2))?;
    world.inject_fault(Fault::Start(1))?;
    for node in NODES {
        world.inject_fault(Fault::DelaySyncs(node, Duration::from_millis(5) * node))?;
        world.inject_fault(Fault::DelayApplies(node, Duration::from_millis(5) * node))?;
    }
    // The leadership returns to node 1 during these calls.
    for follower in [3, 4, 5].repeat(10) {
        for (write, expected) in [(build_revocation(), DENIED), (build_grant(), ALLOWED)] {
            complete_change(&mut world, &[2], write)?;
            assert_eq!(world.complete_call(READER, &[follower], build_check(0, 0))?, expected);
        }
    }
    assert_eq!(get_leader(&world, 2), Some(1));
    Ok(())
}

/// SpiceDB: revisions were numbered in one order and recorded in another.
#[test]
fn concurrent_writes_that_finish_out_of_order_are_each_visible_at_once() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    [3, 4, 5].into_iter().try_for_each(|node| connect_client(&mut world, WRITER, &[node]))?;
    let mut deletions = Vec::new();
    for (node, delay_ms) in [(5, 120), (4, 60), (3, 0)] {
        world.inject_fault(Fault::DelayApplies(node, Duration::from_millis(delay_ms)))?;
        let deletion = Call::Write(vec![build_document_write(node, DocumentChange::Delete)]);
        deletions.push((node, world.start_call(WRITER, &[node], deletion, CALL_TIMEOUT)));
        world.run_for(Duration::from_millis(5))?;
    }
    while let Some((document, deletion)) = deletions.pop() {
        assert_ne!(world.wait_for_result(deletion)?, CallResult::Unknown);
        assert!(deletions.iter().all(|(_, earlier)| world.get_result(*earlier).is_none()));
        assert_eq!(world.complete_call(READER, &[2], build_check(document, 0))?, DELETED);
    }
    Ok(())
}

/// etcd: the reply left while the log write was still in progress.
#[test]
fn power_loss_at_the_acknowledgement_loses_no_write_although_syncs_stall() -> ScriptResult {
    for stalled_count in 1..=5 {
        let mut world = start_with_grant(Config::default())?;
        let stall = Duration::from_millis(200);
        for node in 1..=stalled_count {
            world.inject_fault(Fault::DelaySyncs(node, stall))?;
        }
        let write = world.start_call(WRITER, &[1], build_revocation(), CALL_TIMEOUT);
        let is_acknowledged = world.run_until(stall, |world| world.get_result(write).is_some())?;
        assert_eq!(is_acknowledged, stalled_count <= 2, "three syncs must precede it");
        assert_ne!(world.wait_for_result(write)?, CallResult::Unknown);
        restart_nodes(&mut world, &NODES, CrashKind::PowerLoss)?;
        // With three durable copies, the write also survives the loss of two disks.
        [4, 5]
            .into_iter()
            .try_for_each(|node| restart_damaged(&mut world, node, DiskFault::Wipe))?;
        assert_denied_after_healing(&mut world)?;
    }
    Ok(())
}

/// etcd 3.5: the applied index reached the disk before its data. The observer compares every
/// recovered replica's roots with those of the first replica that applied the entry.
#[test]
fn a_crash_at_each_storage_step_under_load_recovers_the_same_roots() -> ScriptResult {
    for step in StorageStep::ALL {
        for (node, kind) in [1, 3]
            .into_iter()
            .flat_map(|node| [(node, CrashKind::Kill), (node, CrashKind::PowerLoss)])
        {
            let mut world = start_with_grant(build_snapshot_config())?;
            world.inject_fault(Fault::CrashAtStep(node, kind, step))?;
            for state in [LinkState::Open, LinkState::Cut, LinkState::Open] {
                set_links(&mut world, &NODES, &[node], state)?;
                for _ in 0..8 {
                    world.complete_call(WRITER, &[2], build_unrelated_write())?;
                    world.run_for(Duration::from_millis(100))?;
                }
            }
            let crash_count = world.collect_statistics().get_count(Counter::CrashAtStorageStep);
            assert_eq!(crash_count, 1, "{kind:?} of node {node} at {step:?}");
            complete_change(&mut world, &[node], build_revocation())?;
        }
    }
    Ok(())
}

/// NATS: unsynced writes were acknowledged, and damaged files on a minority lost data.
#[test]
fn a_minority_with_damaged_files_and_two_lagging_peers_elect_no_leader() -> ScriptResult {
    for fault in
        [DiskFault::Wipe, DiskFault::CorruptWal, DiskFault::TruncateWal(3), DiskFault::RollBackWal]
    {
        let mut world = start_with_revocation_on_majority()?;
        world.partition_network(&[&[2, 3, 4, 5]])?;
        [2, 3].into_iter().try_for_each(|node| restart_damaged(&mut world, node, fault))?;
        assert_eq!(run_check(&mut world, &NODES)?, CallResult::Unknown, "{fault:?}");
        assert_eq!(world.collect_statistics().get_count(Counter::Election), 1, "{fault:?}");
        restart_nodes(&mut world, &NODES, CrashKind::PowerLoss)?;
        assert_denied_after_healing(&mut world)?;
    }
    Ok(())
}

/// openraft: a leader's read error looked like the end of its log.
#[test]
fn a_leader_that_cannot_read_its_state_leaves_a_distant_follower_at_a_valid_prefix() -> ScriptResult
{
    let mut world = start_with_grant(build_snapshot_config())?;
    world.partition_network(&[&[1, 2, 3, 4]])?;
    complete_change(&mut world, &[1], build_revocation())?;
    world.run_for(Duration::from_secs(1))?;
    world.partition_network(&[&[1, 5], &[2, 3, 4]])?;
    world.inject_fault(Fault::FailStateReads(1, ShardId(0)))?;
    assert_eq!(run_check(&mut world, &[1, 5])?, CallResult::Unknown);
    assert_eq!(get_size(&world, 5), 1);
    assert_denied_after_healing(&mut world)?;
    world.wait_until("snapshots on nodes 1 and 5", |world| {
        world.collect_statistics().get_count(Counter::Snapshot) >= 2
    })
}

/// CCF: a replaced primary answered reads from its own state.
#[test]
fn an_isolated_leader_with_one_follower_answers_nothing() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    connect_client(&mut world, 2, &[1, 2])?;
    world.partition_network(&[&[1, 2], &[3, 4, 5]])?;
    complete_change(&mut world, &[3], build_write(DocumentChange::Delete))?;
    assert_eq!(get_leader(&world, 1), Some(1), "node 1 has not noticed yet");
    let write = world.start_call(2, &[1, 2], build_grant(), CALL_TIMEOUT);
    assert_eq!(run_check(&mut world, &[1, 2])?, CallResult::Unknown);
    assert_eq!(world.wait_for_result(write)?, CallResult::Unknown);
    world.heal_faults()?;
    assert_eq!(run_check(&mut world, &[1])?, DELETED);
    Ok(())
}

/// Venafi CT log: an instance restored from an old backup published inconsistent heads.
#[test]
fn a_replica_from_an_old_disk_image_and_two_lagging_peers_certify_nothing() -> ScriptResult {
    let mut world = start_with_revocation_on_majority()?;
    world.partition_network(&[&[3, 4, 5]])?;
    restart_damaged(&mut world, 3, DiskFault::RollBack)?;
    let write = build_expiring_write(DocumentChange::Revoke(build_user(1)));
    let write = world.start_call(2, &[3, 4, 5], write, CALL_TIMEOUT);
    assert_eq!(run_check(&mut world, &[3, 4, 5])?, CallResult::Unknown);
    assert_eq!(world.wait_for_result(write)?, CallResult::Unknown);
    assert_denied_after_healing(&mut world)
}

/// Yeti 2022 CT log: one flipped bit left the signed tree at odds with its entries.
#[test]
fn followers_do_not_cosign_a_log_root_with_a_flipped_bit() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    world.inject_fault(Fault::CorruptLogRoots(1))?;
    complete_change(&mut world, &[2], build_revocation())?;
    assert_eq!(run_check(&mut world, &[1])?, CallResult::Unknown);
    for node in [2, 3, 4, 5] {
        assert_eq!(run_check(&mut world, &[node])?, DENIED);
    }
    restart_nodes(&mut world, &[1], CrashKind::Kill)?;
    assert_denied_after_healing(&mut world)
}

/// Returns a world in which `corrupt_nodes`, the leader among them, have flipped the same bit.
fn start_with_flipped_roots(corrupt_nodes: &[u32]) -> ScriptResult<World> {
    let mut world = start_with_grant(Config::default())?;
    corrupt_nodes.iter().try_for_each(|node| world.inject_fault(Fault::CorruptLogRoots(*node)))?;
    let old_size = get_size(&world, 1);
    let revocation = world.start_call(WRITER, &[1], build_revocation(), CALL_TIMEOUT);
    world.wait_until("every node applies the revocation", |world| {
        NODES.iter().all(|node| get_size(world, *node) > old_size)
    })?;
    world.cancel_call(revocation)?;
    assert_eq!(get_leader(&world, 1), Some(1));
    Ok(world)
}

/// The same report. Two nodes sign the flipped root, so any one cosigner would complete a quorum.
#[test]
fn no_single_follower_cosigns_a_flipped_root_that_lacks_one_signature() -> ScriptResult {
    for second_node in 2..=5 {
        let mut world = start_with_flipped_roots(&[1, second_node])?;
        for node in NODES {
            let is_corrupt = node == 1 || node == second_node;
            let expected = if is_corrupt { CallResult::Unknown } else { DENIED };
            assert_eq!(run_check(&mut world, &[node])?, expected, "through node {node}");
        }
        restart_nodes(&mut world, &[1, second_node], CrashKind::Kill)?;
        assert_denied_after_healing(&mut world)?;
    }
    // With a third signature the root is certified, so nothing else has withheld the answers above.
    let result = start_with_flipped_roots(&[1, 2, 3]).and_then(|mut it| run_check(&mut it, &[1]));
    assert!(result.is_err(), "a flipped root with three signers gave {result:?}");
    Ok(())
}
