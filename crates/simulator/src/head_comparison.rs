//! A node's part in judging reported heads, as the server carries it out.

use freshledger_merkle::log::LeafReader;
use freshledger_protocol::HeadEvidence;
use freshledger_replica::{HeadComparison, Node, RequestHandle, VerifiedHead};

use crate::environment::Environment;
use crate::violation::check_property;
use crate::{Counter, Violation};

pub(crate) fn submit_evidence(
    environment: &mut Environment,
    node: &mut Node,
    evidence: &HeadEvidence,
) {
    let manifest = node.manifest().open(environment.manifest.root_key());
    let head = VerifiedHead::verify(evidence, manifest.expect("the node has verified it"));
    let handle = RequestHandle(environment.allocate_id());
    if head.and_then(|head| node.handle_evidence(handle, head)).is_err() {
        environment.increment_counter(Counter::RefusedEvidence);
    }
}

/// Carries out the comparisons that are due after a flush of `node`.
pub(crate) fn compare_heads<'a, Log: LeafReader + 'a>(
    environment: &mut Environment,
    node: &mut Node,
    get_log: impl Fn(&HeadComparison) -> &'a Log,
) -> Result<(), Violation> {
    while let Some((_, comparison)) = node.poll_head_comparison() {
        match comparison.and_then(|comparison| comparison.find_conflict(get_log(&comparison))) {
            Err(_) => environment.increment_counter(Counter::RefusedEvidence),
            Ok(None) => environment.increment_counter(Counter::ConsistentEvidence),
            Ok(Some(conflict)) => {
                check_property!(Fencing, environment.has_lost_history, "false {conflict:?}");
                node.handle_head_conflict(conflict);
            }
        }
    }
    Ok(())
}
