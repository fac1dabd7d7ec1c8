//! The loop that feeds events to the deterministic [`Node`] and carries out its outputs.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use freshledger_protocol::NodeId;
use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::wire::Refusal;
use freshledger_replica::consensus::HostAction;
use freshledger_replica::{Node, Output, Time};
use freshledger_service::Completion;
use freshledger_wire::{HostState, NodeStatus, ReplicaState};
use procfs::FromRead;
use procfs::process::Schedstat;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::NodeError;
use crate::clients::ClientHost;
use crate::context::NodeContext;
use crate::core_requests::CoreRequests;
use crate::events::{CoreStatus, Event};
use crate::evidence::EvidenceReplies;
use crate::installation::InstallationReplies;
use crate::marker_file::MarkerFile;
use crate::peers::PeerChannels;
use crate::shard_moves::get_deletable_shards;
use crate::shards::ShardEvent;
use crate::wal_writer::WalCommand;

/// Events handled between two flushes, so that a flood of requests cannot delay a heartbeat.
const EVENT_BATCH_MAX: usize = 1_024;
/// How long a stopping node waits for its requests to end and its leaderships to move.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
/// Far above a peer's silence timeout, so that a brief stall does not make a node unready.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(3);
/// An idle virtual CPU starts a thread within this time.
const WAKEUP_TIME_MAX: Duration = Duration::from_micros(100);

/// The source of the [`Time`] that the node sees.
#[derive(Clone, Copy)]
pub(crate) struct Clock(Instant);

impl Clock {
    pub(crate) fn start() -> Self {
        Self(Instant::now())
    }

    pub(crate) fn read_time(self) -> Time {
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Time { monotonic: self.0.elapsed(), unix_ms }
    }
}

/// Returns how long and how often the calling thread has waited for a CPU, if the kernel has scheduler
/// statistics.
fn read_run_queue_time() -> Option<(Duration, u64)> {
    let statistics = Schedstat::from_file("/proc/thread-self/schedstat").ok()?;
    Some((Duration::from_nanos(statistics.run_delay), statistics.pcount))
}

/// Blocks the runtime until `end`, so that neither a socket nor another thread has to wake it.
async fn accumulate_inputs(end: Instant) {
    if Instant::now() < end {
        // The peer tasks write their frames.
        tokio::task::yield_now().await;
        std::thread::sleep(end.saturating_duration_since(Instant::now()));
        // The runtime polls the sockets, and then the peer tasks read them.
        tokio::task::yield_now().await;
        tokio::task::yield_now().await;
    }
}

pub(crate) struct CoreLoop {
    node: Node,
    clock: Clock,
    context: Arc<NodeContext>,
    channels: PeerChannels,
    wal: std::sync::mpsc::Sender<WalCommand>,
    requests: CoreRequests,
    evidence: EvidenceReplies,
    installations: InstallationReplies,
    /// As last reported to the service.
    silent_peers: Vec<NodeId>,
    /// Since when `silent_peers` has been a majority of the cell.
    isolated_at: Option<Instant>,
    /// As of the last heartbeat.
    run_queue_time: Option<(Duration, u64)>,
    stop_deadline: Option<Instant>,
}

impl CoreLoop {
    pub(crate) fn new(
        node: Node,
        clock: Clock,
        context: Arc<NodeContext>,
        channels: PeerChannels,
        wal: std::sync::mpsc::Sender<WalCommand>,
        fence_file: Option<MarkerFile>,
    ) -> Self {
        Self {
            node,
            clock,
            context,
            channels,
            wal,
            requests: CoreRequests::default(),
            evidence: EvidenceReplies::new(fence_file),
            installations: InstallationReplies::default(),
            silent_peers: Vec::new(),
            isolated_at: None,
            run_queue_time: None,
            stop_deadline: None,
        }
    }

    /// Runs until the node has drained after [`Event::Stop`], until [`Event::Failed`], or until the
    /// host must carry out an action that ends the node.
    pub(crate) async fn run(
        mut self,
        mut queue: mpsc::UnboundedReceiver<Event>,
    ) -> Result<Option<HostAction>, NodeError> {
        let (mut events, mut outputs) = (Vec::new(), Vec::new());
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        while !self.has_drained() {
            tokio::select! {
                biased;
                _ = queue.recv_many(&mut events, EVENT_BATCH_MAX) => {}
                () = &mut timer => {}
            }
            let is_batch_full = events.len() == EVENT_BATCH_MAX;
            self.node.handle_time(self.clock.read_time());
            events.drain(..).try_for_each(|event| self.handle_event(event))?;
            self.node.flush(&mut outputs);
            self.publish_format_version();
            if let Some(hosts) = self.node.poll_hosts() {
                self.context.learners.replace_hosts(hosts);
            }
            self.execute_outputs(&mut outputs);
            match self.node.poll_host_action() {
                Some(HostAction::SaveCheckpoints) => self.context.shards.request_checkpoints(),
                Some(action) => return Ok(Some(action)),
                None => {}
            }
            self.evidence.send_replies(&mut self.node);
            self.context.shards.set_uncopyable_shards(self.node.get_uncopyable_shards());
            self.context
                .shards
                .set_copying_spare(self.node.find_host_state() == Some(HostState::Copying));
            *self.context.greeting.lock() = self.node.build_greeting();
            self.publish_leases();
            self.context.service.handle_peer_round_trip(self.node.get_peer_round_trip());
            self.exchange_delays();
            // A peer's frames may be among the events that are still queued.
            if !is_batch_full {
                self.report_silent_peers();
            }
            let deadline = self.clock.0 + self.node.next_deadline();
            if timer.is_elapsed() || deadline < timer.deadline() {
                timer.as_mut().reset(deadline);
            }
            // The peer tasks share this thread, and must run even if the queue never empties.
            if is_batch_full || !queue.is_empty() {
                tokio::task::yield_now().await;
            }
            if !is_batch_full {
                accumulate_inputs(self.clock.0 + self.node.get_batch_time()).await;
            }
        }
        // The peer tasks write the frames of the last flush.
        tokio::task::yield_now().await;
        Ok(None)
    }

