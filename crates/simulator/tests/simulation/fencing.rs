//! Evidence fences a shard that has lost writes, for good, and never any other shard.

use std::time::Duration;

use freshledger_merkle::build_heads_tree;
use freshledger_protocol::{HeadEvidence, NodeSignature, RoundStatement, SigningKey};
use freshledger_simulator::{
    Call, CallResult, Config, Counter, CrashKind, DiskFault, FIRST_EVIDENCE_SEED, Fault, LinkState,
    Property, Statistics, Violation, World, run_seed,
};

use crate::script::*;

/// Returns the head after a revocation that no other world has.
fn build_lost_revocation() -> ScriptResult<Vec<HeadEvidence>> {
    Ok(start_with_revocation_on_majority()?.collect_evidence(WRITER))
}

fn list_fenced_nodes(world: &World) -> Vec<u32> {
    let is_fenced = |node: &u32| {
        world.get_status(*node).is_some_and(|status| !status.details.fenced_shards.is_empty())
    };
    world.list_members().into_iter().filter(is_fenced).collect()
}

fn count_events(world: &World, counter: Counter) -> u64 {
    world.collect_statistics().get_count(counter)
}

fn check_fenced(world: &mut World) -> ScriptResult {
    world.run_for(Duration::from_millis(500))?;
    let (members, fenced_nodes) = (world.list_members(), list_fenced_nodes(world));
    let result = run_check(world, &members)?;
    if result == CallResult::Unknown && fenced_nodes == members {
        return Ok(());
    }
    let detail = format!("nodes {fenced_nodes:?} are fenced, and a check gave {result:?}");
    Err(Violation { property: Property::Fencing, detail })
}

/// Returns a cell that lost a revocation, took `writes`, and got the evidence on two nodes.
fn start_fenced(writes: Vec<Call>) -> ScriptResult<World> {
    let mut config = Config { checkpoint_probability: 1.0, ..Config::default() };
    config.consensus.retained_bytes_max = 0;
    let mut world = start_with_grant(config)?;
    writes.into_iter().try_for_each(|write| world.complete_call(WRITER, &[1], write).map(drop))?;
    assert_eq!(run_check(&mut world, &NODES)?, ALLOWED);
    world.report_lost_history(&[4, 5], &build_lost_revocation()?);
    check_fenced(&mut world).map(|()| world)
}

fn replace_member(world: &mut World, retired: u32) -> ScriptResult {
    let successor = world.sign_replacement(retired);
    world.inject_fault(Fault::Start(successor))?;
    world.wait_until_activated(&world.list_members())?;
    world.inject_fault(Fault::Crash(retired, CrashKind::Kill))
}

#[test]
fn a_shorter_an_equally_long_and_a_longer_log_are_fenced() -> ScriptResult {
    (0..4).try_for_each(|count| start_fenced(vec![build_unrelated_write(); count]).map(drop))
}

#[test]
fn a_fence_survives_restarts_snapshots_and_the_replacement_of_every_member() -> ScriptResult {
    let mut world = start_fenced(Vec::new())?;
    for kind in [CrashKind::Kill, CrashKind::PowerLoss] {
        restart_nodes(&mut world, &NODES, kind)?;
        // Frames of the previous processes, which repeat the fence, reach only the second restart.
        world.partition_network(&[])?;
        world.run_for(Duration::from_millis(100))?;
        restart_nodes(&mut world, &NODES, kind)?;
        world.heal_faults()?;
        world.wait_until_active(&NODES)?;
        check_fenced(&mut world)?;
    }
    let snapshot_count = count_events(&world, Counter::Snapshot);
    for node in NODES {
        restart_damaged(&mut world, node, DiskFault::Wipe)?;
        world.wait_until_active(&NODES)?;
        assert_eq!(list_fenced_nodes(&world), NODES);
    }
    assert!(count_events(&world, Counter::Snapshot) > snapshot_count);
    NODES.into_iter().try_for_each(|node| replace_member(&mut world, node))?;
    check_fenced(&mut world)
}

#[test]
fn a_learner_of_a_fenced_shard_answers_nothing() -> ScriptResult {
    let mut world = start_fenced(Vec::new())?;
    let learner = world.add_learner()?;
    world.wait_until_active(&[learner])?;
    assert_eq!(run_check(&mut world, &[learner])?, CallResult::Unknown);
    Ok(())
}

#[test]
fn one_member_does_not_fence_the_others() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    world.report_lost_history(&[1], &build_lost_revocation()?);
    world.run_for(CALL_TIMEOUT)?;
    world.wait_until("a fence on node 1 alone", |world| list_fenced_nodes(world) == [1])?;
    complete_change(&mut world, &NODES, build_revocation())
}

/// Reports the writer's head to node 5, which lacks it, and then ends the faults.
fn report_to_lagging_node(world: &mut World) -> ScriptResult {
    assert!(get_size(world, 5) < get_size(world, 1));
    world.report_evidence(&[5], &world.collect_evidence(WRITER));
    world.run_for(Duration::from_millis(20))?;
    world.heal_faults()?;
    world.run_for(CALL_TIMEOUT)?;
    assert_eq!(count_events(world, Counter::RefusedEvidence), 0);
    assert!(count_events(world, Counter::ConsistentEvidence) > 0);
    assert_denied_after_healing(world)
}

#[test]
fn a_partitioned_replica_is_not_fenced() -> ScriptResult {
    report_to_lagging_node(&mut start_with_revocation_on_majority()?)
}

#[test]
fn a_replica_that_applies_slowly_is_not_fenced() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    world.inject_fault(Fault::DelayApplies(5, Duration::from_secs(1)))?;
    complete_change(&mut world, &[1], build_revocation())?;
    report_to_lagging_node(&mut world)
}

