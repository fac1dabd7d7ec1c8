//! One shard's state machine, log and checkpoint.

use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use freshledger_merkle::Hash;
use freshledger_merkle::log::{HashReader, Subtree};
use freshledger_merkle::state::{Key, StateTree, drop_trees};
use freshledger_protocol::{ShardId, ShardMask};
use freshledger_replica::state_machine::{
    KEY_COST_BYTES, RestoreError, StateMachine, StateMachineConfig,
};
use freshledger_replica::{AppliedEntry, CommittedEntry, RaftIndex, ShardVersion};
use freshledger_storage::archive::Archive;
use freshledger_storage::file::sync_parent_directory;
use freshledger_storage::log::{Log, SEGMENT_LEAF_COUNT};
use freshledger_storage::state::PageCache;
use parking_lot::Mutex;

use super::checkpoint_store::{CheckpointStore, ShardLocation};
use super::discarded_store::DiscardedStore;
use super::inventory::Inventory;
use super::window_file::WindowFile;
use super::{ShardError, ShardsConfig};

pub(super) const SHARDS_DIRECTORY: &str = "shards";
/// Added to the niceness of the threads that open shards. Rebuilding 64 duplicate windows takes up
/// to 20 CPU seconds, which would starve the nodes that share the host and form the quorum. At this
/// value 64 threads weigh as much as 7 ordinary ones; see `journal/slow-disk.md`.
const OPEN_THREAD_NICENESS: i32 = 10;

pub(super) enum ApplyError {
    /// The state is unreadable, so the shard applies nothing until it installs a snapshot.
    StateLost,
    Storage(ShardError),
}

/// A checkpoint locks `machine` after `store`, and only to pack the state, so its I/O delays no entry.
pub(super) struct Shard {
    pub(super) id: ShardId,
    /// Holds at least the leaves of `version`.
    pub(super) log: Log,
    pub(super) store: Mutex<CheckpointStore>,
    pub(super) inventory: Mutex<Inventory>,
    directory: PathBuf,
    config: StateMachineConfig,
    window_file: WindowFile,
    /// `None` while the state is unreadable, or while a transfer replays leaves on it.
    machine: Mutex<Option<StateMachine>>,
    /// The entries after `version` that arrived while the state was unreadable. The core bounds them.
    failed_entries: Mutex<Vec<CommittedEntry>>,
    version: Mutex<Arc<ShardVersion>>,
    /// Replaced versions. Holding them until nobody else does keeps the work of freeing their pages
    /// and paths away from the core thread and from clients.
    retired_versions: Mutex<Vec<Arc<ShardVersion>>>,
    /// The size of the entries that were applied after the last checkpoint began. An entry of
    /// many short changes counts for more than its length.
    unsaved_bytes: AtomicU64,
}

pub(super) fn get_shard_directory(data_directory: &Path, shard: ShardId) -> PathBuf {
    data_directory.join(SHARDS_DIRECTORY).join(format!("{:02}", shard.0))
}

/// Opens the shards of `config`, and returns them in ascending order.
pub(super) fn open_shards(
    config: &ShardsConfig,
    archive: &Archive,
    cache: &Arc<PageCache>,
) -> Result<Vec<Shard>, ShardError> {
    let results = map_at_low_priority(config.shards, |id| Shard::open(id, config, archive, cache));
    let shards = results.into_iter().collect::<Result<Vec<Shard>, ShardError>>()?;
    sync_parent_directory(&config.data_directory.join(SHARDS_DIRECTORY))?;
    shards.iter().for_each(|shard| shard.delete_discarded_store(&shard.get_version()));
    Ok(shards)
}

/// Calls `open` for each of `shards` on a thread of its own, so that their reads overlap and the
/// file system commits their fsyncs together. Returns the results in ascending order of shard.
pub(super) fn map_at_low_priority<T: Send>(
    shards: ShardMask,
    open: impl Fn(ShardId) -> T + Sync,
) -> Vec<T> {
    let run_thread = |id| {
        lower_thread_priority();
        open(id)
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(shards.iter().map(|id| scope.spawn(move || run_thread(id))));
        threads.into_iter().map(|thread| thread.join().expect("opening a shard panicked")).collect()
    })
}

/// Puts the calling thread below the client threads.
pub(super) fn lower_thread_priority() {
    // Only Linux has a niceness for each thread. Raising it needs no privilege.
    if cfg!(target_os = "linux") {
        _ = rustix::process::nice(OPEN_THREAD_NICENESS);
    }
}

