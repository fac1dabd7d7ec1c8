//! Writes a shard's log and checkpoint from a backup, while no node uses the data directory.

use std::path::Path;

use bytes::Bytes;
use freshledger_merkle::log::hash_leaf;
use freshledger_protocol::limits::WRITE_CHANGES_MAX;
use freshledger_protocol::{
    Access, Command, Entry, EntryPosition, FormatVersion, Head, Identifier, Manifest, NodeId,
    ObjectKey, Principal, PublicKey, ReverseRecord, ShardId, decode, encode,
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

/// A shard under construction. After an error, it must be dropped.
pub struct ShardBuilder {
    shard: Shard,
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
        let shard = open_shards(&config, &archive, &PageCache::new(CACHE_BYTES))?.remove(0);
        let machine = shard.take_machine().expect("an opened shard has a state machine");
        Ok(Self { shard, machine })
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
        let value = self.machine.version().state.get(&key).map_err(ReplayError::from)?;
        let decode_entry =
            |bytes: Bytes| decode(&bytes).expect("the state machine wrote the entry");
        Ok(value.map(decode_entry).as_ref().map(Entry::to_access))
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
        let records = records.map_err(ReplayError::from)?.into_iter().map(|(_, bytes)| {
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
            if self.machine.version().state.dirty_bytes().get() > CACHE_BYTES / 2 {
                self.shard.store.lock().save_version(self.machine.version())?;
            }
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
        let commands = vec![encode(&Command::Upgrade(version)), encode(command)];
        let data = encode(&EntryData { timestamp_ms, commands }).into();
        let entry = CommittedEntry { position: INITIAL_POSITION, data };
        let (index, mut added) = (self.get_head().size, None);
        let record_leaf = |leaf: &[u8], hash| added = Some((Bytes::copy_from_slice(leaf), hash));
        self.machine.apply(&entry, record_leaf).map_err(ReplayError::from)?;
        let (leaf, hash) = added.ok_or(ReplayError::NotApplicable { index })?;
        Ok(self.shard.log.append(leaf, hash)?)
    }

    /// Makes the shard durable.
    pub fn save_checkpoint(mut self) -> Result<(), ShardBuildError> {
        self.machine.set_position(INITIAL_POSITION);
        Ok(self.shard.install_machine(self.machine).map(drop)?)
    }
}
