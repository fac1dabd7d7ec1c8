//! Completes the indexes that an upgrade, a restore or a recovery has left incomplete.
//!
//! Once every shard has begun, an addition or a move either has its record or is rejected as stale, and
//! a changed grant has its entry. So the listings that follow find everything that needs one.

use freshledger_protocol::{
    CredentialRole, Edge, EntryPosition, FormatVersion, Identifier, IndexScope, IndexState,
    IndexWrite, InputError, LeafContent, LeafRead, ObjectKey, ObjectKind, Principal, Read,
    Rejection, ShardId, principal_index,
};
use freshledger_verifier::InvalidProof;
use freshledger_wire::filter_changes::build_empty_write;
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::entry_pages::EntryPages;
use super::reverse_index::divide_by_shard;
use super::unwrap_single;
use super::write_pipeline::WritePipeline;
use crate::{Client, Error, Unavailable};

/// The groups and accounts of one step.
const PAGE_PRINCIPAL_COUNT: u32 = 2_048;
/// The shards whose documents one step indexes.
const STEP_SHARD_COUNT: usize = 16;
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
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackfillPosition {
    id: [u8; 16],
    /// Whether it also indexes the grants of a shard whose grant index is complete.
    is_rebuild: bool,
    stage: Stage,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    /// The groups of lower shards have their records, and so have those of `shard` with a lower version.
    Groups { shard: u8, version: u64 },
    /// For each shard, the documents with an earlier first leaf are indexed.
    Documents { leaf_indexes: Vec<u64> },
}

/// A backfill in progress. See [`Client::begin_backfill`].
pub struct Backfill {
    client: Client,
    position: BackfillPosition,
    /// Each shard's state from after its begin.
    states: Vec<IndexState>,
}

impl Client {
    /// Returns the state of each shard's indexes. It needs format version 5 on every shard.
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

    /// Begins to complete the indexes, and makes moves write departure records. Returns `None` if they are
    /// complete. Needs an admin.
    ///
    /// It follows [`Self::activate_format`], a restore or a recovery with a loss. Other calls may run
    /// meanwhile. It continues at `position`, unless a later backfill or a recovery has outdated that.
    pub async fn begin_backfill(
        &self,
        position: Option<BackfillPosition>,
    ) -> Result<Option<Backfill>, Error> {
        self.validate_backfill().await?;
        let states = self.read_index_states().await?;
        if states.iter().all(|state| state.is_some_and(|state| state.supports_listings())) {
            return Ok(None);
        }
        let is_current = |id| states.iter().all(|state| state.is_some_and(|state| state.id == id));
        Ok(Some(match position.filter(|position| is_current(position.id)) {
            Some(position) => Backfill {
                client: self.clone(),
                position,
                states: states.into_iter().flatten().collect(),
            },
            None => self.begin_new_backfill(false).await?,
        }))
    }

    /// Like [`Self::begin_backfill`], and visits every record, even if the indexes count as complete.
    pub async fn begin_reindex(&self) -> Result<Backfill, Error> {
        self.validate_backfill().await?;
        self.begin_new_backfill(true).await
    }

    async fn validate_backfill(&self) -> Result<(), Error> {
        self.begin_call().state.check_role(CredentialRole::Admin)?;
        let versions =
            self.manifest().shards().iter().map(|shard| self.fetch_format_version(shard));
        if try_join_all(versions).await?.iter().any(|version| *version < Some(FormatVersion::V5)) {
            let reason = "a backfill needs format version 5 on every shard; run `cluster upgrade`";
            return Err(InputError::new("format_version", reason).into());
        }
        Ok(())
    }

    async fn begin_new_backfill(&self, is_rebuild: bool) -> Result<Backfill, Error> {
        let pipeline = WritePipeline::new(self);
        let seed = pipeline.context.runtime.generate_seed();
        let id = *seed.first_chunk().expect("a seed has 32 bytes");
        let writes = self.manifest().shards().iter().map(|shard| IndexWrite::Begin { shard, id });
        pipeline.send_all_index_writes(writes.collect()).await?;
        let states = self.read_index_states().await?.into_iter();
        let states =
            states.map(|state| state.filter(|state| state.id == id)).collect::<Option<_>>();
        let position =
            BackfillPosition { id, is_rebuild, stage: Stage::Groups { shard: 0, version: 0 } };
        Ok(Backfill {
            client: self.clone(),
            position,
            states: states.ok_or(Unavailable::BackfillOutdated)?,
        })
    }
}

impl Backfill {
    /// Returns the position after the last step.
    pub fn position(&self) -> BackfillPosition {
        self.position.clone()
    }

