//! Races in which three replicas could truthfully sign a head that is stale.

use std::time::Duration;

use freshledger_protocol::{DocumentChange, GroupChange, Role};
use freshledger_simulator::workload::{
    build_check, build_document_write, build_group, build_group_write, build_user,
};
use freshledger_simulator::{
    Call, CallResult, Config, Counter, CrashKind, Fault, LinkState, World,
};

use crate::script::*;

#[test]
pub(crate) fn a_commit_that_only_the_leader_knows_is_not_acknowledged() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    // The followers store the revocation, and never hear that it is committed.
    set_links(&mut world, &NODES, &[1], LinkState::Held)?;
    let revocation = world.start_call(WRITER, &[1], build_revocation(), CALL_TIMEOUT);
    world.run_for(Duration::from_millis(10))?;
    set_links(&mut world, &[1], &NODES, LinkState::Cut)?;
    set_links(&mut world, &NODES, &[1], LinkState::Open)?;
    world.wait_until("the leader's apply", |world| get_size(world, 1) == 2)?;
    // They certify the grant, which is fresh only because the revocation is still pending.
    assert_eq!(run_check(&mut world, &[3])?, ALLOWED);
    assert_eq!(world.get_result(revocation), None);
    world.heal_faults()?;
    assert_ne!(world.wait_for_result(revocation)?, CallResult::Unknown);
    assert_denied_after_healing(&mut world)
}

#[test]
pub(crate) fn one_floor_overrides_two_lagging_replicas() -> ScriptResult {
    let mut world = start_with_revocation_on_majority()?;
    world.partition_network(&[&[3, 4, 5]])?;
    assert_eq!(run_check(&mut world, &[4])?, DENIED);
    Ok(())
}

#[test]
fn a_write_during_a_zone_outage_raises_the_floor_for_a_coordinator_of_that_zone() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    world.partition_network(&[&[1, 2, 3]])?;
    // Node 1 notices that two peers are down.
    world.run_for(Duration::from_millis(500))?;
    complete_change(&mut world, &[1], build_revocation())?;
    world.partition_network(&[&[3, 4, 5]])?;
    assert_eq!(run_check(&mut world, &[4])?, DENIED);
    Ok(())
}

#[test]
pub(crate) fn a_restarted_signer_does_not_sign_below_its_earlier_signature() -> ScriptResult {
    let mut world = start_with_revocation_on_majority()?;
    // The WAL of node 3 holds the revocation, but not the fact that it is committed.
    world.partition_network(&[&[3, 4, 5]])?;
    restart_nodes(&mut world, &[3], CrashKind::Kill)?;
    assert_eq!(run_check(&mut world, &[4])?, DENIED);
    Ok(())
}

#[test]
pub(crate) fn a_round_first_seen_before_read_index_catch_up_gets_its_floor_after_it() -> ScriptResult
{
    let mut world = start_with_revocation_on_majority()?;
    world.partition_network(&[&[3, 4, 5]])?;
    restart_nodes(&mut world, &[3], CrashKind::Kill)?;
    let check = start_check(&mut world, &[4]);
    world.run_for(Duration::from_millis(10))?;
    // Node 3 becomes active, and then gets the same proposal again.
    world.partition_network(&[&[1, 2, 3], &[3, 4, 5]])?;
    world.wait_until_active(&[3])?;
    assert_eq!(world.wait_for_result(check)?, CallResult::Unknown);
    assert_denied_after_healing(&mut world)
}

/// Returns a world in which node 3 signed the revocation on a second host, and its first process
/// has just resumed. Node 4 knows neither of the revocation nor of the second host's incarnation.
fn resume_superseded_process() -> ScriptResult<World> {
    let mut world = start_with_grant(Config::default())?;
    world.partition_network(&[&[1, 2, 3, 5]])?;
    world.inject_fault(Fault::SwitchHost(3))?;
    world.wait_until_active(&[3])?;
    world.partition_network(&[&[1, 2, 3]])?;
    complete_change(&mut world, &[1], build_revocation())?;
    world.partition_network(&[&[1, 2]])?;
    world.run_for(Duration::from_millis(10))?;
    world.inject_fault(Fault::SwitchHost(3))?;
    assert_eq!(world.collect_statistics().get_count(Counter::HostSwitch), 2);
    Ok(world)
}

#[test]
fn a_process_that_repeats_log_recovery_forgets_its_floors() -> ScriptResult {
    let mut world = resume_superseded_process()?;
    world.partition_network(&[&[1, 2, 3], &[3, 4, 5]])?;
    world.wait_until("the apply of node 3", |world| get_size(world, 3) == 2)?;
    world.wait_until_active(&[3])?;
    assert_eq!(run_check(&mut world, &[4])?, CallResult::Unknown);
    assert_denied_after_healing(&mut world)
}

