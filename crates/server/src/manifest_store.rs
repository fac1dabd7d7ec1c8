//! The node's newest manifest, in memory and in its file.

use std::path::PathBuf;
use std::sync::Arc;

use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{Manifest, PublicKey, SignedManifest};
use freshledger_transport::{FileError, TextFile};
use parking_lot::{Mutex, RwLock};

/// A manifest whose signature was verified.
#[derive(Debug)]
pub(crate) struct VerifiedManifest {
    pub(crate) signed: SignedManifest,
    pub(crate) contents: Manifest,
}

#[derive(Debug)]
pub(crate) struct ManifestStore {
    newest: RwLock<Arc<VerifiedManifest>>,
    root_key: PublicKey,
    /// Locked during a write, so that an older manifest never replaces a newer one.
    path: Mutex<PathBuf>,
}

impl ManifestStore {
    pub(crate) fn load(path: PathBuf, root_key: &PublicKey) -> Result<Self, FileError> {
        let signed = SignedManifest::load(&path)?;
        let contents = signed.open(root_key).map_err(|error| FileError::new(&path, error))?.clone();
        let newest = RwLock::new(Arc::new(VerifiedManifest { signed, contents }));
        Ok(Self { newest, root_key: *root_key, path: Mutex::new(path) })
    }

    /// Makes a manifest that the core has adopted the newest, and saves it in the background.
    /// `handle_saved` then gets the manifest that is durable in the file.
    pub(crate) fn replace_newest(
        self: &Arc<Self>,
        signed: SignedManifest,
        handle_saved: impl FnOnce(&Manifest) + Send + 'static,
    ) {
        let contents = signed.open(&self.root_key).expect("the core verified the manifest").clone();
        *self.newest.write() = Arc::new(VerifiedManifest { signed, contents });
        let store = Arc::clone(self);
        tokio::task::spawn_blocking(move || {
            let path = store.path.lock();
            let newest = store.get_newest();
            match newest.signed.save(&path) {
                Ok(()) => handle_saved(&newest.contents),
                Err(error) => {
                    tracing::error!(%error, "cannot update manifest_file; the WAL holds the manifest")
                }
            }
        });
    }

    /// Rewrites the file unless it holds a validly signed manifest, and returns whether it did.
    pub(crate) fn scrub_file(&self) -> Result<bool, FileError> {
        let path = self.path.lock();
        if Self::load(path.clone(), &self.root_key).is_ok() {
            return Ok(false);
        }
        self.get_newest().signed.save(&path).map(|()| true)
    }

    /// Returns the refusal that gives a client the newest manifest.
    pub(crate) fn build_redirect(&self) -> Refusal {
        Refusal::ManifestOutdated(Box::new(self.get_newest().signed.clone()))
    }

    pub(crate) fn get_newest(&self) -> Arc<VerifiedManifest> {
        Arc::clone(&self.newest.read())
    }
}
