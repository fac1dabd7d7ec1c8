//! What the cursor of a reconciliation covers only for some objects.
//!
//! A reconciliation cannot tell whether its list was complete. So its cursor covers the changes up to
//! its heads only for the objects that it reported, and retains an older position for all others.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{ObjectKey, ShardId};

use crate::CertifiedHead;

/// The last position that a cursor covers for every object, and the objects that changed after it
/// and are covered up to the cursor's heads.
///
/// No signature covers it. Whatever it holds, it only adds to the changes that follow the heads.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PreviousCursor {
    /// The log size of each shard, indexed by shard.
    sizes: Vec<u64>,
    /// Whether the reconciliation reported only the groups and accounts of a list. If not, all of
    /// them are covered up to the heads.
    pub has_principal_list: bool,
    /// The first bytes of the digest of each reported object.
    reported_objects: BTreeSet<[u8; 8]>,
}

impl PreviousCursor {
    /// Covers every object up to `sizes`, with no reported object.
    pub(super) fn new(sizes: Vec<u64>) -> Self {
        Self { sizes, has_principal_list: false, reported_objects: BTreeSet::new() }
    }

    /// Records that the changes of all objects in the shard of `head` were reported up to it.
    pub fn cover_head(&mut self, head: &CertifiedHead) {
        self.sizes.get_mut(usize::from(head.shard.0)).into_iter().for_each(|it| *it = head.size);
    }

    /// Returns the index of the first leaf of `shard` that is not covered for every object.
    pub fn get_size(&self, shard: ShardId) -> u64 {
        self.sizes.get(usize::from(shard.0)).copied().unwrap_or(0)
    }

    /// Records that the changes of `object` were reported.
    pub fn record_reported(&mut self, object: &ObjectKey) {
        self.reported_objects.insert(get_digest_prefix(object));
    }

    /// Forgets the reported objects beyond `count_max`, which the next reconciliation reports again.
    pub fn limit_reported(&mut self, count_max: usize) {
        if let Some(&first_excess) = self.reported_objects.iter().nth(count_max) {
            self.reported_objects.split_off(&first_excess);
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
