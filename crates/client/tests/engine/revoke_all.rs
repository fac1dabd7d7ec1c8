//! `revoke_all` and `remove_all_members`, in each interleaving with a write whose call has ended.

use std::time::Duration;

use freshledger_client::{Client, Error, RevocationSummary, TargetStatus};
use freshledger_protocol::limits::{CANCELED_WRITE_VALIDITY_MAX, WRITE_CHANGES_MAX};
use freshledger_protocol::{
    Assignment, DocumentChange, GroupChange, Principal, Rejection, Role, WriteBody,
};

use crate::harness::{Harness, Received};
use crate::ledger::{build_grant, build_id, build_user};
use crate::reverse_index::write_all;
use crate::runtime::CallResult;

const VALIDITY_MS: u64 = CANCELED_WRITE_VALIDITY_MAX.as_millis() as u64;

fn build_revocation(user_index: usize) -> WriteBody {
    let changes = vec![DocumentChange::Revoke(build_user(user_index))];
    WriteBody::Document { document: build_id(0), changes }
}

fn start_revoke_all(harness: &mut Harness) -> CallResult<Result<RevocationSummary, Error>> {
    harness.start_call(async |client| client.revoke_all(&build_id(0), &[build_user(0)]).await)
}

/// Answers all requests of both passes, and calls `before_answer` before each answer.
fn answer_passes(harness: &mut Harness, mut before_answer: impl FnMut(&mut Harness)) {
    for delay_ms in [VALIDITY_MS - 1, 0] {
        while let Some(request) = harness.requests.pop_front() {
            before_answer(harness);
            harness.send_answer(&request);
        }
        harness.advance_ms(delay_ms);
        assert!(harness.requests.is_empty(), "the second pass began before {VALIDITY_MS} ms");
        harness.advance_ms(1);
    }
}

fn list_grantees(harness: &mut Harness) -> Vec<Principal> {
    let listing = harness.start_call(async |client| client.list_acl(&build_id(0)).await);
    harness.answer_requests();
    listing.take().unwrap().unwrap().entries.into_iter().map(|entry| entry.principal).collect()
}

/// Returns the unanswered request of a grant whose call has timed out.
fn hold_grant(harness: &mut Harness) -> Received {
    let result = harness.start_call(async |client| {
        client.with_timeout(Duration::from_millis(5)).write(build_grant(0, 1)).await
    });
    let head_request = harness.take_request();
    harness.send_answer(&head_request);
    let request = harness.take_request();
    harness.advance_ms(5);
    assert!(matches!(result.take(), Some(Err(Error::OutcomeUnknown(_)))));
    request
}

#[test]
fn grant_with_an_unknown_outcome_does_not_survive_at_any_step() {
    // Two fences, two listings and a leaf. The last index delivers the grant after the call.
    for delivery_index in 0..=5 {
        let mut harness = Harness::new(0);
        harness.ledger.write(build_grant(0, 0));
        let grant = hold_grant(&mut harness);
        let (result, mut request_index) = (start_revoke_all(&mut harness), 0);
        answer_passes(&mut harness, |harness| {
            if request_index == delivery_index {
                harness.send_answer(&grant);
            }
            request_index += 1;
        });
        let summary = result.take().unwrap().unwrap();
        assert_eq!(summary.revoked_count, u64::from(delivery_index == 0));
        harness.ledger.handle_request(&grant.request, &mut [0; _]);
        assert_eq!(list_grantees(&mut harness), [build_user(0)], "index {delivery_index}");
    }
}

#[test]
fn unexpired_grant_that_follows_the_first_pass_is_revoked() {
    let mut harness = Harness::new(0);
    harness.ledger.write(build_grant(0, 0));
    harness.ledger.write(build_grant(0, 2));
    let result = start_revoke_all(&mut harness);
    harness.answer_requests();
    assert_eq!(list_grantees(&mut harness), [build_user(0)]);
    harness.ledger.write(build_grant(0, 1));
    answer_passes(&mut harness, |_| {});
    let (kept, target) = (vec![build_user(0)], TargetStatus::Known);
    assert_eq!(
        result.take(),
        Some(Ok(RevocationSummary { revoked_count: 2, kept, target, parent: None }))
    );
    assert_eq!(list_grantees(&mut harness), [build_user(0)]);
}

