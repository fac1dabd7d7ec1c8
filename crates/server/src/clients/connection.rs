//! The socket of one client: authentication, and frames in both directions.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use freshledger_compact::ResponseEncoder;
use freshledger_protocol::limits::REQUEST_BYTES_MAX;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{NodeId, ShardMask, decode};
use freshledger_service::{Action, AdmittedCall, Completion, Session};
use freshledger_transport::{
    ClientHandshake, FrameError, FrameReader, FrameWriter, TlsStream, get_remote_node,
};
use freshledger_wire::{Hello, RequestFrame, Response, ResponseFrame, WIRE_VERSION};
use tokio::io::{ReadHalf, WriteHalf};
use tokio::sync::mpsc;
use tokio::task::coop;
use tokio::time::{Sleep, sleep, timeout};

use super::credentials::Credentials;
use super::handshake::HANDSHAKE_TIMEOUT;
use super::wire_versions::{
    build_outdated_client_refusal, check_request_version, check_wire_version, wait_until_outdated,
};
use super::{Caller, ClientHost, ConnectionBackend};
use crate::events::CompletionSender;

/// After a refusal of the connection, the time that the client has to end its write and read.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(10);
const HELLO_BYTES_MAX: usize = 1_024;
/// Responses are coalesced into one write up to this size.
const WRITE_BYTES_MAX: usize = 64 << 10;

struct Connection {
    reader: FrameReader<ReadHalf<TlsStream>>,
    writer: FrameWriter<WriteHalf<TlsStream>>,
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
    context: &Arc<impl ClientHost>,
    credentials: Arc<Credentials>,
    handshake: Box<ClientHandshake>,
    call: Option<AdmittedCall>,
) -> io::Result<()> {
    // Boxed, so that an established connection does not keep the memory of its handshake.
    let handshake =
        Box::pin(context.get_tls().finish_handshake(*{ handshake }, || context.build_greeting()));
    let stream = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    // Only a gateway's handshake has a client certificate.
    let gateway = get_remote_node(&stream).ok();
    let (reader, writer) = tokio::io::split(stream);
    let mut connection = Connection {
        reader: FrameReader::new(reader, HELLO_BYTES_MAX),
        writer: FrameWriter::new(writer),
    };
    match connection.exchange_frames(context, credentials, gateway, call).await {
        Ok(()) => Ok(()),
        Err(CloseReason::Io(error)) => Err(error),
        Err(CloseReason::Refused(refusal)) => {
            context.get_metrics().count_refusal(&refusal);
            timeout(CLOSE_TIMEOUT, connection.refuse(refusal)).await?
        }
    }
}

/// Passes a connection's inputs to its [`Session`], and carries out its outputs.
struct SessionDriver<'a, Host: ClientHost> {
    host: &'a Host,
    connection: &'a mut Connection,
    session: Session<CompletionSender>,
    encoder: ResponseEncoder,
    backend: Arc<Host::Backend>,
    sender: CompletionSender,
    completions: mpsc::UnboundedReceiver<Completion>,
    /// Whether the socket has not accepted all frames. Nothing is read or proven meanwhile.
    is_blocked: bool,
    /// The gateway's worker, once it has been sent a call.
    worker_index: Option<usize>,
}

