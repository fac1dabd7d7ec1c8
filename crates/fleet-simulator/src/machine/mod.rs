//! The hardware and the kernel of one host: its clock, timers, stalls, link and sockets.

mod link;
mod packet;
mod probe;
mod run_queue;
mod shared_hosts;
mod sockets;
mod tcp;
mod time;

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use freshledger_merkle::log::hash_leaf;
use freshledger_protocol::encode;
use freshledger_service::SegmentCounts;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, Pareto};

use self::link::Link;
pub(crate) use self::packet::{ConnectionId, GATEWAY_INDEX, Message, Packet};
pub(crate) use self::run_queue::RunQueue;
pub(crate) use self::shared_hosts::SharedHosts;
use self::sockets::Socket;
use self::time::EventQueue;
pub(crate) use self::time::{Wakeup, to_instant, to_virtual_time};
use crate::costs::{
    LOSS_PROBABILITY, SLOW_LINK_DELAY, STALL_DURATION_MAX, STALL_DURATION_MIN, STALL_SHAPE,
    STEAL_STALL_RATE,
};
use crate::{Config, Counter, Gauge, Recording, Slowdown};

pub(crate) enum SocketEvent {
    Received(Message),
    /// The send buffer has accepted all queued messages.
    Writable,
    Closed,
}

/// What a machine passes to its process.
pub(crate) enum Input<Timer> {
    Timer(Timer),
    Socket(ConnectionId, SocketEvent),
}

enum Event<Timer> {
    Timer(Timer),
    SocketTimeout(ConnectionId),
    /// A packet enters the link.
    Arrival(Packet),
    /// A packet leaves the link.
    Reception(Packet),
    /// A stall of the Poisson process, which does not depend on the load.
    TimedStall,
    /// A packet has woken a virtual CPU that must wait for its host.
    PacketStall,
}

/// The packets that a machine drops, in both directions.
#[derive(Default)]
pub(crate) struct PacketFilter {
    pub(crate) drops_all: bool,
    pub(crate) drops_peers: bool,
}

impl PacketFilter {
    fn drops_packet(&self, packet: &Packet) -> bool {
        self.drops_all || (self.drops_peers && packet.connection.client_index.is_none())
    }
}

pub(crate) struct Machine<Timer> {
    pub(crate) config: Config,
    pub(crate) index: u32,
    pub(crate) now: Duration,
    pub(crate) rng: SmallRng,
    /// Separate, so that two designs meet the same stalls under one seed.
    stall_rng: SmallRng,
    pub(crate) recording: Recording,
    /// The packets that were sent in this step, with their arrival times.
    pub(crate) outbox: Vec<(Duration, Packet)>,
    pub(crate) filter: PacketFilter,
    pub(crate) is_listening: bool,
    pub(crate) segment_counts: SegmentCounts,
    events: EventQueue<Event<Timer>>,
    inputs: VecDeque<Input<Timer>>,
    link: Link,
    pub(crate) has_cpu_steal: bool,
    pub(crate) slowdown: Option<Slowdown>,
    /// On one core, the work of other threads that the next session waits for.
    priority_cpu_time: Duration,
    /// For each destination, the arrival time of the last packet. No later one overtakes it.
    arrival_times: Vec<Duration>,
    sockets: HashMap<ConnectionId, Box<Socket>>,
    connection_count: u32,
}

/// Returns the time of the next event after `time` of a Poisson process with `rate` events a second.
pub(crate) fn sample_next_time(rng: &mut SmallRng, time: Duration, rate: f64) -> Duration {
    let interval = Duration::try_from_secs_f64(rng.sample::<f64, _>(Exp1) / rate);
    time.saturating_add(interval.unwrap_or(Duration::MAX))
}

impl<Timer> Machine<Timer> {
    pub(crate) fn new(config: Config, index: u32) -> Self {
        let mut rng = SmallRng::from_seed(hash_leaf(&encode(&(config.seed, index))));
        let mut machine = Self {
            config,
            index,
            now: Duration::ZERO,
            stall_rng: SmallRng::from_rng(&mut rng),
            rng,
            recording: Recording::default(),
            outbox: Vec::new(),
            filter: PacketFilter::default(),
            is_listening: false,
            segment_counts: SegmentCounts::default(),
            events: EventQueue::new(),
            inputs: VecDeque::new(),
            link: Link::default(),
            has_cpu_steal: false,
            slowdown: None,
            priority_cpu_time: Duration::ZERO,
            arrival_times: vec![
                Duration::ZERO;
                (config.count_nodes() + config.load_host_count) as usize
            ],
            sockets: HashMap::new(),
            connection_count: 0,
        };
        machine.schedule_stall();
        machine
    }

    pub(crate) fn schedule_timer(&mut self, time: Duration, timer: Timer) {
        self.events.push(time, Event::Timer(timer));
    }

    /// Schedules `timer`, unless `wakeup` has one at or before `time`.
    pub(crate) fn schedule_wakeup(&mut self, wakeup: &mut Wakeup, time: Duration, timer: Timer) {
        if wakeup.lower_to(time) {
            self.schedule_timer(time, timer);
        }
    }

