//! Reads rows from a table or JSON Lines. The contents decide the format, not the file's name.

mod columns;
mod copy_text;
mod damaged_id;
mod header;
mod json_lines;
mod lines;
#[cfg(test)]
mod record_tests;
mod records;
mod row;
mod rules;
mod second_header;
mod separator;
mod table;
#[cfg(test)]
mod tests;
mod titles;

use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read};
use std::path::Path;

use encoding_rs_io::DecodeReaderBytesBuilder;

pub use self::columns::ColumnMapping;
pub use self::copy_text::decode_copy_text;
pub use self::damaged_id::IdDamage;
pub(crate) use self::damaged_id::RoundingDetector;
use self::header::Header;
use self::json_lines::parse_json_line;
pub use self::lines::LineReader;
use self::records::RecordReader;
pub(crate) use self::row::ID_COLUMN_NAMES;
use self::row::Row;
pub use self::rules::{InputRules, TableFormat};
pub(crate) use self::second_header::{HeaderDetector, SuspectedHeaders};
use self::separator::select_separator;
use self::table::Table;
pub(crate) use self::titles::AmbiguousTitle;
use self::titles::{find_ambiguous_titles, find_padding_separator, is_title};
use crate::ImportError;

const READ_BUFFER_BYTES: usize = 64 << 10;
/// The header must follow at most this many titles.
const TITLE_COUNT_MAX: usize = 100;

pub(crate) struct RowReader<'a, R> {
    rules: &'a InputRules,
    records: RecordReader<R>,
    /// JSON Lines have none.
    table: Option<Table<'a>>,
    /// The numbers of the lines that were skipped above the header.
    pub(crate) title_lines: Vec<u64>,
    pub(crate) ambiguous_titles: Vec<AmbiguousTitle>,
}

impl<'a, R: BufRead> RowReader<'a, R> {
    pub(crate) fn new(input: R, rules: &'a InputRules) -> Result<Self, ImportError> {
        rules.validate()?;
        let mut lines = LineReader::new(input, 1);
        if !lines.read_nonblank_line()? {
            return Err(ImportError::at_line(1, "the file is empty"));
        }
        if !rules.columns.is_empty() {
            let separator = select_separator(rules, &lines.line, lines.line_number)?;
            lines.unread_line();
            return Ok(Self::from_lines(
                lines,
                rules,
                Some(Header::from_columns(rules, separator)?),
            ));
        }
        if rules.format.is_none() && lines.line.trim_start().starts_with('{') {
            lines.unread_line();
            return Ok(Self::from_lines(lines, rules, None));
        }
        let mut titles = Vec::new();
        let may_be_title = |line: &str| {
            is_title(line, rules.format)
                || find_padding_separator(line).is_some() && Header::parse(line, 0, rules).is_err()
        };
        while titles.len() < TITLE_COUNT_MAX && may_be_title(&lines.line) {
            titles.push((lines.line_number, lines.line.clone()));
            if !lines.read_nonblank_line()? {
                (lines.line_number, lines.line) = titles.swap_remove(0);
                break;
            }
        }
        let header = Header::parse(&lines.line, lines.line_number, rules)?;
        let ambiguous_titles = find_ambiguous_titles(&titles, &header, rules.format)?;
        let title_lines = titles.iter().map(|(line_number, _)| *line_number).collect();
        Ok(Self { title_lines, ambiguous_titles, ..Self::from_lines(lines, rules, Some(header)) })
    }

    fn from_lines(lines: LineReader<R>, rules: &'a InputRules, header: Option<Header>) -> Self {
        let separator = header.as_ref().map_or(',', |header| header.separator);
        let records = RecordReader::new(lines, separator, rules.format);
        let table = header.map(|header| Table { rules, header });
        Self { rules, records, table, title_lines: Vec::new(), ambiguous_titles: Vec::new() }
    }

    /// Returns `false` for JSON Lines.
    pub(crate) fn is_table(&self) -> bool {
        self.table.is_some()
    }

    /// Splits off the next whole rows, about `block_bytes` of them, without validating them.
    pub(crate) fn read_block(
        &mut self,
        block_bytes: usize,
    ) -> Result<Option<RowReader<'a, Cursor<String>>>, ImportError> {
        let Self { rules, records, table, .. } = self;
        if !records.get_lines().read_nonblank_line()? {
            return Ok(None);
        }
        let first_line_number = records.get_lines().line_number;
        let mut text = String::with_capacity(2 * block_bytes);
        loop {
            text += match table {
                Some(_) => records.read_raw_text()?,
                None => &records.get_lines().line,
            };
            if text.len() >= block_bytes || !records.get_lines().read_line()? {
                if !records.get_lines().has_line_ending {
                    text.pop();
                }
                let lines = LineReader::new(Cursor::new(text), first_line_number);
                let header = table.as_ref().map(|table| table.header.clone());
                return Ok(Some(RowReader::from_lines(lines, rules, header)));
            }
        }
    }

    pub(crate) fn read_row(&mut self) -> Result<Option<Row>, ImportError> {
        while self.records.get_lines().read_nonblank_line()? {
            let Some(table) = &self.table else {
                let lines = self.records.get_lines();
                return parse_json_line(lines.line_number, &lines.line, self.rules).map(Some);
            };
            if let Some(row) = table.parse_row(&self.records.read_record()?)? {
                return Ok(Some(row));
            }
        }
        Ok(None)
    }
}

/// Opens the file at `path`, or standard input for `-`, and decodes it to UTF-8.
pub fn open_text(path: &Path) -> io::Result<Box<dyn BufRead + Send>> {
    // Opening `/dev/stdin` fails for a socket, and for a pipe or file of another user.
    if path.as_os_str() == "-" {
        return Ok(Box::new(decode_text(io::stdin())));
    }
    Ok(Box::new(decode_text(File::open(path)?)))
}

/// Decodes UTF-8, or UTF-16 with a byte order mark.
fn decode_text(input: impl Read) -> impl BufRead {
    let decoder = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
    BufReader::with_capacity(READ_BUFFER_BYTES, decoder)
}
