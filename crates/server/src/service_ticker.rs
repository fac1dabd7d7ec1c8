//! Gives a node's service its periodic inputs, and passes its load on to the disk.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::clients::{ClientHost, read_segment_counts, wait_for_tick};
use crate::context::NodeContext;

/// Background reads slow down once a read for a client has waited this long for a thread.
const DISK_CONTENTION_DELAY: Duration = Duration::from_millis(10);

/// Passes the time, and the TCP counters of this network namespace, to the service.
pub(crate) async fn tick_service(context: Arc<NodeContext>) {
    if let Err(error) = read_segment_counts() {
        tracing::warn!(%error, "cannot read the TCP counters, so the window ignores packet loss");
    }
    let mut known = Default::default();
    loop {
        context.service.handle_wakeup_delay(wait_for_tick().await);
        context.update_gateway(&mut known);
        context.pauses.lock().handle_tick(Instant::now());
        let disk_delays = context.disk_readers.handle_tick(Instant::now());
        context.service.handle_disk_delays(disk_delays);
        let load = context.service.get_load();
        context.shards.set_clients_waiting(
            load.waiting_count + load.waiting_call_count > 0
                || disk_delays.0.iter().any(|delay| *delay > DISK_CONTENTION_DELAY),
        );
        context.service.handle_tick(Instant::now(), read_segment_counts().unwrap_or_default());
        context.deliver_notifications();
    }
}
