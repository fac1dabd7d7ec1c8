//! The thread that runs one [`Gateway`], with its own connections to the cells.
//!
//! A step of a round can take tens of milliseconds. On a shared runtime it would block the sockets of
//! clients, and its round's memory would move between the caches of several cores.

use std::collections::HashMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use freshledger_client::{Client, ClientParts, RelayEvent, RelayedRequest};
use freshledger_gateway::{
    CallId, ConnectionId, Gateway, IncomingCall, Output, RequestId, Statistics, UpstreamRequest,
};
use freshledger_protocol::SignedManifest;
use freshledger_service::Completion;
use freshledger_transport::ClientTls;
use freshledger_verifier::TrustedManifest;
use freshledger_wire::Request;
use parking_lot::Mutex;
use rustix::process::{getpriority_process, setpriority_process};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::sleep_until;

use crate::events::CompletionSender;

/// The inputs between two flushes.
const INPUT_COUNT_MAX: usize = 256;

/// Admission bounds the calls in the queue, and the gateway its own requests.
pub(super) enum Input {
    Call(Box<IncomingCall>, CompletionSender),
    Disconnect(ConnectionId, Vec<CallId>),
    Relayed(RequestId, Box<RelayEvent>),
}

impl Input {
    fn count_items(&self) -> usize {
        match self {
            Self::Call(incoming, _) => incoming.call.kind.count_items(),
            Self::Disconnect(..) | Self::Relayed(..) => 0,
        }
    }
}

pub(super) struct Worker {
    /// Until the worker is dropped.
    runtime: Option<Runtime>,
    inputs: UnboundedSender<Input>,
    /// Until [`Self::spawn_task`] takes it.
    receiver: Mutex<Option<UnboundedReceiver<Input>>>,
    /// Chooses the connections to the cells. A node links each head to the last on its connection, so
    /// workers cannot share them.
    pub(super) upstream: Client,
    statistics: Arc<Mutex<Statistics>>,
    /// The items of the calls in `inputs`, and of those that `statistics` does not count yet.
    queued_item_count: Arc<AtomicUsize>,
}

impl Worker {
    /// Starts a thread whose niceness exceeds the caller's by `added_niceness`.
    pub(super) fn new(parts: ClientParts, tls: ClientTls, added_niceness: i32) -> io::Result<Self> {
        let niceness = getpriority_process(None)? + added_niceness;
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("gateway")
            .on_thread_start(move || _ = setpriority_process(None, niceness))
            .enable_all()
            .build()?;
        let upstream = Client::for_gateway(parts, tls, runtime.handle().clone());
        let (inputs, receiver) = unbounded_channel();
        let (statistics, queued_item_count) = Default::default();
        let (runtime, receiver) = (Some(runtime), Mutex::new(Some(receiver)));
        Ok(Self { runtime, inputs, receiver, upstream, statistics, queued_item_count })
    }

    /// `clients` get each newer manifest that this worker's finds.
    pub(super) fn spawn_task(&self, clients: Vec<Client>) {
        let manifest = self.upstream.manifest();
        let driver = Driver {
            gateway: Gateway::new(Instant::now(), manifest.clone()),
            manifest,
            upstream: self.upstream.clone(),
            clients,
            inputs: self.inputs.clone(),
            connections: HashMap::new(),
            statistics: Arc::clone(&self.statistics),
            queued_item_count: Arc::clone(&self.queued_item_count),
        };
        let receiver = self.receiver.lock().take().expect("a worker runs once");
        self.runtime.as_ref().expect("the worker is not dropped").spawn(driver.run(receiver));
    }

    pub(super) fn send_input(&self, input: Input) {
        self.queued_item_count.fetch_add(input.count_items(), Ordering::Relaxed);
        drop(self.inputs.send(input));
    }

    /// Returns the items that it has been sent and has not ended.
    pub(super) fn count_open_items(&self) -> usize {
        self.queued_item_count.load(Ordering::Relaxed) + self.get_statistics().open_item_count
    }

