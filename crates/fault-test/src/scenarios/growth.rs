//! Two moves of shards to a new cell, under faults.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use freshledger_cluster::ClusterError;
use freshledger_protocol::NodeId;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::harness::{Harness, PROGRESS_TIMEOUT, wait_until};
use super::probes::{DENIED, GRANT, PROBE_TIMEOUT, REVOCATION};
use crate::history::Call;
use crate::injection::Damage;
use crate::model::ObjectId;

const CELL_COUNT: u8 = 3;

pub(super) fn add_cells(harness: &mut Harness) -> Result<()> {
    if harness.options.shards < CELL_COUNT {
        return harness.log_action("skip add-cell, which needs a shard for each cell");
    }
    roll_back_source_cell(harness)?;
    crash_during_handover(harness)
}

/// Starts a new cell, and returns its members in random order with a granted document that moves.
fn start_copying_cell(harness: &mut Harness) -> Result<(Vec<NodeId>, ObjectId)> {
    let (_, cell) = wait_until("the cells accept the move", || {
        match harness.cluster.begin_move(None, PROGRESS_TIMEOUT) {
            Err(ClusterError::Unavailable { .. }) => Ok(None),
            result => Ok(Some(result?)),
        }
    })?;
    let mut nodes = Vec::from_iter(cell.members.iter().map(|member| member.id));
    nodes.shuffle(&mut harness.rng);
    harness.adopt_members()?;
    harness.start_nodes(&nodes)?;
    let document = wait_until("a document is on a moving shard", || {
        let document = harness.allocate_document();
        Ok(cell.shards.contains(harness.compute_shard(document)).then_some(document))
    })?;
    harness.write_change(None, document, GRANT).map(|()| (nodes, document))
}

fn hand_over_shards(harness: &mut Harness) -> Result<()> {
    harness.cluster.hand_over_shards(PROGRESS_TIMEOUT)?;
    harness.log_action("handed over shards")?;
    harness.adopt_members()
}

fn finish_move(harness: &mut Harness, document: ObjectId) -> Result<()> {
    harness.heal_cluster()?;
    harness.cluster.finish_move(PROGRESS_TIMEOUT)?;
    harness.adopt_members()?;
    harness.expect_denial(&harness.list_members(), document)
}

/// Two old members return to their disks and manifests from before the move.
fn roll_back_source_cell(harness: &mut Harness) -> Result<()> {
    let sources = harness.shuffle_members();
    let (rolled_back, others) = sources.split_at(2);
    let old_manifest = fs::read(harness.cluster.path().join("manifest"))?;
    let outdated_client = harness.create_client(Some(rolled_back[0]));
    let probe_client = harness.create_client(Some(rolled_back[1])).with_timeout(PROBE_TIMEOUT);
    harness.save_backups(rolled_back)?;
    let (destinations, document) = start_copying_cell(harness)?;
    let restarted = [destinations[0], others[0]];
    harness.cut_power(&restarted)?;
    harness.start_nodes(&restarted)?;
    hand_over_shards(harness)?;
    harness.write_change(None, document, REVOCATION)?;

    harness.damage_disks(rolled_back, Damage::Old)?;
    harness.cut_power(rolled_back)?;
    for node in rolled_back {
        fs::write(harness.cluster.load_node_config(*node)?.manifest_file, &old_manifest)?;
    }
    // They reach one member that has sealed the shard, and are a majority with it.
    harness.network.partition_nodes(&sources[..3], &[&sources[3..], &destinations].concat());
    harness.start_nodes(rolled_back)?;
    wait_until("a rolled-back node answers", || Ok(harness.fetch_status(rolled_back[1])))?;
    let reply =
        harness.runtime.block_on(probe_client.execute_only_call(Call::ReadHeader(document)));
    harness.log_action(&format!("read with the old manifest: {reply:?}"))?;
    harness.network.heal_links();
    harness.expect_answer(&outdated_client, document, DENIED)?;
    finish_move(harness, document)
}

fn crash_during_handover(harness: &mut Harness) -> Result<()> {
    let outdated_client = harness.create_client(None);
    let (destinations, document) = start_copying_cell(harness)?;
    hand_over_shards(harness)?;
    sleep(Duration::from_millis(harness.rng.random_range(0..10)));
    let nodes = harness.list_members();
    harness.drop_unsynced_writes(&nodes)?;
    harness.network.partition_nodes(&destinations[..2], &destinations[2..]);
    harness.start_nodes(&nodes)?;
    harness.write_change(Some(destinations[2]), document, REVOCATION)?;
    harness.expect_answer(&outdated_client, document, DENIED)?;
    finish_move(harness, document)
}
