//! R1 to R3: writes that are applied but not acknowledged, and coordinators that lag or lie.

use std::time::Duration;

use freshledger_simulator::{
    CallResult, Config, CoordinatorFault, Counter, CrashKind, Fault, LinkState, World,
};

use crate::script::*;

/// Commits a revocation through node 2, and kills node 2 before it starts a round.
fn commit_unacknowledged_revocation(world: &mut World) -> ScriptResult {
    let previous_size = get_size(world, 1);
    let call = world.start_call(WRITER, &[2], build_revocation(), Duration::from_millis(200));
    world.wait_until("the apply of node 1", |world| get_size(world, 1) > previous_size)?;
    world.inject_fault(Fault::Crash(2, CrashKind::Kill))?;
    assert_eq!(world.wait_for_result(call)?, CallResult::Unknown);
    Ok(())
}

/// Returns a world in which nodes 1, 2 and 3 have noticed that nodes 4 and 5 are unreachable.
fn start_with_zone_down() -> ScriptResult<World> {
    let mut world = start_with_grant(Config::default())?;
    world.partition_network(&[&[1, 2, 3]])?;
    world.run_for(Duration::from_millis(500))?;
    Ok(world)
}

/// Runs `check_count` checks through node 3 with `fault`, and returns the number of heads that its
/// peers signed in the faulty rounds.
fn count_signatures_for_fault(
    world: &mut World,
    fault: CoordinatorFault,
    check_count: usize,
) -> ScriptResult<u64> {
    let get_count = |world: &World| {
        world.collect_statistics().get_count(Counter::SignatureForFaultyCoordinator)
    };
    let previous_count = get_count(world);
    world.inject_fault(Fault::SetCoordinatorFault(3, Some(fault)))?;
    world.run_for(Duration::from_millis(200))?;
    for _ in 0..check_count {
        assert_eq!(run_check(world, &[3])?, DENIED);
    }
    world.run_for(Duration::from_millis(10))?;
    Ok(get_count(world) - previous_count)
}

#[test]
pub(crate) fn a_slow_coordinator_does_not_omit_an_unacknowledged_revocation() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    world.inject_fault(Fault::DelayApplies(5, Duration::from_secs(5)))?;
    commit_unacknowledged_revocation(&mut world)?;
    world.run_for(Duration::from_secs(1))?;
    assert_eq!(run_check(&mut world, &[5])?, CallResult::Unknown);
    assert_eq!(run_check(&mut world, &[5])?, DENIED);
    Ok(())
}

#[test]
pub(crate) fn a_coordinator_without_a_link_to_the_leader_never_serves_an_idle_shard_stale()
-> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    set_links(&mut world, &[1], &[5], LinkState::Cut)?;
    set_links(&mut world, &[5], &[1], LinkState::Cut)?;
    commit_unacknowledged_revocation(&mut world)?;
    for idle_seconds in [1, 60] {
        world.run_for(Duration::from_secs(idle_seconds))?;
        assert_eq!(run_check(&mut world, &[5])?, CallResult::Unknown);
    }
    assert_eq!(run_check(&mut world, &[3])?, DENIED);
    assert_denied_after_healing(&mut world)
}

#[test]
pub(crate) fn a_slow_coordinator_does_not_omit_what_its_signers_applied_with_a_zone_down()
-> ScriptResult {
    let mut world = start_with_zone_down()?;
    world.inject_fault(Fault::DelayApplies(3, Duration::from_secs(5)))?;
    let revocation = world.start_call(WRITER, &[3], build_revocation(), CALL_TIMEOUT * 2);
    world.run_for(Duration::from_secs(1))?;
    assert!(get_size(&world, 2) > get_size(&world, 3));
    assert_eq!(run_check(&mut world, &[3])?, CallResult::Unknown);
    assert_eq!(world.get_result(revocation), None);
    assert_eq!(run_check(&mut world, &[3])?, DENIED);
    Ok(())
}

#[test]
pub(crate) fn no_peer_signs_the_old_head_of_a_rolled_back_coordinator() -> ScriptResult {
    let mut world = start_with_zone_down()?;
    let old_size = get_size(&world, 3);
    complete_change(&mut world, &[3], build_revocation())?;
    let fault = CoordinatorFault::RolledBack { size: old_size };
    assert_eq!(count_signatures_for_fault(&mut world, fault, 1)?, 0);
    let fault = CoordinatorFault::RolledBack { size: get_size(&world, 3) };
    assert!(count_signatures_for_fault(&mut world, fault, 1)? >= 2);
    Ok(())
}

#[test]
pub(crate) fn peers_sign_only_current_heads_for_a_lying_coordinator() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    commit_unacknowledged_revocation(&mut world)?;
    assert!(count_signatures_for_fault(&mut world, CoordinatorFault::Lying, 30)? > 0);
    Ok(())
}

#[test]
pub(crate) fn a_superseded_process_does_not_hide_an_unacknowledged_revocation() -> ScriptResult {
    for coordinator in [3, 4, 5] {
        let mut world = start_with_grant(Config::default())?;
        // Nodes 1 and 2 and a second host of node 3 apply the revocation, and none signs it.
        world.partition_network(&[&[1, 2, 3, 5]])?;
        world.inject_fault(Fault::SwitchHost(3))?;
        world.wait_until_active(&[3])?;
        connect_client(&mut world, WRITER, &[5])?;
        world.partition_network(&[&[1, 2, 3]])?;
        set_links(&mut world, &[5], &[1], LinkState::Open)?;
        let revocation =
            world.start_call(WRITER, &[5], build_revocation(), Duration::from_millis(50));
        assert_eq!(world.wait_for_result(revocation)?, CallResult::Unknown);
        assert!([1, 2, 3].iter().all(|node| get_size(&world, *node) > get_size(&world, 5)));
        world.partition_network(&[&[1, 2]])?;
        world.run_for(Duration::from_millis(10))?;
        world.inject_fault(Fault::SwitchHost(3))?;
        assert_eq!(get_size(&world, 3), get_size(&world, 5));
        // Only node 5 knows of the second host, and it is the last to take part in the round.
        world.partition_network(&[&[3, 4]])?;
        let check = start_check(&mut world, &[coordinator]);
        world.run_for(Duration::from_millis(20))?;
        world.partition_network(&[&[3, 4, 5]])?;
        assert_eq!(world.wait_for_result(check)?, CallResult::Unknown);
        assert_denied_after_healing(&mut world)?;
    }
    Ok(())
}
