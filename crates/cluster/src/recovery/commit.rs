//! Signs a planned recovery, gives its hosts their files, and publishes it.
//!
//! Saving the directory's manifest commits a recovery. No host or client holds that manifest before,
//! so an interrupted command begins again. Afterward, it resumes from the record of the recovery.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_client::TrustedManifest;
use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{FormatVersion, Manifest, MovePhase, NodeId, PublicKey, SignedManifest};
use freshledger_replica::generation::{Generation, ShardPlan};
use freshledger_server::{GENERATION_FILE, GenerationStart};
use freshledger_transport::{FileAccess, PrivateKey, TextFile};

use super::RecoveryPlan;
use super::disks::SURVEY_FILE;
use crate::backfill::UNINDEXED_RECOVERY_FILE;
use crate::directory::{MANIFEST_FILE, NEXT_MANIFEST_FILE, NODES_DIRECTORY};
use crate::files::{is_present, remove_file_durably, rename_durably};
use crate::generation::list_roster_commands;
use crate::lifecycle::require_loopback;
use crate::wait::wait_until_resolved;
use crate::{ClusterDirectory, ClusterError, Host, Launcher};

const RECOVERY_FILE: &str = "recovery.pending";

/// A recovery, from just before its commit until its cells serve.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Recovery {
    /// The indexes of the recovered cells.
    pub cells: BTreeSet<usize>,
    /// For each new member, the host whose address it takes.
    pub predecessors: BTreeMap<NodeId, NodeId>,
    /// The hosts that must not run again with their keys.
    pub removed_hosts: BTreeSet<NodeId>,
    /// The new members' keys, by which the directory's manifest shows the commit.
    member_keys: Vec<PublicKey>,
    /// The predecessors whose disks the new members take.
    surveyed_hosts: BTreeSet<NodeId>,
    starts: Vec<GenerationStart>,
    /// Whether every host's directory has its files.
    is_installed: bool,
}

impl Recovery {
    fn is_committed(&self, manifest: &Manifest) -> bool {
        manifest.members().any(|member| self.member_keys.contains(&member.public_key))
    }
}

impl TextFile for Recovery {
    const LABEL: &str = "freshledger-recovery";
    const ACCESS: FileAccess = FileAccess::Private;
}

impl RecoveryPlan {
    fn get_format_version(&self) -> FormatVersion {
        let surveys = self.disks.surveys.values();
        let leaf_versions =
            surveys.clone().flat_map(|it| it.shards.values()).map(|it| it.format_version);
        let version_min = match self.manifest.is_chained {
            true => FormatVersion::V5,
            false => FormatVersion::OLDEST_ACTIVE,
        };
        surveys.map(|it| it.format_version).chain(leaf_versions).fold(version_min, Ord::max)
    }

    /// Returns the start of `host` on the disk of `disk_host`. It covers the shards of the cell at
    /// `cell_index`, or with `None` all recovered ones.
    fn build_start(
        &self,
        plans: &[ShardPlan],
        (host, disk_host): (NodeId, NodeId),
        cell_index: Option<usize>,
    ) -> GenerationStart {
        let disk = self.disks.surveys.get(&disk_host);
        let shards = self.shards.iter().zip(plans).filter_map(|(recovered, plan)| {
            let shard = recovered.head.shard;
            let index = self
                .manifest
                .find_shard_cell(shard)
                .filter(|it| cell_index.is_none_or(|own| own == *it))?;
            let start = plan.build_start(disk.and_then(|it| it.shards.get(&shard)));
            Some((shard, (start, self.manifest.cells[index].epoch)))
        });
        let is_member = self.manifest.find_node_cell(host).is_some();
        GenerationStart {
            cluster_id: self.manifest.cluster_id,
            host,
            member_version: is_member.then(|| self.get_format_version()),
            shards: shards.collect(),
        }
    }
}

