//! Matches the parts of a gateway's answer with their jobs.

use freshledger_protocol::call::CallPart;
use freshledger_protocol::{NodeId, ShardId};

use super::cell::CellClient;
use super::context::Context;
use super::requests::SentRequest;

impl CellClient {
    /// Retries the jobs that `part` refuses, and returns the request with those that it decides.
    pub(super) fn take_decided_jobs(
        &mut self,
        context: &mut Context,
        node: NodeId,
        id: u64,
        part: &mut CallPart,
    ) -> Option<SentRequest> {
        let decided = self.requests.take_items(node, id, &mut part.decided)?;
        for (mut indexes, refusal) in std::mem::take(&mut part.refused) {
            let refused = self.requests.take_items(node, id, &mut indexes);
            if let Some(request) = refused.filter(|request| !request.jobs.is_empty()) {
                self.handle_item_refusal(context, request, refusal);
            }
        }
        if !decided.jobs.is_empty() {
            self.pool.record_answer(node, ShardId(0));
            self.record_latency(context.now, id, &decided, false);
            self.requests.release_stalled_requests(context.now, node, id, decided.class);
        }
        Some(decided)
    }
}
