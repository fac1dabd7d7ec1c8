//! Turns what raft-rs has produced into a WAL update, peer messages and entries to apply.

use freshledger_protocol::Cell;
use raft::eraftpb::MessageType;

use super::{Replica, get_hard_state, to_node_id};
use crate::consensus::context::Context;
use crate::consensus::frame::PeerMessage;
use crate::consensus::log::LogEntry;
use crate::consensus::raft_message::{RaftBody, RaftMessage};
use crate::consensus::wal_record::ShardUpdate;
use crate::{Output, RaftIndex, RaftPosition};

/// Entries that the state machine may have been handed and not yet applied.
const DISPATCHED_ENTRIES_MAX: u64 = 1024;

impl Replica {
    /// Emits the replica's effects. Returns its part of the next WAL record, if it has changed or
    /// that record `is_base`.
    pub(crate) fn flush(
        &mut self,
        context: &mut Context,
        is_base: bool,
        outputs: &mut Vec<Output>,
    ) -> Option<ShardUpdate> {
        self.update_voters(&context.cell);
        self.advance_epoch(context);
        self.flush_commands(context);
        let is_forced = std::mem::take(&mut self.is_commit_dirty) || is_base;
        // No checkpoint ever covers the entries after a seal, so they would pin their WAL records.
        let repeats_unapplied = is_base && self.is_sealed(&context.cell);
        let update = self.take_update(context.wal.next_sequence(), is_forced, repeats_unapplied);
        self.advance_evidence_reads(context);
        self.advance_recovery(context);
        self.announce_commit(context);
        self.send_messages(context);
        outputs.extend(self.start_fetch(context));
        outputs.extend(self.dispatch_committed(&context.cell));
        update
    }

    /// Moves raft-rs's unstable entries to the log, as part of WAL record `sequence`.
    fn take_update(
        &mut self,
        sequence: u64,
        is_forced: bool,
        repeats_unapplied: bool,
    ) -> Option<ShardUpdate> {
        let (shard, hard_state) = (self.shard(), get_hard_state(&self.raft));
        let log = &mut self.raft.r.raft_log;
        if hard_state != self.written_hard_state {
            (self.written_hard_state, self.hard_state_sequence) = (hard_state, sequence);
        } else if log.unstable.entries.is_empty() && !is_forced {
            return None;
        }
        let index =
            (log.unstable.offset - 1).min(if repeats_unapplied { log.applied } else { u64::MAX });
        let term = log.store.find_term(index).expect("unstable entries follow a stored entry");
        let previous = RaftPosition { term, index: RaftIndex(index) };
        let repeated = (index + 1..log.unstable.offset).map(|it| log.store.get_entry(it).clone());
        let entries =
            Vec::from_iter(repeated.chain(log.unstable.entries.drain(..).map(LogEntry::from_raft)));
        log.unstable.offset = index + 1 + entries.len() as u64;
        log.unstable.entries_size = 0;
        log.store.truncate_after(previous);
        entries.iter().for_each(|entry| log.store.push(entry.clone()));
        let update = ShardUpdate { shard, hard_state, commit: log.committed, previous, entries };
        self.locations.record_update(sequence, &update);
        self.update_sequence = sequence;
        Some(update)
    }

    /// Tells followers of a new commit index at once, since coordinators and signers wait for it.
    fn announce_commit(&mut self, context: &mut Context) {
        if !self.is_leader() || self.commit_index() <= self.announced_index {
            return;
        }
        let (index, term) = self.raft.raft_log.commit_info();
        self.announced_index = index;
        for (&id, progress) in self.raft.prs().iter() {
            if id != self.raft.id && progress.next_idx > index {
                let commit = PeerMessage::Commit(
                    self.shard(),
                    RaftPosition { term, index: RaftIndex(index) },
                );
                context.outbox.send(to_node_id(id), commit);
            }
        }
    }

    fn send_messages(&mut self, context: &mut Context) {
        let mut messages = std::mem::take(&mut self.raft.msgs);
        for message in messages.drain(..) {
            // A snapshot message has no data, so it is repeated like a probe instead of tracked.
            if message.msg_type == MessageType::MsgSnapshot
                && let Some(progress) = self.raft.mut_prs().get_mut(message.to)
            {
                progress.snapshot_failure();
                progress.become_probe();
                progress.pause();
            }
            let to = to_node_id(message.to);
            let message = RaftMessage::from_raft(message, self.replicated_index);
            // Only an acknowledgement asserts that entries are durable. So appends overlap the
            // leader's own sync, and a slow disk delays no heartbeat response.
            let sequence = match message.body {
                RaftBody::AppendAccepted { .. } => self.update_sequence,
                _ => self.hard_state_sequence,
            };
            context.outbox.send_after_sync(sequence, to, PeerMessage::Raft(self.shard(), message));
        }
        self.raft.msgs = messages;
    }

    fn dispatch_committed(&mut self, cell: &Cell) -> Option<Output> {
        let log = &self.raft.raft_log;
        let (_, commit_index) = self.get_committed_log(cell);
        let last_index = commit_index.min(log.applied + DISPATCHED_ENTRIES_MAX);
        if last_index <= self.dispatched_index || self.fetch.blocks_apply() {
            return None;
        }
        let entries =
            (self.dispatched_index + 1..=last_index).map(|index| log.store.get_committed(index));
        let entries: Vec<_> = entries.collect();
        if !self.is_leader() {
            // A follower that becomes the leader then knows the shard's usual rate.
            self.limiter.count_bytes(entries.iter().map(|entry| entry.data.len() as u64).sum());
        }
        self.dispatched_index = last_index;
        Some(Output::Apply { shard: self.shard(), entries })
    }
}
