//! Tells a lost node from a busy one while a client's first request is unanswered.
//!
//! That request has no latency measurement, so it is hedged only after a second. A busy node still
//! completes TCP connects, at almost no cost, and a node in a failed zone does not.

use std::time::Duration;

use freshledger_transport::connect_client_socket;
use futures_util::future::BoxFuture;
use tokio::time::{sleep, timeout};

/// Each of these grows by [`CONNECT_TIME_FACTOR`] times the duration of the handshakes.
const CHECK_DELAY_MIN: Duration = Duration::from_millis(100);
const CONNECT_TIMEOUT_MIN: Duration = Duration::from_millis(50);
const CONNECT_TIME_FACTOR: u32 = 6;
/// After slower handshakes the check would take over a second, and add packets to a herd's queue.
const CONNECT_TIME_MAX: Duration = Duration::from_millis(75);

/// Returns a future that ends only if a later connect to `address` fails, or `None` for no check.
pub(super) fn wait_until_unreachable(
    address: String,
    connect_time: Duration,
) -> Option<BoxFuture<'static, ()>> {
    if connect_time > CONNECT_TIME_MAX {
        return None;
    }
    let extra_delay = CONNECT_TIME_FACTOR * connect_time;
    let delay = sleep(CHECK_DELAY_MIN + extra_delay);
    Some(Box::pin(async move {
        delay.await;
        let connect = timeout(CONNECT_TIMEOUT_MIN + extra_delay, connect_client_socket(&address));
        if matches!(connect.await.map(|result| result.is_ok()), Ok(true)) {
            std::future::pending().await
        }
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn connect_time_above_75_ms_disables_the_check() {
        for (connect_ms, is_check_expected) in [(0, true), (75, true), (76, false)] {
            // The future is never polled, so it does not use the address.
            let check = wait_until_unreachable(String::new(), Duration::from_millis(connect_ms));
            assert_eq!(check.is_some(), is_check_expected, "{connect_ms} ms");
        }
    }
}
