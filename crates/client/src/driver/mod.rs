//! The task that serves one cell: it owns the connections, and takes jobs to verified answers.
//!
//! An unfinished job is in exactly one of: the queue, the delayed retries, or a [`Part`] that is not
//! hedged. It may also be in any number of hedged parts, which can complete it but never retry it.

mod bulk_pacing;
mod delivery;
mod dispatch;
mod failure;
mod hedging;
mod pool;
mod queue;
mod reachability;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use freshledger_protocol::wire::{Response, ResponseFrame};
use freshledger_protocol::{NodeId, ShardId, ShardMask};
use freshledger_verifier::{CertifiedHead, HeadPair, InvalidProof, PendingRequest};
use tokio::time::{Instant, Sleep, sleep_until};

use self::bulk_pacing::BulkPacer;
use self::delivery::Deliveries;
use self::hedging::HedgePolicy;
use self::pool::Pool;
use self::queue::JobQueue;
use crate::Error;
use crate::job::{Class, Job, Output};
use crate::shared::Shared;

/// One request on one connection, until all its shards are answered or refused.
struct Attempt {
    node: NodeId,
    class: Class,
    payload: Payload,
    /// The unanswered shards, in ascending order.
    parts: Vec<Part>,
    /// Whether the request only measures or advances the node, and serves no job.
    is_probe: bool,
    sent_at: Instant,
    /// When the request counts as late.
    hedge_at: Instant,
}

#[derive(Clone)]
enum Payload {
    Certified(Arc<PendingRequest>),
    Link(HeadPair),
    LogRoot(CertifiedHead, u64),
}

/// The jobs of one shard in one request, in the order of their reads or writes.
struct Part {
    shard: ShardId,
    jobs: Vec<Arc<Job>>,
    /// Whether the jobs were queued again for another node.
    is_hedged: bool,
}

impl Part {
    fn is_awaited(&self, now: Instant) -> bool {
        self.jobs.iter().any(|job| job.is_awaited(now))
    }
}

/// One timer for all of a driver's deadlines. It fires at the earliest that was scheduled.
struct Timer {
    sleep: Pin<Box<Sleep>>,
    deadline: Option<Instant>,
}

impl Timer {
    fn schedule(&mut self, deadline: Instant) {
        if self.deadline.is_none_or(|scheduled| deadline < scheduled) {
            self.deadline = Some(deadline);
            self.sleep.as_mut().reset(deadline);
        }
    }

    fn poll_expired(&mut self, context: &mut Context<'_>) -> bool {
        self.deadline.take_if(|_| self.sleep.as_mut().poll(context).is_ready()).is_some()
    }
}

struct Driver {
    shared: Arc<Shared>,
    cell_index: usize,
    now: Instant,
    timer: Timer,
    pool: Pool,
    queue: JobQueue,
    /// Failed jobs, with the time of their retry.
    delayed: Vec<(Instant, Arc<Job>)>,
    attempts: BTreeMap<u64, Attempt>,
    last_request_id: u64,
    hedging: HedgePolicy,
    bulk_pacer: BulkPacer,
    deliveries: Deliveries,
    /// Callers are woken together, so a call whose jobs finish together is woken once.
    wakers: Vec<Waker>,
}

/// Serves the cell at `cell_index` until the task is aborted.
pub(crate) async fn run_driver(shared: Arc<Shared>, cell_index: usize) {
    let now = Instant::now();
    let mut driver = Driver {
        shared: Arc::clone(&shared),
        cell_index,
        now,
        timer: Timer { sleep: Box::pin(sleep_until(now)), deadline: None },
        pool: Pool::new(Arc::clone(&shared), cell_index, now),
        queue: JobQueue::default(),
        delayed: Vec::new(),
        attempts: BTreeMap::new(),
        last_request_id: ResponseFrame::CONNECTION_ID,
        hedging: HedgePolicy::default(),
        bulk_pacer: BulkPacer::new(now),
        deliveries: Deliveries::default(),
        wakers: Vec::new(),
    };
    let inbox = &shared.cells[cell_index].inbox;
    let mut jobs = Vec::new();
    loop {
        poll_fn(|context| {
            driver.poll_events(context);
            inbox.poll_ready(context)
        })
        .await;
        // Tokio runs a woken task next, which would give each caller a request of its own. Yielding
        // lets the callers that are already runnable join the batch, and costs no time otherwise.
        tokio::task::yield_now().await;
        inbox.swap_items(&mut jobs);
        jobs.drain(..).for_each(|job| driver.admit_job(job));
    }
}

