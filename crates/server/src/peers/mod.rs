//! Mutually authenticated connections between the nodes of a cell.
//!
//! A node sends frames on connections that it opened, and receives them on those that it accepted.
//! Snapshot transfers use connections of their own, so they never delay a heartbeat.

mod dialer;
mod inbound;
mod link_search;
mod outbound;

pub(crate) use dialer::PeerDialer;
pub(crate) use inbound::accept_peers;
pub(crate) use link_search::{search_links, watch_for_links};
pub(crate) use outbound::PeerChannels;

/// The version of the peer protocol: the first byte on a connection.
const PEER_PROTOCOL_VERSION: u8 = 1;

/// What a connection carries: the second byte on it.
#[derive(Debug, Clone, Copy)]
enum Purpose {
    Frames,
    Transfer,
    /// The answer is the receiver's chain.
    Manifest,
}

impl Purpose {
    fn to_preamble(self) -> [u8; 2] {
        [PEER_PROTOCOL_VERSION, self as u8]
    }
}
