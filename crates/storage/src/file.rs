//! Versioned file headers, checksums, and small files that hold one record.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use tempfile::{NamedTempFile, TempPath};

use crate::StorageError;
use crate::error::{WithPath, ignore_corruption};

pub(crate) const HEADER_BYTES: usize = 16;
pub(crate) const CHECKSUM_BYTES: usize = 4;
/// The kernel writes whole blocks, so a power loss can damage all of each block that a write touches.
pub(crate) const BLOCK_BYTES: usize = 4096;

/// The type and version of a file. A file starts with both and with their own checksum, so that a
/// flipped bit is never mistaken for a newer format.
#[derive(Clone, Copy, Debug)]
pub struct FileFormat {
    /// Identifies the type of file.
    pub magic: [u8; 8],
    /// The format version.
    pub version: u32,
}

impl FileFormat {
    pub(crate) fn encode_header(self) -> Vec<u8> {
        let mut header = [&self.magic[..], &self.version.to_le_bytes()].concat();
        append_checksum(&mut header, 0, 0);
        header
    }

    /// Checks the header at the start of `bytes`, and returns the bytes after it.
    pub(crate) fn strip_header<'a>(
        self,
        bytes: &'a [u8],
        path: &Path,
    ) -> Result<&'a [u8], StorageError> {
        let version = bytes
            .get(..HEADER_BYTES)
            .and_then(|header| strip_checksum(header, 0)?.strip_prefix(&self.magic)?.first_chunk())
            .map(|version| u32::from_le_bytes(*version))
            .ok_or_else(|| StorageError::corrupt(path, "the file header is invalid"))?;
        if version != self.version {
            let (path, supported) = (path.to_owned(), self.version);
            return Err(StorageError::UnsupportedVersion { path, version, supported });
        }
        Ok(&bytes[HEADER_BYTES..])
    }

    /// Fails if `bytes` start with an intact header of a newer version. No repair may overwrite them.
    pub(crate) fn require_not_newer(self, bytes: &[u8], path: &Path) -> Result<(), StorageError> {
        match self.strip_header(bytes, path) {
            Err(error @ StorageError::UnsupportedVersion { version, .. })
                if version > self.version =>
            {
                Err(error)
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn encode_record(self, record: &impl BorshSerialize) -> Vec<u8> {
        let mut bytes = self.encode_header();
        record.serialize(&mut bytes).expect("writing to a Vec cannot fail");
        append_checksum(&mut bytes, HEADER_BYTES, 0);
        bytes
    }

    /// Replaces the file at `path` with `record`, atomically and durably.
    pub fn write_record(
        self,
        path: &Path,
        record: &impl BorshSerialize,
    ) -> Result<(), StorageError> {
        replace_file(path, &path.with_extension("tmp"), &self.encode_record(record))
    }

    /// Reads the record in the file at `path`, or returns `None` if the file does not exist.
    pub fn read_record<T: BorshDeserialize>(self, path: &Path) -> Result<Option<T>, StorageError> {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.with_path(path)?,
        };
        self.decode_record(&bytes, path).map(Some)
    }

    /// Rewrites the file at `path` unless it holds `record`, and returns whether it did.
    pub(crate) fn scrub_record(
        self,
        path: &Path,
        record: &impl BorshSerialize,
    ) -> Result<bool, StorageError> {
        evict_cached_pages(path);
        if fs::read(path).is_ok_and(|bytes| bytes == self.encode_record(record)) {
            return Ok(false);
        }
        self.write_record(path, record).map(|()| true)
    }

    pub(crate) fn decode_record<T: BorshDeserialize>(
        self,
        bytes: &[u8],
        path: &Path,
    ) -> Result<T, StorageError> {
        let body = strip_checksum(self.strip_header(bytes, path)?, 0)
            .ok_or_else(|| StorageError::corrupt(path, "the record checksum does not match"))?;
        borsh::from_slice(body).map_err(|error| StorageError::corrupt(path, error.to_string()))
    }
}

/// Replaces the file at `path` with `bytes`, atomically and durably.
pub(crate) fn replace_file(
    path: &Path,
    temporary_path: &Path,
    bytes: &[u8],
) -> Result<(), StorageError> {
    let mut file = File::create(temporary_path).with_path(temporary_path)?;
    write_blocks(&mut file, bytes).and_then(|()| file.sync_data()).with_path(temporary_path)?;
    fs::rename(temporary_path, path).with_path(path)?;
    sync_parent_directory(path)
}

/// Writes `bytes` one block at a time. Linux caches a larger write in larger folios, and a later
/// write of one block would mark a whole folio dirty.
pub(crate) fn write_blocks(file: &mut File, bytes: &[u8]) -> io::Result<()> {
    bytes.chunks(BLOCK_BYTES).try_for_each(|block| file.write_all(block))
}

/// Makes the creation, renaming or removal of `path` durable.
pub fn sync_parent_directory(path: &Path) -> Result<(), StorageError> {
    let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    sync_path(parent.unwrap_or(Path::new(".")))
}

pub(crate) fn sync_path(path: &Path) -> Result<(), StorageError> {
    File::open(path).and_then(|file| file.sync_all()).with_path(path)
}

/// Stops reads of `file` from updating its access time. The update joins a transaction of the file
/// system's journal, so on a busy disk even a read from the page cache would wait for a commit.
pub(crate) fn disable_access_time(file: &File) {
    // Only the file's owner may set the flag. Without it, reads are correct but may wait.
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fcntl_setfl(file, rustix::fs::OFlags::NOATIME);
    #[cfg(not(target_os = "linux"))]
    let _ = file;
}

/// Makes the next read of `path` come from the disk, whose damage the kernel's cache would hide.
pub(crate) fn evict_cached_pages(path: &Path) {
    // The read that follows reports any error.
    #[cfg(target_os = "linux")]
    let _ = File::open(path)
        .map(|file| rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed));
    #[cfg(not(target_os = "linux"))]
    let _ = path;
}

