//! Serves the restores of a herd in order, at the rate at which the network delivers them.
//!
//! TCP cannot slow a herd, because each response fits into a new connection's initial window.
//! Thousands of them overflow the queues on the path, delay the rounds and wait for retransmission.
//! So a connection's first large read waits for a share of a window, and holds it until the client's
//! host has acknowledged the response. `journal/instant-herd.md` has the measurements.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use freshledger_protocol::wire::Refusal;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::restore_capacity::{RestoreCapacity, RestoreSample};

/// The largest size, in the units of admission: 200 restores of 256 checks over three cells, or 16 MiB.
pub(crate) const RESTORE_WINDOW_DEFAULT: u32 = 40_000;
/// A smaller read never waits, so a single check is not queued behind a herd.
pub(super) const RESTORE_COST_MIN: usize = 32;
/// The hosts share the window's largest size equally, but each gets at least one part in this many.
/// Otherwise a host with many clients and a slow link fills the window and overflows that link.
const HOST_SHARE_COUNT_MAX: usize = 16;
/// A longer wait ends in a refusal. A client whose handshakes were slow hedges only after that.
const WAIT_TIMEOUT: Duration = Duration::from_millis(1_800);
/// Limits the effect of a stalled shard, and of a client that does not read.
const HOLD_TIMEOUT: Duration = Duration::from_millis(500);
const ACKNOWLEDGEMENT_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A receiver delays its acknowledgement of a last, short segment by 40 ms.
const UNACKNOWLEDGED_BYTES_MAX: usize = 16 << 10;
/// A single retransmission is usually a tail loss probe after a late acknowledgement.
const LOSS_RETRANSMISSION_COUNT_MIN: u32 = 2;

pub(super) struct RestoreWindow {
    size_max: usize,
    pub(super) capacity: RestoreCapacity,
    /// Each host with a restore that waits or is in progress.
    hosts: Mutex<HashMap<IpAddr, Host>>,
    answered_count: AtomicU64,
}

struct Host {
    /// It has the window's largest size, and a restore takes its cost once for each host.
    free_cost: Arc<Semaphore>,
    restore_count: usize,
}

/// Counts one restore in its [`Host`].
struct HostEntry<'a> {
    window: &'a RestoreWindow,
    address: IpAddr,
}

impl Drop for HostEntry<'_> {
    fn drop(&mut self) {
        let mut hosts = self.window.hosts.lock();
        let host = hosts.get_mut(&self.address).expect("a host stays until its last restore ends");
        host.restore_count -= 1;
        if host.restore_count == 0 {
            hosts.remove(&self.address);
        }
    }
}

/// One restore's part of the window.
pub(super) struct WindowShare<'a> {
    permit: OwnedSemaphorePermit,
    _host_permit: OwnedSemaphorePermit,
    host: HostEntry<'a>,
}

impl RestoreWindow {
    pub(super) fn new(size_max: u32) -> Self {
        let size_max = size_max as usize;
        let capacity = RestoreCapacity::new(size_max);
        Self { size_max, capacity, hosts: Mutex::default(), answered_count: AtomicU64::new(0) }
    }

    /// Records that a restore got a certified answer.
    pub(super) fn record_answer(&self) {
        self.answered_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Waits behind the earlier restores. Refuses after [`WAIT_TIMEOUT`].
    pub(super) async fn acquire_share(
        &self,
        address: IpAddr,
        cost: usize,
    ) -> Result<WindowShare<'_>, Refusal> {
        let answered_count = self.answered_count.load(Ordering::Relaxed);
        // No request takes more than its host's least share.
        let cost = cost.min(self.size_max.div_ceil(HOST_SHARE_COUNT_MAX));
        let (host_free_cost, host_count) = self.enter_host(address);
        let host = HostEntry { window: self, address };
        let host_cost = self.size_max.min(cost * host_count.min(HOST_SHARE_COUNT_MAX));
        let acquire_both = async {
            let host_permit = host_free_cost.acquire_many_owned(host_cost as u32).await;
            let _host_permit = host_permit.expect("free_cost is never closed");
            WindowShare { permit: self.capacity.acquire_permit(cost).await, _host_permit, host }
        };
        match timeout(WAIT_TIMEOUT, acquire_both).await {
            Ok(share) => Ok(share),
            // A client stays with an overloaded node, but must leave one that answers nothing.
            _ if self.answered_count.load(Ordering::Relaxed) == answered_count => {
                Err(Refusal::NoQuorum)
            }
            // The retry waits in the same queue, so it needs no delay.
            _ => Err(Refusal::Overloaded { retry_after_ms: 0 }),
        }
    }

    /// Returns the semaphore of the host at `address`, and the number of hosts.
    fn enter_host(&self, address: IpAddr) -> (Arc<Semaphore>, usize) {
        let mut hosts = self.hosts.lock();
        let host = hosts.entry(address).or_insert_with(|| Host {
            free_cost: Arc::new(Semaphore::new(self.size_max)),
            restore_count: 0,
        });
        host.restore_count += 1;
        (Arc::clone(&host.free_cost), hosts.len())
    }
}

