//! Load, restart, check and write rates on real files, with their memory and disk costs.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use freshledger_merkle::state::{KEY_MIN, PageAccess, StateTree, verify_proof};
use freshledger_storage::state::{PageCache, StateStore};
use parking_lot::Mutex;

use crate::Options;
use crate::workload::{Dataset, SKEWS, Traffic, Write, apply_writes};

const DOCUMENTS_PER_CHUNK: usize = 10_000;
const CHECKS_PER_PROOF: usize = 4;
const WRITES_PER_BATCH: usize = 8;

struct Shard {
    store: Mutex<StateStore>,
    tree: Mutex<StateTree>,
    unsaved_write_count: AtomicU64,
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

/// Returns the CPU time of all threads, which the kernel counts in hundredths of a second.
fn read_cpu_microseconds() -> Result<u64> {
    let text = fs::read_to_string("/proc/self/stat")?;
    let ticks = text.split_whitespace().skip(13).take(2).map(str::parse::<u64>);
    Ok(ticks.sum::<Result<u64, _>>()? * 10_000)
}

/// Describes the process's resident size and the allocated size of `directory`.
fn describe_sizes(directory: &Path, grant_count: u64) -> Result<String> {
    let block_count: u64 =
        list_files(directory).iter().flat_map(fs::metadata).map(|file| file.blocks()).sum();
    let [resident, disk] = [read_process_field("status", "VmRSS:")? << 10, block_count * 512]
        .map(|bytes| bytes as f64 / grant_count as f64);
    Ok(format!("resident_bytes_per_grant={resident:.1} disk_bytes_per_grant={disk:.1}"))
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

fn count_writes_per_checkpoint(options: &Options) -> u64 {
    options.checkpoint_writes * (options.records / options.shards as u64) / 1_000_000
}

pub(crate) fn load_stores(options: &Options, dataset: Dataset, directory: &Path) -> Result<()> {
    let (cache, start) = (PageCache::new(options.cache_mib << 20), Instant::now());
    let trees = map_in_parallel(dataset.shard_count, options.threads, |shard| {
        let directory = directory.join(shard.to_string());
        let (mut store, empty_tree) = StateStore::create(&directory, &cache, &[])?;
        let mut tree = dataset.insert_accounts(&empty_tree, shard)?;
        let (mut documents, mut chunk_length) =
            (dataset.list_documents(shard), DOCUMENTS_PER_CHUNK);
        if options.shuffled {
            documents.sort_unstable();
            chunk_length = count_writes_per_checkpoint(options).max(1) as usize;
        }
        for documents in documents.chunks(chunk_length) {
            tree = dataset.insert_documents(&tree, documents)?;
            match options.shuffled {
                true => store.save_checkpoint(&tree, &[])?,
                false => store.write_dirty_pages(&tree)?,
            }
        }
        store.save_checkpoint(&tree, &[])?;
        Ok(tree)
    })?;
    let record_count: u64 = trees.iter().map(StateTree::record_count).sum();
    let pages = trees.iter().flat_map(|tree| tree.list_pages(&KEY_MIN, usize::MAX));
    let encoded_bytes: u64 = pages.map(|page| u64::from(page.summary().encoded_bytes)).sum();
    println!(
        "load: record_count={record_count} records_per_second={:.0} encoded_bytes_per_grant={:.1} \
         written_bytes_per_grant={} {}",
        record_count as f64 / start.elapsed().as_secs_f64(),
        encoded_bytes as f64 / dataset.count_grants() as f64,
        cache.get_statistics().written_bytes / dataset.count_grants(),
        describe_sizes(directory, dataset.count_grants())?
    );
    Ok(())
}

pub(crate) fn measure_stores(options: &Options, dataset: Dataset, directory: &Path) -> Result<()> {
    #[cfg(target_os = "linux")]
    start_kernel_cache_eviction(directory.to_owned());
    let (cache, start) = (PageCache::new(options.cache_mib << 20), Instant::now());
    let shards = map_in_parallel(dataset.shard_count, options.threads, |shard| {
        let (store, tree, _) = StateStore::open(&directory.join(shard.to_string()), &cache)?;
        Ok(Shard {
            store: Mutex::new(store),
            tree: Mutex::new(tree),
            unsaved_write_count: 0.into(),
        })
    })?;
    println!("open: seconds={:.3}", start.elapsed().as_secs_f64());

    let (grant_count, changed_bytes) = (dataset.count_grants(), 0.into());
    let benchmark =
        Benchmark { options, dataset, directory, grant_count, cache, shards, changed_bytes };
    benchmark.warm_cache()?;
    for (name, exponent) in SKEWS {
        benchmark.run_phase(&format!("checks {name}"), exponent, Benchmark::run_checks)?;
    }
    // The second uniform phase is the steady state, in which pages have earlier changes.
    for (name, exponent) in [SKEWS[1], SKEWS[1], SKEWS[0]] {
        benchmark.run_phase(&format!("writes {name}"), exponent, Benchmark::run_writes)?;
    }
    Ok(())
}

struct Benchmark<'a> {
    options: &'a Options,
    dataset: Dataset,
    directory: &'a Path,
    grant_count: u64,
    cache: Arc<PageCache>,
    shards: Vec<Shard>,
    /// The keys and values that the writes of the current phase have replaced.
    changed_bytes: AtomicU64,
}

impl Benchmark<'_> {
    fn warm_cache(&self) -> Result<()> {
        let (start, cpu_before) = (Instant::now(), read_cpu_microseconds()?);
        map_in_parallel(self.shards.len(), self.options.threads, |shard| {
            let mut warmup = self.shards[shard].store.lock().start_warmup();
            while warmup.load_batch() {}
            Ok(())
        })?;
        let (statistics, cpu_us) =
            (self.cache.get_statistics(), read_cpu_microseconds()? - cpu_before);
        println!(
            "warm: seconds={:.2} pages={} cpu_us_per_page={:.1} cache_bytes_per_grant={:.1} {}",
            start.elapsed().as_secs_f64(),
            statistics.miss_count,
            cpu_us as f64 / statistics.miss_count as f64,
            statistics.resident_bytes as f64 / self.grant_count as f64,
            describe_sizes(self.directory, self.grant_count)?
        );
        Ok(())
    }

