//! Connects a [`Gateway`] to the sessions of its clients, and to the cells.

mod backend;
mod context;
mod dedicated;
mod membership;
mod metrics;
mod worker;

use std::sync::Arc;
use std::time::{Duration, Instant};

use freshledger_client::{Client, ClientParts, HostList, RelayEvent, RelayedRequest};
use freshledger_gateway::{CallId, ConnectionId, IncomingCall, Statistics};
use freshledger_protocol::wire::{CertifiedRequest, Refusal, ShardRequest};
use freshledger_protocol::{HostRole, Nonce, PublicKey, ShardId, SignedCredential, SignedManifest};
use freshledger_transport::{FileError, NodeTls};
use freshledger_verifier::{SavedHeads, TrustedManifest};
use freshledger_wire::schedule::Class;
use freshledger_wire::{
    Endpoint, Forwarded, ForwardedRequest, Greeting, Request, Response, Roster,
};
use parking_lot::Mutex;
use tokio::sync::mpsc::unbounded_channel;
use tokio::sync::watch;

pub(crate) use self::dedicated::run_gateway;
pub(crate) use self::metrics::register_statistics;
use self::worker::{Input, Worker, update_manifests};
use crate::events::CompletionSender;
use crate::{NodeConfig, NodeError};

/// How long a relayed query may take.
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);
/// Workers whose open items differ by less count as equally busy, so that a few stalled calls divert no
/// connection.
const LOAD_UNIT_ITEM_COUNT: usize = 128;

/// The way to a node's gateway.
pub(crate) struct GatewayHandle {
    /// Each merges the calls of its own share of the connections.
    workers: Vec<Worker>,
    /// That of the first worker. It holds the newest manifest that any worker has used.
    pub(crate) upstream: Client,
    /// The cluster's dedicated gateways.
    endpoints: Mutex<Arc<[Endpoint]>>,
    root_key: PublicKey,
    /// The enrollments and removals that the workers have.
    hosts: Mutex<HostList>,
    /// Whether [`Self::start_forwarding`] has ended. No credential is forwarded before.
    is_forwarding: watch::Sender<bool>,
}

impl GatewayHandle {
    /// Starts `worker_count` threads, whose niceness exceeds the caller's by `added_niceness`.
    pub(crate) fn new(
        config: &NodeConfig,
        manifest: &SignedManifest,
        tls: &NodeTls,
        worker_count: usize,
        added_niceness: i32,
    ) -> Result<Self, NodeError> {
        let manifest = TrustedManifest::open(&config.root_public_key, manifest.clone())
            .map_err(|error| FileError::new(&config.manifest_file, error))?;
        let heads = SavedHeads::new(manifest, []);
        let parts = ClientParts {
            credential: SignedCredential::placeholder(),
            heads,
            seeds: config.seeds.clone(),
        };
        let build_worker =
            |_| Worker::new(parts.clone(), tls.build_gateway_connector(), added_niceness);
        let workers = (0..worker_count.max(1)).map(build_worker).collect::<Result<Vec<_>, _>>()?;
        Ok(Self {
            upstream: workers[0].upstream.clone(),
            workers,
            endpoints: Mutex::default(),
            root_key: config.root_public_key,
            hosts: Mutex::default(),
            is_forwarding: watch::Sender::new(false),
        })
    }

    fn list_clients(&self) -> Vec<Client> {
        self.workers.iter().map(|worker| worker.upstream.clone()).collect()
    }

    /// Lets the workers take calls.
    fn spawn_tasks(&self) {
        self.workers.iter().for_each(|worker| worker.spawn_task(self.list_clients()));
    }

    /// Returns the index of the worker with the fewest open items, for a new `connection`.
    fn select_worker(&self, connection: ConnectionId) -> usize {
        // Requests take ids too, so the ids of connections can have any stride.
        let hash = (connection.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) as usize;
        let indexes = (0..self.workers.len()).map(|offset| (hash + offset) % self.workers.len());
        indexes
            .min_by_key(|index| self.workers[*index].count_open_items() / LOAD_UNIT_ITEM_COUNT)
            .expect("there is a worker")
    }

    /// Passes `call` to the worker of its connection. The first call sets that `worker_index`.
    pub(crate) fn submit_call(
        &self,
        worker_index: &mut Option<usize>,
        call: IncomingCall,
        completions: CompletionSender,
    ) {
        let index = *worker_index.get_or_insert_with(|| self.select_worker(call.connection));
        self.workers[index].send_input(Input::Call(Box::new(call), completions));
    }

