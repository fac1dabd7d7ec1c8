//! The holds that precede each root-signed manifest of a move.
//!
//! A held cell replaces no member, so the manifest lists its present members. The hold of cell 0 is
//! the commit point: it names the previous manifest, and only then does the root key sign.

use std::time::Duration;

use freshledger_client::TrustedManifest;
use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Hold, Manifest, MembershipChange, Release, Signed, SignedManifest};
use freshledger_transport::TextFile;

use crate::directory::NEXT_MANIFEST_FILE;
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

    /// Returns whether the cell at `cell_index` is held, according to most members that answer.
    pub(crate) fn is_held(&self, cell_index: usize) -> bool {
        let held_count = self.list_cell_rosters(cell_index).filter(|it| it.is_held).count();
        2 * held_count > self.list_cell_rosters(cell_index).count()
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
        let key = self.load_root_private_key()?.to_signing_key();
        let previous = current.signed().without_links().get_unverified().compute_digest();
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
        let list_held = || survey.list_cell_rosters(0).filter_map(|it| it.manifest.as_ref());
        // A roster has no proof, so the root key signs only what a quorum reports.
        let committed = list_held().find(|held| {
            held.version > survey.manifest.version
                && list_held().filter(|other| other == held).count() >= QUORUM
        });
        if let Some(committed) = committed
            && self.load_next_manifest()?.is_none_or(|next| next.version < committed.version)
        {
            let key = self.load_root_private_key()?.to_signing_key();
            SignedManifest::new(committed.clone(), &key)
                .save(&self.path.join(NEXT_MANIFEST_FILE))?;
        }
        Ok(survey)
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
        Ok(true)
    }
}
