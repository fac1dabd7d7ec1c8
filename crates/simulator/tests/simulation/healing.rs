//! Cells that replace their members by spares. Hosts 1, 6 and 7 share a zone, as do 2, 3, 8 and 9, and
//! 4, 5, 10 and 11. The policy has its default durations.

use std::time::Duration;

use freshledger_protocol::TransitionReason::{CrashLoop, HungDisk, Operator, Silent, Slow, Spread};
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{
    DocumentChange, FormatVersion, Manifest, NodeId, Role, TransitionReason,
};
use freshledger_simulator::workload::{build_check, build_user};
use freshledger_simulator::{
    Call, CallResult, Config, Counter, CrashKind, DiskFault, FIRST_HEALING_SEED, Fault, LinkState,
    Statistics, Violation, World, run_seed,
};
use freshledger_wire::{HealingBlocker, HostState, ReplicaState};
use rayon::prelude::*;

use crate::script::*;

const SECOND: Duration = Duration::from_secs(1);

/// Returns an enrolled cell with the grant, and with `spare_count` ready spares from host 6 on.
fn start_with_spares(spare_count: u32) -> ScriptResult<World> {
    let mut world = start_with_grant(Config { is_chained: true, ..Config::default() })?;
    world.enroll_members()?;
    for _ in 0..spare_count {
        let spare = world.add_spare(Some(0))?;
        world.wait_until("a ready spare", |it| {
            it.find_host_state(spare) == Some(HostState::Ready)
        })?;
    }
    world.run_for(SECOND)?;
    Ok(world)
}

fn crash_nodes(world: &mut World, nodes: &[u32]) -> ScriptResult {
    nodes.iter().try_for_each(|node| world.inject_fault(Fault::Crash(*node, CrashKind::PowerLoss)))
}

/// Lists the retired host and the reason of each link.
fn list_retirements(world: &World) -> Vec<(u32, TransitionReason)> {
    world.list_transitions().iter().map(|it| (it.retired.to_host().0, it.reason)).collect()
}

fn is_healed(world: &World, link_count: usize) -> bool {
    world.list_transitions().len() >= link_count
        && world.count_active_members() == world.list_members().len()
}

/// Checks access ten times a second until the cell is healed, and returns the time. No call may fail.
fn serve_until_healed(world: &mut World, link_count: usize) -> ScriptResult<Duration> {
    for step in 0..3_000 {
        if is_healed(world, link_count) {
            return Ok(SECOND * step / 10);
        }
        let call = world.start_call(READER, &world.list_members(), build_check(0, 0), CALL_TIMEOUT);
        world.run_for(SECOND / 10)?;
        assert_eq!(world.wait_for_result(call)?, ALLOWED, "step {step}");
    }
    panic!("expected {link_count} links; got {:?}", list_retirements(world));
}

fn find_blocker(world: &World, node: u32) -> Option<HealingBlocker> {
    world.get_status(node)?.details.healing.as_ref()?.blocker
}

#[test]
fn a_cell_heals_after_a_lost_zone_a_reboot_the_zones_return_and_another_lost_zone() -> ScriptResult
{
    let mut world = start_with_spares(6)?;
    crash_nodes(&mut world, &[2, 3, 8, 9])?;
    assert!((8 * SECOND..10 * SECOND).contains(&serve_until_healed(&mut world, 2)?));
    assert_eq!(list_retirements(&world), [(2, Silent), (3, Silent)]);
    assert!(!world.get_status(1).unwrap().details.healing.as_ref().unwrap().tolerates_zone_loss);

    restart_nodes(&mut world, &[4], CrashKind::PowerLoss)?;
    serve_until_healed(&mut world, 2)?;

    [2, 3, 8, 9].into_iter().try_for_each(|node| world.inject_fault(Fault::Start(node)))?;
    assert!(serve_until_healed(&mut world, 3)? >= 59 * SECOND);
    assert_eq!(list_retirements(&world)[2].1, Spread);
    world.run_for(SECOND)?;
    assert_eq!(world.get_status(2).unwrap().node, NodeId(1_000_002));

    crash_nodes(&mut world, &[4, 5, 10, 11])?;
    serve_until_healed(&mut world, 5)?;
    assert_eq!(world.list_transitions().len(), 5);
    complete_change(&mut world, &[1], build_revocation())?;
    assert_eq!(run_check(&mut world, &[1])?, DENIED);
    Ok(())
}

