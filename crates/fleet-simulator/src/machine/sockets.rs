//! A machine's connections: opening, closing, and moving packets between TCP and the links.

use std::time::Duration;

use super::packet::{HEADER_BYTES, Payload};
use super::tcp::Endpoint;
use super::{ConnectionId, Event, Input, Machine, Message, Packet, SocketEvent, Wakeup};
use crate::Counter;

/// The server's limits on a peer's unanswered connect, and on its unacknowledged data.
const PEER_CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const PEER_USER_TIMEOUT: Duration = Duration::from_secs(4);

pub(super) struct Socket {
    remote: u32,
    endpoint: Endpoint,
    wakeup: Wakeup,
}

impl Socket {
    fn find_abort_time(&self, connection: ConnectionId) -> Option<Duration> {
        let since =
            self.endpoint.unacknowledged_since.filter(|_| connection.client_index.is_none())?;
        Some(
            since
                + if self.endpoint.is_established() {
                    PEER_USER_TIMEOUT
                } else {
                    PEER_CONNECT_TIMEOUT
                },
        )
    }
}

impl<Timer> Machine<Timer> {
    /// Starts a connection to the machine at index `remote`. [`Message::SynAck`] completes it.
    pub(crate) fn open_connection(
        &mut self,
        remote: u32,
        client_index: Option<u32>,
    ) -> ConnectionId {
        self.connection_count += 1;
        let connection = ConnectionId {
            initiator: self.index,
            serial_number: self.connection_count,
            client_index,
        };
        self.create_socket(connection, remote, Message::Syn);
        self.flush_socket(connection);
        connection
    }

    fn create_socket(&mut self, connection: ConnectionId, remote: u32, first_message: Message) {
        let mut endpoint = Endpoint::new(self.config.mtu as usize - HEADER_BYTES);
        endpoint.queue_message(first_message);
        self.sockets
            .insert(connection, Box::new(Socket { remote, endpoint, wakeup: Wakeup::default() }));
    }

    pub(crate) fn close_connection(&mut self, connection: ConnectionId) {
        if let Some(socket) = self.sockets.remove(&connection) {
            self.send_reset(connection, socket.remote);
        }
    }

    pub(crate) fn is_delivered(&self, connection: ConnectionId) -> bool {
        self.sockets.get(&connection).is_some_and(|it| it.endpoint.unacknowledged_since.is_none())
    }

    pub(crate) fn close_all_connections(&mut self) {
        let mut connections: Vec<_> = self.sockets.keys().copied().collect();
        connections.sort_unstable();
        connections.into_iter().for_each(|connection| self.close_connection(connection));
    }

    fn send_reset(&mut self, connection: ConnectionId, destination: u32) {
        self.send_packet(Packet {
            source: self.index,
            destination,
            connection,
            payload: Payload::Reset,
        });
    }

    /// The messages until the next [`Self::flush_socket`] share their segments.
    pub(crate) fn queue_message(&mut self, connection: ConnectionId, message: Message) {
        if let Some(socket) = self.sockets.get_mut(&connection) {
            socket.endpoint.queue_message(message);
        }
    }

    /// Returns whether a write waits for the send buffer. [`SocketEvent::Writable`] ends that.
    pub(crate) fn is_blocked(&self, connection: ConnectionId) -> bool {
        self.sockets.get(&connection).is_some_and(|socket| socket.endpoint.is_blocked())
    }

    pub(crate) fn flush_socket(&mut self, connection: ConnectionId) {
        let Some(socket) = self.sockets.get_mut(&connection) else { return };
        let bodies: Vec<_> = std::iter::from_fn(|| socket.endpoint.poll_packet(self.now)).collect();
        let deadlines = [socket.endpoint.next_deadline(), socket.find_abort_time(connection)];
        if let Some(deadline) = deadlines.into_iter().flatten().min()
            && socket.wakeup.lower_to(deadline)
        {
            self.events.push(deadline, Event::SocketTimeout(connection));
        }
        let (source, destination) = (self.index, socket.remote);
        for (body, is_retransmission) in bodies {
            if is_retransmission {
                self.segment_counts.retransmitted_count += 1;
                self.add_count(Counter::Retransmissions, 1);
            } else {
                self.segment_counts.sent_count += 1;
            }
            self.send_packet(Packet {
                source,
                destination,
                connection,
                payload: Payload::Tcp(body),
            });
        }
    }

    pub(super) fn handle_socket_timeout(&mut self, connection: ConnectionId) {
        let Some(socket) = self.sockets.get_mut(&connection) else { return };
        if socket.find_abort_time(connection).is_some_and(|time| self.now >= time) {
            self.close_connection(connection);
            self.inputs.push_back(Input::Socket(connection, SocketEvent::Closed));
        } else if socket.wakeup.take_due(self.now) {
            socket.endpoint.handle_timeout(self.now);
            self.flush_socket(connection);
        }
    }

    pub(super) fn receive_packet(&mut self, packet: Packet) {
        let connection = packet.connection;
        if packet.is_syn() && self.is_listening && !self.sockets.contains_key(&connection) {
            self.create_socket(connection, packet.source, Message::SynAck);
        }
        let mut report_event = |event| self.inputs.push_back(Input::Socket(connection, event));
        match (self.sockets.get_mut(&connection), packet.payload) {
            (_, Payload::Probe(sent_at)) => self.receive_probe(connection, sent_at),
            (None, Payload::Reset) => {}
            (None, Payload::Tcp(_)) => self.send_reset(connection, packet.source),
            (Some(_), Payload::Reset) => {
                self.sockets.remove(&connection);
                report_event(SocketEvent::Closed);
            }
            (Some(socket), Payload::Tcp(body)) => {
                let was_blocked = socket.endpoint.is_blocked();
                let deliver_message = |message| report_event(SocketEvent::Received(message));
                socket.endpoint.handle_packet(self.now, body, deliver_message);
                if was_blocked && !socket.endpoint.is_blocked() {
                    report_event(SocketEvent::Writable);
                }
                self.flush_socket(connection);
            }
        }
    }
}
