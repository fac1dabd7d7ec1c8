//! Removed hosts, whose identities and TLS certificates stay valid.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use freshledger_client::{ClientConfig, ClientOptions, Route};
use freshledger_cluster::InitOptions;
use freshledger_protocol::{Identifier, NodeId, Removal, Signed, encode};
use freshledger_transport::{NodeTls, PrivateKey, TextFile, TlsIdentity};
use freshledger_wire::MembershipChange;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::hosts::{list_hosts_of_role, lose_voters};
use crate::raw_connection::load_credential;
use crate::support::{TIMEOUT, TestCluster, open_client, wait_until};

const LEARNER: NodeId = NodeId(6);

fn load_tls(cluster: &TestCluster, node: NodeId) -> NodeTls {
    let path = cluster.load_node_config(node).unwrap().tls_identity_file;
    NodeTls::new(&cluster.root_key(), &TlsIdentity::load(&path).unwrap()).unwrap()
}

/// Returns the first byte that the reader sends to a node with `tls` at one of its seeds.
async fn receive_first_byte(cluster: &TestCluster, tls: NodeTls) -> Option<u8> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let seeds = format!("seeds = [\"{}\"]\n", listener.local_addr().unwrap());
    cluster.write_file("reader.toml", seeds + &cluster.read_file("reader.toml"));
    let first_byte = tokio::spawn(async move {
        let mut stream = tls.accept_client(listener.accept().await.unwrap().0).await.ok()?;
        stream.read_u8().await.ok()
    });
    // An unknown coordinator makes the client ask every member and seed for a newer manifest.
    cluster.run_json("heads --config reader.toml --node 99").expect_error(2, "99");
    tokio::time::timeout(TIMEOUT, first_byte).await.unwrap().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn member_closes_the_peer_connections_of_removed_nodes() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_successfully("cluster add-learner --dir . --cell 0");
    let identities = [NodeId(1), LEARNER].map(|node| load_tls(&cluster, node));
    cluster.run_script("cluster replace --dir . --node 1; cluster remove-learner --dir . --node 6");
    let member = cluster.load_node_config(NodeId(2)).unwrap();
    for tls in identities {
        let address = member.peer_listen_address.to_string();
        let mut stream = tls.connect_peer(&address, Some(member.id)).await.unwrap();
        // The preamble of a connection that carries frames.
        _ = stream.write_all(&[1, 0]).await.and(stream.flush().await);
        let result = tokio::time::timeout(TIMEOUT, stream.read(&mut [0])).await;
        assert!(matches!(result, Ok(Ok(0) | Err(_))), "{result:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn client_sends_no_credential_to_a_removed_learner() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_successfully("cluster add-learner --dir . --cell 0");
    let tls = load_tls(&cluster, LEARNER);
    cluster.run_successfully("cluster remove-learner --dir . --node 6");
    cluster.write_file("clients/reader/hosts", cluster.read_file("hosts"));
    assert_eq!(receive_first_byte(&cluster, tls).await, None);
}

#[test]
fn learner_list_does_not_hide_a_seed_that_is_newer_than_the_manifest() {
    let cluster = TestCluster::start_one_shard();
    cluster.write_file("clients/reader/first-manifest", cluster.read_file("manifest"));
    for node in 1..=5 {
        cluster.run_successfully(&format!("cluster replace --dir . --node {node}"));
    }
    cluster.run_successfully("cluster add-learner --dir . --cell 0");
    cluster.run_successfully("cluster remove-learner --dir . --node 11");
    cluster.write_file("clients/reader/hosts", cluster.read_file("hosts"));
    let seed = cluster.load_node_config(NodeId(10)).unwrap().listen_address;
    let config = cluster.read_file("reader.toml");
    let lines = config.lines().filter(|line| !line.starts_with("manifest_file"));
    let config = Vec::from_iter(lines).join("\n");
    let manifest = "manifest_file = 'clients/reader/first-manifest'";
    cluster.write_file("reader.toml", format!("seeds = ['{seed}']\n{manifest}\n{config}"));
    assert_eq!(cluster.check_access("plan user:alice --config reader.toml"), "denied");
}

#[tokio::test(flavor = "multi_thread")]
async fn client_sends_no_credential_to_a_removed_learner_after_ids_were_reserved() {
    let cluster = TestCluster::start();
    cluster.run_successfully("cluster add-learner --dir . --cell 0");
    let tls = load_tls(&cluster, LEARNER);
    cluster.run_successfully("cluster remove-learner --dir . --node 6");
    // The cancellation reserves the five ids of the discarded cell.
    cluster.begin_move(None, TIMEOUT).unwrap();
    cluster.run_successfully("cluster add-cell --dir . --cancel");
    for name in ["hosts", "manifest"] {
        cluster.write_file(&format!("clients/reader/{name}"), cluster.read_file(name));
    }
    assert_eq!(receive_first_byte(&cluster, tls).await, None, "the client sent its credential");
}

/// A known failure: see `journal/reserved-ids.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue")]
async fn client_with_an_old_list_sends_no_credential_to_a_removed_learner() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_successfully("cluster add-learner --dir . --cell 0");
    let (tls, old_list) = (load_tls(&cluster, LEARNER), cluster.read_file("hosts"));
    cluster.run_successfully("cluster remove-learner --dir . --node 6");
    cluster.write_file("clients/reader/hosts", old_list);
    let first_byte = receive_first_byte(&cluster, tls).await;
    assert_eq!(first_byte, None, "known issue: the client sent its credential");
}

fn start_two_cells() -> TestCluster {
    let options = InitOptions { node_count: 10, shard_count: 2, ..InitOptions::default() };
    TestCluster::start_with_options(options)
}

