//! Reads ranges of leaves in order, with several requests in flight.

use std::collections::VecDeque;
use std::ops::Range;

use freshledger_client::{Client, Error, LeafPage, ProvenLeaf};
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

type ShardRange = (ShardId, Range<u64>);
type PageRequest = BoxFuture<'static, (ShardRange, Result<LeafPage, Error>)>;

/// A reader of verified leaves, which sends its requests with bulk priority.
pub struct RangeReader {
    client: Client,
    unrequested: VecDeque<ShardRange>,
    pending: FuturesOrdered<PageRequest>,
    pending_leaf_count: u64,
}

impl RangeReader {
    /// Creates a reader without a range.
    pub fn new(client: &Client) -> Self {
        Self {
            client: client.with_bulk_priority(),
            unrequested: VecDeque::new(),
            pending: FuturesOrdered::new(),
            pending_leaf_count: 0,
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
        let Some(((shard, range), result)) = self.pending.next().await else { return Ok(None) };
        let leaf_count = result.as_ref().map_or(0, |page| page.leaves.len() as u64);
        self.pending_leaf_count -= leaf_count;
        if range.start + leaf_count < range.end {
            self.pending.push_front(self.request_page(shard, range.start + leaf_count..range.end));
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
            self.pending.push_front(self.request_page(shard, start..start + leaf_count));
        })?;
        Ok(Some((shard, changes)))
    }

    fn request_pages(&mut self) {
        while self.pending.len() < PENDING_PAGES_MAX
            && self.pending_leaf_count < PENDING_LEAVES_MAX
            && let Some((shard, range)) = self.unrequested.pop_front()
        {
            let end = range.end.min(range.start + PAGE_LEAF_COUNT);
            if end < range.end {
                self.unrequested.push_front((shard, end..range.end));
            }
            self.pending_leaf_count += end - range.start;
            self.pending.push_back(self.request_page(shard, range.start..end));
        }
    }

    fn request_page(&self, shard: ShardId, range: Range<u64>) -> PageRequest {
        let client = self.client.clone();
        let read = LeafRead::Range { start: range.start, count: (range.end - range.start) as u32 };
        Box::pin(async move { ((shard, range), client.read_leaves(shard, read).await) })
    }
}
