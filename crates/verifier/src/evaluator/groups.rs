//! Whether an account is a member of any of some groups, directly or through their subgroups. A group
//! whose access is checked takes the part of the account.
//!
//! A membership rests only on entries that were read in their own groups. There are two ways to prove
//! that no such path held throughout the call:
//!
//! - *Upward.* While an edge exists, so does its reverse record. So every such path is in the account's
//!   [`Closure`], and it is enough to read the edges of the closure below those groups.
//! - *Downward*, if an index is incomplete or the closure is too large: every subgroup is visited.
//!
//! Each search is breadth first and visits a group once, which ends a cycle and finds a shortest path.

use std::cell::OnceCell;

use freshledger_protocol::limits::{
    CHECK_PAGE_MAX, CLOSURE_GROUPS_MAX, DESCENT_GROUPS_MAX, GROUP_LEVELS_MAX,
};
use freshledger_protocol::{EntryPosition, ObjectKey, ObjectKind, Read};
use hashbrown::{HashMap, HashSet};

use super::records::{PathEntry, Records};
use crate::{BrokenVariant, ReadResult};

/// The result of [`GroupSearch::find_membership`].
pub(super) enum Membership<'a, Proof> {
    /// The index of a group, and the edges from it down to the account.
    Present(usize, Vec<PathEntry<'a, Proof>>),
    /// The account is in none of the groups, unless one of these missing reads shows it.
    Absent(Vec<Read>),
    /// Neither search stays within its limit.
    TooManyGroups,
}

/// The groups above an account, by edges that need not exist.
#[derive(Default)]
struct Closure {
    /// The members of each group that are the account or lead to it.
    members: HashMap<ObjectKey, Vec<ObjectKey>>,
    /// The position of each of those members in its groups.
    positions: HashMap<ObjectKey, EntryPosition>,
    missing_reads: Vec<Read>,
}

impl Closure {
    /// Visits `account` and the groups above it. Returns `None` if `list_groups` does for any of them.
    fn build(
        account: ObjectKey,
        mut list_groups: impl FnMut(&mut Self, ObjectKey) -> Option<Vec<ObjectKey>>,
    ) -> Option<Self> {
        let (mut closure, mut level) = (Self::default(), vec![account]);
        for _ in 0..GROUP_LEVELS_MAX {
            for member in std::mem::take(&mut level) {
                for group in list_groups(&mut closure, member)? {
                    let members = closure.members.entry(group).or_default();
                    level.extend(members.is_empty().then_some(group));
                    members.push(member);
                }
                if closure.members.len() > CLOSURE_GROUPS_MAX {
                    return None;
                }
            }
        }
        Some(closure)
    }

    /// Follows the memberships that the caller is known to hold. They need not be all.
    fn from_entries<Proof>(records: &Records<'_, '_, Proof>, account: ObjectKey) -> Option<Self> {
        Self::build(account, |closure, member| {
            let reads = (records.list_entry_reads)(&member);
            if let Some(&Read::Entry { position, .. }) = reads.first() {
                closure.positions.insert(member, position);
            }
            Some(reads.iter().map(|read| *read.object()).collect())
        })
    }

    /// Follows the reverse records. Returns `None` if an index is incomplete.
    fn from_reverse_records<Proof>(
        records: &Records<'_, '_, Proof>,
        account: ObjectKey,
    ) -> Option<Self> {
        Self::build(account, |closure, member| {
            let mut object = member;
            if member == account {
                closure.positions.insert(account, records.query.get_position());
            }
            if member.kind == ObjectKind::Account {
                object.kind = ObjectKind::Memberships;
            }
            let build_read = |start| Read::Reverse { object, start, limit: CHECK_PAGE_MAX };
            let (mut next_start, mut groups) = (Some(EntryPosition::FIRST_REVERSE), Vec::new());
            while let Some(read) = next_start.map(build_read) {
                let Some(page) = records.find_result(&read) else {
                    closure.missing_reads.push(read);
                    break;
                };
                if !page.index_state().is_some_and(|state| state.is_complete)
                    && !BrokenVariant::DenyFromIncompleteIndex.is_enabled()
                {
                    return None;
                }
                for record in page.reverse_records() {
                    let group = ObjectKey::for_group(&record.target);
                    closure
                        .positions
                        .insert(group, EntryPosition::FIRST.with_target(&record.target));
                    groups.push(group);
                }
                next_start = page.find_next_start();
            }
            Some(groups)
        })
    }
}

/// A group that a search has reached.
struct Visit<'a, Proof> {
    group: ObjectKey,
    /// The index of the searched group above it.
    source_index: usize,
    /// The number of edges from that group.
    level: usize,
    /// Below level 0, the index of its parent's visit.
    parent_index: usize,
    /// The edge from that parent, unless it is unread.
    edge: Option<PathEntry<'a, Proof>>,
}

/// An edge from a visited group to a subgroup or to the account. The entry is `None` if it is unread.
type MemberEdge<'a, Proof> = (ObjectKey, Option<PathEntry<'a, Proof>>);

pub(super) struct GroupSearch<'a, 'b, Proof> {
    records: &'b Records<'a, 'b, Proof>,
    account: ObjectKey,
    known_closure: OnceCell<Closure>,
    reverse_closure: OnceCell<Option<Closure>>,
}

impl<'a, 'b, Proof> GroupSearch<'a, 'b, Proof> {
    pub(super) fn new(records: &'b Records<'a, 'b, Proof>, account: ObjectKey) -> Self {
        Self { records, account, known_closure: OnceCell::new(), reverse_closure: OnceCell::new() }
    }

