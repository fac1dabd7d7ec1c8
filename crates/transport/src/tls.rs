//! TLS 1.3 handshakes of clients and nodes. `journal/tls.md` measures the choices.
//!
//! The connecting side has the timeouts of [`ConnectStep`]. The caller bounds an accepted handshake.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::{NodeId, PublicKey};
use freshledger_wire::Greeting;
use freshledger_wire::schedule::{CallHeader, CallNotice};
use futures_util::TryFutureExt;
use parking_lot::RwLock;
use rustls::CertificateError::ExpiredContext;
use rustls::Error::InvalidCertificate;
use rustls::client::danger::ServerCertVerifier;
use rustls::client::{ResolvesClientCert, Resumption, WantsClientCert, WebPkiServerVerifier};
use rustls::pki_types::UnixTime;
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{
    ClientHello, NoServerSessionStorage, ResolvesServerCert, WebPkiClientVerifier,
};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig, SignatureScheme};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio_rustls::{StartHandshake, TlsAcceptor, TlsConnector};

use crate::call_notices::{encode_header, read_notice};
use crate::connect::connect_any_address;
use crate::identity::{build_server_name, build_trust_anchor, parse_node_id};
use crate::provider::PROVIDER;
use crate::{
    ClientHandshake, ConnectStep, FrameReader, Socket, TlsIdentity, append_frame, resolve_address,
};

/// A node encrypts this much before it writes. rustls's 64 KiB would split a restore's response.
const CLIENT_WRITE_BYTES_MAX: usize = 256 << 10;
/// The ALPN protocol with which a client asks for a [`Greeting`].
const GREETING_PROTOCOL: &[u8] = b"freshledger/4";
/// That of release 0.3.0, whose client fails on [`Greeting::gateways`] before it can be told to upgrade.
const OLD_GREETING_PROTOCOL: &[u8] = b"freshledger/3";
const GREETING_PROTOCOLS: [&[u8]; 2] = [GREETING_PROTOCOL, OLD_GREETING_PROTOCOL];
/// Like [`GREETING_PROTOCOL`], for a gateway, which authenticates with its node's certificate.
const GATEWAY_PROTOCOL: &[u8] = b"freshledger-gateway/4";
/// Enough for the most learners, with the longest addresses.
const GREETING_BYTES_MAX: usize = 32 << 10;

/// An established connection, in either direction. `tokio::io::split` yields its two halves.
pub type TlsStream = tokio_rustls::TlsStream<Socket>;

/// Why a node cannot use a [`TlsIdentity`].
#[derive(Debug, Clone, PartialEq, thiserror::Error)]
pub enum TlsError {
    /// The certificate has expired, has another issuer, or does not match the private key.
    #[error("the TLS identity is not valid under the cluster's root key: {0}")]
    InvalidIdentity(#[from] rustls::Error),
    /// The certificate belongs to another node.
    #[error("the TLS certificate names node {actual}; expected node {expected}")]
    WrongNode {
        /// The running node.
        expected: NodeId,
        /// The node in the certificate.
        actual: NodeId,
    },
}

/// A client's TLS configuration. It is cheap to create and to clone.
#[derive(Debug, Clone)]
pub struct ClientTls(Arc<ClientConfig>);

impl ClientTls {
    /// Creates a configuration that trusts only certificates issued by `root_key`.
    pub fn new(root_key: &PublicKey) -> Self {
        Self::from_config(start_client_config(root_key).with_no_client_auth())
    }

    /// Returns a configuration that asks each node for a greeting. Call [`read_greeting`] after
    /// each of its handshakes.
    #[must_use]
    pub fn with_greeting(mut self) -> Self {
        Arc::make_mut(&mut self.0).alpn_protocols = GREETING_PROTOCOLS.map(Vec::from).into();
        self
    }

    fn from_config(mut config: ClientConfig) -> Self {
        config.resumption = Resumption::disabled();
        config.enable_sni = false;
        Self(Arc::new(config))
    }

    /// Runs the handshake on `stream`. The server must be `node` or a later identity of its host, or
    /// with `None` any node.
    ///
    /// The handshake's last message leaves with the caller's first write, unless it has a certificate.
    /// A node sends its greeting only after that certificate.
    pub async fn connect(&self, stream: TcpStream, node: Option<NodeId>) -> io::Result<TlsStream> {
        let mut socket = Socket::for_client(stream)?;
        socket.is_reply_corked = !self.0.client_auth_cert_resolver.has_certs();
        let mut stream = self.run_handshake(socket, None).await?;
        node.map_or(Ok(()), |node| require_host(&stream, node))?;
        stream.get_mut().0.is_reply_corked = false;
        Ok(stream)
    }

