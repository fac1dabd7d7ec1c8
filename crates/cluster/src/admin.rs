//! Uncertified requests that an operator sends to particular nodes.

use std::time::Duration;

use freshledger_client::{Client, ClientOptions, ClientParts, SavedHeads, TrustedManifest};
use freshledger_protocol::NodeId;
use futures_util::future::join_all;

use crate::wait::block_on;
use crate::{ClusterDirectory, ClusterError};

/// Bounds the whole exchange with one node, and so the duration of `cluster status`.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

impl ClusterDirectory {
    /// Calls `send_request` in parallel for `nodes`, which are members of `manifest`.
    ///
    /// The client has the admin credential and no head file, so no trusted head can change.
    pub(crate) fn broadcast_request<T: Send>(
        &self,
        manifest: &TrustedManifest,
        nodes: &[NodeId],
        send_request: impl AsyncFn(&Client, NodeId) -> T + Sync,
    ) -> Result<Vec<T>, ClusterError> {
        let parts = ClientParts {
            credential: self.load_admin_credential()?,
            heads: SavedHeads::new(manifest.clone(), []),
            seeds: Vec::new(),
        };
        let options = ClientOptions { timeout: REQUEST_TIMEOUT, ..ClientOptions::default() };
        let client = Client::from_parts(parts, options)?;
        Ok(block_on(async || join_all(nodes.iter().map(|node| send_request(&client, *node))).await))
    }
}
