//! The results that one evaluation looks up, and what it notes about their expiries.

use std::cell::Cell;

use freshledger_protocol::{Entry, ObjectKey, Read, UnixTime};

use super::Query;
use crate::{BrokenVariant, ReadResult};

/// A grant or a membership, with the result that holds it.
pub(crate) struct PathEntry<'a, Proof> {
    pub(crate) record: &'a ReadResult<Proof>,
    pub(crate) entry: &'a Entry,
}

// A derived implementation would require `Proof: Copy`.
impl<Proof> Copy for PathEntry<'_, Proof> {}

impl<Proof> Clone for PathEntry<'_, Proof> {
    fn clone(&self) -> Self {
        *self
    }
}

pub(super) struct Records<'a, 'b, Proof> {
    pub(super) query: &'b Query,
    pub(super) now: UnixTime,
    pub(super) find_result: &'b dyn Fn(&Read) -> Option<&'a ReadResult<Proof>>,
    /// See [`ResultSet::list_entry_reads`](crate::ResultSet). It only suggests what to look up.
    pub(super) list_entry_reads: &'b dyn Fn(&ObjectKey) -> Vec<Read>,
    /// An object with an expiry that its own result cannot judge.
    pub(super) untimed_object: Cell<Option<ObjectKey>>,
    /// Whether a membership, or a grant to the principal or to `anyone`, has expired.
    pub(super) has_expired_entry: Cell<bool>,
}

impl<'a, Proof> Records<'a, '_, Proof> {
    pub(super) fn find_result(&self, read: &Read) -> Option<&'a ReadResult<Proof>> {
        (self.find_result)(read)
    }

    /// Notes that the evaluation judges the expiries in `record`.
    pub(super) fn require_time(&self, record: &ReadResult<Proof>) {
        if record.lacks_time() && self.untimed_object.get().is_none() {
            self.untimed_object.set(Some(*record.read().object()));
        }
    }

    /// Returns the membership at `index` of `record`, unless it is absent or has expired.
    pub(super) fn find_membership(
        &self,
        record: &'a ReadResult<Proof>,
        index: usize,
    ) -> Option<PathEntry<'a, Proof>> {
        let entry = record.entries().get(index)?;
        self.require_time(record);
        if entry.is_expired_at(self.now) && !BrokenVariant::IgnoredMembershipExpiry.is_enabled() {
            self.has_expired_entry.set(true);
            return None;
        }
        Some(PathEntry { record, entry })
    }
}
