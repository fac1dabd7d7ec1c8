//! The holds that precede each root-signed manifest of a move, or of a recovery's confirmation.
//!
//! A held cell replaces no member, so the manifest lists its present members. The hold of cell 0 is
//! the commit point: it names the previous manifest, and only then does the root key sign.
//!
//! A roster has no proof. So the root key signs a held manifest only if this directory could have built
//! it. Otherwise three stolen members' keys could have it sign any node.

use std::collections::BTreeSet;
use std::time::Duration;

use freshledger_client::TrustedManifest;
use freshledger_protocol::limits::{CELL_SIZE, QUORUM};
use freshledger_protocol::{
    Enrollment, Hash, Hold, InputError, Manifest, Member, MovePhase, Release, Signed,
    SignedManifest,
};
use freshledger_transport::{ENROLLMENT_FILE, PrivateKey, SIGNING_KEY_FILE, TextFile};
use freshledger_wire::{MembershipChange, MovePlan};

use crate::directory::NEXT_MANIFEST_FILE;
use crate::files::is_present;
use crate::survey::Survey;
use crate::{ClusterDirectory, ClusterError};

impl Survey {
    /// Returns the highest version that a manifest, a hold or a release has used.
    pub(crate) fn get_last_version(&self) -> u64 {
        self.rosters
            .values()
            .map(|roster| roster.hold_version)
            .fold(self.manifest.version, u64::max)
    }

    /// Returns the later manifest that a quorum of cell 0 reports as held.
    fn find_committed_manifest(&self) -> Option<&Manifest> {
        let list_held = || self.list_cell_rosters(0).filter_map(|it| it.manifest.as_ref());
        list_held().find(|held| {
            held.version > self.manifest.version
                && list_held().filter(|other| other == held).count() >= QUORUM
        })
    }

    /// Returns whether the cell at `cell_index` is held, according to its newest roster. A change
    /// is confirmed while two members may still lack it.
    pub(crate) fn is_held(&self, cell_index: usize) -> bool {
        let rosters = self.list_cell_rosters(cell_index);
        rosters.max_by_key(|it| (it.hold_version, !it.is_held)).is_some_and(|it| it.is_held)
    }
}

impl ClusterDirectory {
    /// Holds every cell of `current` for `next`, then signs that and saves it as `manifest.next`.
    pub(crate) fn hold_and_sign(
        &self,
        current: &TrustedManifest,
        next: Manifest,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let previous = current.signed().without_links().get_unverified().compute_digest();
        self.hold_after(previous, current, next, timeout)
    }

    fn hold_after(
        &self,
        previous: Hash,
        current: &TrustedManifest,
        next: Manifest,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let key = self.load_root_private_key()?.to_signing_key();
        let hold =
            MembershipChange::Hold(Signed::new(Hold { manifest: next.clone(), previous }, &key));
        for cell_index in (0..current.cells.len()).rev() {
            self.submit_change(current, cell_index, &hold, timeout)?;
        }
        Ok(SignedManifest::new(next, &key).save(&self.path.join(NEXT_MANIFEST_FILE))?)
    }

    /// Surveys the cluster, and saves as `manifest.next` what an interrupted command, of any
    /// directory, has committed and not published.
    pub(crate) fn resume_held_manifest(&self) -> Result<Survey, ClusterError> {
        let survey = self.survey_cluster()?;
        if let Some(committed) = survey.find_committed_manifest()
            && self.is_next_step(&survey.manifest, committed)
            && self.load_next_manifest()?.is_none_or(|next| next.version < committed.version)
        {
            let key = self.load_root_private_key()?.to_signing_key();
            SignedManifest::new(committed.clone(), &key)
                .save(&self.path.join(NEXT_MANIFEST_FILE))?;
        }
        Ok(survey)
    }

    /// Like [`Self::resume_held_manifest`], after deciding the hold of a command that has timed out. It
    /// could otherwise commit after the next attempt has replaced the keys that it names.
    pub(crate) fn settle_interrupted_hold(
        &self,
        timeout: Duration,
    ) -> Result<Survey, ClusterError> {
        let survey = self.resume_held_manifest()?;
        let manifest = &survey.manifest;
        let first_directory = self.node_directory(self.compute_unused_host_id(manifest)?);
        if !manifest.is_chained
            || manifest.move_phase != MovePhase::Complete
            || survey.find_committed_manifest().is_some()
            || self.load_next_manifest()?.is_some()
            || !is_present(&first_directory.join(SIGNING_KEY_FILE))?
        {
            return Ok(survey);
        }
        // Cell 0 refuses the release if that hold precedes it, and otherwise refuses the hold.
        match self.release_holds(manifest, survey.get_last_version() + 1, [0], timeout) {
            Ok(()) | Err(ClusterError::ChangeRefused { .. }) => self.resume_held_manifest(),
            Err(error) => Err(error),
        }
    }

