//! A restore over two cells: the document and the account are in the first, and the group in the second.

use freshledger_client::{CheckResult, Decision, Restored};
use freshledger_protocol::wire::{CertifiedRequest, Refusal, ShardRequest};
use freshledger_protocol::*;
use freshledger_wire::{Greeting, Request, Response};

use crate::harness::{Harness, NodeState, Received, TIMEOUT_MS};
use crate::ledger::{build_id, derive_node_key};
use crate::runtime::CallResult;

pub(crate) fn find_id(shard: u8, compute_key: fn(&Identifier) -> ObjectKey) -> Identifier {
    (0..).map(build_id).find(|id| compute_key(id).compute_shard(3) == ShardId(shard)).unwrap()
}

pub(crate) fn find_user() -> Principal {
    Principal::User(find_id(1, |id| ObjectKey::for_account(&Principal::User(id.clone()))))
}

fn build_membership_read(user: &Principal) -> Read {
    let object = ObjectKey::for_group(&find_id(2, ObjectKey::for_group));
    Read::Entry { object, position: EntryPosition::for_principal(user) }
}

/// Grants access through the group, passes greetings that cover it, and starts the restore.
fn start_restore(harness: &mut Harness) -> CallResult<Restored> {
    let (document, group) = (find_id(0, ObjectKey::for_document), find_id(2, ObjectKey::for_group));
    let changes = vec![DocumentChange::Grant(Principal::Group(group.clone()), Role::Viewer)];
    harness.ledger.write(WriteBody::Document { document: document.clone(), changes });
    harness.ledger.write(WriteBody::Group { group, changes: vec![GroupChange::Add(find_user())] });
    start_greeted_restore(harness, document, [vec![1, 0], vec![1]])
}

/// Passes a greeting with each cell's `sizes`, and starts the restore of `document`.
fn start_greeted_restore(
    harness: &mut Harness,
    document: Identifier,
    sizes: [Vec<u64>; 2],
) -> CallResult<Restored> {
    let manifest = harness.client.manifest();
    for (cell, sizes) in manifest.cells.iter().zip(sizes) {
        let (cluster_id, signer) = (manifest.cluster_id, cell.members[1].id);
        let signed =
            SizeStatement { cluster_id, epoch: cell.epoch, shards: cell.shards, sizes: &sizes };
        let signature = derive_node_key(signer).sign(&signed);
        let statement = Some(SignedSizes { signer, sizes: sizes.clone(), signature });
        harness.engine.handle_greeting(
            cell.members[0].id,
            Greeting { sizes, statement, ..Greeting::default() },
        );
    }
    harness.start_call(async |client| client.restore(&[(document, find_user())]).await)
}

/// Takes the request of each cell, and answers the first with `hints` and the second with none.
fn send_hints(harness: &mut Harness, hints: Vec<Read>) -> [Received; 2] {
    let requests: [_; 2] = Vec::from(std::mem::take(&mut harness.requests)).try_into().unwrap();
    harness.send_response(&requests[0], Response::GroupHints(hints), None);
    assert!(harness.requests.is_empty(), "a follow-up must wait for the hints of both cells");
    harness.send_response(&requests[1], Response::GroupHints(Vec::new()), None);
    requests
}

fn answer_follow_up(harness: &mut Harness, received: &Received) {
    let Request::FollowUp(request) = &received.request else { panic!("unexpected {received:?}") };
    let [(shard, reads)] = request.reads.clone().try_into().unwrap();
    let shards = vec![ShardRequest { reads, ..ShardRequest::new(shard, 0) }];
    let request =
        CertifiedRequest { nonce: request.nonce, manifest_version: 1, is_bulk: false, shards };
    let response = harness.ledger.handle_request(&Request::Certified(request), &mut [0; _]);
    let Response::Certified(response) = response else { panic!("unexpected {response:?}") };
    let proofs = vec![(shard, response.answers[0].state_proof.clone())];
    harness.send_response(received, Response::StateProofs(proofs, Default::default()), None);
}

/// Checks the decision, and the numbers of nonces, follow-ups and signature checks.
#[track_caller]
fn assert_allowed(
    harness: &Harness,
    result: &CallResult<Restored>,
    expected_counts: [u64; 3],
) -> CheckResult {
    let Restored { heads, checks } = result.take().expect("the restore has not ended");
    assert_eq!(heads.unwrap().heads().len(), 3);
    assert_eq!(checks[0].as_ref().unwrap().decision, Decision::Allowed(Role::Viewer));
    let counts = harness.client.statistics();
    assert_eq!(
        [counts.request_count, counts.follow_up_count, counts.signature_count],
        expected_counts
    );
    checks[0].clone().unwrap()
}

