//! Moves among four documents, each on its own shard: a page in a folder in a workspace, and a second
//! folder in that workspace.
//!
//! A mover picks any document and any new parent, even one that forms a cycle. It makes one attempt,
//! so a reissue is another mover. It may write either set of records. A flag replaces each comparison
//! of indexes.

use stateright::{Model, Property};

use super::HierarchyVariant::*;
use super::{FINAL_DELETION, HierarchyModel, KEPT_RECORDS};
use crate::model::REACHABILITY;

pub(super) const DOCUMENT_COUNT: u8 = 4;
pub(super) const INITIAL_PARENTS: Parents = [Some(1), Some(2), None, Some(2)];

pub(super) type Parents = [Option<u8>; DOCUMENT_COUNT as usize];
/// A bit for each document.
pub(super) type DocumentSet = u8;

pub(super) struct DepartureModel(pub(super) HierarchyModel);

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct State {
    parents: Parents,
    deleted: Option<u8>,
    /// For each moving document, the ancestors that have its record.
    records: [DocumentSet; DOCUMENT_COUNT as usize],
    /// The movers in progress, sorted.
    movers: Vec<Mover>,
    started_count: usize,
    pruner: Option<Pruner>,
    has_revival: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Mover {
    document: u8,
    new_parent: Option<u8>,
    /// Whether a leaf has written the key of the document's parent since the base.
    is_stale: bool,
    phase: Phase,
    /// The documents that it has read, or in later phases the ancestors that lack its record.
    documents: DocumentSet,
    /// The parent that it has read for each of `documents`.
    parents: Parents,
    /// The ancestors whose records still have the indexes of its receipts.
    own_records: DocumentSet,
    /// The ancestors that have taken its record.
    departed: DocumentSet,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Phase {
    #[default]
    Reading,
    Writing,
    Pruning,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Pruner {
    ancestor: u8,
    document: u8,
    is_confirmed: bool,
    /// Whether the record has been written since its read.
    is_outdated: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Action {
    /// A mover reads its document, and takes that head as its base.
    StartMove {
        document: u8,
        new_parent: Option<u8>,
    },
    /// The mover reads the next ancestor.
    Read(usize),
    /// The mover picks the whole old chain if `true`, and else both below the common ancestor.
    ChooseRecords(usize, bool),
    Depart(usize, u8),
    Move(usize),
    PruneOwnRecord(usize, u8),
    Delete(u8),
    ReadRecord {
        ancestor: u8,
        document: u8,
    },
    ConfirmParent,
    Prune,
}

pub(super) fn list_documents(set: DocumentSet) -> impl Iterator<Item = u8> {
    (0..DOCUMENT_COUNT).filter(move |document| set & 1 << document != 0)
}

pub(super) fn to_set(documents: &[u8]) -> DocumentSet {
    documents.iter().fold(0, |set, document| set | 1 << document)
}

/// Lists `first` and its ancestors, up to a repeated document or one of `excluded`.
pub(super) fn list_chain(
    parents: &Parents,
    first: Option<u8>,
    mut excluded: DocumentSet,
) -> Vec<u8> {
    let chain = std::iter::successors(first, |document| parents[usize::from(*document)]);
    let is_new = |document: &u8| {
        let is_new = excluded & 1 << document == 0;
        excluded |= 1 << document;
        is_new
    };
    chain.take_while(is_new).collect()
}

impl Mover {
    /// Returns the old and the new chain, as far as it has read them and one document further.
    fn list_chains(&self) -> [Vec<u8>; 2] {
        [self.parents[usize::from(self.document)], self.new_parent]
            .map(|first| list_chain(&self.parents, first, 1 << self.document))
    }

    fn find_unread_document(&self) -> Option<u8> {
        self.list_chains().concat().into_iter().find(|it| self.documents & 1 << it == 0)
    }
}

impl State {
    fn has_record_on(&self, ancestor: u8) -> bool {
        self.records.iter().any(|ancestors| ancestors & 1 << ancestor != 0)
    }

    fn reaches_deletion(&self, document: u8) -> bool {
        self.deleted.is_some_and(|it| list_chain(&self.parents, Some(document), 0).contains(&it))
    }

    fn write_parent_key(&mut self, document: u8) {
        let movers = self.movers.iter_mut().filter(|it| it.document == document);
        movers.for_each(|mover| mover.is_stale |= mover.phase != Phase::Pruning);
    }
}

impl DepartureModel {
    /// Returns the mover after its next read, or `None` if that refuses the move.
    fn read_ancestor(state: &State, mut mover: Mover) -> Option<Mover> {
        let document = mover.find_unread_document().filter(|it| state.deleted != Some(*it))?;
        mover.documents |= 1 << document;
        mover.parents[usize::from(document)] = state.parents[usize::from(document)];
        Some(mover)
    }

    fn choose_records(&self, mover: Mover, is_whole_chain: bool) -> Mover {
        let [old_chain, new_chain] = mover.list_chains();
        let common_ancestor = old_chain.iter().find(|it| new_chain.contains(it));
        let cut = |chain: &[u8]| {
            to_set(&Vec::from_iter(
                chain.iter().copied().take_while(|it| Some(it) != common_ancestor),
            ))
        };
        let documents = match common_ancestor.filter(|_| !is_whole_chain) {
            None => to_set(&old_chain),
            Some(_) if self.0.has_variant(UnguardedNewPath) => cut(&old_chain),
            Some(_) => cut(&old_chain) | cut(&new_chain),
        };
        let parents =
            std::array::from_fn(|it| mover.parents[it].filter(|_| documents & 1 << it != 0));
        Mover { phase: Phase::Writing, documents, parents, ..mover }
    }

    /// Returns `None` if `ancestor` rejects the record.
    fn depart(&self, state: &mut State, mut mover: Mover, ancestor: u8) -> Option<Mover> {
        let (index, bit) = (usize::from(ancestor), 1 << ancestor);
        let has_parent = mover.parents[index].take() == state.parents[index];
        if state.deleted == Some(ancestor) || !(has_parent || self.0.has_variant(UncheckedParent)) {
            return None;
        }
        let records = &mut state.records[usize::from(mover.document)];
        if std::mem::replace(records, *records | bit) & bit == 0
            || !self.0.has_variant(UnrenewedIndex)
        {
            let others = state.movers.iter_mut().filter(|it| it.document == mover.document);
            if !self.0.has_variant(PruneAtCurrentIndex) {
                others.for_each(|other| other.own_records &= !bit);
            }
            let is_same =
                |it: &&mut Pruner| (it.ancestor, it.document) == (ancestor, mover.document);
            state.pruner.iter_mut().filter(is_same).for_each(|pruner| pruner.is_outdated = true);
        }
        Some(Mover {
            documents: mover.documents & !bit,
            own_records: mover.own_records | bit,
            departed: mover.departed | bit,
            ..mover
        })
    }

    /// Returns the mover that prunes its records, if it may.
    fn apply_move(&self, state: &mut State, mover: Mover) -> Option<Mover> {
        let Mover { document, new_parent, own_records, .. } = mover;
        let is_stale = mover.is_stale && !self.0.has_variant(BaseAfterReverse);
        let is_guarded = state.has_record_on(document) && !self.0.has_variant(MoveDespiteDeparture);
        let is_change = state.parents[usize::from(document)] != new_parent;
        let is_applied =
            state.deleted != Some(document) && !(is_change && (is_stale || is_guarded));
        if is_applied {
            let was_deleted = state.reaches_deletion(document);
            state.parents[usize::from(document)] = new_parent;
            state.has_revival |= was_deleted && !state.reaches_deletion(document);
            state.write_parent_key(document);
        }
        let pruner = Mover { document, phase: Phase::Pruning, own_records, ..Mover::default() };
        (is_applied || self.0.has_variant(PruneAfterRejection)).then_some(pruner)
    }

    fn step_mover(&self, state: &mut State, index: usize, action: Action) {
        let mover = state.movers.remove(index);
        let mover = match action {
            Action::Read(_) => Self::read_ancestor(state, mover),
            Action::ChooseRecords(_, is_whole_chain) => {
                Some(self.choose_records(mover, is_whole_chain))
            }
            Action::Depart(_, ancestor) => self.depart(state, mover, ancestor),
            Action::PruneOwnRecord(_, ancestor) => {
                state.records[usize::from(mover.document)] &= !(1 << ancestor);
                Some(Mover { own_records: mover.own_records & !(1 << ancestor), ..mover })
            }
            _ => self.apply_move(state, mover),
        };
        state.movers.extend(mover);
    }
}

impl Model for DepartureModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { parents: INITIAL_PARENTS, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (index, mover) in state.movers.iter().enumerate() {
            match mover.phase {
                Phase::Reading if mover.find_unread_document().is_some() => {
                    actions.push(Action::Read(index))
                }
                Phase::Reading => {
                    actions.extend([true, false].map(|it| Action::ChooseRecords(index, it)))
                }
                Phase::Writing if mover.documents == 0 => actions.push(Action::Move(index)),
                Phase::Writing => actions
                    .extend(list_documents(mover.documents).map(|it| Action::Depart(index, it))),
                Phase::Pruning => {
                    actions.extend(
                        list_documents(mover.own_records)
                            .map(|it| Action::PruneOwnRecord(index, it)),
                    );
                }
            }
        }
        for document in (0..DOCUMENT_COUNT).filter(|it| state.deleted != Some(*it)) {
            let parents = (0..DOCUMENT_COUNT).filter(|it| *it != document).map(Some).chain([None]);
            let parents = parents.filter(|_| state.started_count < self.0.mover_count);
            actions.extend(parents.map(|new_parent| Action::StartMove { document, new_parent }));
            if state.deleted.is_none()
                && (!state.has_record_on(document) || self.0.has_variant(DeleteDespiteDeparture))
            {
                actions.push(Action::Delete(document));
            }
            let ancestors = list_documents(state.records[usize::from(document)])
                .filter(|_| state.pruner.is_none());
            actions.extend(ancestors.map(|ancestor| Action::ReadRecord { ancestor, document }));
        }
        actions.extend(
            state
                .pruner
                .map(|it| if it.is_confirmed { Action::Prune } else { Action::ConfirmParent }),
        );
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::StartMove { document, new_parent } => {
                let mut mover =
                    Mover { document, new_parent, documents: 1 << document, ..Mover::default() };
                mover.parents[usize::from(document)] = state.parents[usize::from(document)];
                state.movers.push(mover);
                state.started_count += 1;
            }
            Action::Read(index)
            | Action::ChooseRecords(index, _)
            | Action::Depart(index, _)
            | Action::Move(index)
            | Action::PruneOwnRecord(index, _) => self.step_mover(&mut state, index, action),
            Action::Delete(document) => {
                (state.deleted, state.parents[usize::from(document)]) = (Some(document), None);
            }
            Action::ReadRecord { ancestor, document } => {
                state.pruner =
                    Some(Pruner { ancestor, document, is_confirmed: false, is_outdated: false });
            }
            Action::ConfirmParent => {
                let pruner = state.pruner.as_mut()?;
                pruner.is_confirmed = true;
                let document = pruner.document;
                if !self.0.has_variant(PruneWithoutConfirmation) {
                    state.write_parent_key(document);
                }
            }
            Action::Prune => {
                let Pruner { ancestor, document, is_outdated, .. } = state.pruner.take()?;
                if !is_outdated {
                    state.records[usize::from(document)] &= !(1 << ancestor);
                }
            }
        }
        state.movers.retain(|mover| mover.phase != Phase::Pruning || mover.own_records != 0);
        state.movers.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // A variant is expected to violate R8 itself.
            Property::always(KEPT_RECORDS, |model: &Self, state: &State| {
                let has_records =
                    |it: &Mover| it.departed & !state.records[usize::from(it.document)] == 0;
                model.0.variant.is_some()
                    || state.movers.iter().all(|it| it.is_stale || has_records(it))
            }),
            Property::always(FINAL_DELETION, |_, state: &State| !state.has_revival),
            // The page has left its folder, which was then deleted.
            Property::sometimes(REACHABILITY, |_, state: &State| {
                state.deleted == Some(1) && state.parents[0] == Some(3)
            }),
        ]
    }
}
