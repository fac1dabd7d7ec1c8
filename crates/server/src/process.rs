//! Starts a node's threads and runs it until a signal or a failure.

use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::schedule::ITEM_COST;
use freshledger_protocol::{FormatVersion, NodeId, NodeRole, Voucher};
use freshledger_replica::certification::CertificationTuning;
use freshledger_replica::consensus::{Startup, StartupError, Tuning};
use freshledger_replica::{Node, ShardVersion};
use freshledger_service::{Service, ServiceConfig, WINDOW_MAX_DEFAULT};
use freshledger_transport::{FileError, NodeTls, PrivateKey, TextFile, TlsIdentity};
use rustix::process::{Resource, getrlimit};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};

use crate::clients::{BulkProvers, DiskReaders, accept_clients, tick_service};
use crate::context::NodeContext;
use crate::core_loop::{Clock, CoreLoop};
use crate::data_directory::{RecoveredWal, lock_data_directory, recover_wal, watch_disk_space};
use crate::events::{CoreHandle, Event};
use crate::fence_file::FenceFile;
use crate::host_share::HostShare;
use crate::learner_store::LearnerStore;
use crate::listener::bind_listener;
use crate::logging::install_logging;
use crate::manifest_store::ManifestStore;
use crate::metrics::Metrics;
use crate::monitoring::serve_monitoring;
use crate::node_scrub::NodeScrub;
use crate::peers::{PeerChannels, PeerDialer, accept_peers};
use crate::promotion::{find_unverified_origin, record_verification};
use crate::shard_moves::get_released_shards;
use crate::shards::{Shards, ShardsConfig};
use crate::start_file::StartFile;
use crate::wal_writer::WalWriter;
use crate::{NodeConfig, NodeError};

const CLIENT_THREAD_COUNT_DEFAULT_MAX: usize = 16;
/// Blocking threads that remain for queries while all disk readers are busy.
const QUERY_THREAD_COUNT: usize = 8;
/// Client threads yield to the core, WAL and apply threads, so a herd causes no election.
const CLIENT_THREAD_NICENESS: i32 = 5;
/// The tasks that a busy client thread runs between two polls of the sockets. Tokio's 61 proofs would
/// hide a revocation or a handshake from admission for as long as they take.
const CLIENT_EVENT_INTERVAL: u32 = 4;
/// File descriptors that clients cannot take: those of peers, transfers, metrics and disk readers.
const RESERVED_FILE_COUNT: u64 = 832;
/// A shard's open files, its cache of 18 segment files, and a checkpoint's temporary file.
const SHARD_FILE_COUNT: u64 = 22;
const CLIENT_FILE_COUNT_MIN: u64 = 64;
const TLS_IDENTITY_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Runs the node as the only work of this process, until SIGTERM or SIGINT has stopped it.
///
/// It logs JSON lines to standard error, and aborts the process if any thread panics. The caller
/// must exit afterward. `voucher` is the operator's assertion that the disk is current.
pub fn run_node(config: NodeConfig, voucher: Option<Voucher>) -> Result<(), NodeError> {
    let metrics = Metrics::new();
    let log = install_logging(metrics.dropped_log_lines.clone())?;
    let result = run_threads(config, voucher, metrics);
    log.flush_lines();
    result
}

