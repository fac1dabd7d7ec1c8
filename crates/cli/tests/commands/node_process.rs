//! A node's monitoring endpoints, log output and data directory.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Read};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use freshledger_cluster::InitOptions;
use freshledger_protocol::{NodeId, encode};
use freshledger_transport::{CERTIFICATE_VALIDITY_DEFAULT, PrivateKey, TextFile};

use crate::raw_connection::{NODE, fetch_endpoint, fetch_metric, load_credential};
use crate::support::{TIMEOUT, TestCluster, wait_until};

fn create_cluster() -> TestCluster {
    TestCluster::create(InitOptions { shard_count: 2, ..InitOptions::default() })
}

#[track_caller]
fn wait_for_endpoint(cluster: &TestCluster, path: &str, expected_code: u16, expected_body: &str) {
    wait_until(|| {
        fetch_endpoint(cluster, NODE, path).ok() == Some((expected_code, expected_body.into()))
    });
}

fn read_files(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| read_files(&entry.unwrap().path())).collect(),
        Err(_) => [(path.to_owned(), fs::read(path).unwrap())].into(),
    }
}

/// Runs [`NODE`] with the data directory of `owner` in `other`, and expects a refusal.
#[track_caller]
fn expect_refused_directory(
    cluster: &TestCluster,
    other: &TestCluster,
    owner: NodeId,
    expected_text: &str,
) {
    let path = other.load_node_config(owner).unwrap().data_directory;
    let config = cluster.read_file("nodes/1/node.toml").replace("\"data\"", &format!("{path:?}"));
    cluster.write_file("nodes/1/wrong.toml", config);
    let expected_text = format!("data_directory {path:?}: {expected_text}");
    cluster.run_command("node --config nodes/1/wrong.toml").expect_error(2, &expected_text);
}

#[test]
fn node_is_healthy_alone_and_ready_only_with_a_majority() {
    let cluster = create_cluster();
    cluster.start_node(NODE).unwrap();
    wait_for_endpoint(&cluster, "/health", 200, "healthy\n");
    wait_for_endpoint(&cluster, "/ready", 503, "2 replicas are not active\n");
    wait_for_endpoint(&cluster, "/other", 404, "");
    wait_until(|| fetch_metric(&cluster, "replica_active{shard=\"1\"}") == Some(0));
    cluster.start_stopped_nodes().unwrap();
    wait_for_endpoint(&cluster, "/ready", 200, "ready\n");
    wait_until(|| fetch_metric(&cluster, "replica_active{shard=\"1\"}") == Some(1));
}

#[test]
fn idle_monitoring_connection_is_closed() {
    let cluster = create_cluster();
    cluster.start_node(NODE).unwrap();
    wait_for_endpoint(&cluster, "/health", 200, "healthy\n");
    let address = cluster.load_node_config(NODE).unwrap().metrics_listen_address;
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!(stream.read(&mut [0]).unwrap(), 0);
}

#[test]
fn health_check_does_not_wait_for_the_timeout_of_idle_connections() {
    let cluster = create_cluster();
    cluster.start_node(NODE).unwrap();
    wait_for_endpoint(&cluster, "/health", 200, "healthy\n");
    let address = cluster.load_node_config(NODE).unwrap().metrics_listen_address;
    // No attempt can succeed if it needs a connection to time out. A busy machine takes further ones.
    let connection_timeout = Duration::from_secs(5);
    wait_until(|| {
        let start = std::time::Instant::now();
        let streams = Vec::from_iter((0..5 * 64 + 1).map(|_| TcpStream::connect(address).unwrap()));
        wait_for_endpoint(&cluster, "/health", 200, "healthy\n");
        let is_open = |stream: &&TcpStream| {
            stream.set_nonblocking(true).unwrap();
            stream.peek(&mut [0]).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
        };
        let open_count = streams.iter().filter(is_open).count();
        (48..64).contains(&open_count) && start.elapsed() < connection_timeout
    });
}

#[test]
fn metrics_report_disk_space_and_the_certificate_in_use() {
    let start_time = UNIX_EPOCH.elapsed().unwrap();
    let cluster = create_cluster();
    let wait_for_expiry = |validity: Duration| {
        let end_time = UNIX_EPOCH.elapsed().unwrap();
        let expected =
            Some((start_time + validity).as_secs())..=Some((end_time + validity).as_secs());
        wait_until(|| expected.contains(&fetch_metric(&cluster, "tls_expiry_timestamp_seconds")));
    };
    cluster.start_node(NODE).unwrap();
    wait_for_expiry(CERTIFICATE_VALIDITY_DEFAULT);
    cluster.run_command("cluster renew-certificates --dir . --validity 48h").expect_code(0);
    wait_for_expiry(Duration::from_hours(48));
    cluster.write_file("nodes/1/tls.pem", "truncated");
    wait_until(|| cluster.read_file("nodes/1/node.log").contains("keeping the previous TLS"));
    wait_for_expiry(Duration::from_hours(48));
    wait_until(|| {
        let expected = Some(1)..fetch_metric(&cluster, "disk_size_bytes");
        expected.contains(&fetch_metric(&cluster, "disk_free_bytes"))
    });
}

