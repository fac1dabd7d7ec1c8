//! Moves of shards: the model, scripts and random runs. Nodes 6 to 10 are the second cell.

use std::time::Duration;

use freshledger_protocol::{DocumentChange, Outcome, Principal, Role, ShardId, WriteBody};
use freshledger_simulator::model::FRESHNESS;
use freshledger_simulator::move_model::{CONTINUITY, DURABILITY, FENCING, MoveModel, MoveRule};
use freshledger_simulator::workload::{build_check, build_document_write, build_user};
use freshledger_simulator::{
    Call, CallResult, Config, Counter, CrashKind, DiskFault, FIRST_MOVE_SEED, Fault, LinkState,
    Property, Statistics, Violation, World, run_seed,
};
use freshledger_wire::ReplicaState;

use crate::script::*;

pub(crate) const NEW_NODES: [u32; 5] = [6, 7, 8, 9, 10];
const SHARD_COUNT: u8 = 6;
/// It moves to the second cell, and from there to the third.
pub(crate) const MOVED_SHARD: ShardId = ShardId(SHARD_COUNT - 1);
pub(crate) const SECOND: Duration = Duration::from_secs(1);

fn find_moved_document() -> u32 {
    find_document(MOVED_SHARD)
}

fn find_document(shard: ShardId) -> u32 {
    let build_body =
        |document| build_document_write(document, DocumentChange::Revoke(Principal::Anyone));
    (0..u32::MAX).find(|it| build_body(*it).compute_shard(SHARD_COUNT) == shard).unwrap()
}

fn build_bodies(change: DocumentChange) -> Vec<WriteBody> {
    vec![build_document_write(find_moved_document(), change)]
}

pub(crate) fn revoke_access(world: &mut World, coordinators: &[u32]) -> ScriptResult {
    complete_change(
        world,
        coordinators,
        Call::Write(build_bodies(DocumentChange::Revoke(build_user(0)))),
    )
}

/// Checks access from a client that holds the first manifest and no head.
fn run_old_client_check(world: &mut World, coordinators: &[u32]) -> ScriptResult<CallResult> {
    world.inject_fault(Fault::RestoreClient(READER))?;
    let call =
        world.start_call(READER, coordinators, build_check(find_moved_document(), 0), CALL_TIMEOUT);
    world.wait_for_result(call)
}

/// Fails with `property` unless the old client's check gives `expected`.
pub(crate) fn check_result(
    world: &mut World,
    expected: CallResult,
    property: Property,
) -> ScriptResult {
    let result = run_old_client_check(world, &NODES)?;
    let detail = format!("a check gave {result:?}; expected {expected:?}");
    if result == expected { Ok(()) } else { Err(Violation { property, detail }) }
}

/// Returns one cell that holds the grant. Its disks' backups are from that moment.
fn start_one_cell() -> ScriptResult<World> {
    start_configured_cell(Config::default())
}

fn start_configured_cell(config: Config) -> ScriptResult<World> {
    let mut world = World::new(Config { shard_count: SHARD_COUNT, ..config }, 0)?;
    world.run_for(3 * SECOND)?;
    let grant = build_bodies(DocumentChange::Grant(build_user(0), Role::Editor));
    complete_change(&mut world, &NODES, Call::Write(grant))?;
    world.run_for(SECOND)?;
    NODES.iter().try_for_each(|node| world.inject_fault(Fault::BackUpDisk(*node)))?;
    Ok(world)
}

/// Starts a new cell, and returns its nodes once they follow their sources.
fn copy_shards(world: &mut World) -> ScriptResult<Vec<u32>> {
    let nodes = world.begin_move()?;
    world.list_members().into_iter().try_for_each(|node| world.install_manifest(node))?;
    world.wait_for_replicas(&nodes, "copied shards", |it| it.state == ReplicaState::CatchingUp)?;
    Ok(nodes)
}

