//! Writes a shard's log and checkpoint from a backup or from writes, while no node uses the data directory.

use std::path::Path;

use bytes::Bytes;
use freshledger_merkle::log::hash_leaf;
use freshledger_merkle::state::PageError;
use freshledger_protocol::limits::WRITE_CHANGES_MAX;
use freshledger_protocol::{
    Access, Command, Entry, EntryPosition, FormatVersion, Head, Identifier, IndexState, Manifest,
    NodeId, ObjectKey, Principal, PublicKey, ReverseRecord, ShardId, decode, encode,
};
use freshledger_replica::state_machine::{ReplayError, StateMachine};
use freshledger_replica::{CommittedEntry, EntryData, RaftIndex, RaftPosition};
use freshledger_storage::StorageError;
use freshledger_storage::archive::Archive;
use freshledger_storage::state::PageCache;
use freshledger_wire::Roster;
use tokio::runtime::Handle;

use super::shard::{Shard, open_shards};
use super::{ShardError, ShardsConfig, StorageSettings};

const CACHE_BYTES: u64 = 1 << 30;
/// A replay in random order writes fewer pages the more stay dirty.
const DIRTY_BYTES_MAX: u64 = CACHE_BYTES / 4;
/// About 50 million grants.
const DEFERRED_BYTES_MAX: usize = 3 << 29;
/// Limits the pages that become dirty between two checks of their size.
const BATCH_LEAF_COUNT: usize = 1_024;
/// The index is not 0, so that an empty replica needs a snapshot. At 0 it would apply the later
/// entries to its empty state.
const INITIAL_POSITION: RaftPosition = RaftPosition { term: 1, index: RaftIndex(1) };

