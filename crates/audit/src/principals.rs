//! The groups and accounts that changed after a cursor.
//!
//! They are complete because a shard's principal index is proven from the cursor's size to its end.
//! A concurrent write only moves an entry toward that end. A shard whose index does not yet reach
//! back to the cursor has every leaf after the cursor read instead.

use std::collections::HashSet;
use std::ops::Range;

use freshledger_client::{Client, Error, ProvenRead, SavedHeads};
use freshledger_proof::state::EMPTY_ROOT;
use freshledger_protocol::{
    InputError, ObjectKey, ObjectStatus, Principal, ShardId, principal_index,
};
use serde::Serialize;

use crate::resumption::{BATCH_OBJECT_COUNT, read_headers, read_with_resumption};
use crate::{Change, RangeReader, get_cursor_size, list_leaf_ranges, list_uncovered_ranges};

/// A node schedules a page by its limit, and most answers are short.
const FIRST_PAGE_ENTRIES: u32 = 64;
/// All shards' pages are in memory at once.
const PAGE_ENTRIES: u32 = 2_048;
/// A request and its proofs take about as many bytes as this many leaves.
const LEAF_GAP_MAX: u64 = 8;

/// Groups and accounts that changed after the cursor. Each appears once in a reconciliation.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct PrincipalChanges {
    /// Groups that gained or lost a member.
    pub changed_groups: Vec<Principal>,
    /// Accounts that were deleted.
    pub deleted_accounts: Vec<Principal>,
    /// Accounts that were suspended, and still are.
    pub suspended_accounts: Vec<Principal>,
    /// Accounts that were resumed, and are still active.
    pub resumed_accounts: Vec<Principal>,
}

impl PrincipalChanges {
    /// Appends each list of `page`.
    pub fn append_page(&mut self, page: Self) {
        self.changed_groups.extend(page.changed_groups);
        self.deleted_accounts.extend(page.deleted_accounts);
        self.suspended_accounts.extend(page.suspended_accounts);
        self.resumed_accounts.extend(page.resumed_accounts);
    }

    fn add_principal(&mut self, principal: Principal, status: ObjectStatus) {
        let list = match status {
            _ if !principal.is_account() => &mut self.changed_groups,
            ObjectStatus::Deleted => &mut self.deleted_accounts,
            ObjectStatus::Active => &mut self.resumed_accounts,
            ObjectStatus::Suspended | ObjectStatus::Trashed => &mut self.suspended_accounts,
        };
        list.push(principal);
    }
}

/// After an error or a cancellation, its next call continues without a gap.
pub(crate) struct PrincipalReader {
    client: Client,
    cursor: SavedHeads,
    /// The caller's unread groups and accounts, last first.
    listed: Vec<Principal>,
    /// For each shard whose index has not ended, the unread versions below its fresh head's size.
    unread_versions: Vec<(ShardId, Range<u64>)>,
    page_entries: u32,
    /// Leaves that may name a changed group or account.
    leaves: RangeReader,
    reported: HashSet<ObjectKey>,
    /// The headers of the newest batch of `listed`.
    listed_headers: Vec<ProvenRead>,
}

impl PrincipalReader {
    /// Finds all groups and accounts that changed between `cursor` and `target`, or later. After a
    /// reconciliation with a list of principals, it includes those that the list lacked.
    pub(crate) fn for_all(client: &Client, cursor: &SavedHeads, target: &SavedHeads) -> Self {
        // A shard without a write has no index, and the role checker cannot read its other leaves.
        let has_skipped = cursor.get_previous().is_some_and(|it| it.has_principal_list);
        let is_changed = |(shard, range): &(ShardId, Range<u64>)| {
            let [before, after] = [cursor, target].map(|it| Some(it.get_head(*shard)?.state_root));
            before != after
                || range.start < get_cursor_size(cursor, *shard) && after != Some(EMPTY_ROOT)
        };
        let unread_versions = match has_skipped {
            true => list_uncovered_ranges(cursor, target).filter(is_changed).collect(),
            false => list_leaf_ranges(cursor, target).filter(is_changed).collect(),
        };
        Self { unread_versions, ..Self::new(client, cursor) }
    }

    /// Finds those of `principals` that changed after `cursor`. An id with stray characters also stands
    /// for its clean form: an active account has no record, so nothing shows which one is meant.
    pub(crate) fn for_list(
        client: &Client,
        cursor: &SavedHeads,
        mut principals: Vec<Principal>,
    ) -> Result<Self, InputError> {
        if principals.iter().any(|it| find_object(it).is_none()) {
            return Err(InputError::new("principals", "expected group:ID, user:ID or service:ID"));
        }
        principals.extend(Vec::from_iter(principals.iter().filter_map(find_clean_principal)));
        principals.reverse();
        Ok(Self { listed: principals, ..Self::new(client, cursor) })
    }

    fn new(client: &Client, cursor: &SavedHeads) -> Self {
        Self {
            client: client.clone(),
            cursor: cursor.clone(),
            listed: Vec::new(),
            unread_versions: Vec::new(),
            page_entries: FIRST_PAGE_ENTRIES,
            leaves: RangeReader::new(client),
            reported: HashSet::new(),
            listed_headers: Vec::new(),
        }
    }

    /// Returns the headers that the last call of [`Self::read_changes`] has compared with the cursor.
    pub(crate) fn take_listed_headers(&mut self) -> Vec<ProvenRead> {
        std::mem::take(&mut self.listed_headers)
    }