    /// Searches below `groups`. It goes upward only while the closure has at most `closure_size_max`
    /// groups, which affects the reads and never the result.
    pub(super) fn find_membership(
        &self,
        groups: &[ObjectKey],
        closure_size_max: Option<usize>,
    ) -> Membership<'a, Proof> {
        let downward = self.search_groups(groups, None);
        let is_decided = match &downward {
            Membership::Present(..) => true,
            Membership::Absent(missing_reads) => missing_reads.is_empty(),
            Membership::TooManyGroups => false,
        };
        let build_closure = || Closure::from_reverse_records(self.records, self.account);
        if let Some(closure_size_max) = closure_size_max
            && !is_decided
            && let Some(closure) = self.reverse_closure.get_or_init(build_closure)
            && closure.members.len() <= closure_size_max
        {
            return self.search_groups(groups, Some(closure));
        }
        downward
    }

    /// Visits `groups` and their subgroups, or only those in `closure`, until it reaches the account.
    fn search_groups(
        &self,
        groups: &[ObjectKey],
        closure: Option<&Closure>,
    ) -> Membership<'a, Proof> {
        let (mut visits, mut visited) = (Vec::new(), HashSet::new());
        for (source_index, &group) in groups.iter().enumerate() {
            let visit = Visit { group, source_index, level: 0, parent_index: 0, edge: None };
            visits.extend(visited.insert(group).then_some(visit));
        }
        let mut missing_reads = closure.map_or(Vec::new(), |it| it.missing_reads.clone());
        let (visit_count_max, mut index) = (visits.len() + DESCENT_GROUPS_MAX, 0);
        while let Some(&Visit { group, source_index, level, .. }) = visits.get(index) {
            let members = match closure {
                Some(closure) => self.list_members(closure, group, &mut missing_reads),
                None => self.list_all_members(group, level, &mut missing_reads),
            };
            for (member, edge) in members {
                let (level, parent_index) = (level + 1, index);
                let visit = Visit { group: member, source_index, level, parent_index, edge };
                if member != self.account {
                    visits.extend(
                        (level < GROUP_LEVELS_MAX && visited.insert(member)).then_some(visit),
                    );
                } else if let Some(path) = build_path(&visits, &visit) {
                    return Membership::Present(source_index, path);
                }
            }
            if closure.is_none() && visits.len() > visit_count_max {
                return Membership::TooManyGroups;
            }
            index += 1;
        }
        Membership::Absent(missing_reads)
    }

    /// Lists the edges of `closure` in `group` that are present or unread. So a search continues
    /// below an unread edge, and one step reads all edges of a path.
    fn list_members(
        &self,
        closure: &Closure,
        group: ObjectKey,
        missing_reads: &mut Vec<Read>,
    ) -> Vec<MemberEdge<'a, Proof>> {
        let members = closure.members.get(&group).into_iter().flatten();
        Vec::from_iter(members.filter_map(|&member| {
            let read = Read::Entry { object: group, position: closure.positions[&member] };
            let Some(record) = self.records.find_result(&read) else {
                missing_reads.push(read);
                return Some((member, None));
            };
            Some((member, Some(self.records.find_membership(record, 0)?)))
        }))
    }

    /// Lists the edges of `group` to the account and to each subgroup, as far as they were read.
    fn list_all_members(
        &self,
        group: ObjectKey,
        level: usize,
        missing_reads: &mut Vec<Read>,
    ) -> Vec<MemberEdge<'a, Proof>> {
        let Self { records, account, .. } = *self;
        let read = records.query.build_membership_read(group);
        let direct = records.find_result(&read);
        missing_reads.extend(direct.is_none().then_some(read));
        if let Some(edge) = direct.and_then(|record| records.find_membership(record, 0)) {
            return vec![(account, Some(edge))];
        }
        let build_closure = || Closure::from_entries(records, account).unwrap_or_default();
        let known_closure = self.known_closure.get_or_init(build_closure);
        let mut members = self.list_members(known_closure, group, &mut Vec::new());
        members.retain(|(_, edge)| edge.is_some());

        let has_subgroups = direct.is_some_and(ReadResult::has_subgroups);
        let mut next_start =
            (has_subgroups && level + 1 < GROUP_LEVELS_MAX).then_some(EntryPosition::FIRST);
        while let Some(start) = next_start {
            let read = Read::Subgroups { object: group, start, limit: CHECK_PAGE_MAX };
            let Some(page) = records.find_result(&read) else {
                missing_reads.push(read);
                break;
            };
            members.extend((0..page.entries().len()).filter_map(|index| {
                Some((page.find_group_key(index)?, Some(records.find_membership(page, index)?)))
            }));
            next_start = page.find_next_start();
        }
        members
    }
}

/// Returns the edges from level 0 down to `last`, unless one is unread.
fn build_path<'a, Proof>(
    visits: &[Visit<'a, Proof>],
    last: &Visit<'a, Proof>,
) -> Option<Vec<PathEntry<'a, Proof>>> {
    let upward = std::iter::successors(Some(last), |visit| Some(&visits[visit.parent_index]));
    let edges = upward.take(last.level).map(|visit| visit.edge);
    let mut path: Vec<_> = edges
        .filter(|edge| edge.is_some() || !BrokenVariant::AllowFromReverse.is_enabled())
        .collect::<Option<_>>()?;
    path.reverse();
    Some(path)
}
