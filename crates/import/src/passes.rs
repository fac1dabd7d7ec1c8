//! Writes a file in passes. Each begins after the previous one has succeeded on every shard.
//!
//! 1. Narrowings: trashes, then suspensions and deletions of accounts, then blocks, then narrower grants
//!    and memberships. These passes defer the other rows, unless the log shows that they must be skipped.
//!    The blocks then get their barrier against writes with a required role.
//! 2. Moves and deletions of documents, in the rounds of [`plan_rounds`].
//! 3. The other subgroups, the other grants and memberships, and last untrashes and resumptions.
//!
//! So no state in between gives access that neither the earlier state nor the file gives. A row that
//! would do so because a narrowing has not applied is withheld: see [`Exposure`].

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use freshledger_protocol::{ObjectKey, ObjectStatus, Read, ShardId};
use tokio::task::JoinSet;

use crate::exposure::Exposure;
use crate::folders::{
    Change, Effect, FolderReader, Folders, Link, NodeIndex, list_ancestors, list_chain,
};
use crate::format::is_below_version_6;
use crate::hierarchy::READ_BATCH_DOCUMENT_COUNT;
use crate::leaf_ranges::{LeafRange, fetch_ancestors_max};
use crate::ledger_facts::plan_rounds;
use crate::move_order::{Round, list_narrowings};
use crate::move_plan::MovePlan;
use crate::progress::RowOutcome;
use crate::reads::{read_all, retry_unavailable};
use crate::record::{Record, Value};
use crate::shard::{ImportContext, Pass, ShardImport};
use crate::spill_queue::{Run, RunWriter};
use crate::validate::ValidatedFile;
use crate::{ImportError, ShardClient, Summary};

/// The rows that remain after the narrowings.
struct DeferredRows {
    /// Parents and deletions of documents.
    changes: Vec<Run>,
    entries: Vec<Run>,
    /// The pass that writes `entries`.
    entry_pass: Pass,
    /// Untrashes and resumptions.
    activations: [Vec<Run>; 2],
}

/// Which widenings may follow the moves and deletions.
enum SafeWidenings {
    All,
    Outside(Box<Exposure>),
    None,
}

impl From<Option<Exposure>> for SafeWidenings {
    fn from(exposure: Option<Exposure>) -> Self {
        exposure.map(Box::new).map_or(Self::All, Self::Outside)
    }
}

/// Why the rounds of a plan have ended.
#[derive(PartialEq, Eq)]
enum RoundsEnd {
    Finished,
    /// The ledger must be read again.
    Outdated,
    /// No order of the remaining writes is safe, as after another writer has made one fail.
    Conflict,
}

/// Every `Vec<Run>` has one run for each shard.
pub(crate) struct Passes<'a, C> {
    client: &'a C,
    leaf_ranges: Vec<LeafRange>,
    context: ImportContext,
    summary: Summary,
}

impl<'a, C: ShardClient> Passes<'a, C> {
    pub(crate) fn new(client: &'a C, leaf_ranges: Vec<LeafRange>, context: ImportContext) -> Self {
        Self { client, leaf_ranges, context, summary: Summary::default() }
    }

    pub(crate) async fn write_file(mut self, file: ValidatedFile) -> Result<Summary, ImportError> {
        let reader = self.client.get_reader();
        self.context.restriction_needs_parent =
            is_below_version_6(&reader, &self.leaf_ranges, &file, self.context.is_dry_run).await?;
        let DeferredRows { changes, entries, entry_pass, activations: [untrashes, resumptions] } =
            self.write_narrowings(&file).await?;
        let safe_widenings = self.write_changes(&file, changes).await?;
        for (pass, rows, outcome) in [
            (entry_pass, entries, RowOutcome::Withheld),
            (Pass::Deferred, untrashes, RowOutcome::Rejected),
            (Pass::Deferred, resumptions, RowOutcome::Withheld),
        ] {
            let rows = match &safe_widenings {
                SafeWidenings::All => rows,
                SafeWidenings::Outside(exposure) => {
                    self.remove_unsafe_rows(exposure, rows, outcome).await?
                }
                SafeWidenings::None => {
                    self.count_rows(&rows, RowOutcome::Withheld)?;
                    continue;
                }
            };
            let rows =
                if file.has_subgroups { self.write_subgroups(pass, rows).await? } else { rows };
            self.run_pass(pass, rows).await?;
        }
        Ok(self.summary)
    }