/// Frees the replaced versions of `shards` that are no longer in use.
pub(super) fn free_retired_versions(shards: impl IntoIterator<Item: Deref<Target = Shard>>) {
    let mut trees = Vec::new();
    for shard in shards {
        let mut retired = shard.retired_versions.lock();
        let unused = retired.extract_if(.., |version| Arc::strong_count(version) == 1);
        trees.extend(unused.filter_map(Arc::into_inner).map(|version| version.state));
    }
    drop_trees(trees);
}

/// Builds the state machine of a checkpoint. The inner error means that the duplicate window has
/// damage which this node cannot repair; the outer one says nothing about the stored data.
fn restore_checkpoint(
    config: &StateMachineConfig,
    version: ShardVersion,
    window_file: &WindowFile,
    log: &Log,
) -> Result<Result<StateMachine, RestoreError>, ShardError> {
    let (version, snapshot) = (Arc::new(version), window_file.load_snapshot());
    let restore = || {
        let (reader, snapshot) = (log.blocking_reader(), snapshot.as_ref());
        match StateMachine::restore_from_snapshot(
            config.clone(),
            version.clone(),
            snapshot,
            &reader,
        ) {
            Err(error) if reader.has_io_error() => {
                Err(ShardError::UnreadableLog { shard: config.shard, reason: error.to_string() })
            }
            result => Ok(result),
        }
    };
    if let Ok(machine) = restore()? {
        return Ok(Ok(machine));
    }
    let first_segment = log.size().saturating_sub(config.window) / SEGMENT_LEAF_COUNT;
    for segment in first_segment..log.size() / SEGMENT_LEAF_COUNT {
        if let Err(error) = log.scrub_segment(segment, 0) {
            tracing::warn!(shard = config.shard.0, segment, %error, "cannot repair a log segment");
        }
    }
    restore()
}

impl Shard {
    pub(super) fn open(
        id: ShardId,
        node: &ShardsConfig,
        archive: &Archive,
        cache: &Arc<PageCache>,
    ) -> Result<Self, ShardError> {
        Self::open_directory(
            id,
            &get_shard_directory(node.data_directory, id),
            node,
            archive,
            cache,
        )
    }

    pub(super) fn open_directory(
        id: ShardId,
        directory: &Path,
        node: &ShardsConfig,
        archive: &Archive,
        cache: &Arc<PageCache>,
    ) -> Result<Self, ShardError> {
        let manifest = node.manifest;
        let location = ShardLocation {
            cluster_id: manifest.cluster_id,
            directory,
            archive: archive.join_shard(id.0),
            cache,
            spare_bytes: super::disk_space::compute_shard_spare_bytes(
                super::read_fullest_volume(node.data_directory)
                    .map_or(u64::MAX, |space| space.f_bavail * space.f_frsize),
                u64::from(node.settings.disk_reserve_mib) << 20,
                node.shards.iter().count(),
            ),
        };
        let config = StateMachineConfig {
            root_key: node.root_key,
            shard: id,
            shard_count: manifest.shard_count,
            window: manifest.window,
        };
        let empty = StateMachine::new(config.clone());
        let (mut store, version) = CheckpointStore::open_or_create(&location, empty.version())?;
        let window_file = WindowFile::new(location.directory);
        if node.is_unverified {
            window_file.remove_file()?;
        }
        let mut machine = match restore_checkpoint(&config, version, &window_file, &store.log)? {
            Ok(machine) => machine,
            Err(error) => {
                tracing::warn!(shard = id.0, %error, "discarding the state of a corrupt shard");
                drop(store);
                (store, _) = CheckpointStore::create(&location, empty.version())?;
                empty
            }
        };
        let log = store.log.clone();
        machine.take_window_snapshot().inspect(|snapshot| window_file.save_snapshot(snapshot));
        Ok(Self {
            window_file,
            id,
            log,
            store: Mutex::new(store),
            inventory: Mutex::default(),
            directory: directory.to_owned(),
            config,
            version: Mutex::new(machine.version().clone()),
            machine: Mutex::new(Some(machine)),
            failed_entries: Mutex::default(),
            retired_versions: Mutex::default(),
            unsaved_bytes: AtomicU64::new(0),
        })
    }

    /// Deletes the shard's [`DiscardedStore`] if the durable `checkpoint` supersedes it. After a
    /// failure, the next start tries again.
    fn delete_discarded_store(&self, checkpoint: &ShardVersion) {
        let result = DiscardedStore::find(&self.directory).and_then(|store| {
            let store = store.filter(|store| store.is_superseded(checkpoint.head.epoch));
            store.map_or(Ok(()), DiscardedStore::delete)
        });
        if let Err(error) = result {
            tracing::warn!(shard = self.id.0, %error, "cannot delete a discarded store");
        }
    }