    /// Repeats `operation`, which returns its count of checks or writes, on all threads and shards.
    /// The figures include a final checkpoint of every dirty shard.
    fn run_phase(
        &self,
        name: &str,
        exponent: f64,
        operation: fn(&Self, &mut Traffic, usize) -> Result<usize>,
    ) -> Result<()> {
        let read_counters = || {
            let statistics = self.cache.get_statistics();
            anyhow::Ok([statistics.miss_count, read_cpu_microseconds()?, statistics.written_bytes])
        };
        let (before, start, thread_count) =
            (read_counters()?, Instant::now(), self.options.threads);
        let counts = map_in_parallel(thread_count, thread_count, |_| {
            let (mut traffic, mut count) = (Traffic::new(self.dataset, exponent)?, 0);
            while count < self.options.operations / thread_count {
                count += operation(self, &mut traffic, rand::random_range(0..self.shards.len()))?;
            }
            Ok(count)
        })?;
        map_in_parallel(self.shards.len(), thread_count, |shard| self.checkpoint_shard(shard, 0))?;
        let (count, after) = (counts.iter().sum::<usize>() as f64, read_counters()?);
        let [misses, cpu_us, written_bytes] = [0, 1, 2].map(|it| (after[it] - before[it]) as f64);
        println!(
            "{name}: per_second={:.0} cpu_us={:.1} page_reads={:.2} write_amplification={:.1} {}",
            count / start.elapsed().as_secs_f64(),
            cpu_us / count,
            misses / count,
            written_bytes / self.changed_bytes.swap(0, Relaxed).max(1) as f64,
            describe_sizes(self.directory, self.grant_count)?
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
        let writes = traffic.draw_writes(shard, WRITES_PER_BATCH);
        *tree = apply_writes(&tree, &writes)?;
        drop(tree);
        let changed_bytes: usize = writes.iter().map(Write::count_bytes).sum();
        self.changed_bytes.fetch_add(changed_bytes as u64, Relaxed);
        self.shards[shard].unsaved_write_count.fetch_add(WRITES_PER_BATCH as u64, Relaxed);
        self.checkpoint_shard(shard, count_writes_per_checkpoint(self.options))?;
        Ok(WRITES_PER_BATCH)
    }

    fn checkpoint_shard(&self, shard: usize, unsaved_write_count_max: u64) -> Result<()> {
        let Shard { store, tree, unsaved_write_count } = &self.shards[shard];
        if unsaved_write_count.load(Relaxed) > unsaved_write_count_max {
            let mut store = store.lock();
            if unsaved_write_count.swap(0, Relaxed) > 0 {
                let tree = tree.lock().clone();
                store.save_checkpoint(&tree, &[])?;
            }
        }
        Ok(())
    }
}
