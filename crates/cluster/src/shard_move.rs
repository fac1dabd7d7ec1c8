//! The move of an even share of the shards to a new cell.
//!
//! Each step [holds](crate::holds) the cells, signs one manifest, saves it as `manifest.next`, installs
//! it and renames it to `manifest`. The last one releases the holds. Each step first installs the directory's
//! manifest again, so repeating the calls resumes a move even if nodes have lost that manifest:
//!
//! 1. The new nodes get their files, and copy their shards once they are started.
//! 2. When all five hold every log segment, the old cells hand the shards over.
//! 3. When the new cell has been active for a write's lifetime, the old cells delete their copies.

use std::time::Duration;

use freshledger_client::TrustedManifest;
use freshledger_protocol::limits::{CLOCK_ERROR_MAX, QUORUM, WRITE_LIFETIME_MS_MAX};
use freshledger_protocol::{Cell, InputError, Manifest, MovePhase, NodeId};
use freshledger_wire::{MovePlan, ReplicaState};

use crate::cell_changes::require_chained;
use crate::directory::{NEXT_MANIFEST_FILE, NODES_DIRECTORY};
use crate::lifecycle::require_loopback;
use crate::new_cell::describes_newest_cell;
use crate::quorum::list_member_ids;
use crate::survey::Survey;
use crate::wait::{PEER_TIMEOUT, wait_until_resolved};
use crate::{ClusterDirectory, ClusterError, Launcher, NodeReport, NodeState, Topology};

/// How long after the seal a write may be unexpired whose expiry derives from a source cell's time.
/// The new cell compares its clocks with the sources' only until the third manifest, so R7 requires
/// that manifest to be signed later.
const SOURCE_EXPIRY_DELAY: Duration =
    Duration::from_millis(WRITE_LIFETIME_MS_MAX).saturating_add(CLOCK_ERROR_MAX.saturating_mul(2));

impl ClusterDirectory {
    /// Performs step 1, and returns the new cell with its index. Without a `topology`, its nodes are
    /// on loopback. It adds no cell during a move, or if the last move added that of `topology`.
    pub fn begin_move(
        &self,
        topology: Option<&Topology>,
        timeout: Duration,
    ) -> Result<(usize, Cell), ClusterError> {
        let _lock = self.lock_subdirectory(NODES_DIRECTORY)?;
        let survey = self.settle_interrupted_hold(timeout)?;
        let (current, next) = (survey.manifest.clone(), self.load_next_manifest()?);
        require_chained(&current)?;
        self.require_no_foreign_hold(&survey)?;
        let is_complete = current.move_phase == MovePhase::Complete;
        let newest = next.as_ref().unwrap_or(&current);
        let is_same_cell = topology.map(|topology| describes_newest_cell(topology, newest));
        if !is_complete || next.is_some() {
            if is_same_cell == Some(false) {
                let reason = "a cell of other nodes is being added; resume that without --topology";
                return Err(InputError::new("topology", reason).into());
            }
        } else if is_same_cell != Some(true) || current.moves.is_empty() {
            check_movable(&survey)?;
            let version = survey.get_last_version() + 1;
            let next = Manifest { version, ..self.create_cell(&survey, topology)? };
            if let Err(error) = self.hold_and_sign(&current, next, timeout) {
                // Without a move, nothing may keep the cells from healing. Cell 0 refuses if it has committed.
                _ = (self.survey_cluster())
                    .and_then(|it| self.release_leftover_holds(&it, timeout.min(PEER_TIMEOUT)));
                return Err(error);
            }
        }
        if let Some(next) = self.load_next_manifest()? {
            match (&current.move_phase, &next.move_phase) {
                (_, MovePhase::Copying(cell)) => {
                    self.format_cell(cell, &next)?;
                    self.commit_next_manifest(&next, timeout)?;
                }
                (MovePhase::Copying(_) | MovePhase::Complete, MovePhase::Complete) => {
                    return Err(build_state_error("a cancellation is unfinished; repeat it first"));
                }
                _ => {}
            }
        }
        let manifest = self.load_manifest()?;
        Ok(manifest.list_cells().cloned().enumerate().last().expect("a manifest has a cell"))
    }

