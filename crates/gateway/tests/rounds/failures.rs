//! Stalled cells, refusals, invalid answers, revoked credentials and clients that do not read.

use std::time::Duration;

use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{CredentialId, Identifier, NodeId, Principal, ShardMask};
use freshledger_wire::Response;

use crate::harness::*;

#[test]
fn stalled_cell_fails_only_its_items_and_holds_few_rounds() {
    let (mut harness, user) = (Harness::new(), find_user(1, 0));
    let (healthy, stalled) = (find_document(0, 0), find_document(2, 0));
    harness.cells.write(build_grant(&healthy, &user));
    assert_eq!(harness.run_checks(1, &[(&healthy, &user)]), [VIEWER]);
    let (mut calls, mut round_bytes) = (Vec::new(), Vec::new());
    for client in 0..80 {
        calls.push(harness.start_checks(client, &[(&healthy, &user), (&stalled, &user)]));
        harness.run_for(Duration::from_millis(10), |request| get_request_cell(request) != 2);
        assert_eq!(harness.calls[calls[client as usize]].outcomes, [Some(VIEWER), None]);
        round_bytes.push(harness.gateway.get_statistics().round_bytes);
    }
    assert_eq!(harness.requests.len(), 2);
    assert_eq!(round_bytes[79], round_bytes[5]);
    harness.run_for(Duration::from_millis(1_300), |request| get_request_cell(request) != 2);
    for call in calls {
        assert_eq!(harness.calls[call].outcomes[1], Some(Outcome::Refused(Refusal::NoQuorum)));
    }
    assert_eq!(harness.gateway.get_statistics().silent_cell_count, 1);
    assert_eq!(harness.run_checks(1, &[(&stalled, &user)]), [DENIED]);
    let statistics = harness.gateway.get_statistics();
    assert_eq!(
        (statistics.round_bytes, statistics.open_call_count, statistics.silent_cell_count),
        (0, 0, 0)
    );
    assert_eq!(harness.gateway.next_deadline(), None);
}

#[test]
fn denial_does_not_wait_for_the_stalled_cell_of_its_account() {
    let (mut harness, document, user) = (Harness::new(), find_document(0, 0), find_user(2, 0));
    for client in 0..5 {
        let call = harness.start_checks(client, &[(&document, &user)]);
        harness.run_for(Duration::from_millis(10), |request| get_request_cell(request) != 2);
        assert_eq!(harness.calls[call].outcomes, [Some(DENIED)]);
    }
}

#[test]
fn items_of_a_slow_cell_are_answered_when_it_answers() {
    let (mut harness, document, user) = (Harness::new(), find_document(2, 0), find_user(1, 0));
    let mut calls = Vec::new();
    for client in 0..30 {
        calls.push(harness.start_checks(client, &[(&document, &user)]));
        harness.run_for(Duration::from_millis(100), |request| get_request_cell(request) != 2);
        let ids = Vec::from_iter(harness.requests.iter().map(|request| request.id));
        ids.into_iter()
            .for_each(|id| harness.gateway.handle_response(id, NodeId(11), Response::Pending));
    }
    for call in calls {
        assert_eq!(harness.finish_call(call), [DENIED]);
    }
}

#[test]
fn transient_refusal_is_retried_for_eight_rounds_and_another_is_passed_on() {
    let overloaded = Refusal::Overloaded { retry_after_ms: 7 };
    for (refusal, expected_count) in [(Refusal::NotActive, 8), (overloaded, 1)] {
        let (mut harness, document) = (Harness::new(), find_document(0, 0));
        let call = harness.start_checks(1, &[(&document, &Principal::Anyone)]);
        for _ in 0..50 {
            harness.run_for(Duration::from_millis(4), |_| false);
            for request in std::mem::take(&mut harness.requests) {
                harness.gateway.handle_failure(request.id, ShardMask::EMPTY, refusal.clone());
            }
        }
        assert_eq!(harness.calls[call].outcomes, [Some(Outcome::Refused(refusal))]);
        assert_eq!(harness.gateway.get_statistics().round_count, expected_count);
    }
}

