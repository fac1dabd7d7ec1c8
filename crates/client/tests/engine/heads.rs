//! Heads that cross between two connections, and responses that no request asked for.

use freshledger_client::{Error, InvalidProof};
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{ShardId, WriteBody};
use freshledger_wire::{Request, Response};

use crate::harness::{Harness, Received, TIMEOUT_MS};
use crate::ledger::build_grant;
use crate::runtime::CallResult;

/// Appends `leaf_count` leaves to shard 0.
fn append_leaves(harness: &mut Harness, leaf_count: usize) {
    let is_on_shard = |body: &WriteBody| body.compute_shard(3) == ShardId(0);
    let bodies = (0..).map(|index| build_grant(index, 0)).filter(is_on_shard);
    bodies.take(leaf_count).for_each(|body| harness.ledger.write(body));
}

/// Gives shard 0 a log of `size` leaves that shares none with its previous log.
fn fork_log(harness: &mut Harness, size: usize) {
    harness.ledger.replace_history(0);
    append_leaves(harness, size);
}

/// Starts a bulk call on one node, and then makes the client accept size 3 from the other. Returns
/// that call, its unanswered request, and the response that it would have had at size 2.
fn overtake_request() -> (Harness, CallResult<Result<u64, Error>>, Received, Response) {
    let (mut harness, _, spare) = Harness::with_spare(0);
    append_leaves(&mut harness, 2);
    let result = harness.start_call(async |client| {
        Ok(client.with_bulk_priority().fetch_head(ShardId(0)).await?.size)
    });
    let late_request = harness.take_request();
    let older_response = harness.build_response(&late_request);
    append_leaves(&mut harness, 1);
    let (second_result, refused) = (harness.start_head_call(0), harness.take_request());
    harness.send_refusal(&refused, Refusal::NotActive);
    assert_eq!((harness.answer_requests()[0].node, second_result.take()), (spare, Some(Ok(3))));
    (harness, result, late_request, older_response)
}

fn build_link_request(from: u64, to: u64) -> Request {
    Request::GetConsistencyProof { shard: ShardId(0), from, to }
}

#[test]
fn older_head_that_arrives_late_is_linked_but_not_delivered() {
    let (mut harness, result, request, older_response) = overtake_request();
    append_leaves(&mut harness, 1);
    harness.send_response(&request, older_response, None);
    assert_eq!(result.take(), None);
    let requests = harness.answer_requests();
    assert!(requests.iter().any(|received| received.request == build_link_request(2, 3)));
    assert_eq!(result.take(), Some(Ok(4)));
}

#[test]
fn older_head_of_another_history_fails_every_later_call_on_its_shard() {
    let (mut harness, _, request, _) = overtake_request();
    let original = harness.ledger.replace_history(0);
    append_leaves(&mut harness, 2);
    let forked_response = harness.build_response(&request);
    harness.ledger = original;
    harness.send_response(&request, forked_response, None);
    harness.answer_requests();
    let results = [0, 1].map(|shard| harness.start_head_call(shard));
    harness.answer_requests();
    assert!(matches!(
        results.map(|result| result.take()),
        [Some(Err(Error::Fork(_))), Some(Ok(0))]
    ));
    assert!(matches!(harness.client.list_background_errors()[..], [Error::Fork(_)]));
}

#[test]
fn newer_head_that_crossed_is_delivered_only_with_a_link() {
    for is_forked in [false, true] {
        let (mut harness, result, request, _) = overtake_request();
        if is_forked {
            fork_log(&mut harness, 3);
        }
        append_leaves(&mut harness, 1);
        harness.send_answer(&request);
        let link = harness.take_request();
        harness.send_response(&link, Response::ConsistencyProof(vec![[0; 32]; 3]), None);
        harness.wait_for_request();
        assert_eq!((link.request, result.take()), (build_link_request(3, 4), None));
        harness.answer_requests();
        match result.take().unwrap() {
            Err(Error::Fork(_)) if is_forked => {}
            result => assert_eq!((result, is_forked), (Ok(4), false)),
        }
    }
}

#[test]
fn answer_whose_link_never_arrives_is_requested_again() {
    let (mut harness, result, request, _) = overtake_request();
    append_leaves(&mut harness, 1);
    harness.send_answer(&request);
    append_leaves(&mut harness, 1);
    let link = harness.take_request();
    while harness.requests.is_empty() {
        assert_eq!(result.take(), None);
        harness.send_response(&link, Response::Pending, None);
        harness.advance_ms(500);
    }
    harness.answer_requests();
    assert_eq!(result.take(), Some(Ok(5)));
}

#[test]
fn node_that_lags_behind_a_link_is_asked_to_certify_a_head() {
    let (mut harness, result, request, _) = overtake_request();
    append_leaves(&mut harness, 1);
    harness.send_answer(&request);
    let link = harness.take_request();
    harness.send_refusal(&link, Refusal::Lagging);
    let [head, retry] = &harness.answer_requests()[..] else { panic!("expected 2 requests") };
    assert_eq!((head.node, head.list_shard_requests().len()), (link.node, 1));
    assert_eq!((&retry.request, result.take()), (&link.request, Some(Ok(4))));
}

/// Every later answer of the shard waits for the link, also that of a revocation.
#[test]
fn link_does_not_wait_for_the_credit_of_its_answers_class() {
    let (mut harness, result, request, _) = overtake_request();
    harness.start_call(async |client| client.with_bulk_priority().fetch_head(ShardId(1)).await);
    let backlog = harness.take_request();
    harness.send_response(&backlog, Response::Pending, Some(1));
    append_leaves(&mut harness, 1);
    harness.send_answer(&request);
    let later_result = harness.start_head_call(0);
    harness.answer_requests();
    assert_eq!((result.take(), later_result.take()), (Some(Ok(4)), Some(Ok(4))));
}

#[test]
fn call_that_starts_after_a_request_is_not_answered_by_it() {
    let mut harness = Harness::new(0);
    let (first, request) = (harness.start_head_call(0), harness.take_request());
    let response = harness.build_response(&request);
    append_leaves(&mut harness, 1);
    let (second, second_request) = (harness.start_head_call(0), harness.take_request());
    harness.send_response(&request, response.clone(), None);
    harness.send_response(&second_request, response, None);
    assert_eq!((first.take(), second.take()), (Some(Ok(0)), None));
    assert_ne!(harness.answer_requests()[0].node, request.node);
    assert_eq!(second.take(), Some(Ok(1)));
}

#[test]
fn response_that_repeats_an_answered_shard_is_invalid() {
    let mut harness = Harness::new(0);
    let result = harness.start_call(async |client| client.fetch_heads().await);
    let request = harness.requests.pop_front().unwrap();
    harness.answer_requests();
    harness.send_answer(&request.select_shard(0));
    harness.send_answer(&request);
    harness.advance_ms(TIMEOUT_MS);
    let expected = Error::InvalidProof(InvalidProof::UnrequestedData(ShardId(1)));
    assert_eq!(result.take(), Some(Err(expected)));
}

#[test]
fn response_of_another_kind_closes_the_connection() {
    let manifest = Response::Manifest(Harness::new(0).client.manifest().signed().clone());
    for response in
        [manifest, Response::ConsistencyProof(Vec::new()), Response::MemberState { is_down: true }]
    {
        let mut harness = Harness::new(0);
        let (result, request) = (harness.start_head_call(0), harness.take_request());
        harness.send_response(&request, response, None);
        assert!(!harness.connections.contains_key(&request.node));
        assert_eq!((harness.answer_requests().len(), result.take()), (1, Some(Ok(0))));
    }
}