fn run_threads(
    config: NodeConfig,
    voucher: Option<Voucher>,
    metrics: Metrics,
) -> Result<(), NodeError> {
    if let Err(error) = freshledger_transport::raise_file_limit() {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let private_key = config.signing_key_file.as_deref().map(PrivateKey::load).transpose()?;
    let public_key = private_key.as_ref().map(PrivateKey::to_public_key);
    let dialer = build_dialer(&config)?;
    let connections_max = compute_connections_max(&config, &dialer)?;
    let lock = lock_data_directory(&config)?;
    let fence_file = FenceFile::new(&config);
    let fence_record = fence_file.load_record()?;
    let start_file = public_key.map(|key| StartFile::new(&config, &key));
    let RecoveredWal { wal, replay, mark_file, mark } = recover_wal(&config, start_file.as_ref())?;
    let (core, events) = CoreHandle::new();
    let (context, checkpoints) = open_context(&config, &dialer, &core, metrics, connections_max)?;
    let clock = Clock::start();
    let is_vouched = voucher.is_some();
    let startup = Startup {
        node: config.id,
        signing_key: (),
        root_key: config.root_public_key,
        manifest: context.manifests.get_newest().signed.clone(),
        tuning: Tuning::default(),
        seed: rand::random(),
        now: clock.read_time(),
        wal: replay,
        next_wal_sequence: wal.position().sequence + 1,
        checkpoints,
        mark,
        voucher,
        fence_record,
    };
    let node = create_node(startup, private_key, &context.learners)
        .map_err(|error| FileError::new(&config.manifest_file, error))?;
    let wal =
        WalWriter { wal, mark_file, start_file, core: core.clone(), context: Arc::clone(&context) }
            .spawn()?;
    spawn_watcher("tls-reload", &config, &context, watch_tls_identity)?;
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
    let client_runtime = start_client_runtime(&config, &context, connections_max)?;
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
        forward_stop_signals(&context.core)?;
        core_loop.run(events).await
    });
    tracing::info!(error = result.as_ref().err().map(ToString::to_string), "node stopped");
    // Storage recovers from a stop at any point, so the exit waits for no background work.
    std::mem::forget((client_runtime, core_runtime, context, lock));
    result
}

fn create_node(
    startup: Startup<()>,
    private_key: Option<PrivateKey>,
    learners: &LearnerStore,
) -> Result<Node, StartupError> {
    let (tuning, list) = (CertificationTuning::default(), learners.get_signed());
    let Some(key) = private_key else {
        return Node::new_learner(
            startup,
            list.expect("a learner's store requires a list"),
            tuning,
        );
    };
    let mut node = Node::new(startup.with_key(key.to_signing_key()), tuning)?;
    if let Some(list) = list {
        node.handle_learner_list(list).expect("the store verified the list");
    }
    Ok(node)
}

fn build_dialer(config: &NodeConfig) -> Result<PeerDialer, FileError> {
    let NodeConfig { id, root_public_key, manifest_file, .. } = config;
    let manifests = Arc::new(ManifestStore::load(manifest_file.clone(), root_public_key)?);
    let is_learner = config.get_role() == NodeRole::Learner;
    let learners = Arc::new(LearnerStore::load(manifest_file, root_public_key, is_learner)?);
    let learner_cell = learners.find_learner(*id).map(|learner| learner.cell);
    let cell_index =
        manifests.get_newest().contents.find_host_cell(*id).or(learner_cell).ok_or_else(|| {
            FileError::new(manifest_file, format!("node {id} is not a member or a learner"))
        })?;
    let tls = load_tls(config)?;
    Ok(PeerDialer {
        node: *id,
        is_voter: !is_learner,
        cell_index,
        manifests,
        learners,
        tls,
        connect_times: Arc::default(),
    })
}

fn load_tls(config: &NodeConfig) -> Result<NodeTls, FileError> {
    NodeTls::new(&config.root_public_key, &load_tls_identity(config)?)
        .map_err(|error| FileError::new(&config.tls_identity_file, error))
}

fn load_tls_identity(config: &NodeConfig) -> Result<TlsIdentity, FileError> {
    let identity = TlsIdentity::load(&config.tls_identity_file)?;
    if identity.node() != config.id {
        let reason =
            format!("the certificate names node {}; expected {}", identity.node(), config.id);
        return Err(FileError::new(&config.tls_identity_file, reason));
    }
    Ok(identity)
}

