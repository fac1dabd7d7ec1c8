//! Clients' reports of certified heads, and the check that a true head fences nothing.
//!
//! The observer allows a world one history. All worlds have the same keys, so a script shows a cell
//! that it was rolled back by reporting a head from another world.

use freshledger_merkle::log::LeafReader;
use freshledger_protocol::{HeadEvidence, NodeId};
use freshledger_replica::{HeadComparison, Node, RequestHandle, VerifiedHead};

use crate::environment::Environment;
use crate::event::{Event, HostEvent};
use crate::violation::check_property;
use crate::{Counter, Violation, World};

/// In runs from this seed on, clients also report their heads as evidence.
pub const FIRST_EVIDENCE_SEED: u64 = 1 << 34;

impl World {
    /// Returns the newest heads of the client with index `client`.
    pub fn collect_evidence(&self, client: usize) -> Vec<HeadEvidence> {
        self.clients[client].find_newest_heads().heads().iter().map(|it| it.to_evidence()).collect()
    }

    /// Sends `evidence` to each of `nodes`.
    pub fn report_evidence(&mut self, nodes: &[u32], evidence: &[HeadEvidence]) {
        for &node in nodes {
            for evidence in evidence {
                let event = HostEvent::Evidence(Box::new(evidence.clone()));
                self.environment.send_message(Event::Host(NodeId(node), event));
            }
        }
    }

    /// Like [`Self::report_evidence`], for heads of another world. From now on a node may fence.
    pub fn report_lost_history(&mut self, nodes: &[u32], evidence: &[HeadEvidence]) {
        self.environment.has_lost_history = true;
        self.report_evidence(nodes, evidence);
    }
}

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
