//! Checks the role of a write's actor before each attempt.
//!
//! The attempt's base and its time precede the check. So the document's shard rejects it after a change
//! to its own deciding grant or block, and otherwise once the check is 400 ms old by the cell's clocks.

use std::collections::VecDeque;
use std::time::Duration;

use freshledger_planner::PlannedCheck;
use freshledger_protocol::limits::ATTEMPT_LIFETIME_MAX;
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{
    DocumentChange, InputError, LeafContent, LeafRead, Principal, Rejection, RequestId, ShardId,
    UnixTime, Write, WriteBody,
};
use freshledger_verifier::{CheckResult, Decision, Goals, PendingWrite, WriteRequest};
use freshledger_wire::schedule::Class;
use futures_util::future::join_all;
use rand::RngExt;

use super::checks::CheckCall;
use super::role_pacing::RolePacing;
use super::write_pipeline::WritePipeline;
use super::{Receipt, unwrap_single};
use crate::Error;
use crate::call::CallContext;

/// A cell that certifies no head in this time, while another does, counts as stopped.
const OUTAGE_SILENCE_MIN: Duration = Duration::from_millis(500);
/// The detection of an outage takes at most this fraction of a call's timeout.
const OUTAGE_DETECTION_FRACTION_MAX: f64 = 0.2;

impl WritePipeline<'_> {
    /// Keeps the writes of `chunk` whose actors have any required role. Returns the index and the error of
    /// each other, and of each write that it removes from `queue`. All are for `shard`.
    pub(super) async fn prove_roles(
        self,
        shard: ShardId,
        chunk: &mut Vec<PendingWrite>,
        queue: &mut VecDeque<PendingWrite>,
        pacing: &mut RolePacing,
    ) -> Vec<(usize, Error)> {
        let mut errors = Vec::new();
        let remaining_time = self.context.deadline - self.context.runtime.get_time();
        let timeout = *pacing.initial_timeout.get_or_insert(remaining_time);
        while chunk.iter().any(|it| it.get_required_role().is_some()) {
            let is_only_work = queue.is_empty()
                && !self.has_successors
                && chunk.iter().all(|it| it.get_required_role().is_some());
            let check_count = chunk.iter().filter(|it| it.get_required_role().is_some()).count();
            let permit = pacing.acquire_permit(self.context, shard, check_count).await;
            let checker = if is_only_work { self } else { self.with_context(self.halve_timeout()) };
            let start = checker.read_check_start(shard, chunk).await;
            let detects_outage = chunk.len() + queue.len() > 1 && !pacing.has_seen_outage;
            let checks = chunk.iter().filter(|_| start.is_ok()).filter_map(plan_check);
            let outage = async {
                self.wait_for_outage(shard, timeout).await;
                if let Some(permit) = permit {
                    permit.record_outage(self.context.runtime.get_time());
                }
                if !detects_outage {
                    std::future::pending().await
                }
            };
            let results = tokio::select! {
                biased;
                results = CheckCall::new(checker.context, checks).run_steps() => results,
                () = outage => {
                    pacing.has_seen_outage = true;
                    errors.extend(self.remove_uncheckable_writes(chunk, queue).await);
                    continue;
                }
            };
            let mut results = results.into_iter();
            chunk.retain_mut(|pending| {
                if pending.get_required_role().is_none() {
                    return true;
                }
                let proof = start.clone().and_then(|start| {
                    prove_role(pending, &results.next().expect("each check has a result")?, start)
                });
                proof.map_err(|error| errors.push((pending.index(), error))).is_ok()
            });
            break;
        }
        errors
    }

    /// Returns if checks that begin now have expired, and a cell is then silent although that of `shard` answers.
    /// Checks can also be slow from their own load, which more checks would increase. A short `timeout`
    /// shortens both waits.
    async fn wait_for_outage(self, shard: ShardId, timeout: Duration) {
        let (runtime, state) = (self.context.runtime, self.context.state);
        let mut shards = vec![shard];
        let manifest = state.get_manifest();
        let other_cells = manifest.cells.iter().filter(|cell| !cell.shards.contains(shard));
        shards.extend(other_cells.filter_map(|cell| cell.shards.iter().next()));
        if shards.len() > 1 {
            let ratio = timeout.div_duration_f64(ATTEMPT_LIFETIME_MAX + OUTAGE_SILENCE_MIN);
            let scale = (OUTAGE_DETECTION_FRACTION_MAX * ratio).min(1.0);
            let add_wait = |wait: Duration| runtime.get_time() + wait.mul_f64(scale);
            runtime.sleep_until(add_wait(ATTEMPT_LIFETIME_MAX)).await;
            let deadline = self.context.deadline.min(add_wait(OUTAGE_SILENCE_MIN));
            let context = CallContext { deadline, ..self.context };
            let heads = shards.iter().map(|it| context.certify_request(ShardRequest::new(*it, 0)));
            let heads = join_all(heads).await;
            if heads[0].is_ok() && heads.iter().any(Result::is_err) {
                return;
            }
        }
        std::future::pending().await
    }

    /// Runs the checks of `chunk` and of `queue` together, and removes each write whose check fails. So a
    /// stopped cell is awaited once, and not by every chunk. Returns their indexes and errors.
    async fn remove_uncheckable_writes(
        self,
        chunk: &mut Vec<PendingWrite>,
        queue: &mut VecDeque<PendingWrite>,
    ) -> Vec<(usize, Error)> {
        let checks = chunk.iter().chain(&*queue).filter_map(plan_check);
        let mut results =
            CheckCall::new(self.halve_timeout(), checks).run_steps().await.into_iter();
        let mut errors = Vec::new();
        let mut is_checkable = |pending: &PendingWrite| {
            let error = pending.get_required_role().and_then(|_| results.next()?.err());
            error.map(|error| errors.push((pending.index(), error))).is_none()
        };
        chunk.retain(&mut is_checkable);
        queue.retain(is_checkable);
        errors
    }

    /// Returns the grantee on the document of `body` that gives the client's actor its highest role, if the
    /// client requires a role and that grant is not inherited.
    pub(super) async fn find_actor_grantee(
        self,
        body: &WriteBody,
    ) -> Result<Option<Principal>, Error> {
        let (Some(actor), Some(_), Some(document)) =
            (self.client.get_actor(), self.client.get_required_role(), body.find_document())
        else {
            return Ok(None);
        };
        let check = PlannedCheck::with_goals(document, actor.clone(), Goals::ALL);
        let results = CheckCall::new(self.context, std::iter::once(check)).run_steps().await;
        let grant = unwrap_single(results)?.grant;
        Ok(grant.filter(|it| it.inherited_from.is_none()).map(|it| it.principal))
    }

    /// Writes `body` under the check of the `previous` write to its document, which may itself have ended the
    /// actor's role. The base follows that leaf and the check keeps its expiry, so any other loss of the role
    /// has the usual bounds. After a rejection for either, the actor needs the role anew.
    pub(super) async fn write_under_check_of(
        self,
        previous: &Receipt,
        body: WriteBody,
    ) -> Result<Receipt, Error> {
        let &Receipt { shard, leaf_index, .. } = previous;
        let leaf_read = Some(LeafRead::Range { start: leaf_index, count: 1 });
        let request = ShardRequest { leaf_read, ..ShardRequest::new(shard, 0) };
        let results = self.context.with_class(Class::Narrowing).certify_request(request).await?;
        let leaf = results.leaves.first().and_then(|leaf| leaf.decode().ok());
        // A recovery may have replaced the leaf.
        if let Some(LeafContent::Write { write, .. }) = leaf.map(|leaf| leaf.content)
            && write.get_role_condition().is_some()
            && write.body.find_document() == body.find_document()
            && write.actor.as_ref().map(|actor| &actor.principal) == self.client.get_actor()
        {
            let (request_id, base_size) =
                (RequestId(self.create_generator().random()), leaf_index + 1);
            let write = Write { request_id, base_size, body: body.clone(), ..write };
            let pending =
                PendingWrite::new(0, WriteRequest::from_write(write, *results.head.head()));
            match unwrap_single(self.write_to_shard(shard, [pending].into()).await).1 {
                Err(Error::Rejected(Rejection::Expired | Rejection::StaleBase)) => {}
                result => return result,
            }
        }
        self.write_one(body.into()).await
    }

    /// Returns a size of `shard`, which holds the objects of `chunk`, and a time that its cell has reached.
    async fn read_check_start(
        self,
        shard: ShardId,
        chunk: &[PendingWrite],
    ) -> Result<(u64, UnixTime), Error> {
        if !self.prove_index(shard).await?.has_index {
            let reason = "nothing was written: a required role needs format version 5; run `cluster upgrade`";
            return Err(InputError::new("format_version", reason).into());
        }
        let has_expired = chunk.iter().any(PendingWrite::has_expired_check);
        let time = self.read_cell_time(chunk[0].body().compute_object_key(), has_expired).await?;
        Ok((self.context.get_base_size(shard, Duration::MAX).await?.0, time))
    }
}

