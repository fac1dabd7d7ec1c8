//! The account filter: checks without the account's shard, interrupted deletions, and the activation.

use std::time::Duration;

use freshledger_protocol::{FormatVersion, Outcome, ShardId, ShardMask, WriteBody};
use freshledger_simulator::workload::{build_check, build_user};
use freshledger_simulator::{Call, CallResult, Config, Fault, World};

use crate::script::*;

/// Puts the account on another shard than the document.
const SHARD_COUNT: u8 = 7;
const OPERATOR: usize = 2;

fn build_deletion() -> Call {
    Call::Write(vec![WriteBody::DeleteAccount(build_user(0))])
}

fn compute_account_shard() -> ShardId {
    WriteBody::DeleteAccount(build_user(0)).compute_shard(SHARD_COUNT)
}

fn start_world(format_version: FormatVersion) -> ScriptResult<World> {
    let config = Config {
        shard_count: SHARD_COUNT,
        format_version,
        has_network_jitter: false,
        ..Config::default()
    };
    let mut world = World::new(config, 0)?;
    world.wait_until_active(&NODES)?;
    complete_change(&mut world, &[1], build_grant())?;
    Ok(world)
}

/// Checks twice, because a client relies on the filter only after it has found it complete.
fn check_twice(world: &mut World) -> ScriptResult<CallResult> {
    world.complete_call(READER, &[5], build_check(0, 0))?;
    world.complete_call(READER, &[5], build_check(0, 0))
}

fn start_with_filter() -> ScriptResult<World> {
    let mut world = start_world(FormatVersion::NEWEST)?;
    assert_eq!(world.complete_call(OPERATOR, &[2], Call::ActivateFilter)?, CallResult::Proven);
    assert_eq!(check_twice(&mut world)?, ALLOWED);
    Ok(world)
}

#[test]
pub(crate) fn a_check_needs_the_shard_of_its_account_only_after_a_deletion() -> ScriptResult {
    let mut world = start_with_filter()?;
    world.inject_fault(Fault::HoldRequests(READER, compute_account_shard().into()))?;
    let check = start_check(&mut world, &[5]);
    assert_eq!(world.wait_for_result(check)?, ALLOWED);
    complete_change(&mut world, &[1], build_deletion())?;
    let check = start_check(&mut world, &[5]);
    assert_eq!(world.wait_for_result(check)?, CallResult::Unknown);
    world.inject_fault(Fault::HoldRequests(READER, ShardMask::EMPTY))?;
    assert_eq!(check_twice(&mut world)?, DENIED);
    Ok(())
}

#[test]
pub(crate) fn a_deletion_invalidates_the_cached_filter() -> ScriptResult {
    let mut world = start_with_filter()?;
    for _ in 0..10 {
        assert_eq!(check_twice(&mut world)?, ALLOWED);
    }
    complete_change(&mut world, &[1], build_deletion())?;
    for _ in 0..20 {
        assert_eq!(world.complete_call(READER, &[5], build_check(0, 0))?, DENIED);
    }
    Ok(())
}

#[test]
pub(crate) fn an_account_that_was_deleted_without_a_filter_stays_deleted() -> ScriptResult {
    let mut world = start_world(FormatVersion::V1)?;
    complete_change(&mut world, &[1], build_deletion())?;
    assert_eq!(check_twice(&mut world)?, DENIED);
    world.run_for(Duration::from_secs(2))?;
    world.complete_call(OPERATOR, &[2], Call::ActivateFilter)?;
    assert_eq!(check_twice(&mut world)?, DENIED);
    Ok(())
}

#[test]
fn a_deletion_that_cannot_reach_one_shard_has_no_effect_and_can_be_repeated() -> ScriptResult {
    for shard in (0..SHARD_COUNT).map(ShardId) {
        let mut world = start_with_filter()?;
        world.inject_fault(Fault::HoldRequests(WRITER, shard.into()))?;
        let deletion = world.start_call(WRITER, &[1], build_deletion(), CALL_TIMEOUT);
        assert_eq!(world.wait_for_result(deletion)?, CallResult::Unknown);
        world.inject_fault(Fault::HoldRequests(WRITER, ShardMask::EMPTY))?;
        assert_eq!(check_twice(&mut world)?, ALLOWED, "{shard}");
        complete_change(&mut world, &[1], build_deletion())?;
        assert_eq!(check_twice(&mut world)?, DENIED, "{shard}");
    }
    Ok(())
}

#[test]
pub(crate) fn a_deletion_at_any_step_of_the_activation_is_marked() -> ScriptResult {
    for delay_count in 0.. {
        let mut world = start_world(FormatVersion::NEWEST)?;
        let activation = world.start_call(OPERATOR, &[2], Call::ActivateFilter, CALL_TIMEOUT);
        world.run_for(2 * delay_count * Config::default().network_delay)?;
        if world.get_result(activation).is_some() {
            break;
        }
        world.complete_call(WRITER, &[1], build_deletion())?;
        assert_eq!(world.wait_for_result(activation)?, CallResult::Proven);
        assert_eq!(check_twice(&mut world)?, DENIED, "after {delay_count} round trips");
    }
    Ok(())
}

#[test]
pub(crate) fn a_deletion_from_before_the_activation_is_marked_before_it_applies_after_it()
-> ScriptResult {
    delay_until_activated(build_deletion())
}

#[test]
pub(crate) fn a_suspension_from_before_the_activation_is_marked_too() -> ScriptResult {
    delay_until_activated(Call::Write(vec![WriteBody::SuspendAccount(build_user(0))]))
}

fn delay_until_activated(call: Call) -> ScriptResult {
    let mut world = start_world(FormatVersion::NEWEST)?;
    connect_client(&mut world, WRITER, &[1])?;
    let deletion = world.start_call(WRITER, &[1], call, CALL_TIMEOUT);
    // The read of the filter's stage has left, and the deletion itself is held.
    world.run_for(Config::default().network_delay)?;
    world.inject_fault(Fault::HoldRequests(WRITER, compute_account_shard().into()))?;
    world.complete_call(OPERATOR, &[2], Call::ActivateFilter)?;
    world.inject_fault(Fault::HoldRequests(WRITER, ShardMask::EMPTY))?;
    assert_eq!(world.wait_for_result(deletion)?, CallResult::Written(vec![Outcome::Changed]));
    assert_eq!(check_twice(&mut world)?, DENIED);
    Ok(())
}
