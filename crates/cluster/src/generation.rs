//! The steps that a restore and a recovery share: both give a cell five new members in one manifest.

use std::fs;
use std::path::PathBuf;

use freshledger_client::{ClientConfig, HostList, TrustedManifest, load_cursor};
use freshledger_protocol::{
    Command, Head, InputError, Manifest, MembershipCommand, NodeId, ShardId, Signed, SignedManifest,
};
use freshledger_server::NodeConfig;
use freshledger_transport::{ENROLLMENT_FILE, PrivateKey, TextFile};
use freshledger_wire::{MembershipChange, NodeLocation, Roster};

use crate::cell_changes::list_missing_records;
use crate::directory::{CLIENT_CONFIG_FILE, MANIFEST_FILE};
use crate::error::WithPath;
use crate::files::remove_file_durably;
use crate::node_files::{DATA_DIRECTORY, NewNode};
use crate::{ClusterDirectory, ClusterError};

/// A member of the new generation, and the node whose settings it takes.
pub(crate) struct Successor {
    pub(crate) node: NewNode,
    pub(crate) configured_node: NodeId,
}

impl ClusterDirectory {
    /// Returns the newest chain in this directory, or that of a backup if the directory is an old copy.
    pub(crate) fn select_newest_manifest(
        &self,
        backup_manifest: Option<&TrustedManifest>,
    ) -> Result<TrustedManifest, ClusterError> {
        let mut newest = self.load_manifest()?;
        for other in self.load_next_manifest()?.into_iter().chain(backup_manifest.cloned()) {
            // A restore of a backup from before format 5 succeeds a chained manifest only by its version.
            let has_history = |a: &Manifest, b: &Manifest| {
                a.version >= b.version && a.cells.iter().zip(&b.cells).all(|(a, b)| a.extends(b))
            };
            newest = match newest.merge(&other) {
                _ if has_history(&newest, &other) => newest,
                _ if has_history(&other, &newest) => other,
                result => result.map_err(|_| {
                    let reason =
                        "its manifest and this directory's have different histories of members";
                    InputError::new("backup", reason)
                })?,
            };
        }
        // A cell may have replaced members since the last command. Clients would refuse a manifest without those.
        let hosts = self.list_nodes(&newest)?.into_iter().map(|host| self.node_directory(host.id));
        for directory in hosts.chain(self.list_client_directories()?) {
            if let Ok(held) = self.load_manifest_file(&directory.join(MANIFEST_FILE)) {
                newest = newest.append_links(held.signed().get_links()).unwrap_or(newest);
            }
        }
        Ok(newest)
    }

    /// Replaces the first node of each of `seats` by a new one at the second, and ends any move.
    /// It changes no file.
    pub(crate) fn replace_members(
        &self,
        previous: &Manifest,
        seats: impl IntoIterator<Item = (NodeId, NodeLocation)>,
    ) -> Result<(Manifest, Vec<Successor>), ClusterError> {
        let mut manifest = Manifest { move_phase: Default::default(), ..previous.clone() };
        let mut successors = Vec::new();
        for (member, location) in seats {
            // Only `previous` has the ids of a copying cell.
            let id =
                self.compute_unused_host_id(previous)?.max(self.compute_unused_host_id(&manifest)?);
            if self.has_hosted_node(id) {
                return Err(ClusterError::AlreadyExists { path: self.node_directory(id) });
            }
            let configured_node = self.find_configured_predecessor(previous, location.id)?;
            self.require_current_archive(configured_node)?;
            // The addresses stay, so that a client with an old manifest finds the new one.
            let node = NewNode::generate(id, self.load_placement(&location, configured_node)?);
            manifest = manifest.replace_member(member, node.to_member())?;
            successors.push(Successor { node, configured_node });
        }
        Ok((manifest, successors))
    }

