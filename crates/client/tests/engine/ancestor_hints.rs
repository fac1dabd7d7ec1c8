//! Ordinary checks of a document in the first cell, whose three ancestors are in the second.

use freshledger_client::{CheckBudget, Client, Decision, Error};
use freshledger_protocol::*;
use freshledger_wire::Response;

use crate::harness::{Harness, TIMEOUT_MS};
use crate::ledger::build_id;
use crate::runtime::CallResult;

const ALLOWED: Decision = Decision::Allowed(Role::Viewer);

pub(crate) fn list_documents(shard: u8) -> impl Iterator<Item = Identifier> {
    let ids = (0..).map(build_id);
    ids.filter(move |id| ObjectKey::for_document(id).compute_shard(3) == ShardId(shard))
}

/// Returns an account in the first cell.
pub(crate) fn find_user() -> Principal {
    let mut users = (0..).map(build_id).map(Principal::User);
    users.find(|user| ObjectKey::for_account(user).compute_shard(3) == ShardId(0)).unwrap()
}

fn compute_keys(ids: &[Identifier]) -> Vec<ObjectKey> {
    ids.iter().map(ObjectKey::for_document).collect()
}

fn write_change(harness: &mut Harness, document: &Identifier, change: DocumentChange) {
    harness.ledger.write(WriteBody::Document { document: document.clone(), changes: vec![change] });
}

/// Returns a client with fresh heads, and the document with its ancestors. The root is public.
fn build_chain() -> (Harness, Vec<Identifier>) {
    let mut harness = Harness::new(0);
    let chain = Vec::from_iter(list_documents(0).take(1).chain(list_documents(2).take(3)));
    for depth in 0..3 {
        let ancestor_hints = compute_keys(&chain[depth + 2..]);
        let parent = NewParent { document: chain[depth + 1].clone(), ancestor_hints };
        write_change(&mut harness, &chain[depth], DocumentChange::SetParent(parent.into()));
    }
    write_change(&mut harness, &chain[3], DocumentChange::Grant(Principal::Anyone, Role::Viewer));
    let _results = [0, 2].map(|shard| harness.start_head_call(shard));
    harness.answer_requests();
    (harness, chain)
}

fn start_check(
    harness: &mut Harness,
    document: &Identifier,
) -> CallResult<Result<Decision, Error>> {
    let id = document.clone();
    harness.start_call(async move |client| Ok(client.check(&id, &find_user()).await?.decision))
}

/// Answers with the prover's hints if `has_hints`. Returns the decision and the number of steps.
fn run_check(harness: &mut Harness, document: &Identifier, has_hints: bool) -> (Decision, usize) {
    let (result, mut step_count) = (start_check(harness, document), 0);
    while !harness.requests.is_empty() {
        step_count += 1;
        for request in std::mem::take(&mut harness.requests) {
            let response = harness.build_response(&request);
            if has_hints && let Response::Certified(response) = &response {
                let chains = response.answers[0].hints.ancestor_chains.clone();
                harness.send_response(&request, Response::AncestorHints(chains), None);
            }
            harness.send_response(&request, response, None);
        }
    }
    (result.take().unwrap().unwrap(), step_count)
}

#[test]
fn chain_takes_two_steps_with_the_hints_of_a_node_and_one_step_after_an_earlier_check() {
    for (has_hints, expected_count) in [(false, 4), (true, 2)] {
        let (mut harness, chain) = build_chain();
        assert_eq!(run_check(&mut harness, &chain[0], has_hints), (ALLOWED, expected_count));
        assert_eq!(run_check(&mut harness, &chain[0], has_hints), (ALLOWED, 1));
    }
}

#[test]
fn stale_hints_give_no_access_and_a_proven_parent_replaces_them() {
    for depth in 0..3 {
        let (mut harness, chain) = build_chain();
        run_check(&mut harness, &chain[0], true);
        let change = DocumentChange::for_parent(list_documents(2).nth(3));
        write_change(&mut harness, &chain[depth], change);
        assert_eq!(run_check(&mut harness, &chain[0], true), (Decision::Denied, 2));
        assert_eq!(run_check(&mut harness, &chain[0], true), (Decision::Denied, 1));
    }
}

#[test]
fn forged_cycle_in_the_hints_changes_no_decision() {
    let (mut harness, chain) = build_chain();
    let (result, request) = (start_check(&mut harness, &chain[0]), harness.take_request());
    let cycle = compute_keys(&[1, 3, 2, 3].map(|depth| chain[depth].clone()));
    harness.send_response(&request, Response::AncestorHints(vec![cycle]), None);
    harness.send_answer(&request);
    harness.answer_requests();
    assert_eq!(result.take(), Some(Ok(ALLOWED)));
}

#[test]
fn silent_cell_fails_a_check_only_if_it_holds_a_proven_ancestor() {
    for is_moved in [false, true] {
        let (mut harness, chain) = build_chain();
        run_check(&mut harness, &chain[0], true);
        if is_moved {
            write_change(&mut harness, &chain[0], DocumentChange::ClearParent);
        }
        let result = start_check(&mut harness, &chain[0]);
        assert_eq!(harness.requests.len(), 2);
        let request = harness.requests.pop_front().unwrap();
        harness.send_answer(&request);
        harness.advance_ms(if is_moved { 0 } else { TIMEOUT_MS });
        assert_eq!(result.take().unwrap().ok(), is_moved.then_some(Decision::Denied));
    }
}

