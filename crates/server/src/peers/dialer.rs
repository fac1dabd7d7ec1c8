//! Finds peers in the manifest and connects to them.

use std::io;
use std::sync::Arc;

use freshledger_protocol::{Member, NodeId};
use freshledger_transport::{NodeTls, TlsStream};
use tokio::io::AsyncWriteExt;

use super::{CONNECT_TIMEOUT, Purpose};
use crate::manifest_store::ManifestStore;
use crate::shards::{ConnectFuture, PeerConnector};

#[derive(Clone)]
pub(crate) struct PeerDialer {
    pub(crate) node: NodeId,
    pub(crate) cell_index: usize,
    pub(crate) manifests: Arc<ManifestStore>,
    pub(crate) tls: NodeTls,
}

impl PeerDialer {
    pub(super) fn is_member(&self, peer: NodeId) -> bool {
        self.manifests.get_newest().contents.cells[self.cell_index].find_member(peer).is_some()
    }

    /// Finds retired members too, which vote until their successor's epoch is activated.
    fn find_member(&self, peer: NodeId) -> Option<Member> {
        self.manifests.get_newest().contents.cells[self.cell_index]
            .find_member_of_any_epoch(peer)
            .cloned()
    }

    pub(super) async fn open_stream(
        &self,
        peer: NodeId,
        purpose: Purpose,
    ) -> io::Result<TlsStream> {
        let member = self
            .find_member(peer)
            .ok_or_else(|| io::Error::other(format!("node {peer} is not a member of this cell")))?;
        let open = async {
            let mut stream = self.tls.connect_peer(&member.peer_address, peer).await?;
            stream.write_all(&purpose.to_preamble()).await?;
            stream.flush().await?;
            Ok(stream)
        };
        tokio::time::timeout(CONNECT_TIMEOUT, open).await?
    }
}

impl PeerConnector for PeerDialer {
    fn list_peers(&self) -> Vec<NodeId> {
        let manifest = self.manifests.get_newest();
        let members = &manifest.contents.cells[self.cell_index].members;
        members.iter().map(|member| member.id).filter(|id| *id != self.node).collect()
    }

    fn connect(&self, peer: NodeId) -> ConnectFuture {
        let dialer = self.clone();
        Box::pin(
            async move { Ok(Box::new(dialer.open_stream(peer, Purpose::Transfer).await?) as _) },
        )
    }
}