#[test]
fn logs_metrics_and_errors_hold_no_secret_and_no_identifier() {
    let cluster = create_cluster();
    let enable_tracing = |command: &mut Command| _ = command.env("FRESHLEDGER_LOG", "trace");
    cluster.start_nodes(&[NODE], cluster.launcher(), enable_tracing).unwrap();
    cluster.start_stopped_nodes().unwrap();
    cluster.run_successfully("grant private-document link:private-token-0123 viewer --node 1");
    cluster.run_json("delete private-document --node 1 --config reader.toml").expect_code(2);
    cluster.run_successfully("credential revoke writer --dir .");
    cluster.wait_until_unauthorized("heads --node 1");
    let mut output = fetch_endpoint(&cluster, NODE, "/metrics").unwrap().1;
    cluster.stop_node(NODE).unwrap();
    let log = cluster.read_file("nodes/1/node.log");
    assert!(log.contains("node started") && log.contains("node stopped"));
    assert!(log.lines().all(|line| serde_json::from_str::<serde_json::Value>(line).is_ok()));
    output += &log;
    output +=
        &cluster.run_command("node --config nodes/1/signing.key").expect_error(2, "line 1").stderr;

    let signing_key =
        encode(&PrivateKey::load(&cluster.path().join("nodes/1/signing.key")).unwrap());
    let credentials =
        ["admin", "writer", "reader"].map(|name| encode(&load_credential(&cluster, name)));
    let identity = cluster.read_file("nodes/1/tls.pem");
    let tls_key = identity.lines().skip_while(|line| !line.contains("PRIVATE KEY")).nth(1).unwrap();
    let mut secrets = ["private-document", "private-token", tls_key].map(String::from).to_vec();
    for bytes in credentials.iter().chain([&signing_key]) {
        let suffix = &bytes[bytes.len() - 16..];
        secrets.extend([hex::encode(suffix), format!("{suffix:?}").replace(['[', ']'], "")]);
    }
    assert_eq!(secrets.iter().find(|secret| output.contains(*secret)), None);
}

#[test]
fn node_serves_with_a_full_or_closed_log_output() {
    let cluster = create_cluster();
    let (reader, writer) = io::pipe().unwrap();
    let mut filler = writer.try_clone().unwrap();
    // The thread blocks on the full pipe, and ends when the reader is closed.
    std::thread::spawn(move || io::copy(&mut io::repeat(0), &mut filler));
    let run_node = |role: &str| {
        let redirect_log = |command: &mut Command| _ = command.stderr(writer.try_clone().unwrap());
        cluster.start_nodes(&[NODE], cluster.launcher(), redirect_log).unwrap();
        cluster.start_stopped_nodes().unwrap();
        cluster.run_successfully(&format!("grant plan user:alice {role} --node 1"));
        assert_eq!(cluster.check_access("plan user:alice --node 1"), role);
        cluster.stop_node(NODE).unwrap();
    };
    run_node("viewer");
    drop(reader);
    run_node("editor");
}

#[test]
fn data_directory_of_a_running_process_is_refused() {
    let cluster = TestCluster::start();
    cluster.stop_node(NODE).unwrap();
    expect_refused_directory(&cluster, &cluster, NodeId(2), "another process uses it");
    cluster.run_successfully("grant plan user:alice editor --node 2");
}

#[test]
fn data_directory_of_another_node_or_cluster_is_refused_before_the_mark_or_a_shard_changes() {
    let (cluster, other) = (TestCluster::start(), create_cluster());
    cluster.run_successfully("grant plan user:alice editor --node 2");
    cluster.stop_all_nodes().unwrap();
    let runtime_directory = cluster.load_node_config(NODE).unwrap().runtime_directory;
    let paths = [runtime_directory, cluster.path().join("nodes/2/data/shards")];
    let read_all_files = || paths.each_ref().map(|path| read_files(path));
    let expected = read_all_files();
    expect_refused_directory(&cluster, &cluster, NodeId(2), "the data directory belongs to node 2");
    expect_refused_directory(
        &cluster,
        &other,
        NODE,
        "the data directory belongs to another cluster",
    );
    assert!(read_all_files() == expected);
    assert!(!other.path().join("nodes/1/data/shards").exists());
    cluster.start_stopped_nodes().unwrap();
    assert_eq!(cluster.check_access("plan user:alice --node 2"), "editor");
}
