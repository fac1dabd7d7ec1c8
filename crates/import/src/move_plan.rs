//! Decides which moves and deletions are valid in the ledger's folders.
//!
//! The decisions depend on the hierarchy that the file asks for, and not on which valid changes are
//! already written. So a repeated import rejects the same rows.

use std::collections::{HashMap, HashSet};

use freshledger_protocol::{Identifier, ObjectStatus};

use crate::folders::{Change, Folders, Link, NodeIndex, list_ancestors, list_chain};
use crate::hierarchy::Hierarchy;

pub(crate) struct MovePlan {
    pub(crate) folders: Folders,
    /// The accepted change of each node.
    pub(crate) changes: Vec<Option<Change>>,
    /// The parent of each node after `changes`.
    pub(crate) parents: Vec<Option<NodeIndex>>,
}

impl MovePlan {
    pub(crate) fn new(folders: Folders) -> Self {
        let nodes = folders.nodes.iter();
        let changes = Vec::from_iter(nodes.clone().map(|it| it.change.filter(|_| !it.is_skipped)));
        let parents = nodes
            .zip(&changes)
            .map(|(node, it)| it.map_or(node.parent, Change::get_parent))
            .collect();
        let mut plan = Self { folders, changes, parents };
        let rules = [
            Self::find_unstorable_moves,
            Self::find_cyclic_moves,
            Self::find_deleting_moves,
            Self::find_overlong_moves,
            Self::find_blocked_deletions,
        ];
        // A document whose change is rejected stays in its folder, which can make other changes invalid.
        while let Some(nodes) = rules.iter().map(|rule| rule(&plan)).find(|it| !it.is_empty()) {
            for node in nodes {
                (plan.changes[node], plan.parents[node]) = (None, plan.folders.nodes[node].parent);
            }
        }
        plan
    }

    pub(crate) fn list_nodes(&self) -> impl Iterator<Item = NodeIndex> + Clone + use<> {
        0..self.changes.len()
    }

    pub(crate) fn is_moved(&self, node: NodeIndex) -> bool {
        matches!(self.changes[node], Some(Change::Move(_)))
    }

    /// Returns whether the accepted change of `node` only restricts it.
    pub(crate) fn is_restricted_in_place(&self, node: NodeIndex) -> bool {
        let link = Link { parent: self.folders.nodes[node].parent, is_restricted: true };
        self.changes[node] == Some(Change::Move(link))
    }

    /// Returns whether the change of `node` is invalid or skipped.
    pub(crate) fn is_rejected(&self, node: NodeIndex) -> bool {
        self.changes[node] != self.folders.nodes[node].change
    }

    /// Returns the status that `node` has or inherits after the changes, and before any untrash.
    pub(crate) fn get_final_status(&self, node: NodeIndex) -> ObjectStatus {
        combine_statuses(list_chain(&self.parents, Some(node)).map(|it| match self.changes[it] {
            Some(Change::Deletion) => ObjectStatus::Deleted,
            _ => self.folders.nodes[it].status,
        }))
    }

    /// Returns whether a block or a restriction is on `node`, or on one of its old or new ancestors.
    pub(crate) fn has_exclusion_in_chain(&self, node: NodeIndex) -> bool {
        let nodes = &self.folders.nodes;
        let old_chain = std::iter::successors(Some(node), |it| nodes[*it].parent);
        let mut chains = old_chain
            .take(1 + self.folders.ancestors_max)
            .chain(list_chain(&self.parents, Some(node)));
        chains.any(|it| nodes[it].has_exclusion())
    }

    fn list_moves(&self, node: NodeIndex) -> impl Iterator<Item = NodeIndex> {
        list_chain(&self.parents, Some(node)).filter(|it| self.is_moved(*it))
    }

