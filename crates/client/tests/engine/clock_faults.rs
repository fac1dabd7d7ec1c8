//! Grants of a client whose monotonic clock stops or jumps.

use std::time::{Duration, UNIX_EPOCH};

use freshledger_client::engine::Runtime;
use freshledger_client::{Error, Receipt, Unavailable};
use freshledger_protocol::limits::ATTEMPT_LIFETIME_MAX;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{Chain, DocumentChange, NodeId, RequestId, ShardId, WriteBody};
use freshledger_wire::MovePlan;

use crate::caller_checks::stop_nodes;
use crate::harness::{Harness, NodeState, Received, build_member};
use crate::ledger::{build_grant, build_id, build_user, derive_node_key};
use crate::runtime::CallResult;

const DEADLINE_MS: u64 = 3_000;

/// Returns a client that has a receipt and a timed base for document 0.
fn build_harness() -> Harness {
    let mut harness = Harness::new(0);
    harness.ledger.is_timed = true;
    let _result =
        harness.start_call(async |client| client.revoke(&build_id(0), &build_user(0)).await);
    harness.answer_requests();
    harness
}

fn start_grant(harness: &mut Harness) -> CallResult<Result<Receipt, Error>> {
    let deadline = harness.runtime.get_time() + Duration::from_millis(DEADLINE_MS);
    harness.start_call(async move |client| {
        client.with_deadline(deadline).write(build_grant(0, 1)).await
    })
}

fn revoke_user(harness: &mut Harness, user_index: usize) {
    let changes = vec![DocumentChange::Revoke(build_user(user_index))];
    harness.ledger.write(WriteBody::Document { document: build_id(0), changes });
}

fn get_request_id(request: &Received) -> RequestId {
    request.list_shard_requests()[0].writes[0].request_id
}

/// Advances the ledger's clock, but not the client's monotonic one.
fn shift_ledger_time(harness: &mut Harness, offset_ms: u64) {
    for shard in &mut harness.ledger.shards {
        shard.created_at -= Duration::from_millis(offset_ms);
    }
}

/// Sets the client's wall clock to the Unix epoch, at which the clock of a new ledger starts.
pub(crate) fn synchronize_wall_clock(harness: &Harness) {
    let wall_time = harness.runtime.get_wall_time().unwrap().duration_since(UNIX_EPOCH).unwrap();
    harness.runtime.shift_wall_time(-(wall_time.as_millis() as i64));
}

#[test]
fn grant_is_not_sent_after_a_suspend_beyond_its_deadline() {
    let mut harness = build_harness();
    stop_nodes(&mut harness);
    let result = start_grant(&mut harness);
    harness.runtime.shift_wall_time(DEADLINE_MS as i64);
    harness.states = [NodeState::Live; _];
    for _ in 0..DEADLINE_MS / 100 {
        harness.advance_ms(50);
        harness.answer_requests();
    }
    assert_eq!(result.take(), Some(Err(Unavailable::DeadlinePassed.into())));
}

#[test]
fn rejection_that_is_stamped_after_the_deadline_is_not_reissued() {
    let mut harness = build_harness();
    let result = start_grant(&mut harness);
    // Both of the client's clocks stand still.
    shift_ledger_time(&mut harness, DEADLINE_MS + 1);
    revoke_user(&mut harness, 1);
    assert_eq!(harness.answer_requests().len(), 1);
    assert_eq!(result.take(), Some(Err(Unavailable::DeadlinePassed.into())));
}

#[test]
fn wall_clock_that_was_set_back_stops_no_reissue() {
    let mut harness = build_harness();
    harness.advance_ms(500);
    harness.runtime.shift_wall_time(-10_000);
    let result = start_grant(&mut harness);
    revoke_user(&mut harness, 1);
    assert_eq!(harness.answer_requests().len(), 2);
    result.take().unwrap().unwrap();
}

#[test]
fn expiry_of_a_reissue_precedes_the_deadline_after_a_suspend() {
    let mut harness = build_harness();
    let (_result, request) = (start_grant(&mut harness), harness.take_request());
    // Only the wall clock shows the suspend, because the rejection is stamped before it.
    revoke_user(&mut harness, 1);
    let rejection = harness.build_response(&request);
    harness.runtime.shift_wall_time(DEADLINE_MS as i64 - 80);
    harness.send_response(&request, rejection, None);
    assert!(!get_request_id(&harness.take_request()).is_unexpired_at(0));
}

#[test]
fn jump_of_the_monotonic_clock_prolongs_no_attempt() {
    const JUMP_MS: u64 = 900;
    let mut harness = build_harness();
    harness.advance_ms(JUMP_MS);
    harness.runtime.shift_wall_time(-(JUMP_MS as i64));
    let (_result, request) = (start_grant(&mut harness), harness.take_request());
    // The last receipt was stamped at 0, and no time has really passed since.
    let lifetime_ms = ATTEMPT_LIFETIME_MAX.as_millis() as u64;
    assert_eq!(get_request_id(&request).get_send_time_at(lifetime_ms - 1), Some(0));
}

#[test]
fn send_time_from_one_cell_reaches_another_only_while_they_compare_clocks() {
    for is_move_complete in [false, true] {
        let mut harness = Harness::new(0);
        let mut grants = (0..).map(|index| build_grant(index, 0));
        let grant = grants.find(|body| body.compute_shard(3) == ShardId(1)).unwrap();
        let start_write = |harness: &mut Harness| {
            let grant = grant.clone();
            harness.start_call(async |client| client.write(grant).await)
        };
        let _first = start_write(&mut harness);
        harness.answer_requests();
        let (_second, request) = (start_write(&mut harness), harness.take_request());
        assert!(get_request_id(&request).get_send_time_at(0).is_some());
        let members = (11..=15).map(NodeId).map(build_member).collect();
        let manifest = harness.client.manifest().begin_move(members).unwrap();
        let mut manifest = manifest.hand_over_shards().unwrap();
        if is_move_complete {
            manifest = manifest.finish_move().unwrap();
        }
        let manifest = Chain::new(manifest, &derive_node_key(NodeId(0)));
        harness.send_refusal(&request, Refusal::ManifestOutdated(manifest.into()));
        let mut requests = harness.requests.iter().flat_map(Received::list_shard_requests);
        assert_eq!(requests.all(|request| request.writes.is_empty()), is_move_complete);
    }
}

