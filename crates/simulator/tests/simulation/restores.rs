//! A restore under one certificate: its round trips and signature checks, and R4.

use std::time::Duration;

use freshledger_protocol::{DocumentChange, GroupChange, Principal, Role, ShardMask, WriteBody};
use freshledger_simulator::workload::{build_group, build_group_write, build_restore, build_user};
use freshledger_simulator::{Call, CallResult, Config, CoordinatorFault, Counter, Fault, World};
use freshledger_verifier::Decision;

use crate::script::*;

/// Puts the account on a shard that holds neither the document nor the group.
const SHARD_COUNT: u8 = 7;
const ROUND_TRIP_MS: u64 = 20;
const COORDINATOR: u32 = 3;

fn build_membership() -> WriteBody {
    build_group_write(0, GroupChange::Add(build_user(0)))
}

/// Returns a world without jitter, in which group 0 may view the document.
fn start_with_group_grant(seed: u64) -> ScriptResult<World> {
    let config = Config {
        shard_count: SHARD_COUNT,
        network_delay: Duration::from_millis(ROUND_TRIP_MS / 2),
        has_network_jitter: false,
        ..Config::default()
    };
    let mut world = World::new(config, seed)?;
    world.wait_until_active(&NODES)?;
    let grant = build_write(DocumentChange::Grant(build_group(0), Role::Viewer));
    complete_change(&mut world, &[1], grant)?;
    Ok(world)
}

/// Runs for 1 ms, in which another client starts a write to the group with the number `group`.
fn run_with_write(world: &mut World, group: u32) -> ScriptResult {
    let write = build_group_write(group, GroupChange::Remove(build_user(1)));
    world.start_call(2, &[2], Call::Write(vec![write]), CALL_TIMEOUT);
    world.run_for(Duration::from_millis(1))
}

/// Runs `call` beside 1,000 writes/s. Returns its result, and its duration in round trips.
fn measure_call(
    world: &mut World,
    client: usize,
    coordinator: u32,
    call: Call,
) -> ScriptResult<(CallResult, u64)> {
    let (call, mut elapsed_ms) = (world.start_call(client, &[coordinator], call, CALL_TIMEOUT), 0);
    while world.get_result(call).is_none() {
        elapsed_ms += 1;
        run_with_write(world, elapsed_ms)?;
    }
    Ok((world.wait_for_result(call)?, (u64::from(elapsed_ms) + ROUND_TRIP_MS / 2) / ROUND_TRIP_MS))
}

/// With a zone down and steady writes, each round takes two trips.
#[test]
fn a_restore_right_after_a_write_takes_five_round_trips_and_four_signature_checks() -> ScriptResult
{
    for coordinator in [1, 2, 3] {
        let mut world = start_with_group_grant(0)?;
        world.partition_network(&[&[1, 2, 3]])?;
        world.run_for(Duration::from_secs(2))?;
        (1..200).try_for_each(|group| run_with_write(&mut world, group))?;
        measure_call(&mut world, WRITER, 1, Call::Write(vec![build_membership()]))?;
        let actual =
            measure_call(&mut world, READER, coordinator, build_restore([(0, 0), (0, 1)]))?;
        let decisions = vec![Decision::Allowed(Role::Viewer), Decision::Denied];
        assert_eq!(actual, (CallResult::Restored(decisions), 5), "through node {coordinator}");
        let counts = world.get_client_statistics(READER);
        assert_eq!(
            (counts.request_count, counts.follow_up_count, counts.signature_count),
            (1, 1, 4)
        );
    }
    Ok(())
}

/// User 1 is deleted.
#[test]
fn a_restore_of_many_accounts_takes_five_round_trips() -> ScriptResult {
    let mut world = start_with_group_grant(0)?;
    complete_change(
        &mut world,
        &[1],
        build_write(DocumentChange::Grant(Principal::Anyone, Role::Editor)),
    )?;
    complete_change(&mut world, &[1], Call::Write(vec![WriteBody::DeleteAccount(build_user(1))]))?;
    world.partition_network(&[&[1, 2, 3]])?;
    world.run_for(Duration::from_secs(2))?;
    (1..200).try_for_each(|group| run_with_write(&mut world, group))?;
    let restore = build_restore((0..32).map(|user| (0, user)));
    let (result, trip_count) = measure_call(&mut world, READER, COORDINATOR, restore)?;
    let mut decisions = vec![Decision::Allowed(Role::Editor); 32];
    decisions[1] = Decision::Denied;
    assert_eq!(result, CallResult::Restored(decisions));
    let counts = world.get_client_statistics(READER);
    assert!(trip_count <= 5, "{trip_count} round trips");
    assert_eq!((counts.request_count, counts.follow_up_count, counts.signature_count), (1, 0, 4));
    Ok(())
}

