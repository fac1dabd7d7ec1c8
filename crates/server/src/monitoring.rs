//! The HTTP endpoints `/metrics`, `/health`, `/ready` and `/disks`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use freshledger_protocol::{Chain, Manifest, MovePhase, ShardMove};
use freshledger_replica::NodeMetrics;
use freshledger_replica::consensus::{ConsensusCounters, TrafficCount, TrafficKind};
use freshledger_service::Load;
use freshledger_wire::{
    ClockStatus, HealingBlocker, HealingStatus, HostStatus, NodeStatus, ReplicaState,
    ReplicaStatus, SlowCause,
};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::task::AbortHandle;

use crate::context::NodeContext;
use crate::events::CoreStatus;
use crate::gateway::register_statistics;
use crate::listener::accept_connection;
use crate::metrics::{register_counters, register_gauges};
use crate::peers::search_links;

/// The port has no authentication, and must not take the file descriptors that storage needs.
const CONNECTIONS_MAX: usize = 64;
/// A connection carries one request, and is closed after this time at the latest.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type NodeState = State<Arc<NodeContext>>;
type ErrorResponse = (StatusCode, String);

pub(crate) async fn serve_monitoring(listener: TcpListener, context: Arc<NodeContext>) {
    let router = Router::new()
        .route("/health", get(check_health))
        .route("/ready", get(check_readiness))
        .route("/links", get(list_silent_hosts))
        .route("/metrics", get(render_metrics))
        .with_state(context);
    serve_routes(listener, router).await
}

pub(crate) async fn serve_routes(listener: TcpListener, router: Router) {
    let free_connections = Arc::new(Semaphore::new(CONNECTIONS_MAX));
    // The connections that have sent no complete request, oldest first.
    let mut idle_connections = VecDeque::<(Arc<AtomicBool>, AbortHandle)>::new();
    loop {
        let stream = TokioIo::new(accept_connection(&listener).await);
        idle_connections
            .retain(|(has_request, task)| !has_request.load(Relaxed) && !task.is_finished());
        // Otherwise idle connections would keep a health check in the backlog until their timeout.
        if free_connections.available_permits() == 0 {
            idle_connections.pop_front().into_iter().for_each(|(_, task)| task.abort());
        }
        let Ok(permit) = Arc::clone(&free_connections).acquire_owned().await else { return };
        let has_request = Arc::new(AtomicBool::new(false));
        let (flag, router) = (Arc::clone(&has_request), TowerToHyperService::new(router.clone()));
        let service = service_fn(move |request| {
            flag.store(true, Relaxed);
            router.call(request)
        });
        let connection = http1::Builder::new().keep_alive(false).serve_connection(stream, service);
        let task = tokio::spawn(async move {
            _ = tokio::time::timeout(CONNECTION_TIMEOUT, connection).await;
            drop(permit);
        });
        idle_connections.push_back((has_request, task.abort_handle()));
        // The new connection reads its request before further ones can evict it.
        tokio::task::yield_now().await;
    }
}

async fn get_core_status(context: &NodeContext) -> Result<CoreStatus, ErrorResponse> {
    let status = tokio::time::timeout(STATUS_TIMEOUT, context.core.get_status()).await;
    status.ok().flatten().ok_or_else(|| build_unavailable("the core thread does not respond"))
}

fn build_unavailable(reason: &str) -> ErrorResponse {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n"))
}

async fn check_health(State(context): NodeState) -> Result<&'static str, ErrorResponse> {
    get_core_status(&context).await.map(|_| "healthy\n")
}

async fn check_readiness(State(context): NodeState) -> Result<&'static str, ErrorResponse> {
    let CoreStatus { status, is_stopping, .. } = get_core_status(&context).await?;
    match status.replicas.iter().filter(|replica| replica.state != ReplicaState::Active).count() {
        _ if is_stopping => Err(build_unavailable("the node is stopping")),
        0 if status.details.is_isolated => {
            Err(build_unavailable("the node reaches no majority of its cell"))
        }
        0 if !status.details.fenced_shards.is_empty() => {
            Err(build_unavailable("a shard is fenced"))
        }
        0 => Ok("ready\n"),
        inactive_count => {
            Err(build_unavailable(&format!("{inactive_count} replicas are not active")))
        }
    }
}

/// Serves `freshledger vouch`: asks the cell's other hosts for links, and lists those that do not answer.
async fn list_silent_hosts(State(context): NodeState) -> Result<String, ErrorResponse> {
    let silent_hosts = search_links(&context).await;
    // The core answers only after it has handled the links.
    get_core_status(&context).await?;
    Ok(serde_json::to_string(&silent_hosts).expect("ids are representable in JSON"))
}

