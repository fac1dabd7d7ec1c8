//! Hedging and pacing, on a clock that only the test advances.

use std::pin::pin;
use std::sync::mpsc::{Sender, channel};
use std::time::{Duration, Instant};

use freshledger_protocol::limits::SHARD_READS_MAX;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{LeafRead, NodeId, ObjectKey, Read, ShardId};
use futures_util::FutureExt;
use futures_util::future::join_all;
use tokio::task::{JoinSet, spawn_blocking, yield_now};
use tokio::time::{advance, pause};

use crate::cluster::{Cluster, OPTIONS, build_grant, build_id, check_access};

/// Stops the clock. Tokio does not advance it automatically while a blocking task runs, which is
/// until the returned sender is dropped.
fn freeze_clock() -> Sender<()> {
    pause();
    let (sender, receiver) = channel();
    spawn_blocking(move || receiver.recv_timeout(OPTIONS.timeout));
    sender
}

#[tokio::test]
async fn late_read_leaves_a_responsive_node_only_when_a_later_request_overtakes_it() {
    const READ_COUNT: usize = 12;
    /// Below half of the minimum hedge delay, so the node never counts as silent.
    const ANSWER_INTERVAL: Duration = Duration::from_millis(3);
    let cluster = Cluster::start(1).await;
    cluster.ledger.lock().write(build_grant(0, 0));
    let (client, started_at) = (cluster.create_client(), Instant::now());
    while client.statistics().connection_count < 5 {
        assert!(started_at.elapsed() < OPTIONS.timeout, "probes did not connect to every node");
        check_access(&client).await.unwrap();
    }
    let _clock_guard = freeze_clock();
    // These answers fill the hedge budget and bring the latency estimate to zero.
    for _ in 0..200 {
        check_access(&client).await.unwrap();
    }
    let hedge_count = client.statistics().hedge_count;
    let mut exchanges = cluster.intercept_requests(|exchange| {
        exchange.get_certified().is_some_and(|request| request.shards[0].leaf_read.is_some())
    });
    let (mut reads, mut queued) = (JoinSet::new(), Vec::new());
    for client in vec![client.clone(); READ_COUNT] {
        let read = LeafRead::Range { start: 0, count: 1 };
        reads.spawn(async move { client.read_leaves(ShardId(0), read).await.unwrap() });
    }
    while queued.len() < READ_COUNT {
        exchanges.recv_many(&mut queued, READ_COUNT).await;
    }
    let stalled = queued.pop().unwrap();
    for exchange in queued {
        advance(ANSWER_INTERVAL).await;
        exchange.send_answer();
        reads.join_next().await.unwrap().unwrap();
        assert_eq!(client.statistics().hedge_count, hedge_count);
    }
    for _ in 0..5 {
        advance(ANSWER_INTERVAL).await;
        check_access(&client).await.unwrap();
    }
    assert_eq!(client.statistics().hedge_count, hedge_count + 1);
    assert_ne!(exchanges.recv().await.unwrap().node, stalled.node);
}

#[tokio::test]
async fn move_to_a_faster_coordinator_repeats_no_request() {
    const STEP: Duration = Duration::from_millis(2);
    let cluster = Cluster::start(1).await;
    let (client, started_at) = (cluster.create_client(), Instant::now());
    let mut exchanges = cluster.intercept_next_node();
    let _clock_guard = freeze_clock();
    for round_index in 0.. {
        assert!(started_at.elapsed() < OPTIONS.timeout, "the client never left the slow node");
        // The first node answers each request late, at the head of its arrival. The second check
        // therefore supersedes the first if it goes to another node.
        let (mut checks, mut held) = (JoinSet::new(), Vec::new());
        for (check_index, client) in [client.clone(), client.clone()].into_iter().enumerate() {
            cluster.ledger.lock().write(build_grant(round_index, check_index));
            checks.spawn(async move { check_access(&client).await.unwrap() });
            spawn_blocking(|| std::thread::sleep(STEP)).await.unwrap();
            while let Ok(exchange) = exchanges.try_recv() {
                held.push((exchange.build_response(), exchange));
            }
            advance(STEP).await;
        }
        let mut has_used_first_node = !held.is_empty();
        held.into_iter().for_each(|(response, exchange)| exchange.send_response(response));
        while !checks.is_empty() {
            tokio::select! {
                Some(result) = checks.join_next() => result.map(drop).unwrap(),
                Some(exchange) = exchanges.recv() => {
                    has_used_first_node = true;
                    exchange.send_answer();
                }
                _ = spawn_blocking(|| std::thread::sleep(100 * STEP)) => advance(STEP).await,
            }
        }
        if !has_used_first_node {
            break;
        }
    }
    let statistics = client.statistics();
    // Only a stalled machine lets a request become late, and a hedge does cross replies.
    assert!(statistics.retry_count == 0 || statistics.hedge_count > 0, "{statistics:?}");
}

