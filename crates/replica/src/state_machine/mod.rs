//! A shard's state machine: turns committed commands into log leaves and state versions.
//!
//! Its whole state is a deterministic function of the leaves, whatever their division into Raft
//! entries. `docs/reference/write-rules.md` describes the rules.

mod account_filter;
mod deferred_index;
mod filter_bucket;
mod grant_index;
mod hierarchy;
mod membership;
mod narrowing;
mod padding;
mod plan;
mod prefetch;
mod principal_index;
mod recent_keys;
mod replay;
mod restore;
mod roster;
mod timeline;
mod window;
mod write;

use std::sync::Arc;

pub use self::filter_bucket::Bucket;
use borsh::BorshSerialize;
use deferred_index::IndexChanges;
use freshledger_merkle::Hash;
use freshledger_merkle::log::{self, Frontier, LeafBatch, LogAppender};
use freshledger_merkle::state::{Editor, Key, PageError, StateTree};
use freshledger_protocol::limits::FIRST_EPOCH;
use freshledger_protocol::{
    Command, CredentialId, Epoch, FormatVersion, Head, Leaf, LeafContent, PublicKey, ShardId,
};
use freshledger_wire::{AppliedResets, Roster};
use prefetch::{KeyedCommand, PREFETCH_COUNT, decode_commands};
pub use replay::ReplayError;
pub use restore::{RestoreError, WindowSnapshot};
pub(crate) use roster::RosterRules;
pub use window::KEY_COST_BYTES;
use window::Window;

use crate::{AppliedEntry, CommittedEntry, EntryData, RaftPosition, ShardVersion, WriteResult};

/// The parameters on which a shard's outcomes depend. All come from the manifest or its key.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StateMachineConfig {
    /// The cluster's root public key.
    pub root_key: PublicKey,
    /// The shard.
    pub shard: ShardId,
    /// The number of shards in the cluster.
    pub shard_count: u8,
    /// The duplicate window in leaves.
    pub window: u64,
}

/// One shard's state machine. After any method returns an error, it must be dropped.
pub struct StateMachine {
    config: StateMachineConfig,
    version: Arc<ShardVersion>,
    log: LogAppender,
    window: Window,
    index_changes: IndexChanges,
    /// Whether a write's page was not resident since the last [`Self::read_ahead_pages`].
    has_missed_page: bool,
    is_padding_enabled: bool,
}

/// The changes since the last version. The state tree is hashed once, when the batch ends.
struct Batch {
    editor: Editor,
    index_changes: IndexChanges,
    /// A credential that was not revoked when it was last read, if no write has changed one since.
    valid_credential: Option<CredentialId>,
    epoch: Epoch,
    is_activated: bool,
    resets: Arc<AppliedResets>,
    roster: Arc<Roster>,
    /// The version of the next leaf.
    format_version: FormatVersion,
    /// Whether this batch has seen that the principal index needs no migration.
    is_index_complete: bool,
    /// See [`Command::IgnoreSendTimes`].
    ignores_send_times: bool,
    results: Vec<WriteResult>,
}

impl Batch {
    fn raise_format_version(&mut self, version: FormatVersion) {
        if version.is_supported() {
            self.format_version = self.format_version.max(version);
        }
    }
}

impl StateMachine {
    /// Creates the state machine of an empty shard.
    pub fn new(config: StateMachineConfig) -> Self {
        let state = StateTree::new();
        let head = Head {
            shard: config.shard,
            epoch: FIRST_EPOCH,
            size: 0,
            log_root: log::EMPTY_ROOT,
            state_root: state.root(),
        };
        Self {
            version: Arc::new(ShardVersion {
                position: RaftPosition::default(),
                head,
                frontier: None,
                state,
                is_activated: true,
                resets: Arc::default(),
                roster: Arc::default(),
            }),
            log: LogAppender::default(),
            window: Window::new(config.window, 0),
            index_changes: IndexChanges::default(),
            has_missed_page: false,
            is_padding_enabled: true,
            config,
        }
    }

    /// Returns the newest version.
    pub fn version(&self) -> &Arc<ShardVersion> {
        &self.version
    }

    /// Replaces the newest version by an equal one, whose pages in `first..=last` are packed.
    /// An error leaves the machine unchanged and usable.
    pub fn pack_plain_pages(&mut self, first: &Key, last: &Key) -> Result<(), PageError> {
        let mut editor = self.version.state.edit();
        editor.pack_plain_pages(first, last)?;
        let state = editor.finish();
        assert_eq!(state.root(), self.version.head.state_root, "packing changed the state root");
        self.version = Arc::new(ShardVersion { state, ..ShardVersion::clone(&self.version) });
        Ok(())
    }

    /// Replaces the newest version by an equal one whose state is [packed](StateTree::pack), unless it is.
    pub fn pack_state(&mut self) {
        if !self.version.state.is_packed() {
            let state = self.version.state.pack();
            self.version = Arc::new(ShardVersion { state, ..ShardVersion::clone(&self.version) });
        }
    }

    /// Returns the right edge of the newest version's log tree.
    pub fn frontier(&self) -> &Frontier {
        self.log.frontier()
    }

    /// Returns a running count of the keys in the executed writes, which measures their work.
    pub fn get_key_count(&self) -> u64 {
        self.window.get_key_count()
    }

    /// Makes each command add at most one leaf, for a log that is built without Raft. A replica must
    /// not call it, because its log would differ from the others.
    pub fn disable_padding(&mut self) {
        self.is_padding_enabled = false;
    }