pub(crate) fn start_with_copy() -> ScriptResult<World> {
    let mut world = start_one_cell()?;
    copy_shards(&mut world).map(|_| world)
}

pub(crate) fn hand_over_through(world: &mut World, node: u32) -> ScriptResult {
    world.sign_handover();
    world.install_manifest(node)?;
    world.run_for(SECOND)
}

fn count_events(world: &World, counter: Counter) -> u64 {
    world.collect_statistics().get_count(counter)
}

#[test]
fn the_model_keeps_its_properties_only_with_every_rule() {
    for fenced_count in [0, 3] {
        let report = MoveModel { fenced_count, broken_rule: None }.check_exhaustively(2);
        assert!(report.counterexample.is_none() && report.is_goal_reachable, "{report:?}");
    }
    for (rule, expected) in [
        (MoveRule::StopAtSeal, CONTINUITY),
        (MoveRule::StopSigning, FRESHNESS),
        (MoveRule::AwaitCatchUp, FRESHNESS),
        (MoveRule::StateAfterRecovery, FRESHNESS),
        (MoveRule::WithholdWhenFenced, FENCING),
        (MoveRule::CampaignAfterSeal, CONTINUITY),
        (MoveRule::CollectStatements, FRESHNESS),
        (MoveRule::AwaitActivation, FRESHNESS),
        (MoveRule::PersistCopy, DURABILITY),
        (MoveRule::DeleteAfterActivation, DURABILITY),
    ] {
        let fenced_count = if expected == FENCING { 3 } else { 0 };
        let report = MoveModel { fenced_count, broken_rule: Some(rule) }.check_exhaustively(1);
        assert_eq!(report.violated_property, Some(expected), "{rule:?}");
    }
}

#[test]
fn random_runs_with_moves_keep_every_promise() {
    let mut total = Statistics::default();
    for seed in FIRST_MOVE_SEED..FIRST_MOVE_SEED + 12 {
        let result = run_seed(seed, false);
        total.merge_counts(&result.unwrap_or_else(|violation| panic!("seed {seed}: {violation}")));
    }
    assert!(total.get_count(Counter::MoveCompletedUnderFaults) >= 3, "{total}");
}

#[test]
fn no_call_takes_100_ms_while_a_cluster_grows_to_three_cells() -> ScriptResult {
    let mut world = start_one_cell()?;
    for _ in 0..2 {
        let (nodes, mut calls) = (copy_shards(&mut world)?, Vec::new());
        for step in 0..40 {
            if step == 10 {
                world.sign_handover();
                world.install_manifest(nodes[0])?;
            }
            let write = Call::Write(build_bodies(DocumentChange::Revoke(build_user(1))));
            for (client, call) in [(WRITER, write), (READER, build_check(find_moved_document(), 0))]
            {
                calls.push(world.start_call(client, &world.list_members(), call, SECOND / 10));
            }
            world.run_for(Duration::from_millis(2))?;
        }
        for call in calls {
            assert_ne!(world.wait_for_result(call)?, CallResult::Unknown);
        }
        world.complete_move()?;
    }
    revoke_access(&mut world, &NODES)?;
    check_result(&mut world, DENIED, Property::Progress)
}

#[test]
fn two_old_disks_and_two_uninformed_nodes_do_not_certify_a_moved_shard() -> ScriptResult {
    for is_complete in [false, true] {
        let mut world = start_with_copy()?;
        world.partition_network(&[&[1, 2, 3, 6, 7, 8]])?;
        hand_over_through(&mut world, 6)?;
        revoke_access(&mut world, &[1, 6])?;
        if is_complete {
            assert!(world.offer_completion(6)?);
            world.run_for(SECOND)?;
        }
        world.partition_network(&[&[1, 2, 4, 5]])?;
        [1, 2]
            .into_iter()
            .try_for_each(|it| world.inject_fault(Fault::Crash(it, CrashKind::PowerLoss)))?;
        world.run_for(SECOND)?;
        [1, 2]
            .into_iter()
            .try_for_each(|it| restart_damaged(&mut world, it, DiskFault::RollBack))?;
        assert_eq!(run_old_client_check(&mut world, &[1, 2, 4, 5])?, CallResult::Unknown);
        assert_eq!(world.get_status(1).unwrap().manifest_version, 2);
        world.heal_faults()?;
        world.wait_until_activated(&world.list_members())?;
        check_result(&mut world, DENIED, Property::Progress)?;
    }
    Ok(())
}

