//! Calls through a gateway, whose rounds have one call and no anchor.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshledger_client::{CheckResult, Decision, Error, Route, RouteHints, Unavailable};
use freshledger_protocol::call::{Call, CallKind, CallPart, Round, ShardProof};
use freshledger_protocol::wire::{CertifiedRequest, Refusal, ShardRequest};
use freshledger_protocol::{
    DocumentChange, EntryPosition, NodeId, ObjectKey, Read, Role, ShardId, ShardMask, WriteBody,
};
use freshledger_wire::{Endpoint, Request, Response};
use itertools::Itertools;

use crate::harness::{Harness, NodeState, Received, TIMEOUT_MS, build_member, get_zone};
use crate::ledger::{build_grant, build_id, build_user};
use crate::runtime::CallResult;

const DOCUMENT_COUNT: usize = 12;

/// User 1 may view each document.
fn create_harness(seed: u64) -> Harness {
    let mut harness = Harness::new(seed);
    harness.gateways = Some(Arc::default());
    harness.client.set_route(Route::Gateway);
    (0..DOCUMENT_COUNT).for_each(|index| harness.ledger.write(build_grant(index, 1)));
    harness
}

fn get_call(request: &Received) -> &Call {
    let Request::Call(call) = &request.request else { panic!("expected a call: {request:?}") };
    call
}

fn list_shard_requests(call: &Call) -> Vec<ShardRequest> {
    let (checks, head_shards) = match &call.kind {
        CallKind::Shards(shards) => return shards.clone(),
        CallKind::Checks(checks, head_shards) => (checks, head_shards),
        CallKind::Listing(_) => panic!("these tests list nothing"),
    };
    let mut shards = BTreeMap::from_iter(head_shards.iter().map(|it| (it, Vec::new())));
    for check in checks {
        let position = EntryPosition::for_principal(&check.principal);
        let account = Read::Header { object: ObjectKey::for_account(&check.principal) };
        for read in [Read::Access { object: check.object, position }, account] {
            shards.entry(read.object().compute_shard(3)).or_default().push(read);
        }
    }
    shards.values_mut().for_each(|reads| *reads = reads.iter().copied().unique().collect());
    let build_request = |(shard, reads)| ShardRequest { reads, ..ShardRequest::new(shard, 0) };
    shards.into_iter().map(build_request).collect()
}

/// Returns the part that decides every item of `request`. It links from size 0 on a new connection.
fn build_part(harness: &mut Harness, request: &Received) -> CallPart {
    let call = get_call(request);
    let round = Round { leaf_count: 1, nonce_index: 0, anchors: Vec::new(), proof: Vec::new() };
    let nonce = round.compute_round_nonce(call.nonce).unwrap();
    let decided = (0..call.kind.count_items() as u32).collect();
    let mut part = CallPart { round: Some(round), decided, ..CallPart::default() };
    let sent_sizes = &mut harness.connections.get_mut(&request.node).unwrap().sent_sizes;
    for &(shard, size) in &call.known_sizes {
        sent_sizes[shard.index()] = size.max(sent_sizes[shard.index()]);
    }
    for shards in list_shard_requests(call).chunk_by(|a, b| a.shard.0 / 2 == b.shard.0 / 2) {
        let upstream =
            CertifiedRequest { nonce, manifest_version: 1, is_bulk: false, shards: shards.into() };
        let response = harness.ledger.handle_request(&Request::Certified(upstream), sent_sizes);
        let Response::Certified(mut response) = response else { unreachable!() };
        for (answer, ShardRequest { shard, reads, .. }) in response.answers.iter_mut().zip(shards) {
            if matches!(call.kind, CallKind::Checks(..)) && !reads.is_empty() {
                let state_proof = std::mem::take(&mut answer.state_proof);
                part.proofs.push(ShardProof {
                    shard: *shard,
                    reads: reads.clone(),
                    state_proof,
                    hints: Default::default(),
                });
            }
        }
        part.heads.push(response);
    }
    part
}

fn send_part(harness: &mut Harness, request: &Received, part: CallPart) {
    harness.send_response(request, Response::CallPart(Box::new(part)), None);
}

