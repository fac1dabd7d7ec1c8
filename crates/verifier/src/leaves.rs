//! Checks that an answer's leaves hold the request's writes and answer its leaf read.

use freshledger_proof::log;
use freshledger_protocol::wire::{ShardAnswer, ShardRequest};
use freshledger_protocol::{
    FormatVersion, Leaf, LeafContent, LeafRead, Outcome, RequestId, ShardId, Write, decode,
};

use crate::{CertifiedHead, InvalidProof};

/// The proven outcome of a write.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[non_exhaustive]
pub struct WriteReceipt {
    /// The index of the write's leaf.
    pub leaf_index: u64,
    /// The outcome in that leaf.
    pub outcome: Outcome,
    /// Whether that leaf is the first one of its object.
    pub is_first_write: bool,
    /// The timestamp of that leaf.
    pub timestamp_ms: u64,
    /// The version of that leaf.
    pub format_version: FormatVersion,
    pub(crate) request_id: RequestId,
}

impl WriteReceipt {
    /// Returns whether the write had an expiry that was after its leaf's timestamp.
    pub fn is_unexpired(&self) -> bool {
        self.request_id.is_unexpired_at(self.timestamp_ms)
    }

    /// Returns `None` unless the proven `leaf` holds exactly the `expected` write.
    pub(crate) fn from_leaf(leaf_index: u64, leaf: &Leaf, expected: &Write) -> Option<Self> {
        let LeafContent::Write { write, outcome, previous_leaf_index, .. } = &leaf.content else {
            return None;
        };
        (write == expected).then_some(Self {
            leaf_index,
            outcome: *outcome,
            is_first_write: previous_leaf_index.is_none(),
            timestamp_ms: leaf.timestamp_ms,
            format_version: leaf.format_version,
            request_id: write.request_id,
        })
    }
}

/// A leaf that is proven to be in a certified log.
#[derive(Debug, Clone, PartialEq, Eq)]
#[non_exhaustive]
pub struct ProvenLeaf {
    /// The leaf's index.
    pub index: u64,
    /// The leaf's encoding.
    pub bytes: Vec<u8>,
}

impl ProvenLeaf {
    /// Decodes the leaf.
    pub fn decode(&self) -> Result<Leaf, InvalidProof> {
        Ok(decode(&self.bytes)?)
    }
}

/// Returns the receipts of `request.writes` and the leaves of `request.leaf_read`.
pub(crate) fn verify_leaves(
    request: &ShardRequest,
    head: &CertifiedHead,
    answer: ShardAnswer,
) -> Result<(Vec<Option<WriteReceipt>>, Vec<ProvenLeaf>), InvalidProof> {
    let ShardAnswer { write_leaf_indexes, leaves, leaves_proof, .. } = answer;
    let shard = head.shard;
    if write_leaf_indexes.len() != request.writes.len() {
        return Err(InvalidProof::WriteMismatch(shard));
    }
    let hashes: Vec<_> =
        leaves.iter().map(|(index, bytes)| (*index, log::hash_leaf(bytes))).collect();
    log::verify_leaves(&hashes, head.size, &leaves_proof, &head.log_root)
        .map_err(|error| InvalidProof::Leaves(shard, error))?;

    let mut included = IncludedLeaves { shard, is_requested: vec![false; leaves.len()], leaves };
    let mut receipts = Vec::with_capacity(request.writes.len());
    for (write, leaf_index) in request.writes.iter().zip(write_leaf_indexes) {
        let receipt = leaf_index.map(|index| included.match_write(write, index)).transpose()?;
        receipts.push(receipt.flatten());
    }
    let read_leaves = match request.leaf_read {
        Some(leaf_read) => included.take_leaves(leaf_read, head.size)?,
        None => Vec::new(),
    };
    if included.is_requested.contains(&false) {
        return Err(InvalidProof::UnrequestedData(shard));
    }
    Ok((receipts, read_leaves))
}

/// Leaves with a valid inclusion proof, in ascending order of index.
struct IncludedLeaves {
    shard: ShardId,
    leaves: Vec<(u64, Vec<u8>)>,
    is_requested: Vec<bool>,
}

impl IncludedLeaves {
    fn find_leaf(&mut self, leaf_index: u64) -> Option<&mut Vec<u8>> {
        let offset = self.leaves.binary_search_by_key(&leaf_index, |(index, _)| *index).ok()?;
        self.is_requested[offset] = true;
        Some(&mut self.leaves[offset].1)
    }

    /// Returns `None` if the leaf holds another write with the id of `expected`. A correct node
    /// answers with it if a caller has reused an id, so the other writes' receipts stay valid.
    fn match_write(
        &mut self,
        expected: &Write,
        leaf_index: u64,
    ) -> Result<Option<WriteReceipt>, InvalidProof> {
        let shard = self.shard;
        let bytes =
            self.find_leaf(leaf_index).ok_or(InvalidProof::MissingLeaf(shard, leaf_index))?;
        let leaf: Leaf = decode(bytes)?;
        match &leaf.content {
            LeafContent::Write { write, .. } if write.request_id == expected.request_id => {
                Ok(WriteReceipt::from_leaf(leaf_index, &leaf, expected))
            }
            _ => Err(InvalidProof::WriteMismatch(shard)),
        }
    }

    fn take_leaves(&mut self, read: LeafRead, size: u64) -> Result<Vec<ProvenLeaf>, InvalidProof> {
        let (LeafRead::Range { start, count } | LeafRead::History { start, count }) = read;
        let (mut leaves, mut next_index) = (Vec::new(), Some(start));
        while leaves.len() < count as usize
            && let Some(index) = next_index
            && let Some(bytes) = self.find_leaf(index)
        {
            let leaf = ProvenLeaf { index, bytes: std::mem::take(bytes) };
            next_index = match read {
                LeafRead::Range { .. } => Some(index + 1),
                LeafRead::History { .. } => leaf.decode()?.previous_leaf_index(),
            };
            leaves.push(leaf);
        }
        if leaves.is_empty() && start < size {
            return Err(InvalidProof::MissingLeaf(self.shard, start));
        }
        Ok(leaves)
    }
}
