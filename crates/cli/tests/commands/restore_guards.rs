//! What `cluster restore` refuses, and what an interrupted one leaves behind.

use std::fs;
use std::net::TcpListener;
use std::path::Path;

use freshledger_cluster::SuccessorOptions;
use freshledger_protocol::NodeId;
use freshledger_server::ArchiveSettings;

use crate::backup::{BACKUP, lose_all_disks, restore_and_start};
use crate::support::{TIMEOUT, TestCluster, build_command, copy_directory};

const RESTORE: &str = "cluster restore --dir . --from backup --yes";

fn set_archive(cluster: &TestCluster, nodes: impl IntoIterator<Item = u32>, directory: &str) {
    for path in nodes.into_iter().map(|node| format!("nodes/{node}/node.toml")) {
        let config = cluster.read_file(&path);
        let config = config.split("[storage.archive]").next().unwrap();
        cluster
            .write_file(&path, format!("{config}[storage.archive]\ndirectory = {directory:?}\n"));
    }
}

fn set_data_directories(cluster: &TestCluster, volume: &Path) {
    for node in 1..=5 {
        let (path, directory) = (format!("nodes/{node}/node.toml"), volume.join(node.to_string()));
        cluster.write_file(
            &path,
            cluster.read_file(&path).replace("\"data\"", &format!("{directory:?}")),
        );
    }
}

fn read_archive(cluster: &TestCluster, node: NodeId) -> String {
    match cluster.load_node_config(node).unwrap().storage.archive {
        Some(ArchiveSettings::Directory(path)) => path.to_str().unwrap().to_owned(),
        archive => panic!("archive is {archive:?}"),
    }
}

/// Runs a restore that fails after it has built the members, and before its commit.
fn fail_restore_before_commit(cluster: &TestCluster) {
    run_with_blocked_commit(cluster, || {
        cluster.run_command(RESTORE).expect_error(2, "1/signing.key");
    });
}

/// Calls `task` while no restore can commit.
fn run_with_blocked_commit(cluster: &TestCluster, task: impl FnOnce()) {
    let path = cluster.path().join("nodes/1/signing.key");
    fs::rename(&path, path.with_extension("saved")).and_then(|()| fs::create_dir(&path)).unwrap();
    task();
    fs::remove_dir(&path).and_then(|()| fs::rename(path.with_extension("saved"), &path)).unwrap();
}

#[test]
fn node_that_does_not_answer_counts_as_stopped_only_if_it_is_named_as_destroyed() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(&format!("grant plan user:bob editor; {BACKUP}"));
    cluster.run_command(&format!("{RESTORE} --destroyed 1,2,3,4,5")).expect_error(2, "is running");
    lose_all_disks(&cluster);
    // The kernel of a host whose node is paused also accepts connections.
    let listeners = [2, 4].map(|node| {
        TcpListener::bind(cluster.load_node_config(NodeId(node)).unwrap().listen_address).unwrap()
    });
    cluster.run_command(RESTORE).expect_error(2, "pass --destroyed 2,4 ");
    cluster.run_command(&format!("{RESTORE} --destroyed 2")).expect_error(2, "--destroyed 4 ");
    cluster
        .run_command(&format!("{RESTORE} --destroyed 2,4,9"))
        .expect_error(2, "9 is not a member");
    assert_eq!(cluster.load_manifest().unwrap().version, 1);
    cluster.run_command(&format!("{RESTORE} --destroyed 2,4")).expect_code(0);
    drop(listeners);
    cluster.start_stopped_nodes().unwrap();
    assert_eq!(cluster.check_access("plan user:bob"), "editor");
}

#[test]
fn two_restores_from_one_state_of_the_directory_use_different_archives() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(&format!("cluster add-learner --dir . --cell 0; {BACKUP}"));
    lose_all_disks(&cluster);
    let (scratch, archive) = (tempfile::tempdir().unwrap(), cluster.path().join("archive"));
    set_archive(&cluster, 1..=6, archive.to_str().unwrap());
    fail_restore_before_commit(&cluster);
    let saved_path = scratch.path().join("saved");
    copy_directory(cluster.path(), &saved_path);
    let [first, second] = [(); 2].map(|()| {
        copy_directory(&saved_path, cluster.path());
        cluster.run_command(RESTORE).expect_code(0);
        let location = read_archive(&cluster, NodeId(6));
        assert!((7..=11).all(|node| read_archive(&cluster, NodeId(node)) == location));
        location
    });
    assert_ne!(first, second);
}