/// Answers calls until none is left, and returns them.
fn answer_calls(harness: &mut Harness) -> Vec<Received> {
    let mut requests = Vec::new();
    while let Some(request) = harness.requests.pop_front() {
        let part = build_part(harness, &request);
        send_part(harness, &request, part);
        requests.push(request);
    }
    requests
}

fn start_checks(
    harness: &mut Harness,
    count: usize,
) -> CallResult<Vec<Result<CheckResult, Error>>> {
    let checks =
        Vec::from_iter((0..count).map(|it| (build_id(it % DOCUMENT_COUNT), build_user(1))));
    harness.start_call(async move |client| client.check_many(&checks).await)
}

#[track_caller]
fn assert_allowed(results: &CallResult<Vec<Result<CheckResult, Error>>>) {
    for result in results.take().expect("the call has not finished") {
        assert_eq!(result.unwrap().decision, Decision::Allowed(Role::Viewer));
    }
}

/// Returns a client that holds every head, with its gateway.
fn create_warm_harness(seed: u64) -> (Harness, NodeId) {
    let mut harness = create_harness(seed);
    let heads = harness.start_call(async |client| client.fetch_heads().await);
    let node = answer_calls(&mut harness)[0].node;
    heads.take().unwrap().unwrap();
    (harness, node)
}

fn open_spare(harness: &mut Harness) {
    harness.advance_ms(5_000);
    let results = start_checks(harness, 1);
    answer_calls(harness);
    assert_allowed(&results);
    assert_eq!(harness.connections.len(), 2);
}

#[test]
fn checks_writes_and_restores_of_all_cells_each_take_one_request_on_one_connection() {
    let (mut harness, _) = create_warm_harness(1);
    let results = start_checks(&mut harness, DOCUMENT_COUNT);
    assert_eq!(answer_calls(&mut harness).len(), 1);
    assert_allowed(&results);
    let checks = Vec::from_iter((0..DOCUMENT_COUNT).map(|it| (build_id(it), build_user(1))));
    let restored = harness.start_call(async move |client| client.restore(&checks).await);
    assert_eq!((answer_calls(&mut harness).len(), harness.call_headers.len()), (1, 1));
    let restored = restored.take().unwrap();
    assert_eq!(restored.heads.unwrap().heads().len(), 3);
    assert!(restored.checks.iter().all(Result::is_ok));
    let receipt =
        harness.start_call(async |client| client.revoke(&build_id(0), &build_user(1)).await);
    assert_eq!(answer_calls(&mut harness).len(), 1);
    receipt.take().unwrap().unwrap();
    assert_eq!(harness.handshake_count, 1);
}

#[test]
fn call_states_only_the_sizes_that_have_changed() {
    let (mut harness, _) = create_warm_harness(1);
    for expected_size_count in [3, 0] {
        let results = start_checks(&mut harness, DOCUMENT_COUNT);
        let requests = answer_calls(&mut harness);
        let call = get_call(&requests[0]);
        assert_eq!(call.known_sizes.len(), expected_size_count);
        assert_allowed(&results);
    }
}

#[test]
fn check_that_the_reads_leave_open_takes_steps_under_new_nonces() {
    for is_early in [false, true] {
        let mut harness = if is_early { create_harness(1) } else { create_warm_harness(1).0 };
        let results = start_checks(&mut harness, DOCUMENT_COUNT);
        let request = harness.take_request();
        let mut part = build_part(&mut harness, &request);
        part.proofs.truncate(if is_early { usize::MAX } else { 1 });
        send_part(&mut harness, &request, part);
        assert!(results.take().is_none());
        let requests = answer_calls(&mut harness);
        assert!(requests.iter().all(|it| matches!(get_call(it).kind, CallKind::Shards(_))));
        assert_allowed(&results);
    }
}

