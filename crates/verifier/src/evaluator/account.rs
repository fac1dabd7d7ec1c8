//! What denies a principal's account all access to a chain: its status, or a block.

use freshledger_protocol::{ObjectStatus, Read};

use super::Chain;
use super::records::Records;
use crate::{BrokenVariant, DenialReason, ReadResult};

/// All fields are empty for a principal without an account.
pub(super) struct Account<'a, Proof> {
    /// The account's header.
    pub(super) record: Option<&'a ReadResult<Proof>>,
    /// The result of a [`Read::Block`] for each document that has ever had a block, with its depth.
    pub(super) blocks: Vec<(usize, &'a ReadResult<Proof>)>,
    /// Why the account has no access at all.
    pub(super) denial: Option<DenialReason>,
    /// The reads that an allow still needs.
    pub(super) missing_reads: Vec<Read>,
}

impl<'a, Proof> Account<'a, Proof> {
    pub(super) fn new(records: &Records<'a, '_, Proof>, chain: &Chain<'a, Proof>) -> Self {
        let (record, blocks, denial, missing_reads) = Default::default();
        let mut account = Self { record, blocks, denial, missing_reads };
        let Some(read) = records.query.build_account_read() else { return account };
        account.record = records.find_result(&read);
        account.denial = match account.record.map(ReadResult::status).unwrap_or_default() {
            ObjectStatus::Active => None,
            ObjectStatus::Suspended if BrokenVariant::IgnoredSuspension.is_enabled() => None,
            ObjectStatus::Suspended => Some(DenialReason::AccountSuspended),
            ObjectStatus::Trashed | ObjectStatus::Deleted => Some(DenialReason::AccountDeleted),
        };
        if BrokenVariant::UnvalidatedAccount.is_enabled() {
            account.record.take_if(|_| account.denial.is_none());
        } else if account.record.is_none() {
            account.missing_reads.push(read);
        }
        for (depth, document) in chain.list_documents().enumerate() {
            let Some(read) = records.query.build_block_read(document) else { continue };
            let Some(result) = records.find_result(&read) else {
                account.missing_reads.push(read);
                continue;
            };
            account.blocks.push((depth, result));
            if result.block().is_some_and(|block| block.is_blocked) {
                account.denial.get_or_insert(DenialReason::Blocked);
            }
        }
        account
    }
}
