//! One live member is slow at peak load: first with all zones up, and then while a zone fails.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use freshledger_protocol::NodeId;
use freshledger_protocol::limits::CELL_SIZE;
use rand::RngExt;

use super::harness::{Harness, wait_until};
use super::load::{create_herd, restore_herd};
use super::probes::{PROBE_TIMEOUT, REVOCATION};
use super::rare_outcomes::{provoke_send_time_write, provoke_unversioned_allow};
use super::stalled_reads::{evict_first_leaf, start_delayed_read};
use crate::history::Call;
use crate::injection::{CLIENTS, CpuFault, DiskMode, Link};
use crate::model::{ObjectId, WriteCall};
use crate::workload::{ClientPool, Rates, Workload};

const DISK_DELAY_MS: u8 = 100;
const NETWORK_DELAY: Duration = Duration::from_millis(300);
const LOSS_PERCENT: u32 = 5;
const EXCHANGE_METRIC: &str = "freshledger_round_exchanges_total";

/// What makes the node slow.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Slowdown {
    OneCore,
    PeriodicStop,
    SlowDisk,
    HungDisk,
    NetworkDelay,
    PacketLoss,
}

impl Slowdown {
    /// Returns whether the node must be named as slow and hand over its shards.
    fn must_be_detected(self, is_machine_idle: bool) -> bool {
        match self {
            Self::SlowDisk | Self::HungDisk | Self::NetworkDelay => true,
            // On a busy machine the other nodes wait as long for a CPU.
            Self::OneCore | Self::PeriodicStop => is_machine_idle,
            // A node detects loss by its host's TCP counters, which the emulation does not raise.
            Self::PacketLoss => false,
        }
    }
}

/// The leader of a new document becomes slow, and a herd arrives. Then a zone fails under another.
pub(super) fn slow_down_leader(harness: &mut Harness, slowdown: Slowdown) -> Result<()> {
    let document = harness.create_granted_document()?;
    let node = harness.list_members_from_leader(document)?[0];
    if !matches!(slowdown, Slowdown::NetworkDelay | Slowdown::PacketLoss) {
        return run_at_peak_load(harness, slowdown, node, document);
    }
    harness.kill_nodes(&[node])?;
    let proxy = harness.network.add_client_proxy(&harness.cluster, node)?;
    let result =
        harness.heal_cluster().and_then(|()| run_at_peak_load(harness, slowdown, node, document));
    harness.kill_nodes(&[node])?;
    harness.network.remove_client_proxy(&harness.cluster, proxy)?;
    result
}

/// Doubles the rates of writes, reads and restores, with as many long-lived clients as a herd has.
fn run_at_peak_load(
    harness: &mut Harness,
    slowdown: Slowdown,
    node: NodeId,
    document: ObjectId,
) -> Result<()> {
    let (recorder, parts) = (Arc::clone(&harness.recorder), harness.parts.clone());
    let fleet =
        ClientPool::with_client_count(recorder, parts, Vec::new(), harness.options.herd_size);
    // Two workloads would race on the same documents.
    let rates = Rates { race_rate: 0, folder_rate: 0, hierarchy_rate: 0, ..harness.options.rates };
    let workload = Workload::start(&harness.runtime, fleet, rates, harness.rng.random());
    let result = run_with_slow_node(harness, slowdown, node, document);
    workload.stop(&harness.runtime)?;
    result
}

fn run_with_slow_node(
    harness: &mut Harness,
    slowdown: Slowdown,
    node: NodeId,
    document: ObjectId,
) -> Result<()> {
    if matches!(slowdown, Slowdown::SlowDisk | Slowdown::HungDisk) {
        evict_first_leaf(harness, node, document)?;
    }
    wait_until_assessed(harness, node, false)?;
    let other_document = harness.create_granted_document()?;
    let cpu_fault = inject_slowdown(harness, slowdown, node, document)?;
    let mut peers = harness.shuffle_members();
    peers.retain(|peer| *peer != node);

    let herd = create_herd(harness);
    restore_herd(harness, &herd, |harness| {
        harness.write_change(None, document, REVOCATION)?;
        harness.probe_coordinator(node, document)?;
        harness.expect_denial(&peers, document)
    })?;
    if slowdown.must_be_detected(harness.options.check_timing) {
        wait_until_assessed(harness, node, true)?;
    }
    provoke_send_time_write(harness, peers[0])?;
    provoke_unversioned_allow(harness, peers[0])?;
    fail_zone(harness, slowdown, node, other_document)?;

    cpu_fault.map_or(Ok(()), |mut fault| fault.stop())?;
    harness.heal_cluster()?;
    let members = harness.list_members();
    [document, other_document].iter().try_for_each(|it| harness.expect_denial(&members, *it))?;
    wait_until_assessed(harness, node, false)
}

/// Waits until the status names `node` as slow and only other nodes lead shards, or for the reverse.
fn wait_until_assessed(harness: &Harness, node: NodeId, is_slow: bool) -> Result<()> {
    // With fewer shards than members, a healthy node may lead none.
    let must_lead = usize::from(harness.options.shards) >= CELL_SIZE;
    let mut observation = String::new();
    let result = wait_until(&format!("node {node} is assessed with is_slow = {is_slow}"), || {
        let status = harness.cluster.get_status()?;
        let slow = status.nodes.iter().find(|report| report.id == node).and_then(|it| it.slow);
        let leaders: Vec<_> = status.shards.iter().map(|shard| shard.leader).collect();
        observation = format!("node {node} is {slow:?}; the leaders are {leaders:?}");
        let is_leading = leaders.contains(&Some(node));
        let is_placed = if is_slow {
            !is_leading && !leaders.contains(&None)
        } else {
            is_leading || !must_lead
        };
        Ok((slow.is_some() == is_slow && is_placed).then_some(()))
    });
    harness.log_action(&observation)?;
    result.context(observation)
}

