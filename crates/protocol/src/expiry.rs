//! A write's expiry: the ledger time until which it may follow a narrowing of its object.
//!
//! A leader reads its clock after it has received everything that precedes a leaf. So if a write's
//! leaf is stamped before the write's deadline, every earlier narrowing began before that deadline.
//!
//! The expiry is the last 8 bytes of the request id, so that clients of version 1 can decode every
//! leaf. A random id has none: it is unexpired at a given time with probability 2^-51.

use std::time::Duration;

use crate::RequestId;
use crate::limits::{CLOCK_ERROR_MAX, WRITE_LIFETIME_MS_MAX};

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
        let expiry_ms = u64::from_le_bytes(*self.0.last_chunk().expect("an id has 16 bytes"));
        (1..=WRITE_LIFETIME_MS_MAX).contains(&expiry_ms.saturating_sub(timestamp_ms))
    }
}

/// Returns the latest expiry for a write that must be stamped within `timeout` of the instant at
/// which the writer received a leaf with `timestamp_ms`. Returns `None` if `timeout` is too short.
pub fn compute_expiry(timestamp_ms: u64, timeout: Duration) -> Option<u64> {
    let lifetime_ms = timeout.checked_sub(CLOCK_ERROR_MAX)?.as_millis();
    timestamp_ms.checked_add(lifetime_ms.min(WRITE_LIFETIME_MS_MAX.into()) as u64)
}
