//! The writes after a backup's cursor, and the model that a reconciliation is compared with.

use std::collections::HashSet;
use std::fmt::Display;
use std::hash::Hash;
use std::ops::Range;

use clap::{Args, value_parser};
use freshledger_audit::DocumentChanges;
use freshledger_client::SavedHeads;
use freshledger_protocol::{DocumentChange, GroupChange, Identifier, Principal, Role, WriteBody};
use freshledger_verifier::Decision;

use crate::dataset::Dataset;
use crate::distributions::mix_bits;

/// One document in this many is written.
const WRITTEN_DOCUMENT_PERIOD: u64 = 7;
const PRINTED_IDS_MAX: usize = 3;

#[derive(Debug, Clone, Copy, Args)]
pub(crate) struct MissedWriteOptions {
    /// Grants and revocations after the cursor, on a seventh of the documents
    #[arg(long, default_value_t = 1_000_000, value_parser = value_parser!(u64).range(..=1 << 40))]
    writes: u64,
    /// Groups that gain a member after the cursor; at most all groups of the data set
    #[arg(long, default_value_t = 10_000)]
    changed_groups: u64,
    /// Accounts that are deleted after the cursor
    #[arg(long, default_value_t = 1_000, value_parser = value_parser!(u64).range(..=1 << 30))]
    deleted_accounts: u64,
}

/// The writes name only users outside the data set, so other loads' checks keep their answers.
#[derive(Debug, Clone, Copy)]
pub(crate) struct MissedWrites {
    dataset: Dataset,
    options: MissedWriteOptions,
    /// The grantee and new member, whom the deleted accounts follow. Each cursor has another.
    new_user: u64,
}

impl MissedWrites {
    pub(crate) fn new(options: MissedWriteOptions, dataset: Dataset, cursor: &SavedHeads) -> Self {
        let changed_groups = options.changed_groups.min(dataset.group_count);
        let leaf_count = cursor.heads().iter().map(|head| head.size).sum();
        let new_user = dataset.user_count + (mix_bits(leaf_count) >> 1);
        Self { dataset, options: MissedWriteOptions { changed_groups, ..options }, new_user }
    }

    pub(crate) fn get_cursor_id(&self) -> u64 {
        self.new_user
    }

    pub(crate) fn count_writes(&self) -> u64 {
        self.options.changed_groups + self.options.deleted_accounts + self.options.writes
    }

    /// Returns the write at `index`, below [`Self::count_writes`].
    pub(crate) fn build_write(&self, index: u64) -> WriteBody {
        let Self { dataset, options, new_user } = self;
        let user = dataset.format_user(*new_user);
        let Some(index) = index.checked_sub(options.changed_groups) else {
            let changes = vec![GroupChange::Add(user)];
            return WriteBody::Group { group: dataset.format_group(index), changes };
        };
        let Some(index) = index.checked_sub(options.deleted_accounts) else {
            return WriteBody::DeleteAccount(self.format_account(index));
        };
        let written_count = dataset.document_count.div_ceil(WRITTEN_DOCUMENT_PERIOD);
        let change = if (index / written_count).is_multiple_of(2) {
            DocumentChange::Grant(user, Role::Viewer)
        } else {
            DocumentChange::Revoke(user)
        };
        let document = dataset.format_document(index % written_count * WRITTEN_DOCUMENT_PERIOD);
        WriteBody::Document { document, changes: vec![change] }
    }

    fn format_group(&self, index: u64) -> Principal {
        Principal::Group(self.dataset.format_group(index))
    }

    fn format_account(&self, index: u64) -> Principal {
        self.dataset.format_user(self.new_user + 1 + index)
    }

    /// Returns the ids of `indexes`, modulo the number of documents.
    pub(crate) fn list_documents(&self, indexes: Range<u64>) -> Vec<Identifier> {
        indexes.map(|it| self.dataset.format_document(it % self.dataset.document_count)).collect()
    }

    /// Returns `count` groups and `count` accounts of `server`.
    pub(crate) fn list_principals(&self, server: u64, count: u64) -> Vec<Principal> {
        let Dataset { group_count, user_count, .. } = self.dataset;
        let build_pair =
            |it| [self.format_group(it % group_count), self.format_account(it % user_count)];
        (server * count..(server + 1) * count).flat_map(build_pair).collect()
    }

    /// Describes how `actual` differs from the result for the documents of `indexes`.
    pub(crate) fn compare_documents(
        &self,
        indexes: Range<u64>,
        actual: &DocumentChanges,
        has_other_writes: bool,
    ) -> Vec<String> {
        let (mut expected, mut changed) = (DocumentChanges::default(), Vec::new());
        let reported = HashSet::<_>::from_iter(actual.changed.iter().flatten());
        for index in indexes.map(|index| index % self.dataset.document_count) {
            let id = self.dataset.format_document(index);
            let is_written = index.is_multiple_of(WRITTEN_DOCUMENT_PERIOD)
                && index / WRITTEN_DOCUMENT_PERIOD < self.options.writes;
            let is_changed = match self.dataset.find_removal(&self.dataset.get_document(index)) {
                None => is_written || has_other_writes && reported.contains(&id),
                Some(Decision::Trashed) => {
                    expected.trashed.push(id.clone());
                    is_written
                }
                Some(_) => {
                    expected.deleted.push(id.clone());
                    false
                }
            };
            changed.extend(is_changed.then_some(id));
        }
        let DocumentChanges { deleted, trashed, changed: actual_changed, unknown_count } = actual;
        let differences = [
            compare_lists("deleted", &expected.deleted, deleted),
            compare_lists("trashed", &expected.trashed, trashed),
            match actual_changed {
                Some(actual) => compare_lists("changed", &changed, actual),
                None => Some("changed: the list is absent".to_owned()),
            },
            (*unknown_count > 0).then(|| format!("unknown_count is {unknown_count}; expected 0")),
        ];
        differences.into_iter().flatten().collect()
    }

    /// Describes how `actual` differs from the changed groups and deleted accounts among `listed`.
    pub(crate) fn compare_principals(
        &self,
        listed: Option<Vec<Principal>>,
        mut actual: Vec<Principal>,
    ) -> Option<String> {
        let groups = (0..self.options.changed_groups).map(|it| self.format_group(it));
        let accounts = (0..self.options.deleted_accounts).map(|it| self.format_account(it));
        let listed = listed.map(HashSet::<_>::from_iter);
        let is_listed = |it: &Principal| listed.as_ref().is_none_or(|listed| listed.contains(it));
        let mut expected = Vec::from_iter(groups.chain(accounts).filter(is_listed));
        expected.sort_unstable();
        actual.sort_unstable();
        compare_lists("principals", &expected, &actual)
    }
}

/// Describes the difference between two versions of the list `name`, if any.
fn compare_lists<T: Display + Eq + Hash>(
    name: &str,
    expected: &[T],
    actual: &[T],
) -> Option<String> {
    let describe_excess = |list: &[T], other: &[T]| {
        let other = HashSet::<_>::from_iter(other);
        let ids = Vec::from_iter(list.iter().filter(|id| !other.contains(id)));
        let first_ids = Vec::from_iter(ids.iter().take(PRINTED_IDS_MAX).map(|id| id.to_string()));
        format!("{} {first_ids:?}", ids.len())
    };
    (expected != actual).then(|| {
        format!(
            "{name} has {} ids, expected {}; missing {}, unexpected {}",
            actual.len(),
            expected.len(),
            describe_excess(expected, actual),
            describe_excess(actual, expected)
        )
    })
}
