//! Starts a node's threads and runs it until a signal or a failure.

use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use freshledger_protocol::{FormatVersion, HostRole, Manifest};
use freshledger_replica::certification::CertificationTuning;
use freshledger_replica::consensus::{Startup, StartupError, Tuning};
use freshledger_replica::{Node, ShardVersion};
use freshledger_service::{Service, ServiceConfig};
use freshledger_transport::{ENROLLMENT_FILE, FileError, PrivateKey, TextFile};
use freshledger_wire::MovePlan;
use rustix::process::{Resource, getrlimit};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::spawn_blocking;
use tokio_util::sync::CancellationToken;

use crate::clients::{BulkProvers, CLIENT_EVENT_INTERVAL, DiskReaders, start_acceptor};
use crate::context::NodeContext;
use crate::copied_files::sync_configuration;
use crate::core_loop::{Clock, CoreLoop};
use crate::data_directory::{
    RecoveredWal, lock_data_directory, recover_wal, require_no_old_fence_record, watch_disk_space,
};
use crate::events::{CoreHandle, Event};
use crate::gateway::{GatewayHandle, run_gateway};
use crate::generation::start_generation;
use crate::host::{Host, StartRole, change_role, list_identity_ids, load_enrollment};
use crate::host_share::{HostShare, count_host_cells};
use crate::learner_store::LearnerStore;
use crate::listener::bind_listener;
use crate::logging::install_logging;
use crate::manifest_store::ManifestStore;
use crate::marker_file::{FENCED_EXTENSION, MarkerFile, STARTED_EXTENSION};
use crate::metrics::Metrics;
use crate::monitoring::serve_monitoring;
use crate::node_scrub::NodeScrub;
use crate::peers::{PeerChannels, PeerDialer, accept_peers, watch_for_links};
use crate::predecessors::{HostHistory, retire_predecessors};
use crate::promotion::{find_unverified_origin, record_verification};
use crate::service_ticker::tick_service;
use crate::shard_moves::{get_deletable_shards, get_released_shards};
use crate::shards::{Shards, ShardsConfig};
use crate::tls_identity::{load_tls, watch_tls_identity};
use crate::wal_writer::WalWriter;
use crate::{NodeConfig, NodeError};

const CLIENT_THREAD_COUNT_DEFAULT_MAX: usize = 16;
/// A voter's gateway takes about a third of the CPU time of its clients' threads.
const THREADS_PER_GATEWAY_WORKER: usize = 3;
/// Blocking threads that remain for queries while all disk readers are busy.
const QUERY_THREAD_COUNT: usize = 8;
/// Client threads yield to the core, WAL and apply threads, so a herd causes no election.
const CLIENT_THREAD_NICENESS: i32 = 5;
/// File descriptors that clients cannot take: those of peers, transfers, metrics and disk readers.
const RESERVED_FILE_COUNT: u64 = 832;
/// A shard's open files, its cache of 18 segment files, and a checkpoint's temporary file.
const SHARD_FILE_COUNT: u64 = 22;
const CLIENT_FILE_COUNT_MIN: u64 = 64;

/// Why a node has ended without an error.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NodeExit {
    /// It received SIGTERM or SIGINT.
    Stopped,
    /// Its host has changed its cell or its identity. The process must execute itself again.
    Restart,
}

