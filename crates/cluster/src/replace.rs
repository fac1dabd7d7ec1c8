//! Replacement of a member by one with a new id and key.
//!
//! Each step is idempotent, and the files say which comes next, so repeating a call resumes it:
//!
//! 1. Write the successor's files, then `manifest.next`. No other manifest of that version is signed.
//! 2. Wait until three members of the cell have saved it, then rename it to `manifest`.
//! 3. Start the successor on an empty data directory or a learner's, and wait until it holds the whole log.
//! 4. Stop the retired node and delete its keys.

use std::slice;
use std::time::Duration;

use freshledger_client::TrustedManifest;
use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Cell, InputError, Manifest, Member, NodeId, SignedManifest};
use freshledger_transport::{SIGNING_KEY_FILE, TLS_IDENTITY_FILE, TextFile};

use crate::directory::{MANIFEST_FILE, NEXT_MANIFEST_FILE, NODES_DIRECTORY, get_member};
use crate::files::remove_file_durably;
use crate::hosts::validate_hosts;
use crate::lifecycle::require_loopback;
use crate::node_files::NewNode;
use crate::wait::wait_until_resolved;
use crate::{ClusterDirectory, ClusterError, Launcher, NodeReport, NodeState, SuccessorOptions};

/// Time for running peers to answer as active. One status request can fail during a brief stall.
pub(crate) const PEER_TIMEOUT: Duration = Duration::from_secs(10);

impl ClusterDirectory {
    /// Performs steps 1 and 2 for the member `retired`, and returns its successor.
    pub fn begin_replacement(
        &self,
        retired: NodeId,
        options: &SuccessorOptions,
        timeout: Duration,
    ) -> Result<Member, ClusterError> {
        let _lock = self.lock_subdirectory(NODES_DIRECTORY)?;
        let current = self.load_manifest()?;
        let require_match = |successor: &Member| {
            options.learner.map_or(Ok(()), |learner| self.require_promotion(successor, learner))?;
            options.require_match(successor)
        };
        if let Some(successor) = find_successor(&current, retired) {
            if self.is_restored_member(successor)? {
                let reason = format!(
                    "a restore has replaced node {retired} by node {id}; to replace that member, \
                     pass --node {id}",
                    id = successor.id
                );
                return Err(InputError::new("node", reason).into());
            }
            return require_match(successor);
        }
        get_member(&current, retired)?;
        let current = self.abandon_blocked_replacement(current, retired)?;
        if self.load_next_manifest()?.is_none() {
            let next = self.create_successor(&current, retired, options, timeout)?;
            next.save(&self.path.join(NEXT_MANIFEST_FILE))?;
        }
        let next = self.load_manifest_file(&self.path.join(NEXT_MANIFEST_FILE))?;
        let Some(successor) = find_successor(&next, retired) else {
            return Err(InputError::new("node", describe_unfinished(&current, &next)).into());
        };
        let successor = require_match(successor)?;
        self.install_on_cell(&current, get_cell(&current, retired), &next, timeout)?;
        self.record_removals([retired])?;
        self.rename_next_manifest()?;
        Ok(successor)
    }