fn plan_check(pending: &PendingWrite) -> Option<PlannedCheck> {
    let ((actor, role), body) = (pending.get_required_role()?, pending.body());
    let goals = if is_valid_in_trash(body) { Goals::ALL } else { Goals::for_decision(role) };
    Some(PlannedCheck::with_goals(body.find_document()?, actor.clone(), goals))
}

fn prove_role(
    pending: &mut PendingWrite,
    check: &CheckResult,
    (size, time): (u64, UnixTime),
) -> Result<(), Error> {
    let grant = match check.decision {
        Decision::Deleted => return Err(Error::Rejected(Rejection::DocumentDeleted)),
        Decision::Allowed(_) => check.grant.as_deref(),
        Decision::Trashed if is_valid_in_trash(pending.body()) => check.grant.as_deref(),
        Decision::Trashed | Decision::Denied => None,
    };
    pending.prove_role(grant, size, time).map_err(Error::Rejected)
}

/// Returns whether the role that an actor would have outside the trash counts for `body`. An untrash
/// permits no other widening in its write, because an ancestor may stay in the trash.
fn is_valid_in_trash(body: &WriteBody) -> bool {
    let mut body = body.clone();
    if let WriteBody::Document { changes, .. } = &mut body {
        changes.retain(|change| *change != DocumentChange::Untrash);
    }
    body.is_only_narrowing()
}
