//! Random plans, compared with a model after every write, and planned again after every kill.

use std::collections::BTreeSet;

use freshledger_protocol::Identifier;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::*;
use crate::folders::{Folders, Node};

const SEED_COUNT: u64 = 6_000;
/// These cases have no order after a kill if a document enters its new folder as early as it can.
const EARLY_ENTRY_SEEDS: [u64; 2] = [59_242, 275_831];
const NODE_COUNT: usize = 9;

#[derive(Debug, Clone)]
struct Case {
    nodes: Vec<Node>,
    shared_folders: HashSet<NodeIndex>,
    /// The levels of descendants of each node that the file does not list.
    unlisted_heights: Vec<usize>,
    ancestors_max: usize,
    has_denials: bool,
}

fn choose_links(random: &mut StdRng) -> Vec<Link> {
    let mut order = Vec::from_iter(0..NODE_COUNT);
    // Mostly the same order, so that few cases swap two ancestors.
    let shuffled_count = if random.random_bool(0.3) { NODE_COUNT } else { 3 };
    order[NODE_COUNT - shuffled_count..].shuffle(random);
    let mut links = vec![Link { parent: None, is_restricted: false }; NODE_COUNT];
    for (index, node) in order.iter().enumerate() {
        let parent = order[index.saturating_sub(3)..index].choose(random).copied();
        let parent = parent.filter(|_| random.random_bool(0.9));
        links[*node] = Link { parent, is_restricted: random.random_bool(0.15) };
    }
    links
}

fn list_model_chain(nodes: &[Node], first: NodeIndex) -> Vec<NodeIndex> {
    let chain = std::iter::successors(Some(first), |it| nodes[*it].parent);
    let chain = Vec::from_iter(chain.take(NODE_COUNT + 1));
    assert!(chain.len() <= NODE_COUNT, "a cycle in {nodes:?}");
    chain
}

fn is_deleted(nodes: &[Node], node: NodeIndex) -> bool {
    list_model_chain(nodes, node).iter().any(|it| nodes[*it].status == ObjectStatus::Deleted)
}

fn apply_change(node: &mut Node) {
    match node.change.take().unwrap() {
        Change::Move(link) => (node.parent, node.is_restricted) = (link.parent, link.is_restricted),
        Change::Deletion => (node.parent, node.status) = (None, ObjectStatus::Deleted),
    }
}

impl Case {
    fn generate(random: &mut StdRng) -> Self {
        let has_denials = random.random_bool(0.5);
        let links = choose_links(random).into_iter().zip(choose_links(random));
        let nodes = Vec::from_iter(links.map(|(old, new)| Node {
            parent: old.parent,
            is_restricted: old.is_restricted,
            status: match has_denials && random.random_bool(0.08) {
                true => ObjectStatus::Trashed,
                false => ObjectStatus::Active,
            },
            has_blocks: has_denials && random.random_bool(0.1),
            change: match random.random_range(0..20) {
                0 => Some(Change::Deletion),
                1..13 if new != old => Some(Change::Move(new)),
                _ => None,
            },
            ..Node::default()
        }));
        let mut case = Self {
            nodes,
            shared_folders: (0..NODE_COUNT).filter(|_| random.random_bool(0.6)).collect(),
            unlisted_heights: (0..NODE_COUNT).map(|_| random.random_range(0..3)).collect(),
            ancestors_max: if has_denials && random.random_bool(0.3) { 6 } else { 100 },
            has_denials,
        };
        // The order sees only the accepted changes.
        let changes = case.build_plan().changes;
        case.nodes.iter_mut().zip(changes).for_each(|(node, change)| node.change = change);
        case
    }

    fn build_plan(&self) -> MovePlan {
        let mut folders = Folders {
            nodes: self.nodes.clone(),
            line_numbers: (0..NODE_COUNT).zip(0..).collect(),
            ancestors_max: self.ancestors_max,
            ..Folders::default()
        };
        for index in 0..NODE_COUNT {
            folders.ids.intern(&Identifier::parse("document", index.to_string()).unwrap());
        }
        MovePlan::new(folders)
    }

    /// Reads the facts in the same steps as an import.
    fn plan_rounds(&self) -> Option<Vec<Round>> {
        let (plan, mut heights) = (self.build_plan(), vec![0; NODE_COUNT]);
        for node in 0..NODE_COUNT {
            let mut chain = list_model_chain(&self.nodes, node).into_iter().enumerate();
            if let Some((level, root)) = chain.find(|(_, it)| plan.changes[*it].is_some()) {
                heights[root] = heights[root].max(level + self.unlisted_heights[node]);
            }
        }
        let shared_folders = || Some(self.shared_folders.clone());
        let facts = [
            LedgerFacts { shared_folders: shared_folders(), heights: None },
            LedgerFacts { shared_folders: shared_folders(), heights: Some(heights) },
            LedgerFacts::default(),
        ];
        facts.iter().find_map(|facts| order_changes(&plan, facts, usize::MAX))
    }

    /// Lists the grants that reach the descendant `level` levels below `node`, for an account that
    /// `blocking_nodes` block. Its own grant counts as that of `node`.
    fn list_grants(
        &self,
        nodes: &[Node],
        (node, level): (NodeIndex, usize),
        blocking_nodes: [NodeIndex; 2],
    ) -> BTreeSet<NodeIndex> {
        let chain = list_model_chain(nodes, node);
        let is_denied = chain.len() + level > self.ancestors_max + 1
            || chain
                .iter()
                .any(|it| nodes[*it].status != ObjectStatus::Active || blocking_nodes.contains(it));
        let granting = chain.split_inclusive(|it| nodes[*it].is_restricted).next().unwrap();
        let grants = granting.iter().filter(|it| **it == node || self.shared_folders.contains(it));
        grants.copied().filter(|_| !is_denied).collect()
    }