    /// Returns the number of leaves whose documents are indexed, and of those that need it.
    pub fn count_leaves(&self) -> (u64, u64) {
        let total_count = self.states.iter().map(|state| state.base_size_min).sum();
        match &self.position.stage {
            Stage::Groups { .. } => (0, total_count),
            Stage::Documents { leaf_indexes } => (leaf_indexes.iter().sum(), total_count),
        }
    }

    /// Indexes the next groups or documents, and returns `false` once the indexes are complete. Each of its
    /// reads and writes has the client's timeout. After an error, call it again.
    pub async fn run_step(&mut self) -> Result<bool, Error> {
        let (finished_count, total_count) = self.count_leaves();
        self.position.stage = match self.position.stage.clone() {
            Stage::Groups { shard, version } if usize::from(shard) < self.states.len() => {
                self.index_next_groups(ShardId(shard), version).await?
            }
            // Checks need not wait for the documents.
            Stage::Groups { .. } => {
                self.complete_indexes(IndexScope::Memberships).await?;
                Stage::Documents { leaf_indexes: vec![0; self.states.len()] }
            }
            Stage::Documents { leaf_indexes } if finished_count < total_count => {
                self.index_next_documents(leaf_indexes).await?
            }
            Stage::Documents { .. } => {
                return self.complete_indexes(IndexScope::All).await.map(|()| false);
            }
        };
        Ok(true)
    }

    async fn complete_indexes(&self, scope: IndexScope) -> Result<(), Error> {
        let (id, shards) = (self.position.id, self.client.manifest().shards());
        let writes = shards.iter().map(|shard| IndexWrite::Complete { shard, id, scope });
        match WritePipeline::new(&self.client).send_all_index_writes(writes.collect()).await {
            Err(Error::Rejected(Rejection::VersionMismatch)) => {
                Err(Unavailable::BackfillOutdated.into())
            }
            result => result,
        }
    }

    async fn index_next_groups(&self, shard: ShardId, version: u64) -> Result<Stage, Error> {
        let Some(page) = self.client.read_group_page(shard, version).await? else {
            let writes =
                vec![build_empty_write(shard, self.states.len() as u8); MIGRATION_WRITE_COUNT];
            let results = WritePipeline::new(&self.client).send_index_writes(writes).await;
            results.into_iter().try_for_each(|result| result.map(drop))?;
            return Ok(Stage::Groups { shard: shard.0, version });
        };
        let mut pages = EntryPages::new(page.groups, ObjectKey::for_group);
        while let Some(round) = pages.read_round(&self.client).await? {
            let edges = round.iter().flat_map(|(group, page)| {
                let members = page.entries().iter().map(|entry| entry.principal.clone());
                members.map(|member| Edge::Member { group: group.clone(), member })
            });
            add_records(&self.client, edges.collect()).await?;
        }
        Ok(match page.next_version {
            Some(version) => Stage::Groups { shard: shard.0, version },
            None => Stage::Groups { shard: shard.0 + 1, version: 0 },
        })
    }

    /// A document whose first leaf follows the begin has had its records from the start.
    async fn index_next_documents(&self, mut leaf_indexes: Vec<u64>) -> Result<Stage, Error> {
        let client = self.client.with_bulk_priority();
        let get_range =
            |shard: &ShardId| leaf_indexes[shard.index()]..self.states[shard.index()].base_size_min;
        let mut shards = Vec::from_iter(
            client.manifest().shards().iter().filter(|it| !get_range(it).is_empty()),
        );
        shards.sort_by_key(|shard| leaf_indexes[shard.index()]);
        shards.truncate(STEP_SHARD_COUNT);
        let steps = shards.iter().map(|shard| {
            let has_all_grants =
                self.states[shard.index()].has_all_grants && !self.position.is_rebuild;
            client.index_documents(*shard, get_range(shard), has_all_grants)
        });
        let (results, mut edges) = (try_join_all(steps).await?, Vec::new());
        for (shard, (next_index, links)) in shards.into_iter().zip(results) {
            leaf_indexes[shard.index()] = next_index;
            edges.extend(links);
        }
        add_records(&client, edges).await?;
        Ok(Stage::Documents { leaf_indexes })
    }
}

async fn add_records(client: &Client, edges: Vec<Edge>) -> Result<(), Error> {
    let lists = divide_by_shard(edges, |edge| edge, client.manifest().shard_count).into_iter();
    let writes =
        lists.map(|(shard, edges)| IndexWrite::AddReverse { shard, edges, is_permanent: false });
    WritePipeline::new(client).send_all_index_writes(writes.collect()).await
}
