//! Checks a decision, which may rest on several shards, against the true history.

use std::collections::BTreeSet;

use freshledger_protocol::{Identifier, ObjectKey, ObjectStatus, Principal};
use freshledger_verifier::{CheckResult, Decision, DenialReason};

use super::chains::Chain;
use super::reference::Object;
use super::{CheckTimes, Observer, Timestamp};
use crate::violation::check_property;
use crate::{Counter, Violation};

impl Observer {
    /// Checks the `result` of a check that ends now.
    ///
    /// A role must come from records that all held at one instant of the check. It must not be below
    /// a role that held throughout the check.
    pub(crate) fn check_decision(
        &mut self,
        times: CheckTimes,
        document: &Identifier,
        principal: &Principal,
        result: &CheckResult,
    ) -> Result<(), Violation> {
        self.count_decision(result);
        self.check_instants(times, document, principal, result)?;
        let (key, started_at) = (ObjectKey::for_document(document), times.started_at);
        let is_possible =
            self.iter_states(key, started_at, Timestamp::NEVER).any(|(state, start, end)| {
                // Without a version it is a restore's allow, whose instant `check_instants` has found.
                let interval =
                    result.version.map_or((started_at, Timestamp::NEVER), |_| (start, end));
                let gives_result = |chain: &Chain<'_>| match (chain.find_status(), result.decision)
                {
                    (None, decision) => decision == Decision::Denied,
                    (Some(ObjectStatus::Deleted), decision) => decision == Decision::Deleted,
                    (Some(ObjectStatus::Trashed), decision) => decision == Decision::Trashed,
                    (_, Decision::Deleted | Decision::Trashed) => false,
                    (_, decision) => {
                        self.is_role_possible(chain, principal, decision, times, interval)
                    }
                };
                self.is_chain_possible(Chain(vec![(document, state)]), started_at, &gives_result)
            });
        check_property!(
            Linearizability,
            is_possible,
            "no state during the check of {principal:?} gives {result:?}"
        );
        Ok(())
    }

    fn count_decision(&mut self, result: &CheckResult) {
        let grant = result.grant.as_deref();
        for (counter, is_counted) in [
            (Counter::Decision, true),
            (Counter::InheritedRole, grant.is_some_and(|it| it.inherited_from.is_some())),
            (Counter::ExpiringRole, grant.is_some_and(|it| it.expires_at.is_some())),
            (Counter::NestedRole, grant.is_some_and(|it| !it.via_groups.is_empty())),
            (Counter::BlockDenial, result.reason == Some(DenialReason::Blocked)),
            (Counter::InheritedStatus, result.ancestor.is_some()),
            (Counter::CycleDenial, result.reason == Some(DenialReason::ParentCycle)),
            (Counter::ExpiryDenial, result.reason == Some(DenialReason::Expired)),
            (Counter::SuspensionDenial, result.reason == Some(DenialReason::AccountSuspended)),
        ] {
            self.statistics.add_count(counter, is_counted.into());
        }
    }

    /// Returns whether the active `chain` can give `decision`. A grant of the document itself needs any
    /// membership within `interval`.
    fn is_role_possible(
        &self,
        chain: &Chain<'_>,
        principal: &Principal,
        decision: Decision,
        times @ CheckTimes { started_at, latest, .. }: CheckTimes,
        interval: (Timestamp, Timestamp),
    ) -> bool {
        let has_account_status = |status| {
            let mut states =
                self.iter_states(ObjectKey::for_account(principal), started_at, Timestamp::NEVER);
            states.any(|(account, ..)| account.status == status)
        };
        let is_disabled =
            [ObjectStatus::Deleted, ObjectStatus::Suspended].into_iter().any(has_account_status);
        let is_blocked = chain.0.iter().any(|(id, _)| {
            let mut states =
                self.iter_states(ObjectKey::for_document(id), started_at, Timestamp::NEVER);
            states.any(|(document, ..)| document.blocks.contains(principal))
        });
        if decision == Decision::Denied && (is_disabled || is_blocked) {
            return true;
        }
        let (mut is_granted, whole_call) =
            (decision == Decision::Denied, (started_at, Timestamp::NEVER));
        let documents = chain.list_granting_documents().iter().enumerate();
        let grants = documents.flat_map(|(depth, (_, document))| {
            let interval = if depth == 0 { interval } else { whole_call };
            document.entries.values().map(move |grant| (grant, interval))
        });
        for (grant, interval) in grants {
            let (may_apply, must_apply) = match &grant.principal {
                Principal::Group(group) => (
                    self.may_be_member(group, principal, interval, &[]),
                    self.is_member_throughout(group, principal, times, &[]),
                ),
                holder => {
                    let applies = holder == principal || *holder == Principal::Anyone;
                    (applies, applies)
                }
            };
            if must_apply && grant.is_valid_at(latest) && grant.role > decision.role() {
                return false;
            }
            is_granted |= may_apply && grant.role == decision.role();
        }
        is_granted && has_account_status(ObjectStatus::Active)
    }

    /// Returns whether edges that each exist within `interval` lead from `group` down to `account`
    /// without `visited`.
    fn may_be_member(
        &self,
        group: &Identifier,
        account: &Principal,
        interval: (Timestamp, Timestamp),
        visited: &[&Identifier],
    ) -> bool {
        let states = self.iter_states(ObjectKey::for_group(group), interval.0, interval.1);
        let entries = states.flat_map(|(state, ..)| state.entries.values());
        let visited = [visited, &[group]].concat();
        BTreeSet::from_iter(entries.map(|entry| &entry.principal)).into_iter().any(|member| {
            match member {
                Principal::Group(subgroup) => {
                    !visited.contains(&subgroup)
                        && self.may_be_member(subgroup, account, interval, &visited)
                }
                member => member == account,
            }
        })
    }

    /// Returns whether one path from `group` down to `account` without `visited` is valid throughout a check.
    pub(super) fn is_member_throughout(
        &self,
        group: &Identifier,
        account: &Principal,
        times: CheckTimes,
        visited: &[&Identifier],
    ) -> bool {
        let states =
            self.iter_states(ObjectKey::for_group(group), times.started_at, Timestamp::NEVER);
        let (states, visited) =
            (Vec::from_iter(states.map(|it| it.0)), [visited, &[group]].concat());
        let mut members =
            states[0].entries.values().map(|entry| &entry.principal).filter(|member| {
                states
                    .iter()
                    .all(|it| it.get_entry(member).is_some_and(|it| it.is_valid_at(times.latest)))
            });
        members.any(|member| match member {
            Principal::Group(subgroup) => {
                !visited.contains(&subgroup)
                    && self.is_member_throughout(subgroup, account, times, &visited)
            }
            member => member == account,
        })
    }

    /// Iterates over the states of an object that are current between `start` and `end`, each
    /// with the part of that interval in which it is.
    pub(super) fn iter_states(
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
