//! Talks to one node without the client's validation, batching and retries.

use std::io::{self, Read as _, Write as _};

use freshledger_client::ClientConfig;
use freshledger_compact::ResponseDecoder;
use freshledger_protocol::limits::RESPONSE_BYTES_MAX;
use freshledger_protocol::wire::{CertifiedRequest, Refusal, ShardAnswer, ShardRequest};
use freshledger_protocol::{
    DocumentChange, Identifier, NodeId, Nonce, ObjectKey, RequestId, Role, ShardId,
    SignedCredential, Write, WriteBody,
};
use freshledger_transport::{ClientTls, FrameReader, TextFile, TlsStream, append_frame};
use freshledger_wire::schedule::Schedule;
use freshledger_wire::{Hello, Request, RequestFrame, Response, ResponseFrame, WIRE_VERSION};
use tokio::io::{AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::net::TcpStream;

use crate::support::{TIMEOUT, TestCluster};

/// The node under test.
pub(crate) const NODE: NodeId = NodeId(1);
/// The shard count of [`TestCluster::start`].
pub(crate) const SHARD_COUNT: u8 = 4;

pub(crate) struct RawConnection {
    reader: FrameReader<ReadHalf<TlsStream>>,
    writer: WriteHalf<TlsStream>,
    decoder: ResponseDecoder,
    last_id: u64,
}

impl RawConnection {
    /// Runs the TLS handshake, and sends no hello.
    pub(crate) async fn connect(cluster: &TestCluster, node: NodeId) -> io::Result<Self> {
        let stream = TcpStream::connect(cluster.load_node_config(node).unwrap().listen_address);
        let stream = ClientTls::new(&cluster.root_key()).connect(stream.await?, Some(node)).await?;
        let (reader, writer) = tokio::io::split(stream);
        Ok(Self {
            reader: FrameReader::new(reader, RESPONSE_BYTES_MAX),
            writer,
            decoder: ResponseDecoder::default(),
            last_id: 0,
        })
    }

    pub(crate) async fn open(cluster: &TestCluster, node: NodeId, credential_name: &str) -> Self {
        let mut connection = Self::connect(cluster, node).await.unwrap();
        connection.send_bytes(&encode_hello(load_credential(cluster, credential_name))).await;
        connection
    }

    pub(crate) async fn send_bytes(&mut self, bytes: &[u8]) {
        self.writer.write_all(bytes).await.unwrap();
        self.writer.flush().await.unwrap();
    }

    /// Returns the request's id.
    pub(crate) async fn send_request(&mut self, request: Request) -> u64 {
        self.send_frame(request, None).await
    }

    pub(crate) async fn send_frame(&mut self, request: Request, schedule: Option<Schedule>) -> u64 {
        self.last_id += 1;
        let mut bytes = Vec::new();
        append_frame(
            &mut bytes,
            &RequestFrame { id: self.last_id, request, schedule, declaration: None },
        );
        self.send_bytes(&bytes).await;
        self.last_id
    }

    /// Returns `None` if the node has closed the connection.
    pub(crate) async fn read_response(&mut self) -> Option<ResponseFrame> {
        let payload = tokio::time::timeout(TIMEOUT, self.reader.read_frame()).await.unwrap();
        Some(self.decoder.decode_frame(payload.unwrap()?, |_| None).unwrap())
    }

    /// Returns the next response that is not [`Response::Pending`].
    pub(crate) async fn skip_notices(&mut self) -> Response {
        loop {
            match self.read_response().await.unwrap().response {
                Response::Pending => {}
                response => return response,
            }
        }
    }

    /// Runs a request that has one response, again after a timeout on a slow machine.
    pub(crate) async fn run_request(&mut self, request: Request) -> Response {
        for _ in 0..20 {
            let id = self.send_request(request.clone()).await;
            let frame = self.read_response().await.unwrap();
            assert_eq!(frame.id, id);
            match (&request, frame.response) {
                (Request::Certified(_), Response::Refused(_, refusal)) if is_timeout(&refusal) => {}
                (_, response) => return response,
            }
        }
        panic!("every attempt timed out");
    }

    pub(crate) async fn fetch_answer(&mut self, request: ShardRequest) -> ShardAnswer {
        match self.run_request(build_request(vec![request])).await {
            Response::Certified(mut response) => response.answers.remove(0),
            response => panic!("expected an answer: {response:?}"),
        }
    }
}

pub(crate) fn is_timeout(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::NoQuorum | Refusal::Lagging)
}

pub(crate) fn load_credential(cluster: &TestCluster, name: &str) -> SignedCredential {
    let config = ClientConfig::load(cluster.credential_config_path(name)).unwrap();
    SignedCredential::load(&config.credential_file).unwrap()
}

pub(crate) fn encode_hello(credential: SignedCredential) -> Vec<u8> {
    let mut bytes = Vec::new();
    append_frame(&mut bytes, &Hello { wire_version: WIRE_VERSION, credential });
    bytes
}

pub(crate) fn build_request(shards: Vec<ShardRequest>) -> Request {
    let nonce = Nonce(rand::random());
    Request::Certified(CertifiedRequest { nonce, manifest_version: 1, is_bulk: false, shards })
}

pub(crate) fn find_document(shard: ShardId) -> Identifier {
    (0..1_000)
        .map(|index| Identifier::parse("document", format!("document-{index}")).unwrap())
        .find(|document| ObjectKey::for_document(document).compute_shard(SHARD_COUNT) == shard)
        .unwrap()
}

/// Builds one write that grants a document of `shard` to `grant_count` new users with long ids.
pub(crate) fn build_grants(shard: ShardId, grant_count: usize) -> ShardRequest {
    let build_grant = |_| {
        let user = format!("user:{:0250}", rand::random::<u128>());
        DocumentChange::Grant(user.parse().unwrap(), Role::Viewer)
    };
    let changes = (0..grant_count).map(build_grant).collect();
    let body = WriteBody::Document { document: find_document(shard), changes };
    let write = Write {
        request_id: RequestId(rand::random()),
        base_size: 0,
        if_version: None,
        body,
        actor: None,
    };
    ShardRequest { writes: vec![write], ..ShardRequest::new(shard, 0) }
}

/// Returns the status code and the body of a monitoring endpoint.
pub(crate) fn fetch_endpoint(
    cluster: &TestCluster,
    node: NodeId,
    path: &str,
) -> io::Result<(u16, String)> {
    let address = cluster.load_node_config(node).unwrap().metrics_listen_address;
    let (mut stream, mut response) = (std::net::TcpStream::connect(address)?, String::new());
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
    stream.read_to_string(&mut response)?;
    let (header, body) = response.split_once("\r\n\r\n").ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok((header.split(' ').nth(1).unwrap().parse().unwrap(), body.to_owned()))
}

/// Returns the value of the series `freshledger_{name}` on [`NODE`].
pub(crate) fn fetch_metric(cluster: &TestCluster, name: &str) -> Option<u64> {
    fetch_node_metric(cluster, NODE, name)
}

pub(crate) fn fetch_node_metric(cluster: &TestCluster, node: NodeId, name: &str) -> Option<u64> {
    let (_, metrics) = fetch_endpoint(cluster, node, "/metrics").ok()?;
    let prefix = format!("freshledger_{name} ");
    metrics.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
}
