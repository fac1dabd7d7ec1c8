//! Lets a rejected grant's reissue precede the next revocations of its object, if no expiry can help it.
//!
//! That holds during a quorum delay, and for a call with a deadline of at most 250 ms. Such a grant
//! succeeds only if nothing narrows its object between two attempts.
//!
//! A deferred command is like one that the network delays, so no safety rule depends on this.
//! `journal/deferred-revocations.md` has the cost.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use freshledger_protocol::{
    Assignment, Command, DocumentChange, ObjectKey, ObjectStatus, RequestId, Write, WriteBody,
    decode, encode,
};

/// How long after a rejected attempt its reissue is expected. A deferral lasts at most one tick longer.
const REISSUE_TIMEOUT: Duration = Duration::from_millis(100);
/// The same during a quorum delay. With 300 ms, an attempt through the delayed member takes 1.5 s.
const DELAYED_REISSUE_TIMEOUT: Duration = Duration::from_millis(1_750);
/// A write is forgotten this long after its append, and an object after its last narrowing.
const RETENTION_DURATION: Duration = Duration::from_secs(4);
const SWEEP_INTERVAL: Duration = Duration::from_millis(500);
/// The limits for one shard. Beyond them, commands are appended in their order.
const OBJECT_COUNT_MAX: usize = 4_096;
const DEFERRED_BYTES_MAX: usize = 256 << 10;
/// The appended writes that are remembered for one object, and the limit on its deferred ones.
const WRITE_COUNT_MAX: usize = 256;

/// The entry that the leader is about to append.
#[derive(Clone, Copy)]
pub(super) struct NextEntry {
    pub(super) index: u64,
    pub(super) now: Duration,
    pub(super) timestamp_ms: u64,
    pub(super) has_quorum_delay: bool,
}

impl NextEntry {
    fn get_reissue_timeout(self) -> Duration {
        if self.has_quorum_delay { DELAYED_REISSUE_TIMEOUT } else { REISSUE_TIMEOUT }
    }
}

struct AppendedWrite {
    request_id: RequestId,
    /// Equal for all attempts of one write.
    body_hash: u64,
    appended_at: Duration,
    /// Whether its base was stale, and it has no reissue yet.
    needs_reissue: bool,
    /// Whether it is a reissue that has neither an expiry nor a send time.
    is_untimed_reissue: bool,
}

#[derive(Default)]
struct NarrowedObject {
    narrowed_at: Duration,
    /// The index of the entry with the last narrowing.
    entry_index: u64,
    /// A size of the shard that includes that entry, once it is applied.
    applied_size: Option<u64>,
    appended: VecDeque<AppendedWrite>,
    /// None of them expires before this time. Reading them on each tick would miss the CPU cache.
    next_expiry: Duration,
    /// Each with its command.
    deferred: Vec<(Write, Vec<u8>)>,
    /// When the first of them was deferred.
    deferred_at: Duration,
}

impl NarrowedObject {
    fn is_stale_attempt(&self, write: &Write) -> bool {
        !write.body.is_only_narrowing()
            && self.applied_size.is_none_or(|size| write.base_size < size)
    }

    fn is_awaiting_reissue(&self, entry: NextEntry) -> bool {
        let mut writes =
            self.appended.iter().filter(|it| entry.has_quorum_delay || it.is_untimed_reissue);
        writes
            .any(|it| it.needs_reissue && entry.now < it.appended_at + entry.get_reissue_timeout())
    }

    fn must_defer(&self, write: &Write, entry: NextEntry) -> bool {
        match is_removal(&write.body) {
            true => self.is_awaiting_reissue(entry),
            // Its reissue then gets a base after the deferred removals, and does not prolong their wait.
            false => {
                entry.has_quorum_delay
                    && !self.deferred.is_empty()
                    && self.is_stale_attempt(write)
                    && !has_trash_or_deletion(&write.body)
            }
        }
    }

    fn remove_expired_writes(&mut self, now: Duration) {
        let appended = &mut self.appended;
        while appended.pop_front_if(|it| now >= it.appended_at + RETENTION_DURATION).is_some() {}
        if appended.capacity() > 4 * appended.len() {
            appended.shrink_to_fit();
        }
        self.next_expiry = appended.front().map_or(now, |it| it.appended_at) + RETENTION_DURATION;
    }

    fn record_append(&mut self, write: &Write, entry: NextEntry) {
        let body_hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(encode(&write.body));
        let mut earlier = self.appended.iter_mut().filter(|it| it.body_hash == body_hash);
        let request_id = write.request_id;
        let is_untimed_reissue = earlier.any(|attempt| std::mem::take(&mut attempt.needs_reissue))
            && !request_id.is_unexpired_at(entry.timestamp_ms)
            && request_id.get_send_time_at(entry.timestamp_ms).is_none();
        if self.appended.len() == WRITE_COUNT_MAX {
            self.appended.pop_front();
        }
        let needs_reissue = self.is_stale_attempt(write);
        self.appended.push_back(AppendedWrite {
            request_id,
            body_hash,
            appended_at: entry.now,
            needs_reissue,
            is_untimed_reissue,
        });
        if is_removal(&write.body) {
            (self.narrowed_at, self.entry_index, self.applied_size) =
                (entry.now, entry.index, None);
        }
    }
}

