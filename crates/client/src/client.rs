//! Creation, options and shutdown of a [`Client`]. Its calls are in [`crate::api`].

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use freshledger_protocol::{
    InputError, NodeId, Principal, Role, ShardId, SignedCredential, SignedManifest,
};
use freshledger_transport::{ClientTls, TextFile};
use freshledger_verifier::{SavedHeads, TrustedManifest};
use freshledger_wire::NodeLocation;
use freshledger_wire::schedule::Class;
use tokio_util::task::AbortOnDropHandle;

use crate::call::CallContext;
use crate::clock_reading::ClockReading;
use crate::credential_reload::reload_periodically;
use crate::engine::{Engine, Runtime, Step};
use crate::frontier_file::load_frontiers;
use crate::head_store::HeadStore;
use crate::job::{Job, Work};
use crate::relay::{Relay, RelayedRequest};
use crate::route::{Route, RouteHints};
use crate::route_file::load_route_hints;
use crate::state::{ClientParts, ClientState};
use crate::tokio_runtime::{TokioRuntime, discover_manifest, report_recorded_forks, resolve_names};
use crate::{
    CallTrace, ClientConfig, ClientOptions, DeletionPolicy, Error, HostList, Statistics,
    Unavailable,
};

/// Longer timeouts are equivalent to none, and could overflow an `Instant`.
const TIMEOUT_MAX: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

/// How long a flush waits for the reports of forks.
const FLUSH_REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns whether the caller of a write still waits for its result.
pub(crate) type CallerCheck = dyn Fn() -> bool + Send + Sync;

/// A client that verifies every answer for a nonce created after the call began.
///
/// Clones are cheap, and share connections and trusted heads. Calls need a Tokio runtime, and
/// dropping a call's future cancels it. Dropping the last clone closes the connections.
#[derive(Clone)]
pub struct Client {
    state: Arc<ClientState>,
    runtime: Arc<dyn Runtime>,
    /// With the task that flushes it, reloads the credential and removes abandoned records, which ends
    /// with the last clone.
    head_store: Option<(Arc<HeadStore>, Arc<AbortOnDropHandle<()>>)>,
    timeout: Duration,
    deadline: Option<Instant>,
    /// `deadline` on the wall clock, as of the time when it was set.
    wall_deadline: Option<SystemTime>,
    class: Class,
    caller_check: Option<Arc<CallerCheck>>,
    has_first_attempt_expiry: bool,
    has_exact_ids: bool,
    pub(crate) has_prepared_moves: bool,
    deletion_policy: DeletionPolicy,
    actor: Option<Arc<Principal>>,
    required_role: Option<Role>,
    trace: Option<CallTrace>,
}

impl Client {
    /// Reads the files that `config` names, and calls [`Self::resolve_names`]. Connections open with
    /// the first call that needs them.
    pub async fn open(config: &ClientConfig, options: ClientOptions) -> Result<Self, Error> {
        let credential = SignedCredential::load(&config.credential_file)?;
        let (head_store, heads) = HeadStore::open(config)?;
        let head_store = Arc::new(head_store);
        let parts = ClientParts { credential, heads, seeds: config.seeds.clone() };
        let mut client = Self::on_tokio(parts, options);
        client.add_learners(&config.load_learners());
        let hosts = config.load_hosts();
        client.add_hosts(&hosts);
        config.load_learner_list().into_iter().for_each(|it| client.state.update_learner_list(it));
        client.add_frontiers(load_frontiers(&config.head_file));
        let enrolled = Some(hosts.list_gateways()).filter(|gateways| !gateways.is_empty());
        let enrolled = enrolled.map(|gateways| RouteHints { gateways, has_hierarchies: false });
        load_route_hints(&config.head_file).or(enrolled).inspect(|it| client.add_route_hints(it));
        if client.validate_coordinator().is_err() {
            // The coordinator may have joined after the stored manifest was written.
            discover_manifest(&client.state, usize::MAX, || client.validate_coordinator().is_ok())
                .await;
        }
        client.validate_coordinator()?;
        client.resolve_names().await;
        let flushes = Arc::clone(&head_store)
            .flush_periodically(Arc::clone(&client.state), Arc::clone(&client.runtime));
        let reloads = reload_periodically(Arc::clone(&client.state), config.clone());
        let cleanups = client.clone().remove_records_periodically();
        let task = tokio::spawn(async { _ = tokio::join!(flushes, reloads, cleanups) });
        client.head_store = Some((head_store, Arc::new(AbortOnDropHandle::new(task))));
        Ok(client)
    }

