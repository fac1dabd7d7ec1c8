//! A node refuses each invalid frame and request with its cause, and changes nothing.

use std::time::Duration;

use freshledger_cluster::InitOptions;
use freshledger_protocol::wire::{Refusal, ShardRequest};
use freshledger_protocol::{
    Credential, CredentialId, CredentialRole, DocumentChange, EntryPosition, Identifier, LeafRead,
    NodeId, ObjectKey, Principal, Read, ShardId, SignedCredential, SignedManifest, Write,
    WriteBody, encode,
};
use freshledger_transport::PrivateKey;
use freshledger_wire::schedule::{Class, Schedule};
use freshledger_wire::{Request, RequestFrame, Response};

use crate::raw_connection::{
    NODE, RawConnection, SHARD_COUNT, build_grants, build_request, encode_hello, fetch_metric,
    find_document, load_credential,
};
use crate::storage::{evict_file, wait_until_checkpointed};
use crate::support::{TIMEOUT, TestCluster, wait_until};

/// With two cells, the even shards are on [`NODE`].
const SHARD: ShardId = ShardId(2);

#[track_caller]
fn expect_refusal(response: Response, expected_text: &str) {
    let Response::Refused(_, refusal) = response else { panic!("not refused: {expected_text}") };
    assert!(refusal.to_string().contains(expected_text), "expected {expected_text:?}: {refusal}");
}

async fn assert_logs_are_empty(connection: &mut RawConnection) {
    for shard in [ShardId(0), SHARD] {
        // The write is ordered after any that the node proposed earlier.
        let answer = connection.fetch_answer(build_grants(shard, 1)).await;
        assert_eq!((answer.head.size, answer.write_leaf_indexes), (1, vec![Some(0)]));
    }
}

fn build_write(body: WriteBody) -> ShardRequest {
    let request = build_grants(SHARD, 1);
    ShardRequest { writes: vec![Write { body, ..request.writes[0].clone() }], ..request }
}

#[tokio::test]
async fn invalid_frames_close_the_connection_with_their_cause() {
    let cluster = TestCluster::start();
    let hello = encode_hello(load_credential(&cluster, "writer"));
    // A byte slice is encoded as a frame is: its length, then its bytes.
    let append_to_hello = |payload: &[u8]| [hello.clone(), encode(payload)].concat();
    let credential = Credential { id: CredentialId(1), role: CredentialRole::Admin };
    let foreign = SignedCredential::new(credential, &PrivateKey::generate().to_signing_key());
    let request = build_request(vec![build_grants(SHARD, 1)]);
    let write = encode(&RequestFrame::new(1, request.clone()));
    let mut control_character = write.clone();
    control_character[write.windows(9).position(|bytes| bytes == b"document-").unwrap()] = b'\n';
    for (bytes, expected_text) in [
        (encode(&[0u8; 1_025][..]), "1025 bytes exceeds the limit of 1024"),
        (encode(&[99u8, 0][..]), "wire_version is 99; expected"),
        (encode(&hello[4..20]), "malformed encoding"),
        (encode_hello(foreign), "root key did not sign the credential"),
        (append_to_hello(&vec![0; (1 << 20) + 1]), "1048577 bytes exceeds the limit of 1048576"),
        // This frame exceeds the socket buffers, so the client still writes when it is refused.
        (append_to_hello(&vec![0; 16 << 20]), "16777216 bytes exceeds the limit of 1048576"),
        (append_to_hello(&[]), "malformed encoding"),
        (append_to_hello(&write[..write.len() - 1]), "malformed encoding"),
        (append_to_hello(&[&write[..], &[0]].concat()), "malformed encoding"),
        (append_to_hello(&control_character), "control character"),
        (append_to_hello(&encode(&RequestFrame::new(0, request))), "id 0 is reserved"),
    ] {
        let mut connection = RawConnection::connect(&cluster, NODE).await.unwrap();
        connection.send_bytes(&[bytes, encode(&write)].concat()).await;
        let frame = connection.read_response().await.unwrap();
        assert_eq!((frame.id, connection.read_response().await), (0, None));
        expect_refusal(frame.response, expected_text);
    }
    assert_logs_are_empty(&mut RawConnection::open(&cluster, NODE, "writer").await).await;
    wait_until(|| fetch_metric(&cluster, "refusals_total{reason=\"invalid\"}") == Some(10));
}