    /// Writes the subgroups among `rows`, and returns the other rows. The client validates an edge against
    /// the ledger and its own batch, so one shard writes at a time.
    async fn write_subgroups(
        &mut self,
        pass: Pass,
        rows: Vec<Run>,
    ) -> Result<Vec<Run>, ImportError> {
        let subgroups = filter_runs(&rows, Record::is_subgroup)?;
        for shard_index in (0..subgroups.len()).filter(|it| subgroups[*it].remaining_count() > 0) {
            let select_run = |(index, run): (usize, &Run)| match index == shard_index {
                true => run.clone(),
                false => run.select_records(std::iter::empty()),
            };
            self.run_pass(pass, subgroups.iter().enumerate().map(select_run).collect()).await?;
        }
        filter_runs(&rows, |row| !row.is_subgroup())
    }

    /// Waits until no write can apply that rests on a role from before one of `block_rows`. That includes
    /// the blocks of an earlier import, which may have ended before this step.
    async fn commit_barrier(&self, block_rows: &[Run]) -> Result<(), ImportError> {
        let reader = self.client.get_reader();
        for mut run in block_rows.iter().filter(|_| !self.context.is_dry_run).cloned() {
            while run.remaining_count() > 0 {
                let rows = std::iter::from_fn(|| run.read_record().transpose());
                let rows = rows.take(READ_BATCH_DOCUMENT_COUNT).collect::<Result<Vec<_>, _>>()?;
                let mut documents =
                    Vec::from_iter(rows.iter().filter_map(|it| it.key.find_document()));
                documents.dedup();
                if retry_unavailable(|| reader.commit_role_barrier(&documents)).await? {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    async fn write_narrowings(
        &mut self,
        file: &ValidatedFile,
    ) -> Result<DeferredRows, ImportError> {
        let is_document = |row: &Record| row.key.find_document().is_some();
        let is_active = |row: &Record| row.value == Some(Value::Active);
        let documents = filter_runs(&file.header_rows, is_document)?;
        let accounts = filter_runs(&file.header_rows, |row| !is_document(row))?;
        // An outage fails the import only after all these passes, since none depends on another.
        let documents = defer_outage(self.run_pass(Pass::Headers, documents).await)?;
        let resumptions = defer_outage(self.run_pass(Pass::Headers, accounts).await)?;
        let blocks = defer_outage(self.run_pass(Pass::Entries, file.block_rows.clone()).await)?;
        let has_deferred_headers =
            [&documents, &resumptions].into_iter().flatten().any(|it| has_rows(it));
        let has_unapplied_keys = !self.context.unapplied_keys.lock().is_empty();
        // Grants alone, or accounts' memberships alone, are independent of each other, and need no order.
        let (entries, entry_pass) = if file.has_dependent_entries
            || has_deferred_headers
            || has_unapplied_keys
        {
            (self.run_pass(Pass::NarrowerEntries, file.entry_rows.clone()).await?, Pass::Deferred)
        } else {
            (file.entry_rows.clone(), Pass::Entries)
        };
        blocks?;
        self.commit_barrier(&file.block_rows).await?;
        let documents = documents?;
        let changes = filter_runs(&documents, |row| !is_active(row))?;
        let activations = [filter_runs(&documents, is_active)?, resumptions?];
        Ok(DeferredRows { changes, entries, entry_pass, activations })
    }

    /// Writes or counts all of `rows`, which are parents and deletions of documents.
    async fn write_changes(
        &mut self,
        ValidatedFile { hierarchy, header_rows, block_rows, .. }: &ValidatedFile,
        mut rows: Vec<Run>,
    ) -> Result<SafeWidenings, ImportError> {
        let reader = self.client.get_reader();
        let unapplied_keys = self.context.unapplied_keys.lock().clone();
        while has_rows(&rows) {
            let folder_reader = FolderReader::new(&reader, hierarchy, &self.context);
            let ancestors_max = fetch_ancestors_max(&reader, &self.leaf_ranges).await?;
            let mut folders = folder_reader.read_folders(header_rows, &rows, ancestors_max).await?;
            if self.context.is_dry_run {
                folders.assume_blocks(block_rows, &unapplied_keys)?;
            }
            let mut plan = MovePlan::new(folders);
            let exposure = Exposure::from_plan(&reader, &plan, &rows, &unapplied_keys).await?;
            let parents = plan.collect_parents(hierarchy);
            self.context.hierarchy =
                Arc::new(hierarchy.read_final_hierarchy(&reader, parents).await?);
            let rounds = match exposure.as_ref().is_some_and(|it| it.has_unsafe_move) {
                true => None,
                false => plan_rounds(&reader, &plan, &rows).await?,
            };
            let is_ordered = rounds.is_some();
            let rounds = rounds.unwrap_or_else(|| vec![Round::Changes(list_narrowings(&plan))]);
            let end = match self.write_rounds(&mut plan, &mut rows, rounds).await? {
                RoundsEnd::Finished if !is_ordered => RoundsEnd::Conflict,
                end => end,
            };
            if end == RoundsEnd::Outdated {
                continue;
            }
            let select = |predicate: &dyn Fn(Effect) -> bool| select_rows(&plan, &rows, predicate);
            let is_invalid = |node| plan.is_rejected(node) && !plan.folders.nodes[node].is_skipped;
            for (runs, outcome) in [
                (select(&|it| it == Effect::DocumentDeleted), RowOutcome::DocumentDeleted),
                (select(&|it| has_node(it, is_invalid)), RowOutcome::Rejected),
                (select(&|it| has_node(it, |node| !plan.is_rejected(node))), RowOutcome::Withheld),
            ] {
                self.count_rows(&runs, outcome)?;
            }
            // These rows renew the hints. The client refuses one whose chain is invalid.
            let old_parents = plan.folders.list_parents();
            let parents = if end == RoundsEnd::Finished { &plan.parents } else { &old_parents };
            let is_dry_run = self.context.is_dry_run;
            let is_refused = |parent| {
                is_dry_run
                    && list_chain(parents, parent)
                        .take(ancestors_max)
                        .all(|it| parents[it].is_some())
            };
            let refused_rows = select(
                &|it| matches!(it, Effect::Unchanged(parent @ Some(_)) if is_refused(parent)),
            );
            self.count_rows(&refused_rows, RowOutcome::Rejected)?;
            let unchanged_rows = select(
                &|it| matches!(it, Effect::Unchanged(parent) if parent.is_none() || !is_refused(parent)),
            );
            self.run_pass(Pass::Deferred, unchanged_rows).await?;
            return Ok(if end == RoundsEnd::Conflict {
                SafeWidenings::None
            } else {
                exposure.into()
            });
        }
        let plan = MovePlan::new(Folders::default());
        Ok(Exposure::from_plan(&reader, &plan, &[], &unapplied_keys).await?.into())
    }

    /// Writes `rounds` of `plan`, and removes each finished change from `rows` and from its effects.
    async fn write_rounds(
        &mut self,
        plan: &mut MovePlan,
        rows: &mut Vec<Run>,
        rounds: Vec<Round>,
    ) -> Result<RoundsEnd, ImportError> {
        let mut has_moved = false;
        for round in rounds {
            let (rejected_count, skipped_count) =
                (self.summary.rejected_count, self.summary.count_skipped_rows());
            let nodes = match round {
                Round::Changes(nodes) => nodes,
                Round::TemporaryMoves(links) => {
                    if self.context.is_dry_run
                        || self.write_temporary_moves(plan, rows, &links).await?
                    {
                        continue;
                    }
                    return Ok(RoundsEnd::Conflict);
                }
            };
            // A deletion is final, and another writer may have moved a kept document in the meantime.
            let has_deletion = nodes.iter().any(|it| plan.changes[*it] == Some(Change::Deletion));
            if has_deletion && has_moved && !self.context.is_dry_run {
                return Ok(RoundsEnd::Outdated);
            }
            if has_moved
                && !self.context.is_dry_run
                && self.has_deleted_target(plan, &nodes).await?
            {
                return Ok(RoundsEnd::Outdated);
            }
            has_moved |= nodes.iter().any(|node| plan.is_moved(*node));
            let is_due = |effect| has_node(effect, |node| nodes.contains(&node));
            self.run_pass(Pass::Deferred, select_rows(plan, rows, is_due)).await?;
            let has_rejection = self.summary.rejected_count > rejected_count;
            let has_skip = self.summary.count_skipped_rows() > skipped_count;
            if has_skip && !has_rejection && !self.context.is_dry_run {
                let skipped_changes = self.context.skipped_changes.lock();
                let mut effects = plan.folders.effects.iter().flatten();
                *rows = filter_runs(rows, |row| {
                    effects.next().is_some_and(|it| !is_due(*it))
                        || skipped_changes.contains(&row.key)
                })?;
                return Ok(RoundsEnd::Outdated);
            }
            *rows = select_rows(plan, rows, |effect| !is_due(effect));
            plan.folders.effects.iter_mut().for_each(|effects| effects.retain(|it| !is_due(*it)));
            if has_rejection {
                return Ok(RoundsEnd::Conflict);
            }
        }
        Ok(RoundsEnd::Finished)
    }

    /// Returns whether another writer has deleted a new ancestor of one of `nodes` that `plan` does not delete.
    async fn has_deleted_target(
        &self,
        plan: &MovePlan,
        nodes: &HashSet<NodeIndex>,
    ) -> Result<bool, ImportError> {
        let nodes = nodes.iter().filter(|it| plan.get_final_status(**it) != ObjectStatus::Deleted);
        let folders: HashSet<_> = nodes.flat_map(|it| list_ancestors(&plan.parents, *it)).collect();
        let objects =
            folders.iter().map(|it| ObjectKey::for_document(&plan.folders.ids.values[*it]));
        let reads = Vec::from_iter(objects.map(|object| Read::Header { object }));
        for batch in reads.chunks(READ_BATCH_DOCUMENT_COUNT) {
            let headers = read_all(&self.client.get_reader(), batch).await?;
            if headers.iter().any(|header| header.status() == ObjectStatus::Deleted) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Gives documents the temporary `links`, and returns whether all of these writes applied.
    async fn write_temporary_moves(
        &mut self,
        plan: &MovePlan,
        rows: &[Run],
        links: &HashMap<NodeIndex, Link>,
    ) -> Result<bool, ImportError> {
        let (mut runs, mut file) = (Vec::new(), None);
        for (run, effects) in rows.iter().zip(&plan.folders.effects) {
            let (mut run, mut writer) = (run.clone(), RunWriter::new(file)?);
            for effect in effects {
                let row = run.read_record()?.expect("each effect has a row");
                let Effect::Change(node) = effect else { continue };
                let Some(link) = links.get(node) else { continue };
                let parent = link.parent.map(|it| Box::new(plan.folders.ids.values[it].clone()));
                let value = Some(Value::Parent(parent, Some(link.is_restricted)));
                writer.write_record(&Record { value, ..row })?;
            }
            runs.push(writer.into_run()?);
            file = runs.last().map(Run::share_file);
        }
        let row_count: u64 = runs.iter().map(Run::remaining_count).sum();
        // These writes are no rows of the file, so the summary does not count them.
        let summary = std::mem::take(&mut self.summary);
        self.run_pass(Pass::TemporaryMoves, runs).await?;
        Ok(std::mem::replace(&mut self.summary, summary).imported_count == row_count)
    }

    /// Counts the unsafe ones of `rows` as `outcome`, and returns the others.
    async fn remove_unsafe_rows(
        &mut self,
        exposure: &Exposure,
        rows: Vec<Run>,
        outcome: RowOutcome,
    ) -> Result<Vec<Run>, ImportError> {
        let (reader, mut safe_rows) = (self.client.get_reader(), Vec::new());
        for run in rows {
            let flags = exposure.find_unsafe_rows(&reader, run.clone()).await?;
            self.count_rows(&[run.select_records(flags.iter().copied())], outcome)?;
            safe_rows.push(run.select_records(flags.iter().map(|is_unsafe| !is_unsafe)));
        }
        Ok(safe_rows)
    }

    fn count_rows(&mut self, runs: &[Run], outcome: RowOutcome) -> Result<(), ImportError> {
        for run in runs {
            run.map_records(|row| self.summary.count_row(outcome, row.position))?;
            self.context
                .progress
                .finished_row_count
                .fetch_add(run.remaining_count(), Ordering::Relaxed);
        }
        Ok(())
    }

    /// Writes all shards concurrently, and returns their deferred rows. A shard that fails does not
    /// stop the others.
    async fn run_pass(&mut self, pass: Pass, runs: Vec<Run>) -> Result<Vec<Run>, ImportError> {
        let mut tasks = JoinSet::new();
        for ((shard, rows), range) in (0..).map(ShardId).zip(runs).zip(&self.leaf_ranges) {
            let range = match range.clone() {
                // A deferred row was already compared with the leaves in `range`.
                Ok(range) if matches!(pass, Pass::Deferred | Pass::TemporaryMoves) => {
                    range.end..range.end
                }
                Ok(range) => range,
                Err(_) if rows.remaining_count() == 0 => 0..0,
                Err(error) => {
                    tasks.spawn(async move { (shard, Err(error.into())) });
                    continue;
                }
            };
            let import =
                ShardImport::new(self.client.clone(), shard, range, pass, self.context.clone());
            tasks.spawn(async move { (shard, import.write_rows(rows).await) });
        }
        let mut results = tasks.join_all().await;
        // An outage on one shard must not hide a failed verification on another.
        results.sort_by_key(|(shard, result)| {
            (!result.as_ref().is_err_and(ImportError::is_verification_failure), *shard)
        });
        let mut deferred_rows = Vec::new();
        for (_, result) in results {
            let (summary, rows) = result?;
            self.summary = std::mem::take(&mut self.summary).merge(summary);
            deferred_rows.extend(rows);
        }
        Ok(deferred_rows)
    }
}

/// Returns an unavailable ledger as the inner error, and any other error as the outer one.
fn defer_outage<T>(result: Result<T, ImportError>) -> Result<Result<T, ImportError>, ImportError> {
    match result {
        Err(error) if !error.is_unavailable() => Err(error),
        result => Ok(result),
    }
}

fn has_node(effect: Effect, predicate: impl Fn(NodeIndex) -> bool) -> bool {
    matches!(effect, Effect::Change(node) if predicate(node))
}

/// Returns those of `rows` whose effect in `plan` satisfies `predicate`.
fn select_rows(plan: &MovePlan, rows: &[Run], predicate: impl Fn(Effect) -> bool) -> Vec<Run> {
    let shards = rows.iter().zip(&plan.folders.effects);
    shards
        .map(|(run, effects)| run.select_records(effects.iter().map(|it| predicate(*it))))
        .collect()
}

fn has_rows(runs: &[Run]) -> bool {
    runs.iter().any(|run| run.remaining_count() > 0)
}

fn filter_runs(
    runs: &[Run],
    mut predicate: impl FnMut(&Record) -> bool,
) -> Result<Vec<Run>, ImportError> {
    let filter_run =
        |run: &Run| Ok(run.select_records(run.map_records(|row| predicate(&row))?.into_iter()));
    runs.iter().map(filter_run).collect()
}
