//! Writes the data set through the certified write path.

use std::fmt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use freshledger_client::{Client, ClientOptions, ClientParts, DeletionPolicy, Error};
use freshledger_protocol::{DocumentChange, ObjectKey, Rejection, WriteBody};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tokio::task::JoinSet;

use super::load_client_parts;
use crate::dataset::{Dataset, DatasetOptions};
use crate::plan::Part;
use crate::system::PREPARATION_TIMEOUT;

pub(super) const CLIENT_COUNT: u64 = 8;
const WRITES_PER_BATCH: usize = 512;
const BATCHES_PER_CLIENT: usize = 4;

/// What one `load` wrote.
#[derive(Debug, Serialize)]
pub(crate) struct LoadReport {
    record_count: u64,
    write_count: u64,
    seconds: f64,
    records_per_second: f64,
}

impl LoadReport {
    pub(super) fn new(record_count: u64, write_count: u64, duration: Duration) -> Self {
        let seconds = duration.as_secs_f64();
        Self {
            record_count,
            write_count,
            seconds,
            records_per_second: record_count as f64 / seconds,
        }
    }
}

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { record_count, write_count, seconds, records_per_second: rate } = self;
        writeln!(
            formatter,
            "loaded {record_count} records in {write_count} writes in {seconds:.1} s ({rate:.0} records/s)"
        )
    }
}

/// Checks that a running cluster holds the data set. If it is absent and `part` is the whole run,
/// loads it.
pub(crate) fn ensure_dataset(
    config_path: &Path,
    options: DatasetOptions,
    part: Part,
) -> Result<()> {
    let (parts, dataset) = (load_client_parts(config_path)?, options.to_dataset());
    // Another seed changes every id, and another size changes who owns a document.
    let document = dataset.get_document(0);
    let owner = document.grantees.get_user(0);
    let (result, parent) = tokio::runtime::Runtime::new()?.block_on(async {
        let (id, principal) = (dataset.format_document(0), dataset.format_user(owner));
        let client = create_client(parts)?;
        let parent = client.list_acl(&id).await?.parent;
        anyhow::Ok((client.check(&id, &principal).await?, parent))
    })?;
    if result.version.is_none() && part.count == 1 {
        eprintln!("  loading {} records", options.record_count);
        return load_part(config_path, options, part).map(drop);
    }
    ensure!(
        result.version.is_some()
            && result.decision == dataset.compute_decision(&document, owner)
            && parent == document.parent.map(|index| dataset.format_document(index)),
        "the cluster does not hold this data set; run `load {}` on a new cluster",
        options.format_arguments()
    );
    Ok(())
}

pub(super) fn create_client(parts: ClientParts) -> Result<Client, Error> {
    let options = ClientOptions { timeout: PREPARATION_TIMEOUT, ..ClientOptions::default() };
    Client::from_parts(parts, options)
}

/// Writes `part` of the data set. Repeating it after an interruption gives the same state.
pub(crate) fn load_part(
    config_path: &Path,
    options: DatasetOptions,
    part: Part,
) -> Result<LoadReport> {
    let (parts, dataset) = (load_client_parts(config_path)?, options.to_dataset());
    let start = Instant::now();
    let runtime = tokio::runtime::Runtime::new()?;
    let record_count = runtime.block_on(async {
        let mut loaders = JoinSet::new();
        for part in part.split_into(CLIENT_COUNT) {
            loaders.spawn(run_loader(create_client(parts.clone())?, dataset, part));
        }
        let mut record_count = 0;
        while let Some(result) = loaders.join_next().await {
            record_count += result?.context("cannot load the data set")?;
        }
        // Document 0 comes last, so that `ensure_dataset` does not accept an interrupted load.
        if part.index == 0 {
            let bodies = vec![dataset.build_object_write(dataset.count_principal_objects())];
            record_count += write_batch(&create_client(parts)?, bodies).await?;
        }
        anyhow::Ok(record_count)
    })?;
    let write_count = part.count_indexes(dataset.count_objects());
    Ok(LoadReport::new(record_count, write_count, start.elapsed()))
}

/// Returns the number of records written.
async fn run_loader(client: Client, dataset: Dataset, part: Part) -> Result<u64, Error> {
    let indexes = tokio::task::block_in_place(|| order_objects(dataset, part));
    let edges = dataset.list_subgroup_writes().skip(part.index as usize);
    let objects = indexes.into_iter().map(|index| dataset.build_object_write(index));
    write_all(client, edges.step_by(part.count as usize).chain(objects)).await
}

/// Returns the indexes of the objects of `part`, without document 0. The documents are in key order,
/// because in a random order every checkpoint rewrites pages of the whole state. Folders with a block
/// come first, because a block waits for all shards once its folder has children.
fn order_objects(dataset: Dataset, part: Part) -> Vec<u64> {
    let first_document_index = dataset.count_principal_objects();
    let indexes = part.list_indexes(dataset.count_objects());
    let mut indexes: Vec<u64> = indexes.filter(|index| *index != first_document_index).collect();
    let principal_count = indexes.partition_point(|index| *index < first_document_index);
    indexes[principal_count..].sort_by_cached_key(|index| {
        let index = index - first_document_index;
        if index >= dataset.document_count && dataset.get_document(index).blocked_user.is_some() {
            return 0;
        }
        let document = dataset.format_document(index);
        let [first, second, third, fourth, ..] = ObjectKey::for_document(&document).to_header_key();
        u32::from_be_bytes([first, second, third, fourth])
    });
    indexes
}

/// Writes `bodies` in concurrent batches, and returns the number of their records.
pub(super) async fn write_all(
    client: Client,
    bodies: impl Iterator<Item = WriteBody> + Send,
) -> Result<u64, Error> {
    stream::iter(bodies)
        .chunks(WRITES_PER_BATCH)
        .map(|bodies| write_batch(&client, bodies))
        .buffer_unordered(BATCHES_PER_CLIENT)
        .try_fold(0, async |total, record_count| Ok(total + record_count))
        .await
}

async fn write_batch(client: &Client, bodies: Vec<WriteBody>) -> Result<u64, Error> {
    // The data set has documents in deleted folders.
    let client = client.with_deletion_policy(DeletionPolicy::RefuseRevival).with_prepared_moves();
    let record_count: usize = bodies.iter().map(count_records).sum();
    for result in client.write_many(bodies.into_iter().map(Into::into).collect()).await {
        match result {
            // An earlier load has written and deleted that document.
            Ok(_) | Err(Error::Rejected(Rejection::DocumentDeleted)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(record_count as u64)
}

pub(super) fn count_records(body: &WriteBody) -> usize {
    match body {
        WriteBody::Document { changes, .. } => {
            changes.iter().filter(|change| matches!(change, DocumentChange::Grant(..))).count()
        }
        WriteBody::Group { changes, .. } => changes.len(),
        _ => 0,
    }
}