#[tokio::test]
async fn request_past_a_limit_is_refused_whole_and_one_at_the_limits_is_answered() {
    let options = InitOptions { node_count: 10, shard_count: SHARD_COUNT, ..Default::default() };
    let cluster = TestCluster::start_with_options(options);
    let mut connection = RawConnection::open(&cluster, NODE, "writer").await;
    let (document, head) = (find_document(SHARD), ShardRequest::new(SHARD, 0));
    let object = ObjectKey::for_document(&document);
    let build_listing = |limit| Read::List { object, start: EntryPosition::FIRST, limit };
    let build_reads = |reads| ShardRequest { reads, ..head.clone() };
    let build_leaf_read = |read| ShardRequest { leaf_read: Some(read), ..head.clone() };
    let list_writes = |count| (0..count).flat_map(|_| build_grants(SHARD, 1).writes).collect();
    let changes = vec![DocumentChange::Delete, DocumentChange::Trash];
    for (request, expected_text) in [
        (ShardRequest::new(ShardId(0), 0), "shards: expected 1 or more shards in ascending order"),
        (ShardRequest::new(ShardId(1), 0), "shard 1 is not in this node's cell"),
        (ShardRequest::new(ShardId(4), 0), "shard: 4 is not below 4"),
        (ShardRequest::new(ShardId(255), 0), "shard: 255 is not below 4"),
        (ShardRequest { shard: SHARD, ..build_grants(ShardId(0), 1) }, "0 was sent to shard 2"),
        (build_reads(vec![Read::Header { object }; 513]), "513 reads exceed the limit of 512"),
        (build_reads(vec![build_listing(0)]), "limit: expected at least 1 entry"),
        (build_reads(vec![build_listing(5_001); 2]), "10002 entries exceed the limit of 10000"),
        (build_reads(vec![build_listing(u32::MAX); 2]), "entries exceed the limit of 10000"),
        (build_leaf_read(LeafRead::Range { start: 0, count: 0 }), "count: 0 is not between 1 and"),
        (build_leaf_read(LeafRead::History { start: 0, count: 16_385 }), "between 1 and 16384"),
        (ShardRequest { writes: list_writes(1_025), ..head.clone() }, "exceed the limit of 1024"),
        (build_grants(SHARD, 0), "changes: a write needs at least 1 change"),
        (build_grants(SHARD, 1_001), "1001 changes exceed the limit of 1000"),
        (build_write(WriteBody::Document { document, changes }), "delete must be the last"),
        (build_write(WriteBody::DeleteAccount(Principal::Anyone)), "principal: an account must"),
    ] {
        let request = build_request(vec![build_grants(ShardId(0), 1), request]);
        expect_refusal(connection.run_request(request).await, expected_text);
    }
    expect_refusal(connection.run_request(build_request(Vec::new())).await, "invalid shards");
    for (shard, from, to, expected_text) in [
        // The node relays it to the cell of shard 1, whose log is empty.
        (1, 1, 1, "lagging"),
        (255, 1, 1, "shard 255 is not in this node's cell"),
        (0, 0, 5, "from is 0; expected 1 to 5"),
        (0, 6, 5, "from is 6; expected 1 to 5"),
    ] {
        let request = Request::GetConsistencyProof { shard: ShardId(shard), from, to };
        expect_refusal(connection.run_request(request).await, expected_text);
    }
    assert_logs_are_empty(&mut connection).await;

    let reads = [vec![Read::Header { object }; 511], vec![build_listing(10_000)]].concat();
    let leaf_read = Some(LeafRead::Range { start: u64::MAX, count: 16_384 });
    let writes = list_writes(1_024);
    let request = ShardRequest { shard: SHARD, known_size: u64::MAX, reads, writes, leaf_read };
    assert_eq!(connection.fetch_answer(request).await.head.size, 1_025);
}