#[test]
fn several_pages_are_revoked_although_the_version_changes_before_every_request() {
    let mut harness = Harness::new(0);
    for chunk_index in 0..11 {
        let indexes = chunk_index * WRITE_CHANGES_MAX..(chunk_index + 1) * WRITE_CHANGES_MAX;
        let changes = indexes.map(|index| DocumentChange::Grant(build_user(index), Role::Viewer));
        let changes = changes.collect();
        harness.ledger.write(WriteBody::Document { document: build_id(0), changes });
    }
    let result = start_revoke_all(&mut harness);
    answer_passes(&mut harness, |harness| {
        harness.ledger.write(build_revocation(0));
        harness.ledger.write(build_grant(0, 0));
    });
    assert_eq!(result.take().unwrap().unwrap().revoked_count, 10_999);
    assert_eq!(list_grantees(&mut harness), [build_user(0)]);
}

#[test]
fn timeout_that_cannot_cover_both_passes_is_refused_before_any_request() {
    let mut harness = Harness::new(0);
    harness.client = Client::with_timeout(&harness.client, CANCELED_WRITE_VALIDITY_MAX);
    let result = start_revoke_all(&mut harness);
    assert!(harness.answer_requests().is_empty());
    assert!(matches!(result.take(), Some(Err(Error::InvalidInput(_)))));
}

#[test]
fn excepted_member_is_kept_even_if_it_has_the_name_of_the_fence() {
    let kept: Vec<Principal> = vec!["service:revoke-all-fence-1".parse().unwrap()];
    let mut harness = Harness::new(0);
    let changes = [build_user(1), kept[0].clone()].map(GroupChange::Add).into();
    harness.ledger.write(WriteBody::Group { group: build_id(0), changes });
    let except = kept.clone();
    let result = harness
        .start_call(async move |client| client.remove_all_members(&build_id(0), &except).await);
    answer_passes(&mut harness, |_| {});
    let expected =
        RevocationSummary { revoked_count: 1, kept, target: TargetStatus::Known, parent: None };
    assert_eq!(result.take(), Some(Ok(expected)));
}

#[test]
fn each_listing_follows_a_fence_and_no_listed_id_is_read_again() {
    let mut harness = Harness::new(0);
    let changes = vec![DocumentChange::Grant("user:padded ".parse().unwrap(), Role::Viewer)];
    harness.ledger.write(WriteBody::Document { document: build_id(0), changes });
    let result = start_revoke_all(&mut harness);
    let mut requests = harness.answer_requests();
    harness.advance_ms(VALIDITY_MS);
    requests.extend(harness.answer_requests());
    let count_writes = |request: &Received| request.list_shard_requests()[0].writes.len();
    // The base; a fence, a listing and a revocation; a fence and a listing.
    // The last three read the format version and the children.
    assert_eq!(Vec::from_iter(requests.iter().map(count_writes)), [0, 1, 0, 1, 1, 0, 0, 0, 0]);
    assert_eq!(result.take().unwrap().unwrap().revoked_count, 1);
}

#[test]
fn second_pass_waits_from_the_first_fence_however_slow_that_was() {
    let mut harness = Harness::new(0);
    let result = start_revoke_all(&mut harness);
    harness.advance_ms(5);
    answer_passes(&mut harness, |_| {});
    assert!(result.take().unwrap().is_ok());
}

#[test]
fn jump_of_the_monotonic_clock_does_not_shorten_the_wait_for_the_second_pass() {
    let mut harness = Harness::new(0);
    let result = start_revoke_all(&mut harness);
    harness.answer_requests();
    harness.runtime.shift_wall_time(-500);
    harness.advance_ms(VALIDITY_MS + 499);
    assert!(harness.requests.is_empty());
    harness.advance_ms(1);
    harness.answer_requests();
    assert!(result.take().unwrap().is_ok());
}

