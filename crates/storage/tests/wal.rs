//! The WAL through restarts, torn writes, corruption and segment recycling.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use freshledger_storage::StorageError;
use freshledger_storage::wal::{SEGMENT_BYTES, Wal, WalPosition, discard_segments};

/// The size on disk of a frame with one short record.
const FRAME_BYTES: usize = BLOCK_BYTES;
const BLOCK_BYTES: usize = 4096;

/// Creates a WAL whose first spare segment is ready, so that the first record starts segment 1.
fn create_wal(directory: &Path) -> Wal {
    Wal::create(directory).unwrap();
    drop(Wal::open(directory).unwrap());
    Wal::open(directory).unwrap().0
}

fn commit_record(wal: &mut Wal, payload: &[u8]) -> WalPosition {
    wal.append(payload);
    wal.sync().unwrap()
}

fn get_segment_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("{number:012}.wal"))
}

fn flip_bit(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

fn read_payloads(directory: &Path) -> Vec<bytes::Bytes> {
    Wal::open(directory).unwrap().1.records.into_iter().map(|record| record.payload).collect()
}

fn is_corrupt(directory: &Path) -> bool {
    matches!(Wal::open(directory), Err(StorageError::Corrupt { .. }))
}

#[test]
fn replay_returns_exactly_the_synced_records() {
    let directory = tempfile::tempdir().unwrap();
    let mut wal = create_wal(directory.path());
    assert_eq!([wal.append(b"first"), wal.append(b"")], [1, 2]);
    let first = wal.sync().unwrap();
    assert_eq!(wal.sync().unwrap(), first);
    let large = vec![7; SEGMENT_BYTES + 1];
    let second = commit_record(&mut wal, &large);
    wal.append(b"never synced");
    drop(wal);

    assert_eq!(read_payloads(directory.path()), [&b"first"[..], b"", &large]);
    let (wal, replay) = Wal::open(directory.path()).unwrap();
    assert_eq!((wal.position(), second.sequence), (second, 3));
    assert!(replay.contains(&first) && replay.contains(&second));
    assert!(Wal::create(directory.path()).is_err());
}

#[test]
fn another_wal_with_equal_records_does_not_contain_the_position() {
    let directories = [tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap()];
    let positions = directories
        .each_ref()
        .map(|directory| commit_record(&mut create_wal(directory.path()), b"record"));
    assert!(!Wal::open(directories[0].path()).unwrap().1.contains(&positions[1]));
}

#[test]
fn torn_last_frame_is_discarded_as_a_whole_and_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let mut wal = create_wal(directory.path());
    commit_record(&mut wal, b"durable");
    wal.append(b"intact part of the torn frame");
    let torn = commit_record(&mut wal, &[9; 3000]);
    drop(wal);
    flip_bit(&get_segment_path(directory.path(), 1), FRAME_BYTES + 2000);

    let (mut wal, replay) = Wal::open(directory.path()).unwrap();
    assert!(!replay.contains(&torn));
    wal.append(b"second");
    assert_eq!(commit_record(&mut wal, b"third").sequence, torn.sequence);
    drop(wal);
    assert_eq!(read_payloads(directory.path()), ["durable", "second", "third"]);
    assert!(!Wal::open(directory.path()).unwrap().1.contains(&torn));
}

/// Runs `write`, and then simulates a power loss that destroys every block of `path` that it changed.
fn tear_changed_blocks(path: &Path, write: impl FnOnce()) {
    let previous = fs::read(path).unwrap();
    write();
    let mut bytes = fs::read(path).unwrap();
    assert!(bytes != previous);
    for (block, previous_block) in bytes.chunks_mut(BLOCK_BYTES).zip(previous.chunks(BLOCK_BYTES)) {
        if block != previous_block {
            block.fill(0xa5);
        }
    }
    fs::write(path, bytes).unwrap();
}

/// Moves the frames in `path` to multiples of 512 bytes, as version 1 wrote them.
fn pack_frames(path: &Path) {
    let bytes = fs::read(path).unwrap();
    let mut packed =
        Vec::from_iter(bytes.chunks(512).filter(|sector| *sector != [0; 512])).concat();
    packed.resize(bytes.len(), 0);
    fs::write(path, packed).unwrap();
}

#[test]
fn torn_block_loses_no_synced_record_in_a_new_or_an_upgraded_wal() {
    for (is_upgraded, record_bytes) in [(false, 1), (false, 5000), (true, 1), (true, 5000)] {
        let directory = tempfile::tempdir().unwrap();
        let path = get_segment_path(directory.path(), 1);
        let mut expected = vec![vec![1; record_bytes], vec![2; record_bytes]];
        let mut wal = create_wal(directory.path());
        expected.iter().for_each(|payload| _ = commit_record(&mut wal, payload));
        drop(wal);
        if is_upgraded {
            pack_frames(&path);
        }
        for payload in [b"third", b"final"] {
            let mut wal = Wal::open(directory.path()).unwrap().0;
            tear_changed_blocks(&path, move || _ = commit_record(&mut wal, b"torn"));
            assert!(read_payloads(directory.path()) == expected);
            commit_record(&mut Wal::open(directory.path()).unwrap().0, payload);
            expected.push(payload.to_vec());
        }
        assert!(read_payloads(directory.path()) == expected);
    }
}

#[test]
fn open_writes_to_no_file_that_holds_synced_records() {
    let directory = tempfile::tempdir().unwrap();
    commit_record(&mut create_wal(directory.path()), b"acknowledged");
    let segment = fs::File::open(get_segment_path(directory.path(), 1)).unwrap();
    segment.set_modified(UNIX_EPOCH).unwrap();
    assert_eq!(read_payloads(directory.path()), ["acknowledged"]);
    assert_eq!(segment.metadata().unwrap().modified().unwrap(), UNIX_EPOCH);
}

