//! Expiries as users type them.

use std::time::{Duration, SystemTime};

use freshledger_protocol::{InputError, UnixTime};

use crate::parse_duration;

/// Parses an RFC 3339 time, or a duration from `now` such as `3s` or `30d`.
pub fn parse_expiry(
    field: &'static str,
    text: &str,
    now: UnixTime,
) -> Result<UnixTime, InputError> {
    let Ok(duration) = parse_duration(text) else {
        return UnixTime::parse_rfc3339(field, text).map_err(|error| {
            InputError::new(field, format!("{}; a duration such as 30d works too", error.reason))
        });
    };
    // `humantime` reads it as months, which prolongs access if minutes were meant.
    if text.contains('M') {
        let reason = format!("the unit M in {text:?} is ambiguous; write min or months");
        return Err(InputError::new(field, reason));
    }
    let duration_ms = duration.as_millis().try_into().unwrap_or(u64::MAX);
    UnixTime(now.0.saturating_add(duration_ms)).validate(field)
}

/// The result of [`parse_expiry`], and how its text stated it.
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
        let time = parse_expiry(field, text, SystemTime::now().into())?;
        Ok(Self { time, duration: parse_duration(text).ok() })
    }
}