async fn render_metrics(State(context): NodeState) -> Result<impl IntoResponse, ErrorResponse> {
    let CoreStatus { status, metrics, .. } = get_core_status(&context).await?;
    Ok(encode_metrics(|registry| {
        context.metrics.clone().register_in(registry);
        match context.find_claiming_cell(status.node) {
            // Its scrape target has no cell, and alerts add up the replicas of each.
            Some(cell) => register_status(
                registry.sub_registry_with_label(("cell".into(), cell.to_string().into())),
                &status,
            ),
            None => register_status(registry, &status),
        }
        status.details.host.into_iter().for_each(|host| register_host(registry, host));
        status.details.clock.into_iter().for_each(|clock| register_clock(registry, clock));
        register_slowness(registry, &status);
        register_move(registry, &context.manifests.get_newest().contents, context.cell_index);
        if let Some(healing) = &status.details.healing {
            register_healing(
                registry,
                healing,
                &context.manifests.get_newest().signed,
                context.cell_index,
            );
        }
        register_core_metrics(registry, &metrics);
        register_traffic(registry, &metrics.consensus);
        register_storage_metrics(registry, &context);
        register_load(registry, context.service.get_load());
        register_statistics(registry, context.gateway.get_statistics());
    }))
}

/// Returns the response with the process's metrics, and those that `register` adds.
pub(crate) fn encode_metrics(register: impl FnOnce(&mut Registry)) -> axum::response::Response {
    let (mut root, mut text) = (Registry::default(), String::new());
    register_process_metrics(&mut root);
    register(root.sub_registry_with_prefix("freshledger"));
    encode(&mut text, &root).expect("writing to a String cannot fail");
    ([(header::CONTENT_TYPE, CONTENT_TYPE)], text).into_response()
}

fn register_process_metrics(registry: &mut Registry) {
    let Ok(stat) = procfs::process::Process::myself().and_then(|process| process.stat()) else {
        return;
    };
    let cpu_seconds = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
    registry.register("process_cpu_seconds", "CPU time", ConstCounter::new(cpu_seconds));
    register_gauges(
        registry,
        [("process_resident_memory_bytes", "RSS", stat.rss * procfs::page_size())],
    );
}

pub(crate) fn register_load(registry: &mut Registry, load: Load) {
    let gauges = [
        ("window_bytes", "Cost that may be in progress", load.window_bytes),
        ("waiting_requests", "Requests that wait for the window", load.waiting_count),
        ("waiting_restores", "Restores that have not begun", load.waiting_call_count),
        ("unanswered_request_bytes", "Memory of unanswered requests", load.request_bytes),
        ("unsent_response_bytes", "Memory of unsent responses", load.response_bytes),
    ];
    register_gauges(registry, gauges.map(|(name, help, value)| (name, help, value as u64)));
}

fn register_host(registry: &mut Registry, host: HostStatus) {
    let state = Family::<[(&str, String); 1], Gauge>::default();
    state.get_or_create(&[("state", host.state.to_string())]).set(1);
    registry.register("host_state", "1 for the state of a voter's or a spare's host", state);
    let identity_count = host.identity_count as u64;
    register_gauges(
        registry,
        [("unused_identities", "Identities left on the host", identity_count)],
    );
}

fn register_status(registry: &mut Registry, status: &NodeStatus) {
    let is_member = status.details.host.is_some_and(|host| !host.state.is_spare());
    let mut register_by_shard = |name, help, get_value: &dyn Fn(&ReplicaStatus) -> u64| {
        let values =
            status.replicas.iter().map(|replica| (replica.shard.0.into(), get_value(replica)));
        registry.register(name, help, build_gauge_family("shard", values));
    };
    register_by_shard(
        // Alerts add these up to a quorum, to which a learner does not count.
        if is_member { "replica_active" } else { "learner_replica_active" },
        "1 if recovered, caught up and not backfilling",
        &|replica| (replica.state == ReplicaState::Active).into(),
    );
    register_by_shard("replica_leader", "1 on the leader", &|replica| {
        (replica.leader == Some(status.node)).into()
    });
    register_by_shard("replica_fenced", "1 after a proven rollback or fork", &|replica| {
        status.details.fenced_shards.contains(&replica.shard).into()
    });
    register_by_shard("replica_size", "Commit position", &|replica| replica.size);
    register_by_shard("replica_unapplied_entries", "Committed, not applied", &|replica| {
        replica.unapplied_entry_count
    });
    let peers = build_gauge_family("peer", status.waiting_for.iter().map(|peer| (peer.0, 1)));
    registry.register("waiting_for_peer", "Peers whose answers log recovery needs", peers);
    register_gauges(
        registry,
        [
            ("incarnation", "The node's incarnation", status.incarnation),
            ("manifest_version", "Version of the newest manifest", status.manifest_version),
        ],
    );
}