#[test]
fn damage_before_the_last_frame_is_corruption() {
    let directory = tempfile::tempdir().unwrap();
    let mut wal = create_wal(directory.path());
    commit_record(&mut wal, &[1; 300]);
    commit_record(&mut wal, b"last");
    drop(wal);
    let path = get_segment_path(directory.path(), 1);
    fs::write(&path, &fs::read(&path).unwrap()[..2 * FRAME_BYTES]).unwrap();
    // The header has 88 bytes, the length prefix 4 and the chain value 32.
    for offset in (0..88 + 4 + 300 + 32).step_by(3) {
        flip_bit(&path, offset);
        assert!(is_corrupt(directory.path()), "offset {offset}");
        flip_bit(&path, offset);
    }
    assert_eq!(read_payloads(directory.path()).len(), 2);
}

#[test]
fn missing_directory_or_middle_segment_is_corruption() {
    let directory = tempfile::tempdir().unwrap();
    assert!(is_corrupt(directory.path()) && is_corrupt(&directory.path().join("absent")));
    drop(create_wal(directory.path()));
    for _ in 0..2 {
        commit_record(&mut Wal::open(directory.path()).unwrap().0, &vec![1; SEGMENT_BYTES / 2]);
    }
    fs::remove_file(get_segment_path(directory.path(), 1)).unwrap();
    assert!(is_corrupt(directory.path()));
}

#[test]
fn recycled_segments_bound_disk_use_and_never_replay_old_records() {
    let directory = tempfile::tempdir().unwrap();
    let make_payload =
        |sequence: u64| vec![sequence as u8; SEGMENT_BYTES / 4 + sequence as usize * 999];
    let mut wal = create_wal(directory.path());
    for sequence in 1..=24 {
        commit_record(&mut wal, &make_payload(sequence));
        let first_required = sequence.saturating_sub(2).max(1);
        wal.remove_segments_below(first_required);
        drop(wal);
        let replay;
        (wal, replay) = Wal::open(directory.path()).unwrap();
        let first = replay.records[0].sequence;
        assert!(first <= first_required);
        assert!(replay.records.iter().map(|record| record.sequence).eq(first..=sequence));
        assert!(
            replay.records.iter().all(|record| record.payload == make_payload(record.sequence))
        );
        assert!(directory.path().read_dir().unwrap().count() <= 6);
    }
}

#[test]
fn release_of_a_missing_segment_does_not_fail_later_syncs() {
    let directory = tempfile::tempdir().unwrap();
    let mut wal = create_wal(directory.path());
    commit_record(&mut wal, b"in segment 1");
    fs::remove_file(get_segment_path(directory.path(), 0)).unwrap();
    wal.remove_segments_below(1);
    // The allocator creates one of these segments after it has handled the release.
    while wal.segment_count() < 4 {
        commit_record(&mut wal, &vec![0; SEGMENT_BYTES / 4]);
    }
}

#[test]
fn sync_keeps_failing_after_an_error() {
    let directory = tempfile::tempdir().unwrap();
    let mut wal = create_wal(directory.path());
    let spare_path = get_segment_path(directory.path(), 1);
    fs::remove_file(&spare_path).unwrap();
    fs::create_dir(&spare_path).unwrap();
    wal.append(b"record");
    assert!(wal.sync().is_err());
    fs::remove_dir(&spare_path).unwrap();
    assert!(wal.sync().is_err());
}

#[test]
fn sync_fails_after_the_open_segment_is_removed_replaced_or_overwritten() {
    let faults: [fn(&Path, &[u8]); 4] = [
        |path, _| fs::remove_file(path).unwrap(),
        |path, backup| fs::write(path, backup).unwrap(),
        |path, backup| fs::remove_file(path).and_then(|()| fs::write(path, backup)).unwrap(),
        |path, _| {
            let current = fs::read(path).unwrap();
            fs::remove_file(path).and_then(|()| fs::write(path, current)).unwrap();
        },
    ];
    // The larger record starts another segment if a spare one is ready.
    for (fault_index, record_bytes) in [(0, 1), (1, 1), (2, 1), (3, 1), (1, SEGMENT_BYTES)] {
        let directory = tempfile::tempdir().unwrap();
        commit_record(&mut create_wal(directory.path()), b"in the backup");
        let mut wal = Wal::open(directory.path()).unwrap().0;
        let path = get_segment_path(directory.path(), 1);
        let backup = fs::read(&path).unwrap();
        commit_record(&mut wal, b"acknowledged");
        faults[fault_index](&path, &backup);
        wal.append(&vec![0; record_bytes]);
        assert!(wal.sync().is_err(), "fault {fault_index}, record of {record_bytes} bytes");
    }
}

#[test]
fn interrupted_discard_leaves_no_wal_that_opens() {
    let root = tempfile::tempdir().unwrap();
    let (directory, kept_directory) = (root.path().join("wal"), root.path().join("kept"));
    commit_record(&mut create_wal(&directory), b"first");
    // A directory cannot be removed as a file, so the removal ends before the first segment.
    let saved_path = root.path().join("saved");
    fs::rename(get_segment_path(&directory, 0), &saved_path).unwrap();
    fs::create_dir(get_segment_path(&directory, 0)).unwrap();
    discard_segments(&directory, None).unwrap_err();
    fs::remove_dir(get_segment_path(&directory, 0)).unwrap();
    fs::rename(&saved_path, get_segment_path(&directory, 0)).unwrap();
    assert!(is_corrupt(&directory));

    discard_segments(&directory, Some(&kept_directory)).unwrap();
    assert!(get_segment_path(&kept_directory, 1).exists());
    Wal::create(&directory).unwrap();
    assert!(read_payloads(&directory).is_empty());
}