    /// Creates a client that keeps its heads in memory only. It performs no I/O.
    pub fn from_parts(parts: ClientParts, options: ClientOptions) -> Result<Self, Error> {
        Self::from_parts_with_learners(parts, options, &[])
    }

    /// Like [`Self::from_parts`] and [`Self::add_learners`]. The coordinator may be one of `learners`.
    pub fn from_parts_with_learners(
        parts: ClientParts,
        options: ClientOptions,
        learners: &[NodeLocation],
    ) -> Result<Self, Error> {
        let client = Self::on_tokio(parts, options);
        client.add_learners(learners);
        client.validate_coordinator()?;
        Ok(client)
    }

    /// Creates the client with which a gateway [relays](Self::relay_request) its rounds. `tls` presents
    /// the node's certificate, and `executor` runs its connections.
    pub fn for_gateway(
        parts: ClientParts,
        tls: ClientTls,
        executor: tokio::runtime::Handle,
    ) -> Self {
        let mut state = ClientState::new(parts, None);
        state.node_tls = Some(tls);
        let state = Arc::new(state);
        let runtime = Arc::new(TokioRuntime::new(Arc::clone(&state), Some(executor)));
        state.routes.update_inputs(|inputs| inputs.route = Route::Direct);
        Self::new(state, ClientOptions::default(), runtime)
    }

    /// Like [`Self::from_parts`], for a `runtime` that drives the returned engine itself. Only an
    /// operator's requests and [`Self::resolve_names`] then need Tokio.
    pub fn with_runtime(
        parts: ClientParts,
        options: ClientOptions,
        runtime: Arc<dyn Runtime>,
    ) -> Result<(Self, Engine), Error> {
        let state = Arc::new(ClientState::new(parts, options.coordinator));
        let client = Self::new(Arc::clone(&state), options, Arc::clone(&runtime));
        client.validate_coordinator()?;
        let (now, clock) = (runtime.get_time(), Arc::clone(&runtime));
        Ok((
            client,
            Engine::new(
                state,
                now,
                Box::new(move || runtime.generate_seed()),
                Box::new(move || clock.get_unix_time()),
            ),
        ))
    }

    /// Waits for the first DNS lookup of the members' names, so that it uses up no call's timeout.
    ///
    /// It takes at most 30 s. A name that does not resolve appears in the errors of later calls.
    pub async fn resolve_names(&self) {
        resolve_names(&self.state).await;
    }

    /// Lets the first connections go to `learners`, without a redirect by a voter. It has an effect
    /// only once, before the client's first call.
    pub fn add_learners(&self, learners: &[NodeLocation]) {
        if !learners.is_empty() {
            self.state.learners.get_or_init(|| learners.to_vec());
        }
    }

    /// Lets an operator's requests and the search for a manifest reach `hosts`, and keeps the credential from the removed ones.
    pub fn add_hosts(&self, hosts: &HostList) {
        self.state.hosts.lock().merge_hosts(hosts);
    }

    /// Lets a new client choose the route of its first call by the `hints` of an earlier one.
    /// [`Self::open`] takes them from a file beside the head file.
    pub fn add_route_hints(&self, hints: &RouteHints) {
        self.state.routes.add_hints(hints);
    }

    /// Returns the hints for a later client, or `None` unless the nodes are known to serve as gateways.
    pub fn find_route_hints(&self) -> Option<RouteHints> {
        self.state.routes.find_hints()
    }

