//! Writes a file in passes. Each begins after the previous one has succeeded on every shard.
//!
//! 1. Trashes, suspensions and deletions of accounts. This pass defers the other statuses and the
//!    parents, unless the log shows that they must be skipped.
//! 2. Deletions of documents that hold no kept or moved document, and then moves in the rounds of
//!    a [`MovePlan`]. Both repeat on the ledger's new state while that makes progress.
//! 3. Grants and memberships, which so precede no parent and no narrower status.
//! 4. Untrashes and resumptions, which so expose nothing that the file takes away. An untrash
//!    of or above a document with a rejected move or deletion is rejected too.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use freshledger_protocol::ShardId;
use tokio::task::JoinSet;

use crate::folders::{Effect, read_folders};
use crate::leaf_ranges::LeafRange;
use crate::move_plan::{MovePlan, collect_chains};
use crate::progress::RowOutcome;
use crate::record::{Record, RecordKey, Value};
use crate::shard::{ImportContext, Pass, ShardImport};
use crate::spill_queue::Run;
use crate::validate::ValidatedFile;
use crate::{ImportError, ShardClient, Summary};

/// When a deferred row is handled. The variants are in that order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Skip,
    Deletion,
    /// The round, which is `u8::MAX` for a document that is not a folder.
    Move(u8),
    /// The predicted step of a deletion in a dry run, which cannot read the result of the moves.
    LateDeletion,
    Later,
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
        let mut rows = self.run_pass(Pass::Headers, file.header_rows.clone()).await?;
        let is_active = |row: &Record| row.value == Some(Value::Active);
        let mut activations = filter_runs(&rows, is_active)?;
        rows = filter_runs(&rows, |row| !is_active(row))?;
        let mut blocked_moves = HashSet::new();
        while has_rows(&rows) {
            blocked_moves.clear();
            let steps = self.plan_steps(&file, &rows, &mut blocked_moves).await?;
            let select_rows = |step| {
                let shards = rows.iter().zip(&steps);
                Vec::from_iter(
                    shards
                        .map(|(run, steps)| run.select_records(steps.iter().map(|it| *it == step))),
                )
            };
            let mut due_steps = BTreeSet::from_iter(steps.iter().flatten().copied());
            due_steps.remove(&Step::Later);
            for &step in &due_steps {
                match step {
                    Step::Skip => {
                        self.count_rows(&select_rows(step), RowOutcome::DocumentDeleted)?
                    }
                    _ => _ = self.run_pass(Pass::Deferred, select_rows(step)).await?,
                }
            }
            rows = select_rows(Step::Later);
            let is_waiting = |row: &Record| row.is_deletion() || blocked_moves.contains(&row.key);
            let waiting_rows = filter_runs(&rows, is_waiting)?;
            if self.context.is_dry_run || due_steps.is_empty() || !has_rows(&waiting_rows) {
                self.count_rows(&waiting_rows, RowOutcome::Rejected)?;
                activations = self.reject_untrashes(&file, &waiting_rows, activations).await?;
                // These rows repeat the ledger's parent, and renew its hints.
                self.run_pass(Pass::Deferred, filter_runs(&rows, |row| !is_waiting(row))?).await?;
                break;
            }
        }
        self.run_pass(Pass::Entries, file.entry_rows).await?;
        self.run_pass(Pass::Deferred, activations).await?;
        Ok(self.summary)
    }

    /// Reads the ledger's folders, and returns the step of each of `rows`. Adds the invalid moves to
    /// `blocked_moves`.
    async fn plan_steps(
        &mut self,
        ValidatedFile { hierarchy, header_rows, .. }: &ValidatedFile,
        rows: &[Run],
        blocked_moves: &mut HashSet<RecordKey>,
    ) -> Result<Vec<Vec<Step>>, ImportError> {
        let reader = self.client.get_reader();
        // A document whose move is blocked stays in its folder, which can make that folder's move invalid.
        let (plan, mut steps) = loop {
            let (folders, effects) =
                read_folders(&reader, hierarchy, header_rows, rows, blocked_moves).await?;
            let mut folder_moves = Vec::new();
            for (run, effects) in rows.iter().zip(&effects) {
                run.select_records(effects.iter().map(|it| *it == Effect::Move)).map_records(
                    |row| {
                        let is_folder =
                            row.key.find_document().is_some_and(|it| folders.contains_key(&it));
                        folder_moves.extend(is_folder.then_some(row));
                    },
                )?;
            }
            folder_moves.sort_unstable_by_key(|row| row.position);
            let mut plan = MovePlan::new(hierarchy, folders, &folder_moves);
            let (blocked_count, mut steps) = (blocked_moves.len(), Vec::new());
            for (run, effects) in rows.iter().zip(effects) {
                let mut effects = effects.into_iter();
                steps.push(run.map_records(|row| match effects.next() {
                    Some(Effect::DocumentDeleted) => Step::Skip,
                    Some(Effect::Move) => match plan.decide_round(&row) {
                        Some(round) => Step::Move(round.try_into().unwrap_or(u8::MAX)),
                        None => {
                            blocked_moves.insert(row.key);
                            Step::Later
                        }
                    },
                    _ if row.is_deletion() => Step::Deletion,
                    _ => Step::Later,
                })?);
            }
            if blocked_moves.len() == blocked_count {
                break (plan, steps);
            }
        };
        let (needed_folders, kept_ancestors) =
            (plan.collect_needed_folders(), plan.collect_kept_ancestors());
        for (run, steps) in rows.iter().zip(&mut steps) {
            let deletions = run.select_records(steps.iter().map(|it| *it == Step::Deletion));
            let deletion_steps = deletions.map_records(|row| match row.key.find_document() {
                Some(id) if !needed_folders.contains(&id) => Step::Deletion,
                Some(id) if self.context.is_dry_run && !kept_ancestors.contains(&id) => {
                    Step::LateDeletion
                }
                _ => Step::Later,
            })?;
            let slots = steps.iter_mut().filter(|it| **it == Step::Deletion);
            slots.zip(deletion_steps).for_each(|(slot, step)| *slot = step);
        }
        self.context.hierarchy =
            Arc::new(hierarchy.read_final_hierarchy(&reader, plan.collect_parents()).await?);
        Ok(steps)
    }

    /// Rejects the `activations` of the documents in `rejected_rows` and of their ancestors in the
    /// ledger, which would expose what the file deletes or moves away. Returns the other `activations`.
    async fn reject_untrashes(
        &mut self,
        file: &ValidatedFile,
        rejected_rows: &[Run],
        activations: Vec<Run>,
    ) -> Result<Vec<Run>, ImportError> {
        if !has_rows(rejected_rows) || !has_rows(&activations) {
            return Ok(activations);
        }
        let (reader, no_rows) = (self.client.get_reader(), filter_runs(rejected_rows, |_| false)?);
        let (folders, _) =
            read_folders(&reader, &file.hierarchy, rejected_rows, &no_rows, &HashSet::new())
                .await?;
        let parents = folders.iter().filter(|(_, it)| it.children.has_unmoved).map(|(id, _)| id);
        let mut documents = collect_chains(&folders, parents);
        for run in rejected_rows {
            run.map_records(|row| documents.extend(row.key.find_document()))?;
        }
        let is_rejected =
            |row: &Record| row.key.find_document().is_some_and(|it| documents.contains(&it));
        self.count_rows(&filter_runs(&activations, is_rejected)?, RowOutcome::Rejected)?;
        filter_runs(&activations, |row| !is_rejected(row))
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
    let filter_run =
        |run: &Run| Ok(run.select_records(run.map_records(|row| predicate(&row))?.into_iter()));
    runs.iter().map(filter_run).collect()
}
