//! Sends a fleet's requests and responses without TLS, proofs or replication.
//!
//! ```sh
//! fleet-traffic serve PORT THREAD_COUNT SECONDS
//! fleet-traffic tcp|udp RATE SOCKET_COUNT RESPONSE_BYTES BATCH_MS SECONDS HOST:PORT...
//! ```
//!
//! Requests are a Poisson process of `RATE` a second, each on a random socket. The server sends its
//! responses at multiples of `BATCH_MS`, like a node at the end of a round, or at once if that is 0.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream, UdpSocket};
use tokio::runtime::Builder;
use tokio::time::{Instant, sleep_until, timeout};

const REQUEST_BYTES: usize = 400;
static RESPONSE: [u8; u16::MAX as usize] = [0; _];
static RESPONSE_COUNT: AtomicU64 = AtomicU64::new(0);

type SendRequest = Box<dyn Fn(&[u8]) -> io::Result<usize>>;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match &arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["serve", port, thread_count, seconds] => {
            let mut builder = Builder::new_multi_thread();
            let runtime = builder.worker_threads(thread_count.parse()?).enable_all().build()?;
            let (port, duration) = (port.parse()?, Duration::from_secs(seconds.parse()?));
            runtime.block_on(async {
                timeout(duration, serve_requests(port)).await.unwrap_or(Ok(()))
            })?;
        }
        [protocol @ ("tcp" | "udp"), rate, socket_count, bytes, batch_ms, seconds, hosts @ ..] => {
            let runtime = Builder::new_multi_thread().enable_all().build()?;
            let (response_bytes, rate): (u16, f64) = (bytes.parse()?, rate.parse()?);
            let mut request = [batch_ms.parse()?; REQUEST_BYTES];
            request[..2].copy_from_slice(&response_bytes.to_le_bytes());
            let end = Instant::now() + Duration::from_secs(seconds.parse()?);
            let senders = (hosts.iter().cycle().take(socket_count.parse()?))
                .map(|host| runtime.block_on(open_socket(protocol, host, response_bytes)))
                .collect::<io::Result<Vec<_>>>()?;
            let (mut scheduled, mut request_count) = (Instant::now(), 0);
            while scheduled < end {
                std::thread::sleep(scheduled - Instant::now());
                senders[rand::random_range(..senders.len())](&request)?;
                request_count += 1;
                scheduled += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate);
            }
            println!("{request_count} requests, {RESPONSE_COUNT:?} responses");
        }
        _ => return Err("unknown arguments; see the comment in main.rs".into()),
    }
    Ok(())
}

async fn open_socket(protocol: &str, host: &str, response_bytes: u16) -> io::Result<SendRequest> {
    let mut response = vec![0; response_bytes.into()];
    if protocol == "udp" {
        let socket = Arc::new(UdpSocket::bind("0.0.0.0:0").await?);
        socket.connect(host).await?;
        socket.writable().await?;
        let reader = Arc::clone(&socket);
        tokio::spawn(async move {
            while reader.recv(&mut response).await.is_ok() {
                RESPONSE_COUNT.fetch_add(1, Ordering::Relaxed);
            }
        });
        return Ok(Box::new(move |request| socket.try_send(request)));
    }
    let stream = TcpStream::connect(host).await?;
    stream.set_nodelay(true)?;
    let (mut reader, writer) = stream.into_split();
    tokio::spawn(async move {
        while reader.read_exact(&mut response).await.is_ok() {
            RESPONSE_COUNT.fetch_add(1, Ordering::Relaxed);
        }
    });
    Ok(Box::new(move |request| writer.try_write(request)))
}

async fn serve_requests(port: u16) -> io::Result<()> {
    let (address, origin) = (([0, 0, 0, 0], port).into(), Instant::now());
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    let listener = socket.listen(4_096)?;
    tokio::spawn(serve_datagrams(Arc::new(UdpSocket::bind(address).await?), origin));
    loop {
        tokio::spawn(serve_stream(listener.accept().await?.0, origin));
    }
}

async fn serve_stream(mut stream: TcpStream, origin: Instant) -> io::Result<()> {
    let mut request = [0; REQUEST_BYTES];
    loop {
        stream.read_exact(&mut request).await?;
        stream.write_all(await_response(request, origin).await).await?;
    }
}

async fn serve_datagrams(socket: Arc<UdpSocket>, origin: Instant) -> io::Result<()> {
    let mut request = [0; REQUEST_BYTES];
    loop {
        let ((_, client), socket) = (socket.recv_from(&mut request).await?, Arc::clone(&socket));
        tokio::spawn(
            async move { socket.send_to(await_response(request, origin).await, client).await },
        );
    }
}

async fn await_response(request: [u8; REQUEST_BYTES], origin: Instant) -> &'static [u8] {
    if let batch_ms @ 1.. = u64::from(request[2]) {
        let due_ms = (origin.elapsed().as_millis() as u64 + 1).next_multiple_of(batch_ms);
        sleep_until(origin + Duration::from_millis(due_ms)).await;
    }
    &RESPONSE[..u16::from_le_bytes([request[0], request[1]]).into()]
}
