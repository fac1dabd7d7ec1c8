# Which tests keep each promise

A passing suite does not show that each promise has a test, or that the test can fail. So each promise was mapped to its tests,
and to a broken variant that they must catch. The manual once held such a map for about 200 statements. It took 4,000 words that
mostly repeated the tests' names, so only the parts that the names do not give are kept here, as of commit `7d474e0`.
Each test is named as `crate: test`.

## Promises and requirements

The README's promises 1 to 5 are P1 to P5, and its promise 6 is R4.

| | Subject | Tests |
| --- | --- | --- |
| P1 | Durability | fault-test: `three_nodes_serve_after_two_are_killed`, `any_three_nodes_serve_after_all_five_are_killed`, `acknowledged_write_is_synced_on_a_majority` |
| P2 | Freshness | fault-test: `every_node_shows_the_last_acknowledgement_of_a_killed_leader`, `replica_five_seconds_behind_gives_no_stale_answer`; simulator: `no_state_certifies_a_stale_head` |
| P3 | No fork or rollback | fault-test: `old_disks_and_lagging_peers_certify_nothing`, `overlapping_random_faults_break_no_promise`; verifier: `head_that_does_not_extend_the_known_head_is_evidence`, `conflicting_head_gives_fork_evidence_with_and_without_a_frontier` |
| P4 | Revocations and deletions hold | fault-test: `resumed_leader_never_shows_a_revoked_grant`, `delayed_grant_is_rejected_after_its_revocation`, `herd_restores_beside_a_lagging_replica_and_a_paused_leader` |
| P5 | No unproven answer | fault-test: `nothing_is_answered_while_three_nodes_are_paused`, `nothing_is_answered_in_a_three_way_partition`, `only_the_majority_serves_in_a_one_way_partition` |
| R1 | Heads cover the signers' commit positions | fault-test: `last_write_of_a_quiet_shard_is_in_every_answer`; simulator: `a_slow_coordinator_does_not_omit_what_its_signers_applied_with_a_zone_down`; replica: `a_floor_includes_what_is_applied_but_not_signed` |
| R2 | A lagging node waits or refuses | fault-test: `replica_cut_from_its_leader_hides_no_unacknowledged_write`; simulator: `a_slow_coordinator_does_not_omit_an_unacknowledged_revocation`, `a_coordinator_without_a_link_to_the_leader_never_serves_an_idle_shard_stale`; replica: `a_lagging_coordinator_waits_then_refuses_until_it_has_caught_up` |
| R3 | Signers are independent | fault-test: `signers_enforce_their_positions_for_a_lagging_coordinator_with_a_zone_down`, `rolled_back_coordinator_gets_no_stale_head_signed`; simulator: `no_peer_signs_the_old_head_of_a_rolled_back_coordinator`, `peers_sign_only_current_heads_for_a_lying_coordinator`; replica: `a_rolled_back_coordinator_refuses_until_it_has_caught_up_with_its_peers` |
| R4 | An allow rests on one instant | fault-test: `delayed_read_never_allows_an_account_deleted_before_its_grant`; simulator: `a_check_does_not_combine_an_account_with_an_anyone_grant_after_its_deletion`, `a_check_does_not_combine_an_account_with_a_membership_after_its_deletion`, `a_check_does_not_combine_an_account_with_an_untrash_after_its_deletion`, `every_leaf_of_an_accepted_greeting_took_effect_before_the_nonce`; verifier: `every_interleaving_of_three_writes_agrees_with_the_history`, `every_interleaving_of_untrashes_role_changes_and_the_upgrade_agrees_with_the_history`; client: `account_deleted_before_its_access_began_is_denied`; replica: `only_replicas_that_are_active_in_the_current_epoch_count` |
| R4, chains | An allow or an inherited status rests on one instant of the whole chain | verifier: `every_interleaving_of_moves_and_grants_agrees_with_the_history`, `every_interleaving_of_moves_trash_and_deletions_agrees_with_the_history`, `every_interleaving_of_moves_and_suspensions_agrees_with_the_history` |
| Expiry | One right clock of four ends a grant | verifier: `one_right_clock_of_four_ends_a_grant_or_a_membership`, `node_can_neither_alter_nor_omit_the_time_of_a_signer`; cli: `expiry_follows_the_later_clock_and_a_wrong_clock_causes_a_warning` |
| R5 | Every answer is proven, and none is cached | fault-test: `client_rejects_replayed_spliced_and_forged_responses`, `client_rejects_forged_responses_in_the_compact_encoding`, `client_rejects_altered_compact_frames`, `restore_is_right_despite_altered_greetings_hints_and_follow_ups`; verifier: `every_flipped_bit_of_every_kind_of_response_is_rejected`, `every_flipped_bit_and_truncation_of_every_kind_of_compact_response_is_rejected`, `every_combination_of_masks_agrees_with_a_plain_count`; client: `call_that_starts_after_a_request_is_not_answered_by_it` |
| R6 | Only a certificate acknowledges a write | fault-test: `client_rejects_replayed_spliced_and_forged_responses`; simulator: `a_commit_that_only_the_leader_knows_is_not_acknowledged`; verifier: `leaf_with_the_same_id_but_another_body_acknowledges_nothing`; client: `writes_of_two_calls_share_a_request_and_get_their_own_outcomes` |
| R7 | A late write widens nothing | fault-test: `resumed_coordinator_never_makes_a_narrowed_document_public`, `no_kind_of_expired_widening_follows_a_narrowing`, `reissued_grant_expires_at_the_deadline_of_its_call`; simulator: `an_expired_grant_does_not_follow_the_revocation_of_another_principal`; cli: `grant_in_a_paused_coordinator_does_not_follow_a_later_revocation`; replica: `expired_grant_is_rejected_only_after_a_narrowing` |
| R7, calls | A write keeps the conditions of its call | fault-test: `role_change_by_hash_never_recreates_a_revoked_link`, `canceled_reissue_expires_however_slow_its_first_attempt_was`, `late_grant_never_survives_a_revocation_of_all_grants`; simulator: `a_role_change_by_hash_does_not_recreate_a_revoked_link`, `a_canceled_reissue_expires_however_slow_its_first_attempt_was`, `a_grant_with_an_unknown_outcome_does_not_survive_revoke_all`, `an_unexpired_reissue_of_a_canceled_grant_does_not_survive_revoke_all` |

