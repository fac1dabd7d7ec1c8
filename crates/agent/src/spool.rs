//! Holds the parts of a response in memory, and in a temporary file once they are large.

use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;

use bytes::Bytes;
use hyper::body::Frame;
use tempfile::SpooledTempFile;

use crate::error::{ApiError, ErrorKind};

/// A spool of up to this many bytes needs no file.
pub(crate) const MEMORY_BYTES_MAX: usize = 4 << 20;

pub(crate) struct Spool {
    file: SpooledTempFile,
    /// The offsets of each part.
    parts: Vec<Range<usize>>,
}

impl Default for Spool {
    fn default() -> Self {
        Self { file: SpooledTempFile::new(MEMORY_BYTES_MAX), parts: Vec::new() }
    }
}

impl Spool {
    pub(crate) fn get_byte_count(&self) -> usize {
        self.parts.last().map_or(0, |part| part.end)
    }

    pub(crate) fn append_part(&mut self, bytes: &[u8]) -> Result<(), ApiError> {
        self.file.write_all(bytes).map_err(describe_file_error)?;
        let offset = self.get_byte_count();
        self.parts.push(offset..offset + bytes.len());
        Ok(())
    }

    /// Returns a frame for each part, which is read when it is needed.
    pub(crate) fn into_frames(
        self,
    ) -> impl DoubleEndedIterator<Item = Result<Frame<Bytes>, ApiError>> {
        let Self { mut file, parts } = self;
        parts.into_iter().map(move |part| {
            let mut bytes = vec![0; part.len()];
            file.seek(SeekFrom::Start(part.start as u64)).map_err(describe_file_error)?;
            file.read_exact(&mut bytes).map_err(describe_file_error)?;
            Ok(Frame::data(bytes.into()))
        })
    }
}

fn describe_file_error(error: io::Error) -> ApiError {
    let message = format!("cannot use a temporary file in {:?}: {error}", std::env::temp_dir());
    ApiError::new(ErrorKind::Internal, message)
}
