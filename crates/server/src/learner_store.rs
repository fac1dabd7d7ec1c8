//! The hosts that may follow the node's cell, and the file with the list of learners.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use freshledger_protocol::{Manifest, NodeId, PublicKey};
use freshledger_replica::consensus::FollowerHost;
use freshledger_transport::{FileError, LEARNERS_FILE, TextFile};
use freshledger_wire::{LearnerList, NodeLocation, SignedLearnerList};
use parking_lot::{Mutex, RwLock};

#[derive(Debug)]
pub(crate) struct LearnerStore {
    /// As of the core's last flush.
    hosts: RwLock<Vec<FollowerHost>>,
    /// With its verified contents.
    newest: RwLock<Option<(SignedLearnerList, LearnerList)>>,
    path: PathBuf,
    /// The version that this process has synced. Locked during a write, so that an older list never
    /// replaces a newer one.
    saved_version: Mutex<u64>,
}

impl LearnerStore {
    /// Reads the file beside `manifest_file`. Unless it `is_required`, the node's peers replace one
    /// that is absent or damaged. Any other error ends the start, or the node would forget a removal.
    pub(crate) fn load(
        manifest_file: &Path,
        root_key: &PublicKey,
        is_required: bool,
    ) -> Result<Self, FileError> {
        let path = manifest_file.with_file_name(LEARNERS_FILE);
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound && !is_required => Vec::new(),
            result => result.map_err(|error| FileError::new(&path, error))?,
        };
        let text = String::from_utf8_lossy(&bytes);
        // The version has no checksum. A signed list of this format shows that only it is damaged.
        let relabeled_text = SignedLearnerList::relabel_newer_format(&text);
        let result = SignedLearnerList::from_text(relabeled_text.as_deref().unwrap_or(&text))
            .and_then(|signed| {
                let list = LearnerList::open(&signed, root_key)
                    .map_err(|error| error.to_string())?
                    .clone();
                Ok((signed, list))
            });
        if relabeled_text.is_some() && result.is_err() {
            return Err(FileError::new(&path, "it has a newer format than this program reads"));
        }
        let result = result.map_err(|reason| FileError::new(&path, reason));
        let newest = if is_required { Some(result?) } else { result.ok() };
        Ok(Self {
            hosts: RwLock::default(),
            newest: RwLock::new(newest),
            path,
            saved_version: Mutex::default(),
        })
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

    pub(crate) fn replace_hosts(&self, hosts: Vec<FollowerHost>) {
        *self.hosts.write() = hosts;
    }

    pub(crate) fn find_host(&self, node: NodeId) -> Option<FollowerHost> {
        self.hosts.read().iter().find(|host| host.has_id(node)).cloned()
    }

    /// Returns the first id of each host, in ascending order.
    pub(crate) fn list_host_ids(&self) -> Vec<NodeId> {
        self.hosts.read().iter().map(|host| host.location.id).collect()
    }

    /// Returns the peer address of each host that has identities.
    pub(crate) fn list_spare_hosts(&self) -> BTreeMap<NodeId, String> {
        let hosts = self.hosts.read();
        let locations = hosts.iter().filter(|host| host.is_spare).map(|host| &host.location);
        locations.map(|it| (it.id, it.peer_address.clone())).collect()
    }

    pub(crate) fn is_removed(&self, node: NodeId, manifest: &Manifest) -> bool {
        self.newest.read().as_ref().is_some_and(|(_, list)| list.is_removed(node, manifest))
    }

    pub(crate) fn find_learner(&self, node: NodeId) -> Option<NodeLocation> {
        self.newest.read().as_ref()?.1.find_learner(node).cloned()
    }
}

#[cfg(test)]
mod tests {
    use freshledger_transport::PrivateKey;

    use super::*;

    #[test]
    fn signed_list_is_kept_after_a_flipped_bit_in_its_version() {
        let directory = tempfile::tempdir().unwrap();
        let root = PrivateKey::generate();
        let list = LearnerList::new(root.to_public_key().to_cluster_id());
        let signed = SignedLearnerList::new(list, &root.to_signing_key());
        let text = signed.to_text().replace(" v1 ", " v3 ");
        std::fs::write(directory.path().join(LEARNERS_FILE), text).unwrap();
        let manifest_file = directory.path().join("manifest");
        let store = LearnerStore::load(&manifest_file, &root.to_public_key(), false).unwrap();
        assert_eq!(store.get_signed(), Some(signed));
    }

    #[test]
    fn voter_starts_without_a_list_only_if_the_file_is_absent_or_damaged() {
        let (directory, root_key) =
            (tempfile::tempdir().unwrap(), PrivateKey::generate().to_public_key());
        let path = directory.path().join(LEARNERS_FILE);
        let load_store = || LearnerStore::load(&path.with_file_name("manifest"), &root_key, false);
        assert_eq!(load_store().unwrap().get_signed(), None);
        std::fs::write(&path, b"\xff").unwrap();
        assert_eq!(load_store().unwrap().get_signed(), None);
        std::fs::write(&path, format!("{} v2 00 new-field\n", SignedLearnerList::LABEL)).unwrap();
        assert!(load_store().unwrap_err().to_string().contains("newer format"));
        std::fs::remove_file(&path).and_then(|()| std::fs::create_dir(&path)).unwrap();
        load_store().unwrap_err();
    }
}