    /// Returns the newest applied version.
    pub(super) fn get_version(&self) -> Arc<ShardVersion> {
        self.version.lock().clone()
    }

    pub(super) fn get_dirty_bytes(&self) -> u64 {
        self.version.lock().state.dirty_bytes().get()
    }

    pub(super) fn get_unsaved_bytes(&self) -> u64 {
        self.unsaved_bytes.load(Relaxed)
    }

    /// Calls `read` with the inventory and the log's number of sealed segments. The lock is taken
    /// first, so that the number includes no segment that a later snapshot skipped.
    pub(super) fn read_inventory<T>(&self, read: impl FnOnce(&Inventory, u64) -> T) -> T {
        let inventory = self.inventory.lock();
        read(&inventory, self.log.size() / SEGMENT_LEAF_COUNT)
    }

    /// Returns the length of the duplicate window in leaves.
    pub(super) fn get_window(&self) -> u64 {
        self.config.window
    }

    /// See [`StateMachine::read_ahead_pages`].
    pub(super) fn read_ahead_pages(&self, entries: &[CommittedEntry]) {
        if let Some(machine) = self.machine.lock().as_mut() {
            machine.read_ahead_pages(entries);
        }
    }

    /// Adds the result of each entry to `applied`, up to the first error, and its size to
    /// `node_bytes`.
    pub(super) fn apply_entries(
        &self,
        entries: &[CommittedEntry],
        applied: &mut Vec<AppliedEntry>,
        node_bytes: &AtomicU64,
    ) -> Result<(), ApplyError> {
        let mut slot = self.machine.lock();
        for (index, entry) in entries.iter().enumerate() {
            let keep_entries = || self.failed_entries.lock().extend_from_slice(&entries[index..]);
            let Some(machine) = slot.as_mut() else {
                keep_entries();
                return Err(ApplyError::StateLost);
            };
            let previous_key_count = machine.get_key_count();
            let result = self.apply_entry(machine, entry);
            let key_bytes = (machine.get_key_count() - previous_key_count) * KEY_COST_BYTES;
            let result = result.inspect_err(|_| {
                *slot = None;
                keep_entries();
            })?;
            self.publish_version(&result.version);
            for counter in [&self.unsaved_bytes, node_bytes] {
                counter.fetch_add(key_bytes.max(entry.data.len() as u64), Relaxed);
            }
            applied.push(result);
        }
        if let Some(snapshot) = slot.as_mut().and_then(StateMachine::take_window_snapshot) {
            *self.window_file.pending.lock() = Some(snapshot);
        }
        Ok(())
    }

    /// Returns a state machine that has applied the failed entries, if they reach `index_min` and
    /// the state is readable now.
    pub(super) fn retry_failed_entries(
        &self,
        index_min: RaftIndex,
    ) -> Result<Option<StateMachine>, ShardError> {
        let entries = self.failed_entries.lock().clone();
        if entries.last().is_none_or(|entry| entry.position.index < index_min) {
            return Ok(None);
        }
        let Ok(mut machine) = self.restore_machine(self.get_version()) else { return Ok(None) };
        for entry in &entries {
            match self.apply_entry(&mut machine, entry) {
                Ok(_) => {}
                Err(ApplyError::StateLost) => return Ok(None),
                Err(ApplyError::Storage(error)) => return Err(error),
            }
        }
        // A longer log may have a gap after this state.
        Ok((self.log.size() == machine.version().head.size).then_some(machine))
    }

    pub(super) fn apply_entry(
        &self,
        machine: &mut StateMachine,
        entry: &CommittedEntry,
    ) -> Result<AppliedEntry, ApplyError> {
        let (applied, leaves) = machine.apply_entry(entry).map_err(|error| {
            tracing::warn!(shard = self.id.0, %error, "the state is unreadable; a snapshot will replace it");
            ApplyError::StateLost
        })?;
        let mut indexed_leaves = (leaves.start_index()..).zip(leaves.list_leaves());
        let result = match leaves.start_index() == self.log.size() {
            true => self.log.append_batch(&leaves).map_err(ShardError::from),
            false => indexed_leaves
                .try_for_each(|(index, (leaf, hash))| self.append_leaf(index, leaf, hash)),
        };
        result.map(|()| applied).map_err(ApplyError::Storage)
    }