impl ClusterDirectory {
    /// Starts the new generation of `plan`, and deletes the old members' keys in this directory.
    ///
    /// **The caller accepts the loss of every write that the plan's heads lack, and asserts that every
    /// other copy of those keys is destroyed.**
    pub fn commit_recovery(&self, plan: RecoveryPlan) -> Result<Recovery, ClusterError> {
        let root = self.load_root_private_key()?;
        self.revoke_on_other_cells(&plan)?;
        self.invalidate_other_indexes(&plan)?;
        let signed = SignedManifest::new(plan.manifest.clone(), &root.to_signing_key());
        let manifest = TrustedManifest::open(&self.root_key, signed).expect("the plan is valid");
        let mut removed_hosts = plan.removed_hosts.clone();
        if let MovePhase::Copying(cell) = &plan.disks.manifest.move_phase {
            removed_hosts.extend(cell.members.iter().map(|member| member.id));
        }
        for (successor, _) in &plan.successors {
            let settings = self.load_node_settings(successor.configured_node)?;
            self.write_successor_files(&successor.node, &root, manifest.signed(), &settings)?;
        }
        let successors = plan.successors.iter();
        let mut recovery = Recovery {
            cells: plan.cells.clone(),
            predecessors: successors.clone().map(|(it, host)| (it.node.id, *host)).collect(),
            member_keys: successors.map(|(it, _)| it.node.to_member().public_key).collect(),
            surveyed_hosts: plan.disks.surveys.keys().copied().collect(),
            starts: self.build_starts(&plan, &manifest, &root, &removed_hosts)?,
            removed_hosts,
            is_installed: false,
        };
        let losses = plan.shards.iter().map(|it| (it.head.shard, it.last_write_ms));
        let losses = losses.chain(plan.rolled_back_shards.keys().map(|shard| (*shard, None)));
        self.update_losses(|it| {
            it.set_unconfirmed_losses(losses);
            it.add_rollbacks(&plan.manifest, plan.rolled_back_own_shards);
        })?;
        plan.revocations.iter().try_for_each(|it| self.record_revocation(*it))?;
        recovery.save(&self.get_recovery_path())?;
        self.store_manifest(&manifest)?;
        self.install_recovery(&mut recovery).map(|()| recovery)
    }

    fn build_starts(
        &self,
        plan: &RecoveryPlan,
        manifest: &TrustedManifest,
        root: &PrivateKey,
        removed_hosts: &BTreeSet<NodeId>,
    ) -> Result<Vec<GenerationStart>, ClusterError> {
        let mut hosts = self.load_hosts()?;
        plan.successors
            .iter()
            .for_each(|it| hosts.insert_enrollment(&it.0.node.sign_enrollment(root)));
        for host in removed_hosts {
            hosts.removals.insert(*host, self.sign_removal(*host)?);
        }
        let generation = Generation {
            manifest: manifest.signed(),
            root: &root.to_signing_key(),
            format_version: plan.get_format_version(),
            revocations: &plan.revocations,
        };
        let plans = Vec::from_iter(plan.shards.iter().map(|it| {
            let commands = list_roster_commands(manifest, &hosts, it.head.shard, &it.survey.roster);
            let surveys = plan.disks.list_surveys(it.head.shard).map(|it| it.1);
            generation.plan_shard(&it.survey, surveys, commands)
        }));
        let members = plan.successors.iter().map(|(successor, host)| {
            plan.build_start(
                &plans,
                (successor.node.id, *host),
                Some(successor.node.placement.cell),
            )
        });
        let others = plan.disks.hosts.iter().filter(|host| !removed_hosts.contains(&host.id));
        let others = others.map(|host| plan.build_start(&plans, (host.id, host.id), host.cell));
        Ok(members.chain(others).collect())
    }

    /// Returns the path of the record of an unfinished recovery.
    pub fn get_recovery_path(&self) -> PathBuf {
        self.path.join(RECOVERY_FILE)
    }

    /// Returns the committed recovery that has not finished, after it has given the hosts their files.
    pub fn resume_recovery(&self) -> Result<Option<Recovery>, ClusterError> {
        if !is_present(&self.get_recovery_path())? {
            return Ok(None);
        }
        let _lock = self.lock_subdirectory(NODES_DIRECTORY)?;
        let mut recovery = Recovery::load(&self.get_recovery_path())?;
        if !recovery.is_committed(&*self.load_manifest()?) {
            return Ok(None);
        }
        self.install_recovery(&mut recovery).map(|()| Some(recovery))
    }

    /// Performs the steps in this directory that follow the commit. A new member gets its manifest last,
    /// because it cannot start without one.
    fn install_recovery(&self, recovery: &mut Recovery) -> Result<(), ClusterError> {
        if recovery.is_installed {
            return Ok(());
        }
        let manifest = self.load_manifest()?;
        remove_file_durably(&self.path.join(NEXT_MANIFEST_FILE))?;
        self.record_own_enrollments(recovery.predecessors.keys().copied())?;
        self.record_removals(recovery.removed_hosts.iter().copied())?;
        recovery.removed_hosts.iter().try_for_each(|host| self.decommission_node(*host))?;
        let cells = recovery.cells.iter().map(|index| &manifest.cells[*index]);
        let mut replacements = cells.flat_map(|cell| &cell.replacements);
        replacements.try_for_each(|it| self.delete_identity(it.retired.id))?;
        for member in manifest.members().filter(|it| require_loopback(*it).is_ok()) {
            let predecessor = recovery.predecessors.get(&member.id);
            if let Some(host) = predecessor.filter(|it| recovery.surveyed_hosts.contains(it)) {
                self.move_data_directory(*host, member.id)?;
            }
        }
        for host in &recovery.surveyed_hosts {
            remove_file_durably(&self.node_directory(*host).join(SURVEY_FILE))?;
        }
        for start in recovery.starts.iter().filter(|it| self.node_directory(it.host).exists()) {
            let directory = self.node_directory(start.host);
            start.save(&directory.join(GENERATION_FILE))?;
            self.copy_host_lists(&directory)?;
            manifest.signed().save(&directory.join(MANIFEST_FILE))?;
        }
        self.list_node_ids()?
            .into_iter()
            .try_for_each(|it| self.update_node_manifest(it, &manifest))?;
        self.update_clients(&manifest)?;
        recovery.is_installed = true;
        Ok(recovery.save(&self.get_recovery_path())?)
    }

