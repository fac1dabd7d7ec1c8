//! Sends committed entries to subscribed learners. A voter and a relaying learner both have a feed.
//!
//! It queues nothing: a subscriber is a cursor into the log that the node holds anyway. One that
//! stops applying gets no further entries, and one that falls behind the log fetches a snapshot.

use std::collections::BTreeMap;

use freshledger_protocol::{NodeId, ShardId, ShardMask};

use super::message::{Cursor, LearnerMessage, LearnerOutbox, Subscription};
use crate::consensus::log::MemoryLog;
use crate::consensus::tuning::ELECTION_TICKS;

/// Bytes that one subscriber may have been sent and not applied, over all shards.
const WINDOW_BYTES: u64 = 8 << 20;
/// Bytes for one subscriber in one flush, so that a catch-up delays no heartbeat.
const FLUSH_BYTES_MAX: u64 = 256 << 10;
/// A subscriber is sent entries for this many ticks after its last subscription.
const STREAM_TIMEOUT_TICKS: u64 = ELECTION_TICKS;
/// Entries are retained for it for this many: a minute by default, which covers a restart.
const RETENTION_TICKS: u64 = 200 * ELECTION_TICKS;

#[derive(Default)]
pub(in crate::consensus) struct Feed {
    subscribers: BTreeMap<NodeId, Subscriber>,
    pub(super) sent_bytes: u64,
}

#[derive(Default)]
struct Subscriber {
    stream_id: Option<u64>,
    /// Each shard's reported cursor, and the last index that was sent in this stream.
    cursors: BTreeMap<ShardId, (Cursor, u64)>,
    /// Whether the next flush reports unacknowledged and compacted entries.
    is_probe_due: bool,
    is_new: bool,
    tick: u64,
}

impl Feed {
    /// Takes a subscription to any of `shards`.
    pub(in crate::consensus) fn handle_subscription(
        &mut self,
        from: NodeId,
        subscription: &Subscription,
        shards: ShardMask,
        tick: u64,
    ) {
        let subscriber = self.subscribers.entry(from).or_default();
        let stream_id = subscription.stream_id;
        let cursors = subscription.cursors.iter().filter(|(shard, _)| shards.contains(**shard));
        let cursors = cursors.map(|(&shard, &cursor)| {
            let known =
                subscriber.cursors.get(&shard).filter(|_| subscriber.stream_id == stream_id);
            (shard, (cursor, known.map_or(0, |(_, sent_index)| *sent_index).max(cursor.last_index)))
        });
        *subscriber = Subscriber {
            stream_id,
            cursors: cursors.collect(),
            is_probe_due: true,
            is_new: true,
            tick,
        };
    }

    pub(super) fn handle_tick(&mut self, tick: u64, is_listed: impl Fn(NodeId) -> bool) {
        self.subscribers.retain(|&node, subscriber| {
            subscriber.stream_id.take_if(|_| tick >= subscriber.tick + STREAM_TIMEOUT_TICKS);
            is_listed(node) && tick < subscriber.tick + RETENTION_TICKS
        });
    }

    pub(in crate::consensus) fn retain_shards(&mut self, shards: ShardMask) {
        for subscriber in self.subscribers.values_mut() {
            subscriber.cursors.retain(|shard, _| shards.contains(*shard));
        }
    }

    /// Lists the nodes that have subscribed since the last flush.
    pub(super) fn take_new_subscribers(&mut self) -> impl Iterator<Item = NodeId> {
        self.subscribers
            .iter_mut()
            .filter_map(|(&node, it)| std::mem::take(&mut it.is_new).then_some(node))
    }

    /// Returns the index up to which every subscriber has the entries of `shard`.
    pub(super) fn find_received_index(&self, shard: ShardId) -> u64 {
        let cursors = self.subscribers.values().filter_map(|it| it.cursors.get(&shard));
        cursors.map(|(cursor, _)| cursor.last_index).min().unwrap_or(u64::MAX)
    }

    /// Sends what is new. `get_log` returns a shard's log, and the last committed index in it,
    /// unless that log must not be copied.
    pub(super) fn send_entries<'a>(
        &mut self,
        outbox: &mut LearnerOutbox,
        get_log: impl Fn(ShardId) -> Option<(&'a MemoryLog, u64)>,
    ) {
        for (&node, subscriber) in &mut self.subscribers {
            let Some(stream_id) = subscriber.stream_id else { continue };
            let is_probe_due = std::mem::take(&mut subscriber.is_probe_due);
            let window_bytes = WINDOW_BYTES / subscriber.cursors.len().max(1) as u64;
            let sent_bytes_max = self.sent_bytes + FLUSH_BYTES_MAX;
            for (&shard, (cursor, sent_index)) in &mut subscriber.cursors {
                let Some((log, commit_index)) = get_log(shard) else { continue };
                let previous_index = *sent_index;
                let base_index = log.base().index.0;
                if previous_index < base_index {
                    if is_probe_due {
                        outbox
                            .send(node, LearnerMessage::Compacted { stream_id, shard, base_index });
                    }
                    continue;
                }
                let mut entries = Vec::new();
                // Each shard may send one entry, or the first shards could starve the last.
                while *sent_index < commit_index
                    && (entries.is_empty() || self.sent_bytes < sent_bytes_max)
                    && log.count_bytes(cursor.applied_index, *sent_index) < window_bytes
                {
                    *sent_index += 1;
                    entries.push(log.get_entry(*sent_index).clone());
                    self.sent_bytes += log.get_entry(*sent_index).data.len() as u64;
                }
                if !entries.is_empty() || (is_probe_due && cursor.last_index < previous_index) {
                    outbox.send(
                        node,
                        LearnerMessage::Entries { stream_id, shard, previous_index, entries },
                    );
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use freshledger_protocol::FormatVersion;

    use super::*;
    use crate::consensus::log::LogEntry;

    #[test]
    fn subscriber_that_applies_nothing_is_sent_one_window_and_is_then_forgotten() {
        let (mut feed, mut log, shard) = (Feed::default(), MemoryLog::default(), ShardId(0));
        let entry = LogEntry { term: 1, epoch: None, data: vec![0; 1 << 20].into() };
        (0..100).for_each(|_| log.push(entry.clone()));
        let cursors = BTreeMap::from([(shard, Cursor { applied_index: 0, last_index: 0 })]);
        let subscription = Subscription { stream_id: Some(1), cursors: cursors.into() };
        for tick in 0..100 {
            let mut outbox = LearnerOutbox::default();
            feed.handle_subscription(NodeId(6), &subscription, shard.into(), tick);
            feed.send_entries(&mut outbox, |_| Some((&log, 100)));
            outbox.emit_frames(FormatVersion::NEWEST, &mut Vec::new());
        }
        assert_eq!((feed.sent_bytes, feed.find_received_index(shard)), (WINDOW_BYTES, 0));
        feed.handle_tick(99 + RETENTION_TICKS, |_| true);
        assert_eq!(feed.find_received_index(shard), u64::MAX);
    }
}
