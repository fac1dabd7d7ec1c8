//! One cell of mock nodes on loopback. A test's handler decides what happens to each request.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use freshledger_client::{
    Client, ClientConfig, ClientOptions, ClientParts, SavedHeads, TrustedManifest,
};
use freshledger_protocol::limits::{REQUEST_BYTES_MAX, WINDOW_DEFAULT};
use freshledger_protocol::wire::{CertifiedRequest, Refusal};
use freshledger_protocol::{
    Cell, Chain, Credential, CredentialId, CredentialRole, Epoch, Manifest, Member, NodeId,
    ShardId, ShardMask, Signed, SignedCredential, SignedManifest, Write,
};
use freshledger_transport::{
    CERTIFICATE_VALIDITY_DEFAULT, FrameReader, FrameWriter, NodeTls, PrivateKey, TextFile,
    TlsIdentity,
};
use freshledger_wire::{Hello, MovePlan, Request, RequestFrame, Response, ResponseFrame};
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::ledger::{Ledger, derive_node_key};
pub(crate) use crate::ledger::{build_grant, build_id, build_user};

/// For calls that must succeed, however slow the machine is.
pub(crate) const OPTIONS: ClientOptions =
    ClientOptions { timeout: Duration::from_secs(60), coordinator: None };
/// For calls that must time out after at least one exchange.
pub(crate) const SHORT_TIMEOUT: Duration = Duration::from_secs(2);

type Handler = Arc<Mutex<Box<dyn FnMut(Exchange) + Send>>>;

/// A received request. Dropping it leaves the request unanswered.
pub(crate) struct Exchange {
    pub(crate) node: NodeId,
    pub(crate) request: Request,
    pub(crate) ledger: Arc<Mutex<Ledger>>,
    id: u64,
    /// For each shard, the size last sent on the connection.
    sent_sizes: Arc<Mutex<[u64; 64]>>,
    responses: UnboundedSender<Option<ResponseFrame>>,
}

impl Exchange {
    pub(crate) fn get_certified(&self) -> Option<&CertifiedRequest> {
        if let Request::Certified(request) = &self.request { Some(request) } else { None }
    }

    pub(crate) fn get_write(&self) -> Option<&Write> {
        self.get_certified()?.shards[0].writes.first()
    }

    /// Applies the request's writes and returns a correct node's response.
    pub(crate) fn build_response(&self) -> Response {
        self.ledger.lock().handle_request(&self.request, &mut self.sent_sizes.lock())
    }

    pub(crate) fn send_response(&self, response: Response) {
        drop(self.responses.send(Some(ResponseFrame { id: self.id, response, credit: None })));
    }

    pub(crate) fn send_answer(&self) {
        self.send_response(self.build_response());
    }

    pub(crate) fn send_refusal(&self, refusal: Refusal) {
        let shards = self.get_certified().into_iter().flat_map(|request| &request.shards);
        let shards: ShardMask = shards.map(|request| request.shard).collect();
        self.send_response(Response::Refused(shards, refusal));
    }

    pub(crate) fn close_connection(&self) {
        drop(self.responses.send(None));
    }
}

pub(crate) struct Cluster {
    pub(crate) root_key: PrivateKey,
    pub(crate) ledger: Arc<Mutex<Ledger>>,
    /// The manifest that new clients start with.
    manifest: TrustedManifest,
    handler: Handler,
}

impl Cluster {
    pub(crate) async fn start(shard_count: u8) -> Self {
        Self::start_with_window(shard_count, WINDOW_DEFAULT).await
    }

    pub(crate) async fn start_with_window(shard_count: u8, window: u64) -> Self {
        let root_key = PrivateKey::generate();
        let (members, listeners) = bind_members().await;
        let cell = Cell {
            epoch: Epoch(1),
            shards: (0..shard_count).map(ShardId).collect(),
            members,
            replacements: Vec::new(),
        };
        let cluster_id = root_key.to_public_key().to_cluster_id();
        let manifest = Manifest::new(cluster_id, shard_count, window, vec![cell]);
        let manifest = sign_manifest(&root_key, manifest);
        let ledger = Arc::new(Mutex::new(Ledger::new(manifest.clone(), Arc::new(Instant::now))));
        let handler: Handler = Arc::new(Mutex::new(Box::new(|exchange| exchange.send_answer())));
        let cluster = Self { root_key, ledger, manifest, handler };
        cluster.spawn_nodes(listeners);
        cluster
    }

