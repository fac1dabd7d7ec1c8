//! The paths from a chain to a principal: a grant, and the memberships below it if it is to a group.

use std::cmp::Reverse;

use freshledger_protocol::{Entry, ObjectKey, ObjectKind, Principal, Read, Role};
use smallvec::{SmallVec, smallvec};

use super::groups::{GroupSearch, Membership};
use super::records::{PathEntry, Records};
use super::{Chain, Witness};
use crate::{DecidingGrant, ReadResult};

/// An unexpired grant in the chain, and the memberships that lead from its grantee to the principal.
pub struct AccessPath<'a, Proof> {
    /// The granted role.
    pub role: Role,
    /// The depth in the chain of the document with the grant.
    pub(crate) depth: usize,
    /// The grant, unless the subject is a group, and then the memberships from the top down.
    pub(crate) entries: SmallVec<[PathEntry<'a, Proof>; 2]>,
}

// A derived implementation would require `Proof: Clone`.
impl<Proof> Clone for AccessPath<'_, Proof> {
    fn clone(&self) -> Self {
        Self { entries: self.entries.clone(), ..*self }
    }
}

impl<'a, Proof> AccessPath<'a, Proof> {
    /// Lists the grant and the memberships, each with the result that holds it.
    pub fn list_entries(&self) -> impl Iterator<Item = (&'a ReadResult<Proof>, &'a Entry)> + Clone {
        self.entries.iter().map(|it| (it.record, it.entry))
    }

    pub(crate) fn to_deciding_grant(&self, chain: &Chain<'a, Proof>) -> DecidingGrant {
        let principals = self.list_entries().map(|(_, entry)| &entry.principal);
        // The last entry is that of the checked principal.
        let groups = principals.take(self.entries.len() - 1).skip(1);
        DecidingGrant {
            principal: self.entries[0].entry.principal.clone(),
            role: self.role,
            inherited_from: chain.find_ancestor_id(self.depth).cloned(),
            via_folders: (1..self.depth)
                .flat_map(|it| chain.find_ancestor_id(it))
                .cloned()
                .collect(),
            via_groups: groups.cloned().collect(),
            expires_at: self.list_entries().filter_map(|(_, entry)| entry.expires_at).min(),
        }
    }

    /// Of two direct paths, the greater has the higher role, lasts longer, is nearer or is older.
    fn compute_direct_rank(&self) -> impl Ord + use<Proof> {
        let grant @ PathEntry { record, entry } = self.entries[0];
        let start_index =
            Witness::for_entry(grant).start_index.max(Witness::for_link(record).start_index);
        (
            self.role,
            entry.expires_at.is_none(),
            entry.expires_at,
            Reverse((self.depth, start_index)),
        )
    }
}

/// With more group grants of one role, the account's closure is probably the shorter proof.
const DOWNWARD_GRANT_COUNT_MAX: usize = 16;

/// A path that ends at a group, and so gives its role only to the members of that group.
pub type OpenPath<'a, Proof> = (ObjectKey, AccessPath<'a, Proof>);

/// The paths that decide a principal's role, and those that still might.
pub struct AccessPaths<'a, Proof> {
    /// The highest role of a grant to the principal itself or to `anyone`.
    pub direct_role: Option<Role>,
    /// Complete paths with the highest role. Of the direct and the nested ones, only one is listed.
    pub(super) deciding: SmallVec<[AccessPath<'a, Proof>; 1]>,
    /// The grants above `direct_role` to a group whose direct membership is unread.
    pub(super) open: Vec<OpenPath<'a, Proof>>,
    /// The grants above `direct_role` to a group with subgroups, of which it is no direct member.
    nested: Vec<OpenPath<'a, Proof>>,
    /// The reads that can raise the role.
    pub(super) missing_reads: Vec<Read>,
    /// Whether a group that could raise it is beyond the limits of a search.
    pub(super) is_too_large: bool,
    /// Whether a grant to the principal or to `anyone` is below the sufficient role.
    pub(super) has_low_grant: bool,
}

impl<'a, Proof> AccessPaths<'a, Proof> {
    pub(super) fn new(records: &Records<'a, '_, Proof>, chain: &Chain<'a, Proof>) -> Self {
        let (direct_role, deciding, open, nested, missing_reads) = Default::default();
        let (is_too_large, has_low_grant, query) = (false, false, records.query);
        let mut paths = Self {
            direct_role,
            deciding,
            open,
            nested,
            missing_reads,
            is_too_large,
            has_low_grant,
        };
        let subject = chain.get_subject();
        let grant_records = list_grant_records(records, chain);
        if subject.read().object().kind == ObjectKind::Group {
            let path = AccessPath { role: Role::Viewer, depth: 0, entries: smallvec![] };
            paths.add_group_path(records, *subject.read().object(), path);
        } else {
            paths.add_direct_path(records, &grant_records);
        }
        let member = query.get_member().filter(|_| !query.is_sufficient(paths.direct_role));
        let Some(member) = member else { return paths.require_grants(records, chain) };
        for &(depth, record) in &grant_records {
            for (index, entry) in record.entries().iter().enumerate() {
                if let Some(role) = entry.role.filter(|role| Some(*role) > paths.direct_role)
                    && Some(role) >= query.goals.sufficient_role
                    && !entry.is_expired_at(records.now)
                    && let Some(group) = record.find_group_key(index)
                {
                    let entries = smallvec![PathEntry { record, entry }];
                    paths.add_group_path(records, group, AccessPath { role, depth, entries });
                }
            }
        }
        paths.add_nested_path(&GroupSearch::new(records, member), &grant_records);
        paths.require_grants(records, chain)
    }

