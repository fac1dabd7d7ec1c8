//! One driver with its disk, its runtime mark and a state machine that lists commands.

use std::collections::VecDeque;
use std::sync::Arc;

use freshledger_merkle::log::hash_leaf;
use freshledger_merkle::state::StateTree;
use freshledger_protocol::{Command, Epoch, FormatVersion, Hash, Head, NodeId, ShardId, decode};

use crate::consensus::{Consensus, WalReplay};
use crate::{CommittedEntry, EntryData, Mark, Output, RaftPosition, ShardVersion};

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Machine {
    pub(super) position: RaftPosition,
    pub(super) commands: Vec<Vec<u8>>,
    /// A hash chain over `commands`.
    log_root: Hash,
    pub(super) format_version: FormatVersion,
    /// The timestamp of the newest entry.
    pub(super) timestamp_ms: u64,
    /// Whether the last entry with commands has [`Command::IgnoreSendTimes`].
    pub(super) ignores_send_times: bool,
}

impl Machine {
    pub(super) fn to_version(&self, shard: ShardId) -> Arc<ShardVersion> {
        let size = self.commands.len() as u64;
        let head =
            Head { shard, epoch: Epoch(1), size, log_root: self.log_root, state_root: [0; 32] };
        Arc::new(ShardVersion {
            position: self.position,
            head,
            frontier: None,
            state: StateTree::new(),
            is_activated: true,
            roster: Default::default(),
            resets: Arc::default(),
        })
    }

    fn apply_entry(&mut self, entry: &CommittedEntry) {
        assert_eq!(entry.position.index, self.position.index.next(), "entries are consecutive");
        self.position = entry.position;
        if entry.data.is_empty() {
            return;
        }
        let EntryData { timestamp_ms, commands } = decode(&entry.data).unwrap();
        (self.timestamp_ms, self.ignores_send_times) = (timestamp_ms, false);
        for command in commands {
            match decode(&command) {
                Ok(Command::Upgrade(version)) => self.format_version = version,
                Ok(Command::IgnoreSendTimes) => self.ignores_send_times = true,
                _ => {
                    self.log_root = hash_leaf(&[&self.log_root[..], &command].concat());
                    self.commands.push(command);
                }
            }
        }
    }
}

#[derive(Debug, Clone)]
pub(super) struct Disk {
    pub(super) records: VecDeque<(u64, Vec<u8>)>,
    pub(super) checkpoints: Vec<Machine>,
}

impl Disk {
    pub(super) fn new(shard_count: u8) -> Self {
        Self { records: VecDeque::new(), checkpoints: vec![Machine::default(); shard_count.into()] }
    }

    pub(super) fn replay_wal(&self) -> WalReplay {
        let mut replay = WalReplay::default();
        self.records.iter().for_each(|(sequence, record)| replay.push(*sequence, record).unwrap());
        replay
    }
}

/// The rate at which a host completes queued work. The default is unlimited.
#[derive(Default)]
pub(super) struct Bandwidth {
    bytes_per_second: Option<u64>,
    credit_bytes: u64,
}

impl Bandwidth {
    pub(super) fn set_limit(&mut self, bytes_per_second: u64) {
        self.bytes_per_second = Some(bytes_per_second);
    }

    pub(super) fn add_credit(&mut self, elapsed_ms: u64) {
        self.credit_bytes += self.bytes_per_second.unwrap_or(0) * elapsed_ms / 1_000;
    }

    /// Removes the first items of `queue` that the credit covers. An empty queue keeps no credit.
    fn take_completed<T>(&mut self, queue: &mut Vec<T>, get_size: impl Fn(&T) -> usize) -> Vec<T> {
        if self.bytes_per_second.is_none() {
            return std::mem::take(queue);
        }
        let spend_credit = |item: &&T| {
            let remainder = self.credit_bytes.checked_sub(get_size(item) as u64);
            remainder.map(|remainder| self.credit_bytes = remainder).is_some()
        };
        let completed_count = queue.iter().take_while(spend_credit).count();
        if completed_count == queue.len() {
            self.credit_bytes = 0;
        }
        queue.drain(..completed_count).collect()
    }
}

