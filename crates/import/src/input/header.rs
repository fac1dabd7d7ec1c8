//! Finds a table's separator and columns.

use std::io::BufRead;

use freshledger_protocol::{Principal, Role};

use super::csv::{CsvRecord, Field};
use super::lines::LineReader;
use super::rules::{COLUMN_NAMES, is_column_name, trim_column_name};
use crate::ImportError;

const SEPARATORS: [u8; 4] = *b"\t,;|";
/// The header must be within this many lines of the start.
const HEADER_LINE_MAX: u64 = 100;

#[derive(Clone)]
pub(super) struct Header {
    pub(super) separator: u8,
    /// The name of every column.
    pub(super) names: Vec<String>,
    /// The index of each of [`COLUMN_NAMES`].
    pub(super) column_indexes: [usize; 3],
}

impl Header {
    /// Finds the header at or after the current line of `lines`.
    pub(super) fn read_from(lines: &mut LineReader<impl BufRead>) -> Result<Self, ImportError> {
        let mut error = ImportError::at_line(
            lines.line_number,
            "expected the CSV header document,principal,role, or one JSON object on each line; \
             for a table without a header, pass --columns",
        );
        loop {
            for separator in SEPARATORS {
                let mut record = CsvRecord::new(separator);
                record.append_line(&lines.line);
                let fields = record.list_fields();
                let names =
                    Vec::from_iter(fields[..count_used_fields(&fields)].iter().map(|it| it.text));
                match Self::new(separator, &names) {
                    Ok(header) => return Ok(header),
                    // Skipping a grant as if it were a title would lose it silently.
                    Err(_) if count_grant_parts(&lines.line, separator) == 2 => return Err(error),
                    Err(_) if find_columns(&names).iter().all(Vec::is_empty) => {}
                    Err(cause) => {
                        error = ImportError::at_line(
                            lines.line_number,
                            format!("the header has {cause}"),
                        );
                    }
                }
            }
            if lines.line_number >= HEADER_LINE_MAX || !lines.read_nonblank_line()? {
                return Err(error);
            }
        }
    }

    /// Uses the caller's `columns`, and takes the separator from the table's `first_line`.
    pub(super) fn from_columns(columns: &[String], first_line: &str) -> Result<Self, ImportError> {
        let rank_separator = |separator: &u8| {
            let offset = first_line.find(char::from(*separator)).unwrap_or(usize::MAX);
            (count_grant_parts(first_line, *separator), std::cmp::Reverse(offset))
        };
        let separator = SEPARATORS.into_iter().max_by_key(rank_separator).expect("it is not empty");
        let names = Vec::from_iter(columns.iter().map(String::as_str));
        Self::new(separator, &names).map_err(ImportError::InvalidColumns)
    }

    fn new(separator: u8, names: &[&str]) -> Result<Self, String> {
        let columns = find_columns(names);
        for (name, indexes) in COLUMN_NAMES.into_iter().zip(&columns) {
            if indexes.len() != 1 {
                let quantity = if indexes.is_empty() { "no" } else { "more than one" };
                return Err(format!("{quantity} column named {name}"));
            }
        }
        let names = names.iter().map(|name| trim_column_name(name).to_owned()).collect();
        Ok(Self { separator, names, column_indexes: columns.map(|indexes| indexes[0]) })
    }
}

/// Returns, for each of [`COLUMN_NAMES`], the indexes at which `names` has it.
fn find_columns(names: &[&str]) -> [Vec<usize>; 3] {
    COLUMN_NAMES
        .map(|name| (0..names.len()).filter(|index| is_column_name(names[*index], name)).collect())
}

/// Returns the number of `fields`, without the blank ones at the end.
pub(super) fn count_used_fields(fields: &[Field]) -> usize {
    fields.iter().rposition(|field| !field.text.trim().is_empty()).map_or(0, |index| index + 1)
}

/// Splits `text` regardless of quotes, and counts which of a principal and a role it holds: 0 to 2.
pub(super) fn count_grant_parts(text: &str, separator: u8) -> usize {
    let mut parts = text.split([char::from(separator), '\n']).map(|it| it.trim().trim_matches('"'));
    usize::from(parts.clone().any(|part| part.parse::<Role>().is_ok()))
        + usize::from(parts.any(|part| Principal::parse_listed(part).is_ok()))
}
