//! Handshakes over loopback, and the text files.

use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use freshledger_protocol::{NodeId, SignedManifest};
use freshledger_transport::{
    CERTIFICATE_VALIDITY_DEFAULT, ClientHandshake, ClientTls, FileAccess, FrameReader, FrameWriter,
    NodeTls, PrivateKey, TextFile, TlsError, TlsIdentity, TlsStream, read_greeting,
    write_file_atomically,
};
use freshledger_wire::Greeting;
use freshledger_wire::schedule::{CallHeader, CallNotice};
use tokio::net::{TcpListener, TcpStream};

fn issue_identity(root_key: &PrivateKey, node: u32) -> TlsIdentity {
    TlsIdentity::issue(root_key, NodeId(node), CERTIFICATE_VALIDITY_DEFAULT)
}

fn create_node(root_key: &PrivateKey, node: u32) -> NodeTls {
    NodeTls::new(&root_key.to_public_key(), &issue_identity(root_key, node)).unwrap()
}

async fn create_socket_pair() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (client, listener.accept().await.unwrap().0)
}

async fn connect_client(
    root_key: &PrivateKey,
    server: &NodeTls,
    expected: Option<u32>,
) -> std::io::Result<(TlsStream, TlsStream)> {
    let (near, far) = create_socket_pair().await;
    let client = ClientTls::new(&root_key.to_public_key());
    tokio::try_join!(client.connect(near, expected.map(NodeId)), server.accept_client(far))
}

#[tokio::test]
async fn client_accepts_only_the_expected_node_of_its_cluster() {
    let root_key = PrivateKey::generate();
    let server = create_node(&root_key, 7);
    assert!(connect_client(&root_key, &server, Some(7)).await.is_ok());
    assert!(connect_client(&root_key, &server, None).await.is_ok());
    assert!(connect_client(&root_key, &server, Some(8)).await.is_err());
    let error = connect_client(&PrivateKey::generate(), &server, None).await.unwrap_err();
    assert_eq!(
        error.to_string(),
        "the TLS handshake failed: this cluster's root key did not sign its certificate"
    );
}

#[tokio::test]
async fn greeting_arrives_before_the_node_has_finished_its_handshake() {
    let (root_key, (near, far)) = (PrivateKey::generate(), create_socket_pair().await);
    let (server, expected) = (
        create_node(&root_key, 1),
        Greeting { sizes: vec![7; 64], statement: None, ..Greeting::default() },
    );
    let client = ClientTls::new(&root_key.to_public_key()).with_greeting();
    let greeting = tokio::spawn(async move {
        read_greeting(&mut client.connect(near, None).await.unwrap()).await.unwrap()
    });
    // The node is not polled after its first flight, so it never reads the client's last message.
    let has_replied = std::cell::Cell::new(false);
    let mut handshake = Box::pin(server.accept_client_with_greeting(far, || {
        has_replied.set(true);
        expected.clone()
    }));
    std::future::poll_fn(|context| {
        assert!(handshake.as_mut().poll(context).is_pending());
        if has_replied.get() { std::task::Poll::Ready(()) } else { std::task::Poll::Pending }
    })
    .await;
    assert_eq!(greeting.await.unwrap().as_ref(), Some(&expected));
}

#[tokio::test]
async fn gateway_gets_its_greeting_before_the_cork_timeout() {
    const CORK_TIMEOUT: Duration = Duration::from_millis(200);
    let root_key = PrivateKey::generate();
    let server = create_node(&root_key, 1);
    let gateway = create_node(&root_key, 2).build_gateway_connector();
    // A corked certificate delays every handshake; a busy machine delays only some.
    for _ in 0..100 {
        let ((near, far), start) = (create_socket_pair().await, std::time::Instant::now());
        let connect = async { read_greeting(&mut gateway.connect(near, None).await?).await };
        let accept = server.accept_client_with_greeting(far, Greeting::default);
        assert!(tokio::try_join!(connect, accept).unwrap().0.is_some());
        if start.elapsed() < CORK_TIMEOUT * 9 / 10 {
            return;
        }
    }
    panic!("each of 100 handshakes took about {CORK_TIMEOUT:?}");
}

