//! One script for each recovery rule. A script returns whether it observed a violation, and runs
//! twice: the real protocol must avoid it, and the variant without the rule must show it.

use freshledger_wire::ReplicaState;

use super::cluster::{Cluster, NODES, Route};
use crate::BrokenVariant;
use crate::consensus::frame::PeerMessage;
use crate::consensus::raft_message::RaftBody;

#[track_caller]
pub(super) fn assert_rule_is_needed(variant: BrokenVariant, script: fn(&mut Cluster) -> bool) {
    assert!(!script(&mut Cluster::start()), "the real protocol shows the violation");
    BrokenVariant::set_enabled(Some(variant));
    let has_violation = script(&mut Cluster::start());
    BrokenVariant::set_enabled(None);
    assert!(has_violation, "the script does not detect {variant:?}");
}

fn is_recovery(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::RecoveryRequest(_) | PeerMessage::RecoveryAnswer(..))
}

fn is_vote(message: &PeerMessage) -> bool {
    use RaftBody::{VoteRequest, VoteResponse};
    matches!(message, PeerMessage::Raft(_, raft) if matches!(raft.body, VoteRequest { .. } | VoteResponse { .. }))
}

fn is_within(nodes: &[u32], from: u32, to: u32) -> bool {
    nodes.contains(&from) && nodes.contains(&to)
}

/// Commits a revocation on nodes 1, 2 and 3 only.
pub(super) fn commit_on_bare_majority(cluster: &mut Cluster) {
    cluster.partition_network(&[4, 5]);
    cluster.commit_command(1, "revoke");
}

/// Isolates node 1, the leader, and has it append an entry that cannot commit.
fn append_on_leader_only(cluster: &mut Cluster) {
    cluster.partition_network(&[1]);
    cluster.propose_command(1, "uncommitted");
    cluster.run_for_ms(20);
}

/// Returns whether node 4 goes on to apply a command without the revocation.
pub(super) fn loses_revocation(cluster: &mut Cluster) -> bool {
    for _ in 0..10 {
        cluster.propose_command(4, "later");
        cluster.run_for_ms(500);
    }
    cluster.has_applied(4, "later") && !cluster.has_applied(4, "revoke")
}

#[test]
fn read_index_catch_up_keeps_a_restarted_replica_inactive_below_what_it_had_applied() {
    assert_rule_is_needed(BrokenVariant::NoReadIndexCatchUp, |cluster| {
        cluster.commit_command(2, "revoke");
        // The WAL holds the entry, but not the fact that it is committed.
        cluster.partition_network(&[2]);
        cluster.kill_nodes(&[2]);
        cluster.run_for_ms(10);
        cluster.start_nodes(&[2]);
        cluster.run_for_ms(1_000);
        cluster.get_state(2) == ReplicaState::Active && !cluster.has_applied(2, "revoke")
    });
}

#[test]
fn a_replica_below_its_target_does_not_elect_a_lagging_peer() {
    assert_rule_is_needed(BrokenVariant::NoRecoveryTarget, |cluster| {
        commit_on_bare_majority(cluster);
        cluster.set_filter(|from, to, message| {
            is_within(&[3, 4, 5], from, to) || is_recovery(message)
        });
        cluster.restart_wiped(3);
        loses_revocation(cluster)
    });
}

#[test]
fn a_recovering_peer_does_not_count_in_case_b() {
    assert_rule_is_needed(BrokenVariant::CountRecoveringPeers, |cluster| {
        commit_on_bare_majority(cluster);
        cluster.partition_network(&[1]);
        cluster.restart_wiped(2);
        cluster.restart_wiped(3);
        loses_revocation(cluster)
    });
}

#[test]
fn a_leader_forgets_the_acknowledgement_of_a_wiped_follower() {
    assert_rule_is_needed(BrokenVariant::NoIncarnationVector, |cluster| {
        // Only node 3 acknowledges the entry. It then recovers from peers that lack the entry.
        cluster.partition_network(&[1, 3]);
        cluster.propose_command(1, "revoke");
        cluster.run_for_ms(20);
        cluster.partition_network(&[1]);
        cluster.restart_wiped(3);
        cluster.run_for_ms(50);
        // The acknowledgement of node 2 would be the third, but it carries the new incarnation.
        cluster.partition_network(&[1, 2]);
        loses_revocation(cluster) && cluster.has_applied(1, "revoke")
    });
}

#[test]
fn a_recovering_replica_does_not_vote_in_the_adopted_term() {
    assert_rule_is_needed(BrokenVariant::VoteInAdoptedTerm, |cluster| {
        // Nodes 2 and 3 elect node 1 in a new term, of which nodes 4 and 5 hear nothing.
        cluster.kill_nodes(&NODES);
        cluster.start_nodes(&NODES);
        cluster.set_filter(|from, to, message| {
            (is_within(&[1, 2], from, to) || is_within(&[1, 3], from, to)) && is_vote(message)
        });
        cluster.wait_until(|cluster| cluster.is_leader(1));
        let term = cluster.get_term(1);
        // Node 3 loses its vote, and learns only the term from node 2.
        cluster.kill_nodes(&[1]);
        cluster.restart_wiped(3);
        cluster.set_filter(|from, to, message| {
            is_within(&[3, 4], from, to) || is_within(&[4, 5], from, to) || is_recovery(message)
        });
        cluster.wait_until(|cluster| cluster.is_leader(4));
        cluster.get_term(4) == term
    });
}

