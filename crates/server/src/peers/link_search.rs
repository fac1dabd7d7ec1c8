//! Asks the cell's other hosts for their chains, while the node lacks a quorum.
//!
//! Its peers may all have been replaced, and their hosts then run under other ids.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::{NodeId, SignedManifest};
use freshledger_replica::consensus::PEER_FRAME_BYTES_MAX;
use freshledger_transport::{FrameReader, FrameWriter, TlsStream};
use freshledger_wire::{NodeStatus, ReplicaState};
use futures_util::future::join_all;
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};

use super::Purpose;
use crate::context::NodeContext;
use crate::events::Event;

const SEARCH_INTERVAL: Duration = Duration::from_secs(2);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) async fn watch_for_links(context: Arc<NodeContext>) {
    while let Some(core_status) = context.core.get_status().await {
        if lacks_quorum(&core_status.status) {
            search_links(&context).await;
        }
        sleep(SEARCH_INTERVAL).await;
    }
}

fn lacks_quorum(status: &NodeStatus) -> bool {
    status.details.is_isolated
        || status.replicas.iter().any(|replica| replica.state < ReplicaState::Backfilling)
}

/// Passes each host's chain to the core, and returns the silent hosts that hold no seat.
pub(crate) async fn search_links(context: &NodeContext) -> Vec<NodeId> {
    let manifest = context.manifests.get_newest();
    let cell = manifest.contents.find_cell(context.cell_index);
    let Some(cell) = cell.filter(|_| manifest.contents.is_chained) else { return Vec::new() };
    let mut hosts = context.learners.list_spare_hosts();
    hosts.extend(cell.members.iter().map(|it| (it.id.to_host(), it.peer_address.clone())));
    let answers = join_all(hosts.iter().map(|(host, address)| async {
        let manifest = timeout(ANSWER_TIMEOUT, fetch_manifest(context, address)).await;
        let Ok(Ok(manifest)) = manifest else { return Some(*host) };
        context.core.send(Event::HostManifest(manifest.into()));
        None
    }));
    let has_seat = |host: &NodeId| cell.members.iter().any(|it| it.id.to_host() == *host);
    answers.await.into_iter().flatten().filter(|host| !has_seat(host)).collect()
}

async fn fetch_manifest(context: &NodeContext, address: &str) -> io::Result<SignedManifest> {
    let mut stream = context.tls.connect_peer(address, None).await?;
    stream.write_all(&Purpose::Manifest.to_preamble()).await?;
    stream.flush().await?;
    let manifest = FrameReader::new(stream, PEER_FRAME_BYTES_MAX).read_message().await;
    manifest.map_err(io::Error::other)?.ok_or(io::ErrorKind::UnexpectedEof.into())
}

/// Answers any node that the root key has certified, retired or not.
pub(super) async fn serve_manifest(stream: TlsStream, context: &NodeContext) -> io::Result<()> {
    let mut writer = FrameWriter::new(stream);
    writer.queue_message(&context.manifests.get_newest().signed);
    timeout(ANSWER_TIMEOUT, writer.shutdown()).await?
}
