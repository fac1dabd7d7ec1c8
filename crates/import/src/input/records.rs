//! Splits a table into records and fields, as CSV or as the text format of PostgreSQL's `COPY`.

use std::io::{self, BufRead, Read};

use csv::{ReaderBuilder, StringRecord};

use super::TableFormat;
use super::copy_text::{NULL_FIELD, decode_nullable_fields};
use super::lines::{LineReader, ROW_BYTES_MAX};
use crate::ImportError;

pub(super) const SEPARATORS: [char; 4] = ['\t', ',', ';', '|'];
/// Ends an error about a quote.
const TEXT_FORMAT_HINT: &str =
    "or pass --format text if quotes are ordinary characters, as in PostgreSQL's COPY";

#[derive(Clone, Copy)]
pub(super) struct Field<'a> {
    /// The field without its quotes and escapes.
    pub(super) text: &'a str,
    /// Whether quotes or an escape show that `text` has no padding, and is not null.
    pub(super) is_quoted: bool,
}

pub(super) struct Record<'a> {
    pub(super) line_number: u64,
    pub(super) raw_text: &'a str,
    pub(super) fields: Vec<Field<'a>>,
    pub(super) has_line_ending: bool,
}

/// Gives the parser one line at a time, so that a record's text, line number and size are known.
struct LineFeed<R> {
    lines: LineReader<R>,
    first_line_number: u64,
    raw_text: String,
    /// The bytes of `raw_text` that the parser has read.
    offset: usize,
}

impl<R: BufRead> Read for LineFeed<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // The parser reads beyond a line only within a quoted field.
        if self.offset == self.raw_text.len() {
            if self.offset > ROW_BYTES_MAX || !self.lines.read_line().map_err(io::Error::other)? {
                let reason = format!("a quoted field is not closed; close it, {TEXT_FORMAT_HINT}");
                return Err(io::Error::other(ImportError::at_line(self.first_line_number, reason)));
            }
            self.raw_text += &self.lines.line;
        }
        let byte_count = (&self.raw_text.as_bytes()[self.offset..]).read(buffer)?;
        self.offset += byte_count;
        Ok(byte_count)
    }
}

pub(super) struct RecordReader<R> {
    parser: csv::Reader<LineFeed<R>>,
    separator: char,
    is_text: bool,
    csv_fields: StringRecord,
    text_fields: Vec<Option<String>>,
}

impl<R: BufRead> RecordReader<R> {
    pub(super) fn new(lines: LineReader<R>, separator: char, format: Option<TableFormat>) -> Self {
        let parser = ReaderBuilder::new()
            .delimiter(separator as u8)
            .has_headers(false)
            .flexible(true)
            .from_reader(LineFeed {
                lines,
                first_line_number: 0,
                raw_text: String::new(),
                offset: 0,
            });
        let is_text = format == Some(TableFormat::Text);
        Self {
            parser,
            separator,
            is_text,
            csv_fields: StringRecord::new(),
            text_fields: Vec::new(),
        }
    }

    pub(super) fn get_lines(&mut self) -> &mut LineReader<R> {
        &mut self.parser.get_mut().lines
    }

    /// Returns the text of the record that starts on the current line.
    pub(super) fn read_raw_text(&mut self) -> Result<&str, ImportError> {
        if self.is_text || !self.get_lines().line.contains('"') {
            return Ok(&self.get_lines().line);
        }
        self.parse_lines()?;
        Ok(&self.parser.get_ref().raw_text)
    }

    /// Returns the record that starts on the current line, which is not blank.
    pub(super) fn read_record(&mut self) -> Result<Record<'_>, ImportError> {
        self.parse_lines()?;
        let LineFeed { lines, first_line_number, raw_text, .. } = self.parser.get_ref();
        let (line_number, has_line_ending) = (*first_line_number, lines.has_line_ending);
        let fields = match self.is_text {
            true => self.text_fields.iter().map(|it| convert_text_field(it.as_deref())).collect(),
            false => find_quotes(&self.csv_fields, raw_text).ok_or_else(|| {
                let reason = format!(
                    "a quote opens a field that does not end with a quote; quote the whole field \
                     and double each quote in it, {TEXT_FORMAT_HINT}"
                );
                ImportError::at_line(line_number, reason)
            })?,
        };
        Ok(Record { line_number, raw_text, fields, has_line_ending })
    }

    fn parse_lines(&mut self) -> Result<(), ImportError> {
        let feed = self.parser.get_mut();
        let line_number = feed.lines.line_number;
        (feed.first_line_number, feed.offset) = (line_number, 0);
        // Concatenated files repeat their byte order mark.
        feed.lines.line.trim_start_matches('\u{feff}').clone_into(&mut feed.raw_text);
        if self.is_text {
            let fields =
                decode_nullable_fields(feed.raw_text.trim_end_matches('\n'), self.separator);
            let reason = "a backslash starts no escape of COPY's text format; double it";
            self.text_fields = fields.ok_or_else(|| ImportError::at_line(line_number, reason))?;
            return Ok(());
        }
        match self.parser.read_record(&mut self.csv_fields).map_err(csv::Error::into_kind) {
            Ok(_) => Ok(()),
            Err(csv::ErrorKind::Io(error)) => {
                Err(error.downcast().expect("LineFeed made the error"))
            }
            Err(kind) => {
                unreachable!("lines are UTF-8, and records may differ in length: {kind:?}")
            }
        }
    }
}

fn convert_text_field(text: Option<&str>) -> Field<'_> {
    Field { text: text.unwrap_or(NULL_FIELD), is_quoted: text == Some(NULL_FIELD) }
}

/// Finds each of `texts` in `raw_text`. Returns `None` for `"a" b`, which the parser reads as `a b`.
fn find_quotes<'a>(texts: &'a StringRecord, mut raw_text: &str) -> Option<Vec<Field<'a>>> {
    let find_field = |text: &'a str| {
        let Some(mut rest) = raw_text.strip_prefix('"') else {
            raw_text = raw_text.get(text.len() + 1..)?;
            return Some(Field { text, is_quoted: false });
        };
        let mut length = 0;
        loop {
            let (part, tail) = rest.split_once('"')?;
            (length, rest) = (length + part.len(), tail);
            let Some(tail) = tail.strip_prefix('"') else { break };
            (length, rest) = (length + 1, tail);
        }
        let (text, padding) = text.split_at_checked(length)?;
        raw_text = rest.get(padding.len() + 1..)?;
        padding.trim_ascii().is_empty().then_some(Field { text, is_quoted: true })
    };
    texts.iter().map(find_field).collect()
}

/// Returns the number of `fields`, without the blank ones at the end.
pub(super) fn count_used_fields(fields: &[Field]) -> usize {
    fields.iter().rposition(|field| !field.text.trim().is_empty()).map_or(0, |index| index + 1)
}