#[test]
fn a_delayed_read_index_does_not_judge_a_later_head() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    world.inject_fault(Fault::DelayApplies(5, Duration::from_secs(1)))?;
    set_links(&mut world, &NODES, &[5], LinkState::Held)?;
    world.report_evidence(&[5], &world.collect_evidence(WRITER));
    world.run_for(Duration::from_millis(20))?;
    complete_change(&mut world, &[1], build_revocation())?;
    report_to_lagging_node(&mut world)
}

#[test]
fn two_restored_disks_or_flipped_roots_are_not_fenced() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    [4, 5].into_iter().try_for_each(|node| world.inject_fault(Fault::CorruptLogRoots(node)))?;
    complete_change(&mut world, &[1], build_revocation())?;
    for _ in 0..2 {
        for _ in 0..50 {
            world.report_evidence(&NODES, &world.collect_evidence(WRITER));
            world.run_for(Duration::from_millis(10))?;
        }
        [4, 5]
            .into_iter()
            .try_for_each(|it| restart_damaged(&mut world, it, DiskFault::RollBack))?;
    }
    assert_denied_after_healing(&mut world)
}

#[test]
fn altered_evidence_is_refused() -> ScriptResult {
    let alterations: [fn(&mut HeadEvidence); 6] = [
        |evidence| evidence.heads[0].size += 1,
        |evidence| evidence.heads.clear(),
        |evidence| evidence.shard.0 = u8::MAX,
        |evidence| evidence.certificate.nonce_root[0] ^= 1,
        |evidence| evidence.certificate.signatures.truncate(2),
        |evidence| evidence.certificate.signatures = vec![evidence.certificate.signatures[0]; 3],
    ];
    let (mut world, original) = (start_with_grant(Config::default())?, build_lost_revocation()?);
    for alter_evidence in alterations {
        let mut evidence = original.clone();
        alter_evidence(&mut evidence[0]);
        world.report_evidence(&[1], &evidence);
    }
    world.run_for(CALL_TIMEOUT)?;
    assert_eq!(count_events(&world, Counter::RefusedEvidence), alterations.len() as u64);
    Ok(())
}

#[test]
fn a_head_that_only_retired_keys_signed_is_refused() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    let mut evidence = world.collect_evidence(WRITER).remove(0);
    evidence.heads[0].size += 100;
    let heads_root = build_heads_tree(1, &evidence.heads).root();
    evidence.certificate.heads_root = heads_root;
    let cluster_id = SigningKey::from_seed(&[0; 32]).public_key().to_cluster_id();
    let nonce_root = evidence.certificate.nonce_root;
    for signer in &mut evidence.certificate.signatures {
        let NodeSignature { node, shard_mask, time, .. } = *signer;
        let statement = RoundStatement { cluster_id, nonce_root, heads_root, shard_mask, time };
        signer.signature = SigningKey::from_seed(&[node.0 as u8; 32]).sign(&statement);
        replace_member(&mut world, node.0)?;
    }
    world.report_evidence(&[6], &[evidence]);
    world.run_for(CALL_TIMEOUT)?;
    assert_eq!(count_events(&world, Counter::RefusedEvidence), 1);
    Ok(())
}

#[test]
fn excess_evidence_is_refused_at_once_and_the_rest_times_out_without_a_quorum() -> ScriptResult {
    let mut world = start_with_revocation_on_majority()?;
    world.report_evidence(&[5; 200], &world.collect_evidence(WRITER));
    world.run_for(Duration::from_millis(20))?;
    assert!((200 - 2 * 64..200).contains(&count_events(&world, Counter::RefusedEvidence)));
    world.run_for(Duration::from_secs(7))?;
    assert_eq!(count_events(&world, Counter::RefusedEvidence), 200);
    Ok(())
}

#[test]
fn true_heads_fence_nothing_in_random_runs() -> ScriptResult {
    let mut total = Statistics::default();
    for seed in FIRST_EVIDENCE_SEED..FIRST_EVIDENCE_SEED + 10 {
        total.merge_counts(&run_seed(seed, false)?);
    }
    for counter in [Counter::ConsistentEvidence, Counter::RefusedEvidence] {
        assert!(total.get_count(counter) >= 50, "too few of {counter:?}:\n{total}");
    }
    Ok(())
}

#[cfg(feature = "broken-variants")]
#[test]
fn broken_variants_fence_a_healthy_shard_or_lose_a_fence() {
    use freshledger_replica::BrokenVariant::*;

    use crate::broken_variants::assert_violation;
    let durability_script = a_fence_survives_restarts_snapshots_and_the_replacement_of_every_member;
    let cases: [(_, fn() -> ScriptResult); 8] = [
        (UnverifiedEvidence, altered_evidence_is_refused),
        (EvidenceFromRetiredKeys, a_head_that_only_retired_keys_signed_is_refused),
        (FenceWithoutReadIndex, a_partitioned_replica_is_not_fenced),
        (FenceWithoutReadIndex, true_heads_fence_nothing_in_random_runs),
        (FenceBeforeApply, a_replica_that_applies_slowly_is_not_fenced),
        (EvidenceJoinsEarlierRead, a_delayed_read_index_does_not_judge_a_later_head),
        (VolatileFence, durability_script),
        (UnsharedFence, durability_script),
    ];
    for (variant, script) in cases {
        assert_violation(variant, Property::Fencing, script);
    }
    assert_violation(FenceFromOneWitness, Property::Progress, one_member_does_not_fence_the_others);
}
