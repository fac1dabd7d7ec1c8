//! An I/O error is neither corruption nor absence.

use std::fs;
use std::os::unix::fs::symlink;

use freshledger_storage::StorageError;

use crate::fixture::*;

#[test]
fn unreadable_tail_fails_the_open_and_repairs_the_torn_block_later() {
    let fixture = Fixture::new();
    drop(fixture.create_log(1000));
    let path = fixture.get_path(0, "leaves");
    flip_bit(&path, path.metadata().unwrap().len() as usize - 1);
    let [tail_path, moved_path] = ["leaves.tail", "moved"].map(|name| path.with_file_name(name));
    fs::rename(&tail_path, &moved_path).unwrap();
    // Opening a link to itself fails with ELOOP.
    symlink(&tail_path, &tail_path).unwrap();
    assert!(matches!(fixture.open_log(1000), Err(StorageError::Io { .. })));
    fs::rename(&moved_path, &tail_path).unwrap();
    assert_readable(&fixture.open_log(1000).unwrap().blocking_reader(), 0..1000);
}
