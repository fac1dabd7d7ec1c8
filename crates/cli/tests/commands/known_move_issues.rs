//! Expected failures for the README's known issues that follow an interrupted move.
//! Only the last assertion of each test has the expected message.

use std::fs;

use freshledger_protocol::{NodeId, ShardId, SignedManifest};
use freshledger_transport::{PrivateKey, TextFile};

use crate::lost_disks::{build_vouch_command, power_off_hosts};
use crate::raw_connection::find_document;
use crate::support::{TIMEOUT, TestCluster, wait_until};

const SOURCE_NODES: [NodeId; 5] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];

#[test]
#[should_panic(expected = "known issue")]
fn vouchers_recover_a_source_that_loses_three_disks_during_its_handover() {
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
    let (surviving_nodes, lost_nodes) = SOURCE_NODES.split_at(2);
    for node in lost_nodes {
        fs::remove_dir_all(cluster.load_node_config(*node).unwrap().data_directory).unwrap();
    }
    SOURCE_NODES.iter().for_each(|node| cluster.start_node(*node).unwrap());
    wait_until(|| cluster.read_status()["nodes"][4]["state"] == "waiting");
    for node in surviving_nodes {
        cluster
            .run_command(&build_vouch_command(&cluster, *node, "disk-is-current"))
            .expect_code(0);
    }
    // The source serves a shard that it keeps, so its recovery is complete.
    let kept_document = find_document(ShardId(0));
    cluster.run_command(&format!("check {kept_document} anyone --timeout 60s")).expect_code(1);
    let output = cluster.run_command("cluster add-cell --dir . --timeout 15s");
    assert_ne!(output.code, Some(3), "known issue: the move does not end");
    output.expect_code(0);
    cluster.run_successfully(&format!("check {document} anyone"));
}