### Without each rule

A [broken variant](../docs/internals/testing.md#simulator) removes one rule from the real code, and its test requires a violation.
The simulator's and the verifier's need the feature `broken-variants`. The fault test's checker is also given a history with a planted violation.

| | Variant | Test that removes the rule | Planted violation, in `fault-test` |
| --- | --- | --- | --- |
| P1 | `KeepAnswersAcrossIncarnations` | simulator: `keeping_answers_across_incarnations_loses_a_revocation` | `lost_write_is_reported` |
| P2 | `NoFloorCheck`, `NoReadIndexCatchUp` | simulator: `random_seeds_find_the_variants_that_need_few_steps`, `broken_variants_of_certification_each_certify_a_stale_head` | `stale_read_is_reported_unless_it_is_concurrent` |
| P3 | `NoRecoveryTarget`, which breaks the replicas' agreement. None removes the client's consistency check | simulator: `random_seeds_find_the_variants_that_need_few_steps` | `fork_and_rollback_are_reported` |
| P4 | `NoFloorCheck`, `FloorWhileInactive` | simulator: `signing_below_the_floor_shows_a_revoked_grant`, `recording_a_floor_while_inactive_shows_a_revoked_grant` | `resurrected_grant_is_reported` |
| P5 | none | | `answer_without_a_majority_is_reported` |
| R1 | `SignedFloors` | simulator: `signed_floors_are_below_the_commit_positions_with_a_zone_down` | `answer_below_an_unacknowledged_write_is_reported_once_a_majority_applied_it` |
| R2 | `SignedFloors`, `KeepRoundsAcrossIncarnations` | simulator: `signed_floors_omit_a_revocation_that_a_majority_applied`, `keeping_rounds_across_incarnations_lets_a_superseded_process_hide_a_revocation` | `lagging_coordinator_is_reported_unless_it_refuses_or_catches_up` |
| R3 | `ClosedRounds` | simulator: `closed_rounds_let_a_faulty_coordinator_choose_the_floor` | `signature_below_the_signers_own_position_is_reported` |
| R4 | `UnvalidatedAccount`, `IgnoredUntrash` | simulator: `an_unvalidated_account_allows_a_user_who_never_had_access`, `an_ignored_untrash_allows_a_user_who_had_no_access_during_the_check` | `allow_is_reported_if_the_account_was_deleted_before_it_got_access` |
| R4, account filter | `IncompleteFilter`, `IgnoredMark`, `PermitWithoutMarks`, `DeletionWithoutPermit`, `CopyBeforeRequired`, `StaleFilterCache` | simulator: `without_any_rule_of_the_account_filter_a_deleted_account_is_allowed` | |
| R4, chains | `IgnoredMove`, `UnvalidatedUpperChain`, `UnvalidatedLowerChain`, `UnvalidatedStatus`, `UninheritedStatus`, `IgnoredCycle`, `IgnoredSuspension`, `IgnoredResumption` | verifier: `broken_variants_decide_on_a_chain_that_never_held`; simulator: `each_rule_for_chains_expiries_and_suspensions_decides_a_race` | `concurrent_answer_is_reported_unless_its_chain_held_at_one_instant` |
| Expiry | `IgnoredSignersTime`, `IgnoredClientTime`, `UntimedExpiry`, `UnvalidatedTime`, `IgnoredMembershipExpiry` | verifier: `broken_variants_allow_an_expired_grant`; simulator: `each_rule_for_chains_expiries_and_suspensions_decides_a_race` | `expired_allow_and_early_denial_are_reported` |
| [Learners](../docs/internals/replication.md#learners) | `NoFloorCheck`, `LearnerSizesAsQuorumSizes`, `LearnerLeaseFromTwoVoters`, `LearnerIgnoresIncarnations` | simulator: `a_learner_depends_on_the_floors_and_sizes_of_voters`, `a_learners_lease_never_ends_unless_it_needs_three_current_voters` | |
| [Fencing](../docs/internals/replication.md#fencing) | `UnverifiedEvidence`, `EvidenceFromRetiredKeys`, `FenceWithoutReadIndex`, `FenceBeforeApply`, `EvidenceJoinsEarlierRead`, `VolatileFence`, `UnsharedFence`, `FenceFromOneWitness` | simulator: `broken_variants_fence_a_healthy_shard_or_lose_a_fence` | `a_command_fences_a_restored_cell_across_a_reboot_and_a_replacement` |
| R4, greetings | `UnverifiedSizes`, `SelfSignedSizes`, `UnconfirmedSizes`, `OwnSizesAsQuorumSizes` | verifier: `broken_variants_each_accept_a_forgery`; simulator: `own_commit_positions_cover_writes_that_have_not_taken_effect`, `greeting_model_finds_a_violation_without_each_rule` | |
| R5 | none; its tests alter the responses instead | | `wrong_answer_under_a_fresh_head_is_reported` |
| R6 | `AcknowledgeAtRaftCommit` | simulator: `acknowledging_at_raft_commit_shows_a_revoked_grant` | |
| R7 | `WritesNeverExpire`, `UncomparedClocks`. None removes the rule for one key | simulator: `a_write_that_never_expires_follows_a_later_narrowing` | `widening_after_a_narrowing_is_reported_unless_that_began_before_its_deadline` |
| R7, moves and expiries | `MoveNeverWidens`, `MoveNeverNarrows`, `UncomparedExpiries`, `ResumptionNeverWidens` | simulator: `each_rule_for_moves_expiries_and_resumptions_rejects_a_write` | `late_move_extension_and_resumption_are_reported` |
| R7, role changes | `UncheckedReissue` | simulator: `an_unchecked_reissue_recreates_a_revoked_link` | `role_change_is_reported_if_it_creates_a_grant` |
| R7, canceled calls | `UnboundedAttemptLifetime` | simulator: `an_unbounded_lifetime_lets_a_canceled_grant_follow_a_later_narrowing` | |
| R7, quiet objects | `AllObjectsContended`, `ExactSendTimes`, `UncheckedSendTimes` | simulator: `each_rule_for_send_times_keeps_a_canceled_grant_from_a_quiet_document` | |
| R7, `revoke-all` | `UnfencedRevokeAll`, `SinglePassRevokeAll` | simulator: `revoke_all_without_its_fence_or_its_second_pass_leaves_a_late_grant` | `grant_of_an_ended_call_is_reported_if_it_survives_a_successful_revoke_all` |

## Failures that other systems reported

| Report | Failure | Tests |
| --- | --- | --- |
| [etcd 20418](https://github.com/etcd-io/etcd/issues/20418) | Old replies confirm a paused leader's read. | simulator: `old_replies_and_duplicate_requests_at_a_resumed_leader_certify_no_revoked_grant` |
| [Redis-Raft 19](https://github.com/RedisLabs/redisraft/issues/19) | A new leader reads below the last commit. | simulator: `a_write_acknowledged_just_before_the_leader_crashes_is_visible_through_every_majority` |
| [TiKV 9240](https://github.com/tikv/tikv/pull/9240) | A follower reads at an old commit index. | simulator: `follower_reads_during_a_leadership_transfer_on_slow_storage_are_fresh` |
| [CCF 5636](https://github.com/microsoft/CCF/issues/5636) | A deposed primary answers alone. | fault-test: `isolated_leader_and_follower_answer_nothing` |
| [SpiceDB 3212](https://github.com/authzed/spicedb/issues/3212) | Writes that finish out of order are invisible. | simulator: `concurrent_writes_that_finish_out_of_order_are_each_visible_at_once` |
| [etcd 14370](https://github.com/etcd-io/etcd/issues/14370) | The acknowledgement precedes the sync. | fault-test: `no_write_is_acknowledged_while_three_disks_cannot_sync`, `acknowledged_write_is_synced_on_a_majority` |
| [etcd 3.5](https://github.com/etcd-io/etcd/blob/main/Documentation/postmortems/v3.5-data-inconsistency.md) | Recovery skips entries. | fault-test: `roots_equal_a_replay_after_a_crash_at_each_checkpoint_step`; simulator: `a_crash_at_each_storage_step_under_load_recovers_the_same_roots` |
| [NATS 2.12.1](https://jepsen.io/analyses/nats-2.12.1) | A power loss, or a minority's damaged files, lose writes. | fault-test: `cold_start_waits_for_all_five_nodes`, `two_truncated_disks_heal_from_peers`; simulator: `a_minority_with_damaged_files_and_two_lagging_peers_elect_no_leader` |
| [openraft 1795](https://github.com/databendlabs/openraft/issues/1795) | A leader's read error corrupts a follower's log. | simulator: `a_leader_that_cannot_read_its_state_leaves_a_distant_follower_at_a_valid_prefix` |
| [Venafi CT log](https://groups.google.com/a/chromium.org/g/ct-policy/c/ohtZ64gLN3I) | A restored backup forks the log. | fault-test: `old_disks_and_lagging_peers_certify_nothing` |
| [Yeti 2022 CT log](https://www.agwa.name/blog/post/how_ct_logs_fail) | A tree with a flipped bit is signed. | simulator: `followers_do_not_cosign_a_log_root_with_a_flipped_bit`, `no_single_follower_cosigns_a_flipped_root_that_lacks_one_signature` |
| [Go `sumdb/tlog`](https://github.com/golang/mod/commit/96f62ae) | Some inputs of a proof are not checked. | merkle: `inclusion_rejects_every_altered_input`, `consistency_rejects_every_altered_input` |
| [Go `sumdb`](https://github.com/golang/mod/commit/57549bf) | A proof for another record is accepted. | verifier: `valid_proof_for_another_key_or_shard_is_rejected` |
| [Rekor 1092](https://github.com/sigstore/rekor/pull/1092) | The proof's root is not the signed one. | verifier: `parts_from_before_a_revocation_cannot_be_spliced_into_a_fresh_response` |
| [Rekor 956](https://github.com/sigstore/rekor/pull/956) | An append separates a proof from its head. | verifier: `appends_after_certification_change_no_byte_of_an_answer`, `response_verifies_despite_an_append_between_every_two_steps_of_its_proofs` |
| [rust-tuf 283](https://github.com/theupdateframework/rust-tuf/pull/283) | One signer counts several times. | verifier: `repeated_renamed_and_foreign_signers_make_no_quorum` |
| [Consul 9469](https://github.com/hashicorp/consul/issues/9469) | All clients retry together after an election. | fault-test: `every_client_of_a_herd_reconnects_during_an_election`; fleet-simulator: `clients_that_disconnect_together_retry_apart_and_cause_no_second_election` |
| [TrustAsia CT logs](https://groups.google.com/a/chromium.org/g/ct-policy/c/-CHXCVuQkYw) | Overload stops signing. | fault-test: `overloaded_node_answers_or_refuses_every_request`; fleet-simulator: `overload_keeps_queues_bounded_and_never_stops_commits_or_signing` |

The last two tests run at small scale, and assert neither a duration nor the number of elections. The
scenarios `herd-in-election` and `overload` [do so at full scale](../docs/internals/testing.md#fault-test) with `--check-timing`.
