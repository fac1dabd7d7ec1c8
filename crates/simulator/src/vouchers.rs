//! The loss of more disks than the fault model allows, and the operator's vouchers.

use std::time::Duration;

use freshledger_protocol::Cell;

use crate::environment::Environment;
use crate::{CrashKind, DiskFault, Fault, Violation, World};

const SURVEY_INTERVAL: Duration = Duration::from_millis(100);
const SURVEY_COUNT: usize = 10;

impl World {
    /// Restarts `nodes` on empty disks, however many that makes. The observer still reports the loss
    /// of a committed write.
    pub fn lose_disks(&mut self, nodes: &[u32]) -> Result<(), Violation> {
        for node in nodes {
            self.hosts[*node].damage_disk(&mut self.environment, DiskFault::Wipe);
        }
        nodes.iter().try_for_each(|node| self.inject_fault(Fault::Start(*node)))
    }

    /// Lets every shard lose the elections that followed its last leaf.
    pub fn allow_lost_elections(&mut self) {
        let Environment { manifest, observer, .. } = &mut self.environment;
        manifest.shards().iter().for_each(|shard| observer.discard_empty_entries(shard));
    }

    /// Lets the sources of the move in progress seal their shards again. The observer has one history
    /// of each shard, which from now on only the new cell must continue. The sources' other shards may
    /// lose their latest elections.
    pub fn allow_second_seals(&mut self) {
        let Environment { manifest, observer, .. } = &mut self.environment;
        for shard_move in manifest.list_pending_moves() {
            let Cell { members, shards, .. } = &manifest.cells[shard_move.source];
            shards.iter().for_each(|shard| observer.discard_empty_entries(shard));
            for shard in shard_move.shards.iter() {
                observer.ignore_source(shard, members.iter().map(|member| member.id).collect());
            }
        }
    }

    /// Restarts the running `node` with a voucher for the damage that it finds, as `vouch` does.
    pub fn vouch_for_node(&mut self, node: u32) -> Result<(), Violation> {
        let mut voucher = None;
        for _ in 0..SURVEY_COUNT {
            self.run_for(SURVEY_INTERVAL)?;
            voucher = self.hosts[node].survey_disks().map(|survey| survey.voucher);
        }
        self.inject_fault(Fault::Crash(node, CrashKind::Kill))?;
        self.hosts[node].machine.voucher = voucher;
        self.inject_fault(Fault::Start(node))
    }
}
