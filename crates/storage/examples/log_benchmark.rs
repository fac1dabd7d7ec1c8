//! Measures the stored log and the WAL on one thread, in the system's temporary directory.
//!
//! Usage: `cargo run --release -p freshledger-storage --example log_benchmark [LEAF_COUNT]`

use std::error::Error;
use std::path::Path;
use std::time::{Duration, Instant};

use freshledger_merkle::log::*;
use freshledger_storage::archive::Archive;
use freshledger_storage::log::{Log, LogReader};
use freshledger_storage::wal::Wal;

const LEAF_COUNT_DEFAULT: u64 = 1_000_000;
/// About the length of a grant with two UUIDs.
const LEAF_BYTES: usize = 144;
const PROOF_COUNT: u64 = 100_000;
const SYNC_COUNT: usize = 5000;

type AnyResult<T> = Result<T, Box<dyn Error>>;

fn main() -> AnyResult<()> {
    let size = std::env::args().nth(1).map_or(Ok(LEAF_COUNT_DEFAULT), |text| text.parse())?;
    let (directory, runtime) = (tempfile::tempdir()?, tokio::runtime::Runtime::new()?);
    measure_wal(&directory.path().join("wal"))?;

    let archive =
        Archive::open_directory(&directory.path().join("archive"), runtime.handle().clone())?;
    let log_directory = directory.path().join("log");
    let log = Log::open(&log_directory, 0, &EMPTY_ROOT, archive.clone())?;
    let start = Instant::now();
    for leaf in (0..size).map(make_leaf) {
        let hash = hash_leaf(&leaf);
        log.append(leaf.into(), hash)?;
    }
    print_mean("hash and append a leaf", start.elapsed(), size);
    log.sync()?;
    let root = read_frontier(&log.blocking_reader(), size)?.root();
    drop(log);
    let start = Instant::now();
    let log = Log::open(&log_directory, size, &root, archive)?;
    print_mean("open the log", start.elapsed(), 1);
    measure_reads(&log, size)
}

fn make_leaf(index: u64) -> Vec<u8> {
    index.to_le_bytes().repeat(LEAF_BYTES / 8)
}

fn measure_reads(log: &Log, size: u64) -> AnyResult<()> {
    let expected =
        MemoryTree::from_leaf_hashes((0..size).map(|index| hash_leaf(&make_leaf(index))).collect());
    measure_read(
        "consistency proof from a random size",
        log,
        (0..PROOF_COUNT).map(|_| rand::random_range(0..size)),
        |reader, old_size| prove_consistency(reader, old_size, size),
        |old_size| prove_consistency(&expected, old_size, size),
    )?;
    measure_read(
        "inclusion proof of a recent leaf",
        log,
        (0..PROOF_COUNT).map(|_| rand::random_range(size.saturating_sub(100)..size)),
        |reader, index| prove_inclusion(reader, index, size),
        |index| prove_inclusion(&expected, index, size),
    )?;
    measure_read(
        "read 1,000 consecutive leaves",
        log,
        (0..size / 1000).map(|index| index * 1000),
        |reader, start| reader.read_leaves(start, 1000, usize::MAX),
        |start| Ok((start..start + 1000).map(|index| make_leaf(index).into()).collect()),
    )
}

/// Times `read` as a node runs it: with the cached reader, and on a miss with the blocking one.
fn measure_read<T: PartialEq>(
    name: &str,
    log: &Log,
    inputs: impl Iterator<Item = u64>,
    read: impl Fn(&LogReader, u64) -> Result<T, ReadError>,
    compute_expected: impl Fn(u64) -> Result<T, ReadError>,
) -> AnyResult<()> {
    let (mut duration, mut count, mut miss_count) = (Duration::ZERO, 0, 0);
    for input in inputs {
        let start = Instant::now();
        let actual = read(&log.cached_reader(), input).or_else(|_| {
            miss_count += 1;
            read(&log.blocking_reader(), input)
        })?;
        duration += start.elapsed();
        count += 1;
        assert!(actual == compute_expected(input)?, "wrong result of {name} for input {input}");
    }
    print_mean(&format!("{name} ({miss_count} of {count} not cached)"), duration, count);
    Ok(())
}

fn measure_wal(directory: &Path) -> AnyResult<()> {
    Wal::create(directory)?;
    let (mut wal, _) = Wal::open(directory)?;
    let mut durations = Vec::with_capacity(SYNC_COUNT);
    for _ in 0..SYNC_COUNT {
        let start = Instant::now();
        wal.append(&[1; 2000]);
        wal.sync()?;
        durations.push(start.elapsed());
    }
    durations.sort_unstable();
    let (p50, p99) = (durations[SYNC_COUNT / 2], durations[SYNC_COUNT * 99 / 100]);
    println!("WAL sync of 2,000 bytes: p50 {p50:.0?}, p99 {p99:.2?}");
    Ok(())
}

fn print_mean(name: &str, duration: Duration, count: u64) {
    println!("{name}: {:.2} us", duration.as_secs_f64() * 1e6 / count as f64);
}
