//! The status of a principal's account, from its header.

use freshledger_protocol::{ObjectStatus, Read};

use super::Query;
use crate::{BrokenVariant, DenialReason, ReadResult};

/// All fields are `None` for a principal without an account.
pub(super) struct Account<'a, Proof> {
    /// The record that shows the status.
    pub(super) record: Option<&'a ReadResult<Proof>>,
    /// Why the account has no access at all.
    pub(super) denial: Option<DenialReason>,
    /// The read that an allow needs, because no record shows the status.
    pub(super) missing_read: Option<Read>,
}

impl<'a, Proof> Account<'a, Proof> {
    pub(super) fn new(
        query: &Query,
        find_result: impl Fn(&Read) -> Option<&'a ReadResult<Proof>>,
    ) -> Self {
        let unchecked = Self { record: None, denial: None, missing_read: None };
        let Some(object) = query.get_account() else { return unchecked };
        let header = find_result(&Read::Header { object });
        let denial = match header.map(ReadResult::status).unwrap_or_default() {
            ObjectStatus::Active => None,
            ObjectStatus::Suspended if BrokenVariant::IgnoredSuspension.is_enabled() => None,
            ObjectStatus::Suspended => Some(DenialReason::AccountSuspended),
            ObjectStatus::Trashed | ObjectStatus::Deleted => Some(DenialReason::AccountDeleted),
        };
        if denial.is_some() {
            return Self { record: header, denial, missing_read: None };
        }
        if BrokenVariant::UnvalidatedAccount.is_enabled() {
            return unchecked;
        }
        let missing_read = header.is_none().then_some(Read::Header { object });
        Self { record: header, denial, missing_read }
    }
}
