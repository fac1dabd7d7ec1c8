//! The probe: a process beside a node that measures the node's host.
//!
//! It answers the bare requests of the [floor](crate::floor), and streams [`HostSample`]s.

mod link;
mod local;

use std::io::{self, BufRead, Write};
use std::net::{Shutdown, SocketAddr};
use std::str::FromStr;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Args;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;

pub(crate) use self::link::{Exchange, Link};
pub(crate) use self::local::LocalProbes;
use crate::clock::PreciseTimer;
use crate::host_sampler::{HostSample, HostSampler, SAMPLE_INTERVAL, ThreadScope};
use crate::latencies::Latencies;

const LISTEN_BACKLOG: u32 = 65_535;
/// With the probe itself, these peers are a majority of a cell.
const QUORUM_PEER_COUNT: usize = 2;
/// Bounds the packets of rounds. It adds half of this time to a request of the floor.
const ROUND_SPACING: Duration = Duration::from_millis(1);
const PING_INTERVAL: Duration = Duration::from_millis(20);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const REQUEST_BUFFER_BYTES: usize = 1 << 10;
static ZEROS: [u8; 256 << 10] = [0; _];

#[derive(Debug, Args)]
pub(crate) struct ProbeOptions {
    /// Where to listen. There is no authentication, so use a test network only
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The probe of another live node of the same cell; repeatable
    #[arg(long = "peer", value_name = "HOST:PORT")]
    peers: Vec<String>,
    /// Omit the threads' times. Each probe reads all threads of its host, which is costly on a host
    /// with several nodes
    #[arg(long)]
    no_threads: bool,
    /// For a temporary cluster: sample only the threads of this process, read the peers from
    /// standard input, and exit when that closes
    #[arg(long, hide = true)]
    local_node_pid: Option<i32>,
}

/// The probe of one node, written as `NODE_ID=HOST:PORT`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct ProbeAddress {
    pub(crate) node_id: u32,
    pub(crate) address: String,
}

impl FromStr for ProbeAddress {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split_once('=').map(|(node_id, address)| (node_id.parse(), address)) {
            Some((Ok(node_id), address)) if address.contains(':') => {
                Ok(Self { node_id, address: address.to_owned() })
            }
            _ => Err("expected NODE_ID=HOST:PORT"),
        }
    }
}

struct Probe {
    peer_addresses: Vec<String>,
    round_links: Vec<Link>,
    thread_scope: ThreadScope,
}

/// The body of the `probe` subcommand. It prints its address once it listens.
#[tokio::main]
pub(crate) async fn run_probe(options: ProbeOptions) -> Result<()> {
    let ProbeOptions { listen, mut peers, no_threads, local_node_pid } = options;
    freshledger_transport::raise_file_limit()?;
    let socket = if listen.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(listen).with_context(|| format!("cannot bind --listen {listen}"))?;
    let listener = socket.listen(LISTEN_BACKLOG)?;
    freshledger_transport::delay_acknowledgements(&listener);
    println!("{}", listener.local_addr()?);
    if local_node_pid.is_some() {
        peers = local::receive_peers()?;
    }
    let probe = Arc::new(Probe {
        round_links: peers.iter().map(|peer| Link::spawn(peer.clone(), ROUND_SPACING)).collect(),
        peer_addresses: peers,
        thread_scope: match local_node_pid {
            _ if no_threads => ThreadScope::None,
            Some(pid) => ThreadScope::Process(pid),
            None => ThreadScope::Host,
        },
    });
    loop {
        let (stream, _) = listener.accept().await.context("cannot accept a connection")?;
        tokio::spawn(Arc::clone(&probe).serve_connection(stream));
    }
}

