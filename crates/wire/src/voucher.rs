//! An operator's voucher, and what a node knows of its cell's disks before it gets one.

use std::collections::BTreeMap;

use freshledger_protocol::NodeId;
use freshledger_protocol::limits::QUORUM;
use serde::{Deserialize, Serialize};

/// The statement that a node's disk is current, or that what it lacks may be lost.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    /// The incarnation of each node whose disk was shown to the operator as damaged. The voucher
    /// accepts the loss of no other disk.
    pub damaged_disks: BTreeMap<NodeId, u64>,
}

/// The disks of a node and its peers, according to their recent answers.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSurvey {
    /// Accepts the loss of the disks that are damaged now.
    pub voucher: Voucher,
    /// The peers without a recent answer.
    pub silent_peers: Vec<NodeId>,
    /// The spares' hosts that did not answer a query for links. They may have replaced members.
    #[serde(default)]
    pub silent_hosts: Vec<NodeId>,
}

impl DiskSurvey {
    /// Returns whether further answers could show that writes are lost.
    pub fn needs_answers(&self) -> bool {
        !self.silent_peers.is_empty()
            && self.silent_peers.len() + self.voucher.damaged_disks.len() >= QUORUM
    }
}
