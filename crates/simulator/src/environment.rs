//! What all hosts and clients share: virtual time, randomness, the network and the observer.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::{Duration, Instant};

use freshledger_protocol::{
    Cell, Epoch, Manifest, NodeId, SignedCredential, SignedManifest, Transition, TransitionReason,
};
use freshledger_verifier::TrustedManifest;
use freshledger_wire::LearnerList;
use rand::RngExt;

use crate::deployment::{build_credential, build_manifest, sign_manifest};
use crate::event::{ConnectionId, Event, HostEvent, MembershipView, NodeMessage};
use crate::network::{MESSAGE_DELAY_MAX, Network, RETRANSMISSION_DELAY_MAX, Stream};
use crate::observer::Observer;
use crate::random::Random;
use crate::violation::build_violation;
use crate::{Config, Counter, LinkState, Violation};

pub(crate) struct Environment {
    pub(crate) config: Config,
    pub(crate) manifest: TrustedManifest,
    pub(crate) learners: LearnerList,
    /// The hosts that were installed as spares.
    pub(crate) spares: Vec<NodeId>,
    /// The cell and the epoch of each replacement that an admin has requested. It may be in a log.
    pub(crate) requested_epochs: Vec<(usize, Epoch)>,
    pub(crate) credential: SignedCredential,
    /// The instant at which every clock reads zero. Only differences from it affect a run.
    pub(crate) origin: Instant,
    pub(crate) now: Duration,
    pub(crate) random: Random,
    pub(crate) network: Network,
    pub(crate) observer: Observer,
    /// Whether a script has reported a head from another world.
    pub(crate) has_lost_history: bool,
    /// For each voter, when each other voter sent the newest of its frames that has arrived.
    pub(crate) voter_send_times: BTreeMap<NodeId, BTreeMap<NodeId, Duration>>,
    /// As of each node's last flush, if its manifest is chained.
    pub(crate) membership_views: BTreeMap<NodeId, MembershipView>,
    /// The nodes that have ever run a lying coordinator.
    pub(crate) forging_nodes: BTreeSet<NodeId>,
    /// The connections on which a gateway has lied.
    pub(crate) forged_connections: BTreeSet<ConnectionId>,
    /// Ordered by time in nanoseconds, then by creation.
    events: BTreeMap<(u64, u64), Box<Event>>,
    last_id: u64,
}

impl Environment {
    pub(crate) fn new(config: Config, random: Random) -> Self {
        let (manifest, mut observer) = (build_manifest(&config), Observer::new(&config));
        observer.record_members(&manifest.cells[0]);
        Self {
            learners: LearnerList::new(manifest.cluster_id),
            manifest,
            spares: Vec::new(),
            requested_epochs: Vec::new(),
            credential: build_credential(),
            origin: Instant::now(),
            now: Duration::ZERO,
            random,
            network: Network::default(),
            observer,
            has_lost_history: false,
            voter_send_times: BTreeMap::new(),
            membership_views: BTreeMap::new(),
            forging_nodes: BTreeSet::new(),
            forged_connections: BTreeSet::new(),
            events: BTreeMap::new(),
            last_id: 0,
            config,
        }
    }

    /// Makes `manifest` the operator's newest. No node is told.
    pub(crate) fn publish_manifest(&mut self, manifest: Manifest) {
        self.trace_line(format_args!("the operator signs manifest version {}", manifest.version));
        manifest.cells.iter().for_each(|cell| self.observer.record_members(cell));
        self.manifest = sign_manifest(manifest);
    }

    /// Checks the links of a chain that a node has adopted, and adds them to the operator's manifest.
    pub(crate) fn record_links(&mut self, chain: &SignedManifest) -> Result<(), Violation> {
        let (root_key, position) =
            (*self.manifest.root_key(), self.manifest.signed().get_position());
        chain.get_links().iter().try_for_each(|link| self.observer.decisions.check_link(link))?;
        let new_links = Vec::from_iter(chain.list_links_after(&position).cloned());
        if new_links.is_empty() {
            return Ok(());
        }
        let mut merged = self.manifest.signed().clone();
        for link in new_links {
            let Transition { epoch, retired, reason, .. } = *link.get_transition();
            let successor = link.get_transition().get_successor().id;
            self.trace_line(format_args!(
                "epoch {epoch}: {successor} replaces {retired} ({reason})"
            ));
            self.increment_counter(match reason {
                TransitionReason::Silent | TransitionReason::CrashLoop => Counter::SilentMemberLink,
                TransitionReason::HungDisk => Counter::HungDiskLink,
                TransitionReason::Slow => Counter::SlowMemberLink,
                TransitionReason::Spread => Counter::SpreadLink,
                TransitionReason::Operator => Counter::OperatorLink,
            });
            merged
                .append_links(&root_key, &[link])
                .map_err(|it| build_violation!(OneSuccessor, "{it}"))?;
            merged
                .get_unverified()
                .cells
                .iter()
                .for_each(|cell| self.observer.record_members(cell));
        }
        self.manifest = TrustedManifest::open(&root_key, merged).expect("each link was verified");
        Ok(())
    }

    /// Returns the index of the cell of `node`. All learners follow the first.
    pub(crate) fn get_cell_index(&self, node: NodeId) -> usize {
        self.manifest.find_host_cell(node).unwrap_or(0)
    }

    /// Returns the cell of `node` in the operator's manifest.
    pub(crate) fn get_cell(&self, node: NodeId) -> &Cell {
        self.manifest.find_cell(self.get_cell_index(node)).expect("the manifest has the cell")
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

    fn draw_delay(&mut self) -> Duration {
        let mut delay = self.config.network_delay;
        if self.config.has_network_jitter {
            delay = self.random.add_jitter(delay);
        }
        if self.random.random_bool(self.config.delay_probability) {
            delay += self.random.draw_duration(MESSAGE_DELAY_MAX);
        }
        delay
    }

    pub(crate) fn send_message(&mut self, event: Event) {
        if !self.random.random_bool(self.config.loss_probability) {
            let delay = self.draw_delay();
            self.schedule_event(delay, event);
        }
    }

    /// Delivers `event` after the earlier ones of `stream`.
    pub(crate) fn send_in_order(&mut self, stream: &mut Stream, event: Event) {
        let mut delay = self.draw_delay();
        if self.random.random_bool(self.config.loss_probability) {
            delay += self.random.draw_duration(RETRANSMISSION_DELAY_MAX);
        }
        stream.arrival_time = stream.arrival_time.max(self.now + delay);
        self.schedule_event(stream.arrival_time - self.now, event);
    }

    /// Answers a message for a connection that its host does not have.
    pub(crate) fn send_reset(&mut self, id: ConnectionId) {
        self.send_in_order(&mut Stream::default(), id.build_client_event(NodeMessage::Reset));
    }

    pub(crate) fn send_frame(&mut self, from: NodeId, to: NodeId, frame: Vec<u8>) {
        let (sent_at, sender_view) = (self.now, self.membership_views.get(&from).cloned());
        let event = Event::Host(to, HostEvent::Frame { from, frame, sent_at, sender_view });
        if let Some(event) = self.network.route_frame(from, to, event) {
            self.send_message(event);
        }
    }

    pub(crate) fn set_link_state(&mut self, from: NodeId, to: NodeId, state: LinkState) {
        for event in self.network.set_link_state(from, to, state) {
            self.schedule_event(Duration::ZERO, event);
        }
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
