//! The operator's side of moving shards to a new cell.

use std::time::Duration;

use freshledger_protocol::limits::CELL_SIZE;
use freshledger_protocol::{Manifest, MovePhase, NodeId};
use freshledger_wire::MovePlan;
use rand::RngExt;

use crate::config::PROGRESS_TIMEOUT;
use crate::deployment::{build_chained_member, build_member, sign_manifest};
use crate::environment::Environment;
use crate::event::HostEvent;
use crate::violation::check_property;
use crate::{Counter, Fault, Violation, World};

/// Runs from this seed on also add cells.
pub const FIRST_MOVE_SEED: u64 = 1 << 35;
/// With six shards, the third cell takes one from each of the others, so one shard moves twice.
const CELL_COUNT_MAX: usize = 3;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

impl World {
    /// Signs the manifest in which a new cell copies its shards, starts that cell's nodes, and
    /// returns them. No other node is told.
    pub fn begin_move(&mut self) -> Result<Vec<u32>, Violation> {
        let manifest = self.build_copying_manifest();
        let cell = manifest.list_cells().last().expect("a manifest has a cell");
        let nodes = Vec::from_iter(cell.members.iter().map(|member| member.id.0));
        let environment = &mut self.environment;
        environment.publish_manifest(manifest);
        nodes.iter().for_each(|node| self.hosts.add_formatted_host(environment, NodeId(*node)));
        nodes.iter().try_for_each(|node| self.inject_fault(Fault::Start(*node)))?;
        Ok(nodes)
    }

    /// Returns the next manifest, in which a new cell copies its shards.
    pub fn build_copying_manifest(&self) -> Manifest {
        let Environment { manifest, learners, .. } = &self.environment;
        let ids = (learners.compute_unused_node_id(manifest).0..).take(CELL_SIZE).map(NodeId);
        let members =
            ids.map(if manifest.is_chained { build_chained_member } else { build_member });
        manifest.begin_move(members.collect()).expect("a shard can move")
    }

    /// Signs the manifest in which the new cell owns its shards. No node is told.
    pub fn sign_handover(&mut self) {
        let manifest = self.environment.manifest.hand_over_shards();
        self.environment.publish_manifest(manifest.expect("a cell is copying"));
        self.environment.increment_counter(Counter::Handover);
    }

    /// Signs the manifest that removes the copying cell. No node is told.
    pub fn sign_cancellation(&mut self) {
        let manifest = self.environment.manifest.finish_move();
        self.environment.publish_manifest(manifest.expect("a move is in progress"));
    }

    /// Offers the manifest that ends the handover to `node` of the new cell. Returns whether the node
    /// accepted it. Only then does it become the operator's manifest.
    pub fn offer_completion(&mut self, node: u32) -> Result<bool, Violation> {
        let manifest = self.environment.manifest.finish_move().expect("a move is in progress");
        let host = &mut self.hosts[node];
        // The operator would not know the result of an interrupted attempt.
        if !host.is_running() || host.machine.crash_trigger.is_some() {
            return Ok(false);
        }
        let signed = sign_manifest(manifest.clone());
        host.handle_event(&mut self.environment, HostEvent::Manifest(signed.clone()))?;
        let is_accepted = host.find_manifest() == Some(signed.signed());
        if is_accepted {
            self.environment.publish_manifest(manifest);
        }
        Ok(is_accepted)
    }

    /// Installs the operator's manifests on every member until no move is in progress.
    pub fn complete_move(&mut self) -> Result<(), Violation> {
        let deadline = self.environment.now + PROGRESS_TIMEOUT;
        loop {
            let members = self.list_members();
            members.iter().try_for_each(|node| self.install_manifest(*node))?;
            match self.environment.manifest.move_phase {
                MovePhase::Complete => return Ok(()),
                MovePhase::Copying(_) if self.has_new_cell_recovered() => self.sign_handover(),
                MovePhase::Copying(_) => {}
                MovePhase::HandingOver => {
                    _ = self.offer_completion(members[members.len() - CELL_SIZE])?
                }
            }
            check_property!(
                Progress,
                self.environment.now < deadline,
                "expected the end of the move within {PROGRESS_TIMEOUT:?}"
            );
            self.run_for(RETRY_INTERVAL)?;
        }
    }

    /// The command signs the handover only after it has seen this, because the sources can then no
    /// longer confirm that a formatted disk is new.
    fn has_new_cell_recovered(&self) -> bool {
        let cell = self.environment.manifest.list_cells().last().expect("a manifest has a cell");
        cell.members.iter().all(|member| self.hosts[member.id.0].machine.has_ever_recovered)
    }

    /// May begin the next phase, and then installs the manifest on some members. The handover does
    /// not wait for the copy, since only the pause depends on that.
    pub(crate) fn advance_random_move(&mut self) -> Result<(), Violation> {
        let (members, manifest) = (self.list_members(), self.environment.manifest.clone());
        let has_recovered = self.has_new_cell_recovered();
        let random = &mut self.environment.random;
        let has_room = manifest.cells.len() < CELL_COUNT_MAX.min(manifest.shard_count.into());
        match manifest.move_phase {
            MovePhase::Complete if has_room && random.random_ratio(1, 3) => {
                _ = self.begin_move()?
            }
            MovePhase::Copying(_) if random.random() && has_recovered => self.sign_handover(),
            MovePhase::HandingOver => {
                let node = random.choose_from(&members[members.len() - CELL_SIZE..]);
                if self.offer_completion(node)? {
                    self.environment.increment_counter(Counter::MoveCompletedUnderFaults);
                }
            }
            _ => {}
        }
        for node in self.list_members() {
            if self.environment.random.random_ratio(1, 3) {
                self.install_manifest(node)?;
            }
        }
        Ok(())
    }
}
