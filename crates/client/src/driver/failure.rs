//! Refusals, invalid responses and lost connections, and the retries that follow them.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::NodeId;
use freshledger_protocol::wire::Refusal;
use freshledger_transport::FrameError;
use freshledger_verifier::{InvalidProof, VerifyError};
use tokio::time::Instant;

use super::{Attempt, Driver, Part, Payload};
use crate::Error;
use crate::discovery::start_discovery;
use crate::job::{Class, Job, Work};
use crate::random::{add_jitter, compute_backoff};

/// The first retry is immediate. The delay of later ones doubles from the first value to the second.
const RETRY_DELAY_MIN: Duration = Duration::from_millis(2);
const RETRY_DELAY_MAX: Duration = Duration::from_millis(200);
/// Retries on a node that asks for a later attempt, before the job moves to another node.
const SAME_NODE_RETRIES_MAX: u32 = 5;
/// An overloaded node also keeps its jobs if it has answered a request of at most this age.
const ANSWERED_AGE_MAX: Duration = Duration::from_secs(3);
/// Limits the effect of a wrong `retry_after_ms`.
const RETRY_AFTER_MAX: Duration = Duration::from_secs(5);

impl Driver {
    pub(super) fn handle_refusal(&mut self, attempt: Attempt, refusal: Refusal) {
        let Attempt { node, class, payload, parts, .. } = attempt;
        let mut error = Error::from_refusal(format_args!("node {node}"), &refusal);
        let retry_after = compute_retry_after(&refusal);
        let must_avoid = match (refusal, payload) {
            (Refusal::Overloaded { .. }, _) => {
                return self.handle_overload(node, class, parts, error, retry_after);
            }
            (Refusal::ManifestOutdated(signed), Payload::Certified(pending)) => {
                let manifest = self.shared.update_manifest(*signed).map_err(|cause| error = cause);
                !manifest.is_ok_and(|it| it.version > pending.request().manifest_version)
            }
            // A node proves consistency only up to a head that it has certified itself.
            (Refusal::Lagging, Payload::Link(_) | Payload::LogRoot(..)) => {
                self.send_probe(node, parts[0].shard);
                parts[0].jobs[0].get_failure_count() >= SAME_NODE_RETRIES_MAX
            }
            _ => true,
        };
        if must_avoid {
            let coordinator = self.pool.get_coordinator(node);
            parts.iter().for_each(|part| coordinator.avoid_shard(part.shard, self.now));
        }
        self.retry_parts(parts, error, Duration::ZERO);
    }

    /// Queues the refused jobs again at once, and blocks `node` for `retry_after`. They then leave
    /// together. A backoff for each job would spread a call over many requests, and it would
    /// complete only if all of them were admitted.
    fn handle_overload(
        &mut self,
        node: NodeId,
        class: Class,
        parts: Vec<Part>,
        error: Error,
        retry_after: Duration,
    ) {
        let (now, mut retry_count, mut failure_count_max) = (self.now, 0, 0);
        for (job, earlier_count) in record_failures(&parts, &Arc::new(error), now) {
            failure_count_max = earlier_count.max(failure_count_max);
            retry_count += 1;
            self.queue.push(Arc::clone(job));
        }
        self.shared.statistics.lock().retry_count += retry_count;
        let coordinator = self.pool.get_coordinator(node);
        coordinator.blocked_until[class as usize] = Some(now + retry_after);
        if class.is_bulk() {
            return;
        }
        // A herd overloads all nodes alike. Moving costs a handshake, and splits later requests.
        if failure_count_max >= SAME_NODE_RETRIES_MAX
            && now >= coordinator.answered_sent_at + ANSWERED_AGE_MAX
        {
            let unhedged_parts = parts.iter().filter(|part| !part.is_hedged);
            unhedged_parts.for_each(|part| coordinator.avoid_shard(part.shard, now));
        }
        self.hedging.refused_at = Some(now);
        let cell_index = self.cell_index;
        self.shared
            .update_throttle(class, |throttle, now| throttle.record_refusal(cell_index, now));
    }

    pub(super) fn handle_connection_refusal(&mut self, node: NodeId, refusal: &Refusal) {
        let parts = self.disconnect_node(node);
        let error = Error::from_refusal(format_args!("node {node}"), refusal);
        self.retry_parts(parts, error, compute_retry_after(refusal));
    }

    pub(super) fn handle_read_error(&mut self, node: NodeId, error: FrameError) {
        match error {
            FrameError::Malformed(error) => {
                self.handle_verify_error(node, Vec::new(), InvalidProof::from(error).into());
            }
            error => self.close_connection(node, error),
        }
    }

