//! Runs ranges of simulation seeds, reproduces one seed, or checks a model.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use clap::{Parser, Subcommand};
#[cfg(feature = "broken-variants")]
use freshledger_simulator::Variant;
use freshledger_simulator::anchor_model::{AnchorModel, AnchorVariant};
use freshledger_simulator::chain_model::{ChainModel, ChainVariant};
use freshledger_simulator::greeting_model::{GreetingModel, GreetingRule};
use freshledger_simulator::hierarchy_model::{HierarchyModel, HierarchyVariant};
use freshledger_simulator::membership_model::MembershipModel;
use freshledger_simulator::model::{CertificationModel, ModelReport};
use freshledger_simulator::move_model::{MoveModel, MoveRule};
use freshledger_simulator::recovery_model::{RecoveryModel, RecoveryRule};
use freshledger_simulator::{Statistics, run_seed};

const PROGRESS_INTERVAL_SEEDS: u64 = 50_000;

#[derive(Parser)]
#[command(about)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Worker threads [default: one for each core]
    #[arg(long, global = true)]
    threads: Option<NonZeroUsize>,
    /// Removes one safety rule, to show that the checks notice
    #[cfg(feature = "broken-variants")]
    #[arg(long, global = true, value_parser = parse_variant)]
    variant: Option<Variant>,
}

#[derive(Subcommand)]
enum Command {
    /// Runs consecutive seeds, and prints each that fails
    Run {
        /// The first seed
        #[arg(long, default_value_t = 0)]
        start: u64,
        /// The number of seeds
        #[arg(long, default_value_t = 1_000)]
        count: u64,
    },
    /// Runs one seed, and prints its trace
    Replay {
        /// The seed
        seed: u64,
    },
    /// Visits every state of the certification model
    Model {
        /// The number of writes that may commit
        #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=3))]
        writes: u8,
    },
    /// Visits every state of the model of a gateway's rounds and anchors
    AnchorModel {
        /// Removes one rule from the model
        #[arg(long)]
        broken: Option<AnchorVariant>,
    },
    /// Visits every state of the model of a restore's greeting
    GreetingModel {
        /// The number of replicas that may be in ReadIndex catch-up at a time
        #[arg(long, default_value_t = 2)]
        recovering: usize,
        /// Removes one rule from the model
        #[arg(long)]
        without: Option<GreetingRule>,
    },
    /// Visits every state of the membership model
    MembershipModel {
        /// The number of members that are replaced
        #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=5))]
        retired: u8,
    },
    /// Visits every state of the models of links, successive configurations and holds
    ChainModel {
        /// The number of successive replacements
        #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=3))]
        decisions: u8,
        /// Departs from the protocol or its fault model
        #[arg(long)]
        with: Option<ChainVariant>,
    },
    /// Visits every state of the models of reverse records and of departure records
    HierarchyModel {
        /// The number of concurrent moves
        #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=4))]
        movers: u8,
        /// Departs from the protocol
        #[arg(long)]
        with: Option<HierarchyVariant>,
    },
    /// Visits every state of the model of a shard's move, with 0 to 3 fenced members
    MoveModel {
        /// Removes one rule from the model
        #[arg(long)]
        without: Option<MoveRule>,
    },
    /// Visits every state of the model of log recovery
    RecoveryModel {
        /// The number of reboots and disk losses
        #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=4))]
        faults: u8,
        /// The number of acknowledgements that may be in transit at a time
        #[arg(long, default_value_t = 0)]
        delayed: usize,
        /// Makes every disk loss known to its node, and allows any number of bad disks
        #[arg(long)]
        detected: bool,
        /// Removes one rule from the model
        #[arg(long)]
        without: Option<RecoveryRule>,
    },
}

#[cfg(feature = "broken-variants")]
fn parse_variant(name: &str) -> Result<Variant, String> {
    let variants: std::collections::BTreeMap<_, _> = Variant::iter_all().collect();
    variants.get(name).copied().ok_or_else(|| format!("expected one of {:?}", variants.keys()))
}

