//! Decides which moves and deletions are valid in the ledger's folders, and orders the moves.
//!
//! A move is written in a later round than every move in its new chain of ancestors. So that chain is
//! final when the move applies, and no interruption leaves a cycle or a document in a deleted folder.

use std::collections::{HashMap, HashSet};

use freshledger_protocol::Identifier;
use freshledger_protocol::limits::ANCESTORS_MAX;

use crate::folders::{Children, Folders};
use crate::hierarchy::Hierarchy;
use crate::record::Record;

/// The new parent of each folder whose move is undecided.
type PendingMoves<'a> = HashMap<Identifier, Option<&'a Identifier>>;

pub(crate) struct MovePlan<'a> {
    hierarchy: &'a Hierarchy,
    /// The folders, with the parents that the accepted moves give them.
    folders: Folders,
    /// The levels of known descendants that move with each folder.
    heights: HashMap<Identifier, usize>,
    /// The folders that have a kept descendant before any move.
    initial_kept_ancestors: HashSet<Identifier>,
    /// The folders that have a kept or moved descendant before any move.
    initial_needed_folders: HashSet<Identifier>,
    /// The folders that have a kept child after the moves.
    kept_parents: HashSet<Identifier>,
    /// The new parents of the accepted moves of kept documents and of `initial_needed_folders`.
    targets: HashSet<Identifier>,
    /// The round of each accepted move of a folder, from 0.
    rounds: HashMap<Identifier, usize>,
}

impl<'a> MovePlan<'a> {
    /// Decides `folder_moves`, which are all moves of documents in `folders`.
    pub(crate) fn new(hierarchy: &'a Hierarchy, folders: Folders, folder_moves: &[Record]) -> Self {
        let list_folders = |predicate: fn(Children) -> bool| {
            folders.iter().filter(move |(_, it)| predicate(it.children)).map(|(id, _)| id)
        };
        let mut pending = PendingMoves::from_iter(folder_moves.iter().map(split_move));
        let mut plan = Self {
            hierarchy,
            heights: compute_heights(&folders, &pending),
            initial_kept_ancestors: collect_chains(&folders, list_folders(|it| it.has_kept)),
            initial_needed_folders: collect_chains(
                &folders,
                list_folders(|it| it.has_kept || it.has_moved),
            ),
            kept_parents: list_folders(|it| it.has_unmoved_kept).cloned().collect(),
            targets: HashSet::new(),
            rounds: HashMap::new(),
            folders,
        };
        for row in folder_moves {
            plan.decide_folder_moves(split_move(row).0, &mut pending);
        }
        plan
    }

    /// Decides the move of `first`, after the `pending` moves in its new chain.
    fn decide_folder_moves(&mut self, first: Identifier, pending: &mut PendingMoves) {
        let (mut stack, mut visited) = (vec![first], HashSet::new());
        while let Some(folder) = stack.pop() {
            let Some(&parent) = pending.get(&folder) else { continue };
            visited.insert(folder.clone());
            let undecided = list_chain(&self.folders, parent).find(|id| pending.contains_key(*id));
            if let Some(ancestor) = undecided.filter(|id| !visited.contains(*id)) {
                stack.extend([folder, ancestor.clone()]);
                continue;
            }
            // An undecided ancestor that was visited waits for this move, so together they form a cycle.
            if undecided.is_none() && self.accept_move(&folder, parent) {
                let earlier =
                    list_chain(&self.folders, parent).filter_map(|id| self.rounds.get(id));
                self.rounds.insert(folder.clone(), earlier.max().map_or(0, |round| round + 1));
                self.folders.entry(folder.clone()).or_default().parent = parent.cloned();
            }
            pending.remove(&folder);
        }
    }

