//! Data directories that are restored or exchanged while the runtime directories stay.

use std::fs;
use std::path::{Path, PathBuf};

use freshledger_protocol::{Identity, NodeId, Signed, encode};
use freshledger_transport::TextFile;
use serde_json::json;

use crate::hosts::{lose_voters, wait_for_ready_spare};
use crate::lost_disks::power_off_hosts;
use crate::support::{
    TIMEOUT, TestCluster, build_command, collect_output, copy_directory, list_field, wait_until,
};

const MAJORITY: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const MINORITY: [NodeId; 2] = [NodeId(4), NodeId(5)];

/// Stops all nodes, calls `change` with the data directory and the backup directory of each node of
/// [`MAJORITY`], and starts those nodes.
fn restart_majority(cluster: &TestCluster, change: impl Fn(PathBuf, PathBuf)) {
    cluster.kill_nodes(&cluster.list_node_ids().unwrap()).unwrap();
    for node in MAJORITY {
        let data_directory = cluster.load_node_config(node).unwrap().data_directory;
        change(data_directory.clone(), data_directory.with_extension("backup"));
        cluster.start_node(node).unwrap();
    }
}

#[track_caller]
fn start_minority_and_expect_no_answer(cluster: &TestCluster) {
    MINORITY.into_iter().for_each(|node| cluster.start_node(node).unwrap());
    wait_until(|| {
        let nodes = &cluster.read_status()["nodes"];
        nodes[0]["waiting_for"] == json!([2, 3]) || list_field(nodes, "state") == ["active"; 5]
    });
    // This client has no stored head, so it cannot detect a rollback by itself.
    cluster.run_command("check plan user:alice --config reader.toml --timeout 2s").expect_code(3);
}

#[test]
fn three_restored_disks_certify_nothing_after_a_second_restore_or_a_reboot() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_successfully("grant plan user:alice editor");
    restart_majority(&cluster, |data, backup| copy_directory(&data, &backup));
    cluster.run_successfully("revoke plan user:alice");
    for _ in 0..2 {
        restart_majority(&cluster, |data, backup| copy_directory(&backup, &data));
        start_minority_and_expect_no_answer(&cluster);
    }
    cluster.simulate_power_loss();
    restart_majority(&cluster, |_, _| {});
    start_minority_and_expect_no_answer(&cluster);
}

/// The cluster's whole directory, and so every host's volume, from a time when Alice had access.
struct Snapshot(tempfile::TempDir);

impl Snapshot {
    /// Leaves the nodes stopped.
    fn create(cluster: &TestCluster) -> Self {
        cluster.run_successfully("grant plan user:alice editor");
        cluster.stop_all_nodes().unwrap();
        let directory = tempfile::tempdir().unwrap();
        copy_directory(cluster.path(), &directory.path().join("cluster"));
        Self(directory)
    }

    fn restore_volumes(&self, cluster: &TestCluster) {
        cluster.stop_all_nodes().unwrap();
        copy_directory(&self.0.path().join("cluster"), cluster.path());
    }
}

/// Starts the voters, of which the first three must count as damaged.
#[track_caller]
fn start_voters_and_expect_no_answer(cluster: &TestCluster, host_directory: Option<&Path>) {
    let mut command = build_command(cluster.path(), "cluster up --dir . --timeout 1s");
    collect_output(command.envs(host_directory.map(|it| ("FRESHLEDGER_HOST_DIRECTORY", it))));
    wait_until(|| {
        let nodes = &cluster.read_status()["nodes"];
        list_field(nodes, "waiting_for")[..3].iter().all(|it| **it != json!([]))
            || nodes[0]["state"] == "active"
    });
    cluster.run_command("check plan user:alice --config reader.toml --timeout 5s").expect_code(3);
    for node in MAJORITY {
        let log = cluster.read_file(&format!("nodes/{node}/node.log"));
        assert!(log.contains("data_directory is old"), "{log}");
    }
}

#[test]
fn restored_disk_is_noticed_after_its_host_has_run_under_a_later_identity() {
    let cluster = TestCluster::start_one_shard();
    let snapshot = Snapshot::create(&cluster);
    cluster.run_script(
        "cluster up --dir .; revoke plan user:alice; cluster add-spare --dir . --cell 0 --zone a",
    );
    wait_for_ready_spare(&cluster);
    lose_voters(&cluster, &[1]);
    cluster.start_node(NodeId(1)).unwrap();
    wait_for_ready_spare(&cluster);
    // The proof must outlast a process of the earlier identity.
    for _ in 0..2 {
        power_off_hosts(&cluster, &MINORITY);
        snapshot.restore_volumes(&cluster);
        start_voters_and_expect_no_answer(&cluster, None);
    }
}

#[test]
fn disks_from_before_a_recovery_are_noticed_and_with_a_host_directory_even_after_a_reboot() {
    let (cluster, host_directory) = (TestCluster::start_one_shard(), tempfile::tempdir().unwrap());
    let snapshot = Snapshot::create(&cluster);
    let arguments =
        format!("cluster recover --dir . --cell 0 --yes --timeout {}s", TIMEOUT.as_secs());
    let mut command = build_command(cluster.path(), &arguments);
    collect_output(command.env("FRESHLEDGER_HOST_DIRECTORY", host_directory.path())).expect_code(0);
    cluster.run_successfully("revoke plan user:alice");
    snapshot.restore_volumes(&cluster);
    start_voters_and_expect_no_answer(&cluster, None);

    cluster.simulate_power_loss();
    snapshot.restore_volumes(&cluster);
    start_voters_and_expect_no_answer(&cluster, Some(host_directory.path()));
}

#[test]
fn fence_of_a_later_identity_stops_an_earlier_one() {
    let cluster = TestCluster::start_one_shard();
    cluster.stop_node(NodeId(1)).unwrap();
    let directory = cluster.node_directory(NodeId(1));
    let identity =
        Signed::<Identity>::load(&directory.join("identities/2000001/identity")).unwrap();
    let public_key = encode(&identity.get_unverified().member.public_key);
    fs::write(directory.join("node-2000001.fenced"), public_key).unwrap();
    cluster.run_json("cluster up --dir .").expect_error(3, "fenced on another disk");
}
