//! Grows a temporary cluster to three cells under load, and prints the longest call of each step.
//!
//! Usage: `move_pause PROGRAM`, where `PROGRAM` is the `freshledger` executable.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use freshledger_client::{Client, ClientConfig, ClientOptions, Decision};
use freshledger_cluster::{InitOptions, TemporaryCluster};
use freshledger_protocol::{Identifier, Principal, Role};
use futures_util::future::join_all;

const TIMEOUT: Duration = Duration::from_secs(120);
/// Each has one document, so nearly every shard has several.
const WORKER_COUNT: usize = 256;
const WORKER_DELAY: Duration = Duration::from_millis(20);
/// Follows each step, so that a delayed call counts toward the step that delayed it.
const SETTLING_DELAY: Duration = Duration::from_secs(2);

static IS_FINISHED: AtomicBool = AtomicBool::new(false);
static CALL_COUNT: AtomicU64 = AtomicU64::new(0);
static LATENCY_MS_MAX: AtomicU64 = AtomicU64::new(0);

async fn time_call<T>(call: impl IntoFuture<Output = T>) -> T {
    let start = Instant::now();
    let result = call.await;
    LATENCY_MS_MAX.fetch_max(start.elapsed().as_millis() as u64, Relaxed);
    CALL_COUNT.fetch_add(1, Relaxed);
    result
}

async fn run_worker(client: &Client, index: usize) {
    let document = Identifier::parse("document", format!("document-{index}")).unwrap();
    for role in Role::ALL.into_iter().cycle().take_while(|_| !IS_FINISHED.load(Relaxed)) {
        time_call(client.grant(&document, &Principal::Anyone, role)).await.unwrap();
        let result = time_call(client.check(&document, &Principal::Anyone)).await.unwrap();
        assert_eq!(result.decision, Decision::Allowed(role));
        tokio::time::sleep(WORKER_DELAY).await;
    }
}

fn report_step(name: &str) {
    std::thread::sleep(SETTLING_DELAY);
    let [call_count, latency_ms] = [&CALL_COUNT, &LATENCY_MS_MAX].map(|it| it.swap(0, Relaxed));
    println!("{name}: {call_count} calls, the longest took {latency_ms} ms");
}

fn add_cells(cluster: &TemporaryCluster) {
    report_step("warm-up");
    for _ in 0..2 {
        report_step("no move");
        let (_, cell) = cluster.begin_move(None, TIMEOUT).unwrap();
        cluster.start_stopped_nodes().unwrap();
        report_step(&format!("copy of {} shards", cell.shards.len()));
        cluster.hand_over_shards(TIMEOUT).unwrap();
        report_step("handover");
        cluster.finish_move(TIMEOUT).unwrap();
        report_step("deletion");
    }
    IS_FINISHED.store(true, Relaxed);
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let program = std::env::args().nth(1).expect("usage: move_pause PROGRAM");
    let cluster = TemporaryCluster::start(program, InitOptions::default()).unwrap();
    let config = ClientConfig::load(cluster.client_config_path()).unwrap();
    let client = Client::open(&config, ClientOptions::default()).await.unwrap();
    let task = tokio::task::spawn_blocking(move || {
        add_cells(&cluster);
        cluster
    });
    join_all((0..WORKER_COUNT).map(|index| run_worker(&client, index))).await;
    task.await.unwrap();
}
