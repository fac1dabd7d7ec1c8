//! A power loss destroys each 4 KiB block that is being written.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use freshledger_storage::log::SEGMENT_LEAF_COUNT;

use crate::fixture::*;

const BLOCK_BYTES: u64 = 4096;

fn destroy_block(path: &Path, offset: u64) {
    let file = File::options().write(true).open(path).unwrap();
    file.write_all_at(&[0xa5; BLOCK_BYTES as usize], offset - offset % BLOCK_BYTES).unwrap();
}

#[track_caller]
fn assert_not_written_in_place(path: &Path, action: impl FnOnce()) {
    let file = File::open(path).unwrap();
    file.set_modified(UNIX_EPOCH).unwrap();
    action();
    assert_eq!(file.metadata().unwrap().modified().unwrap(), UNIX_EPOCH);
}

#[test]
fn torn_append_loses_no_leaf_of_the_checkpoint() {
    let (fixture, checkpoint_size) = (Fixture::new(), 1000);
    let mut log = fixture.create_log(checkpoint_size);
    let path = fixture.get_path(0, "leaves");
    let checkpoint_bytes = fs::metadata(&path).unwrap().len();
    for has_interrupted_checkpoint in [false, true] {
        if has_interrupted_checkpoint {
            append_until(&log, 3000);
            log.sync().unwrap();
            log = fixture.open_log(checkpoint_size).unwrap();
        }
        append_until(&log, 2000);
        destroy_block(&path, checkpoint_bytes);
        log = fixture.open_log(checkpoint_size).unwrap();
        assert_readable(&log.blocking_reader(), 0..checkpoint_size);
    }
}

#[test]
fn torn_append_of_a_root_loses_no_earlier_root() {
    let fixture = Fixture::new();
    let log = fixture.create_log(SEGMENT_LEAF_COUNT);
    append_until(&log, SIZE);
    log.sync().unwrap();
    destroy_block(&fixture.directory.path().join("log/roots"), 0);
    let reopened = fixture.open_log(SEGMENT_LEAF_COUNT).unwrap();
    assert_eq!(reopened.list_sealed_segments(0..u64::MAX), log.list_sealed_segments(0..1));
}

#[test]
fn transfer_of_the_active_segment_rewrites_no_intact_leaf() {
    let fixture = Fixture::new();
    let (log, path) = (fixture.create_log(SIZE), fixture.get_path(2, "leaves"));
    assert_not_written_in_place(&path, || write_segment(&log, 2));
    let expected = fs::read(&path).unwrap();
    destroy_block(&path, 5 * BLOCK_BYTES);
    write_segment(&log, 2);
    assert!(fs::read(&path).unwrap() == expected);
}