    /// Starts the nodes on new ports too, and returns the next manifest, which lists those.
    pub(crate) async fn move_nodes(&self) -> TrustedManifest {
        let (members, listeners) = bind_members().await;
        self.spawn_nodes(listeners);
        let mut manifest = Manifest { version: 2, ..Manifest::clone(&self.manifest) };
        manifest.cells[0].members = members;
        let manifest = sign_manifest(&self.root_key, manifest);
        self.ledger.lock().manifest = manifest.clone();
        manifest
    }

    /// Starts nodes 11 to 15, and returns the manifest in which they have taken over some shards.
    pub(crate) async fn add_cell(&self) -> TrustedManifest {
        let (members, listeners) = bind_members_from(11).await;
        self.spawn_nodes_from(11, listeners);
        let manifest = self.manifest.begin_move(members).unwrap().hand_over_shards().unwrap();
        sign_manifest(&self.root_key, manifest.finish_move().unwrap())
    }

    /// Gives new clients a manifest whose addresses close every connection at once.
    pub(crate) async fn retire_addresses(&mut self) {
        for listener in self.replace_addresses().await {
            tokio::spawn(async move { while listener.accept().await.is_ok() {} });
        }
    }

    /// Gives new clients a manifest whose addresses relay 1 KiB from the nodes in each `interval`.
    pub(crate) async fn throttle_responses(&mut self, interval: Duration) {
        let members = self.manifest.cells[0].members.clone();
        for (listener, member) in self.replace_addresses().await.into_iter().zip(members) {
            tokio::spawn(async move {
                while let Ok((client, _)) = listener.accept().await {
                    tokio::spawn(relay_slowly(client, member.address.clone(), interval));
                }
            });
        }
    }

    /// Gives new clients a manifest with the addresses of the returned listeners.
    pub(crate) async fn replace_addresses(&mut self) -> Vec<TcpListener> {
        let (members, listeners) = bind_members().await;
        let mut manifest = Manifest::clone(&self.manifest);
        manifest.cells[0].members = members;
        self.manifest = sign_manifest(&self.root_key, manifest);
        listeners
    }

    /// Gives new clients a manifest in which node 6 has replaced node 1 at the same address, where
    /// node 1 still listens. Returns that address.
    pub(crate) fn retire_first_node(&mut self) -> String {
        let (retired, id) = (self.manifest.cells[0].members[0].clone(), NodeId(6));
        let public_key = derive_node_key(id).public_key();
        let successor = Member { id, public_key, ..retired.clone() };
        let manifest = self.manifest.replace_member(retired.id, successor).unwrap();
        self.manifest = sign_manifest(&self.root_key, manifest);
        retired.address
    }

    fn spawn_nodes(&self, listeners: Vec<TcpListener>) {
        self.spawn_nodes_from(1, listeners);
    }

    fn spawn_nodes_from(&self, first_id: u32, listeners: Vec<TcpListener>) {
        for (node, listener) in (first_id..).map(NodeId).zip(listeners) {
            let identity = TlsIdentity::issue(&self.root_key, node, CERTIFICATE_VALIDITY_DEFAULT);
            let tls = NodeTls::new(&self.root_key.to_public_key(), &identity).unwrap();
            let (ledger, handler) = (self.ledger.clone(), self.handler.clone());
            let server = Server { node, tls, ledger, handler };
            tokio::spawn(async move {
                while let Ok((stream, _)) = listener.accept().await {
                    tokio::spawn(server.clone().serve_connection(stream));
                }
            });
        }
    }

    pub(crate) fn set_handler(&self, handler: impl FnMut(Exchange) + Send + 'static) {
        *self.handler.lock() = Box::new(handler);
    }

    /// Passes the requests that satisfy `predicate` to the test, and answers the others.
    pub(crate) fn intercept_requests(
        &self,
        mut predicate: impl FnMut(&Exchange) -> bool + Send + 'static,
    ) -> UnboundedReceiver<Exchange> {
        let (sender, receiver) = unbounded_channel();
        self.set_handler(move |exchange| match predicate(&exchange) {
            true => drop(sender.send(exchange)),
            false => exchange.send_answer(),
        });
        receiver
    }

    /// Intercepts all requests to the node that receives the next one.
    pub(crate) fn intercept_next_node(&self) -> UnboundedReceiver<Exchange> {
        let mut node = None;
        self.intercept_requests(move |exchange| *node.get_or_insert(exchange.node) == exchange.node)
    }

    pub(crate) fn get_signed_manifest(&self) -> SignedManifest {
        self.manifest.signed().clone()
    }

