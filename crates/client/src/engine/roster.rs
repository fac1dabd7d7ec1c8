//! The nodes of one cell that a client may use: its voters, and the learners that it knows of.

use freshledger_protocol::{Manifest, Member, NodeId};
use freshledger_wire::{CELL_LEARNER_COUNT_MAX, Endpoint};
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

/// A new connection tries at most this many learners before the voters.
const LEADING_LEARNER_COUNT: usize = 2;

/// With this many learners, clients leave the voters to replication and signing. An equal share of
/// clients would fill the voters' links first: see `journal/learners.md`.
const EXCLUSIVE_LEARNER_COUNT: usize = 12;

#[derive(Default)]
pub(super) struct Roster {
    /// New connections try them in this order, which is random so that clients spread evenly.
    pub(super) nodes: Vec<Endpoint>,
    voters: Vec<NodeId>,
    is_fixed: bool,
    /// Of gateways, the nodes outside the serving set. They are tried only if that fails or is slow.
    pub(super) fallback_nodes: Vec<NodeId>,
}

impl Roster {
    /// Adopts the `voters` of `manifest`. Only the first call adds the `configured` learners.
    pub(super) fn replace_voters(
        &mut self,
        manifest: &Manifest,
        voters: &[Member],
        configured: &[Endpoint],
        fixed_node: Option<NodeId>,
        rng: &mut SmallRng,
    ) {
        if self.voters.is_empty() {
            self.nodes = configured.to_vec();
        }
        self.nodes.retain(|node| {
            !self.voters.contains(&node.id) && manifest.find_node_cell(node.id).is_none()
        });
        self.nodes.extend(voters.iter().map(Endpoint::from));
        self.voters = voters.iter().map(|voter| voter.id).collect();
        let fixed_node = self
            .nodes
            .iter()
            .map(|node| node.id)
            .rfind(|id| Some(id.to_host()) == fixed_node.map(NodeId::to_host));
        self.is_fixed = fixed_node.is_some();
        self.nodes.retain(|node| !self.is_fixed || Some(node.id) == fixed_node);
        self.nodes.shuffle(rng);
    }

    pub(super) fn has_voters(&self, members: &[Member]) -> bool {
        self.voters.iter().eq(members.iter().map(|member| &member.id))
    }

    /// Adopts the `serving` set and the `other` voters. A node that `is_connected` stays.
    pub(super) fn replace_gateways(
        &mut self,
        (serving, other): (Vec<Endpoint>, Vec<Endpoint>),
        is_connected: impl Fn(NodeId) -> bool,
        rng: &mut SmallRng,
    ) {
        self.nodes.retain(|node| {
            is_connected(node.id) && serving.iter().chain(&other).all(|it| it.id != node.id)
        });
        self.nodes.extend(other);
        self.fallback_nodes = self.nodes.iter().map(|node| node.id).collect();
        self.nodes.extend(serving);
        self.nodes.shuffle(rng);
    }

    /// Replaces the learners by those that a greeting has `advertised`, and returns the new ones.
    /// A learner that `is_connected` stays.
    pub(super) fn replace_learners(
        &mut self,
        advertised: &[Endpoint],
        is_connected: impl Fn(NodeId) -> bool,
        rng: &mut SmallRng,
    ) -> Vec<NodeId> {
        let (mut added, count_max) =
            (Vec::new(), if self.is_fixed { 0 } else { CELL_LEARNER_COUNT_MAX });
        self.nodes.retain(|node| {
            self.voters.contains(&node.id) || is_connected(node.id) || advertised.contains(node)
        });
        for learner in advertised.iter().take(count_max) {
            if self.nodes.iter().all(|node| node.id != learner.id) {
                self.nodes.insert(rng.random_range(0..=self.nodes.len()), learner.clone());
                added.push(learner.id);
            }
        }
        added
    }

    /// Returns whether the voters are only a fallback.
    pub(super) fn spares_voters(&self) -> bool {
        self.nodes.len() >= self.voters.len() + EXCLUSIVE_LEARNER_COUNT
    }

    /// Moves the learners among `candidates` behind the voters, except the first few unless
    /// `prefers_voters`. Learners that all fail at once then cost only those few attempts.
    pub(super) fn order_candidates(&self, candidates: &mut [Endpoint], prefers_voters: bool) {
        let learners = candidates.iter().map(|node| node.id).filter(|id| !self.voters.contains(id));
        let trailing =
            Vec::from_iter(learners.skip(if prefers_voters { 0 } else { LEADING_LEARNER_COUNT }));
        let is_spared = |node: &Endpoint| self.spares_voters() && self.voters.contains(&node.id);
        candidates.sort_by_key(|node| (trailing.contains(&node.id), is_spared(node)));
    }
}
