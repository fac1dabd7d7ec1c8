//! Confirms a leader's timestamps by clock readings that follow the arrival of its commands.
//!
//! A node cannot tell the age of a [sample](super::clock): if it was paused and its clocks stopped,
//! every sample looks recent. It can tell the order of its own events, so its requests for the members'
//! clocks have ascending ids. A timestamp is *confirmed for a command* if three clocks, each read after
//! that command had arrived, were at most 125 ms above it. During a move, so must be three clocks of
//! each source. The election counts as the arrival of all earlier leaders' commands.
//!
//! 1. A widening write whose expiry or send time counts is appended only once its timestamp is
//!    confirmed for every earlier write of its object. Later commands wait behind it, so it cannot starve.
//! 2. No other command waits. Unless the timestamps of a write's entry and of all later ones are confirmed
//!    for it by the next answers, the leader ignores send times for its object for 650 ms. A stopped
//!    clock only prolongs that.
//! 3. Except that a write with a required role waits until its timestamp is confirmed for itself, and so for
//!    every earlier command of the shard. It follows none that arrived after its check had expired.
//!
//! # Why this is safe
//!
//! Let a narrowing precede a widening write of its object. It began before it arrived, so by rule 1 the
//! median clock at its start is at most 125 ms above the write's timestamp. If it began after the
//! write's deadline, that timestamp is therefore past the expiry. Rule 2 has been decided for the
//! narrowing by then, so it does not seem to precede a send time that it followed.
//!
//! No step measures a duration on the leader, so it may pause at any point:
//!
//! - Before the peers answer, their clocks include the pause.
//! - After that, even between the confirmation and the append, the timestamp is too low by the pause.
//!   But the write follows only narrowings that had arrived before the answers, like one that was
//!   appended in time and committed late. A low timestamp only shortens the expiries that derive from it.
//! - A command that arrives during the pause needs a new request.

use std::collections::BTreeMap;

use freshledger_protocol::{Command, CredentialId, ObjectKey, Write, decode};

use super::clock::ClockRequestId;
use super::context::Context;
use crate::BrokenVariant;

/// What one leadership has yet to confirm.
#[derive(Debug, Default)]
pub(super) struct Confirmations {
    /// The first request after the election, and after each command that is not in `objects`.
    base_id: ClockRequestId,
    /// For rule 1, the first request after the last write of each object, until it is answered.
    objects: BTreeMap<ObjectKey, ClockRequestId>,
    /// For rule 2, the lowest timestamp since the first write that needs each of those requests.
    timestamps: BTreeMap<ClockRequestId, u64>,
    /// The tick at which rule 2 last failed for each object.
    failure_ticks: BTreeMap<ObjectKey, u64>,
}

impl Confirmations {
    pub(super) fn new(context: &Context) -> Self {
        Self { base_id: context.clock_requests.get_next_id(), ..Self::default() }
    }

    /// Notes that `command`, which arrived before request `id`, has left the queue.
    pub(super) fn record_command(&mut self, context: &Context, command: &[u8], id: ClockRequestId) {
        if !context.clock_requests.is_confirmed(id)
            && let Some(timestamp_ms) = context.find_checked_timestamp()
        {
            if let Ok(Command::Write(_, write)) = decode(command) {
                self.objects.insert(write.body.compute_object_key(), id);
                self.timestamps.entry(id).or_insert(timestamp_ms);
            }
        } else {
            self.base_id = self.base_id.max(id);
        }
    }

    /// Returns the request that `command` must wait for under rule 1 or 3, if there is one. It arrived
    /// before request `arrival_id`.
    pub(super) fn find_awaited_request(
        &self,
        context: &Context,
        command: &[u8],
        arrival_id: ClockRequestId,
    ) -> Option<ClockRequestId> {
        let (requests, timestamp_ms) = (&context.clock_requests, context.find_checked_timestamp()?);
        if has_role_condition(command) && !BrokenVariant::UnconfirmedRoleTime.is_enabled() {
            return Some(self.base_id.max(arrival_id)).filter(|id| !requests.is_confirmed(*id));
        }
        if self.objects.is_empty() && requests.is_confirmed(self.base_id) {
            return None;
        }
        let Ok(Command::Write(_, write)) = decode(command) else { return None };
        let is_timed = write.request_id.is_unexpired_at(timestamp_ms)
            || write.request_id.get_send_time_at(timestamp_ms).is_some();
        if !is_timed || write.body.is_only_narrowing() {
            return None;
        }
        let object_id = self.objects.get(&write.body.compute_object_key());
        let id = object_id.map_or(self.base_id, |id| self.base_id.max(*id));
        (!requests.is_confirmed(id)).then_some(id)
    }

    /// Notes an entry with `timestamp_ms`. Returns whether that is confirmed for all commands whose
    /// requests are no longer awaited.
    pub(super) fn record_entry(&mut self, context: &Context, timestamp_ms: u64) -> bool {
        self.timestamps
            .values_mut()
            .for_each(|lowest_ms| *lowest_ms = timestamp_ms.min(*lowest_ms));
        context.clock_requests.is_confirmed(self.base_id)
    }

    pub(super) fn has_unanswered_write(&self) -> bool {
        !self.timestamps.is_empty()
    }

    /// Returns whether rule 2 forbids the send time of one of `commands`.
    pub(super) fn forbids_send_times(
        &self,
        context: &Context,
        commands: &[Vec<u8>],
        timestamp_ms: u64,
    ) -> bool {
        !self.failure_ticks.is_empty()
            && commands.iter().any(|command| {
                matches!(decode(command), Ok(Command::Write(_, write))
                if write.request_id.get_send_time_at(timestamp_ms).is_some()
                    && self.failure_ticks.get(&write.body.compute_object_key())
                        .is_some_and(|tick| context.may_follow_valid_send(*tick)))
            })
    }

    /// Decides rule 2 for the writes whose requests are answered, and forgets them.
    pub(super) fn check_answered_writes(&mut self, context: &Context) {
        let answered =
            self.timestamps.extract_if(.., |id, _| context.clock_requests.is_confirmed(*id));
        let (mut is_confirmed, mut answered_id) = (true, None);
        for (id, lowest_ms) in answered {
            is_confirmed &= id <= context.find_confirmed_request(lowest_ms);
            answered_id = Some(id);
        }
        let Some(answered_id) = answered_id else { return };
        self.failure_ticks.retain(|_, tick| context.may_follow_valid_send(*tick));
        if !is_confirmed {
            // An object with a newer id may have had an answered write too.
            self.failure_ticks.extend(self.objects.keys().map(|object| (*object, context.tick)));
        }
        self.base_id = self.base_id.max(answered_id);
        self.objects.retain(|_, id| *id > answered_id);
    }
}

/// Avoids decoding every command. That of a write starts with the tag 0 and a credential.
fn has_role_condition(command: &[u8]) -> bool {
    let write = command.strip_prefix(&[0]).and_then(|rest| rest.get(size_of::<CredentialId>()..));
    write.is_some_and(Write::has_role_condition)
}
