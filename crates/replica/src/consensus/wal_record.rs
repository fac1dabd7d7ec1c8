//! The format of WAL records, and their replay.
//!
//! Any suffix of the WAL that includes a base record restores every term, vote, last position and
//! incarnation, so truncation has to consider only entries that no checkpoint covers.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{
    ClusterId, Command, DecodeError, FormatVersion, Head, NodeId, ShardId, ShardMask,
    SignedManifest, decode, deserialize_trailer, encode, serialize_trailer,
};
use freshledger_wire::RecoveryReset;

use super::incarnation::IncarnationVector;
use super::log::{LogEntry, MemoryLog};
use super::raft_message::COUNTER_MAX;
use crate::{BrokenVariant, CommittedEntry, RaftIndex, RaftPosition};

/// Durable state that belongs to no single shard.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct NodeState {
    pub(super) cluster_id: ClusterId,
    pub(super) node: NodeId,
    pub(super) incarnations: IncarnationVector,
    /// Shards that are known to have lost data and have not completed log recovery since.
    pub(super) damaged_shards: ShardMask,
}

impl NodeState {
    pub(super) fn new(cluster_id: ClusterId, node: NodeId) -> Self {
        let incarnations = IncarnationVector::default();
        Self { cluster_id, node, incarnations, damaged_shards: ShardMask::EMPTY }
    }
}

/// A replica's term and vote.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct HardState {
    pub(super) term: u64,
    /// The candidate's node id, or 0.
    pub(super) vote: u32,
}

/// Replaces a shard's hard state, and everything after `previous` in its log.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct ShardUpdate {
    pub(super) shard: ShardId,
    pub(super) hard_state: HardState,
    pub(super) commit: u64,
    pub(super) previous: RaftPosition,
    pub(super) entries: Vec<LogEntry>,
}

/// A reset that a node of release 0.3.0 must apply before it signs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct RequiredReset {
    pub(super) shard: ShardId,
    pub(super) reset: RecoveryReset,
    pub(super) head: Option<Head>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct WalRecord {
    /// Whether the record holds the node state and an update for every shard that has any state.
    pub(super) is_base: bool,
    pub(super) node_state: Option<NodeState>,
    /// The newest manifest, in base records unless it is the first version without links.
    pub(super) manifest: Option<SignedManifest>,
    pub(super) updates: Vec<ShardUpdate>,
    /// The node's fences, if it has any, in each record with `node_state`.
    #[borsh(serialize_with = "serialize_trailer", deserialize_with = "deserialize_trailer")]
    pub(super) fenced_shards: Option<ShardMask>,
    /// Only release 0.3.0 writes it: the pending resets of a node that has ever had one.
    #[borsh(serialize_with = "serialize_trailer", deserialize_with = "deserialize_trailer")]
    pub(super) resets: Option<Vec<RequiredReset>>,
}

impl WalRecord {
    /// Prefixes the node's active `version`, so that a program without it refuses the WAL.
    pub(super) fn encode(&self, version: FormatVersion) -> Vec<u8> {
        encode(&(version, self))
    }
}

/// Returns the first WAL record of a founding member. Only the explicit format at cluster creation
/// may write it: it asserts that the node has never acknowledged anything.
pub fn format_record(cluster_id: ClusterId, node: NodeId, version: FormatVersion) -> Vec<u8> {
    let state = NodeState::new(cluster_id, node);
    WalRecord { is_base: true, node_state: Some(state), ..WalRecord::default() }.encode(version)
}

/// Returns a record that only names the WAL's owner and its version. It is no base record, so a
/// spare that becomes a voter counts as one that has lost its WAL.
pub(super) fn build_follower_record(
    cluster_id: ClusterId,
    node: NodeId,
    version: FormatVersion,
) -> Vec<u8> {
    let node_state = Some(NodeState::new(cluster_id, node));
    WalRecord { node_state, ..WalRecord::default() }.encode(version)
}

/// A WAL record that cannot be replayed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum WalError {
    /// Another version of the program wrote the record.
    #[error("WAL record {0} has format version {1}; expected 1 to {newest}", newest = FormatVersion::NEWEST.0)]
    UnsupportedVersion(u64, u8),
    /// The bytes are not a record.
    #[error("WAL record {0}: {1}")]
    Malformed(u64, DecodeError),
    /// The record holds an index that no Raft log can have.
    #[error("WAL record {0} has a log index of {COUNTER_MAX} or more")]
    InvalidIndex(u64),
}

#[derive(Debug, Clone, Default)]
pub(super) struct ReplayedShard {
    pub(super) hard_state: HardState,
    pub(super) commit: u64,
    pub(super) log: MemoryLog,
    pub(super) locations: EntryLocations,
}

/// The state that a WAL's records add up to. The default is that of an empty disk.
#[derive(Debug, Clone, Default)]
pub struct WalReplay {
    pub(super) has_base: bool,
    /// The highest version of any record.
    pub(super) format_version: FormatVersion,
    pub(super) is_rolled_back: bool,
    /// The timestamp of the last entry, if the members' clocks have bounded it.
    pub(super) timestamp_ms: u64,
    pub(super) fenced_shards: ShardMask,
    pub(super) resets: Option<Vec<RequiredReset>>,
    pub(super) node_state: Option<NodeState>,
    pub(super) manifest: Option<SignedManifest>,
    pub(super) shards: BTreeMap<ShardId, ReplayedShard>,
}

impl WalReplay {
    /// Notes that the runtime mark proves this WAL old, so that every shard counts as damaged.
    pub fn record_rollback(&mut self) {
        self.is_rolled_back = !BrokenVariant::IgnoreRollbackEvidence.is_enabled();
    }

