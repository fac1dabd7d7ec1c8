//! The node's one queue: requests wait here for the window, weighted by class.
//!
//! A [`FairQueue`] orders the requests of each class.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use freshledger_replica::RequestHandle;
use freshledger_wire::schedule::{Class, PerClass};
use parking_lot::Mutex;

use crate::budget::{Budget, Reservation};
use crate::bulk_window::BulkWindow;
use crate::disk_limit::DiskLimit;
use crate::fair_queue::{FairQueue, WaitingRequest};
use crate::tuning::{
    CALL_WINDOW_MIN, CALL_WINDOW_MIN_PER_WORKER, CLASS_WEIGHTS, CREDIT_MAX, CREDIT_WINDOW_COUNT,
    HERD_WEIGHT, MEMORY_BYTES_MAX, NOMINAL_ROUND_DURATION, WINDOW_MIN,
};
use crate::window::{SegmentCounts, Window};

/// The end of a request's wait. Dropping it returns the request's part of the window.
#[derive(Debug)]
pub struct Decision {
    pub(crate) handle: RequestHandle,
    /// `None` if the request has expired.
    pub(crate) window: Option<Reservation>,
}

/// The gauges of a node's admission.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Load {
    /// The cost that may be in progress.
    pub window_bytes: usize,
    /// Requests that wait for the window.
    pub waiting_count: usize,
    /// Restores that have not begun.
    pub waiting_call_count: usize,
    /// Memory of unanswered requests.
    pub request_bytes: usize,
    /// Memory of unsent responses.
    pub response_bytes: usize,
}

struct State<Address> {
    queues: PerClass<FairQueue<Address>>,
    /// Whether a request has waited since the last tick.
    was_full: bool,
    /// The requests that the window has admitted from each queue since [`Admission::take_queue_counts`].
    dequeued_counts: PerClass<u32>,
}

pub(crate) struct Admission<Address> {
    /// The cost in progress: estimated until a response is built, and then its bytes.
    pub(crate) in_progress: Budget,
    pub(crate) request_bytes: Budget,
    pub(crate) response_bytes: Budget,
    /// One for each connection with an unanswered request.
    pub(crate) connections: Budget,
    window: Mutex<Window>,
    bulk_window: Mutex<BulkWindow>,
    disk_limits: Mutex<PerClass<DiskLimit>>,
    state: Mutex<State<Address>>,
    /// Copies that a request reads without a lock.
    window_size: AtomicUsize,
    bulk_window_size: AtomicUsize,
    disk_limit_sizes: PerClass<AtomicUsize>,
    waiting_count: AtomicUsize,
    /// Whether restores have waited for their admission in the last tick.
    has_herd: AtomicBool,
    /// See [`Self::set_quorum_delay`].
    quorum_delay_micros: AtomicU64,
    pub(crate) window_divisor: usize,
}

impl<Address> Admission<Address> {
    pub(crate) fn new(window_max: usize) -> Self {
        let window = Window::new(window_max);
        Self {
            in_progress: Budget::default(),
            request_bytes: Budget::default(),
            response_bytes: Budget::default(),
            connections: Budget::default(),
            window_size: AtomicUsize::new(window.size()),
            window: Mutex::new(window),
            bulk_window: Mutex::new(BulkWindow::new()),
            bulk_window_size: AtomicUsize::new(usize::MAX),
            disk_limits: Mutex::default(),
            disk_limit_sizes: PerClass(Class::ALL.map(|_| AtomicUsize::new(usize::MAX))),
            state: Mutex::new(State {
                queues: PerClass::default(),
                was_full: false,
                dequeued_counts: PerClass::default(),
            }),
            waiting_count: AtomicUsize::new(0),
            has_herd: AtomicBool::new(false),
            quorum_delay_micros: AtomicU64::new(0),
            window_divisor: 1,
        }
    }

    /// Creates the admission of a gateway's calls.
    pub(crate) fn for_calls(window_max: usize) -> Self {
        let admission = Self::new(window_max);
        admission.set_worker_count(1);
        admission
    }

    /// Sets the least window of calls for a gateway with `worker_count` workers.
    pub(crate) fn set_worker_count(&self, worker_count: usize) {
        self.window.lock().size_min =
            CALL_WINDOW_MIN.max(worker_count * CALL_WINDOW_MIN_PER_WORKER);
    }

    pub(crate) fn get_window_size(&self) -> usize {
        let factor = 1 + self.get_quorum_delay().as_micros() / NOMINAL_ROUND_DURATION.as_micros();
        self.window_size.load(Ordering::Relaxed) * factor as usize / self.window_divisor
    }

