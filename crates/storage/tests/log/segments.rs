//! Appends, restarts, damage and backfill, without an archive.

use std::fs;

use freshledger_merkle::log::*;
use freshledger_storage::log::SEGMENT_LEAF_COUNT;

use crate::fixture::*;

#[test]
fn restart_at_each_checkpoint_discards_later_leaves() {
    let fixture = Fixture::new();
    let mut log = fixture.create_log(0);
    let boundary = SEGMENT_LEAF_COUNT;
    for size in
        [0, 1, 16, 17, 512, 5000, boundary - 1, boundary, boundary + 1, boundary + 150, SIZE]
    {
        append_until(&log, size);
        assert_eq!(log.get_size_and_root(), (size, get_root(size)));
        assert_readable(&log.blocking_reader(), 0..size);
        log.sync().unwrap();
        append_until(&log, SIZE.min(size + 700));
        drop(log);
        log = fixture.open_log(size).unwrap();
        assert_eq!(log.get_size_and_root(), (size, get_root(size)));
        assert_readable(&log.blocking_reader(), 0..size);
        let expected = Err(ReadError::OutOfRange { index: size, size });
        assert_eq!(log.blocking_reader().read_leaves(size, 1, 0), expected);
        assert!(read_frontier(&log.blocking_reader(), size + 1).is_err());
    }
}

#[test]
fn reads_syncs_and_scrubs_run_during_appends() {
    let fixture = Fixture::new();
    let log = fixture.create_log(0);
    std::thread::scope(|scope| {
        let appender = scope.spawn(|| append_until(&log, SIZE));
        while !appender.is_finished() {
            let size = log.size();
            assert_readable(&log.blocking_reader(), size.saturating_sub(1500)..size);
            log.sync().unwrap();
            log.scrub_segment(size / SEGMENT_LEAF_COUNT, 0).unwrap();
        }
    });
    assert_readable(&log.blocking_reader(), 0..SIZE);
}

#[test]
fn cached_reader_serves_recent_leaves_without_files() {
    let fixture = Fixture::new();
    let log = fixture.create_log(SIZE);
    let reader = log.cached_reader();
    fs::remove_dir_all(fixture.directory.path().join("log")).unwrap();
    assert_readable(&reader, SIZE - 1000..SIZE);
    assert_eq!(prove_consistency(&reader, 5, SIZE), Err(ReadError::NotCached));
    assert_eq!(reader.read_leaves(5, 1, 0), Err(ReadError::NotCached));
}

#[test]
fn open_detects_damaged_roots_and_active_leaves_and_recomputes_active_hashes() {
    let fixture = Fixture::new();
    drop(fixture.create_log(SIZE));
    // With this copy, `open` would repair the last block of the leaves.
    fs::remove_file(fixture.directory.path().join("log/leaves.tail")).unwrap();
    for path in [fixture.directory.path().join("log/roots"), fixture.get_path(2, "leaves")] {
        let original = fs::read(&path).unwrap();
        for offset in [0, 8, 16, 19, 30, 50, original.len() - 1] {
            flip_bit(&path, offset);
            assert!(is_corrupt(fixture.open_log(SIZE)), "{path:?} at offset {offset}");
            flip_bit(&path, offset);
        }
        fs::write(&path, &original[..original.len() - 1]).unwrap();
        assert!(is_corrupt(fixture.open_log(SIZE)));
        fs::remove_file(&path).unwrap();
        assert!(is_corrupt(fixture.open_log(SIZE)));
        fs::write(&path, original).unwrap();
    }
    fs::remove_file(fixture.get_path(2, "hashes")).unwrap();
    assert_readable(&fixture.open_log(SIZE).unwrap().blocking_reader(), 0..SIZE);
}

#[test]
fn damaged_or_misplaced_hashes_are_refused_and_recomputed() {
    let fixture = Fixture::new();
    let log = fixture.create_log(SIZE);
    fs::copy(fixture.get_path(0, "hashes"), fixture.get_path(1, "hashes")).unwrap();
    flip_bit(&fixture.get_path(0, "hashes"), 20);
    for segment in [0, 1] {
        assert!(is_unavailable(prove_consistency(
            &log.blocking_reader(),
            segment * SEGMENT_LEAF_COUNT + 3,
            SIZE
        )));
        assert_eq!(log.take_damaged_segments(), [segment]);
        log.scrub_segment(segment, 0).unwrap();
    }
    assert_readable(&log.blocking_reader(), 0..SIZE);
}

#[test]
fn damaged_leaves_are_refused_until_the_segment_is_rewritten() {
    let fixture = Fixture::new();
    let log = fixture.create_log(SIZE);
    for segment in [0, 2] {
        flip_bit(&fixture.get_path(segment, "leaves"), 26);
        assert!(is_unavailable(log.blocking_reader().read_leaves(
            segment * SEGMENT_LEAF_COUNT,
            16,
            usize::MAX
        )));
        assert!(is_corrupt(log.scrub_segment(segment, 0)));
        write_segment(&log, segment);
        log.scrub_segment(segment, 0).unwrap();
    }
    assert_readable(&log.blocking_reader(), 0..SIZE);
}

#[test]
fn interrupted_copy_of_a_segment_with_complete_hashes_counts_as_missing() {
    let fixture = Fixture::new();
    let log = fixture.create_log(SIZE);
    log.pack_hashes(1).unwrap();
    for segment in [0, 1] {
        let file =
            fs::File::options().write(true).open(fixture.get_path(segment, "leaves")).unwrap();
        file.set_len(file.metadata().unwrap().len() - 1).unwrap();
        assert_eq!(log.find_missing_segments(u64::MAX).unwrap().segments, [segment]);
        write_segment(&log, segment);
    }
}

