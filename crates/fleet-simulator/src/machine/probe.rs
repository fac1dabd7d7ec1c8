//! The bare round trip: a datagram that passes both links twice, and no thread of a node or a client.

use std::time::Duration;

use super::packet::Payload;
use super::{ConnectionId, Machine, Packet};
use crate::CallKind;
use crate::recording::CallRecord;

impl<Timer> Machine<Timer> {
    pub(crate) fn send_probe(&mut self, destination: u32) {
        // The serial numbers of TCP connections start at 1.
        let connection =
            ConnectionId { initiator: self.index, serial_number: 0, client_index: None };
        let payload = Payload::Probe(self.now);
        self.send_packet(Packet { source: self.index, destination, connection, payload });
    }

    pub(super) fn receive_probe(&mut self, connection: ConnectionId, sent_at: Duration) {
        if connection.initiator == self.index {
            self.recording.calls.push(CallRecord {
                kind: CallKind::Probe,
                item_count: 1,
                started_at: sent_at,
                completed_at: Some(self.now),
                began_at_slow_node: false,
            });
        } else {
            let (destination, payload) = (connection.initiator, Payload::Probe(sent_at));
            self.send_packet(Packet { source: self.index, destination, connection, payload });
        }
    }
}
