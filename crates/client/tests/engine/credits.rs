//! Credits, classes, and calls that wait for them.

use std::time::Duration;

use freshledger_client::{Error, Unavailable};
use freshledger_protocol::{ObjectKey, Read, Role, ShardId};
use freshledger_wire::Response;
use freshledger_wire::schedule::{Class, ITEM_COST};
use futures_util::future::{AbortHandle, Abortable};

use crate::harness::{Harness, NodeState, Received, TIMEOUT_MS};
use crate::ledger::{build_id, build_user};
use crate::runtime::CallResult;

fn build_reads(shard: u8, read_count: usize) -> Vec<Read> {
    let objects = (0..).map(|index| ObjectKey::for_document(&build_id(index)));
    let objects = objects.filter(|object| object.compute_shard(3) == ShardId(shard));
    objects.take(read_count).map(|object| Read::Header { object }).collect()
}

/// Starts a call with `read_count` reads on each of `shards`. It returns the number of answered reads.
fn start_reads(harness: &mut Harness, shards: &[u8], read_count: usize) -> CallResult<usize> {
    let reads: Vec<_> = shards.iter().flat_map(|shard| build_reads(*shard, read_count)).collect();
    harness.start_call(async move |client| client.read_many(&reads).await.iter().flatten().count())
}

fn count_reads<'a>(requests: impl IntoIterator<Item = &'a Received>) -> usize {
    requests
        .into_iter()
        .flat_map(Received::list_shard_requests)
        .map(|shard| shard.reads.len())
        .sum()
}

/// Returns an unanswered read of `shard` that uses all the credit of its cell.
fn exhaust_credit(harness: &mut Harness, shard: u8) -> Received {
    start_reads(harness, &[shard], 1);
    let request = harness.take_request();
    harness.send_response(&request, Response::Pending, Some(1));
    request
}

fn send_notices(harness: &mut Harness, request: &Received, duration_ms: u64) {
    for _ in 0..duration_ms / 500 {
        harness.advance_ms(500);
        harness.send_response(request, Response::Pending, Some(1));
    }
}

#[test]
fn unanswered_reads_follow_the_credit_to_within_one_request() {
    for credit_reads in [0, 3_000, 10_000] {
        let mut harness = Harness::new(0);
        let request = exhaust_credit(&mut harness, 0);
        let result = start_reads(&mut harness, &[0], 20_000);
        let response = harness.build_response(&request);
        harness.send_response(&request, response, Some((credit_reads * ITEM_COST) as u32));
        assert!(count_reads(&harness.requests) > credit_reads * 9 / 10);
        while let Some(request) = harness.requests.pop_front() {
            assert!(count_reads(&harness.requests) <= credit_reads);
            harness.send_answer(&request);
            harness.advance_ms(5);
        }
        assert_eq!((result.take(), harness.engine.next_deadline()), (Some(20_000), None));
    }
}

#[test]
fn bulk_jobs_share_a_request_only_within_the_credit() {
    let mut harness = Harness::new(0);
    for expected_counts in [&[300, 300][..], &[600]] {
        let reads = [build_reads(0, 300), build_reads(1, 300)].concat();
        harness.start_call(async move |client| {
            client.with_bulk_priority().read_many(&reads).await.len()
        });
        for &expected_count in expected_counts {
            let request = harness.take_request();
            assert_eq!(count_reads([&request]), expected_count);
            let response = harness.build_response(&request);
            harness.send_response(&request, response, Some(1 << 20));
        }
    }
}

#[test]
fn each_call_states_its_class_and_timeout_and_has_its_own_credit() {
    let mut harness = Harness::new(0);
    for shard in [0, 2] {
        assert_eq!(exhaust_credit(&mut harness, shard).schedule.class, Class::Read);
    }
    for class in [Class::Narrowing, Class::Write, Class::Restore, Class::Bulk] {
        let result = harness.start_call(async move |client| {
            let (document, user) = (build_id(0), build_user(0));
            match class {
                Class::Narrowing => client.revoke(&document, &user).await.map(drop),
                Class::Write => client.grant(&document, &user, Role::Viewer).await.map(drop),
                Class::Restore => client.restore(&[(document, user)]).await.heads.map(drop),
                _ => client.with_bulk_priority().check(&document, &user).await.map(drop),
            }
        });
        for Received { schedule, .. } in harness.answer_requests() {
            assert_eq!((schedule.class, schedule.timeout_ms.into()), (class, TIMEOUT_MS));
        }
        assert_eq!(result.take(), Some(Ok(())), "{class:?}");
    }
}

#[test]
fn call_waits_whole_for_a_full_cell_and_other_cells_continue() {
    let mut harness = Harness::new(0);
    let request = exhaust_credit(&mut harness, 0);
    let waiting = start_reads(&mut harness, &[1, 2], 1);
    assert!(harness.requests.is_empty());
    let other = start_reads(&mut harness, &[2], 1);
    assert_eq!((count_reads(&harness.answer_requests()), other.take()), (1, Some(1)));
    harness.send_answer(&request);
    assert_eq!((harness.answer_requests().len(), waiting.take()), (2, Some(2)));
}

