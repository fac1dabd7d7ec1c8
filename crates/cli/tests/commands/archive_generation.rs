//! Nodes that are added after a restore use the archive of the current generation.

use std::fs;

use freshledger_cluster::{InitOptions, PortReservation, Topology};
use freshledger_protocol::NodeId;

use crate::backup::{BACKUP, lose_all_disks, restore_and_start};
use crate::mock_s3::MockS3;
use crate::storage::start_cluster;
use crate::support::{TIMEOUT, TestCluster, wait_until};

fn read_archive_location(cluster: &TestCluster, node: u32) -> String {
    let config = cluster.read_file(&format!("nodes/{node}/node.toml"));
    let location = config.lines().find_map(|line| line.strip_prefix("directory = "));
    location.unwrap_or_default().trim_matches('"').to_owned()
}

/// Returns the `[[nodes]]` entries of one cell, with the first five of `ports`.
fn format_nodes(ports: impl Iterator<Item = u16>) -> String {
    let format_node =
        |(zone, port)| format!("[[nodes]]\naddress = '127.0.0.1:{port}'\nzone = '{zone}'\n");
    "aabbc".chars().zip(ports).map(format_node).collect()
}

#[test]
fn new_nodes_do_not_use_the_archive_of_the_lost_history() {
    let (archive, ports) = (tempfile::tempdir().unwrap(), PortReservation::new(30).unwrap());
    let original = archive.path().to_str().unwrap();
    let settings = format!("[storage.archive]\ndirectory = '{original}'").parse().unwrap();
    let options = InitOptions { shard_count: 2, settings, ..InitOptions::default() };
    let cluster = TestCluster::start_with_options(options);
    cluster.run_successfully(BACKUP);
    lose_all_disks(&cluster);
    restore_and_start(&cluster);
    let current = read_archive_location(&cluster, 6);
    assert!(current.starts_with(&format!("{original}/generation-")), "{current}");

    let mut first_ports = (ports.base_port()..).step_by(3);
    // A node would not create a subdirectory of another directory that is still empty.
    for (given, expected) in [
        (format!("{original}/"), current.clone()),
        (format!("{original}/other"), format!("{original}/other")),
    ] {
        let settings = format!("[settings.storage.archive]\ndirectory = '{given}'");
        cluster.write_file("cell.toml", format_nodes(&mut first_ports) + &settings);
        let mut topology = Topology::load(&cluster.path().join("cell.toml")).unwrap();
        topology.allows_other_archive = expected != current;
        for member in cluster.begin_move(Some(&topology), TIMEOUT).unwrap().1.members {
            assert_eq!(read_archive_location(&cluster, member.id.0), expected);
        }
        cluster.run_successfully("cluster add-cell --dir . --cancel");
    }

    // One configuration names the original location, and another is lost with its host.
    let config = cluster.read_file("nodes/6/node.toml");
    cluster.write_file("nodes/6/node.toml", config.replace(&current, original));
    cluster.kill_node(NodeId(7)).unwrap();
    fs::remove_dir_all(cluster.node_directory(NodeId(7))).unwrap();
    for command in ["add-learner --cell 0", "replace --node 7", "replace --node 6"] {
        let report = cluster.run_successfully(&format!("cluster {command} --dir ."));
        let node = report["id"].as_u64().unwrap() as u32;
        assert_eq!(read_archive_location(&cluster, node), current, "{command}");
    }
}

fn set_archive(cluster: &TestCluster, node: u32, directory: &std::path::Path) {
    let path = format!("nodes/{node}/node.toml");
    let config = cluster.read_file(&path);
    let config = config.split("[storage.archive]").next().unwrap();
    fs::create_dir_all(directory).unwrap();
    cluster.write_file(&path, format!("{config}[storage.archive]\ndirectory = {directory:?}\n"));
}

