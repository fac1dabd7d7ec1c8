//! Learners: what they serve, what they cannot do, and what they cost the voters.

use std::time::Duration;

use freshledger_simulator::workload::build_restore;
use freshledger_simulator::{
    CallResult, Config, Counter, CrashKind, DiskFault, FIRST_LEARNER_SEED, Fault, Statistics,
    World, run_seed,
};
use freshledger_verifier::Decision;
use freshledger_wire::ReplicaState;

use crate::script::*;

const LEARNER: u32 = 6;
const LEASE_DURATION: Duration = Duration::from_secs(1);

fn start_with_learners(learner_count: usize) -> ScriptResult<World> {
    let mut world = start_with_grant(Config { checkpoint_probability: 1.0, ..Config::default() })?;
    (0..learner_count).try_for_each(|_| world.add_learner().map(drop))?;
    world.wait_until_active(&world.list_learners())?;
    world.run_for(LEASE_DURATION)?;
    Ok(world)
}

fn count_events(world: &World, counter: Counter) -> u64 {
    world.collect_statistics().get_count(counter)
}

#[test]
fn random_runs_with_learners_keep_every_promise() {
    let mut total = Statistics::default();
    for seed in FIRST_LEARNER_SEED..FIRST_LEARNER_SEED + 16 {
        let result = run_seed(seed, false);
        total.merge_counts(&result.unwrap_or_else(|violation| panic!("seed {seed}: {violation}")));
    }
    assert!(total.get_count(Counter::LearnerAnswer) >= 200, "{total}");
    assert!(total.get_count(Counter::Promotion) >= 5, "{total}");
}

#[test]
fn a_learner_forwards_a_write_and_restores_with_one_request_and_four_signatures() -> ScriptResult {
    let mut world = start_with_learners(1)?;
    world.complete_call(READER, &[LEARNER], build_restore([(0, 0)]))?;
    let counts = world.get_client_statistics(READER);
    assert!(counts.request_count == 1 && counts.signature_count <= 4, "{counts:?}");
    complete_change(&mut world, &[LEARNER], build_revocation())?;
    assert_eq!(run_check(&mut world, &[1])?, DENIED);
    Ok(())
}

#[test]
fn a_stale_or_rolled_back_learner_never_shows_a_revoked_grant() -> ScriptResult {
    let mut world = start_with_learners(1)?;
    world.inject_fault(Fault::BackUpDisk(LEARNER))?;
    world.partition_network(&[&[1, 2, 3], &[4, 5, LEARNER]])?;
    complete_change(&mut world, &[1], build_revocation())?;
    assert_eq!(run_check(&mut world, &[LEARNER])?, CallResult::Unknown);
    world.heal_faults()?;
    assert_eq!(run_check(&mut world, &[LEARNER])?, DENIED);
    restart_damaged(&mut world, LEARNER, DiskFault::RollBack)?;
    assert_eq!(run_check(&mut world, &[LEARNER])?, DENIED);
    Ok(())
}

#[test]
pub(crate) fn one_floor_overrides_a_lagging_learner_and_its_delegate() -> ScriptResult {
    let mut world = start_with_learners(1)?;
    world.partition_network(&[&[1, 2, 3], &[4, 5, LEARNER]])?;
    complete_change(&mut world, &[1], build_revocation())?;
    for node in [4, 5, LEARNER] {
        world.inject_fault(Fault::DelayApplies(node, 2 * CALL_TIMEOUT))?;
    }
    world.partition_network(&[&[3, 4, 5], &[4, 5, LEARNER]])?;
    assert_eq!(run_check(&mut world, &[LEARNER])?, CallResult::Unknown);
    Ok(())
}

#[test]
pub(crate) fn a_learners_greeting_omits_a_write_that_only_two_voters_have_applied() -> ScriptResult
{
    let mut world = start_with_learners(1)?;
    for node in [1, 4, 5] {
        world.inject_fault(Fault::DelayApplies(node, Duration::from_secs(1)))?;
    }
    world.start_call(WRITER, &[2], build_revocation(), CALL_TIMEOUT);
    world.run_for(Duration::from_millis(200))?;
    assert!(get_size(&world, LEARNER) > get_size(&world, 4));
    let result = world.complete_call(READER, &[LEARNER], build_restore([(0, 0)]))?;
    assert_eq!(result, CallResult::Restored(vec![Decision::Denied]));
    Ok(())
}

#[test]
pub(crate) fn a_learner_that_hears_only_two_voters_loses_its_lease() -> ScriptResult {
    let mut world = start_with_learners(1)?;
    assert!(world.has_lease(LEARNER));
    world.partition_network(&[&[1, 2, 3], &[4, 5, LEARNER]])?;
    world.wait_until("the end of the lease", |world| !world.has_lease(LEARNER))
}

