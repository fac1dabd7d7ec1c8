//! `cluster recover`: starts a new [generation](freshledger_replica::generation) of stopped cells from
//! their surviving disks, while the other cells run. See `docs/guide/runbook.md`.

mod commit;
mod confirmation;
mod containment;
mod disks;
mod other_cells;
mod plan;

use std::collections::BTreeSet;

use freshledger_protocol::NodeId;

pub use self::commit::Recovery;
pub use self::plan::{RecoveredShard, RecoveryPlan};

/// What the operator states about a recovery.
#[derive(Debug, Clone, Default)]
pub struct RecoveryOptions {
    /// The indexes of the cells.
    pub cells: BTreeSet<usize>,
    /// The hosts that no longer exist, with their disks and keys.
    pub destroyed_nodes: Vec<NodeId>,
    /// The only hosts whose logs may continue. If it is empty, all disks must provably agree, and be intact and unfenced.
    pub source_nodes: Vec<NodeId>,
}
