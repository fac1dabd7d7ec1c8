//! The chains of parents that a client can have read, and the moves that it may refuse.

use std::collections::BTreeSet;

use freshledger_protocol::{
    Assignment, DocumentChange, Edge, Identifier, ObjectKey, ObjectStatus, Principal, WriteBody,
};

use super::reference::Object;
use super::{Observer, Timestamp};
use crate::violation::check_property;
use crate::{Counter, Violation};

/// The documented limit.
const ANCESTOR_COUNT_MAX: usize = 100;

/// A document and its ancestors, nearest first. A cycle or the limit ends it at one with a parent.
#[derive(Clone, Default)]
pub(super) struct Chain<'a>(pub(super) Vec<(&'a Identifier, &'a Object)>);

impl<'a> Chain<'a> {
    pub(super) fn find_document(&self, id: &Identifier) -> Option<&'a Object> {
        self.0.iter().find(|(other, _)| *other == id).map(|(_, document)| *document)
    }

    /// Returns the documents whose grants count: up to and including the first restricted one.
    pub(super) fn list_granting_documents(&self) -> &[(&'a Identifier, &'a Object)] {
        let restricted_index = self.0.iter().position(|(_, document)| document.is_restricted);
        &self.0[..restricted_index.map_or(self.0.len(), |index| index + 1)]
    }

    pub(super) fn has_block(&self, account: &Principal) -> bool {
        self.0.iter().any(|(_, document)| document.blocks.contains(account))
    }

    fn get_last_parent(&self) -> Option<&'a Identifier> {
        self.0.last()?.1.parent.as_ref()
    }

    pub(super) fn find_next_ancestor(&self) -> Option<&'a Identifier> {
        self.get_last_parent().filter(|_| !self.is_cycle() && self.0.len() <= ANCESTOR_COUNT_MAX)
    }

    pub(super) fn is_cycle(&self) -> bool {
        self.get_last_parent().is_some_and(|parent| self.find_document(parent).is_some())
    }

    /// Returns the inherited status, or `None` for a cycle or too long a chain.
    pub(super) fn find_status(&self) -> Option<ObjectStatus> {
        let has_status = |status: &ObjectStatus| self.0.iter().any(|(_, it)| it.status == *status);
        let status = [ObjectStatus::Deleted, ObjectStatus::Trashed].into_iter().find(has_status);
        self.get_last_parent().is_none().then_some(status.unwrap_or(ObjectStatus::Active))
    }
}

/// Returns the document that `body` moves, and its new parent.
pub(crate) fn find_new_parent(body: &WriteBody) -> Option<(&Identifier, Option<&Identifier>)> {
    let WriteBody::Document { document, changes } = body else { return None };
    match &changes[..] {
        [DocumentChange::SetParent(parent) | DocumentChange::SetRestrictedParent(parent)] => {
            Some((document, Some(&parent.document)))
        }
        [DocumentChange::ClearParent] => Some((document, None)),
        _ => None,
    }
}

/// Returns the edge between two groups that `body` adds.
pub(crate) fn find_new_subgroup(body: &WriteBody) -> Option<Edge> {
    let WriteBody::Group { group, .. } = body else { return None };
    match body.list_assignments().next()? {
        Assignment::Entry(member @ Principal::Group(_), Some(_)) => {
            Some(Edge::Member { group: group.clone(), member: member.clone() })
        }
        _ => None,
    }
}

/// Returns `body` as its caller stated it.
pub(crate) fn remove_hints(body: &WriteBody) -> WriteBody {
    let Some((document, parent)) = find_new_parent(body) else { return body.clone() };
    let is_restricted = body.list_assignments().any(|it| matches!(it, Assignment::Parent(_, true)));
    let changes = vec![DocumentChange::for_move(parent.cloned(), is_restricted)];
    WriteBody::Document { document: document.clone(), changes }
}

impl Observer {
    /// Returns whether `predicate` holds for `chain` with ancestors that were each current at some
    /// time since `started_at`.
    pub(super) fn is_chain_possible<'a>(
        &'a self,
        chain: Chain<'a>,
        started_at: Timestamp,
        predicate: &impl Fn(&Chain<'a>) -> bool,
    ) -> bool {
        let Some(id) = chain.find_next_ancestor() else { return predicate(&chain) };
        let states = self.iter_states(ObjectKey::for_document(id), started_at, Timestamp::NEVER);
        let mut states = Vec::from_iter(states.map(|(state, ..)| state));
        states.dedup();
        states.into_iter().any(|state| {
            let chain = Chain([&chain.0[..], &[(id, state)]].concat());
            self.is_chain_possible(chain, started_at, predicate)
        })
    }

    /// Returns whether `document` can have had a deleted ancestor, at any distance, since `started_at`.
    fn may_inherit_deletion(&self, document: &Identifier, started_at: Timestamp) -> bool {
        let (mut unvisited, mut visited) = (vec![document], BTreeSet::new());
        while let Some(id) = unvisited.pop() {
            let key = ObjectKey::for_document(id);
            for (state, ..) in self.iter_states(key, started_at, Timestamp::NEVER) {
                if state.status == ObjectStatus::Deleted && id != document {
                    return true;
                }
                unvisited.extend(state.parent.as_ref().filter(|it| visited.insert(*it)));
            }
        }
        false
    }

    /// Checks that a move of `document` into `parent`, which a call that began at `started_at`
    /// refused, can have formed a cycle or too long a chain, or have had a deleted ancestor.
    pub(crate) fn check_refused_move(
        &mut self,
        started_at: Timestamp,
        document: &Identifier,
        parent: Option<&Identifier>,
    ) -> Result<(), Violation> {
        self.statistics.add_count(Counter::RefusedMove, 1);
        let moved = Object { parent: parent.cloned(), ..Object::default() };
        let is_refused =
            |chain: &Chain| chain.find_status().is_none_or(|it| it == ObjectStatus::Deleted);
        check_property!(
            Linearizability,
            self.is_chain_possible(Chain(vec![(document, &moved)]), started_at, &is_refused)
                || self.may_inherit_deletion(document, started_at),
            "the valid move of {document:?} into {parent:?} was refused"
        );
        Ok(())
    }
}
