//! Loopback proxies that carry all peer traffic, and block or delay each direction of each link.
//!
//! A proxy listens on a node's peer address in the manifest, and the node moves to another port.
//! The proxy terminates TLS, because only the handshake tells which peer is connecting.
//! One node at a time can also have a proxy for its clients, which relays TCP.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{fs, io};

use freshledger_cluster::{ClusterDirectory, PortReservation};
use freshledger_protocol::NodeId;
use freshledger_transport::{IDENTITIES_DIRECTORY, NodeTls, TLS_IDENTITY_FILE, TlsIdentity};
use parking_lot::RwLock;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, split};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until};

/// Exceeds every node id of a run, replacements included.
const PORT_COUNT: usize = 64;
const THREAD_COUNT: usize = 3;
const CHUNK_BYTES_MAX: usize = 16 << 10;
const QUEUED_CHUNKS_MAX: usize = 1 << 16;
/// The least retransmission timeout of Linux.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// TCP retransmits a segment before that timeout once this many later ones have arrived.
const DUPLICATE_ACK_COUNT: usize = 3;

/// Stands for all clients in a link. No member has this id.
pub(crate) const CLIENTS: NodeId = NodeId(0);

/// A fault of one direction of a link. As in TCP, bytes are late but never lost from a connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Link {
    Blocked,
    Delayed(Duration),
    /// This percentage of the chunks, and all that follow each, wait as if TCP retransmitted it.
    Lossy(u32),
}

/// The hosts of a sender and a receiver.
type Direction = (NodeId, NodeId);

#[derive(Default)]
struct Shared {
    /// Every identity of every host, with the file that the host deletes when it moves on to the next.
    identities: RwLock<BTreeMap<NodeId, (NodeTls, PathBuf)>>,
    faulty_links: watch::Sender<BTreeMap<Direction, Link>>,
    reset: Notify,
    /// A node whose inbound connections go to another process, and the address of that process.
    redirect: RwLock<Option<(NodeId, SocketAddr)>>,
    /// The chunks that [`Link::Delayed`] has delayed or [`Link::Lossy`] has retransmitted.
    late_chunk_count: AtomicU64,
}

pub(crate) struct Network {
    /// Separate from the clients' runtime, so that a herd does not delay peer traffic here.
    runtime: Runtime,
    shared: Arc<Shared>,
    ports: PortReservation,
    listeners: BTreeMap<NodeId, JoinHandle<()>>,
}

/// The proxy for the clients of one node.
pub(crate) struct ClientProxy {
    node: NodeId,
    address: SocketAddr,
    task: JoinHandle<()>,
}

/// Sets the listen address `key` in the configuration of `node`, for its next start.
fn set_listen_address(
    cluster: &ClusterDirectory,
    node: NodeId,
    key: &str,
    address: &str,
) -> anyhow::Result<()> {
    let config_path = cluster.node_config_path(node);
    let mut config: toml::Table = fs::read_to_string(&config_path)?.parse()?;
    config.insert(key.into(), address.into());
    Ok(fs::write(config_path, config.to_string())?)
}

impl Network {
    pub(crate) fn new() -> anyhow::Result<Self> {
        let runtime =
            Builder::new_multi_thread().worker_threads(THREAD_COUNT).enable_all().build()?;
        let ports = PortReservation::new(PORT_COUNT)?;
        Ok(Self { runtime, shared: Arc::default(), ports, listeners: BTreeMap::new() })
    }

    /// Puts a proxy in front of `node`, which has not been started yet.
    pub(crate) fn add_node(
        &mut self,
        cluster: &ClusterDirectory,
        node: NodeId,
    ) -> anyhow::Result<()> {
        let config = cluster.load_node_config(node)?;
        let proxy_address = config.peer_listen_address;
        let node_address = self.get_reserved_address(node);
        set_listen_address(cluster, node, "peer_listen_address", &node_address)?;
        let directories = fs::read_dir(cluster.node_directory(node).join(IDENTITIES_DIRECTORY));
        let later_files =
            directories.into_iter().flatten().flatten().map(|it| it.path().join(TLS_IDENTITY_FILE));
        for path in later_files.chain([config.tls_identity_file]).filter(|path| path.exists()) {
            let identity = TlsIdentity::load(&path)?;
            let tls = NodeTls::new(&cluster.root_key(), &identity)?;
            self.shared.identities.write().insert(identity.node(), (tls, path));
        }
        let listener = self.runtime.block_on(TcpListener::bind(proxy_address))?;
        let shared = Arc::clone(&self.shared);
        let task = self.runtime.spawn(async move {
            loop {
                if let Ok((stream, _)) = listener.accept().await {
                    let shared = Arc::clone(&shared);
                    tokio::spawn(shared.relay_connection(stream, node, node_address.clone()));
                }
            }
        });
        self.listeners.insert(node, task);
        Ok(())
    }

