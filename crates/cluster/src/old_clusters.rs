//! The changes of a cluster before format 5, whose logs record no configuration.
//!
//! Only a lost voter or learner must be dealt with then, because it blocks `cluster upgrade`. Each
//! change needs three members of every cell, since any cell may be the only one that knows the last.

use std::time::Duration;

use freshledger_client::{Error as ClientError, TrustedManifest};
use freshledger_protocol::{InputError, NodeId, SignedManifest};
use freshledger_transport::{LEARNERS_FILE, TextFile};
use freshledger_wire::SignedLearnerList;

use crate::cell_changes::require_chained;
use crate::directory::NEXT_MANIFEST_FILE;
use crate::quorum::{install_manifest, list_member_ids};
use crate::replace::find_successor;
use crate::wait::PEER_TIMEOUT;
use crate::{ClusterDirectory, ClusterError, SuccessorOptions};

impl ClusterDirectory {
    /// Gives every cell `manifest` and the directory's list of learners. Fails if a voter has a newer list.
    pub(crate) fn confirm_old_directory(
        &self,
        manifest: &TrustedManifest,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let list = self.load_learners()?;
        let version = list.version;
        let signed = SignedLearnerList::new(list, &self.load_root_private_key()?.to_signing_key());
        let nodes = Vec::from_iter(manifest.cells.iter().flat_map(list_member_ids));
        self.wait_for_quorums(manifest, &nodes, &manifest.cells, timeout, async |client, node| {
            install_manifest(client, node, manifest).await?;
            match client.install_learners(node, signed.clone()).await {
                Ok(held) if held > version => Err(self.build_outdated_error(node, LEARNERS_FILE)),
                // A node without a list refuses the empty one.
                Err(ClientError::InvalidInput(_)) if version == 0 => Ok(()),
                result => Ok(result.map(drop)?),
            }
        })
    }

    /// Signs the manifest in which a new host replaces `retired`, and installs it on that cell.
    pub(crate) fn sign_replacement(
        &self,
        current: &TrustedManifest,
        retired: NodeId,
        options: &SuccessorOptions,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        if options.learner.is_some() {
            require_chained(current)?;
        }
        let path = self.path.join(NEXT_MANIFEST_FILE);
        if self.load_next_manifest()?.is_none() {
            self.confirm_old_directory(current, timeout.min(PEER_TIMEOUT))?;
            let id = self.compute_unused_host_id(current)?;
            let successor = self.create_successor(current, retired, id, options)?.to_member();
            let key = self.load_root_private_key()?.to_signing_key();
            SignedManifest::new(current.replace_member(retired, successor)?, &key).save(&path)?;
        }
        let next = self.load_manifest_file(&path)?;
        let Some((cell_index, successor)) = find_successor(&next, retired) else {
            return self.require_no_next_manifest();
        };
        self.require_options(successor, options)?;
        self.install_on_cell(current, &current.cells[cell_index], &next, timeout)?;
        self.rename_next_manifest()?;
        self.record_removals([retired])
    }

    /// Signs the list without `learner`, and gives it to the cells and to the clients here.
    pub(crate) fn remove_listed_learner(
        &self,
        manifest: &TrustedManifest,
        learner: NodeId,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        self.confirm_old_directory(manifest, timeout)?;
        let list = self.load_learners()?;
        if list.find_learner(learner).is_some() {
            let key = self.load_root_private_key()?.to_signing_key();
            SignedLearnerList::new(list.remove_learner(learner), &key)
                .save(&self.path.join(LEARNERS_FILE))?;
            self.confirm_old_directory(manifest, timeout)?;
        } else if !list.is_removed(learner, manifest) {
            return Err(InputError::new("node", format!("{learner} is not a learner")).into());
        }
        self.update_clients(manifest)
    }
}
