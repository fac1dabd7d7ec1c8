//! The state that all sessions of a node share.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use freshledger_protocol::{NodeId, ShardMask};
use freshledger_replica::consensus::{MemberQueueWaits, ServiceDelays};
use freshledger_wire::AvoidedShares;
use freshledger_wire::schedule::{Class, PerClass};
use parking_lot::Mutex;

use crate::admission::{Admission, Decision, Load};
use crate::call_admission::{CallAdmission, CallDecision};
use crate::delay_probe::DelayProbe;
use crate::member_watch::MemberWatch;
use crate::window::SegmentCounts;

/// The fixed inputs of a [`Service`].
#[derive(Debug, Clone, Copy)]
pub struct ServiceConfig {
    /// The number of shards in the cluster.
    pub shard_count: u8,
    /// The shards of this node's cell.
    pub hosted_shards: ShardMask,
    /// The largest window.
    pub window_bytes_max: usize,
    /// The most spare connections. Further ones are refused, so that they displace no other.
    pub spare_count_max: usize,
    /// Likewise for the restores that wait for their admission.
    pub waiting_call_count_max: usize,
}

/// An input that the runtime passes to [`Session::handle_notification`](crate::Session::handle_notification).
pub enum Notification {
    /// A restore's wait has ended.
    CallDecided(CallDecision),
    /// A request's wait has ended.
    Decided(Decision),
    /// The member that the session watches has changed its state.
    MemberChanged,
}

/// The state that all sessions of a node share. An `Address` is the runtime's way to reach a session.
///
/// The runtime drains [`Self::poll_notification`] after each input to the service or to a session,
/// and after it drops a session.
pub struct Service<Address> {
    pub(crate) config: ServiceConfig,
    pub(crate) admission: Admission<Address>,
    /// Admits the calls to the node's gateway. Their memory counts in `admission`.
    pub(crate) call_window: Admission<Address>,
    pub(crate) calls: CallAdmission<Address>,
    pub(crate) members: Mutex<MemberWatch<Address>>,
    pub(crate) delays: Mutex<DelayProbe>,
    /// Whether `members` may have outdated watchers. It changes only under that lock.
    has_member_change: AtomicBool,
    /// Whether a client has asked for the signers' time, so that the ledger seems to hold expiries.
    pub(crate) is_time_expected: AtomicBool,
    /// For each shard, the largest size that this node has seen certified.
    pub(crate) certified_sizes: Vec<AtomicU64>,
    peer_round_trip_micros: AtomicU64,
    last_id: AtomicU64,
}

impl<Address: Clone> Service<Address> {
    /// Creates the service of a node without connections.
    pub fn new(config: ServiceConfig) -> Self {
        let admission = Admission::new(config.window_bytes_max);
        Self {
            config,
            calls: CallAdmission::new(admission.get_window_size(), config.waiting_call_count_max),
            admission,
            call_window: Admission::for_calls(config.window_bytes_max),
            members: Mutex::new(MemberWatch::new()),
            delays: Mutex::default(),
            has_member_change: AtomicBool::new(false),
            is_time_expected: AtomicBool::new(false),
            certified_sizes: (0..config.shard_count).map(|_| AtomicU64::new(0)).collect(),
            peer_round_trip_micros: AtomicU64::new(0),
            last_id: AtomicU64::new(0),
        }
    }

    /// Divides every size of the window by `divisor`, for a simulated machine that is as much slower.
    #[must_use]
    pub fn with_window_divisor(mut self, divisor: usize) -> Self {
        (self.admission.window_divisor, self.call_window.window_divisor) = (divisor, divisor);
        self
    }

    /// Sizes the window of calls for a gateway with `worker_count` workers.
    #[must_use]
    pub fn with_worker_count(self, worker_count: usize) -> Self {
        self.call_window.set_worker_count(worker_count);
        self
    }

    /// Must be called every [`SERVICE_TICK_INTERVAL`](crate::SERVICE_TICK_INTERVAL).
    pub fn handle_tick(&self, now: Instant, segments: SegmentCounts) {
        self.delays.lock().record_segments(segments);
        let has_herd = self.calls.take_was_full();
        for admission in [&self.admission, &self.call_window] {
            admission.record_herd(has_herd);
            admission.handle_tick(segments, self.get_peer_round_trip());
        }
        let has_calls = self.call_window.connections.get_usage(Class::Restore) > 0;
        self.calls
            .handle_tick(now, self.get_admission(has_calls).get_class_window_size(Class::Restore));
        self.update_members(|members| {
            members.handle_tick(now);
            members.report_silent_peers(self.get_peer_round_trip());
        });
    }

    pub(crate) fn get_admission(&self, is_call: bool) -> &Admission<Address> {
        if is_call { &self.call_window } else { &self.admission }
    }

    fn get_peer_round_trip(&self) -> Duration {
        Duration::from_micros(self.peer_round_trip_micros.load(Ordering::Relaxed))
    }

