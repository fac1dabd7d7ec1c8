//! How long reads wait during pauses and lag, in virtual time with peers about 2 ms apart.

use std::time::Duration;

use freshledger_simulator::workload::build_check;
use freshledger_simulator::{CallResult, Config, Fault, World};

use crate::script::*;

/// Enough for a few round trips, and below every timeout that could end a stuck round.
const FEW_ROUND_TRIPS: Duration = Duration::from_millis(15);

fn run_short_check(world: &mut World, coordinator: u32) -> ScriptResult<CallResult> {
    let check = world.start_call(READER, &[coordinator], build_check(0, 0), FEW_ROUND_TRIPS);
    world.wait_for_result(check)
}

#[test]
fn reads_continue_through_a_leaders_pause_and_the_election() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    complete_change(&mut world, &[1], build_revocation())?;
    world.inject_fault(Fault::Pause(1))?;
    for coordinator in [2, 3, 4, 5].repeat(50) {
        world.start_call(WRITER, &[coordinator], build_unrelated_write(), CALL_TIMEOUT);
        assert_eq!(run_short_check(&mut world, coordinator)?, DENIED);
    }
    assert!(get_size(&world, 2) > 100, "a new leader commits the writes");
    Ok(())
}

#[test]
fn a_replica_five_seconds_behind_answers_nothing_and_delays_nobody() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    world.inject_fault(Fault::DelayApplies(5, Duration::from_secs(5)))?;
    complete_change(&mut world, &[1], build_revocation())?;
    for coordinator in NODES.repeat(40) {
        world.start_call(WRITER, &[1], build_unrelated_write(), CALL_TIMEOUT);
        let expected = if coordinator == 5 { CallResult::Unknown } else { DENIED };
        assert_eq!(run_short_check(&mut world, coordinator)?, expected);
    }
    Ok(())
}

#[test]
fn with_a_zone_down_the_reads_that_waited_for_a_paused_node_end_when_it_resumes() -> ScriptResult {
    for paused_node in [1, 2] {
        let mut world = start_with_revocation_on_majority()?;
        world.inject_fault(Fault::Pause(paused_node))?;
        let mut checks = Vec::new();
        for _ in 0..40 {
            world.start_call(WRITER, &[3], build_unrelated_write(), CALL_TIMEOUT);
            checks.push(start_check(&mut world, &[3]));
            world.run_for(Duration::from_millis(50))?;
        }
        assert!(checks.iter().all(|check| world.get_result(*check).is_none()));
        world.inject_fault(Fault::Resume(paused_node))?;
        world.run_for(FEW_ROUND_TRIPS)?;
        assert!(checks.iter().all(|check| world.get_result(*check) == Some(&DENIED)));
    }
    Ok(())
}
