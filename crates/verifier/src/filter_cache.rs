//! The proven buckets of one account filter, so that a check need not read them again.
//!
//! The proof of any document holds the hash of the subtree that covers its shard's filter. A bucket
//! and a stage that were proven below one such hash are records of every head with that hash. A
//! cached mark therefore counts only at the head of the check's own document, and only if that
//! head's hash is the cached one. It then equals the result of a [`Read::Mark`] in the same request.

use std::collections::BTreeMap;

use freshledger_proof::Hash;
use freshledger_protocol::account_filter::{Bucket, Fingerprint};
use freshledger_protocol::{Read, ShardId, ShardMask};

use crate::{BrokenVariant, ProvenRead};

/// A bucket takes at most about 600 bytes.
const BUCKET_COUNT_MAX: usize = 1_024;
/// The cache is used after this many proofs with its hash. A changed filter costs a check a further
/// step, so a filter that changes more often is read with each document.
const MATCH_COUNT_MIN: u32 = 16;
const MATCH_COUNT_MAX: u32 = 4 * MATCH_COUNT_MIN;

/// The buckets of the complete filter that most of a client's recent proofs had.
#[derive(Debug, Default)]
pub struct FilterCache {
    filter_hash: Hash,
    /// By their lowest fingerprint.
    buckets: BTreeMap<Fingerprint, Bucket>,
    /// The shards whose last proof had `filter_hash`.
    matching_shards: ShardMask,
    /// The proofs with `filter_hash`, less those of other shards with another hash.
    match_count: u32,
}

impl FilterCache {
    /// Takes the filter hash of the first of a step's `results`, and any bucket among them.
    pub fn record_results(&mut self, results: &[ProvenRead]) {
        if let Some(first) = results.first()
            && let Some(filter_hash) = first.filter_hash()
        {
            self.record_hash(first.shard(), filter_hash);
        }
        for result in results {
            if let Some(bucket) = result.get_complete_bucket()
                && result.filter_hash() == Some(self.filter_hash)
                && self.buckets.len() < BUCKET_COUNT_MAX
            {
                self.buckets.entry(*bucket.to_range().start()).or_insert_with(|| bucket.clone());
            }
        }
    }

    fn record_hash(&mut self, shard: ShardId, filter_hash: Hash) {
        if filter_hash != self.filter_hash {
            // An interrupted deletion can leave some shards with another filter for a long time.
            if self.match_count > 0 && !self.matching_shards.contains(shard) {
                self.match_count -= 1;
                return;
            }
            *self = Self { filter_hash, ..Self::default() };
        }
        self.matching_shards.insert(shard);
        self.match_count = MATCH_COUNT_MAX.min(self.match_count + 1);
    }

    /// Returns the expected result of `read` on `shard`, if it is that the fingerprint has no mark.
    pub(crate) fn find_absent_mark(&self, shard: ShardId, read: Read) -> Option<AbsentMark> {
        let Read::Mark { fingerprint, .. } = read else { return None };
        if self.match_count < MATCH_COUNT_MIN || !self.matching_shards.contains(shard) {
            return None;
        }
        let (_, bucket) = self.buckets.range(..=fingerprint).next_back()?;
        (bucket.to_range().contains(&fingerprint) && !bucket.contains_mark(fingerprint))
            .then_some(AbsentMark { read, filter_hash: self.filter_hash })
    }
}

/// The filter with `filter_hash` is complete, and does not mark the fingerprint of `read`.
#[derive(Debug, Clone)]
pub(crate) struct AbsentMark {
    pub(crate) read: Read,
    filter_hash: Hash,
}

impl AbsentMark {
    /// Returns the result of `self.read` at the head of `document`, unless that has another filter.
    pub(crate) fn prove_at_head(&self, document: &ProvenRead) -> Option<ProvenRead> {
        (document.filter_hash() == Some(self.filter_hash)
            || BrokenVariant::StaleFilterCache.is_enabled())
        .then(|| document.to_absent_mark(self.read))
    }
}
