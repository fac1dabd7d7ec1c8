//! Where nodes run: the topology file, the loopback default, and the assignment of cells and ports.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};

use freshledger_protocol::limits::{CELL_SIZE, QUORUM, SHARD_COUNT_MAX};
use freshledger_protocol::{Identifier, InputError};
use serde::Deserialize;

use crate::files::read_toml;
use crate::listen_ips::ListenIps;
use crate::{Address, ClusterError};

const LOOPBACK_ZONES: [&str; 3] = ["a", "b", "c"];

/// The hosts and zones of a cluster. Nodes get ids from 1, in order.
#[derive(Debug, Clone, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    /// The nodes; five for each cell.
    pub nodes: Vec<TopologyNode>,
    /// Tables that are copied into every node's configuration, such as `storage`.
    #[serde(default)]
    pub settings: toml::Table,
    /// Whether a new cell may get an archive from `settings` that not all members use. No file can
    /// set it, because the file may be older than a move of the archive.
    #[serde(skip)]
    pub allows_other_archive: bool,
}

/// One `[[nodes]]` entry of a topology file.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TopologyNode {
    /// Where clients reach the node.
    pub address: Address,
    /// The node's failure domain.
    pub zone: String,
    /// Where peers reach the node. The default is the next unused port on the same host.
    pub peer_address: Option<Address>,
    /// The port of the HTTP endpoints. The default is the next unused port after the peer ports.
    pub metrics_port: Option<u16>,
    /// The node's cell, from 0. It is given for every node or for none.
    pub cell: Option<usize>,
    /// An absolute path on the node's host. The default is `data` in the node's directory.
    pub data_directory: Option<PathBuf>,
    /// A memory-backed directory on the node's host, in which the node gets a directory of its own.
    pub runtime_root: Option<PathBuf>,
}

/// A [`TopologyNode`] with its cell and ports decided.
#[derive(Debug, Clone)]
pub(crate) struct Placement {
    pub(crate) cell: usize,
    pub(crate) zone: String,
    pub(crate) address: Address,
    pub(crate) peer_address: Address,
    pub(crate) metrics_port: u16,
    pub(crate) listen_ips: ListenIps,
    pub(crate) data_directory: Option<PathBuf>,
    pub(crate) runtime_root: Option<PathBuf>,
}

impl TopologyNode {
    /// Creates a node with default ports, cell and directories.
    pub fn new(address: Address, zone: &str) -> Self {
        Self {
            address,
            zone: zone.to_owned(),
            peer_address: None,
            metrics_port: None,
            cell: None,
            data_directory: None,
            runtime_root: None,
        }
    }

    fn validate(&self) -> Result<(), InputError> {
        validate_absolute("data_directory", self.data_directory.as_deref())?;
        validate_absolute("runtime_root", self.runtime_root.as_deref())
    }
}

impl Topology {
    /// Reads the topology file at `path`.
    pub fn load(path: &Path) -> Result<Self, ClusterError> {
        read_toml(path)
    }

    /// Builds cells of 2+2+1 nodes on loopback, where the zone with one node rotates.
    pub(crate) fn build_loopback(node_count: usize, base_port: u16) -> Result<Self, InputError> {
        validate_node_count(node_count)?;
        let base_port_max = usize::from(u16::MAX) + 1 - 3 * node_count;
        if !(1..=base_port_max).contains(&usize::from(base_port)) {
            let reason = format!(
                "{base_port} is not between 1 and {base_port_max}; each node uses 3 ports from it"
            );
            return Err(InputError::new("base-port", reason));
        }
        let build_node = |index: usize| {
            let cell = index / CELL_SIZE;
            let zone = LOOPBACK_ZONES[(cell + index % CELL_SIZE / 2) % LOOPBACK_ZONES.len()];
            let address = Address::on_loopback(base_port + index as u16);
            TopologyNode { cell: Some(cell), ..TopologyNode::new(address, zone) }
        };
        Ok(Self { nodes: (0..node_count).map(build_node).collect(), ..Self::default() })
    }

