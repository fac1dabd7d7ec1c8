//! Buffered writes to the files of one segment.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use freshledger_merkle::Hash;
use freshledger_merkle::log::Subtree;

use super::format::{FileKind, TILE_WIDTH, TileEncoder};
use super::tile_group::has_expected_hashes;
use super::{LEAF_BYTES_MAX, SEGMENT_LEAF_COUNT};
use crate::StorageError;
use crate::error::WithPath;
use crate::file::{
    BLOCK_BYTES, HEADER_BYTES, open_for_writing, restore_unlinked_file, sync_parent_directory,
};

/// The buffers are written at each multiple of this leaf count, or at [`FLUSH_BYTES`].
pub(super) const FLUSH_LEAF_COUNT: u64 = 512;
const FLUSH_BYTES: usize = 128 << 10;

/// A file that stays open until its fsync, so that the kernel reports every write-back error.
pub(super) struct OutputFile {
    path: PathBuf,
    file: File,
}

impl OutputFile {
    /// Refuses a file of a newer format. One whose header is unreadable may be overwritten.
    fn open(kind: FileKind, directory: &Path, segment: u64) -> Result<Arc<Self>, StorageError> {
        let path = kind.get_path(directory, segment);
        let (file, mut header) = (open_for_writing(&path)?, [0; HEADER_BYTES]);
        if file.read_exact_at(&mut header, 0).is_ok() {
            kind.format().require_not_newer(&header, &path)?;
        }
        Ok(Arc::new(Self { file, path }))
    }

    pub(super) fn sync(&self) -> Result<(), StorageError> {
        self.file.sync_data().with_path(&self.path)
    }

    /// Writes `buffer` so that it ends at `end_offset`, and clears it.
    fn write_buffer(&self, buffer: &mut Vec<u8>, end_offset: u64) -> Result<(), StorageError> {
        self.file.write_all_at(buffer, end_offset - buffer.len() as u64).with_path(&self.path)?;
        buffer.clear();
        Ok(())
    }

    /// Like [`Self::write_buffer`], but touches no block that already holds its part of `buffer`.
    fn write_changed_blocks(
        &self,
        buffer: &mut Vec<u8>,
        end_offset: u64,
    ) -> Result<(), StorageError> {
        let (mut remaining, mut block) = (&buffer[..], [0; BLOCK_BYTES]);
        while !remaining.is_empty() {
            let offset = end_offset - remaining.len() as u64;
            let length = remaining.len().min(BLOCK_BYTES - offset as usize % BLOCK_BYTES);
            let (expected, stored) = (&remaining[..length], &mut block[..length]);
            if self.file.read_exact_at(stored, offset).is_err() || stored != expected {
                self.file.write_all_at(expected, offset).with_path(&self.path)?;
            }
            remaining = &remaining[length..];
        }
        buffer.clear();
        Ok(())
    }
}

/// Writes a segment in place, from its first leaf.
pub struct SegmentWriter {
    pub(super) encoder: TileEncoder,
    pub(super) leaves_file: Arc<OutputFile>,
    pub(super) hashes_file: Arc<OutputFile>,
    /// Set while a checkpoint relies on stored leaves, which a torn rewrite could destroy.
    pub(super) keeps_equal_blocks: bool,
    leaves_buffer: Vec<u8>,
    hashes_bytes: u64,
    flushed_size: u64,
}

impl SegmentWriter {
    pub(super) fn create(directory: &Path, segment: u64) -> Result<Self, StorageError> {
        Ok(Self {
            encoder: TileEncoder::new(segment),
            leaves_file: OutputFile::open(FileKind::Leaves, directory, segment)?,
            hashes_file: OutputFile::open(FileKind::Hashes, directory, segment)?,
            leaves_buffer: FileKind::Leaves.format().encode_header(),
            keeps_equal_blocks: false,
            hashes_bytes: 0,
            flushed_size: segment * SEGMENT_LEAF_COUNT,
        })
    }

    /// Continues after the stored leaves that `encoder` has processed, and discards any others.
    pub(super) fn resume(directory: &Path, mut encoder: TileEncoder) -> Result<Self, StorageError> {
        let mut writer = Self::create(directory, encoder.segment)?;
        if encoder.frontier.size() == 0 {
            return Ok(writer);
        }
        writer.hashes_bytes = encoder.output.len() as u64;
        for (output, length) in [
            (&writer.leaves_file, encoder.leaves_bytes),
            (&writer.hashes_file, writer.hashes_bytes),
        ] {
            output.file.set_len(length).with_path(&output.path)?;
        }
        repair_hashes_file(directory, &encoder)?;
        encoder.output = Vec::new();
        writer.leaves_buffer.clear();
        writer.encoder = encoder;
        writer.flushed_size = writer.next_index();
        Ok(writer)
    }

