//! What the cursor of a reconciliation retains of the cursor from which that began.
//!
//! A reconciliation cannot tell whether its list was complete. So the next one also reports the
//! changes between the two cursors, except those of the objects that were reported already.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{ObjectKey, ShardId};

use super::SavedHeads;

/// Bounds a cursor's growth at 32 KiB of hex. Each further changed object is reported twice.
const REPORTED_OBJECTS_MAX: usize = 2_048;

/// The start of the reconciliation that returned a cursor, and the objects that it reported.
///
/// No signature covers it. Whatever it holds, it only adds to the changes that follow the heads.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PreviousCursor {
    /// The log size of each shard, indexed by shard.
    sizes: Vec<u64>,
    /// Whether that reconciliation reported only the groups and accounts of a list.
    pub has_principal_list: bool,
    /// The first bytes of the digest of each reported object.
    reported_objects: BTreeSet<[u8; 8]>,
}

impl PreviousCursor {
    /// Retains the sizes of `since`, with no reported object.
    pub fn new(since: &SavedHeads) -> Self {
        let shards = (0..since.manifest().shard_count).map(ShardId);
        let sizes = shards.map(|shard| since.get_head(shard).map_or(0, |head| head.size));
        Self {
            sizes: sizes.collect(),
            has_principal_list: false,
            reported_objects: BTreeSet::new(),
        }
    }

    /// Returns the index of the first leaf of `shard` after the previous cursor.
    pub fn get_size(&self, shard: ShardId) -> u64 {
        self.sizes.get(usize::from(shard.0)).copied().unwrap_or(0)
    }

    /// Records that the changes of `object` were reported, unless the set is full.
    pub fn record_reported(&mut self, object: &ObjectKey) {
        if self.reported_objects.len() < REPORTED_OBJECTS_MAX {
            self.reported_objects.insert(get_digest_prefix(object));
        }
    }

    /// Returns whether the changes of `object` up to the cursor's heads were reported.
    pub fn is_reported(&self, object: &ObjectKey) -> bool {
        self.reported_objects.contains(&get_digest_prefix(object))
    }
}

fn get_digest_prefix(object: &ObjectKey) -> [u8; 8] {
    *object.digest.first_chunk().expect("a digest has 32 bytes")
}
