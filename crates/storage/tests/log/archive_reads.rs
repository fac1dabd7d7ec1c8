//! What a read of an archived segment fetches and stores.

use std::cell::Cell;
use std::fs;

use freshledger_merkle::log::*;
use freshledger_storage::log::{Log, SEGMENT_LEAF_COUNT};

use crate::fixture::*;

fn create_archived_log() -> (Fixture, Log) {
    let fixture = Fixture::new();
    let log = fixture.create_log(SIZE);
    log.apply_retention(&MINIMAL_RETENTION).unwrap();
    (fixture, log)
}

#[test]
fn read_needs_only_the_block_of_its_leaf() {
    let (fixture, log) = create_archived_log();
    let file = fs::File::options().write(true).open(fixture.get_archived_path(0)).unwrap();
    file.set_len(4096).unwrap();
    let reader = log.blocking_reader();
    assert_eq!(reader.read_leaves(3, 1, 0).unwrap(), get_leaves(3..4));
    assert_eq!(prove_inclusion(&reader, 3, SIZE), prove_inclusion(&*EXPECTED, 3, SIZE));
    assert!(log.take_damaged_segments().is_empty());
    assert!(is_unavailable(reader.read_leaves(1000, 1, 0)));
    assert_eq!(log.take_damaged_segments(), [0]);
}

#[test]
fn read_during_an_outage_starts_no_backfill() {
    let (fixture, log) = create_archived_log();
    let directory = fixture.directory.path().join("archive");
    fs::remove_dir_all(&directory).unwrap();
    fs::write(&directory, "not a directory").unwrap();
    assert!(is_unavailable(log.blocking_reader().read_leaves(3, 1, 0)));
    assert!(log.take_damaged_segments().is_empty());
}

#[test]
fn read_and_scrub_rebuild_a_missing_or_damaged_index() {
    for is_scrub in [false, true] {
        let (fixture, log) = create_archived_log();
        let read_indexes =
            || [0, 1].map(|segment| fs::read(fixture.get_index_path(segment)).unwrap());
        let expected = read_indexes();
        fs::rename(fixture.get_index_path(0), fixture.get_index_path(1)).unwrap();
        if is_scrub {
            (0..2).for_each(|segment| _ = log.scrub_segment(segment, u64::MAX).unwrap());
        } else {
            assert_readable(&log.blocking_reader(), 0..SIZE);
        }
        assert!(read_indexes() == expected && !fixture.get_path(0, "leaves").exists());
    }
}

#[test]
fn cancellation_ends_a_range_read_and_a_scan() {
    let (fixture, log) = create_archived_log();
    fs::remove_file(fixture.get_index_path(1)).unwrap();
    for segment in [0, 1] {
        let check_count = Cell::new(0);
        let is_cancelled = || check_count.replace(check_count.get() + 1) >= 3;
        let reader = log.blocking_reader().with_cancellation(&is_cancelled);
        let result =
            reader.read_leaves(segment * SEGMENT_LEAF_COUNT, SEGMENT_LEAF_COUNT, usize::MAX);
        assert!(result.is_err_and(|error| error.to_string().contains("cancelled")));
    }
    assert!(!fixture.get_index_path(1).exists());
    assert_eq!((log.take_damaged_segments(), fixture.archive.get_error_count()), (vec![], 0));
}
