//! Backups of a cluster's logs, and the restore of a whole cluster. See `docs/guide/backup.md`.

mod archive_name;
mod comparison;
mod cross_shard;
mod cut;
mod download;
mod generation;
mod head_fetcher;
mod hierarchy;
mod interrupted_build;
mod narrowings;
mod rehearsal;
mod restore;
mod restored_heads;
mod reverse_index;
mod rollbacks;
mod store;
mod unconfirmed_shards;
mod untrashes;
mod used_locations;
mod verification;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

pub use self::comparison::ObservedHeads;
pub use self::download::BackupSummary;
pub use self::narrowings::ConcurrentMove;
pub use self::restore::RestoreSummary;
pub use self::store::BackupStore;
pub use self::verification::VerifiedBackup;
use crate::ClusterError;

const THREAD_COUNT: usize = 4;

/// Returns the result of `task` for each of `items`, in their order. An error starts no more tasks.
fn map_in_parallel<Item: Sync, Output: Send>(
    items: &[Item],
    task: impl Fn(&Item) -> Result<Output, ClusterError> + Sync,
) -> Result<Vec<Output>, ClusterError> {
    let next_index = AtomicUsize::new(0);
    let run_next_task = || {
        let index = next_index.fetch_add(1, Ordering::Relaxed);
        let result = task(items.get(index)?);
        Some((index, result.inspect_err(|_| next_index.store(items.len(), Ordering::Relaxed))))
    };
    let mut results = thread::scope(|scope| {
        let run_thread = || Vec::from_iter(std::iter::from_fn(run_next_task));
        let threads = [(); THREAD_COUNT].map(|()| scope.spawn(run_thread));
        Vec::from_iter(threads.into_iter().flat_map(|it| it.join().expect("a task panicked")))
    });
    results.sort_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}
