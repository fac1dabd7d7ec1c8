//! Uploads to an archive that holds other contents under the same name.

use std::fs;

use bytes::Bytes;
use freshledger_merkle::log::*;
use freshledger_storage::log::{Log, Retention, SEGMENT_LEAF_COUNT};

use crate::fixture::*;

/// Returns a log with one sealed segment of equal leaves, which shares the archive of `fixture`.
fn create_history(fixture: &Fixture, leaf: Vec<u8>) -> (Fixture, Log) {
    let fixture = Fixture { archive: fixture.archive.clone(), ..Fixture::new() };
    let (log, hash, leaf) = (fixture.create_log(0), hash_leaf(&leaf), Bytes::from(leaf));
    (0..SEGMENT_LEAF_COUNT).for_each(|_| log.append(leaf.clone(), hash).unwrap());
    (fixture, log)
}

/// Two of the four segments need multipart uploads.
pub(crate) fn assert_one_of_concurrent_histories_is_archived(fixture: &Fixture) {
    let histories = [1, 2, 300, 301].map(|length| create_history(fixture, vec![7; length]));
    let barrier = std::sync::Barrier::new(histories.len());
    std::thread::scope(|scope| {
        for (_, log) in &histories {
            scope.spawn(|| {
                barrier.wait();
                log.apply_retention(&MINIMAL_RETENTION).unwrap()
            });
        }
    });
    let local = histories.iter().filter(|(fixture, _)| fixture.get_path(0, "leaves").exists());
    assert_eq!(local.count(), histories.len() - 1);
    for (_, log) in &histories {
        log.scrub_segment(0, u64::MAX).unwrap();
    }
}

#[test]
fn concurrent_uploads_of_different_histories_lose_none() {
    assert_one_of_concurrent_histories_is_archived(&Fixture::new());
}

#[test]
fn segment_of_another_history_is_not_overwritten() {
    let fixture = Fixture::new();
    let (_other_fixture, other_log) = create_history(&fixture, vec![7]);
    other_log.apply_retention(&MINIMAL_RETENTION).unwrap();
    let expected = fs::read(fixture.get_archived_path(0)).unwrap();
    let log = fixture.create_log(SIZE);
    // Segment 1 has no conflict.
    assert_eq!(log.apply_retention(&MINIMAL_RETENTION).unwrap(), 2);
    // Archives of format version 1 have no indexes.
    fs::remove_file(fixture.get_index_path(0)).unwrap();
    assert_eq!(log.apply_retention(&MINIMAL_RETENTION).unwrap(), 0);
    assert!(fs::read(fixture.get_archived_path(0)).unwrap() == expected);

    fs::remove_file(fixture.get_archived_path(0)).unwrap();
    assert_eq!(log.apply_retention(&MINIMAL_RETENTION).unwrap(), 2);
}

#[test]
fn repair_keeps_a_copy_of_the_damaged_object() {
    let fixture = Fixture::new();
    let log = fixture.create_log(SEGMENT_LEAF_COUNT);
    let retention = Retention { first_required_index: SEGMENT_LEAF_COUNT, ..MINIMAL_RETENTION };
    log.apply_retention(&retention).unwrap();
    flip_bit(&fixture.get_archived_path(0), 26);
    let expected = fs::read(fixture.get_archived_path(0)).unwrap();
    write_segment(&log, 0);
    assert_eq!(log.apply_retention(&retention).unwrap(), 2);
    let copies = fixture.get_archived_path(0).with_file_name("damaged").read_dir().unwrap();
    assert!(copies.map(|entry| fs::read(entry.unwrap().path()).unwrap()).eq([expected]));
}
