//! Writes with a required role under load, beside a stopped cell and beside a slow clock.

use std::cell::Cell;
use std::time::Duration;

use freshledger_client::engine::Runtime;
use freshledger_client::{Client, Error, Receipt, WriteRequest};
use freshledger_protocol::{DocumentChange, ObjectKey, Principal, Read, Role, ShardId, WriteBody};

use crate::harness::{Harness, Received, TIMEOUT_MS};
use crate::ledger::{build_id, build_user};
use crate::runtime::CallResult;

fn find_shard(document_index: usize) -> u8 {
    ObjectKey::for_document(&build_id(document_index)).compute_shard(3).0
}

/// Returns an account on shard 0.
fn find_actor() -> Principal {
    let mut users = (100..).map(build_user);
    users.find(|user| ObjectKey::for_account(user).compute_shard(3) == ShardId(0)).unwrap()
}

fn build_write(document_index: usize, change: DocumentChange) -> WriteBody {
    WriteBody::Document { document: build_id(document_index), changes: vec![change] }
}

fn build_owned_documents(
    harness: &mut Harness,
    indexes: impl Iterator<Item = usize>,
) -> Vec<usize> {
    let grant = DocumentChange::Grant(find_actor(), Role::Owner);
    indexes.inspect(|index| harness.ledger.write(build_write(*index, grant.clone()))).collect()
}

fn start_revocations(
    harness: &mut Harness,
    documents: &[usize],
    timeout_ms: u64,
) -> CallResult<Vec<Result<Receipt, Error>>> {
    let build_request = |index: &usize| {
        WriteRequest::from(build_write(*index, DocumentChange::Revoke(build_user(0))))
    };
    let requests = Vec::from_iter(documents.iter().map(build_request));
    harness.start_call(async move |client: Client| {
        let client = client.with_timeout(Duration::from_millis(timeout_ms));
        client.with_actor(find_actor()).with_required_role(Role::Owner).write_many(requests).await
    })
}

/// Runs a call to its end. `get_delay_ms` gives the time that the nodes need for each request, one after
/// the other, or `None` if they never answer. Returns its result and the number of leaves that it has added.
fn run_to_end<T>(
    harness: &mut Harness,
    result: &CallResult<T>,
    get_delay_ms: impl Fn(&Received) -> Option<u64>,
) -> (T, usize) {
    let mut write_count = 0;
    loop {
        if let Some(result) = result.take() {
            return (result, write_count);
        }
        let Some(request) = harness.requests.pop_front() else {
            harness.advance_ms(1);
            continue;
        };
        let Some(delay_ms) = get_delay_ms(&request) else { continue };
        harness.advance_ms(delay_ms);
        if harness.connections.contains_key(&request.node) {
            write_count +=
                request.list_shard_requests().iter().map(|it| it.writes.len()).sum::<usize>();
            harness.send_answer(&request);
        }
    }
}

fn count_reads(request: &Received, is_counted: impl Fn(&Read) -> bool) -> u64 {
    let reads = request.list_shard_requests().iter().flat_map(|it| &it.reads);
    reads.filter(|read| is_counted(read)).count() as u64
}

#[test]
fn batch_whose_checks_outlast_their_expiry_together_is_applied_in_smaller_chunks() {
    const WRITE_COUNT: usize = 300;
    for check_ms in [0, 5, 15, 60] {
        let mut harness = Harness::new(0);
        let documents = build_owned_documents(&mut harness, 0..WRITE_COUNT);
        let result = start_revocations(&mut harness, &documents, 10 * TIMEOUT_MS);
        let is_check = |read: &Read| matches!(read, Read::Access { .. });
        let (results, leaf_count) = run_to_end(&mut harness, &result, |request| {
            Some(check_ms * count_reads(request, is_check))
        });
        assert_eq!(results.iter().flatten().count(), WRITE_COUNT, "check_ms {check_ms}");
        assert!(leaf_count <= 2 * WRITE_COUNT, "{leaf_count} leaves with check_ms {check_ms}");
    }
}

#[test]
fn write_whose_every_check_expires_backs_off() {
    let mut harness = Harness::new(0);
    harness.advance_ms(1_000);
    harness.ledger.signer_offsets_ms = [-500; _];
    let documents = build_owned_documents(&mut harness, 0..1);
    let result = start_revocations(&mut harness, &documents, 5_000);
    let (results, leaf_count) = run_to_end(&mut harness, &result, |_| Some(1));
    assert!(results[0].is_err());
    assert!(leaf_count <= 30, "{leaf_count} leaves");
}

