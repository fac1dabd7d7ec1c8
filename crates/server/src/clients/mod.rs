//! Connects the sessions of `freshledger-service` to sockets, the core and the disk.

mod backend;
mod bulk_provers;
mod caller;
mod connection;
mod credentials;
mod disk_readers;
mod handshake;
mod host;
mod pauses;
mod reader_pool;
mod segment_counts;
mod wire_versions;

use std::sync::Arc;

use freshledger_protocol::PublicKey;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

pub(crate) use self::bulk_provers::BulkProvers;
pub(crate) use self::caller::Caller;
pub(crate) use self::credentials::Credentials;
pub(crate) use self::disk_readers::DiskReaders;
pub(crate) use self::host::{ClientHost, ConnectionBackend};
pub(crate) use self::pauses::PauseDetector;
pub(crate) use self::segment_counts::read_segment_counts;
use crate::listener::{EvictionQueue, accept_connection};

/// The tasks that a busy client thread runs between two polls of the sockets. Tokio's 61 proofs would
/// hide a revocation or a handshake from admission for as long as they take.
pub(crate) const CLIENT_EVENT_INTERVAL: u32 = 4;

pub(crate) async fn accept_clients(
    context: Arc<impl ClientHost>,
    root_key: PublicKey,
    listener: TcpListener,
    connections_max: usize,
) {
    freshledger_transport::delay_acknowledgements(&listener);
    let free_connections = Arc::new(Semaphore::new(connections_max));
    let credentials = Arc::new(Credentials::new(root_key));
    // A herd's handshakes take seconds, so only a connection that has sent nothing is evicted.
    let mut silent_connections = EvictionQueue::default();
    loop {
        let stream = accept_connection(&listener).await;
        let permit = match Arc::clone(&free_connections).try_acquire_owned() {
            Ok(permit) => Some(permit),
            Err(_) if silent_connections.evict_oldest() => {
                context.get_metrics().refused_connections.inc();
                Arc::clone(&free_connections).acquire_owned().await.ok()
            }
            Err(_) => {
                // Closing at once sends the client to another node; the backlog would make it wait.
                context.get_metrics().refused_connections.inc();
                continue;
            }
        };
        let entry = silent_connections.add_connection(None);
        let (context, credentials) = (Arc::clone(&context), Arc::clone(&credentials));
        tokio::spawn(async move {
            context.get_metrics().connections.inc();
            if let Err(error) =
                connection::serve_connection(&context, credentials, stream, entry).await
            {
                tracing::debug!(%error, "client connection ended");
            }
            context.get_metrics().connections.dec();
            context.deliver_notifications();
            drop(permit);
        });
    }
}
