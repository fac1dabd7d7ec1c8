//! Sequences that race deletions with the activation of the account filter, and interrupt them.
//! After the first activation, all other calls of the run use the filter too.

use freshledger_protocol::{DocumentChange, Role, ShardId, ShardMask, WriteBody};
use rand::RngExt;

use crate::random::Random;
use crate::scenarios::{STEP_TIMEOUT, Scenario, run_call, run_write};
use crate::workload::{build_check, build_document_write, build_restore, build_user};
use crate::{Call, CallResult, Counter, Fault, Violation, World};

pub(crate) const FILTER_RACES: [Scenario; 1] = [race_deletion_with_activation];

fn race_deletion_with_activation(world: &mut World, random: &mut Random) -> Result<(), Violation> {
    let number = world.environment.allocate_id() as u32;
    race_activation(world, random, number, WriteBody::DeleteAccount(build_user(number)))
}

/// Deletes or suspends the account with this `number` by `body`, while an activation runs. One shard
/// may get that call's requests late, or only after its timeout.
pub(crate) fn race_activation(
    world: &mut World,
    random: &mut Random,
    number: u32,
    body: WriteBody,
) -> Result<(), Violation> {
    let nodes = world.list_nodes();
    let grant = DocumentChange::Grant(build_user(number), Role::Viewer);
    if !run_write(world, &build_document_write(number, grant))? {
        return Ok(());
    }
    let round_trip = world.environment.config.network_delay * 2;
    let activation = world.start_call(1, &nodes, Call::ActivateFilter, 3 * STEP_TIMEOUT);
    world.run_for(round_trip * random.random_range(0..24))?;
    let deletion = world.start_call(0, &nodes, Call::Write(vec![body]), 2 * STEP_TIMEOUT);
    world.run_for(round_trip * random.random_range(0..4))?;
    if random.random() {
        let shard = ShardId(random.random_range(0..world.environment.config.shard_count));
        world.inject_fault(Fault::HoldRequests(0, shard.into()))?;
    }
    let is_complete = world.wait_for_result(activation)? == CallResult::Proven;
    if is_complete {
        world.environment.increment_counter(Counter::FilterActivation);
    }
    if random.random() && world.wait_for_result(deletion)? == CallResult::Unknown && is_complete {
        world.environment.increment_counter(Counter::InterruptedDeletion);
    }
    world.inject_fault(Fault::HoldRequests(0, ShardMask::EMPTY))?;
    world.wait_for_result(deletion)?;
    // A restore of this size reads the filter.
    let restore = build_restore([(number, number); 32]);
    run_call(world, 0, &nodes, restore)?;
    // The first check finds the filter complete, and the second relies on it.
    (0..2).try_for_each(|_| run_call(world, 1, &nodes, build_check(number, number)).map(drop))
}
