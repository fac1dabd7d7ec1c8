//! Leaders that are paused like a virtual machine, with both clocks stopped.

use std::time::Duration;

use freshledger_protocol::limits::WINDOW_DEFAULT;
use freshledger_protocol::{DocumentChange, Principal, Role, ShardId, ShardMask};
use freshledger_simulator::workload::{build_document_write, build_user};
use freshledger_simulator::{
    Call, CallResult, Config, Counter, CrashKind, Fault, Property, STOPPED_CLOCK_SEED_BIT,
    Violation, World, run_seed,
};
use rayon::prelude::*;

use crate::script::*;

const PUBLIC_GRANT: DocumentChange = DocumentChange::Grant(Principal::Anyone, Role::Editor);
const SECOND: Duration = Duration::from_secs(1);

/// Returns a world in which no majority is left without the leader.
fn start_with_zone_down() -> ScriptResult<World> {
    let mut world = start_with_grant(Config { window: WINDOW_DEFAULT, ..Config::default() })?;
    [4, 5].into_iter().try_for_each(|it| world.inject_fault(Fault::Crash(it, CrashKind::Kill)))?;
    world.run_for(2 * SECOND)?;
    Ok(world)
}

/// Pauses `leader`, lets a grant expire, and delivers it right after a revocation and the resumption.
/// The pause begins `delay` after the start of two other writes, of which the second needs a confirmation.
fn deliver_expired_grant(world: &mut World, leader: u32, delay: Duration) -> ScriptResult {
    connect_client(world, WRITER, &[leader])?;
    connect_client(world, READER, &[leader])?;
    let changes =
        [DocumentChange::Revoke(build_user(1)), DocumentChange::Grant(build_user(2), Role::Viewer)];
    let writes = changes.map(|change| build_document_write(0, change));
    world.start_call(READER, &[leader], Call::ExpiringWrite(writes.into()), CALL_TIMEOUT);
    world.run_for(delay)?;
    world.inject_fault(Fault::PauseWithClocks(leader))?;
    world.inject_fault(Fault::HoldRequests(WRITER, ShardMask(u64::MAX)))?;
    let grant = world.start_call(WRITER, &[leader], build_expiring_write(PUBLIC_GRANT), SECOND / 2);
    assert_eq!(world.wait_for_result(grant)?, CallResult::Unknown);
    world.run_for(Duration::from_millis(1))?;
    let revocation = world.start_call(READER, &[leader], build_revocation(), CALL_TIMEOUT);
    world.run_for(Duration::from_millis(10))?;
    world.inject_fault(Fault::Resume(leader))?;
    world.inject_fault(Fault::HoldRequests(WRITER, ShardMask::EMPTY))?;
    assert!(matches!(world.wait_for_result(revocation)?, CallResult::Written(_)));
    world.inject_fault(Fault::SetClockOffset(leader, 0))?;
    world.run_for(SECOND)?;
    assert_eq!(run_check(world, &[leader])?, DENIED);
    Ok(())
}

#[test]
pub(crate) fn a_leader_whose_clocks_stopped_rejects_an_expired_grant() -> ScriptResult {
    let network_delay = Config::default().network_delay;
    // The steps cover the request for clocks, each answer, the append and the commit.
    (0..32).try_for_each(|step| {
        deliver_expired_grant(&mut start_with_zone_down()?, 1, network_delay * step / 4)
    })
}

