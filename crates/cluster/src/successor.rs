//! The addresses, directories and settings of a node that replaces another.

use std::collections::BTreeSet;
use std::path::Path;

use freshledger_protocol::{InputError, Manifest, Member, NodeId};
use freshledger_server::NodeConfig;
use freshledger_wire::NodeLocation;

use crate::directory::get_member;
use crate::files::{is_present, read_toml};
use crate::listen_ips::ListenIps;
use crate::ports::probe_address;
use crate::topology::{Placement, count_zone_nodes};
use crate::{Address, ClusterDirectory, ClusterError};

/// Where a successor runs.
#[derive(Debug, Clone, Default)]
pub struct SuccessorOptions {
    /// The default is a free port on loopback, and the retired node's address on a real host.
    pub address: Option<Address>,
    /// The default is a free port on loopback, and the port after `address` on a real host.
    pub peer_address: Option<Address>,
    /// The default is the retired node's zone.
    pub zone: Option<String>,
    /// A learner of the same cell, whose addresses, zone and data the successor takes over.
    pub learner: Option<NodeId>,
}

impl SuccessorOptions {
    /// Fails if an earlier run, or the cell itself, has chosen a `successor` that differs from these.
    pub(crate) fn require_match(&self, successor: &Member) -> Result<(), ClusterError> {
        for (field, requested, signed) in [
            ("address", self.address.as_ref().map(Address::to_string), &successor.address),
            (
                "peer-address",
                self.peer_address.as_ref().map(Address::to_string),
                &successor.peer_address,
            ),
            ("zone", self.zone.clone(), &successor.zone),
        ] {
            if requested.is_some_and(|requested| requested != *signed) {
                let reason = format!(
                    "the successor is node {} with {signed:?}; to change that, replace it too",
                    successor.id.to_host()
                );
                return Err(InputError::new(field, reason).into());
            }
        }
        Ok(())
    }
}

impl ClusterDirectory {
    pub(crate) fn compute_successor_placement(
        &self,
        manifest: &Manifest,
        retired: NodeId,
        options: &SuccessorOptions,
    ) -> Result<Placement, ClusterError> {
        let member = get_member(manifest, retired)?;
        if let Some(learner) = options.learner {
            return self.load_learner_placement(manifest, retired, learner);
        }
        let old_address: Address = member.address.parse()?;
        // Unlike `NodeConfig::load`, this leaves relative paths relative.
        let old_config = read_toml::<NodeConfig>(&self.node_config_path(retired)).ok();
        let address = options.address.as_ref().unwrap_or(&old_address);
        let is_local = address.is_loopback();
        let keeps_address = *address == old_address && (options.address.is_some() || !is_local);
        let (address, peer_address, metrics_port) = match &old_config {
            Some(config) if keeps_address => (
                address.clone(),
                member.peer_address.parse()?,
                config.metrics_listen_address.port(),
            ),
            _ => self.allocate_addresses(manifest, address, options)?,
        };
        let peer_address = options.peer_address.clone().unwrap_or(peer_address);
        let listen_ips = match old_config.as_ref().map(ListenIps::from_config) {
            Some(ips) => {
                let old_peer_address: Address = member.peer_address.parse()?;
                let keeps_hosts = address.host() == old_address.host()
                    && peer_address.host() == old_peer_address.host();
                if keeps_hosts { ips } else { ips.map_to_host(&address, &peer_address) }
            }
            None => self.load_newest_listen_ips(manifest)?.map_to_host(&address, &peer_address),
        };
        let old_config = old_config.filter(|_| is_local == old_address.is_loopback());
        let old_config = old_config.as_ref();
        let data_directory = old_config.map(|config| config.data_directory.clone());
        Ok(Placement {
            cell: manifest.find_node_cell(retired).expect("a member has a cell"),
            zone: validate_zone(manifest, options.zone.as_ref().unwrap_or(&member.zone))?,
            address,
            peer_address,
            metrics_port,
            listen_ips,
            // On this machine the retired node still uses its data directory.
            data_directory: data_directory.filter(|_| !is_local),
            runtime_root: old_config
                .and_then(|it| it.runtime_directory.parent())
                .map(Path::to_owned),
        })
    }

    /// Returns the restrictions of the newest member whose configuration is here.
    pub(crate) fn load_newest_listen_ips(
        &self,
        manifest: &Manifest,
    ) -> Result<ListenIps, ClusterError> {
        let member = self.list_configured_members(manifest)?.pop();
        let config = member.map(|it| self.load_node_config(it)).transpose()?;
        Ok(config.as_ref().map(ListenIps::from_config).unwrap_or_default())
    }

