//! Replaces every member of a stopped cluster by one that holds a backup.
//!
//! Saving the directory's manifest commits a restore. No client or member holds the new manifest
//! before that, so an interrupted restore can be repeated. After the commit, the new members may
//! have been deployed, so the repeated command starts yet another generation.

use std::fs;
use std::path::PathBuf;

use freshledger_client::{HostList, TrustedManifest};
use freshledger_protocol::{
    FormatVersion, Head, Manifest, MovePhase, NodeId, SignedManifest, encode,
};
use freshledger_server::NodeConfig;
use freshledger_transport::{FileAccess, PrivateKey, TextFile, write_file_atomically};
use freshledger_wire::NodeLocation;

use super::VerifiedBackup;
use super::archive_name::ArchiveName;
use super::comparison::OBSERVED_HEADS_FILE;
use super::generation::RestoredData;
use super::interrupted_build::{mark_build, unmark_build};
use crate::directory::{MANIFEST_FILE, NEXT_MANIFEST_FILE, NODES_DIRECTORY};
use crate::error::WithPath;
use crate::files::{
    is_present, read_toml, remove_file_durably, require_empty_directory, write_toml,
};
use crate::generation::Successor;
use crate::inventory::list_hosts;
use crate::lifecycle::require_loopback;
use crate::node_files::DATA_DIRECTORY;
use crate::{ClusterDirectory, ClusterError, CurrentRole};

/// Exists from just before the commit until the nodes' and clients' directories have the manifest.
const MARKER_FILE: &str = "restore.pending";

/// The result of [`ClusterDirectory::restore_backup`].
#[derive(Debug)]
pub struct RestoreSummary {
    /// The manifest of the new generation.
    pub manifest: Manifest,
    /// The head files in the directory that prove the loss of a write.
    pub newer_head_files: Vec<PathBuf>,
}

impl ClusterDirectory {
    /// Starts a new generation at `backup`, and deletes the old members' keys in this directory.
    ///
    /// **The caller asserts that every other copy of those keys is destroyed**, and that the
    /// `destroyed_nodes`, whose hosts need not answer, will never run again.
    pub fn restore_backup(
        &self,
        backup: &VerifiedBackup,
        destroyed_nodes: &[NodeId],
    ) -> Result<RestoreSummary, ClusterError> {
        let _lock = self.lock_subdirectory(NODES_DIRECTORY)?;
        let previous = self.select_newest_manifest(Some(backup.heads.manifest()))?;
        // This directory may be older than the backup.
        self.store_hosts(backup.cross_shard.get_hosts())?;
        self.require_stopped(&previous, self.list_nodes(&previous)?, destroyed_nodes)?;
        let directories = self.list_local_data_directories(&previous)?;
        directories.iter().try_for_each(|it| self.move_interrupted_build(it))?;
        if self.is_committed(&previous, backup)? {
            return self.start_generation(&previous, backup, build_marker(&previous, backup));
        }
        directories.iter().try_for_each(|it| require_empty_directory(it))?;
        self.start_generation(&previous, backup, Vec::new())
    }

    /// Fails if this directory lacks a key or a configuration that a restore of `backup` needs.
    /// It signs and changes nothing.
    pub fn validate_restore(&self, backup: &VerifiedBackup) -> Result<(), ClusterError> {
        self.load_root_private_key()?;
        self.replace_all_members(&*self.select_newest_manifest(Some(backup.heads.manifest()))?)
            .map(drop)
    }

