//! A verification reads from the device, because the kernel's cache would hide its damage.
#![cfg(target_os = "linux")]

use std::fs::{self, File};
use std::path::Path;

use freshledger_storage::log::Retention;
use rustix::fs::{Advice, fadvise};

use crate::fixture::*;

/// Returns the bytes that this thread reads from a device during `action`.
fn count_device_bytes(action: impl FnOnce()) -> u64 {
    let read_counter = || {
        let text = fs::read_to_string("/proc/thread-self/io").unwrap();
        text.lines()
            .find_map(|line| line.strip_prefix("read_bytes: ")?.parse::<u64>().ok())
            .unwrap()
    };
    let start = read_counter();
    action();
    read_counter() - start
}

/// Loads `path` into the cache, and returns the bytes that this takes from a device: none in tmpfs.
fn reload_file(path: &Path) -> u64 {
    fadvise(File::open(path).unwrap(), 0, None, Advice::DontNeed).unwrap();
    count_device_bytes(|| drop(fs::read(path).unwrap()))
}

#[test]
fn scrub_reads_hashes_and_archived_leaves_from_the_device() {
    let fixture = Fixture::new();
    let log = fixture.create_log(SIZE);
    let assert_read_from_device = |paths: &[&Path]| {
        let expected_bytes: u64 = paths.iter().map(|path| reload_file(path)).sum();
        let actual_bytes = count_device_bytes(|| _ = log.scrub_segment(0, u64::MAX).unwrap());
        // The counter includes metadata, which only the first read may need.
        assert!(actual_bytes >= expected_bytes * 9 / 10, "{actual_bytes} of {expected_bytes}");
    };
    assert_read_from_device(&[&fixture.get_path(0, "leaves"), &fixture.get_path(0, "hashes")]);
    log.apply_retention(&Retention { horizon_unix_seconds: 0, ..MINIMAL_RETENTION }).unwrap();
    assert_read_from_device(&[&fixture.get_archived_path(0)]);
}
