//! The measurements. Each prints `NAME VALUE` lines.

use std::time::Duration;

use anyhow::{Result, bail};
use freshledger_wire::{RequestFrame, ResponseFrame};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use crate::messages::Workload;
use crate::server::ServerProcess;
use crate::transport::{Connection, Transport};

const SIDES: [&str; 2] = ["server", "client"];
const OPEN_CONNECTION_COUNT: usize = 4_000;
/// Long enough that CPU time and scheduling do not change the count of round trips.
const ONE_WAY_DELAY: Duration = Duration::from_millis(100);

pub struct Scenario {
    transport: Transport,
    server: ServerProcess,
    request: RequestFrame,
    response: ResponseFrame,
}

impl Scenario {
    pub async fn run(name: &str, transport: Transport, workload: Workload) -> Result<()> {
        let (request, response) = (workload.build_request(), workload.build_response());
        let mut scenario =
            Self { transport, server: ServerProcess::spawn(transport)?, request, response };
        let mut connection = scenario.open_connection().await?;
        match name {
            "connect" => {
                scenario.measure_time(1_000, async |it| it.open_connection().await.map(drop)).await
            }
            "warm" => {
                scenario.measure_time(4_000, async |it| it.run_request(&mut connection).await).await
            }
            "memory" => scenario.measure_memory().await,
            "wire" => scenario.measure_wire().await,
            _ => bail!("unknown scenario {name:?}"),
        }
    }

    async fn open_connection(&self) -> Result<Connection> {
        let Self { transport, server, request, response } = self;
        let mut connection =
            Connection::open(*transport, &server.tls, server.address, request.clone()).await?;
        connection.expect_response(response).await?;
        Ok(connection)
    }

    async fn run_request(&self, connection: &mut Connection) -> Result<()> {
        connection.send_request(self.request.clone()).await?;
        connection.expect_response(&self.response).await
    }

    async fn measure_time(
        &mut self,
        operation_count: usize,
        mut run_operation: impl AsyncFnMut(&Self) -> Result<()>,
    ) -> Result<()> {
        let mut latencies = Vec::with_capacity(operation_count);
        let before = self.server.read_usages()?;
        for _ in 0..operation_count {
            let start = Instant::now();
            run_operation(self).await?;
            latencies.push(start.elapsed().as_micros());
        }
        for ((side, before), after) in SIDES.iter().zip(before).zip(self.server.read_usages()?) {
            println!(
                "{side}_cpu_us {:.1}",
                (after.cpu_us - before.cpu_us) / operation_count as f64
            );
        }
        latencies.sort_unstable();
        println!("p50_us {}", latencies[operation_count / 2]);
        println!("p99_us {}", latencies[operation_count * 99 / 100]);
        Ok(())
    }

    async fn measure_memory(&mut self) -> Result<()> {
        let (before, mut connections) = (self.server.read_usages()?, Vec::new());
        for _ in 0..OPEN_CONNECTION_COUNT {
            let mut connection = self.open_connection().await?;
            // An idle client is waiting in its next read, which may have released a buffer.
            tokio::select! {
                biased;
                _ = connection.expect_response(&self.response) => bail!("an idle read ended"),
                () = std::future::ready(()) => {}
            }
            connections.push(connection);
        }
        for ((side, before), after) in SIDES.iter().zip(before).zip(self.server.read_usages()?) {
            let growth_kib = after.resident_kib - before.resident_kib;
            println!("{side}_kib {:.1}", growth_kib / connections.len() as f64);
        }
        Ok(())
    }

    /// Counts bytes and round trips through a proxy. The TCP handshake is not delayed or counted.
    async fn measure_wire(&mut self) -> Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let address = std::mem::replace(&mut self.server.address, listener.local_addr()?);
        let byte_counts = [watch::Sender::new(0), watch::Sender::new(0)];
        let [sent_bytes, received_bytes] = byte_counts.clone();
        tokio::spawn(async move {
            let client = listener.accept().await?.0.into_split();
            let server = TcpStream::connect(address).await?.into_split();
            tokio::try_join!(
                forward_bytes(client.0, server.1, sent_bytes),
                forward_bytes(server.0, client.1, received_bytes)
            )
        });
        let report_phase = async |phase: &str, start: Instant| {
            println!(
                "{phase}_round_trips {:.1}",
                start.elapsed().div_duration_f64(2 * ONE_WAY_DELAY)
            );
            tokio::time::sleep(2 * ONE_WAY_DELAY).await;
            for (direction, byte_count) in ["sent", "received"].iter().zip(&byte_counts) {
                println!("{phase}_{direction}_bytes {}", byte_count.send_replace(0));
            }
        };
        let (start, mut connection) = (Instant::now(), self.open_connection().await?);
        report_phase("first", start).await;
        let start = Instant::now();
        self.run_request(&mut connection).await?;
        report_phase("warm", start).await;
        Ok(())
    }
}

async fn forward_bytes(
    mut reader: OwnedReadHalf,
    mut writer: OwnedWriteHalf,
    byte_count: watch::Sender<usize>,
) -> Result<()> {
    writer.as_ref().set_nodelay(true)?;
    let (sender, mut chunks) = mpsc::channel::<(Instant, Vec<u8>)>(1_024);
    tokio::spawn(async move {
        while let Some((deadline, chunk)) = chunks.recv().await {
            tokio::time::sleep_until(deadline).await;
            writer.write_all(&chunk).await?;
        }
        anyhow::Ok(())
    });
    let mut buffer = vec![0; 64 << 10];
    while let length @ 1.. = reader.read(&mut buffer).await? {
        byte_count.send_modify(|total| *total += length);
        sender.send((Instant::now() + ONE_WAY_DELAY, buffer[..length].to_vec())).await?;
    }
    Ok(())
}
