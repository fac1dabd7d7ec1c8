//! Compares the client's wall clock with its signers'. Expiries follow the later one.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use freshledger_protocol::UnixTime;

/// A smaller difference is normal for hosts that are synchronized over a wide area.
const OFFSET_MS_MAX: u64 = 1_000;

#[derive(Default)]
pub(crate) struct ClockAlert {
    /// The last offset, or 0 if that was within [`OFFSET_MS_MAX`].
    offset_ms: AtomicI64,
}

impl ClockAlert {
    /// Takes the `signers_time` of a call that ends at `now` after `duration`.
    pub(crate) fn compare_clocks(&self, signers_time: UnixTime, now: UnixTime, duration: Duration) {
        let started_ms = now.0.saturating_sub(duration.as_millis() as u64);
        let nearest_ms = signers_time.0.clamp(started_ms, now.0);
        let offset_ms = nearest_ms.wrapping_sub(signers_time.0).cast_signed();
        let offset_ms = if offset_ms.unsigned_abs() > OFFSET_MS_MAX { offset_ms } else { 0 };
        if self.offset_ms.swap(offset_ms, Ordering::Relaxed) == 0 && offset_ms != 0 {
            tracing::warn!(
                offset_ms,
                "this host's clock differs from the nodes'; expiries follow the later one"
            );
        }
    }

    pub(crate) fn find_offset_ms(&self) -> Option<i64> {
        Some(self.offset_ms.load(Ordering::Relaxed)).filter(|offset_ms| *offset_ms != 0)
    }
}
