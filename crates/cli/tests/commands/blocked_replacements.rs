//! Replacements during which other nodes are lost or down.

use freshledger_client::{SavedHeads, TrustedManifest, save_cursor};
use freshledger_protocol::{Manifest, Member, NodeId, SignedManifest};
use freshledger_transport::{PrivateKey, TextFile};
use freshledger_wire::SignedLearnerList;

use crate::support::{TestCluster, wait_until};
use crate::upgrade::{start_old_cluster, start_old_cluster_with_learner};

/// Signs the replacement of node 2 by node 6, as a command does before it asks any node.
fn sign_replacement(cluster: &TestCluster) {
    sign_replacement_by(cluster, NodeId(6));
}

fn sign_replacement_by(cluster: &TestCluster, id: NodeId) {
    let manifest = cluster.load_manifest().unwrap();
    let public_key = PrivateKey::generate().to_public_key();
    let successor = Member { id, public_key, ..manifest.cells[0].members[1].clone() };
    let key = PrivateKey::load(&cluster.path().join("root.key")).unwrap().to_signing_key();
    let next = SignedManifest::new(manifest.replace_member(NodeId(2), successor).unwrap(), &key);
    next.save(&cluster.path().join("manifest.next")).unwrap();
}

#[test]
fn learner_that_missed_five_replacements_catches_up() {
    let (cluster, learner) = (TestCluster::start_one_shard(), NodeId(6));
    cluster.run_script("grant plan user:alice editor; cluster add-learner --dir . --cell 0");
    cluster.kill_node(learner).unwrap();
    for node in 1..=5 {
        cluster.run_successfully(&format!("cluster replace --dir . --node {node}"));
    }
    cluster.start_node(learner).unwrap();
    wait_until(|| cluster.read_status()["nodes"][0]["state"] == "active");
    assert_eq!(cluster.check_access("plan user:alice --node 6"), "editor");
}

#[test]
fn member_with_another_manifest_of_the_same_version_is_replaced() {
    let cluster = start_old_cluster(5);
    // Only node 3 saved this manifest before it failed, and the directory was then restored.
    sign_replacement(&cluster);
    cluster.kill_node(NodeId(3)).unwrap();
    cluster.write_file("nodes/3/manifest", cluster.read_file("manifest.next"));
    std::fs::remove_file(cluster.path().join("manifest.next")).unwrap();
    cluster.run_successfully("cluster replace --dir . --node 1");
    cluster.start_node(NodeId(3)).unwrap();
    wait_until(|| cluster.read_status()["nodes"][1]["manifest_version"] == 2);

    // A majority with another manifest still shows that the directory is wrong.
    let manifest = cluster.read_file("manifest");
    let mut other = Manifest::clone(&cluster.load_manifest().unwrap());
    other.cells[0].members[0].public_key = PrivateKey::generate().to_public_key();
    let key = PrivateKey::load(&cluster.path().join("root.key")).unwrap().to_signing_key();
    SignedManifest::new(other, &key).save(&cluster.path().join("manifest")).unwrap();
    let output = cluster.run_json("cluster add-cell --dir . --cells 1");
    output.expect_error(2, "manifest file; copy that file here");
    cluster.write_file("manifest", manifest);
    assert_eq!(cluster.run_successfully("cluster replace --dir . --node 3")["id"], 7);
}