#[test]
fn hinted_group_read_is_sent_before_any_certificate_and_needs_no_further_signature() {
    let mut harness = Harness::new(0);
    let result = start_restore(&mut harness);
    let requests = send_hints(&mut harness, vec![build_membership_read(&find_user())]);
    let follow_up = harness.take_request();
    answer_follow_up(&mut harness, &follow_up);
    harness.send_answer(&requests[0]);
    assert!(result.take().is_none(), "the group's head has no certificate yet");
    harness.send_answer(&requests[1]);
    assert_allowed(&harness, &result, [2, 1, 8]);
}

#[test]
fn wrong_or_missing_hint_costs_one_more_follow_up() {
    for hints in [Vec::new(), vec![build_membership_read(&Principal::Anyone)]] {
        let (mut harness, hint_count) = (Harness::new(0), hints.len() as u64);
        let result = start_restore(&mut harness);
        let requests = send_hints(&mut harness, hints);
        harness.requests.clear();
        requests.iter().for_each(|request| harness.send_answer(request));
        let follow_up = harness.take_request();
        answer_follow_up(&mut harness, &follow_up);
        assert_allowed(&harness, &result, [2, hint_count + 1, 8]);
    }
}

#[test]
fn refused_invalid_or_disconnected_follow_up_leads_to_new_nonces() {
    for response in [
        Some(Response::Refused(ShardMask(0b100), Refusal::NotRetained)),
        Some(Response::StateProofs(vec![(ShardId(2), vec![0; 32])], Default::default())),
        Some(Response::StateProofs(Vec::new(), Default::default())),
        None,
    ] {
        let mut harness = Harness::new(0);
        let result = start_restore(&mut harness);
        let requests = send_hints(&mut harness, vec![build_membership_read(&find_user())]);
        let follow_up = harness.take_request();
        requests.iter().for_each(|request| harness.send_answer(request));
        match response {
            Some(response) => harness.send_response(&follow_up, response, None),
            None => harness.reset_connection(follow_up.node),
        }
        harness.answer_requests();
        assert_allowed(&harness, &result, [4, 1, 12]);
    }
}

#[test]
fn nonces_wait_for_the_handshakes_of_all_cells() {
    for round_trip_ms in [10, 100] {
        let mut harness = Harness::new(0);
        harness.zone_round_trip = std::time::Duration::from_millis(round_trip_ms);
        harness.states[2..7].fill(NodeState::RefusesConnections);
        let _result = start_restore(&mut harness);
        assert_eq!((harness.wait_for_request(), harness.requests.len()), (2 * round_trip_ms, 2));
    }
}

#[test]
fn unreachable_cell_delays_the_other_cell_by_an_eighth_of_the_timeout_only_once() {
    let mut harness = Harness::new(0);
    harness.states[5..].fill(NodeState::DropsPackets);
    let _result = start_restore(&mut harness);
    assert_eq!((harness.wait_for_request(), harness.answer_requests().len()), (TIMEOUT_MS / 8, 1));
    let _result = harness.start_call(async |client| client.restore(&[]).await);
    assert_eq!(harness.wait_for_request(), 0);
}

#[test]
fn follow_up_of_an_abandoned_nonce_does_not_hide_a_later_removal() {
    let mut harness = Harness::new(0);
    let result = start_restore(&mut harness);
    let requests = send_hints(&mut harness, vec![build_membership_read(&find_user())]);
    let follow_up = harness.take_request();
    answer_follow_up(&mut harness, &follow_up);
    harness.send_answer(&requests[0]);
    let changes = vec![GroupChange::Remove(find_user())];
    harness.ledger.write(WriteBody::Group { group: find_id(2, ObjectKey::for_group), changes });
    harness.reset_connection(follow_up.node);
    let retry = harness.take_request();
    harness.send_answer(&retry);
    let follow_up = harness.take_request();
    answer_follow_up(&mut harness, &follow_up);
    assert_eq!(result.take().unwrap().checks[0].as_ref().unwrap().decision, Decision::Denied);
}

#[test]
fn write_to_the_document_after_the_greeting_costs_the_version_but_no_second_nonce() {
    for (is_written, expected_version) in [(false, Some(0)), (true, None)] {
        let mut harness = Harness::new(0);
        let result = start_restore(&mut harness);
        if is_written {
            let changes = vec![DocumentChange::Grant(Principal::User(build_id(99)), Role::Owner)];
            let document = find_id(0, ObjectKey::for_document);
            harness.ledger.write(WriteBody::Document { document, changes });
        }
        let requests = send_hints(&mut harness, vec![build_membership_read(&find_user())]);
        let follow_up = harness.take_request();
        answer_follow_up(&mut harness, &follow_up);
        requests.iter().for_each(|request| harness.send_answer(request));
        assert_eq!(assert_allowed(&harness, &result, [2, 1, 8]).version, expected_version);
    }
}

