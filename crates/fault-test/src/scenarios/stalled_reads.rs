//! Reads of old leaves that wait for the disk.

use anyhow::{Context, Result, ensure};
use freshledger_client::{Error, LeafPage};
use freshledger_protocol::{LeafRead, NodeId};
use tokio::task::{JoinHandle, JoinSet};

use super::harness::{Harness, PROGRESS_TIMEOUT, wait_until};
use super::probes::{ALLOWED, DENIED, GRANT, REVOCATION, USER_SLOT};
use crate::history::{Call, Reply};
use crate::injection::DiskMode;
use crate::model::{Change, ObjectId, WriteCall};
use crate::workload::RecordingClient;

/// Exceeds the 1,024 newest leaves of a shard, which a node keeps in memory.
const COLD_LOG_SIZE: u64 = 1_100;

/// One client's read of leaves blocks in its node's disk. Its checks and its revocation on that
/// shard are answered meanwhile, and so is the read once the disk answers.
pub(super) fn overtake_stalled_read(harness: &mut Harness) -> Result<()> {
    let document = harness.create_granted_document()?;
    let node = harness.shuffle_members()[0];
    evict_first_leaf(harness, node, document)?;
    wait_until("calls overtake a stalled read on its connection", || {
        Ok(try_overtake_read(harness, node, document)?.then_some(()))
    })
}

/// Returns `false` if the page cache served the read, or if the client changed its connection.
fn try_overtake_read(harness: &Harness, node: NodeId, document: ObjectId) -> Result<bool> {
    let client = harness.create_client(Some(node)).with_timeout(PROGRESS_TIMEOUT / 2);
    harness.write_change(None, document, GRANT)?;
    harness.expect_answer(&client, document, ALLOWED)?;
    let old_connection_count = client.inner.statistics().connection_count;
    harness.set_disk_mode(&[node], DiskMode::StalledLeaves)?;
    let read = start_delayed_read(harness, &client, document)?;

    for (call, expected) in [
        (Call::Check(document, USER_SLOT), Some(ALLOWED)),
        (Call::Write(WriteCall::new(document, REVOCATION)), None),
        (Call::Check(document, USER_SLOT), Some(DENIED)),
    ] {
        let reply = harness.runtime.block_on(client.execute_call(call));
        let is_expected = match reply {
            Reply::Read { value, .. } => Some(value) == expected,
            _ => matches!(reply, Reply::Written { .. }),
        };
        ensure!(is_expected, "{call:?} gave {reply:?} behind a stalled read");
    }
    let is_stalled = !read.is_finished();
    let new_connection_count = client.inner.statistics().connection_count - old_connection_count;
    harness.log_action(&format!(
        "calls answered; read stalled: {is_stalled}; new connections: {new_connection_count}"
    ))?;

    harness.set_disk_mode(&[node], DiskMode::Healthy)?;
    let page = harness.runtime.block_on(read)?.context("the stalled read failed")?;
    ensure!(page.leaves.len() == 1, "the stalled read returned {page:?}");
    Ok(is_stalled && new_connection_count == 0)
}

/// Extends the shard of `document` until `node` no longer holds its first leaf in memory.
pub(super) fn evict_first_leaf(harness: &Harness, node: NodeId, document: ObjectId) -> Result<()> {
    let client = harness.create_client(None);
    let call = Call::Write(WriteCall::new(document, Change::Revoke(USER_SLOT + 1)));
    let mut tasks = JoinSet::new();
    for _ in harness.fetch_size(&client, document)?..COLD_LOG_SIZE {
        let client = client.with_timeout(PROGRESS_TIMEOUT);
        tasks.spawn_on(async move { client.execute_call(call).await }, harness.runtime.handle());
    }
    harness.runtime.block_on(tasks.join_all());
    harness.wait_until_applied(&[node], document, COLD_LOG_SIZE)
}

/// Starts a read of the first leaf of the shard of `document`, and returns once the disk of the
/// coordinator of `client` has delayed a read.
pub(super) fn start_delayed_read(
    harness: &Harness,
    client: &RecordingClient,
    document: ObjectId,
) -> Result<JoinHandle<Result<LeafPage, Error>>> {
    let node = client.coordinator.context("the client has no coordinator")?;
    let (shim, shard) = (harness.get_disk_shim(node), harness.compute_shard(document));
    let old_count = shim.read_delayed_counts()?.read_count;
    let start_read = || {
        shim.evict_leaves(shard)?;
        let client = client.inner.with_timeout(PROGRESS_TIMEOUT);
        let leaf_read = LeafRead::Range { start: 0, count: 1 };
        anyhow::Ok(harness.runtime.spawn(async move { client.read_leaves(shard, leaf_read).await }))
    };
    let mut read = start_read()?;
    wait_until(&format!("the disk of node {node} delays a read of shard {shard}"), || {
        if shim.read_delayed_counts()?.read_count > old_count {
            return Ok(Some(()));
        }
        // The kernel's readahead can refill the page cache in time for a nonblocking read.
        if read.is_finished() {
            read = start_read()?;
        }
        Ok(None)
    })?;
    Ok(read)
}
