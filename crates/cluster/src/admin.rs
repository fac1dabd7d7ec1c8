//! What an operator sends with the admin credential.

use std::time::Duration;

use freshledger_client::{Client, ClientOptions, ClientParts, SavedHeads, TrustedManifest};
use freshledger_protocol::NodeId;
use futures_util::future::join_all;

use crate::wait::block_on;
use crate::{ClusterDirectory, ClusterError};

/// Bounds the whole exchange with one node, and so the duration of `cluster status`.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

impl ClusterDirectory {
    /// Calls `send_request` in parallel for `nodes`, which are learners or members of `manifest`.
    pub(crate) fn broadcast_request<T: Send>(
        &self,
        manifest: &TrustedManifest,
        nodes: &[NodeId],
        send_request: impl AsyncFn(&Client, NodeId) -> T + Sync,
    ) -> Result<Vec<T>, ClusterError> {
        let client = self.create_admin_client(manifest, REQUEST_TIMEOUT)?;
        Ok(block_on(async || join_all(nodes.iter().map(|node| send_request(&client, *node))).await))
    }

    /// The client has no head file, so no trusted head can change.
    pub(crate) fn create_admin_client(
        &self,
        manifest: &TrustedManifest,
        timeout: Duration,
    ) -> Result<Client, ClusterError> {
        self.create_client_with_heads(SavedHeads::new(manifest.clone(), []), timeout)
    }

    /// Like [`Self::create_admin_client`], but every answer must extend `heads`.
    pub(crate) fn create_client_with_heads(
        &self,
        heads: SavedHeads,
        timeout: Duration,
    ) -> Result<Client, ClusterError> {
        let parts =
            ClientParts { credential: self.load_admin_credential()?, heads, seeds: Vec::new() };
        let learners = self.load_learners()?.learners;
        Ok(Client::from_parts_with_learners(
            parts,
            ClientOptions { timeout, ..ClientOptions::default() },
            &learners,
        )?)
    }
}
