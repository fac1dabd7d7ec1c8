//! The frames that concern learners, or the other cell of a [move](crate::consensus::moves).
//! They share the peer connections with Raft's frames.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::Hash;
use freshledger_protocol::{
    Epoch, FormatVersion, Identity, NodeId, ShardId, ShardMask, Signature, Signed, SignedManifest,
    SignedSizes, decode, encode,
};
use freshledger_wire::{AvoidedShares, RecoveryReset, SignedLearnerList};

use crate::Output;
use crate::certification::{DelegatedRound, DelegationReply};
use crate::consensus::FrameError;
use crate::consensus::clock::ClockReading;
use crate::consensus::incarnation::IncarnationVector;
use crate::consensus::log::LogEntry;
use crate::consensus::outbox::FRAME_BYTES_TARGET;

/// Raft's frames begin with a manifest version, which is never zero.
const FRAME_PREFIX: [u8; 8] = [0; 8];

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(in crate::consensus) enum LearnerMessage {
    /// The version of the sender's list. The receiver answers if its own differs.
    ListVersion(u64),
    List(Box<SignedLearnerList>),
    /// To a learner whose ping names an older manifest.
    Manifest(Box<SignedManifest>),
    /// From a learner to each voter, once in a heartbeat interval.
    Ping(Ping),
    Report(Box<VoterReport>),
    /// A voter's greeting between two reports.
    Sizes(GreetingSizes),
    Subscription(Subscription),
    /// Committed entries. Without any, it lets the receiver detect lost ones.
    Entries {
        stream_id: u64,
        shard: ShardId,
        previous_index: u64,
        entries: Vec<LogEntry>,
    },
    /// The sender no longer has the entries up to `base_index`.
    Compacted {
        stream_id: u64,
        shard: ShardId,
        base_index: u64,
    },
    /// A write for the shard's leader. Voters take it only below format version 4.
    Forward(ShardId, Vec<u8>),
    Round(DelegatedRound),
    RoundReply(Box<DelegationReply>),
    /// Between the cells of a move. The receiver answers with its manifest if that is newer.
    ManifestVersion(u64),
    /// From each member of a new cell to each member of its sources, once in a heartbeat interval.
    MovePing {
        requested_at: ClockReading,
        unactivated_shards: ShardMask,
    },
    SourceReport(SourceReport),
    /// Release 0.3.0 sends it beside [`Self::SealStatementWithRoot`]. It does not count.
    SealStatement(ShardId, Signature),
    /// The applied index and the log root of each active replica of a voter. It has a frame of its own.
    LogRoots(BTreeMap<ShardId, (u64, RootPrefix)>),
    /// Asks a member to send its log roots to all members. It has a frame of its own too.
    LogRootRequest,
    /// From a fenced voter to a learner, with each report. It has a frame of its own too.
    FencedShards(ShardMask),
    /// A source member's signature of the statement for the new cell's first epoch. It has a frame of its own too.
    SealStatementWithRoot(ShardId, Signature, Seal),
    /// Only release 0.3.0 sends it, after a source has lost three disks. It is ignored.
    AcceptedSeals(BTreeMap<ShardId, RootPrefix>),
    /// Like [`Self::Forward`], with the credential that the write names (R9).
    SignedForward(ShardId, Vec<u8>, freshledger_protocol::SignedCredential),
    /// From a follower that has seen a report of a later epoch. The answer is [`Self::Manifest`].
    ManifestRequest,
    /// From a spare to each voter, before each ping. `ready_ms` is for how long it has been ready.
    /// `delay_micros` is the longer of its recent round trip and its disk's sync.
    Spare {
        identity: Box<Signed<Identity>>,
        ready_ms: Option<u64>,
        delay_micros: u64,
    },
    /// From a member of the cell with this index to an empty spare.
    Claim(u32, Box<SignedManifest>),
    /// The receiver of a claim belongs to another cell.
    ClaimRefusal,
    /// From a retired member, with the newest epoch that it knows.
    RetirementRequest(Epoch),
    /// The sender signs for all shards, in an epoch after the receiver's retirement.
    RetirementConfirmation,
}

/// What the new cell needs because its copy may come from a diverged log.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(in crate::consensus) struct Seal {
    pub(in crate::consensus) index: u64,
    /// The log root after the seal.
    pub(in crate::consensus) log_root: RootPrefix,
    /// Empty, except from a source of release 0.3.0 that has lost writes. Such a statement does not count.
    pub(in crate::consensus) resets: Vec<RecoveryReset>,
}

/// Identifies a ping, and tells its sender when it was sent.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(in crate::consensus) struct PingId {
    pub(super) process_id: u64,
    pub(super) monotonic_micros: u64,
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(in crate::consensus) struct Ping {
    pub(super) id: PingId,
    pub(super) manifest_version: u64,
    /// Whether clients should use the sender.
    pub(super) is_serving: bool,
}

