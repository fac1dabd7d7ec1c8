//! The sequence of a benchmark: servers, workers, faults and metrics, for each repeat.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail};

use crate::affinity::run_pinned;
use crate::clock::convert_to_instant;
use crate::deployment::{Endpoints, LocalCluster};
use crate::etcd::{self, EtcdCluster};
use crate::fault::Fault;
use crate::ledger::{self, LedgerCluster};
use crate::measurement::Measurement;
use crate::metrics::Scraper;
use crate::options::{Peer, RunOptions};
use crate::plan::{Part, Plan};
use crate::recording::Recording;
use crate::worker::Workers;

/// Time for the start time to reach every worker.
const START_DELAY: Duration = Duration::from_millis(300);
/// Time for the elections that follow a fault before the run. etcd needs up to 2 s for one.
const FAILOVER_DELAY: Duration = Duration::from_secs(3);

/// Runs `plan` as often as `options` ask, alternating with the peer if there is one.
pub(crate) fn run_repeats(plan: Plan, options: &RunOptions) -> Result<Recording> {
    let RunOptions { cluster: cluster_options, generator, repeats, .. } = options;
    let faults = cluster_options.faults.clone();
    if let Some(offset) =
        faults.iter().filter_map(|fault| fault.offset).find(|offset| *offset >= plan.duration)
    {
        bail!("--fault at {offset:?} is not within the measured time of {:?}", plan.duration);
    }
    let peer_name =
        options.peer.map(|Peer::Etcd| etcd::check_prerequisites(&faults)).transpose()?;
    let part = generator.part.unwrap_or(Part::WHOLE);
    let mut recording =
        Recording { plan, faults, part, runs: Vec::new(), peer_name, peer_runs: Vec::new() };
    let server_cpus = cluster_options.server_cpus.as_ref();
    for run_number in 1..=repeats.get() {
        eprintln!("freshledger, run {run_number} of {repeats}");
        recording.runs.push(match &generator.config {
            Some(config_path) => {
                ledger::ensure_dataset(config_path, plan.dataset, part)?;
                measure_run(&plan, options, ledger::find_endpoints(config_path)?, None)?
            }
            None => {
                let cluster = run_pinned(server_cpus, || LedgerCluster::start(cluster_options))?;
                cluster.load_dataset(plan.dataset, &cluster_options.faults)?;
                measure_run(&plan, options, cluster.get_endpoints()?, Some(&cluster))?
            }
        });
        if let Some(peer_name) = &recording.peer_name {
            eprintln!("{peer_name}, run {run_number} of {repeats}");
            let cluster = run_pinned(server_cpus, || {
                EtcdCluster::start_loaded(plan.dataset, cluster_options)
            })?;
            recording.peer_runs.push(measure_run(
                &plan,
                options,
                cluster.get_endpoints()?,
                Some(&cluster),
            )?);
        }
    }
    Ok(recording)
}

fn measure_run(
    plan: &Plan,
    options: &RunOptions,
    endpoints: Endpoints,
    cluster: Option<&dyn LocalCluster>,
) -> Result<Measurement> {
    let (generator, server_cpus) = (&options.generator, options.cluster.server_cpus.as_ref());
    let part = generator.part.unwrap_or(Part::WHOLE);
    eprintln!("  preparing the clients");
    let mut workers = run_pinned(generator.client_cpus.as_ref(), || {
        Workers::spawn(
            &endpoints.target,
            options.agent_program.as_deref(),
            plan,
            part,
            generator.processes,
            endpoints.sockets_per_client,
        )
    })?;
    if let Some(cluster) = cluster {
        run_pinned(server_cpus, || prepare_cluster(cluster, options))?;
    }
    let earliest_start_time = SystemTime::now() + START_DELAY + plan.warmup;
    let start_time = generator.start_at.unwrap_or(earliest_start_time);
    if let Err(error) = start_time.duration_since(earliest_start_time) {
        bail!(
            "--start-at is {:.1?} too early for the preparation and the warm-up",
            error.duration()
        );
    }
    eprintln!("  measuring for {:?}", plan.duration);
    let start = convert_to_instant(start_time);
    let scraper = (part.index == 0).then(|| Scraper::spawn(endpoints.metrics_addresses, start));
    std::thread::scope(|scope| {
        let spawn_injector = |&Fault { kind, offset }: &Fault| {
            let (cluster, time) = (cluster?, start + offset?);
            Some(scope.spawn(move || {
                std::thread::sleep(time.saturating_duration_since(Instant::now()));
                run_pinned(server_cpus, || cluster.inject_fault(kind))
            }))
        };
        let injectors: Vec<_> = options.cluster.faults.iter().filter_map(spawn_injector).collect();
        let mut measurement = workers.measure_from(start_time)?;
        (measurement.server, measurement.nodes) =
            scraper.map(Scraper::collect_usage).unwrap_or_default();
        for injector in injectors {
            injector.join().expect("fault injection does not panic")?;
        }
        Ok(measurement)
    })
}

/// Runs after the workers' preparation, whose proof requests would warm the caches again.
fn prepare_cluster(cluster: &dyn LocalCluster, options: &RunOptions) -> Result<()> {
    if options.cluster.cold_cache {
        cluster.ensure_cold_caches()?;
    }
    for fault in options.cluster.faults.iter().filter(|fault| fault.offset.is_none()) {
        cluster.inject_fault(fault.kind)?;
        std::thread::sleep(FAILOVER_DELAY);
    }
    Ok(())
}
