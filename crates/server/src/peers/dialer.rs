//! Finds peers in the manifest and connects to them.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::{Cell, Manifest, NodeId, ShardId};
use freshledger_transport::{NodeTls, TlsStream, resolve_address};
use freshledger_wire::MovePlan;
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, timeout};

use super::Purpose;
use crate::learner_store::LearnerStore;
use crate::manifest_store::ManifestStore;
use crate::shards::{ConnectFuture, Follower, PeerConnector, Recipient};

/// Short, because a peer in a zone that drops packets delays a transfer's attempt at the next peer.
const TRANSFER_CONNECT_TIMEOUT_MIN: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(crate) struct PeerDialer {
    pub(crate) node: NodeId,
    pub(crate) is_voter: bool,
    pub(crate) cell_index: usize,
    pub(crate) manifests: Arc<ManifestStore>,
    pub(crate) learners: Arc<LearnerStore>,
    pub(crate) tls: NodeTls,
    /// How long TCP and TLS took for the last connection to each peer.
    pub(crate) connect_times: Arc<Mutex<HashMap<NodeId, Duration>>>,
}

impl PeerDialer {
    fn find_cell<'a>(&self, manifest: &'a Manifest) -> Option<&'a Cell> {
        // A canceled move leaves its nodes without a cell, and a later one reuses the index.
        let cell = manifest.find_cell(self.cell_index);
        cell.filter(|_| manifest.find_host_cell(self.node).is_some() || !self.is_voter)
    }

    /// Returns the role in which `peer` may copy data, unless it is retired, removed or in an
    /// unrelated cell. The destination of a move copies as a learner does.
    pub(super) fn find_recipient(&self, peer: NodeId) -> Option<Recipient> {
        let manifest = &self.manifests.get_newest().contents;
        if self.find_cell(manifest)?.find_member(peer).is_some() {
            return Some(Recipient::Member);
        }
        let is_destination = manifest.find_host_cell(peer) > Some(self.cell_index)
            && manifest.list_move_partners(self.cell_index).any(|partner| partner.id == peer);
        let is_retired = self.find_cell(manifest)?.find_member_of_any_epoch(peer).is_some();
        match self.learners.find_host(peer) {
            _ if is_destination => Some(Recipient::Learner),
            Some(host) if host.is_spare => (!is_retired).then_some(Recipient::Spare),
            host => host.map(|_| Recipient::Learner),
        }
    }

    /// Finds retired members too, which vote until their successor's epoch is activated, and those
    /// of other cells, which may have missed the end of a move.
    fn find_peer_address(&self, peer: NodeId) -> Option<String> {
        let manifest = &self.manifests.get_newest().contents;
        self.find_cell(manifest)?;
        match manifest.list_cells().find_map(|cell| cell.find_member_of_any_epoch(peer)) {
            Some(member) => Some(member.peer_address.clone()),
            None => self.learners.find_host(peer).map(|host| host.location.peer_address),
        }
    }

    pub(super) async fn open_stream(
        &self,
        peer: NodeId,
        purpose: Purpose,
    ) -> io::Result<TlsStream> {
        self.open_stream_to_address(peer, Some(peer), purpose).await
    }

    /// Connects to the address of `peer`. Without `expected_id`, any node may answer there.
    async fn open_stream_to_address(
        &self,
        peer: NodeId,
        expected_id: Option<NodeId>,
        purpose: Purpose,
    ) -> io::Result<TlsStream> {
        let address = self
            .find_peer_address(peer)
            .ok_or_else(|| io::Error::other(format!("node {peer} is not in this cell")))?;
        resolve_address(&address).await?;
        let started_at = Instant::now();
        let mut stream = self.tls.connect_peer(&address, expected_id).await?;
        self.connect_times.lock().insert(peer, started_at.elapsed());
        stream.write_all(&purpose.to_preamble()).await?;
        stream.flush().await?;
        Ok(stream)
    }

    fn open_transfer(&self, peer: NodeId, expected_id: Option<NodeId>) -> ConnectFuture {
        let dialer = self.clone();
        let connect_time = self.connect_times.lock().get(&peer).copied().unwrap_or_default();
        let connect_timeout = TRANSFER_CONNECT_TIMEOUT_MIN + 2 * connect_time;
        Box::pin(async move {
            let open = dialer.open_stream_to_address(peer, expected_id, Purpose::Transfer);
            let open = timeout(connect_timeout, open);
            let reason = format!("no connection to node {peer} within {connect_timeout:?}");
            let stream = open.await.map_err(|_| io::Error::new(io::ErrorKind::TimedOut, reason))?;
            Ok(Box::new(stream?) as _)
        })
    }
}

impl PeerConnector for PeerDialer {
    fn list_peers(&self) -> Vec<NodeId> {
        let manifest = self.manifests.get_newest();
        let members = self.find_cell(&manifest.contents).into_iter().flat_map(|cell| &cell.members);
        members.map(|member| member.id).filter(|id| *id != self.node).collect()
    }

    fn list_followers(&self) -> Vec<Follower> {
        let manifest = &self.manifests.get_newest().contents;
        let cell = self.find_cell(manifest).filter(|cell| cell.find_member(self.node).is_some());
        let Some(cell) = cell else { return Vec::new() };
        let has_seat = |host: NodeId| cell.members.iter().any(|it| it.id.to_host() == host);
        let hosts = self.learners.list_host_ids().into_iter().filter(|host| !has_seat(*host));
        let find_former_cell = |host: NodeId| {
            manifest.list_cells().position(|cell| {
                cell.list_members_since(cell.first_epoch()).any(|it| it.id.to_host() == host)
            })
        };
        let to_follower = |host| match find_former_cell(host) {
            Some(index) if index != self.cell_index => None,
            index => Some(Follower { host, was_member: index.is_some() }),
        };
        hosts.filter_map(to_follower).collect()
    }

    fn list_move_sources(&self, shard: ShardId) -> Vec<NodeId> {
        let manifest = self.manifests.get_newest();
        let source = manifest.contents.find_move_source(self.cell_index, shard);
        source.into_iter().flat_map(|cell| &cell.members).map(|member| member.id).collect()
    }

    fn connect(&self, peer: NodeId) -> ConnectFuture {
        self.open_transfer(peer, Some(peer))
    }

    fn connect_follower(&self, host: NodeId) -> ConnectFuture {
        self.open_transfer(host, None)
    }
}
