//! The part of a shard's Raft log that is in memory, as raft-rs's storage.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use freshledger_protocol::Epoch;
use raft::eraftpb::{Entry, EntryType, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use crate::{CommittedEntry, RaftIndex, RaftPosition};

/// Memory that an entry takes beyond its data: its slot and the allocation headers.
const ENTRY_OVERHEAD_BYTES: u64 = 112;

/// A Raft entry. Its index follows from its container.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct LogEntry {
    pub(super) term: u64,
    /// For an epoch or activation entry, the epoch that it concerns.
    pub(super) epoch: Option<Epoch>,
    pub(super) data: Bytes,
}

impl LogEntry {
    pub(super) fn from_raft(entry: Entry) -> Self {
        let epoch = entry.context.first_chunk().copied().map(u64::from_le_bytes).map(Epoch);
        Self { term: entry.term, epoch, data: entry.data }
    }

    pub(super) fn into_raft(self, index: u64) -> Entry {
        let mut entry = Entry { term: self.term, index, data: self.data, ..Entry::default() };
        if let Some(epoch) = self.epoch {
            // raft-rs reads only the type. It parses the data of proposals, which are never stepped.
            entry.entry_type = EntryType::EntryConfChangeV2;
            entry.context = Bytes::copy_from_slice(&epoch.0.to_le_bytes());
        }
        entry
    }
}

#[derive(Debug, Clone)]
struct Slot {
    entry: LogEntry,
    /// Running total of entry sizes, so that the size of any range is a subtraction.
    end_offset: u64,
}

/// Consecutive entries after `base`.
#[derive(Debug, Clone, Default)]
pub(super) struct MemoryLog {
    base: RaftPosition,
    base_offset: u64,
    slots: VecDeque<Slot>,
}

impl MemoryLog {
    /// Returns the position before the first entry.
    pub(super) fn base(&self) -> RaftPosition {
        self.base
    }

    pub(super) fn last_position(&self) -> RaftPosition {
        RaftPosition {
            term: self.slots.back().map_or(self.base.term, |slot| slot.entry.term),
            index: RaftIndex(self.base.index.0 + self.slots.len() as u64),
        }
    }

    pub(super) fn contains(&self, position: RaftPosition) -> bool {
        self.find_term(position.index.0) == Some(position.term)
    }

    /// Returns the entry at `index`, which must be in the log.
    pub(super) fn get_entry(&self, index: u64) -> &LogEntry {
        &self.find_slot(index).expect("index is within the log").entry
    }

    /// Returns the entry at `index`, which must be in the log and committed.
    pub(super) fn get_committed(&self, index: u64) -> CommittedEntry {
        let LogEntry { term, data, .. } = self.get_entry(index).clone();
        CommittedEntry { position: RaftPosition { term, index: RaftIndex(index) }, data }
    }

    /// Returns the memory taken by the entries in `after + 1..=through`.
    pub(super) fn count_bytes(&self, after: u64, through: u64) -> u64 {
        let get_offset = |index: u64| {
            let slot = self.find_slot(index.min(self.base.index.0 + self.slots.len() as u64));
            slot.map_or(self.base_offset, |slot| slot.end_offset)
        };
        get_offset(through).saturating_sub(get_offset(after))
    }

    /// Makes `position` the last one. A log that does not contain it restarts there.
    pub(super) fn truncate_after(&mut self, position: RaftPosition) {
        if self.contains(position) {
            self.slots.truncate((position.index.0 - self.base.index.0) as usize);
        } else {
            *self = Self { base: position, ..Self::default() };
        }
    }

    pub(super) fn push(&mut self, entry: LogEntry) {
        let offset = self.slots.back().map_or(self.base_offset, |slot| slot.end_offset);
        let end_offset = offset + entry.data.len() as u64 + ENTRY_OVERHEAD_BYTES;
        self.slots.push_back(Slot { entry, end_offset });
    }

    /// Drops entries up to `index`, but stops once `byte_count` bytes are freed.
    pub(super) fn compact(&mut self, index: u64, byte_count: u64) {
        let offset_max = self.base_offset.saturating_add(byte_count);
        while self.base.index < RaftIndex(index) && self.base_offset < offset_max {
            let slot = self.slots.pop_front().expect("index is within the log");
            self.base = RaftPosition { term: slot.entry.term, index: self.base.index.next() };
            self.base_offset = slot.end_offset;
        }
        if self.slots.capacity() > 4 * self.slots.len().max(1024) {
            self.slots.shrink_to(2 * self.slots.len());
        }
    }

    pub(super) fn find_term(&self, index: u64) -> Option<u64> {
        if index == self.base.index.0 {
            return Some(self.base.term);
        }
        self.find_slot(index).map(|slot| slot.entry.term)
    }

    fn find_slot(&self, index: u64) -> Option<&Slot> {
        self.slots.get(usize::try_from(index.checked_sub(self.base.index.0 + 1)?).ok()?)
    }
}

impl Storage for MemoryLog {
    /// The replica sets the hard state and the voters after it has constructed the Raft instance.
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::default())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.base.index.0 {
            return Err(StorageError::Compacted.into());
        }
        let bytes_max = max_size.into().unwrap_or(u64::MAX);
        Ok((low..high)
            .take_while(|&index| index == low || self.count_bytes(low - 1, index) <= bytes_max)
            .map(|index| self.get_entry(index).clone().into_raft(index))
            .collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        self.find_term(index).ok_or_else(|| StorageError::Compacted.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index.0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.base.index.0 + self.slots.len() as u64)
    }

    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        snapshot.mut_metadata().term = self.base.term;
        snapshot.mut_metadata().index = self.base.index.0;
        Ok(snapshot)
    }
}