    /// Replaces the members of `previous` by ones that hold `backup`. `committed_marker` is that of
    /// `previous` if an interrupted restore has committed it, which stays true until this one's commit.
    pub(super) fn start_generation(
        &self,
        previous: &Manifest,
        backup: &VerifiedBackup,
        committed_marker: Vec<u8>,
    ) -> Result<RestoreSummary, ClusterError> {
        let root = self.load_root_private_key()?;
        let (mut manifest, mut successors) = self.replace_all_members(previous)?;
        // Only a rehearsal's manifest can begin below the backup's epochs.
        while !exceeds_epochs(&manifest, backup) {
            (manifest, successors) = self.replace_all_members(&manifest)?;
        }
        // Clients from the time of an older backup cannot decode a chained manifest.
        manifest.is_chained = (manifest.is_chained || backup.heads.manifest().is_chained)
            && backup.cross_shard.get_format_version() >= FormatVersion::V5;
        // An incomplete shard may lack a move out of a folder whose deletion another shard has.
        manifest.has_unconfirmed_recovery = manifest.is_chained
            && (backup.heads.manifest().has_unconfirmed_recovery
                || !backup.get_incomplete_shards().is_empty());
        manifest.validate()?;
        if let MovePhase::Copying(cell) = &previous.move_phase {
            self.discard_cell(cell)?;
        }
        let signed = SignedManifest::new(manifest.clone(), &root.to_signing_key());
        let trusted =
            TrustedManifest::open(&self.root_key, signed.clone()).with_path(&self.path)?;
        let mut hosts = self.load_hosts()?;
        successors.iter().for_each(|it| hosts.insert_enrollment(&it.node.sign_enrollment(&root)));
        for host in self.list_displaced_hosts(&manifest)? {
            hosts.removals.insert(host, self.sign_removal(host)?);
        }
        let generation =
            RestoredData { backup, hosts: &hosts, manifest: &trusted, root: root.to_signing_key() };
        let archive_name = ArchiveName::new(manifest.version, &successors[0].node.to_member());
        for (cell_index, cell) in manifest.cells.iter().enumerate() {
            let members = successors.iter().filter(|it| it.node.placement.cell == cell_index);
            let configs = members
                .map(|member| self.write_restored_files(member, &root, &signed, &archive_name));
            let configs = configs.collect::<Result<Vec<_>, _>>()?;
            for config in &configs {
                if config.data_directory != self.node_directory(config.id).join(DATA_DIRECTORY) {
                    mark_build(&config.data_directory, &manifest)?;
                }
            }
            generation.build_cell(cell, &configs)?;
        }
        self.update_host_archives(&manifest, &hosts, &archive_name)?;
        hosts.removals.keys().try_for_each(|host| self.decommission_node(*host))?;
        for replacement in manifest.cells.iter().flat_map(|cell| &cell.replacements) {
            self.delete_identity(replacement.retired.id)?;
        }
        self.save_restored_heads(&manifest, &backup.heads)?;
        self.save_restored_fences(backup)?;
        let time_ms = backup.find_last_timestamp_ms();
        let losses = manifest.shards().iter().map(|shard| (shard, time_ms));
        self.update_losses(|it| it.set_unconfirmed_losses(losses))?;
        let marker = [build_marker(&trusted, backup), committed_marker].concat();
        write_file_atomically(&self.path.join(MARKER_FILE), &marker, FileAccess::Private)?;
        // This also ends an unfinished replacement, whose manifest the new one extends.
        self.lock_copies().and_then(|_lock| Ok(signed.save(&self.path.join(MANIFEST_FILE))?))?;
        let newer_head_files = self
            .list_newer_head_files(&Vec::from_iter(backup.heads.heads().iter().map(|it| **it)))?;
        self.finish_commit(&trusted)?;
        Ok(RestoreSummary { manifest, newer_head_files })
    }

    /// Returns whether an interrupted restore of `backup` has committed `manifest`, and none of its
    /// members has run here since. Their data directories here then hold only `backup`.
    fn is_committed(
        &self,
        manifest: &TrustedManifest,
        backup: &VerifiedBackup,
    ) -> Result<bool, ClusterError> {
        let path = self.path.join(MARKER_FILE);
        if !is_present(&path)? {
            return Ok(false);
        }
        let (marker, expected) =
            (fs::read(&path).with_path(&path)?, build_marker(manifest, backup));
        Ok((marker.starts_with(&expected) || marker.ends_with(&expected))
            && manifest.members().all(|member| !self.has_hosted_node(member.id)))
    }

    fn list_local_data_directories(
        &self,
        manifest: &Manifest,
    ) -> Result<Vec<PathBuf>, ClusterError> {
        let nodes = self.list_nodes(manifest)?;
        let local_nodes = nodes.iter().filter(|node| require_loopback(*node).is_ok());
        let configs = local_nodes.filter_map(|node| self.load_node_config(node.id).ok());
        Ok(configs.map(|config| config.data_directory).collect())
    }

    /// Changes no file, because [`Self::validate_restore`] also calls it.
    fn replace_all_members(
        &self,
        previous: &Manifest,
    ) -> Result<(Manifest, Vec<Successor>), ClusterError> {
        for host in self.list_nodes(previous)?.iter().filter(|it| it.role != CurrentRole::Voter) {
            self.require_current_archive(host.id)?;
        }
        let seats = previous.cells.iter().enumerate().flat_map(|(index, cell)| {
            cell.members.iter().map(move |it| (it.id, NodeLocation::from_member(it, index)))
        });
        // Every cell is built from the backup, so an unfinished move needs no further step.
        self.replace_members(previous, seats)
    }

