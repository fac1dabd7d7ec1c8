//! Archiving, rebuilds and repairs of stored data.

use std::fs;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use freshledger_client::{Client, ClientOptions};
use freshledger_cluster::InitOptions;
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{Head, Identifier, LeafRead, NodeId, Principal, ShardId, encode};
use freshledger_wire::ReplicaState;
use futures_util::future::join_all;
use rustix::fs::{Advice, CWD, Mode, fadvise, mkfifoat};

use crate::raw_connection::{RawConnection, build_request, fetch_node_metric};
use crate::support::{TIMEOUT, TestCluster, copy_directory, open_client, wait_until};

const NODE: NodeId = NodeId(1);
/// Fills the first log segment, and moves the duplicate window past it.
const SEALING_ROW_COUNT: usize = 70_000;

pub(crate) fn start_cluster(storage_settings: &str) -> TestCluster {
    let settings =
        format!("[storage]\ncheckpoint_interval_seconds = 1\n{storage_settings}").parse().unwrap();
    TestCluster::start_with_options(InitOptions {
        shard_count: 1,
        window: 4096,
        settings,
        ..InitOptions::default()
    })
}

pub(crate) fn import_documents(cluster: &TestCluster, document_count: usize) {
    let rows: String =
        (0..document_count).map(|index| format!("d{index},user:a,editor\n")).collect();
    cluster.write_file("table.csv", format!("document,principal,role\n{rows}"));
    cluster.run_successfully("import table.csv");
}

pub(crate) fn get_data_directory(cluster: &TestCluster, node: NodeId) -> PathBuf {
    cluster.load_node_config(node).unwrap().data_directory
}

pub(crate) fn get_archived_path(cluster: &TestCluster, node: NodeId) -> PathBuf {
    let cluster_id = hex::encode(cluster.load_client_config().root_key.to_cluster_id().0);
    get_data_directory(cluster, node).join(format!("archive/{cluster_id}/00/000000000000.leaves"))
}

/// Waits until `node` would restart at `head`. The cache metrics cannot show that: they change when
/// the pages are written, which is before the rename of the checkpoint file commits them.
pub(crate) fn wait_until_checkpointed(cluster: &TestCluster, node: NodeId, head: &Head) {
    let name = format!("shards/{:02}/state/checkpoint", head.shard.0);
    let (path, expected) = (get_data_directory(cluster, node).join(name), encode(head));
    wait_until(|| fs::read(&path).unwrap().windows(expected.len()).any(|bytes| bytes == expected));
}

/// A node reads what the kernel has cached without a disk reader thread.
pub(crate) fn evict_file(path: &Path) {
    fadvise(fs::File::open(path).unwrap(), 0, None, Advice::DontNeed).unwrap();
}

/// The peers keep running, so that the node needs a snapshot. A restarted peer would load the old
/// Raft entries from its WAL, and send those.
fn wipe_node(cluster: &TestCluster, node: NodeId) {
    cluster.stop_node(node).unwrap();
    fs::remove_dir_all(get_data_directory(cluster, node)).unwrap();
}

/// Flips one bit in each 4 KiB block after the first, in place.
fn corrupt_file(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    bytes.iter_mut().skip(4096 + 100).step_by(4096).for_each(|byte| *byte ^= 1);
    fs::File::options().write(true).open(path).unwrap().write_all_at(&bytes, 0).unwrap();
}

fn run_with_client<T>(cluster: &TestCluster, operation: impl AsyncFnOnce(Client) -> T) -> T {
    let options = ClientOptions { timeout: TIMEOUT, coordinator: Some(NODE) };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async {
        operation(open_client(cluster.load_client_config(), options).await).await
    })
}

/// Adds [`SEALING_ROW_COUNT`] leaves without reading an earlier one.
pub(crate) fn fill_segment(cluster: &TestCluster) {
    run_with_client(cluster, async |client| {
        // Few documents keep the state small, so that a snapshot is much shorter than a backfill.
        let client = &client;
        let workers = (0..500).map(|worker| async move {
            let document = Identifier::parse("document", format!("d{worker}")).unwrap();
            for _ in 0..SEALING_ROW_COUNT / 500 {
                client.revoke(&document, &Principal::Anyone).await.unwrap();
            }
        });
        join_all(workers).await;
    });
}

