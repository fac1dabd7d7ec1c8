//! Checks a node's unproven claim that a write was outside its window.
//!
//! No copy of a write is applied once the log has grown by a window since its base. The object's
//! header at such a size names its newest leaf, and each leaf names the one before, so that chain
//! holds the write if any copy was applied. The same walk finds the copy that an earlier call has sent.

use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{
    Leaf, LeafContent, LeafRead, Read, RequestId, ShardId, Write, WriteBody,
};

use crate::{InvalidProof, ProvenLeaf, ProvenRead, TrustedManifest, WriteReceipt, WriteRequest};

const FIRST_PAGE_LEAF_COUNT: u32 = 64;
/// Pages grow by this factor, because one object may have all leaves of a window.
const PAGE_GROWTH_FACTOR: u32 = 4;
const PAGE_LEAF_COUNT_MAX: u32 = 4_096;

/// The proven result of one attempt of a write.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WriteProof {
    /// The log holds the write.
    Logged {
        /// The write's leaf.
        receipt: WriteReceipt,
        /// The size of a certified head that includes the leaf.
        size: u64,
    },
    /// The log lacks the write, and always will.
    Absent(WriteAbsent),
}

/// Evidence that no copy of a write was or can be applied. Only a [`HistorySearch`] creates it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct WriteAbsent(());

/// Why a [`HistorySearch`] leaves a write's outcome unknown.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SearchError {
    /// The claim is false, so a copy of the write may still be applied.
    #[error("base_size {base_size} is within the window at size {size}")]
    WithinWindow {
        /// The write's base.
        base_size: u64,
        /// The size of the fresh head.
        size: u64,
    },
    /// A leaf of the object is missing or malformed.
    #[error(transparent)]
    InvalidProof(#[from] InvalidProof),
}

/// One search in progress. Send [`Self::build_request`] and pass its results to
/// [`Self::handle_results`], until that returns the proof.
#[derive(Debug, Clone)]
pub struct HistorySearch {
    search: RetrySearch,
    window: u64,
}

impl HistorySearch {
    /// Starts a search for `write` in the history of its object.
    pub fn new(manifest: &TrustedManifest, write: Write) -> Self {
        let search = RetrySearch::for_write(write, None, manifest.shard_count);
        Self { search, window: manifest.window }
    }

    /// Returns the request of the next step.
    pub fn build_request(&self) -> ShardRequest {
        self.search.build_request()
    }

    /// Takes one step's results. Returns `None` if another step is needed.
    ///
    /// # Panics
    /// If the `reads` of the first step do not answer its request.
    pub fn handle_results(
        &mut self,
        reads: &[ProvenRead],
        leaves: &[ProvenLeaf],
    ) -> Result<Option<WriteProof>, SearchError> {
        if self.search.position.is_none() {
            let (base_size, size) = (self.search.write.base_size, reads[0].size());
            if size < base_size.saturating_add(self.window) {
                return Err(SearchError::WithinWindow { base_size, size });
            }
        }
        Ok(match self.search.handle_results(reads, leaves)? {
            SearchStep::Incomplete => None,
            SearchStep::Found { receipt, size } => Some(WriteProof::Logged { receipt, size }),
            SearchStep::NotFound => Some(WriteProof::Absent(WriteAbsent(()))),
        })
    }
}

/// The state of a [`RetrySearch`] after a step.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SearchStep {
    /// Another step is needed.
    Incomplete,
    /// The log holds a copy.
    Found {
        /// The newest copy's leaf.
        receipt: WriteReceipt,
        /// The size of a certified head that includes the leaf.
        size: u64,
    },
    /// The log held no copy at a fresh head. Within the window, it may get one later.
    NotFound,
}

/// A search for a write, or for its reissue, in the history of its object since its base. Send
/// [`Self::build_request`] and pass its results to [`Self::handle_results`].
#[derive(Debug, Clone)]
pub struct RetrySearch {
    write: Write,
    reissue_id: Option<RequestId>,
    shard: ShardId,
    /// No leaf below this index is a copy.
    first_index: u64,
    /// After the header was read: the size of its head, and the index of the next leaf to read.
    position: Option<(u64, u64)>,
    page_leaf_count: u32,
}

