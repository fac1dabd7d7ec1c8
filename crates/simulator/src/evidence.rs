//! Clients' reports of certified heads, and the check that a true head fences nothing.
//!
//! The observer allows a world one history. All worlds have the same keys, so a script shows a cell
//! that it was rolled back by reporting a head from another world.

use freshledger_protocol::{HeadEvidence, NodeId};

use crate::World;
use crate::event::{Event, HostEvent};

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
