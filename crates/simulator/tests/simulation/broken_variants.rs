//! Shows that the checks can fail: without one safety rule, a script or a seed that otherwise
//! passes must end in a violation. The rules that need control over single Raft messages are
//! scripted in the replica crate's module of the same name.

use freshledger_replica::BrokenVariant;
use freshledger_simulator::records::{CheckRace, LateWrite, RECORD_SEED_BIT};
use freshledger_simulator::{GatewayForgery, Property, STOPPED_CLOCK_SEED_BIT, Variant, run_seed};
use freshledger_verifier::BrokenVariant::{
    IgnoredUntrash, SelfSignedSizes, SinglePassRevokeAll, TrustedDecidedList, UnboundRoundNonce,
    UnboundedAttemptLifetime, UncheckedReissue, UncommittedAnchor, UnfencedRevokeAll,
    UnvalidatedAccount, UnverifiedSizes,
};

use crate::account_races::*;
use crate::commit_positions::*;
use crate::freshness_races::*;
use crate::gateways::{check_after_revocation, check_during_deletion};
use crate::late_writes::*;
use crate::learners::*;
use crate::records::*;
use crate::recoveries::*;
use crate::recovery_traces::*;
use crate::restores::*;
use crate::script::ScriptResult;
use crate::send_times::*;
use crate::stopped_clocks::*;
use crate::write_races::*;

fn run_with_variant<T>(
    variant: impl Into<Variant>,
    run: impl FnOnce() -> ScriptResult<T>,
) -> Option<Property> {
    Variant::set_enabled(Some(variant.into()));
    let result = run();
    Variant::set_enabled(None);
    result.err().map(|violation| violation.property)
}

