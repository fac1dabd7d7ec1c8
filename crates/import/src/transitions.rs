//! The rule for a chain that is neither a document's current one nor its final one.

use std::collections::HashSet;

use freshledger_protocol::ObjectStatus;

use crate::folders::{Folders, NodeIndex};

/// What further reads have shown. Without them, the rule assumes the worst.
#[derive(Debug, Default)]
pub(crate) struct LedgerFacts {
    /// The folders that have a grant.
    pub(crate) shared_folders: Option<HashSet<NodeIndex>>,
    /// For each node with an accepted change, the levels of descendants that have none. For others, 0.
    pub(crate) heights: Option<Vec<usize>>,
}

/// A document and its ancestors in one state.
pub(crate) struct Chain {
    nodes: Vec<NodeIndex>,
    /// The index in `nodes` of each node, sorted by node.
    indexes: Vec<(NodeIndex, usize)>,
    /// The number of ancestors, which a cycle makes infinite.
    depth: usize,
    /// The number of `nodes` whose grants the document inherits.
    granting_count: usize,
    is_deleted: bool,
}

impl Chain {
    pub(crate) fn new(
        nodes: Vec<NodeIndex>,
        has_root: bool,
        restricted_index: Option<usize>,
        is_deleted: bool,
    ) -> Self {
        let mut indexes = Vec::from_iter(nodes.iter().copied().zip(0..));
        indexes.sort_unstable();
        indexes.dedup_by_key(|(node, _)| *node);
        let depth = if has_root { nodes.len() - 1 } else { usize::MAX };
        let granting_count = restricted_index.map_or(nodes.len(), |it| it + 1);
        Self { nodes, indexes, depth, granting_count, is_deleted }
    }

    fn find_index(&self, node: NodeIndex) -> Option<usize> {
        let position = self.indexes.binary_search_by_key(&node, |(it, _)| *it).ok()?;
        Some(self.indexes[position].1)
    }

    fn contains(&self, node: NodeIndex) -> bool {
        self.find_index(node).is_some()
    }

    fn inherits_grants(&self, node: NodeIndex) -> bool {
        self.find_index(node).is_some_and(|it| it < self.granting_count)
    }
}

/// Returns whether one write may change a document's chain from `current` to `next`, on its way to `last`.
pub(crate) fn is_safe_transition(
    folders: &Folders,
    facts: &LedgerFacts,
    chains @ [current, next, last]: [&Chain; 3],
) -> bool {
    if current.is_deleted || next.is_deleted {
        return next.is_deleted && last.is_deleted;
    }
    let is_valid = |chain: &Chain| chain.depth <= folders.ancestors_max;
    (is_valid(next) || !is_valid(current) || !is_valid(last))
        && has_bounded_ancestors(chains)
        && has_bounded_access(folders, facts, chains)
}

/// Another writer may delete, trash or block any folder at any time. So `next` has each ancestor that
/// both other chains have, and none that both lack. Its final ancestors are in their final order,
/// because no later write could swap two of them without leaving one.
fn has_bounded_ancestors([current, next, last]: [&Chain; 3]) -> bool {
    current.nodes.iter().all(|it| next.contains(*it) || !last.contains(*it))
        && next.nodes.iter().all(|it| current.contains(*it) || last.contains(*it))
        && next.nodes.iter().filter_map(|it| last.find_index(*it)).is_sorted()
}

/// A grant that only one of the other chains inherits needs all ancestors of that chain. One that both
/// inherit needs whatever denies access in either: a block, the trash or too many ancestors. So the bound
/// also holds after another writer has deleted, trashed or blocked any one folder.
fn has_bounded_access(
    folders: &Folders,
    facts: &LedgerFacts,
    [current, next, last]: [&Chain; 3],
) -> bool {
    let document = next.nodes[0];
    let height = facts.heights.as_ref().map_or(usize::MAX, |it| it[document]);
    // Checks deny a descendant with too many ancestors.
    let keeps_length = |chain: &Chain| {
        chain.depth.saturating_add(height) <= folders.ancestors_max
            || next.depth >= chain.depth.min(folders.ancestors_max + 1)
    };
    let keeps_nodes = |chain: &Chain, is_needed: &dyn Fn(NodeIndex) -> bool| {
        !chain.is_deleted
            && keeps_length(chain)
            && chain.nodes.iter().all(|it| next.contains(*it) || !is_needed(*it))
    };
    let is_denying = |node: NodeIndex| {
        folders.nodes[node].has_blocks || folders.nodes[node].status != ObjectStatus::Active
    };
    let whole_chains = [current, last].map(|it| keeps_nodes(it, &|_| true).then_some(it));
    let keeps_denials = [current, last].into_iter().all(|it| keeps_nodes(it, &is_denying));
    let is_shared = |node: &&NodeIndex| {
        **node == document || facts.shared_folders.as_ref().is_none_or(|it| it.contains(node))
    };
    next.nodes[..next.granting_count].iter().filter(is_shared).all(|&node| {
        keeps_denials && current.inherits_grants(node) && last.inherits_grants(node)
            || whole_chains.iter().flatten().any(|it| it.inherits_grants(node))
    })
}