#[test]
fn copied_entries_survive_a_reboot_and_two_lost_disks_after_the_source_deleted_them() -> ScriptResult
{
    let mut world = start_with_copy()?;
    revoke_access(&mut world, &NODES)?;
    world.complete_move()?;
    world.run_for(SECOND)?;
    restart_nodes(&mut world, &NEW_NODES, CrashKind::PowerLoss)?;
    restart_damaged(&mut world, 6, DiskFault::Wipe)?;
    restart_damaged(&mut world, 7, DiskFault::RollBack)?;
    world.wait_until_activated(&NEW_NODES)?;
    check_result(&mut world, DENIED, Property::Durability)
}

/// Completes a move while nodes 9 and 10 lack the revocation, and also the seal unless `have_seal`.
fn complete_move_with_three_members(have_seal: bool) -> ScriptResult<World> {
    let mut world = start_with_copy()?;
    if have_seal {
        hand_over_through(&mut world, 6)?;
    }
    world.partition_network(&[&[1, 2, 3, 4, 5, 6, 7, 8]])?;
    revoke_access(&mut world, &[1, 6])?;
    if !have_seal {
        hand_over_through(&mut world, 6)?;
    }
    assert!(world.offer_completion(6)?);
    world.run_for(SECOND)?;
    assert!(NODES.iter().all(|it| world.get_status(*it).unwrap().manifest_version == 4));
    Ok(world)
}

/// Without a backup, a rollback restores the formatted disk, like a second copy of a node directory.
#[test]
fn a_move_that_three_members_completed_survives_the_loss_of_two_of_their_disks() -> ScriptResult {
    let faults = [DiskFault::Wipe, DiskFault::RollBack];
    for (fault, have_seal) in faults.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for damaged_nodes in [[6, 7], [6, 8], [7, 8]] {
            let mut world = complete_move_with_three_members(have_seal)?;
            world.partition_network(&[&[&NODES[..], &damaged_nodes, &[9, 10]].concat()])?;
            restart_nodes(&mut world, &NEW_NODES, CrashKind::PowerLoss)?;
            damaged_nodes.iter().try_for_each(|it| restart_damaged(&mut world, *it, fault))?;
            assert_eq!(run_old_client_check(&mut world, &[1, 9, 10])?, CallResult::Unknown);
            world.heal_faults()?;
            world.wait_until_activated(&NEW_NODES)?;
            check_result(&mut world, DENIED, Property::Durability)?;
        }
    }
    Ok(())
}

#[test]
fn entries_after_the_seal_do_not_block_wal_truncation() -> ScriptResult {
    const WRITE_COUNT: usize = 100;
    let mut world =
        start_configured_cell(Config { checkpoint_probability: 1.0, ..Config::default() })?;
    copy_shards(&mut world)?;
    hand_over_through(&mut world, 6)?;
    let body =
        build_document_write(find_document(ShardId(0)), DocumentChange::Revoke(build_user(1)));
    // Each election appends an entry after the seal. The second restart replays a truncated WAL.
    for _ in 0..2 {
        restart_nodes(&mut world, &NODES, CrashKind::PowerLoss)?;
        world.wait_until_active(&NODES)?;
        for _ in 0..WRITE_COUNT {
            world.complete_call(WRITER, &NODES, Call::Write(vec![body.clone()]))?;
            world.run_for(SECOND / 50)?;
        }
        world.run_for(SECOND)?;
        let record_counts = NODES.map(|node| world.count_wal_records(node));
        assert!(record_counts.iter().all(|count| *count < WRITE_COUNT / 5), "{record_counts:?}");
    }
    world.complete_move()?;
    check_result(&mut world, ALLOWED, Property::Durability)
}

