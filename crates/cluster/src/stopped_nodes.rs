//! Tells a stopped node from one that does not answer.

use std::io::ErrorKind;
use std::time::Duration;

use freshledger_client::TrustedManifest;
use freshledger_protocol::{InputError, NodeId};
use futures_util::future::join_all;
use tokio::net::TcpStream;

use crate::inventory::get_node;
use crate::wait::block_on;
use crate::{ClusterDirectory, ClusterError, Host};

/// It covers a DNS lookup, and two retransmissions of the first packet.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

impl ClusterDirectory {
    /// Fails unless each of `nodes` is proven to be stopped, or is silent and among `destroyed_nodes`.
    pub(crate) fn require_stopped(
        &self,
        manifest: &TrustedManifest,
        mut nodes: Vec<Host>,
        destroyed_nodes: &[NodeId],
    ) -> Result<(), ClusterError> {
        let all_nodes = self.list_nodes(manifest)?;
        // A repeated restore may have replaced the named nodes. Their successors have their addresses.
        let retired =
            manifest.cells.iter().flat_map(|cell| &cell.replacements).map(|it| &it.retired);
        let mut destroyed_addresses = Vec::new();
        for node in destroyed_nodes {
            destroyed_addresses.push(match retired.clone().find(|member| member.id == *node) {
                Some(member) => member.address.clone(),
                None => get_node(&all_nodes, *node)?.address.clone(),
            });
        }
        for report in
            self.collect_reports(manifest, &Vec::from_iter(nodes.iter().map(|it| it.id)))?
        {
            if report.has_answered() || self.find_pid(report.id)?.is_some() {
                let ids = Vec::from_iter(nodes.iter().map(|it| it.id.to_string())).join(",");
                let reason = format!("node {} is running; stop every node first: {ids}", report.id);
                return Err(InputError::new("cluster state", reason).into());
            }
        }
        nodes.retain(|node| !destroyed_addresses.contains(&node.address));
        let refusing_nodes = list_refusing_nodes(&nodes);
        let silent_nodes = nodes.iter().filter(|node| !refusing_nodes.contains(&node.id));
        let ids = Vec::from_iter(silent_nodes.map(|node| node.id.to_string())).join(",");
        if ids.is_empty() {
            return Ok(());
        }
        let reason = format!(
            "the hosts of nodes {ids} do not refuse a connection, so those nodes may be running; \
             stop them, or pass --destroyed {ids} if they and their keys no longer exist"
        );
        Err(InputError::new("cluster state", reason).into())
    }
}

/// Lists those of `nodes` whose host refuses a connection, which proves that no process listens.
pub(crate) fn list_refusing_nodes(nodes: &[Host]) -> Vec<NodeId> {
    let probe_node = async |node: &Host| {
        let result = tokio::time::timeout(CONNECT_TIMEOUT, is_refused(&node.address)).await;
        (result == Ok(true)).then_some(node.id)
    };
    block_on(async || join_all(nodes.iter().map(probe_node)).await).into_iter().flatten().collect()
}

/// Returns whether an IP address of `address` refuses a connection, and none accepts one. Another
/// may be of an IP version for which this host has no route.
async fn is_refused(address: &str) -> bool {
    let Ok(addresses) = tokio::net::lookup_host(address).await else { return false };
    let results = join_all(addresses.map(TcpStream::connect)).await;
    results.iter().all(Result::is_err)
        && results
            .iter()
            .any(|it| it.as_ref().is_err_and(|it| it.kind() == ErrorKind::ConnectionRefused))
}
