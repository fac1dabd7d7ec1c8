//! The holds that an interrupted `cluster add-cell` of another directory has left.

use freshledger_client::{ClientConfig, ClientOptions};
use freshledger_cluster::InitOptions;
use freshledger_protocol::{Hold, Member, NodeId, Signed};
use freshledger_transport::{PrivateKey, TextFile};
use freshledger_wire::{MembershipChange, MovePlan};

use crate::support::{TIMEOUT, TestCluster, list_field, open_client};

/// Starts two cells, and holds those at `cell_indexes` for a third one of nodes 11 to 15.
async fn start_held_cluster(cell_indexes: &[usize]) -> TestCluster {
    let options = InitOptions { node_count: 10, shard_count: 4, ..InitOptions::default() };
    let cluster = TestCluster::start_with_options(options);
    let current = cluster.load_manifest().unwrap();
    let members = current.cells[0].members.iter().map(|member| Member {
        id: NodeId(member.id.0 + 10),
        public_key: PrivateKey::generate().to_public_key(),
        zone: member.zone.clone(),
        address: member.address.replace("127.0.0.1", "127.0.0.2"),
        peer_address: member.peer_address.replace("127.0.0.1", "127.0.0.2"),
    });
    let manifest = current.begin_move(members.collect()).unwrap();
    let key = PrivateKey::load(&cluster.path().join("root.key")).unwrap().to_signing_key();
    let hold = Signed::new(Hold { manifest, previous: current.compute_digest() }, &key);
    let config = ClientConfig::load(cluster.admin_config_path()).unwrap();
    let client = open_client(config, ClientOptions::default()).await;
    for member in cell_indexes.iter().flat_map(|index| &current.cells[*index].members) {
        let submit_hold = async {
            while client
                .change_membership(member.id, MembershipChange::Hold(hold.clone()))
                .await
                .ok()
                != Some(true)
            {
                tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(TIMEOUT, submit_hold).await.unwrap();
    }
    cluster
}

/// Cancels, and expects both cells to change their hosts again, with ids above those of the held cell.
fn expect_cancellation(cluster: &TestCluster) {
    cluster.run_json("cluster replace --dir . --node 6").expect_error(2, "add-cell");
    let text = cluster.run_command("cluster status --dir .").expect_code(0).stdout;
    assert!(text.contains("HELD") && text.contains("add-cell --cancel"), "{text}");
    cluster.run_successfully("cluster add-cell --dir . --cancel");
    assert_eq!(list_field(&cluster.read_status()["cells"], "is_held"), [false; 2]);
    assert_eq!(cluster.run_successfully("cluster replace --dir . --node 6")["id"], 16);
    assert_eq!(cluster.run_successfully("cluster replace --dir . --node 1")["id"], 17);
}

#[tokio::test]
async fn hold_that_cell_0_lacks_is_released() {
    let cluster = start_held_cluster(&[1]).await;
    expect_cancellation(&cluster);
    assert_eq!(cluster.load_manifest().unwrap().version, 1);
}

#[tokio::test]
async fn root_key_signs_no_member_that_only_a_roster_names() {
    let cluster = start_held_cluster(&[1, 0]).await;
    cluster.run_json("cluster add-cell --dir .").expect_error(2, "whose keys are not here");
    assert!(!cluster.path().join("manifest.next").exists());
    assert_eq!(list_field(&cluster.read_status()["nodes"], "manifest_version"), [1; 10]);
    expect_cancellation(&cluster);
    assert_eq!(cluster.run_successfully("cluster add-cell --dir .")["cell"], 2);
}
