//! Moves a late request to the other connection, if there is evidence that its node is the cause.
//!
//! Lateness alone is no such evidence: in an overload every request is late, and copies would add
//! to it. A job moves only on its first attempt, and its first request is abandoned.

use std::time::Duration;

use freshledger_protocol::NodeId;
use freshledger_protocol::schedule::Class;

use super::cell::CellClient;
use super::context::Context;
use super::requests::SentRequest;
use super::tuning::{OVERTAKEN_REQUEST_INTERVAL, OVERTAKING_REQUEST_COUNT};
use crate::Unavailable;
use crate::job::Work;

/// Returns whether any node answers `request` from its state alone. A write may wait for an
/// election, and a read of leaves for the archive.
fn is_state_read(request: &SentRequest) -> bool {
    request.class == Class::Read
        && (request.jobs.iter())
            .all(|job| matches!(&job.work, Work::Certify(shard, _) if shard.leaf_read.is_none()))
}

impl CellClient {
    pub(super) fn move_late_requests(&mut self, context: &mut Context) {
        while let Some((node, id, is_slow)) = self.find_late_request(context) {
            let request = self.requests.remove_request(node, id).expect("it was just found");
            if !is_slow {
                self.next_overtaken_id = context.last_request_id + OVERTAKEN_REQUEST_INTERVAL;
                self.pool.record_refusal(context, node, request.list_shards(), true);
            }
            let error = Unavailable::SilentNode(node).into();
            self.retry_jobs(context, request.jobs, error, Duration::ZERO);
        }
    }

    /// Finds a late request whose node is reported as slow, or has answered many later ones.
    /// Returns that node, the request's id, and whether the node is reported as slow.
    fn find_late_request(&self, context: &mut Context) -> Option<(NodeId, u64, bool)> {
        let may_overtake = context.last_request_id >= self.next_overtaken_id;
        self.pool.list_with_alternative().find_map(|connection| {
            let is_slow = connection.is_slow();
            let is_overtaken =
                |id: u64| may_overtake && id + OVERTAKING_REQUEST_COUNT <= connection.answered_id;
            let (id, request) = (self.requests.list_requests(connection.node))
                .take_while(|(id, _)| is_slow || is_overtaken(*id))
                .filter(|(_, request)| is_slow || is_state_read(request))
                .find(|(_, request)| request.jobs.iter().all(|job| job.failure_count == 0))?;
            let is_late = context.has_reached(request.sent_at + connection.suspicion_delay);
            is_late.then_some((connection.node, id, is_slow))
        })
    }
}