#[test]
fn check_that_lacks_a_shard_beside_ancestors_is_sent_to_the_gateway_once_more() {
    let (mut harness, _) = create_warm_harness(1);
    for index in 0..DOCUMENT_COUNT {
        let changes = vec![DocumentChange::for_parent(Some(build_id(DOCUMENT_COUNT)))];
        harness.ledger.write(WriteBody::Document { document: build_id(index), changes });
    }
    let results = start_checks(&mut harness, DOCUMENT_COUNT);
    let request = harness.take_request();
    let mut part = build_part(&mut harness, &request);
    part.proofs.truncate(1);
    send_part(&mut harness, &request, part);
    let requests = answer_calls(&mut harness);
    let is_check_call = |it: &Received| matches!(get_call(it).kind, CallKind::Checks(..));
    assert!(is_check_call(&requests[0]) && !requests[1..].iter().any(is_check_call));
    assert_allowed(&results);
}

#[test]
fn proofs_may_follow_their_heads_in_a_later_part() {
    let (mut harness, _) = create_warm_harness(1);
    let results = start_checks(&mut harness, DOCUMENT_COUNT);
    let request = harness.take_request();
    let mut part = build_part(&mut harness, &request);
    let (round, heads) = (part.round.clone(), std::mem::take(&mut part.heads));
    send_part(&mut harness, &request, CallPart { round, heads, ..CallPart::default() });
    send_part(&mut harness, &request, part);
    assert_allowed(&results);
}

#[test]
fn gateway_that_replays_a_part_is_left() {
    let (mut harness, node) = create_warm_harness(1);
    let results = start_checks(&mut harness, 2);
    let request = harness.take_request();
    let part = build_part(&mut harness, &request);
    send_part(&mut harness, &request, part.clone());
    assert_allowed(&results);
    let results = start_checks(&mut harness, 2);
    let request = harness.take_request();
    send_part(&mut harness, &request, part);
    assert!(results.take().is_none() && !harness.connections.contains_key(&node));
    assert!(answer_calls(&mut harness).iter().all(|request| request.node != node));
    assert_allowed(&results);
}

#[test]
fn silent_gateway_is_left_after_a_ping_and_no_sooner() {
    for has_spare in [false, true] {
        let (mut harness, node) = create_warm_harness(1);
        if has_spare {
            open_spare(&mut harness);
        }
        let (results, handshake_count) = (start_checks(&mut harness, 2), harness.handshake_count);
        assert_eq!(harness.take_request().node, node);
        harness.states[node.0 as usize - 1] = NodeState::Paused;
        if !has_spare {
            harness.advance_ms(100);
            assert!(harness.connections[&node].watch.is_some() && harness.requests.is_empty());
            assert_eq!(harness.handshake_count, handshake_count);
        }
        assert!(harness.wait_for_request() <= if has_spare { 200 } else { 100 });
        assert!(answer_calls(&mut harness).iter().all(|request| request.node != node));
        assert_allowed(&results);
    }
}

#[test]
fn gateway_that_answers_only_pings_is_left() {
    let (mut harness, node) = create_warm_harness(1);
    let results = start_checks(&mut harness, 2);
    harness.take_request();
    for _ in 0..9 {
        harness.advance_ms(100);
        harness.send_watch_response(node, Response::MemberState { is_down: false });
    }
    assert_eq!((harness.requests.len(), harness.handshake_count), (0, 1));
    assert_eq!(harness.wait_for_request(), 100);
    assert!(answer_calls(&mut harness).iter().all(|request| request.node != node));
    assert_allowed(&results);
}

#[test]
fn late_call_is_not_copied_without_a_budget_but_later_calls_move() {
    let (mut harness, first_node) = create_warm_harness(1);
    open_spare(&mut harness);
    let _results = start_checks(&mut harness, 1);
    for _ in 0..TIMEOUT_MS / 50 {
        for request in harness.requests.clone() {
            harness.send_response(&request, Response::Pending, None);
        }
        harness.advance_ms(50);
    }
    let nodes = Vec::from_iter(harness.requests.drain(..).map(|request| request.node));
    assert!(
        matches!(nodes[..], [first, second] if first == first_node && second != first),
        "{nodes:?}"
    );
    let _results = start_checks(&mut harness, 1);
    assert_ne!(harness.take_request().node, nodes[1]);
}

