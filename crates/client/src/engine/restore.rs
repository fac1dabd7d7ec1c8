//! The engine's part in a restore: the wait for the greetings, the hints, and follow-up proofs.

use std::sync::Arc;
use std::time::Instant;

use freshledger_protocol::{Read, ShardId};
use freshledger_verifier::{InvalidProof, VerifyError};
use freshledger_wire::schedule::Class;

use super::cell::CellClient;
use super::context::Context;
use super::requests::SentRequest;
use super::timers::Timer;
use super::tuning::GREETING_TIME_DIVISOR;
use crate::job::{GroupHints, Job, Work};

/// Holds a restore's nonces until all its cells are connected. A greeting serves only later nonces,
/// and an allow combines records of several cells.
#[derive(Default)]
pub(super) struct GreetingBarrier {
    /// The end of the wait, while some cells are connected and others with restore jobs are not.
    opens_at: Option<Instant>,
}

impl GreetingBarrier {
    /// Returns whether jobs of the restore class must stay queued. A cell that remains unreachable
    /// delays them only once.
    pub(super) fn is_closed(&mut self, context: &mut Context, cells: &[CellClient]) -> bool {
        let connecting = cells.iter().filter(|cell| !cell.pool.is_connected());
        context.ranks.is_refused = connecting.clone().any(|cell| cell.pool.is_restore_refused());
        let admission_time = connecting.clone().filter_map(|cell| cell.pool.find_admission_time());
        if let Some(time) = admission_time.max() {
            // The items of a cell with spare capacity must not fail with a restore that cannot be whole.
            let mut connected = cells.iter().filter(|cell| cell.pool.is_connected());
            let is_each_busy =
                connected.clone().map(|cell| cell.pool.was_queued).min() == Some(true);
            if (context.ranks.is_refused && !is_each_busy)
                || !connected.all(CellClient::has_only_new_restores)
            {
                self.opens_at = Some(context.now);
            } else if self.opens_at.is_none_or(|opens_at| context.now < opens_at)
                && !context.has_reached(Timer::Wait, time)
            {
                // The other cells' work would be wasted if this one never admitted the call.
                self.opens_at = None;
                return true;
            }
        }
        let awaited = connecting.filter(|cell| !cell.pool.uses_avoided_node(context));
        let deadline = awaited.filter_map(|cell| cell.find_queued_deadline(Class::Restore)).min();
        let deadline = deadline.filter(|_| cells.iter().any(|cell| cell.pool.is_connected()));
        self.opens_at = deadline.map(|deadline| {
            let opens_at = context.now + (deadline - context.now) / GREETING_TIME_DIVISOR;
            self.opens_at.map_or(opens_at, |earlier| earlier.min(opens_at))
        });
        self.opens_at.is_some_and(|opens_at| !context.has_reached(Timer::Wait, opens_at))
    }
}

/// Passes the hinted `reads` of `request` to the callers that still wait for hints.
pub(super) fn deliver_hints(request: &mut SentRequest, reads: Vec<Read>) {
    let nonce = match (&request.pending, &request.jobs[0].work) {
        (Some(pending), _) => pending.request().nonce,
        (None, Work::FollowUp(nonce, ..)) => *nonce,
        (None, _) => return,
    };
    let hints = Arc::new(GroupHints { nonce, reads });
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
