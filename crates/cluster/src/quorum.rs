//! Keeps the directory and the nodes in agreement on the manifest and the list of learners.
//!
//! A change is complete once three members of its cell have saved it, and a command signs only after
//! three members have answered. Any two such sets share a member, so an outdated directory is noticed.

use std::collections::BTreeSet;
use std::time::Duration;

use freshledger_client::{Client, Error as ClientError, TrustedManifest};
use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Cell, LearnerList, NodeId, SignedLearnerList};
use freshledger_transport::{FileError, LEARNERS_FILE, TextFile};

use crate::directory::MANIFEST_FILE;
use crate::files::sync_directory;
use crate::wait::wait_until_resolved;
use crate::{ClusterDirectory, ClusterError};

impl ClusterDirectory {
    /// Gives the directory's `manifest` to all nodes, and waits until three members of each of
    /// `cells` hold it. Fails if a node has a manifest or a list of learners that the directory lacks.
    pub(crate) fn confirm_directory(
        &self,
        manifest: &TrustedManifest,
        cells: &[Cell],
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let (next, list) = (self.load_next_manifest()?, self.load_learners()?);
        let empty_list = SignedLearnerList::new(
            LearnerList::new(manifest.cluster_id),
            &self.load_root_private_key()?.to_signing_key(),
        );
        let nodes = self.list_node_ids()?;
        self.wait_for_quorums(manifest, &nodes, cells, timeout, async |client, node| {
            self.install_manifest(client, node, manifest, next.as_ref()).await?;
            let held_version = fetch_list_version(client, node, &empty_list).await?;
            self.require_newest_list(&list, node, held_version)
        })
    }

    /// Fails if a voter has a newer list of learners than the directory.
    pub(crate) fn require_newest_learners(
        &self,
        manifest: &TrustedManifest,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        self.confirm_directory(manifest, &manifest.cells, timeout)
    }

    /// Like [`Self::confirm_directory`], but needs no answer. For steps that must work in an outage.
    pub(crate) fn require_not_outdated(
        &self,
        manifest: &TrustedManifest,
    ) -> Result<(), ClusterError> {
        self.confirm_directory(manifest, &[], Duration::ZERO)
    }

    /// Waits until three members of `cell`, which is a cell of `current`, have saved `manifest`.
    pub(crate) fn install_on_cell(
        &self,
        current: &TrustedManifest,
        cell: &Cell,
        manifest: &TrustedManifest,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let (nodes, next) = (list_member_ids(cell), self.load_next_manifest()?);
        let cells = std::slice::from_ref(cell);
        self.wait_for_quorums(current, &nodes, cells, timeout, async |client, node| {
            self.install_manifest(client, node, manifest, next.as_ref()).await
        })
    }

    /// Offers the directory's `manifest` once to every node.
    pub(crate) fn offer_manifest(&self, manifest: &TrustedManifest) -> Result<(), ClusterError> {
        let (nodes, next) = (self.list_node_ids()?, self.load_next_manifest()?);
        self.wait_for_quorums(manifest, &nodes, &[], Duration::ZERO, async |client, node| {
            self.install_manifest(client, node, manifest, next.as_ref()).await
        })
    }

    /// Gives the directory's list to all voters, and waits until three of each of `cells` have saved it.
    pub(crate) fn install_learners(
        &self,
        manifest: &TrustedManifest,
        cells: &[Cell],
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let (signed, list) =
            (SignedLearnerList::load(&self.path.join(LEARNERS_FILE))?, self.load_learners()?);
        let voters = Vec::from_iter(manifest.members().map(|member| member.id));
        self.wait_for_quorums(manifest, &voters, cells, timeout, async |client, node| {
            let held_version = client.install_learners(node, signed.clone()).await?;
            self.require_newest_list(&list, node, held_version)
        })
    }

    /// Succeeds if `node` has saved `manifest`, or the directory's `next` one. Another manifest of the
    /// same version gives [`ClusterError::Unavailable`], since a minority may hold an abandoned one.
    async fn install_manifest(
        &self,
        client: &Client,
        node: NodeId,
        manifest: &TrustedManifest,
        next: Option<&TrustedManifest>,
    ) -> Result<(), ClusterError> {
        let is_unknown = |held: &TrustedManifest| {
            let mut known = std::iter::once(manifest).chain(next);
            held.version >= manifest.version && known.all(|known| known.signed() != held.signed())
        };
        let held = match client.install_manifest(node, manifest.signed().clone()).await {
            // A node also refuses a manifest if it holds another one of the same version.
            Err(error @ ClientError::InvalidInput(_)) => {
                client.fetch_manifest(node).await.ok().filter(is_unknown).ok_or(error)?
            }
            result => result?,
        };
        match is_unknown(&held) {
            false => Ok(()),
            true if held.version > manifest.version => {
                Err(self.build_outdated_error(node, MANIFEST_FILE))
            }
            true => Err(ClusterError::Unavailable {
                reason: format!("it holds another manifest of version {}", held.version),
            }),
        }
    }