    fn issue_credential(&self, role: CredentialRole) -> SignedCredential {
        Signed::new(Credential { id: CredentialId(1), role }, &self.root_key.to_signing_key())
    }

    pub(crate) fn build_parts(&self, role: CredentialRole) -> ClientParts {
        let heads = SavedHeads::new(self.manifest.clone(), []);
        ClientParts { credential: self.issue_credential(role), heads, seeds: Vec::new() }
    }

    pub(crate) fn create_client(&self) -> Client {
        Client::from_parts(self.build_parts(CredentialRole::Admin), OPTIONS).unwrap()
    }

    /// Returns a client that uses only node 1.
    pub(crate) fn create_pinned_client(&self) -> Client {
        let options = ClientOptions { coordinator: Some(NodeId(1)), ..OPTIONS };
        Client::from_parts(self.build_parts(CredentialRole::Admin), options).unwrap()
    }

    pub(crate) fn write_config(&self, directory: &Path) -> ClientConfig {
        let config = ClientConfig {
            root_key: self.root_key.to_public_key(),
            credential_file: directory.join("credential"),
            manifest_file: directory.join("manifest"),
            head_file: directory.join("heads.json"),
            seeds: Vec::new(),
        };
        self.issue_credential(CredentialRole::Writer).save(&config.credential_file).unwrap();
        self.manifest.signed().save(&config.manifest_file).unwrap();
        config
    }
}

#[derive(Clone)]
struct Server {
    node: NodeId,
    tls: NodeTls,
    ledger: Arc<Mutex<Ledger>>,
    handler: Handler,
}

impl Server {
    async fn serve_connection(self, stream: TcpStream) -> Option<()> {
        let (reader, writer) = tokio::io::split(self.tls.accept_client(stream).await.ok()?);
        let mut reader = FrameReader::new(reader, REQUEST_BYTES_MAX);
        let mut writer = FrameWriter::new(writer);
        reader.read_message::<Hello>().await.ok()??;
        let (responses, mut outgoing) = unbounded_channel::<Option<ResponseFrame>>();
        let sent_sizes = Arc::new(Mutex::new([0; 64]));
        loop {
            tokio::select! {
                frame = outgoing.recv() => writer.send_message(&frame??).await.ok()?,
                frame = reader.read_message() => {
                    let RequestFrame { id, request, .. } = frame.ok()??;
                    // No member is down, so a watch gets no response.
                    if matches!(request, Request::WatchMember(_) | Request::BeginCall(_)) {
                        continue;
                    }
                    let (sent_sizes, responses) = (sent_sizes.clone(), responses.clone());
                    let (node, ledger) = (self.node, self.ledger.clone());
                    self.handler.lock()(Exchange { node, request, ledger, id, sent_sizes, responses });
                }
            }
        }
    }
}

async fn relay_slowly(mut client: TcpStream, address: String, interval: Duration) -> Option<()> {
    let mut node = TcpStream::connect(address).await.ok()?;
    let ((mut from_client, mut to_client), (mut from_node, mut to_node)) =
        (client.split(), node.split());
    let relay_responses = async {
        while tokio::io::copy(&mut (&mut from_node).take(1_024), &mut to_client).await.ok()? > 0 {
            tokio::time::sleep(interval).await;
        }
        Some(())
    };
    tokio::select! {
        _ = tokio::io::copy(&mut from_client, &mut to_node) => None,
        result = relay_responses => result,
    }
}

async fn bind_members() -> (Vec<Member>, Vec<TcpListener>) {
    bind_members_from(1).await
}

async fn bind_members_from(first_id: u32) -> (Vec<Member>, Vec<TcpListener>) {
    let mut nodes = Vec::new();
    for (id, zone) in (first_id..).map(NodeId).zip(["a", "a", "b", "b", "c"]) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let member = Member {
            id,
            public_key: derive_node_key(id).public_key(),
            zone: zone.to_owned(),
            address: listener.local_addr().unwrap().to_string(),
            peer_address: format!("unused-{id}"),
        };
        nodes.push((member, listener));
    }
    nodes.into_iter().unzip()
}

fn sign_manifest(root_key: &PrivateKey, manifest: Manifest) -> TrustedManifest {
    let signed = Chain::new(manifest, &root_key.to_signing_key());
    TrustedManifest::open(&root_key.to_public_key(), signed).unwrap()
}

/// Checks user 0 on document 0.
pub(crate) async fn check_access(
    client: &Client,
) -> Result<freshledger_client::Decision, freshledger_client::Error> {
    Ok(client.check(&build_id(0), &build_user(0)).await?.decision)
}