    /// Returns `member`, or else the newest node that it succeeds whose configuration is here.
    fn find_configured_predecessor(
        &self,
        manifest: &Manifest,
        member: NodeId,
    ) -> Result<NodeId, ClusterError> {
        let mut nodes = std::iter::successors(Some(member), |node| {
            let mut replacements = manifest.cells.iter().flat_map(|cell| &cell.replacements);
            Some(replacements.find(|it| it.successor == *node)?.retired.id)
        });
        let node = nodes.find(|node| self.node_config_path(*node).exists());
        node.ok_or("its successor needs this configuration")
            .with_path(&self.node_config_path(member))
    }

    /// Writes the files of `node`, except its data directory and its manifest.
    pub(crate) fn write_successor_files(
        &self,
        node: &NewNode,
        root: &PrivateKey,
        manifest: &SignedManifest,
        settings: &toml::Table,
    ) -> Result<NodeConfig, ClusterError> {
        let own_directory = self.node_directory(node.id).join(DATA_DIRECTORY);
        // Only an interrupted restore can have written it, since no node has run there.
        if own_directory.exists() {
            fs::remove_dir_all(&own_directory).with_path(&own_directory)?;
        }
        let config = self.write_node_files(node, root, manifest, settings)?;
        // Until the commit, a repeated command reuses this epoch, so the node must not be able to start.
        remove_file_durably(&self.node_directory(node.id).join(MANIFEST_FILE)).map(|()| config)
    }

    /// Adds the enrollments in the directories of `nodes` to the directory's copy.
    pub(crate) fn record_own_enrollments(
        &self,
        nodes: impl IntoIterator<Item = NodeId>,
    ) -> Result<(), ClusterError> {
        let paths = nodes.into_iter().map(|node| self.node_directory(node).join(ENROLLMENT_FILE));
        let enrollments = paths.filter(|path| path.exists()).map(|path| Signed::load(&path));
        self.record_enrollments(enrollments.collect::<Result<Vec<_>, _>>()?)
    }

    /// Lists the clients' head files here that have a head beyond one of `heads`, and so prove a loss.
    pub(crate) fn list_newer_head_files(
        &self,
        heads: &[Head],
    ) -> Result<Vec<PathBuf>, ClusterError> {
        let find_newer_file = |directory: PathBuf| {
            let path = ClientConfig::load(directory.join(CLIENT_CONFIG_FILE)).ok()?.head_file;
            let saved = load_cursor(&path, &self.root_key).ok()?;
            let is_exceeded =
                |head: &Head| saved.get_head(head.shard).is_some_and(|it| it.size > head.size);
            heads.iter().any(is_exceeded).then_some(path)
        };
        Ok(self.list_client_directories()?.into_iter().filter_map(find_newer_file).collect())
    }
}

/// Lists what `shard` lacks, if it is an ordering shard with `roster`, to serve the hosts besides its
/// members, and to refuse the old ones.
pub(crate) fn list_roster_commands(
    manifest: &TrustedManifest,
    hosts: &HostList,
    shard: ShardId,
    roster: &Roster,
) -> Vec<Command> {
    let cell_index = manifest.cells.iter().position(|it| it.get_ordering_shard() == shard);
    let has_other_hosts = !roster.enrollments.is_empty()
        || hosts.list_hosts().any(|host| manifest.find_node_cell(host.host).is_none());
    let Some(cell_index) = cell_index.filter(|_| manifest.is_chained && has_other_hosts) else {
        return Vec::new();
    };
    let records = list_missing_records(manifest, hosts, cell_index, &[roster]).into_iter();
    let records = records.filter_map(|change| match change {
        MembershipChange::Enroll(signed) => Some(MembershipCommand::Enroll(signed)),
        MembershipChange::Remove(signed) => Some(MembershipCommand::Remove(signed)),
        _ => None,
    });
    let members = MembershipCommand::Members(manifest.signed().clone());
    [members].into_iter().chain(records).map(Command::from).collect()
}
