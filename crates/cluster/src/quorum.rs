//! Installs a root-signed manifest. It is complete once three members of each cell have saved it.

use std::collections::BTreeSet;
use std::time::Duration;

use freshledger_client::{Client, Error as ClientError, TrustedManifest};
use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Cell, NodeId};
use freshledger_transport::FileError;

use crate::directory::MANIFEST_FILE;
use crate::files::sync_directory;
use crate::wait::wait_until_resolved;
use crate::{ClusterDirectory, ClusterError};

impl ClusterDirectory {
    /// Waits until three members of `cell`, which is a cell of `current`, have saved `manifest`.
    pub(crate) fn install_on_cell(
        &self,
        current: &TrustedManifest,
        cell: &Cell,
        manifest: &TrustedManifest,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let (nodes, cells) = (list_member_ids(cell), std::slice::from_ref(cell));
        self.wait_for_quorums(current, &nodes, cells, timeout, async |client, node| {
            install_manifest(client, node, manifest).await
        })
    }

    /// Offers `manifest` once to every host.
    pub(crate) fn offer_manifest(&self, manifest: &TrustedManifest) -> Result<(), ClusterError> {
        let send_request =
            async |client: &Client, node| install_manifest(client, node, manifest).await;
        self.broadcast_request(manifest, &self.list_node_ids()?, send_request).map(drop)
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
    pub(crate) fn wait_for_quorums(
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
                    list_member_ids(cell).contains(node)
                        && matches!(error, ClusterError::Unavailable { .. })
                });
                if let Some((node, _)) = conflicts.nth(QUORUM - 1) {
                    return Err(self.build_outdated_error(*node, MANIFEST_FILE));
                }
            }
            for cell in cells {
                let mut refusals = errors.iter().filter_map(|(node, error)| match error {
                    ClusterError::Client(error @ ClientError::Unauthorized(_)) => {
                        list_member_ids(cell).contains(node).then_some(error)
                    }
                    _ => None,
                });
                if let Some(error) = refusals.nth(QUORUM - 1) {
                    return Err(error.clone().into());
                }
            }
            Ok(cells.iter().find_map(|cell| {
                let count =
                    cell.members.iter().filter(|it| confirmed.contains(&it.id.to_host())).count();
                let errors = errors.iter().filter(|(node, _)| list_member_ids(cell).contains(node));
                let errors = Vec::from_iter(errors.map(|(node, it)| format!("node {node}: {it}")));
                (count < QUORUM).then(|| {
                    format!(
                        "{count} members of a cell have saved the manifest; \
                         expected {QUORUM}: {}",
                        errors.join("; ")
                    )
                })
            }))
        })
    }
}

/// Succeeds if `node` has saved `manifest` or a successor. Another history gives
/// [`ClusterError::Unavailable`], since a minority may hold a replacement that was abandoned.
pub(crate) async fn install_manifest(
    client: &Client,
    node: NodeId,
    manifest: &TrustedManifest,
) -> Result<(), ClusterError> {
    let held = match client.install_manifest(node, manifest.signed().clone()).await {
        // A node also refuses a manifest if it holds another one of the same version.
        Err(error @ ClientError::InvalidInput(_)) => {
            let held = client.fetch_manifest(node).await.ok();
            held.filter(|held| held.get_rank() >= manifest.get_rank()).ok_or(error)?
        }
        result => result?,
    };
    if held.signed().without_links() == manifest.signed().without_links()
        || (held.get_rank() > manifest.get_rank() && !held.conflicts_with(manifest))
    {
        return Ok(());
    }
    let reason = format!("it holds another manifest of version {}", held.version);
    Err(ClusterError::Unavailable { reason })
}

/// Lists the hosts of the members of `cell`.
pub(crate) fn list_member_ids(cell: &Cell) -> Vec<NodeId> {
    cell.members.iter().map(|member| member.id.to_host()).collect()
}
