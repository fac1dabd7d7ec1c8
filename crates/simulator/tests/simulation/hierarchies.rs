//! Nested groups, blocks and final deletions: the models, and random runs.

use clap::ValueEnum;
use freshledger_protocol::{GroupChange, IndexWrite, Outcome, ShardId};
use freshledger_simulator::hierarchy_model::*;
use freshledger_simulator::records::HIERARCHY_SEED_BIT;
use freshledger_simulator::workload::{build_group_write, build_user};
use freshledger_simulator::{Call, CallResult, Config, Counter, Statistics, World, run_seed};
use rayon::prelude::*;

use crate::script::*;

#[test]
fn models_keep_the_superset_and_final_deletions() {
    let model = HierarchyModel { mover_count: 2, variant: None };
    for report in [model.check_superset(1), model.check_moves(2)] {
        assert_eq!((report.counterexample, report.is_goal_reachable), (None, true));
    }
}

#[test]
fn three_concurrent_movers_revive_no_document_unless_a_rule_is_removed() {
    use HierarchyVariant::*;
    let report = HierarchyModel { mover_count: 3, variant: None }.check_concurrent_moves(2);
    assert_eq!((report.counterexample, report.is_goal_reachable), (None, true));
    for variant in [DeleteDespiteDeparture, MoveDespiteDeparture, UnguardedNewPath] {
        let model = HierarchyModel { mover_count: 3, variant: Some(variant) };
        assert_eq!(
            model.check_concurrent_moves(1).violated_property,
            Some(FINAL_DELETION),
            "{variant:?}"
        );
    }
}

#[test]
fn move_without_records_on_its_new_chain_enters_a_deleted_folder() {
    let model =
        HierarchyModel { mover_count: 1, variant: Some(HierarchyVariant::UnguardedNewTree) };
    assert_eq!(model.check_concurrent_moves(1).violated_property, Some(NO_LATE_MOVE));
}

#[test]
fn each_variant_violates_its_properties() {
    use HierarchyVariant::*;
    for &variant in HierarchyVariant::value_variants() {
        let (breaks_superset, breaks_moves) = match variant {
            PruneWithoutConfirmation | BaseAfterReverse | UnrenewedIndex | PruneAtCurrentIndex => {
                (true, true)
            }
            SizeAfterRemoval | ReissueWithoutRecord | AdditionBeforeBackfill => (true, false),
            DeleteDespiteDeparture
            | MoveDespiteDeparture
            | UncheckedParent
            | UnguardedNewPath
            | PruneAfterRejection => (false, true),
            UnguardedNewTree => (false, false),
        };
        let model = HierarchyModel { mover_count: 2, variant: Some(variant) };
        let expected = breaks_superset.then_some(SUPERSET);
        assert_eq!(model.check_superset(1).violated_property, expected, "{variant:?}");
        if breaks_moves {
            assert_eq!(model.check_moves(1).violated_property, Some(FINAL_DELETION), "{variant:?}");
        }
    }
}

#[test]
fn fixed_seeds_keep_every_property_and_reach_every_record() {
    use Counter::*;
    let seeds = (HIERARCHY_SEED_BIT..HIERARCHY_SEED_BIT + 60).into_par_iter();
    let results =
        seeds.map(|seed| run_seed(seed, false).unwrap_or_else(|it| panic!("seed {seed}: {it}")));
    let mut total = Statistics::default();
    results.collect::<Vec<_>>().iter().for_each(|statistics| total.merge_counts(statistics));
    let moves = [Departure, RejectedDeparture, WriteBehindDeparture];
    for counter in moves.into_iter().chain([ReversePrune, RefusedSubgroup, NestedRole, BlockDenial])
    {
        assert!(total.get_count(counter) >= 10, "too few of {counter:?}:\n{total}");
    }
    // Only every fourth seed starts in an older format, and a quarter of those end their backfill.
    let mut older_seeds = (HIERARCHY_SEED_BIT + 63..HIERARCHY_SEED_BIT + 200).step_by(4);
    while total.get_count(CompletedIndex) == 0
        && let Some(seed) = older_seeds.next()
    {
        total.merge_counts(&run_seed(seed, false).unwrap_or_else(|it| panic!("seed {seed}: {it}")));
    }
    assert!(total.get_count(CompletedIndex) > 0, "no backfill has ended:\n{total}");
}

fn begin_backfill(world: &mut World, id: u8) -> ScriptResult {
    let begin = IndexWrite::Begin { shard: ShardId(0), id: [id; 16] };
    let result = world.complete_call(WRITER, &[1], Call::Write(vec![begin.into()]))?;
    assert_eq!(result, CallResult::Written(vec![Outcome::Unchanged]));
    Ok(())
}

fn add_member(world: &mut World, user: u32) -> ScriptResult {
    let addition = build_group_write(0, GroupChange::Add(build_user(user)));
    let result = world.complete_call(READER, &[1], Call::Write(vec![addition]))?;
    assert_eq!(result, CallResult::Written(vec![Outcome::Changed]));
    Ok(())
}

/// The second addition's base follows the begins with ids 1 and 2, and precedes the one with `last_id`.
#[test]
fn begin_makes_earlier_bases_stale_unless_its_id_is_the_current_one() -> ScriptResult {
    for (last_id, expected_count) in [(1, 1), (2, 0), (3, 1)] {
        let mut world = start_with_grant(Config::default())?;
        [1, 2].into_iter().try_for_each(|id| begin_backfill(&mut world, id))?;
        // The client caches the receipt's head, and that the shard has an index.
        add_member(&mut world, 0)?;
        begin_backfill(&mut world, last_id)?;
        add_member(&mut world, 1)?;
        let stale_count = world.collect_statistics().get_count(Counter::StaleBaseWrite);
        assert_eq!(stale_count, expected_count, "last_id {last_id}");
    }
    Ok(())
}

/// Of two overlapping upgrades, one reissues a begin that was applied before the other's.
#[test]
fn reissued_begin_of_an_outdated_backfill_keeps_every_property() -> ScriptResult {
    run_seed(5_117_781_003, false).map(drop)
}
