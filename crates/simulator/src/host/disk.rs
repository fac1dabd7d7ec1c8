//! The durable contents of a host's data directory.
//!
//! The disk is modeled at the storage crate's interface: whole WAL records and atomic checkpoints.
//! A file that fails its checksums reaches the node as a missing file.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use freshledger_protocol::ShardId;
use freshledger_replica::consensus::WalReplay;

use crate::DiskFault;
use crate::event::Checkpoint;

#[derive(Clone)]
pub(super) struct WalRecord {
    pub(super) sequence: u64,
    /// Unique in the run, like the value of the real WAL's hash chain.
    pub(super) chain_value: u64,
    pub(super) bytes: Bytes,
}

#[derive(Clone, Default)]
pub(super) struct Disk {
    pub(super) wal: VecDeque<WalRecord>,
    pub(super) checkpoints: BTreeMap<ShardId, Checkpoint>,
}

impl Disk {
    pub(super) fn replay_wal(&self) -> WalReplay {
        let mut replay = WalReplay::default();
        for record in &self.wal {
            replay.push(record.sequence, &record.bytes).expect("the node wrote this record");
        }
        replay
    }

    pub(super) fn get_next_sequence(&self) -> u64 {
        self.wal.back().map_or(1, |record| record.sequence + 1)
    }

    pub(super) fn append_record(&mut self, record: WalRecord) {
        assert_eq!(record.sequence, self.get_next_sequence(), "WAL sequences must be consecutive");
        self.wal.push_back(record);
    }

    pub(super) fn apply_fault(&mut self, fault: DiskFault, backup: &Self) {
        match fault {
            DiskFault::Wipe => *self = Self::default(),
            DiskFault::RollBack => *self = backup.clone(),
            DiskFault::RollBackWal => self.wal = backup.wal.clone(),
            DiskFault::RollBackCheckpoint(shard) => {
                self.checkpoints.remove(&shard);
                self.checkpoints
                    .extend(backup.checkpoints.get(&shard).map(|old| (shard, old.clone())));
            }
            DiskFault::TruncateWal(count) => {
                self.wal.truncate(self.wal.len().saturating_sub(count))
            }
            DiskFault::CorruptWal => self.wal.clear(),
            DiskFault::CorruptCheckpoint(shard) => drop(self.checkpoints.remove(&shard)),
        }
    }
}
