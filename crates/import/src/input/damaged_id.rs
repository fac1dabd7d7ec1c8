//! Recognizes ids that a spreadsheet, an export or a copy has altered.
//!
//! Such an id merges several objects, or makes a grant that no revocation of the real id removes.

use std::sync::LazyLock;

use freshledger_protocol::{is_invisible, is_normalized};
use regex::RegexSet;

/// Spreadsheets keep this many significant digits of a number, and replace the rest with zeros.
const SPREADSHEET_DIGITS_MAX: usize = 15;
/// From this value on, several integers round to one 64-bit float.
const INEXACT_FLOAT_MIN: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

/// Why an id is probably not the one that the application uses.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum IdDamage {
    #[error("is a number in scientific notation, which merges different ids")]
    ScientificNotation,
    #[error("is a number with added decimals or thousands separators")]
    FormattedNumber,
    #[error(
        "is a number rounded to {SPREADSHEET_DIGITS_MAX} digits or to a 64-bit float, like every longer number in its column"
    )]
    RoundedNumber,
    #[error("is a date in a spreadsheet's format")]
    Date,
    #[error("is an export's marker of a null or missing value")]
    NullMarker,
    #[error("is a spreadsheet's error value")]
    ErrorValue,
    #[error("has a spreadsheet's text prefix")]
    TextPrefix,
    #[error(
        "has a backslash that an export has doubled; --format text decodes the escapes of a table"
    )]
    DoubledBackslash,
    #[error("was decoded with the wrong character encoding")]
    WrongEncoding,
    #[error("starts or ends with a space")]
    OuterSpace,
    #[error("contains the invisible character U+{:04X}", u32::from(*.0))]
    InvisibleCharacter(char),
    #[error("is not in Unicode NFC, so it differs from the same text as typed")]
    NotNormalized,
}

/// Each pattern matches a whole id.
const PATTERNS: [(&str, IdDamage); 8] = [
    // Without a sign or a fraction, as in `1e17`, the id may be hexadecimal.
    (r"-?[0-9]([.,][0-9]+[eE][+-]?|[eE][+-])[0-9]{1,3}", IdDamage::ScientificNotation),
    (r"-?([0-9]+[.,]00?|[0-9]{1,3}(,[0-9]{3})+(\.00?)?)", IdDamage::FormattedNumber),
    (r"[0-9]{1,2}-(Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)(-[0-9]{2})?", IdDamage::Date),
    (
        r"\\N|[(<\[]?(NULL|Null|null)[)>\]]?|None|NaN|nan|NA|N/A|<NA>|<nil>|undefined|\[object Object\]",
        IdDamage::NullMarker,
    ),
    (r"#(N/A|NAME\?|(REF|VALUE|DIV/0|NUM|NULL|SPILL|CALC|ERROR)!|##+)", IdDamage::ErrorValue),
    (r#"=".*"|'[0-9]+"#, IdDamage::TextPrefix),
    (r"[^\\]+\\\\.*|(\\\\[^\\]*)+", IdDamage::DoubledBackslash),
    // The replacement character, or UTF-8 that was read as Windows-1252.
    (r".*(\u{fffd}|[ÂÃ][\u{a0}-\u{bf}]|â€|ï»¿).*", IdDamage::WrongEncoding),
];

static PATTERN_SET: LazyLock<RegexSet> = LazyLock::new(|| {
    RegexSet::new(PATTERNS.map(|(pattern, _)| format!("^(?:{pattern})$")))
        .expect("the patterns are valid")
});

/// Returns the first damage of `id`. A pattern whose damage `is_intended` is skipped.
pub(super) fn find_damage(id: &str, is_intended: impl Fn(IdDamage) -> bool) -> Option<IdDamage> {
    thread_local! {
        // Threads that share a set contend for its search cache.
        static LOCAL_SET: RegexSet = PATTERN_SET.clone();
    }
    if LOCAL_SET.with(|set| set.is_match(id))
        && let Some(damage) = LOCAL_SET
            .with(|set| set.matches(id))
            .iter()
            .map(|index| PATTERNS[index].1)
            .find(|it| !is_intended(*it))
    {
        Some(damage)
    } else if id.starts_with(' ') || id.ends_with(' ') {
        Some(IdDamage::OuterSpace)
    } else if let Some(character) = id.chars().find(|character| is_invisible(*character)) {
        Some(IdDamage::InvisibleCharacter(character))
    } else {
        (!is_normalized(id)).then_some(IdDamage::NotNormalized)
    }
}

/// Detects a column of rounded numbers. One intact id in ten also ends with a zero, so only a whole
/// column without a longer exact number is evidence.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct RoundingDetector {
    first_rounded_line: Option<u64>,
    has_exact_number: bool,
}

impl RoundingDetector {
    /// `is_numeric` says that `id` was a JSON number.
    pub(crate) fn record_id(&mut self, line_number: u64, id: &str, is_numeric: bool) {
        if id.len() <= SPREADSHEET_DIGITS_MAX || !id.bytes().all(|byte| byte.is_ascii_digit()) {
            return;
        }
        // JavaScript prints the shortest digits that identify a float, as Rust does.
        let is_rounded_float = is_numeric
            && id
                .parse()
                .is_ok_and(|float: f64| float >= INEXACT_FLOAT_MIN && float.to_string() == id);
        if id.trim_end_matches('0').len() > SPREADSHEET_DIGITS_MAX && !is_rounded_float {
            self.has_exact_number = true;
        } else {
            self.first_rounded_line.get_or_insert(line_number);
        }
    }

    /// Returns the first rounded line of a column, given the `detectors` of all its parts.
    pub(crate) fn find_rounded_line(
        mut detectors: impl Iterator<Item = Self> + Clone,
    ) -> Option<u64> {
        let line_number = detectors.clone().filter_map(|part| part.first_rounded_line).min();
        line_number.filter(|_| !detectors.any(|part| part.has_exact_number))
    }
}
