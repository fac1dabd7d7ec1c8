//! Finds a table's separator and columns.

use std::collections::HashMap;
use std::io::BufRead;

use freshledger_protocol::{Principal, Role};

use super::columns::{COLUMN_NAMES, Columns, DOCUMENT, ROLE, retain_one_kind};
use super::csv::{CsvRecord, Field, Padding};
use super::lines::LineReader;
use super::preamble::{AmbiguousTitle, Preamble};
use super::rules::{InputRules, is_column_name, trim_column_name};
use crate::ImportError;

pub(super) const SEPARATORS: [u8; 4] = *b"\t,;|";
/// The header must be within this many lines of the start.
const HEADER_LINE_MAX: u64 = 100;

#[derive(Clone)]
pub(super) struct Header {
    pub(super) separator: u8,
    /// The name of every column.
    pub(super) names: Vec<String>,
    /// The number of fields in the header, with the blank ones at its end.
    pub(super) field_count: usize,
    /// The spaces around each name. A table without a header has none.
    pub(super) paddings: Vec<Padding>,
    /// The index of each of [`COLUMN_NAMES`].
    pub(super) column_indexes: Columns<usize>,
}

impl Header {
    /// Finds the header at or after the current line of `lines`, and the ambiguous titles above it.
    pub(super) fn read_from(
        lines: &mut LineReader<impl BufRead>,
        rules: &InputRules,
    ) -> Result<(Self, Vec<AmbiguousTitle>), ImportError> {
        let mut error = ImportError::at_line(
            lines.line_number,
            "expected the CSV header document,principal,role or group,principal or \
             document,parent,status or account,status, or one JSON object on each line; for other \
             names, pass --map-column, and for a table without a header, pass --columns",
        );
        // The first skipped line with each separator and number of fields.
        let mut skipped_lines = HashMap::new();
        let mut preamble = Preamble::default();
        loop {
            for separator in SEPARATORS {
                let mut record = CsvRecord::new(separator);
                record.append_line(&lines.line);
                let fields = record.list_fields();
                let names =
                    Vec::from_iter(fields[..count_used_fields(&fields)].iter().map(|it| it.text));
                let first_line =
                    *skipped_lines.entry((separator, names.len())).or_insert(lines.line_number);
                match Self::new(separator, &names, rules) {
                    Ok(header) if header.has_grants() || first_line == lines.line_number => {
                        let paddings = fields.iter().map(|field| field.find_padding()).collect();
                        let header = Self { paddings, field_count: fields.len(), ..header };
                        let titles = preamble.validate_titles(&header, rules)?;
                        return Ok((header, titles));
                    }
                    // A line that fills every column is a row, whatever its values.
                    Ok(_) => return Err(ImportError::for_row_above_header(first_line)),
                    // Skipping a grant as if it were a title would lose it silently.
                    Err(_) if count_grant_parts(&lines.line, separator) == 2 => return Err(error),
                    Err(_) if names.iter().all(|name| rules.find_column(name).is_none()) => {}
                    Err(cause) => {
                        error = ImportError::at_line(
                            lines.line_number,
                            format!("the header has {cause}"),
                        );
                    }
                }
            }
            preamble.push_line(lines.line_number, &lines.line);
            if lines.line_number >= HEADER_LINE_MAX || !lines.read_nonblank_line()? {
                return Err(error);
            }
        }
    }

    /// Uses the names in `rules.columns`.
    pub(super) fn from_columns(rules: &InputRules, separator: u8) -> Result<Self, ImportError> {
        let names = Vec::from_iter(rules.columns.iter().map(String::as_str));
        Self::new(separator, &names, rules).map_err(ImportError::InvalidColumns)
    }

    fn new(separator: u8, names: &[&str], rules: &InputRules) -> Result<Self, String> {
        let mut sources = rules.mappings.iter().map(|mapping| &mapping.source);
        if let Some(name) = sources.find(|it| !names.iter().any(|name| is_column_name(name, it))) {
            return Err(format!("no column named {name}"));
        }
        let (mut column_indexes, mut repeated_columns) = (Columns::default(), Vec::new());
        for (index, name) in names.iter().enumerate() {
            let column = rules.find_column(name);
            repeated_columns
                .extend(column.filter(|it| column_indexes[*it].replace(index).is_some()));
        }
        retain_one_kind(&mut column_indexes).map_err(|name| match rules.is_ignored(name) {
            true => format!("the required column {name}, which --ignore-column cannot name"),
            false => format!("no column named {name}; if it has another name, pass --map-column"),
        })?;
        if let Some(column) = repeated_columns.into_iter().find(|it| column_indexes[*it].is_some())
        {
            return Err(format!("more than one column named {}", COLUMN_NAMES[column]));
        }
        let field_count = names.len();
        let names = names.iter().map(|name| trim_column_name(name).to_owned()).collect();
        Ok(Self { separator, names, field_count, paddings: Vec::new(), column_indexes })
    }

    pub(super) fn has_grants(&self) -> bool {
        self.column_indexes[ROLE].is_some()
    }

    /// Returns whether the rows are parents and statuses of documents. Almost any text is such a row.
    pub(super) fn has_documents(&self) -> bool {
        self.column_indexes[DOCUMENT].is_some() && !self.has_grants()
    }

    /// Returns whether a column is not imported, and so may hold any text.
    pub(super) fn has_other_columns(&self) -> bool {
        self.column_indexes.iter().flatten().count() < self.names.len()
    }

    /// Returns which of [`COLUMN_NAMES`] the table has at `index`.
    pub(super) fn find_column(&self, index: usize) -> Option<usize> {
        self.column_indexes.iter().position(|it| *it == Some(index))
    }
}

/// Returns the number of `fields`, without the blank ones at the end.
pub(super) fn count_used_fields(fields: &[Field]) -> usize {
    fields.iter().rposition(|field| !field.text.trim().is_empty()).map_or(0, |index| index + 1)
}

/// Returns whether `fields` have the default or the mapped names of the columns of any kind of row.
pub(super) fn is_header(fields: &[Field], rules: &InputRules) -> bool {
    [&InputRules::default(), rules].into_iter().any(|rules| {
        let mut columns = Columns::default();
        for column in fields.iter().filter_map(|field| rules.find_column(field.text)) {
            columns[column] = Some(());
        }
        retain_one_kind(&mut columns).is_ok()
    })
}

/// Splits `text` regardless of quotes, and counts which of a principal and a role it holds: 0 to 2.
pub(super) fn count_grant_parts(text: &str, separator: u8) -> usize {
    let mut parts = text.split([char::from(separator), '\n']).map(|it| it.trim().trim_matches('"'));
    usize::from(parts.clone().any(|part| part.parse::<Role>().is_ok()))
        + usize::from(parts.any(|part| Principal::parse_listed(part).is_ok()))
}
