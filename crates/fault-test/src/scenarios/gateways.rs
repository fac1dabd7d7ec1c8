//! Dedicated gateways that are killed, paused and cut off while they carry the load.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use freshledger_client::RouteHints;
use freshledger_cluster::{CurrentRole, HostOptions};
use freshledger_protocol::{HostRole, NodeId};
use freshledger_wire::Endpoint;

use super::harness::{Harness, PROGRESS_TIMEOUT, wait_until};
use super::probes::{ALLOWED, DENIED, REVOCATION};
use crate::history::{Event, Fault};
use crate::injection::CLIENTS;
use crate::model::ObjectId;
use crate::workload::RecordingClient;

/// Longer than a client waits for a silent gateway, so that it repeats its calls on another.
const FAULT_DURATION: Duration = Duration::from_secs(2);
/// The clients of each gateway that check during a fault.
const CLIENT_COUNT: usize = 2;
/// A client counts as a gateway's if that gets a call for each of this many checks.
const CHECK_COUNT: u64 = 4;

impl Harness {
    /// Returns clients that have checked a new document, once each of `gateways` has had further calls.
    fn load_gateways(&mut self, gateways: &[NodeId]) -> Result<(Vec<RecordingClient>, ObjectId)> {
        let (document, mut clients) = (self.create_granted_document()?, Vec::new());
        let hosts = self.cluster.list_nodes(self.parts.heads.manifest())?;
        for host in hosts.iter().filter(|host| gateways.contains(&host.id)) {
            let hints = RouteHints { gateways: vec![Endpoint::from(host)], has_hierarchies: false };
            let (gateway, first_index) = (host.id, clients.len());
            wait_until(&format!("gateway {gateway} is ready"), || {
                Ok(self.fetch_page(gateway, "ready").ok())
            })?;
            let count_calls = || self.sum_metric(&[gateway], "freshledger_gateway_calls_total");
            // In a small cluster, most clients choose a voter's gateway.
            wait_until(&format!("gateway {gateway} has clients"), || {
                let (client, expected_count) =
                    (self.create_client(None), count_calls()? + CHECK_COUNT);
                client.inner.add_route_hints(&hints);
                (0..CHECK_COUNT)
                    .try_for_each(|_| self.expect_answer(&client, document, ALLOWED))?;
                clients.extend((count_calls()? >= expected_count).then_some(client));
                Ok((clients.len() == first_index + CLIENT_COUNT).then_some(()))
            })?;
        }
        Ok((clients, document))
    }

    /// Revokes a grant during a fault of `gateways`, which has its own line in the report. Their clients
    /// must see that before `end_fault`, and again after it, when the delayed messages arrive.
    fn revoke_during_fault(
        &mut self,
        (name, gateways): (&str, &[NodeId]),
        begin_fault: impl FnOnce(&mut Self) -> Result<()>,
        end_fault: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let (clients, document) = self.load_gateways(gateways)?;
        let expect_denials = |harness: &Self| {
            std::thread::scope(|scope| {
                let spawn_check =
                    |it| scope.spawn(move || harness.expect_answer(it, document, DENIED));
                let checks = Vec::from_iter(clients.iter().map(spawn_check));
                checks
                    .into_iter()
                    .try_for_each(|check| check.join().expect("a check does not panic"))
            })
        };
        self.log_action(&format!("step {name}"))?;
        let start_ns = self.recorder.read_clock_ns();
        begin_fault(self)?;
        self.write_change(Some(self.list_members()[0]), document, REVOCATION)?;
        expect_denials(self)?;
        sleep(FAULT_DURATION);
        end_fault(self)?;
        expect_denials(self)?;
        let end_ns = self.recorder.read_clock_ns();
        self.recorder.record_event(Event::Fault(Fault { name: name.to_owned(), start_ns, end_ns }));
        Ok(())
    }
}

pub(super) fn fail_gateways(harness: &mut Harness) -> Result<()> {
    let (voters, options) = (harness.list_members(), HostOptions::new(HostRole::Gateway));
    let add_gateway = || harness.cluster.add_host(&options, PROGRESS_TIMEOUT).map(|it| it.id);
    let both = &[add_gateway()?, add_gateway()?][..];
    let (first, second) = both.split_at(1);
    harness.adopt_members()?;
    for &gateway in both {
        let port_map = harness.network.add_upstream_proxies(&harness.cluster, gateway, &voters)?;
        harness.port_maps.insert(gateway, port_map);
    }
    let proxy = harness.network.add_client_proxy(&harness.cluster, first[0])?;
    harness.start_nodes(both)?;

    for (name, failed) in [("gateway/kill", first), ("gateway/kill-all", both)] {
        harness.revoke_during_fault(
            (name, both),
            |it| it.kill_nodes(failed),
            |it| it.start_nodes(failed),
        )?;
    }
    for (name, failed) in [("gateway/pause", second), ("gateway/pause-all", both)] {
        harness.revoke_during_fault(
            (name, both),
            |it| it.pause_nodes(failed),
            |it| it.resume_nodes(failed),
        )?;
    }
    for (name, failed, others) in [
        ("gateway/cut-from-clients", first, &[CLIENTS][..]),
        ("gateway/cut-from-cell", second, &voters),
        ("gateway/cut-all-from-cell", both, &voters),
    ] {
        let partition_nodes = |harness: &mut Harness| {
            harness.network.partition_nodes(failed, others);
            Ok(())
        };
        harness.revoke_during_fault((name, both), partition_nodes, Harness::end_faults)?;
    }
    harness.load_gateways(both)?;

    harness.kill_nodes(both)?;
    harness.network.remove_client_proxy(&harness.cluster, proxy)?;
    for &gateway in both {
        harness.cluster.remove_host(gateway, CurrentRole::Gateway, PROGRESS_TIMEOUT)?;
    }
    Ok(())
}
