//! A node's machine, and the effect of faults on it.

mod backend;
mod connection;
mod core_thread;
mod events;
mod gateway;
mod process;
mod storage;

use std::time::Duration;

use freshledger_protocol::{FormatVersion, NodeId, ShardId};
use freshledger_replica::consensus::format_record;

use self::events::Timer;
use self::process::Process;
use self::storage::Storage;
use crate::deployment::{Deployment, get_machine_index, get_zone};
use crate::machine::{Input, Machine, PacketFilter};
use crate::{Fault, Slowdown, costs::STOP_DURATION};

pub(crate) struct NodeHost<'a> {
    pub(crate) machine: Machine<Timer>,
    deployment: &'a Deployment,
    id: NodeId,
    storage: Storage,
    process: Option<Process>,
    /// The present faults of all nodes.
    faults: Vec<Fault>,
    /// The inputs that wait for the end of a pause or a lag.
    deferred_inputs: Vec<Input<Timer>>,
}

impl<'a> NodeHost<'a> {
    pub(crate) fn new(deployment: &'a Deployment, id: NodeId) -> Self {
        let mut machine = Machine::new(deployment.plan.config, get_machine_index(id));
        for time in deployment.plan.list_fault_changes().chain([machine.now]) {
            machine.schedule_timer(time, Timer::UpdateFaults);
        }
        let learner_cell = deployment.learners.find_learner(id).map(|learner| learner.cell);
        let cell = deployment.manifest.find_node_cell(id).or(learner_cell);
        let shards =
            deployment.manifest.cells[cell.expect("every node is in a cell")].shards.iter();
        let copy_shard = |shard: ShardId| (shard, deployment.initial_shards[shard.index()].clone());
        Self {
            machine,
            deployment,
            id,
            storage: Storage::new(
                shards.map(copy_shard).collect(),
                format_record(deployment.manifest.cluster_id, id, FormatVersion::NEWEST),
            ),
            process: None,
            faults: Vec::new(),
            deferred_inputs: Vec::new(),
        }
    }

    pub(crate) fn run_until(&mut self, end: Duration) {
        while let Some(input) = self.machine.poll_input(end) {
            match input {
                Input::Timer(Timer::UpdateFaults) => self.update_faults(),
                Input::Timer(Timer::Resume) => self.handle_deferred_inputs(),
                input => self.handle_input(input),
            }
        }
    }

    fn handle_input(&mut self, input: Input<Timer>) {
        let Self { machine, id, storage, process: Some(process), faults, .. } = self else {
            return;
        };
        let phase_index = (machine.now.as_nanos() / STOP_DURATION.as_nanos()) as u32;
        let is_stopped = machine.slowdown == Some(Slowdown::Stops) && phase_index % 2 == 1;
        if is_stopped && self.deferred_inputs.is_empty() {
            machine.schedule_timer(STOP_DURATION * (phase_index + 1), Timer::Resume);
        }
        let is_blocked = match input {
            Input::Timer(Timer::ApplyEntries) => faults.contains(&Fault::Lag(*id)),
            Input::Timer(Timer::FinishSync | Timer::FinishDiskRead) => {
                machine.slowdown == Some(Slowdown::HungDisk)
            }
            _ => false,
        };
        if is_stopped || is_blocked || faults.contains(&Fault::Pause(*id)) {
            return self.deferred_inputs.push(input);
        }
        match input {
            Input::Timer(timer) => process.handle_timer(machine, storage, timer),
            Input::Socket(connection, event) => {
                process.handle_socket_event(machine, connection, event)
            }
        }
    }

    fn update_faults(&mut self) {
        let Self { machine, deployment, id, storage, process, faults, .. } = self;
        let present =
            deployment.plan.list_faults().filter(|(_, period)| period.contains(&machine.now));
        *faults = present.map(|(fault, _)| fault).collect();
        machine.filter = PacketFilter {
            drops_all: faults.contains(&Fault::ZoneFailure(get_zone(*id))),
            drops_peers: faults.contains(&Fault::PeerPartition(*id)),
        };
        machine.has_cpu_steal = faults.contains(&Fault::CpuSteal(*id));
        machine.slowdown = faults.iter().find_map(|fault| match fault {
            Fault::Slow(node, slowdown) if node == id => Some(*slowdown),
            _ => None,
        });
        machine.is_listening = !faults.contains(&Fault::Restart);
        if machine.is_listening {
            process.get_or_insert_with(|| Process::start(machine, deployment, *id, storage));
        } else if process.take().is_some() {
            machine.close_all_connections();
            machine.cancel_timers(|timer| *timer != Timer::UpdateFaults);
            storage.discard_volatile_state();
        }
        self.handle_deferred_inputs();
    }

    fn handle_deferred_inputs(&mut self) {
        std::mem::take(&mut self.deferred_inputs)
            .into_iter()
            .for_each(|input| self.handle_input(input));
    }
}
