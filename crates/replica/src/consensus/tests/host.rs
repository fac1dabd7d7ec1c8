//! One driver with its disk, its runtime mark and a state machine that lists commands.

use std::collections::VecDeque;
use std::sync::Arc;

use freshledger_merkle::state::StateTree;
use freshledger_protocol::{Head, NodeId, ShardId, decode};

use crate::consensus::{Consensus, WalReplay};
use crate::{CommittedEntry, EntryData, Mark, Output, RaftPosition, ShardVersion};

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Machine {
    pub(super) position: RaftPosition,
    pub(super) commands: Vec<Vec<u8>>,
}

impl Machine {
    pub(super) fn to_version(&self, shard: ShardId) -> Arc<ShardVersion> {
        let size = self.commands.len() as u64;
        let head = Head { shard, epoch: 1, size, log_root: [0; 32], state_root: [0; 32] };
        Arc::new(ShardVersion {
            position: self.position,
            head,
            state: StateTree::new(),
            is_activated: true,
        })
    }

    fn apply_entry(&mut self, entry: &CommittedEntry) {
        assert_eq!(entry.position.index, self.position.index + 1, "entries are consecutive");
        self.position = entry.position;
        if !entry.data.is_empty() {
            self.commands.extend(decode::<EntryData>(&entry.data).unwrap().commands);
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

pub(super) struct Host {
    pub(super) driver: Option<Consensus>,
    pub(super) disk: Disk,
    pub(super) mark: Option<Mark>,
    pub(super) machines: Vec<Machine>,
    pub(super) unsynced: Vec<(u64, Vec<u8>, Mark)>,
    pub(super) unapplied: Vec<(ShardId, CommittedEntry)>,
    pub(super) fetches: Vec<(ShardId, NodeId, u64)>,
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
            unsynced: Vec::new(),
            unapplied: Vec::new(),
            fetches: Vec::new(),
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
                        self.fetches.push((shard, from, index_min));
                    }
                    Output::StoreManifest(_) => {}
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
        for (sequence, record, mark) in self.unsynced.extract_if(.., |_| !self.is_sync_stalled) {
            self.disk.records.push_back((sequence, record));
            self.mark = Some(mark);
            driver.handle_wal_synced(sequence);
            completed_count += 1;
        }
        for (shard, entry) in self.unapplied.extract_if(.., |_| !self.is_apply_stalled) {
            self.machines[shard.index()].apply_entry(&entry);
            driver.handle_applied(&self.machines[shard.index()].to_version(shard));
            completed_count += 1;
        }
        completed_count
    }
}
