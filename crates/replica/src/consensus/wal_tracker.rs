//! Which WAL records are not yet durable, and which are still needed.

use std::collections::VecDeque;

use freshledger_protocol::ShardId;

use super::wal_record::ShardUpdate;
use crate::RaftPosition;

/// A record that was emitted and is not yet synced.
#[derive(Debug)]
pub(super) struct UnsyncedRecord {
    pub(super) byte_count: u64,
    /// The tick at which it was emitted.
    pub(super) tick: u64,
    /// The last position of each log that the record changes.
    pub(super) positions: Vec<(ShardId, RaftPosition)>,
    /// For a base record, the first record that is needed once it is durable.
    pub(super) truncation_sequence: Option<u64>,
}

/// The WAL's progress, as seen from the core.
#[derive(Debug)]
pub(super) struct WalTracker {
    synced_sequence: u64,
    unsynced: VecDeque<UnsyncedRecord>,
    unsynced_bytes: u64,
    due_truncation: Option<u64>,
}

impl WalTracker {
    pub(super) fn new(next_sequence: u64) -> Self {
        let synced_sequence = next_sequence.checked_sub(1).expect("WAL sequences start at 1");
        Self { synced_sequence, unsynced: VecDeque::new(), unsynced_bytes: 0, due_truncation: None }
    }

    pub(super) fn synced_sequence(&self) -> u64 {
        self.synced_sequence
    }

    pub(super) fn next_sequence(&self) -> u64 {
        self.synced_sequence + self.unsynced.len() as u64 + 1
    }

    pub(super) fn unsynced_bytes(&self) -> u64 {
        self.unsynced_bytes
    }

    /// Returns the tick at which the oldest unsynced record was emitted.
    pub(super) fn find_oldest_unsynced_tick(&self) -> Option<u64> {
        self.unsynced.front().map(|record| record.tick)
    }

    pub(super) fn push(&mut self, record: UnsyncedRecord) {
        self.unsynced_bytes += record.byte_count;
        self.unsynced.push_back(record);
    }

    /// Removes the oldest unsynced record if its sequence number is at most `sequence`.
    pub(super) fn pop_synced(&mut self, sequence: u64) -> Option<UnsyncedRecord> {
        if self.synced_sequence >= sequence {
            return None;
        }
        let record = self.unsynced.pop_front().expect("only emitted records are reported synced");
        self.synced_sequence += 1;
        self.unsynced_bytes -= record.byte_count;
        self.due_truncation = record.truncation_sequence.or(self.due_truncation);
        Some(record)
    }

    /// Returns the first record to keep, once after each base record has become durable.
    pub(super) fn take_truncation(&mut self) -> Option<u64> {
        self.due_truncation.take()
    }
}

#[derive(Debug, Clone, Copy)]
struct Span {
    first_sequence: u64,
    first_index: u64,
}

/// Maps a shard's entries above its checkpoint to the WAL records that hold them.
#[derive(Debug, Clone, Default)]
pub(super) struct EntryLocations {
    /// Each span ends where the next one starts, and the last one at `last_index`.
    spans: VecDeque<Span>,
    last_index: u64,
}

impl EntryLocations {
    pub(super) fn record_update(&mut self, sequence: u64, update: &ShardUpdate) {
        let first_index = update.previous.index.0 + 1;
        while self.spans.pop_back_if(|span| span.first_index >= first_index).is_some() {}
        self.last_index = update.previous.index.0 + update.entries.len() as u64;
        // Spans widen as they accumulate, so n records take O(sqrt n) memory.
        let width = self.spans.len() as u64;
        let is_covered = |span: &Span| sequence < span.first_sequence.saturating_add(width);
        if !update.entries.is_empty() && !self.spans.back().is_some_and(is_covered) {
            self.spans.push_back(Span { first_sequence: sequence, first_index });
        }
    }

    /// Forgets entries up to `checkpoint_index`, and returns the first record still needed.
    pub(super) fn release_through(&mut self, checkpoint_index: u64) -> Option<u64> {
        if self.last_index <= checkpoint_index {
            self.spans.clear();
        }
        while self.spans.get(1).is_some_and(|next| next.first_index <= checkpoint_index + 1) {
            self.spans.pop_front();
        }
        self.spans.front().map(|span| span.first_sequence)
    }
}