/// Opens or creates a file for positioned writes, and keeps its contents.
pub(crate) fn open_for_writing(path: &Path) -> Result<File, StorageError> {
    File::options().read(true).write(true).create(true).truncate(false).open(path).with_path(path)
}

/// Returns whether `path` names the open `file`.
pub(crate) fn is_linked_at(file: &File, path: &Path) -> Result<bool, StorageError> {
    let get_inode = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
    let expected_inode = file.metadata().map(get_inode).with_path(path)?;
    let inode = ignore_corruption(fs::metadata(path).map(get_inode).with_required_path(path))?;
    Ok(inode == Some(expected_inode))
}

/// If `path` was removed or replaced while `file` was open, durably copies `file` there and returns
/// the copy. Nothing may write to `file` during the call.
pub(crate) fn restore_unlinked_file(
    mut file: &File,
    path: &Path,
) -> Result<Option<File>, StorageError> {
    if is_linked_at(file, path)? {
        return Ok(None);
    }
    file.rewind().with_path(path)?;
    let copy = copy_to_temporary_file(file, path)?.persist(path).map_err(io::Error::from);
    let copy = copy.with_path(path)?;
    sync_parent_directory(path).map(|()| Some(copy))
}

/// Returns a synced copy of `source` beside `path`. Unless it is persisted, it is removed, so a
/// failure on a full disk takes no space.
pub(crate) fn copy_to_temporary_file(
    mut source: impl Read,
    path: &Path,
) -> Result<NamedTempFile, StorageError> {
    // The name is fixed, so the next attempt reuses what a crash has left.
    let path = path.with_added_extension("tmp");
    remove_file_if_present(&path)?;
    let temporary_path = TempPath::try_from_path(&path).with_path(&path)?;
    let mut copy = NamedTempFile::from_parts(open_for_writing(&path)?, temporary_path);
    io::copy(&mut source, copy.as_file_mut()).with_path(&path)?;
    copy.as_file().sync_data().with_path(&path).map(|()| copy)
}

pub(crate) fn remove_file_if_present(path: &Path) -> Result<(), StorageError> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_path(path),
    }
}

/// Returns, in increasing order, each `NUMBER` for which `directory` holds `NUMBER.extension`.
pub(crate) fn list_numbered_files(
    directory: &Path,
    extension: &str,
) -> Result<Vec<u64>, StorageError> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(directory).with_required_path(directory)? {
        let name = entry.with_path(directory)?.file_name();
        numbers.extend(name.to_str().and_then(|name| parse_file_number(name, extension)));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

/// The extension of a segment's leaves, both in a data directory and in the archive.
pub(crate) const LEAVES_EXTENSION: &str = "leaves";

pub(crate) fn format_file_name(number: u64, extension: &str) -> String {
    format!("{number:012}.{extension}")
}

pub(crate) fn parse_file_number(name: &str, extension: &str) -> Option<u64> {
    name.strip_suffix(extension)?.strip_suffix('.')?.parse().ok()
}

/// Appends the CRC-32 of `buffer[start..]`, with `seed` as the initial value.
pub(crate) fn append_checksum(buffer: &mut Vec<u8>, start: usize, seed: u32) {
    let checksum = compute_checksum(&buffer[start..], seed);
    buffer.extend_from_slice(&checksum);
}

/// Returns `bytes` without its trailing checksum, if the checksum matches.
pub(crate) fn strip_checksum(bytes: &[u8], seed: u32) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk()?;
    (compute_checksum(body, seed) == *checksum).then_some(body)
}

fn compute_checksum(bytes: &[u8], seed: u32) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new_with_initial(seed);
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    const FORMAT: FileFormat = FileFormat { magic: *b"TESTFILE", version: 1 };

    #[test]
    fn record_distinguishes_absence_corruption_and_a_newer_version() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("record");
        assert_eq!(FORMAT.read_record::<u64>(&path).unwrap(), None);
        FORMAT.write_record(&path, &7u64).unwrap();
        assert_eq!(FORMAT.read_record(&path).unwrap(), Some(7u64));

        let bytes = fs::read(&path).unwrap();
        for offset in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[offset] ^= 2;
            for altered in [&flipped[..], &bytes[..offset]] {
                fs::write(&path, altered).unwrap();
                assert!(matches!(
                    FORMAT.read_record::<u64>(&path),
                    Err(StorageError::Corrupt { .. })
                ));
            }
        }

        FileFormat { version: 2, ..FORMAT }.write_record(&path, &7u64).unwrap();
        let result = FORMAT.read_record::<u64>(&path);
        assert!(matches!(result, Err(StorageError::UnsupportedVersion { version: 2, .. })));
    }
}
