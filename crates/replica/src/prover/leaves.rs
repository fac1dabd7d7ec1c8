//! Reads the leaves that one answer holds, within fixed byte limits.

use freshledger_merkle::log::{LeafReader, ReadError};
use freshledger_protocol::limits::{LEAF_READ_BYTES_MAX, REQUEST_BYTES_MAX};
use freshledger_protocol::{Leaf, LeafRead, decode};

use super::ProveError;

/// A leaf is less than twice as long as the write that it holds.
const WRITE_LEAVES_BYTES_MAX: usize = 2 * REQUEST_BYTES_MAX;
/// A history page covers at most this many log segments. Each archived one costs two sequential
/// requests to the archive, and the page must arrive within the client's timeout.
const HISTORY_SEGMENT_COUNT_MAX: usize = 16;
/// A segment with several of the history's leaves counts as this many, because all of it is read ahead.
const DENSE_SEGMENT_WEIGHT: usize = 8;
/// The length of a log segment. A difference from the storage's value changes only the page size.
const SEGMENT_LEAF_COUNT: u64 = 1 << 16;

type IndexedLeaves = Vec<(u64, Vec<u8>)>;

/// Returns the leaves of the writes and of `leaf_read` below `size`, in ascending order of index.
pub(super) fn collect_leaves(
    write_leaf_indexes: &[Option<u64>],
    leaf_read: Option<LeafRead>,
    size: u64,
    reader: &(impl LeafReader + ?Sized),
) -> Result<IndexedLeaves, ProveError> {
    let mut leaves = read_write_leaves(write_leaf_indexes, reader)?;
    match leaf_read {
        Some(LeafRead::Range { start, count }) if start < size => {
            let count = u64::from(count).min(size - start);
            let range = reader.read_leaves(start, count, LEAF_READ_BYTES_MAX)?;
            leaves.extend((start..).zip(range.into_iter().map(Vec::from)));
        }
        Some(LeafRead::History { start, count }) if start < size => {
            leaves.extend(read_history(start, count, reader)?);
        }
        _ => {}
    }
    leaves.sort_unstable_by_key(|(index, _)| *index);
    leaves.dedup_by_key(|(index, _)| *index);
    Ok(leaves)
}

fn read_write_leaves(
    write_leaf_indexes: &[Option<u64>],
    reader: &(impl LeafReader + ?Sized),
) -> Result<IndexedLeaves, ProveError> {
    let mut leaves = Vec::with_capacity(write_leaf_indexes.len());
    let mut remaining_bytes = WRITE_LEAVES_BYTES_MAX;
    // The writes of one request usually have consecutive leaves, which one read returns.
    for run in write_leaf_indexes.chunk_by(|left, right| left.map(|index| index + 1) == *right) {
        let Some(start) = run[0] else { continue };
        let range = reader.read_leaves(start, run.len() as u64, remaining_bytes)?;
        let range_bytes: usize = range.iter().map(|leaf| leaf.len()).sum();
        if range.len() < run.len() || range_bytes > remaining_bytes {
            return Err(ProveError::ReusedRequestId);
        }
        remaining_bytes -= range_bytes;
        leaves.extend((start..).zip(range.into_iter().map(Vec::from)));
    }
    Ok(leaves)
}

fn read_history(
    start: u64,
    count: u32,
    reader: &(impl LeafReader + ?Sized),
) -> Result<IndexedLeaves, ReadError> {
    let (mut leaves, mut total_bytes, mut next_index) = (Vec::new(), 0, Some(start));
    let (mut finished_segment_count, mut segment_weight) = (0, 1);
    while let Some(index) = next_index
        && finished_segment_count < HISTORY_SEGMENT_COUNT_MAX
        && leaves.len() < count as usize
        && total_bytes < LEAF_READ_BYTES_MAX
    {
        let bytes = reader.read_leaves(index, 1, LEAF_READ_BYTES_MAX)?.swap_remove(0);
        let leaf: Leaf = decode(&bytes)
            .map_err(|error| ReadError::Unavailable { reason: format!("leaf {index}: {error}") })?;
        next_index = leaf.previous_leaf_index();
        if next_index.is_some_and(|next| next / SEGMENT_LEAF_COUNT != index / SEGMENT_LEAF_COUNT) {
            finished_segment_count += std::mem::replace(&mut segment_weight, 1);
        } else {
            segment_weight = DENSE_SEGMENT_WEIGHT;
        }
        total_bytes += bytes.len();
        leaves.push((index, bytes.into()));
    }
    Ok(leaves)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use freshledger_merkle::Hash;
    use freshledger_merkle::log::{HashReader, Subtree};
    use freshledger_protocol::{
        CredentialId, FormatVersion, LeafContent, Outcome, Principal, RequestId, Write, WriteBody,
        encode,
    };

    use super::*;

    /// A log in which the previous leaf of each object is `stride` leaves earlier.
    struct StridedLog {
        stride: u64,
    }

    impl HashReader for StridedLog {
        fn read_hashes(&self, _: &[Subtree]) -> Result<Vec<Hash>, ReadError> {
            Err(ReadError::Unavailable { reason: "the log has no hashes".to_owned() })
        }
    }

    impl LeafReader for StridedLog {
        fn read_leaves(&self, start: u64, _: u64, _: usize) -> Result<Vec<Bytes>, ReadError> {
            let body = WriteBody::DeleteAccount(Principal::Anyone);
            let content = LeafContent::Write {
                credential: CredentialId(Default::default()),
                write: Write {
                    request_id: RequestId([0; 16]),
                    base_size: 0,
                    if_version: None,
                    body,
                    actor: None,
                },
                outcome: Outcome::Unchanged,
                previous_leaf_index: start.checked_sub(self.stride),
            };
            let leaf = Leaf { format_version: FormatVersion::NEWEST, timestamp_ms: 0, content };
            Ok(vec![encode(&leaf).into()])
        }
    }

    #[test]
    fn history_page_ends_after_16_sparse_or_2_dense_segments() {
        let start = 150 * SEGMENT_LEAF_COUNT - 1;
        for (stride, expected_count) in
            [(1, 1_000), (SEGMENT_LEAF_COUNT / 2, 4), (3 * SEGMENT_LEAF_COUNT, 16)]
        {
            let leaves = read_history(start, 1_000, &StridedLog { stride }).unwrap();
            assert_eq!(leaves.len(), expected_count, "stride {stride}");
        }
    }
}
