//! A write's expiry, which is the ledger time until which it may follow a narrowing of its object,
//! and its send time, which is a ledger time that had passed when it was sent.
//!
//! A leader reads its clock after it has received everything that precedes a leaf. So if a write's
//! leaf is stamped before the write's deadline, every earlier narrowing began before that deadline.
//!
//! A write has at most one of them, in the last 8 bytes of its request id, so that clients of all
//! versions can decode every leaf. A random id has neither, except with probability 2^-50.

use std::time::Duration;

use crate::RequestId;
use crate::limits::{ATTEMPT_LIFETIME_MAX, CLOCK_ERROR_MAX, WRITE_LIFETIME_MS_MAX};

/// Tells a send time from an expiry. Rules before version 3 read it as an expiry that never counts.
const SEND_TIME_FLAG: u64 = 1 << 63;

impl RequestId {
    /// Returns this id with its last 8 bytes replaced by `expiry_ms`, a leaf timestamp.
    #[must_use]
    pub fn with_expiry(mut self, expiry_ms: u64) -> Self {
        *self.0.last_chunk_mut().expect("an id has 16 bytes") = expiry_ms.to_le_bytes();
        self
    }

    /// Returns whether the id's expiry is after `timestamp_ms`. An expiry that is more than a
    /// lifetime away does not count: the id is random, or a clock was set back.
    pub fn is_unexpired_at(&self, timestamp_ms: u64) -> bool {
        (1..=WRITE_LIFETIME_MS_MAX).contains(&self.get_time_field().saturating_sub(timestamp_ms))
    }

    /// Returns this id with its last 8 bytes replaced by `send_time_ms`, a leaf timestamp.
    #[must_use]
    pub fn with_send_time(self, send_time_ms: u64) -> Self {
        self.with_expiry(send_time_ms | SEND_TIME_FLAG)
    }

    /// Returns the id's send time, if it counts for a leaf with `timestamp_ms`. It does not once the
    /// attempt's lifetime has passed, nor if the leaf shows that it was overstated.
    pub fn get_send_time_at(&self, timestamp_ms: u64) -> Option<u64> {
        let send_time_ms = self.get_time_field().checked_sub(SEND_TIME_FLAG)?;
        let start_ms = send_time_ms.saturating_sub(CLOCK_ERROR_MAX.as_millis() as u64);
        let expiry_ms = send_time_ms + ATTEMPT_LIFETIME_MAX.as_millis() as u64;
        (start_ms..expiry_ms).contains(&timestamp_ms).then_some(send_time_ms)
    }

    fn get_time_field(&self) -> u64 {
        u64::from_le_bytes(*self.0.last_chunk().expect("an id has 16 bytes"))
    }
}

/// Returns the latest expiry for a write that must be stamped within `timeout` of the instant at
/// which the writer received a leaf with `timestamp_ms`. Returns `None` if `timeout` is too short.
pub fn compute_expiry(timestamp_ms: u64, timeout: Duration) -> Option<u64> {
    let lifetime_ms = timeout.checked_sub(CLOCK_ERROR_MAX)?.as_millis();
    timestamp_ms.checked_add(lifetime_ms.min(WRITE_LIFETIME_MS_MAX.into()) as u64)
}
