//! Reads the leaves of given objects, so that a small import need not scan a long log.

use std::ops::Range;

use freshledger_client::{Client, Error as ClientError, ProvenLeaf};
use freshledger_protocol::limits::LEAF_READ_COUNT_MAX;
use freshledger_protocol::{LeafRead, Read, ShardId};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use crate::ImportError;

/// The history pages that one shard requests at a time.
const CONCURRENT_PAGES_MAX: usize = 8;

/// Passes to `visit`, in any order, every leaf in `leaf_range` of the objects of `header_reads`.
pub(crate) async fn visit_histories(
    client: &Client,
    shard: ShardId,
    header_reads: &[Read],
    leaf_range: Range<u64>,
    mut visit: impl FnMut(&ProvenLeaf) -> Result<(), ImportError>,
) -> Result<(), ImportError> {
    let mut start_indexes = Vec::new();
    for read in client.read_many(header_reads).await {
        start_indexes.extend(read?.header().map(|header| header.last_leaf_index));
    }
    let mut pages = FuturesUnordered::new();
    loop {
        while pages.len() < CONCURRENT_PAGES_MAX
            && let Some(start) = start_indexes.pop()
        {
            if start >= leaf_range.start {
                let read = LeafRead::History { start, count: LEAF_READ_COUNT_MAX };
                pages.push(client.read_leaves(shard, read));
            }
        }
        let Some(page) = pages.next().await else { return Ok(()) };
        let leaves = page?.leaves;
        leaves.iter().filter(|leaf| leaf_range.contains(&leaf.index)).try_for_each(&mut visit)?;
        let oldest = leaves.last().expect("the verifier demands the leaf at a proven index");
        start_indexes
            .extend(oldest.decode().map_err(ClientError::InvalidProof)?.previous_leaf_index());
    }
}