#[tokio::test]
async fn bulk_reads_are_paced_only_after_a_check_and_continue_without_answers() {
    let cluster = Cluster::start(1).await;
    let client = cluster.create_pinned_client();
    client.fetch_heads().await.unwrap();
    let _clock_guard = freeze_clock();
    let bulk_requests = cluster.intercept_requests(|it| it.get_certified().unwrap().is_bulk);
    check_access(&client).await.unwrap();
    let reads =
        vec![Read::Header { object: ObjectKey::for_document(&build_id(0)) }; 16 * SHARD_READS_MAX];
    let bulk_client = client.with_bulk_priority();
    tokio::spawn(async move { bulk_client.read_many(&reads).await });
    for (step_ms, expected_count) in [(0, 1), (20, 2), (20, 3), (100, 16)] {
        advance(Duration::from_millis(step_ms)).await;
        yield_now().await;
        // The second round trip follows every bulk request that left together with the first.
        for _ in 0..2 {
            client.fetch_heads().await.unwrap();
        }
        assert_eq!(bulk_requests.len(), expected_count);
    }
}

#[tokio::test]
async fn new_call_waits_for_a_backlog_which_an_answer_or_a_cancellation_ends() {
    const BACKLOG_READ_COUNT: usize = 16 * SHARD_READS_MAX;
    let cluster = Cluster::start(1).await;
    let client = cluster.create_pinned_client();
    client.fetch_heads().await.unwrap();
    let _clock_guard = freeze_clock();
    let reads =
        vec![Read::Header { object: ObjectKey::for_document(&build_id(0)) }; BACKLOG_READ_COUNT];
    for is_canceled in [true, false] {
        // Each step of the clock ends the spacing of requests.
        advance(Duration::from_millis(5)).await;
        let mut backlog = cluster.intercept_requests(|exchange| {
            exchange.get_certified().unwrap().shards[0].reads.len() == SHARD_READS_MAX
        });
        let (backlog_client, check_client, reads) = (client.clone(), client.clone(), reads.clone());
        let backlog_call = tokio::spawn(async move { backlog_client.read_many(&reads).await });
        let mut exchanges = Vec::new();
        while exchanges.len() < BACKLOG_READ_COUNT / SHARD_READS_MAX {
            exchanges.push(backlog.recv().await.unwrap());
        }
        let check = tokio::spawn(async move { check_access(&check_client).await });
        advance(Duration::from_millis(5)).await;
        // Heads and writes are not behind the reads. A check that was sent would end before them.
        client.write(build_grant(1, 1)).await.unwrap();
        advance(Duration::from_millis(5)).await;
        client.fetch_heads().await.unwrap();
        assert!(!check.is_finished());
        match is_canceled {
            true => backlog_call.abort(),
            false => exchanges.iter().for_each(|exchange| exchange.send_answer()),
        }
        advance(Duration::from_millis(5)).await;
        check.await.unwrap().unwrap();
    }
}

/// A buffered stream does not poll its calls while its consumer awaits another call.
#[tokio::test]
async fn answered_call_that_is_not_polled_blocks_no_other_call() {
    let cluster = Cluster::start(1).await;
    let client = cluster.create_pinned_client();
    let read = Read::Header { object: ObjectKey::for_document(&build_id(0)) };
    let reads = vec![read; 16 * SHARD_READS_MAX];
    let mut unpolled_call = pin!(client.read_many(&reads));
    assert!(unpolled_call.as_mut().now_or_never().is_none());
    check_access(&client).await.unwrap();
    assert!(unpolled_call.await.iter().all(Result::is_ok));
    check_access(&client).await.unwrap();
}

