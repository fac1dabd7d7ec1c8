//! Gives the evidence of a fork or rollback to the shard's cell. See
//! `docs/internals/replication.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::wire::{Request, Response};
use freshledger_protocol::{FENCE_WITNESS_COUNT, Member, ShardId};
use freshledger_verifier::{ForkEvidence, InvalidProof, TrustedHead};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use super::discovery::send_request;
use crate::backoff::Backoff;
use crate::state::ClientState;
use crate::{Error, ForkReport, Unavailable};

const REPORT_TIMEOUT: Duration = Duration::from_secs(10);
const REPORT_BACKOFF: Backoff = Backoff::from_millis(200, 30_000);

/// Reports each fork that the tracker records until its cell has decided on it.
pub(crate) async fn report_forks_persistently(state: Arc<ClientState>) {
    loop {
        state.fork_reports.new_fork.notified().await;
        let mut failure_count = 0;
        while !report_recorded_forks(&state, REPORT_TIMEOUT).await {
            let delay = REPORT_BACKOFF.compute_delay(failure_count, &mut rand::rng());
            tokio::time::sleep(delay).await;
            failure_count += 1;
        }
    }
}

/// Reports the tracker's undecided forks, one at a time. Returns whether none is left.
pub(crate) async fn report_recorded_forks(state: &ClientState, timeout: Duration) -> bool {
    let mut is_complete = true;
    for shard in (0..state.shard_count).map(ShardId) {
        let Some(evidence) = state.trust.lock().tracker.find_fork(shard) else { continue };
        let is_decided = state.fork_reports.is_decided(&evidence);
        if !is_decided && let Err(error) = report_fork(state, &evidence, timeout).await {
            tracing::warn!(%evidence, %error, "cannot report the evidence to the cell");
            is_complete = false;
        }
    }
    is_complete
}

pub(crate) async fn report_fork(
    state: &ClientState,
    evidence: &ForkEvidence,
    timeout: Duration,
) -> Result<ForkReport, Error> {
    if state.fork_reports.is_disabled.load(Ordering::Relaxed) {
        return Ok(ForkReport::Disabled);
    }
    let (manifest, shard) = (state.get_manifest(), evidence.heads().larger().shard);
    let mut results = FuturesUnordered::new();
    let cells = manifest.cells.iter().filter(|cell| cell.shards.contains(shard));
    for member in cells.flat_map(|cell| &cell.members) {
        results.push(send_heads(state, member, evidence, timeout));
    }
    let (mut conflict_count, mut consistent_count, mut retired_count) = (0, 0, 0);
    let mut failure = Error::from(Unavailable::Timeout(shard));
    // Three fenced members leave no quorum, whether or not the others have heard of them.
    while conflict_count < QUORUM
        && let Some(result) = results.next().await
    {
        match result {
            Ok(true) => conflict_count += 1,
            Ok(false) => consistent_count += 1,
            Err(Error::InvalidInput(_)) if evidence.has_disjoint_members() => retired_count += 1,
            Err(error) => failure = error,
        }
    }
    let report = match (conflict_count, consistent_count) {
        (FENCE_WITNESS_COUNT.., _) => ForkReport::Fenced,
        (_, QUORUM..) => ForkReport::Consistent,
        _ if retired_count >= QUORUM => ForkReport::Retired,
        _ => return Err(failure),
    };
    state.fork_reports.decided.lock().insert(shard, (evidence.clone(), report));
    Ok(report)
}

/// Returns whether either head conflicts with the log of `member`.
async fn send_heads(
    state: &ClientState,
    member: &Member,
    evidence: &ForkEvidence,
    timeout: Duration,
) -> Result<bool, Error> {
    for head in [evidence.heads().larger(), evidence.heads().smaller()] {
        let TrustedHead::Certified(head) = head else { continue };
        let request = Request::ReportHead(Box::new(head.to_evidence()));
        match send_request(state, &member.address, Some(member.id), request, timeout).await? {
            Response::HeadChecked { is_conflict: true } => return Ok(true),
            Response::HeadChecked { is_conflict: false } => {}
            _ => return Err(Error::InvalidProof(InvalidProof::UnrequestedData(head.shard))),
        }
    }
    Ok(false)
}