#[test]
fn node_with_an_invalid_proof_or_signature_is_avoided_and_its_items_are_repeated() {
    for is_signature in [false, true] {
        let (mut harness, document) = (Harness::new(), find_document(0, 0));
        harness.cells.write(build_grant(&document, &Principal::Anyone));
        let call = harness.start_checks(1, &[(&document, &Principal::Anyone)]);
        harness.flush();
        let request = harness.requests.remove(0);
        let Some(Response::Certified(mut response)) =
            harness.cells.answer_request(&request.forwarded).pop()
        else {
            panic!("expected a certified response");
        };
        let mut proofs = response.answers.iter_mut().filter_map(|it| it.state_proof.last_mut());
        *if is_signature {
            &mut response.certificate.signatures[0].signature.0[0]
        } else {
            proofs.next().unwrap()
        } ^= 1;
        harness.gateway.handle_response(request.id, NodeId(2), Response::Certified(response));
        assert_eq!(harness.finish_call(call), [VIEWER]);
        assert_eq!(harness.avoided_nodes, [NodeId(2)]);
    }
}

#[test]
fn revoked_credential_gets_no_read_of_its_round() {
    let (mut harness, document, user) = (Harness::new(), find_document(0, 0), find_user(1, 0));
    harness.cells.revoked_credentials.push(CredentialId(2));
    let calls = [1, 2].map(|client| harness.start_checks(client, &[(&document, &user)]));
    assert_eq!(harness.finish_call(calls[0]), [DENIED]);
    assert!(matches!(
        harness.finish_call(calls[1])[..],
        [Outcome::Refused(Refusal::Unauthorized(_))]
    ));
    assert!(
        harness.calls[calls[1]].parts.iter().all(|it| it.heads.is_empty() && it.proofs.is_empty())
    );
}

#[test]
fn call_ends_at_its_deadline() {
    let (mut harness, document) = (Harness::new(), find_document(0, 0));
    let call = harness.start_checks(1, &[(&document, &Principal::Anyone)]);
    for _ in 0..TIMEOUT.as_millis() / 500 + 1 {
        harness.run_for(Duration::from_millis(500), |_| false);
        harness.gateway.handle_response(harness.requests[0].id, NodeId(1), Response::Pending);
    }
    assert!(matches!(harness.calls[call].outcomes[..], [Some(Outcome::Refused(_))]));
    assert_eq!(harness.gateway.get_statistics().round_bytes, 0);
}

#[test]
fn client_that_does_not_read_holds_bounded_bytes_and_delays_no_other() {
    let (mut harness, user) = (Harness::new(), find_user(1, 0));
    let documents = Vec::from_iter(
        (0..4_000).map(|it| Identifier::parse("id", format!("document-{it}")).unwrap()),
    );
    documents.iter().for_each(|document| harness.cells.write(build_grant(document, &user)));
    let checks = Vec::from_iter(documents.iter().map(|document| (document, &user)));
    harness.blocked.0 = Some(1);
    let calls = Vec::from_iter((0..10).map(|_| harness.start_checks(1, &checks)));
    harness.run_for(Duration::from_millis(400), |_| true);
    assert_eq!(harness.run_checks(2, &checks[..1]), [VIEWER]);
    let unsent_bytes: usize =
        harness.blocked.1.iter().map(|it| it.unsent_bytes.get_byte_count()).sum();
    assert!((4 << 20..5 << 20).contains(&unsent_bytes), "{unsent_bytes} bytes are unsent");
    assert_eq!(harness.gateway.get_statistics().round_bytes, 0);
    std::mem::take(&mut harness.blocked).1.into_iter().for_each(|it| harness.receive_part(it));
    for call in calls {
        assert!(harness.finish_call(call).iter().all(|outcome| *outcome == VIEWER));
    }
}
