//! All writes to one object.
//!
//! They are complete because the object's proven header names its newest leaf, and each proven leaf
//! names the one before it.

use freshledger_client::{Client, Error, ProvenRead, SavedHistory};
use freshledger_protocol::limits::LEAF_READ_COUNT_MAX;
use freshledger_protocol::{LeafRead, ObjectKey, ObjectStatus, Read, ShardId, Version};
use serde::Serialize;

use crate::Change;

/// The result of [`read_history`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct History {
    /// Every write to the object, whatever its outcome, oldest first.
    pub entries: Vec<Change>,
    /// The object's status after them.
    pub status: ObjectStatus,
    /// The object's version after them.
    pub version: Version,
    /// The object's shard.
    pub shard: ShardId,
    /// The size of the fresh head up to which `entries` is complete.
    pub size: u64,
}

impl History {
    /// Decodes the history that `saved` proves.
    pub fn from_saved(saved: &SavedHistory) -> Result<Self, Error> {
        let entries = Change::decode_all(saved.header_read.shard(), &saved.leaves)?;
        Ok(Self::new(&saved.header_read, entries))
    }

    /// `entries` are newest first.
    fn new(header_read: &ProvenRead, mut entries: Vec<Change>) -> Self {
        entries.reverse();
        Self {
            entries,
            status: header_read.status(),
            version: header_read.version(),
            shard: header_read.shard(),
            size: header_read.size(),
        }
    }
}

/// Reads the history of a document, group or account, and no leaf of another object.
pub async fn read_history(client: &Client, object: ObjectKey) -> Result<History, Error> {
    let read = client.read(Read::Header { object }).await?;
    let (client, shard, mut entries) = (client.with_bulk_priority(), read.shard(), Vec::new());
    let mut next_index = read.header().map(|header| header.last_leaf_index);
    while let Some(start) = next_index {
        let leaf_read = LeafRead::History { start, count: LEAF_READ_COUNT_MAX };
        let page = client.read_leaves(shard, leaf_read).await?;
        entries.extend(Change::decode_all(shard, &page.leaves)?);
        next_index = entries.last().and_then(|oldest| oldest.leaf.previous_leaf_index());
    }
    Ok(History::new(&read, entries))
}
