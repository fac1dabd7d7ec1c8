//! A machine that runs a part of the fleet and of each herd. Arrivals are an open loop.

mod workload;

use std::ops::Range;
use std::time::Duration;

use freshledger_protocol::NodeId;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use self::workload::{CHECKS_PER_CALL, Call, CallOutcome, Workload};
use crate::client_driver::ClientDriver;
use crate::deployment::{Deployment, get_machine_index};
use crate::machine::{Input, Machine, RunQueue, sample_next_time, to_virtual_time};
use crate::scenario::LOAD_START;
use crate::{CallKind, Disturbance, DisturbanceKind, SLOW_NODE};

/// Only `random` and `slow-cell` slow this node or fail its zone.
const PROBED_NODE: NodeId = NodeId(3);
const PROBE_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Clone, Copy)]
pub(crate) enum Timer {
    /// The next call of the stream at this index.
    StartCall(usize),
    /// The arrival of a herd's client, which was due at this time.
    StartRestore(Duration),
    SendProbe,
    RunClient,
    WakeClient(u32),
}

/// A Poisson process of the fleet's calls.
struct CallStream {
    /// `None` for writes.
    check_kind: Option<CallKind>,
    call_rate: f64,
    /// From the next call to the end of the stream.
    period: Range<Duration>,
}

pub(crate) struct LoadHost<'a> {
    pub(crate) machine: Machine<Timer>,
    deployment: &'a Deployment,
    workload: Workload<'a>,
    /// Separate, so that two designs get the same arrivals under one seed.
    arrival_rng: SmallRng,
    /// Separate from the delays of packets, so that a client prefers the same nodes in two such runs.
    client_rng: SmallRng,
    streams: Vec<CallStream>,
    /// The first `fleet_size` belong to the fleet, and the others to herds.
    clients: Vec<ClientDriver<CallOutcome>>,
    fleet_size: u32,
    run_queue: RunQueue<u32, Timer>,
    call_count: usize,
    /// The calls of overloads that are in progress, and the restores that have not ended.
    disturbance_call_count: usize,
}

impl<'a> LoadHost<'a> {
    pub(crate) fn new(deployment: &'a Deployment, host_index: u32) -> Self {
        let config = deployment.plan.config;
        let mut machine = Machine::new(config, config.count_nodes() + host_index);
        let mut host = Self {
            workload: Workload::new(&deployment.dataset, SmallRng::from_rng(&mut machine.rng)),
            arrival_rng: SmallRng::from_rng(&mut machine.rng),
            client_rng: SmallRng::from_rng(&mut machine.rng),
            machine,
            deployment,
            streams: Vec::new(),
            clients: Vec::new(),
            fleet_size: config.divide_count(config.client_count, host_index),
            run_queue: RunQueue::new(Timer::RunClient),
            call_count: 0,
            disturbance_call_count: 0,
        };
        for _ in 0..host.fleet_size {
            host.add_client();
        }
        if config.is_traced && host_index == 0 {
            host.machine.schedule_timer(config.warmup, Timer::SendProbe);
        }
        host.add_stream(Some(CallKind::Check), config.check_rate, LOAD_START..Duration::MAX);
        host.add_stream(None, config.write_rate, LOAD_START..Duration::MAX);
        for Disturbance { kind, period } in deployment.plan.disturbances.iter().cloned() {
            match kind {
                DisturbanceKind::Fault(_) => {}
                DisturbanceKind::Herd { client_count } => {
                    host.add_herd(config.divide_count(client_count, host_index), period);
                }
                DisturbanceKind::Overload { check_rate } => {
                    host.add_stream(Some(CallKind::OverloadCheck), check_rate, period);
                }
            }
        }
        host
    }

    fn add_client(&mut self) -> u32 {
        let index = self.clients.len() as u32;
        self.clients.push(ClientDriver::new(
            &self.machine,
            self.deployment,
            index,
            self.client_rng.random(),
        ));
        index
    }

    /// Adds this host's part of the fleet's `total_rate` of checks or writes.
    fn add_stream(
        &mut self,
        check_kind: Option<CallKind>,
        total_rate: u32,
        period: Range<Duration>,
    ) {
        let share = f64::from(self.fleet_size) / f64::from(self.machine.config.client_count);
        let call_rate = share * f64::from(total_rate) / check_kind.map_or(1.0, |_| CHECKS_PER_CALL);
        self.streams.push(CallStream { check_kind, call_rate, period });
        self.schedule_call(self.streams.len() - 1);
    }

