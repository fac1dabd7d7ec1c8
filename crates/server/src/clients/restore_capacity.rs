//! Sizes the restore window, so that a herd's responses do not delay or displace peer traffic.
//!
//! A restore's latency, from its admission to its response, includes a round, whose messages share
//! the node's link with the responses. Its increase is therefore the queue on that link. A distant
//! or failed client cannot raise it. `journal/restore-capacity.md` has the measurements.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// The least and the initial size are the configured size divided by these.
const SIZE_MIN_DIVISOR: usize = 16;
const INITIAL_SIZE_DIVISOR: usize = 2;
/// A restore without congestion adds its cost divided by this.
const GROWTH_DIVISOR: usize = 16;
/// A third of the default election timeout.
const QUEUE_DELAY_MAX: Duration = Duration::from_millis(100);
/// A short queue overflows before [`QUEUE_DELAY_MAX`]. A loss below this delay has another cause.
const QUEUE_DELAY_WITH_LOSS_MAX: Duration = Duration::from_millis(20);
/// Keeps a restore that timed out from becoming the base, which would hide all further congestion.
const BASE_LATENCY_MAX: Duration = Duration::from_millis(300);
/// A herd has ended once the window has been less than half full for this long.
const HERD_IDLE_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct RestoreCapacity {
    size_max: usize,
    free_cost: Arc<Semaphore>,
    state: Mutex<State>,
}

struct State {
    /// The permits of `free_cost`, acquired ones included.
    size: usize,
    /// The latency without a queue: the least of this herd.
    base_latency: Duration,
    /// The sample with the latest admission.
    newest_sample: Option<RestoreSample>,
    herd_ends_at: Instant,
}

/// The measurements of one restore.
#[derive(Clone, Copy)]
pub(super) struct RestoreSample {
    pub(super) admitted_at: Instant,
    /// From the admission until the response was queued.
    pub(super) latency: Duration,
    /// Whether segments of the response were lost.
    pub(super) has_loss: bool,
}

impl State {
    /// Returns the latency of `sample`, but at most that of a later restore. A queue on the link
    /// delays that one too, unlike a large proof, a disk read or a slow shard.
    fn filter_latency(&mut self, sample: RestoreSample) -> Duration {
        let newest = self.newest_sample.filter(|it| it.admitted_at >= sample.admitted_at);
        self.newest_sample.insert(newest.unwrap_or(sample)).latency.min(sample.latency)
    }
}

impl RestoreCapacity {
    pub(super) fn new(size_max: usize) -> Self {
        let state = State {
            size: 0,
            base_latency: BASE_LATENCY_MAX,
            newest_sample: None,
            herd_ends_at: Instant::now(),
        };
        Self { size_max, free_cost: Arc::new(Semaphore::new(0)), state: Mutex::new(state) }
    }

    pub(super) fn get_size(&self) -> usize {
        self.state.lock().size
    }

    fn compute_size_min(&self) -> usize {
        self.size_max.div_ceil(SIZE_MIN_DIVISOR)
    }

    /// Waits behind the earlier calls. `cost` counts for at most the least size.
    pub(super) async fn acquire_permit(&self, cost: usize) -> OwnedSemaphorePermit {
        self.reset_size_if_idle();
        let cost = cost.min(self.compute_size_min()) as u32;
        let permit = Arc::clone(&self.free_cost).acquire_many_owned(cost).await;
        permit.expect("free_cost is never closed")
    }

    fn reset_size_if_idle(&self) {
        let mut state = self.state.lock();
        if Instant::now() < state.herd_ends_at {
            return;
        }
        let initial_size = self.size_max.div_ceil(INITIAL_SIZE_DIVISOR);
        if state.size < initial_size {
            self.free_cost.add_permits(initial_size - state.size);
            state.size = initial_size;
        } else {
            state.size -= self.free_cost.forget_permits(state.size - initial_size);
        }
    }

