//! Records the shards whose cell was fenced since the last complete backup.
//!
//! A backup that runs between a rollback and its fence extends the previous one with the rolled-back
//! history. It lacks the writes that the rollback lost, although it has later leaves. Nothing tells
//! it from a backup before the rollback, so no leaf of such a shard bounds the time of a lost write.

use freshledger_protocol::{ShardMask, decode, encode};

use super::BackupStore;
use super::store::OBJECT_BYTES_MAX;
use crate::ClusterError;

/// Release 0.2.0 writes it too, and a backup without a cut has its stale shards only here.
const FENCED_SHARDS_OBJECT: &str = "fenced-shards";

impl BackupStore {
    /// Returns the recorded shards. A damaged mask stands for every shard.
    pub(super) fn load_fenced_shards(&self) -> Result<ShardMask, ClusterError> {
        let bytes = self.archive.read_object(FENCED_SHARDS_OBJECT, OBJECT_BYTES_MAX)?;
        Ok(bytes.map_or(ShardMask::EMPTY, |bytes| decode(&bytes).unwrap_or(ShardMask(u64::MAX))))
    }

    /// Adds `shards` to the record.
    pub(super) fn record_fenced_shards(&self, shards: ShardMask) -> Result<(), ClusterError> {
        if shards.is_empty() {
            return Ok(());
        }
        self.save_fenced_shards(self.load_fenced_shards()? | shards)
    }

    /// Empties the record. The stored heads must be those of a new, complete backup.
    ///
    /// An empty record is written too, because S3 refuses the read of an absent object to a
    /// credential that may not list the bucket.
    pub(super) fn clear_fenced_shards(&self) -> Result<(), ClusterError> {
        self.save_fenced_shards(ShardMask::EMPTY)
    }

    fn save_fenced_shards(&self, shards: ShardMask) -> Result<(), ClusterError> {
        Ok(self.archive.replace_object(FENCED_SHARDS_OBJECT, &encode(&shards))?)
    }
}
