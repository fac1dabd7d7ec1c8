//! Reads the final log of a healed cluster, and checks a history against it.

use std::time::Duration;

use anyhow::{Context, ensure};
use freshledger_client::{Client, ClientOptions, ClientParts};
use freshledger_protocol::limits::LEAF_READ_COUNT_MAX;
use freshledger_protocol::{LeafRead, ShardId};
use tokio::runtime::Runtime;

use crate::checker::{Report, ShardLog, check_history};
use crate::history::History;

const READ_TIMEOUT: Duration = Duration::from_secs(120);

/// Checks `history` against the logs of the cluster that `parts` describes.
pub fn check_against_cluster(
    runtime: &Runtime,
    parts: ClientParts,
    history: &History,
) -> anyhow::Result<Report> {
    let options = ClientOptions { timeout: READ_TIMEOUT, ..ClientOptions::default() };
    let client = Client::from_parts(parts, options)?;
    check_history(history, |shard| {
        let log = runtime.block_on(fetch_log(&client, shard));
        log.with_context(|| format!("cannot read the final log of shard {shard}"))
    })
}

async fn fetch_log(client: &Client, shard: ShardId) -> anyhow::Result<ShardLog> {
    let head = *client.fetch_head(shard).await?.head();
    let mut leaves = Vec::new();
    while (leaves.len() as u64) < head.size {
        let start = leaves.len() as u64;
        let count = (head.size - start).min(LEAF_READ_COUNT_MAX.into()) as u32;
        let page = client.read_leaves(shard, LeafRead::Range { start, count }).await?;
        ensure!(!page.leaves.is_empty(), "no leaf at index {start}, below size {}", head.size);
        leaves.extend(page.leaves.into_iter().map(|leaf| leaf.bytes));
    }
    Ok(ShardLog { leaves, head: Some(head) })
}
