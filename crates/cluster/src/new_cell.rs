//! The addresses, settings and files of the five nodes of a new cell.

use std::collections::BTreeSet;
use std::fs;

use freshledger_client::TrustedManifest;
use freshledger_protocol::limits::CELL_SIZE;
use freshledger_protocol::{Cell, FormatVersion, InputError, Manifest, NodeId, Signed};
use freshledger_transport::{ENROLLMENT_FILE, TextFile};
use freshledger_wire::MovePlan;

use crate::error::WithPath;
use crate::files::{is_present, require_empty_directory};
use crate::hosts::validate_hosts;
use crate::lifecycle::require_loopback;
use crate::node_files::{DATA_DIRECTORY, NewNode};
use crate::ports::probe_address;
use crate::survey::Survey;
use crate::topology::{Placement, count_zone_nodes};
use crate::{Address, ClusterDirectory, ClusterError, Topology, TopologyNode};

impl ClusterDirectory {
    /// Writes the files of the new nodes, and returns the manifest in which they copy their shards.
    pub(crate) fn create_cell(
        &self,
        survey: &Survey,
        topology: Option<&Topology>,
    ) -> Result<Manifest, ClusterError> {
        let manifest = &survey.manifest;
        let topology = match topology {
            Some(topology) => select_new_nodes(topology, &manifest.cells)?,
            None => self.build_loopback_cell(manifest)?,
        };
        let first_id = self.compute_unused_host_id(manifest)?;
        let mut nodes = Vec::new();
        for (id, mut placement) in (first_id.0..).map(NodeId).zip(topology.compute_placements()?) {
            let ips = self.load_newest_listen_ips(manifest)?;
            placement.listen_ips = ips.map_to_host(&placement.address, &placement.peer_address);
            self.require_unused(manifest, id, &placement)?;
            nodes.push(NewNode::generate(id, placement));
        }
        let next = manifest.begin_move(nodes.iter().map(NewNode::to_member).collect())?;
        let grown = next.hand_over_shards()?;
        count_zone_nodes(grown.members().map(|member| member.zone.as_str()))?;
        validate_hosts(&grown.cells, |member| member >= first_id)?;
        let (root, settings) =
            (self.load_root_private_key()?, self.inherit_cell_settings(manifest, topology)?);
        for node in &nodes {
            self.write_node_files(node, &root, manifest.signed(), &settings)?;
        }
        Ok(next)
    }

    /// Formats the data directories of the founding members of `cell`, unless one has run here.
    /// They get `manifest`. Another directory may have their files instead.
    pub(crate) fn format_cell(
        &self,
        cell: &Cell,
        manifest: &TrustedManifest,
    ) -> Result<(), ClusterError> {
        for member in cell.members.iter().filter(|member| !self.has_hosted_node(member.id)) {
            let path = self.node_directory(member.id).join(ENROLLMENT_FILE);
            if !is_present(&path)? {
                continue;
            }
            self.record_enrollments([Signed::load(&path)?])?;
            self.update_node_manifest(member.id, manifest)?;
            let mut config = self.load_node_config(member.id)?;
            if require_loopback(member).is_err() {
                config.data_directory = self.node_directory(member.id).join(DATA_DIRECTORY);
            }
            // The directory was empty at `create_cell`, so only an interrupted format has written it.
            let wal_directory = freshledger_server::get_wal_directory(&config);
            if wal_directory.exists() {
                fs::remove_dir_all(&wal_directory).with_path(&wal_directory)?;
            }
            // The cell adopts any newer version from its sources.
            freshledger_server::format_node(&config, FormatVersion::OLDEST_ACTIVE)?;
        }
        Ok(())
    }

