//! Complete listings of a document's ACL and of a group's members.

use std::collections::BTreeMap;

use freshledger_protocol::limits::SHARD_LIST_ENTRIES_MAX;
use freshledger_protocol::{
    Entry, EntryPosition, Identifier, ObjectKey, ObjectStatus, Principal, Read, Role, ShardId,
    Version,
};
use freshledger_verifier::ProvenRead;
use serde::Serialize;

use crate::call::CallContext;
use crate::{Client, Error};

/// Most listings are short, and a small limit lets many of them share one request.
const FIRST_PAGE_ENTRIES: u32 = 256;
const PAGE_ENTRIES: u32 = SHARD_LIST_ENTRIES_MAX as u32;
/// Pages that are read together overlap, so that new entries leave no gap between them.
const PAGE_STRIDE: usize = SHARD_LIST_ENTRIES_MAX * 9 / 10;

/// All entries of one version of a document or a group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Listing {
    /// The object's status.
    pub status: ObjectStatus,
    /// The object's version.
    pub version: Version,
    /// The object's shard.
    pub shard: ShardId,
    /// The size of a fresh head at which the object had this version.
    pub size: u64,
    /// The grants or members, in ascending order of principal.
    pub entries: Vec<ListedEntry>,
}

/// One grant or membership.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct ListedEntry {
    /// The grantee or member.
    pub principal: Principal,
    /// The granted role; `None` for a group's member.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub role: Option<Role>,
    /// Whether the principal is a deleted account, to which the entry gives no access.
    pub is_deleted: bool,
}

impl CallContext<'_> {
    async fn list_entries(self, object: ObjectKey) -> Result<Listing, Error> {
        let build_read = |start, limit| Read::List { object, start, limit };
        let mut reads = vec![build_read(EntryPosition::FIRST, FIRST_PAGE_ENTRIES)];
        loop {
            let pages = self.read_pages(&reads).await?;
            let first = &pages[0];
            let (status, version) = (first.status(), first.version());
            let (shard, size) = (first.shard(), first.size());
            let is_one_version = pages.iter().all(|page| page.version() == version);
            let entries = pages.into_iter().flat_map(ProvenRead::into_entries);
            let entries: BTreeMap<_, _> = entries
                .map(|entry| (EntryPosition::for_principal(&entry.principal), entry))
                .collect();
            if is_one_version {
                let entries = self.mark_deleted_accounts(entries.into_values().collect()).await?;
                return Ok(Listing { status, version, shard, size, entries });
            }
            // Reading page after page would never finish on an object that changes all the time.
            // Pages that are sent together normally share a round, and so a head.
            let later_starts = entries.into_keys().step_by(PAGE_STRIDE).skip(1);
            let starts = std::iter::once(EntryPosition::FIRST).chain(later_starts);
            reads = starts.map(|start| build_read(start, PAGE_ENTRIES)).collect();
        }
    }

    /// Performs the ascending page `reads` together, then reads whatever they leave uncovered.
    async fn read_pages(self, reads: &[Read]) -> Result<Vec<ProvenRead>, Error> {
        let mut pages = Vec::new();
        for (index, page) in self.read_many(reads).await.into_iter().enumerate() {
            pages.push(page?);
            while let Some(start) = pages.last().and_then(ProvenRead::find_next_start)
                && !matches!(reads.get(index + 1), Some(Read::List { start: next, .. }) if *next <= start)
            {
                let read = Read::List { object: *reads[0].object(), start, limit: PAGE_ENTRIES };
                pages.push(self.read_one(read).await?);
            }
        }
        Ok(pages)
    }

    /// Reads the accounts after `entries` were delivered. A deletion is final, so every account that
    /// is still active was also active at the instant at which `entries` held.
    async fn mark_deleted_accounts(
        self,
        mut entries: Vec<Entry>,
    ) -> Result<Vec<ListedEntry>, Error> {
        entries.sort_unstable_by(|left, right| left.principal.cmp(&right.principal));
        let accounts = entries.iter().map(|entry| &entry.principal).filter(|it| it.is_account());
        let reads: Vec<_> = accounts
            .map(|account| Read::Header { object: ObjectKey::for_account(account) })
            .collect();
        let mut headers = self.read_many(&reads).await.into_iter();
        let mark_entry = |Entry { principal, role, .. }| {
            let header = principal.is_account().then(|| headers.next()).flatten().transpose()?;
            let is_deleted = header.is_some_and(|header| header.status() == ObjectStatus::Deleted);
            Ok(ListedEntry { principal, role, is_deleted })
        };
        entries.into_iter().map(mark_entry).collect()
    }
}

impl Client {
    /// Returns every grant of `document`.
    pub async fn list_acl(&self, document: &Identifier) -> Result<Listing, Error> {
        self.begin_call().list_entries(ObjectKey::for_document(document)).await
    }

    /// Returns every member of `group`, whose id has no `group:` prefix.
    pub async fn list_members(&self, group: &Identifier) -> Result<Listing, Error> {
        self.begin_call().list_entries(ObjectKey::for_group(group)).await
    }
}