    pub(super) fn get_statistics(&self) -> Statistics {
        *self.statistics.lock()
    }
}

impl Drop for Worker {
    /// A task of another runtime may drop it, and must not block.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

pub(super) fn update_manifests(clients: &[Client], manifest: &SignedManifest) {
    if let Err(error) =
        clients.iter().try_for_each(|client| client.update_manifest(manifest.clone()))
    {
        tracing::warn!(%error, "the gateway cannot adopt a manifest");
    }
}

struct Driver {
    gateway: Gateway,
    manifest: TrustedManifest,
    upstream: Client,
    /// Those of all workers.
    clients: Vec<Client>,
    inputs: UnboundedSender<Input>,
    connections: HashMap<ConnectionId, CompletionSender>,
    statistics: Arc<Mutex<Statistics>>,
    queued_item_count: Arc<AtomicUsize>,
}

impl Driver {
    async fn run(mut self, mut receiver: UnboundedReceiver<Input>) {
        let (mut timer, mut inputs) = (pin!(sleep_until(Instant::now().into())), Vec::new());
        loop {
            let deadline = self.gateway.next_deadline();
            // A timer would round a flush that is already due up to the next millisecond.
            let is_due = deadline.is_some_and(|it| it <= Instant::now());
            let deadline = deadline.filter(|_| !is_due).map(Into::into);
            // A timer that fires early costs less than one that is moved for each input.
            if let Some(deadline) =
                deadline.filter(|it| timer.is_elapsed() || *it < timer.deadline())
            {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                biased;
                _ = receiver.recv_many(&mut inputs, INPUT_COUNT_MAX) => {}
                () = std::future::ready(()), if is_due => {}
                () = &mut timer, if deadline.is_some() => {}
            }
            self.gateway.handle_time(Instant::now());
            let manifest = self.upstream.manifest();
            if manifest != self.manifest {
                // Sessions take the links for their clients from the first of them.
                update_manifests(&self.clients, manifest.signed());
                self.manifest = manifest.clone();
                self.gateway.handle_manifest(manifest);
            }
            let item_count = inputs.iter().map(Input::count_items).sum();
            inputs.drain(..).for_each(|input| self.handle_input(input));
            self.gateway.flush();
            while let Some(output) = self.gateway.poll_output() {
                self.handle_output(output);
            }
            *self.statistics.lock() = self.gateway.get_statistics();
            self.queued_item_count.fetch_sub(item_count, Ordering::Relaxed);
            // A flush can take milliseconds, which Tokio's budget counts as one step.
            tokio::task::yield_now().await;
        }
    }

    fn handle_input(&mut self, input: Input) {
        match input {
            Input::Call(call, completions) => {
                self.connections.entry(call.connection).or_insert(completions);
                self.gateway.handle_call(*call);
            }
            Input::Disconnect(connection, calls) => {
                self.connections.remove(&connection);
                self.gateway.handle_disconnect(connection, &calls);
            }
            Input::Relayed(id, event) => match *event {
                RelayEvent::Response(node, response) => {
                    self.gateway.handle_response(id, node, response)
                }
                RelayEvent::Failed(shards, refusal) => {
                    self.gateway.handle_failure(id, shards, refusal)
                }
            },
        }
    }

    fn handle_output(&self, output: Output) {
        match output {
            Output::Deliver(delivery) => {
                if let Some(completions) = self.connections.get(&delivery.connection) {
                    drop(completions.send(Completion::Delivered(delivery)));
                }
            }
            Output::Request(UpstreamRequest { id, class, deadline, forwarded }) => {
                let inputs = self.inputs.clone();
                let sink =
                    Arc::new(move |event| drop(inputs.send(Input::Relayed(id, Box::new(event)))));
                let request = Request::Forwarded(forwarded);
                self.upstream.relay_request(RelayedRequest { class, deadline, request, sink });
            }
            Output::AvoidNode(node) => {
                tracing::warn!(%node, "a node sent the gateway an invalid response");
                self.upstream.avoid_node(node);
            }
        }
    }
}
