//! The traits through which provers reach a stored log.

use std::ops::Range;

use bytes::Bytes;

use super::{Frontier, Subtree, fold_hashes};
use crate::Hash;

/// The reason why a read or a proof request failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// The reader refuses to block and the data is not in memory. Retry with a blocking reader.
    #[error("the log data is not cached")]
    NotCached,
    /// This replica cannot read the data now: it is corrupt, not yet backfilled, or in an
    /// unreachable archive. Another replica may have it.
    #[error("the log data is unavailable: {reason}")]
    Unavailable {
        /// The underlying failure.
        reason: String,
    },
    /// The request names a leaf index or size beyond the tree.
    #[error("index {index} is out of range for a log of size {size}")]
    OutOfRange {
        /// The requested leaf index or size.
        index: u64,
        /// The tree size.
        size: u64,
    },
    /// The requested leaf indexes are not strictly increasing.
    #[error("leaf indexes are not strictly increasing")]
    UnsortedIndexes,
}

/// Reads the hashes of complete subtrees.
pub trait HashReader {
    /// Returns one hash for each of `subtrees`, in the same order. A prover makes one call for
    /// each proof, so that a reader can share disk reads between neighboring subtrees.
    fn read_hashes(&self, subtrees: &[Subtree]) -> Result<Vec<Hash>, ReadError>;
}

/// Reads leaves as well as hashes.
pub trait LeafReader: HashReader {
    /// Returns the leaves `start..start + count`, all of which must exist. The result is shorter
    /// only if the next leaf would take its total length over `bytes_max`, and is never empty
    /// unless `count` is 0.
    fn read_leaves(
        &self,
        start: u64,
        count: u64,
        bytes_max: usize,
    ) -> Result<Vec<Bytes>, ReadError>;
}

/// Reads the frontier, and thereby the root, that the log had at `size`.
pub fn read_frontier(
    reader: &(impl HashReader + ?Sized),
    size: u64,
) -> Result<Frontier, ReadError> {
    let subtrees: Vec<Subtree> = Subtree::split_range(0..size).collect();
    let hashes = reader.read_hashes(&subtrees)?;
    Ok(Frontier::from_hashes(size, hashes).expect("a reader returns one hash for each subtree"))
}

/// Returns the hash of each tree node in `ranges`, with one call to `reader`.
pub(super) fn read_nodes(
    reader: &(impl HashReader + ?Sized),
    ranges: impl Iterator<Item = Range<u64>> + Clone,
) -> Result<Vec<Hash>, ReadError> {
    let mut subtrees = Vec::with_capacity(u64::BITS as usize);
    subtrees.extend(ranges.clone().flat_map(Subtree::split_range));
    let mut hashes = reader.read_hashes(&subtrees)?;
    let (mut node_count, mut offset) = (0, 0);
    for range in ranges {
        let subtree_count = (range.end - range.start).count_ones() as usize;
        hashes[node_count] = fold_hashes(&hashes[offset..offset + subtree_count]);
        node_count += 1;
        offset += subtree_count;
    }
    hashes.truncate(node_count);
    Ok(hashes)
}
