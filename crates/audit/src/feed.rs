//! The changes after a cursor.
//!
//! They are complete because the feed reads every leaf index from the cursor's size up to the size
//! of a fresh head, which is proven to extend the cursor. The cursor of a reconciliation covers its
//! last leaves only for some objects, so the feed begins before those. It omits only the changes of
//! the groups and accounts that were reported.

use freshledger_client::{CertifiedHead, Client, Error, SavedHeads};
use freshledger_protocol::ObjectKind;

use crate::range_reader::{RangeReader, Reservation};
use crate::{Change, get_cursor_size, list_uncovered_ranges};

/// The leaves that a [`ChangeFeed`] returns. It verifies all of them in either case.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ChangeFilter {
    /// Writes that changed their object. A consumer can apply each one to its own copy.
    Effective,
    /// Also unchanged and rejected writes, and the leaves of membership changes.
    All,
}

/// Reads the log with bulk priority. Each shard's changes are in order; shards have no mutual order.
pub struct ChangeFeed {
    client: Client,
    filter: ChangeFilter,
    reader: RangeReader,
    cursor: SavedHeads,
    /// The heads at which the current pass ends.
    target: SavedHeads,
    is_caught_up: bool,
}

impl ChangeFeed {
    /// Starts after `since`, or else at the first leaf. Fails if `since` belongs to another cluster
    /// or is not a prefix of the ledger.
    pub async fn open(
        client: &Client,
        since: Option<&SavedHeads>,
        filter: ChangeFilter,
    ) -> Result<Self, Error> {
        let cursor = since.cloned().unwrap_or_else(|| SavedHeads::new(client.manifest(), []));
        // The heads keep the caller's priority, because they may be those of its restore.
        let target = client.fetch_heads_since(&cursor).await?;
        let client = client.with_bulk_priority();
        let reader = RangeReader::new(&client);
        let mut feed = Self { client, filter, reader, cursor, target, is_caught_up: false };
        feed.begin_pass();
        Ok(feed)
    }

    /// Makes the feed read a page ahead only if `reserve` returns a reservation, which it drops with
    /// that page. `reserve` gets the page's most bytes, and the number of pages that are pending.
    pub fn meter_read_ahead(
        &mut self,
        reserve: impl Fn(usize, usize) -> Option<Reservation> + Send + 'static,
    ) {
        self.reader.reserve_read_ahead = Box::new(reserve);
    }

    fn begin_pass(&mut self) {
        self.is_caught_up = false;
        for (shard, range) in list_uncovered_ranges(&self.cursor, &self.target) {
            self.reader.add_range(shard, range);
        }
    }

    /// Begins another pass if the last one has ended. [`Self::read_changes`] does this by itself.
    pub async fn refresh_target(&mut self) -> Result<(), Error> {
        if self.is_caught_up {
            // The client links these heads to the previous target, which it has delivered.
            self.target = self.client.fetch_heads().await?;
            self.begin_pass();
        }
        Ok(())
    }

    /// Returns the next changes of one shard. The list is empty if the filter removed them all.
    ///
    /// `None` ends a pass: every write that was acknowledged before the pass began has been
    /// returned. The next call begins another pass. After an error or a cancellation, the next call
    /// continues without a gap.
    pub async fn read_changes(&mut self) -> Result<Option<Vec<Change>>, Error> {
        self.refresh_target().await?;
        let Some((shard, mut changes)) = self.reader.read_changes().await? else {
            (self.cursor, self.is_caught_up) = (self.target.clone(), true);
            return Ok(None);
        };
        let head = self.target.get_head(shard).expect("the range came from this head");
        let is_last_page = changes.last().is_some_and(|change| change.index + 1 == head.size);
        let cursor_size = get_cursor_size(&self.cursor, shard);
        changes.retain(|change| change.index >= cursor_size || self.is_unreported(change));
        if is_last_page {
            self.cursor = self.build_advanced_cursor(head);
        }
        if self.filter == ChangeFilter::Effective {
            changes.retain(|change| change.get_effective_write().is_some());
        }
        Ok(Some(changes))
    }

    /// Returns whether the reconciliation that returned the cursor may have left out an effect of `change`,
    /// which is below the cursor's head. A listed document may have descendants that no list has named.
    fn is_unreported(&self, change: &Change) -> bool {
        self.cursor.get_previous().zip(change.get_effective_write()).is_some_and(
            |(previous, body)| {
                let object = body.compute_object_key();
                object.kind == ObjectKind::Document
                    || previous.has_principal_list
                        && body.to_principal().is_some()
                        && !previous.is_reported(&object)
            },
        )
    }

    fn build_advanced_cursor(&self, head: &CertifiedHead) -> SavedHeads {
        let mut previous = self.cursor.get_previous().cloned();
        previous.iter_mut().for_each(|previous| previous.cover_head(head));
        let heads = self.cursor.heads().iter().chain([head]).cloned();
        SavedHeads::new(self.target.manifest().clone(), heads).with_previous(previous)
    }

    /// Returns a cursor that covers only changes which were returned. Save it after handling them.
    ///
    /// It holds certified heads, so it advances when a pass finishes a shard. A feed that resumes
    /// from the middle of a pass repeats the changes of the unfinished shard.
    pub fn cursor(&self) -> &SavedHeads {
        &self.cursor
    }

    /// Returns the fresh heads at which the current pass ends.
    pub fn target(&self) -> &SavedHeads {
        &self.target
    }
}
