//! Brings a shard to a peer's applied version when Raft no longer has the entries.
//!
//! 1. A peer pins its newest version, and proves that its log extends the replica's.
//! 2. If few leaves are missing, the replica replays them. Otherwise it copies the state in chunks
//!    of 8,192 records, the segments under the duplicate window, and the roots of all older
//!    segments. It verifies every chunk against the pinned head before it stores it.
//! 3. It saves a checkpoint, rejoins Raft and serves requests.
//! 4. It backfills older segments, newest first, from the archive or from peers. Until then it
//!    refuses reads that need them, and clients use another node.
//!
//! After a lost connection, a transfer resumes at the same chunk. If the source or the replica
//! stops, only the shards in progress start again, and a backfill repeats at most one segment.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use freshledger_merkle::state::{KEY_MAX, KEY_MIN, PageError, Query, StateTree, increment_key};
use freshledger_protocol::{Head, NodeId, ShardId};
use freshledger_replica::state_machine::StateMachine;
use freshledger_replica::{RaftIndex, ShardVersion};
use freshledger_storage::StorageError;
use freshledger_storage::log::SEGMENT_LEAF_COUNT;

use super::TransferError;
use super::client::{PeerClient, try_each_peer, try_peers_and_sources};
use super::messages::{CHUNK_RECORD_COUNT_MAX, PinnedHead};
use crate::shards::cancelled::Cancelled;
use crate::shards::context::StorageContext;
use crate::shards::shard::{Shard, free_retired_versions};
use crate::shards::{ShardError, ShardEvent};

/// Replaying a leaf changes a random page, which may have to be read and must be written. That is
/// taken to cost as much as copying this many records or leaves in order.
const REPLAY_COST_FACTOR: u64 = 16;
/// The dirty pages of a version under construction are written once they reach this size.
const DIRTY_BYTES_MAX: u64 = 8 << 20;
/// The pause before another attempt at a snapshot that did not fit.
const NO_SPACE_DELAY: Duration = Duration::from_secs(5);

/// A voter that is behind the checkpoint cannot confirm it, so a verification is repeated.
const VERIFICATION_ATTEMPT_COUNT: usize = 20;
const VERIFICATION_DELAY: Duration = Duration::from_millis(250);

pub(in crate::shards) struct SnapshotRequest {
    pub(in crate::shards) shard: ShardId,
    pub(in crate::shards) preferred_peer: NodeId,
    pub(in crate::shards) index_min: RaftIndex,
}

/// Installs a peer's version and reports the result. No entry of the shard may be applied meanwhile.
pub(in crate::shards) fn fetch_snapshot(context: &StorageContext, request: &SnapshotRequest) {
    let Some(shard) = &context.shards.find_shard(request.shard) else { return };
    let (space, start) = (&context.disk_space, Instant::now());
    // A copy needs space beside the state that it replaces, so concurrent ones may all run out.
    let exclusive_lock = space.has_shortage().then(|| context.snapshot_lock.lock());
    space.snapshot_count.fetch_add(1, Relaxed);
    // A source may hold a second seal, so only the core decides whether to copy from that cell.
    let mut sources = context.peers.list_move_sources(shard.id);
    if !sources.contains(&request.preferred_peer) {
        sources.clear();
    }
    let result =
        try_peers_and_sources(context, shard, Some(request.preferred_peer), sources, |client| {
            space.check_transfer_space()?;
            let current = shard.get_version();
            let pinned = client.pin_version(request.index_min.max(current.position.index))?;
            Snapshot { context, shard, client, pinned }.build_machine(&current, false)
        });
    let result = match result {
        // The same read error may have stopped every replica at the same entry.
        Err(TransferError::NoSource) => {
            shard.retry_failed_entries(request.index_min).transpose().ok_or(TransferError::NoSource)
        }
        result => result.map(Ok),
    };
    let result = result.map(|machine| shard.install_machine(machine?));
    space.snapshot_count.fetch_sub(1, Relaxed);
    if matches!(result, Err(TransferError::NoSpace(_)))
        && let Err(error) = discard_partial_copy(shard)
    {
        return context.report_failure(error.into());
    }
    if exclusive_lock.is_some() || space.has_shortage() {
        space.extend_shortage();
        release_unused_pages(context);
    }
    drop(exclusive_lock);
    let result = match result {
        Ok(result) => result,
        Err(error) => {
            if matches!(error, TransferError::NoSpace(_)) {
                tracing::warn!(shard = shard.id.0, %error, "a snapshot waits for disk space");
                let _ = context.sleep(NO_SPACE_DELAY);
            }
            return context.send_event(ShardEvent::SnapshotFailed(shard.id));
        }
    };
    match result {
        Ok(version) => {
            let (record_count, elapsed_ms) =
                (version.state.record_count(), start.elapsed().as_millis() as u64);
            tracing::info!(
                shard = shard.id.0,
                size = version.head.size,
                record_count,
                elapsed_ms,
                "installed a snapshot"
            );
            context.counters.installed_snapshot_count.fetch_add(1, Relaxed);
            context.send_event(ShardEvent::SnapshotInstalled(version));
        }
        Err(error) => context.report_failure(error),
    }
}