    fn publish_format_version(&self) {
        let version = self.node.get_format_version();
        if version != *self.context.format_version.borrow() {
            self.context.format_version.send_replace(version);
        }
    }

    fn publish_leases(&self) {
        let mut expiries = [None; _];
        for shard in self.context.hosted_shards.iter() {
            expiries[shard.index()] =
                Some((self.clock.0 + self.node.get_lease_expiry(shard)).into());
        }
        *self.context.lease_expiries.lock() = expiries;
    }

    fn exchange_delays(&mut self) {
        if let Some(shares) = self.node.poll_avoided_shares() {
            self.context.service.handle_quorum_delay(self.node.get_quorum_delay());
            self.context.service.handle_queue_waits(self.node.get_queue_waits());
            let mut delays = self.context.service.exchange_delays(Instant::now().into(), shares);
            // Unlike the clients' wait, this one remains when they have left a starved node.
            let previous = std::mem::replace(&mut self.run_queue_time, read_run_queue_time());
            if let Some((total, previous)) = self.run_queue_time.zip(previous) {
                let wait = total.0.saturating_sub(previous.0);
                let wakeup_time = WAKEUP_TIME_MAX * total.1.saturating_sub(previous.1) as u32;
                delays.wakeup_time = wakeup_time.min(wait.saturating_sub(delays.thread_wait));
                delays.thread_wait = delays.thread_wait.max(wait);
            }
            self.node.handle_service_delays(delays);
            self.context
                .shards
                .exchange_growth_stop(|is_stopped| self.node.exchange_growth_stop(is_stopped));
            self.context.deliver_notifications();
        }
    }

    fn report_silent_peers(&mut self) {
        if !self.node.list_silent_peers().eq(self.silent_peers.iter().copied()) {
            self.silent_peers = self.node.list_silent_peers().collect();
            self.isolated_at = (self.silent_peers.len() >= QUORUM)
                .then(|| self.isolated_at.unwrap_or_else(Instant::now));
            self.context.service.handle_silent_peers(Instant::now().into(), &self.silent_peers);
            self.context.deliver_notifications();
        }
    }

    fn has_drained(&self) -> bool {
        let Some(deadline) = self.stop_deadline else { return false };
        let NodeStatus { node, replicas, .. } = self.node.status();
        let is_leader = replicas.iter().any(|replica| replica.leader == Some(node));
        // Otherwise the cell would replace it after seconds instead of minutes.
        let is_announced = self.node.is_shutdown_acknowledged();
        (is_announced && self.requests.is_empty() && !is_leader && self.node.are_fences_durable())
            || Instant::now() >= deadline
    }

    fn handle_event(&mut self, event: Event) -> Result<(), NodeError> {
        match event {
            Event::PeerFrame(peer, frame, _permit) => {
                if let Err(error) = self.node.handle_peer_frame(peer, &frame) {
                    tracing::debug!(%peer, %error, "dropped a peer frame");
                }
            }
            Event::PeerDisconnected(peer) => self.node.handle_peer_disconnected(peer),
            Event::WalSynced(sequence) => self.node.handle_wal_synced(sequence),
            Event::WalLarge => self.context.shards.request_checkpoints(),
            Event::Shard(event) => self.handle_shard_event(event)?,
            Event::Request(handle, request, deadline, connection) => {
                let shards = request.shards;
                self.requests.add_request(handle, &request, connection);
                // The process may have been paused since a session admitted the request.
                let is_late = deadline.is_some_and(|deadline| Instant::now() >= deadline.into());
                let refusal = (self.stop_deadline.map(|_| Refusal::NotActive))
                    .or(is_late.then_some(Refusal::Lagging));
                match refusal {
                    None => self.node.handle_request(handle, request),
                    Some(refusal) => {
                        self.execute_output(Output::Refused { handle, shards, refusal })
                    }
                }
            }
            Event::Cancel(handle) => {
                self.requests.remove_request(handle);
                self.node.cancel_request(handle);
            }
            Event::GetStatus(reply) => drop(reply.send(CoreStatus {
                status: self.build_status(),
                metrics: self.node.metrics(),
                is_stopping: self.stop_deadline.is_some(),
            })),
            Event::InstallManifest(manifest, reply) => {
                let (result, store) =
                    (self.node.handle_manifest(*manifest), Arc::clone(&self.context.manifests));
                let save_file = move || store.save_newest().map(|saved| saved.signed.clone());
                self.installations.spawn_reply(result, save_file, reply);
            }
            Event::InstallLearners(list, reply) => {
                let (result, store) =
                    (self.node.handle_learner_list(*list), Arc::clone(&self.context.learners));
                self.installations.spawn_reply(
                    result.map(drop),
                    move || store.save_newest(),
                    reply,
                );
            }
            Event::HostManifest(manifest) => {
                if let Err(error) = self.node.handle_host_manifest(*manifest) {
                    tracing::warn!(%error, "ignored the chain of another host");
                }
            }
            Event::GetRoster(reply) => drop(reply.send(self.node.find_roster())),
            Event::ChangeMembership(change, reply) => {
                drop(reply.send(self.node.handle_membership_change(*change)))
            }
            Event::Evidence(event) => self.evidence.handle_event(&mut self.node, *event),
            Event::Stop => {
                self.stop_deadline.get_or_insert(Instant::now() + DRAIN_TIMEOUT);
                self.node.begin_shutdown();
            }
            Event::Failed(error) => return Err(error),
        }
        Ok(())
    }

