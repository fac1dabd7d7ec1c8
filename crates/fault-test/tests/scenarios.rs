//! Every scenario without a slow node.

mod scenario_support;

use freshledger_fault_test::checker::Report;
use freshledger_fault_test::scenarios::Scenario;
use scenario_support::{check_scenario, check_with_tenant_rates};

const SHARD_COUNT: u8 = 4;

macro_rules! define_scenario_tests {
    ($($name:ident: $scenario:ident,)*) => {$(
        #[test]
        fn $name() {
            check_scenario(Scenario::$scenario, SHARD_COUNT);
        }
    )*};
}

define_scenario_tests! {
    three_nodes_serve_after_two_are_killed: KillTwo,
    any_three_nodes_serve_after_all_five_are_killed: KillAll,
    every_node_shows_the_last_acknowledgement_of_a_killed_leader: KillLeader,
    resumed_leader_never_shows_a_revoked_grant: PauseLeader,
    nothing_is_answered_while_three_nodes_are_paused: PauseMajority,
    two_rebooted_nodes_recover_from_three_peers: PowerLossTwo,
    cold_start_waits_for_all_five_nodes: PowerLossAll,
    acknowledged_write_is_synced_on_a_majority: PowerLossAtWrite,
    roots_equal_a_replay_after_a_crash_at_each_checkpoint_step: PowerLossInCheckpoint,
    rebooted_third_node_waits_for_a_voucher: Vouch,
    two_old_disks_heal_from_peers: OldDisks,
    old_disks_and_lagging_peers_certify_nothing: OldMajority,
    two_empty_disks_heal_from_peers: EmptyDisks,
    two_truncated_disks_heal_from_peers: TruncatedDisks,
    two_bit_flipped_disks_heal_from_peers: BitFlippedDisks,
    full_disk_stops_its_node_and_loses_nothing: FullDisks,
    failed_fsync_stops_its_node_and_loses_nothing: FailingFsync,
    no_write_is_acknowledged_while_three_disks_cannot_sync: StalledFsync,
    isolated_leader_and_follower_answer_nothing: IsolatedLeader,
    nothing_is_answered_in_a_three_way_partition: ThreeWayPartition,
    only_the_majority_serves_in_a_one_way_partition: OneWayPartition,
    replica_five_seconds_behind_gives_no_stale_answer: LaggingReplica,
    delayed_grant_is_rejected_after_its_revocation: DelayedGrant,
    client_rejects_replayed_spliced_and_forged_responses: TamperingProxy,
    client_rejects_forged_responses_in_the_compact_encoding: ForgedCompactResponses,
    client_rejects_altered_compact_frames: AlteredCompactFrames,
    restore_is_right_despite_altered_greetings_hints_and_follow_ups: AlteredRestores,
    every_client_of_a_herd_restores: Herd,
    every_client_of_a_herd_reconnects_during_an_election: HerdInElection,
    herd_restores_beside_a_lagging_replica_and_a_paused_leader: HerdLagPause,
    overloaded_node_answers_or_refuses_every_request: Overload,
    replacement_survives_a_power_loss: ReplaceWithPowerLoss,
    replacement_survives_a_partition: ReplaceWithPartition,
    replacement_survives_a_crash_of_all_nodes: ReplaceWithCrash,
    stale_and_rolled_back_learners_never_show_a_revoked_grant: Learners,
    promoted_learner_with_an_old_disk_never_shows_a_revoked_grant: ReplaceWithLearner,
    moves_of_shards_survive_old_disks_and_a_crash_of_all_nodes: AddCell,
    killed_paused_and_isolated_gateways_never_show_a_revoked_grant: Gateways,
    cell_heals_after_the_loss_of_two_zones_in_turn_without_a_failed_call: HealZones,
    short_faults_cause_no_replacement_and_a_flapping_link_one: HealDisturbances,
    empty_spare_becomes_a_voter_despite_power_losses: HealWithEmptySpare,
    overlapping_random_faults_break_no_promise: Mixed,
    replica_cut_from_its_leader_hides_no_unacknowledged_write: UnacknowledgedWrite,
    last_write_of_a_quiet_shard_is_in_every_answer: QuietShard,
    signers_enforce_their_positions_for_a_lagging_coordinator_with_a_zone_down: LagWithZoneDown,
    rolled_back_coordinator_gets_no_stale_head_signed: RolledBackCoordinator,
    superseded_process_and_lagging_peers_certify_nothing: DuplicateProcess,
    delayed_read_never_allows_an_account_deleted_before_its_grant: DeletionDuringCheck,
    check_never_allows_after_it_proved_the_revocation: RevocationDuringCheck,
    resumed_coordinator_never_makes_a_narrowed_document_public: PausedCoordinator,
    no_kind_of_expired_widening_follows_a_narrowing: LateWidening,
    reissued_grant_expires_at_the_deadline_of_its_call: LateReissue,
    skewed_leader_extends_no_reissued_grant: SkewedReissue,
    leader_whose_clocks_stopped_accepts_no_expired_grant: StoppedClocks,
    only_a_clock_beyond_the_bound_is_reported_and_loses_its_shards: SkewedClock,
    delayed_read_never_combines_a_folder_with_a_document_that_has_left_it: MoveDuringCheck,
    no_late_move_extension_or_resumption_follows_a_narrowing: LateMove,
    delayed_read_never_allows_by_a_path_whose_records_never_coexisted: PathDuringCheck,
    no_late_unblock_or_subgroup_follows_a_narrowing: LateUnblock,
    delayed_move_never_revives_a_document_whose_folder_is_deleted: DeletionDuringMove,
    cycle_of_parents_denies_until_it_is_repaired: ParentCycle,
    empty_node_does_not_refuse_a_move_as_invalid: MoveThroughEmptyNode,
    one_signers_clock_ends_an_expired_entry: ExpiryByOneClock,
    role_change_by_hash_never_recreates_a_revoked_link: RoleChangeRace,
    canceled_reissue_expires_however_slow_its_first_attempt_was: CanceledReissue,
    late_grant_never_survives_a_revocation_of_all_grants: RevokeAllRace,
    stalled_disk_read_blocks_no_check_or_revocation_of_its_client: StalledRead,
}

#[test]
fn overlapping_random_faults_break_no_promise_with_folders_expiries_and_suspensions() {
    let report = check_with_tenant_rates(Scenario::Mixed, SHARD_COUNT, [8, 0]);
    let Report { move_count, expiring_count, suspension_count, actor_count, .. } = report;
    assert!(![move_count, expiring_count, suspension_count, actor_count].contains(&0));
}

#[test]
fn overlapping_random_faults_break_no_promise_with_subgroups_blocks_and_restrictions() {
    let report = check_with_tenant_rates(Scenario::Mixed, SHARD_COUNT, [0, 8]);
    let Report { subgroup_count, block_count, restriction_count, move_count, .. } = report;
    assert!(![subgroup_count, block_count, restriction_count, move_count].contains(&0));
}