    /// Returns whether any record has a fence.
    pub fn is_fenced(&self) -> bool {
        !self.fenced_shards.is_empty()
    }

    /// Returns the shards that have lost data and have not completed log recovery since, or `None` if no
    /// node has written this WAL.
    pub fn find_damaged_shards(&self) -> Option<ShardMask> {
        self.node_state.as_ref().map(|state| state.damaged_shards)
    }

    /// Returns whether this is a voter's whole WAL of release 0.3.0 that shows no fence and no reset.
    pub fn precedes_any_reset(&self) -> bool {
        let is_old = self.has_base && self.format_version <= FormatVersion::V3;
        is_old && !self.is_fenced() && self.resets.is_none()
    }

    /// Returns the highest version of any record.
    pub fn get_format_version(&self) -> FormatVersion {
        self.format_version
    }

    /// Returns the newest manifest in any record.
    pub fn find_manifest(&self) -> Option<&SignedManifest> {
        self.manifest.as_ref()
    }

    /// Returns whether any record concerns `shard`.
    pub fn has_shard(&self, shard: ShardId) -> bool {
        self.shards.contains_key(&shard)
    }

    /// Returns the position that the Raft log of `shard` has reached, or the default one.
    pub fn get_last_position(&self, shard: ShardId) -> RaftPosition {
        self.shards.get(&shard).map(|it| it.log.last_position()).unwrap_or_default()
    }

    /// Lists the entries of `shard` that follow a checkpoint at `position`: those that are known to be
    /// committed, and the others.
    pub fn list_entries(&self, shard: ShardId, position: RaftPosition) -> [Vec<CommittedEntry>; 2] {
        let replayed = self.shards.get(&shard).filter(|it| it.log.contains(position));
        let Some(ReplayedShard { log, commit, .. }) = replayed else { return Default::default() };
        let indexes = position.index.0 + 1..=log.last_position().index.0;
        let entries = indexes.map(|index| log.get_committed(index));
        entries.partition(|entry| entry.position.index.0 <= *commit).into()
    }

    /// Replays the next record, whose WAL sequence number is `sequence`.
    pub fn push(&mut self, sequence: u64, record: &[u8]) -> Result<(), WalError> {
        if let Some(&version) = record.first().filter(|&&byte| !FormatVersion(byte).is_supported())
        {
            return Err(WalError::UnsupportedVersion(sequence, version));
        }
        let (version, record): (FormatVersion, WalRecord) =
            decode(record).map_err(|error| WalError::Malformed(sequence, error))?;
        if record.updates.iter().any(|update| update.previous.index >= RaftIndex(COUNTER_MAX)) {
            return Err(WalError::InvalidIndex(sequence));
        }
        self.format_version = self.format_version.max(version);
        self.has_base |= record.is_base;
        self.fenced_shards = self.fenced_shards | record.fenced_shards.unwrap_or_default();
        if record.node_state.is_some() {
            self.resets = record.resets.or(self.resets.as_ref().map(|_| Vec::new()));
        }
        self.node_state = record.node_state.or(self.node_state.take());
        self.manifest = record.manifest.or(self.manifest.take());
        for update in record.updates {
            let shard = self.shards.entry(update.shard).or_default();
            (shard.hard_state, shard.commit) = (update.hard_state, update.commit);
            let timestamp_ms = update.entries.iter().rev().find_map(find_bounded_timestamp);
            self.timestamp_ms = timestamp_ms.unwrap_or(self.timestamp_ms);
            shard.locations.record_update(sequence, &update);
            shard.log.truncate_after(update.previous);
            update.entries.into_iter().for_each(|entry| shard.log.push(entry));
        }
        Ok(())
    }
}

/// Reads the start of an [`EntryData`](crate::EntryData). Below format version 3, a leader stamps it
/// with its own clock alone.
fn find_bounded_timestamp(entry: &LogEntry) -> Option<u64> {
    let (timestamp_ms, _command_count, first_command) =
        <(u64, u32, Vec<u8>)>::deserialize(&mut &entry.data[..]).ok()?;
    matches!(decode(&first_command), Ok(Command::Upgrade(version)) if version >= FormatVersion::V3)
        .then_some(timestamp_ms)
}

#[derive(Debug, Clone, Copy)]
struct Span {
    first_sequence: u64,
    first_index: u64,
}

/// Maps a shard's entries above its checkpoint to the WAL records that hold them.
#[derive(Debug, Clone, Default)]
pub(super) struct EntryLocations {
    /// Each span ends where the next one starts, and the last one at `last_index`.
    spans: VecDeque<Span>,
    last_index: u64,
}

impl EntryLocations {
    pub(super) fn record_update(&mut self, sequence: u64, update: &ShardUpdate) {
        let first_index = update.previous.index.0 + 1;
        while self.spans.pop_back_if(|span| span.first_index >= first_index).is_some() {}
        self.last_index = update.previous.index.0 + update.entries.len() as u64;
        // Spans widen as they accumulate, so n records take O(sqrt n) memory.
        let width = self.spans.len() as u64;
        let is_covered = |span: &Span| sequence < span.first_sequence.saturating_add(width);
        if !update.entries.is_empty() && !self.spans.back().is_some_and(is_covered) {
            self.spans.push_back(Span { first_sequence: sequence, first_index });
        }
    }

    /// Forgets entries up to `checkpoint_index`, and returns the first record still needed.
    pub(super) fn release_through(&mut self, checkpoint_index: u64) -> Option<u64> {
        if self.last_index <= checkpoint_index {
            self.spans.clear();
        }
        while self.spans.get(1).is_some_and(|next| next.first_index <= checkpoint_index + 1) {
            self.spans.pop_front();
        }
        self.spans.front().map(|span| span.first_sequence)
    }
}
