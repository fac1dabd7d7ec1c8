//! First attempts that state when they were sent.

use std::time::Duration;

use freshledger_protocol::limits::WINDOW_DEFAULT;
use freshledger_protocol::{DocumentChange, Outcome, Principal, Role, ShardId, ShardMask};
use freshledger_simulator::workload::{build_document_write, build_user};
use freshledger_simulator::{
    CANCELLATION_DELAY_MAX, Call, CallId, CallResult, Config, Counter, CrashKind, Fault, World,
};

use crate::script::*;

/// Returns a world whose leader has bounded the cell's time for longer than an attempt is valid.
fn start_with_stable_leader() -> ScriptResult<World> {
    let mut world = start_with_grant(Config { window: WINDOW_DEFAULT, ..Config::default() })?;
    world.run_for(Duration::from_secs(2))?;
    Ok(world)
}

/// Gives the writer a base and a time sample, from a write to another document.
fn take_sample(world: &mut World) -> ScriptResult {
    let body = build_document_write(1, DocumentChange::Revoke(build_user(0)));
    world.complete_call(WRITER, &[2], Call::Write(vec![body])).map(drop)
}

fn start_delayed_grant(world: &mut World) -> ScriptResult<CallId> {
    world.inject_fault(Fault::HoldRequests(WRITER, ShardId(0).into()))?;
    let grant = build_write(DocumentChange::Grant(Principal::Anyone, Role::Editor));
    let call = world.start_call(WRITER, &[2], grant, Duration::from_secs(5));
    world.wait_until("the first attempt", |world| world.count_attempts(call) == 1)?;
    Ok(call)
}

/// Cancels a delayed grant to `anyone`, and revokes user 0 after `delay`.
fn revoke_after_cancellation(world: &mut World, delay: Duration) -> ScriptResult {
    let grant = start_delayed_grant(world)?;
    world.cancel_call(grant)?;
    world.run_for(delay + Duration::from_millis(1))?;
    world.complete_call(READER, &[1], build_revocation()).map(drop)
}

fn assert_delayed_grant_is_rejected(world: &mut World) -> ScriptResult {
    world.inject_fault(Fault::HoldRequests(WRITER, ShardMask::EMPTY))?;
    world.run_for(Duration::from_millis(100))?;
    assert_eq!(world.collect_statistics().get_count(Counter::StaleBaseWrite), 1);
    assert_denied_after_healing(world)
}

#[test]
fn a_grant_takes_one_attempt_unless_the_first_narrowing_is_concurrent() -> ScriptResult {
    // The age of an earlier revocation, whether another follows the attempt, and the attempts.
    for (age_ms, is_repeated, expected) in
        [(3_000, false, 1), (300, false, 1), (300, true, 1), (1_000, true, 2), (100, false, 2)]
    {
        let mut world = start_with_stable_leader()?;
        take_sample(&mut world)?;
        world.complete_call(READER, &[1], build_unrelated_write())?;
        world.run_for(Duration::from_millis(age_ms))?;
        let grant = start_delayed_grant(&mut world)?;
        if is_repeated {
            world.complete_call(READER, &[1], build_unrelated_write())?;
        }
        world.inject_fault(Fault::HoldRequests(WRITER, ShardMask::EMPTY))?;
        assert_eq!(world.wait_for_result(grant)?, CallResult::Written(vec![Outcome::Changed]));
        assert_eq!(world.count_attempts(grant), expected, "age_ms is {age_ms}");
    }
    Ok(())
}

#[test]
pub(crate) fn a_canceled_grant_follows_no_narrowing_of_a_quiet_document() -> ScriptResult {
    let mut world = start_with_stable_leader()?;
    take_sample(&mut world)?;
    world.complete_call(READER, &[1], build_unrelated_write())?;
    world.run_for(Duration::from_millis(1_300))?;
    revoke_after_cancellation(&mut world, Duration::ZERO)?;
    assert_delayed_grant_is_rejected(&mut world)
}

#[test]
fn a_canceled_grant_to_a_contended_document_expires() -> ScriptResult {
    let mut world = start_with_stable_leader()?;
    world.complete_call(READER, &[1], build_unrelated_write())?;
    take_sample(&mut world)?;
    revoke_after_cancellation(&mut world, CANCELLATION_DELAY_MAX)?;
    assert_delayed_grant_is_rejected(&mut world)
}

#[test]
pub(crate) fn a_narrowing_that_is_stamped_early_by_the_bound_still_counts() -> ScriptResult {
    // The peers' next readings confirm only the second timestamp. After the first, the send time is ignored.
    [-120, -100].into_iter().try_for_each(|offset_ms| {
        let mut world = start_with_stable_leader()?;
        world.inject_fault(Fault::SetClockOffset(1, 120))?;
        take_sample(&mut world)?;
        world.inject_fault(Fault::SetClockOffset(1, offset_ms))?;
        revoke_after_cancellation(&mut world, Duration::ZERO)?;
        assert_delayed_grant_is_rejected(&mut world)
    })
}

/// With three members up, timestamps follow the slowest clock.
#[test]
pub(crate) fn a_narrowing_that_is_stamped_by_an_unchecked_clock_still_counts() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    [4, 5]
        .into_iter()
        .try_for_each(|node| world.inject_fault(Fault::Crash(node, CrashKind::Kill)))?;
    world.run_for(Duration::from_secs(3))?;
    connect_client(&mut world, READER, &[1])?;
    take_sample(&mut world)?;
    world.inject_fault(Fault::SetClockOffset(3, -1_000))?;
    world.run_for(Duration::from_millis(100))?;
    revoke_after_cancellation(&mut world, Duration::ZERO)?;
    world.inject_fault(Fault::SetClockOffset(3, 0))?;
    world.run_for(Duration::from_millis(100))?;
    assert_delayed_grant_is_rejected(&mut world)
}

#[test]
fn a_grant_with_a_short_timeout_succeeds_although_a_revocation_precedes_each_attempt()
-> ScriptResult {
    let mut world = start_with_stable_leader()?;
    world.complete_call(READER, &[1], build_unrelated_write())?;
    take_sample(&mut world)?;
    world.inject_fault(Fault::HoldRequests(WRITER, ShardId(0).into()))?;
    let grant = build_write(DocumentChange::Grant(Principal::Anyone, Role::Editor));
    let grant = world.start_call(WRITER, &[2], grant, Duration::from_millis(250));
    let mut revocations = Vec::new();
    for attempt_count in 1..=3 {
        world.wait_until("an attempt", |world| world.count_attempts(grant) == attempt_count)?;
        revocations.push(world.start_call(
            READER,
            &[1],
            build_unrelated_write(),
            Duration::from_millis(100),
        ));
        world.run_for(Duration::from_millis(30))?;
        world.inject_fault(Fault::HoldRequests(WRITER, ShardMask::EMPTY))?;
        world.inject_fault(Fault::HoldRequests(WRITER, ShardId(0).into()))?;
    }
    assert_eq!(world.wait_for_result(grant)?, CallResult::Written(vec![Outcome::Changed]));
    for revocation in revocations {
        assert!(matches!(world.wait_for_result(revocation)?, CallResult::Written(_)));
    }
    Ok(())
}
