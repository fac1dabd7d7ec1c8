//! Load, restart, check and write rates on real files, with their memory and disk costs.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use freshledger_merkle::state::{PageAccess, StateTree, verify_proof};
use freshledger_storage::state::{PageCache, StateStore};
use parking_lot::Mutex;

use crate::Options;
use crate::workload::{Dataset, RAW_RECORD_BYTES, SKEWS, Traffic, WRITE_BYTES, insert_documents};

const DOCUMENTS_PER_CHUNK: usize = 10_000;
const CHECKS_PER_PROOF: usize = 4;
const WRITES_PER_BATCH: usize = 8;

struct Shard {
    store: Mutex<StateStore>,
    tree: Mutex<StateTree>,
}

/// Lists the files under `path`, recursively.
fn list_files(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else { return vec![path.to_owned()] };
    entries.flatten().flat_map(|entry| list_files(&entry.path())).collect()
}

/// Reads the number after `name` in a file under `/proc/self`.
fn read_process_field(file_name: &str, name: &str) -> Result<u64> {
    let text = fs::read_to_string(Path::new("/proc/self").join(file_name))?;
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next());
    Ok(value.with_context(|| format!("/proc/self/{file_name} has no {name}"))?.parse()?)
}

fn describe_memory() -> Result<String> {
    let [resident, peak] = ["VmRSS:", "VmHWM:"].map(|name| read_process_field("status", name));
    Ok(format!("resident_mib={} peak_mib={}", resident? >> 10, peak? >> 10))
}

/// Calls `function` with each index below `count` on `thread_count` threads.
fn map_in_parallel<T: Send>(
    count: usize,
    thread_count: usize,
    function: impl Fn(usize) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let indexes = Vec::from_iter(0..count);
    let map_chunk = |chunk: &[usize]| Vec::from_iter(chunk.iter().copied().map(&function));
    thread::scope(|scope| {
        let chunks = indexes.chunks(count.div_ceil(thread_count));
        let threads = Vec::from_iter(chunks.map(|chunk| scope.spawn(|| map_chunk(chunk))));
        threads.into_iter().flat_map(|thread| thread.join().expect("a thread panicked")).collect()
    })
}

/// Empties the kernel's cache of `directory` ten times a second until the process exits, so that
/// a miss reaches the device even on a machine with more memory than data.
#[cfg(target_os = "linux")]
fn start_kernel_cache_eviction(directory: PathBuf) {
    let evict_files = move || {
        for file in list_files(&directory).iter().flat_map(File::open) {
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)
                .expect("fadvise failed");
        }
        thread::sleep(Duration::from_millis(100));
    };
    evict_files();
    thread::spawn(move || {
        loop {
            evict_files();
        }
    });
}

pub(crate) fn load_stores(options: &Options, dataset: Dataset, directory: &Path) -> Result<()> {
    let (cache, start) = (PageCache::new(options.cache_mib << 20), Instant::now());
    let sizes = map_in_parallel(dataset.shard_count, options.threads, |shard| {
        let directory = directory.join(shard.to_string());
        let (mut store, mut tree) = StateStore::create(&directory, &cache, &[])?;
        for documents in dataset.list_documents(shard).chunks(DOCUMENTS_PER_CHUNK) {
            tree = insert_documents(&tree, documents)?;
            store.write_dirty_pages(&tree)?;
        }
        store.save_checkpoint(&tree, &[])?;
        Ok(tree.record_count())
    })?;
    let record_count: u64 = sizes.iter().sum();
    println!(
        "load: record_count={record_count} records_per_second={:.0} {} {}",
        record_count as f64 / start.elapsed().as_secs_f64(),
        describe_disk(directory, record_count)?,
        describe_memory()?
    );
    Ok(())
}

fn describe_disk(directory: &Path, record_count: u64) -> Result<String> {
    let disk_bytes: u64 =
        list_files(directory).iter().flat_map(fs::metadata).map(|file| file.len()).sum();
    let ratio = disk_bytes as f64 / (record_count as f64 * RAW_RECORD_BYTES);
    Ok(format!("disk_mib={} disk_to_raw={ratio:.2}", disk_bytes >> 20))
}

