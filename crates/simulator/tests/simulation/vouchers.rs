//! Vouchers end a wait without breaking a promise, if the vouched disks hold every write.

use std::time::Duration;

use freshledger_simulator::{
    CallResult, Config, Counter, CrashKind, FIRST_VOUCHER_SEED, Fault, Statistics, World, run_seed,
};
use rayon::prelude::*;

use crate::script::*;

fn start_with_replicated_revocation() -> ScriptResult<World> {
    let mut world = start_with_grant(Config::default())?;
    complete_change(&mut world, &NODES, build_revocation())?;
    world.run_for(Duration::from_secs(1)).map(|()| world)
}

#[test]
fn two_vouched_disks_recover_three_lost_ones_after_a_reset() -> ScriptResult {
    let mut world = start_with_replicated_revocation()?;
    let size = get_size(&world, 4);
    world.lose_disks(&[1, 2, 3])?;
    world.vouch_for_node(4)?;
    assert_eq!(run_check(&mut world, &NODES)?, CallResult::Unknown);
    world.vouch_for_node(5)?;
    assert_denied_after_healing(&mut world)?;
    assert!(get_size(&world, 4) > size, "the log has no reset");
    Ok(())
}

#[test]
fn vouchers_for_a_cold_start_accept_no_later_loss() -> ScriptResult {
    let mut world = start_with_replicated_revocation()?;
    for node in NODES {
        world.inject_fault(Fault::Crash(node, CrashKind::PowerLoss))?;
    }
    for node in [4, 5] {
        world.inject_fault(Fault::Start(node))?;
        world.vouch_for_node(node)?;
    }
    world.lose_disks(&[1, 2, 3])?;
    world.run_for(Duration::from_secs(3))?;
    assert_eq!(run_check(&mut world, &NODES)?, CallResult::Unknown);
    [4, 5].into_iter().try_for_each(|node| world.vouch_for_node(node))?;
    assert_denied_after_healing(&mut world)
}

#[test]
fn random_runs_with_three_lost_disks_lose_only_what_the_vouched_disks_lack() {
    let seeds = FIRST_VOUCHER_SEED..FIRST_VOUCHER_SEED + 40;
    let results: Vec<_> = seeds.into_par_iter().map(|seed| (seed, run_seed(seed, false))).collect();
    let mut total = Statistics::default();
    for (seed, result) in results {
        total.merge_counts(&result.unwrap_or_else(|violation| panic!("seed {seed}: {violation}")));
    }
    for counter in [Counter::ThreeLostDisks, Counter::LostWrites, Counter::LostHandover] {
        assert!(total.get_count(counter) > 0, "no {counter:?}:\n{total}");
    }
}
