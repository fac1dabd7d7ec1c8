//! The proven buckets of one account filter, so that a check need not read them again.
//!
//! The proof of any document holds the hash of the subtree that covers its shard's filter. The cache only
//! guesses that hash, and [`ProvenRead::derive_absent_mark`] compares it.

use std::collections::BTreeMap;

use freshledger_proof::Hash;
use freshledger_protocol::account_filter::Fingerprint;
use freshledger_protocol::{ShardId, ShardMask};
use freshledger_verifier::ProvenRead;

/// A bucket takes at most about 600 bytes, and 1,000 more with its result and its request.
const BUCKET_COUNT_MAX: usize = 1_024;
/// The cache is used after this many proofs with its hash. A changed filter costs a check a further
/// step, so a filter that changes more often is read with each document.
const MATCH_COUNT_MIN: u32 = 16;
const MATCH_COUNT_MAX: u32 = 4 * MATCH_COUNT_MIN;

/// The buckets of the complete filter that most of a client's recent proofs had.
#[derive(Debug, Default)]
pub struct FilterCache {
    filter_hash: Hash,
    /// The result of a read of each, by its lowest fingerprint.
    buckets: BTreeMap<Fingerprint, ProvenRead>,
    /// The shards whose last proof had `filter_hash`.
    matching_shards: ShardMask,
    /// The proofs with `filter_hash`, less those of other shards with another hash.
    match_count: u32,
}

impl FilterCache {
    /// Takes the filter hash of the first of a step's `results`, and any bucket among them.
    pub fn record_results(&mut self, results: &[ProvenRead]) {
        if let Some(first) = results.first()
            && let Some(&filter_hash) = first.get_filter_hash()
        {
            self.record_hash(first.shard(), filter_hash);
        }
        for result in results {
            if let Some(bucket) = result.get_complete_bucket()
                && result.get_filter_hash() == Some(&self.filter_hash)
                && self.buckets.len() < BUCKET_COUNT_MAX
            {
                self.buckets.entry(*bucket.to_range().start()).or_insert_with(|| result.clone());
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

    /// Returns the bucket of `fingerprint` that `shard` probably has, unless it marks `fingerprint`.
    pub(crate) fn find_unmarked_bucket(
        &self,
        shard: ShardId,
        fingerprint: Fingerprint,
    ) -> Option<&ProvenRead> {
        if self.match_count < MATCH_COUNT_MIN || !self.matching_shards.contains(shard) {
            return None;
        }
        let (_, result) = self.buckets.range(..=fingerprint).next_back()?;
        let bucket = result.get_bucket()?;
        (bucket.to_range().contains(&fingerprint) && !bucket.contains_mark(fingerprint))
            .then_some(result)
    }
}
