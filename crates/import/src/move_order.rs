//! Orders the accepted moves and deletions into rounds, whose writes may apply in any order.
//!
//! No state in between gives access that neither the first nor the last state gives, or deletes a
//! document that the last one keeps. For that, a change waits for the changes in its new chain and for
//! those below its document, so that every chain goes from the old one to the new one in one write.
//! If changes wait for each other, the lower ones are first *detached*: moved below the
//! [placeholder](crate::placeholders) that keeps their depth, or directly below their trashed or deleted
//! ancestor. So no temporary state makes the overlong chain of an unknown descendant valid. A known
//! document with an invalid chain limits these states further, and no detachment may lift a block.

use std::collections::{HashMap, HashSet};

use freshledger_protocol::ObjectStatus;

use crate::folders::{Change, NodeIndex, list_ancestors, list_chain};
use crate::move_plan::{MovePlan, combine_statuses};

/// Each round reads the log again, so longer sequences of dependent changes are cut by detachments.
const ROUNDS_BEFORE_DETACHMENT_MAX: usize = 32;

#[derive(Debug)]
pub(crate) enum Round {
    Changes(HashSet<NodeIndex>),
    /// The temporary parent of each node.
    Detachments(HashMap<NodeIndex, TemporaryParent>),
}

#[derive(Debug, Clone, Copy)]
pub(crate) enum TemporaryParent {
    /// For a document that has or inherits a status which denies all access.
    Folder(Option<NodeIndex>),
    /// The index of a placeholder, which is the number of its ancestors.
    Placeholder(usize),
}

/// Lists the folders whose grants can matter to [`order_changes`]: the new ancestors of a move from one
/// folder into another, below a moved folder.
pub(crate) fn list_nested_targets(plan: &MovePlan) -> HashSet<NodeIndex> {
    let is_nested =
        |node: &NodeIndex| list_ancestors(&plan.parents, *node).any(|it| plan.is_moved(it));
    let moves = plan.list_nodes().filter(|it| plan.is_moved(*it));
    let moves = moves.filter(|it| plan.folders.nodes[*it].parent.is_some());
    moves.flat_map(|node| list_ancestors(&plan.parents, node).filter(is_nested)).collect()
}

/// Returns `None` if every order could give access to a document whose chain is invalid, or to a blocked account.
/// `shared_folders` are those of [`list_nested_targets`] that have a grant.
pub(crate) fn order_changes(
    plan: &MovePlan,
    shared_folders: &HashSet<NodeIndex>,
) -> Option<Vec<Round>> {
    let mut simulation = Simulation {
        plan,
        shared_folders,
        parents: plan.folders.list_parents(),
        statuses: plan.folders.nodes.iter().map(|node| node.status).collect(),
        changes: plan.changes.clone(),
    };
    let first_placeholder = plan.changes.len();
    for index in 0..plan.folders.ancestors_max {
        simulation.parents.push(index.checked_sub(1).map(|it| first_placeholder + it));
        simulation.statuses.push(ObjectStatus::Active);
        simulation.changes.push(None);
    }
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
            for (&node, &parent) in &detachments {
                simulation.parents[node] = match parent {
                    TemporaryParent::Folder(folder) => folder,
                    TemporaryParent::Placeholder(index) => Some(first_placeholder + index),
                };
            }
            rounds.push(Round::Detachments(detachments));
        } else {
            ready.iter().for_each(|node| simulation.apply_change(*node));
            rounds.push(Round::Changes(ready));
        }
    }
    rounds.extend((!last_moves.is_empty()).then_some(Round::Changes(last_moves)));
    Some(rounds)
}

