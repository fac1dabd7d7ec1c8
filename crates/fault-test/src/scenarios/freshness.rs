//! Writes that are applied but not acknowledged, and coordinators that are behind them.
//!
//! Each scenario keeps the random load away from one shard, because any certificate of that shard
//! would acknowledge the write. A lagging coordinator may wait, refuse or catch up, so the scenarios
//! only record its answer. The checker compares that with the sampled commit positions.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use freshledger_protocol::NodeId;
use freshledger_protocol::limits::QUORUM;

use super::harness::{Harness, wait_until};
use super::probes::{GRANT, PROBE_TIMEOUT, REVOCATION};
use crate::history::Call;
use crate::injection::Link;
use crate::model::{ObjectId, WriteCall};

/// Below the election timeout and the lifetime of a round, so the delayed node still gets signatures.
const SIGNER_LAG: Duration = Duration::from_millis(200);
const REVOCATION_COUNT: usize = 3;
/// With the write's timeout, longer than the lifetime of a request, so no retry of it is left.
const IDLE_DURATION: Duration = Duration::from_millis(3_500);

/// Three nodes apply a revocation. Its coordinator dies, and the fifth node is cut from the leader.
pub(super) fn kill_coordinator_before_certificate(harness: &mut Harness) -> Result<()> {
    let (document, nodes) = commit_unacknowledged_revocation(harness)?;
    harness.kill_nodes(&nodes[3..4])?;
    harness.probe_coordinator(nodes[4], document)?;
    // The leader is omitted: the cut also keeps it from the shards that the fifth node leads.
    harness.expect_denial(&nodes[1..QUORUM], document)?;
    harness.network.heal_links();
    harness.expect_denial(&nodes[4..], document)
}

/// The unacknowledged revocation stays the last leaf of an idle shard, whose leader then dies.
pub(super) fn fail_leader_of_quiet_shard(harness: &mut Harness) -> Result<()> {
    let (document, nodes) = commit_unacknowledged_revocation(harness)?;
    sleep(IDLE_DURATION);
    harness.probe_coordinator(nodes[3], document)?;
    harness.kill_nodes(&nodes[..2])?;
    // One of the three remaining nodes has the revocation, and the shard gets no further write.
    harness.probe_coordinator(nodes[4], document)?;
    harness.expect_denial(&nodes[2..], document)
}

/// Returns a document and the members, the leader first. The first three have applied a revocation
/// that the fourth coordinates. The last two receive nothing from the leader.
fn commit_unacknowledged_revocation(harness: &mut Harness) -> Result<(ObjectId, Vec<NodeId>)> {
    // An attempt fails if the leader changes, or the coordinator times out before it forwards.
    wait_until("three nodes apply a revocation that is not acknowledged", || {
        harness.network.heal_links();
        let document = harness.create_quiet_document()?;
        let nodes = harness.list_members_from_leader(document)?;
        let client = harness.create_client(Some(nodes[3]));
        let size = harness.fetch_size(&client, document)?;
        harness.wait_until_applied(&nodes, document, size)?;
        harness.network.set_links(&nodes[..1], &nodes[QUORUM..], Link::Blocked);
        let write = WriteCall { base_size: Some(size), ..WriteCall::new(document, REVOCATION) };
        let client = client.with_timeout(PROBE_TIMEOUT);
        let reply = harness.runtime.block_on(client.execute_call(Call::Write(write)));
        let is_applied = harness.is_applied(&nodes[..QUORUM], document, size + 1);
        harness.log_action(&format!("revoke on {nodes:?}: {reply:?}, is_applied={is_applied}"))?;
        Ok((is_applied && !reply.is_answer()).then_some((document, nodes)))
    })
}

/// With two nodes down, a third learns of each commit late, and coordinates a check meanwhile.
pub(super) fn delay_replica_with_zone_down(harness: &mut Harness) -> Result<()> {
    let document = harness.create_quiet_document()?;
    let nodes = harness.list_members_from_leader(document)?;
    harness.kill_nodes(&nodes[QUORUM..])?;
    harness.network.set_links(&nodes[..2], &nodes[2..3], Link::Delayed(SIGNER_LAG));
    let harness = &*harness;
    for _ in 0..REVOCATION_COUNT {
        harness.write_change(Some(nodes[0]), document, GRANT)?;
        let size = harness.fetch_size(&harness.create_client(Some(nodes[0])), document)?;
        std::thread::scope(|scope| {
            let write = scope.spawn(|| harness.write_change(Some(nodes[0]), document, REVOCATION));
            harness.wait_until_applied(&nodes[..1], document, size + 1)?;
            harness.probe_coordinator(nodes[2], document)?;
            write.join().expect("the write does not panic")
        })?;
    }
    harness.network.heal_links();
    harness.expect_denial(&nodes[..QUORUM], document)
}
