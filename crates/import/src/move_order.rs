//! Orders the accepted moves and deletions into rounds, whose writes may apply in any order.
//!
//! A change normally waits for the changes in its new chain and for those below its document, so that
//! every chain goes from the old one to the new one in one write. If changes wait for each other, any
//! write may follow that [`is_safe_transition`] permits for every chain that it changes. If there is
//! none, the lower documents first get a *temporary move*: they are restricted, and leave only the
//! ancestors that the file takes from them.
//!
//! A round depends only on the current and the final hierarchy, so a repeated import continues it.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use freshledger_protocol::ObjectStatus;

use crate::folders::{Change, Link, NodeIndex, list_ancestors, list_chain};
use crate::move_plan::MovePlan;
use crate::transitions::{Chain, LedgerFacts, is_safe_transition};

/// Each round reads the log again, so longer sequences of dependent changes are cut by temporary moves.
pub(crate) const ROUNDS_BEFORE_TEMPORARY_MOVES_MAX: usize = 32;

#[derive(Debug)]
pub(crate) enum Round {
    Changes(HashSet<NodeIndex>),
    TemporaryMoves(HashMap<NodeIndex, Link>),
}

/// Returns `None` if it finds no safe order within `round_count_max` rounds.
pub(crate) fn order_changes(
    plan: &MovePlan,
    facts: &LedgerFacts,
    round_count_max: usize,
) -> Option<Vec<Round>> {
    // A safe move can leave no further one, where an earlier temporary move would not have.
    [ROUNDS_BEFORE_TEMPORARY_MOVES_MAX, 0]
        .into_iter()
        .find_map(|delay_count| simulate_rounds(plan, facts, delay_count, round_count_max))
}

/// After `delay_count` rounds, temporary moves precede the changes that could do without them.
fn simulate_rounds(
    plan: &MovePlan,
    facts: &LedgerFacts,
    delay_count: usize,
    round_count_max: usize,
) -> Option<Vec<Round>> {
    let mut simulation = Simulation::new(plan, facts);
    // Nothing waits for these moves, which are most rows. In the last round, no other rereads their leaves.
    let last_moves = HashSet::from_iter(plan.list_nodes().filter(|&node| {
        let mut ancestors = list_ancestors(&simulation.current.parents, node);
        plan.is_moved(node)
            && !plan.folders.is_folder(node)
            && !plan.is_restricted_in_place(node)
            && ancestors.all(|it| plan.changes[it].is_none())
    }));
    last_moves.iter().for_each(|node| simulation.changes[*node] = None);
    let mut rounds = Vec::new();
    let mut next_round = Some(Round::Changes(list_narrowings(plan)));
    while let Some(round) = next_round.filter(|_| rounds.len() < round_count_max) {
        simulation.apply_round(&round);
        rounds.push(round);
        if simulation.list_pending().next().is_none() {
            rounds.push(Round::Changes(last_moves));
            rounds.retain(|it| !matches!(it, Round::Changes(nodes) if nodes.is_empty()));
            return Some(rounds);
        }
        next_round = simulation.find_round(rounds.len() > delay_count);
    }
    None
}

/// Returns the changes that only narrow access, and wait for no other: restrictions in place, and
/// deletions of folders that no accepted move leaves.
pub(crate) fn list_narrowings(plan: &MovePlan) -> HashSet<NodeIndex> {
    let old_parents = plan.folders.list_parents();
    let moves =
        plan.list_nodes().filter(|it| plan.is_moved(*it) && !plan.is_restricted_in_place(*it));
    let old_ancestors: HashSet<_> = moves.flat_map(|it| list_ancestors(&old_parents, it)).collect();
    let is_narrowing = |node: &NodeIndex| match plan.changes[*node] {
        Some(Change::Deletion) => !old_ancestors.contains(node),
        // The client refuses a move into an invalid chain.
        _ => {
            plan.is_restricted_in_place(*node) && plan.folders.has_valid_chain(&old_parents, *node)
        }
    };
    plan.list_nodes().filter(is_narrowing).collect()
}

/// What the changes of a plan can alter, for each node.
#[derive(Clone)]
struct Tree {
    parents: Vec<Option<NodeIndex>>,
    restricted_flags: Vec<bool>,
    deleted_flags: Vec<bool>,
}

