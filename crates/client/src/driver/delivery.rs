//! Verifies responses in parallel, then links and delivers their answers in order of arrival.

use std::collections::{BTreeMap, VecDeque};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use freshledger_merkle::Hash;
use freshledger_protocol::wire::CertifiedResponse;
use freshledger_protocol::{NodeId, ShardId, ShardMask};
use freshledger_verifier::{
    Acceptance, CertifiedAnswer, HeadPair, InvalidProof, PendingRequest, SignatureCache,
    UnlinkedAnswer, VerifiedAnswer, VerifyError,
};
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use super::{Attempt, Driver, Part};
use crate::Error;
use crate::call::Scope;
use crate::job::{Output, Work};

/// Responses that arrive together usually share a certificate, which one task verifies only once.
/// Beyond this many bytes, about half a millisecond of work, another task takes over.
const TASK_BYTES: usize = 128 << 10;
const LINK_TIMEOUT: Duration = Duration::from_secs(5);

/// A response with the parts that it claims to answer.
struct Reply {
    attempt: Attempt,
    request: Arc<PendingRequest>,
    response: CertifiedResponse,
}

struct VerifiedReply {
    attempt: Attempt,
    answers: Result<Vec<VerifiedAnswer>, VerifyError>,
    recorded: Option<Box<CertifiedResponse>>,
}

/// The jobs that one shard's answer is for.
struct Recipient {
    node: NodeId,
    sent_at: Instant,
    part: Part,
    /// The whole response, for a [`Work::Recorded`].
    recorded: Option<Box<CertifiedResponse>>,
}

/// A shard's proof, and the answer that waits for it unless it only detects a fork.
type LinkResult = (ShardId, Result<Vec<Hash>, Error>, Option<(Recipient, UnlinkedAnswer)>);

#[derive(Default)]
pub(super) struct Deliveries {
    unverified: Vec<Reply>,
    unverified_bytes: usize,
    verifications: VecDeque<JoinHandle<Vec<VerifiedReply>>>,
    links: FuturesUnordered<BoxFuture<'static, LinkResult>>,
    /// The shards with a link that only detects a fork. One at a time is enough: the heads that
    /// cross in a burst come from one connection, and each is linked to the one before.
    background_link_shards: ShardMask,
    /// Answers behind one that waits for a link. Each is linked to the one before on its connection.
    blocked: BTreeMap<(NodeId, ShardId), Vec<(Recipient, VerifiedAnswer)>>,
}

impl Deliveries {
    pub(super) fn is_verifying(&self) -> bool {
        !self.verifications.is_empty()
    }

    fn take_unverified(&mut self) -> Vec<Reply> {
        self.unverified_bytes = 0;
        std::mem::take(&mut self.unverified)
    }
}

impl Reply {
    fn verify(self, cache: &SignatureCache) -> VerifiedReply {
        let Self { attempt, request, response } = self;
        let first_part = &attempt.parts[0];
        let is_recorded = first_part.jobs.iter().any(|job| matches!(job.work, Work::Recorded(_)));
        let recorded = is_recorded.then(|| Box::new(response.clone()));
        let answers = request.verify_response(response, cache).and_then(|answers| {
            // The verifier does not know which shards an earlier response has already answered.
            let shards = answers.iter().map(VerifiedAnswer::shard);
            let is_expected = shards.eq(attempt.parts.iter().map(|part| part.shard));
            let error = InvalidProof::UnrequestedData(first_part.shard);
            if is_expected { Ok(answers) } else { Err(error.into()) }
        });
        VerifiedReply { attempt, answers, recorded }
    }
}

impl Driver {
    pub(super) fn queue_verification(
        &mut self,
        attempt: Attempt,
        request: Arc<PendingRequest>,
        response: CertifiedResponse,
        frame_bytes: usize,
    ) {
        // Another node's head would cross with the replies of the node in use.
        if attempt.is_probe && attempt.node != self.pool.coordinators[0].node {
            return;
        }
        self.deliveries.unverified.push(Reply { attempt, request, response });
        self.deliveries.unverified_bytes += frame_bytes;
        if self.deliveries.unverified_bytes >= TASK_BYTES {
            self.start_verification();
        }
    }

    fn start_verification(&mut self) {
        let replies = self.deliveries.take_unverified();
        let (shared, cell_index) = (Arc::clone(&self.shared), self.cell_index);
        self.deliveries.verifications.push_back(tokio::spawn(async move {
            let cache = &shared.cells[cell_index].signatures;
            replies.into_iter().map(|reply| reply.verify(cache)).collect()
        }));
    }