    /// Like [`Self::connect`], for a restore that the node admits before it continues the handshake.
    /// `handle_notice` gets what the node sends meanwhile.
    pub async fn connect_for_call(
        &self,
        stream: TcpStream,
        node: NodeId,
        header: CallHeader,
        mut handle_notice: impl FnMut(CallNotice),
    ) -> io::Result<TlsStream> {
        let mut protocols = self.0.alpn_protocols.clone();
        protocols.push(encode_header(header));
        let (connector, mut hello) = (TlsConnector::from(self.0.clone()), Vec::new());
        let mut handshake = connector.with_alpn(protocols).connect_with(
            build_server_name(None),
            Socket::for_client(stream)?,
            |connection| _ = connection.write_tls(&mut hello).expect("a Vec takes every write"),
        );
        if let Some(socket) = handshake.get_mut() {
            socket.is_reply_corked = true;
            ConnectStep::Handshake.run(socket.write_all(&hello)).await?;
            while let Some(notice) = read_notice(&mut socket.stream).await? {
                handle_notice(notice);
            }
        }
        let mut stream =
            ConnectStep::Handshake.run(handshake.map_err(explain_handshake_error)).await?;
        stream.get_mut().0.is_reply_corked = false;
        let stream = stream.into();
        require_host(&stream, node).map(|()| stream)
    }

    async fn run_handshake(&self, socket: Socket, node: Option<NodeId>) -> io::Result<TlsStream> {
        let connector = TlsConnector::from(self.0.clone());
        let handshake = connector.connect(build_server_name(node), socket);
        Ok(ConnectStep::Handshake.run(handshake.map_err(explain_handshake_error)).await?.into())
    }
}

/// Reads the greeting of a new `stream`, if the node has agreed to send one. It arrives with the
/// handshake, and nothing follows it before the client's first frame.
pub async fn read_greeting(stream: &mut TlsStream) -> io::Result<Option<Greeting>> {
    if stream.get_ref().1.alpn_protocol().is_none() {
        return Ok(None);
    }
    let mut reader = FrameReader::new(stream, GREETING_BYTES_MAX);
    ConnectStep::Handshake.run(reader.read_message().map_err(io::Error::other)).await
}

/// Returns the node that authenticated itself at the other end of `stream`.
pub fn get_remote_node(stream: &TlsStream) -> io::Result<NodeId> {
    (stream.get_ref().1.peer_certificates())
        .and_then(|chain| parse_node_id(chain.first()?))
        .ok_or_else(|| io::Error::other("the peer's certificate names no node"))
}

/// A client's manifest may be older than the identity under which the host of `expected` serves.
fn require_host(stream: &TlsStream, expected: NodeId) -> io::Result<()> {
    let actual = get_remote_node(stream)?;
    if actual.to_host() == expected.to_host() && actual >= expected {
        return Ok(());
    }
    Err(io::Error::new(io::ErrorKind::InvalidData, TlsError::WrongNode { expected, actual }))
}

fn explain_handshake_error(error: io::Error) -> io::Error {
    use rustls::CertificateError::{BadSignature, UnknownIssuer};
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(BadSignature | UnknownIssuer)) => {
            io::Error::new(error.kind(), "this cluster's root key did not sign its certificate")
        }
        _ => error,
    }
}

/// A node's TLS configuration for clients and peers. Clones share one replaceable certificate.
#[derive(Debug, Clone)]
pub struct NodeTls {
    root_key: PublicKey,
    node: NodeId,
    resolver: Arc<CertificateResolver>,
    client_acceptor: Arc<ServerConfig>,
    greeting_acceptor: Arc<ServerConfig>,
    gateway_acceptor: Arc<ServerConfig>,
    peer_acceptor: Arc<ServerConfig>,
    peer_connector: ClientTls,
}

