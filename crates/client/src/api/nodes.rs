//! An operator's requests to one node. They never change the trusted heads.
//!
//! The timeout of each starts after the first DNS lookup of the node's name.

use freshledger_protocol::wire::{Request, Response};
use freshledger_protocol::{InputError, Member, NodeId, NodeStatus, SignedManifest};
use freshledger_verifier::TrustedManifest;

use crate::discovery::send_request;
use crate::{Client, Error};

impl Client {
    /// Returns the report of `node` on itself. Nothing in it is verified.
    pub async fn get_node_status(&self, node: NodeId) -> Result<NodeStatus, Error> {
        match self.send_to_node(node, Request::GetStatus).await? {
            Response::Status(status) => Ok(status),
            _ => Err(Error::Unavailable(format!("node {node} did not answer with its status"))),
        }
    }

    /// Returns the newest manifest of `node`, and adopts it if it is newer than the client's.
    pub async fn fetch_manifest(&self, node: NodeId) -> Result<TrustedManifest, Error> {
        self.exchange_manifest(node, Request::GetManifest).await
    }

    /// Gives `node` a newer `manifest`, then acts as [`Self::fetch_manifest`]. Needs an admin.
    pub async fn install_manifest(
        &self,
        node: NodeId,
        manifest: SignedManifest,
    ) -> Result<TrustedManifest, Error> {
        self.exchange_manifest(node, Request::InstallManifest(manifest)).await
    }

    pub(crate) fn find_member(&self, node: NodeId) -> Result<Member, InputError> {
        let manifest = self.manifest();
        let member = manifest.members().find(|member| member.id == node).cloned();
        member.ok_or_else(|| {
            let version = manifest.version;
            InputError::new("node", format!("{node} is not a member in manifest {version}"))
        })
    }

    async fn exchange_manifest(
        &self,
        node: NodeId,
        request: Request,
    ) -> Result<TrustedManifest, Error> {
        match self.send_to_node(node, request).await? {
            Response::Manifest(manifest) => self.begin_call().shared.update_manifest(manifest),
            _ => Err(Error::Unavailable(format!("node {node} did not answer with a manifest"))),
        }
    }

    async fn send_to_node(&self, node: NodeId, request: Request) -> Result<Response, Error> {
        let (scope, member) = (self.begin_call(), self.find_member(node)?);
        let timeout = scope.deadline - tokio::time::Instant::now();
        send_request(scope.shared, &member.address, Some(node), request, timeout).await
    }
}