#[tokio::test]
async fn requests_need_their_role_and_the_newest_manifest() {
    let cluster = TestCluster::start();
    let manifest = cluster.load_manifest().unwrap();
    let revocation = WriteBody::RevokeCredential { shard: SHARD, credential: CredentialId(1) };
    let mut newer = (*manifest).clone();
    newer.version += 1;
    let foreign = SignedManifest::new(newer, &PrivateKey::generate().to_signing_key());
    for (name, request, expected_text) in [
        ("reader", build_request(vec![build_grants(SHARD, 1)]), "reader; the request needs writer"),
        ("writer", build_request(vec![build_write(revocation)]), "writer; the request needs admin"),
        ("writer", Request::InstallManifest(manifest.signed().clone()), "the request needs admin"),
        ("admin", Request::InstallManifest(foreign), "does not belong to this cluster's root key"),
    ] {
        let mut connection = RawConnection::open(&cluster, NODE, name).await;
        expect_refusal(connection.run_request(request).await, expected_text);
    }
    let mut connection = RawConnection::open(&cluster, NODE, "writer").await;
    let mut request = build_request(vec![build_grants(SHARD, 1)]);
    if let Request::Certified(request) = &mut request {
        request.manifest_version = 0;
    }
    let expected = Refusal::ManifestOutdated(Box::new(manifest.signed().clone()));
    assert_eq!(connection.run_request(request).await, Response::Refused(SHARD.into(), expected));
    assert_logs_are_empty(&mut connection).await;
}

#[tokio::test]
async fn revocation_of_a_credential_applies_to_its_open_connections() {
    let cluster = TestCluster::start();
    let mut connections = Vec::new();
    for node in (1..=5).map(NodeId) {
        let mut connection = RawConnection::open(&cluster, node, "reader").await;
        connection.fetch_answer(ShardRequest::new(SHARD, 0)).await;
        connections.push(connection);
    }
    cluster.run_successfully("credential revoke reader --dir .");
    for mut connection in connections {
        for request in [build_request(vec![ShardRequest::new(SHARD, 0)]), Request::GetStatus] {
            expect_refusal(connection.run_request(request).await, "credential 3 is revoked");
        }
    }
}

/// A consistency proof needs a lease. A restarted node can certify before it has one, because a
/// lease begins with the answers to a periodic ping.
async fn run_request_with_lease(connection: &mut RawConnection, request: &Request) -> Response {
    let poll = async {
        loop {
            match (request, connection.run_request(request.clone()).await) {
                (Request::GetConsistencyProof { .. }, Response::Refused(_, Refusal::Lagging)) => {
                    tokio::time::sleep(Duration::from_millis(10)).await
                }
                (_, response) => return response,
            }
        }
    };
    tokio::time::timeout(TIMEOUT, poll).await.expect("the node has no lease")
}

#[tokio::test]
async fn revoked_credential_is_refused_before_any_certified_request() {
    let cluster = TestCluster::start();
    let requests = [
        Request::GetStatus,
        Request::GetManifest,
        Request::GetConsistencyProof { shard: SHARD, from: 1, to: 1 },
        Request::InstallManifest(cluster.load_manifest().unwrap().signed().clone()),
    ];
    // The node remembers a refused credential, so each request has its own.
    for index in 0..requests.len() {
        let arguments = format!("credential issue app-{index} --role admin --dir .");
        cluster.run_command(&arguments).expect_code(0);
        cluster.run_successfully(&format!("credential revoke app-{index} --dir ."));
    }
    for _ in 0..2 {
        // This answer shows that the node has applied the revocations on `SHARD`.
        let mut valid_connection = RawConnection::open(&cluster, NODE, "admin").await;
        valid_connection.fetch_answer(ShardRequest::new(SHARD, 0)).await;
        for (index, request) in requests.iter().enumerate() {
            let mut connection = RawConnection::open(&cluster, NODE, &format!("app-{index}")).await;
            expect_refusal(connection.run_request(request.clone()).await, "is revoked");
            let response = run_request_with_lease(&mut valid_connection, request).await;
            assert!(!matches!(response, Response::Refused(..)), "{response:?}");
        }
        cluster.kill_node(NODE).unwrap();
        cluster.start_stopped_nodes().unwrap();
    }
}