    fn load_learner_placement(
        &self,
        manifest: &Manifest,
        retired: NodeId,
        learner: NodeId,
    ) -> Result<Placement, ClusterError> {
        let (list, cell) = (self.list_learners()?, manifest.find_node_cell(retired));
        let Some(location) = list.iter().find(|it| it.id == learner && Some(it.cell) == cell)
        else {
            let reason = format!("{learner} is not a learner in the cell of node {retired}");
            return Err(InputError::new("learner", reason).into());
        };
        self.load_placement(location, learner)
    }

    /// Combines `location` with the directories, the interfaces and the metrics port of `configured_node`.
    pub(crate) fn load_placement(
        &self,
        location: &NodeLocation,
        configured_node: NodeId,
    ) -> Result<Placement, ClusterError> {
        let config = read_toml::<NodeConfig>(&self.node_config_path(configured_node))?;
        let (address, peer_address) = (location.address.parse()?, location.peer_address.parse()?);
        let mut listen_ips = ListenIps::from_config(&config);
        if configured_node.to_host() != location.id.to_host() {
            listen_ips = listen_ips.map_to_host(&address, &peer_address);
        }
        Ok(Placement {
            cell: location.cell,
            zone: location.zone.clone(),
            address,
            peer_address,
            listen_ips,
            metrics_port: config.metrics_listen_address.port(),
            runtime_root: config.runtime_directory.parent().map(Path::to_owned),
            data_directory: Some(config.data_directory),
        })
    }

    /// Returns a client address, a peer address and a metrics port on the host of `address`.
    fn allocate_addresses(
        &self,
        manifest: &Manifest,
        address: &Address,
        options: &SuccessorOptions,
    ) -> Result<(Address, Address, u16), ClusterError> {
        let is_local = address.is_loopback();
        let used_ports = self.list_used_ports(manifest, address)?;
        let is_bindable =
            |port| !is_local || probe_address(address.with_port(port).to_listen_address()).is_ok();
        let is_free = |port: &u16| !used_ports.contains(port) && is_bindable(*port);
        let mut requested = options.address.iter().chain(&options.peer_address);
        if let Some(used) = requested.find(|it| it.is_loopback() && !is_free(&it.port())) {
            return Err(InputError::new("address", format!("{used} is in use")).into());
        }
        let peer_port = options.peer_address.as_ref().map(Address::port);
        let mut ports = (address.port()..=u16::MAX).skip(1).filter(|port| Some(*port) != peer_port);
        let mut allocate_port = || {
            let reason = format!("too few ports are free above {address}");
            ports.find(is_free).ok_or_else(|| InputError::new("address", reason))
        };
        let needs_port = is_local && options.address.is_none();
        let client_port = if needs_port { allocate_port()? } else { address.port() };
        Ok((address.with_port(client_port), address.with_port(allocate_port()?), allocate_port()?))
    }

    /// Lists the ports of all nodes, running or not, that were ever on the host of `address`.
    pub(crate) fn list_used_ports(
        &self,
        manifest: &Manifest,
        address: &Address,
    ) -> Result<BTreeSet<u16>, ClusterError> {
        let replacements = manifest.cells.iter().flat_map(|cell| &cell.replacements);
        let mut ports = BTreeSet::new();
        let retired = replacements.map(|it| it.retired.clone());
        let retired = retired.map(|it| (it.id, it.address, it.peer_address));
        let hosts =
            self.list_nodes(manifest)?.into_iter().map(|it| (it.id, it.address, it.peer_address));
        for (id, other, peer_address) in hosts.chain(retired) {
            let other: Address = other.parse()?;
            if other.shares_ports_with(address) {
                ports.extend([other.port(), peer_address.parse::<Address>()?.port()]);
                ports.extend(self.load_node_config(id).map(|it| it.metrics_listen_address.port()));
            }
        }
        Ok(ports)
    }

    /// Returns the tables of the configuration of `node`, or none if it was moved to its host.
    pub(crate) fn load_node_settings(&self, node: NodeId) -> Result<toml::Table, ClusterError> {
        let path = self.node_config_path(node);
        let config: toml::Table =
            if is_present(&path)? { read_toml(&path)? } else { toml::Table::new() };
        Ok(config.into_iter().filter(|(_, value)| value.is_table()).collect())
    }
}

fn validate_zone(manifest: &Manifest, zone: &str) -> Result<String, InputError> {
    count_zone_nodes(manifest.members().map(|member| member.zone.as_str()).chain([zone]))?;
    Ok(zone.to_owned())
}