#[test]
fn three_folders_and_their_group_are_requested_before_any_certificate_and_need_no_second_nonce() {
    for (has_hints, is_group_new, follow_up_count) in
        [(true, false, 1), (true, true, 2), (false, true, 4)]
    {
        let mut harness = Harness::new(0);
        let is_in_second_cell = |id: &_| ObjectKey::for_document(id).compute_shard(3) == ShardId(2);
        let folders = Vec::from_iter((0..).map(build_id).filter(is_in_second_cell).take(3));
        let (document, group) =
            (find_id(0, ObjectKey::for_document), find_id(2, ObjectKey::for_group));
        let moves = folders.iter().map(|folder| DocumentChange::for_parent(Some(folder.clone())));
        let changes =
            moves.chain([DocumentChange::Grant(Principal::Group(group.clone()), Role::Viewer)]);
        for (id, change) in [&document].into_iter().chain(&folders).zip(changes) {
            harness
                .ledger
                .write(WriteBody::Document { document: id.clone(), changes: vec![change] });
        }
        harness
            .ledger
            .write(WriteBody::Group { group, changes: vec![GroupChange::Add(find_user())] });
        let chain = [&document].into_iter().chain(&folders).map(ObjectKey::for_document);
        let known_read = (!is_group_new).then(|| build_membership_read(&find_user()));
        let chain = chain.chain(known_read.map(|read| *read.object())).collect();
        let result = start_greeted_restore(&mut harness, document, [vec![1, 0], vec![4]]);

        let chains = Vec::from_iter(has_hints.then_some(chain));
        let first_request = harness.requests.pop_front().unwrap();
        harness.send_response(&first_request, Response::AncestorHints(chains), None);
        harness.requests.push_front(first_request);
        let requests = send_hints(&mut harness, Vec::from_iter(known_read));
        if has_hints {
            let (first, hints) =
                (harness.take_request(), vec![build_membership_read(&find_user())]);
            harness.send_response(&first, Response::GroupHints(hints), None);
            let second = is_group_new.then(|| harness.take_request());
            [first].iter().chain(&second).for_each(|it| answer_follow_up(&mut harness, it));
        }
        requests.iter().for_each(|request| harness.send_answer(request));
        while !has_hints && let Some(request) = harness.requests.pop_front() {
            answer_follow_up(&mut harness, &request);
        }
        let result = assert_allowed(&harness, &result, [2, follow_up_count, 8]);
        assert_eq!(result.grant.unwrap().inherited_from.as_ref(), folders.last());
    }
}

#[test]
fn restore_that_waits_in_a_queue_leaves_a_node_that_its_spare_reports_as_slow() {
    let mut harness = Harness::new(0);
    let _result = start_restore(&mut harness);
    let requests = std::mem::take(&mut harness.requests);
    for _ in 0..12 {
        requests.iter().for_each(|request| harness.send_response(request, Response::Pending, None));
        harness.advance_ms(100);
    }
    harness.requests = requests;
    let [_, queued] = send_hints(&mut harness, vec![build_membership_read(&find_user())]);
    harness.take_request();
    harness.advance_ms(10);
    let is_spare =
        |node: &&NodeId| **node != queued.node && harness.connections[node].watch.is_some();
    let manifest = harness.client.manifest();
    let mut spares = harness.connections.keys().filter(is_spare);
    let spare = *spares.find(|node| manifest.find_node_cell(**node) == Some(1)).expect("no spare");
    harness.send_watch_response(spare, Response::MemberSlow);
    for _ in 0..10 {
        harness.send_response(&queued, Response::Pending, None);
        harness.advance_ms(100);
        if harness.requests.iter().any(|request| request.node == spare) {
            return;
        }
    }
    panic!("the restore stayed on node {} for 1 s", queued.node);
}

#[test]
fn restore_that_waits_in_a_queue_opens_a_spare() {
    let mut harness = Harness::new(0);
    let _result = start_restore(&mut harness);
    let requests = std::mem::take(&mut harness.requests);
    for _ in 0..12 {
        requests.iter().for_each(|request| harness.send_response(request, Response::Pending, None));
        harness.advance_ms(100);
    }
    harness.requests = requests;
    send_hints(&mut harness, vec![build_membership_read(&find_user())]);
    assert!(matches!(harness.take_request().request, Request::FollowUp(_)));
    assert_eq!(harness.handshake_count, 3);
}
