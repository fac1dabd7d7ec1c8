//! The node's newest list of learners, in memory and in its file.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use freshledger_protocol::{LearnerList, NodeId, NodeLocation, PublicKey, SignedLearnerList};
use freshledger_transport::{FileError, LEARNERS_FILE, TextFile};
use parking_lot::{Mutex, RwLock};

#[derive(Debug)]
pub(crate) struct LearnerStore {
    /// With its verified contents.
    newest: RwLock<Option<(SignedLearnerList, LearnerList)>>,
    path: PathBuf,
    /// The version that this process has synced. Locked during a write, so that an older list never
    /// replaces a newer one.
    saved_version: Mutex<u64>,
}

impl LearnerStore {
    /// Reads the file beside `manifest_file`. Unless it `is_required`, the node's peers replace an
    /// unusable one.
    pub(crate) fn load(
        manifest_file: &Path,
        root_key: &PublicKey,
        is_required: bool,
    ) -> Result<Self, FileError> {
        let path = manifest_file.with_file_name(LEARNERS_FILE);
        let result = SignedLearnerList::load(&path).and_then(|signed| {
            let list = signed.open(root_key).map_err(|error| FileError::new(&path, error))?.clone();
            Ok((signed, list))
        });
        let newest = if is_required { Some(result?) } else { result.ok() };
        Ok(Self { newest: RwLock::new(newest), path, saved_version: Mutex::default() })
    }

    /// Makes a list that the core has adopted the newest, and saves it in the background.
    pub(crate) fn replace_newest(self: &Arc<Self>, newest: (SignedLearnerList, LearnerList)) {
        let version = newest.1.version;
        if self.newest.write().replace(newest).is_some_and(|(_, list)| list.version == version) {
            return;
        }
        let store = Arc::clone(self);
        tokio::task::spawn_blocking(move || {
            if let Err(error) = store.save_newest() {
                tracing::error!(%error, "cannot update the list of learners");
            }
        });
    }

    /// Blocks until the newest list is durable in the file, and returns its version.
    pub(crate) fn save_newest(&self) -> Result<u64, FileError> {
        let mut saved_version = self.saved_version.lock();
        let newest = self.newest.read().clone();
        if let Some((signed, list)) = newest.filter(|(_, list)| list.version != *saved_version) {
            signed.save(&self.path)?;
            *saved_version = list.version;
        }
        Ok(*saved_version)
    }

    /// Rewrites the file unless it holds the newest list, and returns whether it did.
    pub(crate) fn scrub_file(&self) -> Result<bool, FileError> {
        let (_lock, path) = (self.saved_version.lock(), &self.path);
        let newest =
            self.get_signed().filter(|it| SignedLearnerList::load(path).ok().as_ref() != Some(it));
        newest.map_or(Ok(false), |signed| signed.save(path).map(|()| true))
    }

    pub(crate) fn get_signed(&self) -> Option<SignedLearnerList> {
        self.newest.read().as_ref().map(|(signed, _)| signed.clone())
    }

    pub(crate) fn list_learners(&self) -> Vec<NodeLocation> {
        self.newest.read().as_ref().map(|(_, list)| list.learners.clone()).unwrap_or_default()
    }

    pub(crate) fn find_learner(&self, node: NodeId) -> Option<NodeLocation> {
        self.newest.read().as_ref()?.1.find_learner(node).cloned()
    }
}
