//! The sequence of a benchmark: servers, workers, faults and metrics, for each repeat.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};

use crate::affinity::run_pinned;
use crate::clock::convert_to_instant;
use crate::deployment::{Endpoints, Layout, LocalCluster};
use crate::etcd::{self, EtcdCluster};
use crate::fault::Fault;
use crate::floor::FloorTarget;
use crate::host_recorder::HostRecorder;
use crate::ledger::{self, LedgerCluster};
use crate::measurement::Measurement;
use crate::metrics::Scraper;
use crate::options::{GeneratorOptions, Peer, RunOptions};
use crate::parsers::parse_unix_time;
use crate::plan::{Benchmark, Part, Plan};
use crate::probe::ProbeAddress;
use crate::recording::Recording;
use crate::worker::{Target, Workers};

/// Starts the entry of `missing_parts` for a floor without a result.
pub(crate) const FLOOR_PREFIX: &str = "the floor of";

/// Time for the start time to reach every worker.
const START_DELAY: Duration = Duration::from_millis(300);
/// Time for the elections that follow a fault before the run. etcd needs up to 2 s for one.
const FAILOVER_DELAY: Duration = Duration::from_secs(3);
/// The floor has no cache or spare connection to warm up.
const FLOOR_WARMUP: Duration = Duration::from_secs(1);
/// Time for the floor's last calls, and for closing its connections, before the real load begins.
const FLOOR_DRAIN_DURATION: Duration = Duration::from_secs(5);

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
    let workers = spawn_workers(&endpoints.target, plan, options, endpoints.sockets_per_client)?;
    let local_probes = cluster.map(|cluster| {
        run_pinned(server_cpus, || {
            prepare_cluster(cluster, options)?;
            let is_herd = matches!(plan.benchmark, Benchmark::Herd(_));
            is_herd.then(|| cluster.start_probes(&options.cluster.faults)).transpose()
        })
    });
    let local_probes = local_probes.transpose()?.flatten();
    let probes = local_probes.as_ref().map_or(&generator.probes, |probes| &probes.addresses);
    let floor = Floor::prepare(plan, options, &endpoints, probes)?;
    let floor_duration = floor.as_ref().map_or(Duration::ZERO, Floor::get_duration);
    let start_time = choose_start_time(generator, floor_duration + plan.warmup)?;
    workers.send_start(start_time);
    let floor = floor.map(|floor| floor.measure_before(start_time - plan.warmup));
    eprintln!("  measuring for {:?}", plan.duration);
    let start = convert_to_instant(start_time);
    let scraper = (part.index == 0).then(|| Scraper::spawn(endpoints.metrics_addresses, start));
    let hosts = HostRecorder::start(part, probes);
    std::thread::scope(|scope| {
        let spawn_injector = |&Fault { kind, offset }: &Fault| {
            let (cluster, time) = (cluster?, start + offset?);
            Some(scope.spawn(move || {
                std::thread::sleep(time.saturating_duration_since(Instant::now()));
                run_pinned(server_cpus, || cluster.inject_fault(kind))
            }))
        };
        let injectors: Vec<_> = options.cluster.faults.iter().filter_map(spawn_injector).collect();
        let mut measurement = workers.collect_results(plan, start)?;
        hosts.finish_into(&mut measurement, start_time);
        (measurement.server, measurement.nodes) =
            scraper.map(Scraper::collect_usage).unwrap_or_default();
        measurement.restores.iter_mut().for_each(|restore| restore.part_index = part.index);
        match floor.transpose() {
            Ok(floor) => measurement.floor = floor.map(Box::new),
            Err(error) => measurement.missing_parts.push(format!("{FLOOR_PREFIX} {part}: {error}")),
        }
        for injector in injectors {
            injector.join().expect("fault injection does not panic")?;
        }
        Ok(measurement)
    })
}

fn spawn_workers(
    target: &Target,
    plan: &Plan,
    RunOptions { generator, agent_program, .. }: &RunOptions,
    sockets_per_client: u64,
) -> Result<Workers> {
    let (part, program) = (generator.part.unwrap_or(Part::WHOLE), agent_program.as_deref());
    run_pinned(generator.client_cpus.as_ref(), || {
        Workers::spawn(target, program, plan, part, generator.processes, sockets_per_client)
    })
}

/// Returns when the measured time begins. The load begins `lead_time` earlier.
fn choose_start_time(options: &GeneratorOptions, lead_time: Duration) -> Result<SystemTime> {
    if options.wait_for_start {
        println!("prepared");
        let line = std::io::stdin().lines().next().context("--wait-for-start got no time")??;
        let load_time = parse_unix_time(line.trim()).map_err(anyhow::Error::msg);
        return Ok(load_time.context("invalid time for --wait-for-start")? + lead_time);
    }
    let earliest_start_time = SystemTime::now() + START_DELAY + lead_time;
    let start_time = options.start_at.unwrap_or(earliest_start_time);
    if let Err(error) = start_time.duration_since(earliest_start_time) {
        bail!(
            "--start-at is {:.1?} too early for the preparation, the floor and the warm-up",
            error.duration()
        );
    }
    Ok(start_time)
}

/// The prepared run of the [floor](crate::floor), which precedes the real one.
struct Floor {
    plan: Plan,
    workers: Workers,
}

impl Floor {
    /// Returns `None` if the run has no floor.
    fn prepare(
        plan: &Plan,
        options: &RunOptions,
        endpoints: &Endpoints,
        probes: &[ProbeAddress],
    ) -> Result<Option<Self>> {
        let layout = endpoints.layout.as_ref().filter(|_| options.has_floor && !probes.is_empty());
        let Some(Layout { cells, shard_count }) = layout else { return Ok(None) };
        let list_probes = |members: &Vec<u32>| {
            let probes = probes.iter().filter(|probe| members.contains(&probe.node_id));
            let addresses = Vec::from_iter(probes.map(|probe| probe.address.clone()));
            ensure!(addresses.len() >= 3, "the floor needs a --probe for three of {members:?}");
            Ok(addresses)
        };
        let cells = cells.iter().map(list_probes).collect::<Result<_>>()?;
        let target = Target::Floor(FloorTarget { cells, shard_count: *shard_count });
        let plan = Plan { warmup: plan.warmup.min(FLOOR_WARMUP), ..*plan };
        let workers = spawn_workers(&target, &plan, options, endpoints.sockets_per_client)?;
        Ok(Some(Self { plan, workers }))
    }

    fn get_duration(&self) -> Duration {
        self.plan.warmup + self.plan.duration + FLOOR_DRAIN_DURATION
    }

    fn measure_before(self, end_time: SystemTime) -> Result<Measurement> {
        eprintln!("  measuring the floor");
        let start_time = end_time - FLOOR_DRAIN_DURATION - self.plan.duration;
        self.workers.send_start(start_time);
        let floor = self.workers.collect_results(&self.plan, convert_to_instant(start_time))?;
        ensure!(floor.missing_parts.is_empty(), "{}", floor.missing_parts.join("; "));
        if let Ok(overlap) = end_time.elapsed() {
            eprintln!("  the floor ended {overlap:.1?} after the real load had begun");
        }
        Ok(Measurement { restores: Vec::new(), breakdown: Default::default(), ..floor })
    }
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
