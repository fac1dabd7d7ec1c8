//! A cell that replaces its members by spares. No scenario acts as an operator after adding those.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use freshledger_cluster::{CurrentRole, HostOptions};
use freshledger_protocol::limits::{CELL_SIZE, QUORUM};
use freshledger_protocol::{Cell, HostRole, NodeId};
use freshledger_wire::HostState;

use super::harness::{Harness, PROGRESS_TIMEOUT, wait_until, wait_with_timeout};
use super::probes::{DENIED, REVOCATION};
use crate::history::{Condition, Effect, Event, Fault};
use crate::injection::DiskMode;

/// A spare restores the spread once it has been ready for 120 s, if its host was retired today.
const SPREAD_TIMEOUT: Duration = Duration::from_secs(600);
/// Well below the 8 s after which a silent member is replaced.
const SHORT_FAULT_DURATION: Duration = Duration::from_secs(2);
/// Well above those 8 s.
const LONG_FAULT_DURATION: Duration = Duration::from_secs(11);

impl Harness {
    /// Starts a spare of `cell`, or an empty one, and waits until it is as ready as it can be.
    fn add_spare(&mut self, cell: Option<u32>, zone: &str) -> Result<NodeId> {
        let options =
            HostOptions { zone: Some(zone.into()), ..HostOptions::new(HostRole::Spare(cell)) };
        let spare = self.cluster.add_host(&options, PROGRESS_TIMEOUT)?.id;
        self.adopt_members()?;
        self.start_nodes(&[spare])?;
        self.wait_until_state(spare, cell.map_or(HostState::Empty, |_| HostState::Ready))?;
        Ok(spare)
    }

    /// Ends the faults, and removes every host without a seat, so that no later fault promotes one.
    fn remove_spares(&mut self) -> Result<()> {
        self.fetch_cell()?;
        self.heal_cluster()?;
        let hosts = self.cluster.list_nodes(self.parts.heads.manifest())?;
        for spare in hosts.iter().filter(|host| host.role == CurrentRole::Spare) {
            self.kill_nodes(&[spare.id])?;
            self.cluster.remove_host(spare.id, CurrentRole::Spare, PROGRESS_TIMEOUT)?;
        }
        self.adopt_members()
    }

    fn fetch_cell(&mut self) -> Result<Cell> {
        let cell = self.cluster.fetch_manifest()?.cells[0].clone();
        self.adopt_members().map(|()| cell)
    }

    /// Returns the hosts of the members by zone, with the largest zones first.
    fn list_zones(&mut self) -> Result<Vec<(String, Vec<NodeId>)>> {
        let mut zones = BTreeMap::<_, Vec<_>>::new();
        for member in self.fetch_cell()?.members {
            zones.entry(member.zone).or_default().push(member.id.to_host());
        }
        let mut zones = Vec::from_iter(zones);
        zones.sort_by_key(|(_, hosts)| std::cmp::Reverse(hosts.len()));
        Ok(zones)
    }

    fn has_state(&self, host: NodeId, state: HostState) -> bool {
        let line = format!("freshledger_host_state{{state=\"{state}\"}} 1");
        self.fetch_page(host, "metrics").is_ok_and(|page| page.contains(&line))
    }

    fn wait_until_state(&self, host: NodeId, state: HostState) -> Result<()> {
        wait_until(&format!("host {host} is {state}"), || {
            Ok(self.has_state(host, state).then_some(()))
        })?;
        self.log_action(&format!("host {host} is {state}"))
    }

    /// Waits until the running hosts other than `lost_hosts` are five active voters.
    fn wait_until_healed(&self, lost_hosts: &[NodeId]) -> Result<()> {
        let start = Instant::now();
        wait_until("the cell has five active voters", || {
            let hosts = self.running_nodes.iter().filter(|host| !lost_hosts.contains(host));
            let voters = hosts.filter(|host| self.has_state(**host, HostState::Voter));
            let active_count = voters.filter(|it| self.fetch_page(**it, "ready").is_ok()).count();
            Ok((active_count == CELL_SIZE).then_some(()))
        })?;
        self.log_action(&format!("five active voters after {:?}", start.elapsed()))
    }