    /// On loopback, a node's data is by default inside its own directory.
    fn move_data_directory(&self, from: NodeId, to: NodeId) -> Result<(), ClusterError> {
        let [source, destination] = [from, to].map(|node| self.load_node_config(node));
        let (source, destination) = (source?.data_directory, destination?.data_directory);
        if source != destination && is_present(&source)? {
            rename_durably(&source, &destination)?;
        }
        Ok(())
    }

    /// Lists the hosts that must start with the files in their directories.
    pub fn list_recovered_hosts(&self, recovery: &Recovery) -> Result<Vec<Host>, ClusterError> {
        let mut hosts = self.list_nodes(&*self.load_manifest()?)?;
        hosts.retain(|host| recovery.starts.iter().any(|start| start.host == host.id));
        Ok(hosts)
    }

    /// Starts those hosts on loopback, and waits until their cells serve. It then gives the other cells
    /// the manifest, and returns those that do not serve. The indexes still need a backfill.
    pub fn finish_recovery(
        &self,
        recovery: &Recovery,
        launcher: &Launcher,
        timeout: Duration,
    ) -> Result<BTreeSet<usize>, ClusterError> {
        let (hosts, mut stopped_hosts) = (self.list_recovered_hosts(recovery)?, Vec::new());
        for host in hosts.iter().filter(|host| require_loopback(*host).is_ok()) {
            stopped_hosts.extend(self.find_pid(host.id)?.is_none().then_some(host.id));
        }
        self.start_nodes(&stopped_hosts, launcher, |_| {})?;
        recovery.cells.iter().try_for_each(|index| self.wait_until_signing(*index, timeout))?;
        let mut skipped_cells = BTreeSet::from_iter(self.reinstall_manifest(timeout)?);
        let manifest = self.load_manifest()?;
        self.offer_manifest(&manifest)?;
        if manifest.is_chained {
            skipped_cells.extend(self.survey_cluster()?.list_silent_cells());
            skipped_cells.extend(self.synchronize_cells(timeout)?);
        }
        // Such a file formats an empty disk, so a host that is reinstalled from here must not get it.
        for host in hosts.iter().filter(|host| require_loopback(*host).is_err()) {
            remove_file_durably(&self.node_directory(host.id).join(GENERATION_FILE))?;
        }
        let path = self.get_recovery_path();
        match manifest.is_chained {
            true => rename_durably(&path, &self.path.join(UNINDEXED_RECOVERY_FILE))?,
            false => remove_file_durably(&path)?,
        }
        Ok(skipped_cells)
    }

    /// Returns the recovery of `cells` that lacks only its backfill, with the cells that do not serve.
    /// If one of `cells` is among those, it may need another recovery, so the result is `None`.
    pub fn find_unindexed_recovery(
        &self,
        cells: &BTreeSet<usize>,
    ) -> Result<Option<(Recovery, BTreeSet<usize>)>, ClusterError> {
        let path = self.path.join(UNINDEXED_RECOVERY_FILE);
        if !is_present(&path)? {
            return Ok(None);
        }
        let (recovery, survey) = (Recovery::load(&path)?, self.survey_cluster()?);
        let silent_cells = survey.list_silent_cells();
        let is_resumable = recovery.cells == *cells
            && recovery.is_committed(&survey.manifest)
            && cells.is_disjoint(&silent_cells);
        Ok(is_resumable.then_some((recovery, silent_cells)))
    }

    /// Waits until at least three members of the cell at `cell_index` answer, and all of those sign.
    fn wait_until_signing(&self, cell_index: usize, timeout: Duration) -> Result<(), ClusterError> {
        wait_until_resolved(timeout, || {
            let survey = self.survey_cell(cell_index)?;
            let mut reports = Vec::from_iter(survey.list_voters(cell_index).cloned());
            let description = self.describe_inactive(&reports)?;
            reports.retain(|node| node.has_answered() || node.pid.is_some());
            let is_serving = reports.len() >= QUORUM && reports.iter().all(|it| it.is_signing());
            Ok((!is_serving).then(|| description.unwrap_or_default()))
        })
    }
}
