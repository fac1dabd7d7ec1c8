//! A manifest whose signature has been checked.

use std::ops::Deref;
use std::sync::Arc;

use freshledger_protocol::{
    Epoch, Manifest, ManifestError, ObjectKey, ObjectKind, PublicKey, ShardId, SignedManifest,
};

/// A valid manifest that the root key signed. Clones share it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TrustedManifest(Arc<Contents>);

#[derive(Debug, PartialEq, Eq)]
struct Contents {
    root_key: PublicKey,
    signed: SignedManifest,
    manifest: Manifest,
}

impl TrustedManifest {
    /// Checks that `root_key` signed `signed` and that it is valid.
    pub fn open(root_key: &PublicKey, signed: SignedManifest) -> Result<Self, ManifestError> {
        let manifest = signed.open(root_key)?.clone();
        Ok(Self(Arc::new(Contents { root_key: *root_key, signed, manifest })))
    }

    /// Returns the cluster's root public key.
    pub fn root_key(&self) -> &PublicKey {
        &self.0.root_key
    }

    /// Returns the manifest with its signature.
    pub fn signed(&self) -> &SignedManifest {
        &self.0.signed
    }

    pub(crate) fn get_epoch(&self, shard: ShardId) -> Option<Epoch> {
        get_epoch(self, shard)
    }

    /// Returns whether this is a higher version of `older` that has all its cells with their
    /// histories of members, and in which no shard's epoch is lower.
    pub(crate) fn is_successor_of(&self, older: &Self) -> bool {
        self.version > older.version && self.has_history_of(older)
    }

    /// Returns whether neither manifest continues the other's history. Trusting the higher version
    /// could then make a retired member count again.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        match self.version < other.version {
            true => !other.has_history_of(self),
            false => !self.has_history_of(other),
        }
    }

    /// Returns the index of a cell if this is a higher version of `older` that continues its history
    /// except for that cell's last replacement.
    pub(crate) fn find_abandoning_cell(&self, older: &Self) -> Option<usize> {
        let mut cells = self.cells.iter().zip(&older.cells);
        let cell_index = cells.position(|(cell, older)| !cell.extends(older))?;
        let mut base = Manifest::clone(older);
        base.cells[cell_index] = base.cells[cell_index].undo_replacement()?;
        (self.version > older.version && self.has_history_of(&base)).then_some(cell_index)
    }

    fn has_history_of(&self, older: &Manifest) -> bool {
        (self.cluster_id, self.shard_count, self.window)
            == (older.cluster_id, older.shard_count, older.window)
            && self.cells.len() >= older.cells.len()
            && self.cells.iter().zip(&older.cells).all(|(cell, older)| cell.extends(older))
            && self.shards().iter().all(|shard| self.get_epoch(shard) >= get_epoch(older, shard))
    }

    /// Returns whether `shard` holds the records of `object`.
    pub fn is_on_shard(&self, object: &ObjectKey, shard: ShardId) -> bool {
        matches!(object.kind, ObjectKind::Credential | ObjectKind::Membership)
            || *object == freshledger_protocol::principal_index::OBJECT
            || object.compute_shard(self.shard_count) == shard
    }
}

fn get_epoch(manifest: &Manifest, shard: ShardId) -> Option<Epoch> {
    Some(manifest.cells[manifest.find_shard_cell(shard)?].epoch)
}

impl Deref for TrustedManifest {
    type Target = Manifest;

    fn deref(&self) -> &Manifest {
        &self.0.manifest
    }
}
