//! Wall-clock times: the expiry of a grant or membership, and a signer's clock.

use std::fmt;
use std::time::SystemTime;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Serialize, Serializer};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use crate::InputError;

const NANOSECONDS_PER_MILLISECOND: i128 = 1_000_000;

/// Milliseconds since 1970-01-01T00:00:00Z. Its text and JSON forms are RFC 3339, in UTC.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct UnixTime(pub u64);

impl UnixTime {
    /// The last millisecond of the year 9999, which is the latest valid expiry.
    pub const MAX: Self = Self(253_402_300_799_999);

    /// Parses an RFC 3339 time with any offset, and rounds it down. An error names `field`.
    pub fn parse_rfc3339(field: &'static str, text: &str) -> Result<Self, InputError> {
        let time = OffsetDateTime::parse(text, &Rfc3339).map_err(|_| {
            let reason = format!("{text:?} is not an RFC 3339 time such as 2030-01-31T12:00:00Z");
            InputError::new(field, reason)
        })?;
        let unix_ms = u64::try_from(time.unix_timestamp_nanos() / NANOSECONDS_PER_MILLISECOND)
            .map_err(|_| InputError::new(field, format!("{text:?} is before 1970")))?;
        Self(unix_ms).validate(field)
    }

    /// Refuses a time after [`Self::MAX`]. The error names `field`.
    pub fn validate(self, field: &'static str) -> Result<Self, InputError> {
        match self <= Self::MAX {
            true => Ok(self),
            false => Err(InputError::new(field, "the time is after the year 9999")),
        }
    }
}

/// A time before 1970 becomes 0.
impl From<SystemTime> for UnixTime {
    fn from(time: SystemTime) -> Self {
        Self(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
    }
}

/// A time after [`UnixTime::MAX`] is shown as that time.
impl fmt::Display for UnixTime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let nanoseconds = i128::from(self.min(&Self::MAX).0) * NANOSECONDS_PER_MILLISECOND;
        let time =
            OffsetDateTime::from_unix_timestamp_nanos(nanoseconds).map_err(|_| fmt::Error)?;
        formatter.pad(&time.format(&Rfc3339).map_err(|_| fmt::Error)?)
    }
}

impl Serialize for UnixTime {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
