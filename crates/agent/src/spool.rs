//! Holds the parts of a response in memory, and in a temporary file once they are large.

use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;

use bytes::Bytes;
use hyper::body::Frame;
use tempfile::SpooledTempFile;
use tokio::sync::OwnedSemaphorePermit;

use crate::error::{ApiError, ErrorKind};
use crate::read_memory::ReadMemory;

/// A spool of up to this many bytes needs no file.
pub(crate) const MEMORY_BYTES_MAX: usize = 4 << 20;
/// The bytes of a frame, and of a spool in memory, that need no reservation.
pub(crate) const CHUNK_BYTES: usize = 64 << 10;

pub(crate) struct Spool {
    file: SpooledTempFile,
    /// The offsets of each part.
    parts: Vec<Range<usize>>,
    /// Without it, the spool's owner reserves its memory.
    permit: Option<OwnedSemaphorePermit>,
}

impl Default for Spool {
    fn default() -> Self {
        Self { file: SpooledTempFile::new(MEMORY_BYTES_MAX), parts: Vec::new(), permit: None }
    }
}

impl Spool {
    /// Creates a spool that uses its file early if `memory` is short, and so is never refused.
    pub(crate) fn new_metered(memory: &ReadMemory) -> Self {
        let permit = memory.try_reserve_read_ahead(MEMORY_BYTES_MAX, 1);
        let memory_bytes_max = if permit.is_some() { MEMORY_BYTES_MAX } else { CHUNK_BYTES };
        Self { file: SpooledTempFile::new(memory_bytes_max), parts: Vec::new(), permit }
    }

    /// Appends `bytes` in parts of [`CHUNK_BYTES`].
    pub(crate) fn append_chunks(&mut self, bytes: &[u8]) -> Result<(), ApiError> {
        bytes.chunks(CHUNK_BYTES).try_for_each(|chunk| self.append_part(chunk))
    }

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
        let Self { mut file, parts, permit } = self;
        let permit = permit.filter(|_| !file.is_rolled());
        parts.into_iter().map(move |part| {
            let _held_permit = &permit;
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
