//! Orders the accepted moves and deletions into rounds, whose writes may apply in any order.
//!
//! No state in between gives access that neither the first nor the last state gives, or deletes a
//! document that the last one keeps. For that, a change waits for the changes in its new chain and for
//! those below its document, so that every chain goes from the old one to the new one in one write.
//! If changes wait for each other, the lower ones are first *detached*: moved to the top level, or
//! directly below their trashed or deleted ancestor. That only shortens their chains.
//! A shorter chain can be valid where the old one denied everything, so a document with an invalid
//! chain limits these temporary states.

use std::collections::{HashMap, HashSet};

use freshledger_protocol::ObjectStatus;
use freshledger_protocol::limits::ANCESTORS_MAX;

use crate::folders::{Change, NodeIndex, has_valid_chain, list_ancestors, list_chain};
use crate::move_plan::{MovePlan, combine_statuses};

/// Each round reads the log again, so longer sequences of dependent changes are cut by detachments.
const ROUNDS_BEFORE_DETACHMENT_MAX: usize = 32;

#[derive(Debug)]
pub(crate) enum Round {
    Changes(HashSet<NodeIndex>),
    /// The temporary parent of each node.
    Detachments(HashMap<NodeIndex, Option<NodeIndex>>),
}

/// Returns `None` if every order could give access to a document whose chain is invalid.
pub(crate) fn order_changes(plan: &MovePlan) -> Option<Vec<Round>> {
    let mut simulation = Simulation {
        plan,
        parents: plan.folders.list_parents(),
        statuses: plan.folders.nodes.iter().map(|node| node.status).collect(),
        changes: plan.changes.clone(),
    };
    // Nothing waits for these moves, which are most rows. In the last round, no other rereads their leaves.
    let last_moves = HashSet::from_iter(plan.list_nodes().filter(|&node| {
        let mut ancestors = list_ancestors(&simulation.parents, node);
        plan.is_moved(node)
            && !plan.folders.is_folder(node)
            && ancestors.all(|it| plan.changes[it].is_none())
    }));
    last_moves.iter().for_each(|node| simulation.changes[*node] = None);
    let mut rounds = Vec::new();
    while simulation.list_pending().next().is_some() {
        let pinned = simulation.find_pinned_nodes();
        let ready = simulation.find_ready_changes();
        if ready.is_empty() || rounds.len() == ROUNDS_BEFORE_DETACHMENT_MAX {
            let detachments = simulation.find_detachments(&pinned);
            // Without blockers, the topmost surviving move is ready, and without those every deletion.
            if ready.is_empty() && detachments.is_empty() {
                assert!(!pinned.is_empty(), "a change can proceed");
                return None;
            }
            detachments.iter().for_each(|(node, parent)| simulation.parents[*node] = *parent);
            rounds.push(Round::Detachments(detachments));
        } else {
            ready.iter().for_each(|node| simulation.apply_change(*node));
            rounds.push(Round::Changes(ready));
        }
    }
    rounds.extend((!last_moves.is_empty()).then_some(Round::Changes(last_moves)));
    Some(rounds)
}

/// The ledger after the rounds so far.
struct Simulation<'a> {
    plan: &'a MovePlan,
    parents: Vec<Option<NodeIndex>>,
    statuses: Vec<ObjectStatus>,
    /// The changes that are not yet in a round.
    changes: Vec<Option<Change>>,
}