pub(crate) fn measure_stores(options: &Options, dataset: Dataset, directory: &Path) -> Result<()> {
    #[cfg(target_os = "linux")]
    start_kernel_cache_eviction(directory.to_owned());
    let (cache, start) = (PageCache::new(options.cache_mib << 20), Instant::now());
    let shards = map_in_parallel(dataset.shard_count, options.threads, |shard| {
        let (store, tree, _) = StateStore::open(&directory.join(shard.to_string()), &cache)?;
        Ok(Shard { store: Mutex::new(store), tree: Mutex::new(tree) })
    })?;
    println!("open: seconds={:.3} {}", start.elapsed().as_secs_f64(), describe_memory()?);

    let benchmark = Benchmark { options, dataset, cache, shards };
    for (name, exponent) in SKEWS {
        benchmark.run_phase(&format!("warm-up {name}"), exponent, Benchmark::run_checks)?;
        benchmark.run_phase(&format!("checks {name}"), exponent, Benchmark::run_checks)?;
    }
    for (name, exponent) in SKEWS {
        benchmark.run_phase(&format!("writes {name}"), exponent, Benchmark::run_writes)?;
    }
    let record_count = benchmark.shards.iter().map(|shard| shard.tree.lock().record_count()).sum();
    drop(benchmark);
    println!("end: {}", describe_disk(directory, record_count)?);
    Ok(())
}

struct Benchmark<'a> {
    options: &'a Options,
    dataset: Dataset,
    cache: Arc<PageCache>,
    shards: Vec<Shard>,
}

impl Benchmark<'_> {
    /// Repeats `operation`, which returns its count of checks or writes, on all threads and shards.
    /// The elapsed time includes a final checkpoint of every dirty shard.
    fn run_phase(
        &self,
        name: &str,
        exponent: f64,
        operation: fn(&Self, &mut Traffic, usize) -> Result<usize>,
    ) -> Result<()> {
        let read_counters = || {
            let [read, written] =
                ["read_bytes:", "write_bytes:"].map(|name| read_process_field("io", name));
            anyhow::Ok([self.cache.get_statistics().miss_count, read?, written?])
        };
        let (before, start, thread_count) =
            (read_counters()?, Instant::now(), self.options.threads);
        let counts = map_in_parallel(thread_count, thread_count, |_| {
            let (mut traffic, mut count) = (Traffic::new(self.dataset, exponent)?, 0);
            while start.elapsed().as_secs() < self.options.seconds {
                count += operation(self, &mut traffic, rand::random_range(0..self.shards.len()))?;
            }
            Ok(count)
        })?;
        map_in_parallel(self.shards.len(), thread_count, |shard| self.checkpoint_shard(shard, 0))?;
        let (count, after) = (counts.iter().sum::<usize>() as f64, read_counters()?);
        let [misses, read_bytes, written_bytes] =
            [0, 1, 2].map(|index| (after[index] - before[index]) as f64 / count);
        println!(
            "{name}: per_second={:.0} page_reads={misses:.2} read_bytes={read_bytes:.0} \
             write_amplification={:.1} {}",
            count / start.elapsed().as_secs_f64(),
            written_bytes / WRITE_BYTES as f64,
            describe_memory()?
        );
        Ok(())
    }

    fn run_checks(&self, traffic: &mut Traffic, shard: usize) -> Result<usize> {
        let tree = self.shards[shard].tree.lock().clone();
        let checks = traffic.draw_checks(shard, CHECKS_PER_PROOF);
        let proof = tree.prove(&checks.queries, PageAccess::Load)?;
        checks.compare_results(&verify_proof(&tree.root(), &checks.queries, &proof)?)?;
        Ok(CHECKS_PER_PROOF)
    }

    fn run_writes(&self, traffic: &mut Traffic, shard: usize) -> Result<usize> {
        let Some(mut tree) = self.shards[shard].tree.try_lock() else { return Ok(0) };
        *tree = traffic.apply_writes(&tree, shard, WRITES_PER_BATCH)?;
        drop(tree);
        // Each shard may dirty an equal share of a quarter of the cache.
        let dirty_bytes_max = (self.options.cache_mib << 20) / 4 / self.shards.len() as u64;
        self.checkpoint_shard(shard, dirty_bytes_max)?;
        Ok(WRITES_PER_BATCH)
    }

    fn checkpoint_shard(&self, shard: usize, dirty_bytes_max: u64) -> Result<()> {
        if let Some(mut store) = self.shards[shard].store.try_lock() {
            let tree = self.shards[shard].tree.lock().clone();
            if tree.dirty_bytes().get() > dirty_bytes_max {
                store.save_checkpoint(&tree, &[])?;
            }
        }
        Ok(())
    }
}