    /// Returns `false` if the move makes too long a chain, or deletes a kept document. No move in the
    /// chain of `parent` may be undecided.
    fn accept_move(&mut self, document: &Identifier, parent: Option<&Identifier>) -> bool {
        let Some(parent) = parent else { return true };
        let is_kept = self.hierarchy.is_kept(Some(parent));
        let chain = list_chain(&self.folders, Some(parent));
        let is_deleted =
            chain.clone().any(|id| self.folders.get(id).is_some_and(|it| it.is_deleted));
        if chain.count() + self.heights.get(document).unwrap_or(&0) > ANCESTORS_MAX
            || is_deleted && (is_kept || self.initial_kept_ancestors.contains(document))
        {
            return false;
        }
        if is_kept && !self.kept_parents.contains(parent) {
            self.kept_parents.insert(parent.clone());
        }
        let is_needed = is_kept || self.initial_needed_folders.contains(document);
        if is_needed && !self.targets.contains(parent) {
            self.targets.insert(parent.clone());
        }
        true
    }

    /// Returns the round of the move `row`, or `None` if it is rejected. The moves of documents that
    /// are not folders have the round `usize::MAX`.
    pub(crate) fn decide_round(&mut self, row: &Record) -> Option<usize> {
        let (document, parent) = split_move(row);
        if self.folders.contains_key(&document) {
            return self.rounds.get(&document).copied();
        }
        self.accept_move(&document, parent).then_some(usize::MAX)
    }

    /// Returns the folders whose deletion would delete a kept document after the moves.
    pub(crate) fn collect_kept_ancestors(&self) -> HashSet<Identifier> {
        collect_chains(&self.folders, self.kept_parents.iter())
    }

    /// Returns the folders that must not be deleted before the moves: that would delete a kept
    /// document, or one that a later move makes active again.
    pub(crate) fn collect_needed_folders(&self) -> HashSet<Identifier> {
        let mut folders = collect_chains(&self.folders, self.targets.iter());
        folders.extend(self.initial_needed_folders.iter().cloned());
        folders
    }

    /// Returns the parent after the moves of each folder in the chains of the file's parents.
    pub(crate) fn collect_parents(&self) -> HashMap<Identifier, Option<Identifier>> {
        let ids = collect_chains(&self.folders, self.hierarchy.list_parents()).into_iter();
        ids.map(|id| (id.clone(), find_parent(&self.folders, &id).cloned())).collect()
    }
}

fn split_move(row: &Record) -> (Identifier, Option<&Identifier>) {
    (row.key.find_document().expect("only a document has a parent"), row.find_parent())
}

fn find_parent<'a>(folders: &'a Folders, id: &Identifier) -> Option<&'a Identifier> {
    folders.get(id)?.parent.as_ref()
}

/// Lists `first` and up to [`ANCESTORS_MAX`] of its ancestors.
fn list_chain<'a>(
    folders: &'a Folders,
    first: Option<&'a Identifier>,
) -> impl Iterator<Item = &'a Identifier> + Clone {
    std::iter::successors(first, |id| find_parent(folders, id)).take(1 + ANCESTORS_MAX)
}

/// Returns `ids` and all their ancestors.
pub(crate) fn collect_chains<'a>(
    folders: &Folders,
    ids: impl Iterator<Item = &'a Identifier>,
) -> HashSet<Identifier> {
    let mut chains = HashSet::new();
    for first in ids {
        let mut next = Some(first);
        while let Some(id) = next.filter(|id| chains.insert(Identifier::clone(id))) {
            next = find_parent(folders, id);
        }
    }
    chains
}

/// Returns the height of each moved folder. A descendant that has its own move is checked by that.
fn compute_heights(folders: &Folders, moves: &PendingMoves) -> HashMap<Identifier, usize> {
    let mut heights = HashMap::new();
    for (id, folder) in folders {
        let mut chain = list_chain(folders, Some(id)).enumerate();
        if let Some((depth, moved)) = chain.find(|(_, id)| moves.contains_key(*id)) {
            let height = heights.entry(moved.clone()).or_default();
            *height = (depth + usize::from(folder.children.has_unmoved)).max(*height);
        }
    }
    heights
}
