//! Measures the stored log and the WAL on one thread, in the system's temporary directory.
//!
//! Usage: `cargo run --release -p freshledger-storage --example log_benchmark [LEAF_COUNT]`

use std::error::Error;
use std::path::Path;
use std::time::{Duration, Instant};

use freshledger_merkle::log::*;
use freshledger_storage::archive::Archive;
use freshledger_storage::log::{Log, LogReader, SEGMENT_LEAF_COUNT};
use freshledger_storage::wal::Wal;

const LEAF_COUNT_DEFAULT: u64 = 1_000_000;
/// About the length of a grant with two UUIDs.
const LEAF_BYTES: usize = 144;
const PROOF_COUNT: u64 = 100_000;
const COLD_PROOF_COUNT: u64 = 2000;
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
    measure_cold_proofs("plain hashes", &log, &log_directory)?;
    (0..size / SEGMENT_LEAF_COUNT).try_for_each(|segment| log.pack_hashes(segment))?;
    measure_cold_proofs("packed hashes", &log, &log_directory)?;
    measure_reads(&log, size)
}

/// Counts the read calls and the bytes from the disk for proofs whose segment is in no cache.
fn measure_cold_proofs(name: &str, log: &Log, directory: &Path) -> AnyResult<()> {
    let read_counters = || -> AnyResult<[u64; 2]> {
        let text = std::fs::read_to_string("/proc/thread-self/io")?;
        let find_value = |name| text.lines().find_map(|line| line.strip_prefix(name)?.parse().ok());
        Ok(["syscr: ", "read_bytes: "].map(|name| find_value(name).unwrap_or(0)))
    };
    let [Ok(first), Ok(second)] = [read_counters(), read_counters()] else { return Ok(()) };
    let (mut call_counts, mut byte_counts, mut duration) = (Vec::new(), Vec::new(), Duration::ZERO);
    for _ in 0..COLD_PROOF_COUNT {
        let old_size = rand::random_range(1..log.size());
        let path = directory.join(format!("{:012}.hashes", (old_size - 1) / SEGMENT_LEAF_COUNT));
        rustix::fs::fadvise(std::fs::File::open(path)?, 0, None, rustix::fs::Advice::DontNeed)?;
        let (before, start) = (read_counters()?, Instant::now());
        prove_consistency(&log.blocking_reader(), old_size, log.size())?;
        duration += start.elapsed();
        let after = read_counters()?;
        call_counts.push(after[0] - before[0] - (second[0] - first[0]));
        byte_counts.push(after[1] - before[1]);
    }
    for (unit, counts) in [("reads", call_counts), ("disk bytes", byte_counts)] {
        let mean = counts.iter().sum::<u64>() as f64 / counts.len() as f64;
        println!(
            "cold proof, {name}, {unit}: mean {mean:.2}, maximum {}",
            counts.iter().max().unwrap_or(&0)
        );
    }
    print_mean(&format!("cold proof, {name}"), duration, COLD_PROOF_COUNT);
    Ok(())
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
