//! The restores that have not begun, in an order on which all nodes agree.
//!
//! A restore needs all of its cells, so they must admit the same calls at about the same time. Arrival
//! times differ between them, but a call's random rank does not. The longer the queue, the more that
//! rank therefore counts. `journal/call-admission.md` measures each [`Order`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use freshledger_protocol::NodeId;
use freshledger_replica::RequestHandle;
use freshledger_wire::schedule::{CallHeader, CallNotice, NOTICE_INTERVAL_MAX};

use crate::tuning::{
    CALL_MARGIN_DIVISOR, CALL_MARGIN_MAX, CALL_TIMEOUT_MAX, NOTICE_INTERVAL_MIN, OVERLOAD_DURATION,
    QUEUE_SLACK_FACTOR, RANK_SPREAD, SERVICE_TICK_INTERVAL, SHORT_QUEUE_TICK_COUNT,
};

/// Which call goes first.
#[derive(Clone, Copy)]
enum Order {
    /// The earliest expiry. In a short queue all calls begin soon, so no rank may lengthen the tail.
    Expiry,
    /// The earliest expiry plus the rank's part of [`RANK_SPREAD`]. No call of a burst starves.
    Position,
    /// The lowest rank. If some calls must expire, any other order would admit those that can barely finish.
    Rank,
}

pub(crate) struct WaitingCall<Address> {
    pub(crate) header: CallHeader,
    /// Whether it waits with its `ClientHello`, so that it can move for the cost of a TCP connect.
    pub(crate) is_handshake: bool,
    pub(crate) address: Address,
}

fn compute_wait_timeout(header: CallHeader) -> Duration {
    let timeout = Duration::from_millis(header.timeout_ms.into()).min(CALL_TIMEOUT_MAX);
    timeout - (timeout / CALL_MARGIN_DIVISOR).min(CALL_MARGIN_MAX)
}

pub(crate) struct CallQueue<Address> {
    /// Each call with its key in each [`Order`].
    calls: BTreeMap<RequestHandle, (WaitingCall<Address>, [Duration; 3])>,
    /// By [`Order`].
    indexes: [BTreeSet<(Duration, RequestHandle)>; 3],
    /// The time from which the keys count.
    origin: Option<Instant>,
    /// The calls that have left without an admission, until their connections are told.
    rejections: VecDeque<(Address, RequestHandle, CallNotice)>,
    refused_at: Option<Instant>,
    /// The last refusal of a call that could not begin in time.
    overloaded_at: Option<Instant>,
    /// The calls that have begun in each recent tick, the present one first.
    recent_counts: [usize; SHORT_QUEUE_TICK_COUNT],
    count_max: usize,
}