    /// Decides every node's cell and ports. The manifest's validation checks the result.
    pub(crate) fn compute_placements(&self) -> Result<Vec<Placement>, InputError> {
        validate_node_count(self.nodes.len())?;
        self.nodes.iter().try_for_each(TopologyNode::validate)?;
        self.validate_zones()?;
        let mut ports = PortAllocator::new(&self.nodes)?;
        let mut peer_addresses = Vec::new();
        for TopologyNode { address, peer_address, .. } in &self.nodes {
            peer_addresses.push(match peer_address {
                Some(peer_address) => peer_address.clone(),
                None => address.with_port(ports.allocate_port(address.host())?),
            });
        }
        let mut placements = Vec::new();
        for ((node, peer_address), cell) in
            self.nodes.iter().zip(peer_addresses).zip(self.assign_cells()?)
        {
            placements.push(Placement {
                cell,
                zone: node.zone.clone(),
                address: node.address.clone(),
                peer_address,
                metrics_port: match node.metrics_port {
                    Some(port) => port,
                    None => ports.allocate_port(node.address.host())?,
                },
                listen_ips: ListenIps::default(),
                data_directory: node.data_directory.clone(),
                runtime_root: node.runtime_root.clone(),
            });
        }
        Ok(placements)
    }

    fn validate_zones(&self) -> Result<(), InputError> {
        let zones = count_zone_nodes(self.nodes.iter().map(|node| node.zone.as_str()))?;
        let total_count = self.nodes.len();
        let limit = total_count / CELL_SIZE * (QUORUM - 1);
        match zones.iter().find(|(_, node_count)| *node_count > limit) {
            None => Ok(()),
            Some((zone, node_count)) => Err(InputError::new(
                "zone",
                format!(
                    "{zone:?} has {node_count} of {total_count} nodes, so it would hold a \
                     majority of a cell; the limit is {limit}"
                ),
            )),
        }
    }

    fn assign_cells(&self) -> Result<Vec<usize>, InputError> {
        let cell_count = self.nodes.len() / CELL_SIZE;
        if self.nodes.iter().any(|node| node.cell.is_some()) {
            let get_cell = |node: &TopologyNode| {
                node.cell.filter(|cell| *cell < cell_count).ok_or_else(|| {
                    let reason = format!(
                        "the node at {} needs a cell below {cell_count}; give one for every \
                         node or for none",
                        node.address
                    );
                    InputError::new("cell", reason)
                })
            };
            return self.nodes.iter().map(get_cell).collect();
        }
        // Round-robin in zone order spreads each zone evenly over the cells.
        let mut node_indexes: Vec<usize> = (0..self.nodes.len()).collect();
        node_indexes.sort_by_key(|index| &self.nodes[*index].zone);
        let mut cells = vec![0; self.nodes.len()];
        for (rank, node_index) in node_indexes.into_iter().enumerate() {
            cells[node_index] = rank % cell_count;
        }
        Ok(cells)
    }
}

/// Allocates, on each host, the ports above all that the topology names there.
struct PortAllocator<'a> {
    highest_ports: HashMap<&'a str, u16>,
}

impl<'a> PortAllocator<'a> {
    fn new(nodes: &'a [TopologyNode]) -> Result<Self, InputError> {
        let mut endpoints = Vec::new();
        for TopologyNode { address, peer_address, metrics_port, .. } in nodes {
            endpoints.push((address.host(), address.port()));
            endpoints.extend(peer_address.iter().map(|peer| (peer.host(), peer.port())));
            endpoints.extend(metrics_port.map(|port| (address.host(), port)));
        }
        endpoints.sort_unstable();
        if let Some(pair) = endpoints.windows(2).find(|pair| pair[0] == pair[1]) {
            let (host, port) = pair[0];
            return Err(InputError::new("address", format!("{host}:{port} is used twice")));
        }
        Ok(Self { highest_ports: endpoints.into_iter().collect() })
    }

    fn allocate_port(&mut self, host: &str) -> Result<u16, InputError> {
        let port = self.highest_ports.get_mut(host).expect("every host has a client port");
        *port = port.checked_add(1).ok_or_else(|| {
            let reason =
                format!("{host} has no port above {port}; set peer_address and metrics_port");
            InputError::new("address", reason)
        })?;
        Ok(*port)
    }
}

