//! Listening sockets, and the eviction of the connections that they accepted.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::BorrowedFd;
use std::time::Duration;

use rustix::io::Errno;
use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;

use crate::NodeError;

/// A whole herd connects at once. The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;
/// Keeps a process without free file descriptors from spinning on `accept`.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);

/// Binds `address`, the value of the configuration field `field`. `[::]` accepts IPv4 too, also on a
/// kernel without IPv6.
pub(crate) fn bind_listener(
    field: &'static str,
    address: SocketAddr,
) -> Result<std::net::TcpListener, NodeError> {
    let is_dual_stack = address.ip() == Ipv6Addr::UNSPECIFIED;
    let bind = || {
        let (socket, address) = match Socket::new(Domain::for_address(address), Type::STREAM, None)
        {
            Err(error)
                if is_dual_stack && Errno::from_io_error(&error) == Some(Errno::AFNOSUPPORT) =>
            {
                (
                    Socket::new(Domain::IPV4, Type::STREAM, None)?,
                    (Ipv4Addr::UNSPECIFIED, address.port()).into(),
                )
            }
            result => (result?, address),
        };
        if is_dual_stack && address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        Ok(socket.into())
    };
    bind().map_err(|error| NodeError::Listen { field, address, error })
}

/// Returns the next connection, retrying after errors.
pub(crate) async fn accept_connection(listener: &TcpListener) -> TcpStream {
    retry_accept(|| listener.accept()).await.0
}

/// Like [`accept_connection`], but the nonblocking socket is not yet registered with a runtime.
pub(crate) async fn accept_unregistered(
    listener: &std::net::TcpListener,
    registration: &AsyncFd<BorrowedFd<'_>>,
) -> std::net::TcpStream {
    let accept = |_: &BorrowedFd<'_>| {
        let (stream, _) = listener.accept()?;
        stream.set_nonblocking(true).map(|()| stream)
    };
    retry_accept(|| registration.async_io(Interest::READABLE, accept)).await
}

async fn retry_accept<T, F: Future<Output = io::Result<T>>>(accept: impl Fn() -> F) -> T {
    loop {
        match accept().await {
            Ok(connection) => return connection,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// The connections that may be closed in favor of a new one, oldest first.
#[derive(Default)]
pub(crate) struct EvictionQueue(VecDeque<(Option<IpAddr>, oneshot::Sender<()>)>);

/// A connection's entry in an [`EvictionQueue`].
pub(crate) struct EvictionEntry(oneshot::Receiver<()>);

impl EvictionQueue {
    pub(crate) fn add_connection(&mut self, address: Option<IpAddr>) -> EvictionEntry {
        while self.0.pop_front_if(|(_, sender)| sender.is_closed()).is_some() {}
        let (sender, receiver) = oneshot::channel();
        self.0.push_back((address, sender));
        EvictionEntry(receiver)
    }

    pub(crate) fn count_connections(&mut self) -> usize {
        self.0.retain(|(_, sender)| !sender.is_closed());
        self.0.len()
    }

    /// Returns whether a connection was evicted.
    pub(crate) fn evict_oldest(&mut self) -> bool {
        std::iter::from_fn(|| self.0.pop_front()).any(|(_, sender)| sender.send(()).is_ok())
    }

    /// Like [`Self::evict_oldest`], among the connections of the address that has the most. It
    /// takes linear time.
    pub(crate) fn evict_from_busiest_address(&mut self) -> bool {
        let mut counts = HashMap::with_capacity(self.count_connections());
        self.0.iter().for_each(|(address, _)| *counts.entry(*address).or_insert(0) += 1);
        let count_max = counts.values().max();
        let index = self.0.iter().position(|(address, _)| counts.get(address) == count_max);
        index.and_then(|index| self.0.remove(index)).is_some_and(|(_, it)| it.send(()).is_ok())
    }
}

impl EvictionEntry {
    /// Runs `step`, after which the connection leaves the queue. If the queue has reported its
    /// eviction, this returns `None`, and the caller must close it.
    pub(crate) async fn run_step<T>(mut self, step: impl Future<Output = T>) -> Option<T> {
        let output = tokio::select! {
            output = step => output,
            _ = &mut self.0 => return None,
        };
        self.0.close();
        self.0.try_recv().is_err().then_some(output)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn flood_from_one_address_evicts_only_its_own_connections() {
        let mut queue = EvictionQueue::default();
        let [peer, first, second] =
            [1, 2, 2].map(|host| queue.add_connection(Some([127, 0, 0, host].into())));
        assert!(queue.evict_from_busiest_address());
        for (entry, expected) in [(peer, Some(())), (first, None), (second, Some(()))] {
            assert_eq!(entry.run_step(async {}).await, expected);
        }
        assert!(!queue.evict_oldest());
    }

    #[test]
    fn unspecified_ipv6_address_accepts_every_ip_version_of_the_host() {
        let listener = bind_listener("listen_address", (Ipv6Addr::UNSPECIFIED, 0).into()).unwrap();
        let port = listener.local_addr().unwrap().port();
        for host in ["127.0.0.1", "::1"] {
            let has_address = std::net::TcpListener::bind((host, 0)).is_ok();
            assert_eq!(std::net::TcpStream::connect((host, port)).is_ok(), has_address, "{host}");
        }
    }
}
