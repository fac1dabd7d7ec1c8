//! Batches commands into entries on the leader, and forwards them from followers.

use freshledger_protocol::{Command, Epoch, FormatVersion, encode};

use super::Replica;
use crate::EntryData;
use crate::consensus::context::Context;
use crate::consensus::frame::PeerMessage;
use crate::consensus::log::LogEntry;

/// A batch is closed once its commands take this many bytes.
const BATCH_BYTES_TARGET: u64 = 256 << 10;
/// Uncommitted entries of one shard. At the limit commands wait and share the next entry, so the
/// cost for each command falls as the load rises.
const UNCOMMITTED_ENTRIES_MAX: u64 = 8;

impl Replica {
    pub(crate) fn queue_command(&mut self, context: &mut Context, command: Vec<u8>) {
        // A shard with a queue may use only half the limit, so that it cannot starve the others.
        let divisor = if self.commands.len() < 64 { 1 } else { 2 };
        if context.queued_bytes > context.tuning.unsynced_bytes_max / divisor {
            context.counters.dropped_command_count += 1;
            return;
        }
        context.queued_bytes += command.len() as u64;
        context.pacer.count_command();
        self.commands.push_back((context.tick, command));
    }

    /// Drops the commands that were queued before `tick`.
    pub(super) fn drop_commands_before(&mut self, context: &mut Context, tick: u64) {
        while let Some((_, command)) = self.commands.pop_front_if(|(queued, _)| *queued < tick) {
            context.queued_bytes -= command.len() as u64;
            context.counters.dropped_command_count += 1;
        }
    }

    pub(super) fn flush_commands(&mut self, context: &mut Context) {
        while !self.commands.is_empty() {
            if self.is_leader() && !self.admit_append(context) {
                return;
            }
            let commands = self.take_batch(context);
            match self.leader() {
                Some(_) if self.is_leader() => self.append_commands(context, commands, None),
                Some(leader) => {
                    context.outbox.send(leader, PeerMessage::Forward(self.shard(), commands));
                }
                None => context.counters.dropped_command_count += commands.len() as u64,
            }
        }
    }

    fn admit_append(&self, context: &mut Context) -> bool {
        self.raft.lead_transferee.is_none()
            && self.raft.raft_log.last_index() - self.commit_index() < UNCOMMITTED_ENTRIES_MAX
            && !self.is_backlogged(context)
            && self.limiter.get_credit_bytes() > 0
            && context.pacer.admit_append(self.shard(), context.now.monotonic)
    }

    fn take_batch(&mut self, context: &mut Context) -> Vec<Vec<u8>> {
        let credit_bytes =
            if self.is_leader() { self.limiter.get_credit_bytes() } else { u64::MAX };
        let (mut batch, mut byte_count) = (Vec::new(), 0);
        while byte_count < BATCH_BYTES_TARGET.min(credit_bytes)
            && let Some((_, command)) = self.commands.pop_front()
        {
            byte_count += command.len() as u64;
            batch.push(command);
        }
        context.queued_bytes -= byte_count;
        batch
    }

    pub(super) fn append_commands(
        &mut self,
        context: &mut Context,
        mut commands: Vec<Vec<u8>>,
        epoch: Option<Epoch>,
    ) {
        self.limiter.record_append(commands.iter().map(|command| command.len() as u64).sum());
        if context.format_version > FormatVersion::V1 {
            commands.insert(0, encode(&Command::Upgrade(context.format_version)));
        }
        let data = encode(&EntryData { timestamp_ms: context.now.unix_ms, commands }).into();
        let entry = LogEntry { term: self.raft.term, epoch, data };
        let index = self.raft.raft_log.last_index() + 1;
        let is_appended = self.raft.append_entry(&mut [entry.into_raft(index)]);
        assert!(is_appended, "max_uncommitted_size is unlimited");
        self.raft.bcast_append();
        self.timers.backlog_ticks = 0;
        context.counters.proposed_entry_count += 1;
    }
}
