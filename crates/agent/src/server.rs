//! The agent's lifecycle: listening, serving connections and stopping gracefully.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use freshledger_client::{CheckBudget, Client};
use freshledger_protocol::PublicKey;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use tokio::io::AsyncWriteExt;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::access::AccessControl;
use crate::caller::Caller;
use crate::check_limiter::CheckLimiter;
use crate::endpoints::State;
use crate::error::{ApiError, ErrorKind};
use crate::limits::{
    CONNECTION_BUFFER_BYTES_MAX, IDLE_TIMEOUT, REFUSED_CONNECTIONS_MAX, compute_connection_limit,
};
use crate::listener::{Listener, StartError, Stream};
use crate::metrics::Metrics;
use crate::pause_monitor::{PauseCount, PauseMonitor};
use crate::read_memory::ReadMemory;
use crate::readiness::{ForkHandler, Readiness};
use crate::request_body::BodyBudget;
use crate::restore::Restore;
use crate::router::handle_request;
use crate::send_timeout::SendTimeout;
use crate::unread_input::close_after_input;

/// Without it, a process that is out of file descriptors would retry `accept` in a busy loop.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The settings of an [`Agent`].
pub struct AgentOptions {
    /// The cluster's root public key, which verifies the cursors that callers send.
    pub root_key: PublicKey,
    /// Where the Unix socket is created.
    pub socket_path: PathBuf,
    /// A loopback address on which the agent also listens.
    pub tcp_address: Option<SocketAddr>,
    /// Whether no proxy or queue is in front of `socket_path`, so that a write needs no deadline there.
    pub has_direct_socket_callers: bool,
    /// Likewise for `tcp_address`.
    pub has_direct_tcp_callers: bool,
    /// The file of the bearer token. It is created if it is missing.
    pub token_path: PathBuf,
    /// The base URL in AuthZEN discovery. By default it is built from the `Host` header.
    pub public_url: Option<String>,
    /// How long a stop waits for requests in progress.
    pub drain_timeout: Duration,
    /// Stores the evidence of a fork or rollback.
    pub fork_handler: ForkHandler,
}

/// An agent that is listening. Connections wait in the backlog until [`Self::serve`] runs.
pub struct Agent {
    state: Arc<State>,
    listeners: Vec<Listener>,
    tcp_address: Option<SocketAddr>,
    drain_timeout: Duration,
}

impl Agent {
    /// Begins to connect, and creates the token and the listeners. It needs a Tokio runtime, but no reachable cluster.
    pub fn bind(client: Client, options: AgentOptions) -> Result<Self, StartError> {
        client.open_connections();
        let pause_monitor = PauseMonitor::start();
        let (tcp_listener, tcp_address) =
            options.tcp_address.map(Listener::bind_tcp).transpose()?.unzip();
        let mut listeners = vec![Listener::bind_unix(&options.socket_path)?];
        listeners.extend(tcp_listener);
        let state = Arc::new(State {
            access: AccessControl::open(&options.token_path)?,
            readiness: Readiness::new(options.fork_handler),
            metrics: Metrics::new(),
            restore: Restore::new(&client),
            client,
            root_key: options.root_key,
            public_url: options.public_url,
            has_direct_socket_callers: options.has_direct_socket_callers,
            has_direct_tcp_callers: options.has_direct_tcp_callers,
            body_budget: BodyBudget::default(),
            check_limiter: CheckLimiter::default(),
            check_budget: CheckBudget::default(),
            read_memory: ReadMemory::default(),
            pause_monitor,
            shutdown: CancellationToken::new(),
        });
        Ok(Self { state, listeners, tcp_address, drain_timeout: options.drain_timeout })
    }

    /// Returns the address of the TCP listener, with the port that the kernel chose for port 0.
    pub fn tcp_address(&self) -> Option<SocketAddr> {
        self.tcp_address
    }

