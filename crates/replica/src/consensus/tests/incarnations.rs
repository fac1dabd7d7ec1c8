//! What must be durable before a message leaves, and what a newer incarnation cancels.

use freshledger_protocol::{NodeId, decode};
use freshledger_wire::ReplicaState;

use super::cluster::{Cluster, Route};
use crate::consensus::frame::{Frame, PeerMessage};
use crate::consensus::raft_message::RaftBody;

fn find_raft_body(message: &PeerMessage) -> Option<&RaftBody> {
    if let PeerMessage::Raft(_, raft) = message { Some(&raft.body) } else { None }
}

fn has_sent(cluster: &Cluster, predicate: fn(&RaftBody) -> bool) -> bool {
    let mut frames = cluster.trace.iter().map(|bytes| decode::<Frame>(bytes).unwrap());
    frames.any(|frame| frame.messages.iter().filter_map(find_raft_body).any(predicate))
}

/// Holds the selected messages of the next 100 ms until their release, and drops later ones.
fn delay_then_drop(cluster: &mut Cluster, is_selected: fn(&PeerMessage) -> bool) {
    cluster.set_router(
        move |_, _, message| if is_selected(message) { Route::Delay } else { Route::Deliver },
    );
    cluster.run_for_ms(100);
    cluster.set_filter(move |_, _, message| !is_selected(message));
}

#[test]
fn an_incarnation_is_durable_on_its_node_before_it_is_sent_and_on_a_peer_before_it_answers() {
    let mut cluster = Cluster::start();
    cluster.restart_with_disk(5, cluster.host(5).disk.clone());
    (3..=5).for_each(|node| cluster.host_mut(node).is_sync_stalled = true);
    cluster.run_for_ms(1_000);
    assert_eq!(cluster.driver(1).node_state.incarnations.get(NodeId(5)).counter(), 1);
    cluster.host_mut(5).is_sync_stalled = false;
    cluster.run_for_ms(1_000);
    assert_eq!(cluster.get_state(5), ReplicaState::Waiting);
    assert_eq!(cluster.driver(5).status().waiting_for, [NodeId(3), NodeId(4)]);
}

#[test]
fn a_vote_is_sent_only_once_it_is_durable() {
    let mut cluster = Cluster::start();
    cluster.kill_nodes(&[1, 2]);
    cluster.host_mut(5).is_sync_stalled = true;
    cluster.run_for_ms(3_000);
    assert!((3..=5).all(|node| cluster.driver(node).counters().election_count == 0));
}

#[test]
fn a_candidate_does_not_count_the_vote_of_an_earlier_incarnation() {
    let mut cluster = Cluster::start();
    let term = cluster.get_term(2);
    cluster.kill_nodes(&[1, 5]);
    // Node 2 gets the vote of node 3, while that of node 4 is delayed.
    cluster.set_router(|from, _, message| match find_raft_body(message) {
        Some(RaftBody::VoteResponse { is_pre_vote: false, .. }) if from == 4 => Route::Delay,
        _ => Route::Deliver,
    });
    cluster.wait_until(|cluster| cluster.get_term(2) > term);
    cluster.run_for_ms(20);
    cluster.restart_wiped(3);
    cluster.run_for_ms(50);
    cluster.release_delayed();
    cluster.run_for_ms(10);
    assert!(!cluster.is_leader(2));
}

#[test]
fn a_withheld_acknowledgement_is_not_sent_to_a_later_incarnation() {
    let mut cluster = Cluster::start();
    cluster.partition_network(&[1, 2]);
    cluster.host_mut(2).is_sync_stalled = true;
    cluster.propose_command(1, "grant");
    cluster.run_for_ms(20);
    cluster.restart_wiped(1);
    cluster.run_for_ms(50);
    cluster.trace.clear();
    cluster.host_mut(2).is_sync_stalled = false;
    cluster.run_for_ms(50);
    assert!(!has_sent(&cluster, |body| matches!(body, RaftBody::AppendAccepted { .. })));
}

#[test]
fn a_read_index_does_not_count_the_confirmation_of_an_earlier_incarnation() {
    let mut cluster = Cluster::start();
    // Node 2 asks for a ReadIndex and confirms it. Node 3 confirms only after node 2 is wiped.
    cluster.partition_network(&[1, 2]);
    cluster.kill_nodes(&[2]);
    cluster.start_nodes(&[2]);
    cluster.trace.clear();
    cluster.wait_until(|cluster| {
        has_sent(cluster, |body| matches!(body, RaftBody::HeartbeatResponse { context: Some(_) }))
    });
    cluster.restart_wiped(2);
    cluster.run_for_ms(50);
    cluster.trace.clear();
    cluster.partition_network(&[1, 3]);
    cluster.run_for_ms(100);
    assert!(has_sent(&cluster, |body| matches!(
        body,
        RaftBody::HeartbeatResponse { context: Some(_) }
    )));
    assert!(!has_sent(&cluster, |body| matches!(body, RaftBody::ReadIndexResponse { .. })));
}

#[test]
fn answers_to_a_discarded_nonce_are_ignored() {
    let is_answer = |message: &PeerMessage| matches!(message, PeerMessage::RecoveryAnswer(..));
    let mut cluster = Cluster::start();
    cluster.restart_wiped(5);
    delay_then_drop(&mut cluster, is_answer);
    cluster.restart_wiped(4);
    cluster.run_for_ms(100);
    cluster.release_delayed();
    cluster.run_for_ms(100);
    assert_eq!(cluster.get_state(5), ReplicaState::Waiting);
}

#[test]
fn a_read_index_for_an_earlier_process_of_the_same_incarnation_is_ignored() {
    let mut cluster = Cluster::start();
    cluster.kill_nodes(&[2]);
    cluster.start_nodes(&[2]);
    delay_then_drop(&mut cluster, |message| {
        matches!(find_raft_body(message), Some(RaftBody::ReadIndexResponse { .. }))
    });
    cluster.kill_nodes(&[2]);
    cluster.start_nodes(&[2]);
    cluster.run_for_ms(100);
    cluster.release_delayed();
    cluster.run_for_ms(100);
    assert_eq!(cluster.get_state(2), ReplicaState::CatchingUp);
}
