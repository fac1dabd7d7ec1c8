//! One CSV record: quotes enclose fields, and backslashes are ordinary characters.

use std::io::BufRead;

use csv_core::{ReadFieldResult, ReaderBuilder};

use super::lines::{LineReader, ROW_BYTES_MAX};
use crate::ImportError;

/// Ends an error about a quote.
pub(super) const TEXT_FORMAT_HINT: &str =
    "or pass --format text if quotes are ordinary characters, as in PostgreSQL's COPY";

/// One record. It is parsed line by line, so that line numbers are exact and its size is bounded.
pub(super) struct CsvRecord {
    separator: u8,
    parser: Box<csv_core::Reader>,
    pub(super) raw_text: String,
    /// The unquoted fields, concatenated.
    field_text: String,
    /// The end of each field in `field_text`, and of its terminator in `raw_text`.
    field_ends: Vec<(usize, usize)>,
}

// `csv_core::Reader::clone` does not copy its whole transition table.
impl Clone for CsvRecord {
    fn clone(&self) -> Self {
        Self::new(self.separator)
    }
}

impl CsvRecord {
    pub(super) fn new(separator: u8) -> Self {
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
    pub(super) fn read_lines(
        &mut self,
        lines: &mut LineReader<impl BufRead>,
    ) -> Result<(), ImportError> {
        self.raw_text.clear();
        self.field_text.clear();
        self.field_ends.clear();
        let line_number = lines.line_number;
        while !self.append_line(&lines.line) {
            if self.raw_text.len() > ROW_BYTES_MAX || !lines.read_line()? {
                let reason = format!("a quoted field is not closed; close it, {TEXT_FORMAT_HINT}");
                return Err(ImportError::at_line(line_number, reason));
            }
        }
        Ok(())
    }

    /// Parses `line`, and returns `false` if it ends inside a quoted field.
    pub(super) fn append_line(&mut self, line: &str) -> bool {
        // Concatenated files repeat their byte order mark.
        let line = line.trim_start_matches('\u{feff}');
        self.raw_text += line;
        let mut output = std::mem::take(&mut self.field_text).into_bytes();
        let (mut input, mut length, mut is_complete) = (line.as_bytes(), output.len(), false);
        output.resize(length + input.len(), 0);
        while !input.is_empty() {
            let (result, read_bytes, written_bytes) =
                self.parser.read_field(input, &mut output[length..]);
            (input, length) = (&input[read_bytes..], length + written_bytes);
            if let ReadFieldResult::Field { record_end } = result {
                self.field_ends.push((length, self.raw_text.len() - input.len()));
                is_complete = record_end;
            }
        }
        output.truncate(length);
        self.field_text =
            String::from_utf8(output).expect("the parser removes only whole characters");
        is_complete
    }

    pub(super) fn count_fields(&self) -> usize {
        self.field_ends.len()
    }

    pub(super) fn list_fields(&self) -> Vec<Field<'_>> {
        let mut starts = (0, 0);
        let build_field = |&(end, raw_end): &(usize, usize)| {
            let (start, raw_start) = std::mem::replace(&mut starts, (end, raw_end));
            let (text, raw) =
                (&self.field_text[start..end], &self.raw_text[raw_start..raw_end - 1]);
            if !raw.starts_with('"') {
                return Field::new_unquoted(text);
            }
            // The parser reads `"a" b` as `a b`, and does not report it.
            let inner = raw.trim_ascii_end()[1..].strip_suffix('"');
            if inner.is_some_and(|it| !it.contains('"') || !it.replace("\"\"", "").contains('"')) {
                let padding_bytes = raw.len() - raw.trim_ascii_end().len();
                Field { text: &text[..text.len() - padding_bytes], quoting: Quoting::Quoted }
            } else {
                Field { text, quoting: Quoting::Malformed }
            }
        };
        self.field_ends.iter().map(build_field).collect()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Quoting {
    Unquoted,
    Quoted,
    /// Text follows the closing quote.
    Malformed,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Padding {
    pub(super) is_at_start: bool,
    pub(super) is_at_end: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Field<'a> {
    /// The field without its quotes and escapes.
    pub(super) text: &'a str,
    pub(super) quoting: Quoting,
}

impl<'a> Field<'a> {
    pub(super) fn new_unquoted(text: &'a str) -> Self {
        Self { text, quoting: Quoting::Unquoted }
    }

    /// Returns whether the field is unquoted and has a space at its start, and at its end.
    pub(super) fn find_padding(self) -> Padding {
        let is_space = |it: char| self.quoting == Quoting::Unquoted && it.is_ascii_whitespace();
        Padding {
            is_at_start: self.text.starts_with(is_space),
            is_at_end: self.text.ends_with(is_space),
        }
    }
}