impl Arguments {
    fn get_thread_count(&self) -> usize {
        self.threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get)
    }

    /// Applies `--variant` to the calling thread.
    fn enable_variant(&self) {
        #[cfg(feature = "broken-variants")]
        Variant::set_enabled(self.variant);
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    arguments.enable_variant();
    let has_passed = match arguments.command {
        Command::Run { start, count } => run_seeds(&arguments, start, count),
        Command::Replay { seed } => {
            let result = run_seed(seed, true);
            match &result {
                Ok(statistics) => println!("{statistics}seed {seed} passed"),
                Err(violation) => println!("seed {seed}: {violation}"),
            }
            result.is_ok()
        }
        Command::Model { writes } => check_model(&arguments, writes),
        Command::RecoveryModel { faults, delayed, detected, without } => {
            let model = RecoveryModel {
                fault_count_max: faults,
                delayed_count_max: delayed,
                is_loss_detected: detected,
                broken_rule: without,
            };
            print_report(&model, &model.check_exhaustively(arguments.get_thread_count()))
        }
        Command::AnchorModel { broken } => {
            let model = AnchorModel { variant: broken };
            print_report(&model, &model.check_exhaustively(arguments.get_thread_count()))
        }
        Command::GreetingModel { recovering, without } => {
            GreetingModel::LOGS.into_iter().all(|log| {
                let model = GreetingModel {
                    log,
                    liar_count_max: 1,
                    recovering_count_max: recovering,
                    broken_rule: without,
                    property: None,
                };
                print_report(&model, &model.check_exhaustively(arguments.get_thread_count()))
            })
        }
        Command::MoveModel { without } => (0..=3).all(|fenced_count| {
            let model = MoveModel { fenced_count, broken_rule: without };
            print_report(&model, &model.check_exhaustively(arguments.get_thread_count()))
        }),
        Command::ChainModel { decisions, with } => {
            let model = ChainModel { decision_count: decisions.into(), variant: with };
            print_report(&model, &model.check_exhaustively(arguments.get_thread_count()))
        }
        Command::HierarchyModel { movers, with } => {
            let model = HierarchyModel { mover_count: movers.into(), variant: with };
            print_report(&model, &model.check_superset(1))
                && print_report(&model, &model.check_moves(arguments.get_thread_count()))
                && print_report(&model, &model.check_concurrent_moves(arguments.get_thread_count()))
        }
        Command::MembershipModel { retired } => {
            let model = MembershipModel { retired_count: retired.into(), broken_rule: None };
            print_report(&model, &model.check_exhaustively(arguments.get_thread_count()))
        }
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_seeds(arguments: &Arguments, start: u64, count: u64) -> bool {
    let (next_offset, failed_count) = (AtomicU64::new(0), AtomicU64::new(0));
    let run_worker = || {
        arguments.enable_variant();
        let mut total = Statistics::default();
        let offsets = std::iter::repeat_with(|| next_offset.fetch_add(1, Ordering::Relaxed));
        for offset in offsets.take_while(|offset| *offset < count) {
            let seed = start.wrapping_add(offset);
            match run_seed(seed, false) {
                Ok(statistics) => total.merge_counts(&statistics),
                Err(violation) => {
                    failed_count.fetch_add(1, Ordering::Relaxed);
                    println!("seed {seed}: {violation}");
                }
            }
            if (offset + 1).is_multiple_of(PROGRESS_INTERVAL_SEEDS) {
                eprintln!("{} of {count} seeds", offset + 1);
            }
        }
        total
    };
    let (started_at, mut total) = (Instant::now(), Statistics::default());
    std::thread::scope(|scope| {
        let workers: Vec<_> =
            (0..arguments.get_thread_count()).map(|_| scope.spawn(run_worker)).collect();
        for worker in workers {
            total.merge_counts(&worker.join().expect("run_seed catches panics"));
        }
    });
    let failed_count = failed_count.into_inner();
    println!("{total}{failed_count} of {count} seeds failed in {:.1?}", started_at.elapsed());
    failed_count == 0
}

fn check_model(arguments: &Arguments, size_max: u8) -> bool {
    let variant = CertificationModel::VARIANTS.into_iter().find(|variant| variant.is_enabled());
    let model = CertificationModel { size_max, variant, property: None };
    print_report(&model, &model.check_exhaustively(arguments.get_thread_count()))
}

/// Returns whether the model passed.
fn print_report(model: &impl std::fmt::Debug, report: &ModelReport) -> bool {
    println!("{model:?}\n{report:#?}");
    report.counterexample.is_none() && report.is_goal_reachable
}