    /// Overrides the choice between gateways and direct connections, for the later calls of all clones.
    /// It is for measurements. A client with a fixed coordinator uses no gateway.
    pub fn set_route(&self, route: Route) {
        self.state.routes.update_inputs(|inputs| inputs.route = route);
    }

    fn on_tokio(parts: ClientParts, options: ClientOptions) -> Self {
        let state = Arc::new(ClientState::new(parts, options.coordinator));
        Self::new(Arc::clone(&state), options, Arc::new(TokioRuntime::new(state, None)))
    }

    fn new(state: Arc<ClientState>, options: ClientOptions, runtime: Arc<dyn Runtime>) -> Self {
        Self {
            state,
            runtime,
            head_store: None,
            timeout: options.timeout,
            deadline: None,
            wall_deadline: None,
            class: Class::Read,
            caller_check: None,
            has_first_attempt_expiry: false,
            has_exact_ids: false,
            has_prepared_moves: false,
            deletion_policy: DeletionPolicy::default(),
            actor: None,
            required_role: None,
            trace: None,
        }
    }

    fn validate_coordinator(&self) -> Result<(), InputError> {
        self.state.fixed_coordinator.map_or(Ok(()), |node| self.find_member(node).map(drop))
    }

    /// Returns a clone whose calls have this `timeout`.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// Returns the time limit of each call.
    pub fn timeout(&self) -> Duration {
        self.timeout.min(TIMEOUT_MAX)
    }

    /// Returns a clone whose calls end at `deadline`, or at their timeout if that is earlier.
    ///
    /// An `Instant` stands still while the machine is suspended, so its writes also end when the wall
    /// clock, or the timestamp of a rejection, shows that the time from now to `deadline` has passed.
    /// A virtual machine's pause stops both clocks, so a widening write also fails once the nodes' clocks
    /// have passed that wall time. A host whose clock is behind by the remaining time thus cannot widen.
    pub fn with_deadline(&self, deadline: impl Into<Instant>) -> Self {
        let deadline = deadline.into();
        let wall_deadline = ClockReading::new(&*self.runtime).to_wall_deadline(deadline);
        Self { deadline: Some(deadline), wall_deadline, ..self.clone() }
    }

    /// Returns a clone that writes for a remote caller, such as the peer of an HTTP connection.
    ///
    /// The clone calls `is_caller_waiting` each time it has chosen a write's base, and before each
    /// send of the write. If that returns `false`, the write fails with [`Error::Unavailable`], or
    /// with [`Error::OutcomeUnknown`] after an earlier send. So every base precedes the caller's
    /// departure, however long this process pauses. The function runs on any thread, and must query
    /// the present state without blocking; a flag that another task sets may be outdated.
    pub fn with_caller_check(
        &self,
        is_caller_waiting: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        Self { caller_check: Some(Arc::new(is_caller_waiting)), ..self.clone() }
    }

    /// Returns a clone whose grants take one request even on an object that others keep narrowing.
    ///
    /// It is for a caller that awaits each write, and that regards a canceled or killed one as in
    /// progress until its deadline. Such a write may follow a narrowing of another key of its
    /// object that begins before that deadline. By default, only a write to a contended object may.
    /// It saves about 0.01 requests for each write, and 0.2 in a cell below format version 3
    /// (`journal/send-time.md`).
    pub fn with_first_attempt_expiry(&self) -> Self {
        Self { has_first_attempt_expiry: true, ..self.clone() }
    }

    /// Returns a clone that sends every narrowing as given.
    ///
    /// By default, one whose id has outer whitespace or invisible characters fails with
    /// [`Error::InvalidInput`] if it would miss the target that the id resembles. An account with
    /// such an id can be deleted only with this clone, because the ledger has no list of accounts.
    pub fn with_exact_ids(&self) -> Self {
        Self { has_exact_ids: true, ..self.clone() }
    }

    /// Returns a clone whose moves keep the caller's `ancestor_hints`, and are not tested for a cycle
    /// or an overlong chain, below which every check denies. A batch's moves and deletions apply in any
    /// order. It saves the reads of the new parents, for a bulk load that knows its whole tree.
    /// See `journal/move-trips.md`.
    pub fn with_prepared_moves(&self) -> Self {
        Self { has_prepared_moves: true, ..self.clone() }
    }

