//! Checks the parts of a result that must rest on one instant of its call.

use freshledger_protocol::{Identifier, ObjectKey, ObjectStatus, Principal, UnixTime};
use freshledger_verifier::{CheckResult, DecidingGrant, Decision, DenialReason};

use super::chains::Chain;
use super::reference::Object;
use super::{CheckTimes, Observer, Timestamp};
use crate::violation::{build_violation, check_property};
use crate::{Counter, Violation};

/// The records of all shards right after the step `time`.
#[derive(Clone, Copy)]
struct Snapshot<'a> {
    observer: &'a Observer,
    time: Timestamp,
}

impl<'a> Snapshot<'a> {
    fn get_object(self, key: ObjectKey) -> &'a Object {
        let mut states = self.observer.iter_states(key, self.time, Timestamp::NEVER);
        states.next().expect("every object has a state at every time").0
    }

    fn build_chain(self, document: &'a Identifier) -> Chain<'a> {
        let (mut chain, mut next) = (Chain::default(), Some(document));
        while let Some(id) = next {
            chain.0.push((id, self.get_object(ObjectKey::for_document(id))));
            next = chain.find_next_ancestor();
        }
        chain
    }

    fn get_account_status(self, principal: &Principal) -> ObjectStatus {
        self.get_object(ObjectKey::for_account(principal)).status
    }

    /// Lists the earliest expiry on each path from `group` down to `account` that avoids `visited`.
    fn list_path_expiries(
        self,
        group: &Identifier,
        account: &Principal,
        visited: &[&Identifier],
    ) -> Vec<Option<UnixTime>> {
        let visited = [visited, &[group]].concat();
        let entries = self.get_object(ObjectKey::for_group(group)).entries.values();
        let paths = entries.flat_map(|entry| {
            let expiries = match &entry.principal {
                Principal::Group(subgroup) if !visited.contains(&subgroup) => {
                    self.list_path_expiries(subgroup, account, &visited)
                }
                member => Vec::from_iter((member == account).then_some(None)),
            };
            expiries.into_iter().map(|expiry| expiry.into_iter().chain(entry.expires_at).min())
        });
        paths.collect()
    }

    /// Returns whether `grant` is in `chain` and applies to `principal` by its path, with exactly its
    /// expiry.
    fn has_grant(self, chain: &Chain<'_>, principal: &Principal, grant: &DecidingGrant) -> bool {
        let holder_id = grant.inherited_from.as_ref().unwrap_or(chain.0[0].0);
        let holder = chain.list_granting_documents().iter().find(|(id, _)| *id == holder_id);
        let Some(entry) = holder.and_then(|(_, it)| it.get_entry(&grant.principal)) else {
            return false;
        };
        let (mut expiry, mut grantee) = (entry.expires_at, &grant.principal);
        for member in grant.via_groups.iter().chain([principal]) {
            let Principal::Group(group) = grantee else { break };
            let Some(edge) = self.get_object(ObjectKey::for_group(group)).get_entry(member) else {
                return false;
            };
            (expiry, grantee) = (expiry.into_iter().chain(edge.expires_at).min(), member);
        }
        (grantee == principal || *grantee == Principal::Anyone)
            && (entry.role, expiry) == (Some(grant.role), grant.expires_at)
            && self.get_account_status(principal) == ObjectStatus::Active
            && !chain.has_block(principal)
    }

    /// Returns whether the status or the reason of the denial in `result` holds.
    fn has_cause(self, chain: &Chain<'_>, principal: &Principal, result: &CheckResult) -> bool {
        let source = chain.find_document(result.ancestor.as_ref().unwrap_or(chain.0[0].0));
        let (status, account_status) =
            (source.map(|it| it.status), self.get_account_status(principal));
        let granted_role = result.grant.as_ref().map(|grant| grant.role);
        match (result.decision, result.reason) {
            (Decision::Allowed(role), _) => granted_role == Some(role),
            (Decision::Deleted, _) => status == Some(ObjectStatus::Deleted),
            (Decision::Trashed, _) => status == Some(ObjectStatus::Trashed),
            (_, Some(DenialReason::ParentCycle)) => chain.is_cycle(),
            (_, Some(DenialReason::ChainTooLong)) => {
                chain.find_status().is_none() && !chain.is_cycle()
            }
            (_, Some(DenialReason::AccountSuspended)) => account_status == ObjectStatus::Suspended,
            (_, Some(DenialReason::AccountDeleted)) => account_status == ObjectStatus::Deleted,
            (_, Some(DenialReason::Blocked)) => chain.has_block(principal),
            (Decision::Denied, _) => granted_role.is_none(),
        }
    }
}