#[test]
fn a_learner_with_the_old_manifest_does_not_serve_a_moved_shard() -> ScriptResult {
    let mut world = start_with_copy()?;
    let learner = world.add_learner()?;
    world.wait_until_active(&[learner])?;
    world.partition_network(&[&[1, 2, 3, 6, 7, 8], &[4, 5, learner]])?;
    hand_over_through(&mut world, 6)?;
    revoke_access(&mut world, &[1, 6])?;
    assert_eq!(run_old_client_check(&mut world, &[learner])?, CallResult::Unknown);
    assert_eq!(world.get_status(learner).unwrap().manifest_version, 2);
    world.heal_faults()?;
    assert_eq!(run_old_client_check(&mut world, &[learner])?, DENIED);
    Ok(())
}

#[test]
pub(crate) fn an_election_in_the_source_after_the_seal_does_not_reach_the_log() -> ScriptResult {
    let mut world = start_with_copy()?;
    hand_over_through(&mut world, 6)?;
    // The empty entry of the first election equals that of the new cell's.
    for _ in 0..2 {
        restart_nodes(&mut world, &NODES, CrashKind::PowerLoss)?;
        world.run_for(2 * SECOND)?;
    }
    world.complete_move()?;
    check_result(&mut world, ALLOWED, Property::Progress)
}

#[test]
pub(crate) fn a_new_cell_that_is_cut_off_waits_for_the_seal() -> ScriptResult {
    let mut world = start_with_copy()?;
    world.partition_network(&[&NODES, &NEW_NODES])?;
    hand_over_through(&mut world, 6)?;
    revoke_access(&mut world, &NODES)?;
    assert!(!world.offer_completion(6)?);
    world.heal_faults()?;
    world.complete_move()?;
    check_result(&mut world, DENIED, Property::Progress)
}

#[test]
pub(crate) fn the_source_keeps_its_shards_until_the_new_cell_is_active() -> ScriptResult {
    let mut world = start_with_copy()?;
    // The source commits nothing, and still answers the new cell.
    set_links(&mut world, &NODES, &NODES, LinkState::Cut)?;
    hand_over_through(&mut world, 6)?;
    world.offer_completion(6)?;
    world.heal_faults()?;
    world.complete_move()?;
    check_result(&mut world, ALLOWED, Property::Durability)
}

#[test]
fn a_node_that_has_not_copied_its_shards_refuses_the_handover() -> ScriptResult {
    let mut world = start_with_copy()?;
    world.inject_fault(Fault::DelayApplies(6, 10 * SECOND))?;
    revoke_access(&mut world, &NODES)?;
    world.run_for(SECOND)?;
    hand_over_through(&mut world, 6)?;
    assert_eq!(world.get_status(6).unwrap().manifest_version, 2);
    check_result(&mut world, DENIED, Property::Progress)
}

#[test]
fn a_canceled_move_leaves_all_shards_in_the_source() -> ScriptResult {
    let mut world = start_with_copy()?;
    NEW_NODES
        .into_iter()
        .try_for_each(|it| world.inject_fault(Fault::Crash(it, CrashKind::Kill)))?;
    world.sign_cancellation();
    world.install_manifest(1)?;
    world.run_for(SECOND)?;
    restart_nodes(&mut world, &NODES, CrashKind::PowerLoss)?;
    assert_eq!(world.get_status(5).unwrap().manifest_version, 3);
    revoke_access(&mut world, &NODES)?;
    check_result(&mut world, DENIED, Property::Progress)
}

