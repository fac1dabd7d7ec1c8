//! Checks a node's unproven claim that a write was outside its window.
//!
//! No copy of a write is applied once the log has grown by a window since its base. The object's
//! header at such a size names its newest leaf, and each leaf names the one before, so that chain
//! holds the write if any copy was applied.

use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{LeafRead, Read, ShardId, Write};

use crate::{InvalidProof, ProvenLeaf, ProvenRead, TrustedManifest, WriteReceipt};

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
    write: Write,
    shard: ShardId,
    window: u64,
    /// After the header was read: the size of its head, and the index of the next leaf to read.
    position: Option<(u64, u64)>,
    page_leaf_count: u32,
}

impl HistorySearch {
    /// Starts a search for `write` in the history of its object.
    pub fn new(manifest: &TrustedManifest, write: Write) -> Self {
        let shard = write.body.compute_shard(manifest.shard_count);
        Self {
            write,
            shard,
            window: manifest.window,
            position: None,
            page_leaf_count: FIRST_PAGE_LEAF_COUNT,
        }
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

    /// Takes one step's results. Returns `None` if another step is needed.
    ///
    /// # Panics
    /// If the `reads` of the first step do not answer its request.
    pub fn handle_results(
        &mut self,
        reads: &[ProvenRead],
        leaves: &[ProvenLeaf],
    ) -> Result<Option<WriteProof>, SearchError> {
        let Some((size, start)) = self.position else { return self.handle_header(&reads[0]) };
        if leaves.first().is_none_or(|leaf| leaf.index != start) {
            return Err(InvalidProof::MissingLeaf(self.shard, start).into());
        }
        let mut next_index = None;
        for leaf in leaves {
            let decoded = leaf.decode()?;
            if let Some(receipt) = WriteReceipt::from_leaf(leaf.index, &decoded, &self.write) {
                return Ok(Some(WriteProof::Logged { receipt, size }));
            }
            next_index = decoded.previous_leaf_index();
        }
        self.page_leaf_count = PAGE_LEAF_COUNT_MAX.min(self.page_leaf_count * PAGE_GROWTH_FACTOR);
        Ok(self.advance_position(size, next_index))
    }

    fn build_header_read(&self) -> Read {
        Read::Header { object: self.write.body.compute_object_key() }
    }

    fn handle_header(&mut self, read: &ProvenRead) -> Result<Option<WriteProof>, SearchError> {
        let expected = (self.shard, self.build_header_read());
        assert_eq!((read.shard(), *read.read()), expected, "reads must match the request");
        let (base_size, size) = (self.write.base_size, read.size());
        if size < base_size.saturating_add(self.window) {
            return Err(SearchError::WithinWindow { base_size, size });
        }
        Ok(self.advance_position(size, read.header().map(|header| header.last_leaf_index)))
    }

    fn advance_position(&mut self, size: u64, next_index: Option<u64>) -> Option<WriteProof> {
        let next_index = next_index.filter(|index| *index >= self.write.base_size);
        self.position = next_index.map(|index| (size, index));
        self.position.is_none().then_some(WriteProof::Absent(WriteAbsent(())))
    }
}
