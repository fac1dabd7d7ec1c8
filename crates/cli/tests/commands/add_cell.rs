//! `cluster add-cell`, and everything that must outlive a move of shards.

use std::process::Stdio;
use std::time::{Duration, Instant};

use freshledger_client::ClientOptions;
use freshledger_cluster::{ClusterError, InitOptions, PortReservation};
use freshledger_protocol::limits::WRITE_LIFETIME_MS_MAX;
use freshledger_protocol::{
    Identifier, LeafRead, MovePhase, NodeId, ObjectKey, ShardId, SignedManifest,
};
use freshledger_transport::{PrivateKey, TextFile};
use serde_json::{Value, json};

use crate::backup::{BACKUP, lose_all_disks, restore_and_start};
use crate::changes::read_changes;
use crate::raw_connection::{fetch_node_metric, find_document};
use crate::storage::get_data_directory;
use crate::support::{
    TIMEOUT, TestCluster, build_command, copy_directory, list_field, open_client, wait_until,
};

const ADD_CELL: &str = "cluster add-cell --dir .";

fn list_stored_shards(cluster: &TestCluster, node: u32) -> Vec<u8> {
    let directory = get_data_directory(cluster, NodeId(node));
    (0..4).filter(|shard| directory.join(format!("shards/{shard:02}")).exists()).collect()
}

fn list_last_shard_documents(shard_count: u8) -> impl Iterator<Item = Identifier> {
    let documents = (0..).map(|index| Identifier::parse("document", format!("d{index}")).unwrap());
    let shard = ShardId(shard_count - 1);
    documents.filter(move |it| ObjectKey::for_document(it).compute_shard(shard_count) == shard)
}

