//! Single requests to one node, and the search for a newer manifest.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use freshledger_protocol::{HostRole, Member, NodeId, decode, encode};
use freshledger_transport::{
    ClientTls, ConnectStep, FrameError, connect_client_socket, get_remote_node, read_greeting,
    resolve_address,
};
use freshledger_wire::{
    Request, RequestFrame, Response, ResponseFrame, WIRE_VERSION, WIRE_VERSION_MIN,
};
use futures_util::future::BoxFuture;
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{FutureExt, StreamExt};
use rand::seq::SliceRandom;
use tokio::time::{Instant, timeout};

use super::connection::Connection;
use crate::state::ClientState;
use crate::{ConnectionFailure, Error, Unavailable};

const DISCOVERY_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The least time between the starts of two searches. A slower search continues beside the next.
const DISCOVERY_INTERVAL: Duration = Duration::from_millis(500);
/// Members, and addresses of each seed, that a background search asks. Each costs a handshake.
const SAMPLE_SIZE: usize = 2;

/// Sends `request` on a new connection to `address`, where `node`, or any node that is not retired,
/// must answer. `request_timeout` starts when the name in `address` is resolved.
pub(crate) async fn send_request(
    state: &ClientState,
    address: &str,
    node: Option<NodeId>,
    request: Request,
    request_timeout: Duration,
) -> Result<Response, Error> {
    let payload = encode(&RequestFrame::new(1, request));
    let send = |version| send_frame(state, address, node, &payload, version, request_timeout);
    match send(WIRE_VERSION).await {
        // A rolling upgrade needs the status of the nodes that it has yet to restart.
        Err(Error::Unavailable(Unavailable::OutdatedNode(_))) => send(WIRE_VERSION_MIN).await,
        result => result,
    }
}

async fn send_frame(
    state: &ClientState,
    address: &str,
    node: Option<NodeId>,
    payload: &[u8],
    wire_version: u16,
    request_timeout: Duration,
) -> Result<Response, Error> {
    let describe_error = |error: FrameError| {
        Unavailable::UnreachableNode(ConnectionFailure::new(node, address, error))
    };
    resolve_address(address).await.map_err(|error| describe_error(error.into()))?;
    let mut step = Some(ConnectStep::Connect);
    let exchange = async {
        let socket = connect_client_socket(address).await?;
        step = Some(ConnectStep::Handshake);
        let tls = state.node_tls.clone().unwrap_or_else(|| ClientTls::new(&state.root_key));
        let mut stream = tls.connect(socket, node).await?;
        read_greeting(&mut stream).await?;
        step = None;
        let node = get_remote_node(&stream)?;
        let mut connection = Connection::new(stream, state, wire_version)?;
        connection.queue_frame(payload);
        poll_fn(|context| {
            connection.write_queued(context)?;
            let frame: ResponseFrame = decode(ready!(connection.poll_frame(context))?)?;
            Poll::Ready(Ok((node, frame)))
        })
        .await
    };
    let result = timeout(request_timeout, exchange).await.unwrap_or_else(|_| {
        let unanswered = || io::Error::other("it did not answer before the timeout");
        Err(step.map_or_else(unanswered, ConnectStep::build_timeout_error).into())
    });
    let (node, ResponseFrame { id, response, .. }) = result.map_err(describe_error)?;
    match response {
        Response::Refused(_, refusal) if id == ResponseFrame::CONNECTION_ID => {
            Err(Error::from_connection_refusal(node, &refusal))
        }
        Response::Refused(_, refusal) => Err(Error::from_refusal(node, &refusal)),
        response => Ok(response),
    }
}

/// The background searches of one client.
#[derive(Default)]
pub(super) struct Discovery {
    searches: FuturesUnordered<BoxFuture<'static, ()>>,
    started_at: Option<Instant>,
}

impl Discovery {
    /// Starts [`discover_manifest`], unless it has just started.
    pub(super) fn start_search(&mut self, state: &Arc<ClientState>) {
        if self.started_at.is_none_or(|started_at| started_at.elapsed() >= DISCOVERY_INTERVAL) {
            self.started_at = Some(Instant::now());
            let state = Arc::clone(state);
            self.searches.push(
                async move { discover_manifest(&state, SAMPLE_SIZE, || false).await }.boxed(),
            );
        }
    }