fn register_move(registry: &mut Registry, manifest: &Manifest, cell_index: usize) {
    let phase = match manifest.move_phase {
        MovePhase::Complete => 0,
        MovePhase::Copying(_) => 1,
        MovePhase::HandingOver => 2,
    };
    let moves = manifest.list_pending_moves();
    let count_shards = |get_cell_index: fn(&ShardMove) -> usize| {
        let own_moves = moves.iter().filter(|it| get_cell_index(it) == cell_index);
        own_moves.map(|it| it.shards.len() as u64).sum()
    };
    register_gauges(
        registry,
        [
            ("move_phase", "1 while a new cell copies, 2 during the handover", phase),
            ("move_incoming_shards", "Moving to this cell", count_shards(|it| it.destination)),
            ("move_outgoing_shards", "Moving from this cell", count_shards(|it| it.source)),
        ],
    );
}

fn register_healing(
    registry: &mut Registry,
    status: &HealingStatus,
    chain: &Chain,
    cell_index: usize,
) {
    let counts = Family::<[(&str, String); 1], Gauge>::default();
    for transition in chain.get_links().iter().map(|link| link.get_transition()) {
        if transition.cell as usize == cell_index {
            counts.get_or_create(&[("reason", transition.reason.to_string())]).inc();
        }
    }
    registry.register("replaced_members", "Since the root-signed manifest, by reason", counts);
    let is_held = status.blocker == Some(HealingBlocker::Hold);
    register_gauges(
        registry,
        [
            (
                "epoch",
                "The cell's epoch",
                chain.get_unverified().find_cell(cell_index).map_or(0, |it| it.epoch.0),
            ),
            ("suspected_members", "Due for replacement", status.suspects.len() as u64),
            ("replacement_tokens", "Automatic replacements allowed now", status.token_count),
            ("replacements_held", "1 during a root-signed change", is_held.into()),
            ("tolerated_failures", "Active members beyond three", status.tolerated_failure_count),
            ("tolerates_zone_loss", "1 if any zone may fail", status.tolerates_zone_loss.into()),
        ],
    );
}

fn register_clock(registry: &mut Registry, clock: ClockStatus) {
    let offset = ConstGauge::new(clock.offset_ms as f64 / 1e3);
    registry.register("clock_offset_seconds", "Proven lead over most members' clocks", offset);
    register_gauges(
        registry,
        [
            ("clock_skewed", "1 if that offset is outside the bound", clock.is_skewed.into()),
            (
                "accepts_expiries",
                "1 if it can check a write's expiry",
                clock.accepts_expiries.into(),
            ),
        ],
    );
}

fn register_slowness(registry: &mut Registry, status: &NodeStatus) {
    let slow = status.details.slow_members.iter().find(|slow| slow.node == status.node);
    let causes = Family::<[(&str, &str); 1], Gauge>::default();
    for cause in SlowCause::ALL {
        let is_cause = slow.is_some_and(|slow| slow.cause == cause);
        causes.get_or_create(&[("cause", cause.get_name())]).set(is_cause.into());
    }
    registry.register("slow", "1 if it is far slower than its peers, by cause", causes);
    let share = ConstGauge::new(slow.map_or(0.0, |slow| f64::from(slow.avoided_percent) / 100.0));
    registry.register("slow_avoided_ratio", "Share of its clients that then avoid it", share);
    let wait = ConstGauge::new(status.details.disk_wait_ms as f64 / 1e3);
    registry.register("disk_wait_seconds", "Age of the oldest unfinished sync or read", wait);
}

