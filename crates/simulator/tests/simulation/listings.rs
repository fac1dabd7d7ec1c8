//! Listings beside changes of their items, faults and an upgrade.

use freshledger_client::DocumentQuery;
use freshledger_protocol::{DocumentChange, FormatVersion, GroupChange, Role};
use freshledger_simulator::records::{
    HIERARCHY_SEED_BIT, LISTING_SEED_BIT, RECORD_SEED_BIT, ROLE_SEED_BIT, run_listing_races,
};
use freshledger_simulator::workload::{
    build_document_write, build_group, build_group_write, build_move, build_user,
};
use freshledger_simulator::{
    Call, CallResult, Config, Counter, CrashKind, Fault, GATEWAY_SEED_BIT, ListingQuery,
    Statistics, World, run_seed,
};
use rayon::prelude::*;

use crate::script::*;

const RACE_SEED_COUNT: u64 = 60;

fn start_world(config: Config, seed: u64) -> ScriptResult<World> {
    let mut world = World::new(Config { shard_count: 3, ..config }, seed)?;
    world.wait_until_active(&NODES)?;
    Ok(world)
}

/// Without faults, every listing must end. Every other `seed` calls through gateways.
fn run_races(seed: u64) -> ScriptResult<Statistics> {
    let config = Config { has_gateways: seed % 2 == 1, ..Config::default() };
    let mut world = start_world(config, seed)?;
    for result in run_listing_races(&mut world, seed, 8)? {
        assert!(matches!(result, CallResult::Listed(_)), "seed {seed}: {result:?}");
    }
    Ok(world.collect_statistics())
}

/// Runs `seeds`, and requires that each of the listings' counters reaches `count_min`.
fn assert_listings(seeds: Vec<u64>, run: fn(u64) -> ScriptResult<Statistics>, count_min: u64) {
    let results = seeds
        .into_par_iter()
        .map(|seed| run(seed).unwrap_or_else(|it| panic!("seed {seed}: {it}")));
    let mut total = Statistics::default();
    results.collect::<Vec<_>>().iter().for_each(|statistics| total.merge_counts(statistics));
    for counter in [Counter::CompleteListing, Counter::RequiredItem, Counter::ChangedItem] {
        assert!(total.get_count(counter) >= count_min, "too few of {counter:?}:\n{total}");
    }
}

#[test]
fn listings_keep_their_promises_while_their_items_change() {
    assert_listings((0..RACE_SEED_COUNT).collect(), run_races, 50);
}

#[test]
fn fixed_seeds_keep_every_property_and_complete_listings() {
    let bits = [0, GATEWAY_SEED_BIT, RECORD_SEED_BIT | ROLE_SEED_BIT];
    let first_seeds = bits.map(|bits| bits | HIERARCHY_SEED_BIT | LISTING_SEED_BIT);
    let seeds = first_seeds.into_iter().flat_map(|seed| seed..seed + 8);
    assert_listings(seeds.collect(), |seed| run_seed(seed, false), 10);
}

fn build_listing() -> Call {
    Call::List(ListingQuery::Documents(DocumentQuery::new(build_user(0))), 2)
}

/// Returns a cell of an old `format_version`, in which user 0 reaches documents 0 to 8 through a group.
fn start_old_cell(format_version: FormatVersion, seed: u64) -> ScriptResult<World> {
    let mut world = start_world(Config { format_version, ..Config::default() }, seed)?;
    let grant = build_document_write(0, DocumentChange::Grant(build_group(0), Role::Viewer));
    let moves = (1..9).map(|document| build_move(document, Some(document / 3)));
    for body in moves.chain([grant, build_group_write(0, GroupChange::Add(build_user(0)))]) {
        complete_change(&mut world, &NODES, Call::Write(vec![body]))?;
    }
    Ok(world)
}

fn list_before_backfill() -> ScriptResult {
    let mut world = start_old_cell(FormatVersion::V4, 0)?;
    world.complete_call(WRITER, &NODES, Call::ActivateFormat)?;
    let call = world.start_call(READER, &NODES, build_listing(), CALL_TIMEOUT);
    assert_eq!(world.wait_for_result(call)?, CallResult::Unknown);
    Ok(())
}

#[test]
fn a_listing_is_refused_between_the_activation_and_the_backfill() -> ScriptResult {
    list_before_backfill()
}

/// The observer compares the reverse records with all edges when a shard's index becomes complete.
#[test]
fn a_backfill_ends_beside_writes_and_a_crash_at_any_step_and_its_listing_is_complete() {
    (0..40).into_par_iter().for_each(|step| {
        upgrade_beside_writes(step).unwrap_or_else(|it| panic!("step {step}: {it}"));
    });
}

fn upgrade_beside_writes(crash_step: u32) -> ScriptResult {
    let format_version = [FormatVersion::V3, FormatVersion::V4][crash_step as usize % 2];
    let mut world = start_old_cell(format_version, crash_step.into())?;
    let upgrade = world.start_call(READER, &NODES, Call::UpgradeCluster, 3 * CALL_TIMEOUT);
    let mut step = 0;
    while world.get_result(upgrade).is_none() || step <= crash_step {
        if step == crash_step {
            let node = NODES[step as usize % NODES.len()];
            world.inject_fault(Fault::Crash(node, CrashKind::Kill))?;
            world.inject_fault(Fault::Start(node))?;
        }
        let body = match step % 3 {
            0 => build_move(3 + step % 5, Some(step % 2)),
            1 => build_group_write(0, GroupChange::Add(build_user(step))),
            _ => build_group_write(0, GroupChange::Remove(build_user(step - 1))),
        };
        world.complete_call(WRITER, &NODES, Call::Write(vec![body]))?;
        step += 1;
    }
    if world.wait_for_result(upgrade)? != CallResult::Proven {
        world.complete_call(READER, &NODES, Call::UpgradeCluster)?;
    }
    assert!(
        world.collect_statistics().get_count(Counter::CompletedIndex) >= 3,
        "step {crash_step}"
    );
    assert_eq!(world.complete_call(READER, &NODES, build_listing())?, CallResult::Listed(9));
    Ok(())
}

#[cfg(feature = "broken-variants")]
#[test]
fn broken_variants_omit_or_repeat_an_item() {
    use freshledger_simulator::Property::{CompleteListing, UniqueItem};
    use freshledger_verifier::BrokenVariant::{
        ForgottenDocument, ListingBeforeBackfill, TruncatedRange,
    };

    use crate::broken_variants::assert_violation;

    let run_all_races = || (0..10 * RACE_SEED_COUNT).try_for_each(|it| run_races(it).map(drop));
    assert_violation(ListingBeforeBackfill, CompleteListing, list_before_backfill);
    assert_violation(TruncatedRange, CompleteListing, run_all_races);
    assert_violation(ForgottenDocument, UniqueItem, run_all_races);
}