#[test]
fn late_result_of_a_wrong_hint_does_not_answer_a_later_step() {
    let (mut harness, chain) = build_chain();
    run_check(&mut harness, &chain[0], true);
    write_change(&mut harness, &chain[0], DocumentChange::for_parent(list_documents(1).next()));
    let result = start_check(&mut harness, &chain[0]);
    let [first, hinted] = [(); 2].map(|()| harness.requests.pop_front().unwrap());
    harness.send_answer(&first);
    for _ in 0..TIMEOUT_MS / 4 {
        harness.send_response(&hinted, Response::Pending, None);
        harness.advance_ms(1);
    }
    let second = harness.take_request();
    harness.send_answer(&hinted);
    assert_eq!(result.take(), None);
    harness.send_answer(&second);
    assert_eq!(result.take(), Some(Ok(Decision::Denied)));
}

#[test]
fn hinted_group_is_read_with_the_ancestors_and_counts_only_while_one_has_its_grant() {
    let group = Principal::Group(build_id(0));
    for (is_hinted, is_granted, expected) in [
        (false, true, (ALLOWED, 3)),
        (true, true, (ALLOWED, 2)),
        (true, false, (Decision::Denied, 2)),
    ] {
        let (mut harness, chain) = build_chain();
        let mut ancestor_hints = compute_keys(&chain[2..]);
        ancestor_hints.extend(is_hinted.then(|| ObjectKey::for_group(&build_id(0))));
        let parent = NewParent { document: chain[1].clone(), ancestor_hints };
        write_change(&mut harness, &chain[0], DocumentChange::SetParent(parent.into()));
        write_change(&mut harness, &chain[3], DocumentChange::Revoke(Principal::Anyone));
        if is_granted {
            write_change(
                &mut harness,
                &chain[3],
                DocumentChange::Grant(group.clone(), Role::Viewer),
            );
        }
        let changes = vec![GroupChange::Add(find_user())];
        harness.ledger.write(WriteBody::Group { group: build_id(0), changes });
        let _results = [0, 1, 2].map(|shard| harness.start_head_call(shard));
        harness.answer_requests();
        assert_eq!(run_check(&mut harness, &chain[0], true), expected);
    }
}

#[test]
fn fenced_ancestor_fails_a_check_without_an_account_as_unavailable() {
    // Only in one of the two orders does the parent's read arrive last.
    for shards in [[0, 1, 2], [1, 0, 2]] {
        check_below_fenced_grandparent(shards);
    }
}

fn check_below_fenced_grandparent(shards: [u8; 3]) {
    let mut harness = Harness::new(0);
    // The document, its parent and its grandparent.
    let chain = shards.map(|shard| list_documents(shard).next().unwrap());
    for pair in chain.windows(2) {
        write_change(&mut harness, &pair[0], DocumentChange::for_parent(Some(pair[1].clone())));
    }
    let document = chain[0].clone();
    let check = async move |client: Client| client.check(&document, &Principal::Anyone).await;
    let first_result = harness.start_call(check.clone());
    harness.answer_requests();
    first_result.take().unwrap().unwrap();

    let result = harness.start_call(check);
    // The refusal of the grandparent's read precedes the results that confirm its hint.
    let mut held_requests = Vec::new();
    for elapsed_ms in (0..=TIMEOUT_MS).step_by(10) {
        while let Some(request) = harness.requests.pop_front() {
            match request.list_shard_requests().first().is_some_and(|it| it.shard == ShardId(2)) {
                true => harness.send_refusal(&request, wire::Refusal::for_fenced_shard()),
                false if request.list_shard_requests().is_empty() => harness.send_answer(&request),
                false => held_requests.push(request),
            }
        }
        if elapsed_ms >= TIMEOUT_MS / 4 {
            held_requests.drain(..).for_each(|request| harness.send_answer(&request));
        }
        held_requests.iter().for_each(|it| harness.send_response(it, Response::Pending, None));
        harness.advance_ms(10);
    }
    assert!(matches!(result.take(), Some(Err(Error::Unavailable(_)))));
}

#[test]
fn shared_ancestors_add_few_round_trips_to_a_batch_with_a_budget() {
    let round_counts = [3, 0].map(|depth| {
        let (mut harness, chain) = build_chain();
        let checks = vec![(chain[depth].clone(), Principal::Anyone); 3_000];
        let result = harness.start_call(async move |client| {
            client.with_check_budget(Some(&CheckBudget::default())).check_many(&checks).await
        });
        for round_count in 0..TIMEOUT_MS {
            if let Some(results) = result.take() {
                assert!(results.into_iter().all(|result| result.unwrap().decision == ALLOWED));
                return round_count;
            }
            for request in std::mem::take(&mut harness.requests) {
                harness.send_answer(&request);
            }
            harness.advance_ms(1);
        }
        panic!("the batch has no result at its timeout");
    });
    let [without_ancestors, with_ancestors] = round_counts;
    assert!(with_ancestors <= 2 * without_ancestors, "{round_counts:?}");
}
