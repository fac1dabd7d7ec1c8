//! Gives the evidence of a fork or rollback to the shard's cell. See
//! `docs/internals/replication.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::wire::{Request, Response};
use freshledger_protocol::{FENCE_WITNESS_COUNT, InputError, Member, ShardId};
use freshledger_verifier::{ForkEvidence, InvalidProof, TrustedHead};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::backoff::Backoff;
use crate::state::ClientState;
use crate::tokio_runtime::send_request;
use crate::{Client, Error, Unavailable};

const REPORT_TIMEOUT: Duration = Duration::from_secs(10);
const REPORT_BACKOFF: Backoff = Backoff::from_millis(200, 30_000);

/// The result of [`Client::report_fork`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ForkReport {
    /// Enough members have durably fenced the shard that the others follow. It is their unproven claim.
    Fenced,
    /// The cell's log contains every certified head of the evidence.
    Consistent,
    /// [`Client::disable_fork_reports`] was called.
    Disabled,
}

#[derive(Default)]
pub(crate) struct ForkReports {
    new_fork: Notify,
    is_disabled: AtomicBool,
    /// For each shard, the last evidence on which its cell has decided, and the decision.
    decided: Mutex<BTreeMap<ShardId, (ForkEvidence, ForkReport)>>,
}

impl ForkReports {
    /// Notes that a certified head of `shard` has just conflicted with a trusted one. If the shard
    /// was fenced, a second restore may have erased the fence, so the evidence is reported again.
    pub(crate) fn schedule_report(&self, shard: ShardId) {
        self.decided
            .lock()
            .retain(|key, (_, report)| *key != shard || *report != ForkReport::Fenced);
        self.new_fork.notify_one();
    }

    fn is_decided(&self, evidence: &ForkEvidence) -> bool {
        let shard = evidence.heads().larger().shard;
        self.decided.lock().get(&shard).is_some_and(|(decided, _)| decided == evidence)
    }
}

impl Client {
    /// Gives `evidence` to all members of its shard's cell, which fence the shard if it is true.
    ///
    /// The client does this by itself for each fork in [`Self::list_background_errors`].
    pub async fn report_fork(&self, evidence: &ForkEvidence) -> Result<ForkReport, Error> {
        let state = self.begin_call().state;
        if *evidence.heads().larger().manifest().root_key() != state.root_key {
            return Err(InputError::new("evidence", "it belongs to another cluster").into());
        }
        report_fork(state, evidence, self.timeout()).await
    }

    /// Keeps this client and its clones from reporting forks, so that an operator can examine a
    /// rolled-back cell without fencing it. Other clients then stay exposed to the rollback, which
    /// is why reports are the default (`journal/fencing.md`).
    pub fn disable_fork_reports(&self) {
        self.begin_call().state.fork_reports.is_disabled.store(true, Ordering::Relaxed);
    }
}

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

async fn report_fork(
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
    let (mut conflict_count, mut consistent_count) = (0, 0);
    let mut failure = Error::from(Unavailable::Timeout(shard));
    // Three fenced members leave no quorum, whether or not the others have heard of them.
    while conflict_count < QUORUM
        && let Some(result) = results.next().await
    {
        match result {
            Ok(true) => conflict_count += 1,
            Ok(false) => consistent_count += 1,
            Err(error) => failure = error,
        }
    }
    let report = match (conflict_count, consistent_count) {
        (FENCE_WITNESS_COUNT.., _) => ForkReport::Fenced,
        (_, QUORUM..) => ForkReport::Consistent,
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