    /// Starts the members of `cell` that are on loopback and not running.
    pub fn start_local_members(
        &self,
        cell: &Cell,
        launcher: &Launcher,
    ) -> Result<(), ClusterError> {
        let mut nodes = Vec::new();
        for member in cell.members.iter().filter(|member| require_loopback(*member).is_ok()) {
            nodes.extend(self.find_pid(member.id)?.is_none().then_some(member.id));
        }
        self.start_nodes(&nodes, launcher, |_| {})
    }

    /// Performs step 2, if a cell is copying.
    pub fn hand_over_shards(&self, timeout: Duration) -> Result<(), ClusterError> {
        let _lock = self.lock_subdirectory(NODES_DIRECTORY)?;
        let current = self.load_manifest()?;
        let MovePhase::Copying(cell) = &current.move_phase else { return Ok(()) };
        self.install_on_all_cells(&current, timeout)?;
        let wait_until_copied = || {
            wait_until_resolved(timeout, || {
                let reports = self.query_nodes(&current, &list_member_ids(cell))?;
                let inactive = self.describe_inactive(&reports)?;
                if inactive.is_none() {
                    require_disk_space(&reports)?;
                }
                Ok(inactive)
            })?;
            self.wait_for_fence_reports(&current, timeout)
        };
        let next = self.sign_next_manifest(
            &current,
            current.hand_over_shards()?,
            timeout,
            wait_until_copied,
        )?;
        self.commit_next_manifest(&next, timeout)
    }

    /// Performs step 3, if shards were handed over.
    pub fn finish_move(&self, timeout: Duration) -> Result<(), ClusterError> {
        let _lock = self.lock_subdirectory(NODES_DIRECTORY)?;
        let current = self.load_manifest()?;
        if current.move_phase != MovePhase::HandingOver {
            return Ok(());
        }
        self.install_on_all_cells(&current, timeout)?;
        let cell = current.cells.last().expect("a manifest has a cell");
        let nodes = list_member_ids(cell);
        let describe_incomplete = || {
            let mut reports = self.query_nodes(&current, &nodes)?;
            // A member that is down must not block this, because it can be replaced only afterward.
            if reports.iter().filter(|node| !node.replicas.is_empty()).count() >= QUORUM {
                reports.retain(|node| !node.replicas.is_empty());
            }
            let is_incomplete = |node: &&NodeReport| {
                node.state != NodeState::Active || node.missing_segment_count != Some(0)
            };
            let Some(node) = reports.iter().find(is_incomplete) else { return Ok(None) };
            let mut reasons = vec![node.describe_state()];
            reasons.extend(describe_activation(&reports));
            Ok(Some(reasons.join("; ")))
        };
        // This also precedes a resumed installation, because the nodes' own check omits log segments.
        wait_until_resolved(timeout, describe_incomplete)?;
        let wait_until_complete = || {
            std::thread::sleep(SOURCE_EXPIRY_DELAY);
            // A member may have lost its disk during the delay.
            wait_until_resolved(timeout, describe_incomplete)
        };
        let next = self.sign_next_manifest(
            &current,
            current.finish_move()?,
            timeout,
            wait_until_complete,
        )?;
        self.commit_next_manifest(&next, timeout)
    }

    /// Installs the directory's manifest on every cell of which three members answer, and returns
    /// the indexes of the other cells. Their members that do answer also get the manifest.
    pub fn reinstall_manifest(&self, timeout: Duration) -> Result<Vec<usize>, ClusterError> {
        let _lock = self.lock_subdirectory(NODES_DIRECTORY)?;
        let survey = self.survey_cluster()?;
        let (current, mut skipped_indexes) = (survey.manifest.clone(), Vec::new());
        for (index, cell) in current.cells.iter().enumerate() {
            match self.install_on_cell(&current, cell, &current, timeout.min(PEER_TIMEOUT)) {
                Err(ClusterError::Timeout { .. }) => {
                    let reports = self.query_nodes(&current, &list_member_ids(cell))?;
                    if reports.iter().filter(|it| it.manifest_version.is_some()).count() < QUORUM {
                        skipped_indexes.push(index);
                    } else {
                        self.install_on_cell(&current, cell, &current, timeout)?;
                    }
                }
                result => result?,
            }
        }
        if current.is_chained && skipped_indexes.is_empty() {
            self.release_leftover_holds(&survey, timeout)?;
        }
        Ok(skipped_indexes)
    }