impl WindowShare<'_> {
    /// Holds the share until `response` is queued and then acknowledged, or for [`HOLD_TIMEOUT`].
    ///
    /// `response` yields whether it is certified. A refusal needs no round, so it measures nothing.
    pub(super) async fn release_after_delivery(
        self,
        response: impl Future<Output = bool>,
        count_unacknowledged_bytes: impl Fn() -> usize,
        count_retransmissions: impl Fn() -> u32,
    ) {
        let (admitted_at, earlier_count) = (Instant::now(), count_retransmissions());
        if timeout(HOLD_TIMEOUT, response).await == Ok(false) {
            return;
        }
        let latency = admitted_at.elapsed();
        let wait_for_delivery = async {
            sleep(ACKNOWLEDGEMENT_POLL_INTERVAL).await;
            while count_unacknowledged_bytes() > UNACKNOWLEDGED_BYTES_MAX {
                sleep(ACKNOWLEDGEMENT_POLL_INTERVAL).await;
            }
        };
        _ = timeout_at(admitted_at + HOLD_TIMEOUT, wait_for_delivery).await;
        let retransmission_count = count_retransmissions().saturating_sub(earlier_count);
        let has_loss = retransmission_count >= LOSS_RETRANSMISSION_COUNT_MIN;
        let sample = RestoreSample { admitted_at, latency, has_loss };
        self.host.window.capacity.release_permit(self.permit, sample);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::{pending, ready};
    use std::net::Ipv4Addr;
    use std::pin::pin;
    use std::task::{Context, Poll, Waker};

    use super::*;

    const SIZE: u32 = 3_200;
    const COST: usize = 100;

    fn build_address(index: u8) -> IpAddr {
        Ipv4Addr::new(192, 0, 2, index).into()
    }

    /// Acquires shares for one host until the next would wait.
    fn fill_host(window: &RestoreWindow, host_index: u8) -> Vec<WindowShare<'_>> {
        let try_acquire = || {
            let acquire = window.acquire_share(build_address(host_index), COST);
            let acquire = pin!(tokio::task::unconstrained(acquire));
            match acquire.poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(share) => share.ok(),
                Poll::Pending => None,
            }
        };
        std::iter::from_fn(try_acquire).take(1_000).collect()
    }

    /// Returns a window that a herd has grown to [`SIZE`].
    async fn build_grown_window() -> RestoreWindow {
        let window = RestoreWindow::new(SIZE);
        for _ in 0..500 {
            let mut shares = fill_host(&window, 0);
            shares.pop().unwrap().release_after_delivery(ready(true), || 0, || 0).await;
        }
        window
    }

    #[tokio::test(start_paused = true)]
    async fn hosts_share_the_window_equally_and_leave_no_entry() {
        for (other_host_count, expected_count) in [(0, 32), (1, 16), (3, 8), (15, 2), (99, 2)] {
            let window = build_grown_window().await;
            let mut other_shares = Vec::new();
            for host_index in 1..=other_host_count {
                other_shares.push(window.acquire_share(build_address(host_index), 1).await);
            }
            assert_eq!(fill_host(&window, 0).len(), expected_count, "{other_host_count} hosts");
            drop(other_shares);
            assert!(window.hosts.lock().is_empty());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn full_window_refuses_as_overloaded_only_while_it_answers() {
        let (window, started_at) = (RestoreWindow::new(SIZE), Instant::now());
        let _shares = fill_host(&window, 0);
        let acquire = async || window.acquire_share(build_address(1), COST).await.err();
        let (refusal, ()) = tokio::join!(biased; acquire(), async { window.record_answer() });
        assert_eq!(refusal, Some(Refusal::Overloaded { retry_after_ms: 0 }));
        assert_eq!(started_at.elapsed(), WAIT_TIMEOUT);
        assert_eq!(acquire().await, Some(Refusal::NoQuorum));
    }

    #[tokio::test(start_paused = true)]
    async fn oversized_restore_leaves_the_other_hosts_their_shares() {
        let window = build_grown_window().await;
        let _share = window.acquire_share(build_address(0), usize::MAX).await.unwrap();
        assert_eq!(fill_host(&window, 1).len(), 16);
    }

    #[tokio::test(start_paused = true)]
    async fn share_is_held_until_the_acknowledgement_but_not_past_the_timeout() {
        let window = RestoreWindow::new(SIZE);
        let acquire = async || window.acquire_share(build_address(0), COST).await.unwrap();
        for (acknowledged_after_ms, expected_ms) in [(0, 2), (100, 100), (60_000, 500)] {
            let started_at = Instant::now();
            let count_bytes = || {
                if started_at.elapsed().as_millis() < acknowledged_after_ms { 90_000 } else { 1 }
            };
            acquire().await.release_after_delivery(ready(true), count_bytes, || 0).await;
            assert_eq!(started_at.elapsed().as_millis(), expected_ms);
        }
        let started_at = Instant::now();
        acquire().await.release_after_delivery(pending(), || 0, || 0).await;
        assert_eq!((started_at.elapsed(), fill_host(&window, 0).len()), (HOLD_TIMEOUT, 16));
    }

    #[tokio::test(start_paused = true)]
    async fn window_shrinks_after_a_late_answer_or_a_loss_but_not_after_a_late_refusal() {
        for (latency_ms, is_certified, retransmission_count, expected_count) in [
            (200, true, 0, 31),
            (60_000, true, 0, 31),
            (200, false, 0, 32),
            (50, true, 1, 32),
            (50, true, 2, 31),
        ] {
            let window = build_grown_window().await;
            let mut shares = fill_host(&window, 0);
            let response = async {
                sleep(Duration::from_millis(latency_ms)).await;
                is_certified
            };
            // The handshake had five retransmissions, and the response is never acknowledged.
            let total_count = Cell::new(5);
            let count_retransmissions = || total_count.replace(5 + retransmission_count);
            shares
                .pop()
                .unwrap()
                .release_after_delivery(response, || 90_000, count_retransmissions)
                .await;
            drop(shares);
            let case = (latency_ms, is_certified, retransmission_count);
            assert_eq!(fill_host(&window, 0).len(), expected_count, "{case:?}");
        }
    }
}