    pub(super) fn poll_deliveries(&mut self, context: &mut Context<'_>) {
        if self.deliveries.verifications.is_empty() {
            // Below `TASK_BYTES`, handing the replies to another core costs more than it saves.
            for reply in self.deliveries.take_unverified() {
                self.handle_verified(reply.verify(&self.shared.cells[self.cell_index].signatures));
            }
        } else if !self.deliveries.unverified.is_empty() {
            self.start_verification();
        }
        while let Some(task) = self.deliveries.verifications.front_mut()
            && let Poll::Ready(result) = Pin::new(task).poll(context)
        {
            self.deliveries.verifications.pop_front();
            // A task fails only if it panics or the runtime stops. Its jobs then time out.
            result.into_iter().flatten().for_each(|reply| self.handle_verified(reply));
        }
        while let Poll::Ready(Some(result)) = self.deliveries.links.poll_next_unpin(context) {
            self.handle_link(result);
        }
    }

    fn handle_verified(&mut self, reply: VerifiedReply) {
        let VerifiedReply { attempt: Attempt { node, sent_at, parts, .. }, answers, mut recorded } =
            reply;
        match answers {
            Ok(answers) => {
                for (part, answer) in parts.into_iter().zip(answers) {
                    let recipient = Recipient { node, sent_at, part, recorded: recorded.take() };
                    self.accept_answer(recipient, answer);
                }
            }
            Err(error) => self.handle_verify_error(node, parts, error),
        }
    }

    fn accept_answer(&mut self, recipient: Recipient, answer: VerifiedAnswer) {
        let (node, shard) = (recipient.node, recipient.part.shard);
        if let Some(blocked) = self.deliveries.blocked.get_mut(&(node, shard)) {
            return blocked.push((recipient, answer));
        }
        let acceptance = self.shared.trust.lock().accept_answer(answer, recipient.sent_at);
        match acceptance {
            Ok(Acceptance::Delivered(answer)) => self.deliver_answer(recipient, answer),
            Ok(Acceptance::NeedsLink(answer)) if recipient.part.is_awaited(self.now) => {
                self.deliveries.blocked.insert((node, shard), Vec::new());
                self.start_link(answer.heads().clone(), Some((recipient, answer)));
            }
            Ok(Acceptance::NeedsLink(answer)) => self.start_link(answer.heads().clone(), None),
            Ok(Acceptance::Superseded(heads)) => {
                heads.into_iter().for_each(|heads| self.start_link(heads, None));
                let reason = format!("a newer head of shard {shard} superseded the answer");
                self.retry_parts(vec![recipient.part], Error::Unavailable(reason), Duration::ZERO);
            }
            Err(error) => self.handle_verify_error(node, vec![recipient.part], error),
        }
    }

    /// Requests the proof as a job of this same driver, so it is retried and hedged like any other.
    fn start_link(&mut self, heads: HeadPair, waiting: Option<(Recipient, UnlinkedAnswer)>) {
        let shard = heads.smaller().shard;
        if waiting.is_none() {
            if self.deliveries.background_link_shards.contains(shard) {
                return;
            }
            self.deliveries.background_link_shards.insert(shard);
        }
        let (shared, deadline) = (Arc::clone(&self.shared), self.now + LINK_TIMEOUT);
        self.deliveries.links.push(Box::pin(async move {
            let scope = Scope { shared: &shared, deadline, is_bulk: false };
            let output = scope.run_job(shard, Work::Link(heads)).await;
            let proof = output.map(|output| match output {
                Output::Link(proof) => proof,
                _ => unreachable!("the output matches the work"),
            });
            (shard, proof, waiting)
        }));
    }

    fn handle_link(&mut self, (shard, proof, waiting): LinkResult) {
        let Some((recipient, answer)) = waiting else {
            return self.deliveries.background_link_shards.remove(shard);
        };
        let blocked = self.deliveries.blocked.remove(&(recipient.node, shard));
        match proof.and_then(|proof| Ok(answer.verify_link(&proof)?)) {
            Ok(answer) => self.accept_answer(recipient, answer),
            Err(error) => self.retry_parts(vec![recipient.part], error, Duration::ZERO),
        }
        for (recipient, answer) in blocked.into_iter().flatten() {
            self.accept_answer(recipient, answer);
        }
    }

    fn deliver_answer(&mut self, recipient: Recipient, answer: CertifiedAnswer) {
        let Recipient { part, mut recorded, .. } = recipient;
        let head = answer.head().clone();
        let mut results = answer.into_results();
        let (mut proven_reads, mut receipts) =
            (results.reads.into_iter(), results.writes.into_iter());
        for job in &part.jobs {
            let output = match &job.work {
                Work::Head => Output::Head(head.clone()),
                Work::Reads(reads) => {
                    Output::Reads(proven_reads.by_ref().take(reads.len()).collect())
                }
                Work::Writes(writes) => {
                    Output::Writes(head.clone(), receipts.by_ref().take(writes.len()).collect())
                }
                Work::Leaves(_) => {
                    Output::Leaves(head.clone(), std::mem::take(&mut results.leaves))
                }
                Work::Recorded(_) => Output::Recorded(recorded.take().expect("it was recorded")),
                Work::Link(_) | Work::LogRoot(..) => {
                    unreachable!("a consistency proof is not part of a certified request")
                }
            };
            self.finish_job(job, Ok(output));
        }
    }
}