impl<Host: ClientHost> SessionDriver<'_, Host> {
    fn poll_session(
        &mut self,
        mut timer: Pin<&mut Sleep>,
        context: &mut Context<'_>,
    ) -> Poll<Result<(), CloseReason>> {
        loop {
            std::task::ready!(coop::poll_proceed(context)).made_progress();
            let now = Instant::now();
            while let Poll::Ready(Some(completion)) = self.completions.poll_recv(context) {
                self.session.handle_completion(now, &*self.backend, completion);
            }
            // After the completions, so that no certified state of a newer format is answered.
            check_wire_version(self.session.wire_version(), self.host.get_format_version())
                .map_err(CloseReason::Refused)?;
            let mut has_input = false;
            if !self.is_blocked
                && let Poll::Ready(frame) =
                    pin!(self.connection.reader.read_frame()).poll(context)?
            {
                let Some(frame) = frame else { return Poll::Ready(Ok(())) };
                let request = decode_request(frame)?;
                check_request_version(self.session.wire_version(), &request.request)
                    .map_err(CloseReason::Refused)?;
                if let Some(declaration) = &request.declaration {
                    self.encoder.record_declaration(declaration);
                }
                self.session.handle_request(now, &*self.backend, request, frame.len());
                has_input = true;
            }
            self.session.handle_timeout(now);
            self.execute_actions()?;
            has_input |= self.write_responses(context).map_err(CloseReason::Io)?;
            self.execute_actions()?;
            self.host.deliver_notifications();
            if let Some(deadline) = self.session.next_deadline().map(Into::into) {
                // A timer that fires early costs less than one that is moved for each request.
                if timer.is_elapsed() || deadline < timer.deadline() {
                    timer.as_mut().reset(deadline);
                }
                has_input |= timer.as_mut().poll(context).is_ready();
            }
            if !has_input {
                return Poll::Pending;
            }
        }
    }

    /// Performs one write. Returns whether further responses may be ready.
    fn write_responses(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        let writer = &mut self.connection.writer;
        while !self.is_blocked
            && writer.queued_bytes() < WRITE_BYTES_MAX
            && let Some(frame) = self.session.poll_response(Instant::now(), &*self.backend)
        {
            let payload = self.encoder.encode_frame(&frame);
            writer.queue_frame(&payload);
            self.host.get_metrics().count_response(&frame.response, payload.len());
        }
        if !self.is_blocked && writer.queued_bytes() == 0 {
            return Ok(false);
        }
        let was_full = self.is_blocked || writer.queued_bytes() >= WRITE_BYTES_MAX;
        self.is_blocked = pin!(writer.flush()).poll(context)?.is_pending();
        if !self.is_blocked {
            let delay = self.session.handle_flushed().map(|since| since.elapsed());
            self.host.get_metrics().send_seconds.observe(delay.unwrap_or_default().as_secs_f64());
        }
        Ok(was_full && !self.is_blocked)
    }

    fn execute_actions(&mut self) -> Result<(), CloseReason> {
        while let Some(action) = self.session.poll_action() {
            let (backend, completions) = (Arc::clone(&self.backend), self.sender.clone());
            match action {
                Action::Certify(handle, _) => {
                    backend.start_shard_work(action, self.session.find_widening_deadline(handle))
                }
                Action::ReadDisk(..) | Action::ProveBulk(..) => {
                    backend.start_shard_work(action, None)
                }
                Action::Call(call) => {
                    self.host.get_gateway().submit_call(&mut self.worker_index, call, completions)
                }
                Action::Query(handle, query) => drop(tokio::spawn(async move {
                    let result = backend.answer_query(query).await;
                    let response = result
                        .unwrap_or_else(|refusal| Response::Refused(ShardMask::EMPTY, refusal));
                    drop(completions.send(Completion::Answered(handle, response)));
                })),
                Action::Close => {
                    return Err(CloseReason::Io(io::Error::other(
                        "the client does not read its responses",
                    )));
                }
            }
        }
        Ok(())
    }
}

impl<Host: ClientHost> Drop for SessionDriver<'_, Host> {
    fn drop(&mut self) {
        self.session.list_handles().for_each(|handle| self.backend.cancel_request(handle));
        if let Some((index, calls)) = self.worker_index.zip(self.session.list_open_calls()) {
            self.host.get_gateway().close_connection(index, calls);
        }
    }
}

impl Connection {
    async fn exchange_frames(
        &mut self,
        context: &Arc<impl ClientHost>,
        credentials: Arc<Credentials>,
        gateway: Option<NodeId>,
        call: Option<AdmittedCall>,
    ) -> Result<(), CloseReason> {
        let hello = timeout(HANDSHAKE_TIMEOUT, self.reader.read_frame()).await;
        let Some(hello) = hello.map_err(|elapsed| CloseReason::Io(elapsed.into()))?? else {
            return Ok(());
        };
        let hello = decode_hello(hello, &**context)?;
        let (caller, credential) = match gateway {
            Some(node) => (Caller::Gateway(node), None),
            None => {
                let verified = credentials
                    .authenticate(hello.credential.clone())
                    .map_err(CloseReason::Refused)?;
                (Caller::for_client(verified.get_credential()), Some(verified))
            }
        };
        self.reader.set_limit(REQUEST_BYTES_MAX);
        let (sender, completions) = mpsc::unbounded_channel();
        let mut driver = SessionDriver {
            connection: self,
            session: Session::new(
                Instant::now(),
                Arc::clone(context.get_service()),
                sender.clone(),
                credential,
            )
            .with_wire_version(hello.wire_version),
            backend: Arc::new(context.create_backend(
                sender.clone(),
                credentials,
                caller,
                hello.credential,
            )),
            host: &**context,
            sender,
            encoder: ResponseEncoder::for_prover(),
            completions,
            is_blocked: false,
            worker_index: None,
        };
        if let Some(call) = call {
            driver.session.adopt_call(Instant::now(), call);
        }
        let mut timer = pin!(sleep(Duration::ZERO));
        tokio::select! {
            result = poll_fn(|context| driver.poll_session(timer.as_mut(), context)) => result,
            () = wait_until_outdated(hello.wire_version, context.get_format_version()),
                if hello.wire_version < WIRE_VERSION =>
            {
                Err(CloseReason::Refused(build_outdated_client_refusal()))
            }
        }
    }

    async fn refuse(&mut self, refusal: Refusal) -> io::Result<()> {
        let response = Response::Refused(ShardMask::EMPTY, refusal);
        self.writer.queue_message(&ResponseFrame {
            id: ResponseFrame::CONNECTION_ID,
            response,
            credit: None,
        });
        self.writer.shutdown().await?;
        // Closing a socket with unread data sends a reset, which could discard the refusal.
        self.reader.discard_input().await
    }
}

/// Reads the version first, because the rest of another version's hello may have any layout.
fn decode_hello(frame: &[u8], context: &impl ClientHost) -> Result<Hello, CloseReason> {
    if let Some(bytes) = frame.first_chunk() {
        check_wire_version(u16::from_le_bytes(*bytes), context.get_format_version())
            .map_err(CloseReason::Refused)?;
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