#[track_caller]
pub(crate) fn assert_violation(
    variant: impl Into<Variant>,
    expected: Property,
    script: fn() -> ScriptResult,
) {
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
fn signed_floors_omit_a_revocation_that_a_majority_applied() {
    for script in [
        a_slow_coordinator_does_not_omit_an_unacknowledged_revocation,
        a_coordinator_without_a_link_to_the_leader_never_serves_an_idle_shard_stale,
    ] {
        assert_violation(BrokenVariant::SignedFloors, Property::MajorityApplied, script);
    }
}

#[test]
fn signed_floors_are_below_the_commit_positions_with_a_zone_down() {
    let script = a_slow_coordinator_does_not_omit_what_its_signers_applied_with_a_zone_down;
    assert_violation(BrokenVariant::SignedFloors, Property::CommitPosition, script);
}

#[test]
fn closed_rounds_let_a_faulty_coordinator_choose_the_floor() {
    for script in [
        no_peer_signs_the_old_head_of_a_rolled_back_coordinator,
        peers_sign_only_current_heads_for_a_lying_coordinator,
    ] {
        assert_violation(BrokenVariant::ClosedRounds, Property::SignerIndependence, script);
    }
}

#[test]
fn keeping_rounds_across_incarnations_lets_a_superseded_process_hide_a_revocation() {
    let script = a_superseded_process_does_not_hide_an_unacknowledged_revocation;
    assert_violation(
        BrokenVariant::KeepRoundsAcrossIncarnations,
        Property::MajorityApplied,
        script,
    );
}

#[test]
fn an_unvalidated_account_allows_a_user_who_never_had_access() {
    for script in [
        a_check_does_not_combine_an_account_with_an_anyone_grant_after_its_deletion,
        a_check_does_not_combine_an_account_with_a_membership_after_its_deletion,
        a_follow_up_does_not_combine_an_account_with_a_later_membership,
    ] {
        assert_violation(UnvalidatedAccount, Property::AtomicAllow, script);
    }
}

#[test]
fn a_greeting_on_one_nodes_authority_allows_a_user_who_never_had_access() {
    let script = a_forged_greeting_does_not_make_a_later_membership_look_old;
    for variant in [UnverifiedSizes, SelfSignedSizes] {
        assert_violation(variant, Property::AtomicAllow, script);
    }
}

#[test]
fn own_commit_positions_cover_writes_that_have_not_taken_effect() {
    let script = a_greeting_omits_a_write_that_only_two_replicas_have_applied;
    assert_violation(BrokenVariant::OwnSizesAsQuorumSizes, Property::AtomicAllow, script);
}

#[test]
fn an_ignored_untrash_allows_a_user_who_had_no_access_during_the_check() {
    let script = a_check_does_not_combine_an_account_with_an_untrash_after_its_deletion;
    assert_violation(IgnoredUntrash, Property::AtomicAllow, script);
}

#[test]
fn skipping_read_index_catch_up_shows_a_revoked_grant() {
    let script = a_restarted_signer_does_not_sign_below_its_earlier_signature;
    assert_violation(BrokenVariant::NoReadIndexCatchUp, Property::Revocation, script);
}

#[test]
fn recording_a_floor_while_inactive_shows_a_revoked_grant() {
    let script = a_round_first_seen_before_read_index_catch_up_gets_its_floor_after_it;
    assert_violation(BrokenVariant::FloorWhileInactive, Property::Revocation, script);
}

#[test]
fn a_write_that_never_expires_follows_a_later_narrowing() {
    let (variant, expected) = (BrokenVariant::WritesNeverExpire, Property::WriteDeadline);
    let script = an_expired_grant_does_not_follow_the_revocation_of_another_principal;
    assert_violation(variant, expected, script);
    // A seed ends at its first violation. An expired write before its deadline violates only these.
    let earlier_properties = [Property::LateWrite, Property::QuietObject];
    let mut violated =
        (0..1_000).filter_map(|seed| run_with_variant(variant, || run_seed(seed, false)));
    assert_eq!(violated.find(|property| !earlier_properties.contains(property)), Some(expected));
}

#[test]
fn uncompared_clocks_let_a_late_grant_follow_a_narrowing() {
    let (variant, expected) = (BrokenVariant::UncomparedClocks, Property::WriteDeadline);
    for script in [
        an_expired_grant_is_rejected_whenever_the_leaders_clock_is_set_back,
        a_rejection_by_a_fast_leader_does_not_extend_the_reissue,
    ] {
        assert_violation(variant, expected, script);
    }
}

#[test]
fn unconfirmed_timestamps_let_a_paused_leader_accept_a_late_grant() {
    let (variant, expected) = (BrokenVariant::UnconfirmedTimestamps, Property::WriteDeadline);
    assert_violation(variant, expected, a_leader_whose_clocks_stopped_rejects_an_expired_grant);
    let script = a_new_cells_leader_whose_clocks_stopped_rejects_an_expired_grant;
    assert_violation(variant, expected, script);
    let script = a_narrowing_that_is_stamped_by_stopped_clocks_still_counts;
    assert_violation(variant, Property::QuietObject, script);
    let is_found = |seed| run_with_variant(variant, || run_seed(seed, false)) == Some(expected);
    assert!((STOPPED_CLOCK_SEED_BIT..STOPPED_CLOCK_SEED_BIT + 1_000).any(is_found));
}

#[test]
fn each_rule_for_send_times_keeps_a_canceled_grant_from_a_quiet_document() {
    let script = a_canceled_grant_follows_no_narrowing_of_a_quiet_document;
    assert_violation(BrokenVariant::AllObjectsContended, Property::QuietObject, script);
    let script = a_narrowing_that_is_stamped_early_by_the_bound_still_counts;
    assert_violation(BrokenVariant::ExactSendTimes, Property::QuietObject, script);
    let script = a_narrowing_that_is_stamped_by_an_unchecked_clock_still_counts;
    assert_violation(BrokenVariant::UncheckedSendTimes, Property::QuietObject, script);
}

#[test]
fn an_unchecked_reissue_recreates_a_revoked_link() {
    let script = a_role_change_by_hash_does_not_recreate_a_revoked_link;
    assert_violation(UncheckedReissue, Property::RoleChange, script);
}

#[test]
fn an_unbounded_lifetime_lets_a_canceled_grant_follow_a_later_narrowing() {
    for script in [
        a_canceled_reissue_expires_however_slow_its_first_attempt_was,
        a_canceled_first_attempt_expires_however_slow_the_previous_write_was,
    ] {
        assert_violation(UnboundedAttemptLifetime, Property::AbandonedWrite, script);
    }
}

#[test]
fn revoke_all_without_its_fence_or_its_second_pass_leaves_a_late_grant() {
    let script = a_grant_with_an_unknown_outcome_does_not_survive_revoke_all;
    assert_violation(UnfencedRevokeAll, Property::RevokeAll, script);
    let script = an_unexpired_reissue_of_a_canceled_grant_does_not_survive_revoke_all;
    assert_violation(SinglePassRevokeAll, Property::RevokeAll, script);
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

#[test]
fn each_rule_for_chains_expiries_and_suspensions_decides_a_race() {
    use CheckRace::*;
    use freshledger_verifier::BrokenVariant::*;
    for (variant, race, expected) in [
        (UnvalidatedLowerChain, FolderSharedAfterExit, Property::AtomicAllow),
        (UnvalidatedLowerChain, GroupJoinedAfterExit, Property::AtomicAllow),
        (UnvalidatedUpperChain, FolderUntrashedAfterRevocation, Property::AtomicAllow),
        (IgnoredMove, EntryAfterRevocation, Property::AtomicAllow),
        (UninheritedStatus, GrantAfterFolderTrashed, Property::AtomicAllow),
        (UnvalidatedStatus, FolderDeletedAfterExit, Property::AtomicStatus),
        (UnvalidatedStatus, ChainReversed, Property::AtomicStatus),
        (IgnoredSuspension, GrantAfterSuspension, Property::AtomicAllow),
        (UnvalidatedAccount, GrantAfterSuspension, Property::AtomicAllow),
        (IgnoredResumption, ResumptionAfterRevocation, Property::AtomicAllow),
        (IgnoredUnblockStart, UnblockAfterRevocation, Property::AtomicAllow),
        (IgnoredMove, InheritanceAfterRevocation, Property::AtomicAllow),
        (UntimedExpiry, GrantExpires, Property::Expiry),
        (IgnoredMembershipExpiry, MembershipExpires, Property::Expiry),
        (UnvalidatedTime, GroupJoinedAfterExpiry, Property::Expiry),
        (OmittedActor, GrantExpires, Property::Actor),
    ] {
        assert_eq!(run_with_variant(variant, || check_race(race)), Some(expected), "{variant:?}");
    }
    for (variant, right_signer) in [(IgnoredClientTime, None), (IgnoredSignersTime, Some(3))] {
        assert_eq!(
            run_with_variant(variant, || check_expiry(right_signer)),
            Some(Property::Expiry)
        );
    }
    let script = concurrent_moves_form_a_cycle_that_denies_until_it_is_repaired;
    assert_violation(IgnoredCycle, Property::AtomicAllow, script);
    assert_violation(IgnoredCycle, Property::AtomicAllow, one_ancestor_beyond_the_limit_denies);
}

#[test]
fn each_rule_for_moves_expiries_and_resumptions_rejects_a_write() {
    use BrokenVariant::*;
    use LateWrite::*;
    for (variant, kinds) in [
        (MoveNeverWidens, &[MoveAfterRevocation, MoveAfterMove, ExitAfterRevocation][..]),
        (MoveNeverNarrows, &[GrantAfterMove]),
        (UncomparedExpiries, &[GrantAfterNewExpiry, ExtensionAfterRemoval]),
        (ResumptionNeverWidens, &[ResumptionAfterSuspension]),
    ] {
        for kind in kinds {
            let property = run_with_variant(variant, || check_late_write(*kind));
            assert_eq!(property, Some(Property::WriteDeadline), "{kind:?}");
        }
    }
    let script = || check_late_write(PermanentGrantAfterExpiringGrant);
    assert_violation(UncomparedExpiries, Property::LateWrite, script);
    assert_violation(
        ResumableDeletion,
        Property::Linearizability,
        a_deleted_account_is_never_resumed,
    );
}

#[test]
fn random_seeds_find_the_variants_of_chains_expiries_and_moves() {
    use freshledger_verifier::BrokenVariant::{IgnoredSignersTime, UnvalidatedLowerChain};
    for (variant, expected) in [
        (Variant::from(UnvalidatedLowerChain), Property::AtomicAllow),
        (IgnoredSignersTime.into(), Property::Expiry),
        (BrokenVariant::MoveNeverWidens.into(), Property::WriteDeadline),
    ] {
        let is_found = |seed| run_with_variant(variant, || run_seed(seed, false)) == Some(expected);
        assert!((RECORD_SEED_BIT..RECORD_SEED_BIT + 1_000).any(is_found), "{variant:?}");
    }
}

/// Guards the random generator: a change that makes its faults harmless fails here.
#[test]
fn random_seeds_find_the_variants_that_need_few_steps() {
    let cases = [
        (BrokenVariant::AcknowledgeAtRaftCommit.into(), Property::Freshness),
        (BrokenVariant::NoFloorCheck.into(), Property::Freshness),
        (BrokenVariant::NoReadIndexCatchUp.into(), Property::Freshness),
        (BrokenVariant::NoRecoveryTarget.into(), Property::Agreement),
        (BrokenVariant::KeepRoundsAcrossIncarnations.into(), Property::Freshness),
        (BrokenVariant::SignedFloors.into(), Property::MajorityApplied),
        (BrokenVariant::UncomparedClocks.into(), Property::WriteDeadline),
        (BrokenVariant::ClosedRounds.into(), Property::SignerIndependence),
        (Variant::from(UnvalidatedAccount), Property::AtomicAllow),
        (UnverifiedSizes.into(), Property::AtomicAllow),
        (SelfSignedSizes.into(), Property::AtomicAllow),
        (BrokenVariant::OwnSizesAsQuorumSizes.into(), Property::AtomicAllow),
        (UncheckedReissue.into(), Property::RoleChange),
        (UnboundedAttemptLifetime.into(), Property::AbandonedWrite),
        (UnfencedRevokeAll.into(), Property::RevokeAll),
        (SinglePassRevokeAll.into(), Property::RevokeAll),
    ];
    // The enabled variant is thread-local.
    std::thread::scope(|scope| {
        for (variant, expected) in cases {
            let is_found =
                move |seed| run_with_variant(variant, || run_seed(seed, false)) == Some(expected);
            scope.spawn(move || assert!((0..1_000).any(is_found), "{variant:?}"));
        }
    });
}

#[test]
fn a_learner_depends_on_the_floors_and_sizes_of_voters() {
    let script = one_floor_overrides_a_lagging_learner_and_its_delegate;
    assert_violation(BrokenVariant::NoFloorCheck, Property::Revocation, script);
    let script = a_learners_greeting_omits_a_write_that_only_two_voters_have_applied;
    assert_violation(BrokenVariant::LearnerSizesAsQuorumSizes, Property::AtomicAllow, script);
    let script = a_learners_forged_greeting_does_not_make_a_later_membership_look_old;
    assert_violation(UnverifiedSizes, Property::AtomicAllow, script);
}

#[test]
fn a_learners_lease_never_ends_unless_it_needs_three_current_voters() {
    let script = a_learner_that_hears_only_two_voters_loses_its_lease;
    assert_violation(BrokenVariant::LearnerLeaseFromTwoVoters, Property::Progress, script);
    let script = a_superseded_voter_does_not_extend_a_learners_lease;
    assert_violation(BrokenVariant::LearnerIgnoresIncarnations, Property::Progress, script);
}

#[test]
fn a_move_needs_each_of_its_rules() {
    use BrokenVariant::*;

    use crate::moves::*;
    let script = an_election_in_the_source_after_the_seal_does_not_reach_the_log;
    assert_violation(ApplyAfterSeal, Property::Agreement, script);
    let script = a_new_cell_that_is_cut_off_waits_for_the_seal;
    assert_violation(CampaignBeforeSeal, Property::Agreement, script);
    let script = the_source_keeps_its_shards_until_the_new_cell_is_active;
    assert_violation(UncheckedMovePhase, Property::Durability, script);
    let script = a_source_member_gives_no_statement_before_log_recovery;
    assert_violation(StatementBeforeRecovery, Property::Majority, script);
    let script = a_fenced_shard_does_not_resume_in_the_new_cell;
    assert_violation(StatementDespiteFence, Property::Fencing, script);
    assert_violation(ServeBeforeActivation, Property::AtomicAllow, script);
    let script = slow_clocks_in_the_new_cell_do_not_extend_an_expiry;
    assert_violation(UncomparedSourceClocks, Property::WriteDeadline, script);
}

#[test]
fn membership_in_the_log_needs_each_of_its_rules() {
    use BrokenVariant::*;

    use crate::healing::*;
    let script = two_retired_voters_beside_an_old_disk_certify_nothing;
    assert_violation(TwoRecoveredPeers, Property::Durability, script);
    let script = of_two_competing_decisions_only_the_first_is_signed;
    assert_violation(SecondDecision, Property::OneSuccessor, script);
    assert_violation(SignUnappliedTransition, Property::OneSuccessor, script);
    let script = a_decision_that_follows_a_hold_in_the_log_has_no_effect;
    assert_violation(DecideDuringHold, Property::OneSuccessor, script);
}

#[test]
fn unbound_round_nonce_shows_a_revoked_grant() {
    assert_violation(UnboundRoundNonce, Property::Revocation, || {
        check_after_revocation(GatewayForgery::CachedHeads)
    });
}

#[test]
fn trusting_a_gateway_about_instants_allows_a_user_who_never_had_access() {
    assert_violation(TrustedDecidedList, Property::AtomicAllow, || {
        check_during_deletion(Some(GatewayForgery::HiddenRace)).map(drop)
    });
    assert_violation(UncommittedAnchor, Property::AtomicAllow, || {
        check_during_deletion(Some(GatewayForgery::LateAnchors)).map(drop)
    });
}

#[test]
fn each_broken_recovery_loses_a_write_or_fences_the_new_generation() {
    let [lost_disks, uncommitted_write, lost_head]: [fn() -> ScriptResult; 3] = [
        only_a_new_generation_serves_after_three_lost_disks,
        a_write_survives_in_the_uncommitted_entries_of_one_disk,
        a_lost_head_does_not_fence_the_new_generation,
    ];
    assert_violation(BrokenVariant::IndexStaysComplete, Property::Durability, lost_disks);
    assert_violation(BrokenVariant::LostCredentialRevocation, Property::Revocation, lost_disks);
    assert_violation(
        BrokenVariant::RecoveryFromCommitIndex,
        Property::Durability,
        uncommitted_write,
    );
    assert_violation(BrokenVariant::GenerationAtOtherHead, Property::Agreement, uncommitted_write);
    assert_violation(BrokenVariant::EvidenceFromRetiredKeys, Property::Fencing, lost_head);
}