/// Replays a voter's newer leaves on a checkpoint of unknown quality, and installs the result once
/// both roots equal that voter's. A state that differs is replaced by a copy.
pub(in crate::shards) fn verify_checkpoint(
    context: &StorageContext,
    shard: &Arc<Shard>,
) -> Result<Arc<ShardVersion>, ShardError> {
    for _ in 0..VERIFICATION_ATTEMPT_COUNT {
        let current = shard.get_version();
        if current.position.index == RaftIndex(0) && shard.log.size() == 0 {
            return Ok(current);
        }
        let result = try_each_peer(context, shard, None, |client| {
            let pinned = client.pin_version(RaftIndex(0))?;
            let prefers_replay = current.head.size > pinned.head.size / 2;
            Snapshot { context, shard, client, pinned }.build_machine(&current, prefers_replay)
        });
        if let Ok(machine) = result {
            return shard.install_machine(machine);
        }
        let _ = context.sleep(VERIFICATION_DELAY);
    }
    Err(ShardError::UnverifiedCheckpoint(shard.id))
}

fn discard_partial_copy(shard: &Shard) -> Result<(), StorageError> {
    // The store retains the tree that it wrote last.
    shard.store.lock().state.write_dirty_pages(&StateTree::new())?;
    shard.log.remove_unreached_segments()
}

/// Returns the pages of replaced states and of abandoned copies to the file system.
fn release_unused_pages(context: &StorageContext) {
    free_retired_versions(context.shards.iter());
    for shard in context.shards.iter() {
        let state = &mut shard.store.lock().state;
        // The first call keeps as many free pages as were recently written.
        state.release_free_space();
        state.release_free_space();
    }
}

struct Snapshot<'a, 'b> {
    context: &'a StorageContext,
    shard: &'a Shard,
    client: &'a mut PeerClient<'b>,
    pinned: PinnedHead,
}

impl Snapshot<'_, '_> {
    fn build_machine(
        &mut self,
        current: &ShardVersion,
        prefers_replay: bool,
    ) -> Result<StateMachine, TransferError> {
        let PinnedHead { position, head, record_count, .. } = self.pinned;
        let copy_cost = record_count.saturating_add(head.size.min(self.shard.get_window()));
        if (prefers_replay || head.size - current.head.size <= copy_cost / REPLAY_COST_FACTOR)
            && let Some(machine) = self.shard.take_machine()
        {
            match self.replay_leaves(machine, current.head.size) {
                // The local state is at fault, so it is replaced.
                Err(TransferError::Rebuild { reason }) => {
                    tracing::warn!(shard = head.shard.0, reason, "cannot replay leaves")
                }
                result => return result.inspect_err(|_| self.shard.reload_machine()),
            }
        }
        let state = self.copy_state()?;
        self.copy_log_suffix()?;
        // The log may now have a gap after the current state, which therefore cannot continue.
        drop(self.shard.take_machine());
        let version = ShardVersion::load(position, head, state).map_err(make_rebuild_error)?;
        self.shard.restore_machine(version.into()).map_err(make_rebuild_error)
    }