#[test]
fn a_zones_loss_heals_in_time_although_a_survivor_runs_only_a_tenth_of_the_time() -> ScriptResult {
    let mut world = start_with_spares(2)?;
    crash_nodes(&mut world, &[2, 3])?;
    for _ in 0..30 {
        world.inject_fault(Fault::Pause(4))?;
        world.run_for(SECOND * 36 / 100)?;
        world.inject_fault(Fault::Resume(4))?;
        world.run_for(SECOND * 4 / 100)?;
    }
    assert_eq!(list_retirements(&world), [(2, Silent), (3, Silent)]);
    Ok(())
}

#[test]
fn a_slow_member_keeps_its_seat_if_the_spare_is_as_slow() -> ScriptResult {
    let mut world = start_with_spares(1)?;
    [1, 6]
        .into_iter()
        .try_for_each(|node| world.inject_fault(Fault::DelaySyncs(node, SECOND / 2)))?;
    for _ in 0..350 {
        world.start_call(WRITER, &[2], build_unrelated_write(), CALL_TIMEOUT);
        world.run_for(SECOND / 5)?;
    }
    let status = world.get_status(2).unwrap().details.healing.clone().unwrap();
    assert_eq!((status.suspects, status.ready_spare_count), (vec![(NodeId(1), Slow)], 1));
    assert_eq!(list_retirements(&world), []);
    Ok(())
}

#[test]
fn a_member_with_a_hung_disk_or_lasting_slowness_is_replaced() -> ScriptResult {
    for (sync_delay, reason, duration_min) in
        [(3_600 * SECOND, HungDisk, 8), (SECOND / 2, Slow, 60)]
    {
        let mut world = start_with_spares(1)?;
        world.inject_fault(Fault::DelaySyncs(1, sync_delay))?;
        let mut elapsed_seconds = 0;
        while !is_healed(&world, 1) {
            for _ in 0..5 {
                world.start_call(WRITER, &[2], build_unrelated_write(), CALL_TIMEOUT);
                world.run_for(SECOND / 5)?;
            }
            elapsed_seconds += 1;
            assert!(elapsed_seconds < duration_min + 10, "{reason}");
        }
        assert!(elapsed_seconds >= duration_min, "{reason} after {elapsed_seconds} s");
        assert_eq!(list_retirements(&world), [(1, reason)]);
    }
    Ok(())
}

#[test]
fn a_member_that_crashes_more_often_than_the_silence_timeout_is_replaced() -> ScriptResult {
    let mut world = start_with_spares(1)?;
    for crash_count in 0..8 {
        assert!(crash_count >= 5 || list_retirements(&world).is_empty(), "after {crash_count}");
        world.inject_fault(Fault::Crash(1, CrashKind::Kill))?;
        world.run_for(3 * SECOND)?;
        world.inject_fault(Fault::Start(1))?;
        world.run_for(SECOND)?;
    }
    serve_until_healed(&mut world, 1)?;
    assert_eq!(list_retirements(&world), [(1, CrashLoop)]);
    Ok(())
}

