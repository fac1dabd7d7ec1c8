//! The round trips and bytes of a call, without TLS, proofs, signatures or storage.
//!
//! ```sh
//! network-floor serve PORT SECONDS
//! network-floor call CALLS_PER_SECOND SECONDS TRIP_COUNT RESPONSE_BYTES CELL...
//! ```
//!
//! A cell is a list of `HOST:PORT`, separated by commas. A call makes `TRIP_COUNT` sequential round
//! trips to a random server of each cell, all cells in parallel, on established connections. The
//! first response of each cell has `RESPONSE_BYTES`. Calls start on a schedule, and latency counts
//! from the call's actual start, so a late timer does not add to it.

use std::error::Error;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rand::seq::IndexedRandom;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, timeout};

/// A server refuses larger responses.
const RESPONSE_BYTES_MAX: usize = 16 << 20;
const LISTEN_BACKLOG: u32 = 65_535;
const LATER_RESPONSE_BYTES: u32 = 256;
/// Opened to each server before the first call. A call that finds none idle opens another.
const INITIAL_CONNECTION_COUNT: usize = 8;

struct Server {
    address: String,
    idle_connections: Mutex<Vec<TcpStream>>,
}

impl Server {
    async fn connect(&self) -> io::Result<TcpStream> {
        let stream = TcpStream::connect(&self.address).await?;
        stream.set_nodelay(true)?;
        Ok(stream)
    }

    async fn make_trips(self: Arc<Self>, trip_count: usize, first_bytes: u32) -> io::Result<()> {
        let idle_connection = self.idle_connections.lock().unwrap().pop();
        let mut stream = match idle_connection {
            Some(stream) => stream,
            None => self.connect().await?,
        };
        for trip_index in 0..trip_count {
            let response_bytes = if trip_index == 0 { first_bytes } else { LATER_RESPONSE_BYTES };
            stream.write_u32(response_bytes).await?;
            stream.read_exact(&mut vec![0; response_bytes as usize]).await?;
        }
        self.idle_connections.lock().unwrap().push(stream);
        Ok(())
    }
}

async fn serve_connection(mut stream: TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    loop {
        let response_bytes = stream.read_u32().await? as usize;
        if response_bytes > RESPONSE_BYTES_MAX {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        stream.write_all(&vec![0; response_bytes]).await?;
    }
}

async fn accept_connections(port: u16) -> io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(([0, 0, 0, 0], port).into())?;
    let listener = socket.listen(LISTEN_BACKLOG)?;
    loop {
        tokio::spawn(serve_connection(listener.accept().await?.0));
    }
}

async fn connect_cell(addresses: &str) -> io::Result<Vec<Arc<Server>>> {
    let mut servers = Vec::new();
    for address in addresses.split(',') {
        let server = Server { address: address.into(), idle_connections: Mutex::default() };
        for _ in 0..INITIAL_CONNECTION_COUNT {
            let stream = server.connect().await?;
            server.idle_connections.lock().unwrap().push(stream);
        }
        servers.push(Arc::new(server));
    }
    Ok(servers)
}

/// Prints the percentiles of the calls' latency, and the bytes per second until the last one ended.
async fn measure_calls(
    calls_per_second: f64,
    seconds: f64,
    (trip_count, response_bytes): (usize, u32),
    cells: &[Vec<Arc<Server>>],
) -> io::Result<()> {
    let mut schedule = interval(Duration::from_secs_f64(1.0 / calls_per_second));
    let (mut calls, started_at) = (JoinSet::new(), Instant::now());
    for _ in 0..(calls_per_second * seconds) as u64 {
        schedule.tick().await;
        let call_started_at = Instant::now();
        let servers = cells.iter().filter_map(|cell| cell.choose(&mut rand::rng()).cloned());
        let trips: JoinSet<_> =
            servers.map(|server| server.make_trips(trip_count, response_bytes)).collect();
        calls.spawn(async move {
            let result: io::Result<()> = trips.join_all().await.into_iter().collect();
            result.map(|()| call_started_at.elapsed())
        });
    }
    let mut latencies = calls.join_all().await.into_iter().collect::<io::Result<Vec<_>>>()?;
    latencies.sort();
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    let total_bytes = latencies.len() * cells.len() * response_bytes as usize;
    let rate = total_bytes as f64 / 1e6 / started_at.elapsed().as_secs_f64();
    println!("p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}, {rate:.0} MB/s");
    Ok(())
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match &arguments[..] {
        [command, port, seconds] if command == "serve" => {
            let lifetime = Duration::from_secs(seconds.parse()?);
            timeout(lifetime, accept_connections(port.parse()?)).await.unwrap_or(Ok(()))?;
        }
        [command, rate, seconds, trip_count, bytes, addresses @ ..] if command == "call" => {
            let mut cells = Vec::new();
            for cell_addresses in addresses {
                cells.push(connect_cell(cell_addresses).await?);
            }
            let trips = (trip_count.parse()?, bytes.parse()?);
            measure_calls(rate.parse()?, seconds.parse()?, trips, &cells).await?;
        }
        _ => return Err("expected `serve` or `call`, as described in src/main.rs".into()),
    }
    Ok(())
}
