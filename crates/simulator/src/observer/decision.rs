//! Checks a decision, which may rest on several shards, against the true history.

use freshledger_protocol::{Identifier, ObjectKey, ObjectStatus, Principal};
use freshledger_verifier::{CheckResult, Decision};

use super::reference::Object;
use super::{Observer, Timestamp};
use crate::violation::check_property;
use crate::{Counter, Violation};

impl Observer {
    /// Checks the `result` of a check that began at `started_at` and ends now.
    ///
    /// A role must come from a grant and a membership that could have held at one instant of the
    /// check. It must not be below a role that held throughout the check.
    pub(crate) fn check_decision(
        &mut self,
        started_at: Timestamp,
        document: &Identifier,
        principal: &Principal,
        result: &CheckResult,
    ) -> Result<(), Violation> {
        self.statistics.add_count(Counter::Decision, 1);
        let key = ObjectKey::for_document(document);
        let is_possible =
            self.iter_states(key, started_at, Timestamp::NEVER).any(|(state, start, end)| {
                match (state.status, result.decision) {
                    (ObjectStatus::Deleted, decision) => decision == Decision::Deleted,
                    (ObjectStatus::Trashed, decision) => decision == Decision::Trashed,
                    (ObjectStatus::Active, Decision::Deleted | Decision::Trashed) => false,
                    (ObjectStatus::Active, decision) => {
                        self.is_role_possible(state, principal, decision, started_at, (start, end))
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

    /// Returns whether the active `document`, current from `start` to `end`, can give `decision`.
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

    /// Iterates over the states of an object that may be current between `start` and `end`, each
    /// with the part of that interval in which it may be.
    fn iter_states(
        &self,
        key: ObjectKey,
        start: Timestamp,
        end: Timestamp,
    ) -> impl Iterator<Item = (&Object, Timestamp, Timestamp)> {
        let history = &self.shards[key.compute_shard(self.shards.len() as u8).index()];
        (history.find_accepted_size(start)..=history.size()).filter_map(move |size| {
            let validity = history.find_validity(size);
            let (start, end) = (validity.start.max(start), validity.end.min(end));
            (start < end).then(|| (history.find_object(&key, size), start, end))
        })
    }
}
