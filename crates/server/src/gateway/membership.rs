//! Keeps a gateway's members and hosts current, so that it forwards no credential to a removed node.

use std::time::Duration;

use freshledger_client::HostList;
use freshledger_protocol::wire::Refusal;
use freshledger_wire::{Request, Response, Roster};
use futures_util::future::join_all;

use super::GatewayHandle;

/// The time between two polls, and the timeout of each.
pub(super) const POLL_INTERVAL: Duration = Duration::from_secs(1);

impl GatewayHandle {
    /// Lets the workers take calls, once the members of each cell but `own_cell` have sent their
    /// manifests or failed. It asks all of them, because a removed one may answer with an old manifest.
    pub(super) async fn start_forwarding(&self, own_cell: Option<usize>) {
        let (manifest, client) =
            (self.upstream.manifest(), self.upstream.with_timeout(POLL_INTERVAL));
        let cells = manifest.cells.iter().enumerate().filter(|(index, _)| Some(*index) != own_cell);
        let members = cells.flat_map(|(_, cell)| &cell.members);
        join_all(members.map(|member| client.fetch_manifest(member.id))).await;
        self.update_manifest(self.upstream.manifest().signed());
        self.spawn_tasks();
        self.is_forwarding.send_replace(true);
    }

    /// Takes the manifest and the roster of the cell at `cell_index`, and returns the latter.
    pub(super) async fn poll_cell(&self, cell_index: usize) -> Result<Box<Roster>, Refusal> {
        let manifest = self.upstream.manifest();
        let shard = manifest.cells.get(cell_index).ok_or(Refusal::NotActive)?.get_ordering_shard();
        let (roster, newest) = tokio::join!(
            self.relay_query(shard, Request::GetRoster, POLL_INTERVAL),
            self.relay_query(shard, Request::GetManifest, POLL_INTERVAL)
        );
        if let Ok(Response::Manifest(newest)) = newest {
            self.update_manifest(&newest);
        }
        let Response::Roster(roster) = roster? else { return Err(Refusal::NotActive) };
        self.record_hosts(&roster);
        Ok(roster)
    }

    /// Follows the other cells for a node, which passes on the changes of its `own_cell` itself.
    pub(crate) async fn follow_other_cells(&self, own_cell: usize) {
        self.start_forwarding(Some(own_cell)).await;
        for turn in 0.. {
            tokio::time::sleep(POLL_INTERVAL).await;
            let cell_index = turn % self.upstream.manifest().cells.len();
            if cell_index != own_cell {
                _ = self.poll_cell(cell_index).await;
            }
        }
    }

    /// Takes the enrollments and removals of `roster` that the root key has signed.
    pub(crate) fn record_hosts(&self, roster: &Roster) {
        let mut hosts = self.hosts.lock().clone();
        hosts.merge_roster(&self.root_key, roster);
        self.add_hosts(&hosts);
    }

    /// Takes the `hosts` that may replace the members in the gateway's manifest, and the removed ones.
    pub(super) fn add_hosts(&self, hosts: &HostList) {
        let mut known = self.hosts.lock();
        if *known != *hosts {
            known.merge_hosts(hosts);
            self.workers.iter().for_each(|worker| worker.upstream.add_hosts(hosts));
        }
    }
}