#[test]
fn a_write_that_is_retried_in_the_new_cell_is_a_duplicate() -> ScriptResult {
    let mut world = start_with_copy()?;
    connect_client(&mut world, WRITER, &[5])?;
    world.inject_fault(Fault::DelayApplies(5, SECOND))?;
    let write = Call::Write(build_bodies(DocumentChange::Revoke(build_user(0))));
    let write = world.start_call(WRITER, &[5], write, CALL_TIMEOUT);
    world.run_for(Duration::from_millis(20))?;
    hand_over_through(&mut world, 6)?;
    assert_eq!(world.wait_for_result(write)?, CallResult::Written(vec![Outcome::Changed]));
    assert!(count_events(&world, Counter::DuplicateWrite) > 0);
    Ok(())
}

/// Nodes 4 and 5 could still certify with a paused earlier process of node 3.
#[test]
pub(crate) fn a_source_member_gives_no_statement_before_log_recovery() -> ScriptResult {
    let mut world = start_with_copy()?;
    world.partition_network(&[&[1, 2, 3], &NEW_NODES])?;
    hand_over_through(&mut world, 1)?;
    restart_nodes(&mut world, &[3], CrashKind::PowerLoss)?;
    // Node 4 has no seal to state, but gives the third report that the new cell needs to copy it.
    world.partition_network(&[&[1, 2, 3, 6, 7, 8, 9, 10], &[4, 6, 7, 8, 9, 10]])?;
    let is_active =
        |world: &World| world.get_status(6).unwrap().replicas[0].state == ReplicaState::Active;
    if world.run_until(CALL_TIMEOUT, is_active)? {
        let detail =
            "the new cell is active although only two source members have recovered".to_owned();
        return Err(Violation { property: Property::Majority, detail });
    }
    assert!(!world.offer_completion(6)?, "the sources would never give the third statement");
    world.heal_faults()?;
    check_result(&mut world, ALLOWED, Property::Progress)
}

/// Gives `nodes` a head that the first cell signed, with a revocation that `world` lacks.
fn report_lost_revocation(world: &mut World, nodes: &[u32]) -> ScriptResult {
    let mut other_world = start_one_cell()?;
    revoke_access(&mut other_world, &NODES)?;
    world.report_lost_history(nodes, &other_world.collect_evidence(WRITER));
    world.run_for(SECOND)
}

#[test]
pub(crate) fn a_fenced_shard_does_not_resume_in_the_new_cell() -> ScriptResult {
    let mut world = start_with_copy()?;
    report_lost_revocation(&mut world, &NODES)?;
    hand_over_through(&mut world, 6)?;
    check_result(&mut world, CallResult::Unknown, Property::Fencing)?;
    // That check also needs the account's shard, which is fenced in the source. This one does not.
    let Call::Check(document, _) = build_check(find_moved_document(), 0) else { unreachable!() };
    let check = Call::Check(document, Principal::Anyone);
    let call = world.start_call(READER, &NODES, check, CALL_TIMEOUT);
    match world.wait_for_result(call)? {
        CallResult::Unknown => Ok(()),
        result => Err(Violation { property: Property::Fencing, detail: format!("{result:?}") }),
    }
}

#[test]
fn a_head_of_the_former_cell_fences_the_new_one_only_if_it_is_lost() -> ScriptResult {
    let mut world = start_with_copy()?;
    let evidence = world.collect_evidence(WRITER);
    world.complete_move()?;
    world.report_evidence(&NEW_NODES, &evidence);
    world
        .wait_until("five comparisons", |it| count_events(it, Counter::ConsistentEvidence) >= 5)?;
    check_result(&mut world, ALLOWED, Property::Fencing)?;
    report_lost_revocation(&mut world, &NEW_NODES)?;
    check_result(&mut world, CallResult::Unknown, Property::Fencing)
}

