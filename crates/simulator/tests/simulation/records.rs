//! Parents, expiring entries, suspensions and actors.

use std::time::Duration;

use freshledger_protocol::{DocumentChange, Role, UnixTime, WriteBody};
use freshledger_simulator::records::{
    CheckRace, Delay, LateWrite, RECORD_SEED_BIT, run_check_race, run_late_write,
};
use freshledger_simulator::workload::{build_document_write, build_move, build_user};
use freshledger_simulator::{
    Call, CallResult, Config, Counter, Fault, Statistics, World, run_seed,
};

use crate::script::*;

/// Each object of a race gets its own shard.
fn start_with_four_shards() -> ScriptResult<World> {
    let mut world =
        World::new(Config { shard_count: 4, has_actors: true, ..Config::default() }, 0)?;
    world.wait_until_active(&NODES)?;
    connect_client(&mut world, READER, &NODES)?;
    Ok(world)
}

/// Runs `race` under each delay, three times.
pub(crate) fn check_race(race: CheckRace) -> ScriptResult {
    for delay in Delay::ALL {
        let mut world = start_with_four_shards()?;
        (0..3).try_for_each(|_| run_check_race(&mut world, race, delay))?;
        assert_eq!(
            world.collect_statistics().get_count(Counter::Decision),
            9,
            "{race:?}, {delay:?}"
        );
    }
    Ok(())
}

#[test]
fn no_check_combines_records_from_before_and_after_a_race() -> ScriptResult {
    CheckRace::ALL.into_iter().chain(CheckRace::HIERARCHIES).try_for_each(check_race)
}

pub(crate) fn check_late_write(kind: LateWrite) -> ScriptResult {
    for is_canceled in [false, true] {
        let mut world = start_with_four_shards()?;
        run_late_write(&mut world, kind, is_canceled)?;
        let rejected_count = world.collect_statistics().get_count(Counter::StaleBaseWrite);
        assert_eq!(rejected_count, 1, "{kind:?}, is_canceled: {is_canceled}");
    }
    Ok(())
}

#[test]
fn late_moves_extensions_and_resumptions_are_rejected() -> ScriptResult {
    LateWrite::ALL.into_iter().try_for_each(check_late_write)
}

fn move_document(
    world: &mut World,
    document: u32,
    parent: Option<u32>,
) -> ScriptResult<CallResult> {
    world.complete_call(WRITER, &NODES, Call::Write(vec![build_move(document, parent)]))
}

#[test]
pub(crate) fn concurrent_moves_form_a_cycle_that_denies_until_it_is_repaired() -> ScriptResult {
    let mut world = start_with_grant(Config { has_network_jitter: false, ..Config::default() })?;
    let calls = [(1, 0, 1), (2, 1, 0)].map(|(client, document, parent)| {
        world.start_call(
            client,
            &[1],
            Call::Write(vec![build_move(document, Some(parent))]),
            CALL_TIMEOUT,
        )
    });
    calls.into_iter().try_for_each(|call| world.wait_for_result(call).map(drop))?;
    assert_eq!(run_check(&mut world, &NODES)?, DENIED);
    assert_eq!(world.collect_statistics().get_count(Counter::CycleDenial), 1);
    move_document(&mut world, 1, None)?;
    assert_eq!(move_document(&mut world, 1, Some(0))?, CallResult::InvalidMove);
    assert_eq!(run_check(&mut world, &NODES)?, ALLOWED);
    Ok(())
}

#[test]
pub(crate) fn one_ancestor_beyond_the_limit_denies() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    (0..100).try_for_each(|it| move_document(&mut world, it, Some(it + 1)).map(drop))?;
    assert_eq!(run_check(&mut world, &NODES)?, ALLOWED);
    assert_eq!(move_document(&mut world, 200, Some(0))?, CallResult::InvalidMove);
    move_document(&mut world, 100, Some(101))?;
    assert_eq!(run_check(&mut world, &NODES)?, DENIED);
    Ok(())
}