#[test]
fn a_stopping_member_waits_until_two_peers_know_and_is_then_not_replaced() -> ScriptResult {
    let mut world = start_with_spares(1)?;
    set_links(&mut world, &[1], &[3, 4, 5], LinkState::Cut)?;
    world.inject_fault(Fault::BeginShutdown(1))?;
    world.run_for(SECOND / 2)?;
    assert!(!world.is_shutdown_acknowledged(1));
    set_links(&mut world, &[1], &[3], LinkState::Open)?;
    world.wait_until("an acknowledged shutdown", |it| it.is_shutdown_acknowledged(1))?;
    world.inject_fault(Fault::Crash(1, CrashKind::Kill))?;
    world.run_for(30 * SECOND)?;
    assert_eq!(list_retirements(&world), []);
    Ok(())
}

#[test]
fn pauses_a_flapping_link_a_total_partition_and_a_rolling_restart_replace_nobody() -> ScriptResult {
    let mut world = start_with_spares(2)?;
    for _ in 0..3 {
        world.inject_fault(Fault::Pause(1))?;
        set_links(&mut world, &[5], &NODES, LinkState::Cut)?;
        world.run_for(7 * SECOND)?;
        world.heal_faults()?;
        world.run_for(SECOND / 2)?;
    }
    world.partition_network(&[])?;
    world.run_for(20 * SECOND)?;
    world.partition_network(&[&[1, 2, 3, 6, 7]])?;
    world.run_for(5 * SECOND)?;
    world.heal_faults()?;
    for node in [1, 4] {
        world.wait_until_active(&NODES)?;
        world.inject_fault(Fault::BeginShutdown(node))?;
        world.run_for(SECOND / 10)?;
        world.inject_fault(Fault::Crash(node, CrashKind::Kill))?;
        world.run_for(30 * SECOND)?;
        world.inject_fault(Fault::Start(node))?;
    }
    serve_until_healed(&mut world, 0)?;
    assert_eq!(list_retirements(&world), []);
    Ok(())
}

#[test]
fn a_spare_whose_log_has_diverged_is_not_ready_and_does_not_vote_even_if_it_is_admitted()
-> ScriptResult {
    let mut world = start_with_spares(1)?;
    world.inject_fault(Fault::CorruptLogRoots(6))?;
    complete_change(&mut world, &[1], build_revocation())?;
    crash_nodes(&mut world, &[5])?;
    world.run_for(20 * SECOND)?;
    assert_eq!(world.find_host_state(6), Some(HostState::Copying));
    assert_eq!(find_blocker(&world, 1), Some(HealingBlocker::NoSpare));

    let replacement = world.build_replacement(5, 6);
    world.submit_change(1, &replacement).unwrap();
    world.run_for(20 * SECOND)?;
    assert_eq!(list_retirements(&world), [(5, Operator)]);
    assert_eq!(world.find_host_state(6), Some(HostState::Copying));
    assert_eq!(run_check(&mut world, &[1])?, DENIED);
    Ok(())
}

#[test]
fn repeated_outages_use_up_the_tokens_and_no_more() -> ScriptResult {
    let mut world = start_with_spares(1)?;
    for _ in 0..10 {
        let node = world.list_members()[0];
        crash_nodes(&mut world, &[node])?;
        world.run_for(10 * SECOND)?;
        let is_blocked = find_blocker(&world, 2) == Some(HealingBlocker::NoToken);
        assert_eq!(is_blocked, world.list_members()[0] == node);
        world.inject_fault(Fault::Start(node))?;
        world.run_for(3 * SECOND)?;
    }
    assert_eq!((world.list_transitions().len(), world.count_active_members()), (8, 5));
    Ok(())
}

#[test]
fn a_successor_that_dies_before_it_signs_is_retired_before_the_next_member() -> ScriptResult {
    let mut world = start_with_spares(3)?;
    crash_nodes(&mut world, &[2, 3])?;
    world.wait_until("a link", |world| world.list_transitions().len() == 1)?;
    let successor = world.list_transitions()[0].get_successor().id.0;
    crash_nodes(&mut world, &[successor])?;
    assert!(serve_until_healed(&mut world, 3)? >= 29 * SECOND);
    assert_eq!(list_retirements(&world), [(2, Silent), (successor, Silent), (3, Silent)]);
    Ok(())
}

