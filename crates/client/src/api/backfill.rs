//! Writes the reverse records of the memberships that an upgrade, a restore or a recovery has left
//! without them.
//!
//! Once every shard has begun, an addition either has its record or is rejected as stale. So the
//! listings that follow find every membership that needs one.

use freshledger_protocol::limits::SHARD_LIST_ENTRIES_MAX;
use freshledger_protocol::{
    CredentialRole, Edge, EntryPosition, FormatVersion, Identifier, IndexScope, IndexState,
    IndexWrite, InputError, LeafContent, LeafRead, ObjectKey, ObjectKind, Principal, Read,
    Rejection, ShardId, build_empty_write, principal_index,
};
use freshledger_verifier::InvalidProof;
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::reverse_index::divide_by_shard;
use super::unwrap_single;
use super::write_pipeline::WritePipeline;
use crate::{Client, Error, Unavailable};

/// The groups and accounts of one step.
const PAGE_PRINCIPAL_COUNT: u32 = 2_048;
/// Most groups are small, and a listing costs its limit.
const FIRST_PAGE_MEMBER_COUNT: u32 = 16;
/// Bounds the members that one round of reads returns, unless it reads only first pages.
const ROUND_MEMBER_COUNT: usize = 65_536;
/// The leaves that one step adds to a shard with an incomplete principal index. Each indexes 8 objects.
const MIGRATION_WRITE_COUNT: usize = 128;

/// The result of [`Client::read_group_page`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct GroupPage {
    /// The ids of the groups, without the `group:` prefix.
    pub groups: Vec<Identifier>,
    /// The `first_version` of the next page, or `None` after the last.
    pub next_version: Option<u64>,
}

/// How far a [`Backfill`] has come. Save it after a step to resume from there.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackfillPosition {
    id: [u8; 16],
    /// The groups of lower shards have their records.
    shard: u8,
    /// So have the groups of `shard` with a lower version.
    version: u64,
}

/// A backfill in progress. See [`Client::begin_backfill`].
pub struct Backfill {
    client: Client,
    position: BackfillPosition,
}

impl Client {
    /// Returns the state of each shard's reverse records. It needs format version 5 on every shard.
    pub async fn read_index_states(&self) -> Result<Vec<Option<IndexState>>, Error> {
        let reads = Vec::from_iter(self.manifest().shards().iter().map(|shard| Read::Reverse {
            object: ObjectKey::for_shard(ObjectKind::Memberships, shard),
            start: EntryPosition::FIRST_REVERSE.to_section_end(),
            limit: 1,
        }));
        self.read_many(&reads).await.into_iter().map(|read| Ok(read?.index_state())).collect()
    }

    /// Lists the next groups of `shard` whose version is at least `first_version`. A group that changes
    /// meanwhile moves to a later page, so it can be listed again but not missed.
    ///
    /// Returns `None` until writes have added all objects of format versions 1 and 2 to the shard's
    /// principal index. A backfill completes that.
    pub async fn read_group_page(
        &self,
        shard: ShardId,
        first_version: u64,
    ) -> Result<Option<GroupPage>, Error> {
        let read = principal_index::build_read(first_version, PAGE_PRINCIPAL_COUNT);
        let page = unwrap_single(self.read_on_shards(vec![(shard, read)]).await?)?;
        if page.size() > 0
            && page.header().is_none_or(|it| principal_index::get_first_version(it) > 0)
        {
            return Ok(None);
        }
        let entries = Vec::from_iter(
            page.into_entries().into_iter().filter_map(principal_index::parse_entry),
        );
        let groups = entries.iter().map(|(version, it)| self.find_group(shard, *version, it));
        let groups = try_join_all(groups).await?.into_iter().flatten().collect();
        let last_entry = entries.get(PAGE_PRINCIPAL_COUNT as usize - 1);
        Ok(Some(GroupPage { groups, next_version: last_entry.map(|(version, _)| version + 1) }))
    }

    /// Returns the group of an entry of the principal index, unless that is an account's.
    async fn find_group(
        &self,
        shard: ShardId,
        version: u64,
        principal: &Option<Principal>,
    ) -> Result<Option<Identifier>, Error> {
        let mut principal = principal.clone();
        if principal.is_none() {
            let read = LeafRead::Range { start: version, count: 1 };
            let page = self.read_leaves(shard, read).await?;
            let leaf = page.leaves.first().ok_or(InvalidProof::MissingLeaf(shard, version));
            let leaf = leaf.and_then(|leaf| leaf.decode()).map_err(Error::InvalidProof)?;
            if let LeafContent::Write { write, .. } = leaf.content {
                principal = write.body.to_principal();
            }
        }
        Ok(if let Some(Principal::Group(group)) = principal { Some(group) } else { None })
    }

