//! The engine's part in a restore: the wait for the greetings, the hints, and follow-up proofs.

use std::sync::Arc;
use std::time::Instant;

use freshledger_protocol::schedule::Class;
use freshledger_protocol::{Read, ShardId};
use freshledger_verifier::{InvalidProof, VerifyError};

use super::cell::CellClient;
use super::context::Context;
use super::requests::SentRequest;
use super::tuning::GREETING_TIMEOUT;
use crate::job::{GroupHints, Job, Work};

/// Holds a restore's nonces until all its cells are connected. A greeting serves only later nonces,
/// and an allow combines records of several cells.
#[derive(Default)]
pub(super) struct GreetingBarrier {
    /// Since when some cells have been connected, and others with restore jobs have not.
    waiting_since: Option<Instant>,
}

impl GreetingBarrier {
    /// Returns whether jobs of the restore class must stay queued. A cell that remains unreachable
    /// delays them only once.
    pub(super) fn is_closed(&mut self, context: &mut Context, cells: &[CellClient]) -> bool {
        let is_connecting =
            |cell: &CellClient| !cell.pool.is_connected() && cell.has_queued_job(Class::Restore);
        let is_waiting =
            cells.iter().any(is_connecting) && cells.iter().any(|cell| cell.pool.is_connected());
        self.waiting_since = is_waiting.then(|| self.waiting_since.unwrap_or(context.now));
        self.waiting_since.is_some_and(|since| !context.has_reached(since + GREETING_TIMEOUT))
    }
}

/// Passes the hinted `reads` of `request` to the callers that still wait for hints.
pub(super) fn deliver_hints(request: &mut SentRequest, reads: Vec<Read>) {
    let Some(pending) = &request.pending else { return };
    let hints = Arc::new(GroupHints { nonce: pending.request().nonce, reads });
    for job in &mut request.jobs {
        let Some(sender) = job.hint_sender.take() else { continue };
        let is_head = matches!(&job.work, Work::Certify(request, _) if request.reads.is_empty());
        drop(sender.send((is_head.then_some(job.shard), Arc::clone(&hints))));
    }
}

/// Passes each of `jobs` its shard's element of `proofs`. The caller holds the head, and verifies it.
pub(super) fn deliver_state_proofs(
    context: &mut Context,
    jobs: &[Job],
    mut proofs: Vec<(ShardId, Vec<u8>)>,
) -> Result<(), VerifyError> {
    for job in jobs {
        let proof = proofs.iter_mut().find(|(shard, _)| *shard == job.shard);
        let (Work::FollowUp(.., reply), Some((_, proof))) = (&job.work, proof) else {
            return Err(InvalidProof::UnrequestedData(job.shard).into());
        };
        context.wakers.extend(reply.send_result(std::mem::take(proof)));
    }
    Ok(())
}