#[test]
fn grant_with_a_deadline_reads_the_time_only_until_the_rounds_are_timed() {
    let mut harness = crate::caller_checks::build_harness();
    for expected_count in [2, 1, 1] {
        let result = start_grant(&mut harness);
        assert_eq!(harness.answer_requests().len(), expected_count);
        result.take().unwrap().unwrap();
    }
}

#[test]
fn two_signers_or_else_the_cell_decide_whether_a_deadline_has_passed() {
    const ERROR_MS: i64 = 60_000;
    let offsets = [[1, 0, 0], [-1, 0, 0], [1, 1, 0], [1, 0, -1], [-1, -1, 0]];
    for (offsets, is_paused) in offsets.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut harness = Harness::new(0);
        synchronize_wall_clock(&harness);
        harness.advance_ms(ERROR_MS as u64);
        harness.ledger.signer_offsets_ms = offsets.map(|sign| sign * ERROR_MS);
        let result = start_grant(&mut harness);
        shift_ledger_time(&mut harness, if is_paused { DEADLINE_MS + 1 } else { 0 });
        revoke_user(&mut harness, 1);
        harness.answer_requests();
        let result = result.take().unwrap();
        assert_eq!(result.is_err(), is_paused, "{offsets:?}: {result:?}");
    }
}

#[test]
fn reissue_after_a_retry_that_spans_a_pause_is_not_applied() {
    let mut harness = build_harness();
    synchronize_wall_clock(&harness);
    let (result, request) = (start_grant(&mut harness), harness.take_request());
    revoke_user(&mut harness, 1);
    // The rejection is stamped before the pause, but only a later head proves it.
    harness.ledger.handle_request(&request.request, &mut [0; _]);
    shift_ledger_time(&mut harness, DEADLINE_MS + 1);
    revoke_user(&mut harness, 1);
    harness.send_answer(&request);
    harness.answer_requests();
    assert_eq!(result.take(), Some(Err(Unavailable::LateByNodeClocks { elapsed_ms: 1 }.into())));
}

#[test]
fn receipt_from_after_a_pause_gives_an_earlier_base_no_send_time_beyond_the_deadline() {
    let mut harness = build_harness();
    synchronize_wall_clock(&harness);
    shift_ledger_time(&mut harness, DEADLINE_MS + 1);
    revoke_user(&mut harness, 2);
    shift_ledger_time(&mut harness, 2_000);
    let shard = build_grant(0, 1).compute_shard(3);
    let is_neighbor = |body: &WriteBody| body.compute_shard(3).0 + shard.0 == 1;
    let neighbor = (1..).map(|index| build_grant(index, 0)).find(is_neighbor).unwrap();
    let _result = harness.start_call(async |client| client.write(neighbor).await);
    harness.answer_requests();
    let result = start_grant(&mut harness);
    harness.answer_requests();
    assert!(result.take().unwrap().is_err(), "the late grant was applied");
}

#[test]
fn deadline_that_has_passed_by_the_nodes_clocks_stops_no_narrowing_of_a_batch() {
    let mut harness = Harness::new(0);
    synchronize_wall_clock(&harness);
    shift_ledger_time(&mut harness, DEADLINE_MS + 1);
    let deadline = harness.runtime.get_time() + Duration::from_millis(DEADLINE_MS);
    let changes = vec![DocumentChange::Revoke(build_user(2))];
    let bodies = [build_grant(0, 1), WriteBody::Document { document: build_id(0), changes }];
    let results = harness.start_call(async move |client| {
        client.with_deadline(deadline).write_many(bodies.map(Into::into).into()).await
    });
    harness.answer_requests();
    let errors = Vec::from_iter(results.take().unwrap().into_iter().map(Result::err));
    assert_eq!(errors, [Some(Unavailable::LateByNodeClocks { elapsed_ms: 1 }.into()), None]);
}

/// A known failure: see `journal/paused-client-deadlines.md`.
#[test]
#[should_panic(expected = "known issue")]
fn first_write_of_a_client_with_a_slow_clock_is_reissued() {
    let mut harness = Harness::new(0);
    synchronize_wall_clock(&harness);
    shift_ledger_time(&mut harness, 10_000);
    for shard in 0..3 {
        harness.start_head_call(shard);
        harness.answer_requests();
    }
    revoke_user(&mut harness, 0);
    let result = start_grant(&mut harness);
    harness.answer_requests();
    let result = result.take().unwrap();
    let known = Unavailable::LateByNodeClocks { elapsed_ms: 10_000 - DEADLINE_MS };
    assert_ne!(result, Err(known.into()), "known issue");
    result.unwrap();
}

#[test]
fn grant_whose_base_is_fetched_after_both_clocks_stood_still_is_not_applied() {
    let mut harness = Harness::new(0);
    synchronize_wall_clock(&harness);
    let result = start_grant(&mut harness);
    shift_ledger_time(&mut harness, DEADLINE_MS + 1);
    revoke_user(&mut harness, 1);
    harness.answer_requests();
    assert!(result.take().unwrap().is_err(), "the late grant was applied");
}