/// The new cell's own clocks all lose the pause, so only those of the source show it.
#[test]
pub(crate) fn a_new_cells_leader_whose_clocks_stopped_rejects_an_expired_grant() -> ScriptResult {
    let mut world = start_with_grant(Config { shard_count: 2, ..Config::default() })?;
    let nodes = world.begin_move()?;
    world.install_manifest(1)?;
    world.run_for(SECOND)?;
    world.sign_handover();
    world.install_manifest(1)?;
    world.wait_until_activated(&nodes)?;
    world.run_for(2 * SECOND)?;
    let leader = get_leader(&world, nodes[0]).expect("the new cell has a leader");
    connect_client(&mut world, WRITER, &[leader])?;
    connect_client(&mut world, READER, &[leader])?;
    let shard = world.get_status(leader).expect("the leader is running").replicas[0].shard;
    let build_body = |change: DocumentChange| {
        let mut bodies = (0..).map(|document| build_document_write(document, change.clone()));
        bodies.find(|body| body.compute_shard(2) == shard).expect("each shard has a document")
    };
    nodes.iter().try_for_each(|node| world.inject_fault(Fault::PauseWithClocks(*node)))?;
    world.inject_fault(Fault::HoldRequests(WRITER, shard.into()))?;
    let grant = Call::ExpiringWrite(vec![build_body(PUBLIC_GRANT)]);
    let grant = world.start_call(WRITER, &[leader], grant, SECOND / 2);
    assert_eq!(world.wait_for_result(grant)?, CallResult::Unknown);
    world.run_for(Duration::from_millis(1))?;
    let revocation = Call::Write(vec![build_body(DocumentChange::Revoke(build_user(0)))]);
    let revocation = world.start_call(READER, &[leader], revocation, CALL_TIMEOUT);
    world.run_for(Duration::from_millis(10))?;
    nodes.iter().try_for_each(|node| world.inject_fault(Fault::Resume(*node)))?;
    world.inject_fault(Fault::HoldRequests(WRITER, ShardMask::EMPTY))?;
    assert!(matches!(world.wait_for_result(revocation)?, CallResult::Written(_)));
    world.run_for(Duration::from_millis(100))?;
    nodes.iter().try_for_each(|node| world.inject_fault(Fault::SetClockOffset(*node, 0)))?;
    world.run_for(2 * SECOND)?;
    // The observer exempts a cell whose clocks all lose time.
    if world.collect_statistics().get_count(Counter::StaleBaseWrite) != 1 {
        let detail = "the expired grant was not rejected".to_owned();
        return Err(Violation { property: Property::WriteDeadline, detail });
    }
    world.complete_move()
}

/// The revocation's timestamp precedes the grant's send time, and the grant's own timestamp is right.
#[test]
pub(crate) fn a_narrowing_that_is_stamped_by_stopped_clocks_still_counts() -> ScriptResult {
    let mut world = start_with_zone_down()?;
    connect_client(&mut world, READER, &[1])?;
    let sample = build_document_write(1, DocumentChange::Revoke(build_user(0)));
    world.complete_call(WRITER, &[2], Call::Write(vec![sample]))?;
    world.inject_fault(Fault::PauseWithClocks(1))?;
    world.run_for(Duration::from_millis(400))?;
    world.inject_fault(Fault::HoldRequests(WRITER, ShardId(0).into()))?;
    let grant = world.start_call(WRITER, &[2], build_write(PUBLIC_GRANT), 5 * SECOND);
    world.wait_until("the first attempt", |world| world.count_attempts(grant) == 1)?;
    world.cancel_call(grant)?;
    world.run_for(Duration::from_millis(1))?;
    world.inject_fault(Fault::Resume(1))?;
    world.complete_call(READER, &[1], build_revocation())?;
    world.inject_fault(Fault::SetClockOffset(1, 0))?;
    world.run_for(Duration::from_millis(100))?;
    world.inject_fault(Fault::HoldRequests(WRITER, ShardMask::EMPTY))?;
    world.run_for(Duration::from_millis(100))?;
    assert_eq!(world.collect_statistics().get_count(Counter::StaleBaseWrite), 1);
    assert_denied_after_healing(&mut world)
}

#[test]
fn seeds_that_stop_clocks_keep_every_property() {
    (STOPPED_CLOCK_SEED_BIT..STOPPED_CLOCK_SEED_BIT + 60).into_par_iter().for_each(|seed| {
        run_seed(seed, false).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}
