//! Finds the format version that limits an import's moves.

use freshledger_client::{Client, Error as ClientError};
use freshledger_protocol::{FormatVersion, ShardId};
use futures_util::future::join_all;

use crate::ImportError;
use crate::leaf_ranges::LeafRange;
use crate::reads::retry_unavailable;
use crate::validate::ValidatedFile;

/// Returns whether `file` has a status or a parent, and an available shard is below format version 6.
pub(crate) async fn is_below_version_6(
    client: &Client,
    ranges: &[LeafRange],
    file: &ValidatedFile,
    is_dry_run: bool,
) -> Result<bool, ImportError> {
    if file.header_rows.iter().all(|run| run.remaining_count() == 0) {
        return Ok(false);
    }
    let available =
        (0..).map(ShardId).zip(ranges).filter_map(|(shard, it)| Some((shard, it.as_ref().ok()?)));
    let used = available.clone().filter(|(_, range)| range.end > 0);
    let mut versions = Vec::new();
    for result in join_all(used.map(|(shard, _)| client.fetch_format_version(shard))).await {
        match result {
            // An outage must not delay the narrowings of the other shards.
            Err(ClientError::Unavailable(_)) => {}
            result => versions.extend(result?),
        }
    }
    // Only a leaf shows a version. In an empty ledger, only the file can restrict a document.
    if versions.is_empty() && !is_dry_run && has_top_level_restriction(file)? {
        for (shard, _) in available.take(1) {
            versions.push(retry_unavailable(|| client.fetch_active_format_version(shard)).await?);
        }
    }
    Ok(versions.into_iter().any(|version| version < FormatVersion::V6))
}

fn has_top_level_restriction(file: &ValidatedFile) -> Result<bool, ImportError> {
    for run in &file.header_rows {
        if run.map_records(|row| row.has_top_level_restriction())?.contains(&true) {
            return Ok(true);
        }
    }
    Ok(false)
}
