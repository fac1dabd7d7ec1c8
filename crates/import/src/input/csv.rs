//! CSV: finding the header and the separator, and reading the three fields of each row.

use std::borrow::Cow;
use std::io::BufRead;

use csv_core::{ReadFieldResult, ReaderBuilder};
use freshledger_protocol::{Principal, Role};

use super::lines::{LineReader, ROW_BYTES_MAX};
use super::rules::{COLUMN_NAMES, holds_value, is_column_name, trim_column_name};
use super::{InputRules, Row};
use crate::ImportError;

const SEPARATORS: [u8; 4] = *b",;\t|";
/// The header must be within this many lines of the start.
const HEADER_LINE_MAX: u64 = 100;

#[derive(Clone)]
pub(super) struct CsvTable {
    record: CsvRecord,
    /// The index of each of [`COLUMN_NAMES`].
    column_indexes: [usize; 3],
    /// The name of every column.
    header: Vec<String>,
}

impl CsvTable {
    /// Finds the header at or after the current line of `lines`.
    pub(super) fn read_header(lines: &mut LineReader<impl BufRead>) -> Result<Self, ImportError> {
        let mut error = ImportError::at_line(
            lines.line_number,
            "expected the CSV header document,principal,role, or one JSON object on each line",
        );
        loop {
            for separator in SEPARATORS {
                let mut record = CsvRecord::new(separator);
                record.append_line(&lines.line);
                match COLUMN_NAMES
                    .map(|name| record.find_columns(name))
                    .each_ref()
                    .map(Vec::as_slice)
                {
                    [&[document], &[principal], &[role]] => {
                        let header = (0..record.count_used_fields())
                            .map(|index| trim_column_name(record.get_field(index)).to_owned())
                            .collect();
                        return Ok(Self {
                            record,
                            column_indexes: [document, principal, role],
                            header,
                        });
                    }
                    // Skipping a grant as if it were a title would lose it silently.
                    _ if record.is_grant() => return Err(error),
                    [[], [], []] => {}
                    columns => error = describe_partial_header(lines.line_number, columns),
                }
            }
            if lines.line_number >= HEADER_LINE_MAX || !lines.read_nonblank_line()? {
                return Err(error);
            }
        }
    }

    /// Returns the text of the record that starts on the current line of `lines`.
    pub(super) fn read_raw_record<'a>(
        &'a mut self,
        lines: &'a mut LineReader<impl BufRead>,
    ) -> Result<&'a str, ImportError> {
        if !lines.line.contains('"') {
            return Ok(&lines.line);
        }
        self.record.read_lines(lines)?;
        Ok(&self.record.raw_text)
    }

    pub(super) fn read_row(
        &mut self,
        lines: &mut LineReader<impl BufRead>,
        rules: &InputRules,
    ) -> Result<Option<Row>, ImportError> {
        while lines.read_nonblank_line()? {
            let line_number = lines.line_number;
            self.record.read_lines(lines)?;
            let fields = self
                .get_grant_fields()
                .map_err(|reason| ImportError::at_line(line_number, reason))?;
            if let Some(fields) = fields {
                return rules
                    .parse_row(line_number, fields, self.list_unknown_columns(rules))
                    .map(Some);
            }
        }
        Ok(None)
    }

    /// Returns the current record's values of [`COLUMN_NAMES`], unless it is blank or a header.
    fn get_grant_fields(&self) -> Result<Option<[&str; 3]>, String> {
        let (field_count, column_count) = (self.record.count_used_fields(), self.header.len());
        if field_count == 0 {
            return Ok(None);
        }
        // Concatenated files repeat their header. A changed one could rename an ignored column.
        let repeats_name =
            |index| is_column_name(self.record.get_field(index), &self.header[index]);
        if self.column_indexes.into_iter().all(repeats_name) {
            let is_same = field_count <= column_count && (0..field_count).all(repeats_name);
            let reason = "this header differs from the first one; import each table by itself";
            return if is_same { Ok(None) } else { Err(reason.to_owned()) };
        }
        if field_count > column_count {
            return Err(format!(
                "the row has {field_count} fields and the header {column_count}; name every \
                 column, and quote a field that contains the separator"
            ));
        }
        if self.column_indexes.iter().any(|index| *index >= field_count) {
            return Err(format!(
                "the row has only {field_count} of the header's {column_count} fields"
            ));
        }
        let [document, principal, role] =
            self.column_indexes.map(|index| self.record.get_value(index));
        Ok(Some([document?, principal?, role?]))
    }

    /// Lists the other columns that hold a value in the current record and are not ignored.
    fn list_unknown_columns(&self, rules: &InputRules) -> Vec<String> {
        let columns = self.header.iter().enumerate().take(self.record.field_ends.len());
        columns
            .filter(|(index, _)| {
                !self.column_indexes.contains(index) && holds_value(self.record.get_field(*index))
            })
            .map(|(index, name)| match name.as_str() {
                "" => Cow::Owned(format!("column-{}", index + 1)),
                name => Cow::Borrowed(name),
            })
            .filter(|name| !rules.is_ignored(name))
            .map(Cow::into_owned)
            .collect()
    }
}