    fn handle_shard_event(&mut self, event: ShardEvent) -> Result<(), NodeError> {
        match event {
            ShardEvent::Applied(entries) => {
                entries.into_iter().for_each(|entry| self.node.handle_applied(entry))
            }
            ShardEvent::CheckpointSaved(shard, position, version) => {
                version.into_iter().for_each(|version| self.node.handle_pages_packed(version));
                self.node.handle_checkpoint_saved(shard, position)
            }
            ShardEvent::PagesPacked(version) => self.node.handle_pages_packed(version),
            ShardEvent::SnapshotInstalled(version) => self.node.handle_snapshot_installed(version),
            ShardEvent::SnapshotRequired(shard) => self.node.handle_snapshot_required(shard),
            ShardEvent::SnapshotFailed(shard) => self.node.handle_snapshot_failed(shard),
            ShardEvent::Failed(error) => return Err(error.into()),
        }
        Ok(())
    }

    fn build_status(&self) -> NodeStatus {
        let (mut status, shards) = (self.node.status(), &self.context.shards);
        status.missing_segment_count = shards.count_missing_segments();
        status.details.lacks_runtime_mark = self.context.metrics.runtime_mark_missing.get() == 1;
        status.details.archive_digest = self.context.archive_digest.clone();
        if let Some(host) = &mut status.details.host {
            host.identity_count = self.context.later_identity_count.load(Relaxed)
                + usize::from(host.state.is_spare());
        }
        status.details.is_isolated =
            self.isolated_at.is_some_and(|start| start.elapsed() >= ISOLATION_TIMEOUT);
        for replica in
            status.replicas.iter_mut().filter(|replica| !shards.is_disk_good(replica.shard))
        {
            replica.state = replica.state.min(ReplicaState::Backfilling);
        }
        status
    }

    fn execute_outputs(&mut self, outputs: &mut Vec<Output>) {
        let has_entries = outputs.iter().any(|output| matches!(output, Output::Apply { .. }));
        let _deferral = has_entries.then(|| self.context.shards.defer_wakeup());
        self.requests.prioritize_restores(outputs);
        outputs.drain(..).for_each(|output| self.execute_output(output));
    }

    fn execute_output(&mut self, output: Output) {
        match output {
            Output::Send { to, frame } => self.channels.send_frame(to, frame),
            // If the WAL thread has stopped, its `Event::Failed` is already queued.
            Output::Persist { sequence, record, mark } => {
                drop(self.wal.send(WalCommand::Append { sequence, record, mark }))
            }
            Output::TruncateWal { sequence } => {
                drop(self.wal.send(WalCommand::Truncate { sequence }))
            }
            Output::Apply { shard, entries } => self.context.shards.apply(shard, entries),
            Output::FetchSnapshot { shard, from, index_min } => {
                self.context.shards.fetch_snapshot(shard, from, index_min)
            }
            Output::StoreManifest(manifest) => {
                // A start opens the shards of the file's manifest, so they stay until it is saved.
                let context = Arc::clone(&self.context);
                self.context.manifests.replace_newest(*manifest, move |saved| {
                    let shards =
                        get_deletable_shards(saved, context.cell_index, context.hosted_shards);
                    context.shards.release_shards(shards)
                })
            }
            Output::StoreLearners(list) => self.context.learners.replace_newest(*list),
            Output::Certified(certified) => {
                let shards = certified.versions.iter().map(|version| version.head.shard).collect();
                self.requests.complete_shards(
                    certified.handle,
                    shards,
                    Completion::Certified(certified, Instant::now().into()),
                );
            }
            Output::Refused { handle, shards, refusal } => {
                self.requests.complete_shards(
                    handle,
                    shards,
                    Completion::Refused(handle, shards, refusal),
                );
            }
        }
    }
}
