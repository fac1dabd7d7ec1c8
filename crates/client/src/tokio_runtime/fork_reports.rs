//! Gives the evidence of a fork or rollback to the shard's cell. See
//! `docs/internals/replication.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{DISCARDED_HISTORY_REASON, Member, ShardId};
use freshledger_verifier::{ForkEvidence, InvalidProof, TrustedHead, TrustedManifest};
use freshledger_wire::{Request, Response};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use super::discovery::send_request;
use crate::backoff::Backoff;
use crate::fork_report_state::ReportedHeads;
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

/// Reports the undecided forks, one at a time. Returns whether none is left.
pub(crate) async fn report_recorded_forks(state: &ClientState, timeout: Duration) -> bool {
    let mut is_complete = true;
    for shard in (0..state.shard_count).map(ShardId) {
        let Some((evidence, heads)) = state.fork_reports.begin_attempt(shard) else { continue };
        if let Err(error) = report_fork(state, &evidence, heads, timeout).await {
            tracing::warn!(%evidence, %error, "cannot report the evidence to the cell");
            is_complete = false;
        }
    }
    is_complete
}

/// Reports to the shard's cell, and to its next cell if the shard has moved.
pub(crate) async fn report_fork(
    state: &ClientState,
    evidence: &ForkEvidence,
    heads: ReportedHeads,
    timeout: Duration,
) -> Result<ForkReport, Error> {
    if state.fork_reports.is_disabled.load(Ordering::Relaxed) {
        return Ok(ForkReport::Disabled);
    }
    let shard = evidence.heads().larger().shard;
    loop {
        let manifest = state.get_manifest();
        let result = report_to_cell(state, &manifest, evidence, heads, timeout).await;
        let is_moved =
            state.get_manifest().find_shard_cell(shard) != manifest.find_shard_cell(shard);
        // A shard moves only to a later cell, so the loop ends.
        if !is_moved {
            return result.inspect(|&report| state.fork_reports.record_decision(evidence, report));
        }
    }
}

async fn report_to_cell(
    state: &ClientState,
    manifest: &TrustedManifest,
    evidence: &ForkEvidence,
    heads: ReportedHeads,
    timeout: Duration,
) -> Result<ForkReport, Error> {
    let shard = evidence.heads().larger().shard;
    let heads = match heads {
        ReportedHeads::Both => vec![evidence.heads().larger(), evidence.heads().smaller()],
        ReportedHeads::Missing => vec![evidence.get_missing_head()],
    };
    let mut results = FuturesUnordered::new();
    let cells = manifest.cells.iter().filter(|cell| cell.shards.contains(shard));
    for member in cells.flat_map(|cell| &cell.members) {
        results.push(async {
            let result = send_heads(state, member, &heads, timeout).await;
            if let Err(error) = &result {
                follow_refusal(state, error);
            }
            result
        });
    }
    let (mut conflict_count, mut consistent_count, mut retired_count) = (0, 0, 0);
    let mut failure = Error::from(Unavailable::Timeout(shard));
    // Three fenced members can neither certify nor hand over the shard. Two leave three that can.
    while conflict_count < QUORUM
        && let Some(result) = results.next().await
    {
        match result {
            Ok(true) => conflict_count += 1,
            Ok(false) => consistent_count += 1,
            Err(Error::InvalidInput(_)) if evidence.has_disjoint_members() => retired_count += 1,
            Err(Error::InvalidInput(error))
                if error.to_string().contains(DISCARDED_HISTORY_REASON) =>
            {
                retired_count += 1
            }
            Err(error) => failure = error,
        }
    }
    match (conflict_count, consistent_count) {
        (QUORUM.., _) => Ok(ForkReport::Fenced),
        (_, QUORUM..) => Ok(ForkReport::Consistent),
        _ if retired_count >= QUORUM => Ok(ForkReport::Retired),
        _ => Err(failure),
    }
}

/// Adopts the manifest with which a member has refused a report because the shard has moved.
fn follow_refusal(state: &ClientState, error: &Error) {
    if let Error::Unavailable(Unavailable::Refused(_, Refusal::ManifestOutdated(manifest))) = error
        && let Err(error) = state.update_manifest(*manifest.clone())
    {
        tracing::warn!(%error, "a node sent an unusable manifest");
    }
}

/// Returns whether one of `heads` conflicts with the log of `member`.
async fn send_heads(
    state: &ClientState,
    member: &Member,
    heads: &[&TrustedHead],
    timeout: Duration,
) -> Result<bool, Error> {
    for head in heads {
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