/// Each shard has other peers with the lowest floors. A certificate from those would need all four.
#[test]
fn certificates_rarely_need_a_fourth_signature_with_all_nodes_up() -> ScriptResult {
    let config = Config { shard_count: 21, ..Config::default() };
    let mut world = World::new(config, 0)?;
    world.wait_until_active(&NODES)?;
    (1..200).try_for_each(|group| run_with_write(&mut world, group))?;
    for _ in 0..200 {
        measure_call(&mut world, READER, COORDINATOR, build_restore([]))?;
    }
    let counts = world.get_client_statistics(READER);
    assert!(counts.signature_count <= 3 * 200 + 50, "{counts:?}");
    Ok(())
}

/// Delays the group's shard until the account is deleted, and the user has then joined the group.
fn assert_denied_after_race(seed: u64, fault: Option<CoordinatorFault>) -> ScriptResult {
    run_race(start_with_group_grant(seed)?, COORDINATOR, fault)
}

fn run_race(mut world: World, coordinator: u32, fault: Option<CoordinatorFault>) -> ScriptResult {
    world.inject_fault(Fault::SetCoordinatorFault(coordinator, fault))?;
    let held_shard = build_membership().compute_shard(SHARD_COUNT);
    world.inject_fault(Fault::HoldRequests(READER, held_shard.into()))?;
    let restore = world.start_call(READER, &[coordinator], build_restore([(0, 0)]), CALL_TIMEOUT);
    world.run_for(Duration::from_millis(6 * ROUND_TRIP_MS))?;
    for write in [WriteBody::DeleteAccount(build_user(0)), build_membership()] {
        complete_change(&mut world, &[1], Call::Write(vec![write]))?;
    }
    assert_eq!(world.get_result(restore), None);
    world.inject_fault(Fault::HoldRequests(READER, ShardMask::EMPTY))?;
    assert_eq!(world.wait_for_result(restore)?, CallResult::Restored(vec![Decision::Denied]));
    assert!(world.collect_statistics().get_count(Counter::FollowUpAnswer) > 0);
    Ok(())
}

#[test]
pub(crate) fn a_follow_up_does_not_combine_an_account_with_a_later_membership() -> ScriptResult {
    assert_denied_after_race(0, None)
}

#[test]
pub(crate) fn a_forged_greeting_does_not_make_a_later_membership_look_old() -> ScriptResult {
    (0..40).try_for_each(|seed| assert_denied_after_race(seed, Some(CoordinatorFault::Lying)))
}

#[test]
pub(crate) fn a_greeting_omits_a_write_that_only_two_replicas_have_applied() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    for node in [3, 4, 5] {
        world.inject_fault(Fault::DelayApplies(node, Duration::from_secs(1)))?;
    }
    world.start_call(WRITER, &[1], build_revocation(), CALL_TIMEOUT);
    world.run_for(Duration::from_millis(200))?;
    assert!(get_size(&world, 1).min(get_size(&world, 2)) > get_size(&world, 3));
    let result = world.complete_call(READER, &[2], build_restore([(0, 0)]))?;
    assert_eq!(result, CallResult::Restored(vec![Decision::Denied]));
    Ok(())
}

#[test]
pub(crate) fn a_learners_forged_greeting_does_not_make_a_later_membership_look_old() -> ScriptResult
{
    (0..20).try_for_each(|seed| {
        let mut world = start_with_group_grant(seed)?;
        let learner = world.add_learner()?;
        world.wait_until_active(&[learner])?;
        world.run_for(Duration::from_millis(200))?;
        run_race(world, learner, Some(CoordinatorFault::Lying))
    })
}
