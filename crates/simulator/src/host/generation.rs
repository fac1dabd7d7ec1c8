//! A stopped host's part in a recovery, as the server's `generation` carries it out.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use freshledger_merkle::log::MemoryLog;
use freshledger_protocol::{FormatVersion, NodeId, ShardId};
use freshledger_replica::consensus::format_record;
use freshledger_replica::generation::{ShardStart, ShardSurvey, StoreAction};
use freshledger_replica::state_machine::StateMachine;
use freshledger_replica::{AppliedEntry, CommittedEntry, RaftPosition};

use super::shard::ShardRuntime;
use super::{Host, Hosts};
use crate::environment::Environment;
use crate::event::Checkpoint;
use crate::replayed_shard::ReplayedShard;
use crate::{CrashKind, Violation};

impl ReplayedShard {
    /// Returns the store of the new generation, unless `start` discards it.
    fn start_generation(
        mut self,
        environment: &mut Environment,
        node: NodeId,
        start: &ShardStart,
    ) -> Result<Option<Checkpoint>, Violation> {
        if let Some(entry) = start.find_entry() {
            let applied = apply_entry(&mut self.machine, &mut self.log, &entry);
            let (observer, now) = (&mut environment.observer, environment.now);
            observer.record_commit(node, self.survey.head.shard, &entry)?;
            observer.record_apply(node, &applied, self.log.leaves(), now)?;
        }
        let version = Arc::clone(self.machine.version());
        let checkpoint = Checkpoint { version, leaves: self.log.leaves().into() };
        Ok((start.action != StoreAction::Discard).then_some(checkpoint))
    }
}

fn apply_entry(
    machine: &mut StateMachine,
    log: &mut MemoryLog,
    entry: &CommittedEntry,
) -> AppliedEntry {
    let append_leaf = |leaf: &[u8], _| log.append(Bytes::copy_from_slice(leaf));
    machine.apply(entry, append_leaf).expect("the state is in memory")
}

impl Host {
    /// Returns `None` if the disk has no entry of `shard`.
    pub(crate) fn replay_shard(&self, shard: ShardId) -> Option<ReplayedShard> {
        let disk = &self.machine.disk;
        let runtime =
            ShardRuntime::open(&self.machine.manifest, shard, disk.checkpoints.get(&shard));
        let (mut machine, mut log) = runtime.into_parts();
        let (checkpoint_position, mut committed_size) =
            (machine.version().position, machine.version().head.size);
        let [committed, uncommitted] = disk.replay_wal().list_entries(shard, checkpoint_position);
        let mut entries = Vec::new();
        for (index, entry) in committed.iter().chain(&uncommitted).enumerate() {
            entries.push((entry.clone(), apply_entry(&mut machine, &mut log, entry)));
            if index < committed.len() {
                committed_size = machine.version().head.size;
            }
        }
        let survey = ShardSurvey::new(machine.version(), committed_size, &log);
        (survey.position != RaftPosition::default()).then_some(ReplayedShard {
            survey,
            checkpoint_position,
            entries,
            log,
            machine,
        })
    }

    pub(crate) fn get_format_version(&self) -> FormatVersion {
        self.machine.disk.replay_wal().get_format_version()
    }

    /// Stops the host for good, as the destruction of its keys does.
    pub(crate) fn decommission(&mut self, environment: &mut Environment) {
        self.crash_process(environment, CrashKind::Kill);
        (self.is_decommissioned, self.suspended_host, self.machine.is_disk_bad) =
            (true, None, false);
        self.undelivered_events = None;
    }
}

impl Hosts {
    /// Gives the stopped host `node` the stores of the new generation. A member gets a formatted WAL of
    /// `member_version`.
    pub(crate) fn start_generation(
        &mut self,
        environment: &mut Environment,
        node: NodeId,
        shards: Vec<(ShardId, Option<ReplayedShard>, ShardStart)>,
        member_version: Option<FormatVersion>,
    ) -> Result<(), Violation> {
        let (mut checkpoints, mut has_every_head) = (BTreeMap::new(), true);
        for (shard, replayed, start) in shards {
            has_every_head &= start.find_entry().is_some();
            let checkpoint = replayed.map(|it| it.start_generation(environment, node, &start));
            checkpoints.extend(checkpoint.transpose()?.flatten().map(|it| (shard, it)));
        }
        if member_version.is_some() {
            self.add_formatted_host(environment, node);
        }
        let host = &mut self[node.0];
        match member_version {
            Some(version) => {
                let record = format_record(environment.manifest.cluster_id, node, version);
                host.machine.disk.wal[0].bytes = record.into();
            }
            None => host.machine.disk.wal.clear(),
        }
        (host.machine.disk.checkpoints, host.machine.is_disk_bad) = (checkpoints, !has_every_head);
        host.machine.manifest = environment.manifest.clone();
        host.back_up_disk();
        Ok(())
    }
}