    /// Returns the cost of `class` that may be in progress, apart from the node's window.
    fn get_class_limit(&self, class: Class) -> usize {
        let disk_limit = self.disk_limit_sizes[class].load(Ordering::Relaxed);
        match class {
            Class::Bulk => disk_limit.min(self.bulk_window_size.load(Ordering::Relaxed)),
            _ => disk_limit,
        }
    }

    /// Returns the cost of `class` that may be in progress if no other class has any.
    pub(crate) fn get_class_window_size(&self, class: Class) -> usize {
        self.get_window_size().min(self.get_class_limit(class))
    }

    /// Sets the time for which each request waits for a delayed member. It uses no capacity
    /// meanwhile, so the same rate needs a proportionally larger window.
    pub(crate) fn set_quorum_delay(&self, delay: Duration) {
        self.quorum_delay_micros.store(delay.as_micros() as u64, Ordering::Relaxed);
    }

    fn get_quorum_delay(&self) -> Duration {
        Duration::from_micros(self.quorum_delay_micros.load(Ordering::Relaxed))
    }

    pub(crate) fn is_memory_exhausted(&self) -> bool {
        self.response_bytes.sum_usage() >= MEMORY_BYTES_MAX
    }

    /// A request of any cost starts while there is capacity, so a large one cannot starve.
    fn has_capacity(&self, class: Class) -> bool {
        self.in_progress.has_capacity_by_weight(
            class,
            self.get_window_size(),
            self.get_weight(class),
        ) && self.in_progress.get_usage(class) < self.get_class_limit(class)
            && self.response_bytes.has_capacity(class, MEMORY_BYTES_MAX)
    }

    /// The working set of one restore may exceed the window, and must not stop the rest of a herd.
    pub(crate) fn reserve_window(&self, class: Class, cost: usize) -> Reservation {
        let cost_max = if class == Class::Restore { self.get_window_size() / 2 } else { cost };
        self.in_progress.reserve(class, cost.min(cost_max))
    }

    /// Returns the part of the window for `request`, or queues it until it expires.
    pub(crate) fn admit_request(
        &self,
        class: Class,
        request: WaitingRequest,
        finish_time: &mut u64,
        get_address: impl FnOnce() -> Address,
    ) -> Option<Reservation> {
        if self.waiting_count.load(Ordering::SeqCst) > 0 || !self.has_capacity(class) {
            let mut state = self.state.lock();
            if !state.queues[class].is_empty() || !self.has_capacity(class) {
                state.queues[class].push_request(request, finish_time, get_address());
                state.was_full = true;
                self.waiting_count.fetch_add(1, Ordering::SeqCst);
                return None;
            }
        }
        Some(self.reserve_window(class, request.cost))
    }

    /// Returns an expired request, or else the next one that the window admits.
    pub(crate) fn poll_decision(&self, now: Instant) -> Option<(Address, Decision)> {
        if self.waiting_count.load(Ordering::SeqCst) == 0 {
            return None;
        }
        let State { queues, dequeued_counts, .. } = &mut *self.state.lock();
        let (address, decision) = match queues.0.iter_mut().find_map(|it| it.pop_expired(now)) {
            Some((request, address)) => {
                (address, Decision { handle: request.handle, window: None })
            }
            None => {
                let class = (Class::ALL.into_iter())
                    .filter(|class| !queues[*class].is_empty() && self.has_capacity(*class))
                    .min_by_key(|class| {
                        self.in_progress.get_usage(*class) / self.get_weight(*class)
                    })?;
                let (request, address) =
                    queues[class].pop_next(self.connections.get_usage(class))?;
                dequeued_counts[class] = dequeued_counts[class].saturating_add(1);
                let window = Some(self.reserve_window(class, request.cost));
                (address, Decision { handle: request.handle, window })
            }
        };
        self.waiting_count.fetch_sub(1, Ordering::SeqCst);
        Some((address, decision))
    }

    /// Returns the reads and restores that wait, and those admitted after a wait since the last call.
    pub(crate) fn take_queue_counts(&self) -> (u32, u32) {
        let State { queues, dequeued_counts, .. } = &mut *self.state.lock();
        let counts = std::mem::take(dequeued_counts);
        let queued_count = queues[Class::Read].len() + queues[Class::Restore].len();
        (queued_count as u32, counts[Class::Read].saturating_add(counts[Class::Restore]))
    }

    /// Returns the cost of `class` that one connection may have unanswered: an equal part of the queue.
    pub(crate) fn compute_credit(&self, class: Class) -> usize {
        let connection_count = self.connections.get_usage(class).max(1);
        CREDIT_MAX.min(CREDIT_WINDOW_COUNT * self.get_class_window_size(class) / connection_count)
    }