    /// Serves until `stop_signal` completes, then closes the listeners and finishes the requests in
    /// progress. No answer is sent after it returns, so a [`Client::flush`] then stores every head.
    pub async fn serve(self, stop_signal: impl Future<Output = ()>) {
        let Self { state, listeners, drain_timeout, .. } = self;
        let connection_limit =
            compute_connection_limit(listeners.len(), state.client.manifest().members().count());
        let start_listener = |listener| {
            serve_listener(Arc::clone(&state), listener, connection_limit, drain_timeout)
        };
        let tasks = JoinSet::from_iter(listeners.into_iter().map(start_listener));
        let readiness = state.readiness.maintain_readiness(&state.client, &state.restore);
        tokio::join!(state.shutdown.run_until_cancelled(readiness), async {
            stop_signal.await;
            state.shutdown.cancel();
        });
        tasks.join_all().await;
    }
}

async fn serve_listener(
    state: Arc<State>,
    listener: Listener,
    connection_limit: usize,
    drain_timeout: Duration,
) {
    let (graceful, mut connections) = (GracefulShutdown::new(), JoinSet::new());
    let (mut pauses, mut pause_count) = (state.pause_monitor.subscribe(), PauseCount::default());
    let mut refusals = VecDeque::new();
    loop {
        state.pause_monitor.update_count(&mut pause_count, &listener);
        let accepted = tokio::select! {
            biased;
            () = state.shutdown.cancelled() => break,
            accepted = listener.accept() => accepted,
            _ = pauses.changed() => continue,
        };
        while connections.try_join_next().is_some() {}
        match accepted {
            Ok((mut stream, _)) if connections.len() >= connection_limit => {
                state.metrics.record_error(ErrorKind::Overloaded);
                refuse_connection(&mut stream, connection_limit).await;
                refusals.push_back(AbortOnDropHandle::new(tokio::spawn(close_after_input(stream))));
                if refusals.len() > REFUSED_CONNECTIONS_MAX
                    && let Some(oldest) = refusals.pop_front()
                {
                    oldest.abort();
                    let _ = oldest.await;
                }
            }
            Ok(accepted) => {
                let caller = Caller::new(accepted, Arc::clone(&state.pause_monitor), pause_count);
                let (state, watcher) = (Arc::clone(&state), graceful.watcher());
                connections.spawn(async move {
                    serve_connection(&state, &caller, watcher).await;
                    close_after_input(caller).await;
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
    drop(listener);
    if tokio::time::timeout(drain_timeout, graceful.shutdown()).await.is_err() {
        tracing::warn!(?drain_timeout, "aborting the requests that are still in progress");
    }
    connections.shutdown().await;
}

async fn serve_connection(state: &Arc<State>, caller: &Caller, watcher: Watcher) {
    let service = service_fn(|request| {
        let pause_count = caller.get_pause_count();
        async move { Ok::<_, Infallible>(handle_request(state, caller, pause_count, request).await) }
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(CONNECTION_BUFFER_BYTES_MAX)
        .serve_connection(TokioIo::new(SendTimeout::new(caller.clone())), service);
    let mut connection = pin!(watcher.watch(connection));
    let mut pauses = state.pause_monitor.subscribe();
    loop {
        tokio::select! {
            biased;
            // A disconnect, an idle timeout or malformed HTTP concerns only that caller.
            _ = &mut connection => break,
            // The next poll makes an idle connection read, which updates its count of pauses.
            _ = pauses.changed() => {}
        }
    }
}

/// Answers without reading a request, so it never waits for the peer: the response fits in the
/// empty send buffer.
async fn refuse_connection(stream: &mut Stream, connection_limit: usize) {
    let message = format!("open connections exceed the limit of {connection_limit}");
    let body = serde_json::json!(ApiError::new(ErrorKind::Overloaded, message)).to_string();
    let response = format!(
        "HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\nretry-after: 1\r\n\
         cache-control: no-store\r\n\
         content-type: application/json\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    let _ = stream.write_all(response.as_bytes()).await;
}