fn count_cells(cluster: &TestCluster) -> usize {
    cluster.load_manifest().unwrap().cells.len()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn growth_to_fifteen_nodes_fails_no_call_and_keeps_old_files_valid() {
    let cluster = TestCluster::start();
    // Its shard moves twice, and the load does not write to it.
    let document = list_last_shard_documents(4).next().unwrap();
    cluster.run_script(&format!(
        "cluster add-learner --dir . --cell 0; \
         grant {document} user:ann editor; heads --save cursor"
    ));
    let check = format!("{document} user:ann --config reader.toml");
    let saved = cluster.run_successfully(&format!("check {check} --save-proof proof"));
    let [reader, reader_backup] = ["clients/reader", "reader"].map(|it| cluster.path().join(it));
    copy_directory(&reader, &reader_backup);

    let report = cluster.run_under_load(ADD_CELL).await;
    assert_eq!(list_field(&report["nodes"], "id"), [7, 8, 9, 10, 11]);
    assert_eq!(report["shards"], json!([2, 3]));
    assert_eq!(cluster.run_under_load(ADD_CELL).await["shards"], json!([3]));
    for (nodes, expected) in [(1..=6, &[0, 1][..]), (7..=11, &[2]), (12..=16, &[3])] {
        nodes.for_each(|node| wait_until(|| list_stored_shards(&cluster, node) == expected));
    }
    cluster.run_successfully(&format!("revoke {document} user:ann"));
    copy_directory(&reader_backup, &reader);
    assert_eq!(cluster.check_access(&check), "denied");
    let history = cluster.run_successfully(&format!("history {document}"));
    let changes = read_changes(&cluster, "--since cursor");
    assert_eq!([history, changes].map(|it| it.to_string().matches("user:ann").count()), [2, 1]);
    let nonce = saved["nonce"].as_str().unwrap();
    cluster.run_script(&format!("verify proof --nonce {nonce}; delete-account user:bob; audit"));

    cluster.simulate_power_loss();
    cluster.run_script("cluster up --dir .; cluster replace --dir . --node 12");
    assert_eq!(list_field(&cluster.read_status()["cells"], "active_replica_count"), [5; 3]);
    assert_eq!(list_stored_shards(&cluster, 1), [0, 1]);
    copy_directory(&reader_backup, &reader);
    assert_eq!(cluster.check_access(&format!("{check} --node 6")), "denied");
}

/// Runs `step`, and returns the directory to its state before the rename that ends the step.
fn interrupt_before_rename<T>(
    cluster: &TestCluster,
    step: impl FnOnce() -> Result<T, ClusterError>,
) {
    let previous = cluster.read_file("manifest");
    step().unwrap();
    cluster.write_file("manifest.next", cluster.read_file("manifest"));
    cluster.write_file("manifest", previous);
}

#[test]
fn move_resumes_after_each_step() {
    let cluster = TestCluster::start();
    let document = find_document(ShardId(3));
    let read_gauges = |node| {
        let names = ["move_phase", "move_outgoing_shards", "move_incoming_shards"];
        names.map(|name| fetch_node_metric(&cluster, NodeId(node), name).unwrap())
    };
    interrupt_before_rename(&cluster, || cluster.begin_move(None, TIMEOUT));
    cluster.run_json("cluster replace --dir . --node 1").expect_error(2, "add-cell");
    let (_, cell) = cluster.begin_move(None, TIMEOUT).unwrap();
    cluster.run_json("cluster replace --dir . --node 1").expect_error(2, "add-cell");
    cluster.run_script(&format!("grant {document} user:ann editor; cluster up --dir ."));
    let expected = json!({ "cell": 1, "shards": [2, 3], "is_handed_over": false });
    assert_eq!(cluster.read_status()["shard_move"], expected);
    assert_eq!([1, 6].map(read_gauges), [[1, 2, 0], [1, 0, 2]]);

    interrupt_before_rename(&cluster, || cluster.hand_over_shards(TIMEOUT));
    cluster.run_successfully(&format!("revoke {document} user:ann"));
    assert_eq!(cluster.read_status()["shard_move"]["is_handed_over"], true);
    cluster.run_json(&format!("{ADD_CELL} --cancel")).expect_error(2, "already signed");
    assert_eq!(cluster.begin_move(None, TIMEOUT).unwrap().1, cell);
    cluster.hand_over_shards(TIMEOUT).unwrap();

    // The old cell keeps its copies while the new one has no majority.
    cluster.kill_nodes(&[6, 7, 8].map(NodeId)).unwrap();
    assert!(matches!(cluster.finish_move(Duration::ZERO), Err(ClusterError::Timeout { .. })));
    assert!(!cluster.path().join("manifest.next").exists());
    assert_eq!(list_stored_shards(&cluster, 1), [0, 1, 2, 3]);
    cluster.start_local_members(&cell, cluster.launcher()).unwrap();
    let started_at = Instant::now();
    interrupt_before_rename(&cluster, || cluster.finish_move(TIMEOUT));
    // A lower bound, which holds at any speed: no expiry from the source cell outlives the move.
    assert!(started_at.elapsed() > Duration::from_millis(WRITE_LIFETIME_MS_MAX));
    // A resumed step repeats the check, although its manifest is signed.
    cluster.kill_nodes(&[6, 7, 8].map(NodeId)).unwrap();
    assert!(matches!(cluster.finish_move(Duration::ZERO), Err(ClusterError::Timeout { .. })));

    assert_eq!(cluster.run_successfully(ADD_CELL)["cell"], 1);
    assert_eq!(cluster.run_successfully(&format!("{ADD_CELL} --cells 2"))["cell"], 1);
    let status = cluster.read_status();
    assert_eq!([&status["manifest_version"], &status["shard_move"]], [&json!(4), &Value::Null]);
    assert_eq!(cluster.check_access(&format!("{document} user:ann")), "denied");
}

#[test]
fn move_resumes_after_kills_of_the_command_and_a_power_loss() {
    let cluster = TestCluster::start();
    for last_file in ["nodes/6/tls.pem", "nodes/6/data", "nodes/6/data/shards"] {
        let mut child =
            build_command(cluster.path(), ADD_CELL).stdout(Stdio::null()).spawn().unwrap();
        wait_until(|| cluster.path().join(last_file).exists());
        child.kill().and_then(|()| child.wait()).unwrap();
    }
    // The handover is signed, and no node has seen it.
    let manifest = cluster.load_manifest().unwrap();
    assert!(matches!(manifest.move_phase, MovePhase::Copying(_)));
    cluster.start_stopped_nodes().unwrap();
    let key = PrivateKey::load(&cluster.path().join("root.key")).unwrap().to_signing_key();
    let next = SignedManifest::new(manifest.hand_over_shards().unwrap(), &key);
    next.save(&cluster.path().join("manifest.next")).unwrap();
    cluster.simulate_power_loss();
    cluster.run_script(&format!("cluster up --dir .; {ADD_CELL}; audit"));
    assert_eq!(cluster.list_node_ids().unwrap(), Vec::from_iter((1..=10).map(NodeId)));
}

#[test]
fn check_of_cell_count_precedes_the_first_step() {
    let cluster = TestCluster::start();
    let output = build_command(cluster.path(), &format!("{ADD_CELL} --cells 3")).output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(2), "{stderr}");
    assert!(stderr.contains("2 cells, not 3"), "{stderr}");
    assert!(!cluster.load_manifest().unwrap().has_moves());
}