impl Probe {
    async fn serve_connection(self: Arc<Self>, stream: TcpStream) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let mut stream = BufReader::with_capacity(REQUEST_BUFFER_BYTES, stream);
        loop {
            let Exchange { response_bytes, round_bytes, .. } =
                Exchange::read_request(&mut stream).await?;
            if response_bytes == 0 {
                return self.stream_samples(stream.into_inner()).await;
            }
            if round_bytes > 0 {
                run_round(&self.round_links, round_bytes).await?;
            }
            for offset in (0..response_bytes as usize).step_by(ZEROS.len()) {
                stream
                    .write_all(&ZEROS[..ZEROS.len().min(response_bytes as usize - offset)])
                    .await?;
            }
        }
    }

    /// Writes one line of JSON for each sample, until the connection closes.
    async fn stream_samples(&self, mut stream: TcpStream) -> io::Result<()> {
        let [peer_trips, timer_delays] = [(); 2].map(|()| Arc::<Mutex<Latencies>>::default());
        let mut tasks = JoinSet::new();
        tasks.spawn(measure_timer_delays(Arc::clone(&timer_delays)));
        tasks.spawn(measure_peer_trips(self.peer_addresses.clone(), Arc::clone(&peer_trips)));
        let mut sampler = tokio::task::block_in_place(|| HostSampler::new(self.thread_scope));
        loop {
            let mut sample = tokio::task::block_in_place(|| sampler.take_sample());
            sample.peer_trips = std::mem::take(&mut peer_trips.lock());
            sample.timer_delays = std::mem::take(&mut timer_delays.lock());
            stream.write_all((serde_json::to_string(&sample)? + "\n").as_bytes()).await?;
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }
}

/// Sends `request_bytes` on all `links`, and waits for the responses of a majority.
async fn run_round(links: &[Link], request_bytes: u32) -> io::Result<()> {
    let exchange = Exchange { request_bytes, ..Exchange::PING };
    let responses: FuturesUnordered<_> =
        links.iter().map(|link| link.start_exchange(exchange)).collect();
    let successes = responses.filter(|result| std::future::ready(result.is_ok()));
    match successes.take(QUORUM_PEER_COUNT).count().await {
        QUORUM_PEER_COUNT => Ok(()),
        _ => Err(io::ErrorKind::NotConnected.into()),
    }
}

/// Runs empty rounds on a schedule, so that a stall counts once for each [`PING_INTERVAL`].
async fn measure_peer_trips(
    addresses: Vec<String>,
    trips: Arc<Mutex<Latencies>>,
) -> io::Result<()> {
    let links: Arc<[_]> = addresses.into_iter().map(|it| Link::spawn(it, Duration::ZERO)).collect();
    _ = run_round(&links, 0).await;
    loop {
        tokio::time::sleep(PING_INTERVAL).await;
        let (links, trips) = (Arc::clone(&links), Arc::clone(&trips));
        tokio::spawn(async move {
            let sent_at = Instant::now();
            let trip = run_round(&links, 0).await.ok().map(|()| sent_at.elapsed());
            trips.lock().record_call(trip);
        });
    }
}

async fn measure_timer_delays(delays: Arc<Mutex<Latencies>>) -> io::Result<()> {
    let mut timer = PreciseTimer::new()?;
    loop {
        let deadline = Instant::now() + PING_INTERVAL;
        timer.sleep_until(deadline).await?;
        delays.lock().record_call(Some(deadline.elapsed()));
    }
}

/// Receives the samples of one probe.
#[derive(Debug)]
pub(crate) struct SampleReceiver {
    stream: std::net::TcpStream,
    thread: JoinHandle<Vec<HostSample>>,
}

impl SampleReceiver {
    pub(crate) fn connect(address: &str) -> io::Result<Self> {
        let address = std::net::ToSocketAddrs::to_socket_addrs(address)?.next();
        let address = address.ok_or(io::ErrorKind::NotFound)?;
        let mut stream = std::net::TcpStream::connect_timeout(&address, CONNECT_TIMEOUT)?;
        stream.write_all(&Exchange::default().encode_request())?;
        let lines = io::BufReader::new(stream.try_clone()?).lines();
        let parse_line = |line: io::Result<String>| serde_json::from_str(&line.ok()?).ok();
        let thread = std::thread::spawn(move || lines.map_while(parse_line).collect());
        Ok(Self { stream, thread })
    }

    /// Returns the samples that have arrived.
    pub(crate) fn collect_samples(self) -> Vec<HostSample> {
        _ = self.stream.shutdown(Shutdown::Both);
        self.thread.join().expect("parsing does not panic")
    }
}