impl Observer {
    /// Iterates over every state of the ledger since `started_at`, in no order.
    fn iter_snapshots(&self, started_at: Timestamp) -> impl Iterator<Item = Snapshot<'_>> {
        let times = self.shards.iter().flat_map(move |shard| {
            let times = shard.positions.majority_times.iter().rev().copied();
            times.take_while(move |time| *time > started_at)
        });
        times.chain([started_at]).map(|time| Snapshot { observer: self, time })
    }

    /// Returns whether an entry with the expiry `expires_at` may count at `instant` in a check.
    fn is_unexpired(
        &self,
        times: CheckTimes,
        instant: Timestamp,
        expires_at: Option<UnixTime>,
    ) -> bool {
        expires_at.is_none_or(|time| {
            time > times.earliest.max(self.wall_clocks.find_lowest_time(times.started_at, instant))
        })
    }

    /// Checks that the grant in `result` held, unexpired, together with the whole chain and the active
    /// account. Its status or the reason of its denial must also have held at one instant.
    pub(super) fn check_instants(
        &self,
        times: CheckTimes,
        document: &Identifier,
        principal: &Principal,
        result: &CheckResult,
    ) -> Result<(), Violation> {
        let iter_chains =
            || self.iter_snapshots(times.started_at).map(|it| (it, it.build_chain(document)));
        if let Some(grant) = &result.grant {
            let granting = iter_chains().filter(|(snapshot, chain)| {
                matches!(
                    (chain.find_status(), result.decision),
                    (Some(ObjectStatus::Active), _)
                        | (Some(ObjectStatus::Trashed), Decision::Trashed)
                ) && snapshot.has_grant(chain, principal, grant)
            });
            let instant = granting.map(|(snapshot, _)| snapshot.time).min().ok_or_else(|| {
                build_violation!(
                    AtomicAllow,
                    "{principal:?} had no such access at any instant of the check that gave {result:?}"
                )
            })?;
            check_property!(
                Expiry,
                self.is_unexpired(times, instant, grant.expires_at),
                "{result:?} rests on an expired entry: {times:?}"
            );
        }
        check_property!(
            AtomicStatus,
            iter_chains().any(|(snapshot, chain)| snapshot.has_cause(&chain, principal, result)),
            "the cause of {result:?} held at no instant of the check of {document:?}"
        );
        Ok(())
    }

    /// Returns whether `grant` gave `principal` access to `document` at one instant of a call.
    pub(super) fn has_had_grant(
        &self,
        times: CheckTimes,
        document: &Identifier,
        principal: &Principal,
        grant: &DecidingGrant,
    ) -> bool {
        self.iter_snapshots(times.started_at).any(|snapshot| {
            let chain = snapshot.build_chain(document);
            chain.find_status() == Some(ObjectStatus::Active)
                && snapshot.has_grant(&chain, principal, grant)
                && self.is_unexpired(times, snapshot.time, grant.expires_at)
        })
    }

    /// Returns whether an unexpired path led from `group` to `account` at one instant of a call.
    pub(super) fn has_had_member(
        &self,
        times: CheckTimes,
        group: &Identifier,
        account: &Principal,
    ) -> bool {
        self.iter_snapshots(times.started_at).any(|snapshot| {
            let mut expiries = snapshot.list_path_expiries(group, account, &[]).into_iter();
            expiries.any(|it| self.is_unexpired(times, snapshot.time, it))
        })
    }

    /// Checks the answer `is_member` to a query of `principal`'s membership of `group`.
    pub(crate) fn check_membership(
        &mut self,
        times: CheckTimes,
        group: &Identifier,
        principal: &Principal,
        is_member: bool,
    ) -> Result<(), Violation> {
        self.statistics.add_count(Counter::MembershipAnswer, 1);
        let is_possible = self.iter_snapshots(times.started_at).any(|snapshot| {
            let mut expiries = snapshot.list_path_expiries(group, principal, &[]).into_iter();
            let is_active = snapshot.get_account_status(principal) == ObjectStatus::Active;
            match is_member {
                true => is_active && expiries.any(|it| self.is_unexpired(times, snapshot.time, it)),
                false => !is_active || expiries.all(|it| it.is_some_and(|it| it <= times.latest)),
            }
        });
        // With subgroups, the account may move from one path to another between two reads.
        let is_possible =
            is_possible || (!is_member && !self.is_member_throughout(group, principal, times, &[]));
        check_property!(
            Membership,
            is_possible,
            "is_member({group:?}, {principal:?}) was {is_member} at no instant: {times:?}"
        );
        Ok(())
    }
}