impl Tree {
    fn get_link(&self, node: NodeIndex) -> Link {
        Link { parent: self.parents[node], is_restricted: self.restricted_flags[node] }
    }

    fn set_link(&mut self, node: NodeIndex, link: Link) {
        (self.parents[node], self.restricted_flags[node]) = (link.parent, link.is_restricted);
    }

    fn apply_change(&mut self, node: NodeIndex, change: Change) {
        match change {
            Change::Move(link) => self.set_link(node, link),
            Change::Deletion => (self.parents[node], self.deleted_flags[node]) = (None, true),
        }
    }

    fn is_deleted(&self, node: NodeIndex) -> bool {
        list_chain(&self.parents, Some(node)).any(|it| self.deleted_flags[it])
    }

    fn build_chain(&self, node: NodeIndex) -> Chain {
        let nodes = list_chain(&self.parents, Some(node)).collect::<Vec<_>>();
        let has_root = nodes.last().is_some_and(|it| self.parents[*it].is_none());
        let restricted_index = nodes.iter().position(|it| self.restricted_flags[*it]);
        Chain::new(nodes, has_root, restricted_index, self.is_deleted(node))
    }
}

struct Simulation<'a> {
    plan: &'a MovePlan,
    facts: &'a LedgerFacts,
    /// The ledger after the rounds so far.
    current: Tree,
    /// The ledger after all changes.
    last: Tree,
    /// The changes that are not yet in a round.
    changes: Vec<Option<Change>>,
}

impl<'a> Simulation<'a> {
    fn new(plan: &'a MovePlan, facts: &'a LedgerFacts) -> Self {
        let nodes = &plan.folders.nodes;
        let current = Tree {
            parents: plan.folders.list_parents(),
            restricted_flags: nodes.iter().map(|it| it.is_restricted).collect(),
            deleted_flags: nodes.iter().map(|it| it.status == ObjectStatus::Deleted).collect(),
        };
        let mut last = current.clone();
        for (node, change) in plan.changes.iter().enumerate() {
            change.inspect(|it| last.apply_change(node, *it));
        }
        Self { plan, facts, current, last, changes: plan.changes.clone() }
    }

    fn list_pending(&self) -> impl Iterator<Item = NodeIndex> {
        self.plan.list_nodes().filter(|node| self.is_pending(*node))
    }

    fn is_pending(&self, node: NodeIndex) -> bool {
        self.changes[node].is_some()
    }

    fn apply_round(&mut self, round: &Round) {
        match round {
            Round::Changes(nodes) => {
                for &node in nodes {
                    self.changes[node].take().inspect(|it| self.current.apply_change(node, *it));
                }
            }
            Round::TemporaryMoves(links) => {
                links.iter().for_each(|(node, link)| self.current.set_link(*node, *link));
            }
        }
    }

    fn find_round(&mut self, prefers_temporary_moves: bool) -> Option<Round> {
        let temporary_moves = prefers_temporary_moves.then(|| self.find_temporary_moves());
        (temporary_moves.flatten())
            .or_else(|| self.find_independent_changes())
            .or_else(|| self.find_safe_moves())
            .or_else(|| self.find_temporary_moves())
    }

    /// Returns the changes after which their documents and all descendants have their final chains, or
    /// are deleted for good.
    fn find_independent_changes(&self) -> Option<Round> {
        let (mut above_pending, mut above_surviving) = (HashSet::new(), HashSet::new());
        for node in self.list_pending() {
            let ancestors = list_ancestors(&self.current.parents, node);
            above_pending.extend(ancestors.clone());
            if !self.last.is_deleted(node) {
                above_surviving.extend(ancestors);
            }
        }
        let is_ready = |&node: &NodeIndex| {
            let is_waiting = match self.last.is_deleted(node) {
                true => above_surviving.contains(&node),
                false => above_pending.contains(&node) || self.current.is_deleted(node),
            };
            !is_waiting && !list_ancestors(&self.last.parents, node).any(|it| self.is_pending(it))
        };
        let nodes = HashSet::from_iter(self.list_pending().filter(is_ready));
        (!nodes.is_empty()).then_some(Round::Changes(nodes))
    }

    fn find_safe_moves(&mut self) -> Option<Round> {
        let links = self.select_links(|simulation, node| vec![simulation.last.get_link(node)])?;
        Some(Round::Changes(links.into_keys().collect()))
    }

