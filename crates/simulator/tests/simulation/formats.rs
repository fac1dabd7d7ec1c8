//! The activation of the newest format version.

use std::time::Duration;

use freshledger_protocol::{FormatVersion, ShardId, ShardMask};
use freshledger_simulator::{Call, CallResult, Config, CrashKind, DiskFault, Fault, World};

use crate::script::*;

const SHARD_COUNT: u8 = 4;
const SECOND: Duration = Duration::from_secs(1);

fn start_old_cell() -> ScriptResult<World> {
    let format_version = FormatVersion::V3;
    let mut world =
        World::new(Config { shard_count: SHARD_COUNT, format_version, ..Config::default() }, 0)?;
    world.wait_until_active(&NODES)?;
    complete_change(&mut world, &[1], build_grant())?;
    Ok(world)
}

fn activate_format(world: &mut World) -> ScriptResult {
    assert_eq!(world.complete_call(WRITER, &[2], Call::ActivateFormat)?, CallResult::Proven);
    world.run_for(SECOND)
}

#[track_caller]
fn assert_versions(world: &World, nodes: &[u32], expected: FormatVersion) {
    for &node in nodes {
        assert_eq!(world.get_metrics(node).format_version, expected, "node {node}");
    }
}

fn count_leaves(world: &World) -> u64 {
    world.get_status(1).unwrap().replicas.iter().map(|replica| replica.size).sum()
}

#[test]
fn activation_adds_three_leaves_to_each_shard_once() -> ScriptResult {
    let mut world = start_old_cell()?;
    world.run_for(SECOND)?;
    assert_versions(&world, &NODES, FormatVersion::V3);
    for _ in 0..2 {
        activate_format(&mut world)?;
        assert_versions(&world, &NODES, FormatVersion::V6);
        assert_eq!(count_leaves(&world), 1 + 3 * u64::from(SHARD_COUNT));
    }
    assert_eq!(run_check(&mut world, &[5])?, ALLOWED);
    Ok(())
}

/// The observer checks that no shard takes the second step meanwhile.
#[test]
fn activation_that_loses_a_shard_at_any_step_is_resumed_after_a_power_loss() -> ScriptResult {
    let mut interrupted_versions = Vec::new();
    for trip_count in 0..24 {
        let mut world = start_old_cell()?;
        connect_client(&mut world, WRITER, &[2])?;
        let call = world.start_call(WRITER, &[2], Call::ActivateFormat, CALL_TIMEOUT);
        world.run_for(Config::default().network_delay * 2 * trip_count)?;
        world.inject_fault(Fault::HoldRequests(WRITER, ShardId(1).into()))?;
        if world.wait_for_result(call)? == CallResult::Unknown {
            interrupted_versions.push(world.get_metrics(2).format_version);
        }
        restart_nodes(&mut world, &NODES, CrashKind::PowerLoss)?;
        world.inject_fault(Fault::HoldRequests(WRITER, ShardMask::EMPTY))?;
        world.wait_until_active(&NODES)?;
        activate_format(&mut world)?;
        assert_versions(&world, &NODES, FormatVersion::V6);
    }
    for version in FormatVersion::ACTIVATION_STEPS {
        assert!(interrupted_versions.contains(&version), "{interrupted_versions:?}");
    }
    Ok(())
}

#[test]
fn learners_successors_and_empty_disks_adopt_the_version() -> ScriptResult {
    let mut world = start_old_cell()?;
    let early_learner = world.add_learner()?;
    world.wait_until_active(&[early_learner])?;
    assert_versions(&world, &[early_learner], FormatVersion::V3);
    activate_format(&mut world)?;
    restart_damaged(&mut world, 3, DiskFault::Wipe)?;
    let late_learner = world.add_learner()?;
    world.wait_until_active(&[3, late_learner])?;
    let successor = world.sign_replacement(4);
    world.install_manifest(1)?;
    world.inject_fault(Fault::Start(successor))?;
    world.wait_until_activated(&[successor])?;
    assert_versions(&world, &[3, early_learner, late_learner, successor], FormatVersion::V6);
    Ok(())
}

#[test]
fn activation_succeeds_only_after_a_stopped_member_is_replaced() -> ScriptResult {
    let mut world = start_old_cell()?;
    let running_nodes = [1, 2, 3, 5];
    world.inject_fault(Fault::Crash(4, CrashKind::Kill))?;
    // The restart discards the versions that node 4 has announced.
    restart_nodes(&mut world, &running_nodes, CrashKind::Kill)?;
    world.wait_until_active(&running_nodes)?;
    connect_client(&mut world, WRITER, &[2])?;
    let call = world.start_call(WRITER, &[2], Call::ActivateFormat, CALL_TIMEOUT);
    assert_eq!(world.wait_for_result(call)?, CallResult::Unknown);
    assert_versions(&world, &running_nodes, FormatVersion::V3);

    let successor = world.sign_replacement(4);
    world.install_manifest(1)?;
    world.inject_fault(Fault::Start(successor))?;
    world.wait_until_activated(&[successor])?;
    activate_format(&mut world)?;
    assert_versions(&world, &[1, 2, 3, 5, successor], FormatVersion::V6);
    Ok(())
}

#[test]
fn new_cell_has_the_version_of_its_source_whenever_that_is_activated() -> ScriptResult {
    for activation_step in 0..3 {
        let mut world = start_old_cell()?;
        let activate_at = |world: &mut World, step| match step == activation_step {
            true => activate_format(world),
            false => Ok(()),
        };
        activate_at(&mut world, 0)?;
        let new_nodes = world.begin_move()?;
        world.install_manifest(1)?;
        new_nodes.iter().try_for_each(|node| world.inject_fault(Fault::Start(*node)))?;
        world.run_for(3 * SECOND)?;
        activate_at(&mut world, 1)?;
        world.complete_move()?;
        let expected = if activation_step < 2 { FormatVersion::V6 } else { FormatVersion::V3 };
        assert_versions(&world, &new_nodes, expected);
        activate_at(&mut world, 2)?;
        assert_versions(&world, &[&NODES[..], &new_nodes].concat(), FormatVersion::V6);
    }
    Ok(())
}