/// The steps are the decision, its signatures, the two leaves, and the promotion.
#[test]
fn a_replacement_completes_after_any_fault_at_any_step() {
    let faults: [fn(&mut World) -> ScriptResult; 7] = [
        |world| restart_nodes(world, &[1], CrashKind::PowerLoss),
        |world| restart_nodes(world, &[6], CrashKind::Kill),
        |world| restart_nodes(world, &[1, 2, 3, 4, 5, 6], CrashKind::Kill),
        |world| restart_nodes(world, &[1, 2, 3, 4, 5, 6], CrashKind::PowerLoss),
        |world| restart_damaged(world, 1, DiskFault::RollBack),
        |world| restart_damaged(world, 6, DiskFault::Wipe),
        |world| world.partition_network(&[&[1, 5], &[2, 3, 4, 6]]),
    ];
    let run_case = |fault_index: usize, delay: Duration| -> ScriptResult {
        let mut world = start_with_spares(1)?;
        complete_change(&mut world, &[1], build_revocation())?;
        let change = world.build_replacement(5, 6);
        assert_eq!(world.submit_change(1, &change), Ok(false));
        world.run_for(delay)?;
        faults[fault_index](&mut world)?;
        world.run_for(SECOND)?;
        world.heal_faults()?;
        assert!(world.commit_change(0, &change, 5 * SECOND)?);
        world.wait_until("five active members", |world| is_healed(world, 1))?;
        world.wait_until("a spare", |it| it.find_host_state(5) == Some(HostState::Ready))?;
        assert_eq!(list_retirements(&world), [(5, Operator)]);
        assert_eq!(run_check(&mut world, &[5])?, DENIED);
        Ok(())
    };
    let delays_ms = (0..20).chain((25..700).step_by(45));
    let cases = Vec::from_iter(delays_ms.flat_map(|ms| (0..faults.len()).map(move |it| (it, ms))));
    cases.into_par_iter().for_each(|(index, delay_ms)| {
        let result = run_case(index, Duration::from_millis(delay_ms));
        assert_eq!(result, Ok(()), "fault {index} after {delay_ms} ms");
    });
}

#[test]
fn requests_wait_for_the_new_epoch_instead_of_being_refused() -> ScriptResult {
    let mut world = start_with_spares(1)?;
    [READER, WRITER].into_iter().try_for_each(|client| connect_client(&mut world, client, &[2]))?;
    NODES.iter().try_for_each(|it| world.inject_fault(Fault::DelayApplies(*it, SECOND / 50)))?;
    assert_eq!(world.submit_change(1, &world.build_replacement(5, 6)), Ok(false));
    world.wait_until("an inactive replica", |world| {
        world.get_status(2).unwrap().replicas[0].state != ReplicaState::Active
    })?;
    let refusal_count = world.collect_statistics().get_count(Counter::Refusal);
    let check = start_check(&mut world, &[2]);
    complete_change(
        &mut world,
        &[2],
        build_write(DocumentChange::Grant(build_user(1), Role::Viewer)),
    )?;
    assert_eq!(world.wait_for_result(check)?, ALLOWED);
    assert_eq!(world.collect_statistics().get_count(Counter::Refusal), refusal_count);
    Ok(())
}

#[test]
fn a_client_and_a_member_that_missed_a_hundred_replacements_follow_the_chain() -> ScriptResult {
    let mut world = start_with_spares(2)?;
    crash_nodes(&mut world, &[1])?;
    for link_count in 1..=100 {
        let is_ready = |world: &World, host| world.find_host_state(host) == Some(HostState::Ready);
        world.wait_until("a ready spare", |world| (2..=7).any(|host| is_ready(world, host)))?;
        let spare = (2..=7).find(|host| is_ready(&world, *host)).unwrap();
        let retired = world.list_members()[(link_count - 1) % 5];
        assert!(world.commit_change(0, &world.build_replacement(retired, spare), 5 * SECOND)?);
        world.wait_until("five active members", |world| is_healed(world, link_count))?;
    }
    complete_change(&mut world, &[2], build_revocation())?;
    assert_eq!(run_check(&mut world, &[1, 2, 3, 4, 5, 6, 7])?, DENIED);
    world.inject_fault(Fault::Start(1))?;
    world.wait_until("a spare", |world| world.find_host_state(1) == Some(HostState::Ready))
}

