//! Sequences of calls and faults that test R1 to R4. Independent draws rarely produce them, so a
//! random run inserts them between its other steps, while its other faults continue.

use std::time::Duration;

use freshledger_protocol::{DocumentChange, GroupChange, Principal, Role, ShardMask, WriteBody};
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::event::Event;
use crate::random::Random;
use crate::workload::{
    build_check, build_document_write, build_group, build_group_write, build_restore, build_user,
    build_write_to_all_shards,
};
use crate::{
    Call, CallResult, CoordinatorFault, Counter, CrashKind, Fault, LinkState, Violation, World,
};

/// The time limit of each call or wait in a scenario.
pub(crate) const STEP_TIMEOUT: Duration = Duration::from_millis(400);
/// Outlasts the writes that race with the check.
pub(crate) const CHECK_TIMEOUT: Duration = Duration::from_secs(3);
const COORDINATOR_FAULT_DURATION: Duration = Duration::from_secs(1);

pub(crate) type Scenario = fn(&mut World, &mut Random) -> Result<(), Violation>;

pub(crate) const SCENARIOS: [Scenario; 5] = [
    read_after_unacknowledged_write,
    start_coordinator_fault,
    switch_host,
    resume_superseded_process,
    race_account_deletion,
];

/// The scenarios of one run. Some runs have none.
pub(crate) struct ScenarioGenerator {
    /// Separate from the run's generator, so that scenarios only add to the steps of a seed.
    random: Random,
    scenarios: Vec<Scenario>,
    probability: f64,
}

impl ScenarioGenerator {
    pub(crate) fn new(seed: u64, catalog: &[Scenario]) -> Self {
        let mut random = Random::new(seed);
        let scenario_count = random.random_range(0..=2);
        let scenarios = (0..scenario_count).map(|_| random.choose_from(catalog)).collect();
        Self { probability: random.choose_from(&[0.03, 0.15]), scenarios, random }
    }

    /// Runs each of the run's scenarios with the run's probability.
    pub(crate) fn run_step(&mut self, world: &mut World) -> Result<(), Violation> {
        for run_scenario in &self.scenarios {
            if self.random.random_bool(self.probability) {
                run_scenario(world, &mut self.random)?;
            }
        }
        Ok(())
    }
}

/// Makes one node lag, kills a write's coordinator at the first apply, and then reads the idle
/// shards through the lagging node.
fn read_after_unacknowledged_write(
    world: &mut World,
    random: &mut Random,
) -> Result<(), Violation> {
    let nodes = world.shuffle_nodes();
    let (lagging_node, coordinator) = (nodes[0], nodes[1]);
    let (start, end) = if random.random() {
        let build_fault = |delay| Fault::DelayApplies(lagging_node, delay);
        (build_fault(STEP_TIMEOUT), build_fault(Duration::ZERO))
    } else {
        let replicas =
            world.get_status(lagging_node).into_iter().flat_map(|status| &status.replicas);
        let leaders: Vec<_> = replicas.filter_map(|replica| Some(replica.leader?.0)).collect();
        let build_fault = |state| Fault::SetLinks(leaders.clone(), vec![lagging_node], state);
        (build_fault(LinkState::Cut), build_fault(LinkState::Open))
    };
    world.inject_fault(start)?;
    let list_sizes = |world: &World| world.environment.observer.list_committed_sizes();
    let previous_sizes = list_sizes(world);
    let write = build_write_to_all_shards(world.environment.config.shard_count);
    world.start_call(0, &[coordinator], write, STEP_TIMEOUT / 4);
    world.run_until(STEP_TIMEOUT / 4, |world| list_sizes(world) != previous_sizes)?;
    world.inject_fault(Fault::Crash(coordinator, CrashKind::Kill))?;
    world.run_for(random.draw_duration(STEP_TIMEOUT))?;
    run_call(world, 1, &[lagging_node], Call::GetHeads)?;
    world.inject_fault(end)?;
    world.inject_fault(Fault::Start(coordinator))
}

fn start_coordinator_fault(world: &mut World, random: &mut Random) -> Result<(), Violation> {
    let node = world.shuffle_nodes()[0];
    let size = random.random_range(0..=world.environment.observer.list_committed_sizes()[0]);
    let fault =
        random.choose_from(&[CoordinatorFault::Lying, CoordinatorFault::RolledBack { size }]);
    inject_coordinator_fault(world, node, fault)
}

fn inject_coordinator_fault(
    world: &mut World,
    node: u32,
    fault: CoordinatorFault,
) -> Result<(), Violation> {
    let end = Event::Fault(Fault::SetCoordinatorFault(node, None));
    world.environment.schedule_event(COORDINATOR_FAULT_DURATION, end);
    world.inject_fault(Fault::SetCoordinatorFault(node, Some(fault)))
}

