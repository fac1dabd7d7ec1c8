//! One shard's background work in a process: applies, checkpoints and snapshots.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshledger_merkle::log::MemoryLog;
use freshledger_protocol::ShardId;
use freshledger_replica::state_machine::{StateMachine, StateMachineConfig};
use freshledger_replica::{BrokenVariant, CommittedEntry, Node, RaftIndex, ShardVersion};
use freshledger_verifier::TrustedManifest;
use rand::RngExt;

use super::machine::{Interruption, Machine};
use crate::environment::Environment;
use crate::event::{Checkpoint, Task};
use crate::{Counter, StorageStep, Violation};

/// The longest duration of a checkpoint or a snapshot transfer.
pub(super) const TRANSFER_DELAY_MAX: Duration = Duration::from_millis(500);

pub(super) struct ShardRuntime {
    config: StateMachineConfig,
    state_machine: StateMachine,
    pub(super) log: MemoryLog,
    unapplied: VecDeque<CommittedEntry>,
    pub(super) is_state_unreadable: bool,
    pub(super) is_log_root_corrupt: bool,
}

impl ShardRuntime {
    pub(super) fn open(
        manifest: &TrustedManifest,
        shard: ShardId,
        checkpoint: Option<&Checkpoint>,
    ) -> Self {
        let (shard_count, window) = (manifest.shard_count, manifest.window);
        let config =
            StateMachineConfig { root_key: *manifest.root_key(), shard, shard_count, window };
        Self::restore(config, checkpoint)
    }

    fn restore(config: StateMachineConfig, checkpoint: Option<&Checkpoint>) -> Self {
        let log: MemoryLog =
            checkpoint.iter().flat_map(|saved| saved.leaves.iter().cloned()).collect();
        let state_machine = match checkpoint {
            Some(saved) => StateMachine::restore(config.clone(), Arc::clone(&saved.version), &log)
                .expect("a checkpoint's leaves match its head"),
            None => StateMachine::new(config.clone()),
        };
        Self {
            config,
            state_machine,
            log,
            unapplied: VecDeque::new(),
            is_state_unreadable: false,
            is_log_root_corrupt: false,
        }
    }

    pub(super) fn into_parts(self) -> (StateMachine, MemoryLog) {
        (self.state_machine, self.log)
    }

    pub(super) fn get_version(&self) -> Arc<ShardVersion> {
        Arc::clone(self.state_machine.version())
    }

    /// Returns the applied state, if it is readable and has reached the Raft index `index_min`.
    pub(super) fn pin_checkpoint(&self, index_min: RaftIndex) -> Option<Checkpoint> {
        let version = self.get_version();
        (version.position.index >= index_min && !self.is_state_unreadable)
            .then(|| Checkpoint { version, leaves: self.log.leaves().into() })
    }

    pub(super) fn fail_state_reads(&mut self, node: &mut Node) {
        self.is_state_unreadable = true;
        self.unapplied.clear();
        node.handle_snapshot_required(self.config.shard);
    }

    pub(super) fn queue_entries(
        &mut self,
        environment: &mut Environment,
        machine: &Machine,
        entries: Vec<CommittedEntry>,
    ) -> Result<(), Violation> {
        let shard = self.config.shard;
        let index_max = entries.last().expect("an Apply holds an entry").position.index;
        for entry in entries {
            let applied_position = self.state_machine.version().position;
            let previous = self.unapplied.back().map_or(applied_position, |last| last.position);
            assert_eq!(entry.position.index, previous.index.next(), "entries must be consecutive");
            environment.observer.record_commit(machine.node, shard, &entry)?;
            self.unapplied.push_back(entry);
        }
        let delay = environment.random.add_jitter(environment.config.apply_delay);
        let task = Task::Apply { shard, index_max };
        machine.schedule_task(environment, delay + machine.extra_apply_delay, task);
        Ok(())
    }

    pub(super) fn apply_entries(
        &mut self,
        environment: &mut Environment,
        machine: &mut Machine,
        node: &mut Node,
        index_max: RaftIndex,
    ) -> Result<(), Interruption> {
        while let Some(entry) =
            self.unapplied.pop_front_if(|entry| entry.position.index <= index_max)
        {
            let append_leaf = |leaf: &[u8], _| self.log.append(Bytes::copy_from_slice(leaf));
            let mut applied =
                self.state_machine.apply(&entry, append_leaf).expect("the state is in memory");
            environment.observer.record_apply(
                machine.node,
                &applied,
                self.log.leaves(),
                environment.now,
            )?;
            if BrokenVariant::AcknowledgeAtRaftCommit.is_enabled() {
                for leaf_index in applied.results.iter().filter_map(|result| result.leaf_index) {
                    environment.observer.record_acknowledgement(self.config.shard, leaf_index);
                }
            }
            machine.pass_step(StorageStep::EntryApplied)?;
            if self.is_log_root_corrupt {
                Arc::make_mut(&mut applied.version).head.log_root[0] ^= 1;
            }
            node.handle_applied(applied);
            if environment.random.random_bool(environment.config.checkpoint_probability) {
                self.start_checkpoint(environment, machine);
            }
        }
        Ok(())
    }

    pub(super) fn start_checkpoint(&self, environment: &mut Environment, machine: &Machine) {
        if let Some(checkpoint) = self.pin_checkpoint(RaftIndex(0)) {
            let delay = environment.random.draw_duration(TRANSFER_DELAY_MAX);
            machine.schedule_task(environment, delay, Task::FinishCheckpoint(checkpoint));
        }
    }

    /// Makes `checkpoint` durable, unless a later checkpoint or a snapshot has overtaken it.
    pub(super) fn save_checkpoint(
        &self,
        machine: &mut Machine,
        node: &mut Node,
        checkpoint: Checkpoint,
    ) -> Result<(), Interruption> {
        let (shard, position) = (self.config.shard, checkpoint.version.position);
        let saved = machine.disk.checkpoints.get(&shard);
        if saved.is_none_or(|saved| saved.version.position.index < position.index) {
            machine.disk.checkpoints.insert(shard, checkpoint);
            machine.pass_step(StorageStep::CheckpointSaved)?;
            node.handle_checkpoint_saved(shard, position);
        }
        Ok(())
    }

    pub(super) fn install_snapshot(
        &mut self,
        environment: &mut Environment,
        machine: &mut Machine,
        node: &mut Node,
        snapshot: Checkpoint,
    ) -> Result<(), Interruption> {
        let (shard, position) = (self.config.shard, snapshot.version.position);
        environment.trace_line(format_args!(
            "node {} shard {shard}: snapshot at {position:?}",
            machine.node
        ));
        environment.increment_counter(Counter::Snapshot);
        *self = Self::restore(self.config.clone(), Some(&snapshot));
        machine.disk.checkpoints.insert(shard, snapshot);
        machine.pass_step(StorageStep::SnapshotSaved)?;
        node.handle_snapshot_installed(self.get_version());
        Ok(())
    }
}
