//! Single requests to one node, and the search for a newer manifest.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use freshledger_protocol::NodeId;
use freshledger_protocol::wire::{Request, Response};
use freshledger_transport::{ConnectStep, FrameError, connect_client_socket, resolve_address};
use futures_util::future::join;
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{FutureExt, StreamExt};
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};

use crate::Error;
use crate::connection::Connection;
use crate::random::add_jitter;
use crate::shared::Shared;

const DISCOVERY_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A slower search continues, but no longer delays the next one.
const DISCOVERY_WAIT: Duration = Duration::from_secs(1);
const DISCOVERY_INTERVAL: Duration = Duration::from_millis(250);
/// Members, and addresses of each seed, that a background search asks. Each costs a handshake.
const SAMPLE_SIZE: usize = 2;

/// Sends `request` on a new connection to `address`, where `node`, or any node that is not retired,
/// must answer. `request_timeout` starts when the name in `address` is resolved.
pub(crate) async fn send_request(
    shared: &Shared,
    address: &str,
    node: Option<NodeId>,
    request: Request,
    request_timeout: Duration,
) -> Result<Response, Error> {
    let source =
        node.map_or_else(|| address.to_owned(), |node| format!("node {node} at {address}"));
    let describe_error = |error: FrameError| Error::Unavailable(format!("{source}: {error}"));
    resolve_address(address).await.map_err(|error| describe_error(error.into()))?;
    let mut step = Some(ConnectStep::Connect);
    let exchange = async {
        let socket = connect_client_socket(address).await?;
        step = Some(ConnectStep::Handshake);
        let stream = shared.tls.connect(socket, node).await?;
        step = None;
        let mut connection = Connection::new(stream, &shared.credential, &shared.get_manifest())?;
        connection.queue_request(1, request);
        poll_fn(|context| {
            connection.write_queued(context)?;
            connection.poll_response(context)
        })
        .await
    };
    let result = timeout(request_timeout, exchange).await.unwrap_or_else(|_| {
        let unanswered = || io::Error::other("it did not answer before the timeout");
        Err(step.map_or_else(unanswered, ConnectStep::build_timeout_error).into())
    });
    match result.map_err(describe_error)?.0.response {
        Response::Refused(_, refusal) => Err(Error::from_refusal(source, &refusal)),
        response => Ok(response),
    }
}

/// Starts [`discover_manifest`] in the background, unless it has just started or just run.
pub(crate) fn start_discovery(shared: &Arc<Shared>) {
    if shared.is_discovering.swap(true, Ordering::Relaxed) {
        return;
    }
    let task_shared = Arc::clone(shared);
    shared.spawn_task(async move {
        let search = discover_manifest(&task_shared, SAMPLE_SIZE, || false).shared();
        let allow_next_search = async {
            _ = timeout(DISCOVERY_WAIT, search.clone()).await;
            sleep(add_jitter(DISCOVERY_INTERVAL)).await;
            task_shared.is_discovering.store(false, Ordering::Relaxed);
        };
        join(search.clone(), allow_next_search).await;
    });
}

/// Asks `sample_size` members, and as many addresses of each seed, and adopts the newest manifest.
/// It returns early once `is_finished` holds after a response.
pub(crate) async fn discover_manifest(
    shared: &Shared,
    sample_size: usize,
    is_finished: impl Fn() -> bool,
) {
    let request_manifests = |mut addresses: Vec<String>| {
        addresses.shuffle(&mut rand::rng());
        addresses.truncate(sample_size);
        FuturesUnordered::from_iter(addresses.into_iter().map(|address| async move {
            let request = Request::GetManifest;
            send_request(shared, &address, None, request, DISCOVERY_REQUEST_TIMEOUT).await
        }))
    };
    let members = shared.get_manifest().members().map(|member| member.address.clone()).collect();
    let seeds: FuturesUnordered<_> = shared.seeds.iter().map(|seed| resolve_seed(seed)).collect();
    let mut responses = stream::select(
        request_manifests(members),
        seeds.flat_map_unordered(None, request_manifests),
    );
    while !is_finished()
        && let Some(response) = responses.next().await
    {
        if let Ok(Response::Manifest(manifest)) = response
            && let Err(error) = shared.update_manifest(manifest)
        {
            tracing::warn!(%error, "a node sent an unusable manifest");
        }
    }
}

async fn resolve_seed(seed: &str) -> Vec<String> {
    let result = resolve_address(seed).await;
    let result = result.inspect_err(|error| tracing::warn!(seed, %error, "a seed is unusable"));
    result.iter().flatten().map(ToString::to_string).collect()
}
