//! One cell's jobs on their way to a node: queued, sent within the node's credit, and retried.
//!
//! The gateways count as one further cell, which has every shard.
//!
//! A job is never in two requests at once, so a client adds no load to a cell that is slow.

use std::sync::Arc;
use std::time::{Duration, Instant};

use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{NodeId, ShardId, ShardMask, encode};
use freshledger_verifier::VerifyError;
use freshledger_wire::schedule::{CallHeader, Class, NOTICE_INTERVAL_MAX, PerClass, SILENCE_MAX};
use freshledger_wire::{Request, RequestFrame};
use smallvec::SmallVec;

use super::call_headers::build_call_header;
use super::context::{Action, Context};
use super::gateway_bypass::{Bypass, leave_gateway};
use super::gateway_switches::Switches;
use super::hedge_policy::HedgePolicy;
use super::pool::Pool;
use super::probe_results::Probes;
use super::queue::{Batch, JobQueue};
use super::relay_queue::Relays;
use super::requests::{SentRequest, SentRequests};
use super::timers::Timer;
use super::tuning::{
    BATCH_COST_MAX, BATCH_DELAY, DIRECT_IDLE_TIMEOUT, FENCED_RETRIES_MAX, INITIAL_BULK_CREDIT,
    INITIAL_CREDIT, QUEUED_JOBS_MAX, RETRY_BACKOFF, SAME_NODE_RETRIES_MAX, SILENCE_BACKOFF,
    UNADMITTED_COST_MAX,
};
use crate::fork_report_state::ReportedHeads;
use crate::job::{Job, Work};
use crate::{Error, Unavailable};

pub(super) struct CellClient {
    pub(super) shards: ShardMask,
    pub(super) pool: Pool,
    pub(super) requests: SentRequests,
    /// The cost of each class that may be unanswered, as the last response stated it.
    pub(super) credits: PerClass<usize>,
    /// Since when jobs have waited without a sign of progress from any node.
    pub(super) waiting_since: Option<Instant>,
    pub(super) hedges: HedgePolicy,
    pub(super) probes: Probes,
    pub(super) relays: Relays,
    pub(super) switches: Switches,
    pub(super) bypass: Bypass,
    pub(super) last_queued_at: Instant,
    pub(super) queues: PerClass<JobQueue>,
    /// Failed jobs, with the time of their retry.
    delayed: Vec<(Instant, Vec<Job>)>,
    /// When the jobs are next checked for cancellation.
    scan_at: Instant,
}

impl CellClient {
    pub(super) fn new(now: Instant, is_gateway: bool) -> Self {
        Self {
            shards: ShardMask::EMPTY,
            pool: Pool::new(now, is_gateway),
            requests: SentRequests::default(),
            credits: PerClass(Class::ALL.map(|class| match class {
                Class::Bulk => INITIAL_BULK_CREDIT,
                _ => INITIAL_CREDIT,
            })),
            waiting_since: None,
            hedges: HedgePolicy::new(now),
            probes: Probes::default(),
            relays: Relays::default(),
            switches: Switches::default(),
            bypass: Bypass::default(),
            last_queued_at: now,
            queues: PerClass::default(),
            delayed: Vec::new(),
            scan_at: now,
        }
    }

    /// Returns whether a new call of `class` may start. An unavailable cell delays only its own jobs.
    pub(super) fn has_credit(&self, context: &mut Context, class: Class) -> bool {
        self.queues[class].cost() + self.requests.usage[class].cost < self.credits[class]
            || self.waiting_since.is_some_and(|since| {
                context.has_reached(Timer::Wait, since + SILENCE_BACKOFF.initial)
            })
    }

    /// Adopts the cell's `shards`. A job for another shard leaves now, or else when it is retried.
    pub(super) fn replace_shards(&mut self, context: &mut Context, shards: ShardMask) {
        self.shards = shards;
        for class in Class::ALL {
            self.queues[class].take_jobs().into_iter().for_each(|job| self.queue_job(context, job));
        }
    }

