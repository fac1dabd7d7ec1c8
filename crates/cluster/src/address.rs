//! Validated `HOST:PORT` addresses.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::str::FromStr;

use freshledger_protocol::InputError;
use serde::Deserialize;

const HOST_BYTES_MAX: usize = 253;

/// A DNS name, an IPv4 address or a bracketed IPv6 address, and a port.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct Address {
    host: String,
    port: u16,
}

impl Address {
    /// Parses the address of a new node. Others dial it, so it cannot be a wildcard.
    pub fn parse_advertised(text: &str) -> Result<Self, InputError> {
        if text.parse().is_ok_and(|it: SocketAddr| it.ip().to_canonical().is_unspecified()) {
            let reason =
                format!("{text:?} is a wildcard; expected the host at which others reach the node");
            return Err(InputError::new("address", reason));
        }
        text.parse()
    }

    pub(crate) fn on_loopback(port: u16) -> Self {
        Self { host: Ipv4Addr::LOCALHOST.to_string(), port }
    }

    /// Returns the host, in lower case.
    pub fn host(&self) -> &str {
        &self.host
    }

    /// Returns the port.
    pub fn port(&self) -> u16 {
        self.port
    }

    pub(crate) fn with_port(&self, port: u16) -> Self {
        Self { host: self.host.clone(), port }
    }

    /// Returns whether the host is this machine's loopback interface.
    pub fn is_loopback(&self) -> bool {
        self.to_listen_address().ip().is_loopback()
    }

    /// Returns whether equal ports on the two hosts conflict. Each loopback IP has its own ports.
    pub(crate) fn shares_ports_with(&self, other: &Self) -> bool {
        let is_same_ip = self.to_listen_address().ip() == other.to_listen_address().ip();
        self.host == other.host || (self.is_loopback() && is_same_ip)
    }

    /// Returns the socket address that a node binds in order to be reached at this address.
    ///
    /// A real host binds all interfaces, because behind NAT no interface has the advertised address.
    /// A name may resolve to either IP version, and a node accepts both on `[::]`.
    pub(crate) fn to_listen_address(&self) -> SocketAddr {
        let ip = match self.to_string().parse().map(|address: SocketAddr| address.ip()) {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
            _ if self.host == "localhost" => Ipv4Addr::LOCALHOST.into(),
            _ => Ipv6Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(ip, self.port)
    }
}

/// Returns the address at which this host reaches a node's `listen_address`. A node accepts IPv4 on
/// either wildcard, also on a host without IPv6.
pub(crate) fn to_dial_address(listen_address: SocketAddr) -> SocketAddr {
    match listen_address.ip().is_unspecified() {
        true => (Ipv4Addr::LOCALHOST, listen_address.port()).into(),
        false => listen_address,
    }
}

impl FromStr for Address {
    type Err = InputError;

    fn from_str(text: &str) -> Result<Self, InputError> {
        let is_valid_host = |host: &str| {
            let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
            let is_name =
                (1..=HOST_BYTES_MAX).contains(&host.len()) && host.bytes().all(is_name_byte);
            is_name || text.parse::<SocketAddr>().is_ok()
        };
        match text.rsplit_once(':').map(|(host, port)| (host, port.parse())) {
            Some((host, Ok(port @ 1..))) if is_valid_host(host) => {
                Ok(Self { host: host.to_ascii_lowercase(), port })
            }
            _ => Err(InputError::new(
                "address",
                format!("{text:?} is not HOST:PORT with a port between 1 and 65535"),
            )),
        }
    }
}

impl TryFrom<String> for Address {
    type Error = InputError;

    fn try_from(text: String) -> Result<Self, InputError> {
        Self::parse_advertised(&text)
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.host, self.port)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_hosts_bind_loopback() {
        for (text, expected) in [
            ("127.0.0.2:80", "127.0.0.2:80"),
            ("LocalHost:80", "127.0.0.1:80"),
            ("[::1]:80", "[::1]:80"),
            ("192.0.2.1:80", "0.0.0.0:80"),
            ("ledger.example:80", "[::]:80"),
            ("[2001:db8::1]:80", "[::]:80"),
        ] {
            assert_eq!(text.parse::<Address>().unwrap().to_listen_address().to_string(), expected);
        }
    }

    #[test]
    fn wildcards_are_neither_advertised_nor_dialed() {
        for (text, dialed) in [
            ("0.0.0.0:80", "127.0.0.1:80"),
            ("[::]:80", "127.0.0.1:80"),
            ("[::1]:80", "[::1]:80"),
            ("192.0.2.1:80", "192.0.2.1:80"),
        ] {
            assert_eq!(to_dial_address(text.parse().unwrap()).to_string(), dialed);
            assert_eq!(Address::try_from(text.to_owned()).is_ok(), text == dialed);
        }
    }

    #[test]
    fn malformed_addresses_are_rejected() {
        for text in
            ["", "host", ":80", "host:0", "host:65536", "::1:80", "http://host:80", "a b:80"]
        {
            assert!(text.parse::<Address>().is_err(), "{text:?}");
        }
    }
}