#[test]
fn topology_is_validated_and_a_canceled_cell_leaves_its_ids_unused() {
    let (cluster, ports) = (TestCluster::start(), PortReservation::new(15).unwrap());
    let add_cell = |zones: &str| {
        let nodes = zones.chars().zip(ports.base_port()..).map(|(zone, port)| {
            format!("[[nodes]]\naddress = '127.0.0.1:{port}'\nzone = '{zone}'\n")
        });
        cluster.write_file("cell.toml", String::from_iter(nodes));
        cluster.run_json(&format!("{ADD_CELL} --topology cell.toml"))
    };
    for (zones, expected) in [("aabb", "expected 5"), ("aaabc", "majority"), ("AAbbc", "case")] {
        add_cell(zones).expect_error(2, expected);
    }
    assert!(
        !cluster.path().join("manifest.next").exists() && !cluster.path().join("nodes/6").exists()
    );
    cluster.run_json(&format!("{ADD_CELL} --cancel")).expect_error(2, "no cell is copying");

    cluster.begin_move(None, TIMEOUT).unwrap();
    cluster.start_stopped_nodes().unwrap();
    add_cell("aabbc").expect_error(2, "other nodes");
    let report = cluster.run_successfully(&format!("{ADD_CELL} --cancel"));
    assert_eq!(report["discarded"], json!([6, 7, 8, 9, 10]));
    assert_eq!(cluster.find_pid(NodeId(6)).unwrap(), None);
    cluster.kill_nodes(&[NodeId(1), NodeId(2)]).unwrap();
    for _ in 0..2 {
        let report = add_cell("aabbc").expect_json(0);
        assert_eq!(list_field(&report["nodes"], "id"), [11, 12, 13, 14, 15]);
    }
    cluster.start_stopped_nodes().unwrap();
    wait_until(|| list_stored_shards(&cluster, 1) == [0, 1]);
}

#[test]
fn backups_from_before_and_after_a_move_are_restored_to_both_cells() {
    let cluster = TestCluster::start();
    let access = format!("{} user:ann", find_document(ShardId(3)));
    cluster.run_script(&format!("grant {access} editor; {BACKUP}; {ADD_CELL}"));
    lose_all_disks(&cluster);
    restore_and_start(&cluster);
    assert_eq!((cluster.check_access(&access), count_cells(&cluster)), ("editor".into(), 2));

    // The restore discards a cell that is still copying.
    cluster.begin_move(None, TIMEOUT).unwrap();
    cluster.run_script(&format!("revoke {access}; {BACKUP}"));
    lose_all_disks(&cluster);
    restore_and_start(&cluster);
    assert_eq!((cluster.check_access(&access), count_cells(&cluster)), ("denied".into(), 2));
    cluster.run_successfully("audit");
}

#[test]
fn unconfirmed_restore_leaves_a_copying_cell_unchanged() {
    let cluster = TestCluster::start();
    let (_, cell) = cluster.begin_move(None, TIMEOUT).unwrap();
    cluster.start_local_members(&cell, cluster.launcher()).unwrap();
    cluster.run_successfully(BACKUP);
    let read_state = || {
        let has_identity = cluster.path().join("nodes/6/tls.pem").exists();
        let removals = cluster.load_hosts().unwrap().removals;
        (cluster.find_pid(NodeId(6)).unwrap(), has_identity, Vec::from_iter(removals.into_keys()))
    };
    let expected = read_state();
    cluster.run_command("cluster restore --dir . --from backup").expect_error(2, "--yes");
    assert_eq!(read_state(), expected);

    lose_all_disks(&cluster);
    assert_eq!(restore_and_start(&cluster)["nodes"], json!([11, 12, 13, 14, 15]));
    assert_eq!(read_state(), (None, false, Vec::from_iter((1..=10).map(NodeId))));
}

/// A deleted file keeps its disk space while it is open.
fn has_open_file(cluster: &TestCluster, node: NodeId, path_part: &str) -> bool {
    let pid = cluster.find_pid(node).unwrap().unwrap();
    let descriptors = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten();
    let mut paths = descriptors.flat_map(|descriptor| descriptor.path().read_link());
    paths.any(|path| path.to_string_lossy().contains(path_part))
}

/// Starts a cluster that has archived a segment of shard 1.
pub(crate) fn start_with_archived_segment(archive_settings: &str) -> TestCluster {
    let cluster = start_with_archive(archive_settings);
    fill_archived_segment(&cluster);
    cluster
}

pub(crate) fn start_with_archive(archive_settings: &str) -> TestCluster {
    let settings = format!(
        "[storage]\ncheckpoint_interval_seconds = 1\nlocal_leaves_mib = 0\n{archive_settings}"
    );
    let settings = settings.parse().unwrap();
    let options = InitOptions { shard_count: 2, window: 1024, settings, ..InitOptions::default() };
    TestCluster::start_with_options(options)
}

