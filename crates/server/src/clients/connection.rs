//! The socket of one client: handshake, authentication, and frames in both directions.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::limits::REQUEST_BYTES_MAX;
use freshledger_protocol::wire::{
    Hello, Refusal, RequestFrame, Response, ResponseFrame, WIRE_VERSION,
};
use freshledger_protocol::{ShardMask, decode};
use freshledger_transport::{FrameError, FrameReader, FrameWriter, SharedStream};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::ClientService;
use super::restore_gate::RestoreGate;
use super::session::Session;

/// Covers TLS and the hello, on a node that a herd keeps busy.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A client that does not read its responses is disconnected, which releases what it holds.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// After a refusal of the connection, the time that the client has to end its write and read.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(10);
const HELLO_BYTES_MAX: usize = 1_024;
/// Responses are coalesced into one write up to this size.
const WRITE_BYTES_MAX: usize = 64 << 10;

struct Connection {
    address: IpAddr,
    stream: SharedStream,
    reader: FrameReader<SharedStream>,
    writer: FrameWriter<SharedStream>,
}

enum CloseReason {
    Io(io::Error),
    Refused(Refusal),
}

impl From<FrameError> for CloseReason {
    fn from(error: FrameError) -> Self {
        match error {
            FrameError::Io(error) => Self::Io(error),
            error => Self::Refused(Refusal::Invalid(error.to_string())),
        }
    }
}

pub(super) async fn serve_connection(
    service: &Arc<ClientService>,
    stream: TcpStream,
) -> io::Result<()> {
    let address = stream.peer_addr()?.ip();
    let stream = timeout(HANDSHAKE_TIMEOUT, service.context.tls.accept_client(stream)).await??;
    let stream = SharedStream::new(stream);
    let mut connection = Connection {
        reader: FrameReader::new(stream.clone(), HELLO_BYTES_MAX),
        writer: FrameWriter::new(stream.clone()),
        address,
        stream,
    };
    match connection.exchange_frames(service).await {
        Ok(()) => Ok(()),
        Err(CloseReason::Io(error)) => Err(error),
        Err(CloseReason::Refused(refusal)) => {
            service.context.metrics.count_refusal(&refusal);
            timeout(CLOSE_TIMEOUT, connection.refuse(refusal)).await?
        }
    }
}

impl Connection {
    async fn exchange_frames(&mut self, service: &Arc<ClientService>) -> Result<(), CloseReason> {
        let hello = timeout(HANDSHAKE_TIMEOUT, self.reader.read_frame()).await;
        let Some(hello) = hello.map_err(|elapsed| CloseReason::Io(elapsed.into()))?? else {
            return Ok(());
        };
        let signed = decode_hello(hello)?.credential;
        let credential = service.credentials.authenticate(signed).map_err(CloseReason::Refused)?;
        self.reader.set_limit(REQUEST_BYTES_MAX);
        let (sender, mut completions) = mpsc::unbounded_channel();
        let mut gate = RestoreGate::new(
            Arc::clone(service),
            self.stream.clone(),
            self.address,
            sender.clone(),
        );
        let mut session = Session::new(Arc::clone(service), credential, sender);
        loop {
            tokio::select! {
                // Finishing admitted work first keeps a busy client's queue in its own socket.
                biased;
                Some(completion) = completions.recv() => session.handle_completion(completion),
                frame = self.reader.read_frame() => {
                    let Some(frame) = frame? else { return Ok(()) };
                    let (request, frame_bytes) = (decode_request(frame)?, frame.len());
                    if let Some(request) = gate.filter_request(request, frame_bytes, credential) {
                        session.handle_request(request, frame_bytes);
                    }
                }
            }
            for frame in session.drain_responses() {
                gate.record_response(&frame);
                service
                    .context
                    .metrics
                    .count_response(&frame.response, self.writer.queue_message(&frame));
            }
            let queued_bytes = self.writer.queued_bytes();
            if queued_bytes >= WRITE_BYTES_MAX || (queued_bytes > 0 && completions.is_empty()) {
                let flush = async { timeout(WRITE_TIMEOUT, self.writer.flush()).await? };
                flush.await.map_err(CloseReason::Io)?;
            }
        }
    }

    async fn refuse(&mut self, refusal: Refusal) -> io::Result<()> {
        let response = Response::Refused(ShardMask::EMPTY, refusal);
        self.writer.queue_message(&ResponseFrame { id: ResponseFrame::CONNECTION_ID, response });
        self.writer.shutdown().await?;
        // Closing a socket with unread data sends a reset, which could discard the refusal.
        self.reader.discard_input().await
    }
}

/// Reads the version first, because the rest of another version's hello may have any layout.
fn decode_hello(frame: &[u8]) -> Result<Hello, CloseReason> {
    if let Some(version) = frame.first_chunk().map(|bytes| u16::from_le_bytes(*bytes))
        && version != WIRE_VERSION
    {
        let reason = format!("wire_version is {version}; expected {WIRE_VERSION}");
        return Err(CloseReason::Refused(Refusal::Invalid(reason)));
    }
    Ok(decode(frame).map_err(FrameError::from)?)
}

fn decode_request(frame: &[u8]) -> Result<RequestFrame, CloseReason> {
    let request: RequestFrame = decode(frame).map_err(FrameError::from)?;
    if request.id == ResponseFrame::CONNECTION_ID {
        let reason = format!("id {} is reserved for the connection", request.id);
        return Err(CloseReason::Refused(Refusal::Invalid(reason)));
    }
    Ok(request)
}