    pub(super) fn poll_searches(&mut self, context: &mut Context<'_>) {
        while let Poll::Ready(Some(())) = self.searches.poll_next_unpin(context) {}
    }
}

/// Asks `sample_size` members, as many spares and learners, and as many addresses of each seed, and
/// adopts the newest manifest.
/// It returns early once `is_finished` holds after a response.
pub(crate) async fn discover_manifest(
    state: &ClientState,
    sample_size: usize,
    is_finished: impl Fn() -> bool,
) {
    // Taken first, so that a late refusal never counts against a credential that has replaced it.
    let credential = state.get_credential();
    let request_manifests = |mut addresses: Vec<String>| {
        addresses.shuffle(&mut rand::rng());
        addresses.truncate(sample_size);
        FuturesUnordered::from_iter(addresses.into_iter().map(|address| async move {
            let request = Request::GetManifest;
            send_request(state, &address, None, request, DISCOVERY_REQUEST_TIMEOUT).await
        }))
    };
    let members = Vec::from_iter(state.get_manifest().members().map(|it| it.address.clone()));
    let successors = list_possible_successors(state, &members);
    let seeds: FuturesUnordered<_> = state.seeds.iter().map(|seed| resolve_seed(seed)).collect();
    let mut responses = stream::select(
        stream::select(request_manifests(members), request_manifests(successors)),
        seeds.flat_map_unordered(None, request_manifests),
    );
    while !is_finished()
        && let Some(response) = responses.next().await
    {
        match response {
            Ok(Response::Manifest(manifest)) => {
                *credential.search_refusal.lock() = None;
                if let Err(error) = state.update_manifest(manifest) {
                    tracing::warn!(%error, "a node sent an unusable manifest");
                }
            }
            Err(Error::Unauthorized(reason)) => *credential.search_refusal.lock() = Some(reason),
            _ => {}
        }
    }
}

/// Lists the addresses of the enrolled hosts that may have replaced the known `members`.
fn list_possible_successors(state: &ClientState, members: &[String]) -> Vec<String> {
    let hosts = state.hosts.lock();
    let hosts = hosts.list_hosts().filter(|host| host.role != HostRole::Gateway);
    hosts.map(|host| host.address.clone()).filter(|address| !members.contains(address)).collect()
}

/// Adopts each disputed manifest that three of its members hold. One node's manifest does not suffice,
/// because it makes a retired member count again.
pub(super) async fn resolve_manifest_disputes(state: Arc<ClientState>) {
    let mut disputes = state.disputed_manifest.subscribe();
    // A dispute may precede this task.
    disputes.mark_changed();
    while disputes.changed().await.is_ok() {
        let Some(manifest) = disputes.borrow_and_update().clone() else { continue };
        let witnesses = state.trust.lock().tracker.list_abandonment_witnesses(&manifest);
        let mut responses = FuturesUnordered::new();
        for Member { id, address, .. } in witnesses.iter().flatten() {
            let timeout = DISCOVERY_REQUEST_TIMEOUT;
            let response = send_request(&state, address, Some(*id), Request::GetManifest, timeout);
            responses.push(response.map(|response| (*id, response)));
        }
        let mut holders = Vec::new();
        while let Some((node, response)) = responses.next().await {
            if matches!(response, Ok(Response::Manifest(held)) if held == *manifest.signed()) {
                holders.push(node);
            }
            if state.abandon_replacement(&manifest, &holders) {
                tracing::warn!(version = manifest.version, "a replacement was abandoned");
                break;
            }
        }
        drop(responses);
        tokio::time::sleep(DISCOVERY_INTERVAL).await;
    }
}

async fn resolve_seed(seed: &str) -> Vec<String> {
    let result = resolve_address(seed).await;
    let result = result.inspect_err(|error| tracing::warn!(seed, %error, "a seed is unusable"));
    result.iter().flatten().map(ToString::to_string).collect()
}