    pub(super) fn queue_job(&mut self, context: &mut Context, job: Job) {
        if self.pool.is_gateway {
            self.probe_bypassed_cells(context);
        }
        // The shard has moved, no node serves as a gateway, or none reaches the cell.
        if !self.shards.contains(job.shard) || self.bypass.includes_job(context, &job) {
            return leave_gateway(context, job);
        }
        context.has_direct_work |= !self.pool.is_gateway;
        self.last_queued_at = context.now;
        if matches!(job.work, Work::Relay(_)) {
            return self.relays.jobs.push(job);
        }
        self.waiting_since.get_or_insert(context.now);
        match &mut self.queues[job.class] {
            queue if queue.len() < QUEUED_JOBS_MAX => queue.push(job),
            _ => context.fail_job(&job, Unavailable::NotSent(job.shard)),
        }
    }

    /// Handles the timers that can free credit or queue jobs.
    pub(super) fn handle_timers(&mut self, context: &mut Context) {
        let now = context.now;
        if now >= self.scan_at {
            self.scan_at = now + SILENCE_BACKOFF.initial;
            self.queues.0.iter_mut().for_each(|queue| queue.remove_finished(now));
            self.requests
                .abandon_requests(|request| request.jobs.iter().all(|job| now >= job.deadline));
        }
        let due: Vec<_> = self.delayed.extract_if(.., |(retry_at, _)| now >= *retry_at).collect();
        due.into_iter().flat_map(|(_, jobs)| jobs).for_each(|job| self.queue_job(context, job));
    }

    pub(super) fn has_jobs(&self) -> bool {
        !self.requests.is_empty()
            || !self.relays.jobs.is_empty()
            || self.queues.0.iter().any(|queue| queue.len() > 0)
    }

    /// Returns whether a flush has nothing to do for it.
    pub(super) fn is_idle(&self) -> bool {
        self.pool.is_closed() && !self.has_jobs() && self.delayed.is_empty()
    }

    /// Closes the connections if they have been unused for a while.
    pub(super) fn close_if_unused(&mut self, context: &mut Context) {
        if !self.has_jobs() && context.now >= self.last_queued_at + DIRECT_IDLE_TIMEOUT {
            self.close_connections(context);
        }
    }

    pub(super) fn close_connections(&mut self, context: &mut Context) {
        self.pool.stop_connector(context);
        for node in Vec::from_iter(self.pool.list_connected_nodes()) {
            self.close_connection(context, node, Unavailable::ReplacedNode(node).into());
        }
    }

    /// Returns the deadline of the newest queued job of `class`.
    pub(super) fn find_queued_deadline(&self, class: Class) -> Option<Instant> {
        self.queues[class].find_last_deadline()
    }

    pub(super) fn has_only_new_restores(&self) -> bool {
        self.queues[Class::Restore].has_only_new_restores()
    }

    /// Sends the jobs that have credit. Those of `held_class` only cause connections to be opened.
    pub(super) fn send_jobs(&mut self, context: &mut Context, held_class: Option<Class>) {
        if self.pool.find_admission_time().is_some() && self.find_call_header(context).is_none() {
            // The restore has ended, or another call must not wait for its admission.
            self.queues[Class::Restore].remove_finished(context.now);
            self.pool.stop_connector(context);
        }
        if self.pool.is_gateway {
            self.watch_gateways(context);
        }
        self.move_late_requests(context);
        loop {
            self.send_relays(context);
            for class in Class::ALL {
                self.send_class(context, class, held_class == Some(class));
            }
            let Some(node) = self.pool.find_silent_node(context) else { break };
            self.close_connection(context, node, Unavailable::SilentNode(node).into());
        }
        match self.pool.is_gateway {
            true => self.set_gateway_timers(context),
            false => self.advance_pings(context),
        }
        let header = self.find_call_header(context);
        self.pool.advance_connections(context, header);
        // Sets the timer for the requests that were just sent.
        self.find_unresponsive_node(context);
        self.delayed
            .iter()
            .for_each(|(retry_at, _)| _ = context.has_reached(Timer::Backoff, *retry_at));
        if self.has_jobs() {
            context.has_reached(Timer::Expiry, self.scan_at);
        } else {
            self.waiting_since = None;
        }
    }

