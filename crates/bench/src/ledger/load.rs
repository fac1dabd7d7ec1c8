//! Writes the data set through the certified write path.

use std::fmt;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use freshledger_client::{Client, ClientOptions, Error};
use freshledger_protocol::{DocumentChange, Rejection, WriteBody};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tokio::task::JoinSet;

use super::load_client_parts;
use crate::dataset::Dataset;
use crate::options::DatasetOptions;
use crate::plan::Part;
use crate::system::PREPARATION_TIMEOUT;

const CLIENT_COUNT: u64 = 8;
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

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { record_count, write_count, seconds, records_per_second: rate } = self;
        writeln!(
            formatter,
            "loaded {record_count} records in {write_count} writes in {seconds:.1} s ({rate:.0} records/s)"
        )
    }
}

/// Writes `part` of the data set. Repeating it after an interruption gives the same state.
pub(crate) fn load_part(
    config_path: &Path,
    options: DatasetOptions,
    part: Part,
) -> Result<LoadReport> {
    let (parts, dataset) = (load_client_parts(config_path)?, options.to_dataset());
    let client_options = ClientOptions { timeout: PREPARATION_TIMEOUT, ..ClientOptions::default() };
    let start = Instant::now();
    let record_count = tokio::runtime::Runtime::new()?.block_on(async {
        let mut loaders = JoinSet::new();
        for part in part.split_into(CLIENT_COUNT) {
            loaders.spawn(run_loader(
                Client::from_parts(parts.clone(), client_options)?,
                dataset,
                part,
            ));
        }
        let mut record_count = 0;
        while let Some(result) = loaders.join_next().await {
            record_count += result?.context("cannot load the data set")?;
        }
        anyhow::Ok(record_count)
    })?;
    let seconds = start.elapsed().as_secs_f64();
    let write_count = part.count_indexes(dataset.count_objects());
    Ok(LoadReport {
        record_count,
        write_count,
        seconds,
        records_per_second: record_count as f64 / seconds,
    })
}

/// Returns the number of records written.
async fn run_loader(client: Client, dataset: Dataset, part: Part) -> Result<u64, Error> {
    stream::iter(part.list_indexes(dataset.count_objects()))
        .map(|index| dataset.build_object_write(index))
        .chunks(WRITES_PER_BATCH)
        .map(|bodies| write_batch(&client, bodies))
        .buffer_unordered(BATCHES_PER_CLIENT)
        .try_fold(0, async |total, record_count| Ok(total + record_count))
        .await
}

async fn write_batch(client: &Client, bodies: Vec<WriteBody>) -> Result<u64, Error> {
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

fn count_records(body: &WriteBody) -> usize {
    match body {
        WriteBody::Document { changes, .. } => {
            changes.iter().filter(|change| matches!(change, DocumentChange::Grant(..))).count()
        }
        WriteBody::Group { changes, .. } => changes.len(),
        _ => 0,
    }
}
