//! Durations as users type them, such as `30d` or `1h 15m`.

use std::time::Duration;

use humantime::DurationError;

/// Like [`humantime::parse_duration`], which panics if its terms add up to exactly 2^64 seconds.
pub fn parse_duration(text: &str) -> Result<Duration, DurationError> {
    // A single term cannot reach that sum. An invalid one is left to the parser of the whole text.
    let mut terms = list_terms(text).map_while(|term| humantime::parse_duration(term).ok());
    terms.try_fold(Duration::ZERO, Duration::checked_add).ok_or(DurationError::NumberOverflow)?;
    humantime::parse_duration(text)
}

/// Splits `text` after each unit.
fn list_terms(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let unit_start = text.find(char::is_alphabetic)?;
        let rest = text[unit_start..].trim_start_matches(char::is_alphabetic);
        let term = &text[..text.len() - rest.len()];
        text = rest;
        Some(term)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sum_of_2_to_the_64_seconds_is_an_error() {
        for text in [
            "18446744073709551615s 1000000000ns",
            "1000ms18446744073709551614s 0.5s 500000µs",
            "18446744073709551615.5s 500ms trailing",
            "307445734561825860m 1 5s 1 000 ms",
        ] {
            assert_eq!(parse_duration(text), Err(DurationError::NumberOverflow), "{text}");
        }
    }

    #[test]
    fn other_texts_have_the_result_of_humantime() {
        let largest = "18446744073709551615s 999999999ns";
        for text in ["0", "30d", " 1h 15m ", "1h15m", "4.2s", "5µs", "5s 0", "5", "", "é", largest]
        {
            assert_eq!(parse_duration(text), humantime::parse_duration(text), "{text}");
        }
    }
}
