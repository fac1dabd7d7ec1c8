//! `cluster upgrade`.

use std::fs;

use freshledger_cluster::InitOptions;
use freshledger_protocol::wire::{Refusal, ShardRequest};
use freshledger_protocol::{
    FormatVersion, Manifest, NodeId, RequestId, ShardId, SignedManifest, Write, WriteBody,
};
use freshledger_server::{format_node, get_wal_directory};
use freshledger_transport::{
    CERTIFICATE_VALIDITY_DEFAULT, PrivateKey, TextFile, TlsIdentity, append_frame,
};
use freshledger_wire::{
    Hello, LearnerList, NodeLocation, Request, Response, ResponseFrame, SignedLearnerList,
};

use crate::backup::{lose_all_disks, restore_and_start};
use crate::raw_connection::{NODE, RawConnection, build_request, load_credential};
use crate::support::{TestCluster, copy_directory, list_field};

const UPGRADE: &str = "cluster upgrade --dir .";
const LEARNER: NodeId = NodeId(6);
const SHARD: ShardId = ShardId(0);

/// Gives the new `cluster` the manifest and the disks that release 0.3.0 creates.
pub(crate) fn revert_to_old_release(cluster: &TestCluster) {
    let manifest =
        Manifest { is_chained: false, ..Manifest::clone(&cluster.load_manifest().unwrap()) };
    let key = PrivateKey::load(&cluster.path().join("root.key")).unwrap().to_signing_key();
    let signed = SignedManifest::new(manifest, &key);
    for node in cluster.list_node_ids().unwrap() {
        let (config, directory) =
            (cluster.load_node_config(node).unwrap(), cluster.node_directory(node));
        fs::remove_dir_all(directory.join("identities")).unwrap();
        fs::remove_file(directory.join("enrollment")).unwrap();
        signed.save(&config.manifest_file).unwrap();
        fs::remove_dir_all(get_wal_directory(&config)).unwrap();
        format_node(&config, FormatVersion::V3).unwrap();
    }
    for directory in [".", "clients/admin", "clients/reader", "clients/writer"] {
        signed.save(&cluster.path().join(directory).join("manifest")).unwrap();
        fs::remove_file(cluster.path().join(directory).join("hosts")).unwrap();
    }
}

/// Starts a cluster of two shards as release 0.3.0 creates it.
pub(crate) fn start_old_cluster(node_count: usize) -> TestCluster {
    let cluster =
        TestCluster::create(InitOptions { node_count, shard_count: 2, ..Default::default() });
    revert_to_old_release(&cluster);
    cluster.run_script("cluster up --dir .; grant plan user:ann editor");
    cluster
}

/// Like [`start_old_cluster`], with one cell and with learner 6 in the list of that release.
pub(crate) fn start_old_cluster_with_learner() -> TestCluster {
    let cluster = TestCluster::create(InitOptions { shard_count: 2, ..Default::default() });
    revert_to_old_release(&cluster);
    let (config, manifest) =
        (cluster.load_node_config(NodeId(1)).unwrap(), cluster.load_manifest().unwrap());
    let mut table: toml::Table = cluster.read_file("nodes/1/node.toml").parse().unwrap();
    let [address, peer_address, metrics_address] =
        [15, 16, 17].map(|offset| format!("127.0.0.1:{}", config.listen_address.port() + offset));
    let runtime_directory = config.runtime_directory.to_str().unwrap().replace("node-1", "node-6");
    table.remove("signing_key_file");
    table.extend(toml::toml! {
        id = 6
        runtime_directory = runtime_directory
        listen_address = (address.clone())
        peer_listen_address = (peer_address.clone())
        metrics_listen_address = metrics_address
    });
    fs::create_dir(cluster.node_directory(LEARNER)).unwrap();
    cluster.write_file("nodes/6/node.toml", table.to_string());
    cluster.write_file("nodes/6/manifest", cluster.read_file("manifest"));
    let root = PrivateKey::load(&cluster.path().join("root.key")).unwrap();
    let identity = TlsIdentity::issue(&root, LEARNER, CERTIFICATE_VALIDITY_DEFAULT);
    identity.save(&cluster.path().join("nodes/6/tls.pem")).unwrap();
    let learner = NodeLocation { id: LEARNER, cell: 0, zone: "a".into(), address, peer_address };
    let list = LearnerList::new(manifest.cluster_id).add_learner(learner, &manifest).unwrap();
    let text = SignedLearnerList::new(list, &root.to_signing_key()).to_text() + "\n";
    (1..=6).for_each(|node| cluster.write_file(&format!("nodes/{node}/learners"), &text));
    cluster.write_file("learners", &text);
    cluster.write_file("clients/writer/learners", &text);
    cluster.run_script("cluster up --dir .; grant plan user:ann editor");
    cluster
}

