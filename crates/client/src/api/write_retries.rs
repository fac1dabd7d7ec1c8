//! Gives the retry of a [`Write`](freshledger_protocol::Write) its first outcome, where the nodes'
//! duplicate window cannot: the client would refuse it in the present state, or reissue it again.

use freshledger_protocol::Outcome;
use freshledger_verifier::{PendingWrite, RetrySearch, SearchStep, WriteRequest};
use freshledger_wire::schedule::Class;
use futures_util::future::join_all;

use super::Receipt;
use super::receipt::build_receipt;
use super::write_bodies::{adds_subgroup, find_move};
use super::write_pipeline::{IndexedResult, WritePipeline};
use crate::Error;

impl WritePipeline<'_> {
    /// Returns a search if the validity of `request` depends on the state, and it may be a retry.
    pub(super) fn prepare_retry_search(self, request: &WriteRequest) -> Option<Box<RetrySearch>> {
        let (body, shard_count) = (request.body(), self.context.state.shard_count);
        let is_needed = request.has_identity()
            && (find_move(body).is_some()
                || adds_subgroup(body)
                || body.list_conditions().next().is_some()
                || self.find_stray_ids(request).is_some())
            && self.validate_write(request).is_ok();
        is_needed.then(|| RetrySearch::new(request, shard_count))?.map(Box::new)
    }

    /// Replaces a refusal in `result` by the outcome of an earlier copy, if `search` finds one.
    pub(super) async fn resolve_refusal(
        self,
        search: Option<Box<RetrySearch>>,
        result: Result<Receipt, Error>,
    ) -> Result<Receipt, Error> {
        match (search, &result) {
            (Some(search), Err(Error::InvalidInput(_))) => {
                Box::pin(self.find_earlier_outcome(*search)).await.unwrap_or(result)
            }
            _ => result,
        }
    }

    /// Removes each write from `chunk` that is about to be reissued although an earlier call has done
    /// that. Its two expiries would differ, and so would its request ids.
    pub(super) async fn remove_repeated_reissues(
        self,
        chunk: &mut Vec<PendingWrite>,
    ) -> Vec<IndexedResult> {
        let searches = chunk.iter().map(|pending| async {
            let search = pending.begin_retry_search(self.context.state.shard_count)?;
            self.find_earlier_outcome(search).await
        });
        let (mut outcomes, mut results) = (join_all(searches).await.into_iter(), Vec::new());
        chunk.retain(|pending| {
            let outcome = outcomes.next().flatten();
            outcome.map(|outcome| results.push((pending.index(), outcome))).is_none()
        });
        results
    }

    /// Returns `None` if the log is proven to hold no copy.
    async fn find_earlier_outcome(self, mut search: RetrySearch) -> Option<Result<Receipt, Error>> {
        let context = self.context.with_class(Class::Read);
        loop {
            let request = search.build_request();
            let shard = request.shard;
            let step = context.certify_request(request).await.and_then(|results| {
                search.handle_results(&results.reads, &results.leaves).map_err(Error::InvalidProof)
            });
            match step {
                Ok(SearchStep::Incomplete) => {}
                Ok(SearchStep::NotFound) => return None,
                Ok(SearchStep::Found { receipt, size }) => {
                    return Some(match receipt.outcome {
                        Outcome::Rejected(cause) => Err(Error::Rejected(cause)),
                        _ => Ok(build_receipt(shard, size, receipt, search.body())),
                    });
                }
                Err(error) => return Some(Err(error)),
            }
        }
    }
}