    /// Returns the header for a handshake, if only restores that have not begun need the connection.
    fn find_call_header(&self, context: &Context) -> Option<CallHeader> {
        let queue = &self.queues[Class::Restore];
        let job_count: usize = self.queues.0.iter().map(JobQueue::len).sum();
        if self.pool.is_connected() || job_count > queue.len() {
            return None;
        }
        build_call_header(
            context,
            self.shards,
            queue.find_oldest_awaited(context.now)?,
            queue.cost(),
        )
    }

    fn send_class(&mut self, context: &mut Context, class: Class, is_held: bool) {
        let mut routes = SmallVec::<[(NodeId, ShardMask); 2]>::new();
        let mut shards = self.queues[class].shards();
        if self.pool.is_gateway && !std::mem::take(&mut shards).is_empty() {
            routes.extend(self.pool.route_shard(context, ShardId(0)).map(|it| (it, self.shards)));
        }
        for shard in shards.iter() {
            let Some(node) = self.pool.route_shard(context, shard) else { continue };
            match routes.iter_mut().find(|(other, _)| *other == node) {
                Some((_, shards)) => shards.insert(shard),
                None => routes.push((node, shard.into())),
            }
        }
        if class == Class::Restore && !is_held && !routes.is_empty() {
            context.wakers.extend(self.queues[class].finish_connects());
        }
        let usage = self.requests.usage[class];
        let batch_delay =
            if usage.count_since_credit >= 2 && self.queues[class].cost() < BATCH_COST_MAX {
                // A whole fleet may hold credit from before an overload, and its packets alone can fill a link.
                SILENCE_MAX
            } else {
                BATCH_DELAY
            };
        if is_held
            || routes.is_empty()
            || usage.last_sent_at.is_some_and(|at| {
                usage.request_count >= 2
                    && !self.queues[class].is_follow_up_next()
                    && !context.has_reached(Timer::Batch, at + batch_delay)
            })
        {
            return;
        }
        // A node admits a request whole, so only small ones let it limit bulk work beside checks.
        let cost_max = if class == Class::Bulk { self.credits[class] } else { usize::MAX };
        for &(node, shards) in &routes {
            while self.requests.usage[class].cost < self.credits[class]
                && let Some(batch) = self.queues[class].take_batch(shards, cost_max, context.now)
            {
                self.send_batch(context, node, class, batch);
                self.probes.request_count += u64::from(class == Class::Read);
            }
        }
        if let Some(shard) = routes[0].1.iter().next().filter(|_| class == Class::Read) {
            self.probe_nodes(context, shard);
        }
        // A restore needs a spare too: only that node reports that the one in use is slow.
        self.pool.maintain_connections(context);
    }

    pub(super) fn send_batch(
        &mut self,
        context: &mut Context,
        node: NodeId,
        class: Class,
        batch: Batch,
    ) {
        let hedge_delay = self.compute_hedge_delay(class, batch.cost);
        // A few checks with a restore's priority are useful by themselves, and wait for no admission.
        let is_large = batch.cost > UNADMITTED_COST_MAX;
        let mut jobs = batch.jobs.iter().filter(|job| is_large || job.announced_cost > Some(0));
        if let Some(header) =
            jobs.find_map(|job| build_call_header(context, self.shards, job, batch.cost))
        {
            let rank = if context.ranks.is_refused { u32::MAX } else { header.rank };
            let request = Request::BeginCall(CallHeader { rank, ..header });
            let frame = RequestFrame::new(context.generate_request_id(), request);
            context.actions.push_back(Action::Send(node, encode(&frame)));
        }
        let connection = self.pool.find_connection(node).expect("the pool has chosen it");
        self.requests.send_batch(context, connection, class, batch, hedge_delay);
        connection.record_request(context.now);
    }

    /// Notes that `request`, which is all or a part of request `id`, has its response.
    pub(super) fn record_latency(
        &mut self,
        now: Instant,
        id: u64,
        request: &SentRequest,
        is_refused: bool,
    ) {
        let &SentRequest { node, class, sent_at, .. } = request;
        if let Some(connection) = self.pool.find_connection(node).filter(|_| class != Class::Bulk) {
            connection.record_latency(now, id, sent_at);
        }
        if !is_refused && self.requests.find_class(node, id).is_none() {
            self.hedges.record_answer(now, class, now - sent_at);
            self.probes.record_answer(id, now - sent_at);
        }
    }