#[tokio::test]
async fn restarted_node_without_peers_reads_a_revocation_from_its_checkpoint() {
    // This cache is too small for a warm-up.
    let cluster = crate::storage::start_cluster("cache_mib = 1");
    // A start looks up the shard's own records, which must not share a page with the revocation.
    crate::storage::import_documents(&cluster, 300);
    cluster.run_successfully("credential revoke reader --dir .");
    let mut admin = RawConnection::open(&cluster, NodeId(2), "admin").await;
    let head = admin.fetch_answer(ShardRequest::new(ShardId(0), 0)).await.head;
    wait_until_checkpointed(&cluster, NODE, &head);
    cluster.stop_node(NODE).unwrap();
    cluster.kill_nodes(&[2, 3, 4, 5].map(NodeId)).unwrap();
    cluster.start_node(NODE).unwrap();
    let fetch_resident_bytes = || fetch_metric(&cluster, "cache_resident_bytes");
    wait_until(|| fetch_resident_bytes().is_some());
    let start_bytes = fetch_resident_bytes();
    evict_file(&cluster.path().join("nodes/1/data/shards/00/state/pages"));

    let mut connection = RawConnection::open(&cluster, NODE, "reader").await;
    expect_refusal(connection.run_request(Request::GetStatus).await, "credential 3 is revoked");
    assert!(fetch_resident_bytes() > start_bytes, "the page was not read");
}

async fn fetch_reader_hints(cluster: &TestCluster) -> Vec<Read> {
    fetch_node_hints(cluster, NODE).await
}

pub(crate) async fn fetch_node_hints(cluster: &TestCluster, node: NodeId) -> Vec<Read> {
    let mut connection = RawConnection::open(cluster, node, "reader").await;
    // Its authorization loads the state's only page.
    connection.run_request(Request::GetStatus).await;
    let object = ObjectKey::for_document(&Identifier::parse("document", "plan").unwrap());
    let reads = vec![Read::Access { object, position: EntryPosition::LAST }];
    let request = build_request(vec![ShardRequest { reads, ..ShardRequest::new(ShardId(0), 0) }]);
    let schedule = Schedule { class: Class::Restore, timeout_ms: 10_000 };
    connection.send_frame(request, Some(schedule)).await;
    match connection.skip_notices().await {
        Response::GroupHints(hints) => hints,
        response => panic!("expected hints: {response:?}"),
    }
}

#[tokio::test]
async fn restarted_node_that_lacks_a_revocation_gives_that_credential_no_hints() {
    let cluster = crate::storage::start_cluster("");
    cluster.run_successfully("grant plan group:staff editor --node 1");
    assert_eq!(fetch_reader_hints(&cluster).await.len(), 1);
    let mut admin = RawConnection::open(&cluster, NODE, "admin").await;
    let head = admin.fetch_answer(ShardRequest::new(ShardId(0), 0)).await.head;
    wait_until_checkpointed(&cluster, NODE, &head);
    cluster.stop_node(NODE).unwrap();
    cluster.run_successfully("credential revoke reader --dir .");
    cluster.kill_nodes(&[2, 3, 4, 5].map(NodeId)).unwrap();
    cluster.start_node(NODE).unwrap();
    wait_until(|| fetch_metric(&cluster, "cache_resident_bytes").is_some());
    assert_eq!(fetch_reader_hints(&cluster).await, []);
}

/// The paused majority could have revoked the credential without the knowledge of the minority.
#[tokio::test]
async fn minority_sends_no_hints_and_no_consistency_proofs() {
    let cluster = crate::storage::start_cluster("");
    cluster.run_successfully("grant plan group:staff editor --node 1");
    cluster.run_successfully("grant plan user:alice viewer --node 1");
    let fetch_proof = async || {
        let request = Request::GetConsistencyProof { shard: ShardId(0), from: 1, to: 2 };
        RawConnection::open(&cluster, NODE, "reader").await.run_request(request).await
    };
    let wait_until_disclosed = async || {
        let poll = async {
            while fetch_reader_hints(&cluster).await.len() != 1
                || !matches!(fetch_proof().await, Response::ConsistencyProof(_))
            {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(TIMEOUT, poll).await.unwrap();
    };
    wait_until_disclosed().await;

    let majority = [3, 4, 5].map(NodeId);
    majority.iter().for_each(|node| cluster.pause_node(*node).unwrap());
    // The duration of a lease.
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(fetch_reader_hints(&cluster).await, []);
    expect_refusal(fetch_proof().await, "lagging");

    majority.iter().for_each(|node| cluster.resume_node(*node).unwrap());
    wait_until_disclosed().await;
}
