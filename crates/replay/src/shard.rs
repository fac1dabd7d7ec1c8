//! The audit of one shard, on a thread that may block.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use freshledger_audit::RangeReader;
use freshledger_client::CertifiedHead;
use freshledger_merkle::log::Frontier;
use freshledger_merkle::state::StateTree;
use freshledger_protocol::{Head, Leaf, LeafContent, decode, encode};
use freshledger_replica::state_machine::{ReplayError, StateMachine, StateMachineConfig};
use freshledger_replica::{RaftPosition, ShardVersion};
use freshledger_storage::StorageError;
use freshledger_storage::state::StateStore;

use crate::checkpoint::{ArchivePosition, Checkpoint, StoredCheckpoint};
use crate::index_summary::IndexSummary;
use crate::report::{ArchiveCoverage, ShardError};
use crate::window::restore_machine;
use crate::{Context, Finding, FindingKind, VerifiedShard, get_shard_directory, remove_checkpoint};

const CHECKPOINT_INTERVAL_MIN: Duration = Duration::from_secs(10);
/// After a slow checkpoint, the replay runs this many times as long before the next one.
const REPLAY_TIME_FACTOR: u32 = 9;
/// The memory of one resident state page, which a typical leaf changes.
const DIRTY_BYTES_PER_LEAF: u64 = 12 << 10;

/// A shard's replay in progress.
pub(super) struct ShardReplay<'a> {
    pub(super) context: &'a Context,
    pub(super) target: &'a CertifiedHead,
    pub(super) archive_position: ArchivePosition,
    machine: StateMachine,
    store: StateStore,
    /// The frontier after each batch, from the last one at or before the duplicate window.
    frontiers: VecDeque<Frontier>,
    next_checkpoint_time: Instant,
}

pub(super) fn audit_shard(
    context: &Context,
    target: &CertifiedHead,
) -> Result<(VerifiedShard, IndexSummary), ShardError> {
    match resume_shard(context, target) {
        Err(ShardError::Failure(error)) if error.is_corrupt_checkpoint() => {
            remove_checkpoint(&context.options.state_directory, target.shard)?;
            resume_shard(context, target)
        }
        result => result,
    }
}

fn resume_shard(
    context: &Context,
    target: &CertifiedHead,
) -> Result<(VerifiedShard, IndexSummary), ShardError> {
    let manifest = target.manifest();
    let config = StateMachineConfig {
        root_key: *manifest.root_key(),
        shard: target.shard,
        shard_count: manifest.shard_count,
        window: manifest.window,
    };
    let directory = get_shard_directory(&context.options.state_directory, target.shard);
    let (mut store, state, checkpoint) = open_store(context, &directory, &config)?;
    store.defer_page_syncs();
    let Checkpoint { head, window_frontier, archive } = checkpoint;
    context.progress.finished_leaf_count.fetch_add(head.size, Ordering::Relaxed);
    let replayed_leaf_count = target.size.saturating_sub(head.size);
    let build_result =
        |ArchiveCoverage { archived_leaf_count, unverified_leaf_count, missing_segment }| {
            VerifiedShard {
                head: *target.head(),
                replayed_leaf_count,
                archived_leaf_count,
                unverified_leaf_count,
                missing_segment,
                is_absence_unconfirmed: unverified_leaf_count > 0
                    && !context.node_reports.is_complete(target.shard),
            }
        };
    if head == *target.head() && context.options.archive.is_none() {
        return Ok((build_result(ArchiveCoverage::default()), IndexSummary::new(&state)?));
    }
    let version = ShardVersion::load(RaftPosition::default(), head, state)?;
    let mut replay = ShardReplay {
        context,
        target,
        archive_position: match context.options.skips_verified_segments {
            true => archive,
            false => ArchivePosition::default(),
        },
        machine: restore_machine(context, config, version, window_frontier.clone())?,
        store,
        frontiers: [window_frontier].into(),
        next_checkpoint_time: Instant::now() + CHECKPOINT_INTERVAL_MIN,
    };
    let coverage = replay.replay_archive()?;
    replay.replay_from_nodes()?;
    compare_heads(&replay.machine.version().head, target)?;
    replay.save_checkpoint()?;
    Ok((build_result(coverage), IndexSummary::new(&replay.machine.version().state)?))
}

fn open_store(
    context: &Context,
    directory: &Path,
    config: &StateMachineConfig,
) -> Result<(StateStore, StateTree, Checkpoint), StorageError> {
    if directory.exists() {
        let (store, state, metadata) = StateStore::open(directory, &context.cache)?;
        if let Ok(StoredCheckpoint::Version1(checkpoint)) = decode(&metadata) {
            return Ok((store, state, checkpoint));
        }
    }
    let (store, state) = StateStore::create(directory, &context.cache, &[])?;
    let checkpoint = Checkpoint {
        head: StateMachine::new(config.clone()).version().head,
        window_frontier: Frontier::default(),
        archive: ArchivePosition::default(),
    };
    Ok((store, state, checkpoint))
}