    fn require_newest_list(
        &self,
        list: &LearnerList,
        node: NodeId,
        held_version: u64,
    ) -> Result<(), ClusterError> {
        if held_version > list.version {
            return Err(self.build_outdated_error(node, LEARNERS_FILE));
        }
        Ok(())
    }

    /// Reports that `node` has a newer version of the directory's file `name`.
    pub(crate) fn build_outdated_error(&self, node: NodeId, name: &str) -> ClusterError {
        let reason = format!("node {node} has a newer {name} file; copy that file here");
        FileError::new(&self.path.join(name), reason).into()
    }

    /// Calls `send_request` for `nodes` of `manifest`, until it has succeeded for three members of
    /// each of `cells`. It is repeated after a [`ClusterError::Client`], and for a minority with
    /// another manifest. Any other error is final, as is a refusal of the credential by three members
    /// of one of `cells`.
    fn wait_for_quorums(
        &self,
        manifest: &TrustedManifest,
        nodes: &[NodeId],
        cells: &[Cell],
        timeout: Duration,
        send_request: impl AsyncFn(&Client, NodeId) -> Result<(), ClusterError> + Sync,
    ) -> Result<(), ClusterError> {
        // An earlier command may have been killed between a rename and its sync.
        sync_directory(&self.path)?;
        let mut confirmed = BTreeSet::new();
        wait_until_resolved(timeout, || {
            let pending =
                Vec::from_iter(nodes.iter().copied().filter(|id| !confirmed.contains(id)));
            let results = self.broadcast_request(manifest, &pending, &send_request)?;
            let mut errors = Vec::new();
            for (node, result) in pending.into_iter().zip(results) {
                match result {
                    Ok(()) => _ = confirmed.insert(node),
                    Err(error @ (ClusterError::Client(_) | ClusterError::Unavailable { .. })) => {
                        errors.push((node, error))
                    }
                    Err(error) => return Err(error),
                }
            }
            for cell in &manifest.cells {
                let mut conflicts = errors.iter().filter(|(node, error)| {
                    cell.find_member(*node).is_some()
                        && matches!(error, ClusterError::Unavailable { .. })
                });
                if let Some((node, _)) = conflicts.nth(QUORUM - 1) {
                    return Err(self.build_outdated_error(*node, MANIFEST_FILE));
                }
            }
            for cell in cells {
                let mut refusals = errors.iter().filter_map(|(node, error)| match error {
                    ClusterError::Client(error @ ClientError::Unauthorized(_)) => {
                        cell.find_member(*node).map(|_| error)
                    }
                    _ => None,
                });
                if let Some(error) = refusals.nth(QUORUM - 1) {
                    return Err(error.clone().into());
                }
            }
            Ok(cells.iter().find_map(|cell| {
                let count = cell.members.iter().filter(|it| confirmed.contains(&it.id)).count();
                let errors = errors.iter().filter(|(node, _)| cell.find_member(*node).is_some());
                let errors = Vec::from_iter(errors.map(|(node, it)| format!("node {node}: {it}")));
                (count < QUORUM).then(|| {
                    format!(
                        "{count} members of a cell have confirmed this directory's state; \
                         expected {QUORUM}: {}",
                        errors.join("; ")
                    )
                })
            }))
        })
    }
}

/// Returns the version of the list of learners that `node` holds. No node adopts `empty_list`,
/// whose version is 0, and a node without a list refuses it.
async fn fetch_list_version(
    client: &Client,
    node: NodeId,
    empty_list: &SignedLearnerList,
) -> Result<u64, ClientError> {
    match client.install_learners(node, empty_list.clone()).await {
        Err(ClientError::InvalidInput(_)) => Ok(0),
        result => result,
    }
}

pub(crate) fn list_member_ids(cell: &Cell) -> Vec<NodeId> {
    cell.members.iter().map(|member| member.id.to_host()).collect()
}