    /// Returns a clone whose moves follow `deletion_policy`.
    pub fn with_deletion_policy(&self, deletion_policy: DeletionPolicy) -> Self {
        Self { deletion_policy, ..self.clone() }
    }

    pub(crate) fn get_deletion_policy(&self) -> DeletionPolicy {
        self.deletion_policy
    }

    /// Returns a clone whose writes record `actor` in their leaves, unless they name their own.
    /// Clients before format version 3 cannot read a history or a range of the log with such a leaf.
    pub fn with_actor(&self, actor: Principal) -> Self {
        Self { actor: Some(Arc::new(actor)), ..self.clone() }
    }

    /// Returns a clone that gives each of its writes [`with_required_role`](crate::WriteRequest::with_required_role).
    pub fn with_required_role(&self, role: Role) -> Self {
        Self { required_role: Some(role), ..self.clone() }
    }

    pub(crate) fn get_required_role(&self) -> Option<Role> {
        self.required_role
    }

    pub(crate) fn get_actor(&self) -> Option<&Principal> {
        self.actor.as_deref()
    }

    /// Returns by how many milliseconds this host's clock was ahead of the signers' in the last check
    /// that had their time, if the two were over 1 s apart. The later one makes entries expire early.
    pub fn find_clock_offset_ms(&self) -> Option<i64> {
        self.state.clock_alert.find_offset_ms()
    }

    /// Returns a clone whose calls are background work, which yields to interactive calls.
    pub fn with_bulk_priority(&self) -> Self {
        Self { class: Class::Bulk, ..self.clone() }
    }

    /// Returns a clone whose reads count against the nodes' share for restores. Use it only for a
    /// bounded amount of work after a start, or it delays the restores of others.
    pub fn with_restore_priority(&self) -> Self {
        Self { class: Class::Restore, ..self.clone() }
    }

    /// Returns a clone whose calls record their requests and responses in `trace`.
    pub fn with_trace(&self, trace: &CallTrace) -> Self {
        Self { trace: Some(trace.clone()), ..self.clone() }
    }

    /// Begins to connect to a gateway or to every cell, so that the first call need not wait for a handshake.
    pub fn open_connections(&self) {
        self.runtime.submit_step(Step { jobs: Vec::new(), is_first: false });
    }

    /// Sends a gateway's request as it is, once, to a node of its cell. Nothing in the responses is verified.
    ///
    /// # Panics
    /// If the request names no shard.
    pub fn relay_request(&self, RelayedRequest { class, deadline, request, sink }: RelayedRequest) {
        let relay = Box::new(Relay::new(request, sink));
        self.submit_relay(relay, class, deadline);
    }

    /// Like [`Self::relay_request`], for a query with one response, which the cell of `shard` answers.
    pub fn relay_query(&self, shard: ShardId, query: RelayedRequest) {
        let mut relay = Box::new(Relay::new(query.request, query.sink));
        relay.unanswered_shards = shard.into();
        self.submit_relay(relay, query.class, query.deadline);
    }

    fn submit_relay(&self, relay: Box<Relay>, class: Class, deadline: Instant) {
        let shard = relay.unanswered_shards.iter().next().expect("a relayed request has a shard");
        let jobs = vec![Job::new(shard, class, deadline, Work::Relay(relay))];
        self.runtime.submit_step(Step { jobs, is_first: false });
    }

    /// Closes the connection to `node`, which has answered a relayed request with an invalid proof.
    pub fn avoid_node(&self, node: NodeId) {
        self.state.avoided_nodes.lock().push(node);
        self.open_connections();
    }

    /// Verifies `manifest`, and adopts it if it is newer than the client's.
    pub fn update_manifest(&self, manifest: SignedManifest) -> Result<(), Error> {
        self.state.update_manifest(manifest).map(drop)
    }

