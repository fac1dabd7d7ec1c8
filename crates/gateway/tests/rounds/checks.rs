//! Merged reads, dependent reads, anchors, links and the order of heads.

use std::time::Duration;

use freshledger_gateway::{CallId, ConnectionId, UpstreamRequest};
use freshledger_protocol::call::CallKind;
use freshledger_protocol::{
    DocumentChange, GroupChange, Identifier, NewParent, NodeId, ObjectKey, Principal, Role,
    ShardMask, WriteBody,
};
use freshledger_verifier::{Goals, Query};
use freshledger_wire::ForwardedRequest;
use freshledger_wire::schedule::Class;

use crate::harness::*;

fn build_join(group: &Identifier, user: &Principal) -> WriteBody {
    WriteBody::Group { group: group.clone(), changes: vec![GroupChange::Add(user.clone())] }
}

/// Returns a document in cell 0 that `user` views through three folders and a group.
fn add_hierarchy(harness: &mut Harness, user: &Principal) -> Identifier {
    let (chain, group) = ([0, 1, 2, 0].into_iter().zip(10..), find_group(1));
    let chain = Vec::from_iter(chain.map(|(cell, index)| find_document(cell, index)));
    for (depth, pair) in chain.windows(2).enumerate() {
        let ancestors = chain[depth + 2..].iter().map(ObjectKey::for_document);
        let ancestor_hints = ancestors.chain([ObjectKey::for_group(&group)]).collect();
        let parent = Box::new(NewParent { document: pair[1].clone(), ancestor_hints });
        harness.cells.write(build_change(&pair[0], DocumentChange::SetParent(parent)));
    }
    harness.cells.write(build_grant(&chain[3], &Principal::Group(group.clone())));
    harness.cells.write(build_join(&group, user));
    chain[0].clone()
}

#[test]
fn equal_checks_of_many_clients_cost_one_read() {
    let (mut harness, document, user) = (Harness::new(), find_document(0, 0), find_user(1, 0));
    harness.cells.write(build_grant(&document, &user));
    assert_eq!(harness.run_checks(1, &[(&document, &user)]), [VIEWER]);
    let before = harness.gateway.get_statistics();
    let calls =
        Vec::from_iter((2..200).map(|client| harness.start_checks(client, &[(&document, &user)])));
    for call in calls {
        assert_eq!(harness.finish_call(call), [VIEWER]);
    }
    let after = harness.gateway.get_statistics();
    // The document and the account, and at most one request to each cell.
    assert_eq!(
        (after.round_count - before.round_count, after.read_count - before.read_count),
        (1, 2)
    );
    assert!(after.request_count - before.request_count <= 3);
}

#[test]
fn inherited_access_takes_one_part_and_two_steps() {
    let (mut harness, user, stranger) = (Harness::new(), find_user(2, 0), find_user(2, 1));
    let document = add_hierarchy(&mut harness, &user);
    // The gateway's first round has no anchors.
    assert_eq!(harness.run_checks(1, &[(&document, &user)]), [VIEWER]);
    let call =
        harness.start_checks(2, &[(&document, &user), (&document, &stranger), (&document, &user)]);
    harness.flush();
    (0..2).for_each(|_| assert!(harness.answer_requests(|_| true)));
    assert_eq!(harness.calls[call].outcomes, [VIEWER, DENIED, VIEWER].map(Some));
    let [part] = &harness.calls[call].parts[..] else { panic!("expected one part") };
    assert!(!part.round.as_ref().unwrap().anchors.is_empty());
}

#[test]
fn client_with_newer_heads_than_the_records_gets_no_anchor() {
    let (mut harness, user) = (Harness::new(), find_user(2, 0));
    let document = add_hierarchy(&mut harness, &user);
    assert_eq!(harness.run_checks(1, &[(&document, &user)]), [VIEWER]);
    assert_eq!(harness.run_checks(1, &[(&document, &user)]), [VIEWER]);
    assert_eq!(harness.calls[1].parts[0].round.as_ref().unwrap().anchors, []);
}