/// Runs the node as the only work of this process.
///
/// It logs JSON lines to standard error, and aborts the process if any thread panics. The caller
/// must exit afterward. `is_vouched` is the operator's assertion that the disk is current.
pub fn run_node(config: NodeConfig, is_vouched: bool) -> Result<NodeExit, NodeError> {
    let metrics = Metrics::new();
    let log = install_logging(metrics.dropped_log_lines.clone())?;
    if let Err(error) = freshledger_transport::raise_file_limit() {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let result = match sync_configuration(&config).and_then(|()| load_enrollment(&config)) {
        Ok(Some(enrollment)) if enrollment.role == HostRole::Gateway => {
            run_gateway(config, metrics).map(|()| NodeExit::Stopped)
        }
        Ok(_) => run_threads(config, is_vouched, metrics),
        Err(error) => Err(error.into()),
    };
    log.flush_lines();
    result
}

fn run_threads(
    config: NodeConfig,
    is_vouched: bool,
    metrics: Metrics,
) -> Result<NodeExit, NodeError> {
    let (host, dialer) = open_host(&config)?;
    let (host_share, host_node_count) = find_host_share(&host, &dialer);
    let peer_address = find_peer_address(&host, &dialer);
    let Host { config, role, cell_index, .. } = host;
    let private_key = config.signing_key_file.as_deref().map(PrivateKey::load).transpose()?;
    let public_key = private_key.as_ref().map(PrivateKey::to_public_key);
    let connections_max = compute_connections_max(&config, &dialer)?;
    let lock = lock_data_directory(&config)?;
    start_generation(&config, &dialer.manifests.get_newest().contents)?;
    let open_marker = |extension| public_key.map(|key| MarkerFile::new(&config, extension, &key));
    let start_file = open_marker(STARTED_EXTENSION).transpose()?.filter(|_| dialer.is_voter);
    let fence_file = open_marker(FENCED_EXTENSION).transpose()?;
    let history = public_key.map(|key| HostHistory::load(&config, key)).transpose()?;
    let RecoveredWal { wal, replay, mark_file, mark } =
        recover_wal(&config, start_file.as_ref(), &history.unwrap_or_default())?;
    let manifest = dialer.manifests.get_newest();
    retire_predecessors(&config, &manifest.contents, peer_address.as_deref(), &mark_file)?;
    let (core, events) = CoreHandle::new();
    let (context, checkpoints) =
        open_context(&config, &dialer, &core, metrics, (connections_max, host_share))?;
    require_no_old_fence_record(&config, &replay, &checkpoints)?;
    let clock = Clock::start();
    let startup = Startup {
        node: config.id,
        signing_key: (),
        root_key: config.root_public_key,
        manifest: context.manifests.get_newest().signed.clone(),
        cell_index,
        tuning: Tuning { host_node_count, ..Tuning::default() },
        seed: rand::random(),
        now: clock.read_time(),
        wal: replay,
        next_wal_sequence: wal.position().sequence + 1,
        checkpoints,
        mark,
        is_vouched,
    };
    let node = create_node(startup, role, private_key, &context.learners)
        .map_err(|error| FileError::new(&config.manifest_file, error))?;
    let wal =
        WalWriter { wal, mark_file, start_file, core: core.clone(), context: Arc::clone(&context) }
            .spawn()?;
    spawn_watcher("tls-reload", &config, &context, watch_identities)?;
    spawn_watcher("disk-space", &config, &context, watch_disk_space)?;
    NodeScrub {
        config: config.clone(),
        context: Arc::clone(&context),
        wal: wal.clone(),
        public_key,
        check_tls_identity: |config| load_tls(config).map(drop),
    }
    .spawn()?;

    // The ports open last: until now a client is better served by a refused connection.
    let peer_listener = bind_listener("peer_listen_address", config.peer_listen_address)?;
    let client_runtime = start_client_runtime(&config, &context, connections_max, host_share)?;
    tracing::info!(node = %config.id, has_mark = mark.is_some(), is_vouched, "node started");
    let channels = PeerChannels::new(dialer.clone(), core);
    let core_loop = CoreLoop::new(node, clock, Arc::clone(&context), channels, wal, fence_file);
    let core_runtime = Builder::new_current_thread().enable_all().build()?;
    let result = core_runtime.block_on(async {
        tokio::spawn(accept_peers(
            TcpListener::from_std(peer_listener)?,
            dialer,
            Arc::clone(&context),
        ));
        tokio::spawn(watch_for_links(Arc::clone(&context)));
        run_core(core_loop, events, config, &context).await
    });
    tracing::info!(error = result.as_ref().err().map(NodeError::to_string), "node stopped");
    // Storage recovers from a stop at any point, so the exit waits for no background work.
    std::mem::forget((client_runtime, core_runtime, context, lock));
    result
}

/// Runs the core until a signal, a failure, or a change of role that needs a restart.
async fn run_core(
    core_loop: CoreLoop,
    events: UnboundedReceiver<Event>,
    config: NodeConfig,
    context: &NodeContext,
) -> Result<NodeExit, NodeError> {
    let stop_signal = forward_stop_signals(&context.core)?;
    let Some(action) = core_loop.run(events).await? else { return Ok(NodeExit::Stopped) };
    let manifests = Arc::clone(&context.manifests);
    let change = spawn_blocking(move || change_role(&config, &manifests, action));
    // The disk may hang. The next start repeats what a signal interrupts.
    match stop_signal.run_until_cancelled(change).await {
        Some(result) => result.map_err(io::Error::from)??,
        None => return Ok(NodeExit::Stopped),
    }
    Ok(if stop_signal.is_cancelled() { NodeExit::Stopped } else { NodeExit::Restart })
}

fn create_node(
    startup: Startup<()>,
    role: StartRole,
    private_key: Option<PrivateKey>,
    learners: &LearnerStore,
) -> Result<Node, StartupError> {
    let tuning = CertificationTuning::default();
    let get_key = || private_key.expect("every identity has a key").to_signing_key();
    let mut node = match role {
        StartRole::Founder => Node::new(startup.with_key(get_key()), tuning),
        StartRole::Learner(zone) => Node::new_learner(startup, zone, tuning),
        StartRole::Spare(identity) => {
            Node::new_spare(startup.with_key(get_key()), identity, tuning)
        }
    }?;
    if let Some(list) = learners.get_signed() {
        node.handle_learner_list(list).expect("the store verified the list");
    }
    Ok(node)
}

fn open_host(config: &NodeConfig) -> Result<(Host, PeerDialer), FileError> {
    let NodeConfig { id, root_public_key, manifest_file, .. } = config;
    let manifests = Arc::new(ManifestStore::load(manifest_file.clone(), root_public_key)?);
    let needs_list = config.signing_key_file.is_none()
        && !manifest_file.with_file_name(ENROLLMENT_FILE).exists();
    let learners = Arc::new(LearnerStore::load(manifest_file, root_public_key, needs_list)?);
    let host = Host::open(config, &manifests.get_newest().contents, learners.find_learner(*id))?;
    let dialer = PeerDialer {
        node: host.config.id,
        is_voter: matches!(host.role, StartRole::Founder),
        cell_index: host.cell_index.unwrap_or(usize::MAX),
        manifests,
        learners,
        tls: load_tls(&host.config)?,
        connect_times: Arc::default(),
    };
    Ok((host, dialer))
}

fn open_context(
    config: &NodeConfig,
    dialer: &PeerDialer,
    core: &CoreHandle,
    metrics: Metrics,
    (connections_max, host_share): (usize, HostShare),
) -> Result<(Arc<NodeContext>, Vec<Arc<ShardVersion>>), NodeError> {
    let manifest = &dialer.manifests.get_newest().contents;
    let hosted_shards = manifest.get_hosted_shards(dialer.cell_index);
    let released_shards = get_released_shards(manifest, dialer.cell_index);
    let is_unverified = find_unverified_origin(config).is_some();
    let shards_config = ShardsConfig {
        data_directory: &config.data_directory,
        root_key: config.root_public_key,
        manifest,
        shards: hosted_shards,
        host_share,
        is_unverified,
        settings: &config.storage,
    };
    let events = core.clone();
    let (shards, mut checkpoints) =
        Shards::open(shards_config, Arc::new(dialer.clone()), move |event| {
            events.send(Event::Shard(event))
        })?;
    shards.release_shards(get_deletable_shards(manifest, dialer.cell_index, hosted_shards));
    if is_unverified {
        checkpoints = shards.verify_checkpoints()?;
        record_verification(config)?;
    }
    let service = Service::new(ServiceConfig {
        shard_count: manifest.shard_count,
        // The core redirects a request for a shard that has left.
        hosted_shards: hosted_shards | released_shards,
        window_bytes_max: config.clients.get_window_bytes_max(),
        spare_count_max: connections_max / 2,
        waiting_call_count_max: connections_max / 3,
    });
    let context = NodeContext {
        service: Arc::new(service),
        cell_index: dialer.cell_index,
        hosted_shards,
        later_identity_count: Default::default(),
        archive_digest: config.archive_digest.clone(),
        manifests: Arc::clone(&dialer.manifests),
        learners: Arc::clone(&dialer.learners),
        tls: dialer.tls.clone(),
        format_version: tokio::sync::watch::Sender::new(FormatVersion::OLDEST_ACTIVE),
        greeting: Default::default(),
        pauses: Default::default(),
        bulk_provers: BulkProvers::start(host_share.get_core_count())?,
        disk_readers: DiskReaders::new(host_share),
        lease_expiries: [None; _].into(),
        core: core.clone(),
        shards,
        gateway: GatewayHandle::new(
            config,
            &dialer.manifests.get_newest().signed,
            &dialer.tls,
            count_client_threads(config, manifest, host_share) / THREADS_PER_GATEWAY_WORKER,
            CLIENT_THREAD_NICENESS,
        )?,
        metrics,
    };
    Ok((Arc::new(context), checkpoints))
}

/// Fails if the file limit is below what the node needs, because storage stops at a failed `open`.
fn compute_connections_max(config: &NodeConfig, dialer: &PeerDialer) -> Result<usize, NodeError> {
    let shards = dialer.manifests.get_newest().contents.get_hosted_shards(dialer.cell_index);
    let reserved_count = RESERVED_FILE_COUNT + SHARD_FILE_COUNT * shards.iter().count() as u64;
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u32::MAX.into());
    let required = reserved_count + CLIENT_FILE_COUNT_MIN;
    if limit < required {
        return Err(NodeError::FileLimit { limit, required });
    }
    let free_file_count = (limit - reserved_count) as usize;
    Ok(config.clients.connections_max.map_or(usize::MAX, NonZeroUsize::get).min(free_file_count))
}