#[test]
fn a_client_with_an_old_manifest_follows_the_links_in_its_first_request() -> ScriptResult {
    for coordinator in [3, 4, 5] {
        let mut world = start_with_spares(2)?;
        for (retired, spare) in [(1, 6), (2, 7)] {
            assert!(world.commit_change(
                0,
                &world.build_replacement(retired, spare),
                5 * SECOND
            )?);
            world.wait_until("five active members", |world| is_healed(world, retired as usize))?;
        }
        world.run_for(SECOND)?;
        assert_eq!(run_check(&mut world, &[coordinator])?, ALLOWED);
        assert_eq!(world.get_client_statistics(READER).request_count, 1, "node {coordinator}");
    }
    Ok(())
}

#[test]
fn a_new_generation_recovers_a_healed_cell_that_has_lost_three_disks() -> ScriptResult {
    let mut world = start_with_spares(2)?;
    crash_nodes(&mut world, &[5])?;
    serve_until_healed(&mut world, 1)?;
    complete_change(&mut world, &[1], build_revocation())?;
    let members = world.list_members();
    world.wait_until_current(&members)?;
    world.lose_disks(&members[..3])?;
    world.run_for(40 * SECOND)?;
    assert_eq!(run_check(&mut world, &members)?, CallResult::Unknown);
    assert_eq!(list_retirements(&world), [(5, Silent)]);
    let members = world.recover_cell(0)?;
    world.wait_until("five active members", |world| is_healed(world, 0))?;
    crash_nodes(&mut world, &members[..1])?;
    world.wait_until("five active members", |world| is_healed(world, 1))?;
    assert_eq!(run_check(&mut world, &members)?, DENIED);
    Ok(())
}

#[test]
fn a_fenced_cell_replaces_no_member() -> ScriptResult {
    let mut other_world = start_with_spares(2)?;
    complete_change(&mut other_world, &[1], build_revocation())?;
    let mut world = start_with_spares(2)?;
    world.report_lost_history(&[4, 5], &other_world.collect_evidence(WRITER));
    world.run_for(SECOND)?;
    crash_nodes(&mut world, &[4, 5])?;
    assert_eq!(
        world.submit_change(1, &world.build_replacement(5, 6)),
        Err(Refusal::for_fenced_shard())
    );
    world.run_for(20 * SECOND)?;
    assert_eq!(find_blocker(&world, 1), Some(HealingBlocker::TooFewActiveMembers));
    assert_eq!(list_retirements(&world), []);
    assert_eq!(run_check(&mut world, &NODES)?, CallResult::Unknown);
    Ok(())
}

#[test]
fn a_decision_waits_while_the_cell_needs_the_member_that_it_retires() -> ScriptResult {
    let mut world = start_with_spares(1)?;
    NODES.iter().try_for_each(|node| world.inject_fault(Fault::DelayApplies(*node, SECOND)))?;
    assert_eq!(world.submit_change(1, &world.build_replacement(5, 6)), Ok(false));
    world.run_for(SECOND / 10)?;
    NODES.iter().try_for_each(|it| world.inject_fault(Fault::DelayApplies(*it, Duration::ZERO)))?;
    crash_nodes(&mut world, &[2, 3])?;
    world.run_for(3 * SECOND)?;
    assert_eq!(world.find_roster(0).unwrap().decisions.len(), 1);
    assert_eq!((run_check(&mut world, &[1])?, list_retirements(&world)), (ALLOWED, vec![]));
    world.inject_fault(Fault::Start(2))?;
    world.wait_until("a link", |world| list_retirements(world) == [(5, Operator)])
}