#[test]
fn refused_items_are_retried_alone_and_then_on_the_spare() {
    let (mut harness, node) = create_warm_harness(1);
    open_spare(&mut harness);
    let results = start_checks(&mut harness, DOCUMENT_COUNT);
    let mut nodes = Vec::new();
    while nodes.last().is_none_or(|last| *last == node) {
        harness.wait_for_request();
        let request = harness.take_request();
        let expected_count = if nodes.is_empty() { DOCUMENT_COUNT } else { 1 };
        assert_eq!(get_call(&request).kind.count_items(), expected_count);
        nodes.push(request.node);
        let mut part = build_part(&mut harness, &request);
        if request.node == node {
            part.refused.push((vec![part.decided.remove(0)], Refusal::NoQuorum));
        }
        send_part(&mut harness, &request, part);
    }
    assert_eq!(nodes.len(), 4);
    assert_allowed(&results);
}

/// Answers for `duration_ms`, as gateways that refuse whatever needs shard 2 after 900 ms. Returns the
/// shards of the direct requests.
fn serve_without_second_cell(harness: &mut Harness, duration_ms: u64) -> ShardMask {
    let (mut stalled, mut direct_shards) = (Vec::<(u64, Received)>::new(), ShardMask::EMPTY);
    for time_ms in (0..duration_ms).step_by(10) {
        while let Some(request) = harness.requests.pop_front() {
            if let Request::Call(call) = &request.request {
                if list_shard_requests(call).iter().any(|it| it.shard == ShardId(2)) {
                    stalled.push((time_ms + 900, request));
                    continue;
                }
                let part = build_part(harness, &request);
                send_part(harness, &request, part);
            } else {
                request.list_shard_requests().iter().for_each(|it| direct_shards.insert(it.shard));
                harness.send_answer(&request);
            }
        }
        stalled.retain(|(_, request)| harness.connections.contains_key(&request.node));
        for (_, request) in stalled.extract_if(.., |(refuse_ms, _)| *refuse_ms <= time_ms) {
            // A gateway answers the other shards of a call by itself.
            let (call, mut part) = (get_call(&request), CallPart::default());
            let mut refused = Vec::from_iter(0..call.kind.count_items() as u32);
            if let CallKind::Shards(shards) = &call.kind
                && shards.len() > 1
            {
                let mut healthy = request.clone();
                let kind = CallKind::Shards(shards[..shards.len() - 1].into());
                healthy.request = Request::Call(Call { kind, ..call.clone() });
                (part, refused) =
                    (build_part(harness, &healthy), refused.split_off(shards.len() - 1));
            }
            part.refused.push((refused, Refusal::NoQuorum));
            send_part(harness, &request, part);
        }
        stalled.iter().for_each(|(_, it)| harness.send_response(it, Response::Pending, None));
        harness.advance_ms(10);
    }
    direct_shards
}

#[test]
fn cell_that_no_gateway_reaches_is_asked_directly_until_one_does() {
    let (mut harness, _) = create_warm_harness(1);
    harness.has_connection_limit = false;
    let results = start_checks(&mut harness, DOCUMENT_COUNT);
    assert_eq!(serve_without_second_cell(&mut harness, 4_000), ShardId(2).into());
    assert_allowed(&results);
    // The failed probes do not end the bypass.
    for _ in 0..3 {
        let _head = harness.start_head_call(0);
        serve_without_second_cell(&mut harness, 1_000);
        let results = start_checks(&mut harness, DOCUMENT_COUNT);
        assert_eq!(serve_without_second_cell(&mut harness, 50), ShardId(2).into());
        assert_allowed(&results);
        serve_without_second_cell(&mut harness, 6_000);
    }
    let head = harness.start_head_call(0);
    answer_calls(&mut harness);
    head.take().unwrap().unwrap();
    let head = harness.start_head_call(2);
    answer_calls(&mut harness);
    head.take().unwrap().unwrap();
}

