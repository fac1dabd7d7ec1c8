//! Any number of moves among the four documents of [`super::departures`], some of them concurrent.
//!
//! That model has every read, index and prune, and is too large for three movers. It shows
//! [`KEPT_RECORDS`](super::KEPT_RECORDS), on which this one rests. Two reductions follow, each of which
//! only adds behaviors:
//!
//! - A record only prevents steps, so it exists no longer than it must: a write to the key of a document's
//!   parent ends all its movers, and removes their records at once.
//! - An ancestor takes a record only with the parent that the mover has read, so reads need no steps. A
//!   mover writes records to any documents, learns their parents then, and chooses its new parent last.

use stateright::{Model, Property};

use super::HierarchyVariant::*;
use super::departures::{
    DOCUMENT_COUNT, DocumentSet, INITIAL_PARENTS, Parents, list_chain, list_documents, to_set,
};
use super::{FINAL_DELETION, HierarchyModel, NO_LATE_MOVE};
use crate::model::REACHABILITY;

pub(super) struct ConcurrentMoveModel(pub(super) HierarchyModel);

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct State {
    parents: Parents,
    deleted: DocumentSet,
    /// The movers whose bases are current, sorted.
    movers: Vec<Mover>,
    has_revival: bool,
    has_late_move: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Mover {
    document: u8,
    /// The documents that have its record.
    departed: DocumentSet,
    /// The parent that it knows for `document`, and for each of `departed`.
    parents: Parents,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Action {
    StartMove(u8),
    /// The mover at this index writes its record to the document.
    Depart(usize, u8),
    /// The mover at this index sets its document's parent.
    Move(usize, Option<u8>),
    ConfirmParent(u8),
    Delete(u8),
}

impl Mover {
    /// Returns the old and the new chain. Each ends with its first document that lacks the record, if any.
    fn list_chains(&self, new_parent: Option<u8>) -> [Vec<u8>; 2] {
        [self.parents[usize::from(self.document)], new_parent]
            .map(|first| list_chain(&self.parents, first, 1 << self.document))
    }
}

impl State {
    fn has_record_on(&self, ancestor: u8) -> bool {
        self.movers.iter().any(|mover| mover.departed & 1 << ancestor != 0)
    }

    fn reaches_deletion(&self, document: u8) -> bool {
        to_set(&list_chain(&self.parents, Some(document), 0)) & self.deleted != 0
    }

    fn set_parent(&mut self, document: u8, parent: Option<u8>) {
        self.parents[usize::from(document)] = parent;
        self.movers.retain(|mover| mover.document != document);
    }
}

impl ConcurrentMoveModel {
    /// Returns whether `mover` has a record on its whole old chain, or on both chains below a common
    /// ancestor.
    fn has_required_records(&self, mover: &Mover, new_parent: Option<u8>) -> bool {
        let [old_chain, new_chain] = mover.list_chains(new_parent);
        let is_new_chain_unguarded = self.0.has_variant(UnguardedNewPath) && new_parent.is_some();
        to_set(&old_chain) & !mover.departed == 0
            || old_chain.iter().any(|it| new_chain.contains(it) || is_new_chain_unguarded)
    }

    /// Returns whether `mover`, which has the required records, also has those of a client that refuses
    /// a move into a deleted folder. An import's moves lack them.
    fn guards_new_chain(&self, mover: &Mover, new_parent: Option<u8>) -> bool {
        let [old_chain, new_chain] = mover.list_chains(new_parent).map(|it| to_set(&it));
        match self.0.variant {
            None => new_chain & !mover.departed == 0 || old_chain & new_chain != 0,
            Some(variant) => variant == UnguardedNewTree,
        }
    }
}

impl Model for ConcurrentMoveModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { parents: INITIAL_PARENTS, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (index, mover) in state.movers.iter().enumerate() {
            let others = !(1 << mover.document);
            let ancestors = list_documents(others & !mover.departed & !state.deleted);
            actions.extend(ancestors.map(|it| Action::Depart(index, it)));
            actions.push(Action::ConfirmParent(mover.document));
            if !state.has_record_on(mover.document) || self.0.has_variant(MoveDespiteDeparture) {
                let parents = list_documents(others).map(Some).chain([None]);
                let parents = parents.filter(|it| self.has_required_records(mover, *it));
                actions.extend(parents.map(|it| Action::Move(index, it)));
            }
        }
        for document in list_documents(!state.deleted) {
            if state.movers.len() < self.0.mover_count {
                actions.push(Action::StartMove(document));
            }
            if !state.has_record_on(document) || self.0.has_variant(DeleteDespiteDeparture) {
                actions.push(Action::Delete(document));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let get_parent = |document: u8| state.parents[usize::from(document)];
        match action {
            Action::StartMove(document) => {
                let mut mover = Mover { document, ..Mover::default() };
                mover.parents[usize::from(document)] = get_parent(document);
                next.movers.push(mover);
            }
            Action::Depart(index, ancestor) => {
                next.movers[index].departed |= 1 << ancestor;
                next.movers[index].parents[usize::from(ancestor)] = get_parent(ancestor);
            }
            Action::Move(index, parent) => {
                let mover @ Mover { document, .. } = state.movers[index];
                next.set_parent(document, parent);
                next.has_late_move |= self.guards_new_chain(&mover, parent)
                    && !state.reaches_deletion(document)
                    && next.reaches_deletion(document);
            }
            Action::ConfirmParent(document) => next.set_parent(document, get_parent(document)),
            Action::Delete(document) => {
                next.set_parent(document, None);
                next.deleted |= 1 << document;
            }
        }
        next.has_revival |=
            (0..DOCUMENT_COUNT).any(|it| state.reaches_deletion(it) && !next.reaches_deletion(it));
        next.movers.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FINAL_DELETION, |_, state: &State| !state.has_revival),
            Property::always(NO_LATE_MOVE, |_, state: &State| !state.has_late_move),
            // The page has left its folder, which was then deleted.
            Property::sometimes(REACHABILITY, |_, state: &State| {
                state.deleted == 1 << 1 && state.parents[0] == Some(3)
            }),
        ]
    }
}