    /// Begins to complete the index that lets a check go up from an account through nested groups, and
    /// makes moves write departure records. Returns `None` if the index is complete. Needs an admin.
    ///
    /// It follows [`Self::activate_format`], a restore or a recovery with a loss. Other calls may run
    /// meanwhile. It continues at `position`, unless a later backfill or a recovery has outdated that.
    pub async fn begin_backfill(
        &self,
        position: Option<BackfillPosition>,
    ) -> Result<Option<Backfill>, Error> {
        let pipeline = WritePipeline::new(self);
        pipeline.context.state.check_role(CredentialRole::Admin)?;
        let shards = self.manifest().shards();
        let versions = shards.iter().map(|shard| self.fetch_format_version(shard));
        if try_join_all(versions).await?.iter().any(|version| *version < Some(FormatVersion::V5)) {
            let reason = "a backfill needs format version 5 on every shard; run `cluster upgrade`";
            return Err(InputError::new("format_version", reason).into());
        }
        let states = self.read_index_states().await?;
        if states.iter().all(|state| state.is_some_and(|state| state.is_complete)) {
            return Ok(None);
        }
        let is_current = |id| states.iter().all(|state| state.is_some_and(|state| state.id == id));
        let position = match position.filter(|position| is_current(position.id)) {
            Some(position) => position,
            None => {
                let seed = pipeline.context.runtime.generate_seed();
                let id = *seed.first_chunk().expect("a seed has 32 bytes");
                let writes = shards.iter().map(|shard| IndexWrite::Begin { shard, id });
                WritePipeline::new(self).send_all_index_writes(writes.collect()).await?;
                BackfillPosition { id, shard: 0, version: 0 }
            }
        };
        Ok(Some(Backfill { client: self.clone(), position }))
    }
}

impl Backfill {
    /// Returns the position after the last step.
    pub fn position(&self) -> BackfillPosition {
        self.position
    }

    /// Indexes the next groups, and returns `false` once the index is complete. Each of its reads and
    /// writes has the client's timeout. After an error, call it again.
    pub async fn run_step(&mut self) -> Result<bool, Error> {
        let BackfillPosition { id, shard, version } = self.position;
        let (shard, manifest) = (ShardId(shard), self.client.manifest());
        if shard.0 >= manifest.shard_count {
            let writes = manifest.shards().iter().map(|shard| IndexWrite::Complete {
                shard,
                id,
                scope: IndexScope::Memberships,
            });
            return match self.begin_writes().send_all_index_writes(writes.collect()).await {
                Err(Error::Rejected(Rejection::VersionMismatch)) => {
                    Err(Unavailable::BackfillOutdated.into())
                }
                result => result.map(|()| false),
            };
        }
        let Some(page) = self.client.read_group_page(shard, version).await? else {
            let write = build_empty_write(shard, manifest.shard_count);
            let results = self.begin_writes().send_index_writes(vec![write; MIGRATION_WRITE_COUNT]);
            return results
                .await
                .into_iter()
                .try_for_each(|result| result.map(drop))
                .map(|()| true);
        };
        self.index_groups(page.groups.into_iter()).await?;
        self.position = match page.next_version {
            Some(version) => BackfillPosition { version, ..self.position },
            None => BackfillPosition { id, shard: shard.0 + 1, version: 0 },
        };
        Ok(true)
    }

    fn begin_writes(&self) -> WritePipeline<'_> {
        WritePipeline::new(&self.client)
    }

    /// Writes a record for every member that one of `groups` has throughout this call.
    async fn index_groups(&self, groups: impl Iterator<Item = Identifier>) -> Result<(), Error> {
        let shard_count = self.client.manifest().shard_count;
        let first_page = |group| (group, EntryPosition::FIRST, FIRST_PAGE_MEMBER_COUNT);
        let mut unread = Vec::from_iter(groups.map(first_page));
        while !unread.is_empty() {
            let (mut member_count, mut pages) = (0, Vec::new());
            while member_count < ROUND_MEMBER_COUNT
                && let Some(page) = unread.pop()
            {
                member_count += page.2 as usize;
                pages.push(page);
            }
            let reads = Vec::from_iter(pages.iter().map(|&(ref group, start, limit)| Read::List {
                object: ObjectKey::for_group(group),
                start,
                limit,
            }));
            let mut edges = Vec::new();
            for ((group, _, limit), page) in
                pages.into_iter().zip(self.client.read_many(&reads).await)
            {
                let page = page?;
                let members = page.entries().iter().map(|entry| entry.principal.clone());
                edges.extend(members.map(|member| Edge::Member { group: group.clone(), member }));
                let limit = (8 * limit).min(SHARD_LIST_ENTRIES_MAX as u32);
                unread.extend(page.find_next_start().map(|start| (group, start, limit)));
            }
            let lists = divide_by_shard(edges, |edge| edge, shard_count).into_iter();
            let writes = lists.map(|(shard, edges)| IndexWrite::AddReverse {
                shard,
                edges,
                is_permanent: false,
            });
            self.begin_writes().send_all_index_writes(writes.collect()).await?;
        }
        Ok(())
    }
}
