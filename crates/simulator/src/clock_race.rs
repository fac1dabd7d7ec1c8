//! A late grant under stepped or stopped clocks. Independent faults rarely line up with such a write, so a
//! random run may end its steps with this sequence, while its last faults continue.

use std::ops::RangeInclusive;
use std::time::Duration;

use freshledger_protocol::limits::{CELL_SIZE, QUORUM};
use freshledger_protocol::{DocumentChange, NodeId, Principal, Role, ShardMask};
use rand::RngExt;

use crate::random::Random;
use crate::workload::{build_document_write, build_user};
use crate::{Call, CallId, Fault, Violation, World};

/// Seeds with this bit also pause a leader together with its clocks.
pub const STOPPED_CLOCK_SEED_BIT: u64 = 1 << 30;

/// The client whose grant is delayed. Client 0 narrows.
const WRITER: usize = 1;
const CALL_TIMEOUT: Duration = Duration::from_millis(500);

/// Gives the writer a time sample, and delays its next grant past the deadline and a revocation.
/// One of `clock_counts` clocks are stepped before the sample, and again before the delivery.
pub(crate) fn race_clock_steps(
    world: &mut World,
    random: &mut Random,
    clock_counts: RangeInclusive<usize>,
) -> Result<(), Violation> {
    let nodes = world.shuffle_nodes();
    let skewed_nodes = &nodes[..random.random_range(clock_counts)];
    let step_clocks = |world: &mut World, offset_ms| {
        let mut faults = skewed_nodes.iter().map(|node| Fault::SetClockOffset(*node, offset_ms));
        faults.try_for_each(|fault| world.inject_fault(fault))
    };
    let run_write = |world: &mut World, client, change| run_write(world, &nodes, client, change);
    let offset_ms_max = random.choose_from(&[125, 250, 2_000, 2_000]);
    step_clocks(world, random.random_range(0..=offset_ms_max))?;
    run_write(world, WRITER, DocumentChange::Revoke(Principal::Anyone))?;
    world.inject_fault(Fault::HoldRequests(WRITER, world.environment.manifest.shards()))?;
    run_write(world, WRITER, DocumentChange::Grant(Principal::Anyone, Role::Editor))?;
    world.run_for(Duration::from_millis(1))?;
    run_write(world, 0, DocumentChange::Revoke(build_user(0)))?;
    step_clocks(world, random.random_range(-offset_ms_max..=0))?;
    world.inject_fault(Fault::HoldRequests(WRITER, ShardMask::EMPTY))?;
    world.run_for(random.draw_duration(CALL_TIMEOUT))?;
    step_clocks(world, 0)
}

/// Pauses a leader with its clocks, at a random step of a revocation, while its peers cannot replace
/// it. A grant expires and another revocation begins during the pause, and both reach it afterwards.
pub(crate) fn race_stopped_clocks(world: &mut World, random: &mut Random) -> Result<(), Violation> {
    let mut nodes = world.shuffle_nodes();
    let shard = build_document_write(0, DocumentChange::Revoke(Principal::Anyone))
        .compute_shard(world.environment.config.shard_count);
    let replicas = nodes.iter().filter_map(|it| world.get_status(*it)).flat_map(|it| &it.replicas);
    let mut leaders = replicas.filter(|it| it.shard == shard).filter_map(|it| it.leader);
    let Some(NodeId(leader)) = leaders.next() else { return Ok(()) };
    nodes.retain(|node| *node != leader);
    let stopped_nodes = &nodes[..CELL_SIZE - QUORUM];
    run_write(world, &[leader], 0, DocumentChange::Revoke(build_user(0)))?;
    run_write(world, &[leader], WRITER, DocumentChange::Revoke(Principal::Anyone))?;
    stopped_nodes.iter().try_for_each(|node| world.inject_fault(Fault::Pause(*node)))?;
    start_write(world, &[leader], 0, DocumentChange::Revoke(build_user(0)));
    world.run_for(random.draw_duration(world.environment.config.network_delay * 10))?;
    world.inject_fault(Fault::PauseWithClocks(leader))?;
    world.inject_fault(Fault::HoldRequests(WRITER, shard.into()))?;
    run_write(world, &[leader], WRITER, DocumentChange::Grant(Principal::Anyone, Role::Editor))?;
    world.run_for(Duration::from_millis(1))?;
    start_write(world, &[leader], 0, DocumentChange::Revoke(build_user(0)));
    world.run_for(random.draw_duration(CALL_TIMEOUT / 4))?;
    world.inject_fault(Fault::Resume(leader))?;
    world.inject_fault(Fault::HoldRequests(WRITER, ShardMask::EMPTY))?;
    world.run_for(random.draw_duration(CALL_TIMEOUT))?;
    world.inject_fault(Fault::SetClockOffset(leader, 0))?;
    stopped_nodes.iter().try_for_each(|node| world.inject_fault(Fault::Resume(*node)))
}

fn start_write(world: &mut World, nodes: &[u32], client: usize, change: DocumentChange) -> CallId {
    let call = Call::AwaitedWrite(vec![build_document_write(0, change)]);
    world.start_call(client, nodes, call, CALL_TIMEOUT)
}

fn run_write(
    world: &mut World,
    nodes: &[u32],
    client: usize,
    change: DocumentChange,
) -> Result<bool, Violation> {
    let call = start_write(world, nodes, client, change);
    world.run_until(2 * CALL_TIMEOUT, |world| world.get_result(call).is_some())
}
