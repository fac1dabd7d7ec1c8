//! Grants that reach the log after a later revocation was acknowledged.

use std::time::Duration;

use freshledger_protocol::limits::CLOCK_ERROR_MAX;
use freshledger_protocol::{DocumentChange, FormatVersion, Outcome, Principal, Role};
use freshledger_simulator::workload::build_document_write;
use freshledger_simulator::{Call, CallId, CallResult, Config, Counter, CrashKind, Fault, World};

use crate::script::*;

/// Pauses node 5, to which the writer has a connection.
fn pause_connected_node(world: &mut World) -> ScriptResult {
    connect_client(world, WRITER, &[5])?;
    world.inject_fault(Fault::Pause(5))
}

/// Leaves a grant that has timed out in the paused node 5, and then revokes.
fn start_with_paused_grant(config: Config) -> ScriptResult<World> {
    let mut world = start_with_grant(config)?;
    pause_connected_node(&mut world)?;
    let grant = world.start_call(WRITER, &[5], build_grant(), Duration::from_millis(50));
    assert_eq!(world.wait_for_result(grant)?, CallResult::Unknown);
    complete_change(&mut world, &[1], build_revocation())?;
    Ok(world)
}

/// Resumes node 5, and asserts that its grant ends as `expected` and restores no access.
fn assert_late_grant_ends_as(world: &mut World, expected: Counter) -> ScriptResult {
    assert_eq!(world.collect_statistics().get_count(expected), 0);
    world.inject_fault(Fault::Resume(5))?;
    world.run_for(Duration::from_secs(2))?;
    assert!(world.collect_statistics().get_count(expected) > 0);
    assert_denied_after_healing(world)
}

#[test]
fn a_late_grant_inside_its_window_is_rejected() -> ScriptResult {
    let mut world = start_with_paused_grant(Config::default())?;
    assert_late_grant_ends_as(&mut world, Counter::StaleBaseWrite)
}

#[test]
fn a_late_grant_is_rejected_by_a_window_that_was_rebuilt_from_checkpoints() -> ScriptResult {
    let config = Config { checkpoint_probability: 1.0, ..Config::default() };
    let mut world = start_with_paused_grant(config)?;
    world.run_for(Duration::from_secs(1))?;
    restart_nodes(&mut world, &[1, 2, 3, 4], CrashKind::Kill)?;
    assert_eq!(get_size(&world, 1), 2, "the checkpoint holds the revocation");
    assert_late_grant_ends_as(&mut world, Counter::StaleBaseWrite)
}

#[test]
fn a_late_grant_is_not_applied_on_either_side_of_the_end_of_its_window() -> ScriptResult {
    for write_count in 0..6 {
        let mut world = start_with_paused_grant(Config { window: 4, ..Config::default() })?;
        for _ in 0..write_count {
            world.complete_call(WRITER, &[1], build_unrelated_write())?;
        }
        let expected =
            if write_count < 3 { Counter::StaleBaseWrite } else { Counter::ExpiredWrite };
        assert_late_grant_ends_as(&mut world, expected)?;
    }
    Ok(())
}

#[test]
fn a_late_copy_of_an_acknowledged_grant_is_a_duplicate() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    world.inject_fault(Fault::Pause(1))?;
    connect_client(&mut world, WRITER, &[1, 5])?;
    world.inject_fault(Fault::Resume(1))?;
    world.inject_fault(Fault::Pause(5))?;
    // The first of these goes to node 5, and succeeds through node 1 on a retry.
    for _ in 0..8 {
        world.complete_call(WRITER, &[1, 5], build_grant())?;
    }
    complete_change(&mut world, &[1], build_revocation())?;
    assert_late_grant_ends_as(&mut world, Counter::DuplicateWrite)
}

fn build_public_grant() -> Call {
    build_expiring_write(DocumentChange::Grant(Principal::Anyone, Role::Editor))
}

/// Leaves a grant to `anyone` in the paused node 5, and revokes user 0 right after its deadline.
fn revoke_after_public_grant_expires(world: &mut World) -> ScriptResult {
    pause_connected_node(world)?;
    let grant = world.start_call(WRITER, &[5], build_public_grant(), Duration::from_secs(1));
    assert_eq!(world.wait_for_result(grant)?, CallResult::Unknown);
    world.run_for(Duration::from_millis(1))?;
    complete_change(world, &[1], build_revocation())
}

#[test]
pub(crate) fn an_expired_grant_does_not_follow_the_revocation_of_another_principal() -> ScriptResult
{
    for format_version in [FormatVersion::V1, FormatVersion::V2] {
        let mut world = start_with_grant(Config { format_version, ..Config::default() })?;
        revoke_after_public_grant_expires(&mut world)?;
        assert_late_grant_ends_as(&mut world, Counter::StaleBaseWrite)?;
    }
    Ok(())
}

#[test]
fn an_expired_grant_is_rejected_after_a_restart_of_an_upgraded_cell() -> ScriptResult {
    let format_version = FormatVersion::V1;
    let config = Config { format_version, checkpoint_probability: 1.0, ..Config::default() };
    let mut world = start_with_grant(config)?;
    revoke_after_public_grant_expires(&mut world)?;
    world.run_for(Duration::from_secs(1))?;
    restart_nodes(&mut world, &[1, 2, 3, 4], CrashKind::Kill)?;
    world.wait_until_active(&[1, 2, 3, 4])?;
    assert_late_grant_ends_as(&mut world, Counter::StaleBaseWrite)
}