fn describe_partial_header(line_number: u64, columns: [&[usize]; 3]) -> ImportError {
    let mut columns = COLUMN_NAMES.into_iter().zip(columns);
    let (name, indexes) =
        columns.find(|(_, indexes)| indexes.len() != 1).expect("the header is partial");
    let quantity = if indexes.is_empty() { "no" } else { "more than one" };
    ImportError::at_line(line_number, format!("the header has {quantity} column named {name}"))
}

/// One record. It is parsed line by line, so that line numbers are exact and its size is bounded.
struct CsvRecord {
    separator: u8,
    parser: Box<csv_core::Reader>,
    raw_text: String,
    /// The unquoted fields, concatenated.
    field_text: String,
    field_ends: Vec<usize>,
}

// `csv_core::Reader::clone` does not copy its whole transition table.
impl Clone for CsvRecord {
    fn clone(&self) -> Self {
        Self::new(self.separator)
    }
}

impl CsvRecord {
    fn new(separator: u8) -> Self {
        let parser = Box::new(ReaderBuilder::new().delimiter(separator).build());
        Self {
            separator,
            parser,
            raw_text: String::new(),
            field_text: String::new(),
            field_ends: Vec::new(),
        }
    }

    /// Parses the record that starts on the current line of `lines`.
    fn read_lines(&mut self, lines: &mut LineReader<impl BufRead>) -> Result<(), ImportError> {
        self.raw_text.clear();
        self.field_text.clear();
        self.field_ends.clear();
        let line_number = lines.line_number;
        while !self.append_line(&lines.line) {
            if self.raw_text.len() > ROW_BYTES_MAX || !lines.read_line()? {
                return Err(ImportError::at_line(line_number, "a quoted field is not closed"));
            }
        }
        Ok(())
    }

    /// Parses `line`, and returns `false` if it ends inside a quoted field.
    fn append_line(&mut self, line: &str) -> bool {
        self.raw_text += line;
        // Concatenated files repeat their byte order mark.
        let line = line.trim_start_matches('\u{feff}');
        let mut output = std::mem::take(&mut self.field_text).into_bytes();
        let (mut input, mut length, mut is_complete) = (line.as_bytes(), output.len(), false);
        output.resize(length + input.len(), 0);
        while !input.is_empty() {
            let (result, read_bytes, written_bytes) =
                self.parser.read_field(input, &mut output[length..]);
            (input, length) = (&input[read_bytes..], length + written_bytes);
            if let ReadFieldResult::Field { record_end } = result {
                self.field_ends.push(length);
                is_complete = record_end;
            }
        }
        output.truncate(length);
        self.field_text =
            String::from_utf8(output).expect("the parser removes only whole characters");
        is_complete
    }

    fn get_field(&self, index: usize) -> &str {
        let Some(end) = self.field_ends.get(index) else { return "" };
        &self.field_text[index.checked_sub(1).map_or(0, |previous| self.field_ends[previous])..*end]
    }

    /// Returns a field without the spaces around it, unless quotes make them part of the value.
    fn get_value(&self, index: usize) -> Result<&str, &'static str> {
        let field = self.get_field(index);
        let trimmed = field.trim_ascii();
        let is_quoted = || self.raw_text.contains(&format!("\"{}\"", field.replace('"', "\"\"")));
        // The parser reads `"a" b` as `a b`, which is in neither form in the file.
        if self.raw_text.contains('"') && !self.raw_text.contains(trimmed) && !is_quoted() {
            Err("text follows a closing quote; quote the whole field, and double each quote in it")
        } else if trimmed.len() == field.len() || is_quoted() {
            Ok(field)
        } else if trimmed.starts_with('"') {
            Err("a space precedes an opening quote; remove the space")
        } else {
            Ok(trimmed)
        }
    }

    /// Returns the number of fields, without the blank ones at the end.
    fn count_used_fields(&self) -> usize {
        let is_used = |index: &usize| !self.get_field(*index).trim().is_empty();
        (0..self.field_ends.len()).rfind(is_used).map_or(0, |index| index + 1)
    }

    fn find_columns(&self, name: &str) -> Vec<usize> {
        (0..self.field_ends.len())
            .filter(|index| is_column_name(self.get_field(*index), name))
            .collect()
    }

    fn is_grant(&self) -> bool {
        let mut fields = (0..self.field_ends.len()).map(|index| self.get_field(index).trim());
        fields.clone().any(|field| field.parse::<Role>().is_ok())
            && fields.any(|field| Principal::parse_listed(field).is_ok())
    }
}
