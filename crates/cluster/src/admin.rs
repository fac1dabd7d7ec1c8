//! What an operator sends with the admin credential.

use std::time::Duration;

use freshledger_client::{
    Client, ClientOptions, ClientParts, HostList, SavedHeads, TrustedManifest,
};
use freshledger_protocol::NodeId;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;

use crate::wait::block_on;
use crate::{ClusterDirectory, ClusterError};

/// Bounds the whole exchange with one node, and so the duration of `cluster status`.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// Calls `send_request` in parallel for `nodes`, and returns the results in their order.
pub(crate) fn broadcast<T: Send>(
    client: &Client,
    nodes: &[NodeId],
    send_request: impl AsyncFn(&Client, NodeId) -> T + Sync,
) -> Vec<T> {
    block_on(async || join_all(nodes.iter().map(|node| send_request(client, *node))).await)
}

/// Like [`broadcast`], but cancels the remaining requests once the results so far are `is_enough`.
pub(crate) fn broadcast_until<T: Send>(
    client: &Client,
    nodes: &[NodeId],
    send_request: impl AsyncFn(&Client, NodeId) -> T + Sync,
    is_enough: impl Fn(&[(NodeId, T)]) -> bool + Sync,
) -> Vec<(NodeId, T)> {
    block_on(async || {
        let requests = nodes.iter().map(async |node| (*node, send_request(client, *node).await));
        let (mut requests, mut results) = (FuturesUnordered::from_iter(requests), Vec::new());
        while !is_enough(&results)
            && let Some(result) = requests.next().await
        {
            results.push(result);
        }
        results
    })
}

impl ClusterDirectory {
    /// Calls [`broadcast`] for `nodes`, which this directory or `manifest` lists.
    pub(crate) fn broadcast_request<T: Send>(
        &self,
        manifest: &TrustedManifest,
        nodes: &[NodeId],
        send_request: impl AsyncFn(&Client, NodeId) -> T + Sync,
    ) -> Result<Vec<T>, ClusterError> {
        Ok(broadcast(
            &self.create_query_client(manifest, &HostList::default())?,
            nodes,
            send_request,
        ))
    }

    /// Returns a client for short requests to single nodes, which also reaches `hosts`.
    pub(crate) fn create_query_client(
        &self,
        manifest: &TrustedManifest,
        hosts: &HostList,
    ) -> Result<Client, ClusterError> {
        let client = self.create_admin_client(manifest, REQUEST_TIMEOUT)?;
        client.add_hosts(hosts);
        Ok(client)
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
        let (hosts, options) =
            (self.load_hosts()?, ClientOptions { timeout, ..ClientOptions::default() });
        let learners = hosts.list_learners(Some(&self.load_learners()?));
        let client = Client::from_parts_with_learners(parts, options, &learners)?;
        client.add_hosts(&hosts);
        Ok(client)
    }
}
