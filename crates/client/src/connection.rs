//! One authenticated connection to a node.

use std::io;
use std::pin::pin;
use std::task::{Context, Poll, ready};

use freshledger_protocol::limits::RESPONSE_BYTES_MAX;
use freshledger_protocol::wire::{
    CertifiedRequest, Hello, Request, RequestFrame, ResponseFrame, WIRE_VERSION,
};
use freshledger_protocol::{Manifest, SignedCredential, decode};
use freshledger_transport::{FrameError, FrameReader, FrameWriter, TlsStream, get_remote_node};
use tokio::io::{ReadHalf, WriteHalf};

/// A response and the length of its payload.
pub(crate) type ReadResult = Result<(ResponseFrame, usize), FrameError>;

/// Its owner polls it directly, so a request or a response passes through no other task.
pub(crate) struct Connection {
    reader: FrameReader<ReadHalf<TlsStream>>,
    writer: FrameWriter<WriteHalf<TlsStream>>,
    needs_flush: bool,
}

impl Connection {
    /// Queues the [`Hello`], which leaves together with the first request.
    ///
    /// It fails if `manifest` retires the node. The `Hello` holds a bearer credential, and a retired
    /// node's certificate stays valid. A node that `manifest` does not know may be a newer member.
    pub(crate) fn new(
        stream: TlsStream,
        credential: &SignedCredential,
        manifest: &Manifest,
    ) -> io::Result<Self> {
        let node = get_remote_node(&stream)?;
        let mut replacements = manifest.cells.iter().flat_map(|cell| &cell.replacements);
        if replacements.any(|replacement| replacement.retired.id == node) {
            return Err(io::Error::other(format!("node {node} is retired")));
        }
        let (read_half, write_half) = tokio::io::split(stream);
        let mut writer = FrameWriter::new(write_half);
        writer.queue_message(&Hello { wire_version: WIRE_VERSION, credential: credential.clone() });
        let reader = FrameReader::new(read_half, RESPONSE_BYTES_MAX);
        Ok(Self { reader, writer, needs_flush: true })
    }

    pub(crate) fn queue_request(&mut self, id: u64, request: Request) {
        self.writer.queue_message(&RequestFrame { id, request });
        self.needs_flush = true;
    }

    /// Queues a [`Request::Certified`] without copying `request`.
    pub(crate) fn queue_certified(&mut self, id: u64, request: &CertifiedRequest) {
        const VARIANT_INDEX: u8 = 0;
        self.writer.queue_message(&(id, VARIANT_INDEX, request));
        self.needs_flush = true;
    }

    pub(crate) fn queued_bytes(&self) -> usize {
        self.writer.queued_bytes()
    }

    /// Writes as much of the queue as the socket accepts, and wakes `context` for the rest.
    pub(crate) fn write_queued(&mut self, context: &mut Context<'_>) -> Result<(), FrameError> {
        if self.needs_flush {
            self.needs_flush = pin!(self.writer.flush()).poll(context)?.is_pending();
        }
        Ok(())
    }

    pub(crate) fn poll_response(&mut self, context: &mut Context<'_>) -> Poll<ReadResult> {
        let payload = ready!(pin!(self.reader.read_frame()).poll(context))?
            .ok_or_else(|| io::Error::other("the node closed the connection"))?;
        Poll::Ready(Ok((decode(payload)?, payload.len())))
    }
}