#[test]
pub(crate) fn slow_clocks_in_the_new_cell_do_not_extend_an_expiry() -> ScriptResult {
    let mut world = start_one_cell()?;
    for node in world.begin_move()? {
        world.inject_fault(Fault::SetClockOffset(node, -3_000))?;
    }
    world.install_manifest(1)?;
    world.run_for(SECOND)?;
    connect_client(&mut world, WRITER, &NODES)?;
    world.sign_handover();
    world.install_manifest(1)?;
    world.wait_until_activated(&NEW_NODES)?;
    // The grant's expiry is in the true time, like one that derives from a leaf of the source.
    connect_client(&mut world, WRITER, &[10])?;
    world.inject_fault(Fault::Pause(10))?;
    let grant =
        Call::ExpiringWrite(build_bodies(DocumentChange::Grant(Principal::Anyone, Role::Editor)));
    let grant = world.start_call(WRITER, &[10], grant, SECOND / 2);
    assert_eq!(world.wait_for_result(grant)?, CallResult::Unknown);
    revoke_access(&mut world, &[6])?;
    world.inject_fault(Fault::Resume(10))?;
    world.run_for(4 * SECOND)?;
    check_result(&mut world, DENIED, Property::WriteDeadline)?;
    assert!(!world.offer_completion(6)?);
    NEW_NODES
        .into_iter()
        .try_for_each(|node| world.inject_fault(Fault::SetClockOffset(node, 0)))?;
    world.complete_move()
}

#[test]
fn a_learner_and_a_member_that_missed_two_moves_serve_the_remaining_shards() -> ScriptResult {
    let mut world = start_one_cell()?;
    let [learner, absent_learner] = [world.add_learner()?, world.add_learner()?];
    world.wait_until_active(&[learner, absent_learner])?;
    [5, absent_learner]
        .into_iter()
        .try_for_each(|it| world.inject_fault(Fault::Crash(it, CrashKind::Kill)))?;
    for _ in 0..2 {
        let nodes = copy_shards(&mut world)?;
        world.complete_move()?;
        let successor = world.sign_replacement(nodes[4]);
        world.inject_fault(Fault::Start(successor))?;
        world.wait_until_activated(&[successor])?;
    }
    revoke_access(&mut world, &[learner])?;
    world.heal_faults()?;
    for node in [5, learner, absent_learner] {
        world.wait_until_activated(&[node])?;
        assert_eq!(world.get_status(node).unwrap().replicas.len(), 2);
        assert_eq!(run_old_client_check(&mut world, &[node])?, DENIED);
    }
    Ok(())
}

/// Loses three disks of the source, recovers it, and requires `expected` from every cell that remains.
fn recover_source(world: &mut World, expected: CallResult) -> ScriptResult {
    world.lose_disks(&[3, 4, 5])?;
    let members = world.recover_cell(0)?;
    world.heal_faults()?;
    world.wait_until_activated(&members)?;
    check_result(world, expected, Property::Durability)
}

#[test]
fn a_recovery_ends_the_handover_of_a_sealed_source_whose_new_cell_is_down() -> ScriptResult {
    let mut world = start_with_copy()?;
    for node in NEW_NODES {
        world.inject_fault(Fault::Crash(node, CrashKind::Kill))?;
    }
    hand_over_through(&mut world, 1)?;
    recover_source(&mut world, ALLOWED)
}

#[test]
fn a_recovery_ends_a_handover_that_a_waiting_source_has_not_sealed() -> ScriptResult {
    for node in [1, 6] {
        let mut world = start_with_copy()?;
        world.lose_disks(&[3, 4, 5])?;
        world.run_for(SECOND)?;
        hand_over_through(&mut world, node)?;
        assert_ne!(get_moved_state(&world, 6), ReplicaState::Active);
        recover_source(&mut world, ALLOWED)?;
    }
    Ok(())
}

/// Nodes 1, 2, 9 and 10 miss the seal, and only nodes 6 to 8 hold the revocation.
#[test]
fn a_recovery_keeps_the_writes_of_a_new_cell_whose_source_has_lost_its_seal() -> ScriptResult {
    for emptied_nodes in [&[][..], &[8], &[7, 8]] {
        let mut world = start_with_copy()?;
        for node in [1, 2, 9, 10] {
            world.inject_fault(Fault::Crash(node, CrashKind::PowerLoss))?;
        }
        world.run_for(SECOND)?;
        hand_over_through(&mut world, 6)?;
        revoke_access(&mut world, &[6])?;
        world.lose_disks(emptied_nodes)?;
        recover_source(&mut world, DENIED)?;
    }
    Ok(())
}

