//! The peer frame: the sender's incarnation vector and messages for any number of shards.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{
    Epoch, FormatVersion, ShardId, ShardMask, Signature, SignedManifest, SignedSizes, decode,
    deserialize_trailer, serialize_trailer,
};

use super::clock::ClockReading;
use super::delays::DelayReport;
use super::error::FrameError;
use super::failure_detector::Fitness;
use super::health_report::HealthReport;
use super::incarnation::IncarnationVector;
use super::raft_message::RaftMessage;
use super::recovery::{RecoveryNonce, ReplicaReport};
use super::wal_record::RequiredReset;
use crate::RaftPosition;
use crate::certification::CertificationMessage;

/// No frame that a node emits is longer.
pub const PEER_FRAME_BYTES_MAX: usize = 16 << 20;

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) enum PeerMessage {
    Raft(ShardId, RaftMessage),
    /// A committed position. Unlike an empty append, it causes no response.
    Commit(ShardId, RaftPosition),
    /// Commands for the shard's leader.
    Forward(ShardId, Vec<Vec<u8>>),
    Certification(CertificationMessage),
    Ping {
        tick: u64,
    },
    /// Echoes a ping's `tick`, with the shards that the sender is able to lead.
    Pong {
        tick: u64,
        eligible_shards: ShardMask,
    },
    RecoveryRequest(RecoveryNonce),
    RecoveryAnswer(RecoveryNonce, Vec<ReplicaReport>),
    Manifest(Box<SignedManifest>),
    /// An old member's signature of the statement for the shard's joint configuration.
    EpochStatement(ShardId, Signature),
    SizeReport(Box<SizeReport>),
    /// It accompanies each ping, and precedes a write with an expiry.
    ReportRequest(ClockReading),
    Report(MemberReport),
    /// The answer of a node of release 0.3.0 that reports a voucher, or has resets to apply.
    RecoveryAnswerWithResets(RecoveryNonce, Vec<ReplicaReport>, Vec<RequiredReset>),
    /// A member's signature of the applied decision that starts this epoch.
    TransitionSignature(Epoch, Signature),
    Health(HealthReport),
}

/// A member's state at the instant at which it answers a [`PeerMessage::ReportRequest`].
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct MemberReport {
    /// Echoes the request, so that the receiver can compute the round trip.
    pub(super) requested_at: ClockReading,
    /// The sender's wall clock.
    pub(super) unix_ms: u64,
    pub(super) fitness: Fitness,
    pub(super) delays: DelayReport,
}

/// What a member tells its peers whenever it has changed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct SizeReport {
    pub(super) epoch: Epoch,
    /// The commit position of each shard of the cell, or 0 if its replica is not active.
    pub(super) applied_sizes: Vec<u64>,
    pub(super) statement: SignedSizes,
}

/// Identifies the sender's manifest. The digest tells apart two manifests of one version.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct ManifestStamp {
    pub(super) version: u64,
    pub(super) cell_digest: [u8; 8],
    /// The cell's epoch if the manifest is chained, since a link does not raise the version.
    pub(super) epoch: Option<Epoch>,
}

/// Set in the encoded `version` if `epoch` follows `cell_digest`.
const EPOCH_FLAG: u64 = 1 << 63;

impl BorshSerialize for ManifestStamp {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flag = if self.epoch.is_some() { EPOCH_FLAG } else { 0 };
        (self.version | flag, self.cell_digest).serialize(writer)?;
        serialize_trailer(&self.epoch, writer)
    }
}

impl BorshDeserialize for ManifestStamp {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (version, cell_digest): (u64, _) = BorshDeserialize::deserialize_reader(reader)?;
        let epoch = (version & EPOCH_FLAG != 0).then(|| Epoch::deserialize_reader(reader));
        Ok(Self { version: version & !EPOCH_FLAG, cell_digest, epoch: epoch.transpose()? })
    }
}

/// The sender's format versions.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct VersionStamp {
    pub(super) active: FormatVersion,
    pub(super) supported: FormatVersion,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Frame {
    pub(super) manifest: ManifestStamp,
    pub(super) incarnations: IncarnationVector,
    pub(super) messages: Vec<PeerMessage>,
    /// A frame of version 1 ends after `messages`.
    #[borsh(serialize_with = "serialize_trailer", deserialize_with = "deserialize_trailer")]
    pub(super) versions: Option<VersionStamp>,
    /// The sender's fences, if it has any.
    #[borsh(serialize_with = "serialize_trailer", deserialize_with = "deserialize_trailer")]
    pub(super) fenced_shards: Option<ShardMask>,
}

impl Frame {
    /// Decodes a frame whose messages are all well formed and concern only `shards`.
    pub(super) fn decode(bytes: &[u8], shards: ShardMask) -> Result<Self, FrameError> {
        let frame: Self = decode(bytes)?;
        if let Some(stamp) = frame.versions.filter(|stamp| !stamp.active.is_supported()) {
            return Err(FrameError::UnsupportedVersion(stamp.active.0));
        }
        let check_shard = |shard: ShardId, is_valid: bool| match shards.contains(shard) {
            false => Err(FrameError::UnknownShard(shard)),
            true if !is_valid => Err(FrameError::InvalidPosition(shard)),
            true => Ok(()),
        };
        let fenced_shards = frame.fenced_shards.unwrap_or_default();
        fenced_shards.iter().try_for_each(|shard| check_shard(shard, true))?;
        for message in &frame.messages {
            match message {
                PeerMessage::Raft(shard, message) => check_shard(*shard, message.is_valid())?,
                PeerMessage::Commit(shard, _)
                | PeerMessage::Forward(shard, _)
                | PeerMessage::EpochStatement(shard, _) => {
                    check_shard(*shard, true)?;
                }
                PeerMessage::RecoveryAnswer(_, reports)
                | PeerMessage::RecoveryAnswerWithResets(_, reports, _) => reports
                    .iter()
                    .try_for_each(|report| check_shard(report.shard, report.is_valid()))?,
                PeerMessage::Certification(_)
                | PeerMessage::Ping { .. }
                | PeerMessage::Pong { .. }
                | PeerMessage::RecoveryRequest(_)
                | PeerMessage::SizeReport(_)
                | PeerMessage::ReportRequest(_)
                | PeerMessage::Report(_)
                | PeerMessage::TransitionSignature(..)
                | PeerMessage::Health(_)
                | PeerMessage::Manifest(_) => {}
            }
        }
        Ok(frame)
    }

    /// Removes what a peer with an older manifest says about `shards`, which this node has dropped.
    pub(super) fn remove_shards(&mut self, shards: ShardMask) {
        self.messages.retain_mut(|message| match message {
            PeerMessage::Raft(shard, _)
            | PeerMessage::Commit(shard, _)
            | PeerMessage::Forward(shard, _)
            | PeerMessage::EpochStatement(shard, _) => !shards.contains(*shard),
            PeerMessage::RecoveryAnswer(_, reports)
            | PeerMessage::RecoveryAnswerWithResets(_, reports, _) => {
                reports.retain(|report| !shards.contains(report.shard));
                true
            }
            _ => true,
        });
    }
}