#[tokio::test]
async fn first_request_leaves_an_unreachable_node_without_the_slow_delay() {
    let cluster = Cluster::start(1).await;
    let (client, mut exchanges) = (cluster.create_client(), cluster.intercept_next_node());
    let _clock_guard = freeze_clock();
    let started_at = tokio::time::Instant::now();
    let check = tokio::spawn(async move { check_access(&client).await });
    cluster.close_listener(exchanges.recv().await.unwrap().node).await;
    advance(Duration::from_millis(110)).await;
    check.await.unwrap().unwrap();
    assert!(started_at.elapsed() < Duration::from_secs(1));
}

#[tokio::test]
async fn requests_for_the_bases_of_writes_wait_like_writes() {
    const WRITE_ALLOWANCE: usize = 512;
    let cluster = Cluster::start(1).await;
    let (client, mut exchanges) = (cluster.create_client(), cluster.intercept_requests(|_| true));
    let _clock_guard = freeze_clock();
    let writes = (0..WRITE_ALLOWANCE + 10).map(|index| client.write(build_grant(index, 0)));
    let expire_writes = async {
        exchanges.recv().await.unwrap();
        advance(2 * OPTIONS.timeout).await;
    };
    let (results, ()) = tokio::join!(join_all(writes), expire_writes);
    let errors = results.into_iter().map(|result| result.unwrap_err().to_string());
    assert_eq!(errors.filter(|error| error.contains("not sent")).count(), 10);
}

#[tokio::test]
async fn refused_jobs_are_repeated_in_one_request() {
    let cluster = Cluster::start(16).await;
    let client = cluster.create_pinned_client();
    let mut exchanges = cluster.intercept_requests(|_| true);
    let call = tokio::spawn(async move { client.fetch_heads().await });
    for refusal_count in (0..8).rev() {
        let exchange = exchanges.recv().await.unwrap();
        assert_eq!(exchange.get_certified().unwrap().shards.len(), 16);
        match refusal_count {
            0 => exchange.send_answer(),
            _ => exchange.send_refusal(Refusal::Overloaded { retry_after_ms: 1 }),
        }
    }
    call.await.unwrap().unwrap();
}

/// Starts a check `answer_age` after the client's last answer, and refuses it `refusal_count` times
/// as overloaded. Returns the node of each of its requests.
async fn run_overloaded_check(answer_age: Duration, refusal_count: usize) -> Vec<NodeId> {
    /// Above the jittered `retry_after_ms`, and below the minimum hedge delay.
    const RETRY_INTERVAL: Duration = Duration::from_millis(5);
    let cluster = Cluster::start(1).await;
    let client = cluster.create_client();
    let _clock_guard = freeze_clock();
    // The connection is older than the last answer, so its own age cannot decide the result.
    for idle_duration in [Duration::from_secs(10), answer_age] {
        check_access(&client).await.unwrap();
        advance(idle_duration).await;
    }
    let (mut exchanges, mut nodes) = (cluster.intercept_requests(|_| true), Vec::new());
    let run_nodes = async {
        for _ in 0..refusal_count {
            let exchange = exchanges.recv().await.unwrap();
            nodes.push(exchange.node);
            let response_bytes = client.statistics().response_bytes;
            exchange.send_refusal(Refusal::Overloaded { retry_after_ms: 2 });
            while client.statistics().response_bytes == response_bytes {
                yield_now().await;
            }
            advance(RETRY_INTERVAL).await;
        }
        let exchange = exchanges.recv().await.unwrap();
        nodes.push(exchange.node);
        exchange.send_answer();
    };
    tokio::join!(check_access(&client), run_nodes).0.unwrap();
    assert_eq!(client.statistics().hedge_count, 0);
    nodes
}

#[tokio::test]
async fn sixth_overload_refusal_moves_a_job_off_a_node_without_an_answer_in_three_seconds() {
    let nodes = run_overloaded_check(Duration::from_secs(3), 6).await;
    assert_eq!(nodes[..6], [nodes[0]; 6]);
    assert_ne!(nodes[6], nodes[0]);
}

#[tokio::test]
async fn overloaded_node_keeps_a_job_if_it_has_answered_within_three_seconds() {
    let nodes = run_overloaded_check(Duration::from_millis(2_900), 10).await;
    assert_eq!(nodes, [nodes[0]; 11]);
}
