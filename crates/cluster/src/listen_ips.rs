//! The interfaces to which a new node restricts its three ports.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, ToSocketAddrs};

use freshledger_server::NodeConfig;

use crate::Address;

/// The IP of each listen address. `None` selects [`Address::to_listen_address`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct ListenIps {
    pub(crate) client: Option<IpAddr>,
    pub(crate) peer: Option<IpAddr>,
    pub(crate) metrics: Option<IpAddr>,
}

impl ListenIps {
    /// Returns the restrictions of `config`, for a node on the same host.
    pub(crate) fn from_config(config: &NodeConfig) -> Self {
        let [client, peer, metrics] =
            [config.listen_address, config.peer_listen_address, config.metrics_listen_address]
                .map(|address| Some(address.ip()).filter(|ip| *ip != Ipv6Addr::UNSPECIFIED));
        Self { client, peer, metrics }
    }

    /// Returns the same restrictions for another host, which has `address` and `peer_address`.
    ///
    /// A port that was bound to one interface gets that of its address. The metrics have no address,
    /// so they follow the port whose interface they shared, or else move to loopback.
    pub(crate) fn map_to_host(self, address: &Address, peer_address: &Address) -> Self {
        let is_loopback = |ip: Option<IpAddr>| ip.is_some_and(|ip| ip.is_loopback());
        // Loopback is then the default, and no restriction.
        if address.is_loopback() || is_loopback(self.client) && is_loopback(self.peer) {
            return Self::default();
        }
        let map_ip = |ip: Option<IpAddr>, address: &Address| {
            let ip = ip.filter(|ip| !ip.is_unspecified())?;
            // If the name has no IP yet, the node refuses to start, and its error names the setting.
            Some(if ip.is_loopback() { ip } else { resolve_ip(address).unwrap_or(ip) })
        };
        let (client, peer) = (map_ip(self.client, address), map_ip(self.peer, peer_address));
        let metrics = match self.metrics.filter(|ip| !ip.is_unspecified()) {
            None => None,
            Some(ip) if ip.is_loopback() => Some(ip),
            ip if ip == self.client => client,
            ip if ip == self.peer => peer,
            Some(_) => Some(Ipv4Addr::LOCALHOST.into()),
        };
        Self { client, peer, metrics }
    }
}

fn resolve_ip(address: &Address) -> Option<IpAddr> {
    Some(address.to_string().to_socket_addrs().ok()?.next()?.ip())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_ips(texts: [&str; 3]) -> ListenIps {
        let [client, peer, metrics] = texts.map(|text| text.parse().ok());
        ListenIps { client, peer, metrics }
    }

    #[test]
    fn restricted_port_stays_restricted_on_another_host() {
        let [address, peer_address] = ["10.0.0.2:1", "10.1.0.2:2"].map(|it| it.parse().unwrap());
        for (old, expected) in [
            (["0.0.0.0", "", "0.0.0.0"], ["", "", ""]),
            (["", "", "::1"], ["", "", "::1"]),
            (["", "", "10.2.0.1"], ["", "", "127.0.0.1"]),
            (["10.0.0.1", "", "10.0.0.1"], ["10.0.0.2", "", "10.0.0.2"]),
            (["10.0.0.1", "10.1.0.1", "10.1.0.1"], ["10.0.0.2", "10.1.0.2", "10.1.0.2"]),
            (["127.0.0.1"; 3], ["", "", ""]),
        ] {
            let actual = parse_ips(old).map_to_host(&address, &peer_address);
            assert_eq!(actual, parse_ips(expected), "{old:?}");
        }
    }
}
