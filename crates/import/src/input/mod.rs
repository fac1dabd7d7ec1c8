//! Reads grants from CSV or JSON Lines. The contents decide the format, not the file's name.

mod csv;
mod lines;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::io::Read;

use freshledger_protocol::{Identifier, InputError, Principal, Role};
use serde::Deserialize;

use self::csv::CsvTable;
use self::lines::LineReader;
use crate::ImportError;

pub(crate) struct Row {
    pub(crate) line_number: u64,
    pub(crate) document: Identifier,
    pub(crate) principal: Principal,
    pub(crate) role: Role,
}

enum Format {
    Csv(CsvTable),
    JsonLines { is_at_first_row: bool },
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

impl<R: Read> RowReader<R> {
    pub(crate) fn new(input: R) -> Result<Self, ImportError> {
        let mut lines = LineReader::new(input);
        if !lines.read_nonblank_line()? {
            return Err(ImportError::at_line(1, "the file is empty"));
        }
        let format = if lines.line.trim_start().starts_with('{') {
            Format::JsonLines { is_at_first_row: true }
        } else {
            Format::Csv(CsvTable::read_header(&mut lines)?)
        };
        Ok(Self { lines, format })
    }

    pub(crate) fn read_row(&mut self) -> Result<Option<Row>, ImportError> {
        match &mut self.format {
            Format::Csv(table) => table.read_row(&mut self.lines),
            Format::JsonLines { is_at_first_row } => {
                let has_row = std::mem::take(is_at_first_row) || self.lines.read_nonblank_line()?;
                has_row
                    .then(|| parse_json_line(self.lines.line_number, &self.lines.line))
                    .transpose()
            }
        }
    }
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
        Ok(Row {
            line_number,
            document: Identifier::parse("document", document)?,
            principal: Principal::parse_listed(principal)?,
            role: role.trim().parse()?,
        })
    };
    parse_fields().map_err(|error: InputError| ImportError::at_line(line_number, error))
}
