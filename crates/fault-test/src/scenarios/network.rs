//! Partitions and delays between nodes. Clients reach every node throughout.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use freshledger_protocol::ObjectStatus;
use rand::RngExt;

use super::harness::Harness;
use super::probes::{REVOCATION, USER_SLOT};
use crate::history::{Call, Effect, ReadValue};
use crate::injection::Link;
use crate::model::Change;

pub(super) const REPLICA_LAG: Duration = Duration::from_secs(5);

/// The leader and one follower are cut off, and the other side deletes a document.
pub(super) fn isolate_leader(harness: &mut Harness) -> Result<()> {
    let document = harness.create_granted_document()?;
    let nodes = harness.list_members_from_leader(document)?;
    let client = harness.create_client(Some(nodes[0]));
    harness.network.partition_nodes(&nodes[..2], &nodes[2..]);
    harness.record_condition(Effect::Isolation(nodes[..2].to_vec()), || {
        harness.write_change(Some(nodes[2]), document, Change::SetStatus(ObjectStatus::Deleted))?;
        let client = client.with_timeout(Duration::from_secs(1));
        harness.runtime.block_on(client.execute_call(Call::Check(document, USER_SLOT)));
        anyhow::Ok(())
    })?;
    harness.network.heal_links();
    harness.expect_answer(&client, document, ReadValue::Decision(ObjectStatus::Deleted, None))
}

pub(super) fn partition_three_ways(harness: &mut Harness) -> Result<()> {
    let nodes = harness.shuffle_members();
    harness.network.partition_nodes(&nodes[..2], &nodes[2..]);
    harness.network.partition_nodes(&nodes[..4], &nodes[4..]);
    (0..2).for_each(|_| harness.expect_no_majority());
    if harness.rng.random() {
        harness.network.reset_connections();
    }
    harness.network.heal_links();
    harness.expect_service(&nodes)
}

/// A minority with the leader first only receives from the majority, and then only sends to it.
pub(super) fn partition_one_way(harness: &mut Harness) -> Result<()> {
    for is_sending_blocked in [true, false] {
        let document = harness.create_granted_document()?;
        let nodes = harness.list_members_from_leader(document)?;
        let (minority, majority) = nodes.split_at(harness.rng.random_range(1..=2));
        let (senders, receivers) =
            if is_sending_blocked { (minority, majority) } else { (majority, minority) };
        harness.network.set_links(senders, receivers, Link::Blocked);
        harness.record_condition(Effect::Isolation(minority.to_vec()), || {
            harness.write_change(Some(majority[0]), document, REVOCATION)?;
            sleep(Duration::from_millis(500));
            harness.expect_denial(majority, document)
        })?;
        harness.network.heal_links();
        harness.expect_denial(minority, document)?;
    }
    Ok(())
}

/// One node receives everything five seconds late.
pub(super) fn delay_replica(harness: &mut Harness) -> Result<()> {
    let document = harness.create_granted_document()?;
    let nodes = harness.shuffle_members();
    harness.network.set_links(&nodes[1..], &nodes[..1], Link::Delayed(REPLICA_LAG));
    sleep(REPLICA_LAG);
    harness.write_change(Some(nodes[1]), document, REVOCATION)?;
    // The lagging node may wait or refuse. If it answers, the checker requires a denial.
    let client = harness.create_client(Some(nodes[0])).with_timeout(Duration::from_secs(1));
    harness.runtime.block_on(client.execute_call(Call::Check(document, USER_SLOT)));
    harness.expect_denial(&nodes[1..], document)?;
    harness.network.heal_links();
    harness.expect_denial(&nodes[..1], document)
}