impl RetrySearch {
    /// Returns `None` unless `request` was made from a [`Write`].
    pub fn new(request: &WriteRequest, shard_count: u8) -> Option<Self> {
        let write = request.to_write(request.identity?);
        Some(Self::for_write(write, request.reissue_id, shard_count))
    }

    pub(crate) fn for_write(write: Write, reissue_id: Option<RequestId>, shard_count: u8) -> Self {
        Self {
            shard: write.body.compute_shard(shard_count),
            first_index: write.base_size,
            write,
            reissue_id,
            position: None,
            page_leaf_count: FIRST_PAGE_LEAF_COUNT,
        }
    }

    /// Ignores the leaves up to `leaf_index`.
    pub(crate) fn after_leaf(self, leaf_index: u64) -> Self {
        Self { first_index: leaf_index + 1, ..self }
    }

    /// Returns the object and its changes.
    pub fn body(&self) -> &WriteBody {
        &self.write.body
    }

    /// Returns the request of the next step.
    pub fn build_request(&self) -> ShardRequest {
        let mut request = ShardRequest::new(self.shard, 0);
        match self.position {
            None => request.reads.push(self.build_header_read()),
            Some((_, start)) => {
                request.leaf_read = Some(LeafRead::History { start, count: self.page_leaf_count });
            }
        }
        request
    }

    /// Takes one step's results.
    ///
    /// # Panics
    /// If the `reads` of the first step do not answer its request.
    pub fn handle_results(
        &mut self,
        reads: &[ProvenRead],
        leaves: &[ProvenLeaf],
    ) -> Result<SearchStep, InvalidProof> {
        let Some((size, start)) = self.position else { return Ok(self.handle_header(&reads[0])) };
        if leaves.first().is_none_or(|leaf| leaf.index != start) {
            return Err(InvalidProof::MissingLeaf(self.shard, start));
        }
        let mut next_index = None;
        for leaf in leaves.iter().take_while(|leaf| leaf.index >= self.first_index) {
            let decoded = leaf.decode()?;
            if let Some(receipt) = self.match_leaf(leaf.index, &decoded) {
                return Ok(SearchStep::Found { receipt, size });
            }
            next_index = decoded.previous_leaf_index();
        }
        self.page_leaf_count = PAGE_LEAF_COUNT_MAX.min(self.page_leaf_count * PAGE_GROWTH_FACTOR);
        Ok(self.advance_position(size, next_index))
    }

    fn match_leaf(&self, index: u64, leaf: &Leaf) -> Option<WriteReceipt> {
        let LeafContent::Write { write: Write { request_id, .. }, .. } = leaf.content else {
            return None;
        };
        // A reissue has any expiry.
        match self.reissue_id.is_some_and(|id| id.with_expiry(0) == request_id.with_expiry(0)) {
            true => {
                WriteReceipt::from_leaf(index, leaf, &Write { request_id, ..self.write.clone() })
            }
            false => WriteReceipt::from_leaf(index, leaf, &self.write),
        }
    }

    fn build_header_read(&self) -> Read {
        Read::Header { object: self.write.body.compute_object_key() }
    }

    fn handle_header(&mut self, read: &ProvenRead) -> SearchStep {
        let expected = (self.shard, self.build_header_read());
        assert_eq!((read.shard(), *read.read()), expected, "reads must match the request");
        self.advance_position(read.size(), read.header().map(|header| header.last_leaf_index))
    }

    fn advance_position(&mut self, size: u64, next_index: Option<u64>) -> SearchStep {
        let next_index = next_index.filter(|index| *index >= self.first_index);
        self.position = next_index.map(|index| (size, index));
        if self.position.is_some() { SearchStep::Incomplete } else { SearchStep::NotFound }
    }
}
