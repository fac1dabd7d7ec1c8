//! Keeps the random calls away from one shard, while the others stay under load.

use std::sync::Arc;

use freshledger_protocol::ShardId;
use tokio::sync::{OwnedRwLockReadGuard, OwnedRwLockWriteGuard, RwLock};

use crate::history::{Call, HistoryHeader};
use crate::model::{ACCOUNT_COUNT, Change, Kind};

/// No random call uses the shard while this exists.
pub(crate) type QuietShard = [OwnedRwLockWriteGuard<()>; 2];

/// A random call holds a read lock on every shard that it may use.
#[derive(Debug)]
pub(crate) struct ShardLocks {
    header: HistoryHeader,
    shard_locks: Vec<Arc<RwLock<()>>>,
    /// Stands for the locks of all shards.
    any_shard_lock: Arc<RwLock<()>>,
}

impl ShardLocks {
    pub(super) fn new(header: HistoryHeader) -> Self {
        let shard_locks = (0..header.shard_count).map(|_| Arc::default()).collect();
        Self { header, shard_locks, any_shard_lock: Arc::default() }
    }

    /// Returns the guards for `call`, or `None` if it may use a quiet shard and must be skipped.
    pub(super) fn try_admit_call(&self, call: Call) -> Option<Vec<OwnedRwLockReadGuard<()>>> {
        let acquire_guard = |lock: &Arc<RwLock<()>>| Arc::clone(lock).try_read_owned().ok();
        // An account's deletion marks it on every shard.
        let is_deletion = matches!(call, Call::Write(write) if write.object.kind == Kind::Account);
        let Some(object) = call.get_object().filter(|_| !is_deletion) else {
            return Some(vec![acquire_guard(&self.any_shard_lock)?]);
        };
        let mut objects = vec![object];
        match call {
            Call::Check(_, slot) => objects.extend(object.iter_dependencies(slot)),
            // A listing marks the deleted accounts.
            Call::List(_) => objects
                .extend((0..ACCOUNT_COUNT).map(|slot| object.to_sibling(Kind::Account, slot))),
            // A member's shard holds its reverse records.
            Call::Write(write) if object.kind == Kind::Group => {
                for change in write.iter_changes() {
                    if let Change::Grant(slot, _)
                    | Change::GrantUntil(slot, ..)
                    | Change::Revoke(slot) = change
                    {
                        objects.extend(object.iter_dependencies(slot));
                    }
                }
            }
            _ => {}
        }
        let shards = objects.into_iter().map(|object| self.header.compute_shard(object));
        shards.map(|shard| acquire_guard(&self.shard_locks[shard.index()])).collect()
    }

    /// Admits no further call that may use `shard`, and waits for those in progress.
    pub(crate) async fn quiesce_shard(&self, shard: ShardId) -> QuietShard {
        let any_shard_guard = Arc::clone(&self.any_shard_lock).write_owned().await;
        [any_shard_guard, Arc::clone(&self.shard_locks[shard.index()]).write_owned().await]
    }
}