#[test]
fn new_node_does_not_start_on_the_data_of_an_abandoned_restore() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(&format!("grant plan user:bob editor; {BACKUP}; revoke plan user:bob"));
    cluster.stop_all_nodes().unwrap();
    let rename_data = |source: &str, destination: &str| {
        for directory in (1..=5).map(|node| cluster.node_directory(NodeId(node))) {
            fs::rename(directory.join(source), directory.join(destination)).unwrap();
        }
    };
    rename_data("data", "moved");
    fail_restore_before_commit(&cluster);
    rename_data("moved", "data");
    cluster.run_successfully("cluster up --dir .");

    for (node, command) in [(6, "replace --node 2"), (7, "add-learner --cell 0")] {
        let command = format!("cluster {command} --dir .");
        let output = cluster.run_json(&command).expect_error(2, &format!("nodes/{node}/data"));
        output.expect_error(2, "move it away");
        fs::remove_dir_all(cluster.node_directory(NodeId(node)).join("data")).unwrap();
        assert_eq!(cluster.run_successfully(&command)["id"], node);
        assert_eq!(cluster.check_access(&format!("plan user:bob --node {node}")), "denied");
    }
}

#[test]
fn restore_refuses_an_archive_that_the_members_did_not_use_at_the_last_backup() {
    let cluster = TestCluster::start_one_shard();
    // The copies now name a location that the running members do not use.
    set_archive(&cluster, 1..=5, cluster.path().join("old").to_str().unwrap());
    cluster.run_successfully(BACKUP);
    lose_all_disks(&cluster);
    cluster.run_command(RESTORE).expect_error(2, "last ran with another archive");

    let current = cluster.path().join("current").to_str().unwrap().to_owned();
    set_archive(&cluster, 1..=5, &current);
    cluster.run_command(RESTORE).expect_code(0);
    assert!(read_archive(&cluster, NodeId(6)).starts_with(&current));
}

#[test]
fn interrupted_restore_into_custom_data_directories_can_be_repeated() {
    let (cluster, volume) = (TestCluster::start_one_shard(), tempfile::tempdir().unwrap());
    cluster.run_script(&format!("grant plan user:bob editor; {BACKUP}"));
    lose_all_disks(&cluster);
    set_data_directories(&cluster, volume.path());
    fail_restore_before_commit(&cluster);
    assert!(volume.path().join("1/shards").exists());
    cluster.run_command(RESTORE).expect_code(0);
    // The data of a complete restore is real.
    cluster.run_command(RESTORE).expect_error(2, "is not empty");
    cluster.start_stopped_nodes().unwrap();
    assert_eq!(cluster.check_access("plan user:bob"), "editor");
}

#[test]
fn restore_ends_an_unfinished_promotion() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(&format!(
        "cluster add-learner --dir . --cell 0; grant plan user:bob editor; {BACKUP}"
    ));
    let options = SuccessorOptions { learner: Some(NodeId(6)), ..SuccessorOptions::default() };
    cluster.begin_replacement(NodeId(1), &options, TIMEOUT).unwrap();
    cluster.stop_all_nodes().unwrap();
    (1..=6).for_each(|node| {
        fs::remove_dir_all(cluster.path().join(format!("nodes/{node}/data"))).unwrap()
    });
    restore_and_start(&cluster);
    assert_eq!(cluster.list_node_ids().unwrap(), [8, 9, 10, 11, 12].map(NodeId));
    assert_eq!(cluster.check_access("plan user:bob"), "editor");
}

#[test]
fn restore_that_is_killed_at_its_first_file_in_a_custom_data_directory_can_be_repeated() {
    let (cluster, volume) = (TestCluster::start_one_shard(), tempfile::tempdir().unwrap());
    cluster.run_script(&format!("grant plan user:bob editor; {BACKUP}"));
    lose_all_disks(&cluster);
    set_data_directories(&cluster, volume.path());
    let directory = volume.path().join("1");
    let has_file = || fs::read_dir(&directory).is_ok_and(|mut entries| entries.next().is_some());
    run_with_blocked_commit(&cluster, || {
        let mut process = build_command(cluster.path(), RESTORE).spawn().unwrap();
        // A sleep would skip the marker's write. The result must be right after any later kill too.
        while !has_file() && process.try_wait().unwrap().is_none() {}
        process.kill().and_then(|()| process.wait()).unwrap();
    });
    assert!(has_file());
    cluster.run_command(RESTORE).expect_code(0);
    cluster.start_stopped_nodes().unwrap();
    assert_eq!(cluster.check_access("plan user:bob"), "editor");
}