    /// Returns the time since this client sent the nonce of its newest head of `shard`, or `None` if
    /// it has had none certified.
    pub fn get_head_age(&self, shard: ShardId) -> Option<Duration> {
        self.state.trust.lock().growth.compute_head_age(shard, self.runtime.get_time())
    }

    /// Returns the newest manifest that the client has verified.
    pub fn manifest(&self) -> TrustedManifest {
        self.state.get_manifest()
    }

    /// Returns the newest heads that the client has verified. They are not proven fresh.
    pub fn trusted_heads(&self) -> SavedHeads {
        self.state.trust.lock().tracker.to_saved()
    }

    /// Returns the client's counters.
    pub fn statistics(&self) -> Statistics {
        let ClientState { cells, statistics, trust, .. } = &*self.state;
        let signature_count =
            cells.iter().map(|cell| cell.signatures.verified_count()).sum::<u64>()
                + trust.lock().tracker.count_greeting_signatures();
        Statistics { signature_count, ..*statistics.lock() }
    }

    /// Durably stores the trusted heads and the manifest; a client without files does nothing.
    ///
    /// The client also does this about once a second. Call it before the process exits. It contacts
    /// the cluster only to link heads that another process stored in the same file. If a shard
    /// is unavailable for that, it stores the other shards' heads and fails. The timeout begins anew
    /// if other processes have written the file while this one waited for its lock.
    ///
    /// It also makes one attempt to [report](Self::report_fork) each fork that is not yet reported.
    pub async fn flush(&self) -> Result<(), Error> {
        let Some((head_store, _)) = &self.head_store else { return Ok(()) };
        let result = loop {
            let progress = head_store.get_progress();
            match head_store.flush(self.begin_call(), false).await {
                Err(Error::Unavailable(Unavailable::LockedHeadFile(_)))
                    if head_store.get_progress() != progress => {}
                result => break result,
            }
        };
        let reports = report_recorded_forks(&self.state, self.timeout());
        _ = tokio::time::timeout(self.timeout().min(FLUSH_REPORT_TIMEOUT), reports).await;
        result
    }

    /// Like [`Self::flush`], but also writes without a new head, which proves the head file writable.
    pub async fn force_flush(&self) -> Result<(), Error> {
        if let Some((head_store, _)) = &self.head_store {
            head_store.require_write();
        }
        self.flush().await
    }

    /// Returns the lasting failures, of which no call may have told: each shard's fork, and why the
    /// head file is not being written. A server's readiness should depend on it.
    pub fn list_background_errors(&self) -> Vec<Error> {
        let shards = self.manifest().shards();
        let forks =
            shards.iter().filter_map(|shard| self.state.trust.lock().tracker.find_fork(shard));
        let store_failure =
            self.head_store.as_ref().and_then(|(head_store, _)| head_store.get_failure());
        let chain_fork =
            shards.iter().find_map(|shard| self.state.trust.lock().tracker.find_chain_fork(shard));
        let forks = forks.map(Error::Fork).chain(chain_fork.map(Error::InvalidProof));
        forks.chain(store_failure).collect()
    }

    pub(crate) fn has_first_attempt_expiry(&self) -> bool {
        self.has_first_attempt_expiry
    }

    pub(crate) fn has_exact_ids(&self) -> bool {
        self.has_exact_ids
    }

    pub(crate) fn get_caller_check(&self) -> Option<&CallerCheck> {
        self.caller_check.as_deref()
    }

    pub(crate) fn get_wall_deadline(&self) -> Option<SystemTime> {
        self.wall_deadline
    }

    pub(crate) fn begin_call(&self) -> CallContext<'_> {
        let timeout_at = self.runtime.get_time() + self.timeout();
        let deadline = self.deadline.map_or(timeout_at, |deadline| deadline.min(timeout_at));
        CallContext {
            state: &self.state,
            runtime: &*self.runtime,
            deadline,
            class: self.class,
            is_direct: self.state.routes.is_direct(),
            has_started: false,
            announced_cost: 0,
            trace: self.trace.as_ref(),
        }
    }
}

impl std::fmt::Debug for Client {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Client").field("timeout", &self.timeout).finish_non_exhaustive()
    }
}
