//! Reads rows from a table or JSON Lines. The contents decide the format, not the file's name.

mod columns;
mod copy_text;
mod csv;
mod damaged_id;
mod header;
mod json_lines;
mod lines;
mod preamble;
#[cfg(test)]
mod record_tests;
mod row;
mod rules;
mod separator;
mod table;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read};
use std::path::Path;

use encoding_rs_io::DecodeReaderBytesBuilder;

pub use self::columns::ColumnMapping;
pub use self::copy_text::decode_copy_text;
pub use self::damaged_id::IdDamage;
pub(crate) use self::damaged_id::RoundingDetector;
use self::json_lines::parse_json_line;
pub use self::lines::LineReader;
pub(crate) use self::preamble::AmbiguousTitle;
pub(crate) use self::row::ID_COLUMN_NAMES;
use self::row::Row;
pub use self::rules::{InputRules, TableFormat};
use self::table::Table;
use crate::ImportError;

const READ_BUFFER_BYTES: usize = 64 << 10;

#[derive(Clone)]
enum Format<'a> {
    Table(Box<Table<'a>>),
    JsonLines,
}

pub(crate) struct RowReader<'a, R> {
    rules: &'a InputRules,
    lines: LineReader<R>,
    format: Format<'a>,
    pub(crate) ambiguous_titles: Vec<AmbiguousTitle>,
}

impl<'a, R: BufRead> RowReader<'a, R> {
    pub(crate) fn new(input: R, rules: &'a InputRules) -> Result<Self, ImportError> {
        rules.validate()?;
        let mut lines = LineReader::new(input, 1);
        if !lines.read_nonblank_line()? {
            return Err(ImportError::at_line(1, "the file is empty"));
        }
        let is_table = rules.format.is_some() || !rules.columns.is_empty();
        let (format, ambiguous_titles) = if !is_table && lines.line.trim_start().starts_with('{') {
            lines.unread_line();
            (Format::JsonLines, Vec::new())
        } else {
            let (table, titles) = Table::open(&mut lines, rules)?;
            (Format::Table(Box::new(table)), titles)
        };
        Ok(Self { rules, lines, format, ambiguous_titles })
    }

    /// Splits off the next whole rows, about `block_bytes` of them, without validating them.
    pub(crate) fn read_block(
        &mut self,
        block_bytes: usize,
    ) -> Result<Option<RowReader<'a, Cursor<String>>>, ImportError> {
        if !self.lines.read_nonblank_line()? {
            return Ok(None);
        }
        let first_line_number = self.lines.line_number;
        let mut text = String::with_capacity(2 * block_bytes);
        loop {
            text += match &mut self.format {
                Format::Table(table) => table.read_raw_record(&mut self.lines)?,
                Format::JsonLines => &self.lines.line,
            };
            if text.len() >= block_bytes || !self.lines.read_line()? {
                if !self.lines.has_line_ending {
                    text.pop();
                }
                let lines = LineReader::new(Cursor::new(text), first_line_number);
                return Ok(Some(RowReader {
                    rules: self.rules,
                    lines,
                    format: self.format.clone(),
                    ambiguous_titles: Vec::new(),
                }));
            }
        }
    }

    pub(crate) fn read_row(&mut self) -> Result<Option<Row>, ImportError> {
        let lines = &mut self.lines;
        match &mut self.format {
            Format::Table(table) => table.read_row(lines),
            Format::JsonLines if lines.read_nonblank_line()? => {
                parse_json_line(lines.line_number, &lines.line, self.rules).map(Some)
            }
            Format::JsonLines => Ok(None),
        }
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
