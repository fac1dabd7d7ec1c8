//! Writes with a required role, against the ways in which their actor can lose it.

use std::time::Duration;

use freshledger_protocol::{DocumentChange, GroupChange, Outcome, Rejection, Role, ShardMask};
use freshledger_simulator::records::{
    HIERARCHY_SEED_BIT, ROLE_SEED_BIT, RoleLoss, run_guarded_write,
};
use freshledger_simulator::workload::{
    build_document_write, build_group, build_group_write, build_user,
};
use freshledger_simulator::{
    Call, CallResult, Config, Counter, CrashKind, Fault, Property, Statistics, Violation, World,
    run_seed,
};
use rayon::prelude::*;

use crate::script::*;

fn start_world(shard_count: u8) -> ScriptResult<World> {
    let mut world = World::new(Config { shard_count, ..Config::default() }, 0)?;
    world.wait_until_active(&NODES)?;
    world.run_for(Duration::from_secs(1))?;
    Ok(world)
}

fn lose_role(loss: RoleLoss) -> ScriptResult {
    let mut world = start_world(3)?;
    let expected = CallResult::Written(vec![Outcome::Rejected(Rejection::MissingRole)]);
    assert_eq!(run_guarded_write(&mut world, loss)?, Some(expected), "{loss:?}");
    let statistics = world.collect_statistics();
    let counts =
        [Counter::ExpiredRole, Counter::RejectedGuardedWrite].map(|it| statistics.get_count(it));
    assert_eq!(counts.iter().sum::<u64>(), 1, "the write was sent before {loss:?}");
    Ok(())
}

#[test]
fn a_delayed_write_is_rejected_after_every_loss_of_its_role() -> ScriptResult {
    RoleLoss::ALL.into_iter().try_for_each(lose_role)
}

/// The leader's clocks stop while the check is valid, and the write arrives after it has expired.
#[test]
fn a_leader_whose_clocks_stopped_rejects_an_expired_check() -> ScriptResult {
    let mut world = start_world(1)?;
    let grant = build_document_write(0, DocumentChange::Grant(build_group(0), Role::Editor));
    for body in [grant, build_group_write(0, GroupChange::Add(build_user(1)))] {
        complete_change(&mut world, &[1], Call::Write(vec![body]))?;
    }
    [4, 5].into_iter().try_for_each(|it| world.inject_fault(Fault::Crash(it, CrashKind::Kill)))?;
    world.run_for(Duration::from_secs(2))?;
    let leader = get_leader(&world, 1).expect("three members elect a leader");
    let body = build_document_write(0, DocumentChange::Revoke(build_user(0)));
    let call = Call::GuardedWrite(build_user(1), Role::Editor, vec![body]);
    let call = world.start_call(READER, &[leader], call, CALL_TIMEOUT);
    while world.count_attempts(call) == 0 {
        world.inject_fault(Fault::HoldRequests(READER, ShardMask::EMPTY))?;
        world.inject_fault(Fault::HoldRequests(READER, ShardMask(u64::MAX)))?;
        world.run_for(Duration::from_millis(20))?;
    }
    world.cancel_call(call)?;
    world.inject_fault(Fault::PauseWithClocks(leader))?;
    world.run_for(Duration::from_millis(700))?;
    world.inject_fault(Fault::HoldRequests(READER, ShardMask::EMPTY))?;
    world.run_for(Duration::from_millis(10))?;
    world.inject_fault(Fault::Resume(leader))?;
    world.run_for(Duration::from_millis(100))?;
    world.inject_fault(Fault::SetClockOffset(leader, 0))?;
    world.run_for(Duration::from_secs(2))?;
    match world.collect_statistics().get_count(Counter::GuardedWrite) {
        0 => Ok(()),
        _ => Err(Violation {
            property: Property::RequiredRole,
            detail: "the expired write applied".to_owned(),
        }),
    }
}

#[cfg(feature = "broken-variants")]
#[test]
fn broken_variants_apply_a_late_write() {
    use freshledger_replica::BrokenVariant::{
        IgnoredGrantee, RoleNeverExpires, UnconfirmedRoleTime,
    };
    use freshledger_verifier::BrokenVariant::{ReissueWithoutCheck, ReturnWithoutBarrier};

    use crate::broken_variants::assert_violation;

    let property = Property::RequiredRole;
    assert_violation(IgnoredGrantee, property, || lose_role(RoleLoss::Revocation));
    assert_violation(IgnoredGrantee, property, || lose_role(RoleLoss::Block));
    assert_violation(RoleNeverExpires, property, || lose_role(RoleLoss::Removal));
    assert_violation(ReissueWithoutCheck, property, || lose_role(RoleLoss::Suspension));
    assert_violation(ReturnWithoutBarrier, property, || lose_role(RoleLoss::FolderBlock));
    assert_violation(
        UnconfirmedRoleTime,
        property,
        a_leader_whose_clocks_stopped_rejects_an_expired_check,
    );
}

#[test]
fn fixed_seeds_keep_every_property_and_reach_every_outcome() {
    use Counter::*;
    let first_seed = HIERARCHY_SEED_BIT | ROLE_SEED_BIT;
    let seeds = (first_seed..first_seed + 30).into_par_iter();
    let results =
        seeds.map(|seed| run_seed(seed, false).unwrap_or_else(|it| panic!("seed {seed}: {it}")));
    let mut total = Statistics::default();
    results.collect::<Vec<_>>().iter().for_each(|statistics| total.merge_counts(statistics));
    for counter in [GuardedWrite, ExpiredRole, RejectedGuardedWrite, MissingRole] {
        assert!(total.get_count(counter) >= 5, "too few of {counter:?}:\n{total}");
    }
}
