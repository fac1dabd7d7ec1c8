//! Blocking on futures and on polled conditions.

use std::thread;
use std::time::{Duration, Instant};

use crate::ClusterError;

/// Time for running peers to answer as active. One status request can fail during a brief stall.
pub(crate) const PEER_TIMEOUT: Duration = Duration::from_secs(10);

const POLL_INTERVAL_MIN: Duration = Duration::from_millis(2);
const POLL_INTERVAL_MAX: Duration = Duration::from_millis(500);

/// Polls `find_unmet_condition` until it returns `None`. A timeout reports the last unmet condition.
pub(crate) fn wait_until_resolved(
    timeout: Duration,
    mut find_unmet_condition: impl FnMut() -> Result<Option<String>, ClusterError>,
) -> Result<(), ClusterError> {
    let start = Instant::now();
    while let Some(reason) = find_unmet_condition()? {
        if start.elapsed() >= timeout {
            return Err(ClusterError::Timeout { timeout, reason });
        }
        // The interval grows with the wait, so polling adds at most a tenth to it.
        thread::sleep((start.elapsed() / 10).clamp(POLL_INTERVAL_MIN, POLL_INTERVAL_MAX));
    }
    Ok(())
}

/// Runs `task` on a thread and runtime of its own, so the caller may be inside another runtime.
pub(crate) fn block_on<T: Send>(task: impl AsyncFnOnce() -> T + Send) -> T {
    let run_task = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.expect("the process can create a runtime");
        let output = runtime.block_on(task());
        // Dropping the runtime would wait for DNS lookups that have already timed out.
        runtime.shutdown_background();
        output
    };
    thread::scope(|scope| scope.spawn(run_task).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