fn register_core_metrics(registry: &mut Registry, metrics: &NodeMetrics) {
    let NodeMetrics { certification: rounds, consensus: raft, learners, format_version, .. } =
        metrics;
    register_counters(
        registry,
        [
            ("rounds", "Certification rounds coordinated", rounds.round_count),
            ("round_nonces", "Client nonces in those rounds", rounds.nonce_count),
            ("round_reproposals", "Proposals after a round's first", rounds.reproposal_count),
            ("round_exchanges", "Rounds whose signers exchanged floors", rounds.exchange_count),
            ("round_timeouts", "Proposals that timed out", rounds.proposal_timeout_count),
            ("delegated_rounds", "Rounds received from learners", metrics.delegated_round_count),
            ("learner_sent_bytes", "Entry bytes sent to learners", learners.sent_entry_bytes),
            ("learner_source_changes", "Changes of its log source", learners.source_change_count),
            ("signatures", "Round signatures made", rounds.signature_count),
            ("diverging_heads", "Proposed heads unlike the local one", rounds.divergence_count),
            ("write_retries", "Writes proposed again", rounds.write_retry_count),
            ("elections", "Elections won, transfers included", raft.election_count),
            ("leadership_transfers", "Leadership transfers started", raft.transfer_count),
            ("proposed_entries", "Raft entries appended as leader", raft.proposed_entry_count),
            ("dropped_commands", "Commands without a leader or space", raft.dropped_command_count),
        ],
    );
    register_gauges(
        registry,
        [
            ("live_requests", "Requests being certified", rounds.live_request_count),
            ("learners_listed", "Learners of the cell", learners.listed_count),
            ("learners_serving", "Those that serve clients", learners.serving_count),
            ("spares", "Spares that follow the cell", learners.spare_count),
            ("spares_ready", "Those that it can promote", learners.ready_spare_count),
            ("format_version", "The active format version", format_version.0.into()),
        ],
    );
}

fn register_traffic(registry: &mut Registry, counters: &ConsensusCounters) {
    let interval = ConstGauge::new(counters.frame_interval.as_secs_f64());
    registry.register("peer_frame_interval_seconds", "Least time between frames", interval);
    let mut register_by_kind = |name, help, get_value: fn(&TrafficCount) -> u64| {
        let family = Family::<[(&str, &str); 1], Counter>::default();
        for ((_, label), count) in TrafficKind::ALL.into_iter().zip(&counters.traffic) {
            family.get_or_create(&[("kind", label)]).inc_by(get_value(count));
        }
        registry.register(name, help, family);
    };
    register_by_kind("peer_frames", "Frames sent to members", |count| count.frame_count);
    register_by_kind("peer_messages", "Messages in those frames", |count| count.message_count);
    register_by_kind("peer_bytes", "Length of those messages", |count| count.byte_count);
}

fn register_storage_metrics(registry: &mut Registry, context: &NodeContext) {
    let (storage, cache) = (context.shards.get_counters(), context.shards.get_cache_statistics());
    let counters = [
        ("checkpoints", "Checkpoints saved", &storage.checkpoint_count),
        ("snapshots_installed", "Snapshots installed", &storage.installed_snapshot_count),
        ("transfer_received_bytes", "Bytes copied from peers", &storage.transfer_received_bytes),
        ("archived_files", "Files moved to the archive", &storage.archived_file_count),
        ("fetched_segments", "Segments backfilled or repaired", &storage.fetched_segment_count),
        ("scrubbed_bytes", "Bytes checked by the scrub", &storage.scrubbed_bytes),
        ("repaired_pages", "State pages repaired", &storage.repaired_page_count),
        ("repaired_files", "Other files repaired by the scrub", &storage.repaired_file_count),
    ];
    register_counters(
        registry,
        counters.map(|(name, help, value)| (name, help, value.load(Relaxed))),
    );
    register_counters(
        registry,
        [
            ("archive_errors", "Failed archive operations", context.shards.count_archive_errors()),
            ("cache_hits", "State pages found in memory", cache.hit_count),
            ("cache_misses", "State pages read from disk", cache.miss_count),
            ("state_written_bytes", "Bytes of state pages written", cache.written_bytes),
        ],
    );
    register_gauges(
        registry,
        [
            (
                "missing_segments",
                "Awaiting backfill or repair",
                context.shards.count_missing_segments(),
            ),
            (
                "damaged_files",
                "Found by the scrub, not repaired",
                context.shards.count_damaged_files(),
            ),
            (
                "growth_refused",
                "1 while disk space is short",
                context.shards.check_growth().is_err().into(),
            ),
            ("cache_budget_bytes", "Size limit of the page cache", cache.budget_bytes),
            ("cache_resident_bytes", "Stored pages in memory", cache.resident_bytes),
            ("cache_dirty_bytes", "Changed pages not yet written", cache.dirty_bytes),
        ],
    );
}

fn build_gauge_family(
    label: &'static str,
    values: impl Iterator<Item = (u32, u64)>,
) -> Family<[(&'static str, u32); 1], Gauge> {
    let family = Family::<_, Gauge>::default();
    for (label_value, value) in values {
        family.get_or_create(&[(label, label_value)]).set(value as i64);
    }
    family
}
