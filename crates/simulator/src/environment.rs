//! What all hosts and clients share: virtual time, randomness, the network and the observer.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Deref, DerefMut};
use std::time::Duration;

use freshledger_protocol::NodeId;
use freshledger_verifier::TrustedManifest;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::client::ClientEvent;
use crate::deployment::build_manifest;
use crate::host::HostEvent;
use crate::network::Network;
use crate::observer::Observer;
use crate::{Config, Counter, Fault};

/// The only source of randomness. The algorithm is named, so a seed is portable.
pub(crate) struct Random(Xoshiro256PlusPlus);

impl Random {
    pub(crate) fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub(crate) fn choose_from<T: Copy>(&mut self, values: &[T]) -> T {
        values[self.random_range(0..values.len())]
    }

    /// Returns between half and one and a half times `mean`.
    pub(crate) fn add_jitter(&mut self, mean: Duration) -> Duration {
        mean * self.random_range(512..1_536) / 1_024
    }

    /// Returns between 100 microseconds and `max`, log-uniformly, since races occur at every scale.
    pub(crate) fn draw_duration(&mut self, max: Duration) -> Duration {
        let halving_count = self.random_range(0..(max.as_micros() / 100).ilog2());
        max / (1 << halving_count) * self.random_range(512..=1_024) / 1_024
    }
}

impl Deref for Random {
    type Target = Xoshiro256PlusPlus;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Random {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

pub(crate) enum Event {
    Host(NodeId, HostEvent),
    Client(usize, ClientEvent),
    Fault(Fault),
}

pub(crate) struct Environment {
    pub(crate) config: Config,
    pub(crate) manifest: TrustedManifest,
    pub(crate) now: Duration,
    pub(crate) random: Random,
    pub(crate) network: Network,
    pub(crate) observer: Observer,
    /// Ordered by time in nanoseconds, then by creation.
    events: BTreeMap<(u64, u64), Box<Event>>,
    last_id: u64,
}

impl Environment {
    pub(crate) fn new(config: Config, random: Random) -> Self {
        Self {
            manifest: build_manifest(&config),
            now: Duration::ZERO,
            random,
            network: Network::default(),
            observer: Observer::new(&config),
            events: BTreeMap::new(),
            last_id: 0,
            config,
        }
    }

    /// Returns a number above all that it has returned before.
    pub(crate) fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub(crate) fn schedule_event(&mut self, delay: Duration, event: Event) {
        let key = ((self.now + delay).as_nanos() as u64, self.allocate_id());
        self.events.insert(key, Box::new(event));
    }

    /// Advances time to the next event and returns it, or to `deadline` if that comes first.
    pub(crate) fn pop_event(&mut self, deadline: Duration) -> Option<Event> {
        let entry = self.events.first_entry();
        let entry = entry.filter(|entry| Duration::from_nanos(entry.key().0) <= deadline);
        self.now = entry.as_ref().map_or(deadline, |entry| Duration::from_nanos(entry.key().0));
        entry.map(|entry| *entry.remove())
    }

    pub(crate) fn cancel_scheduled_faults(&mut self) {
        self.events.retain(|_, event| !matches!(**event, Event::Fault(_)));
    }

    /// Delivers every peer frame that is in flight now.
    pub(crate) fn end_frame_delays(&mut self) {
        let frames = self
            .events
            .extract_if(.., |_, event| matches!(**event, Event::Host(_, HostEvent::Frame { .. })));
        for (_, event) in frames.collect::<Vec<_>>() {
            self.schedule_event(Duration::ZERO, *event);
        }
    }

    pub(crate) fn increment_counter(&mut self, counter: Counter) {
        self.observer.statistics.add_count(counter, 1);
    }

    pub(crate) fn trace_line(&self, line: fmt::Arguments) {
        if self.config.is_traced {
            eprintln!("{:>11.6} {line}", self.now.as_secs_f64());
        }
    }
}
