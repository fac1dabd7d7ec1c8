//! Finds the separator of a table without a header. An id may contain any of the other separators.

use std::cmp::Reverse;

use super::columns::PARENT;
use super::copy_text::decode_copy_text;
use super::csv::{CsvRecord, Field};
use super::header::{Header, SEPARATORS, count_grant_parts, count_used_fields};
use super::lines::LineReader;
use super::table::Table;
use super::{InputRules, TableFormat};
use crate::ImportError;

/// Returns the separator that gives `line`, the first row, a valid field for each of `rules.columns`.
/// Fails if several do.
pub(super) fn select_separator(
    rules: &InputRules,
    line: &str,
    line_number: u64,
) -> Result<u8, ImportError> {
    let mut ranks = Vec::new();
    for separator in SEPARATORS {
        let table = Table::new(rules, Header::from_columns(rules, separator)?);
        ranks.push((
            (has_all_columns(rules, line, separator), is_valid_row(table, line)),
            separator,
        ));
    }
    let (best_rank @ (is_complete, is_valid), _) =
        *ranks.iter().max().expect("there are separators");
    // If the table has other columns than `rules.columns`, any text may pass for a parent.
    let has_parent = rules.columns.iter().any(|it| rules.find_column(it) == Some(PARENT));
    if is_valid && !is_complete && has_parent {
        let reason =
            format!("the row has fewer fields than the {} of --columns", rules.columns.len());
        return Err(ImportError::at_line(line_number, reason));
    }
    let candidates = ranks.into_iter().filter(|(rank, _)| *rank == best_rank);
    let candidates = Vec::from_iter(candidates.map(|(_, separator)| separator));
    match (candidates.as_slice(), rules.format) {
        // Spreadsheets also write CSV with semicolons, but none writes it with vertical bars.
        (b",|", Some(TableFormat::Csv)) => Ok(b','),
        ([b'\t', ..], Some(TableFormat::Text)) => Ok(b'\t'),
        (b"|", _) if is_valid && has_parent && line.split(',').count() > rules.columns.len() => {
            let reason =
                "the separator may be '|', or ',' with more fields than --columns; add a header";
            Err(ImportError::at_line(line_number, reason))
        }
        (&[first, second, ..], _) if is_valid => {
            let [first, second] = [first, second].map(char::from);
            let reason = format!(
                "the separator may be {first:?} or {second:?}; add a header instead of --columns, \
                 or quote the ids of this line"
            );
            Err(ImportError::at_line(line_number, reason))
        }
        // If the row is invalid with each candidate, the choice only selects the error.
        _ => {
            let rank_separator = |separator: &u8| {
                let offset = line.find(char::from(*separator)).unwrap_or(usize::MAX);
                (count_grant_parts(line, *separator), Reverse(offset))
            };
            Ok(candidates.into_iter().max_by_key(rank_separator).expect("one has the best rank"))
        }
    }
}

/// A line that ends within a quoted field may have the other columns on later lines.
fn has_all_columns(rules: &InputRules, line: &str, separator: u8) -> bool {
    let is_complete = |fields: &[Field]| {
        (count_used_fields(fields)..=fields.len()).contains(&rules.columns.len())
    };
    if rules.format == Some(TableFormat::Text) {
        let line = line.trim_end_matches('\n');
        let texts = decode_copy_text(line, char::from(separator)).unwrap_or_default();
        return is_complete(&Vec::from_iter(texts.iter().map(|text| Field::new_unquoted(text))));
    }
    let mut record = CsvRecord::new(separator);
    !record.append_line(line) || is_complete(&record.list_fields())
}

/// A damaged id or an unknown column is no evidence against a separator.
fn is_valid_row(mut table: Table, line: &str) -> bool {
    let row = table.read_row(&mut LineReader::new(line.as_bytes(), 1));
    !matches!(row, Ok(None) | Err(ImportError::InvalidLine { .. }))
}
