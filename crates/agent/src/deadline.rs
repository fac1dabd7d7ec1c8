//! The deadline of a caller whose connection says nothing, because a proxy or a queue holds it.

use std::time::{Duration, Instant, SystemTime};

use freshledger_protocol::InputError;
use serde::Deserialize;

use crate::error::{ApiError, ErrorKind};

/// The end of the year 9999. A present time in microseconds or nanoseconds exceeds it.
const DEADLINE_MS_MAX: u64 = 253_402_300_799_999;

/// A write's `deadline_ms`. A missing field sets none.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(try_from = "u64")]
pub(crate) struct Deadline(pub(crate) Option<SystemTime>);

impl TryFrom<u64> for Deadline {
    type Error = InputError;

    fn try_from(deadline_ms: u64) -> Result<Self, InputError> {
        if deadline_ms > DEADLINE_MS_MAX {
            let reason = format!("{deadline_ms} is not a Unix time in milliseconds");
            return Err(InputError::new("deadline_ms", reason));
        }
        Ok(Self(Some(SystemTime::UNIX_EPOCH + Duration::from_millis(deadline_ms))))
    }
}

impl Deadline {
    /// Reads the wall clock, which unlike an [`Instant`] advances while the machine is suspended.
    pub(crate) fn has_passed(self) -> bool {
        self.0.is_some_and(|deadline| SystemTime::now() >= deadline)
    }

    /// Fails if the deadline has passed.
    pub(crate) fn to_instant(self) -> Result<Option<Instant>, ApiError> {
        let Some(deadline) = self.0 else { return Ok(None) };
        // In this order, a pause between the two clock reads moves the result earlier.
        let now = Instant::now();
        let remaining = deadline.duration_since(SystemTime::now()).map_err(|error| {
            let elapsed_ms = error.duration().as_millis();
            let message = format!("deadline_ms passed {elapsed_ms} ms ago; nothing was written");
            ApiError::new(ErrorKind::RequestTimeout, message)
        })?;
        Ok(Some(now + remaining))
    }
}