/// Nodes 1 to 3 sign. Only the clock of `right_signer` reaches the expiry, or else only the client's.
pub(crate) fn check_expiry(right_signer: Option<u32>) -> ScriptResult {
    const HOUR_MS: i64 = 3_600_000;
    let client_clock_offset_ms = if right_signer.is_none() { HOUR_MS } else { 0 };
    let mut world = start_with_grant(Config { client_clock_offset_ms, ..Config::default() })?;
    let expiry = UnixTime(HOUR_MS as u64 + 3_000);
    let grant = DocumentChange::GrantUntil(build_user(0), Role::Editor, expiry);
    complete_change(&mut world, &[1], build_write(grant))?;
    world.partition_network(&[&[1, 2, 3]])?;
    right_signer
        .iter()
        .try_for_each(|it| world.inject_fault(Fault::SetClockOffset(*it, HOUR_MS)))?;
    assert_eq!(run_check(&mut world, &[1])?, ALLOWED);
    world.run_for(Duration::from_secs(3))?;
    for coordinator in [1, 2, 3] {
        assert_eq!(run_check(&mut world, &[coordinator])?, DENIED);
    }
    Ok(())
}

#[test]
fn any_one_right_clock_of_four_ends_an_expired_grant() -> ScriptResult {
    [None, Some(1), Some(2), Some(3)].into_iter().try_for_each(check_expiry)
}

#[test]
fn a_grant_is_valid_as_soon_as_fast_clocks_are_corrected() -> ScriptResult {
    const HOUR_MS: i64 = 3_600_000;
    for fast_nodes in [&NODES[..], &NODES[2..]] {
        let mut world = start_with_grant(Config::default())?;
        let grant =
            DocumentChange::GrantUntil(build_user(0), Role::Editor, UnixTime(HOUR_MS as u64));
        complete_change(&mut world, &[1], build_write(grant))?;
        for (offset_ms, expected) in [(2 * HOUR_MS, DENIED), (0, ALLOWED)] {
            world.run_for(Duration::from_secs(1))?;
            for node in fast_nodes {
                world.inject_fault(Fault::SetClockOffset(*node, offset_ms))?;
            }
            assert_eq!(run_check(&mut world, &[1])?, expected);
        }
    }
    Ok(())
}

#[test]
fn a_suspended_account_follows_each_later_change() -> ScriptResult {
    let mut world = start_with_four_shards()?;
    let grant = build_document_write(0, DocumentChange::Grant(build_user(0), Role::Editor));
    let [suspension, resumption] = [WriteBody::SuspendAccount, WriteBody::ResumeAccount]
        .map(|build_body| Call::Write(vec![build_body(build_user(0))]));
    for (call, expected) in [
        (Call::Write(vec![grant]), ALLOWED),
        (suspension.clone(), DENIED),
        (resumption, ALLOWED),
        (suspension, DENIED),
    ] {
        world.complete_call(WRITER, &NODES, call)?;
        for _ in 0..2 {
            let check = start_check(&mut world, &NODES);
            assert_eq!(world.wait_for_result(check)?, expected);
        }
    }
    Ok(())
}

#[test]
pub(crate) fn a_deleted_account_is_never_resumed() -> ScriptResult {
    let mut world = start_with_grant(Config::default())?;
    for build_body in
        [WriteBody::DeleteAccount, WriteBody::SuspendAccount, WriteBody::ResumeAccount]
    {
        world.complete_call(WRITER, &NODES, Call::Write(vec![build_body(build_user(0))]))?;
        assert_eq!(run_check(&mut world, &NODES)?, DENIED);
    }
    Ok(())
}

#[test]
fn fixed_seeds_keep_every_property_and_reach_every_record() {
    use Counter::*;
    let mut total = Statistics::default();
    for seed in RECORD_SEED_BIT..RECORD_SEED_BIT + 40 {
        let result = run_seed(seed, false);
        total.merge_counts(&result.unwrap_or_else(|violation| panic!("seed {seed}: {violation}")));
    }
    let denials = [CycleDenial, ExpiryDenial, SuspensionDenial, InheritedStatus];
    let others = [InheritedRole, ExpiringRole, MembershipAnswer, RefusedMove, WriteWithActor];
    for counter in denials.into_iter().chain(others) {
        assert!(total.get_count(counter) >= 10, "too few of {counter:?}:\n{total}");
    }
}