pub(super) struct Host {
    pub(super) driver: Option<Consensus>,
    pub(super) disk: Disk,
    pub(super) mark: Option<Mark>,
    /// Whether the mark proves the disk old. The next sync replaces that mark.
    pub(super) is_rolled_back: bool,
    pub(super) machines: Vec<Machine>,
    pub(super) unsynced: Vec<(u64, Vec<u8>, Mark)>,
    pub(super) unapplied: Vec<(ShardId, CommittedEntry)>,
    pub(super) fetches: Vec<(ShardId, NodeId, u64)>,
    pub(super) wal_bandwidth: Bandwidth,
    pub(super) apply_bandwidth: Bandwidth,
    pub(super) is_paused: bool,
    pub(super) is_sync_stalled: bool,
    pub(super) is_apply_stalled: bool,
    pub(super) is_vouched: bool,
}

impl Host {
    pub(super) fn new(disk: Disk, mark: Option<Mark>) -> Self {
        Self {
            driver: None,
            machines: disk.checkpoints.clone(),
            disk,
            mark,
            is_rolled_back: false,
            unsynced: Vec::new(),
            unapplied: Vec::new(),
            fetches: Vec::new(),
            wal_bandwidth: Bandwidth::default(),
            apply_bandwidth: Bandwidth::default(),
            is_paused: false,
            is_sync_stalled: false,
            is_apply_stalled: false,
            is_vouched: false,
        }
    }

    /// Flushes and performs local effects until none is left. Returns the frames to send.
    pub(super) fn run_until_idle(&mut self) -> Vec<(NodeId, Vec<u8>)> {
        let mut frames = Vec::new();
        while let Some(driver) = self.driver.as_mut().filter(|_| !self.is_paused) {
            let mut outputs = Vec::new();
            driver.flush(&mut outputs);
            for output in outputs {
                match output {
                    Output::Send { to, frame } => frames.push((to, frame)),
                    Output::Persist { sequence, record, mark } => {
                        self.unsynced.push((sequence, record, mark));
                    }
                    Output::TruncateWal { sequence } => {
                        self.disk.records.retain(|record| record.0 >= sequence);
                    }
                    Output::Apply { shard, entries } => {
                        self.unapplied.extend(entries.into_iter().map(|entry| (shard, entry)));
                    }
                    Output::FetchSnapshot { shard, from, index_min } => {
                        self.fetches.push((shard, from, index_min.0));
                    }
                    Output::StoreManifest(_) | Output::StoreLearners(_) => {}
                    _ => panic!("unexpected output {output:?}"),
                }
            }
            if self.complete_pending_work() == 0 {
                break;
            }
        }
        frames
    }

    pub(super) fn save_checkpoints(&mut self) {
        self.disk.checkpoints = self.machines.clone();
        for (machine, shard) in self.machines.iter().zip(0..) {
            self.driver.as_mut().unwrap().handle_checkpoint_saved(ShardId(shard), machine.position);
        }
    }

    fn complete_pending_work(&mut self) -> usize {
        let driver = self.driver.as_mut().unwrap();
        let mut completed_count = 0;
        let records = match self.is_sync_stalled {
            true => Vec::new(),
            false => self.wal_bandwidth.take_completed(&mut self.unsynced, |it| it.1.len()),
        };
        for (sequence, record, mark) in records {
            self.disk.records.push_back((sequence, record));
            (self.mark, self.is_rolled_back) = (Some(mark), false);
            driver.handle_wal_synced(sequence);
            completed_count += 1;
        }
        let entries = match self.is_apply_stalled {
            true => Vec::new(),
            false => self.apply_bandwidth.take_completed(&mut self.unapplied, |it| it.1.data.len()),
        };
        for (shard, entry) in entries {
            self.machines[shard.index()].apply_entry(&entry);
            driver.handle_applied(&self.machines[shard.index()].to_version(shard));
            completed_count += 1;
        }
        completed_count
    }
}
