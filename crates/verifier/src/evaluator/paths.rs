//! The paths from a chain to a principal: a grant, and a membership if that grant is to a group.

use std::cmp::Reverse;

use freshledger_protocol::{Entry, ObjectKey, ObjectKind, Principal, Read, Role, UnixTime};
use smallvec::SmallVec;

use super::{Chain, Query, Witness};
use crate::{BrokenVariant, DecidingGrant, ReadResult};

/// An unexpired grant in the chain, and the records that lead from its grantee to the principal.
pub struct AccessPath<'a, Proof> {
    /// The granted role.
    pub role: Role,
    /// The depth in the chain of `document`, which holds `grant`.
    pub(crate) depth: usize,
    document: &'a ReadResult<Proof>,
    pub(super) grant: &'a Entry,
    pub(crate) membership: Option<&'a ReadResult<Proof>>,
}

// A derived implementation would require `Proof: Copy`.
impl<Proof> Copy for AccessPath<'_, Proof> {}

impl<Proof> Clone for AccessPath<'_, Proof> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<'a, Proof> AccessPath<'a, Proof> {
    /// Lists the grant and any membership, each with the record that holds it.
    pub(super) fn list_entries(self) -> impl Iterator<Item = (&'a ReadResult<Proof>, &'a Entry)> {
        let membership = self.membership.map(|record| (record, &record.entries()[0]));
        [(self.document, self.grant)].into_iter().chain(membership)
    }

    /// Lists what must have held at one instant for the result to report the document's version.
    pub(crate) fn list_version_witnesses(self) -> impl Iterator<Item = Witness<'a, Proof>> + Clone {
        let records = self.membership.filter(|_| self.depth == 0).map(|it| [self.document, it]);
        records.into_iter().flatten().map(Witness::for_record)
    }

    pub(crate) fn to_deciding_grant(self, chain: &Chain<'a, Proof>) -> DecidingGrant {
        DecidingGrant {
            principal: self.grant.principal.clone(),
            role: self.role,
            inherited_from: chain.find_ancestor_id(self.depth).cloned(),
            expires_at: self.list_entries().filter_map(|(_, entry)| entry.expires_at).min(),
        }
    }

    /// Of two direct paths, the greater has the higher role, lasts longer, is nearer or is older.
    fn compute_direct_rank(&self) -> impl Ord + use<Proof> {
        let start_index = Witness::for_grant(self.document, self.grant).start_index;
        let expires_at = self.grant.expires_at;
        (self.role, expires_at.is_none(), expires_at, Reverse((self.depth, start_index)))
    }
}

/// The paths that decide a principal's role, and those that still might.
pub struct AccessPaths<'a, Proof> {
    /// The highest role of a grant to the principal itself or to `anyone`.
    pub direct_role: Option<Role>,
    /// The complete paths with the highest role. Of the direct ones, only the best is listed.
    pub(super) deciding: SmallVec<[AccessPath<'a, Proof>; 1]>,
    /// The grants above `direct_role` to a group whose membership is unread.
    pub(super) open: Vec<(ObjectKey, AccessPath<'a, Proof>)>,
    /// A group whose membership has an expiry that its own result cannot judge.
    pub(super) untimed_group: Option<ObjectKey>,
    /// Whether a membership, or a grant to the principal or to `anyone`, has expired.
    pub(super) has_expired_entry: bool,
}

impl<'a, Proof> AccessPaths<'a, Proof> {
    pub(super) fn new(
        query: &Query,
        now: UnixTime,
        chain: &Chain<'a, Proof>,
        find_result: impl Fn(&Read) -> Option<&'a ReadResult<Proof>>,
    ) -> Self {
        let (direct_role, deciding, open, untimed_group, has_expired_entry) = Default::default();
        let mut paths = Self { direct_role, deciding, open, untimed_group, has_expired_entry };
        paths.add_direct_path(query, now, chain);
        if query.get_account().is_none() {
            return paths;
        }
        for (depth, document) in chain.list_documents().enumerate() {
            for (index, grant) in document.entries().iter().enumerate() {
                let Some(role) = grant.role.filter(|role| Some(*role) > paths.direct_role) else {
                    continue;
                };
                if !grant.is_expired_at(now)
                    && let Some(group) = document.find_group_key(index)
                {
                    let membership = find_result(&query.build_membership_read(group));
                    let path = AccessPath { role, depth, document, grant, membership };
                    paths.add_group_path(group, path, now);
                }
            }
        }
        paths
    }

    fn add_direct_path(&mut self, query: &Query, now: UnixTime, chain: &Chain<'a, Proof>) {
        let member_role =
            (query.get_subject_read().object().kind == ObjectKind::Group).then_some(Role::Viewer);
        let mut best: Option<AccessPath<'a, Proof>> = None;
        for (depth, document) in chain.list_documents().enumerate() {
            for grant in document.entries() {
                if grant.principal != Principal::Anyone && grant.principal != query.principal {
                    continue;
                }
                if grant.is_expired_at(now) {
                    self.has_expired_entry = true;
                } else if let Some(role) = grant.role.or(member_role) {
                    let path = AccessPath { role, depth, document, grant, membership: None };
                    best = best.into_iter().chain([path]).max_by_key(|it| it.compute_direct_rank());
                }
            }
        }
        self.direct_role = best.map(|path| path.role);
        self.deciding.extend(best);
    }

    fn add_group_path(&mut self, group: ObjectKey, path: AccessPath<'a, Proof>, now: UnixTime) {
        let Some(membership) = path.membership else { return self.open.push((group, path)) };
        let Some(entry) = membership.entries().first() else { return };
        if membership.lacks_time() {
            self.untimed_group.get_or_insert(group);
        }
        if entry.is_expired_at(now) && !BrokenVariant::IgnoredMembershipExpiry.is_enabled() {
            self.has_expired_entry = true;
        } else if Some(path.role) >= self.get_highest_role() {
            if Some(path.role) > self.get_highest_role() {
                self.deciding.clear();
            }
            self.deciding.push(path);
        }
    }

    pub(super) fn get_highest_role(&self) -> Option<Role> {
        self.deciding.first().map(|path| path.role)
    }

    /// Lists the read of each group of the open paths once.
    pub(super) fn list_missing_reads(&self, query: &Query) -> impl Iterator<Item = Read> {
        let mut groups = Vec::from_iter(self.open.iter().map(|(group, _)| group));
        // One document names each group once.
        if self.open.windows(2).any(|pair| pair[0].1.depth != pair[1].1.depth) {
            groups.sort_unstable();
            groups.dedup();
        }
        groups.into_iter().map(|group| query.build_membership_read(*group))
    }
}
