//! A stored log in a temporary directory, and the expected log.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use bytes::Bytes;
use freshledger_merkle::Hash;
use freshledger_merkle::log::*;
use freshledger_storage::StorageError;
use freshledger_storage::archive::Archive;
use freshledger_storage::log::{Log, Retention, SEGMENT_LEAF_COUNT};
use tokio::runtime::Runtime;

/// Two sealed segments, and an active one that ends inside a tile of every tier.
pub(crate) const SIZE: u64 = 2 * SEGMENT_LEAF_COUNT + 0x1357;

/// Keeps no file of a sealed segment.
pub(crate) const MINIMAL_RETENTION: Retention = Retention {
    local_leaves_bytes_max: 0,
    first_required_index: SIZE,
    horizon_unix_seconds: u64::MAX,
};

pub(crate) static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().unwrap());
pub(crate) static EXPECTED: LazyLock<MemoryLog> =
    LazyLock::new(|| (0..SIZE).map(make_leaf).collect());

/// Includes empty leaves, and a run of large ones that makes segment 1 a multipart upload.
fn make_leaf(index: u64) -> Bytes {
    let is_large = (SEGMENT_LEAF_COUNT + 100..SEGMENT_LEAF_COUNT + 170).contains(&index);
    index.to_le_bytes().repeat(if is_large { 32_000 } else { index as usize % 7 }).into()
}

pub(crate) fn get_root(size: u64) -> Hash {
    read_frontier(&*EXPECTED, size).unwrap().root()
}

pub(crate) fn get_leaves(indexes: Range<u64>) -> &'static [Bytes] {
    &EXPECTED.leaves()[indexes.start as usize..indexes.end as usize]
}

pub(crate) struct Fixture {
    pub(crate) directory: tempfile::TempDir,
    pub(crate) archive: Archive,
}

impl Fixture {
    pub(crate) fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let archive =
            Archive::open_directory(&directory.path().join("archive"), RUNTIME.handle().clone())
                .unwrap();
        Self { directory, archive: archive.join("shard") }
    }

    pub(crate) fn open_log(&self, size: u64) -> Result<Log, StorageError> {
        Log::open(&self.directory.path().join("log"), size, &get_root(size), self.archive.clone())
    }

    pub(crate) fn create_log(&self, size: u64) -> Log {
        let log = self.open_log(0).unwrap();
        append_until(&log, size);
        log.sync().unwrap();
        log
    }

    pub(crate) fn get_path(&self, segment: u64, extension: &str) -> PathBuf {
        self.directory.path().join(format!("log/{segment:012}.{extension}"))
    }

    pub(crate) fn get_index_path(&self, segment: u64) -> PathBuf {
        self.directory.path().join(format!("archive/shard/index/{segment:012}.index"))
    }

    pub(crate) fn get_archived_path(&self, segment: u64) -> PathBuf {
        self.directory.path().join(format!("archive/shard/{segment:012}.leaves"))
    }
}

pub(crate) fn append_until(log: &Log, size: u64) {
    for leaf in get_leaves(log.size()..size) {
        log.append(leaf.clone(), hash_leaf(leaf)).unwrap();
    }
}

/// Writes a segment as a transfer from a peer does.
pub(crate) fn write_segment(log: &Log, segment: u64) {
    let mut writer = log.create_segment_writer(segment).unwrap();
    for leaf in get_leaves(writer.next_index()..SIZE.min((segment + 1) * SEGMENT_LEAF_COUNT)) {
        writer.append(leaf, hash_leaf(leaf)).unwrap();
    }
    writer.finish().unwrap();
}

pub(crate) fn flip_bit(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// Compares all leaves in `indexes`, and the proofs at a sample of them, with the expected log.
pub(crate) fn assert_readable(reader: &impl LeafReader, indexes: Range<u64>) {
    let (start, size) = (indexes.start, indexes.end);
    assert!(
        reader.read_leaves(start, size - start, usize::MAX).unwrap() == get_leaves(indexes.clone())
    );
    for index in indexes.clone().step_by(397).chain(indexes.rev().take(20)) {
        assert_eq!(prove_inclusion(reader, index, size), prove_inclusion(&*EXPECTED, index, size));
        assert_eq!(
            prove_consistency(reader, index, size),
            prove_consistency(&*EXPECTED, index, size)
        );
        assert!(
            reader.read_leaves(index, size - index, 500)
                == EXPECTED.read_leaves(index, size - index, 500)
        );
    }
}

pub(crate) fn is_unavailable<T>(result: Result<T, ReadError>) -> bool {
    matches!(result, Err(ReadError::Unavailable { .. }))
}

pub(crate) fn is_corrupt<T>(result: Result<T, StorageError>) -> bool {
    matches!(result, Err(StorageError::Corrupt { .. }))
}
