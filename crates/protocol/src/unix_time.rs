//! Wall-clock times: the expiry of a grant or membership, and a signer's clock.

use std::fmt;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Serialize, Serializer};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use crate::{InputError, parse_duration};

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

    /// Parses an RFC 3339 time, or a duration from `now` such as `3s` or `30d`.
    pub fn parse_expiry(field: &'static str, text: &str, now: Self) -> Result<Self, InputError> {
        let Ok(duration) = parse_duration(text) else {
            return Self::parse_rfc3339(field, text).map_err(|error| {
                InputError::new(
                    field,
                    format!("{}; a duration such as 30d works too", error.reason),
                )
            });
        };
        // `humantime` reads it as months, which prolongs access if minutes were meant.
        if text.contains('M') {
            let reason = format!("the unit M in {text:?} is ambiguous; write min or months");
            return Err(InputError::new(field, reason));
        }
        let duration_ms = duration.as_millis().try_into().unwrap_or(u64::MAX);
        Self(now.0.saturating_add(duration_ms)).validate(field)
    }

    pub(crate) fn validate(self, field: &'static str) -> Result<Self, InputError> {
        match self <= Self::MAX {
            true => Ok(self),
            false => Err(InputError::new(field, "the time is after the year 9999")),
        }
    }
}

/// The result of [`UnixTime::parse_expiry`], and how its text stated it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ParsedExpiry {
    /// The expiry.
    pub time: UnixTime,
    /// The duration, if the text was one. `time` then has the error of this host's clock.
    pub duration: Option<Duration>,
}

impl ParsedExpiry {
    /// Parses `text` at the present time. An error names `field`.
    pub fn parse(field: &'static str, text: &str) -> Result<Self, InputError> {
        let time = UnixTime::parse_expiry(field, text, SystemTime::now().into())?;
        Ok(Self { time, duration: parse_duration(text).ok() })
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