#[test]
fn cell_that_a_gateway_reports_as_unreachable_is_asked_directly_at_once() {
    let (mut harness, _) = create_warm_harness(1);
    harness.has_connection_limit = false;
    let results = start_checks(&mut harness, DOCUMENT_COUNT);
    let request = harness.take_request();
    let refused = vec![((0..DOCUMENT_COUNT as u32).collect(), Refusal::Unreachable(ShardMask(4)))];
    send_part(&mut harness, &request, CallPart { refused, ..CallPart::default() });
    assert_eq!(serve_without_second_cell(&mut harness, 100), ShardId(2).into());
    assert_allowed(&results);
}

#[test]
fn bypass_ends_if_the_gateway_is_the_only_reachable_member_of_the_cell() {
    let (mut harness, gateway) = create_warm_harness(1);
    harness.has_connection_limit = false;
    harness.states.fill(NodeState::DropsPackets);
    let shard = if gateway <= NodeId(5) { ShardId(0) } else { ShardId(2) };
    let head = harness.start_head_call(shard.0);
    let request = harness.take_request();
    let refused = vec![(vec![0], Refusal::Unreachable(shard.into()))];
    send_part(&mut harness, &request, CallPart { refused, ..CallPart::default() });
    harness.wait_for_request();
    assert_eq!(answer_calls(&mut harness)[0].node, gateway);
    head.take().unwrap().unwrap();
}

#[test]
fn overloaded_items_return_together_at_growing_intervals() {
    let (mut harness, _) = create_warm_harness(1);
    let _results = start_checks(&mut harness, DOCUMENT_COUNT);
    for delay_ms in [200, 400, 800, 1_600] {
        let request = harness.take_request();
        assert_eq!(get_call(&request).kind.count_items(), DOCUMENT_COUNT);
        for index in 0..DOCUMENT_COUNT as u32 {
            let refused = vec![(vec![index], Refusal::Overloaded { retry_after_ms: 0 })];
            send_part(&mut harness, &request, CallPart { refused, ..CallPart::default() });
        }
        assert!((delay_ms..=delay_ms * 3 / 2).contains(&harness.wait_for_request()));
    }
}

#[test]
fn items_of_a_stalled_cell_do_not_keep_the_credit() {
    let (mut harness, _) = create_warm_harness(1);
    let stalled = start_checks(&mut harness, 100);
    let stalled_request = harness.take_request();
    harness.send_response(&stalled_request, Response::Pending, None);
    harness.advance_ms(100);
    for _ in 0..2 {
        let results = start_checks(&mut harness, 1);
        let request = harness.take_request();
        let part = Box::new(build_part(&mut harness, &request));
        harness.send_response(&request, Response::CallPart(part), Some(10_000));
        assert_allowed(&results);
    }
    let part = build_part(&mut harness, &stalled_request);
    send_part(&mut harness, &stalled_request, part);
    assert_allowed(&stalled);
}

#[test]
fn large_call_is_sent_in_chunks() {
    let (mut harness, _) = create_warm_harness(1);
    let results = start_checks(&mut harness, 6_000);
    harness.advance_ms(10);
    let count_items = |it: &Received| get_call(it).kind.count_items();
    assert!(harness.requests.iter().map(count_items).sum::<usize>() <= 2_048);
    let mut item_count = 0;
    while item_count < 6_000 {
        harness.wait_for_request();
        item_count += answer_calls(&mut harness).iter().map(count_items).sum::<usize>();
    }
    assert_allowed(&results);
}

#[test]
fn client_goes_direct_if_the_nodes_serve_no_calls() {
    let mut harness = create_harness(1);
    harness.gateways = None;
    let results = start_checks(&mut harness, DOCUMENT_COUNT);
    let heads = harness.start_call(async |client| client.fetch_heads().await);
    harness.advance_ms(5);
    assert!(harness.answer_requests().iter().all(|it| !it.list_shard_requests().is_empty()));
    assert_allowed(&results);
    heads.take().unwrap().unwrap();
}