#[tokio::test]
async fn call_header_and_notices_precede_the_handshake() {
    let (root_key, (near, far)) = (PrivateKey::generate(), create_socket_pair().await);
    let (server, client) = (create_node(&root_key, 1), ClientTls::new(&root_key.to_public_key()));
    let header = CallHeader { rank: 1, cost: 2, timeout_ms: 3, is_redirected: true };
    let expected = [4, 5].map(|next_notice_ms| CallNotice::Queued { next_notice_ms });
    let accept_client = async {
        let mut handshake = ClientHandshake::read_hello(far.into_std()?).await?;
        assert_eq!(handshake.find_call_header(), Some(header));
        for notice in expected {
            handshake.send_notice(notice)?;
        }
        server.finish_handshake(handshake, Greeting::default).await
    };
    let (client, mut notices) = (client.with_greeting(), Vec::new());
    let connect = client.connect_for_call(near, NodeId(1), header, |notice| notices.push(notice));
    let (mut stream, _far) = tokio::try_join!(connect, accept_client).unwrap();
    assert_eq!(read_greeting(&mut stream).await.unwrap(), Some(Greeting::default()));
    assert_eq!(notices, expected);
}

#[tokio::test]
async fn frames_of_every_size_cross_tls() {
    let root_key = PrivateKey::generate();
    let (near, far) = connect_client(&root_key, &create_node(&root_key, 1), None).await.unwrap();
    let messages: Vec<Vec<u32>> = (0..20).map(|exponent| (0..1 << exponent).collect()).collect();
    let (mut writer, mut reader) = (FrameWriter::new(far), FrameReader::new(near, 4 << 20));
    for message in &messages {
        writer.queue_message(message);
    }
    let read_all = async {
        let mut received = Vec::new();
        while let Some(message) = reader.read_message::<Vec<u32>>().await.unwrap() {
            received.push(message);
        }
        received
    };
    assert!(tokio::join!(writer.shutdown(), read_all).1 == messages);
}

#[tokio::test]
async fn peer_acceptor_requires_a_node_certificate() {
    let root_key = PrivateKey::generate();
    let (first, second) = (create_node(&root_key, 1), create_node(&root_key, 2));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let accept = async { second.accept_peer(listener.accept().await?.0).await };
    let (_, (peer, _)) =
        tokio::try_join!(first.connect_peer(&address, Some(NodeId(2))), accept).unwrap();
    assert_eq!(peer, NodeId(1));

    let (near, far) = create_socket_pair().await;
    let client = ClientTls::new(&root_key.to_public_key());
    assert!(tokio::join!(client.connect(near, None), second.accept_peer(far)).1.is_err());
}

#[tokio::test]
async fn only_a_valid_identity_replaces_the_certificate() {
    let root_key = PrivateKey::generate();
    let server = create_node(&root_key, 1);
    let fetch_certificate = async || {
        let (stream, _) = connect_client(&root_key, &server, Some(1)).await.unwrap();
        stream.get_ref().1.peer_certificates().unwrap().to_vec()
    };
    let original = fetch_certificate().await;
    let result = server.replace_identity(&issue_identity(&root_key, 2));
    assert!(matches!(result, Err(TlsError::WrongNode { .. })));
    let result = server.replace_identity(&issue_identity(&PrivateKey::generate(), 1));
    assert!(matches!(result, Err(TlsError::InvalidIdentity(_))));
    assert_eq!(fetch_certificate().await, original);
    server.clone().replace_identity(&issue_identity(&root_key, 1)).unwrap();
    assert_ne!(fetch_certificate().await, original);
}

#[test]
fn private_files_round_trip_with_mode_0600() {
    let directory = tempfile::tempdir().unwrap();
    let (key_path, identity_path) = (directory.path().join("key"), directory.path().join("tls"));
    let key = PrivateKey::generate();
    key.save(&key_path).unwrap();
    issue_identity(&key, 3).save(&identity_path).unwrap();
    assert_eq!(PrivateKey::load(&key_path).unwrap().to_public_key(), key.to_public_key());
    assert_eq!(TlsIdentity::load(&identity_path).unwrap().node(), NodeId(3));
    for path in [&key_path, &identity_path] {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    let reason = SignedManifest::load(&key_path).unwrap_err().reason;
    assert_eq!(reason, "expected one line of the form `freshledger-manifest v1 HEX`");
    assert!(PrivateKey::from_text(&key.to_text().replace(" v1 ", " v2 ")).is_err());
}

#[test]
fn atomic_write_follows_a_symbolic_link_and_refuses_a_special_file() {
    let directory = tempfile::tempdir().unwrap();
    let [file, link, socket] = ["file", "link", "socket"].map(|name| directory.path().join(name));
    write_file_atomically(&file, b"old", FileAccess::Private).unwrap();
    std::os::unix::fs::symlink(&file, &link).unwrap();
    write_file_atomically(&link, b"new", FileAccess::Private).unwrap();
    assert_eq!(std::fs::read(&file).unwrap(), b"new");

    std::os::unix::net::UnixListener::bind(&socket).unwrap();
    let error = write_file_atomically(&socket, b"new", FileAccess::Private).unwrap_err();
    assert!(error.to_string().contains("expected a regular file"), "{error}");
}
