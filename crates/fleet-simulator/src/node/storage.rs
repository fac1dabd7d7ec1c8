//! A node's WAL and apply threads, and the state that survives a restart.
//!
//! Every page that a write needs is cached, and the applied state counts as a checkpoint.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use freshledger_protocol::ShardId;
use freshledger_replica::consensus::WalReplay;
use freshledger_replica::{AppliedEntry, CommittedEntry, Mark};

use super::events::{NodeMachine, Timer};
use crate::deployment::ShardState;
use crate::{Slowdown, costs};

/// Returns the duration of a sync or a read. The end of a hung one is deferred further.
pub(super) fn get_disk_time(machine: &NodeMachine) -> Duration {
    match machine.slowdown {
        Some(Slowdown::SlowDisk) => costs::SLOW_DISK_OPERATION,
        _ => costs::WAL_SYNC,
    }
}

#[derive(Default)]
pub(super) struct Storage {
    pub(super) shards: BTreeMap<ShardId, ShardState>,
    /// The durable records. Sequence numbers start at 1.
    wal: Vec<Vec<u8>>,
    pub(super) mark: Option<Mark>,
    unsynced: Vec<(Vec<u8>, Mark)>,
    /// How many of `unsynced` the sync in progress covers.
    syncing_count: usize,
    unapplied: VecDeque<(ShardId, Vec<CommittedEntry>)>,
    applying_until: Duration,
}

impl Storage {
    pub(super) fn new(shards: BTreeMap<ShardId, ShardState>, first_record: Vec<u8>) -> Self {
        Self { shards, wal: vec![first_record], ..Self::default() }
    }

    pub(super) fn discard_volatile_state(&mut self) {
        self.unsynced.clear();
        self.unapplied.clear();
        self.syncing_count = 0;
    }

    pub(super) fn replay_wal(&self) -> WalReplay {
        let mut replay = WalReplay::default();
        for (record, sequence) in self.wal.iter().zip(1..) {
            replay.push(sequence, record).expect("the node wrote this record");
        }
        replay
    }

    pub(super) fn get_synced_sequence(&self) -> u64 {
        self.wal.len() as u64
    }

    pub(super) fn append_record(&mut self, machine: &mut NodeMachine, record: Vec<u8>, mark: Mark) {
        self.unsynced.push((record, mark));
        self.start_sync(machine);
    }

    fn start_sync(&mut self, machine: &mut NodeMachine) {
        if self.syncing_count == 0 && !self.unsynced.is_empty() {
            self.syncing_count = self.unsynced.len();
            machine.schedule_timer(machine.now + get_disk_time(machine), Timer::FinishSync);
        }
    }

    pub(super) fn finish_sync(&mut self, machine: &mut NodeMachine) {
        for (record, mark) in self.unsynced.drain(..std::mem::take(&mut self.syncing_count)) {
            self.wal.push(record);
            self.mark = Some(mark);
        }
        self.start_sync(machine);
    }

    pub(super) fn queue_entries(
        &mut self,
        machine: &mut NodeMachine,
        shard: ShardId,
        entries: Vec<CommittedEntry>,
    ) {
        if self.unapplied.is_empty() {
            let start = self.applying_until.max(machine.now + costs::THREAD_WAKEUP);
            machine.schedule_timer(start, Timer::ApplyEntries);
        }
        self.unapplied.push_back((shard, entries));
    }

    /// Applies the oldest batch of entries.
    pub(super) fn apply_entries(&mut self, machine: &mut NodeMachine) -> Vec<AppliedEntry> {
        let (shard, entries) = self.unapplied.pop_front().expect("the timer has a batch");
        let state = self.shards.get_mut(&shard).expect("the node hosts the shard");
        let applied: Vec<_> = entries.iter().map(|entry| state.apply_entry(entry)).collect();
        let write_count: usize = applied.iter().map(|entry| entry.results.len()).sum();
        self.applying_until =
            machine.now + machine.scale_cpu_time(costs::APPLY * write_count as u32);
        machine.preempt_sessions(self.applying_until - machine.now);
        if !self.unapplied.is_empty() {
            machine.schedule_timer(self.applying_until, Timer::ApplyEntries);
        }
        applied
    }
}
