//! Reads ranges of leaves in order, with several requests in flight.

use std::collections::VecDeque;
use std::ops::Range;

use freshledger_client::{Client, Error, LeafPage, ProvenLeaf};
use freshledger_protocol::limits::{IDENTIFIER_BYTES_MAX, LEAF_READ_BYTES_MAX, WRITE_CHANGES_MAX};
use freshledger_protocol::{LeafRead, ShardId};
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesOrdered;

use crate::Change;

/// Typical leaves then stay below a node's byte limit, so that one response completes a request.
const PAGE_LEAF_COUNT: u64 = 8_192;
const PENDING_PAGES_MAX: usize = 64;
/// Few requests of a long range are in flight, and many of short ones.
const PENDING_LEAVES_MAX: u64 = 4 * PAGE_LEAF_COUNT;

/// A write with the most changes and the longest ids.
const LEAF_BYTES_MAX: usize = WRITE_CHANGES_MAX * (IDENTIFIER_BYTES_MAX + 32);

type ShardRange = (ShardId, Range<u64>);
type PageRequest = BoxFuture<'static, (ShardRange, Option<Reservation>, Result<LeafPage, Error>)>;
/// Releases the memory of a read ahead when it is dropped.
pub type Reservation = Box<dyn Send>;
/// Gets the most bytes of a read ahead, and the number of pending reads. `None` postpones the read.
pub(crate) type ReserveReadAhead = Box<dyn Fn(usize, usize) -> Option<Reservation> + Send>;

/// A reader of verified leaves, which sends its requests with bulk priority.
pub struct RangeReader {
    client: Client,
    unrequested: VecDeque<ShardRange>,
    pending: FuturesOrdered<PageRequest>,
    pending_leaf_count: u64,
    pub(crate) reserve_read_ahead: ReserveReadAhead,
}

impl RangeReader {
    /// Creates a reader without a range.
    pub fn new(client: &Client) -> Self {
        Self {
            client: client.with_bulk_priority(),
            unrequested: VecDeque::new(),
            pending: FuturesOrdered::new(),
            pending_leaf_count: 0,
            reserve_read_ahead: Box::new(|_, _| Some(Box::new(()))),
        }
    }

    /// Queues `range`, which must end at or below a head that the client has delivered.
    pub fn add_range(&mut self, shard: ShardId, range: Range<u64>) {
        if !range.is_empty() {
            self.unrequested.push_back((shard, range));
        }
    }

    /// Returns the next leaves, at least one, or `None` after the last range.
    ///
    /// After an error or a cancellation, the next call continues at the same leaf.
    pub async fn read_page(&mut self) -> Result<Option<(ShardId, Vec<ProvenLeaf>)>, Error> {
        self.request_pages();
        let Some(((shard, range), reservation, result)) = self.pending.next().await else {
            return Ok(None);
        };
        let leaf_count = result.as_ref().map_or(0, |page| page.leaves.len() as u64);
        self.pending_leaf_count -= leaf_count;
        if range.start + leaf_count < range.end {
            let remainder = range.start + leaf_count..range.end;
            self.pending.push_front(self.request_page(shard, remainder, reservation));
        }
        let leaves = result?.leaves;
        assert!(!leaves.is_empty(), "leaf {} is beyond the head of shard {shard}", range.start);
        Ok(Some((shard, leaves)))
    }

    /// Like [`Self::read_page`], and decodes the leaves.
    pub(crate) async fn read_changes(&mut self) -> Result<Option<(ShardId, Vec<Change>)>, Error> {
        let Some((shard, leaves)) = self.read_page().await? else { return Ok(None) };
        let changes = Change::decode_all(shard, &leaves).inspect_err(|_| {
            // The next call must not skip this page.
            let (start, leaf_count) = (leaves[0].index, leaves.len() as u64);
            self.pending_leaf_count += leaf_count;
            self.pending.push_front(self.request_page(shard, start..start + leaf_count, None));
        })?;
        Ok(Some((shard, changes)))
    }

    fn request_pages(&mut self) {
        while self.pending.len() < PENDING_PAGES_MAX
            && self.pending_leaf_count < PENDING_LEAVES_MAX
            && let Some((shard, range)) = self.unrequested.front().cloned()
        {
            let end = range.end.min(range.start + PAGE_LEAF_COUNT);
            // The first pending page is read only while `read_page` waits for it.
            let mut reservation = None;
            if !self.pending.is_empty() {
                let range_bytes = (end - range.start) as usize * LEAF_BYTES_MAX;
                let byte_count = range_bytes.min(LEAF_READ_BYTES_MAX + LEAF_BYTES_MAX);
                reservation = (self.reserve_read_ahead)(byte_count, self.pending.len());
                if reservation.is_none() {
                    return;
                }
            }
            self.unrequested.pop_front();
            if end < range.end {
                self.unrequested.push_front((shard, end..range.end));
            }
            self.pending_leaf_count += end - range.start;
            self.pending.push_back(self.request_page(shard, range.start..end, reservation));
        }
    }

    fn request_page(
        &self,
        shard: ShardId,
        range: Range<u64>,
        reservation: Option<Reservation>,
    ) -> PageRequest {
        let client = self.client.clone();
        let read = LeafRead::Range { start: range.start, count: (range.end - range.start) as u32 };
        Box::pin(
            async move { ((shard, range), reservation, client.read_leaves(shard, read).await) },
        )
    }
}
