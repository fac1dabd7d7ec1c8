//! Membership changes: the model, scripted replacements, and random runs with replacements.

use std::time::Duration;

use freshledger_protocol::{DocumentChange, Epoch, NodeId, Role};
use freshledger_simulator::membership_model::{MembershipModel, MembershipRule};
use freshledger_simulator::workload::{build_check, build_document_write, build_user};
use freshledger_simulator::{
    Call, CallResult, Config, CrashKind, DiskFault, FIRST_MEMBERSHIP_SEED, Fault, World, run_seed,
};
use freshledger_verifier::Decision;
use freshledger_wire::ReplicaState;

use crate::script::{ScriptResult, restart_nodes};

/// Never called before the replacements, so it holds the first manifest and no heads.
const RESTORED_CLIENT: usize = 1;
const OBSERVATION_DURATION: Duration = Duration::from_secs(5);

fn start_five_shards_with_grant() -> ScriptResult<World> {
    let mut world = World::new(Config { shard_count: 5, ..Config::default() }, 1)?;
    world.wait_until_active(&world.list_members())?;
    write_change(&mut world, &[1], DocumentChange::Grant(build_user(0), Role::Viewer))?;
    world.run_for(Duration::from_millis(200))?;
    Ok(world)
}

fn write_change(world: &mut World, nodes: &[u32], change: DocumentChange) -> ScriptResult {
    world.complete_call(0, nodes, Call::Write(vec![build_document_write(0, change)])).map(drop)
}

/// Replaces `retired` through the node `contacted`, and waits until the successor is active.
fn replace_member(world: &mut World, retired: u32, contacted: u32) -> ScriptResult {
    let successor = world.sign_replacement(retired);
    world.install_manifest(contacted)?;
    world.inject_fault(Fault::Start(successor))?;
    world.wait_until_activated(&[successor])
}

fn run_restored_check(world: &mut World, nodes: &[u32]) -> ScriptResult<CallResult> {
    let call = world.start_call(RESTORED_CLIENT, nodes, build_check(0, 0), OBSERVATION_DURATION);
    world.wait_for_result(call)
}

/// Revokes the grant through `nodes`, and checks that the restored client is then denied.
fn assert_serves(world: &mut World, nodes: &[u32]) -> ScriptResult {
    world.wait_until_activated(nodes)?;
    write_change(world, nodes, DocumentChange::Revoke(build_user(0)))?;
    assert_eq!(run_restored_check(world, nodes)?, CallResult::Decided(Decision::Denied));
    Ok(())
}

#[test]
fn the_model_is_fresh_and_its_broken_variants_are_stale() {
    use MembershipRule::{AwaitActivation, AwaitCatchUp, CollectStatements, StopSigningOldEpoch};
    let report = MembershipModel { retired_count: 1, broken_rule: None }.check_exhaustively(2);
    assert!(report.counterexample.is_none() && report.is_goal_reachable, "{report:?}");
    for rule in [StopSigningOldEpoch, CollectStatements, AwaitActivation, AwaitCatchUp] {
        let model = MembershipModel { retired_count: 1, broken_rule: Some(rule) };
        assert!(model.check_exhaustively(2).counterexample.is_some(), "{rule:?} is not needed");
    }
}

