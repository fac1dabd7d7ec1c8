//! Checks R4: an allow rests on records that all held at one instant of the call, and the newest
//! state of the document that the call proved still grants it. An inherited status has an instant too.

use std::ops::RangeInclusive;

use freshledger_protocol::{ObjectStatus, Role, UnixTime};

use super::chains::compute_clock_times;
use super::{Property, Revision, Shard, Violations};
use crate::history::{Call, History, Operation, ReadValue, Reply};
use crate::model::{
    ACCOUNT_COUNT, ANYONE_SLOT, DOCUMENT_COUNT, FIRST_GROUP_SLOT, GROUP_COUNT, Kind, MEMBER_ROLE,
    ObjectId, ObjectState,
};

pub(super) fn check_allows(
    history: &History,
    shard: &Shard<'_>,
    shards: &[Shard<'_>],
    violations: &Violations,
) {
    let report_violation = |property, reason: &str, operation: &Operation| {
        violations.add(property, format_args!("shard {}: {reason}: {operation:?}", shard.id));
    };
    let search = InstantSearch { history, shards };
    for operation in &shard.operations {
        let has_instant = |path: &[Requirement]| {
            search.is_satisfiable(path, operation.start_ns..=operation.end_ns, &[])
        };
        if !is_status_valid(operation, &has_instant) {
            report_violation(Property::R4, "no chain had that status at one instant", operation);
        }
        let Some(allow) = Allow::from_operation(history, operation) else { continue };
        if allow.has_path(&has_instant) {
            continue;
        }
        if (Allow { start_time: UnixTime(0), ..allow }).has_path(&has_instant) {
            report_violation(Property::Expiry, "the allow rests on an expired entry", operation);
        } else {
            report_violation(Property::R4, "the allow's records never held together", operation);
        }
    }
    for head in history.signed_heads.iter().filter(|head| head.shard == shard.id) {
        let operation = &history.operations[head.operation_id as usize];
        let Some(allow) = Allow::from_operation(history, operation) else { continue };
        let times = operation.start_ns..=operation.end_ns;
        let mut revisions = shard.iter_current_revisions(allow.document, times.clone());
        let has_parent = revisions.any(|(revision, _)| revision.state.parent.is_some());
        // The head proves the document only if the check reads no other object of that shard.
        let is_on_shard = |object| history.header.compute_shard(object) == shard.id;
        if !is_on_shard(allow.document)
            || allow.document.iter_dependencies(allow.slot).any(is_on_shard)
            || has_parent && iter_other_documents(&[allow.document]).any(is_on_shard)
        {
            continue;
        }
        let newest = shard.replay.get_revision(allow.document, head.size);
        let is_granted = allow.has_path(&|path| {
            path[0].is_satisfied_by(&newest.state)
                && search.is_satisfiable(&path[1..], times.clone(), &[])
        });
        if !is_granted {
            let reason = format!("the allow does not follow from the proven {newest:?}");
            report_violation(Property::R4, &reason, operation);
        }
    }
}

/// A check that returned `role`.
struct Allow {
    document: ObjectId,
    slot: u8,
    role: Role,
    /// The client's clock at the start of the check.
    start_time: UnixTime,
}

/// What `object` must have. A field that is `None` demands nothing.
#[derive(Clone, Copy)]
struct Requirement {
    object: ObjectId,
    status: Option<ObjectStatus>,
    parent: Option<Option<u8>>,
    /// A slot, with the lowest role that it has at a time.
    entry: Option<(u8, Role, UnixTime)>,
    /// Whether the document must inherit its parent's grants.
    is_inheriting: bool,
    /// A slot that is not blocked.
    unblocked_slot: Option<u8>,
}

/// A test of records that together give a result. The first one is the checked document.
type PathPredicate<'a> = &'a dyn Fn(&[Requirement]) -> bool;

fn iter_other_documents(documents: &[ObjectId]) -> impl Iterator<Item = ObjectId> {
    let siblings = (0..DOCUMENT_COUNT).map(|index| ObjectId { index, ..documents[0] });
    siblings.filter(|sibling| !documents.contains(sibling))
}

/// Returns whether `predicate` holds for a chain of active documents that starts with `documents`.
fn has_chain(documents: &[ObjectId], predicate: PathPredicate<'_>) -> bool {
    let links = documents.iter().zip(1..).map(|(document, parent_depth)| Requirement {
        parent: Some(documents.get(parent_depth).map(|parent: &ObjectId| parent.index)),
        ..Requirement::for_active(*document, None)
    });
    predicate(&Vec::from_iter(links))
        || iter_other_documents(documents)
            .any(|parent| has_chain(&[documents, &[parent]].concat(), predicate))
}

/// Returns `false` if `operation` is a check that found a trash or deletion which fails `has_instant`.
fn is_status_valid(operation: &Operation, has_instant: PathPredicate<'_>) -> bool {
    let Call::Check(document, _) = operation.call else { return true };
    let Reply::Read { value: ReadValue::Decision(status, _), .. } = operation.reply else {
        return true;
    };
    status == ObjectStatus::Active
        || has_chain(&[document], &|chain| {
            let mut path =
                Vec::from_iter(chain.iter().map(|link| Requirement { status: None, ..*link }));
            let source = &mut path[chain.len() - 1];
            (source.status, source.parent) = (Some(status), None);
            has_instant(&path)
        })
}

impl Allow {
    fn from_operation(history: &History, operation: &Operation) -> Option<Self> {
        let Call::Check(document, slot) = operation.call else { return None };
        let Reply::Read { value, .. } = operation.reply else { return None };
        let start_time = *compute_clock_times(history, operation).start();
        Some(Self { document, slot, role: value.get_role()?, start_time })
    }

    /// Returns whether `predicate` holds for one of the alternative sets of records that give the role.
    fn has_path(&self, predicate: PathPredicate<'_>) -> bool {
        let Self { document, slot, role, start_time } = *self;
        let is_account = slot < ACCOUNT_COUNT;
        let build_edge = |group: ObjectId, member| {
            Requirement::for_active(group, Some((member, MEMBER_ROLE, start_time)))
        };
        // Each grantee, with the edges that lead from the principal to it.
        let mut grantees = vec![(slot, Vec::new()), (ANYONE_SLOT, Vec::new())];
        for group in (0..GROUP_COUNT).filter(|_| is_account) {
            let (grantee, group) =
                (FIRST_GROUP_SLOT + group, document.to_sibling(Kind::Group, group));
            let subgroup = group.to_other_group();
            let nesting = build_edge(group, FIRST_GROUP_SLOT + subgroup.index);
            grantees.push((grantee, vec![build_edge(group, slot)]));
            grantees.push((grantee, vec![nesting, build_edge(subgroup, slot)]));
        }
        let account = Requirement::for_active(document.to_sibling(Kind::Account, slot), None);
        let has_grant = |chain: &[Requirement], depth: usize| {
            grantees.iter().any(|(grantee, edges)| {
                let mut path =
                    Vec::from_iter(chain.iter().enumerate().map(|(index, link)| Requirement {
                        is_inheriting: index < depth,
                        unblocked_slot: Some(slot),
                        ..*link
                    }));
                path[depth].entry = Some((*grantee, role, start_time));
                path.extend(is_account.then_some(account));
                path.extend(edges);
                predicate(&path)
            })
        };
        has_chain(&[document], &|chain| (0..chain.len()).any(|depth| has_grant(chain, depth)))
    }
}

impl Requirement {
    fn for_active(object: ObjectId, entry: Option<(u8, Role, UnixTime)>) -> Self {
        Self {
            object,
            status: Some(ObjectStatus::Active),
            parent: None,
            entry,
            is_inheriting: false,
            unblocked_slot: None,
        }
    }

    fn is_satisfied_by(&self, state: &ObjectState) -> bool {
        self.status.is_none_or(|status| state.status == status)
            && self.parent.is_none_or(|parent| state.parent == parent)
            && !(self.is_inheriting && state.is_restricted)
            && self.unblocked_slot.is_none_or(|slot| !state.is_blocked(slot))
            && self
                .entry
                .is_none_or(|(slot, role, time)| state.get_role_at(slot, time) >= Some(role))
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
