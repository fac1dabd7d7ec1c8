//! Both transports, over the product's own TLS configuration and socket.

use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::LazyLock;

use anyhow::{Context, Result, ensure};
use freshledger_protocol::limits::{REQUEST_BYTES_MAX, RESPONSE_BYTES_MAX};
use freshledger_transport::{ClientTls, FrameReader, FrameWriter, TlsStream};
use freshledger_wire::{RequestFrame, ResponseFrame};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::service::TowerToHyperService;
use tokio::io::{ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;
use tokio_stream::{Stream, StreamExt};
use tonic::metadata::MetadataValue;
use tonic::transport::Endpoint;
use tonic::{Request, Response, Status, Streaming};

use crate::messages::{CHECK, RESTORE};
use crate::protobuf::ledger_client::LedgerClient;
use crate::protobuf::ledger_server::{Ledger, LedgerServer};
use crate::protobuf::{
    CertifiedRequest, CertifiedResponse, convert_request, convert_response, parse_request,
    parse_response,
};

/// As long as a signed credential. A node looks a known credential up, and verifies nothing.
const CREDENTIAL: &[u8] = &[7; 69];

static RESPONSES: LazyLock<[ResponseFrame; 2]> =
    LazyLock::new(|| [CHECK.build_response(), RESTORE.build_response()]);

#[derive(Debug, Clone, Copy)]
pub enum Transport {
    Frames,
    Grpc,
}

/// The clone stands for the prover's allocations.
fn build_response(request: RequestFrame) -> ResponseFrame {
    RESPONSES[usize::from(request.id == RESTORE.get_id())].clone()
}

struct LedgerService;

#[tonic::async_trait]
impl Ledger for LedgerService {
    type CertifyStream = Pin<Box<dyn Stream<Item = Result<CertifiedResponse, Status>> + Send>>;

    async fn certify(
        &self,
        request: Request<Streaming<CertifiedRequest>>,
    ) -> Result<Response<Self::CertifyStream>, Status> {
        let credential = request.metadata().get_bin("credential-bin");
        if credential.and_then(|value| value.to_bytes().ok()).as_deref() != Some(CREDENTIAL) {
            return Err(Status::unauthenticated("invalid credential"));
        }
        Ok(Response::new(Box::pin(request.into_inner().map(|request| {
            let request = parse_request(request?)
                .map_err(|error| Status::invalid_argument(error.to_string()))?;
            Ok(convert_response(build_response(request)))
        }))))
    }
}

pub async fn serve_connection(transport: Transport, stream: TlsStream) -> Result<()> {
    if let Transport::Grpc = transport {
        // Without tonic's router and middleware, which would only add cost.
        let service = TowerToHyperService::new(LedgerServer::new(LedgerService));
        let builder = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
        return Ok(builder.serve_connection(TokioIo::new(stream), service).await?);
    }
    let (reader, writer) = tokio::io::split(stream);
    let (mut reader, mut writer) =
        (FrameReader::new(reader, REQUEST_BYTES_MAX), FrameWriter::new(writer));
    ensure!(reader.read_frame().await? == Some(CREDENTIAL), "invalid credential");
    while let Some(request) = reader.read_message().await? {
        writer.send_message(&build_response(request)).await?;
    }
    Ok(())
}

pub enum Connection {
    Frames(FrameWriter<WriteHalf<TlsStream>>, FrameReader<ReadHalf<TlsStream>>),
    Grpc(mpsc::Sender<CertifiedRequest>, Box<Streaming<CertifiedResponse>>),
}

impl Connection {
    /// Connects, and sends `first_request` with the last flight of the handshake.
    pub async fn open(
        transport: Transport,
        tls: &ClientTls,
        address: SocketAddr,
        first_request: RequestFrame,
    ) -> Result<Self> {
        let stream = tls.connect(TcpStream::connect(address).await?, None).await?;
        if let Transport::Frames = transport {
            let (reader, writer) = tokio::io::split(stream);
            let mut writer = FrameWriter::new(writer);
            writer.queue_frame(CREDENTIAL);
            writer.send_message(&first_request).await?;
            return Ok(Self::Frames(writer, FrameReader::new(reader, RESPONSE_BYTES_MAX)));
        }
        let mut stream = Some(TokioIo::new(stream));
        let connector = tower::service_fn(move |_| {
            std::future::ready(stream.take().context("the connection was closed"))
        });
        let channel =
            Endpoint::from_static("http://localhost").connect_with_connector(connector).await?;
        let (sender, receiver) = mpsc::channel(1);
        sender.send(convert_request(first_request)).await?;
        let mut call = Request::new(ReceiverStream::new(receiver));
        call.metadata_mut().insert_bin("credential-bin", MetadataValue::from_bytes(CREDENTIAL));
        let responses = LedgerClient::new(channel).certify(call).await?.into_inner();
        Ok(Self::Grpc(sender, Box::new(responses)))
    }

    pub async fn send_request(&mut self, request: RequestFrame) -> Result<()> {
        match self {
            Self::Frames(writer, _) => Ok(writer.send_message(&request).await?),
            Self::Grpc(sender, _) => Ok(sender.send(convert_request(request)).await?),
        }
    }

    pub async fn expect_response(&mut self, expected: &ResponseFrame) -> Result<()> {
        let response = match self {
            Self::Frames(_, reader) => reader.read_message().await?,
            Self::Grpc(_, responses) => {
                responses.message().await?.map(parse_response).transpose()?
            }
        };
        ensure!(response.as_ref() == Some(expected), "the response is missing or wrong");
        Ok(())
    }
}