    fn assert_safe_state(&self, previous: &[Node], [first, state, last]: [&[Node]; 3], seed: u64) {
        let context = || format!("seed {seed}: {state:?} of {self:?}");
        // The account has one of the ledger's blocks, and one that another writer adds to any folder.
        // The index NODE_COUNT blocks nothing.
        let blocking = (0..NODE_COUNT).filter(|it| first[*it].has_blocks).chain([NODE_COUNT]);
        let block_pairs =
            Vec::from_iter(blocking.flat_map(|old| (0..=NODE_COUNT).map(move |new| [old, new])));
        for node in 0..NODE_COUNT {
            assert!(is_deleted(state, node) || !is_deleted(previous, node), "{}", context());
            if is_deleted(state, node) {
                assert!(is_deleted(last, node), "{}", context());
                continue;
            }
            let [old, chain, new] =
                [first, state, last].map(|it| BTreeSet::from_iter(list_model_chain(it, node)));
            assert!((&old & &new).is_subset(&chain), "{node} has left: {}", context());
            assert!(chain.is_subset(&(&old | &new)), "{node} has entered: {}", context());
            for level in 0..=self.unlisted_heights[node] {
                for pair in &block_pairs {
                    let [old, grants, new] =
                        [first, state, last].map(|it| self.list_grants(it, (node, level), *pair));
                    assert!(grants.is_subset(&(&old | &new)), "{node}, {pair:?}: {}", context());
                }
            }
        }
    }
}

/// Returns whether a surviving document has two ancestors in both states, in opposite orders.
fn has_swapped_ancestors(first: &[Node], last: &[Node]) -> bool {
    (0..NODE_COUNT).any(|node| {
        let [old, new] = [first, last].map(|it| list_model_chain(it, node));
        !old.iter().filter_map(|it| new.iter().position(|other| other == it)).is_sorted()
    })
}

/// Returns the number of temporary moves, or `None` if the case has no order.
fn run_case(seed: u64) -> Option<usize> {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut case = Case::generate(random);
    let (first, mut last) = (case.nodes.clone(), case.nodes.clone());
    last.iter_mut().filter(|it| it.change.is_some()).for_each(apply_change);
    if case.plan_rounds().is_none() {
        let has_deletion = (0..NODE_COUNT).any(|it| is_deleted(&last, it));
        let may_lack_order =
            case.has_denials || has_deletion || has_swapped_ancestors(&first, &last);
        assert!(may_lack_order, "seed {seed}: {case:?}");
        return None;
    }
    let (kill_probability, mut temporary_count) = ([0.0, 0.3, 1.0][seed as usize % 3], 0);
    'runs: while case.nodes.iter().any(|it| it.change.is_some()) {
        let rounds = case.plan_rounds().unwrap_or_else(|| panic!("seed {seed} is stuck: {case:?}"));
        for round in rounds {
            let mut writes = match round {
                Round::Changes(nodes) => Vec::from_iter(nodes.into_iter().map(|it| (it, None))),
                Round::TemporaryMoves(links) => {
                    links.into_iter().map(|(node, it)| (node, Some(it))).collect()
                }
            };
            writes.sort_by_key(|(node, _)| *node);
            writes.shuffle(random);
            for (index, link) in writes {
                let (previous, node) = (case.nodes.clone(), &mut case.nodes[index]);
                match link {
                    Some(link) => {
                        (node.parent, node.is_restricted) = (link.parent, link.is_restricted)
                    }
                    None => apply_change(node),
                }
                temporary_count += usize::from(link.is_some());
                case.assert_safe_state(&previous, [&first, &case.nodes, &last], seed);
                if random.random_bool(kill_probability) {
                    continue 'runs;
                }
            }
        }
    }
    Some(temporary_count)
}

#[test]
fn every_state_keeps_the_common_ancestors_and_gives_no_other_access() {
    let counts = Vec::from_iter((0..SEED_COUNT).chain(EARLY_ENTRY_SEEDS).filter_map(run_case));
    assert!(
        counts.len() > SEED_COUNT as usize * 3 / 4,
        "only {} cases have an order",
        counts.len()
    );
    let temporary_count = counts.iter().filter(|it| **it > 0).count();
    assert!(temporary_count > counts.len() / 20, "only {temporary_count} have a temporary move");
}

#[test]
fn no_move_before_format_version_6_restricts_a_document_without_a_parent() {
    let mut temporary_count = 0;
    for seed in 0..SEED_COUNT {
        let mut folders = Case::generate(&mut StdRng::seed_from_u64(seed)).build_plan().folders;
        folders.restriction_needs_parent = true;
        folders.nodes.iter_mut().for_each(|it| it.is_restricted &= it.parent.is_some());
        let facts = LedgerFacts { shared_folders: None, heights: Some(vec![0; NODE_COUNT]) };
        let rounds = order_changes(&MovePlan::new(folders), &facts, usize::MAX);
        for round in rounds.into_iter().flatten() {
            let Round::TemporaryMoves(links) = round else { continue };
            temporary_count += links.len();
            assert!(links.values().all(|it| it.parent.is_some() || !it.is_restricted), "{seed}");
        }
    }
    assert!(temporary_count > 0);
}
