//! A process that is only a gateway. It has no shard, no data directory and no signing key.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::available_parallelism;
use std::time::Instant;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::get;
use freshledger_client::{HOSTS_FILE, HostList};
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{FormatVersion, ShardMask, SignedManifest};
use freshledger_service::{SERVICE_TICK_INTERVAL, Service, ServiceConfig};
use freshledger_transport::TextFile;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::net::TcpListener;
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

use super::context::GatewayContext;
use super::membership::POLL_INTERVAL;
use super::{GatewayHandle, register_statistics};
use crate::clients::{
    CLIENT_EVENT_INTERVAL, ClientHost, read_segment_counts, start_acceptor, wait_for_tick,
};
use crate::listener::bind_listener;
use crate::metrics::Metrics;
use crate::monitoring::{encode_metrics, register_load, serve_routes};
use crate::tls_identity::{load_tls, watch_tls_identity};
use crate::{NodeConfig, NodeError};

/// File descriptors that clients cannot take: two connections to each cell, and those of the metrics.
const RESERVED_FILE_COUNT: u64 = 512;
/// A worker takes about three quarters of the CPU time of a call, and its client's connection the rest.
const WORKERS_PER_4_THREADS: usize = 3;

/// Serves until SIGTERM or SIGINT.
pub(crate) fn run_gateway(config: NodeConfig, metrics: Metrics) -> Result<(), NodeError> {
    let tls = load_tls(&config)?;
    let thread_count = config.clients.thread_count.map_or_else(available_parallelism, Ok)?.get();
    let manifest = SignedManifest::load(&config.manifest_file)?;
    let worker_count = thread_count * WORKERS_PER_4_THREADS / 4;
    let gateway = GatewayHandle::new(&config, &manifest, &tls, worker_count, 0)?;
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u32::MAX.into());
    let required = 2 * RESERVED_FILE_COUNT;
    if limit < required {
        return Err(NodeError::FileLimit { limit, required });
    }
    let connections_max = config.clients.connections_max.map_or(usize::MAX, NonZeroUsize::get);
    let connections_max = connections_max.min((limit - RESERVED_FILE_COUNT) as usize);
    let service = Service::new(ServiceConfig {
        shard_count: gateway.upstream.manifest().shard_count,
        hosted_shards: ShardMask::EMPTY,
        window_bytes_max: config.clients.get_window_bytes_max(),
        spare_count_max: connections_max / 2,
        waiting_call_count_max: connections_max / 3,
    });
    let context = Arc::new(GatewayContext {
        node: config.id,
        gateway,
        pauses: Mutex::default(),
        metrics,
        tls,
        service: Arc::new(service.with_worker_count(worker_count)),
        format_version: watch::Sender::new(FormatVersion::NEWEST),
        is_enrolled: AtomicBool::new(false),
    });
    let (watched_config, watched) = (config.clone(), Arc::clone(&context));
    std::thread::Builder::new().name("tls-reload".into()).spawn(move || {
        watch_tls_identity(&watched_config, &watched.tls, &watched.metrics, || {})
    })?;
    let runtime = Builder::new_multi_thread()
        .worker_threads(thread_count)
        .thread_name("clients")
        .event_interval(CLIENT_EVENT_INTERVAL)
        .enable_all()
        .build()?;
    let result = runtime.block_on(serve_ports(config, context, connections_max));
    runtime.shutdown_background();
    result
}

async fn serve_ports(
    config: NodeConfig,
    context: Arc<GatewayContext>,
    connections_max: usize,
) -> Result<(), NodeError> {
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let clients = bind_listener("listen_address", config.listen_address)?;
    let monitoring = bind_listener("metrics_listen_address", config.metrics_listen_address)?;
    let router = Router::new()
        .route("/health", get(|| async { "healthy\n" }))
        .route("/ready", get(check_readiness))
        .route("/metrics", get(render_metrics))
        .with_state(Arc::clone(&context));
    context.gateway.upstream.open_connections();
    tokio::spawn(serve_routes(TcpListener::from_std(monitoring)?, router));
    start_acceptor(Arc::clone(&context), config.root_public_key, clients, connections_max)?;
    tokio::spawn(tick_service(Arc::clone(&context)));
    tracing::info!(node = %config.id, "gateway started");
    tokio::spawn(follow_cluster(config, context));
    tokio::select! {
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    tracing::info!("gateway stopped");
    Ok(())
}

async fn tick_service(context: Arc<GatewayContext>) {
    loop {
        context.service.handle_wakeup_delay(wait_for_tick().await);
        context.pauses.lock().handle_tick(Instant::now());
        context.service.handle_tick(Instant::now(), read_segment_counts().unwrap_or_default());
        context.deliver_notifications();
    }
}

/// Replaces the file at `path`. A failure only makes a later start search longer.
async fn save_file(contents: impl TextFile + Send + 'static, path: PathBuf) {
    if let Ok(Err(error)) = tokio::task::spawn_blocking(move || contents.save(&path)).await {
        tracing::warn!(%error, "cannot save the gateway's copy of the membership");
    }
}

/// Asks the cells in turn for the enrolled hosts and for their manifest. After a restart, the saved hosts
/// lead to the successors of the members that have been replaced since.
async fn follow_cluster(config: NodeConfig, context: Arc<GatewayContext>) {
    let (gateway, mut saved) = (&context.gateway, context.gateway.upstream.manifest());
    let hosts_path = config.manifest_file.with_file_name(HOSTS_FILE);
    let mut hosts = HostList::load(&hosts_path).unwrap_or_default();
    hosts.retain_cluster(config.root_public_key.to_cluster_id());
    gateway.add_hosts(&hosts);
    gateway.start_forwarding(None).await;
    for turn in 0.. {
        let cell_index = turn % gateway.upstream.manifest().cells.len();
        let roster = gateway.poll_cell(cell_index).await;
        let (manifest, newest_hosts) = (gateway.upstream.manifest(), gateway.hosts.lock().clone());
        if newest_hosts != hosts {
            save_file(newest_hosts.clone(), hosts_path.clone()).await;
            hosts = newest_hosts;
        }
        match roster {
            // An enrollment reaches the cells one after another, and a removal is final.
            Ok(roster) if roster.enrollments.contains_key(&config.id) => {
                gateway.record_gateways(&roster);
                context.is_enrolled.store(roster.find_host(config.id).is_some(), Ordering::Relaxed);
            }
            Err(Refusal::Unauthorized(_)) => context.is_enrolled.store(false, Ordering::Relaxed),
            _ => {}
        }
        if manifest != saved {
            save_file(manifest.signed().clone(), config.manifest_file.clone()).await;
            saved = manifest;
        }
        let is_enrolled = context.is_enrolled.load(Ordering::Relaxed);
        tokio::time::sleep(if is_enrolled { POLL_INTERVAL } else { SERVICE_TICK_INTERVAL }).await;
    }
}

async fn check_readiness(State(context): State<Arc<GatewayContext>>) -> (StatusCode, &'static str) {
    match context.is_enrolled.load(Ordering::Relaxed) {
        true => (StatusCode::OK, "ready\n"),
        false => {
            (StatusCode::SERVICE_UNAVAILABLE, "no cell has confirmed the gateway's enrollment\n")
        }
    }
}

async fn render_metrics(State(context): State<Arc<GatewayContext>>) -> impl IntoResponse {
    encode_metrics(|registry| {
        context.metrics.clone().register_client_metrics(registry);
        register_load(registry, context.service.get_load());
        register_statistics(registry, context.gateway.get_statistics());
    })
}
