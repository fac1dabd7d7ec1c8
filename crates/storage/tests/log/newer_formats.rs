//! Files of a newer format version are not taken for damaged ones.

use std::fs;
use std::path::Path;

use freshledger_storage::StorageError;

use crate::fixture::*;

/// Gives the file at `path` a valid header of version 9, and returns its new contents.
fn raise_version(path: &Path) -> Vec<u8> {
    let mut bytes = fs::read(path).unwrap();
    bytes[8..12].copy_from_slice(&9u32.to_le_bytes());
    let checksum = crc32fast::hash(&bytes[..12]);
    bytes[12..16].copy_from_slice(&checksum.to_le_bytes());
    fs::write(path, &bytes).unwrap();
    bytes
}

fn is_unsupported<T>(result: Result<T, StorageError>) -> bool {
    matches!(result, Err(StorageError::UnsupportedVersion { version: 9, .. }))
}

#[test]
fn newer_file_of_a_sealed_segment_is_not_repaired_packed_or_fetched_again() {
    for extension in ["hashes", "leaves"] {
        let fixture = Fixture::new();
        let (log, path) = (fixture.create_log(SIZE), fixture.get_path(0, extension));
        let expected = raise_version(&path);
        assert!(is_unsupported(log.scrub_local_files(0, u64::MAX)), "{extension}");
        assert!(is_unsupported(log.create_segment_writer(0)), "{extension}");
        log.pack_hashes(0).unwrap();
        assert!(fs::read(&path).unwrap() == expected, "{extension}");
    }
}

#[test]
fn newer_archived_index_is_not_replaced() {
    let fixture = Fixture::new();
    let log = fixture.create_log(SIZE);
    log.apply_retention(&MINIMAL_RETENTION).unwrap();
    let expected = raise_version(&fixture.get_index_path(0));
    log.scrub_segment(0, u64::MAX).unwrap();
    assert_readable(&log.blocking_reader(), 0..100);
    assert!(fs::read(fixture.get_index_path(0)).unwrap() == expected);
}