    /// Records how long a certified request waited for a CPU.
    pub(crate) fn record_latency(&self, latency: Duration) {
        self.window.lock().record_latency(latency);
    }

    /// Records how long a certified request of `class` waited for a response, with any disk reads.
    /// `service_time` also includes its round.
    pub(crate) fn record_proof_latency(
        &self,
        class: Class,
        latency: Duration,
        service_time: Duration,
    ) {
        self.disk_limits.lock()[class].record_latency(latency, service_time);
    }

    /// Like [`Self::record_latency`], for a request of `class` that then needs a disk reader.
    pub(crate) fn record_miss(&self, class: Class, thread_wait: Duration) {
        self.record_latency(thread_wait);
        self.disk_limits.lock()[class].record_miss(thread_wait);
    }

    pub(crate) fn set_disk_delays(&self, delays: PerClass<Duration>) {
        let mut limits = self.disk_limits.lock();
        Class::ALL.into_iter().for_each(|class| limits[class].queue_delay = delays[class]);
    }

    fn adapt_disk_limits(&self) {
        let (size_min, window_size) = (WINDOW_MIN / self.window_divisor, self.get_window_size());
        for class in Class::ALL {
            let usage = self.in_progress.get_usage(class);
            let size =
                self.disk_limits.lock()[class].adapt_size(class, usage, size_min, window_size);
            self.disk_limit_sizes[class].store(size.unwrap_or(usize::MAX), Ordering::Relaxed);
        }
    }

    /// Records the time from the admission of a request of `class` until its last answer.
    pub(crate) fn record_service_time(&self, class: Class, service_time: Duration) {
        if matches!(class, Class::Restore | Class::Read) {
            self.bulk_window.lock().record_latency(service_time);
        }
    }

    pub(crate) fn set_wakeup_delay(&self, delay: Duration) {
        self.window.lock().wakeup_delay = delay;
    }

    /// Notes whether restores have waited for their admission, and so for a larger window.
    pub(crate) fn record_herd(&self, has_herd: bool) {
        self.has_herd.store(has_herd, Ordering::Relaxed);
        self.state.lock().was_full |= has_herd;
    }

    fn get_weight(&self, class: Class) -> usize {
        let is_herd = class == Class::Restore && self.has_herd.load(Ordering::Relaxed);
        if is_herd { HERD_WEIGHT } else { CLASS_WEIGHTS[class] }
    }

    pub(crate) fn handle_tick(&self, segments: SegmentCounts, round_trip: Duration) {
        self.adapt_disk_limits();
        let is_full = self.waiting_count.load(Ordering::SeqCst) > 0;
        let was_full = std::mem::replace(&mut self.state.lock().was_full, is_full);
        let is_bulk_full = !self.state.lock().queues[Class::Bulk].is_empty();
        let bulk_size = self.bulk_window.lock().adapt_size(is_bulk_full);
        // A stall also has few answered reads, and must not release a whole window of bulk work.
        if bulk_size.is_some() || self.connections.get_usage(Class::Read) == 0 {
            self.bulk_window_size.store(bulk_size.unwrap_or(usize::MAX), Ordering::Relaxed);
        }
        let mut window = self.window.lock();
        let has_loss = window.detect_loss(segments);
        // On the delayed member itself, even the fastest round trip includes the delay.
        let round_trip = round_trip.min(round_trip.abs_diff(self.get_quorum_delay()));
        window.adapt_size(was_full, has_loss, round_trip);
        self.window_size.store(window.size(), Ordering::Relaxed);
    }

