//! Spaces out bulk reads while the client also makes interactive calls.
//!
//! Responses on a connection are built, transmitted and delivered in order, so a check waits for
//! every bulk read that was sent before it. `journal/bulk-pacing.md` has the measurements.

use std::time::Duration;

use tokio::time::Instant;

use crate::job::Class;

/// Bulk reads are paced for this long after an interactive request.
const PACING_DURATION: Duration = Duration::from_millis(100);
/// While a bulk read request is unanswered, the next waits this long for each read of the previous
/// one. Waiting for the answer without a limit would let one stalled shard block the others.
const ITEM_SPACING: Duration = Duration::from_micros(8);

pub(super) struct BulkPacer {
    paced_until: Instant,
    next_send_at: Instant,
}

impl BulkPacer {
    pub(super) fn new(now: Instant) -> Self {
        Self { paced_until: now, next_send_at: now }
    }

    pub(super) fn record_request(&mut self, class: Class, item_count: usize, now: Instant) {
        match class {
            // A request only for heads starts every reconciliation, which must not pace itself.
            Class::Read | Class::Write if item_count > 0 => {
                self.paced_until = now + PACING_DURATION
            }
            Class::BulkRead => self.next_send_at = now + ITEM_SPACING * item_count as u32,
            _ => {}
        }
    }

    /// Returns the time until which a request of `class` waits, if `attempt_count` are unanswered.
    pub(super) fn find_deferral(
        &self,
        class: Class,
        attempt_count: usize,
        now: Instant,
    ) -> Option<Instant> {
        let send_at = self.next_send_at.min(self.paced_until);
        (class == Class::BulkRead && attempt_count > 0 && now < send_at).then_some(send_at)
    }
}