#[test]
fn a_heartbeat_for_an_earlier_incarnation_commits_nothing() {
    assert_rule_is_needed(BrokenVariant::AcceptFrameForOlderIncarnation, |cluster| {
        // The backup of node 1 ends with an entry that the next leader overwrites.
        append_on_leader_only(cluster);
        let backup = cluster.host(1).disk.clone();
        cluster.wait_until(|cluster| cluster.is_leader(2));
        cluster.heal_network();
        cluster.run_for_ms(200);
        // The delayed heartbeats assume that node 1 holds the new entry at that index.
        cluster.set_router(|_, to, message| match to == 1 && !is_recovery(message) {
            true => Route::Delay,
            false => Route::Deliver,
        });
        cluster.run_for_ms(100);
        cluster.set_filter(|_, to, message| to != 1 || is_recovery(message));
        cluster.restart_with_disk(1, backup);
        cluster.wait_until(|cluster| cluster.get_state(1) == ReplicaState::Recovering);
        cluster.release_delayed();
        cluster.run_for_ms(100);
        cluster.has_applied(1, "uncommitted")
    });
}

#[test]
fn a_waiting_replica_does_not_confirm_a_deposed_leader() {
    assert_rule_is_needed(BrokenVariant::AnswerHeartbeatsBeforeTerm, |cluster| {
        cluster.partition_network(&[1, 2]);
        cluster.host_mut(1).is_paused = true;
        cluster.commit_command(3, "revoke");
        // Node 1 still takes itself for the leader, and node 2 asks it for a ReadIndex.
        cluster.partition_network(&[1, 2, 3]);
        cluster.kill_nodes(&[2, 3]);
        cluster.run_for_ms(10);
        cluster.restart_wiped(3);
        cluster.start_nodes(&[2]);
        cluster.host_mut(1).is_paused = false;
        cluster.run_for_ms(1_000);
        cluster.get_state(2) == ReplicaState::Active && !cluster.has_applied(2, "revoke")
    });
}

#[test]
fn a_target_whose_only_copy_is_lost_does_not_block_the_cell() {
    for variant in [BrokenVariant::StoreRecoveryTarget, BrokenVariant::PassOnRecoveryTarget] {
        assert_rule_is_needed(variant, |cluster| {
            append_on_leader_only(cluster);
            cluster.cut_power(&NODES);
            cluster.set_filter(|_, _, message| is_recovery(message));
            cluster.start_nodes(&NODES);
            cluster.run_for_ms(200);
            assert_eq!(cluster.get_state(2), ReplicaState::Recovering);
            cluster.restart_wiped(1);
            cluster.heal_network();
            cluster.run_for_ms(10_000);
            cluster.get_state(2) != ReplicaState::Active
        });
    }
}

#[test]
fn a_slow_cold_start_does_not_mix_answers_from_before_and_after_a_second_rollback() {
    assert_rule_is_needed(BrokenVariant::KeepAnswersAcrossIncarnations, |cluster| {
        let [backup_1, backup_2, backup_3] = [1, 2, 3].map(|node| cluster.host(node).disk.clone());
        commit_on_bare_majority(cluster);
        // Node 1 collects the answers of nodes 2, 4 and 5, none of which holds the revocation.
        cluster.partition_network(&[3]);
        cluster.restart_with_disk(1, backup_1);
        cluster.restart_with_disk(2, backup_2);
        cluster.run_for_ms(500);
        // Node 2 recovers, so the fault model lets node 3 fail next. Its answer is the fourth.
        cluster.partition_network(&[1]);
        cluster.wait_until_active(&[2]);
        cluster.partition_network(&[1, 3]);
        cluster.restart_with_disk(3, backup_3);
        cluster.run_for_ms(1_000);
        cluster.get_state(1) > ReplicaState::Recovering
    });
}

#[test]
fn a_higher_incarnation_left_by_an_aborted_recovery_makes_the_node_repeat_log_recovery() {
    assert_rule_is_needed(BrokenVariant::IgnoreHigherOwnIncarnation, |cluster| {
        // Two aborted recoveries of node 3 reach only node 5.
        let backup = cluster.host(3).disk.clone();
        cluster.partition_network(&[3, 5]);
        for _ in 0..2 {
            cluster.restart_with_disk(3, cluster.host(3).disk.clone());
            cluster.run_for_ms(100);
        }
        // Node 3 recovers from the others under a lower incarnation, which node 5 then outdates.
        cluster.partition_network(&[5]);
        cluster.kill_nodes(&[3]);
        cluster.run_for_ms(10);
        cluster.restart_with_disk(3, backup);
        cluster.wait_until_active(&[3]);
        assert_eq!(cluster.driver(3).status().incarnation, 2);
        cluster.heal_network();
        cluster.run_for_ms(1_000);
        cluster.commit_command(1, "revoke");
        cluster.run_for_ms(1_000);
        !cluster.has_applied(3, "revoke")
    });
}