#[test]
pub(crate) fn a_superseded_voter_does_not_extend_a_learners_lease() -> ScriptResult {
    let mut world = start_with_learners(1)?;
    world.partition_network(&[&[1, 2, 3, 5]])?;
    world.inject_fault(Fault::SwitchHost(3))?;
    world.wait_until_active(&[3])?;
    world.partition_network(&[&[1, 2, 3]])?;
    complete_change(&mut world, &[1], build_revocation())?;
    world.partition_network(&[&[1, 2]])?;
    world.run_for(LEASE_DURATION)?;
    world.inject_fault(Fault::SwitchHost(3))?;
    // All three lack the revocation. Only node 5 knows of the second host.
    world.partition_network(&[&[3, LEARNER], &[4, LEARNER], &[5, LEARNER]])?;
    world.run_for(LEASE_DURATION)?;
    world.wait_until("no lease", |world| !world.has_lease(LEARNER))
}

#[test]
fn clients_with_an_old_manifest_spread_over_learners_and_return_to_the_voters() -> ScriptResult {
    let mut world = start_with_learners(5)?;
    let run_checks = |world: &mut World| {
        let previous_count = count_events(world, Counter::LearnerAnswer);
        for _ in 0..100 {
            world.inject_fault(Fault::RestoreClient(READER))?;
            let nodes = Vec::from_iter(1..=10);
            let call = world.start_call(READER, &nodes, build_restore([(0, 0)]), LEASE_DURATION);
            assert_ne!(world.wait_for_result(call)?, CallResult::Unknown);
        }
        ScriptResult::Ok(count_events(world, Counter::LearnerAnswer) - previous_count)
    };
    let answer_count = run_checks(&mut world)?;
    assert!((35..=65).contains(&answer_count), "learners answered {answer_count} of 100");
    for learner in world.list_learners() {
        world.inject_fault(Fault::Crash(learner, CrashKind::PowerLoss))?;
    }
    assert_eq!(run_checks(&mut world)?, 0);
    Ok(())
}

#[test]
fn a_removed_learner_gets_no_entry_and_no_certificate_from_any_voter() -> ScriptResult {
    let mut world = start_with_learners(2)?;
    world.remove_learner(7, 5)?;
    world.run_for(LEASE_DURATION)?;
    complete_change(&mut world, &[LEARNER], build_revocation())?;
    // It starts with the list that includes it.
    restart_nodes(&mut world, &[7], CrashKind::Kill)?;
    assert_eq!(run_check(&mut world, &[7])?, CallResult::Unknown);
    assert!(get_size(&world, 7) < get_size(&world, LEARNER));
    Ok(())
}

#[test]
fn voters_send_the_log_once_to_a_zone_until_its_relay_fails() -> ScriptResult {
    let count_sent_bytes = |world: &World, nodes: &[u32]| -> u64 {
        nodes.iter().map(|node| world.get_metrics(*node).learners.sent_entry_bytes).sum()
    };
    let mut world = start_with_learners(4)?;
    let previous = [&NODES[..], &[LEARNER]].map(|nodes| count_sent_bytes(&world, nodes));
    complete_change(&mut world, &[9], build_revocation())?;
    world.wait_until_current(&world.list_learners())?;
    let voter_bytes = count_sent_bytes(&world, &NODES) - previous[0];
    assert!(voter_bytes > 0);
    assert_eq!(count_sent_bytes(&world, &[LEARNER]) - previous[1], 3 * voter_bytes);
    world.inject_fault(Fault::Pause(LEARNER))?;
    complete_change(&mut world, &[1], build_grant())?;
    let is_current = |world: &World| get_size(world, 9) == get_size(world, 1);
    assert!(world.run_until(Duration::from_millis(200), is_current)?);
    Ok(())
}

#[test]
fn a_promoted_learner_recovers_and_catches_up_before_it_signs() -> ScriptResult {
    let mut world = start_with_learners(1)?;
    world.inject_fault(Fault::Crash(LEARNER, CrashKind::Kill))?;
    complete_change(&mut world, &[1], build_revocation())?;
    let successor = world.sign_replacement(2);
    world.inherit_checkpoints(successor, LEARNER);
    world.install_manifest(1)?;
    world.wait_until_activated(&[1, 3, 4, 5])?;
    world.partition_network(&[&[1, 3, 4, 5], &[4, 5, successor]])?;
    world.inject_fault(Fault::Start(successor))?;
    world.run_for(CALL_TIMEOUT)?;
    let replica = &world.get_status(successor).unwrap().replicas[0];
    assert!(replica.size > 0 && replica.state == ReplicaState::Waiting, "{replica:?}");
    world.heal_faults()?;
    world.wait_until_activated(&[successor])?;
    assert_eq!(run_check(&mut world, &[successor])?, DENIED);
    Ok(())
}

#[test]
fn a_learner_whose_head_differs_stops_serving() -> ScriptResult {
    let mut world = start_with_learners(1)?;
    assert_eq!(world.get_metrics(1).learners.serving_count, 1);
    world.inject_fault(Fault::CorruptLogRoots(LEARNER))?;
    complete_change(&mut world, &[1], build_revocation())?;
    assert_eq!(run_check(&mut world, &[LEARNER])?, CallResult::Unknown);
    assert_eq!(world.get_metrics(1).learners.serving_count, 0);
    Ok(())
}
