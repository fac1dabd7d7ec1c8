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
    check_history(history, create_log_reader(runtime, parts)?)
}

/// Returns a function that reads a shard's whole log from the cluster that `parts` describes.
pub fn create_log_reader(
    runtime: &Runtime,
    parts: ClientParts,
) -> anyhow::Result<impl Fn(ShardId) -> anyhow::Result<ShardLog> + Sync> {
    let options = ClientOptions { timeout: READ_TIMEOUT, ..ClientOptions::default() };
    let client = Client::from_parts(parts, options)?;
    Ok(move |shard| {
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
