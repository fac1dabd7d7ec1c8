//! An earlier state of a move never certifies again.

use freshledger_protocol::{NodeId, ShardId, SignedManifest};
use freshledger_transport::{PrivateKey, TextFile};

use crate::lost_disks::{power_off_hosts, recover_cells};
use crate::raw_connection::{fetch_node_metric, find_document};
use crate::support::{TIMEOUT, TestCluster, copy_directory, list_field, wait_until};

const SOURCE_NODES: [NodeId; 5] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];
const NEW_NODES: [NodeId; 5] = [NodeId(6), NodeId(7), NodeId(8), NodeId(9), NodeId(10)];

#[test]
fn formatted_data_that_is_copied_again_undoes_no_revocation() {
    let (cluster, document) = (TestCluster::start(), find_document(ShardId(3)));
    cluster.run_successfully(&format!("grant {document} anyone editor"));
    cluster.begin_move(None, TIMEOUT).unwrap();
    let copying_manifest =
        std::fs::read(cluster.node_directory(NodeId(6)).join("manifest")).unwrap();
    let copy_disks = |source: &str, destination: &str| {
        for directory in NEW_NODES.map(|node| cluster.node_directory(node)) {
            copy_directory(&directory.join(source), &directory.join(destination));
        }
    };
    let start_nodes = || NEW_NODES.iter().for_each(|node| cluster.start_node(*node).unwrap());
    copy_disks("data", "formatted");
    start_nodes();
    cluster.hand_over_shards(TIMEOUT).unwrap();
    cluster.run_successfully(&format!("revoke {document} anyone"));
    power_off_hosts(&cluster, &NEW_NODES);
    copy_disks("data", "current");

    for has_copying_manifest in [false, true] {
        copy_disks("formatted", "data");
        for node in NEW_NODES.into_iter().filter(|_| has_copying_manifest) {
            std::fs::write(cluster.node_directory(node).join("manifest"), &copying_manifest)
                .unwrap();
        }
        start_nodes();
        wait_until(|| cluster.read_status()["nodes"][9]["manifest_version"] == 3);
        let check = format!("check {document} anyone --config reader.toml --timeout 4s");
        cluster.run_command(&check).expect_code(3);
        wait_until(|| cluster.read_status()["nodes"][9]["state"] == "waiting");
        power_off_hosts(&cluster, &NEW_NODES);
    }

    copy_disks("current", "data");
    start_nodes();
    cluster.wait_until_active(TIMEOUT).unwrap();
    cluster.run_command(&format!("check {document} anyone --config reader.toml")).expect_code(1);
}

#[test]
fn new_cell_that_copied_writes_which_its_source_lost_does_not_take_over() {
    let (cluster, document) = (TestCluster::start(), find_document(ShardId(3)));
    let (survivors, lost_nodes) = ([1, 2].map(NodeId), [3, 4, 5].map(NodeId));
    let restart_empty = |nodes: &[NodeId]| {
        cluster.kill_nodes(nodes).unwrap();
        for node in nodes {
            std::fs::remove_dir_all(cluster.load_node_config(*node).unwrap().data_directory)
                .unwrap();
        }
        nodes.iter().for_each(|node| cluster.start_node(*node).unwrap());
    };
    let get_new_states = || {
        list_field(&cluster.read_status()["nodes"], "state")[5..]
            .iter()
            .map(|it| it.as_str().unwrap().to_owned())
            .collect::<Vec<_>>()
    };
    cluster.run_successfully(&format!("grant {document} anyone editor --node 1"));
    cluster.begin_move(None, TIMEOUT).unwrap();
    cluster.start_stopped_nodes().unwrap();
    cluster.run_command("credential issue lost --role writer --dir .").expect_code(0);
    wait_until(|| get_new_states() == ["catching_up"; 5]);

    cluster.kill_nodes(&survivors).unwrap();
    let grant_lost = |index| {
        let command =
            format!("grant {document} user:{index} viewer --config clients/lost/client.toml");
        cluster.run_successfully(&command)["size"].as_u64()
    };
    let lost_size = (0..8).map(grant_lost).max().unwrap();
    let size_metric = r#"replica_size{shard="3"}"#;
    wait_until(|| {
        NEW_NODES.iter().all(|it| fetch_node_metric(&cluster, *it, size_metric) == lost_size)
    });
    restart_empty(&lost_nodes);
    recover_cells(&cluster, "0", "");
    cluster.run_successfully(&format!("revoke {document} anyone"));
    assert!(NEW_NODES.iter().all(|node| cluster.find_pid(*node).unwrap().is_none()));
    cluster.run_successfully("cluster add-cell --dir .");
    cluster.run_command(&format!("check {document} anyone --config reader.toml")).expect_code(1);
}

#[test]
fn source_that_loses_three_disks_during_its_handover_recovers_with_the_new_cell() {
    let (cluster, document) = (TestCluster::start(), find_document(ShardId(3)));
    cluster.run_successfully(&format!("grant {document} anyone editor"));
    for node in [1, 2] {
        cluster.run_successfully(&format!("document-status {document} --node {node}"));
    }
    cluster.begin_move(None, TIMEOUT).unwrap();
    cluster.start_stopped_nodes().unwrap();
    cluster.wait_until_active(TIMEOUT).unwrap();
    // The source's hosts fail after they have stored the handover, and before they seal a shard.
    let root_key = PrivateKey::load(&cluster.path().join("root.key")).unwrap().to_signing_key();
    let manifest = cluster.load_manifest().unwrap().hand_over_shards().unwrap();
    let handover = SignedManifest::new(manifest, &root_key);
    power_off_hosts(&cluster, &SOURCE_NODES);
    handover.save(&cluster.path().join("manifest")).unwrap();
    for node in SOURCE_NODES {
        handover.save(&cluster.node_directory(node).join("manifest")).unwrap();
    }
    for node in &SOURCE_NODES[2..] {
        std::fs::remove_dir_all(cluster.load_node_config(*node).unwrap().data_directory).unwrap();
    }
    SOURCE_NODES.iter().for_each(|node| cluster.start_node(*node).unwrap());
    wait_until(|| cluster.read_status()["nodes"][4]["state"] == "waiting");
    cluster.run_command("cluster recover --dir . --cell 0").expect_error(2, "pass --cell 0,1");
    recover_cells(&cluster, "0,1", "");
    let kept_document = find_document(ShardId(0));
    cluster.run_command(&format!("check {kept_document} anyone --timeout 60s")).expect_code(1);
    let output = cluster.run_command("cluster add-cell --dir . --cells 2 --timeout 60s");
    assert_ne!(output.code, Some(3), "the move does not end");
    output.expect_code(0);
    cluster.run_successfully(&format!("check {document} anyone"));

    // The source's copy outlasts the recovery, in which the new cell might have lost its only disk.
    let source_copy = cluster.path().join("nodes/11/data/shards/03");
    assert!(source_copy.join("state/checkpoint").exists());
    cluster.run_successfully("cluster recover --dir . --confirm");
    wait_until(|| !source_copy.exists());
}
