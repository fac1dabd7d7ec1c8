//! Starts five local nodes, loads grants, and runs the scenarios that the arguments name:
//! `closed` (1,000 concurrent checks), `pause` (each node stops for 2 s) and `herd`.

use std::time::{Duration, Instant};

use freshledger_client::protocol::{
    DocumentChange, Identifier, NodeId, Principal, Role, WriteBody,
};
use freshledger_client::{
    Client, ClientConfig, ClientOptions, ClientParts, Decision, SavedHeads, Statistics,
    TrustedManifest,
};
use freshledger_cluster::{InitOptions, TemporaryCluster, run_node_process};
use freshledger_transport::TextFile;
use tokio::task::JoinSet;

const GRANT_COUNT: usize = 400_000;
const HERD_CLIENT_COUNT: usize = 3_000;

fn build_pair(index: usize) -> (Identifier, Principal) {
    let id = Identifier::parse("id", format!("{index:036}")).unwrap();
    (id.clone(), Principal::User(id))
}

fn build_grant(index: usize) -> WriteBody {
    let (document, user) = build_pair(index);
    WriteBody::Document { document, changes: vec![DocumentChange::Grant(user, Role::Viewer)] }
}

fn read_cpu_microseconds() -> usize {
    let text = std::fs::read_to_string("/proc/self/stat").unwrap();
    text.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<usize>().unwrap() * 10_000).sum()
}

fn load_parts(config: &ClientConfig) -> ClientParts {
    let signed = TextFile::load(&config.manifest_file).unwrap();
    let heads = SavedHeads::new(TrustedManifest::open(&config.root_key, signed).unwrap(), []);
    ClientParts {
        credential: TextFile::load(&config.credential_file).unwrap(),
        heads,
        seeds: Vec::new(),
    }
}

async fn time_check(client: Client, index: usize) -> Duration {
    let ((document, user), started_at) = (build_pair(index % GRANT_COUNT), Instant::now());
    let decision = client.check(&document, &user).await.unwrap().decision;
    assert_eq!(decision, Decision::Allowed(Role::Viewer));
    started_at.elapsed()
}

async fn load_grants(client: &Client) -> Vec<Duration> {
    let mut tasks = JoinSet::new();
    for offset in 0..4 {
        let (client, started_at) = (client.with_bulk_priority(), Instant::now());
        tasks.spawn(async move {
            let writes = (offset..GRANT_COUNT).step_by(4).map(|index| build_grant(index).into());
            assert!(
                client
                    .write_many(writes.collect())
                    .await
                    .into_iter()
                    .all(|it| it.unwrap().is_changed)
            );
            vec![started_at.elapsed(); GRANT_COUNT / 4]
        });
    }
    tasks.join_all().await.concat()
}

async fn run_closed_loop(client: &Client) -> Vec<Duration> {
    let (mut tasks, started_at) = (JoinSet::new(), Instant::now());
    for offset in 0..1_000 {
        let (client, mut latencies) = (client.clone(), Vec::new());
        tasks.spawn(async move {
            while started_at.elapsed() < Duration::from_secs(3) {
                latencies.push(time_check(client.clone(), offset + 1_000 * latencies.len()).await);
            }
            latencies
        });
    }
    tasks.join_all().await.concat()
}

/// Offers 5,000 checks/s and 1,000 writes/s. Returns the latencies of the checks.
async fn pause_each_node(client: &Client, cluster: &TemporaryCluster) -> Vec<Duration> {
    let (mut checks, mut writes) = (JoinSet::new(), JoinSet::new());
    let mut interval = tokio::time::interval(Duration::from_millis(1));
    for millisecond in 0..15_000 {
        interval.tick().await;
        let node = NodeId(1 + millisecond as u32 / 3_000);
        match millisecond % 3_000 {
            999 => cluster.pause_node(node).unwrap(),
            2_999 => cluster.resume_node(node).unwrap(),
            _ => {}
        }
        for offset in 0..5 {
            checks.spawn(time_check(client.clone(), 5 * millisecond + offset));
        }
        let client = client.clone();
        writes.spawn(
            async move { client.write(build_grant(GRANT_COUNT + millisecond)).await.unwrap() },
        );
    }
    writes.join_all().await;
    checks.join_all().await
}

async fn run_instant_herd(clients: &[Client]) -> Vec<Duration> {
    let (mut tasks, started_at) = (JoinSet::new(), Instant::now());
    for (offset, client) in clients.iter().cloned().enumerate() {
        tasks.spawn(async move {
            let working_set: Vec<_> =
                (0..256).map(|index| build_pair(offset + 1_000 * index)).collect();
            let restored = client.restore(&working_set).await;
            restored.heads.unwrap();
            assert!(restored.checks.into_iter().all(|it| it.unwrap().decision.role().is_some()));
            started_at.elapsed()
        });
    }
    tasks.join_all().await
}

#[tokio::main(worker_threads = 8)]
async fn run_scenario(name: &str, cluster: &TemporaryCluster) {
    let parts = load_parts(&ClientConfig::load(cluster.client_config_path()).unwrap());
    let options = ClientOptions { timeout: Duration::from_secs(30), coordinator: None };
    let client_count = if name == "herd" { HERD_CLIENT_COUNT } else { 1 };
    let clients: Vec<_> =
        (0..client_count).map(|_| Client::from_parts(parts.clone(), options).unwrap()).collect();
    let (started_at, initial_cpu) = (Instant::now(), read_cpu_microseconds());
    let mut latencies = match name {
        "load" => load_grants(&clients[0]).await,
        "closed" => run_closed_loop(&clients[0]).await,
        "pause" => pause_each_node(&clients[0], cluster).await,
        "herd" => run_instant_herd(&clients).await,
        _ => panic!("unknown scenario {name:?}"),
    };
    let count = latencies.len();
    let rate = count as f64 / started_at.elapsed().as_secs_f64();
    let cpu = (read_cpu_microseconds() - initial_cpu) as f64 / count as f64;
    latencies.sort();
    let percentiles = [500, 990, 999].map(|thousandths| latencies[count * thousandths / 1_000]);
    let mut statistics = Statistics::default();
    clients.iter().for_each(|client| statistics += client.statistics());
    println!(
        "{name}: {rate:.0}/s, CPU {cpu:.1} us each, p50/p99/p99.9 {percentiles:.1?}, max {:.1?}",
        latencies[count - 1]
    );
    println!("  {statistics:?}");
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    if arguments.first().is_some_and(|command| command == "node") {
        return run_node_process(arguments[2].as_ref()).unwrap();
    }
    let program = std::env::current_exe().unwrap();
    let cluster = TemporaryCluster::start(program, InitOptions::default()).unwrap();
    run_scenario("load", &cluster);
    arguments.iter().for_each(|name| run_scenario(name, &cluster));
}