    /// Returns the next changes, which may be none, or `None` after the last.
    pub(crate) async fn read_changes(&mut self) -> Result<Option<PrincipalChanges>, Error> {
        // A full batch goes first, so that deferred accounts do not accumulate.
        let principals = if self.listed.len() >= BATCH_OBJECT_COUNT {
            self.read_listed().await?
        } else if let Some(principals) = self.read_leaves().await? {
            self.defer_accounts(principals)
        } else if !self.unread_versions.is_empty() {
            let principals = self.read_index_pages().await?;
            self.defer_accounts(principals)
        } else if !self.listed.is_empty() {
            self.read_listed().await?
        } else {
            return Ok(None);
        };
        let mut changes = PrincipalChanges::default();
        for (principal, status) in principals {
            if find_object(&principal).is_some_and(|key| self.reported.insert(key)) {
                changes.add_principal(principal, status);
            }
        }
        Ok(Some(changes))
    }

    /// Returns the groups among `principals`. Only its header tells an account's status.
    fn defer_accounts(&mut self, mut principals: Vec<Principal>) -> Vec<(Principal, ObjectStatus)> {
        self.listed.extend(principals.extract_if(.., |principal| principal.is_account()));
        principals.into_iter().map(|group| (group, ObjectStatus::Active)).collect()
    }

    async fn read_leaves(&mut self) -> Result<Option<Vec<Principal>>, Error> {
        let page = self.leaves.read_changes().await.map_err(|error| match error {
            Error::Unauthorized(reason) if !self.client.may_read_log() => Error::Unauthorized(format!(
                "{reason}, or a list of principals, because the cursor precedes the principal index"
            )),
            error => error,
        });
        let Some((_, changes)) = page? else { return Ok(None) };
        let writes = changes.iter().filter_map(Change::get_effective_write);
        Ok(Some(writes.filter_map(|body| body.to_principal()).collect()))
    }

    async fn read_index_pages(&mut self) -> Result<Vec<Principal>, Error> {
        let reads = Vec::from_iter(self.unread_versions.iter().map(|(shard, versions)| {
            (*shard, principal_index::build_read(versions.start, self.page_entries))
        }));
        let pages = read_with_resumption(&self.client, &reads).await?;
        let mut principals = Vec::new();
        for ((_, versions), page) in
            std::mem::take(&mut self.unread_versions).into_iter().zip(pages)
        {
            self.handle_index_page(versions, page, &mut principals);
        }
        self.page_entries = PAGE_ENTRIES;
        Ok(principals)
    }

    fn handle_index_page(
        &mut self,
        versions: Range<u64>,
        page: ProvenRead,
        principals: &mut Vec<Principal>,
    ) {
        let shard = page.shard();
        let first_version = page.header().map(principal_index::get_first_version);
        if first_version.is_none_or(|first_version| versions.start < first_version) {
            return self.leaves.add_range(shard, versions);
        }
        let is_full = page.entries().len() == self.page_entries as usize;
        let (mut unnamed, mut next_version) = (0..0, versions.start);
        for (version, principal) in
            page.into_entries().into_iter().flat_map(principal_index::parse_entry)
        {
            next_version = version + 1;
            match principal {
                Some(principal) => principals.push(principal),
                None if !unnamed.is_empty() && version <= unnamed.end + LEAF_GAP_MAX => {
                    unnamed.end = next_version;
                }
                None => {
                    self.leaves.add_range(shard, unnamed);
                    unnamed = version..next_version;
                }
            }
        }
        self.leaves.add_range(shard, unnamed);
        // A group that changed before `versions.end` may have moved beyond it since.
        if is_full {
            self.unread_versions.push((shard, next_version..versions.end));
        }
    }

    async fn read_listed(&mut self) -> Result<Vec<(Principal, ObjectStatus)>, Error> {
        let start = self.listed.len().saturating_sub(BATCH_OBJECT_COUNT);
        let objects = Vec::from_iter(self.listed[start..].iter().filter_map(find_object));
        let headers = read_headers(&self.client, &objects).await?;
        // The list of the reconciliation that returned the cursor may have been truncated.
        let previous = self.cursor.get_previous().filter(|previous| previous.has_principal_list);
        let is_changed = |read: &ProvenRead| {
            let is_skipped = previous.is_some_and(|previous| {
                !previous.is_reported(read.read().object())
                    && read.version() >= Some(previous.get_size(read.shard()))
            });
            is_skipped || read.version() >= Some(get_cursor_size(&self.cursor, read.shard()))
        };
        let batch = self.listed.split_off(start).into_iter().zip(&headers).rev();
        let changed = batch.filter(|(_, read)| is_changed(read));
        let changed = changed.map(|(it, read)| (it, read.status())).collect();
        self.listed_headers = headers;
        Ok(changed)
    }
}

fn find_clean_principal(principal: &Principal) -> Option<Principal> {
    match principal {
        Principal::User(id) => id.remove_stray_characters().map(Principal::User),
        Principal::Service(id) => id.remove_stray_characters().map(Principal::Service),
        Principal::Group(id) => id.remove_stray_characters().map(Principal::Group),
        Principal::Anyone | Principal::Link(_) => None,
    }
}

fn find_object(principal: &Principal) -> Option<ObjectKey> {
    match principal {
        Principal::Group(group) => Some(ObjectKey::for_group(group)),
        _ => principal.is_account().then(|| ObjectKey::for_account(principal)),
    }
}
