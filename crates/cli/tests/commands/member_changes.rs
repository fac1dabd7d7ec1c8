//! `replace` after a restore, and beside damage.

use freshledger_cluster::SuccessorOptions;
use freshledger_protocol::NodeId;

use crate::backup::{BACKUP, lose_all_disks, restore_and_start};
use crate::hosts::{list_hosts_of_role, lose_voters};
use crate::storage::start_cluster;
use crate::support::{TIMEOUT, TestCluster, list_field, wait_until};

#[test]
fn replacement_of_a_node_that_a_restore_has_retired_is_refused() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_script(&format!("grant plan user:alice editor; {BACKUP}"));
    lose_all_disks(&cluster);
    restore_and_start(&cluster);
    cluster
        .run_json("cluster replace --dir . --node 2")
        .expect_error(2, "a restore has replaced node 2 by node 7");
    for _ in 0..2 {
        assert_eq!(cluster.run_successfully("cluster replace --dir . --node 7")["id"], 11);
    }
}

#[test]
fn report_does_not_ask_to_clear_the_host_whose_address_the_successor_has() {
    let cluster = TestCluster::start_one_shard();
    let address = cluster.load_node_config(NodeId(1)).unwrap().listen_address;
    cluster.kill_node(NodeId(1)).unwrap();
    // The directory then has no trace of a local process, as for a node on another host.
    let (directory, config) =
        (cluster.node_directory(NodeId(1)), cluster.read_file("nodes/1/node.toml"));
    std::fs::remove_dir_all(&directory).and_then(|()| std::fs::create_dir(&directory)).unwrap();
    cluster.write_file("nodes/1/node.toml", config);
    let command = format!("cluster replace --dir . --node 1 --address {address} --timeout 2m");
    let stdout = cluster.run_command(&command).expect_code(0).stdout;
    assert!(
        !stdout.contains("On the host") && stdout.contains("Node 6 has the address"),
        "{stdout}"
    );
}

#[test]
fn repeated_replacement_refuses_a_learner_that_it_does_not_promote() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_successfully("cluster add-learner --dir . --cell 0");
    cluster.begin_replacement(NodeId(1), &SuccessorOptions::default(), TIMEOUT).unwrap();
    let command = "cluster replace --dir . --node 1 --learner 6";
    let expected = "node 7, which does not promote learner 6";
    cluster.run_json(command).expect_error(2, expected);

    // The operator may have moved the successor's configuration to its host.
    let config = cluster.read_file("nodes/7/node.toml");
    std::fs::remove_file(cluster.node_config_path(NodeId(7))).unwrap();
    cluster.run_json(command).expect_error(2, expected);
    cluster.write_file("nodes/7/node.toml", config);
    assert_eq!(cluster.run_successfully("cluster replace --dir . --node 1")["id"], 7);
}

#[test]
fn two_members_with_a_damaged_key_are_replaced() {
    let cluster = start_cluster("scrub_interval_seconds = 1");
    cluster.run_successfully("grant plan user:alice editor");
    (1..=2).for_each(|node| cluster.write_file(&format!("nodes/{node}/signing.key"), [0; 64]));
    wait_until(|| list_field(&cluster.read_status()["nodes"], "state")[..2] == ["backfilling"; 2]);
    cluster.run_script("cluster replace --dir . --node 1; cluster replace --dir . --node 2");
    wait_until(|| list_field(&cluster.read_status()["nodes"], "state") == ["active"; 5]);
    assert_eq!(cluster.check_access("plan user:alice --node 7"), "editor");
}

#[test]
fn successors_of_a_replacement_and_a_restore_keep_the_interface_of_the_metrics() {
    let cluster = TestCluster::start_one_shard();
    let setting = "metrics_listen_address = \"127.0.0.";
    let config = cluster.read_file("nodes/1/node.toml");
    cluster.write_file(
        "nodes/1/node.toml",
        config.replace(&format!("{setting}1"), &format!("{setting}2")),
    );
    let get_metrics_ip = |node| {
        cluster.load_node_config(NodeId(node)).unwrap().metrics_listen_address.ip().to_string()
    };
    cluster.run_script(&format!("cluster replace --dir . --node 1; {BACKUP}"));
    assert_eq!(get_metrics_ip(6), "127.0.0.2");
    lose_all_disks(&cluster);
    restore_and_start(&cluster);
    assert_eq!((7..=11).filter(|node| get_metrics_ip(*node) == "127.0.0.2").count(), 1);
}

#[test]
fn voter_that_returns_with_only_its_later_identities_is_replaced() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_successfully("cluster add-spare --dir . --cell 0 --zone c");
    lose_voters(&cluster, &[5]);
    cluster.run_successfully("cluster add-spare --dir . --cell 0 --zone a");
    cluster.kill_node(NodeId(6)).unwrap();
    std::fs::remove_dir_all(cluster.node_directory(NodeId(6)).join("identities/6")).unwrap();
    cluster.start_node(NodeId(6)).unwrap();
    wait_until(|| list_hosts_of_role(&cluster, "voter").contains(&7));
}
