//! Runs the production [`Client`] in virtual time, on the caller's thread.

use std::collections::{BTreeMap, VecDeque};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Instant;

use freshledger_client::engine::{Engine, Runtime, Step};
use freshledger_client::{Client, ClientOptions, ClientParts, Error};
use freshledger_protocol::UnixTime;
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::RngExt;

use crate::random::Random;

struct RuntimeState {
    now: Instant,
    unix_time: UnixTime,
    random: Random,
    steps: Vec<Step>,
    /// By deadline, then by creation.
    timers: BTreeMap<(Instant, u64), Waker>,
    last_timer_id: u64,
}

struct VirtualRuntime(Arc<Mutex<RuntimeState>>);

impl Runtime for VirtualRuntime {
    fn get_time(&self) -> Instant {
        self.0.lock().now
    }

    fn get_unix_time(&self) -> UnixTime {
        self.0.lock().unix_time
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        let mut state = self.0.lock();
        state.last_timer_id += 1;
        Box::pin(Timer { state: Arc::clone(&self.0), key: (deadline, state.last_timer_id) })
    }

    fn generate_seed(&self) -> [u8; 32] {
        self.0.lock().random.random()
    }

    fn submit_step(&self, step: Step) {
        self.0.lock().steps.push(step);
    }
}

struct Timer {
    state: Arc<Mutex<RuntimeState>>,
    key: (Instant, u64),
}

impl Future for Timer {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let mut state = self.state.lock();
        if state.now >= self.key.0 {
            return Poll::Ready(());
        }
        state.timers.insert(self.key, context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        self.state.lock().timers.remove(&self.key);
    }
}

/// Whether a task must be polled.
#[derive(Default)]
struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// A client with its engine, and an executor for tasks that return a `T`.
///
/// The owner calls [`Self::handle_time`], spawns tasks or passes inputs to [`Self::engine`], and calls
/// [`Self::flush`]. It then drains [`Engine::poll_action`] and [`Self::poll_output`].
pub struct VirtualClient<T> {
    /// The client, which tasks clone.
    pub client: Client,
    /// Its engine.
    pub engine: Engine,
    state: Arc<Mutex<RuntimeState>>,
    tasks: FuturesUnordered<BoxFuture<'static, T>>,
    wake_flag: Arc<WakeFlag>,
    outputs: VecDeque<T>,
}

impl<T> VirtualClient<T> {
    /// Creates a client whose nonces, delays and choices of nodes follow from `seed`.
    pub fn new(
        parts: ClientParts,
        options: ClientOptions,
        now: Instant,
        seed: u64,
    ) -> Result<Self, Error> {
        let state = Arc::new(Mutex::new(RuntimeState {
            now,
            unix_time: UnixTime(0),
            random: Random::new(seed),
            steps: Vec::new(),
            timers: BTreeMap::new(),
            last_timer_id: 0,
        }));
        let runtime = Arc::new(VirtualRuntime(Arc::clone(&state)));
        let (client, engine) = Client::with_runtime(parts, options, runtime)?;
        let (tasks, wake_flag, outputs) = Default::default();
        Ok(Self { client, engine, state, tasks, wake_flag, outputs })
    }

    /// Advances the clock of the tasks and of the engine. `now` must not decrease.
    pub fn handle_time(&mut self, now: Instant) {
        self.engine.handle_time(now);
        let mut state = self.state.lock();
        state.now = now;
        let expired = state.timers.extract_if(..=(now, u64::MAX), |_, _| true);
        expired.for_each(|(_, waker)| waker.wake());
    }

    /// Sets the wall clock, which starts at zero.
    pub fn set_unix_time(&mut self, time: UnixTime) {
        self.state.lock().unix_time = time;
    }

    /// Adds `task`, which starts in the next flush.
    pub fn spawn_task(&mut self, task: impl Future<Output = T> + Send + 'static) {
        self.tasks.push(Box::pin(task));
        self.wake_flag.wake_by_ref();
    }

    /// Polls the woken tasks and flushes the engine, until neither has work at the present time.
    pub fn flush(&mut self) {
        let waker = Waker::from(Arc::clone(&self.wake_flag));
        let mut context = Context::from_waker(&waker);
        loop {
            while self.wake_flag.0.swap(false, Ordering::Relaxed) {
                while let Poll::Ready(Some(output)) = self.tasks.poll_next_unpin(&mut context) {
                    self.outputs.push_back(output);
                }
            }
            let steps = std::mem::take(&mut self.state.lock().steps);
            steps.into_iter().for_each(|step| self.engine.handle_step(step));
            self.engine.flush();
            if !self.wake_flag.0.load(Ordering::Relaxed) {
                return;
            }
        }
    }

    /// Returns the output of the next finished task.
    pub fn poll_output(&mut self) -> Option<T> {
        self.outputs.pop_front()
    }

    /// Returns when the next flush is due without any input.
    pub fn next_deadline(&self) -> Option<Instant> {
        let timer = self.state.lock().timers.keys().next().map(|(deadline, _)| *deadline);
        timer.into_iter().chain(self.engine.next_deadline()).min()
    }
}
