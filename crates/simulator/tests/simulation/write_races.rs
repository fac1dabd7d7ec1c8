//! Writes whose conditions change during or after their call.

use std::time::Duration;

use freshledger_protocol::{
    DocumentChange, Outcome, Principal, Role, ShardId, ShardMask, WriteBody,
};
use freshledger_simulator::workload::{
    build_document_write, build_link, build_listed_link, build_revoke_all,
};
use freshledger_simulator::{
    CANCELLATION_DELAY_MAX, Call, CallId, CallResult, Config, Counter, Fault, World,
};

use crate::script::*;

const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// Below the silence after which a client closes its connection.
const SLOW_ATTEMPT_DURATION: Duration = Duration::from_millis(900);

fn hold_writer_requests(world: &mut World) -> ScriptResult {
    world.inject_fault(Fault::HoldRequests(WRITER, ShardId(0).into()))
}

fn release_writer_requests(world: &mut World) -> ScriptResult {
    world.inject_fault(Fault::HoldRequests(WRITER, ShardMask::EMPTY))
}

/// Starts a role change by the link's hash, and completes `changes` between its read and its write.
fn race_role_change(changes: &[DocumentChange]) -> ScriptResult<CallResult> {
    let mut world = start_with_grant(Config::default())?;
    let grant = build_write(DocumentChange::Grant(build_link(), Role::Commenter));
    complete_change(&mut world, &[5], grant)?;
    let role_change = build_write(DocumentChange::Grant(build_listed_link(), Role::Viewer));
    let call = world.start_call(WRITER, &[5], role_change, WRITE_TIMEOUT);
    world.wait_until("the first attempt", |world| world.count_attempts(call) == 1)?;
    world.inject_fault(Fault::Pause(5))?;
    for change in changes {
        world.complete_call(READER, &[1], build_write(change.clone()))?;
    }
    world.inject_fault(Fault::Resume(5))?;
    world.wait_for_result(call)
}

#[test]
pub(crate) fn a_role_change_by_hash_does_not_recreate_a_revoked_link() -> ScriptResult {
    let result = race_role_change(&[DocumentChange::Revoke(build_link())])?;
    assert_eq!(result, CallResult::LinkNotFound);
    Ok(())
}

#[test]
fn a_role_change_by_hash_applies_to_a_link_that_was_granted_again() -> ScriptResult {
    let changes =
        [DocumentChange::Revoke(build_link()), DocumentChange::Grant(build_link(), Role::Editor)];
    assert_eq!(race_role_change(&changes)?, CallResult::Written(vec![Outcome::Changed]));
    Ok(())
}

fn start_public_grant(
    world: &mut World,
    build_call: fn(Vec<WriteBody>) -> Call,
    timeout: Duration,
) -> CallId {
    let body = build_document_write(0, DocumentChange::Grant(Principal::Anyone, Role::Editor));
    world.start_call(WRITER, &[5], build_call(vec![body]), timeout)
}

/// Lets the writer's pending request take [`SLOW_ATTEMPT_DURATION`], and delays its next one.
fn release_slow_attempt(world: &mut World) -> ScriptResult {
    world.run_for(SLOW_ATTEMPT_DURATION)?;
    release_writer_requests(world)?;
    hold_writer_requests(world)
}

/// Returns a grant to `anyone` whose slow first attempt was rejected, and whose reissue is delayed.
fn start_with_delayed_reissue() -> ScriptResult<(World, CallId)> {
    let mut world = start_with_grant(Config::default())?;
    connect_client(&mut world, WRITER, &[5])?;
    world.complete_call(READER, &[1], build_unrelated_write())?;
    hold_writer_requests(&mut world)?;
    let grant = start_public_grant(&mut world, Call::Write, WRITE_TIMEOUT);
    release_slow_attempt(&mut world)?;
    world.wait_until("the reissue", |world| world.count_attempts(grant) == 2)?;
    Ok((world, grant))
}

/// Cancels `grant`, revokes user 0 just after the bound, and then delivers the delayed attempt.
fn assert_canceled_grant_is_rejected(world: &mut World, grant: CallId) -> ScriptResult {
    let count_rejections =
        |world: &World| world.collect_statistics().get_count(Counter::StaleBaseWrite);
    world.cancel_call(grant)?;
    world.run_for(CANCELLATION_DELAY_MAX + Duration::from_millis(1))?;
    world.complete_call(READER, &[1], build_revocation())?;
    let rejection_count = count_rejections(world);
    assert_denied_after_healing(world)?;
    assert_eq!(count_rejections(world), rejection_count + 1);
    Ok(())
}

#[test]
pub(crate) fn a_canceled_reissue_expires_however_slow_its_first_attempt_was() -> ScriptResult {
    let (mut world, grant) = start_with_delayed_reissue()?;
    assert_canceled_grant_is_rejected(&mut world, grant)
}

#[test]
pub(crate) fn a_canceled_first_attempt_expires_however_slow_the_previous_write_was() -> ScriptResult
{
    let mut world = start_with_grant(Config::default())?;
    connect_client(&mut world, WRITER, &[5])?;
    hold_writer_requests(&mut world)?;
    let slow_write = world.start_call(WRITER, &[5], build_unrelated_write(), WRITE_TIMEOUT);
    release_slow_attempt(&mut world)?;
    world.wait_for_result(slow_write)?;
    let grant = start_public_grant(&mut world, Call::AwaitedWrite, WRITE_TIMEOUT);
    world.wait_until("the first attempt", |world| world.count_attempts(grant) == 1)?;
    assert_canceled_grant_is_rejected(&mut world, grant)
}

/// Revokes all grants in a world from `start_world`, in which a grant to `anyone` is delayed and its
/// call has ended. Delivers that grant in each millisecond of the first 30, and after the call.
fn assert_private_in_every_order(start_world: fn() -> ScriptResult<World>) -> ScriptResult {
    for delay in (0..30).map(Duration::from_millis).chain([WRITE_TIMEOUT]) {
        let mut world = start_world()?;
        world.run_for(Duration::from_millis(1))?;
        let call = world.start_call(READER, &[1], build_revoke_all(0), WRITE_TIMEOUT);
        world.run_until(delay, |world| world.get_result(call).is_some())?;
        release_writer_requests(&mut world)?;
        assert_eq!(world.wait_for_result(call)?, CallResult::Proven);
        assert_denied_after_healing(&mut world)?;
    }
    Ok(())
}

#[test]
pub(crate) fn a_grant_with_an_unknown_outcome_does_not_survive_revoke_all() -> ScriptResult {
    assert_private_in_every_order(|| {
        let mut world = start_with_grant(Config::default())?;
        connect_client(&mut world, WRITER, &[5])?;
        hold_writer_requests(&mut world)?;
        let grant = start_public_grant(&mut world, Call::Write, Duration::from_millis(50));
        assert_eq!(world.wait_for_result(grant)?, CallResult::Unknown);
        assert_eq!(world.count_attempts(grant), 1);
        Ok(world)
    })
}

#[test]
pub(crate) fn an_unexpired_reissue_of_a_canceled_grant_does_not_survive_revoke_all() -> ScriptResult
{
    assert_private_in_every_order(|| {
        let (mut world, grant) = start_with_delayed_reissue()?;
        world.cancel_call(grant)?;
        Ok(world)
    })
}