#[test]
pub(crate) fn two_retired_voters_beside_an_old_disk_certify_nothing() -> ScriptResult {
    let mut world = start_with_spares(2)?;
    world.inject_fault(Fault::BackUpClient(READER))?;
    world.inject_fault(Fault::BackUpDisk(3))?;
    world.partition_network(&[&[1, 2, 3, 6, 7], &[4, 5]])?;
    world.wait_until("five active members", |world| is_healed(world, 2))?;
    complete_change(&mut world, &[1], build_revocation())?;
    world.partition_network(&[&[1, 2, 6, 7], &[3, 4, 5]])?;
    world.inject_fault(Fault::Crash(3, CrashKind::PowerLoss))?;
    restart_damaged(&mut world, 3, DiskFault::RollBack)?;
    // The client reaches the successors of these nodes too.
    crash_nodes(&mut world, &[6, 7])?;
    world.run_for(3 * SECOND)?;
    assert_eq!(run_check(&mut world, &[3, 4, 5])?, CallResult::Unknown);
    assert_eq!(world.get_status(3).unwrap().replicas[0].state, ReplicaState::Waiting);
    world.heal_faults()?;
    world.wait_until("five active members", |world| is_healed(world, 2))?;
    assert_eq!(run_check(&mut world, &[3, 4, 5])?, DENIED);
    Ok(())
}

#[test]
fn two_cells_that_promote_one_spare_both_heal() -> ScriptResult {
    let mut world =
        World::new(Config { is_chained: true, shard_count: 2, ..Config::default() }, 0)?;
    world.add_held_cell()?;
    world.enroll_members()?;
    let spare = world.add_spare(None)?;
    world.inject_fault(Fault::BackUpDisk(spare))?;
    crash_nodes(&mut world, &[1])?;
    world.wait_until("five active members in cell 0", |world| is_healed(world, 1))?;
    crash_nodes(&mut world, &[6])?;
    world.run_for(7 * SECOND)?;
    // The rollback erases the claim, and cell 0 does not reach the host to claim it again.
    restart_damaged(&mut world, spare, DiskFault::RollBack)?;
    set_links(&mut world, &NODES, &[spare], LinkState::Cut)?;
    world.wait_until("a link of cell 1", |world| world.list_transitions().len() == 2)?;
    assert!(world.get_manifest().cells.iter().all(|it| it.find_member(NodeId(spare)).is_some()));
    world.heal_faults()?;
    world.wait_until("five active members in each cell", |world| is_healed(world, 3))?;
    assert_eq!(list_retirements(&world), [(1, Silent), (spare, Silent), (6, Silent)]);
    assert_eq!(world.get_manifest().validate(), Ok(()));
    complete_change(&mut world, &[2], build_grant())
}

#[test]
fn a_member_whose_disk_has_lost_its_claim_is_claimed_again() -> ScriptResult {
    let mut world = start_with_spares(0)?;
    let spare = world.add_spare(None)?;
    crash_nodes(&mut world, &[5])?;
    serve_until_healed(&mut world, 1)?;
    restart_damaged(&mut world, spare, DiskFault::RollBack)?;
    assert_eq!(world.find_host_state(spare), Some(HostState::Empty));
    serve_until_healed(&mut world, 1)?;
    assert_eq!(list_retirements(&world), [(5, Silent)]);
    Ok(())
}

/// Two members propose different replacements, and no replica applies either for a while.
#[test]
pub(crate) fn of_two_competing_decisions_only_the_first_is_signed() -> ScriptResult {
    let mut world = start_with_spares(2)?;
    NODES.iter().try_for_each(|it| world.inject_fault(Fault::DelayApplies(*it, SECOND / 10)))?;
    for (retired, spare) in [(5, 6), (4, 7)] {
        assert_eq!(world.submit_change(1, &world.build_replacement(retired, spare)), Ok(false));
    }
    world.wait_until("five active members", |world| is_healed(world, 1))?;
    assert_eq!(list_retirements(&world), [(5, Operator)]);
    Ok(())
}

