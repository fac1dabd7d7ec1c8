//! A damaged WAL segment is rejected, or yields consecutive records exactly as they were written.
#![no_main]

use std::fs;
use std::sync::LazyLock;

use freshledger_fuzz::{Edit, apply_edits};
use freshledger_storage::wal::Wal;

const SEGMENT_NAME: &str = "000000000000.wal";
const RECORD_COUNT: u64 = 8;

/// The frames of a real WAL, joined into one segment.
static SEGMENT: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let directory = tempfile::tempdir().unwrap();
    Wal::create(directory.path()).unwrap();
    let (mut wal, _) = Wal::open(directory.path()).unwrap();
    for sequence in 1..=RECORD_COUNT {
        wal.append(&build_payload(sequence));
        if sequence % 2 == 0 {
            wal.sync().unwrap();
        }
    }
    drop(wal);
    let mut paths: Vec<_> =
        fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    let bytes: Vec<u8> = paths.iter().flat_map(|path| fs::read(path).unwrap()).collect();
    let used_sectors = bytes.chunks(512).filter(|sector| sector.iter().any(|byte| *byte != 0));
    used_sectors.flatten().copied().chain([0; 1024]).collect()
});

fn build_payload(sequence: u64) -> Vec<u8> {
    vec![sequence as u8; 40 * sequence as usize]
}

libfuzzer_sys::fuzz_target!(|edits: Vec<Edit>| {
    let directory = tempfile::tempdir().unwrap();
    let segment = apply_edits(&SEGMENT, &edits);
    fs::write(directory.path().join(SEGMENT_NAME), &segment).unwrap();
    let records = Wal::open(directory.path()).map_or(Vec::new(), |(_, replay)| replay.records);
    assert!(segment != *SEGMENT || records.len() as u64 == RECORD_COUNT);
    // Truncation removes leading frames, so a WAL may start at any of them.
    for (record, sequence) in
        records.iter().zip(records.first().map_or(1, |first| first.sequence)..)
    {
        assert!(sequence <= RECORD_COUNT);
        assert_eq!(
            (record.sequence, &record.payload[..]),
            (sequence, &build_payload(sequence)[..])
        );
    }
});
