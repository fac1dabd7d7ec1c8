//! Batches commands into entries on the leader, and forwards them from followers.

use freshledger_protocol::{Command, Epoch, decode, encode};

use super::Replica;
use super::contention::{Contention, NextEntry};
use crate::consensus::clock::ClockRequestId;
use crate::consensus::context::Context;
use crate::consensus::frame::PeerMessage;
use crate::consensus::log::LogEntry;
use crate::{BrokenVariant, EntryData};

/// A batch is closed once its commands take this many bytes.
const BATCH_BYTES_TARGET: u64 = 256 << 10;
/// Uncommitted entries of one shard. At the limit commands wait and share the next entry, so the
/// cost for each command falls as the load rises.
const UNCOMMITTED_ENTRIES_MAX: u64 = 8;
/// A longer batch is decoded only after a recent narrowing, so an import alone costs the core nothing.
const TRACKED_BATCH_LENGTH_MAX: usize = 64;

pub(super) struct QueuedCommand {
    bytes: Vec<u8>,
    arrival_tick: u64,
    /// The first request for clocks after its arrival.
    clock_request_id: ClockRequestId,
}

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
        self.commands.push_back(QueuedCommand {
            bytes: command,
            arrival_tick: context.tick,
            clock_request_id: context.clock_requests.get_next_id(),
        });
    }

    /// Drops the commands that were queued before `tick`.
    pub(crate) fn drop_commands_before(&mut self, context: &mut Context, tick: u64) {
        while let Some(command) = self.commands.pop_front_if(|it| it.arrival_tick < tick) {
            context.queued_bytes -= command.bytes.len() as u64;
            context.counters.dropped_command_count += 1;
        }
    }

    pub(super) fn flush_commands(&mut self, context: &mut Context) {
        if self.is_departing(&context.cell) {
            return self.drop_commands_before(context, u64::MAX);
        }
        self.timers.confirmations.check_answered_writes(context);
        while self.has_ready_command(context)
            || (self.is_leader() && self.contention.may_have_due_commands())
        {
            if self.is_leader() && !self.admit_append(context) {
                break;
            }
            let commands = self.take_batch(context);
            match self.leader() {
                Some(_) if self.is_leader() => self.append_batch(context, commands),
                Some(leader) => {
                    context.outbox.send(leader, PeerMessage::Forward(self.shard(), commands));
                }
                None => context.counters.dropped_command_count += commands.len() as u64,
            }
        }
        self.request_confirmation(context);
    }

    fn request_confirmation(&self, context: &mut Context) {
        let awaited_id = self
            .commands
            .front()
            .and_then(|it| self.find_awaited_request(context, &it.bytes, it.clock_request_id));
        if let Some(id) = awaited_id {
            context.clock_requests.require_request(id);
        }
        if awaited_id.is_some() || self.timers.confirmations.has_unanswered_write() {
            context.clock_requests.add_waiting_shard(self.shard());
        }
    }

    fn find_awaited_request(
        &self,
        context: &Context,
        command: &[u8],
        arrival_id: ClockRequestId,
    ) -> Option<ClockRequestId> {
        self.is_leader()
            .then(|| self.timers.confirmations.find_awaited_request(context, command, arrival_id))?
    }

    fn has_ready_command(&self, context: &Context) -> bool {
        self.commands.front().is_some_and(|it| {
            self.find_awaited_request(context, &it.bytes, it.clock_request_id).is_none()
        })
    }

    fn append_batch(&mut self, context: &mut Context, mut commands: Vec<Vec<u8>>) {
        let entry = NextEntry {
            index: self.raft.raft_log.last_index() + 1,
            now: context.now.monotonic,
            timestamp_ms: context.now.unix_ms,
            has_quorum_delay: !context.slow_members.quorum_delay.is_zero(),
        };
        // On a saturated node, a reissue takes longer than a revocation would wait for it.
        let is_tracked = match context.pacer.is_saturated() && !entry.has_quorum_delay {
            true => self.contention.has_deferred_commands(),
            false => {
                self.contention.has_narrowed_object() || commands.len() <= TRACKED_BATCH_LENGTH_MAX
            }
        };
        if is_tracked {
            commands.retain(|command| self.contention.admit_command(command, entry));
        }
        for command in self.contention.take_due_commands(entry) {
            match self.find_awaited_request(context, &command, context.clock_requests.get_next_id())
            {
                Some(_) => self.queue_command(context, command),
                None => commands.push(command),
            }
        }
        if !commands.is_empty() {
            self.append_commands(context, commands, None);
        }
    }

    pub(super) fn tick_contention(&mut self, context: &Context) {
        let (log, now) = (&self.raft.raft_log, context.now.monotonic);
        if !self.is_leader() {
            // Their coordinators propose them to the next leader.
            self.contention = Contention::default();
        }
        self.contention.record_progress(log.applied, self.head.size, now);
    }

    fn admit_append(&self, context: &mut Context) -> bool {
        self.raft.lead_transferee.is_none()
            && context.clock.get_timestamp().is_some()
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
            && self.has_ready_command(context)
            && let Some(QueuedCommand { bytes, clock_request_id, .. }) = self.commands.pop_front()
        {
            if self.is_leader() {
                self.timers.confirmations.record_command(context, &bytes, clock_request_id);
            }
            byte_count += bytes.len() as u64;
            batch.push(bytes);
        }
        context.queued_bytes -= byte_count;
        batch
    }

    /// Returns whether an entry may have been stamped too early since a write was sent whose send
    /// time still counts. A narrowing in that entry would seem to precede the write.
    fn has_recent_unchecked_entry(&self, context: &Context) -> bool {
        context.may_follow_valid_send(self.timers.unchecked_clock_tick)
            && !BrokenVariant::UncheckedSendTimes.is_enabled()
    }

    pub(super) fn append_commands(
        &mut self,
        context: &mut Context,
        mut commands: Vec<Vec<u8>>,
        epoch: Option<Epoch>,
    ) {
        let timestamp_ms = context.clock.get_timestamp().unwrap_or(context.now.unix_ms);
        let accepts_expiries = context.get_clock_status().accepts_expiries;
        let is_confirmed = self.timers.confirmations.record_entry(context, timestamp_ms);
        if !accepts_expiries || !is_confirmed {
            self.timers.unchecked_clock_tick = context.tick;
        }
        if !accepts_expiries {
            // Its coordinator proposes such a write again: to the next leader, or once it has expired.
            let dropped =
                commands.extract_if(.., |command| relies_on_expiry(command, timestamp_ms));
            context.counters.dropped_command_count += dropped.count() as u64;
            if commands.is_empty() && epoch.is_none() {
                return;
            }
        }
        context.pacer.record_append(commands.len());
        self.limiter.record_append(commands.iter().map(|command| command.len() as u64).sum());
        if self.has_recent_unchecked_entry(context)
            || self.timers.confirmations.forbids_send_times(context, &commands, timestamp_ms)
        {
            commands.insert(0, encode(&Command::IgnoreSendTimes));
        }
        commands.insert(0, encode(&Command::Upgrade(context.format_version)));
        let data = encode(&EntryData { timestamp_ms, commands }).into();
        let entry = LogEntry { term: self.raft.term, epoch, data };
        let index = self.raft.raft_log.last_index() + 1;
        let is_appended = self.raft.append_entry(&mut [entry.into_raft(index)]);
        assert!(is_appended, "max_uncommitted_size is unlimited");
        self.raft.bcast_append();
        self.timers.backlog_ticks = 0;
        context.counters.proposed_entry_count += 1;
    }
}

/// Returns whether `timestamp_ms` would let `command` widen an object after a narrowing of it, or rely on
/// the check of a role.
fn relies_on_expiry(command: &[u8], timestamp_ms: u64) -> bool {
    matches!(decode(command), Ok(Command::Write(_, write))
        if (write.request_id.is_unexpired_at(timestamp_ms) && !write.body.is_only_narrowing())
            || write.get_role_condition().is_some_and(|it| it.is_valid_at(timestamp_ms)))
}
