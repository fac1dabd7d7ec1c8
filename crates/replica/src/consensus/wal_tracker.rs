//! Which WAL records are not yet durable, and when the WAL may be truncated.

use std::collections::VecDeque;

use freshledger_protocol::ShardId;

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
