//! The node's newest manifest, in memory and in its file.

use std::path::PathBuf;
use std::sync::Arc;

use freshledger_protocol::{Manifest, PublicKey, SignedManifest};
use freshledger_transport::{FileError, TextFile};
use parking_lot::RwLock;

/// A manifest whose signature was verified.
#[derive(Debug)]
pub(crate) struct VerifiedManifest {
    pub(crate) signed: SignedManifest,
    pub(crate) contents: Manifest,
}

#[derive(Debug)]
pub(crate) struct ManifestStore {
    newest: RwLock<Arc<VerifiedManifest>>,
}

impl ManifestStore {
    pub(crate) fn load(path: PathBuf, root_key: &PublicKey) -> Result<Self, FileError> {
        let signed = SignedManifest::load(&path)?;
        let contents = signed.open(root_key).map_err(|error| FileError::new(&path, error))?.clone();
        Ok(Self { newest: RwLock::new(Arc::new(VerifiedManifest { signed, contents })) })
    }

    pub(crate) fn get_newest(&self) -> Arc<VerifiedManifest> {
        Arc::clone(&self.newest.read())
    }
}
