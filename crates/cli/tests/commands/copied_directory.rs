//! Commands on a cluster directory that was copied or moved.

use std::fs;
use std::path::Path;

use freshledger_client::ClientConfig;
use freshledger_cluster::ClusterDirectory;
use freshledger_protocol::NodeId;

use crate::support::{TIMEOUT, TestCluster, copy_directory, list_field, run_command};

const COMMANDS: [&str; 7] = [
    "cluster up",
    "cluster status",
    "cluster restart",
    "cluster replace --node 1",
    "cluster renew-certificates",
    "credential issue app --role reader",
    "credential revoke reader",
];

/// Stops the nodes that a defect lets a command start from the copy.
struct DirectoryCopy(tempfile::TempDir);

impl DirectoryCopy {
    fn new(cluster: &TestCluster) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut nodes = cluster.list_node_ids().unwrap();
        nodes.retain(|node| cluster.find_pid(*node).unwrap().is_some());
        // `cp` fails if a node removes a file under it.
        nodes.iter().for_each(|node| cluster.pause_node(*node).unwrap());
        copy_directory(cluster.path(), directory.path());
        nodes.iter().for_each(|node| cluster.resume_node(*node).unwrap());
        Self(directory)
    }
}

impl Drop for DirectoryCopy {
    fn drop(&mut self) {
        run_command(self.0.path(), "cluster down --dir .");
    }
}

#[track_caller]
fn expect_refusals(directory: &Path, expected_text: &str) {
    for command in COMMANDS {
        run_command(directory, &format!("{command} --dir .")).expect_error(2, expected_text);
    }
}

#[test]
fn copy_of_a_running_cluster_is_refused() {
    let cluster = TestCluster::start_one_shard();
    let (copy, old_status) = (DirectoryCopy::new(&cluster), cluster.read_status());
    let path = copy.0.path();
    expect_refusals(path, &format!("is a copy of {:?}", cluster.path()));
    run_command(path, "cluster down --dir .").expect_error(2, "is a copy of");
    run_command(path, "node --config nodes/1/node.toml").expect_error(2, "another directory");

    // Nodes of the first release record no owner.
    for node in cluster.list_node_ids().unwrap() {
        fs::remove_file(cluster.load_node_config(node).unwrap().runtime_directory.join("owner"))
            .unwrap();
    }
    expect_refusals(path, "already running from another directory");
    let status = cluster.read_status();
    assert_eq!(list_field(&status["nodes"], "pid"), list_field(&old_status["nodes"], "pid"));
    cluster.run_successfully("heads --config reader.toml");
}

#[test]
fn copy_of_a_stopped_cluster_leaves_the_runtime_marks_of_the_original() {
    let cluster = TestCluster::start_one_shard();
    cluster.stop_all_nodes().unwrap();
    let mark_path = cluster.load_node_config(NodeId(1)).unwrap().runtime_directory.join("mark");
    let (copy, expected) = (DirectoryCopy::new(&cluster), fs::read(&mark_path).unwrap());
    expect_refusals(copy.0.path(), "is a copy of");
    run_command(copy.0.path(), "node --config nodes/1/node.toml").expect_error(2, "is a copy of");
    assert_eq!(fs::read(&mark_path).unwrap(), expected);
}

#[test]
fn directory_moved_under_its_nodes_is_refused_until_they_are_stopped() {
    let parent = tempfile::tempdir().unwrap();
    let (cluster, path) = (TestCluster::start_one_shard(), parent.path().join("moved"));
    cluster.run_successfully("grant plan user:alice editor");
    fs::rename(cluster.path(), &path).unwrap();
    expect_refusals(&path, "the directory was moved");
    run_command(&path, "cluster down --dir .").expect_code(0);

    let moved = ClusterDirectory::open(&path).unwrap();
    assert_eq!(moved.start_all_nodes(cluster.launcher(), TIMEOUT).unwrap(), 5);
    run_command(&path, "cluster status --dir .").expect_code(0);
    run_command(&path, "check plan user:alice --timeout 2m").expect_code(0);
}

#[test]
fn client_configuration_is_refused_in_a_copy_and_works_by_itself() {
    let cluster = TestCluster::start_one_shard();
    let copy = DirectoryCopy::new(&cluster);
    for config in ["client.toml", "admin.toml", "clients/writer/client.toml"] {
        let command = format!("grant plan user:alice editor --config {config}");
        run_command(copy.0.path(), &command).expect_error(2, "is a copy of");
    }
    assert!(ClientConfig::load(copy.0.path().join("reader.toml")).is_err());
    assert_eq!(cluster.check_access("plan user:alice"), "denied");

    let app_directory = tempfile::tempdir().unwrap();
    copy_directory(&copy.0.path().join("clients/writer"), app_directory.path());
    run_command(app_directory.path(), "grant plan user:alice viewer --timeout 2m").expect_code(0);
    fs::remove_dir_all(copy.0.path().join("nodes")).unwrap();
    run_command(copy.0.path(), "grant plan user:alice editor --timeout 2m").expect_code(0);
    assert_eq!(cluster.check_access("plan user:alice"), "editor");
}
