//! Recoveries that take too many exact steps for random search, and the runtime mark's limits.

use std::time::Duration;

use freshledger_simulator::{CallResult, Config, CrashKind, DiskFault, Fault, LinkState, World};
use freshledger_wire::ReplicaState;

use crate::script::*;

fn get_incarnation(world: &World, node: u32) -> u64 {
    world.get_status(node).expect("the node is running").incarnation
}

#[test]
pub(crate) fn a_slow_cold_start_does_not_mix_answers_from_before_and_after_a_wipe() -> ScriptResult
{
    // A runtime mark reveals a rollback, unless a power loss has removed it.
    [CrashKind::Kill, CrashKind::PowerLoss].into_iter().try_for_each(run_slow_cold_start)
}

fn run_slow_cold_start(crash_kind: CrashKind) -> ScriptResult {
    let mut world = start_with_revocation_on_majority()?;
    // Node 2 collects answers from nodes 3, 4 and 5, none of which holds the revocation.
    world.partition_network(&[&[2, 3, 4, 5]])?;
    for node in [3, 2] {
        world.run_for(Duration::from_millis(10))?;
        world.inject_fault(Fault::Crash(node, crash_kind))?;
        restart_damaged(&mut world, node, DiskFault::RollBack)?;
    }
    world.run_for(Duration::from_millis(20))?;
    // Node 3 recovers. Node 4 confirms its ReadIndex without receiving the revocation.
    world.partition_network(&[&[1, 3], &[3, 4, 5]])?;
    set_links(&mut world, &[1], &[4], LinkState::Open)?;
    set_links(&mut world, &[4], &[1], LinkState::Held)?;
    world.wait_for_replicas(&[3], "ReadIndex catch-up", |replica| {
        replica.state == ReplicaState::CatchingUp
    })?;
    world.run_for(Duration::from_millis(60))?;
    set_links(&mut world, &[1], &[4], LinkState::Cut)?;
    set_links(&mut world, &[4], &[1], LinkState::Open)?;
    world.wait_until_active(&[3])?;
    // The fault model now lets node 1 lose its disk. Its answer would be the fourth for node 2.
    world.partition_network(&[&[1, 2]])?;
    restart_damaged(&mut world, 1, DiskFault::Wipe)?;
    world.run_for(Duration::from_millis(200))?;
    world.partition_network(&[&[2, 4, 5]])?;
    assert_eq!(run_check(&mut world, &[2, 4, 5])?, CallResult::Unknown);
    assert_denied_after_healing(&mut world)
}

#[test]
pub(crate) fn an_aborted_recovery_leaves_a_higher_incarnation_at_one_peer() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    // Two aborted recoveries of node 3 reach only node 5.
    world.partition_network(&[&[1, 2, 4], &[3, 5]])?;
    for _ in 0..2 {
        restart_nodes(&mut world, &[3], CrashKind::PowerLoss)?;
        world.run_for(Duration::from_millis(20))?;
    }
    let aborted_incarnation = get_incarnation(&world, 3);
    // Node 3 forgets them, and recovers from the others under a lower incarnation.
    world.partition_network(&[&[1, 2, 4]])?;
    world.run_for(Duration::from_millis(10))?;
    restart_damaged(&mut world, 3, DiskFault::RollBack)?;
    world.partition_network(&[&[1, 2, 3, 4]])?;
    world.wait_until_active(&[3])?;
    assert!(get_incarnation(&world, 3) < aborted_incarnation);
    // Node 5 spreads the higher one, after which every peer drops frames of the lower one.
    world.heal_faults()?;
    world.run_for(Duration::from_millis(500))?;
    complete_change(&mut world, &[3], build_revocation())?;
    assert!(get_incarnation(&world, 3) > aborted_incarnation);
    assert_denied_after_healing(&mut world)
}

#[test]
fn a_disk_that_is_one_sync_old_does_not_match_the_runtime_mark() -> ScriptResult {
    let mut world = start_with_revocation_on_majority()?;
    world.partition_network(&[&[3, 4, 5]])?;
    restart_damaged(&mut world, 3, DiskFault::TruncateWal(1))?;
    assert_eq!(run_check(&mut world, &[3, 4, 5])?, CallResult::Unknown);
    assert_denied_after_healing(&mut world)
}

#[test]
fn the_mark_of_an_unfinished_recovery_does_not_complete_log_recovery() -> ScriptResult {
    let mut world = start_with_revocation_on_majority()?;
    // Node 3 gets its target from nodes 2, 4 and 5, and is killed before it has the revocation.
    world.inject_fault(Fault::Pause(1))?;
    world.partition_network(&[&[2, 3], &[3, 4, 5]])?;
    restart_damaged(&mut world, 3, DiskFault::RollBack)?;
    world
        .wait_for_replicas(&[3], "a target", |replica| replica.state == ReplicaState::Recovering)?;
    world.partition_network(&[&[3, 4, 5]])?;
    world.run_for(Duration::from_millis(20))?;
    restart_nodes(&mut world, &[3], CrashKind::Kill)?;
    assert_eq!(run_check(&mut world, &[3, 4, 5])?, CallResult::Unknown);
    assert_denied_after_healing(&mut world)
}