    /// Appends the leaf at `index` unless the log has it, as it may after a failed snapshot.
    pub(super) fn append_leaf(
        &self,
        index: u64,
        leaf: Bytes,
        hash: Hash,
    ) -> Result<(), ShardError> {
        let (shard, size) = (self.id, self.log.size());
        assert!(index <= size, "leaf {index} does not follow a log of size {size}");
        if index == size {
            return Ok(self.log.append(leaf, hash)?);
        }
        match self.log.blocking_reader().read_hashes(&[Subtree { level: 0, index }]) {
            Ok(hashes) if hashes == [hash] => Ok(()),
            Ok(_) => Err(ShardError::ConflictingLeaf { shard, index }),
            Err(error) => Err(ShardError::UnreadableLog { shard, reason: error.to_string() }),
        }
    }

    /// Saves the newest version and returns true, unless it is already saved. `report` runs before
    /// any later checkpoint starts, so it sees increasing positions.
    pub(super) fn save_checkpoint(
        &self,
        report: impl FnOnce(Arc<ShardVersion>),
    ) -> Result<bool, ShardError> {
        let mut store = self.store.lock();
        self.unsaved_bytes.store(0, Relaxed);
        // Taken first, because a start cannot use a window that is newer than its checkpoint.
        let window = self.window_file.pending.lock().take();
        let version = self.pack_state(|_| true);
        let is_new = version.position != store.saved_position;
        // Packing changes pages without an entry.
        if is_new || version.state.dirty_bytes().get() > 0 {
            store.save_version(&version)?;
        }
        window.inspect(|window| self.window_file.save_snapshot(window));
        if is_new {
            report(version);
        }
        Ok(is_new)
    }

    /// Packs the newest version if `is_required` accepts its state, and returns the newest version.
    pub(super) fn pack_state(&self, is_required: impl Fn(&StateTree) -> bool) -> Arc<ShardVersion> {
        let mut slot = self.machine.lock();
        if let Some(machine) = slot.as_mut().filter(|it| is_required(&it.version().state)) {
            machine.pack_state();
            self.publish_version(machine.version());
        }
        self.get_version()
    }

    /// Packs the plain pages that intersect `first..=last`, and returns whether it could.
    pub(super) fn pack_plain_pages(&self, first: &Key, last: &Key) -> bool {
        self.machine.lock().as_mut().is_some_and(|machine| {
            let is_packed = machine.pack_plain_pages(first, last).is_ok();
            self.publish_version(machine.version());
            is_packed
        })
    }

    /// Builds a state machine at `version`, whose duplicate window the log must hold.
    pub(super) fn restore_machine(
        &self,
        version: Arc<ShardVersion>,
    ) -> Result<StateMachine, RestoreError> {
        let (snapshot, reader) = (self.window_file.load_snapshot(), self.log.blocking_reader());
        StateMachine::restore_from_snapshot(
            self.config.clone(),
            version,
            snapshot.as_ref(),
            &reader,
        )
    }

    /// Removes the state machine, until [`Self::install_machine`] or [`Self::reload_machine`].
    pub(super) fn take_machine(&self) -> Option<StateMachine> {
        self.machine.lock().take()
    }

    /// Rebuilds the state machine at the newest version. If that fails, the state counts as lost.
    pub(super) fn reload_machine(&self) {
        *self.machine.lock() = self.restore_machine(self.get_version()).ok();
    }

    /// Makes the version of `machine` the durable checkpoint, and then the shard's state.
    pub(super) fn install_machine(
        &self,
        mut machine: StateMachine,
    ) -> Result<Arc<ShardVersion>, ShardError> {
        // Otherwise the packer could publish the previous machine's version after this one.
        drop(self.take_machine());
        self.failed_entries.lock().clear();
        machine.pack_state();
        let version = machine.version().clone();
        let mut store = self.store.lock();
        store.save_version(&version)?;
        *self.window_file.pending.lock() = machine.take_window_snapshot();
        // Under the lock, so that no checkpoint saves the previous version after this one.
        self.publish_version(&version);
        drop(store);
        *self.machine.lock() = Some(machine);
        self.delete_discarded_store(&version);
        Ok(version)
    }

    fn publish_version(&self, version: &Arc<ShardVersion>) {
        let previous = std::mem::replace(&mut *self.version.lock(), version.clone());
        if !Arc::ptr_eq(&previous, version) {
            self.retired_versions.lock().push(previous);
        }
    }
}