fn open_context(
    config: &NodeConfig,
    dialer: &PeerDialer,
    core: &CoreHandle,
    metrics: Metrics,
    connections_max: usize,
) -> Result<(Arc<NodeContext>, Vec<Arc<ShardVersion>>), NodeError> {
    let manifest = &dialer.manifests.get_newest().contents;
    let hosted_shards = manifest.get_hosted_shards(dialer.cell_index);
    let released_shards = get_released_shards(manifest, dialer.cell_index);
    let is_unverified = find_unverified_origin(config).is_some();
    let shards_config = ShardsConfig {
        node: config.id,
        data_directory: &config.data_directory,
        root_key: config.root_public_key,
        manifest,
        shards: hosted_shards,
        learners: &dialer.learners.list_learners(),
        is_unverified,
        settings: &config.storage,
    };
    let events = core.clone();
    let (shards, mut checkpoints) =
        Shards::open(shards_config, Arc::new(dialer.clone()), move |event| {
            events.send(Event::Shard(event))
        })?;
    shards.release_shards(released_shards);
    if is_unverified {
        checkpoints = shards.verify_checkpoints()?;
        record_verification(config)?;
    }
    let service = Service::new(ServiceConfig {
        shard_count: manifest.shard_count,
        // The core redirects a request for a shard that has left.
        hosted_shards: hosted_shards | released_shards,
        window_bytes_max: config
            .clients
            .window_reads
            .map_or(WINDOW_MAX_DEFAULT, |reads| reads.get() as usize * ITEM_COST),
        spare_count_max: connections_max / 2,
        waiting_call_count_max: connections_max / 3,
    });
    let host_share = find_host_share(config.id, &dialer.manifests, &dialer.learners);
    let context = NodeContext {
        service: Arc::new(service),
        cell_index: dialer.cell_index,
        hosted_shards,
        role: config.get_role(),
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

fn find_host_share(node: NodeId, manifests: &ManifestStore, learners: &LearnerStore) -> HostShare {
    HostShare::new(node, &manifests.get_newest().contents, &learners.list_learners())
}

fn start_client_runtime(
    config: &NodeConfig,
    context: &Arc<NodeContext>,
    connections_max: usize,
) -> Result<Runtime, NodeError> {
    let client_listener = bind_listener("listen_address", config.listen_address)?;
    let metrics_listener = bind_listener("metrics_listen_address", config.metrics_listen_address)?;
    let default_thread_count = find_host_share(config.id, &context.manifests, &context.learners)
        .get_core_count()
        .min(CLIENT_THREAD_COUNT_DEFAULT_MAX);
    let thread_count = config.clients.thread_count.map_or(default_thread_count, NonZeroUsize::get);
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
    let listener = TcpListener::from_std(client_listener)?;
    tokio::spawn(accept_clients(
        Arc::clone(context),
        config.root_public_key,
        listener,
        connections_max,
    ));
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

fn forward_stop_signals(core: &CoreHandle) -> io::Result<()> {
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let (mut signals, core) = (signal(kind)?, core.clone());
        tokio::spawn(async move {
            signals.recv().await;
            core.send(Event::Stop);
        });
    }
    Ok(())
}

/// Reloads the certificate whenever the contents of its file change.
fn watch_tls_identity(config: &NodeConfig, NodeContext { tls, metrics, .. }: &NodeContext) {
    let path = &config.tls_identity_file;
    let (mut attempted_contents, mut is_loaded) = (None, false);
    loop {
        let contents = std::fs::read(path).ok();
        let is_new = contents != attempted_contents;
        // The error of an attempt may be transient, such as a lack of file descriptors.
        if is_new || !is_loaded {
            attempted_contents = contents;
            let result = load_tls_identity(config).and_then(|identity| {
                tls.replace_identity(&identity).map_err(|error| FileError::new(path, error))
            });
            is_loaded = result.is_ok();
            match result {
                Ok(()) => tracing::info!(?path, "loaded the TLS certificate"),
                Err(error) if is_new => {
                    tracing::error!(%error, "keeping the previous TLS certificate")
                }
                Err(_) => {}
            }
            metrics.tls_expiry_unix_seconds.set(tls.get_expiry_unix_seconds() as i64);
        }
        std::thread::sleep(TLS_IDENTITY_POLL_INTERVAL);
    }
}
