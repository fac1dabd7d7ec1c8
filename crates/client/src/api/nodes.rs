//! An operator's requests to one node. They never change the trusted heads.
//!
//! The timeout of each starts after the first DNS lookup of the node's name.

use freshledger_compact::extract_old_frontier;
use freshledger_proof::log::Frontier;
use freshledger_protocol::{InputError, NodeId, SignedManifest};
use freshledger_verifier::{CertifiedHead, TrustedManifest};
use freshledger_wire::{
    Endpoint, MembershipChange, NodeStatus, Request, Response, Roster, SignedLearnerList,
    StatusDetails,
};

use crate::tokio_runtime::send_request;
use crate::{Client, ConnectionFailure, Error, Unavailable};

impl Client {
    /// Returns the report of `node` on itself. Nothing in it is verified.
    pub async fn get_node_status(&self, node: NodeId) -> Result<NodeStatus, Error> {
        let build_error = || self.describe_wrong_response(node, "its status");
        let Response::DetailedStatus(status, json) =
            self.send_to_node(node, Request::GetDetailedStatus).await?
        else {
            return Err(build_error());
        };
        let details = StatusDetails::from_json(&json).map_err(|_| build_error())?;
        Ok(NodeStatus { details, ..status })
    }

    /// Returns the frontier that `node` proves for the log of `head` at `size`, from 1 to `head.size - 1`.
    pub async fn fetch_log_frontier(
        &self,
        node: NodeId,
        head: &CertifiedHead,
        size: u64,
    ) -> Result<Frontier, Error> {
        let build_error = || self.describe_wrong_response(node, "a consistency proof");
        let Response::ConsistencyProof(proof) =
            self.send_to_node(node, head.to_prefix_request(size).into()).await?
        else {
            return Err(build_error());
        };
        let (root, _) = head.verify_prefix(size, &proof).map_err(Error::InvalidProof)?;
        let frontier = extract_old_frontier(size, head.size, &proof);
        frontier.filter(|it| it.root() == root).ok_or_else(build_error)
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

    /// Gives `node` a newer `list`, and returns the version that it then holds. Needs an admin.
    pub async fn install_learners(
        &self,
        node: NodeId,
        list: SignedLearnerList,
    ) -> Result<u64, Error> {
        match self.send_to_node(node, Request::InstallLearners(Box::new(list))).await? {
            Response::LearnerListVersion(version) => Ok(version),
            _ => Err(self.describe_wrong_response(node, "a version")),
        }
    }

    /// Returns the hosts, decisions and hold that `node` has applied. Nothing in it is verified.
    pub async fn fetch_roster(&self, node: NodeId) -> Result<Roster, Error> {
        match self.send_to_node(node, Request::GetRoster).await? {
            Response::Roster(roster) => Ok(*roster),
            _ => Err(self.describe_wrong_response(node, "a roster")),
        }
    }

    /// Submits `change` to the voter `node`, and returns whether that has applied it. Otherwise,
    /// call it again. Needs an admin.
    pub async fn change_membership(
        &self,
        node: NodeId,
        change: MembershipChange,
    ) -> Result<bool, Error> {
        match self.send_to_node(node, Request::ChangeMembership(Box::new(change))).await? {
            Response::MembershipChange { is_applied } => Ok(is_applied),
            _ => Err(self.describe_wrong_response(node, "the state of the change")),
        }
    }

    /// Returns where the host of `node` runs.
    pub(crate) fn find_member(&self, node: NodeId) -> Result<Endpoint, InputError> {
        let manifest = self.manifest();
        let learners =
            self.begin_call().state.learners.get().into_iter().flatten().map(Endpoint::from);
        let members = manifest.list_cells().flat_map(|cell| &cell.members);
        let member = members
            .map(Endpoint::from)
            .chain(learners)
            .find(|it| it.id.to_host() == node.to_host());
        let member = member.or_else(|| {
            let enrollment = self.begin_call().state.hosts.lock().find_host(node)?.clone();
            Some(Endpoint { id: node, zone: enrollment.zone, address: enrollment.address })
        });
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
            Response::Manifest(manifest) => self.begin_call().state.update_manifest(manifest),
            _ => Err(self.describe_wrong_response(node, "a manifest")),
        }
    }

    fn describe_wrong_response(&self, node: NodeId, expected: &str) -> Error {
        let address = self.find_member(node).map(|member| member.address).unwrap_or_default();
        let reason = format!("it did not answer with {expected}");
        Unavailable::UnreachableNode(ConnectionFailure::new(Some(node), &address, reason)).into()
    }

    async fn send_to_node(&self, node: NodeId, request: Request) -> Result<Response, Error> {
        let (context, member) = (self.begin_call(), self.find_member(node)?);
        let timeout = context.deadline - context.runtime.get_time();
        send_request(context.state, &member.address, Some(member.id), request, timeout).await
    }
}
