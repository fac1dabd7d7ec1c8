//! Refuses a cell of which one real host would hold a majority, whatever its zones are called.
//!
//! This is no rule of the manifest, because an existing cluster that breaks it must still start.

use std::collections::BTreeSet;

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Cell, InputError, Member, NodeId};
use freshledger_transport::resolve_address;
use futures_util::future::try_join_all;

use crate::Address;
use crate::wait::block_on;

/// One machine, with the members of a cell that it holds.
#[derive(Debug)]
struct Host {
    /// Its names and IP addresses, each in one spelling.
    aliases: BTreeSet<String>,
    nodes: BTreeSet<NodeId>,
}

/// Fails if a host would hold a majority of one of `cells` that includes a member which `is_new`.
/// Any other majority stays, so that replacements can remove it.
pub(crate) fn validate_hosts(
    cells: &[Cell],
    is_new: impl Fn(NodeId) -> bool + Sync,
) -> Result<(), InputError> {
    let cell_hosts = block_on(async || {
        let changed =
            cells.iter().filter(|cell| cell.members.iter().any(|member| is_new(member.id)));
        try_join_all(changed.map(|cell| try_join_all(cell.members.iter().map(resolve_host)))).await
    })?;
    let mut hosts = cell_hosts.into_iter().flat_map(merge_hosts);
    let Some(Host { aliases, nodes }) = hosts
        .find(|host| host.nodes.len() >= QUORUM && host.nodes.iter().any(|node| is_new(*node)))
    else {
        return Ok(());
    };
    let reason = format!(
        "one host ({}) would hold nodes {}, a majority of their cell; the limit is {}",
        Vec::from_iter(aliases).join(", "),
        Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(", "),
        QUORUM - 1
    );
    Err(InputError::new("address", reason))
}

async fn resolve_host(member: &Member) -> Result<Host, InputError> {
    let mut aliases = BTreeSet::new();
    for text in [&member.address, &member.peer_address] {
        let address: Address = text.parse()?;
        let name = address.host().trim_end_matches('.');
        let is_localhost = name.rsplit('.').next() == Some("localhost");
        if !address.is_loopback() && !is_localhost && aliases.insert(name.to_owned()) {
            // The lookup also reads forms such as `10.1`. A name may have no record yet.
            let resolved = resolve_address(text).await.unwrap_or_default();
            let ip_addresses = resolved.iter().map(|address| address.ip().to_canonical());
            aliases.extend(ip_addresses.filter(|ip| !ip.is_loopback()).map(|ip| ip.to_string()));
        }
    }
    Ok(Host { aliases, nodes: [member.id].into() })
}

/// Merges all `hosts` that a chain of common aliases connects.
fn merge_hosts(hosts: Vec<Host>) -> Vec<Host> {
    let mut merged: Vec<Host> = Vec::new();
    for mut host in hosts {
        let same_hosts = Vec::from_iter(
            merged.extract_if(.., |other| !other.aliases.is_disjoint(&host.aliases)),
        );
        for Host { aliases, nodes } in same_hosts {
            host.aliases.extend(aliases);
            host.nodes.extend(nodes);
        }
        merged.push(host);
    }
    merged
}