    /// Releases `permit`, and adapts the size to its restore's `sample`.
    pub(super) fn release_permit(&self, mut permit: OwnedSemaphorePermit, sample: RestoreSample) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let (cost, size_min) = (permit.num_permits(), self.compute_size_min());
        let latency = state.filter_latency(sample);
        // At the least size, the herd does not cause the latency. A near zone may have failed.
        if now >= state.herd_ends_at || state.size == size_min || latency < state.base_latency {
            state.base_latency = latency.min(BASE_LATENCY_MAX);
        }
        if 2 * self.free_cost.available_permits() > state.size {
            return;
        }
        state.herd_ends_at = now + HERD_IDLE_TIMEOUT;
        let queue_delay = latency.saturating_sub(state.base_latency);
        let decrease = if sample.has_loss && queue_delay > QUEUE_DELAY_WITH_LOSS_MAX {
            cost
        } else if queue_delay > QUEUE_DELAY_MAX {
            cost / 2
        } else {
            let increase = cost.div_ceil(GROWTH_DIVISOR).min(self.size_max - state.size);
            state.size += increase;
            return self.free_cost.add_permits(increase);
        };
        let decrease = decrease.min(state.size - size_min);
        state.size -= decrease;
        permit.split(decrease).expect("decrease is at most cost").forget();
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Poll, Waker};

    use super::*;

    const COST: usize = 160;
    /// The sizes, in restores of [`COST`].
    const COUNT_MAX: usize = 160;
    const INITIAL_COUNT: usize = 80;
    const COUNT_MIN: usize = 10;

    /// Returns a sample that was admitted after all earlier ones.
    fn build_sample(
        capacity: &RestoreCapacity,
        latency_ms: usize,
        has_loss: bool,
    ) -> RestoreSample {
        let newest_sample = capacity.state.lock().newest_sample;
        let previous = newest_sample.map_or(Instant::now(), |sample| sample.admitted_at);
        let latency = Duration::from_millis(latency_ms as u64);
        RestoreSample { admitted_at: previous + Duration::from_nanos(1), latency, has_loss }
    }

    /// Acquires permits until the next would wait.
    fn acquire_permits(capacity: &RestoreCapacity) -> Vec<OwnedSemaphorePermit> {
        let try_acquire = || {
            let acquire = pin!(tokio::task::unconstrained(capacity.acquire_permit(COST)));
            match acquire.poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(permit) => Some(permit),
                Poll::Pending => None,
            }
        };
        std::iter::from_fn(try_acquire).take(1_000).collect()
    }

    /// Keeps the window full for 5,000 restores. `measure` maps the restores in progress to the next
    /// one's latency in milliseconds and its loss. Returns the number in progress at each release.
    fn run_herd(
        capacity: &RestoreCapacity,
        measure: impl Fn(usize) -> (usize, bool),
    ) -> Vec<usize> {
        let mut permits = Vec::new();
        let release_one = |_| {
            permits.extend(acquire_permits(capacity));
            let count = permits.len();
            let (latency_ms, has_loss) = measure(count);
            let sample = build_sample(capacity, latency_ms, has_loss);
            capacity.release_permit(permits.pop().unwrap(), sample);
            count
        };
        (0..5_000).map(release_one).collect()
    }

    /// Returns a capacity at its largest size, in a herd with a base latency of 10 ms.
    fn start_herd() -> RestoreCapacity {
        let capacity = RestoreCapacity::new(COUNT_MAX * COST);
        let counts = run_herd(&capacity, |_| (10, false));
        assert_eq!((counts[0], counts[4_999]), (INITIAL_COUNT, COUNT_MAX));
        capacity
    }

    #[tokio::test(start_paused = true)]
    async fn long_queue_is_limited_to_100_ms() {
        let counts = run_herd(&start_herd(), |count| (10 + 4 * count, false));
        assert!(counts[500..].iter().all(|count| (24..=26).contains(count)), "{counts:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn short_queue_is_limited_by_its_losses() {
        let counts = run_herd(&start_herd(), |count| (10 + count.min(40), count > 40));
        assert!(counts[500..].iter().all(|count| (39..=41).contains(count)), "{counts:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn loss_without_a_queue_keeps_the_size() {
        assert_eq!(run_herd(&start_herd(), |_| (30, true)), [COUNT_MAX; 5_000]);
    }

    #[tokio::test(start_paused = true)]
    async fn size_recovers_from_a_latency_that_the_herd_does_not_cause() {
        let counts = run_herd(&start_herd(), |_| (300, false));
        assert_eq!((counts.iter().min(), counts[4_999]), (Some(&COUNT_MIN), COUNT_MAX));
    }

    #[tokio::test(start_paused = true)]
    async fn herd_that_starts_with_timeouts_keeps_the_least_size() {
        let counts = run_herd(&RestoreCapacity::new(COUNT_MAX * COST), |_| (500, false));
        assert_eq!(counts[500..], [COUNT_MIN; 4_500]);
    }

    #[tokio::test(start_paused = true)]
    async fn each_sample_changes_the_size_by_its_share_of_the_cost() {
        let capacity = RestoreCapacity::new(COUNT_MAX * COST);
        let mut permits = acquire_permits(&capacity);
        let overtaken_sample = build_sample(&capacity, 500, false);
        let mut measure_change = |sample| {
            let size = capacity.state.lock().size;
            capacity.release_permit(permits.pop().unwrap(), sample);
            capacity.state.lock().size as isize - size as isize
        };
        // The second sample lowers the base latency.
        let changes = [(200, false), (10, false), (200, false), (200, true), (10, false)].map(
            |(latency_ms, has_loss)| measure_change(build_sample(&capacity, latency_ms, has_loss)),
        );
        assert_eq!(changes, [10, 10, -80, -160, 10]);
        assert_eq!(measure_change(overtaken_sample), 10);
    }

    #[tokio::test(start_paused = true)]
    async fn reset_while_permits_are_acquired_keeps_the_size_exact() {
        let capacity = start_herd();
        let permits = acquire_permits(&capacity);
        tokio::time::advance(HERD_IDLE_TIMEOUT).await;
        assert!(acquire_permits(&capacity).is_empty());
        drop(permits);
        assert_eq!(acquire_permits(&capacity).len(), INITIAL_COUNT);
    }

    #[tokio::test(start_paused = true)]
    async fn next_herd_starts_with_the_initial_size_and_its_own_base_latency() {
        for latency_ms_per_restore in [0, 4] {
            let capacity = start_herd();
            run_herd(&capacity, |count| (10 + latency_ms_per_restore * count, false));
            tokio::time::advance(HERD_IDLE_TIMEOUT).await;
            let counts = run_herd(&capacity, |_| (300, false));
            assert_eq!(counts[0], INITIAL_COUNT);
            assert!(counts.is_sorted(), "{counts:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn single_restores_do_not_grow_the_window() {
        let capacity = RestoreCapacity::new(COUNT_MAX * COST);
        for _ in 0..1_000 {
            let permit = capacity.acquire_permit(COST).await;
            capacity.release_permit(permit, build_sample(&capacity, 0, false));
        }
        assert_eq!(acquire_permits(&capacity).len(), INITIAL_COUNT);
    }

    #[tokio::test(start_paused = true)]
    async fn every_configured_size_admits_a_restore_during_congestion() {
        for size_max in [1, 2, 15, 17, 100, 1_000] {
            let capacity = RestoreCapacity::new(size_max);
            run_herd(&capacity, |_| (10, false));
            assert!(!run_herd(&capacity, |count| (200 * count, true)).contains(&0));
        }
    }
}
