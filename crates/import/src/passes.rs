//! Writes a file in passes. Each begins after the previous one has succeeded on every shard.
//!
//! 1. Trashes, suspensions and deletions of accounts. This pass defers the other statuses and the
//!    parents, unless the log shows that they must be skipped.
//! 2. Moves, in the rounds of a [`MovePlan`].
//! 3. Untrashes and resumptions, which so expose no document in its old folder.
//! 4. Deletions of documents, except of folders that still hold a document that the file keeps.
//! 5. Grants and memberships, which so precede no status or parent.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use freshledger_protocol::{Identifier, ShardId};
use tokio::task::JoinSet;

use crate::folders::{DividedRows, read_folders};
use crate::hierarchy::Hierarchy;
use crate::leaf_ranges::LeafRange;
use crate::move_plan::MovePlan;
use crate::progress::RowOutcome;
use crate::record::Record;
use crate::shard::{ImportContext, Pass, ShardImport};
use crate::spill_queue::{Run, RunWriter};
use crate::validate::ValidatedFile;
use crate::{ImportError, ShardClient, Summary};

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
        let deferred_rows = self.run_pass(Pass::Headers, file.header_rows.clone()).await?;
        if has_rows(&deferred_rows) {
            self.write_deferred_rows(&file.hierarchy, &file.header_rows, deferred_rows).await?;
        }
        self.run_pass(Pass::Entries, file.entry_rows).await?;
        Ok(self.summary)
    }

    async fn write_deferred_rows(
        &mut self,
        hierarchy: &Hierarchy,
        header_rows: &[Run],
        deferred_rows: Vec<Run>,
    ) -> Result<(), ImportError> {
        let reader = self.client.get_reader();
        let (folders, rows) = read_folders(&reader, hierarchy, header_rows, deferred_rows).await?;
        let (moves, other_rows): (Vec<_>, Vec<_>) =
            rows.into_iter().map(|DividedRows { moves, other_rows }| (moves, other_rows)).unzip();
        let (has_moves, mut folder_moves) = (has_rows(&moves), Vec::new());
        for mut rows in moves.iter().cloned() {
            while let Some(row) = rows.read_record()? {
                let is_folder = row.key.find_document().is_some_and(|it| folders.contains_key(&it));
                folder_moves.extend(is_folder.then_some(row));
            }
        }
        folder_moves.sort_unstable_by_key(|row| row.position);
        let mut plan = MovePlan::new(hierarchy, folders, &folder_moves);
        self.context.hierarchy =
            Arc::new(hierarchy.read_final_hierarchy(&reader, plan.collect_parents()).await?);
        self.write_moves(&mut plan, moves).await?;
        self.run_pass(Pass::Deferred, filter_runs(&other_rows, |row| !row.is_deletion())?).await?;

        let mut kept_ancestors = plan.collect_kept_ancestors();
        let deletions = filter_runs(&other_rows, Record::is_deletion)?;
        drop((plan, other_rows));
        if has_moves && has_rows(&deletions) && !self.context.is_dry_run {
            // A planned move may have been skipped or rejected, so only the ledger shows the result.
            let (folders, _) =
                read_folders(&reader, hierarchy, header_rows, deletions.clone()).await?;
            kept_ancestors = MovePlan::new(hierarchy, folders, &[]).collect_kept_ancestors();
        }
        self.write_deletions(&deletions, &kept_ancestors).await
    }

    async fn write_moves(
        &mut self,
        plan: &mut MovePlan<'_>,
        moves: Vec<Run>,
    ) -> Result<(), ImportError> {
        let (mut folder_rounds, mut last_round) = (BTreeMap::new(), Vec::new());
        let shard_count = moves.len();
        for (shard_index, rows) in moves.into_iter().enumerate() {
            last_round.push(rows.filter_records(|row| {
                match plan.decide_round(row) {
                    Some(usize::MAX) => return true,
                    Some(round) => folder_rounds
                        .entry(round)
                        .or_insert_with(|| vec![Vec::new(); shard_count])[shard_index]
                        .push(row.clone()),
                    None => self.reject_row(row),
                }
                false
            })?);
        }
        for round in folder_rounds.into_values() {
            let runs = round.iter().map(|rows| {
                let mut writer = RunWriter::new(None)?;
                rows.iter().try_for_each(|row| writer.write_record(row))?;
                writer.into_run()
            });
            self.run_pass(Pass::Deferred, runs.collect::<Result<_, _>>()?).await?;
        }
        self.run_pass(Pass::Deferred, last_round).await.map(drop)
    }

    async fn write_deletions(
        &mut self,
        deletions: &[Run],
        kept_ancestors: &HashSet<Identifier>,
    ) -> Result<(), ImportError> {
        let accepted = filter_runs(deletions, |row| {
            let is_rejected =
                row.key.find_document().is_some_and(|it| kept_ancestors.contains(&it));
            if is_rejected {
                self.reject_row(row);
            }
            !is_rejected
        })?;
        self.run_pass(Pass::Deferred, accepted).await.map(drop)
    }

    fn reject_row(&mut self, row: &Record) {
        self.summary.count_row(RowOutcome::Rejected, row.position);
        self.context.progress.finished_row_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Writes all shards concurrently, and returns their deferred rows. A shard that fails does not
    /// stop the others.
    async fn run_pass(&mut self, pass: Pass, runs: Vec<Run>) -> Result<Vec<Run>, ImportError> {
        let mut tasks = JoinSet::new();
        for ((shard, rows), range) in (0..).map(ShardId).zip(runs).zip(&self.leaf_ranges) {
            let range = match range.clone() {
                // A deferred row was already compared with the leaves in `range`.
                Ok(range) if pass == Pass::Deferred => range.end..range.end,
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

fn has_rows(runs: &[Run]) -> bool {
    runs.iter().any(|run| run.remaining_count() > 0)
}

fn filter_runs(
    runs: &[Run],
    mut predicate: impl FnMut(&Record) -> bool,
) -> Result<Vec<Run>, ImportError> {
    runs.iter().map(|run| run.clone().filter_records(&mut predicate)).collect()
}