    fn find_temporary_moves(&mut self) -> Option<Round> {
        // A document that enters its new folder early can obstruct that folder's move, so that comes last.
        let links =
            self.select_links(|simulation, node| simulation.list_temporary_links(node, false));
        let links = links.or_else(|| {
            self.select_links(|simulation, node| simulation.list_temporary_links(node, true))
        });
        links.map(Round::TemporaryMoves)
    }

    /// Lists the restricted links that let the ancestors of `node` change, in the order of preference:
    /// above those that it leaves, in place, and if `may_enter`, in its new folder.
    fn list_temporary_links(&self, node: NodeIndex, may_enter: bool) -> Vec<Link> {
        let ancestors = list_ancestors(&self.current.parents, node);
        if !ancestors.clone().any(|it| self.is_pending(it)) {
            return Vec::new();
        }
        let final_ancestors = HashSet::<_>::from_iter(list_ancestors(&self.last.parents, node));
        let left_ancestors = ancestors.take_while(|it| !final_ancestors.contains(it));
        let topmost = left_ancestors.filter(|it| self.is_pending(*it)).last();
        let parents = (topmost.map(|it| self.current.parents[it]).into_iter())
            .chain([self.current.parents[node]])
            .chain(self.last.parents[node].filter(|_| may_enter).map(Some));
        // A document at the top level inherits nothing.
        let folders = &self.plan.folders;
        let is_restricted = self.current.restricted_flags[node]
            && (folders.nodes[node].is_restricted || !folders.restriction_needs_parent);
        let links =
            parents.map(|parent| Link { parent, is_restricted: is_restricted || parent.is_some() });
        links
            .filter(|link| *link != self.current.get_link(node) && folders.is_storable(*link))
            .collect()
    }

    /// Gives each pending move the first safe one of its `list_links`, from the bottom up. No chain
    /// has two of the results, before or after them, so they may apply in any order.
    fn select_links(
        &mut self,
        list_links: impl Fn(&Self, NodeIndex) -> Vec<Link>,
    ) -> Option<HashMap<NodeIndex, Link>> {
        let mut subtrees = HashMap::<_, Vec<_>>::new();
        for node in self.plan.list_nodes() {
            for ancestor in list_chain(&self.current.parents, Some(node)) {
                if matches!(self.changes[ancestor], Some(Change::Move(_))) {
                    subtrees.entry(ancestor).or_default().push(node);
                }
            }
        }
        let mut subtrees = Vec::from_iter(subtrees);
        subtrees.sort_by_cached_key(|&(node, _)| {
            let depth = list_ancestors(&self.current.parents, node).count();
            (Reverse(depth), self.plan.folders.line_numbers.get(&node).copied(), node)
        });
        let (mut links, mut fixed_nodes) = (HashMap::new(), HashSet::new());
        for (node, subtree) in subtrees {
            for link in list_links(self, node) {
                let chains =
                    [Some(node), link.parent].map(|it| list_chain(&self.current.parents, it));
                let chains = Vec::from_iter(chains.into_iter().flatten());
                if !fixed_nodes.contains(&node)
                    && !chains.iter().any(|it| links.contains_key(it))
                    && self.is_safe_link(node, link, &subtree)
                {
                    links.insert(node, link);
                    fixed_nodes.extend(chains);
                }
            }
        }
        (!links.is_empty()).then_some(links)
    }

    /// Returns whether `node`, whose descendants are in `subtree`, may get `link` now.
    fn is_safe_link(&mut self, node: NodeIndex, link: Link, subtree: &[NodeIndex]) -> bool {
        let old_link = self.current.get_link(node);
        self.current.set_link(node, link);
        // The client refuses a move into an invalid chain.
        let is_valid = self.plan.folders.has_valid_chain(&self.current.parents, node);
        self.current.set_link(node, old_link);
        is_valid
            && std::iter::once(&node).chain(subtree).all(|&descendant| {
                self.current.set_link(node, link);
                let next = self.current.build_chain(descendant);
                self.current.set_link(node, old_link);
                let [current, last] =
                    [&self.current, &self.last].map(|it| it.build_chain(descendant));
                is_safe_transition(&self.plan.folders, self.facts, [&current, &next, &last])
            })
    }
}

#[cfg(test)]
mod tests;