#[test]
fn new_nodes_do_not_inherit_an_archive_that_the_running_members_have_left() {
    let cluster = TestCluster::create(InitOptions { shard_count: 2, ..InitOptions::default() });
    let [old, new] = ["old", "new"].map(|name| cluster.path().join(name));
    (1..=5).for_each(|node| set_archive(&cluster, node, &new));
    cluster.start_stopped_nodes().unwrap();
    // These are the directory's copies after a move of the archive that changed only the hosts' files.
    (1..=5).for_each(|node| set_archive(&cluster, node, &old));
    cluster.kill_node(NodeId(1)).unwrap();
    let expect_refusal = |command: &str| {
        cluster.run_json(&format!("cluster {command} --dir .")).expect_error(2, "archive");
    };
    ["add-cell", "add-learner --cell 0", "replace --node 1"].into_iter().for_each(expect_refusal);
    (2..=5).for_each(|node| set_archive(&cluster, node, &new));
    ["add-cell", "replace --node 1"].into_iter().for_each(expect_refusal);
    set_archive(&cluster, 1, &new);
    cluster.run_successfully("cluster replace --dir . --node 1");
    assert_eq!(read_archive_location(&cluster, 6), new.to_str().unwrap());
}

#[test]
fn new_members_do_not_share_the_archive_that_one_member_has_for_itself() {
    let cluster = TestCluster::create(InitOptions { shard_count: 2, ..InitOptions::default() });
    let get_archive = |node| cluster.path().join(format!("archive-{node}"));
    (1..=5).for_each(|node| set_archive(&cluster, node, &get_archive(node)));
    cluster.start_stopped_nodes().unwrap();
    cluster.run_json("cluster add-cell --dir .").expect_error(2, "no common archive");
    cluster.kill_nodes(&[NodeId(1), NodeId(2)]).unwrap();
    fs::remove_dir_all(cluster.node_directory(NodeId(2))).unwrap();
    cluster.run_json("cluster replace --dir . --node 2").expect_error(2, "nodes/2/node.toml");
    cluster.run_successfully("cluster replace --dir . --node 1");
    assert_eq!(read_archive_location(&cluster, 6), get_archive(1).to_str().unwrap());
}

#[test]
fn new_cell_gets_another_archive_than_the_members_only_if_that_is_confirmed() {
    let cluster = TestCluster::create(InitOptions { shard_count: 2, ..InitOptions::default() });
    let [old, new] = ["old", "new"].map(|name| cluster.path().join(name));
    (1..=5).for_each(|node| set_archive(&cluster, node, &new));
    cluster.start_stopped_nodes().unwrap();
    // The topology file was written before the archive moved from `old` to `new`.
    let ports = PortReservation::new(15).unwrap();
    let nodes = format_nodes((ports.base_port()..).step_by(3));
    fs::create_dir(&old).unwrap();
    let settings = format!("[settings.storage.archive]\ndirectory = {old:?}");
    cluster.write_file("cell.toml", nodes + &settings);
    let command = "cluster add-cell --dir . --topology cell.toml";
    cluster.run_json(command).expect_error(2, "--other-archive");
    assert!(!cluster.node_directory(NodeId(6)).exists());
    cluster.run_successfully(&format!("{command} --other-archive"));
    assert_eq!(read_archive_location(&cluster, 6), old.to_str().unwrap());
}

#[test]
fn restored_nodes_refuse_an_s3_prefix_that_a_member_has_left() {
    let cluster = start_cluster(&MockS3::start().1);
    let wait_for_file = |name: &str, text: &str| {
        let path = cluster.path().join(name);
        wait_until(|| fs::read(&path).is_ok_and(|it| String::from_utf8_lossy(&it).contains(text)));
    };
    wait_for_file("nodes/1/data/archive-identity", "FLDGARCH");
    wait_for_file("nodes/1/data/archive-location", "ledger/prefix");
    cluster.run_successfully(BACKUP);
    let config = cluster.read_file("nodes/1/node.toml");
    cluster.stop_node(NodeId(1)).unwrap();
    cluster.write_file("nodes/1/node.toml", config.replace("ledger/prefix", "ledger/new"));
    cluster.start_node(NodeId(1)).unwrap();
    wait_for_file("nodes/1/data/archive-location", "ledger/new");
    lose_all_disks(&cluster);
    cluster.write_file("nodes/1/node.toml", config);
    restore_and_start(&cluster);
    (6..=10).for_each(|id| wait_for_file(&format!("nodes/{id}/node.log"), "archive moved away"));
}