#[test]
pub(crate) fn a_decision_that_follows_a_hold_in_the_log_has_no_effect() -> ScriptResult {
    let mut world = start_with_spares(1)?;
    let manifest = Manifest { version: 2, ..world.get_manifest().clone() };
    let (hold, replacement) = (world.build_hold(manifest.clone()), world.build_replacement(5, 6));
    assert_eq!([&hold, &replacement].map(|it| world.submit_change(1, it)), [Ok(false), Ok(false)]);
    crash_nodes(&mut world, &[4])?;
    world.run_for(12 * SECOND)?;
    world.check_held_epochs(&manifest)?;
    assert!(matches!(world.submit_change(1, &replacement), Err(Refusal::Invalid(_))));
    assert_eq!(find_blocker(&world, 1), Some(HealingBlocker::Hold));
    assert!(world.release_cells(2, SECOND)?);
    assert!(serve_until_healed(&mut world, 1)? < 2 * SECOND);
    Ok(())
}

#[test]
fn a_hold_that_follows_a_decision_in_the_log_has_no_effect() -> ScriptResult {
    let mut world = start_with_spares(1)?;
    let hold = world.build_hold(Manifest { version: 2, ..world.get_manifest().clone() });
    let changes = [&world.build_replacement(5, 6), &hold];
    assert_eq!(changes.map(|it| world.submit_change(1, it)), [Ok(false), Ok(false)]);
    serve_until_healed(&mut world, 1)?;
    assert!(matches!(world.submit_change(1, &hold), Err(Refusal::Invalid(_))));
    assert!(!world.find_roster(0).unwrap().is_held);
    Ok(())
}

#[test]
fn an_upgraded_cell_heals_and_a_member_that_missed_the_upgrade_catches_up() -> ScriptResult {
    let mut world =
        start_with_grant(Config { format_version: FormatVersion::V3, ..Config::default() })?;
    let successor = world.sign_replacement(5);
    world.install_manifest(1)?;
    world.inject_fault(Fault::Start(successor))?;
    world.wait_until_activated(&[1, 2, 3, 4, successor])?;
    world.sign_chained_manifest();
    world.install_manifest(1)?;
    assert_eq!(world.get_status(1).unwrap().manifest_version, 2);
    world.complete_call(WRITER, &[1], Call::ActivateFormat)?;
    crash_nodes(&mut world, &[4, 5])?;
    world.install_manifest(1)?;
    world.add_spare(Some(0))?;
    world.add_spare(None)?;
    serve_until_healed(&mut world, 1)?;
    complete_change(&mut world, &[1], build_revocation())?;
    world.inject_fault(Fault::Start(4))?;
    crash_nodes(&mut world, &[successor])?;
    world.wait_until("five active members", |world| is_healed(world, 2))?;
    assert_eq!(world.get_status(4).unwrap().manifest_version, 3);
    assert_eq!(run_check(&mut world, &NODES)?, DENIED);
    Ok(())
}

#[test]
fn random_runs_keep_every_property_and_regain_five_voters() {
    use Counter::*;
    let seeds = FIRST_HEALING_SEED..FIRST_HEALING_SEED + 30;
    let results: Vec<(_, Result<_, Violation>)> =
        seeds.into_par_iter().map(|seed| (seed, run_seed(seed, false))).collect();
    let mut total = Statistics::default();
    for (seed, result) in results {
        total.merge_counts(&result.unwrap_or_else(|violation| panic!("seed {seed}: {violation}")));
    }
    for counter in
        [SilentMemberLink, HungDiskLink, OperatorLink, Claim, DeletedIdentity, CommittedHold]
    {
        assert!(total.get_count(counter) > 0, "no {counter:?}:\n{total}");
    }
}
