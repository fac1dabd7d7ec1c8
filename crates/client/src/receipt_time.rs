//! A sample of the ledger's clock, taken from the receipt of a write.

use std::ops::Range;
use std::time::{Duration, Instant, SystemTime};

use freshledger_verifier::TimeSample;

use crate::clock_reading::ClockReading;

/// The timestamp of a leaf whose write was sent and proven within `attempt`.
#[derive(Clone)]
pub(crate) struct ReceiptTime {
    pub(crate) timestamp_ms: u64,
    pub(crate) attempt: Range<ClockReading>,
    /// See [`TimeSample::with_leaf_age`].
    pub(crate) leaf_age: Duration,
}

impl ReceiptTime {
    pub(crate) fn to_sample(&self, now: ClockReading) -> TimeSample {
        let Range { start, end } = self.attempt;
        let mut sample = TimeSample::new(self.timestamp_ms, start.instant..end.instant);
        sample.limit_age(now.instant, now.compute_elapsed_min(end));
        sample.with_leaf_age(self.leaf_age)
    }

    /// Returns the latest time that the ledger's clock can show at a deadline, which is given on both
    /// of the host's clocks. The wall clock alone may have been set back since the receipt.
    pub(crate) fn find_ledger_time(
        &self,
        deadline: Instant,
        wall_deadline: SystemTime,
    ) -> Option<u64> {
        let ClockReading { instant, wall_time } = self.attempt.start;
        let age =
            wall_deadline.duration_since(wall_time?).unwrap_or_default().max(deadline - instant);
        self.timestamp_ms.checked_add(age.as_millis().try_into().ok()?)
    }
}
