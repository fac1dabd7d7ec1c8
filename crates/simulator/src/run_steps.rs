//! The steps that all kinds of random runs share: random calls, and the final checks of progress.

use std::time::Duration;

use freshledger_protocol::NodeId;
use freshledger_protocol::limits::QUORUM;
use rand::RngExt;

use crate::random::Random;
use crate::random_call::{choose_timeout, start_on_random_client};
use crate::violation::check_property;
use crate::workload::{build_write_to_all_shards, generate_call, generate_read};
use crate::{Call, CallResult, CrashKind, Fault, Violation, World};

pub(crate) const STEP_GAP_MAX: Duration = Duration::from_millis(400);
/// A client waits up to about 2 s for its first silent node, and twice as long for its second.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(10);
const BURST_CALL_COUNT: usize = 10;

/// Starts a call. Some are followed by a read at the instant that they end, which is when the
/// fewest replicas know of their result.
pub(crate) fn run_call_step(world: &mut World, random: &mut Random) -> Result<(), Violation> {
    if random.random_ratio(1, 20) {
        return run_call_burst(world, random);
    }
    let call = start_on_random_client(world, generate_call(random), random);
    if random.random_ratio(1, 4)
        && world.run_until(STEP_GAP_MAX / 4, |world| world.get_result(call).is_some())?
    {
        start_on_random_client(world, generate_read(random), random);
    }
    Ok(())
}

/// Starts overlapping calls on one unpinned client. They share requests, use up its credit, and
/// cross between its connections.
fn run_call_burst(world: &mut World, random: &mut Random) -> Result<(), Violation> {
    let client = random.random_range(0..world.clients.len());
    for _ in 0..BURST_CALL_COUNT {
        let call = random.choose_from(&[generate_call, generate_read])(random);
        world.start_call(client, &world.list_nodes(), call, choose_timeout(random));
        world.run_for(random.add_jitter(world.environment.config.network_delay * 2))?;
    }
    Ok(())
}

/// Checks that the healed cell serves, and that it serves again after one of the failures that the
/// promises name. The observer checks that those answers include every acknowledged write.
pub(crate) fn check_progress(world: &mut World, random: &mut Random) -> Result<(), Violation> {
    world.heal_faults()?;
    if world.environment.manifest.has_moves() {
        // A move does not end while the two cells disagree about the time.
        world
            .list_nodes()
            .into_iter()
            .try_for_each(|it| world.inject_fault(Fault::SetClockOffset(it, 0)))?;
        world.complete_move()?;
    }
    let mut nodes = world.shuffle_nodes();
    nodes.retain(|node| world.list_members().contains(node));
    check_service(world, &nodes)?;
    for learner in world.list_learners() {
        world.wait_until_activated(&[learner])?;
        world.complete_call(1, &[learner], Call::GetHeads)?;
    }
    let cells = world.environment.manifest.cells.iter();
    let quorums = Vec::from_iter(cells.flat_map(|cell| {
        nodes.iter().copied().filter(|node| cell.find_member(NodeId(*node)).is_some()).take(QUORUM)
    }));
    let (crash_kind, survivors) = match random.random_range(0..6) {
        0 => (None, &quorums[..]),
        1 => (Some(CrashKind::Kill), &quorums[..]),
        2 => (Some(CrashKind::PowerLoss), &nodes[..]),
        _ => return Ok(()),
    };
    // A mark covers a recovered replica only after the next sync.
    world.wait_until("synced WALs", |world| world.hosts.iter().all(|host| host.is_wal_synced()))?;
    world.partition_network(&[survivors])?;
    if let Some(kind) = crash_kind {
        nodes.iter().try_for_each(|node| world.inject_fault(Fault::Crash(*node, kind)))?;
        survivors.iter().try_for_each(|node| world.inject_fault(Fault::Start(*node)))?;
    }
    check_service(world, survivors)
}

fn check_service(world: &mut World, nodes: &[u32]) -> Result<(), Violation> {
    world.wait_until_activated(nodes)?;
    let write = build_write_to_all_shards(world.environment.config.shard_count);
    world.complete_call(0, &world.list_nodes(), write)?;
    world.complete_call(1, &nodes[..1], Call::GetHeads)?;
    world.wait_until_current(nodes)?;
    check_clients(world)
}

/// Checks that every client, whatever its connections have been through, finds a node that serves
/// within one call.
pub(crate) fn check_clients(world: &mut World) -> Result<(), Violation> {
    let nodes = world.list_nodes();
    let clients = 0..world.clients.len();
    for call in Vec::from_iter(
        clients.map(|client| world.start_call(client, &nodes, Call::GetHeads, FAILOVER_TIMEOUT)),
    ) {
        check_property!(
            Progress,
            world.wait_for_result(call)? == CallResult::Proven,
            "{call:?} got no answer within {FAILOVER_TIMEOUT:?} from a cell that serves"
        );
    }
    Ok(())
}
