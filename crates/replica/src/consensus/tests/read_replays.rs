//! Replays of a ReadIndex, which the fault model allows.

use freshledger_protocol::{NodeId, decode};
use freshledger_wire::ReplicaState;

use super::broken_variants::assert_rule_is_needed;
use super::cluster::Cluster;
use crate::BrokenVariant;
use crate::consensus::frame::{Frame, PeerMessage};
use crate::consensus::raft_message::RaftBody;

/// Returns the last frame of the trace with a message whose body satisfies `predicate`.
fn find_frame(cluster: &Cluster, predicate: fn(&RaftBody) -> bool) -> Option<Vec<u8>> {
    let is_match = |it: &PeerMessage| matches!(it, PeerMessage::Raft(_, it) if predicate(&it.body));
    let mut frames = cluster.trace.iter().rev();
    frames.find(|bytes| decode::<Frame>(bytes).unwrap().messages.iter().any(is_match)).cloned()
}

fn find_request(cluster: &Cluster) -> Option<Vec<u8>> {
    find_frame(cluster, |body| matches!(body, RaftBody::ReadIndex { .. }))
}

#[test]
fn a_replayed_read_does_not_confirm_a_newer_one_on_a_deposed_leader() {
    assert_rule_is_needed(BrokenVariant::ReplayableReadContexts, |cluster| {
        cluster.kill_nodes(&[5]);
        cluster.start_nodes(&[5]);
        cluster.wait_until_active(&[5]);
        let request = find_request(cluster).unwrap();
        // Every follower's response has the same message.
        let is_response = |it: &_| matches!(it, RaftBody::HeartbeatResponse { context: Some(_) });
        let response = find_frame(cluster, is_response).unwrap();

        cluster.partition_network(&[1, 2]);
        cluster.run_for_ms(10);
        cluster.host_mut(1).is_paused = true;
        cluster.commit_command(3, "revoke");
        cluster.kill_nodes(&[2]);
        cluster.start_nodes(&[2]);
        cluster.host_mut(1).is_paused = false;
        cluster.trace.clear();
        cluster.wait_until(|cluster| find_request(cluster).is_some());
        cluster.run_for_ms(10);
        assert!(cluster.is_leader(1));
        for (from, frame) in [(5, &request), (3, &response), (4, &response)] {
            cluster.driver_mut(1).handle_peer_frame(NodeId(from), frame).unwrap();
        }
        cluster.run_for_ms(200);
        cluster.get_state(2) == ReplicaState::Active && !cluster.has_applied(2, "revoke")
    });
}