impl Simulation<'_> {
    fn list_pending(&self) -> impl Iterator<Item = NodeIndex> {
        self.plan.list_nodes().filter(|node| self.changes[*node].is_some())
    }

    fn apply_change(&mut self, node: NodeIndex) {
        if self.changes[node].take() == Some(Change::Deletion) {
            self.statuses[node] = ObjectStatus::Deleted;
        }
        self.parents[node] = self.plan.parents[node];
    }

    fn get_status(&self, node: NodeIndex) -> ObjectStatus {
        combine_statuses(list_chain(&self.parents, Some(node)).map(|it| self.statuses[it]))
    }

    /// Returns the pending nodes that must not get a temporary chain, because that could give access
    /// to a node that only its invalid chain denies. The lowest pending node of such a chain is exempt
    /// if that node ends with access, since the chain up to there is a part of its final one.
    fn find_pinned_nodes(&self) -> HashSet<NodeIndex> {
        let mut pinned = HashSet::new();
        for node in self.plan.list_nodes().filter(|it| !has_valid_chain(&self.parents, *it)) {
            let ends_with_access = self.plan.get_final_status(node) == ObjectStatus::Active
                && has_valid_chain(&self.plan.parents, node);
            let mut visited = HashSet::new();
            let pending = list_chain(&self.parents, Some(node))
                .take(ANCESTORS_MAX + 1)
                .take_while(|it| visited.insert(*it) && self.statuses[*it] == ObjectStatus::Active)
                .filter(|it| self.changes[*it].is_some());
            pinned.extend(pending.skip(usize::from(ends_with_access)));
        }
        pinned
    }

    fn is_surviving(&self, node: NodeIndex) -> bool {
        self.plan.get_final_status(node) != ObjectStatus::Deleted
    }

    /// Lists the ancestors whose move could expose `node`, or undo its deletion.
    fn list_blocked_ancestors(&self, node: NodeIndex) -> impl Iterator<Item = NodeIndex> {
        let is_deleted = self.get_status(node) == ObjectStatus::Deleted;
        list_chain(&self.parents, Some(node))
            .take_while(move |it| is_deleted || self.statuses[*it] == ObjectStatus::Active)
            .skip(1)
    }

    fn find_ready_changes(&self) -> HashSet<NodeIndex> {
        let (mut blocked, mut needed) = (HashSet::new(), HashSet::new());
        for node in self.list_pending() {
            blocked.extend(self.list_blocked_ancestors(node));
            if self.is_surviving(node) {
                needed.extend(list_ancestors(&self.parents, node));
            }
        }
        let is_ready = |&node: &NodeIndex| {
            let waiting = if self.is_surviving(node) { &blocked } else { &needed };
            let mut new_ancestors = list_ancestors(&self.plan.parents, node);
            !waiting.contains(&node)
                && new_ancestors
                    .find(|it| self.changes[*it].is_some())
                    .is_none_or(|folder| self.may_move_within(node, folder))
        };
        self.list_pending().filter(is_ready).collect()
    }

    /// Returns whether `node` may move before `folder`, its nearest new ancestor with a change.
    /// If that is an old ancestor too, `node` then has only old and new ancestors, and so their grants.
    /// Its chain must not become shorter, which would pass the old grants to an overlong descendant.
    fn may_move_within(&self, node: NodeIndex, folder: NodeIndex) -> bool {
        let count_ancestors = |parents, node| list_ancestors(parents, node).count();
        let [old_count, new_count] =
            [&self.parents, &self.plan.parents].map(|parents| count_ancestors(parents, node));
        let ancestor_count = new_count - count_ancestors(&self.plan.parents, folder)
            + count_ancestors(&self.parents, folder);
        let ancestor_count_max = match self.plan.folders.is_folder(node) {
            true => old_count.max(new_count).min(ANCESTORS_MAX),
            false => ANCESTORS_MAX,
        };
        [self.get_status(node), self.plan.get_final_status(node)] == [ObjectStatus::Active; 2]
            && list_ancestors(&self.parents, node).any(|it| it == folder)
            && has_valid_chain(&self.parents, node)
            && (old_count..=ancestor_count_max).contains(&ancestor_count)
    }

    /// Returns a temporary parent for each node whose change blocks the move of an ancestor.
    fn find_detachments(
        &self,
        pinned: &HashSet<NodeIndex>,
    ) -> HashMap<NodeIndex, Option<NodeIndex>> {
        let is_blocker = |node: &NodeIndex| {
            self.list_blocked_ancestors(*node)
                .any(|it| self.changes[it].is_some() && self.is_surviving(it))
        };
        let find_parent = |node| {
            // No move into an invalid chain applies, and the top level is safe for a document that ends active.
            if !has_valid_chain(&self.parents, node)
                && self.plan.get_final_status(node) == ObjectStatus::Active
            {
                return None;
            }
            let status = self.get_status(node);
            list_ancestors(&self.parents, node)
                .find(|it| status != ObjectStatus::Active && self.statuses[*it] == status)
        };
        self.list_pending()
            .filter(|it| !pinned.contains(it) && is_blocker(it))
            .map(|node| (node, find_parent(node)))
            .collect()
    }
}
