//! An earlier state of a move never certifies again.

use freshledger_protocol::{NodeId, ShardId};

use crate::lost_disks::power_off_hosts;
use crate::raw_connection::find_document;
use crate::support::{TIMEOUT, TestCluster, copy_directory, wait_until};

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