    /// Handles a response from `node` for `parts` that the verifier did not accept.
    pub(super) fn handle_verify_error(
        &mut self,
        node: NodeId,
        mut parts: Vec<Part>,
        error: VerifyError,
    ) {
        match error {
            VerifyError::InvalidProof(ref reason) => {
                tracing::warn!(%node, %reason, "a node sent an invalid proof");
                parts.extend(self.disconnect_node(node));
            }
            VerifyError::EpochMismatch { shard, expected, actual } => {
                if actual > expected {
                    start_discovery(&self.shared);
                }
                if let Some(coordinator) = self.pool.find_coordinator(node) {
                    coordinator.avoid_shard(shard, self.now);
                }
            }
            VerifyError::Fork(_) => {}
        }
        self.retry_parts(parts, error.into(), Duration::ZERO);
    }

    pub(super) fn close_connection(&mut self, node: NodeId, reason: impl Display) {
        let parts = self.disconnect_node(node);
        let error = Error::Unavailable(format!("lost the connection to node {node}: {reason}"));
        self.retry_parts(parts, error, Duration::ZERO);
    }

    /// Closes the connection to `node`, and returns the parts that it left unanswered.
    fn disconnect_node(&mut self, node: NodeId) -> Vec<Part> {
        self.pool.remove_coordinator(node);
        let attempts = self.attempts.extract_if(.., |_, attempt| attempt.node == node);
        attempts.flat_map(|(_, attempt)| attempt.parts).collect()
    }

    /// Queues the jobs of `parts` again after at least `delay_min`, or fails them if `error` is final.
    pub(super) fn retry_parts(&mut self, mut parts: Vec<Part>, error: Error, delay_min: Duration) {
        if let Error::Fork(evidence) = &error {
            self.shared.record_fork(&error);
            let shard = evidence.heads().smaller().shard;
            for part in parts.extract_if(.., |part| part.shard == shard) {
                part.jobs.iter().for_each(|job| self.finish_job(job, Err(error.clone())));
            }
            // Other shards of the response may be intact. If they are not, each retry finds a fork.
            let jobs = parts.into_iter().filter(|part| !part.is_hedged).flat_map(|part| part.jobs);
            return jobs.for_each(|job| self.queue.push(job));
        }
        // One node's refusal is not proof, so these fail a job only on a second attempt.
        let is_final = matches!(error, Error::Unauthorized(_) | Error::InvalidInput(_));
        let (error, now, mut retry_count) = (Arc::new(error), self.now, 0);
        for (job, earlier_count) in record_failures(&parts, &error, now) {
            // Only its caller can build a recorded request again under a newer manifest.
            let is_outdated = matches!(&job.work, Work::Recorded(pending)
                if pending.request().manifest_version < self.shared.get_manifest().version);
            if is_outdated || (is_final && earlier_count > 0) {
                self.finish_job(job, Err(Error::clone(&error)));
                continue;
            }
            let backoff = match earlier_count {
                0 => Duration::ZERO,
                count => compute_backoff(RETRY_DELAY_MIN, count - 1, RETRY_DELAY_MAX),
            };
            retry_count += 1;
            self.schedule_retry(now + backoff.max(delay_min), Arc::clone(job));
        }
        self.shared.statistics.lock().retry_count += retry_count;
    }

    fn schedule_retry(&mut self, retry_at: Instant, job: Arc<Job>) {
        if retry_at <= self.now {
            return self.queue.push(job);
        }
        self.timer.schedule(retry_at);
        self.delayed.push((retry_at, job));
    }

    /// Queues the delayed jobs that are due.
    pub(super) fn release_retries(&mut self) {
        for (retry_at, job) in std::mem::take(&mut self.delayed) {
            self.schedule_retry(retry_at, job);
        }
    }
}

/// Yields each awaited job of the unhedged `parts` with its number of earlier failures, and records
/// `error` on the job as it does so.
fn record_failures<'a>(
    parts: &'a [Part],
    error: &Arc<Error>,
    now: Instant,
) -> impl Iterator<Item = (&'a Arc<Job>, u32)> {
    let jobs = parts.iter().filter(|part| !part.is_hedged).flat_map(|part| &part.jobs);
    jobs.filter(move |job| job.is_awaited(now)).map(|job| (job, job.record_failure(error)))
}

fn compute_retry_after(refusal: &Refusal) -> Duration {
    let Refusal::Overloaded { retry_after_ms } = *refusal else { return Duration::ZERO };
    add_jitter(Duration::from_millis(retry_after_ms.into()).clamp(RETRY_DELAY_MIN, RETRY_AFTER_MAX))
}
