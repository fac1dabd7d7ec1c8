//! The thread that accepts clients, and holds those whose restores wait for their admission.
//!
//! On the client threads, a `ClientHello` would wait behind proofs. Its client would then send a second
//! one to another node. See `journal/goodput.md`.

use std::io;
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::PublicKey;
use freshledger_transport::{delay_acknowledgements, register_socket};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::ClientHost;
use super::connection::serve_connection;
use super::credentials::Credentials;
use super::handshake::admit_handshake;
use crate::listener::{EvictionEntry, EvictionQueue, accept_unregistered};

/// While restores wait, the thread lets its inputs accumulate this long instead of waking for each.
const BATCH_DELAY: Duration = Duration::from_millis(5);

/// A shorter queue may be served within [`BATCH_DELAY`].
const BATCH_CALL_COUNT_MIN: usize = 32;

/// Counts an open connection until it is dropped.
struct ConnectionGuard<Host: ClientHost> {
    host: Arc<Host>,
    _permit: OwnedSemaphorePermit,
}

impl<Host: ClientHost> Drop for ConnectionGuard<Host> {
    fn drop(&mut self) {
        self.host.get_metrics().connections.dec();
        self.host.deliver_notifications();
    }
}

/// Starts the thread. Admitted connections continue on the current runtime.
pub(crate) fn start_acceptor(
    host: Arc<impl ClientHost>,
    root_key: PublicKey,
    listener: TcpListener,
    connections_max: usize,
) -> io::Result<()> {
    delay_acknowledgements(&listener);
    let (client_runtime, service) = (Handle::current(), Arc::clone(host.get_service()));
    let accumulate_inputs = move || {
        if service.get_load().waiting_call_count >= BATCH_CALL_COUNT_MIN {
            std::thread::sleep(BATCH_DELAY);
        }
    };
    let runtime =
        Builder::new_current_thread().on_thread_park(accumulate_inputs).enable_all().build()?;
    let accept = accept_clients(host, root_key, listener, connections_max, client_runtime);
    std::thread::Builder::new().name("acceptor".into()).spawn(move || runtime.block_on(accept))?;
    Ok(())
}

async fn accept_clients(
    host: Arc<impl ClientHost>,
    root_key: PublicKey,
    listener: TcpListener,
    connections_max: usize,
    client_runtime: Handle,
) {
    let registration = register_socket(&listener).expect("a new runtime can poll a listener");
    let free_connections = Arc::new(Semaphore::new(connections_max));
    let credentials = Arc::new(Credentials::new(root_key));
    // A herd's handshakes take seconds, so only a connection that has sent nothing is evicted.
    let mut silent_connections = EvictionQueue::default();
    loop {
        let stream = accept_unregistered(&listener, &registration).await;
        let permit = match Arc::clone(&free_connections).try_acquire_owned() {
            Ok(permit) => permit,
            Err(_) if silent_connections.evict_oldest() => {
                host.get_metrics().refused_connections.inc();
                Arc::clone(&free_connections).acquire_owned().await.expect("it is never closed")
            }
            Err(_) => {
                // Closing at once sends the client to another node; the backlog would make it wait.
                host.get_metrics().refused_connections.inc();
                continue;
            }
        };
        host.get_metrics().connections.inc();
        let guard = ConnectionGuard { host: Arc::clone(&host), _permit: permit };
        let (entry, credentials) =
            (silent_connections.add_connection(None), Arc::clone(&credentials));
        tokio::spawn(admit_connection(guard, credentials, stream, entry, client_runtime.clone()));
    }
}

async fn admit_connection(
    guard: ConnectionGuard<impl ClientHost>,
    credentials: Arc<Credentials>,
    stream: TcpStream,
    eviction_entry: EvictionEntry,
    client_runtime: Handle,
) {
    let (handshake, call) = match admit_handshake(&*guard.host, stream, eviction_entry).await {
        Ok((handshake, call)) => (Box::new(handshake), call),
        Err(error) => return tracing::debug!(%error, "client connection ended before TLS"),
    };
    client_runtime.spawn(async move {
        if let Err(error) = serve_connection(&guard.host, credentials, handshake, call).await {
            tracing::debug!(%error, "client connection ended");
        }
        drop(guard);
    });
}