/// Moves a node between two hosts that share its key. A partition may hide that from some peers.
fn switch_host(world: &mut World, random: &mut Random) -> Result<(), Violation> {
    world.inject_fault(Fault::SwitchHost(random.choose_from(&world.list_members())))?;
    if random.random() {
        let nodes = world.shuffle_nodes();
        world.partition_network(&[&nodes[..random.choose_from(&[3, 4, nodes.len()])]])?;
        world.run_for(random.draw_duration(STEP_TIMEOUT * 2))?;
    }
    Ok(())
}

/// Moves a node to its other host without one peer's knowledge, and writes through a bare majority
/// that includes it. The first process then resumes beside the two nodes that lack the write.
fn resume_superseded_process(world: &mut World, random: &mut Random) -> Result<(), Violation> {
    let mut members = world.list_members();
    members.shuffle(&mut **random);
    let cell_index = world.hosts[members[0]].machine.cell_index;
    members.retain(|node| world.hosts[*node].machine.cell_index == cell_index);
    let (moved_node, current_nodes, stale_nodes) = (members[2], &members[..3], &members[2..]);
    world.partition_network(&[&members[..4]])?;
    world.inject_fault(Fault::SwitchHost(moved_node))?;
    world.run_for(random.add_jitter(STEP_TIMEOUT))?;
    world.partition_network(&[current_nodes])?;
    run_call(
        world,
        0,
        current_nodes,
        build_write_to_all_shards(world.environment.config.shard_count),
    )?;
    world.partition_network(&[&members[..2]])?;
    world.run_for(world.environment.config.network_delay * 2)?;
    world.inject_fault(Fault::SwitchHost(moved_node))?;
    let coordinator = random.choose_from(stale_nodes);
    world.start_call(1, &[coordinator], Call::GetHeads, STEP_TIMEOUT);
    for nodes in [&[moved_node, coordinator], stale_nodes] {
        world.partition_network(&[nodes])?;
        world.run_for(random.add_jitter(STEP_TIMEOUT / 6))?;
    }
    world.partition_network(&[&world.list_nodes()])
}

/// Delays one read of a check, deletes the account, and then gives it access through `anyone` or a
/// group. The objects are new, because a deletion is final. Half of the checks are restores through a
/// lying coordinator.
fn race_account_deletion(world: &mut World, random: &mut Random) -> Result<(), Violation> {
    let number = world.environment.allocate_id() as u32;
    let build_grant =
        |holder| build_document_write(number, DocumentChange::Grant(holder, Role::Viewer));
    let widening_write = if random.random() {
        build_grant(Principal::Anyone)
    } else {
        run_write(world, &build_grant(build_group(number)))?;
        build_group_write(number, GroupChange::Add(build_user(number)))
    };
    let shard = widening_write.compute_shard(world.environment.config.shard_count);
    world.inject_fault(Fault::HoldRequests(1, shard.into()))?;
    if random.random() {
        world.start_call(1, &world.list_nodes(), build_check(number, number), CHECK_TIMEOUT);
    } else {
        let node = world.shuffle_nodes()[0];
        inject_coordinator_fault(world, node, CoordinatorFault::Lying)?;
        world.inject_fault(Fault::RestoreClient(1))?;
        world.start_call(1, &[node], build_restore([(number, number)]), CHECK_TIMEOUT);
    }
    world.run_for(random.draw_duration(STEP_TIMEOUT))?;
    if run_write(world, &WriteBody::DeleteAccount(build_user(number)))?
        && run_write(world, &widening_write)?
    {
        world.environment.increment_counter(Counter::AccountDeletionRace);
    }
    world.inject_fault(Fault::HoldRequests(1, ShardMask::EMPTY))
}

/// Returns whether `body` got an outcome in two attempts. The first may have an outdated base.
pub(crate) fn run_write(world: &mut World, body: &WriteBody) -> Result<bool, Violation> {
    for _ in 0..2 {
        if run_call(world, 0, &world.list_nodes(), Call::Write(vec![body.clone()]))?
            != CallResult::Unknown
        {
            return Ok(true);
        }
    }
    Ok(false)
}

pub(crate) fn run_call(
    world: &mut World,
    client: usize,
    coordinators: &[u32],
    call: Call,
) -> Result<CallResult, Violation> {
    let call_id = world.start_call(client, coordinators, call, STEP_TIMEOUT);
    world.wait_for_result(call_id)
}