/// Validates the zone of each node, and returns each zone's number of nodes.
pub(crate) fn count_zone_nodes<'a>(
    node_zones: impl Iterator<Item = &'a str>,
) -> Result<Vec<(&'a str, usize)>, InputError> {
    let mut zones = BTreeMap::new();
    for zone in node_zones {
        Identifier::parse("zone", zone)?;
        let mut key = zone.to_lowercase();
        key.retain(|character| character.is_alphanumeric() || character.is_ascii_graphic());
        let (spelling, node_count) = zones.entry(key).or_insert((zone, 0));
        // Two spellings of one zone would hide a majority in it.
        if *spelling != zone {
            let reason = format!(
                "{spelling:?} and {zone:?} differ only in case, spaces or invisible characters"
            );
            return Err(InputError::new("zone", reason));
        }
        *node_count += 1;
    }
    Ok(zones.into_values().collect())
}

pub(crate) fn validate_node_count(node_count: usize) -> Result<(), InputError> {
    let node_count_max = CELL_SIZE * usize::from(SHARD_COUNT_MAX);
    if (CELL_SIZE..=node_count_max).contains(&node_count) && node_count.is_multiple_of(CELL_SIZE) {
        return Ok(());
    }
    let reason = format!(
        "{node_count} is not a multiple of {CELL_SIZE} between {CELL_SIZE} and {node_count_max}"
    );
    Err(InputError::new("nodes", reason))
}

fn validate_absolute(field: &'static str, path: Option<&Path>) -> Result<(), InputError> {
    match path {
        Some(path) if path.is_relative() => {
            Err(InputError::new(field, format!("{path:?} is not an absolute path")))
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_topology(zones: &str) -> Topology {
        let build_node = |(index, zone): (usize, char)| {
            let address = format!("host-{index}.example:7400").parse().unwrap();
            TopologyNode::new(address, &zone.to_string())
        };
        let nodes = zones.chars().enumerate().map(build_node).collect();
        Topology { nodes, ..Topology::default() }
    }

    fn list_cell_zones(topology: &Topology) -> Vec<String> {
        let mut cells = vec![String::new(); topology.nodes.len() / CELL_SIZE];
        for placement in topology.compute_placements().unwrap() {
            cells[placement.cell] += &placement.zone;
        }
        cells
    }

    fn get_error(topology: &Topology) -> String {
        topology.compute_placements().unwrap_err().to_string()
    }

    #[test]
    fn single_node_zone_rotates() {
        let loopback = Topology::build_loopback(15, 7400).unwrap();
        assert_eq!(list_cell_zones(&loopback), ["aabbc", "bbcca", "ccaab"]);
        assert_eq!(
            list_cell_zones(&build_topology("aaaaabbbbbccccc")),
            ["aabbc", "aabcc", "abbcc"]
        );
    }

    #[test]
    fn peer_and_metrics_ports_follow_all_client_ports() {
        let placements = Topology::build_loopback(10, 7400).unwrap().compute_placements().unwrap();
        for (placement, port) in placements.iter().zip(7400..) {
            assert_eq!(placement.address.port(), port);
            assert_eq!(placement.peer_address.port(), port + 10);
            assert_eq!(placement.metrics_port, port + 20);
        }
    }

    #[test]
    fn base_port_keeps_every_port_in_range() {
        assert!(Topology::build_loopback(5, 65521).unwrap().compute_placements().is_ok());
        assert_eq!(Topology::build_loopback(5, 65522).unwrap_err().field, "base-port");
        assert_eq!(Topology::build_loopback(5, 0).unwrap_err().field, "base-port");
    }

    #[test]
    fn invalid_topologies_are_rejected() {
        assert!(get_error(&build_topology("aaabc")).contains("\"a\" has 3 of 5 nodes"));
        assert!(get_error(&build_topology("aaAbc")).contains("differ only in case"));
        assert!(get_error(&build_topology("aabb")).contains("4 is not a multiple of 5"));

        let mut topology = build_topology("aabbc");
        topology.nodes[0].cell = Some(0);
        assert!(get_error(&topology).contains("host-1.example:7400 needs a cell"));

        let mut topology = build_topology("aabbc");
        topology.nodes[0].metrics_port = Some(7400);
        assert!(get_error(&topology).contains("host-0.example:7400 is used twice"));
    }
}
