//! Parsers of option values.

use std::time::{Duration, SystemTime};

const DURATION_MAX: Duration = Duration::from_secs(24 * 3600);

pub(crate) fn parse_duration(text: &str) -> Result<Duration, String> {
    let duration = freshledger_client::parse_duration(text).map_err(|error| error.to_string())?;
    if duration > DURATION_MAX { Err("the limit is 24h".to_owned()) } else { Ok(duration) }
}

pub(crate) fn parse_positive_duration(text: &str) -> Result<Duration, String> {
    let duration = parse_duration(text)?;
    if duration.is_zero() { Err("expected more than 0s".to_owned()) } else { Ok(duration) }
}

pub(crate) fn parse_number<const MAX: u8>(text: &str) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| (0.0..=f64::from(MAX)).contains(number));
    number.ok_or_else(|| format!("expected a number from 0 to {MAX}"))
}

pub(crate) fn parse_unix_time(text: &str) -> Result<SystemTime, &'static str> {
    let offset = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    let (time, now) =
        (offset.and_then(|offset| SystemTime::UNIX_EPOCH.checked_add(offset)), SystemTime::now());
    time.filter(|time| (now..now + DURATION_MAX).contains(time))
        .ok_or("expected seconds since the Unix epoch, within the next 24h")
}