    fn is_next_step(&self, current: &Manifest, held: &Manifest) -> bool {
        let expected = match &held.move_phase {
            MovePhase::Copying(cell) if cell.members.iter().all(|it| self.has_created(it)) => {
                current.begin_move(cell.members.clone())
            }
            MovePhase::Copying(_) => return false,
            MovePhase::HandingOver => current.hand_over_shards(),
            MovePhase::Complete if current.move_phase == MovePhase::Complete => Ok(Manifest {
                has_unconfirmed_recovery: current.has_unconfirmed_recovery
                    && held.has_unconfirmed_recovery,
                ..current.clone()
            }),
            MovePhase::Complete => current.finish_move(),
        };
        expected.is_ok_and(|expected| *held == Manifest { version: held.version, ..expected })
    }

    /// Returns whether this directory holds the key and the enrollment of `member`.
    fn has_created(&self, member: &Member) -> bool {
        let directory = self.node_directory(member.id);
        let key = PrivateKey::load(&directory.join(SIGNING_KEY_FILE));
        let enrollment = Signed::<Enrollment>::load(&directory.join(ENROLLMENT_FILE));
        key.ok().zip(enrollment.ok()).is_some_and(|(key, enrollment)| {
            let Enrollment { host: id, zone, address, peer_address, .. } =
                enrollment.get_unverified().clone();
            *member == Member { id, public_key: key.to_public_key(), zone, address, peer_address }
        })
    }

    /// Fails if cell 0 has committed a move that [`Self::resume_held_manifest`] could not sign.
    pub(crate) fn require_no_foreign_hold(&self, survey: &Survey) -> Result<(), ClusterError> {
        if survey.find_committed_manifest().is_none() || self.load_next_manifest()?.is_some() {
            return Ok(());
        }
        let reason = "another directory has begun to add a cell, whose keys are not here; repeat the \
                      command there, or pass --cancel";
        Err(InputError::new("cluster state", reason).into())
    }

    /// Saves as `manifest.next` the cancellation of such a move, without signing the move itself.
    pub(crate) fn cancel_foreign_hold(
        &self,
        survey: &Survey,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let Some(committed) = survey.find_committed_manifest() else { return Ok(()) };
        if survey.manifest.move_phase != MovePhase::Complete || self.load_next_manifest()?.is_some()
        {
            return Ok(());
        }
        let next = Manifest {
            version: survey.get_last_version() + 1,
            ..Manifest::clone(&survey.manifest)
        };
        self.hold_after(committed.compute_digest(), &survey.manifest, next, timeout)?;
        self.discard_held_cells(survey)
    }

    /// Removes the unused ids of each cell that a roster of `survey` shows as held. A cell refuses to enroll them.
    fn discard_held_cells(&self, survey: &Survey) -> Result<(), ClusterError> {
        let first_id = self.compute_unused_host_id(&survey.manifest)?.0;
        let held = survey.rosters.values().filter_map(|it| it.manifest.as_ref());
        let members =
            held.flat_map(|it| it.list_cells().skip(it.cells.len())).flat_map(|it| &it.members);
        let ids = members
            .map(|it| it.id)
            .filter(|id| (first_id..first_id + CELL_SIZE as u32).contains(&id.0));
        let ids = BTreeSet::from_iter(ids);
        self.record_removals(ids.iter().copied())?;
        ids.into_iter().try_for_each(|id| self.decommission_node(id))
    }

    /// Ends the holds up to `version` in the cells of `manifest` at `cell_indexes`. Cell 0 comes
    /// first, because it refuses while a move is committed.
    pub(crate) fn release_holds(
        &self,
        manifest: &TrustedManifest,
        version: u64,
        cell_indexes: impl IntoIterator<Item = usize>,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let release = Release { cluster_id: manifest.cluster_id, version };
        let release = Signed::new(release, &self.load_root_private_key()?.to_signing_key());
        let change = MembershipChange::Release(release);
        let others = cell_indexes.into_iter().filter(|index| *index != 0);
        std::iter::once(0)
            .chain(others)
            .try_for_each(|index| self.submit_change(manifest, index, &change, timeout))
    }

    /// Ends the holds that a command has left without a move, and returns whether there were any.
    pub(crate) fn release_leftover_holds(
        &self,
        survey: &Survey,
        timeout: Duration,
    ) -> Result<bool, ClusterError> {
        let held_cells =
            Vec::from_iter((0..survey.manifest.cells.len()).filter(|it| survey.is_held(*it)));
        if held_cells.is_empty() {
            return Ok(false);
        }
        self.release_holds(&survey.manifest, survey.get_last_version(), held_cells, timeout)?;
        self.discard_held_cells(survey).map(|()| true)
    }
}
