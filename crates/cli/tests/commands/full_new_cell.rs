//! `cluster add-cell` with a new node whose disk is nearly full.

use freshledger_protocol::{MovePhase, NodeId};

use crate::support::{TIMEOUT, TestCluster};

#[test]
fn shards_are_not_handed_over_until_every_new_disk_has_its_reserve() {
    const ADD_CELL: &str = "cluster add-cell --dir .";
    let cluster = TestCluster::start();
    cluster.begin_move(None, TIMEOUT).unwrap();
    let config = cluster.read_file("nodes/7/node.toml");
    // A snapshot needs only an eighth of the reserve, so the node still copies its shards.
    let volume = rustix::fs::statvfs(cluster.path()).unwrap();
    let reserve_mib = (3 * volume.f_bavail * volume.f_frsize) >> 20;
    let reserve = format!("\n[storage]\ndisk_reserve_mib = {reserve_mib}");
    cluster.write_file("nodes/7/node.toml", format!("{config}{reserve}"));
    cluster.run_json(ADD_CELL).expect_error(3, "node 7 is nearly full");
    assert!(matches!(cluster.load_manifest().unwrap().move_phase, MovePhase::Copying(_)));
    assert!(!cluster.path().join("manifest.next").exists());

    cluster.stop_node(NodeId(7)).unwrap();
    cluster.write_file("nodes/7/node.toml", config);
    cluster.run_successfully(ADD_CELL);
}
