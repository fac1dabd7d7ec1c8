//! Archives that a node must not trust.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use freshledger_cluster::InitOptions;
use freshledger_protocol::NodeId;
use rustix::fs::{CWD, Mode, mkfifoat};

use crate::raw_connection::fetch_node_metric;
use crate::storage::{
    fill_segment, get_archived_path, get_data_directory, import_documents, start_cluster,
};
use crate::support::{TestCluster, compile_library, copy_directory, wait_until};

const NODES: [NodeId; 5] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];

fn has_local_segment(cluster: &TestCluster, node: NodeId, segment: u64) -> bool {
    get_data_directory(cluster, node).join(format!("shards/00/log/{segment:012}.leaves")).exists()
}

#[test]
fn segments_stay_local_while_an_unmount_exposes_an_outdated_copy_of_the_archive() {
    let directory = tempfile::tempdir().unwrap();
    let [mount_point, outdated, volume] =
        ["mount", "outdated", "volume"].map(|name| directory.path().join(name));
    fs::create_dir(&mount_point).unwrap();
    let cluster =
        start_cluster(&format!("local_leaves_mib = 0\narchive.directory = {mount_point:?}"));
    let is_archived =
        |segment| NODES.iter().all(|&node| !has_local_segment(&cluster, node, segment));
    copy_directory(&mount_point, &outdated);
    import_documents(&cluster, 70_000);
    wait_until(|| is_archived(0));

    fs::rename(&mount_point, &volume).unwrap();
    fs::rename(&outdated, &mount_point).unwrap();
    cluster.stop_node(NODES[0]).unwrap();
    cluster.start_stopped_nodes().unwrap();
    fill_segment(&cluster);
    for node in NODES {
        let read_log = || fs::read_to_string(cluster.node_log_path(node)).unwrap();
        let is_refusal = |line: &str| line.contains("cannot archive") && line.contains("outdated");
        wait_until(|| read_log().lines().any(is_refusal) || !has_local_segment(&cluster, node, 1));
        assert!(has_local_segment(&cluster, node, 1));
        wait_until(|| fetch_node_metric(&cluster, node, "missing_segments") == Some(1));
    }

    fs::rename(&mount_point, &outdated).unwrap();
    fs::rename(&volume, &mount_point).unwrap();
    wait_until(|| is_archived(1));
    let report = cluster.run_successfully(&format!("audit --archive {}", mount_point.display()));
    assert_eq!(report["archived_leaf_count"], 131_072);
}

/// Answers one request as an empty object store, which refuses each upload if `is_conditional`.
fn answer_s3_request(mut stream: &TcpStream, is_conditional: bool) -> std::io::Result<()> {
    let mut reader = BufReader::new(stream);
    let lines = reader.by_ref().lines().map_while(Result::ok);
    let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    std::io::copy(&mut reader.take(length.unwrap_or(0)), &mut std::io::sink())?;
    let has_line = |prefix| head.iter().any(|line| line.starts_with(prefix));
    let status = match has_line("PUT") {
        true if is_conditional && has_line("if-none-match: *") => "412 Precondition Failed",
        true => "200 OK",
        false => "404 Not Found",
    };
    write!(stream, "HTTP/1.1 {status}\r\netag: 1\r\ncontent-length: 0\r\nconnection: close\r\n\r\n")
}

#[test]
fn store_that_ignores_conditional_writes_is_refused_at_start() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let settings = format!(
        "[storage.archive.s3]\nurl = 's3://ledger/prefix'\n[storage.archive.s3.options]\n\
         endpoint = 'http://{}'\nallow_http = 'true'\naccess_key_id = 'a'\nsecret_access_key = 'b'",
        listener.local_addr().unwrap()
    );
    let is_conditional = Arc::new(AtomicBool::new(true));
    let is_server_conditional = is_conditional.clone();
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let _ = answer_s3_request(&stream, is_server_conditional.load(Relaxed));
        }
    });
    let settings = settings.parse().unwrap();
    let cluster = TestCluster::start_with_options(InitOptions {
        shard_count: 1,
        settings,
        ..InitOptions::default()
    });
    cluster.stop_node(NODES[0]).unwrap();

    is_conditional.store(false, Relaxed);
    let _ = cluster.start_node(NODES[0]);
    wait_until(|| cluster.find_pid(NODES[0]).unwrap().is_none());
    cluster.run_command("node --config nodes/1/node.toml").expect_error(3, "If-None-Match");
    cluster.run_successfully("grant plan user:alice editor");
}

#[test]
fn node_starts_while_its_archive_directory_hangs() {
    let cluster = start_cluster("");
    cluster.run_successfully("grant plan user:alice editor");
    let identity_path =
        get_archived_path(&cluster, NODES[0]).ancestors().nth(2).unwrap().join("identity");
    wait_until(|| identity_path.exists());
    cluster.stop_node(NODES[0]).unwrap();
    fs::remove_file(&identity_path).unwrap();
    // Opening a named pipe without a writer blocks, like a read from a hung mount.
    mkfifoat(CWD, &identity_path, Mode::RWXU).unwrap();
    cluster.start_node(NODES[0]).unwrap();
    assert_eq!(cluster.check_access("plan user:alice --node 1"), "editor");
}

#[cfg(target_os = "linux")]
#[test]
fn clock_that_is_40_days_ahead_removes_no_hashes() {
    let (cluster, node) = (start_cluster("local_leaves_mib = 0"), NODES[1]);
    let library_path = compile_library(&cluster, "shifted_clock");
    fill_segment(&cluster);
    wait_until(|| !has_local_segment(&cluster, node, 0));
    cluster.stop_node(node).unwrap();
    let shift_clock = |command: &mut std::process::Command| {
        command
            .env("LD_PRELOAD", &library_path)
            .env("CLOCK_SHIFT_SECONDS", (40 * 86_400).to_string());
    };
    cluster.start_nodes(&[node], cluster.launcher(), shift_clock).unwrap();
    fill_segment(&cluster);
    // The node's first retention pass has ended before the one that removes these leaves.
    let log_directory = get_data_directory(&cluster, node).join("shards/00/log");
    wait_until(|| log_directory.join("000000000002.leaves").exists());
    wait_until(|| !has_local_segment(&cluster, node, 1));
    assert!(log_directory.join("000000000000.hashes").exists());
}
