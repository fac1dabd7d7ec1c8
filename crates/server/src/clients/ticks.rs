//! The timer of the service's ticks, which also measures how long a socket's task waits for a thread.

use std::future::poll_fn;
use std::task::Poll;
use std::time::{Duration, Instant};

use freshledger_service::SERVICE_TICK_INTERVAL;

/// Waits for the next tick, and returns how late it is.
pub(crate) async fn wait_for_tick() -> Duration {
    let due_at = Instant::now() + SERVICE_TICK_INTERVAL;
    tokio::time::sleep_until(due_at.into()).await;
    // Tokio runs the last task that a poll of its drivers has woken first, and it polls the timers last.
    // That holds after `yield_now` too. Only a task that wakes itself goes to the end of the run queue.
    let mut has_yielded = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
    due_at.elapsed()
}
