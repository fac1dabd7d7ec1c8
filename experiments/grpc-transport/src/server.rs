//! The server, in a process of its own so that its CPU time and memory are measured separately.

use std::io::{BufRead, BufReader, Lines, Write};
use std::net::SocketAddr;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use freshledger_protocol::NodeId;
use freshledger_transport::{ClientTls, NodeTls, PrivateKey, TextFile, TlsIdentity};
use rustix::time::{ClockId, clock_gettime};
use tokio::net::TcpListener;

use crate::transport::{Transport, serve_connection};

#[derive(Clone, Copy)]
pub struct Usage {
    pub cpu_us: f64,
    pub resident_kib: f64,
}

pub fn read_usage() -> Result<Usage> {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    let statm = std::fs::read_to_string("/proc/self/statm")?;
    let page_count: usize = statm.split(' ').nth(1).context("statm is truncated")?.parse()?;
    Ok(Usage {
        cpu_us: time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3,
        resident_kib: (page_count * rustix::param::page_size() / 1024) as f64,
    })
}

/// Prints its address, then its usage for each line of standard input, until that is closed.
pub async fn run_server(transport: Transport, root_key: &str) -> Result<()> {
    let root_key = PrivateKey::from_text(root_key).map_err(anyhow::Error::msg)?;
    let identity = TlsIdentity::issue(&root_key, NodeId(1), Duration::from_secs(3600));
    let tls = NodeTls::new(&root_key.to_public_key(), &identity)?;
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    println!("{}", listener.local_addr()?);
    std::thread::spawn(|| {
        for _ in std::io::stdin().lines() {
            let Usage { cpu_us, resident_kib } = read_usage().expect("procfs is mounted");
            println!("{cpu_us}\n{resident_kib}");
        }
        std::process::exit(0)
    });
    loop {
        let (stream, tls) = (listener.accept().await?.0, tls.clone());
        tokio::spawn(
            async move { serve_connection(transport, tls.accept_client(stream).await?).await },
        );
    }
}

/// The process exits when this is dropped.
pub struct ServerProcess {
    pub address: SocketAddr,
    pub tls: ClientTls,
    child: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl ServerProcess {
    pub fn spawn(transport: Transport) -> Result<Self> {
        let root_key = PrivateKey::generate();
        let mut child = Command::new(std::env::current_exe()?)
            .args([&format!("{transport:?}"), "server", &root_key.to_text()])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let mut lines = BufReader::new(child.stdout.take().expect("stdout is piped")).lines();
        let address = lines.next().context("the server exited")??.parse()?;
        Ok(Self { address, tls: ClientTls::new(&root_key.to_public_key()), child, lines })
    }

    /// Returns the usage of the server and of this process.
    pub fn read_usages(&mut self) -> Result<[Usage; 2]> {
        writeln!(self.child.stdin.as_ref().expect("stdin is piped"))?;
        let mut read_number =
            || anyhow::Ok(self.lines.next().context("the server exited")??.parse()?);
        Ok([Usage { cpu_us: read_number()?, resident_kib: read_number()? }, read_usage()?])
    }
}