    pub(crate) fn schedule_arrival(&mut self, time: Duration, packet: Packet) {
        self.events.push(time, Event::Arrival(packet));
    }

    pub(crate) fn cancel_timers(&mut self, is_canceled: impl Fn(&Timer) -> bool) {
        let mut events = std::mem::replace(&mut self.events, EventQueue::new());
        while let Some((time, event)) = events.pop_before(Duration::MAX) {
            if !matches!(&event, Event::Timer(timer) if is_canceled(timer)) {
                self.events.push(time, event);
            }
        }
    }

    pub(crate) fn add_count(&mut self, counter: Counter, count: u64) {
        self.recording.add_count(self.now, counter, count);
    }

    /// Load hosts have no gauges.
    pub(crate) fn raise_gauge(&mut self, gauge: Gauge, value: usize) {
        if self.index < self.config.count_nodes() {
            self.recording.raise_gauge(self.now, gauge, value as u64);
        }
    }

    /// Returns how long all cores together take for work of `cpu_time`.
    pub(crate) fn scale_cpu_time(&self, cpu_time: Duration) -> Duration {
        let is_pinned = self.slowdown == Some(Slowdown::OneCore);
        cpu_time * self.config.scale / if is_pinned { 1 } else { self.config.core_count }
    }

    /// Notes that a thread with a higher priority than the sessions has run for `duration`.
    pub(crate) fn preempt_sessions(&mut self, duration: Duration) {
        if self.slowdown == Some(Slowdown::OneCore) {
            self.priority_cpu_time += duration;
        }
    }

    /// Advances the clock to the next input of the process, if there is one before `end`.
    pub(crate) fn poll_input(&mut self, end: Duration) -> Option<Input<Timer>> {
        while self.inputs.is_empty() && self.now < end {
            let (time, event) = self.events.pop_before(end)?;
            self.now = self.now.max(time);
            match event {
                Event::Timer(timer) => return Some(Input::Timer(timer)),
                Event::SocketTimeout(connection) => self.handle_socket_timeout(connection),
                Event::Arrival(packet) => self.queue_arrival(packet),
                Event::Reception(packet) => self.receive_packet(packet),
                Event::TimedStall => self.run_timed_stall(),
                Event::PacketStall => self.run_stall(),
            }
        }
        self.inputs.pop_front()
    }

    fn schedule_stall(&mut self) {
        let rate = if self.has_cpu_steal { STEAL_STALL_RATE } else { self.config.stall_rate };
        let time = sample_next_time(&mut self.stall_rng, self.now, rate.into());
        self.events.push(time, Event::TimedStall);
    }

    fn run_timed_stall(&mut self) {
        if self.has_cpu_steal || !self.config.is_calibrated {
            self.run_stall();
        }
        self.schedule_stall();
    }

    /// The hypervisor withholds all CPUs. The events meanwhile are handled at the end, in order.
    fn run_stall(&mut self) {
        let distribution = Pareto::new(STALL_DURATION_MIN.as_secs_f64(), STALL_SHAPE);
        let seconds = self.stall_rng.sample(distribution.expect("both parameters are positive"));
        let duration = Duration::from_secs_f64(seconds).min(STALL_DURATION_MAX);
        self.link.add_stall(self.now, duration);
        self.now += duration;
    }

    fn send_packet(&mut self, packet: Packet) {
        self.add_count(Counter::Packets, 1);
        packet.find_counter().into_iter().for_each(|counter| self.add_count(counter, 1));
        let Some(sent_at) = self.queue_on_link(&packet) else { return };
        let mut delay = self.rng.random_range(self.config.get_costs().propagation_delay);
        if self.slowdown == Some(Slowdown::Delay) {
            delay += SLOW_LINK_DELAY;
        }
        let arrival_time = &mut self.arrival_times[packet.destination as usize];
        *arrival_time = (sent_at + delay).max(*arrival_time);
        self.outbox.push((*arrival_time, packet));
    }

    fn queue_arrival(&mut self, packet: Packet) {
        if let Some(received_at) = self.queue_on_link(&packet) {
            self.events.push(received_at, Event::Reception(packet));
        }
    }

    /// Returns when `packet` has passed the link, or `None` if it is dropped.
    fn queue_on_link(&mut self, packet: &Packet) -> Option<Duration> {
        if self.filter.drops_packet(packet)
            || (self.slowdown == Some(Slowdown::Loss) && self.rng.random_bool(LOSS_PROBABILITY))
        {
            return None;
        }
        let Config { is_calibrated, scale, packets_per_stall, .. } = self.config;
        if is_calibrated && self.stall_rng.random_ratio(packet.get_weight(scale), packets_per_stall)
        {
            self.events.push(self.now, Event::PacketStall);
        }
        let passed_at = self.link.queue_packet(&self.config, self.now, packet);
        match passed_at {
            Some(time) => {
                let duration = Link::compute_duration(&self.config, packet);
                self.add_count(Counter::LinkTime, duration.as_nanos() as u64);
                self.raise_gauge(Gauge::LinkDelay, (time - self.now).as_micros() as usize)
            }
            None => self.add_count(Counter::Drops, 1),
        }
        passed_at
    }
}