    pub(crate) fn close_connection(
        &self,
        worker_index: usize,
        (connection, calls): (ConnectionId, Vec<CallId>),
    ) {
        self.workers[worker_index].send_input(Input::Disconnect(connection, calls));
    }

    /// Takes a `manifest` that may be newer than the gateway's.
    pub(crate) fn update_manifest(&self, manifest: &SignedManifest) {
        update_manifests(&self.list_clients(), manifest);
    }

    /// Takes the dedicated gateways from a cell's `roster`.
    pub(crate) fn record_gateways(&self, roster: &Roster) {
        let hosts = roster.list_hosts().filter(|host| host.role == HostRole::Gateway);
        let endpoints = hosts.map(|it| Endpoint {
            id: it.host,
            zone: it.zone.clone(),
            address: it.address.clone(),
        });
        *self.endpoints.lock() = endpoints.collect();
    }

    /// Adds the offer to serve calls. Each trailer of a greeting needs the earlier ones.
    pub(crate) fn extend_greeting(&self, mut greeting: Greeting) -> Greeting {
        greeting.shares.get_or_insert_default();
        greeting.has_complete_filter.get_or_insert(false);
        greeting.learners.get_or_insert_default();
        Greeting { gateways: Some(Arc::clone(&self.endpoints.lock())), ..greeting }
    }

    /// Asks the cell of `shard` for a consistency proof. The head that authorizes `credential` also
    /// makes that node certify a size of at least `to`.
    pub(crate) async fn relay_proof(
        &self,
        credential: &SignedCredential,
        shard: ShardId,
        from: u64,
        to: u64,
    ) -> Result<Response, Refusal> {
        self.authorize_credential(shard, credential).await?;
        self.relay_for_client(shard, Request::GetConsistencyProof { shard, from, to }).await
    }

    /// Has the cell of `shard` look up the revocation of `credential`.
    async fn authorize_credential(
        &self,
        shard: ShardId,
        credential: &SignedCredential,
    ) -> Result<(), Refusal> {
        _ = self.is_forwarding.subscribe().wait_for(|is_forwarding| *is_forwarding).await;
        let request = ForwardedRequest::Certified(CertifiedRequest {
            nonce: Nonce(rand::random()),
            manifest_version: self.upstream.manifest().version,
            is_bulk: false,
            shards: vec![ShardRequest::new(shard, 0)],
        });
        let (credentials, write_credentials, links) =
            (vec![credential.clone()], Vec::new(), Vec::new());
        let request =
            Request::Forwarded(Forwarded { credentials, write_credentials, links, request });
        match self.relay_for_client(shard, request).await? {
            Response::Certified(_) => Ok(()),
            _ => Err(Refusal::Unauthorized("the credential is revoked".to_owned())),
        }
    }

    /// A cell refuses a forwarded credential in a response of its own. Its `Unauthorized` thus concerns
    /// this gateway, which may be a retired member, and the client must ask another.
    async fn relay_for_client(
        &self,
        shard: ShardId,
        request: Request,
    ) -> Result<Response, Refusal> {
        match self.relay_query(shard, request, QUERY_TIMEOUT).await {
            Err(Refusal::Unauthorized(_)) => Err(Refusal::NotActive),
            result => result,
        }
    }

    /// Sends `request` to the cell of `shard`, and returns the first response.
    async fn relay_query(
        &self,
        shard: ShardId,
        request: Request,
        timeout: Duration,
    ) -> Result<Response, Refusal> {
        let (sender, mut events) = unbounded_channel();
        let (class, deadline) = (Class::Read, Instant::now() + timeout);
        let sink = Arc::new(move |event| drop(sender.send(event)));
        self.upstream.relay_query(shard, RelayedRequest { class, deadline, request, sink });
        loop {
            match events.recv().await.ok_or(Refusal::NotActive)? {
                RelayEvent::Response(_, Response::Pending) => {}
                RelayEvent::Response(_, response) => return Ok(response),
                RelayEvent::Failed(_, refusal) => return Err(refusal),
            }
        }
    }

    pub(crate) fn get_statistics(&self) -> Statistics {
        self.workers.iter().map(Worker::get_statistics).sum()
    }
}