    /// Closes the connection to `node`, and retries its requests.
    pub(super) fn close_connection(&mut self, context: &mut Context, node: NodeId, error: Error) {
        if self.pool.find_connection(node).is_some_and(|it| it.is_unresponsive()) {
            self.hedges.refund_hedge();
        }
        self.pool.close_connection(context, node);
        self.retry_requests(context, node, &error);
    }

    pub(super) fn retry_requests(&mut self, context: &mut Context, node: NodeId, error: &Error) {
        for request in self.requests.abandon_requests(|request| request.node == node) {
            self.retry_jobs(context, request.jobs, error.clone(), Duration::ZERO);
        }
    }

    pub(super) fn handle_refusal(
        &mut self,
        context: &mut Context,
        request: SentRequest,
        refusal: Refusal,
    ) {
        let (node, shards, is_lagging) =
            (request.node, request.list_shards(), refusal == Refusal::Lagging);
        if self.retry_refused_jobs(context, request, refusal) {
            self.pool.record_refusal(context, node, shards, is_lagging);
        }
    }

    /// Returns whether another node might answer.
    pub(super) fn retry_refused_jobs(
        &mut self,
        context: &mut Context,
        mut request: SentRequest,
        refusal: Refusal,
    ) -> bool {
        if matches!(refusal, Refusal::Storage(_) | Refusal::Invalid(_)) {
            isolate_write_kinds(&mut request.jobs);
        }
        let mut error = Error::from_refusal(request.node, &refusal);
        let is_repeated = request.jobs.iter().any(|job| job.failure_count >= SAME_NODE_RETRIES_MAX);
        let mut delay_min = Duration::ZERO;
        let backoff = self.compute_gateway_backoff(context, &request, &refusal);
        let must_leave = match (refusal, request.find_manifest_version()) {
            // The request that it follows, or the one that replaces it, shows a faulty node.
            _ if matches!(request.jobs[0].work, Work::FollowUp(..)) => false,
            // An overload reaches all nodes alike, and moving costs a handshake.
            (Refusal::Overloaded { retry_after_ms }, _) => {
                delay_min = Duration::from_millis(retry_after_ms.into()).min(NOTICE_INTERVAL_MAX);
                is_repeated
            }
            // Leaving would delay the checks and revocations that this node still takes.
            (Refusal::Storage(reason), _) if reason == freshledger_wire::FULL_CELL_REASON => {
                delay_min = SILENCE_BACKOFF.initial;
                false
            }
            (Refusal::ManifestOutdated(signed), Some(version)) => {
                let manifest =
                    context.state.update_manifest(*signed).map_err(|cause| error = cause);
                !manifest.is_ok_and(|manifest| manifest.version > version)
            }
            // A node proves consistency only up to a head that it has certified itself.
            (Refusal::Lagging, None) => {
                let Job { shard, class, deadline, .. } = request.jobs[0];
                self.queue_job(
                    context,
                    Job::new(shard, class, deadline, Work::for_unawaited_head(shard))
                        .with_route(!self.pool.is_gateway),
                );
                is_repeated
            }
            _ => true,
        };
        self.retry_jobs(context, request.jobs, error, delay_min.max(backoff));
        must_leave
    }