    /// Takes a changed result of [`Node::list_silent_peers`](freshledger_replica::Node::list_silent_peers).
    pub fn handle_silent_peers(&self, now: Instant, silent_peers: &[NodeId]) {
        self.update_members(|members| {
            members.handle_silent_peers(silent_peers, now);
            members.report_silent_peers(self.get_peer_round_trip());
        });
    }

    /// Takes the result of [`Node::get_peer_round_trip`](freshledger_replica::Node::get_peer_round_trip).
    /// Each tick uses the newest.
    pub fn handle_peer_round_trip(&self, round_trip: Duration) {
        self.peer_round_trip_micros.store(round_trip.as_micros() as u64, Ordering::Relaxed);
    }

    /// Takes how late the next tick is. Sockets wait as long for a thread, while a runtime may let the
    /// core's certificates pass them.
    pub fn handle_wakeup_delay(&self, delay: Duration) {
        self.admission.set_wakeup_delay(delay);
        self.call_window.set_wakeup_delay(delay);
        self.calls.claims.set_wakeup_delay(delay);
    }

    /// Takes [`DiskQueue::compute_delay`](crate::DiskQueue::compute_delay) of each class. Each tick uses
    /// the newest.
    pub fn handle_disk_delays(&self, delays: PerClass<Duration>) {
        self.admission.set_disk_delays(delays);
    }

    /// Takes the result of [`Node::get_quorum_delay`](freshledger_replica::Node::get_quorum_delay),
    /// which changes only with a result of `poll_avoided_shares`.
    pub fn handle_quorum_delay(&self, delay: Duration) {
        self.admission.set_quorum_delay(delay);
    }

    /// Takes the result of [`Node::get_queue_waits`](freshledger_replica::Node::get_queue_waits), once
    /// for each result of `poll_avoided_shares`.
    pub fn handle_queue_waits(&self, MemberQueueWaits { own, peers }: MemberQueueWaits) {
        self.calls.balance_queue(own, &peers);
    }

    /// Takes a result of [`Node::poll_avoided_shares`](freshledger_replica::Node::poll_avoided_shares),
    /// and returns the delays for that node.
    pub fn exchange_delays(&self, now: Instant, shares: AvoidedShares) -> ServiceDelays {
        self.update_members(|members| members.handle_shares(shares));
        let (requests, calls) =
            (self.admission.take_queue_counts(), self.calls.take_queue_counts());
        let (queued_count, dequeued_count) =
            (requests.0 + calls.0, requests.1.saturating_add(calls.1));
        ServiceDelays { queued_count, dequeued_count, ..self.delays.lock().take_delays(now) }
    }

    /// Returns an input for the session at an address.
    pub fn poll_notification(&self, now: Instant) -> Option<(Address, Notification)> {
        if self.has_member_change.load(Ordering::Relaxed)
            && let Some(address) =
                self.update_members(|members| members.outdated_watchers.pop_front())
        {
            return Some((address, Notification::MemberChanged));
        }
        let decision = self.admission.poll_decision(now);
        if let Some((address, decision)) = decision.or_else(|| self.call_window.poll_decision(now))
        {
            return Some((address, Notification::Decided(decision)));
        }
        let (address, decision) = self.calls.poll_decision(now)?;
        Some((address, Notification::CallDecided(decision)))
    }

    /// Returns the gauges of admission.
    pub fn get_load(&self) -> Load {
        let load = self.admission.get_load();
        let waiting_count = load.waiting_count + self.call_window.get_load().waiting_count;
        Load { waiting_count, waiting_call_count: self.calls.count_waiting(), ..load }
    }

    /// Returns a new connection id or request handle.
    pub(crate) fn generate_id(&self) -> u64 {
        self.last_id.fetch_add(1, Ordering::Relaxed)
    }

    fn update_members<T>(&self, update: impl FnOnce(&mut MemberWatch<Address>) -> T) -> T {
        let mut members = self.members.lock();
        let result = update(&mut members);
        self.has_member_change.store(!members.outdated_watchers.is_empty(), Ordering::Relaxed);
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WINDOW_MAX_DEFAULT;

    #[test]
    fn least_window_of_calls_grows_with_the_workers_up_to_the_maximum() {
        let compute_mib = |worker_count| {
            let service = Service::<()>::new(ServiceConfig {
                shard_count: 1,
                hosted_shards: ShardMask::EMPTY,
                window_bytes_max: WINDOW_MAX_DEFAULT,
                spare_count_max: 1,
                waiting_call_count_max: 1,
            })
            .with_worker_count(worker_count);
            service.handle_tick(Instant::now(), SegmentCounts::default());
            service.call_window.get_window_size() >> 20
        };
        assert_eq!([0, 2, 6, 24].map(compute_mib), [8, 8, 18, 32]);
    }
}
