//! Frees the memory and the files of shards that another cell has taken over.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::ShardId;
use freshledger_storage::StorageError;
use tokio::sync::mpsc::UnboundedReceiver;

use super::cancelled::Cancelled;
use super::context::StorageContext;
use super::discarded_store::DiscardedStore;
use super::shard::{Shard, get_shard_directory, lower_thread_priority};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A shard to delete, with its handle if this process had opened it. Each shard is sent once.
pub(super) type ReleasedShard = (ShardId, Option<Arc<Shard>>);

/// Each start repeats the deletions, so one that fails or is interrupted needs no record.
pub(super) fn run_deletions(
    context: &StorageContext,
    data_directory: &Path,
    mut queue: UnboundedReceiver<ReleasedShard>,
) -> Result<(), Cancelled> {
    lower_thread_priority();
    while let Some((id, shard)) = context.block_on(queue.recv())? {
        // A checkpoint or a repair that still ran would fail, or create files again.
        while shard.as_ref().is_some_and(|shard| Arc::strong_count(shard) > 1) {
            context.sleep(POLL_INTERVAL)?;
        }
        drop(shard);
        context.damage.remove_shard(id);
        if let Err(error) = delete_files(context, data_directory, id) {
            tracing::error!(shard = id.0, %error, "cannot delete a shard that has moved");
        }
    }
    Ok(())
}

fn delete_files(
    context: &StorageContext,
    data_directory: &Path,
    shard: ShardId,
) -> Result<(), StorageError> {
    context.archive.identity.remove_watermark(shard.0)?;
    // The other cell may share a configured archive, and then relies on its objects.
    if context.settings.archive.is_none() {
        remove_directory(context.archive.objects.join_shard(shard.0).location())?;
    }
    let directory = get_shard_directory(data_directory, shard);
    DiscardedStore::find(&directory)?.map_or(Ok(()), |store| remove_directory(&store.directory))?;
    remove_directory(&directory)
}

fn remove_directory(path: &Path) -> Result<(), StorageError> {
    match std::fs::remove_dir_all(path) {
        Ok(()) => tracing::info!(?path, "deleted the files of a shard that has moved"),
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        Err(error) => return Err(StorageError::Io { path: path.to_owned(), error }),
    }
    Ok(())
}