    /// Lists each kept node with the last node of its chain. A deleted document has no parent.
    fn list_kept_roots(&self) -> impl Iterator<Item = (NodeIndex, NodeIndex)> {
        let kept = self.list_nodes().filter(|it| self.folders.nodes[*it].is_kept);
        kept.filter_map(|node| Some((node, list_ancestors(&self.parents, node).last()?)))
    }

    /// Returns the moves to the top level that would have to end a restriction.
    fn find_unstorable_moves(&self) -> HashSet<NodeIndex> {
        let is_unstorable = |node: &NodeIndex| match self.changes[*node] {
            Some(Change::Move(link)) => !self.folders.is_storable(link),
            _ => false,
        };
        self.list_nodes().filter(is_unstorable).collect()
    }

    /// Returns the move of each cycle that comes last in the file.
    fn find_cyclic_moves(&self) -> HashSet<NodeIndex> {
        let is_cyclic = |node: &NodeIndex| {
            list_chain(&self.parents, Some(*node)).any(|it| self.parents[it] == Some(*node))
        };
        let moves =
            self.list_nodes().filter(|it| self.is_moved(*it) && self.folders.is_folder(*it));
        let find_last = |node| self.list_moves(node).max_by_key(|it| self.folders.line_numbers[it]);
        moves.filter(is_cyclic).filter_map(find_last).collect()
    }

    /// Returns the moves that put a kept document below one that the ledger has deleted. A document in a
    /// placeholder has missed that deletion, so its move is completed.
    fn find_deleting_moves(&self) -> HashSet<NodeIndex> {
        self.list_kept_roots()
            .filter(|(_, root)| self.folders.nodes[*root].status == ObjectStatus::Deleted)
            .filter_map(|(node, _)| {
                self.list_moves(node).filter(|it| !self.folders.is_in_placeholder(*it)).last()
            })
            .collect()
    }

    /// Returns the topmost moves that give their document, or an unmoved descendant, too many ancestors.
    fn find_overlong_moves(&self) -> HashSet<NodeIndex> {
        let is_overlong = |node: &NodeIndex| {
            list_ancestors(&self.parents, *node).nth(self.folders.ancestors_max).is_some()
        };
        let nodes = self.list_nodes().filter(is_overlong);
        let moves = HashSet::from_iter(nodes.filter_map(|node| self.list_moves(node).next()));
        let is_topmost =
            |node: &NodeIndex| !list_ancestors(&self.parents, *node).any(|it| moves.contains(&it));
        let topmost = HashSet::from_iter(moves.iter().copied().filter(is_topmost));
        // A cycle that is too long to be listed has no topmost move.
        if topmost.is_empty() { moves } else { topmost }
    }

    /// Returns the deletions of folders that still hold a kept document.
    fn find_blocked_deletions(&self) -> HashSet<NodeIndex> {
        let roots = self.list_kept_roots().map(|(_, root)| root);
        roots.filter(|root| self.changes[*root] == Some(Change::Deletion)).collect()
    }

    /// Returns the parent after the changes of each folder in the chains of the file's parents.
    pub(crate) fn collect_parents(
        &self,
        hierarchy: &Hierarchy,
    ) -> HashMap<Identifier, Option<Identifier>> {
        let ids = &self.folders.ids;
        let chains = hierarchy.list_parents().map(|id| ids.indexes.get(id).copied());
        let nodes: HashSet<_> = chains.flat_map(|it| list_chain(&self.parents, it)).collect();
        let get_id = |node: NodeIndex| ids.values[node].clone();
        nodes.into_iter().map(|node| (get_id(node), self.parents[node].map(get_id))).collect()
    }
}

/// Returns the status that a document has if its chain has `statuses`.
pub(crate) fn combine_statuses(statuses: impl Iterator<Item = ObjectStatus>) -> ObjectStatus {
    statuses.fold(ObjectStatus::Active, |combined, status| match (combined, status) {
        (ObjectStatus::Active, _) | (_, ObjectStatus::Deleted) => status,
        _ => combined,
    })
}
