//! The node's newest manifest, in memory and in its file.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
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

impl VerifiedManifest {
    fn load(path: &Path, root_key: &PublicKey) -> Result<Self, FileError> {
        let signed = SignedManifest::load(path)?;
        let contents = signed.open(root_key).map_err(|error| FileError::new(path, error))?.clone();
        Ok(Self { signed, contents })
    }
}

#[derive(Debug)]
pub(crate) struct ManifestStore {
    newest: RwLock<Arc<VerifiedManifest>>,
    root_key: PublicKey,
    path: PathBuf,
    /// The chain that this process has synced. Locked during a write, so that an older manifest
    /// never replaces a newer one.
    saved: Mutex<Option<Arc<VerifiedManifest>>>,
}

impl ManifestStore {
    pub(crate) fn load(path: PathBuf, root_key: &PublicKey) -> Result<Self, FileError> {
        let manifest = Arc::new(VerifiedManifest::load(&path, root_key)?);
        // The previous process may have been killed between a rename and its sync.
        let saved = Mutex::new(sync_file(&path).ok().map(|()| Arc::clone(&manifest)));
        Ok(Self { newest: RwLock::new(manifest), root_key: *root_key, path, saved })
    }

    /// Makes a manifest that the core has adopted the newest, and saves it in the background.
    /// `handle_saved` then gets the manifest that is durable in the file.
    pub(crate) fn replace_newest(
        self: &Arc<Self>,
        signed: SignedManifest,
        handle_saved: impl FnOnce(&Manifest) + Send + 'static,
    ) {
        let contents = signed.get_unverified().clone();
        *self.newest.write() = Arc::new(VerifiedManifest { signed, contents });
        let store = Arc::clone(self);
        tokio::task::spawn_blocking(move || match store.save_newest() {
            Ok(saved) => handle_saved(&saved.contents),
            Err(error) => {
                tracing::error!(%error, "cannot update manifest_file; the WAL holds the manifest")
            }
        });
    }

    /// Blocks until the newest manifest is durable in the file, and returns it.
    pub(crate) fn save_newest(&self) -> Result<Arc<VerifiedManifest>, FileError> {
        let mut saved = self.saved.lock();
        let newest = self.get_newest();
        if !saved.as_ref().is_some_and(|saved| Arc::ptr_eq(saved, &newest)) {
            newest.signed.save(&self.path)?;
            *saved = Some(Arc::clone(&newest));
        }
        Ok(newest)
    }

    /// Rewrites the file unless it holds a validly signed manifest, and returns whether it did.
    pub(crate) fn scrub_file(&self) -> Result<bool, FileError> {
        let _lock = self.saved.lock();
        if VerifiedManifest::load(&self.path, &self.root_key).is_ok() {
            return Ok(false);
        }
        self.get_newest().signed.save(&self.path).map(|()| true)
    }

    /// Returns the refusal that gives a client the newest manifest.
    pub(crate) fn build_redirect(&self) -> Refusal {
        Refusal::ManifestOutdated(Box::new(self.get_newest().signed.clone()))
    }

    pub(crate) fn get_newest(&self) -> Arc<VerifiedManifest> {
        Arc::clone(&self.newest.read())
    }
}

/// Makes the file at `path` and its directory entry durable.
fn sync_file(path: &Path) -> io::Result<()> {
    let path = path.canonicalize()?;
    path.ancestors().take(2).try_for_each(|path| File::open(path)?.sync_all())
}