    fn add_direct_path(
        &mut self,
        records: &Records<'a, '_, Proof>,
        grant_records: &[(usize, &'a ReadResult<Proof>)],
    ) {
        let (query, mut best) = (records.query, None::<AccessPath<'a, Proof>>);
        for &(depth, record) in grant_records {
            records.require_time(record);
            for entry in record.entries() {
                if entry.principal != Principal::Anyone && entry.principal != query.principal {
                    continue;
                }
                if entry.is_expired_at(records.now) {
                    records.has_expired_entry.set(true);
                } else if entry.role < query.goals.sufficient_role {
                    self.has_low_grant = true;
                } else if let Some(role) = entry.role {
                    let entries = smallvec![PathEntry { record, entry }];
                    let paths = best.into_iter().chain([AccessPath { role, depth, entries }]);
                    best = paths.max_by_key(AccessPath::compute_direct_rank);
                }
            }
        }
        self.direct_role = best.as_ref().map(|path| path.role);
        self.deciding.extend(best);
    }

    /// Completes `path` by a direct membership of `group`, or else keeps it for a search.
    fn add_group_path(
        &mut self,
        records: &Records<'a, '_, Proof>,
        group: ObjectKey,
        mut path: AccessPath<'a, Proof>,
    ) {
        let Some(record) = records.find_result(&records.query.build_membership_read(group)) else {
            return self.open.push((group, path));
        };
        match records.find_membership(record, 0) {
            Some(membership) => {
                path.entries.push(membership);
                self.add_complete_path(path);
            }
            None if record.has_subgroups() => self.nested.push((group, path)),
            None => {}
        }
    }

    fn add_complete_path(&mut self, path: AccessPath<'a, Proof>) {
        if Some(path.role) > self.get_highest_role() {
            self.deciding.clear();
        }
        if Some(path.role) >= self.get_highest_role() {
            self.deciding.push(path);
        }
    }

    /// Searches the groups of each role that is above the highest so far, from the top down.
    fn add_nested_path(
        &mut self,
        search: &GroupSearch<'a, '_, Proof>,
        grant_records: &[(usize, &'a ReadResult<Proof>)],
    ) {
        for role in Role::ALL.into_iter().rev() {
            let paths = self.nested.iter().chain(&self.open).filter(|(_, path)| path.role == role);
            if Some(role) <= self.get_highest_role() || paths.clone().next().is_none() {
                continue;
            }
            let groups = Vec::from_iter(paths.clone().map(|(group, _)| *group));
            let has_subgroups = self.nested.iter().any(|(_, path)| path.role == role);
            let closure_size_max = match has_subgroups {
                true => Some(usize::MAX),
                false => Some(count_grants(grant_records, role))
                    .filter(|it| *it > DOWNWARD_GRANT_COUNT_MAX),
            };
            match search.find_membership(&groups, closure_size_max) {
                Membership::Present(index, memberships) => {
                    let mut path =
                        paths.clone().nth(index).expect("each group has a path").1.clone();
                    path.entries.extend(memberships);
                    self.add_complete_path(path);
                }
                Membership::Absent(reads) => self.missing_reads.extend(reads),
                Membership::TooManyGroups => self.is_too_large = true,
            }
        }
    }

    /// Unless the role is sufficient, a document that was read without all its grants can raise it.
    fn require_grants(
        mut self,
        records: &Records<'a, '_, Proof>,
        chain: &Chain<'a, Proof>,
    ) -> Self {
        let query = records.query;
        if query.is_sufficient(self.get_highest_role()) {
            return Self { missing_reads: Vec::new(), is_too_large: false, ..self };
        }
        let reads = chain.list_granting_documents().map(ReadResult::read);
        let partial = reads.filter(|read| {
            read.object().kind == ObjectKind::Document && !matches!(read, Read::Access { .. })
        });
        self.missing_reads.extend(partial.map(|read| query.build_access_read(*read.object())));
        // Two roles can lead to one group, or need one closure.
        self.missing_reads.sort_unstable();
        self.missing_reads.dedup();
        self
    }

    pub(super) fn get_highest_role(&self) -> Option<Role> {
        self.deciding.first().map(|path| path.role)
    }
}

/// Counts the grants of `role` in documents of format version 5, whose nodes serve reverse records. It
/// ignores which memberships were read, so that a gateway and its client search in the same direction.
fn count_grants<Proof>(grant_records: &[(usize, &ReadResult<Proof>)], role: Role) -> usize {
    let records = grant_records.iter().filter(|(_, record)| record.get_extension().is_some());
    records.flat_map(|(_, record)| record.entries()).filter(|it| it.role == Some(role)).count()
}

/// Lists the results that hold the known grants of `chain`, each with the depth of its document.
fn list_grant_records<'a, Proof>(
    records: &Records<'a, '_, Proof>,
    chain: &Chain<'a, Proof>,
) -> SmallVec<[(usize, &'a ReadResult<Proof>); 4]> {
    let mut results = SmallVec::new();
    for (depth, document) in chain.list_granting_documents().enumerate() {
        match *document.read() {
            Read::Access { .. } => results.push((depth, document)),
            read if read.object().kind == ObjectKind::Document => {
                let mut reads = (records.list_entry_reads)(read.object());
                reads.push(records.query.build_membership_read(*read.object()));
                results
                    .extend(reads.iter().filter_map(|it| Some((depth, records.find_result(it)?))));
            }
            _ => {}
        }
    }
    results
}
