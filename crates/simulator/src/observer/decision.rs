//! Checks a decision, which may rest on several shards, against the true history.

use freshledger_protocol::{Identifier, ObjectKey, ObjectStatus, Principal, Role};
use freshledger_verifier::{CheckResult, Decision};

use super::reference::Object;
use super::{Observer, Timestamp};
use crate::violation::check_property;
use crate::{Counter, Violation};

impl Observer {
    /// Checks the `result` of a check that began at `started_at` and ends now.
    ///
    /// A role must come from a grant, an account and a membership that all held at one instant of
    /// the check. It must not be below a role that held throughout the check.
    pub(crate) fn check_decision(
        &mut self,
        started_at: Timestamp,
        document: &Identifier,
        principal: &Principal,
        result: &CheckResult,
    ) -> Result<(), Violation> {
        self.statistics.add_count(Counter::Decision, 1);
        let key = ObjectKey::for_document(document);
        if let Decision::Allowed(role) = result.decision {
            check_property!(
                AtomicAllow,
                self.has_held_role(key, principal, role, started_at),
                "{principal:?} had no such access at any instant of the check that gave {result:?}"
            );
        }
        let is_possible =
            self.iter_states(key, started_at, Timestamp::NEVER).any(|(state, start, end)| {
                match (state.status, result.decision) {
                    (ObjectStatus::Deleted, decision) => decision == Decision::Deleted,
                    (ObjectStatus::Trashed, decision) => decision == Decision::Trashed,
                    (ObjectStatus::Suspended, _)
                    | (ObjectStatus::Active, Decision::Deleted | Decision::Trashed) => false,
                    (ObjectStatus::Active, decision) => {
                        let times = match result.version {
                            Some(_) => (start, end),
                            // A restore's allow. `has_held_role` has found its instant.
                            None => (started_at, Timestamp::NEVER),
                        };
                        self.is_role_possible(state, principal, decision, started_at, times)
                    }
                }
            });
        check_property!(
            Linearizability,
            is_possible,
            "no state during the check of {principal:?} gives {result:?}"
        );
        Ok(())
    }

    /// Returns whether the records gave `principal` the `role` at one instant since `started_at`.
    fn has_held_role(
        &self,
        document_key: ObjectKey,
        principal: &Principal,
        role: Role,
        started_at: Timestamp,
    ) -> bool {
        let iter_active_states = |key, start, end| {
            self.iter_states(key, start, end)
                .filter(|(state, ..)| state.status == ObjectStatus::Active)
        };
        let is_holder = |holder: &Principal, start, end| match holder {
            Principal::Group(group) => self
                .iter_states(ObjectKey::for_group(group), start, end)
                .any(|(group, ..)| group.get_entry(principal).is_some()),
            _ => holder == principal || *holder == Principal::Anyone,
        };
        iter_active_states(ObjectKey::for_account(principal), started_at, Timestamp::NEVER)
            .flat_map(|(_, start, end)| iter_active_states(document_key, start, end))
            .any(|(document, start, end)| {
                let mut grants = document.entries.values();
                grants.any(|(holder, granted_role)| {
                    *granted_role == Some(role) && is_holder(holder, start, end)
                })
            })
    }

    /// Returns whether the active `document` can give `decision` with a membership between `start`
    /// and `end`.
    fn is_role_possible(
        &self,
        document: &Object,
        principal: &Principal,
        decision: Decision,
        started_at: Timestamp,
        (start, end): (Timestamp, Timestamp),
    ) -> bool {
        let has_account_status = |status| {
            let mut states =
                self.iter_states(ObjectKey::for_account(principal), started_at, Timestamp::NEVER);
            states.any(|(account, ..)| account.status == status)
        };
        if decision == Decision::Denied && has_account_status(ObjectStatus::Deleted) {
            return true;
        }
        let mut is_granted = decision == Decision::Denied;
        for (holder, role) in document.entries.values() {
            let (may_apply, must_apply) = match holder {
                Principal::Group(group) => {
                    let iter_memberships = |start, end| {
                        let states = self.iter_states(ObjectKey::for_group(group), start, end);
                        states.map(|(group, ..)| group.get_entry(principal).is_some())
                    };
                    (
                        iter_memberships(start, end).any(|is_member| is_member),
                        iter_memberships(started_at, Timestamp::NEVER).all(|is_member| is_member),
                    )
                }
                _ => {
                    let applies = holder == principal || *holder == Principal::Anyone;
                    (applies, applies)
                }
            };
            if must_apply && *role > decision.role() {
                return false;
            }
            is_granted |= may_apply && *role == decision.role();
        }
        is_granted && has_account_status(ObjectStatus::Active)
    }

    /// Iterates over the states of an object that are current between `start` and `end`, each
    /// with the part of that interval in which it is.
    fn iter_states(
        &self,
        key: ObjectKey,
        start: Timestamp,
        end: Timestamp,
    ) -> impl Iterator<Item = (&Object, Timestamp, Timestamp)> {
        let history = &self.shards[key.compute_shard(self.shards.len() as u8).index()];
        let positions = &history.positions;
        (positions.find_majority_size(start)..=positions.find_majority_size(end)).filter_map(
            move |size| {
                let validity = positions.find_validity(size);
                let (start, end) = (validity.start.max(start), validity.end.min(end));
                (start < end).then(|| (history.find_object(&key, size), start, end))
            },
        )
    }
}
