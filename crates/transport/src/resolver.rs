//! Name lookups that outlive the connection attempts that start them.
//!
//! With a silent first nameserver, glibc takes 5 s for every lookup, which is longer than any
//! attempt waits. So each name has at most one lookup, on a thread of its own, and its result stays
//! for later attempts. An outdated address is harmless, because TLS authenticates the node.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::ConnectStep;

/// A result of this age starts a new lookup when it is used.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// One for the process, because a cluster command creates a client and a runtime for each poll.
static RESOLVER: LazyLock<Resolver> = LazyLock::new(|| {
    Resolver::new(REFRESH_INTERVAL, |name| name.to_socket_addrs().map(Iterator::collect))
});

/// Returns at least one socket address for `address`, which is `HOST:PORT`.
///
/// It waits only if no lookup of that name has succeeded yet. Dropping it cancels no lookup.
pub async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    match address.parse() {
        Ok(literal) => Ok(vec![literal]),
        Err(_) => ConnectStep::Lookup.run(RESOLVER.resolve_name(address)).await,
    }
}

/// Returns the step in which an unfinished TCP connection to `address` is.
pub fn find_pending_step(address: &str) -> ConnectStep {
    let is_resolved = address.parse::<SocketAddr>().is_ok() || RESOLVER.has_addresses(address);
    if is_resolved { ConnectStep::Connect } else { ConnectStep::Lookup }
}

type Lookup = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

struct Resolver {
    refresh_interval: Duration,
    lookup: Arc<Lookup>,
    /// The names come from signed manifests and from the configuration, which bounds their number.
    entries: Mutex<HashMap<String, watch::Sender<Entry>>>,
}

#[derive(Default)]
struct Entry {
    /// The result of the last successful lookup.
    addresses: Vec<SocketAddr>,
    /// The error of the last lookup.
    error: Option<Arc<io::Error>>,
    finished_at: Option<Instant>,
    is_running: bool,
}

impl Entry {
    fn finish_lookup(&mut self, result: io::Result<Vec<SocketAddr>>) {
        (self.finished_at, self.is_running) = (Some(Instant::now()), false);
        match result {
            Ok(addresses) if !addresses.is_empty() => self.addresses = addresses,
            result => self.error = result.err().map(Arc::new),
        }
    }

    fn to_result(&self) -> io::Result<Vec<SocketAddr>> {
        match &self.error {
            _ if !self.addresses.is_empty() => Ok(self.addresses.clone()),
            Some(error) => Err(io::Error::new(error.kind(), Arc::clone(error))),
            None => Err(io::Error::other("the name has no address")),
        }
    }
}

impl Resolver {
    fn new(
        refresh_interval: Duration,
        lookup: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static,
    ) -> Self {
        Self { refresh_interval, lookup: Arc::new(lookup), entries: Mutex::default() }
    }

    fn has_addresses(&self, name: &str) -> bool {
        self.entries.lock().get(name).is_some_and(|entry| !entry.borrow().addresses.is_empty())
    }

    async fn resolve_name(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        let entry = self.entries.lock().entry(name.to_owned()).or_default().clone();
        let needs_lookup = entry.send_if_modified(|entry| {
            let is_due = entry.finished_at.is_none_or(|at| at.elapsed() >= self.refresh_interval);
            is_due && !std::mem::replace(&mut entry.is_running, true)
        });
        if needs_lookup {
            self.spawn_lookup(name.to_owned(), &entry);
        }
        let mut updates = entry.subscribe();
        let ready = updates.wait_for(|entry| !entry.is_running || !entry.addresses.is_empty());
        ready.await.expect("`entry` keeps the channel open").to_result()
    }

    fn spawn_lookup(&self, name: String, entry: &watch::Sender<Entry>) {
        let (lookup, thread_entry) = (Arc::clone(&self.lookup), entry.clone());
        let spawned = std::thread::Builder::new().name("dns-lookup".to_owned()).spawn(move || {
            let result = lookup(&name);
            thread_entry.send_modify(|entry| entry.finish_lookup(result));
        });
        if let Err(error) = spawned {
            entry.send_modify(|entry| entry.finish_lookup(Err(error)));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{SyncSender, sync_channel};

    use futures_util::FutureExt;

    use super::*;

    const NAME: &str = "node.test:1";

    /// Each lookup of the resolver blocks until the test sends its result.
    fn create_resolver(interval: Duration) -> (Resolver, SyncSender<io::Result<Vec<SocketAddr>>>) {
        let (sender, receiver) = sync_channel(0);
        let receiver = Mutex::new(receiver);
        let lookup = move |_: &str| receiver.lock().recv().map_err(io::Error::other)?;
        (Resolver::new(interval, lookup), sender)
    }

    fn build_addresses(port: u16) -> Vec<SocketAddr> {
        vec![([127, 0, 0, 1], port).into()]
    }

    #[tokio::test]
    async fn cancelled_attempts_share_one_lookup_whose_result_serves_the_next_attempt() {
        let (resolver, results) = create_resolver(Duration::MAX);
        for _ in 0..10 {
            assert!(resolver.resolve_name(NAME).now_or_never().is_none());
        }
        assert_eq!(Arc::strong_count(&resolver.lookup), 2, "expected one lookup thread");
        assert!(!resolver.has_addresses(NAME));
        results.send(Ok(build_addresses(1))).unwrap();
        assert_eq!(resolver.resolve_name(NAME).await.unwrap(), build_addresses(1));
    }

    #[tokio::test]
    async fn last_addresses_serve_until_a_refresh_succeeds() {
        let (resolver, results) = create_resolver(Duration::ZERO);
        assert!(resolver.resolve_name(NAME).now_or_never().is_none());
        let mut updates = resolver.entries.lock()[NAME].subscribe();
        for (result, expected_port) in [
            (Ok(build_addresses(1)), 1),
            (Err(io::Error::other("no nameserver answers")), 1),
            (Ok(Vec::new()), 1),
            (Ok(build_addresses(2)), 2),
        ] {
            results.send(result).unwrap();
            updates.wait_for(|entry| !entry.is_running).await.unwrap();
            let addresses = resolver.resolve_name(NAME).now_or_never().unwrap();
            assert_eq!(addresses.unwrap(), build_addresses(expected_port));
        }
    }

    #[tokio::test]
    async fn name_without_addresses_returns_the_error_of_its_lookup() {
        let resolver = Resolver::new(Duration::ZERO, |_| Err(io::Error::other("unknown name")));
        assert_eq!(resolver.resolve_name(NAME).await.unwrap_err().to_string(), "unknown name");
    }
}