/// Also returns the [`Tuning::host_node_count`].
fn find_host_share(host: &Host, dialer: &PeerDialer) -> (HostShare, u32) {
    let learners = dialer.learners.list_learners().into_iter().map(|it| (it.id, it.peer_address));
    let own = host.peer_address.clone().map(|address| (dialer.node, address));
    let followers = Vec::from_iter(learners.chain(own));
    let manifest = &dialer.manifests.get_newest().contents;
    let address = find_peer_address(host, dialer);
    let cell_count = address.map_or(1, |address| count_host_cells(&address, manifest));
    (HostShare::new(dialer.node, manifest, &followers), cell_count)
}

fn find_peer_address(host: &Host, dialer: &PeerDialer) -> Option<String> {
    let manifest = &dialer.manifests.get_newest().contents;
    let member = manifest.members().find(|member| member.id == dialer.node);
    member.map(|member| &member.peer_address).or(host.peer_address.as_ref()).cloned()
}

fn count_client_threads(config: &NodeConfig, manifest: &Manifest, host_share: HostShare) -> usize {
    let host_share = HostShare::find_for_gateway(config.id, manifest).unwrap_or(host_share);
    let default_count = host_share.get_core_count().min(CLIENT_THREAD_COUNT_DEFAULT_MAX);
    config.clients.thread_count.map_or(default_count, NonZeroUsize::get)
}