    /// Returns the index, in the whole log, of the next leaf.
    pub fn next_index(&self) -> u64 {
        self.encoder.segment * SEGMENT_LEAF_COUNT + self.encoder.frontier.size()
    }

    /// Appends a leaf. It overwrites stored data, so the caller must have verified it.
    pub fn append(&mut self, leaf: &[u8], leaf_hash: Hash) -> Result<(), StorageError> {
        self.buffer_leaf(leaf, leaf_hash, |_| None, |_, _| {});
        if self.is_flush_due() { self.flush() } else { Ok(()) }
    }

    /// Makes the appended leaves durable.
    pub fn finish(mut self) -> Result<(), StorageError> {
        // A hashes file of full length marks a segment as complete, so the leaves go first.
        self.write_leaves()?;
        self.leaves_file.sync()?;
        self.flush()?;
        self.hashes_file.sync()?;
        sync_parent_directory(&self.hashes_file.path)
    }

    /// Returns the number of files that were no longer at their paths.
    pub(super) fn restore_unlinked_files(&mut self) -> Result<u64, StorageError> {
        let mut restored_count = 0;
        for output in [&mut self.leaves_file, &mut self.hashes_file] {
            if let Some(file) = restore_unlinked_file(&output.file, &output.path)? {
                *output = Arc::new(OutputFile { file, path: output.path.clone() });
                restored_count += 1;
            }
        }
        Ok(restored_count)
    }

    pub(super) fn buffer_leaf(
        &mut self,
        leaf: &[u8],
        leaf_hash: Hash,
        find_hash: impl Fn(Subtree) -> Option<Hash>,
        visit: impl FnMut(u32, &Hash),
    ) {
        assert!(
            leaf.len() <= LEAF_BYTES_MAX,
            "leaf length {} exceeds {LEAF_BYTES_MAX}",
            leaf.len()
        );
        self.leaves_buffer.extend_from_slice(&(leaf.len() as u32).to_le_bytes());
        self.leaves_buffer.extend_from_slice(leaf);
        self.encoder.append_with_hashes(leaf.len(), leaf_hash, find_hash, visit);
    }

    pub(super) fn is_full(&self) -> bool {
        self.encoder.frontier.size() == SEGMENT_LEAF_COUNT
    }

    /// Returns the log size below which readers can find every leaf in the files.
    pub(super) fn get_readable_size(&self) -> u64 {
        self.flushed_size - self.flushed_size % TILE_WIDTH
    }

    /// Leaves the last flush of a full segment to the caller.
    pub(super) fn is_flush_due(&self) -> bool {
        let is_due = self.next_index().is_multiple_of(FLUSH_LEAF_COUNT)
            || self.leaves_buffer.len() >= FLUSH_BYTES;
        is_due && !self.is_full()
    }

    fn write_leaves(&mut self) -> Result<(), StorageError> {
        let (buffer, end_offset) = (&mut self.leaves_buffer, self.encoder.leaves_bytes);
        match self.keeps_equal_blocks {
            true => self.leaves_file.write_changed_blocks(buffer, end_offset),
            false => self.leaves_file.write_buffer(buffer, end_offset),
        }
    }

    pub(super) fn flush(&mut self) -> Result<(), StorageError> {
        self.write_leaves()?;
        let hashes_bytes = self.hashes_bytes + self.encoder.output.len() as u64;
        self.hashes_file.write_buffer(&mut self.encoder.output, hashes_bytes)?;
        self.hashes_bytes = hashes_bytes;
        self.flushed_size = self.next_index();
        Ok(())
    }
}

/// Makes a hashes file start with all of `encoder.output`, unless it is its packed form.
/// Returns the file if it was changed.
pub(super) fn repair_hashes_file(
    directory: &Path,
    encoder: &TileEncoder,
) -> Result<Option<Arc<OutputFile>>, StorageError> {
    let path = FileKind::Hashes.get_path(directory, encoder.segment);
    let mut stored = vec![0; encoder.output.len()];
    if File::open(&path).and_then(|mut file| file.read_exact(&mut stored)).is_ok()
        && has_expected_hashes(&stored, encoder)
    {
        return Ok(None);
    }
    let output = OutputFile::open(FileKind::Hashes, directory, encoder.segment)?;
    output.file.write_all_at(&encoder.output, 0).with_path(&output.path)?;
    Ok(Some(output))
}