/// The ledger after the rounds so far. The placeholders follow the nodes of `plan`.
struct Simulation<'a> {
    plan: &'a MovePlan,
    shared_folders: &'a HashSet<NodeIndex>,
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
    /// to a blocked account, or to a node that only its invalid chain denies. The lowest pending node of such a chain is exempt
    /// if that node ends with access, since the chain up to there is a part of its final one.
    fn find_pinned_nodes(&self) -> HashSet<NodeIndex> {
        let mut pinned = HashSet::new();
        for node in self
            .plan
            .list_nodes()
            .filter(|it| !self.plan.folders.has_valid_chain(&self.parents, *it))
        {
            let ends_with_access = self.plan.get_final_status(node) == ObjectStatus::Active
                && self.plan.folders.has_valid_chain(&self.plan.parents, node);
            let mut visited = HashSet::new();
            let pending = list_chain(&self.parents, Some(node))
                .take(self.plan.folders.ancestors_max + 1)
                .take_while(|it| visited.insert(*it) && self.statuses[*it] == ObjectStatus::Active)
                .filter(|it| self.changes[*it].is_some());
            pinned.extend(pending.skip(usize::from(ends_with_access)));
        }
        pinned.extend(self.list_pending().filter(|node| self.inherits_blocks(*node)));
        pinned
    }

    fn inherits_blocks(&self, node: NodeIndex) -> bool {
        let mut ancestors = list_ancestors(&self.parents, node);
        ancestors.any(|it| self.plan.folders.nodes.get(it).is_some_and(|it| it.has_blocks))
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
    /// If it is shorter than the final one, it must gain no grant, for the same reason.
    /// A block or a restriction makes a mixed chain give what neither the old nor the new one does.
    fn may_move_within(&self, node: NodeIndex, folder: NodeIndex) -> bool {
        let count_ancestors = |parents, node| list_ancestors(parents, node).count();
        let [old_count, new_count] =
            [&self.parents, &self.plan.parents].map(|parents| count_ancestors(parents, node));
        let ancestor_count = new_count - count_ancestors(&self.plan.parents, folder)
            + count_ancestors(&self.parents, folder);
        let ancestor_count_max = match self.plan.folders.is_folder(node) {
            true => old_count.max(new_count).min(self.plan.folders.ancestors_max),
            false => self.plan.folders.ancestors_max,
        };
        let is_new = |ancestor: &_| !list_ancestors(&self.parents, node).any(|it| it == *ancestor);
        let gains_grant = list_ancestors(&self.plan.parents, node)
            .take_while(|it| *it != folder)
            .any(|it| self.shared_folders.contains(&it) && is_new(&it));
        [self.get_status(node), self.plan.get_final_status(node)] == [ObjectStatus::Active; 2]
            && list_ancestors(&self.parents, node).any(|it| it == folder)
            && !self.plan.has_exclusion_in_chain(node)
            && self.plan.folders.has_valid_chain(&self.parents, node)
            && (old_count..=ancestor_count_max).contains(&ancestor_count)
            && (ancestor_count >= new_count || !gains_grant)
    }

    /// Returns a temporary parent for each node whose change blocks the move of an ancestor.
    fn find_detachments(&self, pinned: &HashSet<NodeIndex>) -> HashMap<NodeIndex, TemporaryParent> {
        let is_blocker = |node: &NodeIndex| {
            self.list_blocked_ancestors(*node)
                .any(|it| self.changes[it].is_some() && self.is_surviving(it))
        };
        let find_parent = |node| {
            let status = self.get_status(node);
            let mut ancestors = list_ancestors(&self.parents, node);
            // No move into an invalid chain applies. The last placeholder is safe for a document that ends
            // active, and leaves all its descendants overlong.
            if !self.plan.folders.has_valid_chain(&self.parents, node)
                && (status == ObjectStatus::Active
                    || self.plan.get_final_status(node) == ObjectStatus::Active)
            {
                TemporaryParent::Placeholder(self.plan.folders.ancestors_max - 1)
            } else if status == ObjectStatus::Active {
                TemporaryParent::Placeholder(ancestors.count() - 1)
            } else {
                TemporaryParent::Folder(ancestors.find(|it| self.statuses[*it] == status))
            }
        };
        self.list_pending()
            .filter(|it| !pinned.contains(it) && is_blocker(it))
            .map(|node| (node, find_parent(node)))
            .collect()
    }
}
