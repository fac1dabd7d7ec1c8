//! The reset that follows a recovery from three damaged disks.

use freshledger_protocol::{NodeId, ShardMask};
use freshledger_wire::{DiscardedHistory, RecoveryReset};

use super::cluster::{Cluster, NODES, SHARD};
use crate::consensus::frame::PeerMessage;
use crate::consensus::raft_message::{RaftBody, RaftMessage};
use crate::consensus::resets::RequiredReset;
use crate::consensus::{Consensus, Tuning};

const LOST_NODES: [u32; 3] = [1, 2, 3];

fn count_resets(cluster: &Cluster, node: u32) -> usize {
    cluster.host(node).machines[0].resets.ids.len()
}

fn start_with_lost_disks(lost_nodes: &[u32]) -> Cluster {
    let mut cluster = Cluster::start();
    cluster.commit_command(4, "grant");
    lost_nodes.iter().for_each(|&node| cluster.restart_wiped(node));
    cluster
}

#[test]
fn two_lost_disks_cause_no_reset() {
    let mut cluster = start_with_lost_disks(&[1, 2]);
    cluster.wait_until_active(&NODES);
    assert_eq!(NODES.map(|node| count_resets(&cluster, node)), [0; 5]);
}

#[test]
fn no_quorum_signs_before_the_reset_although_its_proposers_reboot_and_lose_a_disk() {
    let mut cluster = start_with_lost_disks(&LOST_NODES);
    // Only a survivor can lead, and it gets no forwarded reset.
    cluster.set_filter(|from, _, message| match message {
        PeerMessage::Forward(..) => false,
        PeerMessage::Raft(_, RaftMessage { body: RaftBody::VoteRequest { .. }, .. }) => {
            !LOST_NODES.contains(&from)
        }
        _ => true,
    });
    cluster.vouch_for_nodes(&[4, 5]);
    let assert_no_signer = |cluster: &mut Cluster| {
        cluster.wait_until(|it| LOST_NODES.iter().all(|&node| it.has_applied(node, "grant")));
        for _ in 0..200 {
            cluster.run_for_ms(5);
            for node in LOST_NODES {
                assert!(!cluster.driver(node).is_active(SHARD) || count_resets(cluster, node) > 0);
            }
        }
    };
    assert_no_signer(&mut cluster);
    assert_eq!(count_resets(&cluster, 4), 0);
    cluster.cut_power(&[1]);
    cluster.start_nodes(&[1]);
    assert_no_signer(&mut cluster);
    for node in LOST_NODES {
        cluster.restart_wiped(node);
        assert_no_signer(&mut cluster);
    }
    cluster.heal_network();
    cluster.wait_until_active(&NODES);
    let reset_count = count_resets(&cluster, 1);
    assert!(reset_count > 0);

    cluster.cut_power(&NODES);
    cluster.start_nodes(&NODES);
    cluster.wait_until_active(&NODES);
    assert_eq!(NODES.map(|node| count_resets(&cluster, node)), [reset_count; 5]);
}

/// Release 0.2.0 fences only the shard of the evidence.
#[test]
fn fence_of_one_shard_in_a_wal_or_in_two_frames_covers_the_cell() {
    let (mut cluster, all_shards) = (Cluster::start_with(2, Tuning::default()), ShardMask(0b11));
    let mut startup = cluster.build_startup(1);
    startup.wal.fenced_shards = SHARD.into();
    assert_eq!(Consensus::new(startup).unwrap().get_fenced_shards(), all_shards);
    for peer in [2, 3] {
        cluster.driver_mut(1).handle_peer_fences(NodeId(peer), Some(SHARD.into()));
    }
    assert_eq!(cluster.driver(1).get_fenced_shards(), all_shards);
}

#[test]
fn record_without_a_head_stores_no_bound() {
    let mut cluster = Cluster::start();
    cluster.commit_command(1, "grant");
    let head = cluster.host(1).machines[0].to_version(SHARD).head;
    let reset =
        RecoveryReset { id: [1; 16], discarded: DiscardedHistory::default().with_head(&head) };
    cluster.driver_mut(1).require_resets([RequiredReset { shard: SHARD, reset, head: None }]);
    cluster.wait_until(|cluster| count_resets(cluster, 1) == 1);
    assert!(!cluster.host(1).machines[0].resets.discarded.may_contain(&head));
}