/// A leader's recently narrowed objects.
#[derive(Default)]
pub(super) struct Contention {
    objects: BTreeMap<ObjectKey, NarrowedObject>,
    /// The objects whose `applied_size` may be unknown.
    unapplied_objects: Vec<ObjectKey>,
    /// When old writes are next forgotten. That visits every object.
    next_sweep_at: Duration,
    deferred_bytes: usize,
    /// Whether a tick has passed since the deferred commands were last examined.
    may_have_due_commands: bool,
}

/// Returns whether `body` only removes principals.
fn is_removal(body: &WriteBody) -> bool {
    match body {
        WriteBody::Document { changes, .. } => {
            changes.iter().all(|change| matches!(change, DocumentChange::Revoke(_)))
        }
        WriteBody::Group { .. } => body.is_only_narrowing(),
        _ => false,
    }
}

fn has_trash_or_deletion(body: &WriteBody) -> bool {
    body.list_assignments()
        .any(|it| matches!(it, Assignment::Status(status) if status != ObjectStatus::Active))
}

impl Contention {
    pub(super) fn has_narrowed_object(&self) -> bool {
        !self.objects.is_empty()
    }

    pub(super) fn may_have_due_commands(&self) -> bool {
        self.may_have_due_commands
    }

    pub(super) fn has_deferred_commands(&self) -> bool {
        self.deferred_bytes > 0
    }

    /// Returns whether `command` may be part of `entry`. If not, it is deferred.
    pub(super) fn admit_command(&mut self, command: &[u8], entry: NextEntry) -> bool {
        let Ok(Command::Write(_, write)) = decode(command) else { return true };
        let (key, is_removal) = (write.body.compute_object_key(), is_removal(&write.body));
        if is_removal && self.objects.len() < OBJECT_COUNT_MAX {
            self.objects.entry(key).or_default();
        }
        let Some(object) = self.objects.get_mut(&key) else { return true };
        self.unapplied_objects.extend(is_removal.then_some(key));
        // A coordinator proposes a command again while it waits.
        if object.appended.iter().any(|it| it.request_id == write.request_id) {
            return true;
        }
        if object.deferred.iter().any(|(_, other)| other == command) {
            return false;
        }
        let has_capacity = object.deferred.len() < WRITE_COUNT_MAX
            && self.deferred_bytes + command.len() <= DEFERRED_BYTES_MAX;
        // The check of a role would expire meanwhile.
        if !has_capacity
            || write.get_role_condition().is_some()
            || !object.must_defer(&write, entry)
        {
            object.record_append(&write, entry);
            return true;
        }
        if object.deferred.is_empty() {
            object.deferred_at = entry.now;
        }
        self.deferred_bytes += command.len();
        object.deferred.push((write, command.to_vec()));
        false
    }

    /// Notes that the shard has `size` after the entry at `applied_index`, and forgets old writes.
    pub(super) fn record_progress(&mut self, applied_index: u64, size: u64, now: Duration) {
        self.may_have_due_commands = self.has_deferred_commands();
        self.unapplied_objects.retain(|key| {
            let Some(object) = self.objects.get_mut(key) else { return false };
            if object.entry_index <= applied_index {
                object.applied_size.get_or_insert(size);
            }
            object.applied_size.is_none()
        });
        if now < self.next_sweep_at {
            return;
        }
        self.next_sweep_at = now + SWEEP_INTERVAL;
        self.objects.retain(|_, object| {
            if now >= object.next_expiry {
                object.remove_expired_writes(now);
            }
            !object.deferred.is_empty() || now < object.narrowed_at + RETENTION_DURATION
        });
    }

    /// Removes the deferred commands that are due, for `entry`.
    pub(super) fn take_due_commands(&mut self, entry: NextEntry) -> Vec<Vec<u8>> {
        let mut commands = Vec::new();
        self.may_have_due_commands = false;
        if !self.has_deferred_commands() {
            return commands;
        }
        for (key, object) in self.objects.iter_mut().filter(|(_, it)| !it.deferred.is_empty()) {
            if entry.now >= object.deferred_at + entry.get_reissue_timeout()
                || !object.is_awaiting_reissue(entry)
            {
                self.unapplied_objects.push(*key);
                let mut deferred = std::mem::take(&mut object.deferred);
                deferred.sort_by_key(|(write, _)| !is_removal(&write.body));
                for (write, command) in deferred {
                    object.record_append(&write, entry);
                    commands.push(command);
                }
            }
        }
        self.deferred_bytes -= commands.iter().map(Vec::len).sum::<usize>();
        commands
    }
}

#[cfg(test)]
pub(crate) mod tests;
