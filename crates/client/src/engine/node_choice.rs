//! Chooses the connection for a shard, the one to keep, and the candidates for a new one. It changes no state.
//!
//! All of a shard's requests go to one node at a time. Heads on one connection arrive in order and
//! linked, whereas answers that cross between connections cost a further round trip.

use std::time::Instant;

use freshledger_protocol::{NodeId, ShardMask};
use freshledger_wire::Endpoint;

use super::connection::Connection;
use super::tuning::CONNECTION_COUNT_MAX;

/// Returns the best node for `shards`, and whether a new connection would be better.
pub(super) fn choose_node(connections: &[Connection], shards: ShardMask) -> Option<(NodeId, bool)> {
    let ranked = connections.iter().map(|it| {
        let refused_at = it.refused_at.filter(|_| !(it.refused_shards & shards).is_empty());
        ((it.is_down(), refused_at, it.is_unresponsive()), it.is_slow(), it.node)
    });
    let (defects, _, node) = ranked.min_by_key(|&(defects, is_slow, _)| (defects, is_slow))?;
    Some((node, defects != Default::default()))
}

/// Returns the node whose connection stays when another one opens: the newest of the best.
/// Of two expired connections, the one with an unanswered request stays.
pub(super) fn choose_kept_node(connections: &[Connection], now: Instant) -> Option<NodeId> {
    let connections = connections.iter().rev().filter(|it| !it.is_down() && !it.is_unresponsive());
    connections
        .min_by_key(|it| {
            (it.rank_defects(now), it.is_slow(), it.has_expired(now) && !it.is_awaiting_frame())
        })
        .map(|connection| connection.node)
}

/// Returns whether the first connection must become the spare. An expired one does so before it is
/// replaced, so that its requests end before it closes.
pub(super) fn must_prefer_spare(connections: &[Connection], now: Instant) -> bool {
    let [first, spare] = connections else { return false };
    (first.has_expired(now) || (first.is_late() && !spare.is_late())) && !spare.has_defect(now)
}

pub(super) fn needs_new_connection(connections: &[Connection], now: Instant) -> bool {
    connections.len() < CONNECTION_COUNT_MAX
        || connections.iter().any(|connection| connection.has_defect(now))
        || connections.iter().all(Connection::is_slow)
}

/// Lists the `members` without a connection. Those in the zone of `kept_member` come last.
pub(super) fn list_candidates(
    members: &[Endpoint],
    connections: &[Connection],
    kept_member: Option<&Endpoint>,
) -> Vec<Endpoint> {
    let is_candidate = |member: &&Endpoint| connections.iter().all(|it| it.node != member.id);
    let mut candidates = Vec::from_iter(members.iter().filter(is_candidate).cloned());
    let refusal_count = connections.iter().filter(|it| it.refused_at.is_some()).count();
    // Otherwise the only node that answers could be in the kept zone, and never be tried.
    if let Some(kept) = kept_member.filter(|_| refusal_count < CONNECTION_COUNT_MAX) {
        candidates.sort_by_key(|member| member.zone == kept.zone);
    }
    candidates
}
