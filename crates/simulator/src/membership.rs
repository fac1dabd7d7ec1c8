//! The operator's side of a membership change.

use freshledger_protocol::{Epoch, Member, MovePhase, NodeId};
use freshledger_wire::{ReplicaState, ReplicaStatus};
use rand::RngExt;

use crate::deployment::build_member;
use crate::event::{Event, HostEvent};
use crate::fault_injection::BAD_DISK_COUNT_MAX;
use crate::network::MESSAGE_DELAY_MAX;
use crate::{Counter, Fault, Violation, World};

/// Runs from this seed on also replace members.
pub const FIRST_MEMBERSHIP_SEED: u64 = 1 << 32;
/// Enough for a run to replace every founding member.
const EPOCH_MAX: Epoch = Epoch(6);

impl World {
    /// Returns the ids of the members in the operator's newest manifest.
    pub fn list_members(&self) -> Vec<u32> {
        self.environment.manifest.members().map(|member| member.id.0).collect()
    }

    /// Signs a manifest that replaces `retired`, and returns the successor: a stopped host with that
    /// manifest and an empty disk. No running node is told.
    pub fn sign_replacement(&mut self, retired: u32) -> u32 {
        let (manifest, cell) =
            (&self.environment.manifest, self.environment.get_cell(NodeId(retired)));
        let member = cell.find_member(NodeId(retired)).expect("retired is a member");
        let id = self.environment.learners.compute_unused_node_id(manifest);
        let successor = Member { zone: member.zone.clone(), ..build_member(id) };
        let next = manifest.replace_member(member.id, successor).expect("the successor is valid");
        self.environment.publish_manifest(next);
        self.environment.trace_line(format_args!("node {id} replaces node {retired}"));
        self.environment.increment_counter(Counter::Replacement);
        self.hosts.add_empty_host(&mut self.environment, id);
        id.0
    }

    /// Hands the operator's newest manifest to `node`, which may refuse it.
    pub fn install_manifest(&mut self, node: u32) -> Result<(), Violation> {
        let event = HostEvent::Manifest(self.environment.manifest.clone());
        self.hosts[node].handle_event(&mut self.environment, event)
    }

    /// Runs until every replica of `nodes` is active in the epoch of the operator's manifest.
    pub fn wait_until_activated(&mut self, nodes: &[u32]) -> Result<(), Violation> {
        self.wait_until(
            &format!("active replicas in the newest epoch on nodes {nodes:?}"),
            |world| {
                nodes.iter().all(|node| {
                    let epoch = world.environment.get_cell(NodeId(*node)).epoch;
                    let is_activated =
                        |it: &ReplicaStatus| (it.state, it.epoch) == (ReplicaState::Active, epoch);
                    world
                        .get_status(*node)
                        .is_some_and(|status| status.replicas.iter().all(is_activated))
                })
            },
        )
    }

    /// Replaces a random member, even while an earlier replacement is unfinished.
    pub(crate) fn start_random_replacement(&mut self) -> Result<(), Violation> {
        // The successor's empty disk counts as a bad one.
        let bad_disk_count = self.hosts.iter().filter(|host| host.machine.is_bad_voter()).count();
        let manifest = &self.environment.manifest;
        if bad_disk_count >= BAD_DISK_COUNT_MAX
            || manifest.cells.iter().any(|cell| cell.epoch >= EPOCH_MAX)
            || manifest.move_phase != MovePhase::Complete
        {
            return Ok(());
        }
        let (members, random) = (self.list_members(), &mut self.environment.random);
        let [retired, contacted] = [(); 2].map(|()| random.choose_from(&members));
        let start_delay = random.draw_duration(MESSAGE_DELAY_MAX);
        let is_installed = random.random_ratio(3, 4);
        let successor = self.sign_replacement(retired);
        if let Some(&learner) = self.list_learners().first() {
            self.inherit_checkpoints(successor, learner);
        }
        self.environment.schedule_event(start_delay, Event::Fault(Fault::Start(successor)));
        if is_installed { self.install_manifest(contacted) } else { Ok(()) }
    }
}
