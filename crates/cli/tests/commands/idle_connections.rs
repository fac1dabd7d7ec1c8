//! Connections that never authenticate, and a node's limit on open files.

use std::io::{ErrorKind, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::time::Duration;

use freshledger_cluster::InitOptions;
use freshledger_protocol::NodeId;

use crate::raw_connection::{NODE, RawConnection, fetch_metric};
use crate::storage::start_cluster;
use crate::support::{PROGRAM, TestCluster, collect_output, wait_until};

/// Exceeds every limit of the peer port.
const CONNECTION_COUNT: usize = 600;

fn open_connections(address: SocketAddr, count: usize, bytes: &[u8]) -> Vec<TcpStream> {
    freshledger_transport::raise_file_limit().unwrap();
    let open_connection = |_| {
        let mut stream = TcpStream::connect(address).unwrap();
        let _ = stream.write_all(bytes);
        stream.set_nonblocking(true).unwrap();
        stream
    };
    (0..count).map(open_connection).collect()
}

fn is_open(stream: &TcpStream) -> bool {
    stream.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

#[test]
fn node_evicts_idle_connections_to_its_peer_port() {
    let cluster = TestCluster::start_one_shard();
    let address = cluster.load_node_config(NODE).unwrap().peer_listen_address;
    // The second kind has begun a TLS record.
    for bytes in [&[][..], &[0x16]] {
        let connections = open_connections(address, CONNECTION_COUNT, bytes);
        // A timeout would close the first 512 together, and leave the others open.
        wait_until(|| connections[..400].iter().all(|stream| !is_open(stream)));
        std::thread::sleep(Duration::from_millis(200));
        assert!(connections[400..500].iter().any(is_open), "bytes is {bytes:?}");
        cluster.stop_node(NodeId(2)).unwrap();
        cluster.start_stopped_nodes().unwrap();
        cluster.run_successfully("grant plan user:alice editor --node 1");
    }
}

#[tokio::test]
async fn client_evicts_a_silent_connection_at_connections_max() {
    let cluster = start_cluster("[clients]\nconnections_max = 4");
    let address = cluster.load_node_config(NODE).unwrap().listen_address;
    wait_until(|| fetch_metric(&cluster, "client_connections") == Some(0));
    let _connections = open_connections(address, 4, &[]);
    // The node has then begun to serve each of them.
    wait_until(|| fetch_metric(&cluster, "client_connections") == Some(4));
    RawConnection::connect(&cluster, NODE).await.unwrap();
}

#[test]
fn node_refuses_to_start_with_too_few_file_descriptors() {
    let cluster = TestCluster::create(InitOptions { shard_count: 1, ..InitOptions::default() });
    // A node that accepted the limit would exit too, with another error.
    let _listener =
        TcpListener::bind(cluster.load_node_config(NODE).unwrap().listen_address).unwrap();
    let mut command = Command::new("sh");
    command.args(["-c", "ulimit -n 256 && exec \"$0\" node --config nodes/1/node.toml", PROGRAM]);
    let output = collect_output(command.current_dir(cluster.path()));
    output.expect_error(2, "the hard limit on open files is 256");
}
