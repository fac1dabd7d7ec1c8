//! Checks the role of a write's actor before each attempt.
//!
//! The attempt's base and its time precede the check. So the document's shard rejects it after a change
//! to its own deciding grant or block, and otherwise once the check is 400 ms old by the cell's clocks.

use std::time::Duration;

use freshledger_planner::PlannedCheck;
use freshledger_protocol::{
    DocumentChange, InputError, Principal, Rejection, ShardId, UnixTime, WriteBody,
};
use freshledger_verifier::{CheckResult, Decision, Goals, PendingWrite};

use super::checks::CheckCall;
use super::unwrap_single;
use super::write_pipeline::WritePipeline;
use crate::Error;

/// The writes with a required role in one chunk. The checks of all shards' chunks must end well before
/// they expire.
pub(super) const CHUNK_CHECK_COUNT_MAX: usize = 32;

impl WritePipeline<'_> {
    /// Keeps the writes of `chunk` whose actors have any required role, and returns the index and the error
    /// of each other. All are for `shard`.
    pub(super) async fn prove_roles(
        self,
        shard: ShardId,
        chunk: &mut Vec<PendingWrite>,
    ) -> Vec<(usize, Error)> {
        let start = self.read_check_start(shard, chunk[0].body()).await;
        let checks = chunk.iter().filter(|_| start.is_ok()).filter_map(plan_check);
        let mut results = CheckCall::new(self.context, checks).run_steps().await.into_iter();
        let mut errors = Vec::new();
        chunk.retain_mut(|pending| {
            if pending.get_required_role().is_none() {
                return true;
            }
            let proof = start.clone().and_then(|start| {
                prove_role(pending, &results.next().expect("each check has a result")?, start)
            });
            proof.map_err(|error| errors.push((pending.index(), error))).is_ok()
        });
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

    /// Returns a size of `shard`, which holds the object of `body`, and a time that its cell has reached.
    async fn read_check_start(
        self,
        shard: ShardId,
        body: &WriteBody,
    ) -> Result<(u64, UnixTime), Error> {
        if !self.prove_index(shard).await?.has_index {
            let reason = "nothing was written: a required role needs format version 5; run `cluster upgrade`";
            return Err(InputError::new("format_version", reason).into());
        }
        let time = self.read_start_time(body.compute_object_key()).await?;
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