async fn open_connection(cluster: &TestCluster, node: NodeId, wire_version: u16) -> RawConnection {
    let mut connection = RawConnection::connect(cluster, node).await.unwrap();
    let (mut bytes, credential) = (Vec::new(), load_credential(cluster, "reader"));
    append_frame(&mut bytes, &Hello { wire_version, credential });
    connection.send_bytes(&bytes).await;
    connection
}

async fn expect_closure_as_outdated(mut connection: RawConnection) {
    let ResponseFrame { id, response, .. } = connection.read_response().await.unwrap();
    let Response::Refused(_, Refusal::Invalid(reason)) = response else { panic!("{response:?}") };
    assert!(id == 0 && reason.contains("this client is too old"), "{id}: {reason}");
    assert_eq!(connection.read_response().await, None);
}

#[track_caller]
fn assert_version(cluster: &TestCluster, expected: u8) {
    let status = cluster.read_status();
    assert_eq!(status["format_version"], expected, "{status}");
    let versions = list_field(&status["nodes"], "format_version");
    assert!(versions.iter().all(|version| **version == expected), "{versions:?}");
}

#[tokio::test]
async fn upgrade_needs_every_node_and_then_closes_the_connections_of_older_clients() {
    let cluster = start_old_cluster_with_learner();
    for node in [NodeId(2), LEARNER] {
        cluster.kill_node(node).unwrap();
    }
    let refusal = cluster.run_json(UPGRADE).expect_error(3, "node 2 is stopped; node 6 is stopped");
    refusal.expect_error(3, "needs every node");
    cluster.run_script("cluster up --dir .");
    assert_version(&cluster, 3);
    let text = cluster.run_command("cluster status --dir .").expect_code(0).stdout;
    assert!(text.contains("run `cluster upgrade`"), "{text}");

    for command in [
        "block plan user:ann",
        "set-parent plan team --no-inherit",
        "group add group:staff group:hr",
    ] {
        cluster.run_json(command).expect_error(2, "run `cluster upgrade`");
    }

    let mut connections = Vec::new();
    for node in [NODE, LEARNER] {
        let mut connection = open_connection(&cluster, node, 3).await;
        connection.fetch_answer(ShardRequest::new(SHARD, 0)).await;
        connections.push(connection);
    }
    for wire_version in [1, 2] {
        // Release 0.3.0 sends its single queries in these versions.
        let mut connection = open_connection(&cluster, NODE, wire_version).await;
        let response = connection.run_request(Request::GetManifest).await;
        assert!(matches!(response, Response::Manifest(_)), "{response:?}");
        connection.send_request(build_request(vec![ShardRequest::new(SHARD, 0)])).await;
        expect_closure_as_outdated(connection).await;
    }

    assert_eq!(cluster.run_under_load(UPGRADE).await["format_version"], 6);
    assert_version(&cluster, 6);
    for connection in connections {
        expect_closure_as_outdated(connection).await;
    }
    cluster.simulate_power_loss();
    cluster.run_script("cluster up --dir .; audit");
    for (node, wire_version) in [(NODE, 1), (NODE, 3), (LEARNER, 3)] {
        expect_closure_as_outdated(open_connection(&cluster, node, wire_version).await).await;
    }
    assert_eq!(cluster.check_access("plan user:ann"), "editor");
}

#[tokio::test]
async fn interrupted_upgrade_is_resumed_without_a_member_and_a_repetition_adds_no_leaf() {
    let cluster = start_old_cluster(10);
    let body = WriteBody::ActivateFormat { shard: SHARD, version: FormatVersion::V4 };
    let request_id = RequestId([1; 16]);
    let write = Write { request_id, base_size: 0, if_version: None, actor: None, body };
    let request = ShardRequest { writes: vec![write], ..ShardRequest::new(SHARD, 0) };
    cluster.run_command("credential issue leaked --role admin --dir .").expect_code(0);
    cluster.run_script("credential revoke leaked --dir .; heads --node 1");
    for name in ["writer", "leaked"] {
        let mut connection = RawConnection::open(&cluster, NODE, name).await;
        let response = connection.run_request(build_request(vec![request.clone()])).await;
        assert!(matches!(response, Response::Refused(_, Refusal::Unauthorized(_))), "{response:?}");
    }
    assert_version(&cluster, 3);
    RawConnection::open(&cluster, NODE, "admin").await.fetch_answer(request).await;
    let client = cluster.open_client().await;
    let fetch_versions = async || {
        let mut versions = Vec::new();
        for shard in [0, 1].map(ShardId) {
            versions.push(client.fetch_format_version(shard).await.unwrap().unwrap().0);
        }
        versions
    };
    assert_eq!(fetch_versions().await, [4, 3]);

    cluster.kill_node(NodeId(5)).unwrap();
    cluster.run_script(&format!("{UPGRADE}; {UPGRADE}"));
    assert_eq!(fetch_versions().await, [6, 6]);
    let changes = cluster.run_command("changes --all --json --timeout 2m").expect_code(0).stdout;
    assert_eq!(changes.matches("activate_format").count(), 6, "{changes}");
}