#[test]
fn slow_signer_beside_a_slow_client_costs_one_expired_attempt() {
    let mut harness = Harness::new(0);
    harness.advance_ms(1_000);
    harness.ledger.signer_offsets_ms = [-440, 0, 0];
    crate::clock_faults::synchronize_wall_clock(&harness);
    harness.runtime.shift_wall_time(800);
    let documents = build_owned_documents(&mut harness, 0..1);
    let result = start_revocations(&mut harness, &documents, 5_000);
    let (results, leaf_count) = run_to_end(&mut harness, &result, |_| Some(1));
    // The expired attempt, the probe of the cell's time, and the revocation.
    assert_eq!((results[0].as_ref().err(), leaf_count), (None, 3));
}

#[test]
fn stopped_cell_of_a_parent_fails_only_the_writes_below_it() {
    for (write_count, timeout_ms) in [(4, 5_000), (400, 5_000), (400, 1_500), (100, 600)] {
        let mut harness = Harness::new(0);
        let folder = (0..).find(|index| find_shard(*index) == 2).unwrap();
        let indexes = (0..).filter(|index| find_shard(*index) == 0).take(write_count);
        let documents = build_owned_documents(&mut harness, indexes);
        for &index in documents.iter().step_by(2) {
            let parent = build_id(folder);
            let call =
                async move |client: Client| client.set_parent(&build_id(index), &parent).await;
            let result = harness.start_call(call);
            run_to_end(&mut harness, &result, |_| Some(0)).0.unwrap();
        }
        let result = start_revocations(&mut harness, &documents, timeout_ms);
        let (results, _) =
            run_to_end(&mut harness, &result, |request| (request.node.0 <= 5).then_some(10));
        for (index, result) in results.iter().enumerate() {
            assert_eq!(
                result.is_ok(),
                index % 2 == 1,
                "index {index} of {write_count}: {result:?}"
            );
        }
    }
}

#[test]
fn chunks_grow_if_the_latency_does_not_depend_on_their_length() {
    const WRITE_COUNT: usize = 300;
    for round_trip_ms in [10, 70, 90] {
        let mut harness = Harness::new(0);
        let indexes = (0..).filter(|index| find_shard(*index) == 0).take(WRITE_COUNT);
        let documents = build_owned_documents(&mut harness, indexes);
        let result = start_revocations(&mut harness, &documents, 10 * TIMEOUT_MS);
        let attempt_count = Cell::new(0);
        let (results, _) = run_to_end(&mut harness, &result, |request| {
            let has_writes = request.list_shard_requests().iter().any(|it| !it.writes.is_empty());
            attempt_count.set(attempt_count.get() + u32::from(has_writes));
            // The first attempt stalls, so that the second has one write.
            Some(if has_writes && attempt_count.get() == 1 { 8_000 } else { round_trip_ms })
        });
        assert_eq!(results.iter().flatten().count(), WRITE_COUNT);
        assert!(attempt_count.get() <= 25, "{attempt_count:?} with round_trip_ms {round_trip_ms}");
    }
}

#[test]
fn concurrent_calls_share_one_limit_of_checks() {
    const CALL_COUNT: usize = 600;
    let mut harness = Harness::new(0);
    let documents = build_owned_documents(&mut harness, 0..CALL_COUNT);
    let result = harness.start_call(async move |client: Client| {
        let client = client.with_timeout(Duration::from_secs(60));
        let client = client.with_actor(find_actor()).with_required_role(Role::Owner);
        let revocation = DocumentChange::Revoke(build_user(0));
        let calls = documents.iter().map(|it| client.write(build_write(*it, revocation.clone())));
        futures_util::future::join_all(calls).await
    });
    let is_check = |read: &Read| matches!(read, Read::Access { .. });
    let (results, leaf_count) =
        run_to_end(&mut harness, &result, |request| Some(10 * count_reads(request, is_check)));
    assert_eq!(results.iter().flatten().count(), CALL_COUNT);
    assert!(leaf_count <= 2 * CALL_COUNT, "{leaf_count} leaves");
}

#[test]
fn checks_that_wait_for_a_stopped_cell_do_not_fill_the_limit_of_other_calls() {
    let mut harness = Harness::new(0);
    let folder = build_id((0..).find(|index| find_shard(*index) == 2).unwrap());
    let indexes = (0..).filter(|index| find_shard(*index) == 0).take(2);
    let documents = build_owned_documents(&mut harness, indexes);
    let child = build_id(documents[0]);
    let result = harness.start_call(async move |client| client.set_parent(&child, &folder).await);
    run_to_end(&mut harness, &result, |_| Some(0)).0.unwrap();
    let _stalled = Vec::from_iter(
        (0..1_000).map(|_| start_revocations(&mut harness, &documents[..1], 60_000)),
    );
    let started_at = harness.runtime.get_time();
    let result = start_revocations(&mut harness, &documents[1..], 60_000);
    let (results, _) =
        run_to_end(&mut harness, &result, |request| (request.node.0 <= 5).then_some(0));
    assert!(results[0].is_ok(), "{results:?}");
    // The time is virtual.
    assert!(harness.runtime.get_time() - started_at < Duration::from_secs(2));
}
