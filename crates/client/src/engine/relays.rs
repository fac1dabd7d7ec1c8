//! Sends a gateway's [relayed requests](crate::relay), and passes their responses on.
//!
//! They wait for neither credit nor a batch, because a gateway bounds its own rounds.

use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{NodeId, ShardMask};
use freshledger_wire::{FULL_CELL_REASON, Response};

use super::cell::CellClient;
use super::context::Context;
use super::queue::Batch;
use super::requests::list_named_shards;
use crate::job::Work;
use crate::relay::{Relay, RelayEvent};

impl CellClient {
    pub(super) fn send_relays(&mut self, context: &mut Context) {
        for mut job in std::mem::take(&mut self.relays.jobs) {
            let Work::Relay(relay) = &mut job.work else {
                unreachable!("only relays are queued here")
            };
            if context.now >= job.deadline {
                continue;
            }
            let follow_up_nonce = relay.find_follow_up().map(|request| request.nonce);
            let node = follow_up_nonce
                .and_then(|nonce| self.relays.find_nonce_node(nonce))
                .filter(|node| self.pool.find_connection(*node).is_some())
                .or_else(|| self.pool.route_without_delay(context, relay.unanswered_shards));
            let Some(node) = node else {
                if self.pool.is_unreachable(context) {
                    let shards = std::mem::take(&mut relay.unanswered_shards);
                    (relay.sink)(RelayEvent::Failed(shards, Refusal::Unreachable(self.shards)));
                } else {
                    self.relays.jobs.push(job);
                }
                continue;
            };
            if let Some(request) = relay.find_certified() {
                self.relays.record_nonce(request.nonce, node);
            }
            let (class, mut batch) = (job.class, Batch::default());
            batch.add_job(job);
            self.send_batch(context, node, class, batch);
            self.pool.maintain_connections(context);
        }
    }

    /// Takes a `response` to the relayed request `id`.
    pub(super) fn handle_relayed_response(
        &mut self,
        context: &mut Context,
        node: NodeId,
        id: u64,
        mut response: Response,
    ) {
        if let (Response::Certified(response), Some(connection)) =
            (&mut response, self.pool.find_connection(node))
        {
            // With it, the gateway can send its own clients the short form of each link.
            for answer in &mut response.answers {
                answer.hints.frontier = connection.decoder.find_frontier(answer.head.shard);
            }
        }
        let Some(request) = self.requests.find_request(node, id) else { return };
        let Work::Relay(relay) = &mut request.jobs[0].work else { return };
        let shards = match response {
            Response::Certified(_)
            | Response::StateProofs(..)
            | Response::ConsistencyProof(_)
            | Response::Manifest(_)
            | Response::Roster(_)
            | Response::Refused(..) => list_named_shards(&response, relay.unanswered_shards),
            _ => ShardMask::EMPTY,
        };
        relay.unanswered_shards = relay.unanswered_shards - shards;
        let is_refused = matches!(response, Response::Refused(..));
        if let Response::Refused(_, refusal) = response {
            if shows_faulty_node(context, relay, &refusal) {
                self.pool.record_refusal(context, node, shards, refusal == Refusal::Lagging);
            }
            (relay.sink)(RelayEvent::Failed(shards, refusal));
        } else {
            if matches!(response, Response::Certified(_)) {
                context.statistics.certificate_count += 1;
                shards.iter().for_each(|shard| self.pool.record_answer(node, shard));
            }
            (relay.sink)(RelayEvent::Response(node, response));
        }
        if relay.unanswered_shards.is_empty()
            && let Some(request) = self.requests.remove_request(node, id)
        {
            self.record_latency(context.now, id, &request, is_refused);
        }
    }
}

/// Returns whether another node might have answered `relay`. It adopts a manifest in `refusal`.
fn shows_faulty_node(context: &Context, relay: &Relay, refusal: &Refusal) -> bool {
    let Some(request) = relay.find_certified() else { return false };
    match refusal {
        Refusal::ManifestOutdated(signed) => !(context.state.update_manifest((**signed).clone()))
            .is_ok_and(|manifest| manifest.version > request.manifest_version),
        Refusal::Storage(reason) => reason != FULL_CELL_REASON,
        // One client's credential or input must not replace the connections of all.
        Refusal::Overloaded { .. } | Refusal::Unauthorized(_) | Refusal::Invalid(_) => false,
        _ => true,
    }
}
