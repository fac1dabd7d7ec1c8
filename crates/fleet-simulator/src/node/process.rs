//! One run of a node's process: it routes inputs between the core thread, the storage and the sessions.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use freshledger_protocol::{NodeId, ShardMask};
use freshledger_service::{
    Completion, DiskRead, SERVICE_TICK_INTERVAL, Service, ServiceConfig, WINDOW_MAX_DEFAULT,
};

use super::backend::MeteredBackend;
use super::connection::Connection;
use super::core_thread::CoreThread;
use super::events::{CoreInput, NodeMachine, Timer};
use super::gateway::{GatewayInput, GatewayTask};
use super::storage::{Storage, get_disk_time};
use crate::deployment::Deployment;
use crate::machine::{ConnectionId, Message, RunQueue, SocketEvent, to_instant};
use crate::{ClientRoute, Gauge, Slowdown};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Task {
    Session(ConnectionId),
    Gateway,
}

pub(super) struct Process {
    core: CoreThread,
    service: Arc<Service<ConnectionId>>,
    connections: BTreeMap<ConnectionId, Box<Connection>>,
    run_queue: RunQueue<Task, Timer>,
    gateway: Option<GatewayTask>,
    /// The unfinished reads with their results, oldest first.
    disk_reads: VecDeque<(ConnectionId, Completion, Option<DiskRead<ConnectionId>>)>,
    /// As of the core's last batch.
    leased_shards: ShardMask,
    path_padding_bytes: usize,
}

impl Process {
    pub(super) fn start(
        machine: &mut NodeMachine,
        deployment: &Deployment,
        id: NodeId,
        storage: &Storage,
    ) -> Self {
        let service = Service::new(ServiceConfig {
            shard_count: deployment.manifest.shard_count,
            hosted_shards: storage.shards.keys().copied().collect(),
            window_bytes_max: WINDOW_MAX_DEFAULT,
            spare_count_max: usize::MAX,
            waiting_call_count_max: usize::MAX,
        });
        machine.schedule_timer(machine.now + SERVICE_TICK_INTERVAL, Timer::TickService);
        Self {
            core: CoreThread::start(machine, deployment, id, storage),
            service: Arc::new(service.with_window_divisor(machine.config.scale as usize)),
            connections: BTreeMap::new(),
            run_queue: RunQueue::new(Timer::RunSession),
            gateway: (machine.config.route != ClientRoute::WithoutGateways)
                .then(|| GatewayTask::new(machine, deployment, id)),
            disk_reads: VecDeque::new(),
            leased_shards: ShardMask::EMPTY,
            path_padding_bytes: deployment.dataset.path_padding_bytes,
        }
    }

    pub(super) fn handle_timer(
        &mut self,
        machine: &mut NodeMachine,
        storage: &mut Storage,
        timer: Timer,
    ) {
        match timer {
            Timer::UpdateFaults | Timer::Resume => {}
            Timer::RunCore => self.run_core(machine, storage),
            Timer::RunSession => match self.run_queue.start_task() {
                Task::Session(id) => self.run_session(machine, storage, id),
                Task::Gateway => self.run_gateway(machine),
            },
            Timer::WakeGateway => {
                if self.gateway.as_mut().is_some_and(|gateway| gateway.wakeup.take_due(machine.now))
                {
                    self.run_queue.wake_task(machine, Task::Gateway);
                }
            }
            Timer::WakeSession(id) => {
                let connection = self.connections.get_mut(&id);
                if connection.is_some_and(|connection| connection.wakeup.take_due(machine.now)) {
                    self.run_queue.wake_task(machine, Task::Session(id));
                }
            }
            Timer::TickService => self.tick_service(machine),
            Timer::FinishSync => {
                storage.finish_sync(machine);
                self.core.queue_input(machine, CoreInput::WalSynced(storage.get_synced_sequence()));
            }
            Timer::FinishDiskRead => {
                let (id, completion, _) = self.disk_reads.pop_front().expect("each has a timer");
                self.queue_completion(machine, id, completion);
            }
            Timer::ApplyEntries => {
                for entry in storage.apply_entries(machine) {
                    self.core.queue_input(machine, CoreInput::Applied(entry));
                }
            }
        }
        self.deliver_notifications(machine);
    }

    pub(super) fn handle_socket_event(
        &mut self,
        machine: &mut NodeMachine,
        id: ConnectionId,
        event: SocketEvent,
    ) {
        match event {
            _ if id.client_index.is_none() => self.core.handle_socket_event(machine, id, event),
            _ if let Some(gateway) =
                self.gateway.as_mut().filter(|_| id.initiator == machine.index) =>
            {
                gateway.upstream.socket_events.push((id, event));
                self.run_queue.wake_task(machine, Task::Gateway);
            }
            SocketEvent::Received(Message::Syn) => {}
            SocketEvent::Received(message) => {
                let accept_connection =
                    || Box::new(Connection::new(machine, Arc::clone(&self.service), id));
                self.connections
                    .entry(id)
                    .or_insert_with(accept_connection)
                    .messages
                    .push_back(message);
                self.run_queue.wake_task(machine, Task::Session(id));
            }
            SocketEvent::Writable => self.run_queue.wake_task(machine, Task::Session(id)),
            SocketEvent::Closed => self.close_connection(machine, id),
        }
    }

