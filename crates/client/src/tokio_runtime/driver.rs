//! The task that connects an [`Engine`] to its sockets and its timer.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};

use freshledger_protocol::NodeId;
use freshledger_transport::{
    ClientTls, ConnectStep, FrameError, TlsStream, find_pending_step, read_greeting,
};
use freshledger_wire::schedule::CallNotice;
use freshledger_wire::{Greeting, WIRE_VERSION};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::JoinHandle;
use tokio::time::{Instant, Sleep, sleep_until};

use super::connection::{Connection, connect_persistently};
use super::discovery::Discovery;
use crate::engine::{Action, Engine, Step, UnverifiedResponse, VerifiedResponse};
use crate::state::ClientState;

/// Responses that arrive together usually share a certificate, which one task verifies only once.
/// Beyond this many bytes, about a quarter of a millisecond of work, another task takes over.
const TASK_BYTES: usize = 64 << 10;

type NoticeSlot = Arc<Mutex<Option<CallNotice>>>;

enum Socket {
    Connecting(BoxFuture<'static, io::Result<TcpStream>>),
    Connected(TcpStream),
    /// With the node's newest notice, until the engine has it.
    InHandshake(BoxFuture<'static, io::Result<(TlsStream, Option<Greeting>)>>, NoticeSlot),
    Open(Connection),
}

/// Verifies responses in parallel, and returns them in order.
#[derive(Default)]
struct Verifications {
    unverified: Vec<UnverifiedResponse>,
    unverified_bytes: usize,
    tasks: VecDeque<JoinHandle<Vec<VerifiedResponse>>>,
}

impl Verifications {
    fn add_response(&mut self, response: UnverifiedResponse, frame_bytes: usize) {
        self.unverified.push(response);
        self.unverified_bytes += frame_bytes;
        if self.unverified_bytes >= TASK_BYTES {
            self.spawn_task();
        }
    }

    fn take_unverified(&mut self) -> impl Iterator<Item = VerifiedResponse> + use<> {
        self.unverified_bytes = 0;
        std::mem::take(&mut self.unverified).into_iter().map(UnverifiedResponse::verify)
    }

    fn spawn_task(&mut self) {
        let responses = self.take_unverified();
        self.tasks.push_back(tokio::spawn(async { responses.collect() }));
    }

    fn deliver_responses(&mut self, engine: &mut Engine, context: &mut Context<'_>) {
        if self.tasks.is_empty() {
            // Below `TASK_BYTES`, handing the responses to another core costs more than it saves.
            self.take_unverified().for_each(|response| engine.handle_verified(response));
        } else if !self.unverified.is_empty() {
            self.spawn_task();
        }
        while let Some(Poll::Ready(result)) =
            self.tasks.front_mut().map(|task| task.poll_unpin(context))
        {
            self.tasks.pop_front();
            // A task fails only if it panics or the runtime stops. Its jobs then time out.
            result.into_iter().flatten().for_each(|response| engine.handle_verified(response));
        }
    }
}

struct Driver {
    state: Arc<ClientState>,
    engine: Engine,
    tls: ClientTls,
    sockets: Vec<(NodeId, Socket)>,
    verifications: Verifications,
    discovery: Discovery,
}

/// Serves `engine` until the task is aborted.
pub(super) async fn run_driver(
    state: Arc<ClientState>,
    tls: ClientTls,
    engine: Engine,
    mut steps: UnboundedReceiver<Step>,
) {
    let mut driver = Driver {
        tls,
        state,
        engine,
        sockets: Vec::new(),
        verifications: Verifications::default(),
        discovery: Discovery::default(),
    };
    let mut timer = pin!(sleep_until(Instant::now()));
    loop {
        // Tokio runs a woken task next, which would give each caller a request of its own. Yielding
        // lets the callers that are already runnable join the batch, and costs no time otherwise.
        tokio::task::yield_now().await;
        while let Ok(step) = steps.try_recv() {
            driver.engine.handle_step(step);
        }
        let next_step = poll_fn(|context| {
            driver.poll_events(timer.as_mut(), context);
            steps.poll_recv(context)
        });
        let Some(step) = next_step.await else { return };
        driver.engine.handle_step(step);
    }
}

impl Driver {
    fn poll_events(&mut self, mut timer: Pin<&mut Sleep>, context: &mut Context<'_>) {
        loop {
            self.engine.handle_time(Instant::now().into());
            // Responses come before timers, so a stall of this process does not look like a node's.
            self.retain_sockets(|driver, node, socket| driver.poll_socket(node, socket, context));
            self.verifications.deliver_responses(&mut self.engine, context);
            self.discovery.poll_searches(context);
            self.engine.flush();
            let mut has_input = false;
            while let Some(action) = self.engine.poll_action() {
                has_input |= !matches!(action, Action::Send(..) | Action::Close(_));
                self.execute_action(action);
            }
            has_input |= self.retain_sockets(|_, _, socket| match socket {
                Socket::Open(connection) => connection.write_queued(context),
                _ => Ok(()),
            });
            if let Some(deadline) = self.engine.next_deadline().map(Instant::from) {
                // A timer that fires early costs less than one that is moved for each request.
                if timer.is_elapsed() || deadline < timer.deadline() {
                    timer.as_mut().reset(deadline);
                }
                has_input |= timer.as_mut().poll(context).is_ready();
            }
            if !has_input {
                return;
            }
        }
    }

    /// Calls `poll` for each socket, and removes those that fail. Returns whether any did.
    fn retain_sockets(
        &mut self,
        mut poll: impl FnMut(&mut Self, NodeId, &mut Socket) -> Result<(), FrameError>,
    ) -> bool {
        let mut sockets = std::mem::take(&mut self.sockets);
        let socket_count = sockets.len();
        sockets.retain_mut(|(node, socket)| {
            poll(self, *node, socket)
                .map_err(|error| self.engine.handle_failure(*node, error))
                .is_ok()
        });
        self.sockets = sockets;
        self.sockets.len() < socket_count
    }

    fn poll_socket(
        &mut self,
        node: NodeId,
        socket: &mut Socket,
        context: &mut Context<'_>,
    ) -> Result<(), FrameError> {
        match socket {
            Socket::Connecting(connect) => {
                if let Poll::Ready(stream) = connect.poll_unpin(context)? {
                    *socket = Socket::Connected(stream);
                    self.engine.handle_connected(node);
                }
            }
            Socket::Connected(_) => {}
            Socket::InHandshake(handshake, notice) => {
                let result = handshake.poll_unpin(context);
                if let Some(notice) = notice.lock().take() {
                    self.engine.handle_call_notice(node, notice);
                    if !matches!(notice, CallNotice::Queued { .. }) {
                        // The node has closed the connection, which is no failure.
                        *handshake = std::future::pending().boxed();
                        return Ok(());
                    }
                }
                if let Poll::Ready((stream, greeting)) = result? {
                    *socket = Socket::Open(Connection::new(stream, &self.state, WIRE_VERSION)?);
                    self.engine.handle_greeting(node, greeting.unwrap_or_default());
                    self.engine.handle_handshake(node);
                }
            }
            Socket::Open(connection) => {
                let buffered_bytes = connection.count_buffered_bytes();
                while let Poll::Ready(payload) = connection.poll_frame(context)? {
                    if let Some(response) = self.engine.handle_frame(node, payload) {
                        self.verifications.add_response(response, payload.len());
                    }
                }
                if connection.count_buffered_bytes() > buffered_bytes {
                    self.engine.handle_partial_frame(node);
                }
            }
        }
        Ok(())
    }

    fn remove_socket(&mut self, node: NodeId) -> Option<Socket> {
        let index = self.sockets.iter().position(|(other, _)| *other == node)?;
        Some(self.sockets.swap_remove(index).1)
    }

    fn find_connection(&mut self, node: NodeId) -> Option<&mut Connection> {
        self.sockets.iter_mut().find_map(|(other, socket)| match socket {
            Socket::Open(connection) if *other == node => Some(connection),
            _ => None,
        })
    }

    fn execute_action(&mut self, action: Action) {
        match action {
            Action::Connect(node, address) => {
                self.engine
                    .handle_slow_connect(node, find_pending_step(&address).build_timeout_error());
                self.sockets
                    .push((node, Socket::Connecting(connect_persistently(address).boxed())));
            }
            Action::Handshake(node, header) => {
                let Some(Socket::Connected(stream)) = self.remove_socket(node) else { return };
                self.engine.handle_slow_connect(node, ConnectStep::Handshake.build_timeout_error());
                let (tls, slot) = (self.tls.clone(), NoticeSlot::default());
                let handle_notice = {
                    let slot = Arc::clone(&slot);
                    move |notice| *slot.lock() = Some(notice)
                };
                let handshake = async move {
                    let mut stream = match header {
                        Some(header) => {
                            tls.connect_for_call(stream, node, header, handle_notice).await?
                        }
                        None => tls.connect(stream, Some(node)).await?,
                    };
                    let greeting = read_greeting(&mut stream).await?;
                    Ok((stream, greeting))
                };
                self.sockets.push((node, Socket::InHandshake(handshake.boxed(), slot)));
            }
            Action::Send(node, payload) => {
                if let Some(connection) = self.find_connection(node) {
                    connection.queue_frame(&payload);
                }
            }
            Action::CheckDelivery(node) => {
                if self.find_connection(node).is_some_and(|connection| connection.is_delivered()) {
                    self.engine.handle_delivered(node);
                }
            }
            Action::Close(node) => drop(self.remove_socket(node)),
            Action::DiscoverManifest => self.discovery.start_search(&self.state),
        }
    }
}
