//! Shows that the checks can fail: without one safety rule, a script or a seed that otherwise
//! passes must end in a violation. The rules that need control over single Raft messages are
//! scripted in the replica crate's module of the same name.

use freshledger_replica::BrokenVariant;
use freshledger_simulator::{Property, run_seed};

use crate::freshness_races::*;
use crate::recovery_traces::*;
use crate::script::ScriptResult;

fn run_with_variant<T>(
    variant: BrokenVariant,
    run: impl FnOnce() -> ScriptResult<T>,
) -> Option<Property> {
    BrokenVariant::set_enabled(Some(variant));
    let result = run();
    BrokenVariant::set_enabled(None);
    result.err().map(|violation| violation.property)
}

#[track_caller]
fn assert_violation(variant: BrokenVariant, expected: Property, script: fn() -> ScriptResult) {
    assert_eq!(run_with_variant(variant, script), Some(expected));
}

#[test]
fn acknowledging_at_raft_commit_shows_a_revoked_grant() {
    let script = a_commit_that_only_the_leader_knows_is_not_acknowledged;
    assert_violation(BrokenVariant::AcknowledgeAtRaftCommit, Property::Revocation, script);
}

#[test]
fn signing_below_the_floor_shows_a_revoked_grant() {
    let script = one_floor_overrides_two_lagging_replicas;
    assert_violation(BrokenVariant::NoFloorCheck, Property::Revocation, script);
}

#[test]
fn skipping_gate_2_shows_a_revoked_grant() {
    let script = a_restarted_signer_does_not_sign_below_its_earlier_signature;
    assert_violation(BrokenVariant::NoGate2, Property::Revocation, script);
}

#[test]
fn recording_a_floor_while_inactive_shows_a_revoked_grant() {
    let script = a_round_first_seen_before_gate_2_gets_its_floor_after_gate_2;
    assert_violation(BrokenVariant::FloorWhileInactive, Property::Revocation, script);
}

#[test]
fn keeping_answers_across_incarnations_loses_a_revocation() {
    let script = a_slow_cold_start_does_not_mix_answers_from_before_and_after_a_wipe;
    assert_violation(BrokenVariant::KeepAnswersAcrossIncarnations, Property::Durability, script);
}

#[test]
fn ignoring_a_higher_own_incarnation_excludes_the_node_forever() {
    let script = an_aborted_recovery_leaves_a_higher_incarnation_at_one_peer;
    assert_violation(BrokenVariant::IgnoreHigherOwnIncarnation, Property::Progress, script);
}

/// Guards the random generator: a change that makes its faults harmless fails here.
#[test]
fn random_seeds_find_the_variants_that_need_few_steps() {
    for (variant, expected) in [
        (BrokenVariant::AcknowledgeAtRaftCommit, Property::Freshness),
        (BrokenVariant::NoFloorCheck, Property::Freshness),
        (BrokenVariant::NoGate2, Property::Freshness),
        (BrokenVariant::NoRecoveryTarget, Property::Agreement),
    ] {
        let is_found = |seed| run_with_variant(variant, || run_seed(seed, false)) == Some(expected);
        assert!((0..1_000).any(is_found), "{variant:?}");
    }
}
