//! The hosts of a cluster, as the directory's copies of the chain and of the rosters list them.
//!
//! The cells hold the configuration. Both copies only grow, so an outdated directory catches up.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;

use freshledger_client::{HOSTS_FILE, HostList, TrustedManifest};
use freshledger_protocol::limits::FIRST_EPOCH;
use freshledger_protocol::{
    Enrollment, HostRole, IDENTITY_ID_STEP, InputError, Manifest, Member, NodeId,
};
use freshledger_transport::{LEARNERS_FILE, TextFile};
use freshledger_wire::{Endpoint, LearnerList, NodeLocation, SignedLearnerList};
use serde::Serialize;

use crate::directory::{DirectoryLock, MANIFEST_FILE, build_unknown_node_error};
use crate::error::WithPath;
use crate::files::is_present;
use crate::{ClusterDirectory, ClusterError};

/// What a host does now.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CurrentRole {
    /// One of its identities is a member of a cell.
    Voter,
    /// It serves a cell's clients, and has no identity.
    Learner,
    /// A cell may admit its next identity.
    Spare,
    /// It merges clients' calls, and has no data.
    Gateway,
}

impl fmt::Display for CurrentRole {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// One installed node.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Host {
    /// Its first id, which also names its directory.
    pub id: NodeId,
    /// What it does.
    pub role: CurrentRole,
    /// The index of its cell. A gateway has none, and neither has an empty spare.
    pub cell: Option<usize>,
    /// Its failure domain.
    pub zone: String,
    /// `host:port` for clients.
    pub address: String,
    /// `host:port` for other nodes.
    pub peer_address: String,
}

impl Host {
    fn from_location(location: NodeLocation, role: CurrentRole) -> Self {
        let NodeLocation { id, cell, zone, address, peer_address } = location;
        Self { id: id.to_host(), role, cell: Some(cell), zone, address, peer_address }
    }

    /// Returns the host of `enrollment` as it is while it holds no seat in `manifest`.
    pub(crate) fn from_enrollment(enrollment: &Enrollment, manifest: &Manifest) -> Self {
        let Enrollment { host: id, zone, address, peer_address, role, .. } = enrollment.clone();
        let (role, cell) = match role {
            HostRole::Voter | HostRole::Spare(None) => (CurrentRole::Spare, None),
            HostRole::Spare(cell) => (CurrentRole::Spare, cell),
            HostRole::Learner(cell) => (CurrentRole::Learner, Some(cell)),
            HostRole::Gateway => (CurrentRole::Gateway, None),
        };
        let cell = cell.map(|cell| cell as usize).or_else(|| manifest.find_host_cell(id));
        Self { id, role, cell, zone, address, peer_address }
    }
}

impl From<&Host> for Endpoint {
    fn from(host: &Host) -> Self {
        Self { id: host.id, zone: host.zone.clone(), address: host.address.clone() }
    }
}

impl ClusterDirectory {
    /// Reads the directory's copy of the enrollments and removals.
    pub fn load_hosts(&self) -> Result<HostList, ClusterError> {
        let path = self.path.join(HOSTS_FILE);
        Ok(if is_present(&path)? { HostList::load(&path)? } else { HostList::default() })
    }

    /// Reads the list of learners from before format 5.
    pub fn load_learners(&self) -> Result<LearnerList, ClusterError> {
        let path = self.path.join(LEARNERS_FILE);
        if !is_present(&path)? {
            return Ok(LearnerList::new(self.root_key.to_cluster_id()));
        }
        LearnerList::open(&SignedLearnerList::load(&path)?, &self.root_key)
            .cloned()
            .with_path(&path)
    }

    /// Lists the enrolled learners, and those of [`Self::load_learners`] that are not removed.
    pub fn list_learners(&self) -> Result<Vec<NodeLocation>, ClusterError> {
        Ok(self.load_hosts()?.list_learners(Some(&self.load_learners()?)))
    }

    /// Adds `hosts` to the directory's copy.
    pub(crate) fn store_hosts(&self, hosts: &HostList) -> Result<(), ClusterError> {
        let _lock = self.lock_copies()?;
        let stored = self.load_hosts()?;
        let mut merged = stored.clone();
        merged.merge_hosts(hosts);
        if merged != stored {
            merged.save(&self.path.join(HOSTS_FILE))?;
        }
        Ok(())
    }

    /// Adds what `manifest` has to the directory's copy, and returns that.
    pub(crate) fn store_manifest(
        &self,
        manifest: &TrustedManifest,
    ) -> Result<TrustedManifest, ClusterError> {
        let (_lock, path) = (self.lock_copies()?, self.path.join(MANIFEST_FILE));
        let stored = self.load_manifest()?;
        let merged = stored.merge(manifest).with_path(&path)?;
        if merged != stored {
            merged.signed().save(&path)?;
        }
        Ok(merged)
    }