#[test]
fn wiped_node_refills_its_archive_and_proves_a_head_from_an_archived_segment() {
    let cluster =
        start_cluster("local_leaves_mib = 0\nbackup_horizon_days = 0\nscrub_interval_seconds = 2");
    for document in ["a", "b", "c"] {
        cluster.run_successfully(&format!("grant {document} user:a owner"));
    }
    let head_file = cluster.load_client_config().head_file;
    let old_heads = fs::read(&head_file).unwrap();
    cluster.run_successfully("revoke a user:a");
    import_documents(&cluster, SEALING_ROW_COUNT);
    for node in (1..=5).map(NodeId) {
        let log_directory = get_data_directory(&cluster, node).join("shards/00/log");
        wait_until(|| !log_directory.join("000000000000.leaves").exists());
    }

    wipe_node(&cluster, NODE);
    cluster.start_stopped_nodes().unwrap();
    wait_until(|| {
        run_with_client(&cluster, async |client| client.get_node_status(NODE).await.unwrap())
            .missing_segment_count
            == 0
    });
    let expected = fs::read(get_archived_path(&cluster, NodeId(2))).unwrap();
    let archived_path = get_archived_path(&cluster, NODE);
    let is_archive_intact = || fs::read(&archived_path).is_ok_and(|bytes| bytes == expected);
    let local_path = get_data_directory(&cluster, NODE).join("shards/00/log/000000000000.hashes");
    wait_until(|| is_archive_intact() && !local_path.exists());

    corrupt_file(&archived_path);
    wait_until(|| is_archive_intact() && !local_path.exists());

    fs::write(&head_file, old_heads).unwrap();
    assert_eq!(cluster.check_access(&format!("a user:a --node {NODE}")), "denied");
    assert_eq!(cluster.check_access(&format!("d69999 user:a --node {NODE}")), "editor");
    let read = LeafRead::Range { start: 65_000, count: 1000 };
    let page = run_with_client(&cluster, async |client| client.read_leaves(ShardId(0), read).await);
    assert_eq!(page.unwrap().leaves.len(), 1000);
}

#[test]
fn node_with_corrupt_state_pages_heals_while_it_runs() {
    let cluster = start_cluster("");
    let pages_path = get_data_directory(&cluster, NODE).join("shards/00/state/pages");
    import_documents(&cluster, 2000);
    wait_until(|| pages_path.metadata().unwrap().len() > 100_000);
    cluster.stop_node(NODE).unwrap();
    corrupt_file(&pages_path);
    cluster.start_stopped_nodes().unwrap();
    let pid = cluster.find_pid(NODE).unwrap();

    cluster.run_successfully("revoke d7 user:a");
    assert_eq!(cluster.check_access(&format!("d7 user:a --node {NODE}")), "denied");
    assert_eq!(cluster.check_access(&format!("d8 user:a --node {NODE}")), "editor");
    assert_eq!(cluster.find_pid(NODE).unwrap(), pid);
}

#[test]
fn node_stops_and_recovers_after_its_directory_is_restored_while_it_is_paused() {
    let cluster = TestCluster::start_one_shard();
    let (data_directory, backup) =
        (get_data_directory(&cluster, NODE), cluster.path().join("backup"));
    cluster.run_successfully("grant a user:a owner");
    cluster.stop_node(NODE).unwrap();
    copy_directory(&data_directory, &backup);
    cluster.start_stopped_nodes().unwrap();

    cluster.pause_node(NODE).unwrap();
    fs::rename(&data_directory, cluster.path().join("replaced")).unwrap();
    fs::rename(&backup, &data_directory).unwrap();
    cluster.resume_node(NODE).unwrap();
    cluster.run_successfully("revoke a user:a");
    wait_until(|| cluster.find_pid(NODE).unwrap().is_none());
    let log = fs::read_to_string(cluster.node_log_path(NODE)).unwrap();
    assert!(
        log.lines().any(|line| line.contains("node stopped") && line.contains(".wal")),
        "{log}"
    );

    cluster.start_stopped_nodes().unwrap();
    assert_eq!(cluster.check_access(&format!("a user:a --node {NODE}")), "denied");
}

#[test]
fn consecutive_wipes_of_active_nodes_lose_no_log_segment() {
    // The rate limit keeps a backfill in progress while the next nodes are wiped.
    let cluster = start_cluster("transfer_mib_per_second = 1");
    fill_segment(&cluster);
    let get_segment_path =
        |node| get_data_directory(&cluster, NodeId(node)).join("shards/00/log/000000000000.leaves");
    let expected = fs::read(get_segment_path(NODE.0)).unwrap();
    let has_segment = |node| fs::read(get_segment_path(node)).is_ok_and(|bytes| bytes == expected);

    for wiped_nodes in [&[1, 2][..], &[3, 4], &[5]] {
        wiped_nodes.iter().for_each(|&node| wipe_node(&cluster, NodeId(node)));
        assert!((1..=5).any(has_segment), "wiping nodes {wiped_nodes:?} destroyed the last copy");
        cluster.start_stopped_nodes().unwrap();
        let tolerated_failure_count =
            cluster.get_status().unwrap().cells[0].tolerated_failure_count;
        assert!(tolerated_failure_count < (1..=5).filter(|&node| has_segment(node)).count());
    }
    wait_until(|| (1..=5).all(has_segment));
}

