//! Rejection of malformed frames, WAL records and data directories.

use freshledger_protocol::{ClusterId, FormatVersion, NodeId, ShardId, Signature, encode};

use super::cluster::{Cluster, SHARD, derive_key};
use crate::consensus::frame::{Frame, PeerMessage};
use crate::consensus::log::LogEntry;
use crate::consensus::raft_message::{RaftBody, RaftMessage};
use crate::consensus::recovery::{DiskState, ReplicaReport};
use crate::consensus::{
    Consensus, FrameError, StartupError, Tuning, WalError, WalReplay, format_record,
};
use crate::{RaftIndex, RaftPosition};

fn encode_frame(cluster: &Cluster, shard: ShardId, term: u64, body: RaftBody) -> Vec<u8> {
    encode_message(cluster, PeerMessage::Raft(shard, RaftMessage { term, body }))
}

fn encode_message(cluster: &Cluster, message: PeerMessage) -> Vec<u8> {
    let incarnations = cluster.driver(1).node_state.incarnations.clone();
    let messages = vec![message];
    encode(&Frame {
        manifest: cluster.driver(1).manifest_stamp,
        incarnations,
        messages,
        versions: None,
        fenced_shards: None,
    })
}

#[test]
fn malformed_frames_are_rejected() {
    let mut cluster = Cluster::start();
    let build_append = |previous, entry_term| {
        let entry = LogEntry { term: entry_term, ..LogEntry::default() };
        RaftBody::Append { previous, commit: 0, entries: vec![entry] }
    };
    let invalid_messages = [
        (0, RaftBody::TimeoutNow),
        (u64::MAX, RaftBody::TimeoutNow),
        (1, build_append(RaftPosition { term: 0, index: RaftIndex(9) }, 1)),
        (1, build_append(RaftPosition { term: 1, index: RaftIndex(u64::MAX) }, 1)),
        (1, build_append(RaftPosition { term: 1, index: RaftIndex(1) }, 0)),
        (1, build_append(RaftPosition { term: 1, index: RaftIndex(1) }, 2)),
    ];
    for (term, body) in invalid_messages {
        let frame = encode_frame(&cluster, SHARD, term, body);
        let result = cluster.driver_mut(2).handle_peer_frame(NodeId(1), &frame);
        assert_eq!(result.err(), Some(FrameError::InvalidPosition(SHARD)));
    }
    let foreign = encode_frame(&cluster, ShardId(200), 1, RaftBody::TimeoutNow);
    let valid = encode_frame(&cluster, SHARD, 1, RaftBody::TimeoutNow);
    let mut get_error = |from, frame: &[u8]| {
        cluster.driver_mut(2).handle_peer_frame(NodeId(from), frame).unwrap_err()
    };
    assert_eq!(get_error(1, &foreign), FrameError::UnknownShard(ShardId(200)));
    assert_eq!(get_error(9, &valid), FrameError::UnknownPeer(NodeId(9)));
    for length in 0..valid.len() {
        assert!(matches!(get_error(1, &valid[..length]), FrameError::Malformed(_)));
    }
}

#[test]
fn a_message_of_any_kind_for_another_cells_shard_is_rejected() {
    let (mut cluster, shard) = (Cluster::start(), ShardId(9));
    let report = ReplicaReport {
        shard,
        ..cluster.driver(1).replicas.get(SHARD).build_report(DiskState::Undamaged)
    };
    for message in [
        PeerMessage::Commit(shard, RaftPosition::default()),
        PeerMessage::Forward(shard, Vec::new()),
        PeerMessage::EpochStatement(shard, Signature([0; 64])),
        PeerMessage::RecoveryAnswer([0; 16], vec![report]),
    ] {
        let frame = encode_message(&cluster, message);
        let result = cluster.driver_mut(2).handle_peer_frame(NodeId(1), &frame);
        assert_eq!(result.err(), Some(FrameError::UnknownShard(shard)));
    }
}

#[test]
fn a_heartbeat_commit_beyond_the_log_is_ignored() {
    let mut cluster = Cluster::start();
    let body = RaftBody::Heartbeat { commit: 9, replicated_index: 9, context: None };
    let frame = encode_frame(&cluster, SHARD, cluster.get_term(1), body);
    cluster.driver_mut(2).handle_peer_frame(NodeId(1), &frame).unwrap();
    cluster.run_for_ms(100);
    assert_eq!(cluster.driver(2).replicas.get(SHARD).commit_index(), 1);
}

#[test]
fn truncated_records_and_other_format_versions_are_rejected() {
    let mut record = format_record(ClusterId([1; 32]), NodeId(1), FormatVersion::NEWEST);
    for length in 0..record.len() {
        let result = WalReplay::default().push(7, &record[..length]);
        assert!(matches!(result, Err(WalError::Malformed(7, _))));
    }
    record[0] = 7;
    assert_eq!(WalReplay::default().push(7, &record), Err(WalError::UnsupportedVersion(7, 7)));
}

#[test]
fn a_node_refuses_another_nodes_directory_or_key() {
    let cluster = Cluster::format(1, Tuning::default());
    let mut startup = cluster.build_startup(1);
    startup.wal = cluster.host(2).disk.replay_wal();
    assert_eq!(Consensus::new(startup.clone()).err(), Some(StartupError::WrongNode(NodeId(2))));
    startup
        .wal
        .push(2, &format_record(ClusterId([1; 32]), NodeId(1), FormatVersion::NEWEST))
        .unwrap();
    assert_eq!(Consensus::new(startup.clone()).err(), Some(StartupError::WrongCluster));
    (startup.wal, startup.signing_key) = (WalReplay::default(), derive_key(2));
    assert_eq!(Consensus::new(startup).err(), Some(StartupError::NotMember(NodeId(1))));
}