    /// Performs step 3. A successor on another host is only awaited: the operator starts it.
    /// Returns the number of log segments that it lacks because all other members do.
    pub fn activate_successor(
        &self,
        successor: &Member,
        launcher: &Launcher,
        timeout: Duration,
    ) -> Result<u64, ClusterError> {
        let _lock = self.lock_subdirectory(NODES_DIRECTORY)?;
        let manifest = self.load_manifest()?;
        let cell = get_cell(&manifest, get_member(&manifest, successor.id)?.id);
        self.distribute_manifest(&manifest)?;
        self.finish_promotion(&manifest, successor.id, timeout)?;
        if require_loopback(successor).is_ok() && self.find_pid(successor.id)?.is_none() {
            for retired in list_retired(cell).filter(|it| it.address == successor.address) {
                self.stop_node(retired.id)?;
            }
            self.start_nodes(&[successor.id], launcher, |_| {})?;
        }
        let nodes = [vec![successor.id], list_peers(&manifest, successor.id)].concat();
        let mut missing_count = 0;
        wait_until_resolved(timeout, || {
            let mut reports = self.query_nodes(&manifest, &nodes)?;
            // A member that is down must not block this, or a lost zone could never be replaced.
            reports.retain(|node| node.id == successor.id || !node.replicas.is_empty());
            let is_in_epoch =
                |node: &NodeReport| node.replicas.iter().all(|it| it.epoch == cell.epoch);
            let are_all_in_epoch = reports.iter().all(is_in_epoch);
            // A peer with a damaged file may stay in this state until it is replaced too. It signs
            // and has every segment, so counting it as down is conservative.
            reports.retain(|node| {
                node.id == successor.id
                    || (node.state, node.missing_segment_count) != (NodeState::Backfilling, Some(0))
            });
            let is_complete = reports.len() > QUORUM && are_all_in_epoch;
            let pending =
                (!is_complete).then(|| format!("epoch {} is not active everywhere", cell.epoch));
            // Otherwise consecutive replacements could retire every copy of an old segment.
            // If every member lacks as many, it has no source for them, and waiting would never end.
            missing_count = reports[0].missing_segment_count.unwrap_or(u64::MAX);
            let is_lost = reports.len() == nodes.len()
                && reports.iter().all(|node| node.missing_segment_count >= Some(missing_count));
            let backfill = (missing_count > 0 && !is_lost).then(|| reports[0].describe_state());
            Ok(self.describe_inactive(&reports)?.or(pending).or(backfill))
        })?;
        Ok(missing_count)
    }

    /// Performs step 4 for every retired node of the cell of `member`. Their data directories stay.
    pub fn decommission_retired_nodes(&self, member: NodeId) -> Result<(), ClusterError> {
        let manifest = self.load_manifest()?;
        for retired in list_retired(get_cell(&manifest, get_member(&manifest, member)?.id)) {
            self.decommission_node(retired.id)?;
        }
        Ok(())
    }

    /// Stops `node` and deletes its keys.
    pub(crate) fn decommission_node(&self, node: NodeId) -> Result<(), ClusterError> {
        self.stop_node(node)?;
        self.delete_identities(node)?;
        let paths =
            [SIGNING_KEY_FILE, TLS_IDENTITY_FILE].map(|it| self.node_directory(node).join(it));
        paths.iter().try_for_each(|path| remove_file_durably(path))
    }

    fn wait_until_replaceable(
        &self,
        manifest: &TrustedManifest,
        retired: NodeId,
    ) -> Result<(), ClusterError> {
        let find_unmet_condition = || match self.check_replaceable(manifest, retired) {
            Err(ClusterError::Unavailable { reason }) => Ok(Some(reason)),
            result => result.map(|()| None),
        };
        wait_until_resolved(PEER_TIMEOUT, find_unmet_condition)
    }

    fn check_replaceable(
        &self,
        manifest: &TrustedManifest,
        retired: NodeId,
    ) -> Result<(), ClusterError> {
        let others = manifest.members().map(|member| member.id).filter(|id| *id != retired);
        let reports = self.query_nodes(manifest, &others.collect::<Vec<_>>())?;
        self.require_newest_manifest(manifest, &reports)?;
        let peers = list_peers(manifest, retired);
        let is_active_peer =
            |node: &&NodeReport| node.state == NodeState::Active && peers.contains(&node.id);
        match reports.iter().filter(is_active_peer).count() {
            QUORUM.. => Ok(()),
            count => Err(ClusterError::Unavailable {
                reason: format!(
                    "{count} of the cell's other nodes are active; a replacement needs {QUORUM}"
                ),
            }),
        }
    }