    /// Ends a move whose handover is not signed, and returns the nodes of the discarded cell.
    pub fn cancel_move(&self, timeout: Duration) -> Result<Vec<NodeId>, ClusterError> {
        let _lock = self.lock_subdirectory(NODES_DIRECTORY)?;
        let survey = self.resume_held_manifest()?;
        require_chained(&survey.manifest)?;
        self.cancel_foreign_hold(&survey, timeout)?;
        if let Some(next) = self.load_next_manifest()?
            && [&next, &survey.manifest].iter().all(|it| it.move_phase == MovePhase::Complete)
        {
            return self.commit_next_manifest(&next, timeout).map(|()| Vec::new());
        }
        if let Some(next) = self.load_next_manifest()?
            && matches!(next.move_phase, MovePhase::Copying(_))
        {
            self.commit_next_manifest(&next, timeout)?;
        }
        let current = self.load_manifest()?;
        let MovePhase::Copying(cell) = &current.move_phase else {
            if current.move_phase == MovePhase::Complete
                && self.release_leftover_holds(&survey, timeout)?
            {
                return Ok(Vec::new());
            }
            return Err(build_state_error("no cell is copying shards, and a handover is final"));
        };
        // Cell 0 refuses this hold if it has committed the handover.
        let next = self.sign_next_manifest(&current, current.finish_move()?, timeout, || Ok(()))?;
        // The cells get the discarded ids first, so that they survive the loss of this directory.
        self.record_removals(list_member_ids(cell))?;
        (0..current.cells.len())
            .try_for_each(|index| self.synchronize_cell(&survey, index, timeout))?;
        // From here on, too few members of each source would accept a handover.
        self.install_on_all_cells(&next, timeout)?;
        self.discard_cell(cell)?;
        self.commit_next_manifest(&next, timeout).map(|()| list_member_ids(cell))
    }

    /// Fails unless `cell`, which [`Self::begin_move`] returned with `index`, owns its shards. Another
    /// command may have canceled its move between two steps.
    pub fn require_added_cell(&self, index: usize, cell: &Cell) -> Result<(), ClusterError> {
        match self.load_manifest()?.cells.get(index) {
            Some(added) if added.extends(cell) => Ok(()),
            _ => Err(build_state_error("another command has canceled the move")),
        }
    }

    /// Stops the members of a `cell` that will not join, deletes their keys and retires their ids.
    pub(crate) fn discard_cell(&self, cell: &Cell) -> Result<(), ClusterError> {
        self.record_removals(list_member_ids(cell))?;
        cell.members.iter().try_for_each(|member| self.decommission_node(member.id))
    }

    fn query_members(&self, manifest: &TrustedManifest) -> Result<Vec<NodeReport>, ClusterError> {
        self.query_nodes(manifest, &Vec::from_iter(manifest.members().map(|member| member.id)))
    }

    /// Fails if a member reports a fence. At least three of each cell must answer.
    fn wait_for_fence_reports(
        &self,
        manifest: &TrustedManifest,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        wait_until_resolved(timeout, || {
            let reports = self.query_members(manifest)?;
            require_unfenced(&reports)?;
            let count_answers = |cell: usize| {
                reports.iter().filter(|it| it.cell == Some(cell) && !it.replicas.is_empty()).count()
            };
            let silent_cell = (0..manifest.cells.len()).find(|cell| count_answers(*cell) < QUORUM);
            Ok(silent_cell.map(|cell| format!("fewer than {QUORUM} members of cell {cell} answer")))
        })
    }