    /// Frees the peer address of the stopped `node`.
    pub(crate) fn remove_node(&mut self, node: NodeId) {
        let task = self.listeners.remove(&node).expect("the node was added");
        task.abort();
        drop(self.runtime.block_on(task));
    }

    fn get_reserved_address(&self, node: NodeId) -> String {
        format!("127.0.0.1:{}", u32::from(self.ports.base_port()) + node.to_host().0)
    }

    /// Puts a proxy in front of the client port of the stopped `node`, for its links with [`CLIENTS`].
    pub(crate) fn add_client_proxy(
        &self,
        cluster: &ClusterDirectory,
        node: NodeId,
    ) -> anyhow::Result<ClientProxy> {
        let address = cluster.load_node_config(node)?.listen_address;
        let node_address = self.get_reserved_address(CLIENTS);
        set_listen_address(cluster, node, "listen_address", &node_address)?;
        let listener = self.runtime.block_on(TcpListener::bind(address))?;
        let task = self.spawn_client_relay(listener, (CLIENTS, node), node_address);
        Ok(ClientProxy { node, address, task })
    }

    /// Puts proxies between `gateway` and the client ports of `members`. Returns the value of
    /// `FAULT_TEST_PORT_MAP` with which `connect_shim.c` makes the gateway use them.
    pub(crate) fn add_upstream_proxies(
        &self,
        cluster: &ClusterDirectory,
        gateway: NodeId,
        members: &[NodeId],
    ) -> anyhow::Result<String> {
        let add_proxy = |&member: &NodeId| {
            let address = cluster.load_node_config(member)?.listen_address;
            let listener = self.runtime.block_on(TcpListener::bind((address.ip(), 0)))?;
            let pair = format!("{}:{},", address.port(), listener.local_addr()?.port());
            self.spawn_client_relay(listener, (gateway, member), address.to_string());
            Ok(pair)
        };
        members.iter().map(add_proxy).collect()
    }

    fn spawn_client_relay(
        &self,
        listener: TcpListener,
        direction: Direction,
        target_address: String,
    ) -> JoinHandle<()> {
        let shared = Arc::clone(&self.shared);
        self.runtime.spawn(async move {
            let mut relays = JoinSet::new();
            loop {
                if let Ok((stream, _)) = listener.accept().await {
                    let shared = Arc::clone(&shared);
                    relays.spawn(shared.relay_client(stream, direction, target_address.clone()));
                }
                while relays.try_join_next().is_some() {}
            }
        })
    }

    /// Closes `proxy`. Its node listens on the address in the manifest from its next start.
    pub(crate) fn remove_client_proxy(
        &self,
        cluster: &ClusterDirectory,
        proxy: ClientProxy,
    ) -> anyhow::Result<()> {
        proxy.task.abort();
        drop(self.runtime.block_on(proxy.task));
        set_listen_address(cluster, proxy.node, "listen_address", &proxy.address.to_string())
    }

    /// Returns the number of chunks that were delayed or retransmitted so far.
    pub(crate) fn count_late_chunks(&self) -> u64 {
        self.shared.late_chunk_count.load(Ordering::Relaxed)
    }

    /// Applies `link` to everything that `senders` send to `receivers`.
    pub(crate) fn set_links(&self, senders: &[NodeId], receivers: &[NodeId], link: Link) {
        self.shared.faulty_links.send_modify(|links| {
            for sender in senders {
                links.extend(
                    receivers.iter().map(|receiver| ((sender.to_host(), receiver.to_host()), link)),
                );
            }
        });
    }

    pub(crate) fn partition_nodes(&self, first_side: &[NodeId], second_side: &[NodeId]) {
        self.set_links(first_side, second_side, Link::Blocked);
        self.set_links(second_side, first_side, Link::Blocked);
    }

    /// Closes every connection, which loses the bytes that were blocked or delayed.
    pub(crate) fn reset_connections(&self) {
        self.shared.reset.notify_waiters();
    }

    /// Replaces the redirect of one node's inbound connections. A change closes every connection.
    pub(crate) fn set_redirect(&self, redirect: Option<(NodeId, SocketAddr)>) {
        if std::mem::replace(&mut *self.shared.redirect.write(), redirect) != redirect {
            self.reset_connections();
        }
    }

    /// Ends the faults of the links whose sender and receiver are both in `nodes`.
    pub(crate) fn heal_links_among(&self, nodes: &[NodeId]) {
        self.shared.faulty_links.send_modify(|links| {
            links.retain(|(sender, receiver), _| {
                !nodes.contains(sender) || !nodes.contains(receiver)
            });
        });
    }

