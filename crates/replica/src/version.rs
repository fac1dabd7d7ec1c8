//! What passes between Raft and a shard's state machine.

use std::fmt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use freshledger_merkle::log::Frontier;
use freshledger_merkle::state::StateTree;
use freshledger_protocol::{FormatVersion, Head, RequestId};
use freshledger_wire::{AppliedResets, Roster};

/// The index of a Raft entry. An entry yields any number of leaves, so this is never a log size.
///
/// The consensus module unwraps it for raft-rs, whose indexes are plain integers.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct RaftIndex(pub u64);

impl RaftIndex {
    /// Returns the index of the following entry.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl fmt::Display for RaftIndex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The position of a Raft entry. The order is Raft's "at least as up to date".
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct RaftPosition {
    /// The entry's term.
    pub term: u64,
    /// The entry's index.
    pub index: RaftIndex,
}

/// The data of a Raft entry that is not empty.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryData {
    /// The leader's Unix time in milliseconds.
    pub timestamp_ms: u64,
    /// Encoded [`Command`](freshledger_protocol::Command)s.
    pub commands: Vec<Vec<u8>>,
}

impl EntryData {
    /// Decodes the fields of an `EntryData` without copying its commands. Returns `None` if `bytes`
    /// is malformed.
    pub(crate) fn split_commands(mut bytes: &[u8]) -> Option<(u64, Vec<&[u8]>)> {
        let (timestamp_ms, command_count) = <(u64, u32)>::deserialize(&mut bytes).ok()?;
        let split_command = |_| {
            let length = u32::deserialize(&mut bytes).ok()?;
            bytes.split_off(..length as usize)
        };
        let commands = (0..command_count).map(split_command).collect::<Option<_>>()?;
        bytes.is_empty().then_some((timestamp_ms, commands))
    }
}

/// A committed Raft entry.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CommittedEntry {
    /// The entry's position.
    pub position: RaftPosition,
    /// An encoded [`EntryData`], or nothing.
    pub data: Bytes,
}

/// A shard's immutable state after one Raft entry.
#[derive(Debug, Clone)]
pub struct ShardVersion {
    /// The position of the last applied entry.
    pub position: RaftPosition,
    /// The head after that entry.
    pub head: Head,
    /// The frontier of the log at `head`, if it is known. It only shortens responses.
    pub frontier: Option<Arc<Frontier>>,
    /// The state tree whose root is `head.state_root`.
    pub state: StateTree,
    /// False from an epoch leaf until its activation leaf. [`Self::load`] reads it from `state`.
    pub is_activated: bool,
    /// The resets after recoveries. [`Self::load`] reads them from `state`.
    pub resets: Arc<AppliedResets>,
    /// Empty except on an ordering shard. [`Self::load`] reads it from `state`.
    pub roster: Arc<Roster>,
}

/// What the state machine decided for one write.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct WriteResult {
    /// The write.
    pub request_id: RequestId,
    /// The index of its leaf (the first copy's, for a duplicate), or `None` outside the window.
    pub leaf_index: Option<u64>,
}

/// The result of applying one [`CommittedEntry`].
#[derive(Debug, Clone)]
pub struct AppliedEntry {
    /// The state after the entry.
    pub version: Arc<ShardVersion>,
    /// The highest version of the entry and of the shard's leaves.
    pub format_version: FormatVersion,
    /// The results of the entry's writes.
    pub results: Vec<WriteResult>,
}

#[cfg(test)]
mod tests {
    use freshledger_protocol::{decode, encode};

    use super::*;

    #[test]
    fn splitting_commands_agrees_with_decoding_for_any_length_or_changed_byte() {
        let commands = vec![vec![1, 2, 3], Vec::new(), vec![4]];
        let original = [encode(&EntryData { timestamp_ms: 7, commands }), vec![0]].concat();
        for (length, index) in (0..=original.len()).flat_map(|it| (0..=it).map(move |i| (it, i))) {
            let mut bytes = original[..length].to_vec();
            bytes.get_mut(index).into_iter().for_each(|byte| *byte ^= 1);
            let actual = EntryData::split_commands(&bytes).map(|(timestamp_ms, commands)| {
                EntryData { timestamp_ms, commands: commands.into_iter().map(Vec::from).collect() }
            });
            assert_eq!(actual, decode(&bytes).ok(), "bytes {bytes:?}");
        }
    }
}
