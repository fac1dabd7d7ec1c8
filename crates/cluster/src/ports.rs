//! Free loopback ports for temporary clusters.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::{fs, io};

use tokio::net::TcpSocket;

use crate::ClusterError;

/// Blocks lie below 32768, where Linux's range for outgoing connections starts by default.
const PORT_MIN: u16 = 12_288;
const BLOCK_COUNT: u16 = 160;
/// Each block owns this many ports, and one guard port below [`PORT_MIN`].
const BLOCK_PORT_COUNT: u16 = 128;

/// Consecutive ports that no other reservation, in any process, gets until this one is dropped.
///
/// The exclusion comes from listening on each block's guard port, so it also covers the ports of a
/// node that is stopped, and the kernel ends it when the owner dies.
#[derive(Debug)]
pub struct PortReservation {
    base_port: u16,
    _guards: Vec<TcpListener>,
}

impl PortReservation {
    /// Reserves at least `port_count` ports.
    pub fn new(port_count: usize) -> Result<Self, ClusterError> {
        let block_count = port_count.div_ceil(BLOCK_PORT_COUNT.into());
        list_first_blocks(block_count, read_ephemeral_port_min().unwrap_or(u16::MAX))
            .into_iter()
            .filter(|first| *first != 0)
            .find_map(|first| {
                let guards: Option<_> = (first..).take(block_count).map(reserve_block).collect();
                Some(Self { base_port: PORT_MIN + first * BLOCK_PORT_COUNT, _guards: guards? })
            })
            .ok_or(ClusterError::NoFreePorts { port_count })
    }

    /// Reserves the first block, which [`Self::new`] never uses, for a stored cluster whose manifest
    /// fixes its ports. Returns `None` while that block is in use.
    pub fn reserve_fixed_block() -> Option<Self> {
        Some(Self { base_port: PORT_MIN, _guards: vec![reserve_block(0)?] })
    }

    /// Returns the lowest reserved port.
    pub fn base_port(&self) -> u16 {
        self.base_port
    }
}

fn read_ephemeral_port_min() -> Option<u16> {
    let range = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    range.split_whitespace().next()?.parse().ok()
}

/// Lists where `block_count` consecutive blocks can start, from a random one on.
///
/// Those below `ephemeral_port_min` come first, because any outgoing connection can take a higher
/// port while its node is stopped. The others remain for hosts whose range covers every block.
fn list_first_blocks(block_count: usize, ephemeral_port_min: u16) -> Vec<u16> {
    let safe_block_count = ephemeral_port_min.saturating_sub(PORT_MIN) / BLOCK_PORT_COUNT;
    let is_within = |first: &u16, limit: u16| usize::from(*first) + block_count <= limit.into();
    let offset = rand::random_range(0..BLOCK_COUNT);
    let blocks = (offset..BLOCK_COUNT).chain(0..offset);
    let mut blocks: Vec<_> = blocks.filter(|first| is_within(first, BLOCK_COUNT)).collect();
    blocks.sort_by_key(|first| !is_within(first, safe_block_count));
    blocks
}

fn reserve_block(block: u16) -> Option<TcpListener> {
    let guard = TcpListener::bind((Ipv4Addr::LOCALHOST, PORT_MIN - BLOCK_COUNT + block)).ok()?;
    let first_port = PORT_MIN + block * BLOCK_PORT_COUNT;
    (first_port..first_port + BLOCK_PORT_COUNT)
        .all(|port| probe_address((Ipv4Addr::LOCALHOST, port).into()).is_ok())
        .then_some(guard)
}

/// Fails if a node could not listen on `address`.
///
/// The probe binds without listening, so a copy of it in a child that another thread has just
/// forked cannot make the node's own bind fail.
pub(crate) fn probe_address(address: SocketAddr) -> io::Result<()> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_reservations_do_not_overlap() {
        let threads: Vec<_> =
            (0..8).map(|_| std::thread::spawn(|| PortReservation::new(200).unwrap())).collect();
        let reservations: Vec<_> = threads.into_iter().map(|t| t.join().unwrap()).collect();
        let mut base_ports: Vec<_> = reservations.iter().map(PortReservation::base_port).collect();
        base_ports.sort_unstable();
        assert!(base_ports.windows(2).all(|pair| pair[1] - pair[0] >= 200), "{base_ports:?}");
    }

    #[test]
    fn blocks_below_the_ephemeral_range_are_tried_first() {
        let mut blocks = list_first_blocks(2, PORT_MIN + 4 * BLOCK_PORT_COUNT + 1);
        blocks[..3].sort_unstable();
        assert_eq!(blocks[..3], [0, 1, 2]);
        assert_eq!(list_first_blocks(1, 1_024).len(), usize::from(BLOCK_COUNT));
    }

    #[test]
    fn probe_detects_a_listener() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        assert!(probe_address(listener.local_addr().unwrap()).is_err());
    }
}