    /// Copies the layout of the last cell to free ports, with each node in the next zone.
    fn build_loopback_cell(&self, manifest: &Manifest) -> Result<Topology, ClusterError> {
        if manifest.members().try_for_each(require_loopback).is_err() {
            let reason = "the cluster is on real hosts; pass --topology with the five new nodes";
            return Err(InputError::new("topology", reason).into());
        }
        // A healing may have left the present members in two zones.
        let cell = manifest.cells.last().expect("a manifest has a cell");
        let members =
            cell.list_epoch_members(cell.first_epoch()).expect("a valid cell has a first epoch");
        let address: Address = members[0].address.parse()?;
        let used_ports = self.list_used_ports(manifest, &address)?;
        let mut addresses = (address.port()..=u16::MAX).map(|port| address.with_port(port));
        let mut allocate_address = || {
            let reason = format!("too few ports are free above {address}");
            addresses.find(|it| is_free(it, &used_ports)).ok_or(InputError::new("address", reason))
        };
        let zones = BTreeSet::from_iter(members.iter().map(|member| &member.zone));
        let mut nodes = Vec::new();
        for member in members {
            let zone = zones.iter().find(|zone| ***zone > member.zone).or(zones.first());
            let mut node = TopologyNode::new(allocate_address()?, zone.expect("a cell has zones"));
            node.peer_address = Some(allocate_address()?);
            node.metrics_port = Some(allocate_address()?.port());
            node.runtime_root = (self.load_node_config(member.id).ok())
                .and_then(|config| Some(config.runtime_directory.parent()?.to_owned()));
            nodes.push(node);
        }
        Ok(Topology { nodes, ..Topology::default() })
    }

    /// Fails if another node has used the directories or the ports of `node`.
    fn require_unused(
        &self,
        manifest: &Manifest,
        node: NodeId,
        placement: &Placement,
    ) -> Result<(), ClusterError> {
        let Placement { address, peer_address, metrics_port, data_directory, .. } = placement;
        for address in [address, peer_address, &address.with_port(*metrics_port)] {
            if !is_free(address, &self.list_used_ports(manifest, address)?) {
                return Err(InputError::new("address", format!("{address} is in use")).into());
            }
        }
        if self.has_hosted_node(node) {
            return Err(ClusterError::AlreadyExists { path: self.node_directory(node) });
        }
        match data_directory.as_ref().filter(|_| address.is_loopback()) {
            Some(directory) => require_empty_directory(directory),
            None => require_empty_directory(&self.node_directory(node).join(DATA_DIRECTORY)),
        }
    }
}

fn is_free(address: &Address, used_ports: &BTreeSet<u16>) -> bool {
    !used_ports.contains(&address.port())
        && (!address.is_loopback() || probe_address(address.to_listen_address()).is_ok())
}

/// Returns the five nodes of `topology` that are in none of `cells`, as a topology of one cell.
fn select_new_nodes(topology: &Topology, cells: &[Cell]) -> Result<Topology, InputError> {
    let mut nodes = Vec::new();
    for node in &topology.nodes {
        let address = node.address.to_string();
        let existing = cells.iter().enumerate().find_map(|(index, cell)| {
            Some((index, &cell.members.iter().find(|member| member.address == address)?.zone))
        });
        let (cell_index, zone) = existing.unwrap_or((cells.len(), &node.zone));
        if node.cell.is_some_and(|cell| cell != cell_index) || *zone != node.zone {
            let reason =
                format!("the node at {address} belongs in cell {cell_index} and zone {zone:?}");
            return Err(InputError::new("topology", reason));
        }
        nodes.extend(existing.is_none().then(|| TopologyNode { cell: None, ..node.clone() }));
    }
    if nodes.len() != CELL_SIZE {
        let reason =
            format!("it has {} nodes that are not members; expected {CELL_SIZE}", nodes.len());
        return Err(InputError::new("topology", reason));
    }
    Ok(Topology { nodes, ..topology.clone() })
}

/// Returns whether `topology` adds exactly the newest cell of `manifest` to the earlier ones.
pub(crate) fn describes_newest_cell(topology: &Topology, manifest: &Manifest) -> bool {
    let (index, cell) = manifest.list_cells().enumerate().last().expect("a manifest has a cell");
    select_new_nodes(topology, &manifest.cells[..index]).is_ok_and(|Topology { nodes, .. }| {
        cell.members.iter().all(|member| {
            nodes
                .iter()
                .any(|it| it.address.to_string() == member.address && it.zone == member.zone)
        })
    })
}
