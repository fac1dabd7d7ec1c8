//! Finds the separator of a table without a header. An id may contain any of the other separators.

use super::columns::PARENT;
use super::header::Header;
use super::records::{RecordReader, SEPARATORS, count_used_fields};
use super::table::Table;
use super::{InputRules, LineReader, TableFormat};
use crate::ImportError;

/// Returns the separator that gives `line`, the first row, a valid field for each of `rules.columns`.
/// Fails if several do.
pub(super) fn select_separator(
    rules: &InputRules,
    line: &str,
    line_number: u64,
) -> Result<char, ImportError> {
    let (column_count, mut candidates) = (rules.columns.len(), String::new());
    for separator in SEPARATORS {
        let table = Table { rules, header: Header::from_columns(rules, separator)? };
        let mut reader = RecordReader::new(LineReader::from_line(line), separator, rules.format);
        let Ok(record) = reader.read_record() else { continue };
        let field_counts = count_used_fields(&record.fields)..=record.fields.len();
        // A damaged id or an unknown column is no evidence against a separator.
        let is_valid = !matches!(table.parse_row(&record), Err(ImportError::InvalidLine { .. }));
        candidates.extend((is_valid && field_counts.contains(&column_count)).then_some(separator));
    }
    // Any text may pass for a parent.
    let has_parent = rules.columns.iter().any(|it| rules.find_column(it) == Some(PARENT));
    if candidates == "|" && has_parent && line.split(',').count() > column_count {
        candidates.push(',');
    }
    let reason = match (Vec::from_iter(candidates.chars()).as_slice(), rules.format) {
        (&[separator], _) => return Ok(separator),
        // Spreadsheets also write CSV with semicolons, but none writes it with vertical bars.
        ([',', '|'], Some(TableFormat::Csv)) => return Ok(','),
        (['\t', ..], Some(TableFormat::Text)) => return Ok('\t'),
        ([first, second, ..], _) => format!(
            "the separator may be {first:?} or {second:?}; add a header instead of --columns, or \
             quote the ids of this line"
        ),
        // The row is invalid, or continues on the next line. The table's reader reports which.
        ([], _) => match SEPARATORS.into_iter().max_by_key(|it| line.matches(*it).count()) {
            Some(it) if line.contains('"') || line.split(it).count() >= column_count => {
                return Ok(it);
            }
            _ => format!("the row has fewer fields than the {column_count} of --columns"),
        },
    };
    Err(ImportError::at_line(line_number, reason))
}
