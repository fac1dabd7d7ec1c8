//! A client connection without the client's batching, retries and verification.

use anyhow::{Context, bail};
use freshledger_client::ClientParts;
use freshledger_protocol::NodeId;
use freshledger_protocol::limits::RESPONSE_BYTES_MAX;
use freshledger_transport::{ClientTls, FrameReader, FrameWriter, TlsStream, read_greeting};
use freshledger_wire::{
    Greeting, Hello, NodeStatus, Request, RequestFrame, Response, ResponseFrame, WIRE_VERSION,
};
use tokio::io::{ReadHalf, WriteHalf, split};
use tokio::net::TcpStream;

pub(crate) struct RawConnection {
    pub(crate) reader: FrameReader<ReadHalf<TlsStream>>,
    pub(crate) writer: FrameWriter<WriteHalf<TlsStream>>,
}

impl RawConnection {
    pub(super) fn new(stream: TlsStream) -> Self {
        let (reader, writer) = split(stream);
        let reader = FrameReader::new(reader, RESPONSE_BYTES_MAX);
        Self { reader, writer: FrameWriter::new(writer) }
    }

    /// Connects to `node`, and presents the credential and the chain position of `parts`.
    pub(crate) async fn connect(parts: &ClientParts, node: NodeId) -> anyhow::Result<Self> {
        Self::connect_to_address(parts, node, find_address(parts, node)?).await
    }

    /// Like [`Self::connect`], and also returns the node's greeting.
    pub(super) async fn connect_with_greeting(
        parts: &ClientParts,
        node: NodeId,
    ) -> anyhow::Result<(Self, Greeting)> {
        let stream = TcpStream::connect(find_address(parts, node)?).await?;
        let tls = ClientTls::new(parts.heads.manifest().root_key()).with_greeting();
        let mut stream = tls.connect(stream, Some(node)).await?;
        let greeting = read_greeting(&mut stream).await?.unwrap_or_default();
        Ok((Self::send_hello(stream, parts).await?, greeting))
    }

    /// Like [`Self::connect`], for a process of `node` that listens on `address`.
    pub(super) async fn connect_to_address(
        parts: &ClientParts,
        node: NodeId,
        address: &str,
    ) -> anyhow::Result<Self> {
        let stream = TcpStream::connect(address).await?;
        let stream =
            ClientTls::new(parts.heads.manifest().root_key()).connect(stream, Some(node)).await?;
        Self::send_hello(stream, parts).await
    }

    async fn send_hello(stream: TlsStream, parts: &ClientParts) -> anyhow::Result<Self> {
        let mut connection = Self::new(stream);
        let hello = Hello { wire_version: WIRE_VERSION, credential: parts.credential.clone() };
        connection.writer.queue_message(&hello);
        let chain = parts.heads.manifest().signed();
        // Otherwise a `Response::ChainLinks` precedes the first answer after a replacement.
        if !chain.get_links().is_empty() {
            let request = Request::FollowChain(chain.get_position());
            connection.writer.queue_message(&RequestFrame::new(u64::MAX, request));
        }
        connection.writer.flush().await?;
        Ok(connection)
    }

    /// Requests the node's status under the request id `id`. No other request may be in progress.
    pub(crate) async fn fetch_status(&mut self, id: u64) -> anyhow::Result<NodeStatus> {
        self.writer.send_message(&RequestFrame::new(id, Request::GetStatus)).await?;
        match self.reader.read_message().await? {
            Some(ResponseFrame { response: Response::Status(status), .. }) => Ok(status),
            frame => bail!("expected a status, received {frame:?}"),
        }
    }
}

fn find_address(parts: &ClientParts, node: NodeId) -> anyhow::Result<&str> {
    let member = parts.heads.manifest().members().find(|member| member.id == node);
    Ok(&member.with_context(|| format!("node {node} is not a member"))?.address)
}