/// Starts a `revoke_all` by user 0, who is an owner through a group, like user 1.
fn start_checked_revoke_all() -> (Harness, CallResult<Result<RevocationSummary, Error>>) {
    let mut harness = Harness::new(0);
    let changes = Vec::from_iter([0, 1].map(|index| GroupChange::Add(build_user(index))));
    write_all(&mut harness, [WriteBody::Group { group: build_id(9), changes }]);
    let changes = vec![DocumentChange::Grant(Principal::Group(build_id(9)), Role::Owner)];
    harness.ledger.write(WriteBody::Document { document: build_id(0), changes });
    harness.ledger.write(build_grant(0, 2));
    let result = harness.start_call(async |client| {
        let client = client.with_actor(build_user(0)).with_required_role(Role::Owner);
        client.revoke_all(&build_id(0), &[build_user(2)]).await
    });
    (harness, result)
}

/// Answers requests until `result` is set, and calls `before_answer` with the principals that the
/// earlier requests, and that this one, revoke.
fn run_revoke_all(
    harness: &mut Harness,
    result: &CallResult<Result<RevocationSummary, Error>>,
    mut before_answer: impl FnMut(&mut Harness, &[Principal], &[Principal]),
) -> Result<RevocationSummary, Error> {
    let mut revoked = Vec::new();
    while result.borrow().is_none() {
        let Some(request) = harness.requests.pop_front() else {
            harness.advance_ms(1);
            continue;
        };
        let writes = request.list_shard_requests().iter().flat_map(|it| &it.writes);
        let assignments = writes.flat_map(|write| write.body.list_assignments());
        let principals = Vec::from_iter(assignments.filter_map(|assignment| match assignment {
            Assignment::Entry(principal, None) => Some(principal.clone()),
            _ => None,
        }));
        before_answer(harness, &revoked, &principals);
        harness.send_answer(&request);
        revoked.extend(principals);
    }
    result.take().unwrap()
}

#[test]
fn grants_by_a_member_of_the_actors_group_do_not_outlast_the_call() {
    let (mut harness, result) = start_checked_revoke_all();
    let (group, mut guest_indexes) = (Principal::Group(build_id(9)), 10..);
    let summary = run_revoke_all(&mut harness, &result, |harness, revoked, _| {
        // Before every request, user 1 grants to itself and to a guest, while either grant gives it a role.
        let group_index = revoked.iter().position(|it| *it == group);
        if group_index.is_none_or(|index| !revoked[index..].contains(&build_user(1))) {
            harness.ledger.write(build_grant(0, 1));
            harness.ledger.write(build_grant(0, guest_indexes.next().unwrap()));
        }
    });
    assert_eq!(summary.unwrap().kept, [build_user(2)]);
    assert_eq!(list_grantees(&mut harness), [build_user(2)]);
}

#[test]
fn pass_after_the_actors_own_grant_follows_neither_its_block_nor_the_expiry_of_its_check() {
    for is_blocked in [true, false] {
        let (mut harness, result) = start_checked_revoke_all();
        let group = Principal::Group(build_id(9));
        let summary = run_revoke_all(&mut harness, &result, |harness, revoked, revoking| {
            if revoking.contains(&group) {
                harness.ledger.write(build_grant(0, 1));
            } else if revoked.last() == Some(&group) && is_blocked {
                let changes = vec![DocumentChange::Block(build_user(0))];
                harness.ledger.write(WriteBody::Document { document: build_id(0), changes });
            } else if revoked.last() == Some(&group) {
                harness.advance_ms(150);
            }
        });
        let cause = Box::new(Error::Rejected(Rejection::MissingRole));
        assert_eq!(summary, Err(Error::OutcomeUnknown(cause)));
        assert!(list_grantees(&mut harness).contains(&build_user(1)));
    }
}
