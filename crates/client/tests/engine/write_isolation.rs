//! One call's refused or invalid work fails no other work in its request.

use freshledger_client::{Error, WriteRequest};
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{
    DocumentChange, FormatVersion, ObjectKey, Read, RequestId, Write, WriteBody,
};
use freshledger_wire::FULL_CELL_REASON;
use futures_util::future::join_all;

use crate::caller_checks::build_harness;
use crate::harness::{Harness, TIMEOUT_MS};
use crate::ledger::{build_grant, build_id, build_user};

fn build_revocation(user_index: usize) -> WriteRequest {
    let changes = vec![DocumentChange::Revoke(build_user(user_index))];
    WriteBody::Document { document: build_id(0), changes }.into()
}

/// Until the timeout, sends `refusal` for each request with a write that `is_refused`.
fn refuse_writes(harness: &mut Harness, refusal: &Refusal, is_refused: fn(&Write) -> bool) {
    for _ in 0..=TIMEOUT_MS / 50 {
        while let Some(request) = harness.requests.pop_front() {
            let mut writes = request.list_shard_requests().iter().flat_map(|it| &it.writes);
            match writes.any(is_refused) {
                true => harness.send_refusal(&request, refusal.clone()),
                false => harness.send_answer(&request),
            }
        }
        harness.advance_ms(50);
    }
}

#[test]
fn grant_on_a_full_disk_fails_no_revocation_of_its_batch() {
    let mut harness = Harness::new(0);
    let requests = vec![build_revocation(1), build_grant(0, 0).into(), build_revocation(2)];
    let results = harness.start_call(async |client| client.write_many(requests).await);
    let refusal = Refusal::Storage(FULL_CELL_REASON.to_owned());
    refuse_writes(&mut harness, &refusal, |write| !write.body.is_only_narrowing());
    let results = results.take().unwrap();
    assert!(matches!(results[..], [Ok(_), Err(Error::OutcomeUnknown(_)), Ok(_)]), "{results:?}");
}

#[test]
fn grant_on_a_full_disk_delays_only_later_writes_to_its_own_record() {
    let mut harness = Harness::new(0);
    // The second write to the grant's record begins another chunk.
    let mut requests = vec![build_grant(0, 0).into()];
    requests.extend((0..3).map(build_revocation));
    let results = harness.start_call(async |client| client.write_many(requests).await);
    let refusal = Refusal::Storage(FULL_CELL_REASON.to_owned());
    refuse_writes(&mut harness, &refusal, |write| !write.body.is_only_narrowing());
    let results = results.take().unwrap();
    assert!(matches!(results[..], [Err(_), Err(_), Ok(_), Ok(_)]), "{results:?}");
}

#[test]
fn narrowing_overtakes_no_write_whose_outcome_it_would_change() {
    let deletion =
        WriteBody::Document { document: build_id(0), changes: vec![DocumentChange::Delete] };
    let grant = WriteRequest::from(build_grant(0, 0));
    for (first, last) in
        [(grant.clone().if_version(None), build_revocation(1)), (grant, deletion.into())]
    {
        let mut harness = Harness::new(0);
        let requests = vec![first, build_revocation(0), last];
        let results = harness.start_call(async |client| client.write_many(requests).await);
        harness.answer_requests();
        let indexes = results.take().unwrap().into_iter().map(|it| it.unwrap().leaf_index);
        assert!(indexes.is_sorted());
    }
}

#[test]
fn refused_activation_fails_no_concurrent_revocation() {
    let mut harness = Harness::with_admin_credential(0);
    let _result = harness.start_call(async |client| client.write(build_revocation(0)).await);
    harness.answer_requests();
    // With a cached base, both writes share a request.
    let revocation = build_revocation(1);
    let shard = revocation.body().compute_shard(harness.client.manifest().shard_count);
    let activation = WriteBody::ActivateFormat { shard, version: FormatVersion::V4 };
    let requests = [activation.into(), revocation];
    let results = harness
        .start_call(async |client| join_all(requests.map(|request| client.write(request))).await);
    let write_counts = (harness.requests.iter())
        .map(|request| request.list_shard_requests().iter().flat_map(|it| &it.writes).count());
    assert_eq!(Vec::from_iter(write_counts), [2]);
    let refusal = Refusal::Invalid("the write needs format version 4".to_owned());
    refuse_writes(&mut harness, &refusal, |it| matches!(it.body, WriteBody::ActivateFormat { .. }));
    let results = results.take().unwrap();
    assert!(matches!(results[..], [Err(_), Ok(_)]), "{results:?}");
}

#[test]
fn item_whose_read_outlasts_half_of_the_timeout_is_still_sent() {
    let mut harness = Harness::new(0);
    let changes = vec![DocumentChange::Revoke("user:3 ".parse().unwrap())];
    let requests = vec![WriteBody::Document { document: build_id(0), changes }.into()];
    let results = harness.start_call(async |client| client.write_many(requests).await);
    harness.advance_ms(TIMEOUT_MS * 6 / 10);
    refuse_writes(&mut harness, &Refusal::NotActive, |_| false);
    let results = results.take().unwrap();
    assert!(results[0].is_ok(), "{results:?}");
}

#[test]
fn read_of_the_account_filter_is_refused_before_it_joins_a_request() {
    let (mut harness, object) = (Harness::new(0), ObjectKey::for_account_filter());
    let result = harness.start_call(async move |client| client.read(Read::Header { object }).await);
    assert!(matches!(result.take(), Some(Err(Error::InvalidInput(_)))));
    assert!(harness.requests.is_empty());
}

#[test]
fn reused_request_id_fails_no_concurrent_revocation() {
    let mut harness = build_harness();
    let [first, reused] = [0, 1].map(|base_size| {
        let (request_id, body) = (RequestId([7; 16]), build_revocation(1).body().clone());
        WriteRequest::from_write_unchecked(Write {
            request_id,
            base_size,
            if_version: None,
            actor: None,
            body,
        })
    });
    let _first = harness.start_call(async |client| client.write(first).await);
    harness.answer_requests();
    let requests = [reused, build_revocation(2)];
    let results = harness
        .start_call(async |client| join_all(requests.map(|request| client.write(request))).await);
    refuse_writes(&mut harness, &Refusal::NotActive, |_| false);
    let results = results.take().unwrap();
    assert!(matches!(results[..], [Err(Error::OutcomeUnknown(_)), Ok(_)]), "{results:?}");
}