/// Waits until the roster of `voter` has the removal of `host`.
async fn wait_for_removal(cluster: &TestCluster, voter: u32, host: u32) {
    let client = cluster.open_client().await.with_timeout(TIMEOUT);
    let has_removal = async || {
        client.fetch_roster(NodeId(voter)).await.unwrap().removals.contains_key(&NodeId(host))
    };
    let poll_roster = async { while !has_removal().await {} };
    let result = tokio::time::timeout(TIMEOUT, poll_roster).await;
    result.unwrap_or_else(|_| panic!("node {voter} lacks the removal of node {host}"));
}

#[tokio::test(flavor = "multi_thread")]
async fn replacement_with_an_address_removes_a_host_that_the_cell_has_replaced() {
    let cluster = TestCluster::start_one_shard();
    cluster.run_successfully("cluster add-spare --dir . --cell 0");
    lose_voters(&cluster, &[1]);
    for _ in 0..2 {
        let command = "cluster replace --dir . --node 1 --address 127.0.0.1:1 --zone b";
        assert_eq!(cluster.run_successfully(command)["id"], 6);
    }
    wait_for_removal(&cluster, 2, 1).await;
    assert!(list_hosts_of_role(&cluster, "spare").is_empty());
    assert!(!cluster.node_directory(NodeId(1)).join("identities").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn replacement_of_a_former_empty_spare_succeeds_only_once_every_cell_has_the_removal() {
    let (cluster, second_cell) = (start_two_cells(), [6, 7, 8, 9, 10].map(NodeId));
    assert_eq!(cluster.run_successfully("cluster add-spare --dir .")["id"], 11);
    lose_voters(&cluster, &[1]);
    cluster.kill_nodes(&second_cell).unwrap();
    let command = "cluster replace --dir . --node 11";
    cluster.run_json(command).expect_error(3, "cells [1] have no quorum");
    // The other cell's outage does not delay the replacement itself.
    assert!(!list_hosts_of_role(&cluster, "voter").contains(&11));
    second_cell.into_iter().for_each(|node| cluster.start_node(node).unwrap());
    wait_until(|| cluster.read_status()["cells"][1]["active_replica_count"] == 5);
    cluster.run_successfully(command);
    wait_for_removal(&cluster, 6, 11).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_of_a_restarted_voter_sends_no_credential_to_a_removed_voter_of_another_cell() {
    let (cluster, stopped, removed) =
        (start_two_cells(), [1, 2].map(NodeId), [6, 7, 8].map(NodeId));
    let credential = encode(&load_credential(&cluster, "writer"));
    cluster.kill_nodes(&stopped).unwrap();
    let has_credential = Arc::new(AtomicBool::new(false));
    for node in removed {
        let tls = Arc::new(load_tls(&cluster, node));
        let address = cluster.load_node_config(node).unwrap().listen_address;
        cluster.run_successfully(&format!("cluster replace --dir . --node {node}"));
        let listener = TcpListener::bind(address).await.unwrap();
        let (has_credential, credential) = (Arc::clone(&has_credential), credential.clone());
        let read_stream = move |socket| {
            let (tls, has_credential) = (Arc::clone(&tls), Arc::clone(&has_credential));
            let credential = credential.clone();
            async move {
                let (mut stream, mut bytes) = (tls.accept_client(socket).await.ok()?, Vec::new());
                while stream.read_buf(&mut bytes).await.ok()? > 0 {
                    let is_found = bytes.windows(credential.len()).any(|it| *it == *credential);
                    has_credential.fetch_or(is_found, Ordering::Relaxed);
                }
                Some(())
            }
        };
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(read_stream(socket));
            }
        });
    }
    let documents = (0..8).map(|index| Identifier::parse("id", format!("page-{index}")).unwrap());
    let checks = Vec::from_iter(documents.map(|page| (page, "user:alice".parse().unwrap())));
    // Each start makes a new choice among the members of the other cell.
    for _ in 0..3 {
        stopped.into_iter().for_each(|node| cluster.start_node(node).unwrap());
        for _ in 0..20 {
            let client = cluster.open_client().await.with_timeout(TIMEOUT);
            client.set_route(Route::Gateway);
            assert!(client.restore(&checks).await.checks.iter().all(Result::is_ok));
        }
        cluster.kill_nodes(&stopped).unwrap();
    }
    assert!(!has_credential.load(Ordering::Relaxed), "a removed voter got the credential");
}

/// That is the state after a decision from before the removal, and after a killed `cluster replace`.
#[tokio::test(flavor = "multi_thread")]
async fn cell_replaces_a_healthy_voter_whose_host_is_removed() {
    let (cluster, host) = (TestCluster::start_one_shard(), NodeId(1));
    cluster.run_successfully("cluster add-spare --dir . --cell 0 --zone a");
    let key = PrivateKey::load(&cluster.path().join("root.key")).unwrap().to_signing_key();
    let removal = Removal { cluster_id: cluster.root_key().to_cluster_id(), host };
    let change = MembershipChange::Remove(Signed::new(removal, &key));
    let config = ClientConfig::load(cluster.admin_config_path()).unwrap();
    let admin = open_client(config, ClientOptions::default()).await;
    let submit_change = async {
        while !admin.change_membership(NodeId(2), change.clone()).await.unwrap_or(false) {}
    };
    tokio::time::timeout(TIMEOUT, submit_change).await.unwrap();
    assert!(cluster.confirm_removal(host, TIMEOUT).is_err());
    tokio::time::sleep(std::time::Duration::from_secs(30)).await;
    wait_until(|| list_hosts_of_role(&cluster, "voter") == [2, 3, 4, 5, 6]);
    assert!(cluster.confirm_removal(host, TIMEOUT).unwrap().is_empty());
}
