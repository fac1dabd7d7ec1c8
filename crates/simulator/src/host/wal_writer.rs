//! The WAL thread: group commit, then the runtime mark, then the report to the node.

use std::collections::VecDeque;

use freshledger_replica::Mark;
use freshledger_wire::MovePlan;
use rand::RngExt;

use super::disk::WalRecord;
use super::machine::{Interruption, Machine};
use crate::environment::Environment;
use crate::event::Task;
use crate::{Counter, StorageStep};

/// A sync is in progress exactly while there are unsynced records.
#[derive(Default)]
pub(super) struct WalWriter {
    unsynced: VecDeque<(WalRecord, Mark)>,
}

impl WalWriter {
    pub(super) fn is_idle(&self) -> bool {
        self.unsynced.is_empty()
    }

    pub(super) fn append_record(
        &mut self,
        environment: &mut Environment,
        machine: &Machine,
        record: WalRecord,
        mark: Mark,
    ) {
        self.unsynced.push_back((record, mark));
        if self.unsynced.len() == 1 {
            self.start_sync(environment, machine);
        }
    }

    fn start_sync(&self, environment: &mut Environment, machine: &Machine) {
        let delay = environment.random.add_jitter(environment.config.sync_delay);
        let task = Task::FinishSync { record_count: self.unsynced.len() };
        machine.schedule_task(environment, delay + machine.extra_sync_delay, task);
    }

    /// Makes the oldest `record_count` records durable, and returns the last one's sequence.
    pub(super) fn finish_sync(
        &mut self,
        environment: &mut Environment,
        machine: &mut Machine,
        record_count: usize,
    ) -> Result<u64, Interruption> {
        machine.pass_step(StorageStep::WalWritten)?;
        let (WalRecord { sequence, chain_value, .. }, mark) = self.unsynced[record_count - 1];
        for (record, _) in self.unsynced.drain(..record_count) {
            machine.disk.append_record(record);
        }
        machine.pass_step(StorageStep::WalSynced)?;
        machine.mark = Some((mark, chain_value));
        let hosted_shards = machine.manifest.get_hosted_shards(machine.cell_index);
        machine.has_ever_recovered |= (hosted_shards - mark.recovered_shards).is_empty();
        machine.pass_step(StorageStep::MarkStored)?;
        if !self.is_idle() {
            self.start_sync(environment, machine);
        }
        Ok(sequence)
    }

    /// Ends the writer in a crash, which any prefix of the unsynced records may survive.
    pub(super) fn keep_random_prefix(self, environment: &mut Environment, machine: &mut Machine) {
        let kept_count = environment.random.random_range(0..=self.unsynced.len());
        for (record, _) in self.unsynced.into_iter().take(kept_count) {
            machine.disk.append_record(record);
        }
    }
}

/// Removes records below `sequence`. The real WAL removes whole segments, so some may stay.
pub(super) fn truncate_wal(
    environment: &mut Environment,
    machine: &mut Machine,
    sequence: u64,
) -> Result<(), Interruption> {
    let first_kept = sequence.saturating_sub(environment.random.choose_from(&[0, 0, 1, 5]));
    let removed_count = machine.disk.wal.partition_point(|record| record.sequence < first_kept);
    if removed_count == 0 {
        return Ok(());
    }
    machine.disk.wal.drain(..removed_count);
    environment.increment_counter(Counter::WalTruncation);
    machine.pass_step(StorageStep::WalTruncated)
}