pub(crate) fn fill_archived_segment(cluster: &TestCluster) {
    let documents = list_last_shard_documents(2);
    let rows = String::from_iter(documents.take(67_000).map(|it| format!("{it},user:a,editor\n")));
    cluster.write_file("table.csv", format!("document,principal,role\n{rows}"));
    cluster.run_successfully("import table.csv");
    for directory in (1..=5).map(|node| get_data_directory(cluster, NodeId(node))) {
        wait_until(|| !directory.join("shards/01/log/000000000000.leaves").exists());
    }
}

/// Moves shard 1, and reads its archived segment after the old cell has freed the shard.
async fn move_archived_segment(cluster: &TestCluster) {
    let read_cache_bytes =
        || fetch_node_metric(cluster, NodeId(1), "cache_resident_bytes").unwrap();
    let previous_cache_bytes = read_cache_bytes();
    cluster.run_successfully(ADD_CELL);
    (1..=5).for_each(|node| wait_until(|| list_stored_shards(cluster, node) == [0]));
    wait_until(|| read_cache_bytes() < previous_cache_bytes / 10);
    wait_until(|| !has_open_file(cluster, NodeId(1), "/shards/01/"));
    cluster.stop_node(NodeId(1)).unwrap();
    cluster.start_stopped_nodes().unwrap();
    assert_eq!(fetch_node_metric(cluster, NodeId(1), "archive_errors_total"), Some(0));
    for node in (6..=10).map(NodeId) {
        let options = ClientOptions { timeout: TIMEOUT, coordinator: Some(node) };
        let client = open_client(cluster.load_client_config(), options).await;
        let page = client.read_leaves(ShardId(1), LeafRead::Range { start: 0, count: 10 }).await;
        assert_eq!(page.unwrap().leaves.len(), 10);
    }
}

#[tokio::test]
async fn segments_of_a_default_archive_move_with_their_shard() {
    let cluster = start_with_archived_segment("");
    let name = format!("archive/{}/01", hex::encode(cluster.root_key().to_cluster_id().0));
    let rename_segments = |from, to| {
        for node in (1..=5).map(NodeId) {
            let path = get_data_directory(&cluster, node).join(&name).join("000000000000");
            std::fs::rename(path.with_extension(from), path.with_extension(to)).unwrap();
        }
    };
    // No handover is signed while the new cell lacks the segment, which it must not count as lost.
    rename_segments("leaves", "hidden");
    let (_, cell) = cluster.begin_move(None, TIMEOUT).unwrap();
    cluster.start_local_members(&cell, cluster.launcher()).unwrap();
    let expected = "1 of 1 shards are copied; old log segments to copy: 1";
    wait_until(|| list_field(&cluster.read_status()["nodes"], "detail")[5..] == [expected; 5]);
    // Longer than the delay between two queries for the peers' segments.
    assert!(cluster.hand_over_shards(Duration::from_secs(3)).is_err());
    assert!(!cluster.path().join("manifest.next").exists());
    assert!(!cluster.read_file("nodes/6/node.log").contains("no member holds"));
    rename_segments("hidden", "leaves");

    move_archived_segment(&cluster).await;
    assert!(!get_data_directory(&cluster, NodeId(1)).join(&name).exists());
    wait_until(|| get_data_directory(&cluster, NodeId(6)).join(&name).exists());
}

#[tokio::test]
async fn shared_archive_keeps_the_segments_of_a_moved_shard() {
    let directory = tempfile::tempdir().unwrap();
    let cluster =
        start_with_archived_segment(&format!("archive.directory = {:?}", directory.path()));
    move_archived_segment(&cluster).await;
    let report =
        cluster.run_successfully(&format!("audit --archive {}", directory.path().display()));
    assert_eq!(report["archived_leaf_count"], 65_536);
}

#[test]
fn state_from_before_a_move_does_not_report_the_moved_shard() {
    let cluster = start_with_archived_segment("");
    let archive = get_data_directory(&cluster, NodeId(1)).join("archive");
    let command = format!("audit --archive {} --state audit-state", archive.display());
    assert_eq!(cluster.run_successfully(&command)["archived_leaf_count"], 65_536);
    cluster.run_successfully(ADD_CELL);
    let name = format!("{}/01", hex::encode(cluster.root_key().to_cluster_id().0));
    wait_until(|| !archive.join(&name).exists());
    assert_eq!(cluster.run_successfully(&command)["unverified_leaf_count"], 65_536);
}
