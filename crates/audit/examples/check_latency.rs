//! Measures the latency of checks beside a loop of reconciliations in the same client.
//!
//! Usage: `check_latency CLIENT_TOML DOCUMENTS_FILE DOCUMENT_COUNT`. A count of 0 runs only checks.

use std::error::Error;
use std::time::{Duration, Instant};

use freshledger_audit::Reconciliation;
use freshledger_client::{Client, ClientConfig, ClientOptions};
use freshledger_protocol::{Identifier, Principal};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DURATION: Duration = Duration::from_secs(3);
const CHECK_INTERVAL: Duration = Duration::from_millis(4);

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, config_file, documents_file, count] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: check_latency CLIENT_TOML DOCUMENTS_FILE DOCUMENT_COUNT".into());
    };
    let client = Client::open(&ClientConfig::load(config_file)?, ClientOptions::default()).await?;
    let text = std::fs::read_to_string(documents_file)?;
    let documents = text.lines().map(|line| Identifier::parse("document", line));
    let mut documents = documents.collect::<Result<Vec<_>, _>>()?;
    let document = documents.first().ok_or("DOCUMENTS_FILE is empty")?.clone();
    documents.truncate(count.parse()?);
    client.fetch_heads().await?;

    let started_at = Instant::now();
    let reconciler = tokio::spawn(measure_reconcile_rate(client.clone(), documents));
    // Checks start at a fixed rate, so a slow one does not suppress the samples behind it.
    let (mut interval, mut checks) =
        (tokio::time::interval(CHECK_INTERVAL), tokio::task::JoinSet::new());
    while started_at.elapsed() < DURATION {
        interval.tick().await;
        let (client, document, called_at) = (client.clone(), document.clone(), Instant::now());
        checks.spawn(async move {
            client.check(&document, &Principal::Anyone).await.map(|_| called_at.elapsed())
        });
    }
    let mut latencies = checks.join_all().await.into_iter().collect::<Result<Vec<_>, _>>()?;
    latencies.sort();
    let [p50, p90, p99] = [50, 90, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    let rate = reconciler.await??;
    println!("check p50 {p50:.1?}, p90 {p90:.1?}, p99 {p99:.1?}; {rate:.0} documents/s");
    Ok(())
}

async fn measure_reconcile_rate(
    client: Client,
    documents: Vec<Identifier>,
) -> Result<f64, freshledger_client::Error> {
    let (started_at, mut document_count) = (Instant::now(), 0);
    while !documents.is_empty() && started_at.elapsed() < DURATION {
        Reconciliation::begin(&client, None).await?.reconcile_documents(&documents).await?;
        document_count += documents.len();
    }
    Ok(document_count as f64 / started_at.elapsed().as_secs_f64())
}
