//! Tells a stopped node from one that does not answer.

use std::io::ErrorKind;
use std::time::Duration;

use freshledger_protocol::{NodeId, NodeLocation};
use futures_util::future::join_all;
use tokio::net::TcpStream;

use crate::wait::block_on;

/// It covers a DNS lookup, and two retransmissions of the first packet.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// Lists those of `nodes` whose host refuses a connection, which proves that no process listens.
pub(super) fn list_refusing_nodes(nodes: &[NodeLocation]) -> Vec<NodeId> {
    let probe_node = async |node: &NodeLocation| {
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