fn compare_heads(recomputed: &Head, certified: &Head) -> Result<(), ShardError> {
    if recomputed == certified {
        return Ok(());
    }
    let [recomputed_text, certified_text] = [recomputed, certified].map(|head| {
        let [log_root, state_root] = [head.log_root, head.state_root].map(hex::encode);
        format!("epoch {}, log_root {log_root} and state_root {state_root}", head.epoch)
    });
    Err(ShardError::Finding(Finding {
        shard: certified.shard,
        index: certified.size,
        kind: FindingKind::InvalidHead,
        message: format!(
            "the log gives {recomputed_text}; the certified head has {certified_text}"
        ),
    }))
}

impl ShardReplay<'_> {
    /// Returns the index of the next leaf to replay.
    pub(super) fn get_size(&self) -> u64 {
        self.machine.version().head.size
    }

    fn replay_from_nodes(&mut self) -> Result<(), ShardError> {
        let mut reader = RangeReader::new(&self.context.client);
        reader.add_range(self.target.shard, self.get_size()..self.target.size);
        loop {
            let leaves = match self.context.runtime.block_on(reader.read_page()) {
                Ok(Some((_, leaves))) => leaves,
                Ok(None) => return Ok(()),
                Err(error) => {
                    // If this fails too, the previous checkpoint remains, and `error` matters more.
                    let _ = self.save_checkpoint();
                    return Err(error.into());
                }
            };
            self.replay_leaves(&Vec::from_iter(leaves.iter().map(|leaf| &leaf.bytes)))?;
            self.save_checkpoint_if_due()?;
        }
    }

    /// Replays the next `leaves`. It leaves the checkpoint as it is, so they need not be verified.
    pub(super) fn replay_leaves(&mut self, leaves: &[impl AsRef<[u8]>]) -> Result<(), ShardError> {
        let Context { options, progress, .. } = self.context;
        // With one more batch of half this size, all threads fill at most 3/4 of the cache.
        let dirty_bytes_max = options.cache_bytes / 2 / options.thread_count.get() as u64;
        let batch_leaf_count = (dirty_bytes_max / 2 / DIRTY_BYTES_PER_LEAF).max(1);
        for batch in leaves.chunks(batch_leaf_count as usize) {
            let result = self.replay_batch(batch);
            result.map_err(|error| ShardError::from_replay(self.target.shard, error))?;
            progress.finished_leaf_count.fetch_add(batch.len() as u64, Ordering::Relaxed);
            self.record_frontier();
            let state = &self.machine.version().state;
            if state.dirty_bytes().get() > dirty_bytes_max {
                self.store.write_dirty_pages(state)?;
            }
        }
        Ok(())
    }

    fn replay_batch(&mut self, leaves: &[impl AsRef<[u8]>]) -> Result<(), ReplayError> {
        let Some(original_key) = self.context.options.original_root_key else {
            return self.machine.replay_leaves(leaves);
        };
        let is_unsigned = |bytes: &[u8]| {
            matches!(
                decode(bytes),
                Ok(Leaf { content: LeafContent::Write { .. } | LeafContent::Padding, .. })
            )
        };
        // Any other leaf is replayed alone, so a wrong key leaves the machine unchanged.
        for run in
            leaves.chunk_by(|left, right| is_unsigned(left.as_ref()) && is_unsigned(right.as_ref()))
        {
            let mut result = self.machine.replay_leaves(run);
            if matches!(result, Err(ReplayError::NotApplicable { .. })) && run.len() == 1 {
                self.machine.set_root_key(original_key);
                result = self.machine.replay_leaves(run);
                self.machine.set_root_key(*self.target.manifest().root_key());
            }
            result?;
        }
        Ok(())
    }

    fn record_frontier(&mut self) {
        self.frontiers.push_back(self.machine.frontier().clone());
        let window_start = self.get_size().saturating_sub(self.target.manifest().window);
        while self.frontiers.get(1).is_some_and(|next| next.size() <= window_start) {
            self.frontiers.pop_front();
        }
    }

    /// Every replayed leaf must have been verified.
    pub(super) fn save_checkpoint_if_due(&mut self) -> Result<(), StorageError> {
        if Instant::now() < self.next_checkpoint_time {
            return Ok(());
        }
        self.save_checkpoint()
    }

    fn save_checkpoint(&mut self) -> Result<(), StorageError> {
        let (start, version) = (Instant::now(), self.machine.version());
        let checkpoint = StoredCheckpoint::Version1(Checkpoint {
            head: version.head,
            window_frontier: self.frontiers[0].clone(),
            archive: self.archive_position.clone(),
        });
        self.store.save_checkpoint(&version.state, &encode(&checkpoint))?;
        let interval = CHECKPOINT_INTERVAL_MIN.max(REPLAY_TIME_FACTOR * start.elapsed());
        self.next_checkpoint_time = Instant::now() + interval;
        Ok(())
    }
}