impl Driver {
    fn poll_events(&mut self, context: &mut Context<'_>) {
        loop {
            self.now = Instant::now();
            // Responses come before timers, so a stall of this process does not look like a node's.
            self.poll_responses(context);
            self.poll_deliveries(context);
            self.wakers.drain(..).for_each(Waker::wake);
            for node in self.pool.refresh_members() {
                self.close_connection(node, "it left the cell");
            }
            self.send_batches();
            if self.timer.poll_expired(context) {
                self.handle_timer();
            } else if self.pool.poll_connector(context) {
                self.hedge_late_attempts();
            } else if let Some(node) = self.pool.poll_unreachable_node(context) {
                self.hedge_unreachable_node(node);
            } else if !self.write_requests(context) {
                return;
            }
        }
    }

    /// Returns whether a connection closed or regained capacity, so that more jobs can be sent.
    fn write_requests(&mut self, context: &mut Context<'_>) -> bool {
        let mut has_progress = false;
        for coordinator in &mut self.pool.coordinators {
            let queued_bytes = coordinator.connection.queued_bytes();
            if let Err(error) = coordinator.connection.write_queued(context) {
                let node = coordinator.node;
                self.close_connection(node, error);
                return true;
            }
            has_progress |= coordinator.connection.queued_bytes() < queued_bytes;
        }
        has_progress && !self.queue.is_empty()
    }

    fn poll_responses(&mut self, context: &mut Context<'_>) {
        while let Poll::Ready((node, result)) = self.pool.poll_response(context, self.now) {
            match result {
                Ok((frame, frame_bytes)) => self.handle_response(node, frame, frame_bytes),
                Err(error) => self.handle_read_error(node, error),
            }
        }
    }

    fn handle_response(&mut self, node: NodeId, frame: ResponseFrame, frame_bytes: usize) {
        let ResponseFrame { id, response } = frame;
        let mut statistics = self.shared.statistics.lock();
        statistics.response_bytes += frame_bytes as u64;
        statistics.certificate_count += u64::from(matches!(response, Response::Certified(_)));
        drop(statistics);
        if let (ResponseFrame::CONNECTION_ID, Response::Refused(_, refusal)) = (id, &response) {
            return self.handle_connection_refusal(node, refusal);
        }
        let Some(attempt) = self.split_attempt(node, id, &response) else {
            return self.close_connection(node, "it answered an unknown request");
        };
        match (response, attempt.payload.clone()) {
            (Response::Refused(_, refusal), _) => self.handle_refusal(attempt, refusal),
            (Response::Certified(response), Payload::Certified(request)) => {
                self.record_latency(&attempt);
                self.queue_verification(attempt, request, response, frame_bytes);
            }
            (Response::ConsistencyProof(proof), Payload::Link(heads)) => {
                match heads.verify_link(&proof) {
                    Ok(()) => self.finish_job(&attempt.parts[0].jobs[0], Ok(Output::Link(proof))),
                    Err(error) => self.handle_verify_error(node, attempt.parts, error),
                }
            }
            (Response::ConsistencyProof(proof), Payload::LogRoot(head, size)) => {
                match head.verify_prefix(size, &proof) {
                    Ok((root, _)) => {
                        self.finish_job(&attempt.parts[0].jobs[0], Ok(Output::LogRoot(root)))
                    }
                    Err(error) => self.handle_verify_error(node, attempt.parts, error.into()),
                }
            }
            _ => {
                let error = InvalidProof::UnrequestedData(attempt.parts[0].shard);
                self.handle_verify_error(node, attempt.parts, error.into());
            }
        }
    }

    /// Removes the parts of request `id` that `response` names, or all if it names none of them.
    fn split_attempt(&mut self, node: NodeId, id: u64, response: &Response) -> Option<Attempt> {
        let attempt = self.attempts.get_mut(&id).filter(|attempt| attempt.node == node)?;
        let unanswered: ShardMask = attempt.parts.iter().map(|part| part.shard).collect();
        let named = match response {
            Response::Certified(response) => {
                let shards = response.answers.iter().map(|answer| answer.head.shard);
                shards.filter(|shard| unanswered.contains(*shard)).collect()
            }
            Response::Refused(shards, _) => *shards & unanswered,
            _ => unanswered,
        };
        if named.is_empty() || named == unanswered {
            self.pool.get_coordinator(node).attempt_counts[attempt.class as usize] -= 1;
            return self.attempts.remove(&id);
        }
        let parts = attempt.parts.extract_if(.., |part| named.contains(part.shard)).collect();
        Some(Attempt { parts, payload: attempt.payload.clone(), ..*attempt })
    }

    fn handle_timer(&mut self) {
        self.queue.remove_finished(self.now);
        self.release_retries();
        self.hedge_late_attempts();
        self.pool.expire_connector(self.now, &mut self.timer);
    }

    fn finish_job(&mut self, job: &Job, result: Result<Output, Error>) {
        self.wakers.extend(job.finish(result));
    }
}
