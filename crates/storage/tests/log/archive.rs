//! Retention and reads with an archive in a local directory.

use std::fs;

use freshledger_merkle::log::*;
use freshledger_storage::log::{Retention, SEGMENT_LEAF_COUNT};

use crate::fixture::*;

/// Archives both sealed segments, restarts, and reads the whole log back.
pub(crate) fn assert_round_trip(fixture: &Fixture) {
    assert_eq!(fixture.create_log(SIZE).apply_retention(&MINIMAL_RETENTION).unwrap(), 4);
    assert!(!fixture.get_path(0, "leaves").exists() && !fixture.get_path(1, "hashes").exists());
    let log = fixture.open_log(SIZE).unwrap();
    assert!(log.find_missing_segments(u64::MAX).unwrap().segments.is_empty());
    assert_eq!(prove_consistency(&log.cached_reader(), 3, SIZE), Err(ReadError::NotCached));
    assert_readable(&log.blocking_reader(), 0..SIZE);
    // Only the roots, and the two files and the tail of the active segment.
    assert_eq!(fixture.directory.path().join("log").read_dir().unwrap().count(), 4);
}

#[test]
fn archived_segments_are_read_without_local_files() {
    assert_round_trip(&Fixture::new());
}

#[test]
fn leaves_stay_local_if_they_are_required_or_within_the_budget() {
    let fixture = Fixture::new();
    let log = fixture.create_log(SIZE);
    let total_bytes =
        (0..3).map(|segment| fixture.get_path(segment, "leaves").metadata().unwrap().len()).sum();
    let apply = |retention| log.apply_retention(&retention).unwrap();
    assert_eq!(
        apply(Retention { first_required_index: SEGMENT_LEAF_COUNT - 1, ..MINIMAL_RETENTION }),
        0
    );
    assert_eq!(apply(Retention { local_leaves_bytes_max: total_bytes, ..MINIMAL_RETENTION }), 0);
    assert_eq!(
        apply(Retention { local_leaves_bytes_max: total_bytes - 1, ..MINIMAL_RETENTION }),
        2
    );
    assert!(!fixture.get_path(0, "leaves").exists() && fixture.get_path(1, "leaves").exists());
}

#[test]
fn archive_outage_removes_nothing_and_preserves_proofs_within_the_horizon() {
    let fixture = Fixture::new();
    let log = fixture.create_log(SIZE);
    let horizon_unix_seconds = log.list_sealed_segments(0..1)[0].sealed_unix_seconds;
    let retention = Retention {
        first_required_index: SEGMENT_LEAF_COUNT,
        horizon_unix_seconds,
        ..MINIMAL_RETENTION
    };
    assert_eq!(log.apply_retention(&retention).unwrap(), 1);
    assert!(log.find_missing_segments(0).unwrap().is_complete);

    let archive_directory = fixture.directory.path().join("archive");
    fs::remove_dir_all(&archive_directory).unwrap();
    fs::write(&archive_directory, "not a directory").unwrap();
    let missing = log.find_missing_segments(0).unwrap();
    assert!(!missing.is_complete, "{missing:?}");
    assert!(log.apply_retention(&MINIMAL_RETENTION).is_err());
    assert!(is_unavailable(log.blocking_reader().read_leaves(3, 1, 0)));
    assert_eq!(
        prove_consistency(&log.blocking_reader(), 3, SIZE),
        prove_consistency(&*EXPECTED, 3, SIZE)
    );
    assert_readable(&log.blocking_reader(), SEGMENT_LEAF_COUNT..SIZE);
}

#[test]
fn damaged_archived_segment_is_refused_and_replaced_after_repair() {
    let fixture = Fixture::new();
    let log = fixture.create_log(SIZE);
    log.apply_retention(&MINIMAL_RETENTION).unwrap();
    flip_bit(&fixture.get_archived_path(0), 26);
    assert!(is_unavailable(log.blocking_reader().read_leaves(1, 1, 0)));
    assert!(is_corrupt(log.scrub_segment(0, u64::MAX)));
    write_segment(&log, 0);
    assert_eq!(log.apply_retention(&MINIMAL_RETENTION).unwrap(), 2);
    assert_readable(&log.blocking_reader(), 0..SIZE);
}

#[test]
fn damaged_local_segment_is_neither_uploaded_nor_removed() {
    let fixture = Fixture::new();
    let log = fixture.create_log(SIZE);
    flip_bit(&fixture.get_path(0, "leaves"), 26);
    assert_eq!(log.apply_retention(&MINIMAL_RETENTION).unwrap(), 2);
    assert!(fixture.get_path(0, "leaves").exists() && !fixture.get_archived_path(0).exists());
    assert_eq!(log.take_damaged_segments(), [0]);
}

#[test]
fn longer_horizon_brings_hashes_back_and_a_lost_object_is_noticed() {
    let fixture = Fixture::new();
    let log = fixture.create_log(SIZE);
    log.apply_retention(&MINIMAL_RETENTION).unwrap();
    assert_eq!(log.find_missing_segments(0).unwrap().segments, [0, 1]);
    log.scrub_segment(0, 0).unwrap();
    log.scrub_segment(1, 0).unwrap();
    assert!(log.find_missing_segments(0).unwrap().segments.is_empty());
    fs::remove_file(fixture.get_archived_path(1)).unwrap();
    assert_eq!(log.find_missing_segments(0).unwrap().segments, [1]);
}

#[test]
fn segment_that_is_sealed_while_the_system_clock_is_behind_keeps_its_hashes() {
    let fixture = Fixture::new();
    let (log, true_unix_seconds) = (fixture.create_log(SEGMENT_LEAF_COUNT), 1 << 40);
    log.set_seal_time_min(true_unix_seconds);
    append_until(&log, SIZE);
    let retention = Retention { horizon_unix_seconds: true_unix_seconds, ..MINIMAL_RETENTION };
    log.apply_retention(&retention).unwrap();
    assert!(!fixture.get_path(0, "hashes").exists() && fixture.get_path(1, "hashes").exists());
}

#[test]
fn local_scrub_reads_the_archive_only_to_repair_hashes() {
    let fixture = Fixture::new();
    let (log, path) = (fixture.create_log(SIZE), fixture.get_path(0, "hashes"));
    log.apply_retention(&Retention { horizon_unix_seconds: 0, ..MINIMAL_RETENTION }).unwrap();
    let expected = fs::read(&path).unwrap();
    for offset in [3, 20, expected.len() / 2, expected.len() - 1] {
        flip_bit(&path, offset);
        log.scrub_local_files(0, 0).unwrap();
        assert!(fs::read(&path).unwrap() == expected, "offset {offset}");
    }
    fs::remove_file(fixture.get_archived_path(0)).unwrap();
    assert_eq!(log.scrub_local_files(0, 0).unwrap(), expected.len() as u64);
    fs::remove_file(&path).unwrap();
    assert_eq!(log.scrub_local_files(0, 0).unwrap(), 0);
}