    /// Saves `manifest` as `manifest.next` after `wait_until_ready`, unless an earlier run has.
    pub(crate) fn sign_next_manifest(
        &self,
        current: &TrustedManifest,
        manifest: Manifest,
        timeout: Duration,
        wait_until_ready: impl FnOnce() -> Result<(), ClusterError>,
    ) -> Result<TrustedManifest, ClusterError> {
        let path = self.path.join(NEXT_MANIFEST_FILE);
        if self.load_next_manifest()?.is_none() {
            self.load_root_private_key()?;
            wait_until_ready()?;
            let version = self.resume_held_manifest()?.get_last_version() + 1;
            if self.load_next_manifest()?.is_none() {
                self.hold_and_sign(current, Manifest { version, ..manifest.clone() }, timeout)?;
            }
        }
        let is_same_step =
            |next: &TrustedManifest| **next == Manifest { version: next.version, ..manifest };
        Some(self.load_manifest_file(&path)?).filter(is_same_step).ok_or_else(|| {
            build_state_error("another step is already signed; repeat the interrupted command")
        })
    }

    /// Installs `manifest` on every cell, newest first, because only a new cell checks that it is ready.
    fn install_on_all_cells(
        &self,
        manifest: &TrustedManifest,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let mut cells = manifest.cells.iter().rev();
        cells.try_for_each(|cell| self.install_on_cell(manifest, cell, manifest, timeout))
    }

    pub(crate) fn commit_next_manifest(
        &self,
        next: &TrustedManifest,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        self.publish_manifest(next, timeout)?;
        if next.move_phase != MovePhase::Complete {
            return self.rename_next_manifest();
        }
        self.release_holds(next, next.version, 0..next.cells.len(), timeout)?;
        self.rename_next_manifest()?;
        // A new cell lacks the removals, the gateways and the empty spares. It could not heal without
        // those, so the command waits for a cell that one survey has missed.
        for cell_index in self.synchronize_cells(timeout)? {
            self.synchronize_cell(&self.survey_cell(cell_index)?, cell_index, timeout)?;
        }
        Ok(())
    }

    /// Gives `manifest` to the cells, and to the clients and the stopped members in this directory. A
    /// source cell that is reinstalled from here may have no other record of a move.
    pub(crate) fn publish_manifest(
        &self,
        manifest: &TrustedManifest,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        self.install_on_all_cells(manifest, timeout)?;
        self.update_clients(manifest)?;
        manifest.members().try_for_each(|member| self.update_node_manifest(member.id, manifest))
    }
}

fn check_movable(survey: &Survey) -> Result<(), ClusterError> {
    require_unfenced(&survey.reports)?;
    for cell_index in 0..survey.manifest.cells.len() {
        let voters = survey.list_voters(cell_index);
        let ready_count = voters.filter(|node| node.state == NodeState::Active).count();
        if ready_count < QUORUM {
            let reason = format!(
                "{ready_count} nodes of cell {cell_index} are active; a move needs {QUORUM}"
            );
            return Err(ClusterError::Unavailable { reason });
        }
    }
    Ok(())
}

/// A fenced shard is never activated in the new cell, so its move could not end after the handover.
fn require_unfenced(reports: &[NodeReport]) -> Result<(), ClusterError> {
    match reports.iter().find_map(|node| node.details.fenced_shards.first()) {
        Some(shard) => {
            Err(ClusterError::Unavailable { reason: format!("shard {shard} is fenced") })
        }
        None => Ok(()),
    }
}

/// Warns against emptying the new cell of `reports` if it has an active replica.
fn describe_activation(reports: &[NodeReport]) -> Option<String> {
    let mut replicas = reports.iter().flat_map(|node| &node.replicas);
    let shard = replicas.find(|replica| replica.state >= ReplicaState::Backfilling)?.shard;
    Some(format!(
        "the new cell has activated shard {shard}, and its source lacks the writes since then, so \
         never empty more than one new node at a time"
    ))
}

/// A handover is final, and a nearly full member would refuse every grant on the moved shards.
fn require_disk_space(reports: &[NodeReport]) -> Result<(), ClusterError> {
    let Some(node) = reports.iter().find(|node| node.details.is_disk_nearly_full) else {
        return Ok(());
    };
    let reason = format!(
        "the disk of node {} is nearly full, so no shard was handed over; give it more free space \
         than storage.disk_reserve_mib, or end the move with --cancel",
        node.id
    );
    Err(ClusterError::Unavailable { reason })
}

fn build_state_error(reason: &str) -> ClusterError {
    InputError::new("cluster state", reason).into()
}