/// Why a [`ShardBuilder`] failed.
#[derive(Debug, thiserror::Error)]
pub enum ShardBuildError {
    /// The state machine does not accept a leaf or a command.
    #[error(transparent)]
    Replay(#[from] ReplayError),
    /// The checkpoint cannot be written.
    #[error(transparent)]
    Shard(#[from] ShardError),
    /// The log cannot be written.
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl From<PageError> for ShardBuildError {
    fn from(error: PageError) -> Self {
        Self::Replay(error.into())
    }
}

/// A shard under construction. After an error, it must be dropped.
pub struct ShardBuilder {
    pub(super) shard: Shard,
    machine: StateMachine,
}

impl ShardBuilder {
    /// Creates `shard` in `data_directory`, which must not hold it yet.
    pub fn create(
        data_directory: &Path,
        root_key: PublicKey,
        manifest: &Manifest,
        shard: ShardId,
        runtime: Handle,
    ) -> Result<Self, ShardBuildError> {
        let config = ShardsConfig {
            data_directory,
            root_key,
            manifest,
            host_share: crate::host_share::HostShare::from_addresses(NodeId(0), &[]),
            is_unverified: false,
            shards: shard.into(),
            settings: &StorageSettings::default(),
        };
        // Every segment stays local, so the archive is never accessed.
        let archive = Archive::open_directory(data_directory, runtime)?;
        Ok(Self::new(open_shards(&config, &archive, &PageCache::new(CACHE_BYTES))?.remove(0)))
    }

    pub(super) fn new(shard: Shard) -> Self {
        let mut machine = shard.take_machine().expect("an opened shard has a state machine");
        // Callers predict the index of each command's leaf.
        machine.disable_padding();
        shard.store.lock().state.defer_page_syncs();
        Self { shard, machine }
    }

    /// See [`StateMachine::defer_index`]. The head's state root is wrong until [`Self::complete_index`].
    pub fn defer_index(&mut self) {
        self.machine.defer_index();
    }

    /// See [`StateMachine::complete_index`].
    pub fn complete_index(&mut self) -> Result<(), ShardBuildError> {
        let state = &mut self.shard.store.lock().state;
        self.machine.complete_index(|tree| match tree.dirty_bytes().get() > DIRTY_BYTES_MAX {
            true => Ok(state.write_dirty_pages(tree)?),
            false => Ok(()),
        })
    }

    fn limit_memory(&mut self) -> Result<(), ShardBuildError> {
        if self.machine.count_deferred_bytes() > DEFERRED_BYTES_MAX {
            self.complete_index()?;
            self.defer_index();
        }
        if self.machine.version().state.dirty_bytes().get() > DIRTY_BYTES_MAX {
            self.machine.pack_state();
            self.shard.store.lock().state.write_dirty_pages(&self.machine.version().state)?;
        }
        Ok(())
    }

    /// Returns the head after the last leaf.
    pub fn get_head(&self) -> Head {
        self.machine.version().head
    }

    /// Returns the roster after the last leaf. Only an ordering shard's is not empty.
    pub fn get_roster(&self) -> &Roster {
        &self.machine.version().roster
    }

    /// Returns the grant or the membership that `principal` has in `object`.
    pub fn read_access(
        &self,
        object: &ObjectKey,
        principal: &Principal,
    ) -> Result<Option<Access>, ShardBuildError> {
        let key = object.to_entry_key(&EntryPosition::for_principal(principal));
        let value = self.machine.version().state.get(&key)?;
        let decode_entry =
            |bytes: Bytes| decode(&bytes).expect("the state machine wrote the entry");
        Ok(value.map(decode_entry).as_ref().map(Entry::to_access))
    }

    /// Returns the state of the shard's indexes, if it has one.
    pub fn read_index_state(&self) -> Result<Option<IndexState>, ShardBuildError> {
        let value = self.machine.version().state.get(&IndexState::compute_key())?;
        Ok(value.map(|bytes| decode(&bytes).expect("the state machine wrote the record")))
    }

    /// Returns the moving document and the `written_index` of as many departure records of `ancestor`
    /// as one write can prune.
    pub fn list_departures(
        &self,
        ancestor: &Identifier,
    ) -> Result<Vec<(Identifier, u64)>, ShardBuildError> {
        let (object, first) = (ObjectKey::for_document(ancestor), EntryPosition::FIRST_DEPARTURE);
        let [first, last] = [first, first.to_section_end()].map(|it| object.to_entry_key(&it));
        let records = self.machine.version().state.scan(&first, &last, WRITE_CHANGES_MAX);
        let records = records?.into_iter().map(|(_, bytes)| {
            let record: ReverseRecord = decode(&bytes).expect("the state machine wrote the record");
            (record.target, record.written_index)
        });
        Ok(records.collect())
    }

    /// Executes and stores the next `leaves` of the log.
    pub fn replay_leaves(&mut self, leaves: &[Vec<u8>]) -> Result<(), ShardBuildError> {
        for batch in leaves.chunks(BATCH_LEAF_COUNT) {
            self.machine.replay_leaves(batch)?;
            for leaf in batch {
                self.shard.log.append(Bytes::copy_from_slice(leaf), hash_leaf(leaf))?;
            }
            self.limit_memory()?;
        }
        // The log keeps the files of full segments open until it is synced.
        Ok(self.shard.log.sync()?)
    }

    /// Makes later commands verify under `root_key`.
    pub fn set_root_key(&mut self, root_key: PublicKey) {
        self.machine.set_root_key(root_key);
    }

    /// Executes `command` under `version`, and fails unless it adds a leaf.
    pub fn append_command(
        &mut self,
        command: &Command,
        version: FormatVersion,
        timestamp_ms: u64,
    ) -> Result<(), ShardBuildError> {
        self.append_commands(std::slice::from_ref(command), version, timestamp_ms)
    }

    /// Like [`Self::append_command`] for each of `commands`.
    pub(super) fn append_commands(
        &mut self,
        commands: &[Command],
        version: FormatVersion,
        timestamp_ms: u64,
    ) -> Result<(), ShardBuildError> {
        let expected_size = self.get_head().size + commands.len() as u64;
        let commands = [Command::Upgrade(version)].iter().chain(commands).map(encode).collect();
        let data = encode(&EntryData { timestamp_ms, commands }).into();
        let (_, leaves) =
            self.machine.apply_entry(&CommittedEntry { position: INITIAL_POSITION, data })?;
        if self.get_head().size != expected_size {
            return Err(ReplayError::NotApplicable { index: leaves.start_index() }.into());
        }
        self.shard.log.append_batch(&leaves)?;
        self.limit_memory()
    }

    /// Makes the shard durable.
    pub fn save_checkpoint(mut self) -> Result<(), ShardBuildError> {
        self.complete_index()?;
        self.machine.set_position(INITIAL_POSITION);
        Ok(self.shard.install_machine(self.machine).map(drop)?)
    }
}
