//! Benchmarks of the state tree and its storage. `docs/state-storage.md` has the results.
//!
//! Every proof is verified and compared with the expected answer. Reads `/proc`, so it needs Linux.

mod cpu;
mod disk;
mod workload;

use std::path::PathBuf;

use clap::{Parser, Subcommand};

use crate::workload::Dataset;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Options {
    /// Records in all shards together.
    #[arg(long, default_value_t = 1_000_000)]
    records: u64,
    #[arg(long, default_value_t = 21)]
    shards: u64,
    #[arg(long, default_value_t = 8)]
    threads: usize,
    #[arg(long, default_value_t = 32)]
    cache_mib: u64,
    /// The duration of each phase of `run`.
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Times updates, proofs and verification on one thread, in memory.
    Cpu,
    /// Creates the stores as a rebuild does, replacing any in the directory.
    Load { directory: PathBuf },
    /// Opens the stores that `load` created, then times checks and writes.
    Run { directory: PathBuf },
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let dataset = Dataset::new(options.records, options.shards);
    match &options.command {
        Command::Cpu => cpu::measure_operations(dataset),
        Command::Load { directory } => disk::load_stores(&options, dataset, directory),
        Command::Run { directory } => disk::measure_stores(&options, dataset, directory),
    }
}
