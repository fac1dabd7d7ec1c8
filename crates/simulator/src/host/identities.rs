//! The files by which a host under a chained manifest changes its role, as the server's `host` does.

use freshledger_protocol::{NodeId, SignedManifest};
use freshledger_replica::consensus::HostAction;
use freshledger_verifier::TrustedManifest;

use super::machine::Machine;
use crate::deployment::{derive_key, get_next_identity};

/// What a rollback of the whole host restores besides its data directory.
#[derive(Clone)]
pub(super) struct HostFiles {
    node: NodeId,
    cell_index: Option<usize>,
    manifest: TrustedManifest,
}

impl Machine {
    pub(super) fn copy_files(&self) -> HostFiles {
        let cell_index = (!self.is_empty_spare).then_some(self.cell_index);
        HostFiles { node: self.node, cell_index, manifest: self.manifest.clone() }
    }

    /// A deleted key and a forgotten claim return with `files`.
    pub(super) fn restore_files(&mut self, files: &HostFiles) {
        self.use_identity(files.node);
        (self.cell_index, self.is_empty_spare) =
            (files.cell_index.unwrap_or(0), files.cell_index.is_none());
        self.manifest = files.manifest.clone();
    }

    fn use_identity(&mut self, node: NodeId) {
        if node != self.node {
            (self.node, self.signing_key, self.mark) = (node, derive_key(node), None);
            (self.highest_incarnation, self.other_incarnation) = (None, None);
        }
    }

    /// Makes `action` durable, before the process starts again.
    pub(super) fn change_role(&mut self, manifest: &SignedManifest, action: HostAction) {
        let manifest = TrustedManifest::open(self.manifest.root_key(), manifest.clone());
        self.manifest = manifest.expect("the node has verified it");
        match action {
            HostAction::StoreClaim(index) => {
                (self.cell_index, self.is_empty_spare) = (index, false)
            }
            HostAction::DeleteIdentity => self.use_identity(get_next_identity(self.node)),
            HostAction::SaveCheckpoints | HostAction::Restart => {}
        }
    }

    /// Drops the WAL of an earlier identity.
    pub(super) fn discard_foreign_wal(&mut self) {
        if self.disk.replay_wal().check_owner(self.manifest.cluster_id, self.node).is_err() {
            self.disk.wal.clear();
        }
    }
}