    /// Runs `step` as a fault of its own in the report. No call that begins during it may fail.
    fn run_step(&mut self, name: &str, step: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        self.log_action(&format!("step {name}"))?;
        let start_ns = self.recorder.read_clock_ns();
        step(self).with_context(|| format!("step {name} failed"))?;
        sleep(Duration::from_secs(1));
        let end_ns = self.recorder.read_clock_ns();
        let effect = Effect::Availability;
        self.recorder.record_event(Event::Condition(Condition { effect, start_ns, end_ns }));
        self.recorder.record_event(Event::Fault(Fault { name: name.to_owned(), start_ns, end_ns }));
        Ok(())
    }

    fn has_first_signing_key(&self, host: NodeId) -> Result<bool> {
        Ok(self.cluster.load_node_config(host)?.signing_key_file.is_some_and(|it| it.exists()))
    }
}

/// A zone loses power, a third node reboots, the zone returns, and another zone stops answering.
pub(super) fn lose_zones(harness: &mut Harness) -> Result<()> {
    let (document, zones) = (harness.create_granted_document()?, harness.list_zones()?);
    let (outdated_client, first_zone) = (harness.create_client(None), zones[0].1.clone());
    let spares =
        [harness.add_spare(Some(0), &zones[1].0)?, harness.add_spare(Some(0), &zones[2].0)?];
    let pids = spares.map(|spare| harness.cluster.find_pid(spare).ok());
    harness.run_step("healing/first-zone", |harness| {
        harness.cut_power(&first_zone)?;
        harness.wait_until_healed(&first_zone)
    })?;
    ensure!(
        spares.map(|it| harness.cluster.find_pid(it).ok()) == pids,
        "a promoted spare restarted"
    );
    harness.write_change(None, document, REVOCATION)?;
    harness.run_step("healing/reboot", |harness| {
        let third_node = [zones[1].1[0]];
        harness.cut_power(&third_node)?;
        sleep(SHORT_FAULT_DURATION);
        harness.start_nodes(&third_node)?;
        harness.wait_until_healed(&first_zone)
    })?;
    harness.run_step("healing/return", |harness| {
        harness.start_nodes(&first_zone)?;
        for &host in &first_zone {
            harness.wait_until_state(host, HostState::Ready)?;
            ensure!(!harness.has_first_signing_key(host)?, "host {host} keeps its retired key");
        }
        wait_with_timeout("no zone has a majority", SPREAD_TIMEOUT, || {
            sleep(Duration::from_secs(1));
            Ok((harness.list_zones()?[0].1.len() < QUORUM).then_some(()))
        })?;
        harness.wait_until_healed(&[])?;
        let voters = harness.list_members();
        let mut spares = harness.running_nodes.iter().filter(|host| !voters.contains(host));
        spares.try_for_each(|spare| harness.wait_until_state(*spare, HostState::Ready))
    })?;
    // A zone that also has a spare would take that with it.
    let hosts = harness.cluster.list_nodes(harness.parts.heads.manifest())?;
    let has_spare = |zone| hosts.iter().any(|it| it.zone == zone && it.role == CurrentRole::Spare);
    let second_zone = harness.list_zones()?.into_iter().find(|(zone, _)| !has_spare(zone.clone()));
    let (_, second_zone) = second_zone.context("every zone has a spare")?;
    harness.run_step("healing/second-zone", |harness| {
        harness.pause_nodes(&second_zone)?;
        harness.wait_until_healed(&second_zone)
    })?;
    harness.expect_answer(&outdated_client, document, DENIED)?;
    harness.resume_nodes(&second_zone)?;
    second_zone.iter().try_for_each(|host| harness.wait_until_state(*host, HostState::Ready))?;
    harness.remove_spares()?;
    harness.expect_denial(&harness.list_members(), document)
}

