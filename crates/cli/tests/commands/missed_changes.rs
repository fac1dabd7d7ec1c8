//! Cells that were down during a change, and commands that must hear from them.

use std::fs;
use std::ops::RangeInclusive;

use freshledger_protocol::NodeId;

use crate::backup_cut::start_two_cells;
use crate::support::{TestCluster, list_field, wait_until};

fn kill_nodes(cluster: &TestCluster, ids: RangeInclusive<u32>) {
    cluster.kill_nodes(&Vec::from_iter(ids.map(NodeId))).unwrap();
}

fn start_nodes(cluster: &TestCluster, ids: RangeInclusive<u32>) {
    ids.for_each(|id| cluster.start_node(NodeId(id)).unwrap());
}

#[test]
fn status_names_the_nodes_with_an_older_manifest_and_the_command_that_repairs_them() {
    let cluster = start_two_cells();
    kill_nodes(&cluster, 1..=5);
    cluster.run_successfully("cluster replace --dir . --node 6");
    cluster.start_stopped_nodes().unwrap();
    let count_older_nodes = || {
        let status = cluster.read_status();
        list_field(&status["nodes"], "has_older_manifest").iter().filter(|it| ***it == true).count()
    };
    wait_until(|| count_older_nodes() == 5);
    let expected = "nodes 1, 2, 3, 4, 5: their manifest is OLDER than version 2; if that persists, \
                    `cluster add-cell --cells 2` installs it";
    wait_until(|| cluster.run_command("cluster status --dir .").stdout.contains(expected));
    cluster.run_successfully("cluster add-cell --dir . --cells 2");
    wait_until(|| list_field(&cluster.read_status()["nodes"], "manifest_version") == [2; 10]);
    assert_eq!(count_older_nodes(), 0);
}

#[test]
fn learner_gets_no_id_that_only_a_stopped_cell_knows() {
    let cluster = start_two_cells();
    let old_manifest = cluster.read_file("manifest");
    kill_nodes(&cluster, 1..=5);
    assert_eq!(cluster.run_successfully("cluster replace --dir . --node 6")["id"], 11);
    kill_nodes(&cluster, 7..=11);
    start_nodes(&cluster, 1..=5);
    wait_until(|| cluster.read_status()["cells"][0]["active_replica_count"] == 5);
    cluster.write_file("manifest", old_manifest);
    fs::remove_dir_all(cluster.node_directory(NodeId(11))).unwrap();

    cluster.run_command("cluster add-learner --dir . --cell 0 --timeout 5s").expect_code(3);
    assert!(!cluster.node_directory(NodeId(11)).exists());
    start_nodes(&cluster, 7..=10);
    cluster.run_json("cluster add-learner --dir . --cell 0").expect_error(2, "newer manifest");
}