impl NodeTls {
    /// Creates the configuration, after checking that `root_key` issued `identity`.
    pub fn new(root_key: &PublicKey, identity: &TlsIdentity) -> Result<Self, TlsError> {
        let resolver = Arc::new(CertificateResolver(verify_identity(root_key, identity)?.into()));
        let peer_verifier =
            WebPkiClientVerifier::builder_with_provider(build_roots(root_key), PROVIDER.clone())
                .build()
                .expect("the root store is not empty");
        let peer_config = start_client_config(root_key).with_client_cert_resolver(resolver.clone());
        let client_acceptor =
            build_server_config(WebPkiClientVerifier::no_client_auth(), &resolver);
        let peer_acceptor = build_server_config(peer_verifier, &resolver);
        let add_greeting = |acceptor: &ServerConfig, protocols: &[&[u8]]| {
            let mut acceptor = acceptor.clone();
            acceptor.alpn_protocols = protocols.iter().map(|name| name.to_vec()).collect();
            acceptor.send_half_rtt_data = true;
            Arc::new(acceptor)
        };
        Ok(Self {
            root_key: *root_key,
            node: identity.node(),
            greeting_acceptor: add_greeting(&client_acceptor, &GREETING_PROTOCOLS),
            gateway_acceptor: add_greeting(&peer_acceptor, &[GATEWAY_PROTOCOL]),
            client_acceptor,
            peer_acceptor,
            peer_connector: ClientTls::from_config(peer_config),
            resolver,
        })
    }

    /// Returns the configuration with which this node's gateway connects to the client address of
    /// another. It asks for a greeting, and follows [`Self::replace_identity`].
    pub fn build_gateway_connector(&self) -> ClientTls {
        let mut connector = self.peer_connector.clone();
        Arc::make_mut(&mut connector.0).alpn_protocols = vec![GATEWAY_PROTOCOL.into()];
        connector
    }

    /// Uses `identity` for all later handshakes. After an error the previous one stays in use.
    pub fn replace_identity(&self, identity: &TlsIdentity) -> Result<(), TlsError> {
        if identity.node() != self.node {
            return Err(TlsError::WrongNode { expected: self.node, actual: identity.node() });
        }
        *self.resolver.0.write() = verify_identity(&self.root_key, identity)?;
        Ok(())
    }

    /// Returns the Unix time in seconds at which the certificate in use expires.
    pub fn get_expiry_unix_seconds(&self) -> u64 {
        let key = self.resolver.0.read().clone();
        // webpki reveals `not_after` only in the error for a later time.
        let time = UnixTime::since_unix_epoch(Duration::MAX);
        let name = build_server_name(None);
        match build_verifier(&self.root_key).verify_server_cert(&key.cert[0], &[], &name, &[], time)
        {
            Err(InvalidCertificate(ExpiredContext { not_after, .. })) => not_after.as_secs(),
            result => unreachable!("a verified certificate has no expiry: {result:?}"),
        }
    }

    /// Runs the handshake with a client, which authenticates afterward with its credential.
    pub async fn accept_client(&self, stream: TcpStream) -> io::Result<TlsStream> {
        self.accept_client_with_greeting(stream, Greeting::default).await
    }

    /// Like [`Self::accept_client`]. If the client asks for a greeting, `get_greeting` is called once
    /// its first message has arrived, and the result leaves with the node's handshake messages.
    pub async fn accept_client_with_greeting(
        &self,
        stream: TcpStream,
        get_greeting: impl FnOnce() -> Greeting,
    ) -> io::Result<TlsStream> {
        self.finish_handshake(ClientHandshake::read_hello(stream.into_std()?).await?, get_greeting)
            .await
    }

    /// The part of [`Self::accept_client_with_greeting`] that costs CPU time.
    pub async fn finish_handshake(
        &self,
        ClientHandshake { hello, stream }: ClientHandshake,
        get_greeting: impl FnOnce() -> Greeting,
    ) -> io::Result<TlsStream> {
        let start =
            StartHandshake::from_parts(hello, Socket::for_client(TcpStream::from_std(stream)?)?);
        let is_offered =
            |protocol| start.client_hello().alpn().into_iter().flatten().any(|it| it == protocol);
        let greeting = if is_offered(GATEWAY_PROTOCOL) {
            Some((self.gateway_acceptor.clone(), get_greeting()))
        } else if is_offered(GREETING_PROTOCOL) {
            Some((self.greeting_acceptor.clone(), get_greeting()))
        } else if is_offered(OLD_GREETING_PROTOCOL) {
            Some((self.greeting_acceptor.clone(), Greeting { gateways: None, ..get_greeting() }))
        } else {
            None
        };
        let handshake = if let Some((acceptor, greeting)) = greeting {
            let mut frame = Vec::new();
            append_frame(&mut frame, &greeting);
            start.into_stream_with(acceptor, |connection| {
                connection.writer().write_all(&frame).expect("a greeting fits in the TLS buffer");
            })
        } else {
            start.into_stream(self.client_acceptor.clone())
        };
        let mut stream = handshake.await?;
        stream.get_mut().1.set_buffer_limit(Some(CLIENT_WRITE_BYTES_MAX));
        Ok(stream.into())
    }

