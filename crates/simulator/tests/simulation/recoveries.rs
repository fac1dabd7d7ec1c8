//! A new generation keeps every write that a surviving disk holds, and no voucher accepts a loss.

use std::time::Duration;

use freshledger_simulator::{
    CallResult, Config, Counter, CrashKind, FIRST_RECOVERY_SEED, Fault, LinkState, Statistics,
    World, run_seed,
};
use rayon::prelude::*;

use crate::script::*;

fn start_with_replicated_revocation() -> ScriptResult<World> {
    let mut world = start_with_grant(Config::default())?;
    complete_change(&mut world, &NODES, build_revocation())?;
    world.run_for(Duration::from_secs(1)).map(|()| world)
}

fn assert_denied_by_each(world: &mut World, members: &[u32]) -> ScriptResult {
    world.heal_faults()?;
    world.wait_until_active(members)?;
    for node in members {
        assert_eq!(run_check(world, &[*node])?, DENIED, "through node {node}");
    }
    Ok(())
}

#[test]
pub(crate) fn only_a_new_generation_serves_after_three_lost_disks() -> ScriptResult {
    let mut world = start_with_replicated_revocation()?;
    world.lose_disks(&[1, 2, 3])?;
    NODES.into_iter().try_for_each(|node| world.vouch_for_node(node))?;
    assert_eq!(run_check(&mut world, &NODES)?, CallResult::Unknown);
    let members = world.recover_cell(0)?;
    assert_denied_by_each(&mut world, &members)
}

/// Nodes 4 and 5 lack the revocation. A follower has it, but has not written its commit index.
#[test]
pub(crate) fn a_write_survives_in_the_uncommitted_entries_of_one_disk() -> ScriptResult {
    for (survivor, lost_nodes) in [(1, [2, 3]), (2, [1, 3]), (3, [1, 2])] {
        let mut world =
            start_with_grant(Config { checkpoint_probability: 0.0, ..Config::default() })?;
        world.run_for(Duration::from_secs(1))?;
        // The next leader's entry makes every node write the commit index of the grant.
        world.inject_fault(Fault::Crash(1, CrashKind::Kill))?;
        world.run_for(Duration::from_secs(3))?;
        world.inject_fault(Fault::Start(1))?;
        world.run_for(Duration::from_secs(3))?;
        set_links(&mut world, &[1, 2, 3], &[4, 5], LinkState::Cut)?;
        complete_change(&mut world, &[1, 2, 3], build_revocation())?;
        world.inject_fault(Fault::Crash(survivor, CrashKind::PowerLoss))?;
        world.lose_disks(&lost_nodes)?;
        let members = world.recover_cell(0)?;
        assert_denied_by_each(&mut world, &members)?;
    }
    Ok(())
}

#[test]
pub(crate) fn a_lost_head_does_not_fence_the_new_generation() -> ScriptResult {
    let mut world = start_with_replicated_revocation()?;
    [4, 5]
        .into_iter()
        .try_for_each(|it| world.inject_fault(Fault::Crash(it, CrashKind::PowerLoss)))?;
    complete_change(&mut world, &[1, 2, 3], build_grant())?;
    let evidence = world.collect_evidence(WRITER);
    world.lose_disks(&[1, 2, 3])?;
    let members = world.recover_cell(0)?;
    world.wait_until_active(&members)?;
    world.report_evidence(&members, &evidence);
    world.run_for(Duration::from_secs(3))?;
    assert_denied_by_each(&mut world, &members)
}

/// Nodes 6 and 7 succeed the only holders of the log.
#[test]
fn new_members_without_the_log_found_no_cell_despite_vouchers() -> ScriptResult {
    let mut world = start_with_replicated_revocation()?;
    world.lose_disks(&[3, 4, 5])?;
    let members = world.recover_cell(0)?;
    [6, 7]
        .into_iter()
        .try_for_each(|it| world.inject_fault(Fault::Crash(it, CrashKind::PowerLoss)))?;
    [8, 9, 10].into_iter().try_for_each(|node| world.vouch_for_node(node))?;
    world.run_for(Duration::from_secs(3))?;
    assert_eq!(run_check(&mut world, &members)?, CallResult::Unknown);
    assert_denied_by_each(&mut world, &members)
}

#[test]
fn a_recovery_ends_an_unfinished_replacement() -> ScriptResult {
    for delay_ms in 0..12 {
        let mut world = start_with_replicated_revocation()?;
        world.sign_replacement(5);
        world.install_manifest(1)?;
        world.run_for(Duration::from_millis(delay_ms))?;
        let members = world.recover_cell(0)?;
        assert_denied_by_each(&mut world, &members)?;
    }
    Ok(())
}

#[test]
fn vouchers_for_a_cold_start_accept_no_later_loss() -> ScriptResult {
    let mut world = start_with_replicated_revocation()?;
    for node in NODES {
        world.inject_fault(Fault::Crash(node, CrashKind::PowerLoss))?;
    }
    for node in [4, 5] {
        world.inject_fault(Fault::Start(node))?;
        world.vouch_for_node(node)?;
    }
    world.lose_disks(&[1, 2, 3])?;
    world.run_for(Duration::from_secs(3))?;
    assert_eq!(run_check(&mut world, &NODES)?, CallResult::Unknown);
    let members = world.recover_cell(0)?;
    assert_denied_by_each(&mut world, &members)
}

#[test]
fn random_runs_with_three_lost_disks_lose_only_what_the_surviving_disks_lack() {
    let seeds = FIRST_RECOVERY_SEED..FIRST_RECOVERY_SEED + 40;
    let results: Vec<_> = seeds.into_par_iter().map(|seed| (seed, run_seed(seed, false))).collect();
    let mut total = Statistics::default();
    for (seed, result) in results {
        total.merge_counts(&result.unwrap_or_else(|violation| panic!("seed {seed}: {violation}")));
    }
    for counter in [
        Counter::ThreeLostDisks,
        Counter::LostWrites,
        Counter::LostHandover,
        Counter::RecoveryInHandover,
    ] {
        assert!(total.get_count(counter) > 0, "no {counter:?}:\n{total}");
    }
}