#[test]
fn an_expired_grant_is_rejected_by_a_leader_whose_clock_is_slow_by_the_bound() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    world.run_for(CLOCK_ERROR_MAX)?;
    let now_ms = world.collect_statistics().get_count(Counter::VirtualMillisecond);
    let slow_ms = now_ms + 1 - CLOCK_ERROR_MAX.as_millis() as u64;
    world.inject_fault(Fault::JumpClock(1, Duration::ZERO, slow_ms))?;
    revoke_after_public_grant_expires(&mut world)?;
    assert_late_grant_ends_as(&mut world, Counter::StaleBaseWrite)
}

#[test]
pub(crate) fn an_expired_grant_is_rejected_whenever_the_leaders_clock_is_set_back() -> ScriptResult
{
    for offset_ms in [-200, -300, -3_000] {
        for is_step_late in [false, true] {
            let mut world = start_with_grant(Config::default())?;
            world.run_for(Duration::from_secs(3))?;
            world
                .inject_fault(Fault::SetClockOffset(1, if is_step_late { 0 } else { offset_ms }))?;
            revoke_after_public_grant_expires(&mut world)?;
            world.inject_fault(Fault::SetClockOffset(1, offset_ms))?;
            assert_late_grant_ends_as(&mut world, Counter::StaleBaseWrite)?;
        }
    }
    Ok(())
}

#[test]
fn an_expired_grant_is_rejected_after_most_clocks_are_set_back() -> ScriptResult {
    for clock_count in 3..=5 {
        let mut world = start_with_grant(Config::default())?;
        world.run_for(Duration::from_secs(3))?;
        revoke_after_public_grant_expires(&mut world)?;
        for node in 1..=clock_count {
            world.inject_fault(Fault::SetClockOffset(node, -1_000))?;
        }
        // The leader's earlier samples would otherwise outvote the new clocks.
        world.run_for(Duration::from_millis(200))?;
        assert_late_grant_ends_as(&mut world, Counter::StaleBaseWrite)?;
    }
    Ok(())
}

/// Starts a grant to `anyone` in the paused node 5. Its client has a receipt from 400 ms ago.
fn start_awaited_grant(world: &mut World) -> ScriptResult<CallId> {
    world.complete_call(WRITER, &[5], build_unrelated_write())?;
    world.run_for(Duration::from_millis(400))?;
    pause_connected_node(world)?;
    let body = build_document_write(0, DocumentChange::Grant(Principal::Anyone, Role::Editor));
    Ok(world.start_call(WRITER, &[5], Call::AwaitedWrite(vec![body]), Duration::from_secs(1)))
}

#[test]
fn a_first_attempt_with_an_expiry_follows_a_revocation_during_its_call() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    let grant = start_awaited_grant(&mut world)?;
    world.complete_call(READER, &[1], build_revocation())?;
    world.inject_fault(Fault::Resume(5))?;
    assert_eq!(world.wait_for_result(grant)?, CallResult::Written(vec![Outcome::Changed]));
    assert_eq!(world.collect_statistics().get_count(Counter::StaleBaseWrite), 0);
    Ok(())
}

#[test]
fn a_first_attempt_with_an_expiry_does_not_follow_a_revocation_after_its_call() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    let grant = start_awaited_grant(&mut world)?;
    assert_eq!(world.wait_for_result(grant)?, CallResult::Unknown);
    world.run_for(Duration::from_millis(1))?;
    complete_change(&mut world, &[1], build_revocation())?;
    assert_late_grant_ends_as(&mut world, Counter::StaleBaseWrite)
}

#[test]
fn an_unexpired_grant_follows_the_revocation_of_another_principal() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    pause_connected_node(&mut world)?;
    let grant = world.start_call(WRITER, &[5], build_public_grant(), CALL_TIMEOUT);
    complete_change(&mut world, &[1], build_revocation())?;
    world.inject_fault(Fault::Resume(5))?;
    assert_eq!(world.wait_for_result(grant)?, CallResult::Written(vec![Outcome::Changed]));
    Ok(())
}

#[test]
fn a_reissued_grant_does_not_follow_a_revocation_after_its_call() -> ScriptResult {
    delay_reissued_grant(0)
}

#[test]
pub(crate) fn a_rejection_by_a_fast_leader_does_not_extend_the_reissue() -> ScriptResult {
    [200, 300, 3_000].into_iter().try_for_each(delay_reissued_grant)
}

/// The leader's clock is `offset_ms` ahead only while it rejects the first attempt.
fn delay_reissued_grant(offset_ms: i64) -> ScriptResult {
    let get_count = |world: &World, counter| world.collect_statistics().get_count(counter);
    let mut world = start_with_grant(Config::default())?;
    connect_client(&mut world, WRITER, &[5])?;
    complete_change(&mut world, &[1], build_revocation())?;
    // The revocation rejects the first attempt. The client's reissue stays in the paused node 5.
    world.inject_fault(Fault::SetClockOffset(1, offset_ms))?;
    let answer_count = get_count(&world, Counter::Answer);
    let grant = build_write(DocumentChange::Grant(Principal::Anyone, Role::Editor));
    let grant = world.start_call(WRITER, &[5], grant, Duration::from_secs(1));
    world.wait_until("the rejection", |world| get_count(world, Counter::Answer) > answer_count)?;
    world.inject_fault(Fault::SetClockOffset(1, 0))?;
    world.inject_fault(Fault::Pause(5))?;
    assert_eq!(world.wait_for_result(grant)?, CallResult::Unknown);
    world.run_for(Duration::from_millis(1))?;
    world.complete_call(WRITER, &[1], build_revocation())?;
    assert_denied_after_healing(&mut world)?;
    assert_eq!(get_count(&world, Counter::StaleBaseWrite), 2);
    Ok(())
}
