//! The records that no leaf has changed since a call began. A listing must find what they lead to.

use std::collections::BTreeSet;

use freshledger_protocol::{Identifier, ObjectKey, ObjectStatus, Principal, Role};

use super::reference::{Entry, Object};
use super::{CheckTimes, Observer};

#[derive(Clone, Copy)]
pub(super) struct StableRecords<'a> {
    pub(super) observer: &'a Observer,
    pub(super) times: CheckTimes,
}

impl<'a> StableRecords<'a> {
    /// Lists the state of `key` at the call's start, and after each later leaf that has written it.
    pub(super) fn list_states(self, key: ObjectKey) -> Vec<&'a Object> {
        let shards = &self.observer.shards;
        let history = &shards[key.compute_shard(shards.len() as u8).index()];
        let size = history.positions.find_majority_size(self.times.started_at);
        let effects = history.iter_effects(size..history.size()).filter(|it| it.object_key == key);
        [history.find_object(&key, size)].into_iter().chain(effects.map(|it| &it.object)).collect()
    }

    /// Lists the unchanged entries of `key` that no clock has shown as expired.
    fn list_entries(self, key: ObjectKey) -> Vec<&'a Entry> {
        let states = self.list_states(key);
        let entries = states[0].entries.iter().filter(|(position, entry)| {
            entry.is_valid_at(self.times.latest)
                && states.iter().all(|state| state.entries.get(position) == Some(entry))
        });
        entries.map(|(_, entry)| entry).collect()
    }

    /// Returns a state of `document` if its parent, its restriction and its status are unchanged.
    pub(super) fn find_header(self, document: &Identifier) -> Option<&'a Object> {
        let states = self.list_states(ObjectKey::for_document(document));
        let get_header = |state: &&'a Object| (&state.parent, state.is_restricted, state.status);
        states.iter().all(|it| get_header(it) == get_header(&states[0])).then_some(states[0])
    }

    /// Returns `document` and its ancestors, if all are unchanged and active, and none blocks `principal`.
    pub(super) fn find_chain(
        self,
        document: &'a Identifier,
        principal: &Principal,
    ) -> Option<Vec<(&'a Identifier, &'a Object)>> {
        let (mut chain, mut next) = (Vec::new(), Some(document));
        while let Some(id) = next {
            let header = self.find_header(id).filter(|it| it.status == ObjectStatus::Active)?;
            let states = self.list_states(ObjectKey::for_document(id));
            if states.iter().any(|state| state.blocks.contains(principal))
                || chain.iter().any(|(other, _)| *other == id)
            {
                return None;
            }
            chain.push((id, header));
            next = header.parent.as_ref();
        }
        Some(chain)
    }

    /// Returns `grantee`, and every principal below it if it is a group.
    pub(super) fn list_members(self, grantee: &Principal) -> BTreeSet<Principal> {
        let (mut unvisited, mut members) = (vec![grantee], BTreeSet::new());
        while let Some(member) = unvisited.pop() {
            if let (true, Principal::Group(group)) = (members.insert(member.clone()), member) {
                let entries = self.list_entries(ObjectKey::for_group(group));
                unvisited.extend(entries.into_iter().map(|entry| &entry.principal));
            }
        }
        members
    }

    /// Lists the grants by which `principal` has access to `document`, each with its grantee and the
    /// depth of its document.
    pub(super) fn list_grants(
        self,
        document: &'a Identifier,
        principal: &Principal,
    ) -> Vec<(Role, &'a Principal, usize)> {
        let is_active = !principal.is_account()
            || (self.list_states(ObjectKey::for_account(principal)).iter())
                .all(|account| account.status == ObjectStatus::Active);
        let chain = self.find_chain(document, principal).filter(|_| is_active).unwrap_or_default();
        let mut grants = Vec::new();
        for (depth, (id, header)) in chain.into_iter().enumerate() {
            for entry in self.list_entries(ObjectKey::for_document(id)) {
                let grantee = &entry.principal;
                if *grantee == Principal::Anyone || self.list_members(grantee).contains(principal) {
                    grants.push((entry.role.expect("a grant has a role"), grantee, depth));
                }
            }
            if header.is_restricted {
                break;
            }
        }
        grants
    }
}