#[test]
fn call_that_arrives_during_a_round_sees_a_write_that_the_round_misses() {
    let (mut harness, document, user) = (Harness::new(), find_document(0, 0), find_user(1, 0));
    harness.cells.write(build_grant(&document, &user));
    assert_eq!(harness.run_checks(1, &[(&document, &user)]), [VIEWER]);
    let first = harness.start_checks(1, &[(&document, &user)]);
    harness.flush();
    harness.answer_requests(|request| get_request_cell(request) == 0);
    harness.cells.write(build_change(&document, DocumentChange::Revoke(user.clone())));
    let second = harness.start_checks(2, &[(&document, &user)]);
    assert_eq!([harness.finish_call(first), harness.finish_call(second)], [[VIEWER], [DENIED]]);
}

#[test]
fn grant_after_the_read_of_an_account_is_not_combined_with_it() {
    let (mut harness, document, user) = (Harness::new(), find_document(0, 0), find_user(1, 0));
    assert_eq!(harness.run_checks(1, &[(&document, &user)]), [DENIED]);
    let call = harness.start_checks(1, &[(&document, &user)]);
    harness.flush();
    harness.answer_requests(|request| get_request_cell(request) == 1);
    harness.cells.write(WriteBody::DeleteAccount(user.clone()));
    harness.cells.write(build_grant(&document, &Principal::Anyone));
    assert_eq!(harness.finish_call(call), [DENIED]);
    assert_eq!(harness.gateway.get_statistics().repeated_item_count, 1);
}

#[test]
fn check_of_a_document_that_changes_in_every_round_returns_to_its_client() {
    let (mut harness, document, user, group) =
        (Harness::new(), find_document(0, 0), find_user(1, 0), find_group(2));
    harness.cells.write(build_grant(&document, &Principal::Group(group.clone())));
    harness.cells.write(build_join(&group, &user));
    let call = harness.start_checks(1, &[(&document, &user)]);
    harness.flush();
    for index in 1..10 {
        harness.cells.write(build_grant(&document, &find_user(0, index)));
        harness.answer_requests(|_| true);
    }
    assert_eq!(harness.calls[call].outcomes, [Some(Outcome::Undecided)]);
    assert_eq!(harness.gateway.get_statistics().round_count, 2);
}

#[test]
fn head_that_the_gateway_never_saw_is_linked() {
    let (mut harness, document, user) = (Harness::new(), find_document(0, 0), find_user(1, 0));
    for round in 0..3 {
        (1..8).for_each(|index| {
            harness.cells.write(build_grant(&document, &find_user(0, 8 * round + index)))
        });
        assert_eq!(harness.run_checks(1, &[(&document, &user)]), [DENIED]);
        assert_eq!(harness.gateway.get_statistics().round_count, 1);
        harness.restart_gateway();
    }
}

#[test]
fn call_that_a_later_one_overtakes_gets_its_heads_first() {
    let (mut harness, user) = (Harness::new(), find_user(2, 0));
    let document = add_hierarchy(&mut harness, &user);
    assert_eq!(harness.run_checks(1, &[(&document, &user)]), [VIEWER]);
    let is_first_step = |request: &freshledger_gateway::UpstreamRequest| {
        matches!(request.forwarded.request, ForwardedRequest::Certified(_))
    };
    let slow =
        harness.start_checks(1, &[(&document, &user), (&document, &user), (&document, &user)]);
    harness.run_for(Duration::from_millis(20), is_first_step);
    // It raises the head of the slow call's document.
    let neighbor = (0..).map(|index| find_document(0, index));
    let get_shard =
        |id: &Identifier| ObjectKey::for_document(id).compute_shard(crate::cells::SHARD_COUNT);
    let neighbor =
        { neighbor }.find(|id| *id != document && get_shard(id) == get_shard(&document)).unwrap();
    harness.cells.write(build_grant(&neighbor, &find_user(0, 5)));
    let before = harness.gateway.get_statistics();
    let fast = harness.start_checks(1, &[(&neighbor, &user)]);
    harness.run_for(Duration::from_millis(20), is_first_step);
    assert_eq!(harness.calls[fast].outcomes, [Some(DENIED)]);
    assert_eq!(harness.calls[slow].outcomes, [None, None, None]);
    assert_eq!(harness.finish_call(slow), [VIEWER; 3]);
    assert_eq!(harness.gateway.get_statistics().repeated_item_count, before.repeated_item_count);
}