    /// Fails if any node of `reports` has a newer manifest than this directory's.
    pub(crate) fn require_newest_manifest(
        &self,
        manifest: &Manifest,
        reports: &[NodeReport],
    ) -> Result<(), ClusterError> {
        let newer = reports.iter().find(|node| node.manifest_version > Some(manifest.version));
        newer.map_or(Ok(()), |node| Err(self.build_outdated_error(node.id, MANIFEST_FILE)))
    }

    fn create_successor(
        &self,
        manifest: &TrustedManifest,
        retired: NodeId,
        options: &SuccessorOptions,
        timeout: Duration,
    ) -> Result<SignedManifest, ClusterError> {
        let root = self.load_root_private_key()?;
        let placement = self.compute_successor_placement(manifest, retired, options)?;
        let node = NewNode::generate(self.compute_unused_host_id(manifest)?, placement);
        let next = manifest.replace_member(retired, node.to_member())?;
        validate_spread(get_cell(&next, node.id), node.id)?;
        validate_hosts(&next.cells, |member| member == node.id)?;
        self.wait_until_replaceable(manifest, retired)?;
        self.confirm_directory(manifest, slice::from_ref(get_cell(manifest, retired)), timeout)?;
        self.confirm_copied_manifest(manifest)?;
        self.require_no_leftover_data(node.id)?;
        let next = SignedManifest::new(next, &root.to_signing_key());
        let (cell, predecessor) = (node.placement.cell, options.learner.unwrap_or(retired));
        let mut settings = self.inherit_node_settings(manifest, cell, predecessor)?;
        settings.extend(options.learner.map(|learner| ("promoted_from".into(), learner.0.into())));
        self.write_node_files(&node, &root, &next, &settings)?;
        Ok(next)
    }

    /// Gives `manifest` to this directory's clients, and to the other cells so that they serve it.
    fn distribute_manifest(&self, manifest: &TrustedManifest) -> Result<(), ClusterError> {
        // A node of another cell that misses this still answers correctly for its own shards.
        self.offer_manifest(manifest)?;
        self.update_clients(manifest)
    }
}

/// Fails if the zone of `successor` would hold a majority of `cell`. Only a healing may cause that.
fn validate_spread(cell: &Cell, successor: NodeId) -> Result<(), InputError> {
    let zone = &cell.find_member(successor).expect("the successor is a member").zone;
    let node_count = cell.members.iter().filter(|member| member.zone == *zone).count();
    if node_count < QUORUM {
        return Ok(());
    }
    let reason = format!(
        "zone {zone:?} would hold {node_count} nodes of the cell, a majority; pass another --zone"
    );
    Err(InputError::new("zone", reason))
}

/// Returns the member of `current` that `next` replaces, if any.
pub(crate) fn find_retired<'a>(current: &'a Manifest, next: &Manifest) -> Option<&'a Member> {
    current.members().find(|member| next.find_node_cell(member.id).is_none())
}

/// Names the command that has signed `next`, which follows `current`.
pub(crate) fn describe_unfinished(current: &Manifest, next: &Manifest) -> String {
    let operation = find_retired(current, next).map_or("`cluster add-cell`".to_owned(), |member| {
        format!("the replacement of node {}", member.id)
    });
    format!("{operation} is unfinished; repeat it first")
}

pub(crate) fn get_cell(manifest: &Manifest, member: NodeId) -> &Cell {
    &manifest.cells[manifest.find_node_cell(member).expect("a member has a cell")]
}

fn list_peers(manifest: &Manifest, member: NodeId) -> Vec<NodeId> {
    get_cell(manifest, member)
        .members
        .iter()
        .map(|peer| peer.id)
        .filter(|id| *id != member)
        .collect()
}

fn list_retired(cell: &Cell) -> impl Iterator<Item = &Member> {
    cell.replacements.iter().map(|replacement| &replacement.retired)
}

/// Returns the current member, if any, that directly replaced `retired`.
pub(crate) fn find_successor(manifest: &Manifest, retired: NodeId) -> Option<&Member> {
    manifest.cells.iter().find_map(|cell| {
        cell.find_member(cell.replacements.iter().find(|it| it.retired.id == retired)?.successor)
    })
}