/// Returns once `slowdown` has taken effect on `node`. A [`CpuFault`] checks that by itself.
fn inject_slowdown(
    harness: &mut Harness,
    slowdown: Slowdown,
    node: NodeId,
    document: ObjectId,
) -> Result<Option<CpuFault>> {
    harness.log_action(&format!("{slowdown:?} on {node:?}"))?;
    let process_id = harness.cluster.find_pid(node)?.context("the node is not running")?;
    match slowdown {
        Slowdown::OneCore => return CpuFault::pin_to_busy_core(process_id).map(Some),
        Slowdown::PeriodicStop => return Ok(Some(CpuFault::stop_periodically(process_id))),
        Slowdown::SlowDisk => delay_disk(harness, node, DiskMode::Slow(DISK_DELAY_MS), document)?,
        Slowdown::HungDisk => delay_disk(harness, node, DiskMode::Hung, document)?,
        Slowdown::NetworkDelay => delay_links(harness, node, Link::Delayed(NETWORK_DELAY))?,
        Slowdown::PacketLoss => delay_links(harness, node, Link::Lossy(LOSS_PERCENT))?,
    }
    Ok(None)
}

fn delay_disk(harness: &Harness, node: NodeId, mode: DiskMode, document: ObjectId) -> Result<()> {
    let shim = harness.get_disk_shim(node);
    let old = shim.read_delayed_counts()?;
    // A hung node applies nothing and so certifies no read. The read must block before the syncs do.
    let is_hung = mode == DiskMode::Hung;
    harness.set_disk_mode(&[node], if is_hung { DiskMode::StalledLeaves } else { mode })?;
    start_delayed_read(harness, &harness.create_client(Some(node)), document)?;
    harness.set_disk_mode(&[node], mode)?;
    wait_until(&format!("{mode:?} delays the syncs of node {node}"), || {
        let new = shim.read_delayed_counts()?;
        let has_delayed_writes = is_hung || new.write_count > old.write_count;
        Ok((new.sync_count > old.sync_count && has_delayed_writes).then_some(()))
    })
}

/// Applies `link` to all that `node` sends to peers and clients, and a loss also to what it receives.
fn delay_links(harness: &Harness, node: NodeId, link: Link) -> Result<()> {
    let others = [harness.list_members(), vec![CLIENTS]].concat();
    let old_count = harness.network.count_late_chunks();
    harness.network.set_links(&[node], &others, link);
    if let Link::Delayed(delay) = link {
        let start = Instant::now();
        harness.fetch_status(node);
        let duration = start.elapsed();
        ensure!(duration >= delay, "node {node} answered in {duration:?} despite {link:?}");
    } else {
        harness.network.set_links(&others, &[node], link);
    }
    wait_until(&format!("{link:?} delays a chunk"), || {
        Ok((harness.network.count_late_chunks() > old_count).then_some(()))
    })
}

/// Pauses a largest zone without `node` under a herd, so that every quorum needs `node`.
fn fail_zone(
    harness: &mut Harness,
    slowdown: Slowdown,
    node: NodeId,
    document: ObjectId,
) -> Result<()> {
    let members: Vec<_> = harness.parts.heads.manifest().members().collect();
    let list_zone = |zone: &str| {
        Vec::from_iter(members.iter().filter(|member| member.zone == zone).map(|member| member.id))
    };
    let zones = members.iter().map(|member| list_zone(&member.zone));
    let zone = zones.filter(|zone| !zone.contains(&node)).max_by_key(Vec::len);
    let zone = zone.context("all members are in one zone")?;
    let mut survivors = harness.list_members();
    survivors.retain(|member| !zone.contains(member));

    let old_exchange_count = harness.sum_metric(&survivors, EXCHANGE_METRIC)?;
    let herd = create_herd(harness);
    restore_herd(harness, &herd, |harness| {
        harness.pause_nodes(&zone)?;
        if slowdown == Slowdown::HungDisk {
            let client = harness.create_client(None).with_timeout(PROBE_TIMEOUT);
            let call = Call::Write(WriteCall::new(document, REVOCATION));
            let reply = harness.runtime.block_on(client.execute_call(call));
            ensure!(!reply.is_answer(), "a write that 2 disks hold was acknowledged: {reply:?}");
            harness.set_disk_mode(&[node], DiskMode::Healthy)?;
        }
        harness.write_change(None, document, REVOCATION)?;
        harness.expect_denial(&survivors, document)
    })?;
    // The first herd may have been ready before the zone failed.
    let herd = create_herd(harness);
    restore_herd(harness, &herd, |_| Ok(()))?;
    let exchange_count = wait_until("two signers exchange their floors", || {
        let count = harness.sum_metric(&survivors, EXCHANGE_METRIC)? - old_exchange_count;
        Ok((count > 0).then_some(count))
    })?;
    harness.log_action(&format!("{exchange_count} rounds had an exchange of floors"))
}
