//! Reads grants from CSV or JSON Lines. The contents decide the format, not the file's name.

mod csv;
mod lines;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read};
use std::path::Path;

use encoding_rs_io::DecodeReaderBytesBuilder;
use freshledger_protocol::{Identifier, InputError, Principal, Role};
use serde::Deserialize;

use self::csv::CsvTable;
pub use self::lines::LineReader;
use crate::ImportError;

const READ_BUFFER_BYTES: usize = 64 << 10;

pub(crate) struct Row {
    pub(crate) line_number: u64,
    pub(crate) document: Identifier,
    pub(crate) principal: Principal,
    pub(crate) role: Role,
}

#[derive(Clone)]
enum Format {
    Csv(CsvTable),
    JsonLines,
}

#[derive(Deserialize)]
struct JsonRow<'a> {
    #[serde(borrow)]
    document: Cow<'a, str>,
    #[serde(borrow)]
    principal: Cow<'a, str>,
    #[serde(borrow)]
    role: Cow<'a, str>,
}

pub(crate) struct RowReader<R> {
    lines: LineReader<R>,
    format: Format,
}

impl<R: BufRead> RowReader<R> {
    pub(crate) fn new(input: R) -> Result<Self, ImportError> {
        let mut lines = LineReader::new(input, 1);
        if !lines.read_nonblank_line()? {
            return Err(ImportError::at_line(1, "the file is empty"));
        }
        let format = if lines.line.trim_start().starts_with('{') {
            lines.unread_line();
            Format::JsonLines
        } else {
            Format::Csv(CsvTable::read_header(&mut lines)?)
        };
        Ok(Self { lines, format })
    }

    /// Splits off the next whole rows, about `block_bytes` of them, without validating them.
    pub(crate) fn read_block(
        &mut self,
        block_bytes: usize,
    ) -> Result<Option<RowReader<Cursor<String>>>, ImportError> {
        if !self.lines.read_nonblank_line()? {
            return Ok(None);
        }
        let first_line_number = self.lines.line_number;
        let mut text = String::with_capacity(2 * block_bytes);
        loop {
            text += match &mut self.format {
                Format::Csv(table) => table.read_raw_record(&mut self.lines)?,
                Format::JsonLines => &self.lines.line,
            };
            if text.len() >= block_bytes || !self.lines.read_line()? {
                let lines = LineReader::new(Cursor::new(text), first_line_number);
                return Ok(Some(RowReader { lines, format: self.format.clone() }));
            }
        }
    }

    pub(crate) fn read_row(&mut self) -> Result<Option<Row>, ImportError> {
        let lines = &mut self.lines;
        match &mut self.format {
            Format::Csv(table) => table.read_row(lines),
            Format::JsonLines if lines.read_nonblank_line()? => {
                parse_json_line(lines.line_number, &lines.line).map(Some)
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

fn parse_json_line(line_number: u64, line: &str) -> Result<Row, ImportError> {
    let JsonRow { document, principal, role } =
        serde_json::from_str(line.trim_end()).map_err(|error| {
            let cause = error.to_string().replace(" at line 1 column ", " at column ");
            ImportError::at_line(line_number, format!("not a JSON object of a grant: {cause}"))
        })?;
    parse_row(line_number, [&document, &principal, &role])
}

fn parse_row(line_number: u64, [document, principal, role]: [&str; 3]) -> Result<Row, ImportError> {
    let parse_fields = || {
        let document = Identifier::parse("document", document)?;
        let principal = Principal::parse_listed(principal)?;
        if let Principal::Link(link) = &principal {
            link.validate_new_grant()?;
        }
        Ok(Row { line_number, document, principal, role: role.trim().parse()? })
    };
    parse_fields().map_err(|error: InputError| ImportError::at_line(line_number, error))
}