/// A source member's state at the instant at which it answers a [`LearnerMessage::MovePing`].
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(in crate::consensus) struct SourceReport {
    pub(in crate::consensus) requested_at: ClockReading,
    pub(in crate::consensus) unix_ms: u64,
    /// The last index that it can send of each moving shard that has completed log recovery,
    /// and any reset, and has not diverged.
    pub(in crate::consensus) commit_indexes: BTreeMap<ShardId, u64>,
}

/// A voter's state at the instant at which it answers a ping.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(in crate::consensus) struct VoterReport {
    pub(super) ping_id: PingId,
    pub(super) epoch: Epoch,
    pub(super) incarnations: IncarnationVector,
    /// Its active replicas.
    pub(super) replicas: BTreeMap<ShardId, ActiveReplica>,
    pub(super) sizes: GreetingSizes,
    pub(super) shares: AvoidedShares,
    pub(super) serving_learners: Vec<NodeId>,
    /// Whether nearly full disks make the cell refuse writes that add records.
    pub(super) is_growth_stopped: bool,
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(in crate::consensus) struct ActiveReplica {
    pub(super) applied_size: u64,
    pub(super) commit_index: u64,
    pub(super) is_leader: bool,
}

/// The fields of a voter's [`Greeting`](freshledger_wire::Greeting) that R4 uses.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(in crate::consensus) struct GreetingSizes {
    pub(super) sizes: Vec<u64>,
    pub(super) statement: Option<SignedSizes>,
}

impl GreetingSizes {
    /// Removes a statement that `sender` signed itself. R4 needs the sizes of two members, and a
    /// learner's client cannot tell which member supplied the unsigned ones.
    pub(super) fn remove_own_statement(self, sender: NodeId) -> Self {
        Self { statement: self.statement.filter(|it| it.signer != sender), ..self }
    }
}

/// Tells a node which entries to retain for the sender, and whether to send them.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(in crate::consensus) struct Subscription {
    /// `None` unless the receiver is the source. With a new id it starts again at the `cursors`.
    pub(in crate::consensus) stream_id: Option<u64>,
    pub(in crate::consensus) cursors: Arc<BTreeMap<ShardId, Cursor>>,
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(in crate::consensus) struct Cursor {
    pub(in crate::consensus) applied_index: u64,
    pub(in crate::consensus) last_index: u64,
}

impl Cursor {
    /// Returns `last_index`, if everything up to it is applied and `commit_index` is beyond it.
    pub(in crate::consensus) fn find_starved_index(self, commit_index: u64) -> Option<u64> {
        Some(self.last_index).filter(|index| *index == self.applied_index && *index < commit_index)
    }
}

/// Returns whether the encoded peer `frame` concerns learners, and so holds no message of Raft.
pub fn is_learner_frame(frame: &[u8]) -> bool {
    frame.starts_with(&FRAME_PREFIX)
}

/// Returns the sender's active version, and its messages.
pub(in crate::consensus) fn decode_frame(
    frame: &[u8],
) -> Result<(FormatVersion, Vec<LearnerMessage>), FrameError> {
    if let Some(&version) = frame.get(FRAME_PREFIX.len())
        && !FormatVersion(version).is_supported()
    {
        return Err(FrameError::UnsupportedVersion(version));
    }
    let (_, version, messages): ([u8; 8], _, _) = decode(frame)?;
    Ok((version, messages))
}

/// The messages of the next flush, by receiver.
#[derive(Default)]
pub(in crate::consensus) struct LearnerOutbox(BTreeMap<NodeId, Vec<LearnerMessage>>);

impl LearnerOutbox {
    pub(in crate::consensus) fn send(&mut self, to: NodeId, message: LearnerMessage) {
        self.0.entry(to).or_default().push(message);
    }

    pub(super) fn emit_frames(&mut self, version: FormatVersion, outputs: &mut Vec<Output>) {
        for (to, mut messages) in std::mem::take(&mut self.0) {
            // The roots go first, so that the report which they accompany finds them compared.
            let roots = messages.extract_if(.., |it| {
                matches!(
                    it,
                    LearnerMessage::LogRoots(_)
                        | LearnerMessage::LogRootRequest
                        | LearnerMessage::FencedShards(_)
                        | LearnerMessage::SealStatementWithRoot(..)
                )
            });
            let frames = roots.map(|message| encode(&(FRAME_PREFIX, version, vec![message])));
            outputs.extend(frames.map(|frame| Output::Send { to, frame }));
            let mut byte_count = 0;
            let frames = messages.split_inclusive(|message| {
                byte_count += borsh::object_length(message).expect("lengths fit in a u32");
                let is_full = byte_count >= FRAME_BYTES_TARGET;
                byte_count = if is_full { 0 } else { byte_count };
                is_full
            });
            let frames = frames.map(|messages| encode(&(FRAME_PREFIX, version, messages)));
            outputs.extend(frames.map(|frame| Output::Send { to, frame }));
        }
    }
}

/// The start of a log root. Only an accident must be detected, and certificates cover the whole root.
pub(in crate::consensus) type RootPrefix = [u8; 8];

pub(in crate::consensus) fn truncate_root(log_root: &Hash) -> RootPrefix {
    *log_root.first_chunk().expect("a hash has 32 bytes")
}
