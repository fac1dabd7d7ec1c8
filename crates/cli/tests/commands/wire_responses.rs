//! The order and size of the responses on one connection, and admission.

use std::time::Duration;

use freshledger_cluster::InitOptions;
use freshledger_merkle::log::verify_prefix;
use freshledger_protocol::wire::{Refusal, Request, Response, ShardRequest};
use freshledger_protocol::{
    EntryPosition, LeafRead, NodeId, Nonce, ObjectKey, Read, ShardId, ShardMask, encode,
};
use freshledger_verifier::{Acceptance, HeadTracker, SignatureCache};

use crate::raw_connection::{
    NODE, RawConnection, SHARD_COUNT, build_grants, build_request, fetch_endpoint, fetch_metric,
    find_document, is_timeout,
};
use crate::storage::{evict_file, wait_until_checkpointed};
use crate::support::{TestCluster, wait_until};

const SHARD: ShardId = ShardId(0);

fn start_cluster(settings: &str) -> TestCluster {
    let (shard_count, settings) = (SHARD_COUNT, settings.parse().unwrap());
    TestCluster::start_with_options(InitOptions { shard_count, settings, ..Default::default() })
}

fn list_shards() -> impl Iterator<Item = ShardId> {
    (0..SHARD_COUNT).map(ShardId)
}

/// Writes an ACL of more than 1 MiB, and returns the request that lists it.
async fn write_large_acl(connection: &mut RawConnection, shard: ShardId) -> ShardRequest {
    for _ in 0..5 {
        connection.fetch_answer(build_grants(shard, 1_000)).await;
    }
    let object = ObjectKey::for_document(&find_document(shard));
    let reads = vec![Read::List { object, start: EntryPosition::FIRST, limit: 5_000 }];
    ShardRequest { reads, ..ShardRequest::new(shard, 0) }
}

