//! The memory in which a node keeps what it has read from its archive.

use bytes::Bytes;
use freshledger_merkle::Hash;
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};

const CAPACITY_BYTES: u64 = 64 << 20;
const ENTRY_COUNT_ESTIMATE: usize = 4096;
/// New entries get the remainder. With the default of 0.97, a read-ahead is evicted before its use.
const HOT_SHARE: f64 = 0.5;

/// Parts of objects, by the Merkle hash against which they were verified.
pub(crate) type VerifiedCache = Cache<Hash, Bytes, ByteWeighter>;

#[derive(Clone)]
pub(crate) struct ByteWeighter;

impl Weighter<Hash, Bytes> for ByteWeighter {
    fn weight(&self, key: &Hash, value: &Bytes) -> u64 {
        (size_of_val(key) + size_of_val(value) + value.len()) as u64
    }
}

pub(super) fn create_cache() -> VerifiedCache {
    let options = OptionsBuilder::new()
        // An entry must fit in its shard, and a block of large leaves takes megabytes.
        .shards(1)
        .weight_capacity(CAPACITY_BYTES)
        .estimated_items_capacity(ENTRY_COUNT_ESTIMATE)
        .hot_allocation(HOT_SHARE)
        .build()
        .expect("the options are constant and complete");
    Cache::with_options(options, ByteWeighter, Default::default(), Default::default())
}