    fn replay_leaves(
        &mut self,
        mut machine: StateMachine,
        mut size: u64,
    ) -> Result<StateMachine, TransferError> {
        let head = self.pinned.head;
        while size < head.size {
            let mut leaves = Vec::new();
            for (leaf, hash) in
                self.client.fetch_leaves(size..head.size, head.size, &head.log_root)?
            {
                self.shard
                    .append_leaf(size, leaf.clone(), hash)
                    .map_err(|error| self.report_failure(error))?;
                leaves.push(leaf);
                size += 1;
            }
            machine.replay_leaves(&leaves).map_err(make_rebuild_error)?;
            self.limit_dirty_pages(&machine.version().state)?;
        }
        if machine.version().head != head {
            return Err(make_rebuild_error("the replayed head differs from the peer's"));
        }
        machine.set_position(self.pinned.position);
        Ok(machine)
    }

    fn copy_state(&mut self) -> Result<StateTree, TransferError> {
        let (index, state_root) = (self.pinned.position.index, self.pinned.head.state_root);
        let (mut tree, mut next_key) = (StateTree::new(), Some(KEY_MIN));
        while let Some(first) = next_key {
            self.context.disk_space.check_transfer_space()?;
            let query = Query { first, last: KEY_MAX, limit: CHUNK_RECORD_COUNT_MAX };
            let mut editor = tree.edit();
            let result = self.client.fetch_records(Some((index, state_root)), query, |records| {
                records.iter().try_for_each(|record| editor.insert(record.key, record.value))?;
                let last_of_full_chunk = records.get(CHUNK_RECORD_COUNT_MAX as usize - 1);
                Ok::<_, PageError>(last_of_full_chunk.and_then(|record| increment_key(&record.key)))
            });
            next_key = result?.map_err(make_rebuild_error)?;
            tree = editor.finish();
            self.limit_dirty_pages(&tree)?;
        }
        if tree.root() != state_root {
            return Err(make_rebuild_error("the copied records do not have the peer's state_root"));
        }
        Ok(tree)
    }

    /// Copies the segments that the duplicate window touches, and the roots of all earlier ones.
    fn copy_log_suffix(&mut self) -> Result<(), TransferError> {
        let (log, Head { size, log_root, .. }) = (&self.shard.log, self.pinned.head);
        let first_segment = size.saturating_sub(self.shard.get_window()) / SEGMENT_LEAF_COUNT;
        for segment in first_segment..size.div_ceil(SEGMENT_LEAF_COUNT) {
            let is_in_log = size.min((segment + 1) * SEGMENT_LEAF_COUNT) <= log.size();
            // A start must not depend on the archive for its window.
            if !is_in_log
                || !log.has_local_leaves(segment)
                || log.scrub_segment(segment, 0).is_err()
            {
                self.client.fetch_segment(segment, size, &log_root)?;
            }
        }
        let sealed_count = log.size() / SEGMENT_LEAF_COUNT;
        let segments = self.client.fetch_segment_roots(sealed_count..size / SEGMENT_LEAF_COUNT)?;
        self.shard.inventory.lock().begin_advance();
        let result = log.advance_to(sealed_count, &segments, size, &log_root);
        self.shard.inventory.lock().end_advance();
        Ok(result?)
    }

    fn limit_dirty_pages(&self, tree: &StateTree) -> Result<(), Cancelled> {
        if tree.dirty_bytes().get() < DIRTY_BYTES_MAX {
            return Ok(());
        }
        self.shard
            .store
            .lock()
            .state
            .write_dirty_pages(tree)
            .map_err(|error| self.report_failure(error))
    }

    fn report_failure(&self, error: impl Into<ShardError>) -> Cancelled {
        self.context.report_failure(error.into());
        Cancelled
    }
}

fn make_rebuild_error(reason: impl ToString) -> TransferError {
    TransferError::Rebuild { reason: reason.to_string() }
}