#[test]
fn greeting_with_dedicated_gateways_ends_the_direct_connections() {
    let mut harness = Harness::new(1);
    let gateways = Vec::from_iter([11, 13].map(|id| Endpoint::from(&build_member(NodeId(id)))));
    harness.gateways = Some(gateways.clone().into());
    harness.states[..5].fill(NodeState::RefusesConnections);
    harness.states[0] = NodeState::Live;
    let direct_node = harness.run_head_call();
    assert_eq!(harness.client.find_route_hints().unwrap().gateways, gateways);
    harness.advance_ms(1_000);
    let head = harness.start_head_call(0);
    harness.wait_for_request();
    assert_ne!(answer_calls(&mut harness)[0].node, direct_node);
    head.take().unwrap().unwrap();
    assert!(!harness.connections.contains_key(&direct_node));
}

#[test]
fn client_of_a_small_cluster_turns_to_a_gateway_in_a_hierarchy() {
    let mut harness = Harness::new(1);
    harness.gateways = Some(Arc::default());
    harness.ledger.write(build_grant(9, 1));
    for index in (0..9).rev() {
        let changes = vec![DocumentChange::for_parent(Some(build_id(index + 1)))];
        harness.ledger.write(WriteBody::Document { document: build_id(index), changes });
    }
    let results = start_checks(&mut harness, 1);
    for _ in 0..2 {
        harness.wait_for_request();
        for request in std::mem::take(&mut harness.requests) {
            assert!(matches!(request.request, Request::Certified(_)));
            harness.send_answer(&request);
        }
    }
    harness.wait_for_request();
    assert!(matches!(get_call(&harness.requests[0]).kind, CallKind::Checks(..)));
    assert!(harness.client.find_route_hints().unwrap().has_hierarchies);
    answer_calls(&mut harness);
    assert_allowed(&results);
}

#[test]
fn unreachable_serving_set_delays_the_other_voters_by_about_a_second() {
    let mut harness = create_harness(1);
    let gateways = (11..111).map(|id| Endpoint::from(&build_member(NodeId(id)))).collect();
    harness.client.add_route_hints(&RouteHints { gateways, has_hierarchies: false });
    let head = harness.start_head_call(0);
    assert!(harness.wait_for_request() < 1_000);
    assert!(answer_calls(&mut harness)[0].node <= NodeId(10));
    head.take().unwrap().unwrap();
}

#[test]
fn clients_spread_evenly_over_the_gateways_of_their_own_zone() {
    for (round_trip_ms, expected_node_count) in [(0, 10), (1, 4)] {
        let mut counts = BTreeMap::<NodeId, usize>::new();
        for seed in 0..100 * expected_node_count {
            let mut harness = Harness::new(seed as u64);
            (harness.gateways, harness.zone_round_trip) =
                (Some(Arc::default()), Duration::from_millis(round_trip_ms));
            harness.client.set_route(Route::Gateway);
            let _head = harness.start_head_call(0);
            *counts.entry(harness.take_request().node).or_default() += 1;
        }
        assert!(round_trip_ms == 0 || counts.keys().all(|node| get_zone(*node) == "a"));
        assert_eq!(counts.len(), expected_node_count);
        assert!(counts.values().all(|count| (65..135).contains(count)), "{counts:?}");
    }
}

#[test]
fn timeout_names_the_unreachable_gateway() {
    let mut harness = create_harness(1);
    harness.states.fill(NodeState::RefusesConnections);
    let head = harness.start_head_call(2);
    harness.advance_ms(TIMEOUT_MS);
    let error = head.take().unwrap().unwrap_err();
    assert!(
        matches!(error, Error::Unavailable(Unavailable::NoConnection(ShardId(2), _))),
        "{error}"
    );
}

#[test]
fn refusal_of_a_whole_call_moves_it() {
    let (mut harness, node) = create_warm_harness(1);
    let results = start_checks(&mut harness, DOCUMENT_COUNT);
    let request = harness.take_request();
    harness.send_response(&request, Response::Refused(ShardMask::EMPTY, Refusal::NotActive), None);
    assert!(answer_calls(&mut harness).iter().all(|request| request.node != node));
    assert_allowed(&results);
}