/// Returns a cluster that has abandoned a replacement as release 0.3.0 does, by a higher version with
/// the same members. The abandoned manifest is in the file `abandoned`. Learner 6 is stopped.
fn abandon_replacement() -> TestCluster {
    let cluster = start_old_cluster_with_learner();
    cluster.run_script("grant plan user:alice editor");
    cluster.kill_nodes(&[NodeId(1), NodeId(3), NodeId(6)]).unwrap();
    sign_replacement_by(&cluster, NodeId(7));
    cluster.write_file("abandoned", cluster.read_file("manifest.next"));
    let key = PrivateKey::load(&cluster.path().join("root.key")).unwrap().to_signing_key();
    let manifest = Manifest { version: 3, ..Manifest::clone(&cluster.load_manifest().unwrap()) };
    SignedManifest::new(manifest, &key).save(&cluster.path().join("manifest")).unwrap();
    let list = cluster.load_learners().unwrap().reserve_node_ids(&[NodeId(7)]).unwrap();
    SignedLearnerList::new(list, &key).save(&cluster.path().join("learners")).unwrap();
    cluster.run_script("cluster replace --dir . --node 1; cluster replace --dir . --node 3");
    cluster
}

#[test]
fn status_names_a_learner_with_another_history_and_the_current_one_repairs_it() {
    let (cluster, learner) = (abandon_replacement(), NodeId(6));
    let read_report = || cluster.read_status()["nodes"][3].clone();
    // A learner drops only its manifest's last replacement, and this one has two unknown ones.
    let abandoned = SignedManifest::load(&cluster.path().join("abandoned")).unwrap();
    let abandoned = abandoned.open(&cluster.root_key()).unwrap();
    let (id, public_key) = (NodeId(99), PrivateKey::generate().to_public_key());
    let successor = Member { id, public_key, ..abandoned.cells[0].members[0].clone() };
    let other = Manifest { version: 2, ..abandoned.replace_member(NodeId(1), successor).unwrap() };
    let key = PrivateKey::load(&cluster.path().join("root.key")).unwrap().to_signing_key();
    SignedManifest::new(other, &key).save(&cluster.path().join("nodes/6/manifest")).unwrap();
    cluster.start_node(learner).unwrap();
    wait_until(|| read_report()["manifest_version"] == 2);
    let detail = read_report()["detail"].to_string();
    assert!(detail.contains("copy this directory's manifest"), "{detail}");

    cluster.kill_node(learner).unwrap();
    cluster.write_file("nodes/6/manifest", cluster.read_file("manifest"));
    cluster.start_node(learner).unwrap();
    wait_until(|| read_report()["state"] == "active");
    assert_eq!(cluster.check_access("plan user:alice --node 6"), "editor");
}

#[test]
fn client_with_an_abandoned_manifest_follows_the_current_one() {
    let cluster = abandon_replacement();
    cluster.write_file("clients/reader/manifest", cluster.read_file("abandoned"));
    cluster.kill_nodes(&[NodeId(8), NodeId(9)]).unwrap();
    let command = "check plan user:alice --config reader.toml";
    cluster.run_command(&format!("{command} --json --timeout 2s")).expect_error(3, "");
    let abandoned = SignedManifest::load(&cluster.path().join("abandoned")).unwrap();
    let heads = SavedHeads::new(TrustedManifest::open(&cluster.root_key(), abandoned).unwrap(), []);
    save_cursor(&cluster.path().join("clients/reader/heads"), &heads).unwrap();

    cluster.start_node(NodeId(8)).unwrap();
    for _ in 0..2 {
        assert_eq!(cluster.run_successfully(command)["role"], "editor");
    }
    assert_eq!(cluster.read_file("clients/reader/manifest"), cluster.read_file("manifest"));
}

#[test]
fn first_call_with_an_abandoned_manifest_finds_the_current_one() {
    let cluster = abandon_replacement();
    cluster.write_file("clients/reader/manifest", cluster.read_file("abandoned"));
    assert_eq!(cluster.check_access("plan user:alice --config reader.toml"), "editor");
}

#[test]
fn learner_with_an_abandoned_manifest_follows_the_current_one() {
    let cluster = abandon_replacement();
    cluster.write_file("nodes/6/manifest", cluster.read_file("abandoned"));
    cluster.start_node(NodeId(6)).unwrap();
    wait_until(|| cluster.read_status()["nodes"][3]["state"] == "active");
    assert_eq!(cluster.check_access("plan user:alice --node 6"), "editor");
}