#[test]
fn random_runs_with_replacements_keep_every_promise() {
    for seed in FIRST_MEMBERSHIP_SEED..FIRST_MEMBERSHIP_SEED + 40 {
        run_seed(seed, false).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn replacing_a_live_leader_costs_no_election_timeout_and_redirects_clients() -> ScriptResult {
    let mut world = start_five_shards_with_grant()?;
    let successor = world.sign_replacement(1);
    world.install_manifest(2)?;
    world.run_for(Duration::from_millis(30))?;
    for replica in (2..=5).flat_map(|node| &world.get_status(node).unwrap().replicas) {
        assert_eq!((replica.state, replica.epoch), (ReplicaState::Active, Epoch(2)));
    }
    world.inject_fault(Fault::Start(successor))?;
    // The client contacts only the retired node, and must follow its redirect.
    let expected = CallResult::Decided(Decision::Allowed(Role::Viewer));
    assert_eq!(run_restored_check(&mut world, &[1])?, expected);
    Ok(())
}

#[test]
fn three_retired_nodes_cannot_certify_for_a_client_with_the_first_manifest() -> ScriptResult {
    let mut world = start_five_shards_with_grant()?;
    world.inject_fault(Fault::BackUpDisk(3))?;
    // Nodes 1 and 2 hear of no change, and stay active in the first epoch.
    world.partition_network(&[&[1, 2], &[3, 4, 5]])?;
    for retired in [1, 2, 3] {
        let successor = world.sign_replacement(retired);
        world.partition_network(&[&[1, 2], &Vec::from_iter(3..=successor)])?;
        world.inject_fault(Fault::Start(successor))?;
        world.wait_until_activated(&[successor])?;
    }
    write_change(&mut world, &[4], DocumentChange::Revoke(build_user(0)))?;
    world.partition_network(&[&[1, 2], &[4, 5, 6, 7, 8]])?;
    // Node 3 returns from a backup of the first epoch, and makes three with them.
    world.inject_fault(Fault::DamageDisk(3, DiskFault::RollBack))?;
    world.run_for(Duration::from_millis(100))?;
    world.inject_fault(Fault::Start(3))?;
    world.partition_network(&[&[1, 2, 3], &[4, 5, 6, 7, 8]])?;
    assert_eq!(run_restored_check(&mut world, &[1, 2, 3])?, CallResult::Unknown);
    assert!((1..=3).all(|node| world.get_status(node).unwrap().manifest_version == 1));

    // Once they reach a member, they send the client three epochs ahead.
    world.heal_faults()?;
    assert_eq!(run_restored_check(&mut world, &[1, 2, 3])?, CallResult::Decided(Decision::Denied));
    Ok(())
}

#[test]
fn a_cold_start_after_a_replacement_does_not_wait_for_the_retired_node() -> ScriptResult {
    let mut world = start_five_shards_with_grant()?;
    world.inject_fault(Fault::Crash(5, CrashKind::PowerLoss))?;
    let successor = world.sign_replacement(5);
    world.install_manifest(1)?;
    world.run_for(Duration::from_secs(1))?;
    // No entry follows the activation, and no checkpoint covers it.
    restart_nodes(&mut world, &[1, 2, 3, 4, successor], CrashKind::PowerLoss)?;
    assert_serves(&mut world, &[1, 2, 3, 4, successor])
}

#[test]
fn a_replacement_resumes_after_all_nodes_crash_at_any_step() -> ScriptResult {
    for step in 0..32 {
        let mut world = start_five_shards_with_grant()?;
        let successor = world.sign_replacement(1);
        world.install_manifest(2)?;
        // The first 2 ms let one node make the manifest durable.
        world.run_for(Duration::from_millis(2) + Duration::from_micros(500) * step)?;
        let kind = if step % 2 == 0 { CrashKind::Kill } else { CrashKind::PowerLoss };
        restart_nodes(&mut world, &[1, 2, 3, 4, 5], kind)?;
        // A cold start needs every voter of both epochs. Otherwise the old members suffice.
        if kind == CrashKind::Kill {
            world.wait_until_activated(&[2, 3, 4, 5])?;
        }
        world.inject_fault(Fault::Start(successor))?;
        assert_serves(&mut world, &[2, 3, 4, 5, successor])?;
    }
    Ok(())
}

#[test]
fn a_member_that_knows_none_of_its_peers_catches_up_from_an_empty_disk() -> ScriptResult {
    let mut world = start_five_shards_with_grant()?;
    world.inject_fault(Fault::DamageDisk(5, DiskFault::Wipe))?;
    for retired in 1..=4 {
        replace_member(&mut world, retired, retired)?;
        world.inject_fault(Fault::Crash(retired, CrashKind::Kill))?;
    }
    world.inject_fault(Fault::Start(5))?;
    assert_serves(&mut world, &[5])
}

#[test]
fn a_replacement_that_would_leave_no_majority_is_refused() -> ScriptResult {
    let mut world = start_five_shards_with_grant()?;
    world.partition_network(&[&[1, 2, 3]])?;
    world.run_for(Duration::from_secs(1))?;
    world.sign_replacement(3);
    world.install_manifest(1)?;
    write_change(&mut world, &[1], DocumentChange::Revoke(build_user(0)))?;
    assert_eq!(world.get_status(1).unwrap().manifest_version, 1);
    Ok(())
}

#[test]
fn log_recovery_needs_a_quorum_in_both_halves_of_a_joint_configuration() -> ScriptResult {
    let mut world = start_five_shards_with_grant()?;
    // The epoch entry is in every log, and no replica applies it.
    (1..=5)
        .try_for_each(|node| world.inject_fault(Fault::DelayApplies(node, OBSERVATION_DURATION)))?;
    let successor = world.sign_replacement(1);
    world.install_manifest(2)?;
    world.run_for(Duration::from_millis(100))?;
    // Nodes 1, 2 and 3 are three peers of the old epoch, but only two of the new one.
    world.inject_fault(Fault::Crash(4, CrashKind::Kill))?;
    restart_nodes(&mut world, &[5], CrashKind::PowerLoss)?;
    world.run_for(OBSERVATION_DURATION / 2)?;
    let status = world.get_status(5).unwrap();
    assert!(status.replicas.iter().all(|replica| replica.state == ReplicaState::Waiting));
    assert_eq!(status.waiting_for, [NodeId(4), NodeId(successor)]);
    world.heal_faults()?;
    assert_serves(&mut world, &[5])
}
