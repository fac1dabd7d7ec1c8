//! The operator's side of adding, removing and promoting learners.

use std::time::Duration;

use freshledger_protocol::{NodeId, ShardId};
use freshledger_wire::NodeLocation;
use rand::RngExt;

use crate::deployment::{build_member, sign_learners};
use crate::event::HostEvent;
use crate::{Counter, Fault, Violation, World};

/// Runs from this seed on also have learners.
pub const FIRST_LEARNER_SEED: u64 = 1 << 33;
/// Bounds the cost of a random run.
const HOST_COUNT_MAX: usize = 12;

impl World {
    /// Returns the ids of the learners in the operator's newest list.
    pub fn list_learners(&self) -> Vec<u32> {
        self.environment.learners.learners.iter().map(|learner| learner.id.0).collect()
    }

    /// Starts a learner with an empty disk in the zone of node 2, and returns it. No voter is told.
    pub fn add_learner(&mut self) -> Result<u32, Violation> {
        let environment = &mut self.environment;
        let id = environment.learners.compute_unused_node_id(&environment.manifest);
        let zone = build_member(NodeId(2)).zone;
        let location = NodeLocation { zone, ..NodeLocation::from_member(&build_member(id), 0) };
        let list = environment.learners.add_learner(location, &environment.manifest);
        environment.learners = list.expect("the learner is valid");
        self.hosts.add_empty_host(environment, id);
        self.inject_fault(Fault::Start(id.0)).map(|()| id.0)
    }

    /// Removes `learner` from the list, and tells only `voter`. The learner keeps running.
    pub fn remove_learner(&mut self, learner: u32, voter: u32) -> Result<(), Violation> {
        self.environment.learners = self.environment.learners.remove_learner(NodeId(learner));
        let event = HostEvent::Learners(Box::new(sign_learners(&self.environment.learners)));
        self.hosts[voter].handle_event(&mut self.environment, event)
    }

    /// Gives the stopped `successor` the checkpoints of `learner`.
    pub fn inherit_checkpoints(&mut self, successor: u32, learner: u32) {
        self.environment.increment_counter(Counter::Promotion);
        self.hosts.copy_checkpoints(learner, successor);
    }

    /// Returns whether `node` may disclose its applied state of shard 0 without a certificate.
    pub fn has_lease(&self, node: u32) -> bool {
        self.hosts[node].get_remaining_lease(ShardId(0), self.environment.now) > Duration::ZERO
    }

    /// Adds a learner or, less often, removes one.
    pub(crate) fn change_random_learner(&mut self) -> Result<(), Violation> {
        let (learners, voters) = (self.list_learners(), self.list_members());
        let random = &mut self.environment.random;
        if learners.len() > 1 && random.random() {
            let (learner, voter) = (random.choose_from(&learners), random.choose_from(&voters));
            self.remove_learner(learner, voter)?;
        } else if self.list_nodes().len() < HOST_COUNT_MAX {
            self.add_learner()?;
        }
        Ok(())
    }
}
