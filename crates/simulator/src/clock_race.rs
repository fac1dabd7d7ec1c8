//! A late grant under stepped clocks. Independent faults rarely line up with such a write, so a
//! random run may end its steps with this sequence, while its last faults continue.

use std::ops::RangeInclusive;
use std::time::Duration;

use freshledger_protocol::{DocumentChange, Principal, Role, ShardMask};
use rand::RngExt;

use crate::random::Random;
use crate::workload::{build_document_write, build_user};
use crate::{Call, Fault, Violation, World};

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
    let run_write = |world: &mut World, client, change| {
        let call = Call::AwaitedWrite(vec![build_document_write(0, change)]);
        let call = world.start_call(client, &nodes, call, CALL_TIMEOUT);
        world.run_until(2 * CALL_TIMEOUT, |world| world.get_result(call).is_some())
    };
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
