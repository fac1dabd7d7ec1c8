//! All writes to one object.
//!
//! They are complete because the object's proven header names its newest leaf, and each proven leaf
//! names the one before it.

use freshledger_client::{Client, Error, ProvenRead, SavedHistory};
use freshledger_protocol::limits::LEAF_READ_COUNT_MAX;
use freshledger_protocol::{LeafRead, ObjectKey, ObjectStatus, Read, ShardId, Version};
use serde::Serialize;

use crate::Change;

const SAVED_PAGE_LEAF_COUNT: usize = 256;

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

    /// Like [`Self::from_saved`], but returns the entries apart, as [`HistoryReader::read_page`] does.
    pub fn decode_pages(
        saved: &SavedHistory,
    ) -> (Self, impl ExactSizeIterator<Item = Result<Vec<Change>, Error>>) {
        let pages = saved.leaves.chunks(SAVED_PAGE_LEAF_COUNT);
        let pages = pages.map(|leaves| Change::decode_all(saved.header_read.shard(), leaves));
        (Self::new(&saved.header_read, Vec::new()), pages)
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

/// Reads a history page by page, from its newest write to its oldest.
pub struct HistoryReader {
    client: Client,
    header_read: ProvenRead,
    next_index: Option<u64>,
}

impl HistoryReader {
    /// Reads the header of a document, group or account, which names the end of its history.
    pub async fn open(client: &Client, object: ObjectKey) -> Result<Self, Error> {
        let header_read = client.read(Read::Header { object }).await?;
        let next_index = header_read.header().map(|header| header.last_leaf_index);
        Ok(Self { client: client.with_bulk_priority(), header_read, next_index })
    }

    /// Returns the next older writes, newest first, or `None` after the oldest.
    pub async fn read_page(&mut self) -> Result<Option<Vec<Change>>, Error> {
        let Some(start) = self.next_index else { return Ok(None) };
        let (shard, count) = (self.header_read.shard(), LEAF_READ_COUNT_MAX);
        let page = self.client.read_leaves(shard, LeafRead::History { start, count }).await?;
        let changes = Change::decode_all(shard, &page.leaves)?;
        self.next_index = changes.last().and_then(|oldest| oldest.leaf.previous_leaf_index());
        Ok(Some(changes))
    }

    /// Returns whether the oldest write has been read.
    pub fn is_complete(&self) -> bool {
        self.next_index.is_none()
    }

    /// Returns the history without its entries.
    pub fn to_summary(&self) -> History {
        History::new(&self.header_read, Vec::new())
    }
}

/// Reads the history of a document, group or account, and no leaf of another object.
pub async fn read_history(client: &Client, object: ObjectKey) -> Result<History, Error> {
    let (mut reader, mut entries) = (HistoryReader::open(client, object).await?, Vec::new());
    while let Some(page) = reader.read_page().await? {
        entries.extend(page);
    }
    Ok(History::new(&reader.header_read, entries))
}
