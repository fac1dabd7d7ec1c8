//! Output that must be complete before it is printed, in bounded memory.

use std::io::{Read, Seek, SeekFrom, Write};
use std::ops::Range;

use anyhow::Context;
use tempfile::SpooledTempFile;

use crate::output::{SPOOL_MEMORY_BYTES_MAX, print_text};

const SPOOL_ERROR: &str = "cannot use a temporary file under TMPDIR";

pub(crate) struct OutputSpool {
    file: SpooledTempFile,
    byte_count: usize,
    /// The offsets of each part, in the order of printing.
    parts: Vec<Range<usize>>,
}

impl OutputSpool {
    pub(crate) fn new() -> Self {
        Self {
            file: SpooledTempFile::new(SPOOL_MEMORY_BYTES_MAX),
            byte_count: 0,
            parts: Vec::new(),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    pub(crate) fn append_part(&mut self, text: &str) -> anyhow::Result<()> {
        self.file.write_all(text.as_bytes()).context(SPOOL_ERROR)?;
        self.parts.push(self.byte_count..self.byte_count + text.len());
        self.byte_count += text.len();
        Ok(())
    }

    pub(crate) fn reverse_parts(&mut self) {
        self.parts.reverse();
    }

    /// Prints the parts between `prefix` and `suffix`, until the reader closes standard output.
    pub(crate) fn print_parts(mut self, prefix: &str, suffix: &str) -> anyhow::Result<()> {
        print_text(prefix)?;
        for part in self.parts {
            let mut bytes = vec![0; part.len()];
            self.file.seek(SeekFrom::Start(part.start as u64)).context(SPOOL_ERROR)?;
            self.file.read_exact(&mut bytes).context(SPOOL_ERROR)?;
            if !print_text(&String::from_utf8(bytes)?)? {
                break;
            }
        }
        print_text(suffix).map(drop)
    }
}
