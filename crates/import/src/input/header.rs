//! A table's header: its separator and columns.

use super::columns::{COLUMN_NAMES, Columns, DOCUMENT, PARENT, STATUS, retain_one_kind};
use super::lines::LineReader;
use super::records::{Field, RecordReader, SEPARATORS, count_used_fields};
use super::rules::{InputRules, is_column_name, trim_column_name};
use crate::ImportError;

/// Whether a field has a space at its start, and at its end.
#[derive(Clone, Copy, Default)]
pub(super) struct Padding {
    pub(super) is_at_start: bool,
    pub(super) is_at_end: bool,
}

impl From<&Field<'_>> for Padding {
    fn from(field: &Field) -> Self {
        let is_space = |it: char| !field.is_quoted && it.is_ascii_whitespace();
        Self {
            is_at_start: field.text.starts_with(is_space),
            is_at_end: field.text.ends_with(is_space),
        }
    }
}

#[derive(Clone)]
pub(super) struct Header {
    pub(super) separator: char,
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
    /// Parses `line`, the first one that is no title.
    pub(super) fn parse(
        line: &str,
        line_number: u64,
        rules: &InputRules,
    ) -> Result<Self, ImportError> {
        let mut cause = "expected the CSV header document,principal,role or group,principal or \
                         document,parent,status or document,blocked or account,status, or one JSON \
                         object on each line; for other names, pass --map-column, and for a table without a header, pass \
                         --columns"
            .to_owned();
        for separator in SEPARATORS {
            let mut reader =
                RecordReader::new(LineReader::from_line(line), separator, rules.format);
            let Ok(fields) = reader.read_record().map(|record| record.fields) else { continue };
            let names =
                Vec::from_iter(fields[..count_used_fields(&fields)].iter().map(|it| it.text));
            match Self::new(separator, &names, rules) {
                Ok(header) => {
                    let paddings = fields.iter().map(Padding::from).collect();
                    return Ok(Self { paddings, field_count: fields.len(), ..header });
                }
                Err(_) if names.iter().all(|name| rules.find_column(name).is_none()) => {}
                Err(reason) => cause = format!("the header has {reason}"),
            }
        }
        let advice = "a line with several filled fields is never a title, so if this one precedes \
                      the header, move it below the header or into its own file, or remove it";
        Err(ImportError::at_line(line_number, format!("{cause}; {advice}")))
    }

    /// Uses the names in `rules.columns`.
    pub(super) fn from_columns(rules: &InputRules, separator: char) -> Result<Self, ImportError> {
        let names = Vec::from_iter(rules.columns.iter().map(String::as_str));
        Self::new(separator, &names, rules).map_err(ImportError::InvalidColumns)
    }

    fn new(separator: char, names: &[&str], rules: &InputRules) -> Result<Self, String> {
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

    /// Returns whether the rows are parents and statuses of documents. Almost any text is such a row.
    pub(super) fn has_documents(&self) -> bool {
        let has_column = |column: usize| self.column_indexes[column].is_some();
        has_column(DOCUMENT) && (has_column(PARENT) || has_column(STATUS))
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