#[test]
fn restored_cluster_has_the_version_of_its_backup() {
    let cluster = start_old_cluster(5);
    let [backup, old_backup] = ["backup", "old-backup"].map(|name| cluster.path().join(name));
    cluster.run_script("cluster backup --dir . --to backup");
    copy_directory(&backup, &old_backup);
    cluster.run_script(&format!("{UPGRADE}; cluster backup --dir . --to backup"));
    for expected in [6, 3] {
        lose_all_disks(&cluster);
        restore_and_start(&cluster);
        assert_version(&cluster, expected);
        copy_directory(&old_backup, &backup);
    }
    cluster.run_script(&format!("{UPGRADE}; audit"));
    assert_version(&cluster, 6);
}

#[test]
fn added_cell_has_the_version_of_the_cluster() {
    let cluster = start_old_cluster(5);
    cluster.run_json("cluster add-cell --dir .").expect_error(2, "run `cluster upgrade` first");
    cluster.run_script(&format!("{UPGRADE}; cluster add-cell --dir ."));
    assert_version(&cluster, 6);
}

#[test]
fn lost_nodes_are_replaced_and_removed_before_the_upgrade() {
    let cluster = start_old_cluster_with_learner();
    for command in
        ["add-learner --cell 0", "add-spare", "add-gateway", "replace --node 1 --learner 6"]
    {
        cluster.run_json(&format!("cluster {command} --dir .")).expect_error(2, "cluster upgrade");
    }
    cluster.kill_nodes(&[NodeId(2), LEARNER]).unwrap();
    cluster.run_script("cluster replace --dir . --node 2; cluster remove-learner --dir . --node 6");
    cluster.run_script(&format!("{UPGRADE}; cluster replace --dir . --node 7; audit"));
    assert_eq!(list_field(&cluster.read_status()["nodes"], "id"), [1, 3, 4, 5, 8]);
    assert_eq!(
        Vec::from_iter(cluster.load_hosts().unwrap().removals.into_keys()),
        [2, 6, 7].map(NodeId)
    );
}

#[test]
fn upgraded_voter_gets_identities_and_an_upgraded_learner_is_removed() {
    let cluster = start_old_cluster_with_learner();
    let count_identities = || cluster.read_status()["nodes"][0]["unused_identity_count"].clone();
    cluster.run_script(UPGRADE);
    assert_eq!(count_identities(), 0);
    cluster.run_command("cluster renew-certificates --dir .").expect_code(0);
    assert_eq!(count_identities(), 7);
    assert_eq!(cluster.check_access("plan user:ann --node 6"), "editor");
    cluster
        .run_script("cluster remove-learner --dir . --node 6; cluster add-spare --dir . --cell 0");
    crate::hosts::lose_voters(&cluster, &[1]);
    cluster.run_script("cluster up --dir .");
    assert_eq!(crate::hosts::list_hosts_of_role(&cluster, "spare"), [1]);
}

#[test]
fn listings_are_refused_until_the_upgrade_and_then_have_the_older_records() {
    let cluster = start_old_cluster(5);
    cluster.run_script(
        "grant team group:staff editor; group add group:staff user:ann; set-parent plan team",
    );
    let listings = [
        ("list-documents user:ann", "documents", 2),
        ("list-principals plan", "principals", 1),
        ("list-children team", "documents", 1),
        ("list-groups user:ann", "groups", 1),
    ];
    for (command, ..) in listings {
        cluster.run_json(command).expect_error(3, "`cluster upgrade` backfills them");
    }
    cluster.run_successfully(UPGRADE);
    for (command, field, item_count) in listings {
        let output = cluster.run_successfully(command);
        assert_eq!(output[field].as_array().unwrap().len(), item_count, "{output}");
    }
}