#[test]
fn a_coordinator_discards_the_signature_of_a_superseded_process() -> ScriptResult {
    let mut world = resume_superseded_process()?;
    world.partition_network(&[&[3, 4]])?;
    let check = start_check(&mut world, &[4]);
    world.run_for(Duration::from_millis(20))?;
    world.partition_network(&[&[4, 5]])?;
    assert_eq!(world.wait_for_result(check)?, CallResult::Unknown);
    assert_denied_after_healing(&mut world)
}

#[test]
fn a_nonce_does_not_join_a_round_that_was_signed_before_it_arrived() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    set_links(&mut world, &NODES, &[5], LinkState::Held)?;
    let earlier_check = world.start_call(2, &[5], build_check(0, 0), CALL_TIMEOUT);
    world.run_for(Duration::from_millis(10))?;
    complete_change(&mut world, &[1], build_revocation())?;
    let later_check = start_check(&mut world, &[5]);
    world.run_for(Duration::from_millis(10))?;
    set_links(&mut world, &NODES, &[5], LinkState::Open)?;
    assert_eq!(world.wait_for_result(earlier_check)?, ALLOWED);
    assert_eq!(world.wait_for_result(later_check)?, DENIED);
    Ok(())
}

#[test]
fn a_write_that_a_read_has_shown_stays_visible_without_an_acknowledgement() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    connect_client(&mut world, WRITER, &[5])?;
    // Node 5 forwards the revocation to the leader, and never learns its outcome.
    world.partition_network(&[&[1, 2, 3]])?;
    set_links(&mut world, &[5], &[1], LinkState::Open)?;
    let revocation = world.start_call(WRITER, &[5], build_revocation(), CALL_TIMEOUT);
    world.wait_until("the leader's apply", |world| get_size(world, 1) == 2)?;
    assert_eq!(world.complete_call(2, &[2], build_check(0, 0))?, DENIED);
    assert_eq!(world.get_result(revocation), None);
    world.partition_network(&[&[3, 4, 5]])?;
    assert_eq!(run_check(&mut world, &[4])?, DENIED);
    Ok(())
}

#[test]
fn commit_hints_keep_reads_available_without_a_leader() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    // All followers store the revocation, and only node 2 hears that it is committed.
    set_links(&mut world, &NODES, &[1], LinkState::Held)?;
    world.start_call(WRITER, &[1], build_revocation(), CALL_TIMEOUT);
    world.run_for(Duration::from_millis(10))?;
    set_links(&mut world, &[1], &[3, 4, 5], LinkState::Cut)?;
    set_links(&mut world, &NODES, &[1], LinkState::Open)?;
    world.wait_until("the apply of node 2", |world| get_size(world, 2) == 2)?;
    world.partition_network(&[&[2, 3, 4]])?;
    assert_eq!(world.complete_call(READER, &[3], build_check(0, 0))?, DENIED);
    assert_eq!(get_leader(&world, 3), Some(1), "the read must not wait for an election");
    Ok(())
}

#[test]
fn a_check_does_not_combine_a_group_grant_with_a_later_membership() -> ScriptResult {
    let shard_count = 2;
    let document_shard = build_document_write(0, DocumentChange::Trash).compute_shard(shard_count);
    let build_join = |group| build_group_write(group, GroupChange::Add(build_user(1)));
    let group =
        (0..64).find(|group| build_join(*group).compute_shard(shard_count) != document_shard);
    let group = group.expect("some group is on the other shard");
    let mut world = start_with_grant(Config { shard_count, ..Config::default() })?;
    let grant = DocumentChange::Grant(build_group(group), Role::Viewer);
    complete_change(&mut world, &[1], build_write(grant))?;
    world.wait_until_current(&NODES)?;
    // The document is read before the group loses it, and the group after user 1 joins it.
    set_links(&mut world, &NODES, &[5], LinkState::Held)?;
    let check = world.start_call(READER, &[5], build_check(0, 1), CALL_TIMEOUT);
    world.run_for(Duration::from_millis(10))?;
    complete_change(&mut world, &[1], build_write(DocumentChange::Revoke(build_group(group))))?;
    complete_change(&mut world, &[1], Call::Write(vec![build_join(group)]))?;
    set_links(&mut world, &NODES, &[5], LinkState::Open)?;
    assert_eq!(world.wait_for_result(check)?, DENIED);
    Ok(())
}
