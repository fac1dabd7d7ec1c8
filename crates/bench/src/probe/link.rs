//! Round trips of a given size on a plain TCP connection, without TLS or content.

use std::io;
use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{mpsc, oneshot};

use crate::clock::PreciseTimer;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const READ_BUFFER_BYTES: usize = 64 << 10;
/// A probe closes the connection of a larger request or response.
pub(super) const EXCHANGE_BYTES_MAX: u32 = 256 << 20;

/// The header of a request to a probe.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub(crate) struct Exchange {
    /// The bytes that follow the header.
    pub(crate) request_bytes: u32,
    /// 0 asks for a stream of host samples instead.
    pub(crate) response_bytes: u32,
    /// Unless 0, the probe first sends this many bytes to each peer, and waits for a majority.
    pub(crate) round_bytes: u32,
}

impl Exchange {
    /// The smallest round trip.
    pub(crate) const PING: Self = Self { request_bytes: 0, response_bytes: 1, round_bytes: 0 };

    /// Returns the header, followed by `request_bytes` zeros.
    pub(super) fn encode_request(self) -> Vec<u8> {
        let fields = [self.request_bytes, self.response_bytes, self.round_bytes];
        let mut request = fields.map(u32::to_le_bytes).concat();
        request.resize(request.len() + self.request_bytes as usize, 0);
        request
    }

    pub(super) async fn read_request(input: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let mut fields = [0; 3];
        for field in &mut fields {
            *field = input.read_u32_le().await?;
        }
        if fields.iter().any(|field| *field > EXCHANGE_BYTES_MAX) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let [request_bytes, response_bytes, round_bytes] = fields;
        discard_bytes(input, request_bytes).await?;
        Ok(Self { request_bytes, response_bytes, round_bytes })
    }

    fn combine_with(self, other: Self) -> Self {
        Self {
            request_bytes: self.request_bytes.saturating_add(other.request_bytes),
            response_bytes: self.response_bytes.saturating_add(other.response_bytes),
            round_bytes: self.round_bytes.saturating_add(other.round_bytes),
        }
    }
}

async fn discard_bytes(input: &mut (impl AsyncRead + Unpin), byte_count: u32) -> io::Result<()> {
    let mut input = input.take(byte_count.into());
    let mut buffer = Vec::with_capacity(READ_BUFFER_BYTES.min(byte_count as usize));
    while input.limit() > 0 {
        buffer.clear();
        if input.read_buf(&mut buffer).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}

type Call = (Exchange, oneshot::Sender<()>);

/// A pipelined connection to a probe. It opens at the first exchange and after each error.
#[derive(Debug)]
pub(crate) struct Link(mpsc::UnboundedSender<Call>);

impl Link {
    /// Requests are at least `spacing` apart. The exchanges that wait meanwhile share the next one.
    pub(crate) fn spawn(address: String, spacing: Duration) -> Self {
        let (sender, mut calls) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Some(first) = calls.recv().await {
                if run_connection(&address, spacing, first, &mut calls).await.is_err() {
                    while calls.try_recv().is_ok() {}
                }
            }
        });
        Self(sender)
    }

    /// Queues `exchange` at once. The result is an error if the connection fails before the response.
    pub(crate) fn start_exchange(&self, exchange: Exchange) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        _ = self.0.send((exchange, sender));
        receiver
    }
}

async fn run_connection(
    address: &str,
    spacing: Duration,
    first: Call,
    calls: &mut mpsc::UnboundedReceiver<Call>,
) -> io::Result<()> {
    let connect = freshledger_transport::connect_client_socket(address);
    let stream = tokio::time::timeout(CONNECT_TIMEOUT, connect).await??;
    stream.set_nodelay(true)?;
    let (input, output) = stream.into_split();
    let (sender, receiver) = mpsc::unbounded_channel();
    tokio::select! {
        result = send_requests(output, spacing, first, calls, sender) => result,
        result = receive_responses(input, receiver) => result,
    }
}

async fn send_requests(
    mut output: OwnedWriteHalf,
    spacing: Duration,
    first: Call,
    calls: &mut mpsc::UnboundedReceiver<Call>,
    sent_batches: mpsc::UnboundedSender<(u32, Vec<Call>)>,
) -> io::Result<()> {
    let mut timer = (!spacing.is_zero()).then(PreciseTimer::new).transpose()?;
    let mut batch = vec![first];
    loop {
        let total = batch.iter().fold(Exchange::default(), |sum, call| sum.combine_with(call.0));
        _ = sent_batches.send((total.response_bytes, std::mem::take(&mut batch)));
        output.write_all(&total.encode_request()).await?;
        if let Some(timer) = &mut timer {
            timer.sleep_until(Instant::now() + spacing).await?;
        }
        if calls.recv_many(&mut batch, usize::MAX).await == 0 {
            return Ok(());
        }
    }
}

async fn receive_responses(
    mut input: OwnedReadHalf,
    mut sent_batches: mpsc::UnboundedReceiver<(u32, Vec<Call>)>,
) -> io::Result<()> {
    while let Some((response_bytes, batch)) = sent_batches.recv().await {
        discard_bytes(&mut input, response_bytes).await?;
        batch.into_iter().for_each(|(_, sender)| _ = sender.send(()));
    }
    Ok(())
}
