//! A clock that only the test advances, and an executor that polls a call only after its wake-up.

use std::cell::RefCell;
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant, SystemTime};

use freshledger_client::engine::{Runtime, Step};
use freshledger_protocol::UnixTime;
use futures_util::StreamExt;
use futures_util::future::{BoxFuture, LocalBoxFuture};
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

struct Clock {
    now: Instant,
    wall_time: SystemTime,
    timers: Vec<(Instant, Waker)>,
}

pub(crate) struct VirtualRuntime {
    clock: Arc<Mutex<Clock>>,
    rng: Mutex<SmallRng>,
    pub(crate) steps: Mutex<Vec<Step>>,
}

impl VirtualRuntime {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            clock: Arc::new(Mutex::new(Clock {
                now: Instant::now(),
                wall_time: SystemTime::now(),
                timers: Vec::new(),
            })),
            rng: Mutex::new(SmallRng::seed_from_u64(seed)),
            steps: Mutex::default(),
        }
    }

    pub(crate) fn find_next_timer(&self) -> Option<Instant> {
        self.clock.lock().timers.iter().map(|(deadline, _)| *deadline).min()
    }

    pub(crate) fn shift_wall_time(&self, offset_ms: i64) {
        let (time, offset) =
            (&mut self.clock.lock().wall_time, Duration::from_millis(offset_ms.unsigned_abs()));
        *time = if offset_ms < 0 { *time - offset } else { *time + offset };
    }

    pub(crate) fn set_time(&self, now: Instant) {
        let mut clock = self.clock.lock();
        let elapsed = now - std::mem::replace(&mut clock.now, now);
        clock.wall_time += elapsed;
        let expired = clock.timers.extract_if(.., |(deadline, _)| *deadline <= now);
        expired.for_each(|(_, waker)| waker.wake());
    }
}

impl Runtime for VirtualRuntime {
    fn get_time(&self) -> Instant {
        self.clock.lock().now
    }

    fn get_wall_time(&self) -> Option<SystemTime> {
        Some(self.clock.lock().wall_time)
    }

    fn get_unix_time(&self) -> UnixTime {
        self.clock.lock().wall_time.into()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        let clock = Arc::clone(&self.clock);
        Box::pin(poll_fn(move |context| {
            let mut clock = clock.lock();
            if clock.now >= deadline {
                return Poll::Ready(());
            }
            clock.timers.push((deadline, context.waker().clone()));
            Poll::Pending
        }))
    }

    fn generate_seed(&self) -> [u8; 32] {
        self.rng.lock().random()
    }

    fn submit_step(&self, step: Step) {
        self.steps.lock().push(step);
    }
}

/// Holds a call's result once it has returned.
pub(crate) type CallResult<T> = Rc<RefCell<Option<T>>>;

#[derive(Default)]
pub(crate) struct Executor(FuturesUnordered<LocalBoxFuture<'static, ()>>);

impl Executor {
    pub(crate) fn spawn_call<T: 'static>(
        &self,
        call: impl Future<Output = T> + 'static,
    ) -> CallResult<T> {
        let result = CallResult::default();
        let output = Rc::clone(&result);
        self.0.push(Box::pin(async move { drop(output.replace(Some(call.await))) }));
        result
    }

    pub(crate) fn poll_calls(&mut self) {
        // The set yields with a wake-up if a call has woken itself.
        let is_woken = Arc::new(WakeFlag(AtomicBool::new(true)));
        let waker = Waker::from(Arc::clone(&is_woken));
        let mut context = Context::from_waker(&waker);
        while is_woken.0.swap(false, Ordering::Relaxed) {
            while self.0.poll_next_unpin(&mut context) == Poll::Ready(Some(())) {}
        }
    }
}

struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}
