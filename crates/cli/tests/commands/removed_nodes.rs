//! The TLS certificates of retired members and removed learners, which stay valid.

use freshledger_protocol::NodeId;
use freshledger_transport::{NodeTls, TlsIdentity};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::support::{TIMEOUT, TestCluster};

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