    /// Handles a response from `node` for `jobs` that the verifier did not accept.
    pub(super) fn handle_verify_error(
        &mut self,
        context: &mut Context,
        node: NodeId,
        mut jobs: Vec<Job>,
        error: VerifyError,
    ) {
        match &error {
            VerifyError::InvalidProof(reason) => {
                tracing::warn!(%node, %reason, "a node sent an invalid proof");
                self.close_connection(context, node, error.clone().into());
            }
            &VerifyError::EpochMismatch { shard, expected, actual } => {
                context.actions.extend((actual > expected).then_some(Action::DiscoverManifest));
                self.pool.record_refusal(context, node, shard.into(), false);
            }
            VerifyError::Fork(evidence) => {
                tracing::error!(%evidence, "certified heads conflict");
                let shard = evidence.heads().smaller().shard;
                // The heads of a link can both be old, and one node's proof does not speak for its cell.
                let heads = match jobs.first().map(|job| &job.work) {
                    Some(Work::ProveConsistency(..)) => ReportedHeads::Both,
                    _ => ReportedHeads::Missing,
                };
                context.state.schedule_fork_report(evidence, heads);
                jobs.extract_if(.., |job| job.shard == shard)
                    .for_each(|job| context.fail_job(&job, error.clone()));
                // A check may need the shard for any other record. Its caller's own steps find that out.
                for job in jobs.extract_if(.., |job| matches!(job.work, Work::Check(..))) {
                    let Work::Check(_, reply) = job.work else { continue };
                    context.wakers.extend(reply.send_result(Arc::default()));
                }
                // Other shards of the response may be intact. If they are not, each retry finds a fork.
                return jobs.into_iter().for_each(|job| self.queue_job(context, job));
            }
        }
        self.retry_jobs(context, jobs, error.into(), Duration::ZERO);
    }

    /// Queues `jobs` again together after at least `delay_min`, or fails them if `error` is final.
    pub(super) fn retry_jobs(
        &mut self,
        context: &mut Context,
        mut jobs: Vec<Job>,
        error: Error,
        delay_min: Duration,
    ) {
        // One node's refusal is not proof, so these fail a job only on a second attempt.
        let is_final = matches!(error, Error::Unauthorized(_) | Error::InvalidInput(_));
        let is_fenced = matches!(error, Error::Unavailable(Unavailable::Fenced(..)));
        let error = Arc::new(error);
        jobs.retain(|job| !matches!(job.work, Work::Relay(_)));
        jobs.retain_mut(|job| {
            // The client's own proof takes precedence over a node's claim.
            let find_fork = || context.state.trust.lock().tracker.find_fork(job.shard);
            if let Some(evidence) = is_fenced.then(find_fork).flatten() {
                context.fail_job(job, Error::Fork(evidence));
            }
            // Only its caller can build a recorded request again under a newer manifest.
            let is_outdated = matches!(&job.work, Work::Record(pending, _)
                if !pending.manifest().includes(&context.state.get_manifest()));
            if is_outdated
                || matches!(job.work, Work::FollowUp(..))
                || (is_final && job.failure_count > 0)
                || (is_fenced && job.failure_count >= FENCED_RETRIES_MAX)
            {
                context.fail_job(job, Error::clone(&error));
            }
            job.caller().record_failure(&error);
            job.failure_count += 1;
            job.is_awaited(context.now)
        });
        let Some(failure_count) = jobs.iter().map(|job| job.failure_count).min() else { return };
        context.has_direct_work |= !self.pool.is_gateway;
        context.statistics.retry_count += 1;
        context.statistics.hedge_count +=
            u64::from(matches!(*error, Error::Unavailable(Unavailable::SilentNode(_))));
        let backoff = failure_count
            .checked_sub(2)
            .map(|count| RETRY_BACKOFF.compute_delay(count, &mut context.rng));
        match backoff.unwrap_or_default().max(delay_min) {
            Duration::ZERO => jobs.into_iter().for_each(|job| self.queue_job(context, job)),
            delay => {
                // The parts of a call fail one by one, and must not each become a call.
                let times = context.now + delay / 2..context.now + 2 * delay;
                let mut others = self.delayed.iter_mut().filter(|_| self.pool.is_gateway);
                match others.find(|(retry_at, _)| times.contains(retry_at)) {
                    Some((_, others)) => others.append(&mut jobs),
                    None => self.delayed.push((context.now + delay, jobs)),
                }
            }
        }
    }
}

/// If `jobs` have writes of several kinds, makes their retries separate requests.
fn isolate_write_kinds(jobs: &mut [Job]) {
    let first_kind = jobs.first().map(Job::compute_write_kind);
    if jobs.iter().any(|job| Some(job.compute_write_kind()) != first_kind) {
        jobs.sort_by_cached_key(Job::compute_write_kind);
        jobs.iter_mut().for_each(|job| job.is_isolated = true);
    }
}