    /// Waits for the short lock under which any command, even `status`, may replace those copies.
    pub(crate) fn lock_copies(&self) -> Result<DirectoryLock, ClusterError> {
        let file = File::open(&self.path).with_path(&self.path)?;
        file.lock().map(|()| DirectoryLock(file)).with_path(&self.path)
    }

    /// Lists the hosts of the members of `manifest`, and the learners, spares and gateways, in
    /// ascending order of id.
    pub fn list_nodes(&self, manifest: &Manifest) -> Result<Vec<Host>, ClusterError> {
        Ok(list_hosts(manifest, &self.load_hosts()?, &self.load_learners()?))
    }

    /// Lists the ids of [`Self::list_nodes`] for the directory's manifest.
    pub fn list_node_ids(&self) -> Result<Vec<NodeId>, ClusterError> {
        Ok(self.list_nodes(&*self.load_manifest()?)?.iter().map(|node| node.id).collect())
    }

    /// Returns an id above those of all hosts that this directory knows.
    pub(crate) fn compute_unused_host_id(
        &self,
        manifest: &Manifest,
    ) -> Result<NodeId, ClusterError> {
        let (hosts, learners) = (self.load_hosts()?, self.load_learners()?);
        let members = manifest.list_cells().flat_map(|cell| cell.list_members_since(FIRST_EPOCH));
        let recorded = hosts.enrollments.keys().chain(hosts.removals.keys()).copied();
        let ids = members.map(|member| member.id.to_host()).chain(recorded);
        let last_id = ids.fold(learners.last_node_id, NodeId::max);
        // The margin is for the ids of a restore, which replaces every member.
        InputError::check_limit("id", last_id.0 as usize, "hosts", IDENTITY_ID_STEP as usize / 2)?;
        Ok(NodeId(last_id.0 + 1))
    }
}

pub(crate) fn list_hosts(
    manifest: &Manifest,
    hosts: &HostList,
    learners: &LearnerList,
) -> Vec<Host> {
    let removals_only;
    let hosts = match manifest.is_chained {
        true => hosts,
        // After a restore of a backup from before format 5, no cell has an enrollment.
        false => {
            removals_only = HostList { removals: hosts.removals.clone(), ..HostList::default() };
            &removals_only
        }
    };
    let learners = hosts.list_learners(Some(learners)).into_iter();
    let learners = learners.map(|learner| Host::from_location(learner, CurrentRole::Learner));
    let enrolled = hosts.list_hosts().filter(|enrollment| match enrollment.role {
        // Before its first seat it is the successor in an unfinished replacement.
        HostRole::Voter if manifest.find_host_cell(enrollment.host).is_none() => false,
        HostRole::Voter | HostRole::Spare(_) => list_unused_ids(enrollment, manifest).count() > 0,
        HostRole::Learner(_) | HostRole::Gateway => true,
    });
    let voters = manifest.list_cells().enumerate().flat_map(|(index, cell)| {
        let locations = cell.members.iter().map(move |it| NodeLocation::from_member(it, index));
        locations.map(|location| Host::from_location(location, CurrentRole::Voter))
    });
    let all = learners.chain(enrolled.map(|it| Host::from_enrollment(it, manifest))).chain(voters);
    BTreeMap::from_iter(all.map(|host| (host.id, host))).into_values().collect()
}

/// Iterates over the identities of `enrollment` that follow its last one in `manifest`.
pub(crate) fn list_unused_ids(
    enrollment: &Enrollment,
    manifest: &Manifest,
) -> impl Iterator<Item = NodeId> + use<> {
    let members = manifest.list_cells().flat_map(|cell| cell.list_members_since(FIRST_EPOCH));
    let used_id = members.map(|it| it.id).filter(|id| id.to_host() == enrollment.host).max();
    let has_identities = matches!(enrollment.role, HostRole::Voter | HostRole::Spare(_));
    let ids = (enrollment.host.0..=enrollment.last_id.0).step_by(IDENTITY_ID_STEP as usize);
    ids.map(NodeId).filter(move |id| has_identities && Some(*id) > used_id)
}

/// Returns the member that runs on the host of `node`, and the index of its cell.
pub(crate) fn find_seat(manifest: &Manifest, node: NodeId) -> Option<(usize, &Member)> {
    manifest.list_cells().enumerate().find_map(|(index, cell)| {
        Some((index, cell.members.iter().find(|member| member.id.to_host() == node.to_host())?))
    })
}

pub(crate) fn get_node(nodes: &[Host], node: NodeId) -> Result<&Host, InputError> {
    nodes
        .iter()
        .find(|host| host.id == node.to_host())
        .ok_or_else(|| build_unknown_node_error(node))
}