    pub(crate) fn get_load(&self) -> Load {
        Load {
            window_bytes: self.get_window_size(),
            waiting_count: self.waiting_count.load(Ordering::Relaxed),
            waiting_call_count: 0,
            request_bytes: self.request_bytes.sum_usage(),
            response_bytes: self.response_bytes.sum_usage(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const COST: usize = 1_000;
    const WINDOW: usize = 320 * COST;

    struct Harness {
        admission: Admission<Class>,
        now: Instant,
        request_count: u64,
    }

    impl Harness {
        fn new() -> Self {
            Self { admission: Admission::new(WINDOW), now: Instant::now(), request_count: 0 }
        }

        /// Returns the reservations of those requests that do not wait.
        fn add_requests(
            &mut self,
            class: Class,
            count: usize,
            timeout_ms: u64,
        ) -> Vec<Reservation> {
            let expires_at = self.now + Duration::from_millis(timeout_ms);
            let admit_request = |_| {
                self.request_count += 1;
                let handle = RequestHandle(self.request_count);
                let request = WaitingRequest { handle, cost: COST, backlog_cost: 0, expires_at };
                self.admission.admit_request(class, request, &mut 0, || class)
            };
            (0..count).filter_map(admit_request).collect()
        }
    }

    #[test]
    fn each_class_keeps_its_share_of_a_full_window() {
        let mut harness = Harness::new();
        let bulk = harness.add_requests(Class::Bulk, 1_000, 1_000);
        let others = [Class::Read, Class::Restore, Class::Write, Class::Narrowing]
            .map(|class| harness.add_requests(class, 1_000, 1_000));
        assert_eq!((bulk.len(), others.each_ref().map(Vec::len)), (320, [70, 120, 60, 60]));
    }

    #[test]
    fn herd_gets_a_whole_window_beside_the_shares_of_the_other_classes() {
        let mut harness = Harness::new();
        harness.admission.record_herd(true);
        let running = [Class::Bulk, Class::Restore, Class::Read, Class::Narrowing]
            .map(|class| harness.add_requests(class, 1_000, 1_000));
        assert_eq!(running.each_ref().map(Vec::len), [320, 320, 70, 60]);
    }

    #[test]
    fn bulk_work_has_a_smaller_window_only_beside_reads() {
        let mut harness = Harness::new();
        for (read_count, expected_count) in
            [(100, crate::tuning::WINDOW_MIN.div_ceil(COST)), (0, 320)]
        {
            for _ in 0..read_count {
                harness.admission.record_service_time(Class::Read, Duration::ZERO);
            }
            harness.admission.handle_tick(SegmentCounts::default(), Duration::ZERO);
            assert_eq!(harness.add_requests(Class::Bulk, 1_000, 0).len(), expected_count);
            while harness.admission.poll_decision(harness.now + Duration::from_secs(1)).is_some() {}
        }
    }

    #[test]
    fn waiting_classes_are_served_in_proportion_to_their_weights() {
        let mut harness = Harness::new();
        let mut running: VecDeque<_> = harness.add_requests(Class::Read, 10_000, 1_000).into();
        running.extend(harness.add_requests(Class::Bulk, 10_000, 1_000));
        let mut counts = PerClass::<usize>::default();
        for _ in 0..8_000 {
            running.pop_front();
            while let Some((class, decision)) = harness.admission.poll_decision(harness.now) {
                counts[class] += 1;
                running.extend(decision.window);
            }
        }
        assert!(counts[Class::Read].abs_diff(7 * counts[Class::Bulk]) < 300, "{counts:?}");
    }

    #[test]
    fn expired_requests_leave_without_the_window_and_the_earliest_deadline_goes_first() {
        let mut harness = Harness::new();
        let mut running = harness.add_requests(Class::Read, 320, 1_000);
        for timeout_ms in [3_000, 10, 2_000] {
            assert!(harness.add_requests(Class::Read, 1, timeout_ms).is_empty());
        }
        let poll_decision = || {
            let decision = harness.admission.poll_decision(harness.now + Duration::from_secs(1));
            decision.map(|(_, decision)| (decision.handle.0, decision.window.is_some()))
        };
        assert_eq!([poll_decision(), poll_decision()], [Some((322, false)), None]);
        running.pop();
        assert_eq!([poll_decision(), poll_decision()], [Some((323, true)), Some((321, true))]);
    }

    #[test]
    fn quorum_delay_multiplies_the_window_and_only_a_longer_round_trip_shrinks_it() {
        for (round_trip_ms, is_queue) in [(2, false), (299, false), (100, true), (400, true)] {
            let mut harness = Harness::new();
            harness.admission.set_quorum_delay(Duration::from_millis(300));
            assert_eq!(harness.add_requests(Class::Read, 10_000, 1_000).len(), 31 * 320);
            let round_trip = Duration::from_millis(round_trip_ms);
            for _ in 0..crate::tuning::STANDING_QUEUE_TICK_COUNT {
                harness.admission.record_latency(Duration::ZERO);
                harness.admission.handle_tick(SegmentCounts::default(), round_trip);
            }
            let has_shrunk = harness.admission.get_window_size() < 31 * WINDOW;
            assert_eq!(has_shrunk, is_queue, "a round trip of {round_trip_ms} ms");
        }
    }

    #[test]
    fn unsent_responses_stop_their_own_class_but_no_revocation() {
        let mut harness = Harness::new();
        let _unsent = harness.admission.response_bytes.reserve(Class::Read, MEMORY_BYTES_MAX);
        assert!(harness.add_requests(Class::Read, 1, 1_000).is_empty());
        assert_eq!(harness.add_requests(Class::Narrowing, 1, 1_000).len(), 1);
    }
}