    /// Returns a configuration whose data directory is empty and on this machine.
    fn write_restored_files(
        &self,
        Successor { node, configured_node }: &Successor,
        root: &PrivateKey,
        manifest: &SignedManifest,
        archive_name: &ArchiveName,
    ) -> Result<NodeConfig, ClusterError> {
        let mut settings = self.load_node_settings(*configured_node)?;
        archive_name.append_to_settings(&mut settings);
        let mut config = self.write_successor_files(node, root, manifest, &settings)?;
        if !node.placement.address.is_loopback() {
            config.data_directory = self.node_directory(node.id).join(DATA_DIRECTORY);
        }
        require_empty_directory(&config.data_directory).map(|()| config)
    }

    /// Lists the hosts whose addresses the members of the restored `manifest` have taken: those of the
    /// old members, and the learner of an unfinished promotion.
    fn list_displaced_hosts(&self, manifest: &Manifest) -> Result<Vec<NodeId>, ClusterError> {
        let retired = manifest.cells.iter().flat_map(|cell| &cell.replacements);
        let retired = retired.map(|it| (it.retired.id.to_host(), it.retired.address.clone()));
        let learners = self.list_learners()?.into_iter().map(|it| (it.id, it.address));
        let is_displaced = |address: &String| manifest.members().any(|it| it.address == *address);
        Ok(retired.chain(learners).filter(|it| is_displaced(&it.1)).map(|it| it.0).collect())
    }

    /// Any other host keeps its id and its configuration, but must use the new generation's archive.
    fn update_host_archives(
        &self,
        manifest: &Manifest,
        hosts: &HostList,
        archive_name: &ArchiveName,
    ) -> Result<(), ClusterError> {
        let chained = Manifest { is_chained: true, ..manifest.clone() };
        let others = list_hosts(&chained, hosts, &self.load_learners()?).into_iter();
        let others = others.filter(|host| host.role != CurrentRole::Voter);
        let paths = others.map(|host| self.node_config_path(host.id));
        for path in paths.filter(|path| path.exists()) {
            let mut config = read_toml(&path)?;
            if archive_name.append_to_settings(&mut config) {
                write_toml(&path, &config)?;
            }
        }
        Ok(())
    }

    /// Performs the remaining steps of a restore that was interrupted after its commit, if any.
    pub(crate) fn finish_interrupted_commit(&self) -> Result<(), ClusterError> {
        let path = self.path.join(MARKER_FILE);
        if !is_present(&path)? {
            return Ok(());
        }
        let (manifest, marker) = (self.load_manifest()?, fs::read(&path).with_path(&path)?);
        if marker.starts_with(&encode(manifest.signed())) {
            let _lock = self.lock_subdirectory(NODES_DIRECTORY)?;
            self.finish_commit(&self.load_manifest()?)?;
        }
        Ok(())
    }

    /// Performs the steps that follow the commit of `manifest`.
    fn finish_commit(&self, manifest: &TrustedManifest) -> Result<(), ClusterError> {
        remove_file_durably(&self.path.join(NEXT_MANIFEST_FILE))?;
        self.record_removals(self.list_displaced_hosts(manifest)?)?;
        self.record_own_enrollments(manifest.members().map(|member| member.id))?;
        for node in self.list_node_ids()? {
            let directory = self.node_directory(node);
            if directory.exists() {
                manifest.signed().save(&directory.join(MANIFEST_FILE))?;
                self.copy_host_lists(&directory)?;
            }
        }
        self.update_clients(manifest)?;
        self.list_local_data_directories(manifest)?.iter().try_for_each(|it| unmark_build(it))?;
        remove_file_durably(&self.path.join(OBSERVED_HEADS_FILE))?;
        remove_file_durably(&self.path.join(MARKER_FILE))
    }
}

/// Identifies the generation that starts with `manifest` at `backup`.
fn build_marker(manifest: &TrustedManifest, backup: &VerifiedBackup) -> Vec<u8> {
    let heads = backup.heads.heads().iter().flat_map(|head| encode::<Head>(head));
    encode(manifest.signed()).into_iter().chain(heads).collect()
}

/// Returns whether every shard has a later epoch in `manifest` than in `backup`.
fn exceeds_epochs(manifest: &Manifest, backup: &VerifiedBackup) -> bool {
    backup.heads.heads().iter().all(|head| {
        manifest
            .cells
            .iter()
            .any(|cell| cell.shards.contains(head.shard) && cell.epoch > head.epoch)
    })
}
