//! A manifest and its links, whose signatures have been checked.

use std::ops::Deref;
use std::sync::Arc;

use freshledger_protocol::{
    ChainLink, Epoch, InputError, Manifest, ManifestError, ObjectKey, ObjectKind, PublicKey,
    ShardId, SignedManifest,
};

/// A valid manifest that the root key signed, after the links of its cells. Clones share it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TrustedManifest(Arc<Contents>);

#[derive(Debug, PartialEq, Eq)]
struct Contents {
    root_key: PublicKey,
    signed: SignedManifest,
}

impl TrustedManifest {
    /// Checks that `root_key` signed `signed` and that it is valid.
    pub fn open(root_key: &PublicKey, signed: SignedManifest) -> Result<Self, ManifestError> {
        signed.open(root_key)?;
        Ok(Self(Arc::new(Contents { root_key: *root_key, signed })))
    }

    /// Like [`Self::open`], but checks no signature if this chain has every link of `signed`.
    pub(crate) fn open_earlier(&self, signed: SignedManifest) -> Result<Self, ManifestError> {
        let has_link = |link: &ChainLink| {
            let transition = link.get_transition();
            self.signed().find_link(transition.cell, transition.epoch) == Some(link)
        };
        if self.has_root_of(&signed) && signed.get_links().iter().all(has_link) {
            return Ok(self.wrap_verified(signed));
        }
        Self::open(self.root_key(), signed)
    }

    fn has_root_of(&self, other: &SignedManifest) -> bool {
        self.signed().without_links() == other.without_links()
    }

    fn wrap_verified(&self, signed: SignedManifest) -> Self {
        Self(Arc::new(Contents { root_key: self.0.root_key, signed }))
    }

    /// Verifies those of `links` that this chain lacks, and returns it with them.
    pub fn append_links(&self, links: &[ChainLink]) -> Result<Self, ManifestError> {
        let mut signed = self.signed().clone();
        let has_grown = signed.append_links(self.root_key(), links)?;
        Ok(if has_grown { self.wrap_verified(signed) } else { self.clone() })
    }

    /// Returns the later of the two manifests with the links of both. Fails unless that continues
    /// both histories, because a retired member could then count again.
    pub fn merge(&self, other: &Self) -> Result<Self, ManifestError> {
        if self.includes(other) {
            return Ok(self.clone());
        } else if other.includes(self) {
            return Ok(other.clone());
        }
        let merged = self.signed().merge(self.root_key(), other.signed())?;
        let merged = merged.map(|signed| self.wrap_verified(signed));
        merged
            .filter(|merged| merged.includes(self) && merged.includes(other))
            .ok_or_else(|| InputError::new("manifest", "it has another history of members").into())
    }

    /// Returns the cluster's root public key.
    pub fn root_key(&self) -> &PublicKey {
        &self.0.root_key
    }

    /// Returns the manifest with its signature and its links.
    pub fn signed(&self) -> &SignedManifest {
        &self.0.signed
    }

    pub(crate) fn get_epoch(&self, shard: ShardId) -> Option<Epoch> {
        get_epoch(self, shard)
    }

    /// Returns whether this is `other` or a later manifest, and has all its cells with their histories
    /// of members, and no shard in a lower epoch.
    pub fn includes(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
            || (self.has_history_of(other)
                && (self.get_rank() > other.get_rank() || self.has_root_of(other.signed())))
    }

    /// Returns whether [`Self::merge`] fails.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.merge(other).is_err()
    }

    /// Returns the index of a cell if this is a higher version of `older` that continues its history
    /// except for that cell's last replacement.
    pub(crate) fn find_abandoning_cell(&self, older: &Self) -> Option<usize> {
        let mut cells = self.cells.iter().zip(&older.cells);
        let cell_index = cells.position(|(cell, older)| !cell.extends(older))?;
        let mut base = Manifest::clone(older);
        base.cells[cell_index] = base.cells[cell_index].undo_replacement()?;
        (self.get_rank() > older.get_rank() && !older.is_chained && self.has_history_of(&base))
            .then_some(cell_index)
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
        self.0.signed.get_unverified()
    }
}
