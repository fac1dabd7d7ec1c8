//! Checks R4: an allow rests on records that all held at one instant of the call, and the newest
//! state of the document that the call proved still grants it.

use std::ops::RangeInclusive;

use freshledger_protocol::{ObjectStatus, Role};

use super::{Property, Revision, Shard, Violations};
use crate::history::{Call, History, Operation, Reply};
use crate::model::{
    ACCOUNT_COUNT, ANYONE_SLOT, FIRST_GROUP_SLOT, GROUP_COUNT, Kind, MEMBER_ROLE, ObjectId,
    ObjectState,
};

pub(super) fn check_allows(
    history: &History,
    shard: &Shard<'_>,
    shards: &[Shard<'_>],
    violations: &Violations,
) {
    let report_violation = |reason: &str, operation: &Operation| {
        violations.add(Property::R4, format_args!("shard {}: {reason}: {operation:?}", shard.id));
    };
    let search = InstantSearch { history, shards };
    for operation in &shard.operations {
        let Some(allow) = Allow::from_operation(operation) else { continue };
        if !allow.iter_paths().any(|path| search.is_satisfiable(&path, allow.times.clone(), &[])) {
            report_violation("the allow's records never held together", operation);
        }
    }
    for head in history.signed_heads.iter().filter(|head| head.shard == shard.id) {
        let operation = &history.operations[head.operation_id as usize];
        let Some(allow) = Allow::from_operation(operation) else { continue };
        // The head proves the document only if the check reads no other object of that shard.
        let is_on_shard = |object| history.header.compute_shard(object) == shard.id;
        if !is_on_shard(allow.document)
            || allow.document.iter_dependencies(allow.slot).any(is_on_shard)
        {
            continue;
        }
        let newest = shard.replay.get_revision(allow.document, head.size);
        let is_granted = allow.iter_paths().any(|path| {
            path[0].is_satisfied_by(&newest.state)
                && search.is_satisfiable(&path[1..], allow.times.clone(), &[])
        });
        if !is_granted {
            report_violation(
                &format!("the allow does not follow from the proven {newest:?}"),
                operation,
            );
        }
    }
}

/// A check that returned `role`.
struct Allow {
    document: ObjectId,
    slot: u8,
    role: Role,
    times: RangeInclusive<u64>,
}

/// Demands that `object` is active and, if `entry` is set, gives that slot at least that role.
struct Requirement {
    object: ObjectId,
    entry: Option<(u8, Role)>,
}

impl Allow {
    fn from_operation(operation: &Operation) -> Option<Self> {
        let Call::Check(document, slot) = operation.call else { return None };
        let Reply::Read { value, .. } = operation.reply else { return None };
        let role = value.get_role()?;
        Some(Self { document, slot, role, times: operation.start_ns..=operation.end_ns })
    }

    /// Iterates over the alternative sets of records that give the role. Each starts with the document.
    fn iter_paths(&self) -> impl Iterator<Item = Vec<Requirement>> {
        let Self { document, slot, role, .. } = *self;
        let is_account = slot < ACCOUNT_COUNT;
        let groups = (0..GROUP_COUNT).filter(move |_| is_account);
        let grantees = groups.map(|group| (FIRST_GROUP_SLOT + group, Some(group)));
        [(slot, None), (ANYONE_SLOT, None)].into_iter().chain(grantees).map(
            move |(grantee, group)| {
                let build_requirement = |kind, index, entry| Requirement {
                    object: document.to_sibling(kind, index),
                    entry,
                };
                let mut path = vec![Requirement { object: document, entry: Some((grantee, role)) }];
                path.extend(is_account.then(|| build_requirement(Kind::Account, slot, None)));
                path.extend(
                    group.map(|group| {
                        build_requirement(Kind::Group, group, Some((slot, MEMBER_ROLE)))
                    }),
                );
                path
            },
        )
    }
}

impl Requirement {
    fn is_satisfied_by(&self, state: &ObjectState) -> bool {
        state.status == ObjectStatus::Active
            && self.entry.is_none_or(|(slot, role)| state.get_role(slot) >= Some(role))
    }
}

struct InstantSearch<'a> {
    history: &'a History,
    shards: &'a [Shard<'a>],
}

impl InstantSearch<'_> {
    /// Returns whether all `requirements` can have held at one of `times`, together with the
    /// `selected` revisions, each of which comes with the index of its shard.
    fn is_satisfiable(
        &self,
        requirements: &[Requirement],
        times: RangeInclusive<u64>,
        selected: &[(usize, Revision)],
    ) -> bool {
        let Some((requirement, remaining)) = requirements.split_first() else { return true };
        let shard_index = self.history.header.compute_shard(requirement.object).index();
        let mut revisions =
            self.shards[shard_index].iter_current_revisions(requirement.object, times);
        revisions.any(|(revision, times)| {
            // Within one shard the log orders even concurrent writes.
            let is_disjoint = |(other_index, other): &(usize, Revision)| {
                *other_index == shard_index
                    && (is_replaced_before(other, &revision)
                        || is_replaced_before(&revision, other))
            };
            requirement.is_satisfied_by(&revision.state)
                && !selected.iter().any(is_disjoint)
                && self.is_satisfiable(
                    remaining,
                    times,
                    &[selected, &[(shard_index, revision)]].concat(),
                )
        })
    }
}

/// Returns whether `first` was replaced before `second` was written to the same log.
fn is_replaced_before(first: &Revision, second: &Revision) -> bool {
    first.next_version.is_some() && first.next_version < second.version
}