    /// Applies the next committed entry, and passes each new leaf's encoding and hash to
    /// `append_leaf`. A malformed or invalid command adds no leaf and has no result.
    ///
    /// May block on page reads. The new version's state is not [packed](Self::pack_state).
    pub fn apply(
        &mut self,
        entry: &CommittedEntry,
        mut append_leaf: impl FnMut(&[u8], Hash),
    ) -> Result<AppliedEntry, PageError> {
        let (applied, leaves) = self.apply_entry(entry)?;
        leaves.list_leaves().for_each(|(leaf, hash)| append_leaf(&leaf, hash));
        Ok(applied)
    }

    /// Like [`Self::apply`], and returns the new leaves.
    pub fn apply_entry(
        &mut self,
        entry: &CommittedEntry,
    ) -> Result<(AppliedEntry, LeafBatch), PageError> {
        let mut batch = self.begin_batch();
        if let Some((timestamp_ms, commands)) = EntryData::split_commands(&entry.data) {
            batch.results.reserve_exact(commands.len());
            self.log.reserve_leaves(commands.len(), entry.data.len());
            let mut decoded = Vec::with_capacity(commands.len().min(PREFETCH_COUNT));
            for chunk in commands.chunks(PREFETCH_COUNT) {
                decoded.extend(decode_commands(chunk));
                self.prefetch_commands(&batch, &decoded);
                for command in decoded.drain(..) {
                    let is_write = matches!(command.command, Command::Write(..));
                    if self.execute_command(&mut batch, command, timestamp_ms)?
                        && is_write
                        && self.is_padding_enabled
                    {
                        for _ in 0..self.window.count_due_padding() {
                            self.append_padding(timestamp_ms);
                        }
                    }
                }
            }
        }
        self.finish_batch(batch, entry.position)
    }

    fn begin_batch(&mut self) -> Batch {
        let ShardVersion { head, state, is_activated, resets, roster, .. } = &*self.version;
        assert_eq!(self.log.size(), head.size, "the state machine was used after an error");
        Batch {
            editor: state.edit(),
            index_changes: std::mem::take(&mut self.index_changes),
            valid_credential: None,
            epoch: head.epoch,
            is_activated: *is_activated,
            resets: Arc::clone(resets),
            roster: Arc::clone(roster),
            format_version: self.window.get_format_version(),
            is_index_complete: false,
            ignores_send_times: false,
            results: Vec::new(),
        }
    }

    /// Returns whether `command` adds a leaf.
    fn execute_command(
        &mut self,
        batch: &mut Batch,
        KeyedCommand { keys, command }: KeyedCommand,
        timestamp_ms: u64,
    ) -> Result<bool, PageError> {
        let content = match command {
            Command::Write(credential, write) => {
                self.execute_write(batch, credential, &keys, write, timestamp_ms)?
            }
            Command::Epoch(manifest) => self.execute_epoch(batch, manifest)?,
            Command::Activation(epoch, signatures) => {
                self.execute_activation(batch, epoch, signatures)?
            }
            Command::Membership(command) => {
                self.execute_membership(batch, command, timestamp_ms)?
            }
            Command::Upgrade(version) => {
                batch.raise_format_version(version);
                None
            }
            Command::IgnoreSendTimes => {
                batch.ignores_send_times = true;
                None
            }
        };
        let Some(content) = content else { return Ok(false) };
        if self.log.size() == 0 {
            batch.initialize_index(self.config.shard)?;
            // A checker can prove that no principal has changed, even if no leaf is an object's write.
            if batch.format_version >= FormatVersion::V5 {
                batch.migrate_principals(0)?;
            }
        }
        if batch.format_version > self.window.get_format_version() {
            batch.retire_filter()?;
        }
        self.append_leaf(&Leaf { format_version: batch.format_version, timestamp_ms, content });
        Ok(true)
    }

    fn append_padding(&mut self, timestamp_ms: u64) {
        let format_version = self.window.get_format_version();
        self.append_leaf(&Leaf { format_version, timestamp_ms, content: LeafContent::Padding });
    }

    #[inline]
    fn append_leaf(&mut self, leaf: &Leaf) {
        let index = self.log.size();
        self.window.record_leaf(index, leaf);
        self.log.push_leaf(|output| leaf.serialize(output).expect("writing to a Vec cannot fail"));
        self.window.record_leaf_bytes(index, self.log.get_last_leaf().map_or(0, <[u8]>::len));
        self.window.advance_size(index + 1);
    }

    fn finish_batch(
        &mut self,
        mut batch: Batch,
        position: RaftPosition,
    ) -> Result<(AppliedEntry, LeafBatch), PageError> {
        self.index_changes = batch.finish_index_changes()?;
        let leaves = self.log.take_batch();
        let Batch { editor, epoch, is_activated, resets, roster, format_version, results, .. } =
            batch;
        let size = self.log.size();
        self.version = Arc::new(if size == self.version.head.size {
            ShardVersion { position, ..ShardVersion::clone(&self.version) }
        } else {
            let state = editor.finish_unpacked();
            let (log_root, state_root) = (self.frontier().root(), state.root());
            let head = Head { shard: self.config.shard, epoch, size, log_root, state_root };
            let frontier = Some(Arc::new(self.frontier().clone()));
            ShardVersion { position, head, frontier, state, is_activated, resets, roster }
        });
        Ok((AppliedEntry { version: Arc::clone(&self.version), format_version, results }, leaves))
    }
}
