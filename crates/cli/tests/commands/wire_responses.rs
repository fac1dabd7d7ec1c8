//! The order and size of the responses on one connection, and admission.

use std::time::Duration;

use freshledger_cluster::InitOptions;
use freshledger_merkle::log::verify_prefix;
use freshledger_protocol::wire::{CertifiedRequest, Refusal, ShardRequest};
use freshledger_protocol::{
    EntryPosition, LeafRead, NodeId, Nonce, ObjectKey, Read, ShardId, ShardMask, encode,
};
use freshledger_verifier::{Acceptance, HeadTracker, SignatureCache};
use freshledger_wire::schedule::{Class, Schedule};
use freshledger_wire::{Request, Response};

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

/// Like [`write_large_acl`], and then restarts [`NODE`] from a checkpoint that holds the ACL.
async fn restart_with_large_acl(cluster: &TestCluster) -> ShardRequest {
    let mut connection = RawConnection::open(cluster, NODE, "writer").await;
    let request = write_large_acl(&mut connection, SHARD).await;
    let head = connection.fetch_answer(ShardRequest::new(SHARD, 0)).await.head;
    wait_until_checkpointed(cluster, NODE, &head);
    cluster.stop_node(NODE).unwrap();
    cluster.start_stopped_nodes().unwrap();
    request
}

#[tokio::test]
async fn heads_stay_ordered_and_linked_when_some_answers_need_the_disk() {
    let cluster = start_cluster("[storage]\ncheckpoint_interval_seconds = 1\ncache_mib = 1");
    let mut cold_read = restart_with_large_acl(&cluster).await;
    cold_read.leaf_read = Some(LeafRead::Range { start: 0, count: 5 });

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
async fn large_bulk_read_of_cold_pages_is_answered() {
    let cluster = start_cluster("[storage]\ncheckpoint_interval_seconds = 1\ncache_mib = 1");
    let cold_read = restart_with_large_acl(&cluster).await;
    let mut connection = RawConnection::open(&cluster, NODE, "reader").await;
    evict_file(&cluster.path().join("nodes/1/data/shards/00/state/pages"));
    let Request::Certified(request) = build_request(vec![cold_read]) else { unreachable!() };
    let request = Request::Certified(CertifiedRequest { is_bulk: true, ..request });
    let response = connection.run_request(request).await;
    assert!(matches!(response, Response::Certified(_)), "{response:?}");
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

/// Queues so many requests of `class` that those behind a stalled window expire.
async fn fill_queue(cluster: &TestCluster, class: Class) -> RawConnection {
    let read = Read::Header { object: ObjectKey::for_document(&find_document(SHARD)) };
    let request =
        build_request(vec![ShardRequest { reads: vec![read; 64], ..ShardRequest::new(SHARD, 0) }]);
    let mut connection = RawConnection::open(cluster, NODE, "reader").await;
    for _ in 0..300 {
        connection.send_frame(request.clone(), Some(Schedule { class, timeout_ms: 5_000 })).await;
    }
    let mut frame = connection.read_response().await.unwrap();
    while matches!(frame.response, Response::GroupHints(_)) {
        frame = connection.read_response().await.unwrap();
    }
    assert!(frame.response == Response::Pending && frame.credit.is_some(), "{frame:?}");
    connection
}

#[tokio::test]
async fn reads_past_the_window_expire_delay_no_write_and_are_released_by_disconnects() {
    // Earlier releases have this name for `window_reads`.
    let cluster = start_cluster("[clients]\nrestore_window_reads = 1");
    assert_eq!(fetch_metric(&cluster, "window_bytes"), Some(1_024));
    cluster.run_command("credential issue app --role reader --dir .").expect_code(0);
    let mut revoked = RawConnection::open(&cluster, NODE, "app").await;
    revoked.fetch_answer(ShardRequest::new(SHARD, 0)).await;
    cluster.run_successfully("credential revoke app --dir .");
    let is_unauthorized =
        |response| matches!(response, Response::Refused(_, Refusal::Unauthorized(_)));
    let head_request = build_request(vec![ShardRequest::new(SHARD, 0)]);
    assert!(is_unauthorized(revoked.run_request(head_request.clone()).await));

    // Without a majority, each admitted request stalls the window.
    let peers = [2, 3, 4].map(NodeId);
    peers.iter().for_each(|peer| cluster.pause_node(*peer).unwrap());
    let mut readers =
        [fill_queue(&cluster, Class::Read).await, fill_queue(&cluster, Class::Restore).await];
    assert!(is_unauthorized(revoked.run_request(head_request.clone()).await));
    let mut writer = RawConnection::open(&cluster, NODE, "writer").await;
    for request in [head_request, build_request(vec![build_grants(SHARD, 1)])] {
        writer
            .send_frame(request, Some(Schedule { class: Class::Narrowing, timeout_ms: 5_000 }))
            .await;
    }
    for _ in 0..2 {
        // Only the core gives this refusal, so the request was admitted.
        assert_eq!(writer.skip_notices().await, Response::Refused(SHARD.into(), Refusal::NoQuorum));
    }
    let live_count = fetch_metric(&cluster, "live_requests").unwrap();
    assert!(live_count < 40, "{live_count} requests have reached the core");
    while !matches!(
        readers[0].skip_notices().await,
        Response::Refused(_, Refusal::Overloaded { .. })
    ) {}

    drop((readers, fill_queue(&cluster, Class::Bulk).await));
    for name in ["waiting_requests", "unanswered_request_bytes", "live_requests"] {
        wait_until(|| fetch_metric(&cluster, name) == Some(0));
    }
    peers.iter().for_each(|peer| cluster.resume_node(*peer).unwrap());
    assert_eq!(cluster.check_access("plan user:alice --node 1"), "denied");
}

#[tokio::test]
async fn watch_reports_a_paused_member_and_its_return() {
    let cluster = TestCluster::start();
    let mut connection = RawConnection::open(&cluster, NODE, "reader").await;
    connection.send_request(Request::WatchMember(NodeId(2))).await;
    cluster.pause_node(NodeId(2)).unwrap();
    assert_eq!(connection.skip_notices().await, Response::MemberState { is_down: true });
    cluster.resume_node(NodeId(2)).unwrap();
    assert_eq!(connection.skip_notices().await, Response::MemberState { is_down: false });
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