#[test]
fn call_above_the_size_of_a_round_and_of_a_request_is_answered() {
    let (mut harness, document) = (Harness::new(), find_document(0, 0));
    let users = Vec::from_iter(
        (0..3_000)
            .map(|it| Principal::User(Identifier::parse("id", format!("user-{it}")).unwrap())),
    );
    harness.cells.write(build_grant(&document, &users[2_999]));
    let outcomes =
        harness.run_checks(1, &Vec::from_iter(users.iter().map(|user| (&document, user))));
    assert!(outcomes[..2_999].iter().all(|outcome| *outcome == DENIED));
    assert_eq!(outcomes[2_999], VIEWER);
}

#[test]
fn rounds_are_spaced_only_while_the_cells_have_queues_and_calls_are_many() {
    let (document, user) = (find_document(0, 0), find_user(0, 0));
    // Returns the rounds for a call every `interval_ms` in 2 s. The first request takes `first_ms`,
    // and each later one `later_ms`.
    let count_rounds = |interval_ms: u64, first_ms: u64, later_ms: u64| {
        let (mut harness, mut due_times) = (Harness::new(), std::collections::HashMap::new());
        for time_ms in 0..2_000 {
            if time_ms % interval_ms == 0 {
                harness.start_checks(time_ms, &[(&document, &user)]);
            }
            harness.flush();
            for request in &harness.requests {
                let latency_ms = if due_times.is_empty() { first_ms } else { later_ms };
                due_times.entry(request.id).or_insert(time_ms + latency_ms);
            }
            harness.answer_requests(|it| due_times[&it.id] <= time_ms);
            harness.run_for(Duration::from_millis(1), |_| false);
        }
        harness.gateway.get_statistics().round_count
    };
    assert_eq!([count_rounds(4, 1, 1), count_rounds(40, 1, 30)], [500, 50]);
    let (distant_count, congested_count) = (count_rounds(2, 30, 30), count_rounds(2, 1, 30));
    assert!(distant_count >= 120, "{distant_count} rounds with a long round trip");
    assert!(congested_count < 100, "{congested_count} rounds with queues");
}

#[test]
fn chain_that_exceeds_the_reservation_of_its_client_is_returned_without_records() {
    let (mut harness, user) = (Harness::new(), find_user(1, 0));
    let chain = Vec::from_iter((0..4).map(|index| find_document(0, index)));
    harness.cells.write(build_grant(&chain[3], &user));
    for pair in chain.windows(2) {
        let groups = (0..256).map(|index| format!("group:{index:0250}").parse().unwrap());
        let grants = groups.map(|group| DocumentChange::Grant(group, Role::Viewer));
        let changes = grants.chain([DocumentChange::for_parent(Some(pair[1].clone()))]).collect();
        harness.cells.write(WriteBody::Document { document: pair[0].clone(), changes });
    }
    let outcomes = harness.run_checks(1, &[(&chain[0], &user), (&chain[2], &user)]);
    assert_eq!(outcomes, [Outcome::WithoutRecords, VIEWER]);
}

#[test]
fn wide_checks_are_returned_without_records_once_a_round_has_read_too_many_grants() {
    let (mut harness, wide, narrow) = (Harness::new(), find_document(0, 0), find_document(0, 1));
    let users = Vec::from_iter((0..260).map(|index| find_user(1, index)));
    let groups = (0..256).map(|index| format!("group:{index}").parse().unwrap());
    let changes = groups.map(|group| DocumentChange::Grant(group, Role::Viewer)).collect();
    harness.cells.write(WriteBody::Document { document: wide.clone(), changes });
    harness.cells.write(build_grant(&wide, &users[0]));
    harness.cells.write(build_grant(&narrow, &users[0]));
    let mut checks = vec![(&narrow, &users[0])];
    checks.extend(users.iter().map(|user| (&wide, user)));
    assert_eq!(harness.run_checks(1, &checks[..2]), [VIEWER, VIEWER]);
    let outcomes = harness.run_checks(2, &checks);
    assert_eq!(outcomes[0], VIEWER);
    assert!(outcomes[1..].iter().all(|outcome| *outcome == Outcome::WithoutRecords));
}