fn start_client_runtime(
    config: &NodeConfig,
    context: &Arc<NodeContext>,
    connections_max: usize,
    host_share: HostShare,
) -> Result<Runtime, NodeError> {
    let client_listener = bind_listener("listen_address", config.listen_address)?;
    let metrics_listener = bind_listener("metrics_listen_address", config.metrics_listen_address)?;
    let thread_count =
        count_client_threads(config, &context.manifests.get_newest().contents, host_share);
    let niceness = rustix::process::getpriority_process(None).map_err(io::Error::from)?
        + CLIENT_THREAD_NICENESS;
    let runtime = Builder::new_multi_thread()
        .worker_threads(thread_count)
        .max_blocking_threads(context.disk_readers.get_thread_count_max() + QUERY_THREAD_COUNT)
        .thread_name("clients")
        .event_interval(CLIENT_EVENT_INTERVAL)
        // On Linux this sets the calling thread's priority, and lowering it needs no privilege.
        .on_thread_start(move || _ = rustix::process::setpriority_process(None, niceness))
        .enable_all()
        .build()?;
    let _guard = runtime.enter();
    let root_key = config.root_public_key;
    start_acceptor(Arc::clone(context), root_key, client_listener, connections_max)?;
    tokio::spawn(Arc::clone(context).run_gateway());
    tokio::spawn(tick_service(Arc::clone(context)));
    tokio::spawn(serve_monitoring(TcpListener::from_std(metrics_listener)?, Arc::clone(context)));
    Ok(runtime)
}

fn spawn_watcher(
    name: &str,
    config: &NodeConfig,
    context: &Arc<NodeContext>,
    watch: fn(&NodeConfig, &NodeContext),
) -> io::Result<()> {
    let (config, context) = (config.clone(), Arc::clone(context));
    std::thread::Builder::new().name(name.into()).spawn(move || watch(&config, &context)).map(drop)
}

/// Returns a token that either signal cancels.
fn forward_stop_signals(core: &CoreHandle) -> io::Result<CancellationToken> {
    let stop_signal = CancellationToken::new();
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let (mut signals, core, stop_signal) = (signal(kind)?, core.clone(), stop_signal.clone());
        tokio::spawn(async move {
            signals.recv().await;
            stop_signal.cancel();
            core.send(Event::Stop);
        });
    }
    Ok(stop_signal)
}

/// Reloads the node's certificate, and counts its later identities.
fn watch_identities(config: &NodeConfig, context: &NodeContext) {
    watch_tls_identity(config, &context.tls, &context.metrics, || {
        if let Ok(ids) = list_identity_ids(config) {
            context
                .later_identity_count
                .store(ids.iter().filter(|id| **id > config.id).count(), Relaxed);
        }
    });
}