/// A short pause, a rolling restart and a flapping link cause no replacement, and a slower flap one.
/// That successor is replaced in turn when its disk hangs.
pub(super) fn disturb_members(harness: &mut Harness) -> Result<()> {
    let (cell, voters) = (harness.fetch_cell()?, harness.shuffle_members());
    let member = cell.members.iter().find(|member| member.id.to_host() == voters[0]);
    let spare = harness.add_spare(Some(0), &member.context("the voter is a member")?.zone)?;
    let others = [&voters[1..], &[spare]].concat();
    let flap_link = |harness: &mut Harness, duration, flap_count| {
        for _ in 0..flap_count {
            harness.network.partition_nodes(&voters[..1], &others);
            sleep(duration);
            harness.network.heal_links();
            harness.wait_until_healed(&[])?;
        }
        Ok(())
    };
    harness.run_step("disturbance/pause", |harness| {
        harness.pause_nodes(&voters[..2])?;
        sleep(SHORT_FAULT_DURATION);
        harness.resume_nodes(&voters[..2])
    })?;
    // The first voter leads no shard after its pause, so no handover delays its exit.
    harness.run_step("disturbance/rolling-restart", |harness| {
        for &voter in &voters {
            harness.cluster.stop_node(voter)?;
            harness.running_nodes.remove(&voter);
            sleep(if voter == voters[0] { LONG_FAULT_DURATION } else { Duration::ZERO });
            harness.start_nodes(&[voter])?;
            harness.wait_until_healed(&[])?;
        }
        Ok(())
    })?;
    harness.run_step("disturbance/short-flaps", |it| flap_link(it, SHORT_FAULT_DURATION, 6))?;
    let replacements = &harness.fetch_cell()?.replacements[cell.replacements.len()..];
    ensure!(replacements.is_empty(), "short faults caused {replacements:?}");
    harness.run_step("disturbance/long-flaps", |harness| {
        harness.network.partition_nodes(&voters[..1], &others);
        harness.wait_until_healed(&voters[..1])?;
        harness.network.heal_links();
        harness.wait_until_state(voters[0], HostState::Ready)?;
        flap_link(harness, LONG_FAULT_DURATION, 2)
    })?;
    let replacements = &harness.fetch_cell()?.replacements[cell.replacements.len()..];
    ensure!(replacements.len() == 1, "one flapping link caused {replacements:?}");
    harness.run_step("disturbance/hung-disk", |harness| {
        harness.set_disk_mode(&[spare], DiskMode::Hung)?;
        harness.wait_until_healed(&[spare])?;
        harness.set_disk_mode(&[spare], DiskMode::Healthy)?;
        harness.wait_until_state(spare, HostState::Ready)
    })?;
    harness.remove_spares()
}

/// An empty spare loses power after its claim and at its promotion, and is then part of every majority.
/// The retired voter returns, and reaches only its successor.
pub(super) fn claim_empty_spare(harness: &mut Harness) -> Result<()> {
    let (document, zones) = (harness.create_granted_document()?, harness.list_zones()?);
    let (retired, spare) = (zones[0].1[0], harness.add_spare(None, &zones[0].0)?);
    let mut others = harness.shuffle_members();
    others.retain(|voter| *voter != retired);
    harness.kill_nodes(&[retired])?;
    harness.write_change(None, document, REVOCATION)?;
    let claim_file = harness.cluster.node_directory(spare).join("claim");
    wait_until("the spare is claimed", || Ok(claim_file.exists().then_some(())))?;
    // The claim precedes a restart, during which the process holds no lock.
    wait_until("the spare has restarted", || {
        let page = harness.fetch_page(spare, "metrics");
        Ok(page.is_ok_and(|page| page.contains("replica_size{")).then_some(()))
    })?;
    harness.cut_power(&[spare])?;
    harness.start_nodes(&[spare])?;
    harness.wait_until_state(spare, HostState::Voter)?;
    harness.cut_power(&[spare])?;
    harness.start_nodes(&[spare])?;
    harness.wait_until_healed(&[])?;

    harness.network.partition_nodes(&[retired], &others);
    harness.start_nodes(&[retired])?;
    harness.wait_until_state(retired, HostState::Retired)?;
    harness.probe_coordinator(retired, document)?;
    ensure!(harness.has_state(retired, HostState::Retired), "one confirmation ended a retirement");
    harness.fetch_cell()?;
    harness.kill_nodes(&others[..2])?;
    harness.expect_denial(&[spare], document)?;
    harness.start_nodes(&others)?;
    harness.wait_until_healed(&[])?;
    harness.network.heal_links();
    harness.wait_until_state(retired, HostState::Ready)?;
    harness.remove_spares()
}