#[test]
fn burst_is_served_in_order_and_a_lasting_overload_newest_first() {
    for (wait_ms, expected) in [(500, [1, 2, 3]), (TIMEOUT_MS / 2, [3, 2, 1])] {
        let mut harness = Harness::new(0);
        let request = exhaust_credit(&mut harness, 0);
        (1..=3).for_each(|read_count| drop(start_reads(&mut harness, &[0], read_count)));
        send_notices(&mut harness, &request, wait_ms);
        harness.send_answer(&request);
        let requests = harness.answer_requests();
        assert_eq!(Vec::from_iter(requests.chunks(1).map(count_reads)), expected);
    }
}

#[test]
fn write_that_expires_without_credit_is_never_sent_and_has_a_definite_error() {
    let mut harness = Harness::new(0);
    harness.start_call(async |client| client.trash(&build_id(0)).await);
    let request = harness.take_request();
    harness.send_response(&request, Response::Pending, Some(1));
    harness.client = harness.client.with_timeout(Duration::from_secs(1));
    let result = harness.start_call(async |client| client.delete(&build_id(0)).await);
    send_notices(&mut harness, &request, 1_000);
    assert!(matches!(result.take(), Some(Err(Error::Unavailable(Unavailable::NotSent(_))))));
    harness.send_answer(&request);
    let requests = harness.answer_requests();
    let shard_requests = requests.iter().flat_map(Received::list_shard_requests);
    assert_eq!(shard_requests.flat_map(|request| &request.writes).count(), 1);
}

#[test]
fn full_queue_fails_its_oldest_call() {
    const QUEUED_JOBS_MAX: usize = 262_144;
    let mut harness = Harness::new(0);
    exhaust_credit(&mut harness, 0);
    let results = Vec::from_iter((0..=QUEUED_JOBS_MAX).map(|_| harness.start_head_call(0)));
    assert_eq!(results[0].take(), Some(Err(Unavailable::NotSent(ShardId(0)).into())));
    assert!(results.iter().all(|result| result.borrow().is_none()));
}

#[test]
fn canceled_backlog_is_not_sent_and_delays_no_waiting_call() {
    let mut harness = Harness::new(0);
    let request = exhaust_credit(&mut harness, 0);
    harness.send_answer(&request);
    let (abort_handle, registration) = AbortHandle::new_pair();
    harness.start_call(async |client| {
        Abortable::new(client.read_many(&build_reads(0, 5_000)), registration).await
    });
    let (request, waiting) = (harness.take_request(), start_reads(&mut harness, &[0], 1));
    abort_handle.abort();
    harness.advance_ms(1);
    assert!(harness.requests.is_empty());
    harness.send_answer(&request);
    assert_eq!((count_reads(&harness.answer_requests()), waiting.take()), (1, Some(1)));
}

#[test]
fn expired_and_failed_requests_return_their_credit() {
    let (mut harness, node, _) = Harness::with_spare(0);
    let request = exhaust_credit(&mut harness, 0);
    send_notices(&mut harness, &request, TIMEOUT_MS + 1_000);
    exhaust_credit(&mut harness, 0);
    harness.reset_connection(node);
    assert_eq!(harness.answer_requests().len(), 1);
    harness.run_head_call();
}

#[test]
fn answered_shard_returns_its_credit_while_another_of_its_request_stalls() {
    let mut harness = Harness::new(0);
    let (stalled, request) = (start_reads(&mut harness, &[0, 1], 100), harness.take_request());
    harness.send_response(&request, Response::Pending, Some(150 * ITEM_COST as u32));
    let waiting = start_reads(&mut harness, &[1], 1);
    assert!(harness.requests.is_empty());
    harness.send_answer(&request.select_shard(1));
    assert_eq!((harness.answer_requests().len(), waiting.take()), (1, Some(1)));
    send_notices(&mut harness, &request, TIMEOUT_MS);
    assert_eq!(stalled.take(), Some(100));
}

#[test]
fn unreachable_cell_with_a_backlog_fails_only_its_own_reads() {
    let mut harness = Harness::new(0);
    harness.states[5..].fill(NodeState::DropsPackets);
    start_reads(&mut harness, &[2], 20_000);
    let first = start_reads(&mut harness, &[0, 2], 1);
    assert!(harness.wait_for_request() <= 1_000);
    let second = start_reads(&mut harness, &[0, 2], 1);
    assert_eq!(count_reads(&harness.answer_requests()), 2);
    harness.advance_ms(TIMEOUT_MS);
    assert_eq!((first.take(), second.take()), (Some(1), Some(1)));
}

#[test]
fn third_small_request_waits_until_the_node_states_the_credit_again() {
    let (mut harness, ..) = Harness::with_spare(0);
    for _ in 0..10 {
        start_reads(&mut harness, &[0], 1);
        harness.advance_ms(10);
    }
    assert_eq!(harness.requests.len(), 2);
    let request = harness.requests.pop_front().unwrap();
    harness.send_response(&request, Response::Pending, Some(u32::MAX));
    assert_eq!((harness.requests.len(), count_reads(&harness.requests)), (2, 9));
}