    fn run_core(&mut self, machine: &mut NodeMachine, storage: &mut Storage) {
        self.core.run_batch(machine, storage);
        for (id, completion) in std::mem::take(&mut self.core.completions) {
            self.queue_completion(machine, id, completion);
        }
        let has_lease = |shard: &_| machine.now < self.core.node.get_lease_expiry(*shard);
        self.leased_shards = storage.shards.keys().copied().filter(has_lease).collect();
        self.service.handle_peer_round_trip(self.core.node.get_peer_round_trip());
        if let Some(shares) = self.core.node.poll_avoided_shares() {
            self.service.handle_quorum_delay(self.core.node.get_quorum_delay());
            self.service.handle_queue_waits(self.core.node.get_queue_waits());
            let percent = shares.0.iter().map(|(_, percent)| *percent).max().unwrap_or(0);
            machine.raise_gauge(Gauge::AvoidedPercent, percent.into());
            let delays = self.service.exchange_delays(to_instant(machine.now), shares);
            self.core.node.handle_service_delays(delays);
        }
        if let Some(silent_peers) = self.core.poll_silent_peers() {
            self.service.handle_silent_peers(to_instant(machine.now), silent_peers);
        }
    }

    fn run_session(&mut self, machine: &mut NodeMachine, storage: &Storage, id: ConnectionId) {
        let mut backend = MeteredBackend::new(storage, self.leased_shards, self.path_padding_bytes);
        backend.is_gateway = self.gateway.is_some();
        backend.has_cold_pages =
            matches!(machine.slowdown, Some(Slowdown::SlowDisk | Slowdown::HungDisk));
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.run_session(machine, &mut self.core, &backend);
            for (batch, job) in connection.disk_jobs.drain(..) {
                let result = Completion::Proven(batch, job.request.shard, backend.prove_job(&job));
                let read = self.service.track_disk_read(to_instant(machine.now), &job);
                self.disk_reads.push_back((id, result, read));
                machine.schedule_timer(machine.now + get_disk_time(machine), Timer::FinishDiskRead);
            }
            let (must_close, has_input) =
                (connection.must_close, !connection.completions.is_empty());
            for input in std::mem::take(&mut connection.gateway_inputs) {
                self.queue_gateway_input(machine, id, input);
            }
            if must_close {
                self.close_connection(machine, id);
            } else if has_input {
                self.run_queue.wake_task(machine, Task::Session(id));
            }
        }
        if machine.config.is_traced {
            let stages =
                backend.restore_stages.take().into_iter().map(|times| (machine.now, times));
            machine.recording.restore_stages.extend(stages);
        }
        match id.is_upstream() {
            true => self.run_queue.finish_paced_task(machine, backend.cpu_time.get()),
            false => self.run_queue.finish_task(machine, backend.cpu_time.get()),
        }
    }

    fn queue_gateway_input(
        &mut self,
        machine: &mut NodeMachine,
        id: ConnectionId,
        input: GatewayInput,
    ) {
        if let Some(gateway) = &mut self.gateway {
            gateway.inputs.push((id, input));
            self.run_queue.wake_task(machine, Task::Gateway);
        }
    }

    fn run_gateway(&mut self, machine: &mut NodeMachine) {
        let gateway = self.gateway.as_mut().expect("only a gateway wakes this task");
        let cpu_time = gateway.run_until_idle(machine);
        for (id, completion) in std::mem::take(&mut gateway.completions) {
            self.queue_completion(machine, id, completion);
        }
        self.run_queue.finish_paced_task(machine, cpu_time);
    }

    fn tick_service(&mut self, machine: &mut NodeMachine) {
        self.service.handle_tick(to_instant(machine.now), machine.segment_counts);
        machine.schedule_timer(machine.now + SERVICE_TICK_INTERVAL, Timer::TickService);
        if !machine.filter.drops_all {
            let load = self.service.get_load();
            machine.raise_gauge(Gauge::Connections, self.connections.len());
            machine.raise_gauge(Gauge::WindowBytes, load.window_bytes);
            machine
                .raise_gauge(Gauge::WaitingRequests, load.waiting_count + load.waiting_call_count);
            machine.raise_gauge(Gauge::MemoryBytes, load.request_bytes + load.response_bytes);
        }
    }

    fn deliver_notifications(&mut self, machine: &mut NodeMachine) {
        while let Some((id, notification)) = self.service.poll_notification(to_instant(machine.now))
        {
            self.queue_completion(machine, id, Completion::Notified(notification));
        }
    }

    fn queue_completion(
        &mut self,
        machine: &mut NodeMachine,
        id: ConnectionId,
        completion: Completion,
    ) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.completions.push(completion);
            self.run_queue.wake_task(machine, Task::Session(id));
        }
    }

    fn close_connection(&mut self, machine: &mut NodeMachine, id: ConnectionId) {
        machine.close_connection(id);
        if let Some(connection) = self.connections.remove(&id)
            && let Some(input) = connection.cancel_requests(machine, &mut self.core)
        {
            self.queue_gateway_input(machine, id, input);
        }
        self.deliver_notifications(machine);
    }
}