    fn add_herd(&mut self, client_count: u32, period: Range<Duration>) {
        for _ in 0..client_count {
            let time = self.arrival_rng.random_range(period.start..=period.end);
            let connect_time = time + self.machine.config.get_costs().client_setup;
            self.machine.schedule_timer(connect_time, Timer::StartRestore(time));
            self.disturbance_call_count += 1;
        }
    }

    fn schedule_call(&mut self, stream_index: usize) {
        let CallStream { call_rate, period, .. } = &mut self.streams[stream_index];
        period.start = sample_next_time(&mut self.arrival_rng, period.start, *call_rate);
        self.machine.schedule_timer(period.start, Timer::StartCall(stream_index));
    }

    pub(crate) fn stop_arrivals(&mut self) {
        self.streams.iter_mut().for_each(|stream| stream.period.end = Duration::ZERO);
    }

    pub(crate) fn has_call(&self) -> bool {
        self.call_count > 0
    }

    pub(crate) fn has_disturbance_call(&self) -> bool {
        self.disturbance_call_count > 0
    }

    pub(crate) fn run_until(&mut self, end: Duration) {
        while let Some(input) = self.machine.poll_input(end) {
            match input {
                Input::Timer(Timer::StartCall(stream_index)) => self.start_fleet_call(stream_index),
                Input::Timer(Timer::StartRestore(time)) => self.start_restore(time),
                Input::Timer(Timer::SendProbe) => {
                    self.machine.send_probe(get_machine_index(PROBED_NODE));
                    self.machine
                        .schedule_timer(self.machine.now + PROBE_INTERVAL, Timer::SendProbe);
                }
                Input::Timer(Timer::RunClient) => self.run_client(),
                Input::Timer(Timer::WakeClient(index)) => {
                    if self.clients[index as usize].wakeup.take_due(self.machine.now) {
                        self.run_queue.wake_task(&mut self.machine, index);
                    }
                }
                Input::Socket(connection, event) => {
                    let index = connection.client_index.expect("a load host has no peers");
                    self.clients[index as usize].socket_events.push((connection, event));
                    self.run_queue.wake_task(&mut self.machine, index);
                }
            }
        }
    }

    fn start_fleet_call(&mut self, stream_index: usize) {
        let CallStream { check_kind, period: Range { start, end }, .. } =
            self.streams[stream_index];
        if start >= end {
            return;
        }
        self.schedule_call(stream_index);
        let index = self.arrival_rng.random_range(0..self.fleet_size);
        // The clients start one after another, during a quarter of the warmup.
        if start < LOAD_START + self.machine.config.warmup / 4 * index / self.fleet_size {
            return;
        }
        self.disturbance_call_count += usize::from(check_kind == Some(CallKind::OverloadCheck));
        let client = self.clients[index as usize].executor.client.clone();
        let call = match check_kind {
            Some(kind) => self.workload.build_check(client, kind, start),
            None => self.workload.build_write(client, start),
        };
        self.spawn_call(index, call);
    }

    fn start_restore(&mut self, started_at: Duration) {
        let index = self.add_client();
        let client = self.clients[index as usize].executor.client.clone();
        client.pin_heads(self.deployment.old_heads.clone()).expect("a new client has no head");
        let call =
            self.workload.build_restore(client, self.machine.config.working_set_size, started_at);
        self.spawn_call(index, call);
    }

    fn spawn_call(&mut self, index: u32, call: Call) {
        self.call_count += 1;
        self.clients[index as usize].executor.spawn_task(call);
        self.run_queue.wake_task(&mut self.machine, index);
    }

    fn run_client(&mut self) {
        let (index, machine) = (self.run_queue.start_task(), &mut self.machine);
        let client = &mut self.clients[index as usize];
        let cpu_time = client.run_until_idle(machine);
        if let Some(deadline) = client.executor.next_deadline().map(to_virtual_time) {
            machine.schedule_wakeup(&mut client.wakeup, deadline, Timer::WakeClient(index));
        }
        self.run_queue.finish_task(machine, cpu_time);
        while let Some(outcome) = client.executor.poll_output() {
            let mut record = self.workload.record_outcome(machine.now + cpu_time, outcome);
            record.began_at_slow_node = client.first_node == Some(SLOW_NODE);
            self.call_count -= 1;
            self.disturbance_call_count -= usize::from(!CallKind::STEADY.contains(&record.kind));
            machine.recording.calls.push(record);
        }
    }
}
