//! Benchmarks of the state tree and its storage. `journal/compact-state.md` has the results.
//!
//! Every proof is verified and compared with the expected answer. Reads `/proc`, so it needs Linux.

mod cpu;
mod disk;
mod workload;

use std::path::PathBuf;

use clap::{Parser, Subcommand};

use crate::workload::{Dataset, IdForm};

#[global_allocator]
static ALLOCATOR: freshledger_allocator::Allocator = freshledger_allocator::Allocator;

#[derive(Parser)]
struct Options {
    /// Grants in all shards together.
    #[arg(long, default_value_t = 1_000_000)]
    records: u64,
    #[arg(long, default_value_t = 21)]
    shards: usize,
    #[arg(long, default_value = "uuid")]
    ids: IdForm,
    /// Gives each grant a leaf index of its own, as if it had been added by itself.
    #[arg(long)]
    aged: bool,
    /// Makes `load` insert the documents in random order with checkpoints, as an import does.
    #[arg(long)]
    shuffled: bool,
    #[arg(long, default_value_t = 8)]
    threads: usize,
    #[arg(long, default_value_t = 32)]
    cache_mib: u64,
    /// The checks or writes in each phase of `run`.
    #[arg(long, default_value_t = 200_000)]
    operations: usize,
    /// A shard is checkpointed after this many writes for each million of its grants. A node of 333
    /// million grants checkpoints after at most about 4,000.
    #[arg(long, default_value_t = 1000)]
    checkpoint_writes: u64,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Times updates, proofs and verification on one thread, in memory.
    Cpu,
    /// Creates the stores as a rebuild does, replacing any in the directory.
    Load { directory: PathBuf },
    /// Opens the stores that `load` created, fills the cache, then times checks and writes.
    Run { directory: PathBuf },
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let dataset = Dataset {
        grant_count: options.records,
        shard_count: options.shards,
        id_form: options.ids,
        is_aged: options.aged,
    };
    match &options.command {
        Command::Cpu => cpu::measure_operations(dataset),
        Command::Load { directory } => disk::load_stores(&options, dataset, directory),
        Command::Run { directory } => disk::measure_stores(&options, dataset, directory),
    }
}
