//! Numbered lines of bounded length.

use std::io::{BufRead, Empty, empty};

use crate::ImportError;

/// Bytes in one row, ignored columns included.
pub(super) const ROW_BYTES_MAX: usize = 1 << 20;

/// Reads UTF-8. A line ends with LF, CR LF or CR.
pub struct LineReader<R> {
    reader: R,
    is_unread: bool,
    is_after_carriage_return: bool,
    /// The current line, which always ends with one LF.
    pub line: String,
    /// The number of the current line, from 1.
    pub line_number: u64,
    /// `false` if the input ends within the current line.
    pub(super) has_line_ending: bool,
}

impl LineReader<Empty> {
    /// Creates a reader whose current and last line is `line`.
    pub(super) fn from_line(line: &str) -> Self {
        Self { line: line.to_owned(), line_number: 1, ..Self::new(empty(), 1) }
    }
}

impl<R: BufRead> LineReader<R> {
    /// Creates a reader whose first line has `first_line_number`.
    pub fn new(reader: R, first_line_number: u64) -> Self {
        let (line, line_number) = (String::new(), first_line_number - 1);
        Self {
            reader,
            is_after_carriage_return: false,
            is_unread: false,
            has_line_ending: true,
            line,
            line_number,
        }
    }

    /// Makes the next read return the current line again.
    pub(super) fn unread_line(&mut self) {
        self.is_unread = true;
    }

    /// Moves to the next line that is not blank, and returns `false` at the end of the input.
    pub fn read_nonblank_line(&mut self) -> Result<bool, ImportError> {
        while self.read_line()? {
            if !self.line.trim_start_matches('\u{feff}').trim().is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Moves to the next line, and returns `false` at the end of the input.
    pub(super) fn read_line(&mut self) -> Result<bool, ImportError> {
        if std::mem::take(&mut self.is_unread) {
            return Ok(true);
        }
        let line_number = self.line_number + 1;
        let mut bytes = std::mem::take(&mut self.line).into_bytes();
        bytes.clear();
        let mut is_terminated = false;
        while !is_terminated {
            let buffer =
                self.reader.fill_buf().map_err(|e| ImportError::at_line(line_number, e))?;
            if buffer.is_empty() && bytes.is_empty() {
                return Ok(false);
            }
            if std::mem::take(&mut self.is_after_carriage_return) && buffer.starts_with(b"\n") {
                self.reader.consume(1);
                continue;
            }
            let end = memchr::memchr2(b'\n', b'\r', buffer);
            bytes.extend_from_slice(&buffer[..end.unwrap_or(buffer.len())]);
            self.is_after_carriage_return = end.is_some_and(|end| buffer[end] == b'\r');
            self.has_line_ending = end.is_some();
            is_terminated = end.is_some() || buffer.is_empty();
            let consumed_bytes = end.map_or(buffer.len(), |end| end + 1);
            self.reader.consume(consumed_bytes);
            if bytes.len() > ROW_BYTES_MAX {
                let reason = format!("the line exceeds the limit of {ROW_BYTES_MAX} bytes");
                return Err(ImportError::at_line(line_number, reason));
            }
        }
        bytes.push(b'\n');
        self.line_number = line_number;
        self.line = String::from_utf8(bytes).map_err(|_| {
            ImportError::at_line(line_number, "the text is not UTF-8; save the file as UTF-8")
        })?;
        Ok(true)
    }
}
