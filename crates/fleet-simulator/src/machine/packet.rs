//! What travels between machines.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshledger_wire::schedule::{CallHeader, CallNotice};

use crate::{Config, Counter, costs};

/// The IP and TCP headers, with timestamps.
pub(super) const HEADER_BYTES: usize = 52;
/// A frame's length prefix and its TLS record.
const FRAME_OVERHEAD_BYTES: usize = 26;

/// Identifies a connection on both of its machines.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ConnectionId {
    /// The index of the machine that opened it, and a number that is unique there.
    pub(crate) initiator: u32,
    pub(super) serial_number: u32,
    /// The index of its client on that machine, or `None` between nodes.
    pub(crate) client_index: Option<u32>,
}

/// The `client_index` of a gateway's connections to the cells.
pub(crate) const GATEWAY_INDEX: u32 = u32::MAX;

impl ConnectionId {
    /// Returns whether it is from a gateway to a cell. Timers, not the load, set the rate of its rounds.
    pub(crate) fn is_upstream(self) -> bool {
        self.client_index == Some(GATEWAY_INDEX)
    }

    /// Returns the CPU time of one of its frames, before the machine multiplies that by the scale.
    pub(crate) fn scale_frame_time(self, config: &Config) -> Duration {
        costs::FRAME / if self.is_upstream() { config.scale } else { 1 }
    }
}

/// A unit of a connection's stream. Handshakes have their sizes and round trips, but no contents.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Message {
    Syn,
    SynAck,
    ClientHello(Option<CallHeader>),
    Notice(CallNotice),
    /// With the encoded greeting.
    ServerHello(Bytes),
    /// The client's last TLS message, and its `Hello`.
    Finished,
    Frame {
        payload: Bytes,
        padding_bytes: usize,
    },
}

impl Message {
    pub(crate) fn from_payload(payload: Vec<u8>) -> Self {
        Self::Frame { payload: payload.into(), padding_bytes: 0 }
    }

    pub(crate) fn count_bytes(&self) -> usize {
        match self {
            Self::Syn | Self::SynAck => 8,
            Self::Notice(_) => 6,
            Self::ClientHello(_) | Self::Finished => 200,
            Self::ServerHello(greeting) => 800 + FRAME_OVERHEAD_BYTES + greeting.len(),
            Self::Frame { payload, padding_bytes } => {
                FRAME_OVERHEAD_BYTES + payload.len() + padding_bytes
            }
        }
    }
}

pub(super) struct Segment {
    /// Counts segments, not bytes.
    pub(super) sequence: u64,
    pub(super) byte_count: usize,
    /// The messages whose last byte it holds.
    pub(super) messages: Vec<Message>,
}

/// Identifies one transmission of a segment.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Timestamp {
    pub(super) transmission_number: u64,
    pub(super) sent_at: Duration,
}

pub(super) struct Acknowledgement {
    pub(super) next_sequence: u64,
    /// The later segments that have arrived, in ascending order.
    pub(super) selected_sequences: Vec<u64>,
    /// The newest transmission that has arrived.
    pub(super) echo: Timestamp,
}

impl Acknowledgement {
    pub(super) fn covers_segment(&self, Segment { sequence, .. }: &Segment) -> bool {
        *sequence < self.next_sequence || self.selected_sequences.binary_search(sequence).is_ok()
    }
}

pub(super) struct PacketBody {
    pub(super) data: Option<(Timestamp, Arc<Segment>)>,
    pub(super) acknowledgement: Acknowledgement,
}

pub(super) enum Payload {
    Tcp(PacketBody),
    Reset,
    /// A datagram or its echo, with the time at which its initiator sent it.
    Probe(Duration),
}

pub(crate) struct Packet {
    pub(super) source: u32,
    pub(crate) destination: u32,
    pub(super) connection: ConnectionId,
    pub(super) payload: Payload,
}

impl Packet {
    fn find_segment(&self) -> Option<&Segment> {
        let Payload::Tcp(body) = &self.payload else { return None };
        Some(&body.data.as_ref()?.1)
    }

    pub(super) fn count_bytes(&self) -> usize {
        HEADER_BYTES + self.find_segment().map_or(0, |segment| segment.byte_count)
    }

    /// Returns how many packets of an unscaled run this one represents. Timers, not the load, set
    /// the rate of rounds, heartbeats and probes, so those are not scaled.
    pub(super) fn get_weight(&self, scale: u32) -> u32 {
        if self.connection.client_index.is_some() && !self.connection.is_upstream() {
            scale
        } else {
            1
        }
    }

    /// Returns the counter of its kind, unless it is on a client's connection.
    pub(super) fn find_counter(&self) -> Option<Counter> {
        let counters = match self.connection.client_index {
            None => [Counter::PeerPackets, Counter::EmptyPeerPackets],
            Some(GATEWAY_INDEX) => [Counter::UpstreamPackets, Counter::EmptyUpstreamPackets],
            Some(_) => return None,
        };
        let is_probe = matches!(self.payload, Payload::Probe(_));
        (!is_probe).then(|| counters[usize::from(self.find_segment().is_none())])
    }

    pub(super) fn is_syn(&self) -> bool {
        self.find_segment().is_some_and(|segment| segment.messages.first() == Some(&Message::Syn))
    }
}
