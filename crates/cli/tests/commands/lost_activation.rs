//! A new cell that loses every disk with its activation, after the move has ended.

use std::fs;

use freshledger_protocol::{NodeId, ShardId, SignedManifest};
use freshledger_transport::{PrivateKey, TextFile};

use crate::lost_disks::{power_off_hosts, recover_cells};
use crate::raw_connection::find_document;
use crate::support::{TIMEOUT, TestCluster, wait_until};

const NEW_NODES: [NodeId; 5] = [NodeId(6), NodeId(7), NodeId(8), NodeId(9), NodeId(10)];

#[test]
fn new_cell_whose_survivors_missed_the_handover_recovers() {
    let (cluster, document) = (TestCluster::start(), find_document(ShardId(3)));
    cluster.run_successfully(&format!("grant {document} anyone editor"));
    cluster.begin_move(None, TIMEOUT).unwrap();
    cluster.start_stopped_nodes().unwrap();
    let (surviving_nodes, lost_nodes) = NEW_NODES.split_at(2);
    // The command is interrupted after it has signed the handover.
    let root_key = PrivateKey::load(&cluster.path().join("root.key")).unwrap().to_signing_key();
    let manifest = cluster.load_manifest().unwrap().hand_over_shards().unwrap();
    SignedManifest::new(manifest, &root_key).save(&cluster.path().join("manifest.next")).unwrap();
    power_off_hosts(&cluster, surviving_nodes);
    cluster.hand_over_shards(TIMEOUT).unwrap();
    cluster.finish_move(TIMEOUT).unwrap();
    power_off_hosts(&cluster, lost_nodes);
    for node in lost_nodes {
        fs::remove_dir_all(cluster.load_node_config(*node).unwrap().data_directory).unwrap();
    }
    NEW_NODES.iter().for_each(|node| cluster.start_node(*node).unwrap());
    wait_until(|| cluster.read_status()["nodes"][9]["state"] == "waiting");
    recover_cells(&cluster, "1", "");
    assert_eq!(cluster.check_access(&format!("{document} anyone")), "editor");
}