#[test]
fn rounds_of_several_calls_limit_the_rate_of_requests() {
    let (mut harness, user) = (Harness::new(), find_user(0, 0));
    let document = add_hierarchy(&mut harness, &user);
    // Each interval of 250 us has four calls, and the cells answer at once.
    for index in 0..1_600 {
        harness.start_checks(index % 16, &[(&document, &user)]);
        if index % 4 == 3 {
            harness.run_for(Duration::from_micros(250), |_| true);
        }
    }
    let request_count = harness.gateway.get_statistics().request_count;
    assert!((90..=110).contains(&request_count), "{request_count} requests in 100 ms");
    assert_eq!(harness.finish_call(1_599), [VIEWER]);
    // The calls of a single caller never wait.
    for _ in 0..100 {
        let call = harness.start_checks(0, &[(&document, &user)]);
        harness.run_for(Duration::ZERO, |_| true);
        assert_eq!(harness.calls[call].outcomes, [Some(VIEWER)]);
    }
}

#[test]
fn large_call_gets_its_decided_checks_while_others_need_further_steps() {
    let (mut harness, user) = (Harness::new(), find_user(0, 0));
    let (nested, flat) = (add_hierarchy(&mut harness, &user), find_document(0, 9));
    let checks = [vec![(&flat, &user); 600], vec![(&nested, &user)]].concat();
    let call = harness.start_checks(1, &checks);
    harness.flush();
    assert_eq!(harness.gateway.get_statistics().open_item_count, 601);
    harness.answer_requests(|_| true);
    let part_lengths = harness.calls[call].parts.iter().map(|part| part.decided.len());
    assert_eq!(Vec::from_iter(part_lengths), [300, 300]);
    assert_eq!(harness.gateway.get_statistics().open_item_count, 1);
    assert_eq!(harness.finish_call(call), [vec![DENIED; 600], vec![VIEWER]].concat());

    let call = harness.start_checks(1, &checks);
    harness.gateway.handle_disconnect(ConnectionId(1), &[CallId(call as u64)]);
    assert_eq!(harness.gateway.get_statistics().open_item_count, 0);
}

#[test]
fn restores_precede_other_checks_for_a_bounded_time() {
    let (mut harness, document, user) = (Harness::new(), find_document(0, 0), find_user(0, 0));
    let query = Query::for_document(ObjectKey::for_document(&document), user.clone(), Goals::ALL);
    let other = harness.start_checks(0, &[(&document, &user)]);
    // Each flush starts a round of restores, or takes its step.
    let has_read_request = [1, 2, 3, 4, 5].map(|client| {
        let kind = CallKind::Checks(vec![query.to_item()], ShardMask::EMPTY);
        harness.start_call(client, Class::Restore, kind, vec![query.clone()]);
        for request in std::mem::take(&mut harness.requests) {
            for response in harness.cells.answer_request(&request.forwarded) {
                harness.gateway.handle_response(request.id, NodeId(1), response);
            }
        }
        harness.flush_after(Duration::from_millis(10));
        assert!(harness.requests.iter().any(|request| request.class == Class::Restore));
        harness.requests.iter().any(|request| request.class == Class::Read)
    });
    assert_eq!(has_read_request, [false, false, false, false, true]);
    assert_eq!(harness.finish_call(other), [DENIED]);
}

#[test]
fn slow_cell_delays_no_step_of_other_calls_and_splits_a_call_only_once_it_is_late() {
    let (mut harness, user) = (Harness::new(), find_user(0, 0));
    let (child, parent, slow) = (find_document(0, 0), find_document(1, 0), find_document(2, 0));
    let link = Box::new(NewParent { document: parent.clone(), ancestor_hints: Vec::new() });
    harness.cells.write(build_change(&child, DocumentChange::SetParent(link)));
    harness.cells.write(build_grant(&parent, &user));
    // This round gives the next one its anchors.
    harness.run_checks(1, &[(&child, &user), (&slow, &user)]);
    let fast = harness.start_checks(1, &[(&child, &user)]);
    let mixed = harness.start_checks(2, &[(&child, &user), (&slow, &user)]);
    let is_fast = |request: &UpstreamRequest| get_request_cell(request) != 2;
    harness.run_for(Duration::from_millis(1), is_fast);
    assert_eq!(harness.calls[fast].outcomes, [None]);
    harness.run_for(Duration::from_millis(2), is_fast);
    assert_eq!(harness.calls[fast].outcomes, [Some(VIEWER)]);
    assert_eq!(harness.calls[mixed].outcomes, [None, None]);
    harness.run_for(Duration::from_millis(3), is_fast);
    assert_eq!(harness.calls[mixed].outcomes, [Some(VIEWER), None]);
    assert_eq!(harness.finish_call(mixed), [VIEWER, DENIED]);
}
