//! R9: calls through gateways, of which some lie.

use std::time::Duration;

use freshledger_protocol::{DocumentChange, GroupChange, Role, ShardMask, WriteBody};
use freshledger_simulator::workload::{
    build_document_write, build_group, build_group_write, build_user,
};
use freshledger_simulator::{
    Call, CallResult, Config, Counter, CrashKind, Fault, GATEWAY_SEED_BIT, GatewayForgery,
    Statistics, World, run_seed,
};
use rayon::prelude::*;

use crate::script::*;

const GATEWAY: u32 = 5;
/// Puts the account on a shard that holds neither the document nor the group.
const SHARD_COUNT: u8 = 7;

fn build_config(shard_count: u8) -> Config {
    Config { shard_count, has_gateways: true, ..Config::default() }
}

/// The gateway has answered a check with the grant, and lies about the one after the revocation.
pub(crate) fn check_after_revocation(forgery: GatewayForgery) -> ScriptResult {
    let mut world = start_with_grant(build_config(1))?;
    assert_eq!(run_check(&mut world, &[GATEWAY])?, ALLOWED);
    complete_change(&mut world, &[1], build_revocation())?;
    world.set_gateway_forgery(Some(forgery));
    // Its later lies repeat true parts of the same call, which the client may accept.
    assert!([DENIED, CallResult::Unknown].contains(&run_check(&mut world, &[GATEWAY])?));
    assert!(world.collect_statistics().get_count(Counter::ForgedPart) > 0);
    world.set_gateway_forgery(None);
    assert_eq!(run_check(&mut world, &[GATEWAY])?, DENIED);
    Ok(())
}

#[test]
fn replayed_mixed_or_incomplete_parts_show_no_revoked_grant() -> ScriptResult {
    use GatewayForgery::*;
    [ReplayedPart, CachedHeads, MixedRounds, OmittedReads]
        .into_iter()
        .try_for_each(check_after_revocation)
}

/// One round reads the account before its deletion, and the group after the user has then joined it.
pub(crate) fn check_during_deletion(forgery: Option<GatewayForgery>) -> ScriptResult<CallResult> {
    let mut world = World::new(build_config(SHARD_COUNT), 0)?;
    world.wait_until_active(&NODES)?;
    let grant = build_document_write(0, DocumentChange::Grant(build_group(0), Role::Viewer));
    complete_change(&mut world, &[1], Call::Write(vec![grant]))?;
    let check = start_check(&mut world, &[GATEWAY]);
    assert_eq!(world.wait_for_result(check)?, DENIED);
    let (deletion, join) = (
        WriteBody::DeleteAccount(build_user(0)),
        build_group_write(0, GroupChange::Add(build_user(0))),
    );
    let held_shard = join.compute_shard(SHARD_COUNT);
    assert_ne!(held_shard, deletion.compute_shard(SHARD_COUNT));
    world.inject_fault(Fault::HoldGatewayRequests(GATEWAY, held_shard.into()))?;
    world.set_gateway_forgery(forgery);
    let check = start_check(&mut world, &[GATEWAY]);
    world.run_for(Duration::from_millis(20))?;
    world.set_gateway_forgery(None);
    complete_change(&mut world, &[1], Call::Write(vec![deletion]))?;
    complete_change(&mut world, &[1], Call::Write(vec![join]))?;
    assert_eq!(world.get_result(check), None);
    world.set_gateway_forgery(forgery);
    world.inject_fault(Fault::HoldGatewayRequests(GATEWAY, ShardMask::EMPTY))?;
    world.wait_for_result(check)
}

#[test]
fn round_does_not_combine_an_account_with_a_membership_after_its_deletion() -> ScriptResult {
    assert_eq!(check_during_deletion(None)?, DENIED);
    assert_eq!(check_during_deletion(Some(GatewayForgery::HiddenRace))?, DENIED);
    assert_eq!(check_during_deletion(Some(GatewayForgery::LateAnchors))?, CallResult::Unknown);
    Ok(())
}

#[test]
fn grant_that_a_gateway_delays_does_not_follow_a_later_revocation() -> ScriptResult {
    let mut world = start_with_grant(build_config(1))?;
    connect_client(&mut world, 2, &[GATEWAY])?;
    world.inject_fault(Fault::HoldGatewayRequests(GATEWAY, ShardMask(1)))?;
    let change = DocumentChange::Grant(build_user(0), Role::Owner);
    let grant = world.start_call(2, &[GATEWAY], build_write(change), Duration::from_millis(200));
    assert_eq!(world.wait_for_result(grant)?, CallResult::Unknown);
    complete_change(&mut world, &[1], build_revocation())?;
    let size = get_size(&world, 1);
    world.inject_fault(Fault::HoldGatewayRequests(GATEWAY, ShardMask::EMPTY))?;
    world.wait_until("the leaf of the delayed grant", |world| get_size(world, 1) > size)?;
    assert_eq!(run_check(&mut world, &[1])?, DENIED);
    Ok(())
}

#[test]
fn client_leaves_a_gateway_that_is_killed_or_paused() -> ScriptResult {
    for build_fault in [|node| Fault::Crash(node, CrashKind::Kill), Fault::Pause] {
        for node in NODES {
            let mut world = start_with_grant(build_config(1))?;
            connect_client(&mut world, READER, &NODES)?;
            world.inject_fault(build_fault(node))?;
            let check = start_check(&mut world, &NODES);
            assert_eq!(world.wait_for_result(check)?, ALLOWED, "without node {node}");
        }
    }
    Ok(())
}

#[test]
fn fixed_seeds_with_gateways_keep_every_property() {
    use Counter::*;
    let mut total = Statistics::default();
    let seeds = (0..100).into_par_iter().map(|index| GATEWAY_SEED_BIT + index);
    for (seed, result) in seeds.map(|seed| (seed, run_seed(seed, false))).collect::<Vec<_>>() {
        total.merge_counts(&result.unwrap_or_else(|violation| panic!("seed {seed}: {violation}")));
    }
    for counter in [
        ForwardedRequest,
        DecidingPart,
        LowerHeads,
        RepeatedItem,
        AnchoredPart,
        ForgedPart,
        Decision,
    ] {
        assert!(total.get_count(counter) >= 10, "too few of {counter:?}:\n{total}");
    }
    assert_eq!(run_seed(GATEWAY_SEED_BIT, false), run_seed(GATEWAY_SEED_BIT, false));
}

#[test]
fn gateways_keep_every_property_while_members_change_and_shards_move() {
    use freshledger_simulator::records::{HIERARCHY_SEED_BIT, RECORD_SEED_BIT};
    use freshledger_simulator::{FIRST_LEARNER_SEED, FIRST_MEMBERSHIP_SEED, FIRST_MOVE_SEED};
    let first_seeds = [
        RECORD_SEED_BIT,
        HIERARCHY_SEED_BIT,
        FIRST_MEMBERSHIP_SEED,
        FIRST_LEARNER_SEED,
        FIRST_MOVE_SEED,
    ];
    let seeds = first_seeds.iter().flat_map(|first| (0..12).map(move |index| first + index));
    let failures: Vec<_> = (Vec::from_iter(seeds.map(|seed| seed | GATEWAY_SEED_BIT))
        .into_par_iter())
    .filter_map(|seed| run_seed(seed, false).err().map(|it| format!("seed {seed}: {it}")))
    .collect();
    assert!(failures.is_empty(), "{failures:#?}");
}