#[tokio::test]
async fn heads_stay_ordered_and_linked_when_some_answers_need_the_disk() {
    // A slow node admits 1,024 units of cost for each client thread from one connection, and the
    // reads below cost about 17,000 in total.
    let cluster = start_cluster(
        "[clients]\nthread_count = 32\n[storage]\ncheckpoint_interval_seconds = 1\ncache_mib = 1",
    );
    let mut connection = RawConnection::open(&cluster, NODE, "writer").await;
    let mut cold_read = write_large_acl(&mut connection, SHARD).await;
    cold_read.leaf_read = Some(LeafRead::Range { start: 0, count: 5 });
    let head = connection.fetch_answer(ShardRequest::new(SHARD, 0)).await.head;
    wait_until_checkpointed(&cluster, NODE, &head);
    cluster.stop_node(NODE).unwrap();
    cluster.start_stopped_nodes().unwrap();

    let mut connection = RawConnection::open(&cluster, NODE, "reader").await;
    let mut writer = RawConnection::open(&cluster, NodeId(2), "writer").await;
    let mut tracker = HeadTracker::new(cluster.load_manifest().unwrap());
    let mut requests = Vec::new();
    // Each slow answer is followed by fast ones at larger sizes, which must not overtake it.
    for index in 0..200 {
        writer.send_request(build_request(vec![build_grants(SHARD, 1)])).await;
        let read = if index % 25 == 0 {
            evict_file(&cluster.path().join("nodes/1/data/shards/00/state/pages"));
            evict_file(&cluster.path().join("nodes/1/data/shards/00/log/000000000000.leaves"));
            cold_read.clone()
        } else {
            ShardRequest::new(SHARD, 0)
        };
        requests.push(tracker.begin_request(Nonce(rand::random()), false, vec![read]));
        connection.send_request(Request::Certified(requests[index].request().clone())).await;
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let (signatures, mut previous_size) = (SignatureCache::default(), 0);
    for _ in &requests {
        let frame = connection.read_response().await.unwrap();
        let response = match frame.response {
            Response::Certified(response) => response,
            Response::Refused(_, refusal) if is_timeout(&refusal) => continue,
            response => panic!("expected an answer: {response:?}"),
        };
        assert_eq!(response.answers[0].linked_size, previous_size);
        previous_size = response.answers[0].head.size;
        let answers = requests[frame.id as usize - 1].verify_response(response, &signatures);
        let acceptance = tracker.accept_answer(answers.unwrap().remove(0)).unwrap();
        assert!(matches!(acceptance, Acceptance::Delivered(_)));
    }
    assert!(previous_size >= 5);
    wait_until(|| fetch_metric(&cluster, "cache_misses_total") > Some(100));
}

#[tokio::test]
async fn consistency_proof_ends_at_a_size_that_the_node_saw_certified() {
    let cluster = TestCluster::start();
    let mut writer = RawConnection::open(&cluster, NodeId(2), "writer").await;
    let mut connection = RawConnection::open(&cluster, NODE, "reader").await;
    let first = writer.fetch_answer(build_grants(SHARD, 1)).await.head;
    connection.fetch_answer(ShardRequest::new(SHARD, 0)).await;
    let second = writer.fetch_answer(build_grants(SHARD, 1)).await.head;
    wait_until(|| fetch_metric(&cluster, "replica_size{shard=\"0\"}") == Some(2));

    let build_proof_request = |to| Request::GetConsistencyProof { shard: SHARD, from: 1, to };
    for to in [2, 3, u64::MAX] {
        let expected = Response::Refused(ShardMask::EMPTY, Refusal::Lagging);
        assert_eq!(connection.run_request(build_proof_request(to)).await, expected);
    }
    connection.fetch_answer(ShardRequest::new(SHARD, 0)).await;
    let response = connection.run_request(build_proof_request(2)).await;
    let Response::ConsistencyProof(proof) = response else { panic!("{response:?}") };
    assert_eq!(verify_prefix(1, 2, &second.log_root, &proof).unwrap().0, first.log_root);
}

#[tokio::test]
async fn node_without_a_majority_reveals_no_applied_record_or_root() {
    let cluster = TestCluster::start();
    let mut writer = RawConnection::open(&cluster, NodeId(2), "writer").await;
    let head = writer.fetch_answer(build_grants(SHARD, 1)).await.head;
    wait_until(|| fetch_metric(&cluster, "replica_size{shard=\"0\"}") == Some(1));
    cluster.kill_nodes(&[2, 3, 4].map(NodeId)).unwrap();

    let mut connection = RawConnection::open(&cluster, NODE, "admin").await;
    let mut request = ShardRequest::new(SHARD, 0);
    request.reads.push(Read::Header { object: ObjectKey::for_document(&find_document(SHARD)) });
    request.leaf_read = Some(LeafRead::Range { start: 0, count: 1 });
    let proof_request = Request::GetConsistencyProof { shard: SHARD, from: 1, to: 1 };
    for request in [build_request(vec![request]), proof_request] {
        connection.send_request(request).await;
        let response = connection.read_response().await.unwrap().response;
        assert!(matches!(response, Response::Refused(..)), "{response:?}");
    }
    let status = connection.run_request(Request::GetStatus).await;
    assert!(matches!(status, Response::Status(_)), "{status:?}");
    let (_, metrics) = fetch_endpoint(&cluster, NODE, "/metrics").unwrap();
    let text = hex::encode(encode(&status)) + &metrics;
    for root in [head.log_root, head.state_root] {
        assert!(!text.contains(&hex::encode(encode(&root))));
    }
}

#[tokio::test]
async fn large_answers_of_several_shards_arrive_in_separate_frames() {
    let cluster = TestCluster::start();
    let mut connection = RawConnection::open(&cluster, NODE, "writer").await;
    let mut listings = Vec::new();
    for shard in list_shards() {
        listings.push(write_large_acl(&mut connection, shard).await);
    }
    connection.send_request(build_request(listings)).await;
    let mut answered_shards = ShardMask::EMPTY;
    for _ in list_shards() {
        let response = connection.read_response().await.unwrap().response;
        let Response::Certified(response) = response else { panic!("{response:?}") };
        assert_eq!(response.answers.len(), 1);
        answered_shards.insert(response.answers[0].head.shard);
    }
    assert_eq!(answered_shards, list_shards().collect());
}

#[tokio::test]
async fn client_that_never_reads_is_disconnected_and_blocks_no_other() {
    let cluster = start_cluster("[clients]\nthread_count = 1");
    let mut connection = RawConnection::open(&cluster, NODE, "writer").await;
    let listing = write_large_acl(&mut connection, SHARD).await;
    for _ in 0..40 {
        connection.send_request(build_request(vec![listing.clone()])).await;
    }
    cluster.run_successfully("grant plan user:alice editor --node 1");
    assert_eq!(cluster.check_access("plan user:alice --node 1"), "editor");
    wait_until(|| fetch_metric(&cluster, "client_connections") == Some(0));
    wait_until(|| fetch_metric(&cluster, "live_requests") == Some(0));
}

/// Sends a request, and returns whether the node admitted it.
async fn probe_admission(connection: &mut RawConnection, shards: Vec<ShardRequest>) -> bool {
    connection.send_request(build_request(shards)).await;
    // A refusal precedes the response to the next request.
    let manifest_id = connection.send_request(Request::GetManifest).await;
    let mut is_admitted = true;
    loop {
        let frame = connection.read_response().await.unwrap();
        if frame.id == manifest_id {
            assert!(matches!(frame.response, Response::Manifest(_)));
            return is_admitted;
        }
        is_admitted &= !matches!(frame.response, Response::Refused(_, Refusal::Overloaded { .. }));
    }
}

/// Sends reads on new connections until one gets no share, and returns the others.
async fn exhaust_read_budget(cluster: &TestCluster) -> Vec<RawConnection> {
    let build_reads = |shard| {
        let read = Read::Header { object: ObjectKey::for_document(&find_document(shard)) };
        ShardRequest { reads: vec![read; 512], ..ShardRequest::new(shard, 0) }
    };
    let (reads, mut connections): (Vec<_>, _) = (list_shards().map(build_reads).collect(), vec![]);
    loop {
        let mut connection = RawConnection::open(cluster, NODE, "reader").await;
        let mut admitted_count = 0;
        while probe_admission(&mut connection, reads.clone()).await {
            admitted_count += 1;
            assert!(admitted_count.max(connections.len()) < 200, "no read is refused");
        }
        if admitted_count == 0 {
            return connections;
        }
        connections.push(connection);
    }
}

#[tokio::test]
async fn exhausted_read_budget_admits_writes_and_is_released_by_disconnects() {
    let cluster = start_cluster("[clients]\nthread_count = 1");
    // Without a majority, admitted requests hold their permits.
    let peers = [2, 3, 4].map(NodeId);
    peers.iter().for_each(|peer| cluster.pause_node(*peer).unwrap());
    let mut writer = RawConnection::open(&cluster, NODE, "writer").await;
    for _ in 0..2 {
        let readers = exhaust_read_budget(&cluster).await;
        assert!(readers.len() >= 2, "{} connections hold the whole budget", readers.len());
        assert!(probe_admission(&mut writer, vec![ShardRequest::new(SHARD, 0)]).await);
        assert!(probe_admission(&mut writer, vec![build_grants(SHARD, 1)]).await);
        drop(readers);
        wait_until(|| fetch_metric(&cluster, "client_connections") == Some(1));
    }
    peers.iter().for_each(|peer| cluster.resume_node(*peer).unwrap());
    assert_eq!(cluster.check_access("plan user:alice --node 1"), "denied");
}

#[tokio::test]
async fn restores_past_the_window_are_refused_and_delay_no_other_request() {
    let cluster = start_cluster("[clients]\nrestore_window_reads = 1");
    let read = Read::Header { object: ObjectKey::for_document(&find_document(SHARD)) };
    let restore = ShardRequest { reads: vec![read; 64], ..ShardRequest::new(SHARD, 0) };
    let mut connections = Vec::new();
    for _ in 0..40 {
        connections.push(RawConnection::open(&cluster, NODE, "writer").await);
    }
    cluster.run_command("credential issue app --role reader --dir .").expect_code(0);
    let mut revoked = RawConnection::open(&cluster, NODE, "app").await;
    revoked.fetch_answer(ShardRequest::new(SHARD, 0)).await;
    cluster.run_successfully("credential revoke app --dir .");
    let is_unauthorized = |it| matches!(it, Response::Refused(_, Refusal::Unauthorized(_)));
    let head_request = build_request(vec![ShardRequest::new(SHARD, 0)]);
    assert!(is_unauthorized(revoked.run_request(head_request).await));

    // Without a majority, each restore holds the window until its timeout.
    let peers = [2, 3, 4].map(NodeId);
    peers.iter().for_each(|peer| cluster.pause_node(*peer).unwrap());
    let refusal = Response::Refused(SHARD.into(), Refusal::NoQuorum);
    // The second pass repeats refused restores, which must wait again.
    for first_index in [0, 10] {
        for connection in &mut connections[first_index..] {
            assert!(probe_admission(connection, vec![restore.clone()]).await);
        }
        let live_count = fetch_metric(&cluster, "live_requests").unwrap();
        assert!(live_count < 20, "{live_count} restores have reached the core");
        revoked.send_request(build_request(vec![restore.clone()])).await;
        assert!(is_unauthorized(revoked.read_response().await.unwrap().response));
        for connection in &mut connections[10..] {
            assert_eq!(connection.read_response().await.unwrap().response, refusal);
        }
    }

    peers.iter().for_each(|peer| cluster.resume_node(*peer).unwrap());
    connections.last_mut().unwrap().fetch_answer(restore).await;
    drop((connections, revoked));
    wait_until(|| fetch_metric(&cluster, "client_connections") == Some(0));
}

#[tokio::test]
async fn answered_restore_grows_a_full_window() {
    let cluster = start_cluster("[clients]\nrestore_window_reads = 2");
    let read = Read::Header { object: ObjectKey::for_document(&find_document(SHARD)) };
    let restore = ShardRequest { reads: vec![read; 64], ..ShardRequest::new(SHARD, 0) };
    // An answer that a slow machine delays counts as congestion.
    for restore_count in 0.. {
        assert!(restore_count < 100, "restore_window_reads stayed below 2");
        let mut connection = RawConnection::open(&cluster, NODE, "reader").await;
        connection.fetch_answer(restore.clone()).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        if fetch_metric(&cluster, "restore_window_reads") == Some(2) {
            break;
        }
    }
}

#[tokio::test]
async fn connection_past_connections_max_is_closed_at_once() {
    let cluster = start_cluster("[clients]\nconnections_max = 2");
    wait_until(|| fetch_metric(&cluster, "client_connections") == Some(0));
    let _first = RawConnection::open(&cluster, NODE, "reader").await;
    let second = RawConnection::open(&cluster, NODE, "reader").await;
    assert!(RawConnection::connect(&cluster, NODE).await.is_err());
    drop(second);
    assert_eq!(cluster.check_access("plan user:alice --node 1"), "denied");
}