#[test]
fn segments_stay_local_while_the_archive_is_unmounted() {
    let directory = tempfile::tempdir().unwrap();
    let [mount_point, device] = ["mount", "device"].map(|name| directory.path().join(name));
    fs::create_dir(&mount_point).unwrap();
    let cluster =
        start_cluster(&format!("local_leaves_mib = 0\narchive.directory = {mount_point:?}"));
    fs::rename(&mount_point, &device).unwrap();
    fs::create_dir(&mount_point).unwrap();
    import_documents(&cluster, SEALING_ROW_COUNT);
    let has_segment = |node| {
        get_data_directory(&cluster, node).join("shards/00/log/000000000000.leaves").exists()
    };
    let nodes = [1, 2, 3, 4, 5].map(NodeId);
    let count_errors = |node| fetch_node_metric(&cluster, node, "archive_errors_total");
    for (node, error_count) in nodes.map(|node| (node, count_errors(node))) {
        wait_until(|| count_errors(node) > error_count || !has_segment(node));
        assert!(has_segment(node));
    }

    // The rename fails if a node has written below the mount point.
    fs::rename(&device, &mount_point).unwrap();
    wait_until(|| !nodes.into_iter().any(has_segment));
    let report = cluster.run_successfully(&format!("audit --archive {}", mount_point.display()));
    assert_eq!(report["archived_leaf_count"], 65_536);
}

#[test]
fn scrub_repairs_the_wal_and_the_manifest_of_an_idle_majority() {
    let cluster = start_cluster("scrub_interval_seconds = 1");
    cluster.run_script("grant a user:a owner; grant a user:b owner; revoke a user:a");
    let nodes = [1, 2, 3].map(NodeId);
    for node in nodes {
        let config = cluster.load_node_config(node).unwrap();
        let segments = config.data_directory.join("wal").read_dir().unwrap();
        let segment_path = segments.map(|entry| entry.unwrap().path()).min().unwrap();
        for path in [&segment_path, &config.manifest_file] {
            // A regular truncation may remove the segment first.
            let file = fs::File::options().write(true).open(path);
            file.iter().for_each(|file| file.write_all_at(b"damage", 40).unwrap());
        }
        let is_manifest_intact =
            || !fs::read_to_string(&config.manifest_file).unwrap().contains("damage");
        wait_until(|| !segment_path.exists() && is_manifest_intact());
    }
    cluster.kill_nodes(&nodes).unwrap();
    cluster.start_stopped_nodes().unwrap();
    assert_eq!(cluster.check_access(&format!("a user:a --node {NODE}")), "denied");
    assert!(!fs::read_to_string(cluster.node_log_path(NODE)).unwrap().contains("WAL is unusable"));
}

#[test]
fn node_is_not_active_while_it_could_not_restart_from_its_key_or_configuration() {
    let cluster = start_cluster("scrub_interval_seconds = 1");
    let config = cluster.load_node_config(NODE).unwrap();
    let is_active = || {
        let status = run_with_client(&cluster, async |client| client.get_node_status(NODE).await);
        status.unwrap().replicas[0].state == ReplicaState::Active
    };
    for path in
        [config.signing_key_file.unwrap(), config.tls_identity_file, cluster.node_config_path(NODE)]
    {
        let original = fs::read(&path).unwrap();
        fs::write(&path, &original[..20]).unwrap();
        wait_until(|| !is_active());
        assert_eq!(fs::read(&path).unwrap(), original[..20]);
        wait_until(|| {
            let status = cluster.get_status().unwrap();
            let detail = status.nodes[0].detail.as_deref().unwrap_or_default();
            status.cells[0].tolerated_failure_count == 1 && detail.contains("its files")
        });
        fs::write(&path, original).unwrap();
        wait_until(is_active);
    }
}

#[test]
fn archive_read_ends_when_its_client_disconnects() {
    let cluster = start_cluster("local_leaves_mib = 0");
    import_documents(&cluster, SEALING_ROW_COUNT);
    let local_path = get_data_directory(&cluster, NODE).join("shards/00/log/000000000000.leaves");
    wait_until(|| !local_path.exists());
    // Without its index the segment is scanned, and a named pipe shows how far.
    let path = get_archived_path(&cluster, NODE);
    let segment = fs::read(&path).unwrap();
    fs::remove_dir_all(path.parent().unwrap()).unwrap();
    fs::create_dir(path.parent().unwrap()).unwrap();
    mkfifoat(CWD, &path, Mode::RWXU).unwrap();

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut pipe = runtime.block_on(async {
        let mut connection = RawConnection::open(&cluster, NODE, "reader").await;
        let leaf_read = Some(LeafRead::Range { start: 0, count: 1 });
        let request = ShardRequest { leaf_read, ..ShardRequest::new(ShardId(0), 0) };
        let (sender, open_pipe) = tokio::sync::oneshot::channel();
        std::thread::spawn(|| sender.send(fs::File::create(path).unwrap()));
        tokio::select! {
            response = connection.run_request(build_request(vec![request])) => panic!("{response:?}"),
            pipe = open_pipe => pipe.unwrap(),
        }
    });
    wait_until(|| fetch_node_metric(&cluster, NODE, "client_connections") == Some(0));
    assert_eq!(pipe.write_all(&segment).unwrap_err().kind(), ErrorKind::BrokenPipe);
}
