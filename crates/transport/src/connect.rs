//! The steps that open a connection. Each has its own timeout, and its errors name it.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

/// A silent address delays the connect to a name's next address by this long.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(100);

/// A step of opening a connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ConnectStep {
    /// The DNS lookup.
    Lookup,
    /// The TCP connect.
    Connect,
    /// The TLS handshake.
    Handshake,
}

impl ConnectStep {
    /// Returns the time after which the step has failed. A caller that expects it to be faster
    /// starts another attempt beside it, instead of cancelling it.
    pub const fn get_timeout(self) -> Duration {
        match self {
            // By default, glibc waits 5 s for each of three nameservers, twice.
            Self::Lookup => Duration::from_secs(30),
            Self::Connect | Self::Handshake => Duration::from_secs(10),
        }
    }

    /// Builds the error for a caller that stops waiting during this step.
    pub fn build_timeout_error(self) -> io::Error {
        io::Error::new(io::ErrorKind::TimedOut, format!("the {self} timed out"))
    }

    pub(crate) async fn run<T>(self, step: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let result = timeout(self.get_timeout(), step).await;
        (result.map_err(|_| self.build_timeout_error())?)
            .map_err(|error| io::Error::new(error.kind(), format!("the {self} failed: {error}")))
    }
}

impl std::fmt::Display for ConnectStep {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Lookup => "DNS lookup",
            Self::Connect => "TCP connect",
            Self::Handshake => "TLS handshake",
        })
    }
}

/// Returns the first connection to one of `addresses`, which is not empty, or the last error.
pub(crate) async fn connect_any_address<T, F: Future<Output = io::Result<T>>>(
    addresses: Vec<SocketAddr>,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let (mut remaining, mut connects) = (addresses.into_iter(), FuturesUnordered::new());
    let race = async {
        loop {
            connects.extend(remaining.next().map(&connect));
            tokio::select! {
                Some(result) = connects.next() => {
                    if result.is_ok() || connects.len() + remaining.len() == 0 {
                        return result;
                    }
                }
                () = sleep(NEXT_ADDRESS_DELAY), if remaining.len() > 0 => {}
            }
        }
    };
    ConnectStep::Connect.run(race).await
}

#[cfg(test)]
mod tests {
    use super::*;

    const SILENT_PORT: u16 = 1;
    const CLOSED_PORT: u16 = 2;
    const SLOW_PORT: u16 = 3;

    async fn connect_to_mock_ports(ports: &[u16]) -> Result<u16, String> {
        let addresses = ports.iter().map(|port| ([127, 0, 0, 1], *port).into()).collect();
        let connect = async |address: SocketAddr| match address.port() {
            SILENT_PORT => std::future::pending().await,
            CLOSED_PORT => Err(io::ErrorKind::ConnectionRefused.into()),
            port => {
                sleep(Duration::from_secs(3)).await;
                Ok(port)
            }
        };
        connect_any_address(addresses, connect).await.map_err(|error| error.to_string())
    }

    #[tokio::test(start_paused = true)]
    async fn slow_address_connects_before_or_after_silent_and_closed_ones() {
        for ports in [[SILENT_PORT, CLOSED_PORT, SLOW_PORT], [SLOW_PORT, SILENT_PORT, CLOSED_PORT]]
        {
            assert_eq!(connect_to_mock_ports(&ports).await, Ok(SLOW_PORT));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn errors_name_the_step() {
        for (port, expected) in [
            (SILENT_PORT, "the TCP connect timed out"),
            (CLOSED_PORT, "the TCP connect failed: connection refused"),
        ] {
            assert_eq!(connect_to_mock_ports(&[port]).await.unwrap_err(), expected);
        }
    }
}
