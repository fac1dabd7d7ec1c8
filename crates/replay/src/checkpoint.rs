//! What an audit stores beside a shard's state pages, to resume from them.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_merkle::log::Frontier;
use freshledger_protocol::Head;

/// The metadata of a state store. The tag is its format version; an unknown one restarts the shard.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum StoredCheckpoint {
    Version1(Checkpoint),
}

/// It covers only leaves that are proven to be in a certified log.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Checkpoint {
    /// The recomputed head.
    pub(super) head: Head,
    /// The log's frontier at or before the start of the duplicate window.
    #[borsh(serialize_with = "serialize_frontier", deserialize_with = "deserialize_frontier")]
    pub(super) window_frontier: Frontier,
    pub(super) archive: ArchivePosition,
}

/// How far an archive is verified. It can lag the replay, because leaves are archived late.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct ArchivePosition {
    pub(super) location: String,
    /// The log's frontier at the end of the last verified segment.
    #[borsh(serialize_with = "serialize_frontier", deserialize_with = "deserialize_frontier")]
    pub(super) frontier: Frontier,
}

fn serialize_frontier(frontier: &Frontier, writer: &mut impl io::Write) -> io::Result<()> {
    (frontier.size(), frontier.hashes()).serialize(writer)
}

fn deserialize_frontier(reader: &mut impl io::Read) -> io::Result<Frontier> {
    let (size, hashes) = BorshDeserialize::deserialize_reader(reader)?;
    Frontier::from_hashes(size, hashes).map_err(io::Error::other)
}
