//! Serves clients: connections, authentication, admission and proof building.

mod admission;
mod answer;
mod answer_queue;
mod connection;
mod credentials;
mod queue_limit;
mod restore_capacity;
mod restore_gate;
mod restore_window;
mod session;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Instant;

use freshledger_merkle::state::PageAccess;
use freshledger_protocol::wire::{Refusal, RequestFrame, ResponseFrame};
use freshledger_protocol::{Credential, ObjectKey, PublicKey, ShardId, ShardMask};
use freshledger_replica::{CertifiedShards, RequestHandle};
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::spawn_blocking;

use self::admission::{Admission, Permit};
use self::answer::Answer;
use self::answer_queue::BatchId;
use self::credentials::Credentials;
pub(crate) use self::restore_window::RESTORE_WINDOW_DEFAULT;
use self::restore_window::RestoreWindow;
use crate::context::NodeContext;
use crate::listener::accept_connection;

/// A result that the core or a background task hands to a connection.
pub(crate) enum Completion {
    /// A round's result, and when the core produced it.
    Certified(CertifiedShards, Instant),
    Refused(RequestHandle, ShardMask, Refusal),
    /// A response that was built in the background and carries no head.
    Built(ResponseFrame, Arc<Permit>),
    /// One shard's answer, which needed the disk.
    Proven(BatchId, ShardId, Answer),
    /// The answers of this batch have waited for each other long enough.
    BatchTimeout(BatchId),
    /// A request that has its share of the restore window, and the length of its frame.
    RestoreAdmitted(RequestFrame, usize),
    /// The id and shards of a request that waited too long for the restore window.
    RestoreRefused(u64, ShardMask, Refusal),
}

/// Admission bounds this queue: every completion belongs to an admitted request, or to the
/// connection's one restore.
pub(crate) type CompletionSender = mpsc::UnboundedSender<Completion>;

/// State that all client connections share.
pub(crate) struct ClientService {
    context: Arc<NodeContext>,
    admission: Admission,
    restore_window: RestoreWindow,
    credentials: Credentials,
    /// For each shard, the largest size that this node has seen certified.
    certified_sizes: Vec<AtomicU64>,
    /// The source of request handles and connection ids.
    next_id: AtomicU64,
}

impl ClientService {
    pub(crate) fn new(
        context: Arc<NodeContext>,
        root_key: PublicKey,
        thread_count: usize,
        restore_window_size: u32,
    ) -> Arc<Self> {
        Arc::new(Self {
            admission: Admission::new(thread_count, &context.metrics),
            restore_window: RestoreWindow::new(restore_window_size),
            credentials: Credentials::new(root_key),
            certified_sizes: (0..context.shard_count).map(|_| AtomicU64::new(0)).collect(),
            next_id: AtomicU64::new(0),
            context,
        })
    }

    /// Refuses `credential` if this node has applied its revocation on any of `shards`, which must
    /// be hosted. A disk reader checks the shards whose pages are not cached.
    async fn authorize_in_applied_state(
        self: Arc<Self>,
        credential: Credential,
        shards: ShardMask,
    ) -> Result<(), Refusal> {
        let cold_shards = self.authorize_in_shards(credential, shards, PageAccess::CachedOnly)?;
        if !cold_shards.is_empty() {
            let authorize =
                move || self.authorize_in_shards(credential, cold_shards, PageAccess::Load);
            // A corrupt page is skipped, so that a damaged node still reports its status. The task
            // fails only while the process stops.
            spawn_blocking(authorize).await.map_err(|_| Refusal::NotActive)??;
        }
        Ok(())
    }

    /// Returns the `shards` that cannot be read with `access`, unless another holds a revocation.
    fn authorize_in_shards(
        &self,
        credential: Credential,
        shards: ShardMask,
        access: PageAccess,
    ) -> Result<ShardMask, Refusal> {
        let key = ObjectKey::for_credential(credential.id).to_header_key();
        let mut unread_shards = ShardMask::EMPTY;
        for shard in shards.iter() {
            let version = self.context.shards.get_version(shard);
            match self.credentials.authorize_in_state(credential, &key, &version.state, access) {
                Ok(result) => result?,
                Err(_) => unread_shards.insert(shard),
            }
        }
        Ok(unread_shards)
    }

    pub(crate) async fn accept_clients(
        self: Arc<Self>,
        listener: TcpListener,
        connections_max: usize,
    ) {
        freshledger_transport::delay_acknowledgements(&listener);
        let free_connections = Arc::new(Semaphore::new(connections_max));
        loop {
            let stream = accept_connection(&listener).await;
            // Closing at once sends the client to another node; the backlog would make it wait.
            let Ok(permit) = Arc::clone(&free_connections).try_acquire_owned() else {
                self.context.metrics.refused_connections.inc();
                continue;
            };
            let service = Arc::clone(&self);
            tokio::spawn(async move {
                service.context.metrics.connections.inc();
                if let Err(error) = connection::serve_connection(&service, stream).await {
                    tracing::debug!(%error, "client connection ended");
                }
                service.context.metrics.connections.dec();
                drop(permit);
            });
        }
    }
}