    /// Ends all faults, which delivers the bytes that were blocked or delayed.
    pub(crate) fn heal_links(&self) {
        self.shared.faulty_links.send_modify(BTreeMap::clear);
    }
}

impl Shared {
    fn find_current_id(&self, host: NodeId) -> Option<NodeId> {
        let identities = self.identities.read();
        let mut own = identities.iter().filter(|(id, _)| id.to_host() == host);
        own.find(|(_, (_, path))| path.exists()).map(|(id, _)| *id)
    }

    async fn relay_connection(
        self: Arc<Self>,
        stream: TcpStream,
        target: NodeId,
        target_address: String,
    ) -> io::Result<()> {
        // Created first, so that a reset also closes a connection that is in its handshake.
        let reset = self.reset.notified();
        let get_identity = |node| self.identities.read()[&node].0.clone();
        let target_id = self.find_current_id(target).ok_or(io::ErrorKind::ConnectionRefused)?;
        let (source, inbound) = get_identity(target_id).accept_peer(stream).await?;
        let redirect = self.redirect.read().filter(|(node, _)| *node == target);
        let target_address = redirect.map_or(target_address, |(_, address)| address.to_string());
        let outbound = get_identity(source).connect_peer(&target_address, Some(target_id)).await?;
        tokio::select! {
            biased;
            () = reset => Ok(()),
            result = self.relay_streams((source.to_host(), target), inbound, outbound) => result,
        }
    }

    async fn relay_client(
        self: Arc<Self>,
        inbound: TcpStream,
        direction: Direction,
        target_address: String,
    ) -> io::Result<()> {
        let outbound = TcpStream::connect(target_address).await?;
        inbound.set_nodelay(true)?;
        outbound.set_nodelay(true)?;
        self.relay_streams(direction, inbound, outbound).await
    }

    async fn relay_streams<Stream: AsyncRead + AsyncWrite>(
        &self,
        (source, target): Direction,
        inbound: Stream,
        outbound: Stream,
    ) -> io::Result<()> {
        let (source_reader, source_writer) = split(inbound);
        let (target_reader, target_writer) = split(outbound);
        tokio::select! {
            result = self.relay_bytes((source, target), source_reader, target_writer) => result,
            result = self.relay_bytes((target, source), target_reader, source_writer) => result,
        }
    }

    async fn relay_bytes(
        &self,
        direction: Direction,
        mut reader: impl AsyncRead + Unpin,
        mut writer: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let (sender, mut receiver) = mpsc::channel(QUEUED_CHUNKS_MAX);
        let read_chunks = async move {
            let mut buffer = vec![0; CHUNK_BYTES_MAX];
            loop {
                // An empty chunk is the end of the stream, which is delayed like any other.
                let length = reader.read(&mut buffer).await.unwrap_or(0);
                let result = sender.send((Instant::now(), buffer[..length].to_vec())).await;
                if length == 0 || result.is_err() {
                    return Ok(());
                }
            }
        };
        let write_chunks = async move {
            while let Some((send_time, chunk)) = receiver.recv().await {
                self.wait_until_deliverable(direction, send_time, || receiver.len()).await;
                writer.write_all(&chunk).await?;
                writer.flush().await?;
            }
            Ok(())
        };
        tokio::try_join!(read_chunks, write_chunks).map(drop)
    }

    async fn wait_until_deliverable(
        &self,
        direction: Direction,
        send_time: Instant,
        count_later_chunks: impl Fn() -> usize,
    ) {
        let mut links = self.faulty_links.subscribe();
        loop {
            let link = links.borrow_and_update().get(&direction).copied();
            match link {
                None => return,
                Some(Link::Blocked) => drop(links.changed().await),
                Some(Link::Delayed(delay)) => tokio::select! {
                    () = sleep_until(send_time + delay) => break,
                    _ = links.changed() => {}
                },
                Some(Link::Lossy(percent)) => {
                    if !rand::random_ratio(percent, 100) {
                        return;
                    }
                    wait_for_retransmission(send_time, percent, count_later_chunks).await;
                    break;
                }
            }
        }
        self.late_chunk_count.fetch_add(1, Ordering::Relaxed);
    }
}

/// Waits until TCP would deliver a lost segment, of whose retransmissions `percent` are lost too.
async fn wait_for_retransmission(
    send_time: Instant,
    percent: u32,
    count_later_chunks: impl Fn() -> usize,
) {
    let mut timeout = RETRANSMISSION_TIMEOUT;
    while send_time.elapsed() < timeout && count_later_chunks() < DUPLICATE_ACK_COUNT {
        sleep(Duration::from_millis(1)).await;
    }
    while rand::random_ratio(percent, 100) {
        sleep(timeout).await;
        timeout *= 2;
    }
}