    /// Runs the mutual handshake with a peer, and returns its authenticated id.
    ///
    /// A retired node's certificate stays valid, so the caller checks the id against its manifest.
    pub async fn accept_peer(&self, stream: TcpStream) -> io::Result<(NodeId, TlsStream)> {
        let acceptor = TlsAcceptor::from(self.peer_acceptor.clone());
        let stream = acceptor.accept(Socket::for_peer(stream)?).await?.into();
        Ok((get_remote_node(&stream)?, stream))
    }

    /// Connects to `address` and runs the mutual handshake. The server must be `peer`, or with `None`
    /// any node.
    pub async fn connect_peer(&self, address: &str, peer: Option<NodeId>) -> io::Result<TlsStream> {
        let stream = connect_any_address(resolve_address(address).await?, TcpStream::connect);
        self.peer_connector.run_handshake(Socket::for_peer(stream.await?)?, peer).await
    }
}

#[derive(Debug)]
struct CertificateResolver(RwLock<Arc<CertifiedKey>>);

impl ResolvesServerCert for CertificateResolver {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.0.read().clone())
    }
}

impl ResolvesClientCert for CertificateResolver {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.0.read().clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

fn verify_identity(
    root_key: &PublicKey,
    identity: &TlsIdentity,
) -> Result<Arc<CertifiedKey>, rustls::Error> {
    let TlsIdentity { certificate, key, .. } = identity;
    let name = build_server_name(Some(identity.node()));
    build_verifier(root_key).verify_server_cert(certificate, &[], &name, &[], UnixTime::now())?;
    CertifiedKey::from_der(vec![certificate.clone()], key.clone_key(), &PROVIDER).map(Arc::new)
}

fn build_roots(root_key: &PublicKey) -> Arc<RootCertStore> {
    Arc::new(RootCertStore { roots: vec![build_trust_anchor(root_key)] })
}

fn build_verifier(root_key: &PublicKey) -> Arc<WebPkiServerVerifier> {
    WebPkiServerVerifier::builder_with_provider(build_roots(root_key), PROVIDER.clone())
        .build()
        .expect("the root store is not empty")
}

fn start_client_config(root_key: &PublicKey) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider supports TLS 1.3")
        .with_webpki_verifier(build_verifier(root_key))
}

fn build_server_config(
    verifier: Arc<dyn ClientCertVerifier>,
    resolver: &Arc<CertificateResolver>,
) -> Arc<ServerConfig> {
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider supports TLS 1.3")
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(resolver.clone());
    // A restored client holds no ticket, and a running one keeps its connections.
    config.send_tls13_tickets = 0;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    Arc::new(config)
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;
    use crate::{CERTIFICATE_VALIDITY_DEFAULT, PrivateKey};

    #[tokio::test]
    async fn client_of_release_0_3_0_gets_a_greeting_without_gateways() {
        let root_key = PrivateKey::generate();
        let identity = TlsIdentity::issue(&root_key, NodeId(1), CERTIFICATE_VALIDITY_DEFAULT);
        let server = NodeTls::new(&root_key.to_public_key(), &identity).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let build_greeting = |gateways| Greeting {
            shares: Some(Default::default()),
            has_complete_filter: Some(false),
            learners: Some(Arc::default()),
            gateways,
            ..Greeting::default()
        };
        let client = ClientTls::new(&root_key.to_public_key()).with_greeting();
        let mut old_client = client.clone();
        Arc::make_mut(&mut old_client.0).alpn_protocols = vec![OLD_GREETING_PROTOCOL.into()];
        for (client, expected) in [(client, Some(Arc::default())), (old_client, None)] {
            let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let accept = server
                .accept_client_with_greeting(listener.accept().await.unwrap().0, || {
                    build_greeting(Some(Arc::default()))
                });
            let connect = async {
                let mut stream = client.connect(socket, None).await.unwrap();
                stream.flush().await.unwrap();
                (read_greeting(&mut stream).await.unwrap(), stream)
            };
            let (_accepted, (greeting, _stream)) = tokio::join!(accept, connect);
            assert_eq!(greeting, Some(build_greeting(expected)));
        }
    }
}