#[test]
fn log_advances_over_a_gap_that_is_backfilled_later() {
    let segments = Fixture::new().create_log(SIZE).list_sealed_segments(0..u64::MAX);
    let fixture = Fixture::new();
    let log = fixture.create_log(3000);
    write_segment(&log, 2);
    assert!(is_corrupt(log.advance_to(0, &[segments[1], segments[0]], SIZE, &get_root(SIZE))));
    assert_eq!(log.size(), 3000);
    log.advance_to(0, &segments, SIZE, &get_root(SIZE)).unwrap();
    drop(log);

    // A crash before the next checkpoint returns to the previous one.
    let log = fixture.open_log(3000).unwrap();
    write_segment(&log, 2);
    log.advance_to(0, &segments, SIZE, &get_root(SIZE)).unwrap();
    log.sync().unwrap();
    drop(log);

    let log = fixture.open_log(SIZE).unwrap();
    assert_readable(&log.blocking_reader(), 2 * SEGMENT_LEAF_COUNT..SIZE);
    assert!(is_unavailable(prove_consistency(&log.blocking_reader(), 70_001, SIZE)));
    assert_eq!(log.find_missing_segments(u64::MAX).unwrap().segments, [0, 1]);
    write_segment(&log, 1);
    write_segment(&log, 0);
    assert!(log.find_missing_segments(0).unwrap().segments.is_empty());
    assert_readable(&log.blocking_reader(), 0..SIZE);
}

#[test]
fn open_reads_only_the_end_of_a_large_active_segment() {
    let (fixture, size) = (Fixture::new(), 2 * SEGMENT_LEAF_COUNT - 7);
    drop(fixture.create_log(size));
    let (path, hashes_path) = (fixture.get_path(1, "leaves"), fixture.get_path(1, "hashes"));
    let expected_hashes = fs::read(&hashes_path).unwrap();
    flip_bit(&path, 26);
    let log = fixture.open_log(size).unwrap();
    assert!(fs::read(&hashes_path).unwrap() == expected_hashes);
    assert!(is_unavailable(log.blocking_reader().read_leaves(SEGMENT_LEAF_COUNT, 16, usize::MAX)));
    flip_bit(&path, 26);
    append_until(&log, SIZE);
    assert_readable(&log.blocking_reader(), 0..SIZE);
    log.scrub_segment(1, 0).unwrap();
    drop(log);

    flip_bit(&hashes_path, 20);
    assert_readable(&fixture.open_log(size).unwrap().blocking_reader(), 0..size);
    flip_bit(&path, 10 << 20);
    assert!(is_corrupt(fixture.open_log(size)));
}

/// Returns the number of read calls of this thread, and their bytes.
#[cfg(target_os = "linux")]
fn count_reads() -> [u64; 2] {
    let text = fs::read_to_string("/proc/thread-self/io").unwrap();
    let find_value = |name| text.lines().find_map(|line| line.strip_prefix(name)?.parse().ok());
    ["syscr: ", "rchar: "].map(|name| find_value(name).unwrap())
}

#[cfg(target_os = "linux")]
#[test]
fn consistency_proof_from_any_size_takes_one_read_within_four_blocks() {
    let fixture = Fixture::new();
    let log = fixture.create_log(SIZE);
    (0..2).for_each(|segment| log.pack_hashes(segment).unwrap());
    // A new log has only the active segment's newest hashes in memory.
    let log = fixture.open_log(SIZE).unwrap();
    let [before, after] = [count_reads(), count_reads()];
    let counting_call_count = after[0] - before[0];
    for old_size in (0..SIZE).step_by(61).chain((0..SIZE).step_by(16)) {
        let before = count_reads();
        let actual = prove_consistency(&log.blocking_reader(), old_size, SIZE);
        let after = count_reads();
        assert_eq!(actual, prove_consistency(&*EXPECTED, old_size, SIZE));
        assert!(after[0] - before[0] <= counting_call_count + 1, "from size {old_size}");
        assert!(after[1] - before[1] <= 3 * 4096, "from size {old_size}");
    }
}

#[test]
fn packed_hashes_are_read_scrubbed_and_repaired_like_plain_ones() {
    let fixture = Fixture::new();
    let (log, path) = (fixture.create_log(SIZE), fixture.get_path(1, "hashes"));
    let plain = fs::read(&path).unwrap();
    (0..2).for_each(|segment| log.pack_hashes(segment).unwrap());
    let packed = fs::read(&path).unwrap();
    assert!(packed != plain && packed.len() == plain.len());
    assert_readable(&log.blocking_reader(), 0..SIZE);
    log.scrub_segment(1, 0).unwrap();
    assert!(fs::read(&path).unwrap() == packed);

    // A bit of the first group's path.
    flip_bit(&path, 16 + 16 * 532 + 600);
    let old_size = SEGMENT_LEAF_COUNT + 3;
    assert!(is_unavailable(prove_consistency(&log.blocking_reader(), old_size, SIZE)));
    log.scrub_segment(1, 0).unwrap();
    assert_readable(&log.blocking_reader(), 0..SIZE);

    log.pack_hashes(1).unwrap();
    drop(log);
    let log = fixture.open_log(SEGMENT_LEAF_COUNT + 5000).unwrap();
    append_until(&log, SIZE);
    assert_readable(&log.blocking_reader(), 0..SIZE);
}