#[test]
fn a_recovery_of_the_source_cancels_a_copy_and_another_move_follows() -> ScriptResult {
    let mut world = start_with_copy()?;
    revoke_access(&mut world, &NODES)?;
    world.wait_until_current(&NODES)?;
    recover_source(&mut world, DENIED)?;
    world.begin_move()?;
    world.complete_move()?;
    check_result(&mut world, DENIED, Property::Durability)
}

/// As on a saturated link, every report arrives more than three election timeouts after its ping.
#[test]
fn a_copy_advances_although_every_report_is_delayed() -> ScriptResult {
    let mut world = start_with_copy()?;
    set_links(&mut world, &NEW_NODES, &NODES, LinkState::Held)?;
    world.run_for(SECOND)?;
    set_links(&mut world, &NODES, &NEW_NODES, LinkState::Held)?;
    revoke_access(&mut world, &NODES)?;
    for _ in 0..6 {
        for (from, to) in [(&NEW_NODES, &NODES), (&NODES, &NEW_NODES)] {
            set_links(&mut world, from, to, LinkState::Open)?;
            set_links(&mut world, from, to, LinkState::Held)?;
            world.run_for(SECOND)?;
        }
    }
    let get_moved_size = |node: u32| {
        let replicas = &world.get_status(node).expect("the node is running").replicas;
        replicas.iter().find(|it| it.shard == MOVED_SHARD).expect("the node has the shard").size
    };
    assert_eq!(NEW_NODES.map(get_moved_size), [get_moved_size(1); 5]);
    Ok(())
}

fn corrupt_log_roots(world: &mut World, nodes: &[u32]) -> ScriptResult {
    nodes.iter().try_for_each(|node| world.inject_fault(Fault::CorruptLogRoots(*node)))
}

pub(crate) fn get_moved_state(world: &World, node: u32) -> ReplicaState {
    let replicas = &world.get_status(node).expect("the node is running").replicas;
    replicas.iter().find(|it| it.shard == MOVED_SHARD).expect("the node has the shard").state
}

/// Node 5 gives its root to nodes 6 to 8, and too few members answer to contradict any of them.
#[test]
fn a_copy_that_fewer_than_three_source_members_confirm_is_not_ready() -> ScriptResult {
    let mut world = start_with_copy()?;
    corrupt_log_roots(&mut world, &[5, 6, 7, 8])?;
    world.inject_fault(Fault::SetLinks(vec![3, 4], vec![5, 6, 7, 8], LinkState::Cut))?;
    revoke_access(&mut world, &[1])?;
    world.run_for(2 * SECOND)?;
    let states = NEW_NODES.map(|node| get_moved_state(&world, node));
    assert_eq!(states[..3], [ReplicaState::Recovering; 3]);
    assert_eq!(states[3..], [ReplicaState::CatchingUp; 2]);
    Ok(())
}

/// The roots differ only from the seal on, so every member accepts the handover.
#[test]
fn a_copy_whose_root_differs_from_that_of_the_seal_never_activates() -> ScriptResult {
    for (corrupt_nodes, expected) in [(&[6, 7, 8][..], &[][..]), (&[6, 7], &[8, 9, 10])] {
        let mut world = start_with_copy()?;
        corrupt_log_roots(&mut world, corrupt_nodes)?;
        hand_over_through(&mut world, 6)?;
        world.run_for(5 * SECOND)?;
        let is_active = |node: &u32| get_moved_state(&world, *node) == ReplicaState::Active;
        assert_eq!(Vec::from_iter(NEW_NODES.into_iter().filter(is_active)), expected);
    }
    Ok(())
}
