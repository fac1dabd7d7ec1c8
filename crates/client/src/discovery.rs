//! Single requests to one node, and the search for a newer manifest.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use freshledger_protocol::NodeId;
use freshledger_protocol::wire::{Request, Response};
use freshledger_transport::FrameError;
use futures_util::StreamExt;
use futures_util::future::{join, join_all};
use futures_util::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tokio::net::{TcpStream, lookup_host};
use tokio::time::{sleep, timeout};

use crate::Error;
use crate::connection::Connection;
use crate::random::add_jitter;
use crate::shared::Shared;

const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(1);
const DISCOVERY_INTERVAL: Duration = Duration::from_millis(250);
/// Members, and addresses of each seed, that a background search asks. Each costs a handshake.
const SAMPLE_SIZE: usize = 2;

/// Sends `request` on a new connection to `address`, where `node`, or any node, must answer.
pub(crate) async fn send_request(
    shared: &Shared,
    address: &str,
    node: Option<NodeId>,
    request: Request,
) -> Result<Response, Error> {
    let exchange = async {
        let stream = shared.tls.connect(TcpStream::connect(address).await?, node).await?;
        let mut connection = Connection::new(stream, &shared.credential);
        connection.queue_request(1, request);
        poll_fn(|context| {
            connection.write_queued(context)?;
            connection.poll_response(context)
        })
        .await
    };
    let describe_error = |error: FrameError| Error::Unavailable(format!("{address}: {error}"));
    match exchange.await.map_err(describe_error)?.0.response {
        Response::Refused(_, refusal) => Err(Error::from_refusal(address, &refusal)),
        response => Ok(response),
    }
}

/// Starts [`discover_manifest`] in the background, unless it is running or has just run.
pub(crate) fn start_discovery(shared: &Arc<Shared>) {
    if shared.is_discovering.swap(true, Ordering::Relaxed) {
        return;
    }
    let task_shared = Arc::clone(shared);
    shared.spawn_task(async move {
        discover_manifest(&task_shared, SAMPLE_SIZE).await;
        sleep(add_jitter(DISCOVERY_INTERVAL)).await;
        task_shared.is_discovering.store(false, Ordering::Relaxed);
    });
}

/// Asks `sample_size` members, and as many addresses of each seed, and adopts the newest manifest.
pub(crate) async fn discover_manifest(shared: &Shared, sample_size: usize) {
    let members = shared.get_manifest().members().map(|member| member.address.clone()).collect();
    let seeds = shared.seeds.iter().map(|seed| async move {
        let addresses = lookup_host(seed).await.into_iter().flatten();
        let addresses = addresses.map(|address| address.to_string()).collect();
        fetch_manifests(shared, addresses, sample_size).await;
    });
    let requests = join(fetch_manifests(shared, members, sample_size), join_all(seeds));
    drop(timeout(DISCOVERY_TIMEOUT, requests).await);
}

async fn fetch_manifests(shared: &Shared, mut addresses: Vec<String>, sample_size: usize) {
    addresses.shuffle(&mut rand::rng());
    addresses.truncate(sample_size);
    let mut responses = FuturesUnordered::new();
    for address in &addresses {
        responses.push(send_request(shared, address, None, Request::GetManifest));
    }
    while let Some(response) = responses.next().await {
        if let Ok(Response::Manifest(manifest)) = response
            && let Err(error) = shared.update_manifest(manifest)
        {
            tracing::warn!(%error, "a node sent an unusable manifest");
        }
    }
}
