//! Finds the existing leaves whose changes an import preserves.

use std::ops::Range;

use freshledger_client::{Client, Error as ClientError, SavedHeads};
use freshledger_protocol::limits::{ANCESTORS_MAX, OLD_ANCESTORS_MAX};
use freshledger_protocol::{ObjectKey, Read, ShardId};
use futures_util::future::join_all;

use crate::ImportError;
use crate::reads::read_all;

/// The indexes of a shard's leaves that the cursor does not cover for every object, or why the shard is
/// unavailable. The cursor of a reconciliation can cover fewer leaves than its heads have.
pub(crate) type LeafRange = Result<Range<u64>, ClientError>;

/// Returns the range of each shard. Fails if `since` is no prefix of a shard, or if none is available.
pub(crate) async fn fetch_leaf_ranges(
    client: &Client,
    since: &SavedHeads,
) -> Result<Vec<LeafRange>, ImportError> {
    let shards = client.manifest().shards();
    let outage = match client.fetch_heads_since(since).await {
        Ok(heads) => {
            let get_size = |shard| heads.get_head(shard).map_or(0, |it| it.size);
            return Ok(shards
                .iter()
                .map(|it| Ok(since.get_covered_size(it)..get_size(it)))
                .collect());
        }
        Err(error @ ClientError::Unavailable(_)) => error,
        Err(error) => return Err(error.into()),
    };
    let mut ranges = Vec::new();
    for result in join_all(shards.iter().map(|shard| fetch_range(client, since, shard))).await {
        ranges.push(match result {
            // Once every cell answers, `fetch_heads_since` yields the evidence of this conflict.
            Ok(None) => return Err(outage.into()),
            Ok(Some(range)) => Ok(range),
            Err(error @ ClientError::Unavailable(_)) => Err(error),
            Err(error) => return Err(error.into()),
        });
    }
    if ranges.iter().all(Result::is_err) { Err(outage.into()) } else { Ok(ranges) }
}

/// Returns the cluster's limit of ancestors, which an available shard with a leaf proves. A ledger without
/// leaves has no chain that the lower limit would deny.
pub(crate) async fn fetch_ancestors_max(
    client: &Client,
    ranges: &[LeafRange],
) -> Result<usize, ImportError> {
    let index = ranges.iter().position(|range| range.as_ref().is_ok_and(|it| it.end > 0));
    let Some(index) = index else { return Ok(ANCESTORS_MAX) };
    let object = ObjectKey::for_index_marker(ShardId(index as u8));
    let marker = read_all(client, &[Read::Header { object }]).await?.remove(0);
    Ok(marker.header().map_or(OLD_ANCESTORS_MAX, |_| ANCESTORS_MAX))
}

/// Returns `None` if `since` is no prefix of `shard`.
async fn fetch_range(
    client: &Client,
    since: &SavedHeads,
    shard: ShardId,
) -> Result<Option<Range<u64>>, ClientError> {
    let head = client.fetch_head(shard).await?;
    let Some(cursor) = since.get_head(shard).filter(|cursor| cursor.size > 0) else {
        return Ok(Some(0..head.size));
    };
    let is_prefix = cursor.size <= head.size
        && client.fetch_log_root(&head, cursor.size).await? == cursor.log_root;
    Ok(is_prefix.then_some(since.get_covered_size(shard)..head.size))
}