impl<Address> CallQueue<Address> {
    pub(crate) fn new(count_max: usize) -> Self {
        let (calls, indexes, origin, rejections, recent_counts) = Default::default();
        let (refused_at, overloaded_at) = (None, None);
        Self {
            calls,
            indexes,
            origin,
            rejections,
            refused_at,
            overloaded_at,
            recent_counts,
            count_max,
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.calls.len()
    }

    pub(crate) fn has_output(&self) -> bool {
        !self.calls.is_empty() || !self.rejections.is_empty()
    }

    pub(crate) fn handle_tick(&mut self) {
        self.recent_counts.rotate_right(1);
        self.recent_counts[0] = 0;
    }

    fn get_index(&self, order: Order) -> &BTreeSet<(Duration, RequestHandle)> {
        &self.indexes[order as usize]
    }

    fn is_refusing(&self, now: Instant) -> bool {
        self.refused_at.is_some_and(|at| now < at + OVERLOAD_DURATION)
    }

    /// Returns how long the waiting calls take to begin at the recent rate.
    fn estimate_drain_time(&self) -> Duration {
        let recent_count: usize = self.recent_counts.iter().sum();
        let recent_duration = SERVICE_TICK_INTERVAL * SHORT_QUEUE_TICK_COUNT as u32;
        recent_duration.mul_f64(self.len() as f64 / recent_count.max(1) as f64)
    }

    /// Returns the time until the last call expires.
    fn compute_longest_wait(&self, now: Instant) -> Duration {
        let last_expiry = self.get_index(Order::Expiry).last().zip(self.origin);
        last_expiry.map_or(Duration::ZERO, |((expiry, _), origin)| origin + *expiry - now)
    }

    fn choose_order(&self, now: Instant) -> Order {
        if self.len() <= self.recent_counts.iter().sum() {
            Order::Expiry
        } else if self.is_refusing(now)
            || self.estimate_drain_time() > self.compute_longest_wait(now)
        {
            Order::Rank
        } else {
            Order::Position
        }
    }

    /// Returns whether calls have just expired, or the queue is over its limit and older than a burst.
    fn is_overload_lasting(&self, now: Instant, elapsed: Duration) -> bool {
        let has_waited = |&(expiry, handle): &(Duration, RequestHandle)| {
            elapsed + compute_wait_timeout(self.calls[&handle].0.header)
                >= expiry + OVERLOAD_DURATION
        };
        self.overloaded_at.is_some_and(|at| now < at + OVERLOAD_DURATION)
            || (self.len() > self.count_max
                && self.get_index(Order::Expiry).first().is_some_and(has_waited))
    }

    /// Queues `call`. If that exceeds the limit, or what can begin in a lasting overload, the call of the highest
    /// rank is refused.
    pub(crate) fn push_call(
        &mut self,
        now: Instant,
        handle: RequestHandle,
        call: WaitingCall<Address>,
    ) {
        let elapsed = now - *self.origin.get_or_insert(now);
        let expiry = elapsed + compute_wait_timeout(call.header);
        let offset = RANK_SPREAD * call.header.rank / u32::MAX;
        let keys = [expiry, expiry + offset, offset];
        self.indexes.iter_mut().zip(keys).for_each(|(index, key)| _ = index.insert((key, handle)));
        self.calls.insert(handle, (call, keys));
        let &(_, last) = self.get_index(Order::Rank).last().expect("a call was just inserted");
        if self.is_overload_lasting(now, elapsed)
            && self.estimate_drain_time()
                > self.compute_longest_wait(now).mul_f64(QUEUE_SLACK_FACTOR)
        {
            let expiry = self.calls[&last].1[Order::Expiry as usize];
            self.refuse_late_call(now, last, expiry.saturating_sub(elapsed));
        } else if self.len() > self.count_max {
            self.refuse_call(now, last, NOTICE_INTERVAL_MAX / 4);
        }
    }

    /// Returns the time until the next notice for a call. Each costs two packets, but a client notices a
    /// silent node only then. It must still have time for another one, unless an overload has already
    /// [postponed](Self::postpone_old_calls) its call behind all others, or has queued more
    /// calls than can begin in its wait.
    pub(crate) fn compute_notice_interval(&self, now: Instant, handle: RequestHandle) -> Duration {
        let Some(((call, keys), origin)) = self.calls.get(&handle).zip(self.origin) else {
            return NOTICE_INTERVAL_MIN;
        };
        let remaining = origin + keys[Order::Expiry as usize] - now;
        let wait_timeout = compute_wait_timeout(call.header);
        let is_last = self.is_refusing(now)
            && (remaining <= wait_timeout / 2 || self.estimate_drain_time() >= wait_timeout);
        let interval = if is_last { remaining + SERVICE_TICK_INTERVAL } else { remaining / 2 };
        interval.clamp(NOTICE_INTERVAL_MIN, NOTICE_INTERVAL_MAX)
    }

    pub(crate) fn remove_call(&mut self, handle: RequestHandle) -> Option<WaitingCall<Address>> {
        let (call, keys) = self.calls.remove(&handle)?;
        self.indexes.iter_mut().zip(keys).for_each(|(index, key)| _ = index.remove(&(key, handle)));
        Some(call)
    }

    fn reject_call(&mut self, handle: RequestHandle, notice: CallNotice) {
        let call = self.remove_call(handle).expect("an index has named it");
        self.rejections.push_back((call.address, handle, notice));
    }

    fn refuse_call(&mut self, now: Instant, handle: RequestHandle, retry_after: Duration) {
        self.refused_at = Some(now);
        self.reject_call(
            handle,
            CallNotice::Refused { retry_after_ms: retry_after.as_millis() as u32 },
        );
    }

    /// Refuses a call that cannot begin in its `remaining_wait`. Its client returns only after that.
    fn refuse_late_call(&mut self, now: Instant, handle: RequestHandle, remaining_wait: Duration) {
        // The expiry of a far shorter timeout does not show that the other calls will expire.
        let wait_timeout = compute_wait_timeout(self.calls[&handle].0.header);
        if 2 * wait_timeout >= self.compute_longest_wait(now) {
            self.overloaded_at = Some(now);
        }
        self.refuse_call(now, handle, remaining_wait + CALL_MARGIN_MAX);
    }

    /// Returns a call that was refused or redirected, or that can no longer finish.
    pub(crate) fn pop_rejection(
        &mut self,
        now: Instant,
    ) -> Option<(Address, RequestHandle, CallNotice)> {
        if let Some((&(expiry, handle), origin)) =
            self.get_index(Order::Expiry).first().zip(self.origin)
            && now >= origin + expiry
        {
            self.refuse_late_call(now, handle, Duration::ZERO);
        }
        self.rejections.pop_front()
    }

    pub(crate) fn pop_next(
        &mut self,
        now: Instant,
    ) -> Option<(RequestHandle, WaitingCall<Address>)> {
        let order = self.choose_order(now);
        if matches!(order, Order::Rank) {
            self.postpone_old_calls(now);
        }
        let &(_, handle) = self.get_index(order).first()?;
        self.recent_counts[0] += 1;
        Some((handle, self.remove_call(handle)?))
    }

    /// Moves the first calls of [`Order::Rank`] behind all ranks while they have used half of their wait.
    /// A large restore needs more than the margin, and a newer call can use the capacity as well.
    fn postpone_old_calls(&mut self, now: Instant) {
        let (index, elapsed) =
            (&mut self.indexes[Order::Rank as usize], now - self.origin.unwrap_or(now));
        while let Some(&(key, handle)) = index.first().filter(|(key, _)| *key <= RANK_SPREAD) {
            let (call, keys) = self.calls.get_mut(&handle).expect("an index has named it");
            if elapsed + compute_wait_timeout(call.header) / 2 < keys[Order::Expiry as usize] {
                return;
            }
            index.pop_first();
            keys[Order::Rank as usize] = key + 2 * RANK_SPREAD;
            index.insert((keys[Order::Rank as usize], handle));
        }
    }

    /// Sends up to `count` handshakes to `peer`. It takes the first ones, which their other cells have
    /// most likely admitted. No call moves twice.
    pub(crate) fn redirect_calls(&mut self, count: usize, peer: NodeId) {
        let handles = self.get_index(Order::Position).iter().map(|(_, handle)| *handle);
        let movable = handles.filter(|handle| {
            let (call, _) = &self.calls[handle];
            call.is_handshake && !call.header.is_redirected
        });
        for handle in Vec::from_iter(movable.take(count)) {
            self.reject_call(handle, CallNotice::Redirected(peer));
        }
    }
}
