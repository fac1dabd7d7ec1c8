//! A gateway's requests under its clients' credentials.

use freshledger_protocol::wire::{Refusal, ShardRequest};
use freshledger_protocol::{
    Command, Credential, CredentialId, CredentialRole, DocumentChange, LeafRead, LogLink, Nonce,
    ObjectKey, ShardId, ShardMask, Signed, SignedCredential, SigningKey, decode,
};
use freshledger_service::Action;
use freshledger_wire::schedule::Class;
use freshledger_wire::{FollowUpRequest, Forwarded, ForwardedRequest, Request, Response};

use crate::harness::*;

const GATEWAY: usize = 1;

fn start_harness() -> Harness {
    let mut harness = Harness::new(1);
    harness.open_session(None);
    harness
}

fn sign_credential(id: u8, role: CredentialRole) -> SignedCredential {
    issue_credential(id, role).get_signed().clone()
}

fn forge_credential() -> SignedCredential {
    let credential = Credential { id: CredentialId(9), role: CredentialRole::Admin };
    Signed::new(credential, &SigningKey::from_seed(&[9; 32]))
}

fn build_forwarded(shard: ShardRequest, credentials: Vec<SignedCredential>) -> Forwarded {
    let Request::Certified(request) = build_request([shard]) else { unreachable!() };
    let request = ForwardedRequest::Certified(request);
    Forwarded { credentials, write_credentials: Vec::new(), links: Vec::new(), request }
}

fn build_follow_up(credentials: Vec<SignedCredential>) -> Forwarded {
    let reads = vec![(ShardId(0), build_reads(0, 1).reads)];
    let request = ForwardedRequest::FollowUp(FollowUpRequest { nonce: Nonce([1; 32]), reads });
    Forwarded { credentials, write_credentials: Vec::new(), links: Vec::new(), request }
}

fn send_forwarded(harness: &mut Harness, forwarded: Forwarded) {
    harness.send_request(GATEWAY, Request::Forwarded(forwarded), build_schedule(Class::Read));
}

fn take_responses(harness: &mut Harness) -> Vec<Response> {
    harness.take_responses(GATEWAY).into_iter().map(|(_, response)| response).collect()
}

#[track_caller]
fn assert_unauthorized(responses: &[Response]) {
    let is_refusal =
        matches!(responses, [Response::Refused(ShardMask(1), Refusal::Unauthorized(_))]);
    assert!(is_refusal, "{responses:?}");
}

#[test]
fn only_a_gateway_forwards_and_it_reads_nothing_without_a_credential() {
    let mut harness = start_harness();
    let credentials = vec![sign_credential(2, CredentialRole::Admin)];
    let request = Request::Forwarded(build_forwarded(build_reads(0, 1), credentials));
    harness.send_request(0, request, None);
    assert_unauthorized(&[harness.take_responses(0).remove(0).1]);
    harness.send_request(GATEWAY, build_request([build_reads(0, 1)]), None);
    assert_unauthorized(&take_responses(&mut harness));
    send_forwarded(&mut harness, build_forwarded(build_reads(0, 1), Vec::new()));
    assert_unauthorized(&take_responses(&mut harness));
    send_forwarded(&mut harness, build_forwarded(build_reads(0, 1), vec![forge_credential()]));
    let responses = take_responses(&mut harness);
    assert_eq!(responses[0], Response::RefusedCredentials(vec![0]));
    assert_unauthorized(&responses[1..]);
    assert_eq!(harness.count_actions(), [0, 0]);
}

#[test]
fn revocation_in_the_certified_state_precedes_the_answer_or_replaces_it() {
    let leaf_read = Some(LeafRead::Range { start: 0, count: 1 });
    for (shard, is_answered) in
        [(build_reads(0, 1), true), (ShardRequest { leaf_read, ..build_reads(0, 0) }, false)]
    {
        let mut harness = start_harness();
        harness.connections[GATEWAY].backend.revoked_ids = vec![CredentialId(3)];
        let credentials = [(2, CredentialRole::Checker), (3, CredentialRole::Reader)]
            .map(|(id, role)| sign_credential(id, role));
        send_forwarded(&mut harness, build_forwarded(shard, credentials.to_vec()));
        harness.complete_action(GATEWAY, 0, Some(5));
        let responses = take_responses(&mut harness);
        assert_eq!(responses[0], Response::RefusedCredentials(vec![1]));
        match is_answered {
            true => assert!(matches!(responses[1..], [Response::Certified(_)]), "{responses:?}"),
            false => assert_unauthorized(&responses[1..]),
        }
        harness.advance_ms(300);
        harness.assert_idle();
    }
}

#[test]
fn each_write_is_proposed_under_its_own_credential_and_a_forged_one_is_skipped() {
    let mut harness = start_harness();
    let [second, third] = [2, 3].map(|id| sign_credential(id, CredentialRole::Writer));
    let writes = build_writes(&[const { DocumentChange::Delete }; 3]);
    let forwarded = build_forwarded(writes, vec![second, forge_credential(), third]);
    send_forwarded(&mut harness, Forwarded { write_credentials: vec![2, 1, 0], ..forwarded });
    let Action::Certify(_, request) = &harness.connections[GATEWAY].actions[0] else { panic!() };
    let ids = request.writes.iter().map(|write| match decode(&write.command) {
        Ok(Command::Write(id, _)) => id,
        other => panic!("{other:?}"),
    });
    assert_eq!(Vec::from_iter(ids), [CredentialId(3), CredentialId(2)]);
    harness.complete_action(GATEWAY, 0, Some(5));
    let responses = take_responses(&mut harness);
    let [Response::RefusedCredentials(indexes), Response::Certified(response)] = &responses[..]
    else {
        panic!("{responses:?}")
    };
    assert_eq!(indexes, &[1]);
    assert_eq!(response.answers[0].write_leaf_indexes, [Some(4), None, Some(4)]);
}

#[test]
fn write_needs_a_credential_of_its_own_with_the_role() {
    let credentials = [(2, CredentialRole::Reader), (3, CredentialRole::Admin)]
        .map(|(id, role)| sign_credential(id, role));
    for write_credentials in [vec![0], vec![], vec![2], vec![1, 1]] {
        let mut harness = start_harness();
        let forwarded =
            build_forwarded(build_writes(&[DocumentChange::Delete]), credentials.to_vec());
        send_forwarded(&mut harness, Forwarded { write_credentials, ..forwarded });
        assert!(matches!(take_responses(&mut harness)[..], [Response::Refused(ShardMask(1), _)]));
        assert_eq!(harness.count_actions(), [0, 0]);
    }
}

#[test]
fn follow_up_of_a_read_gets_its_links_first_and_needs_a_valid_credential() {
    let mut harness = start_harness();
    harness.connections[GATEWAY].backend.revoked_ids = vec![CredentialId(3)];
    let [valid, revoked] = [2, 3].map(|id| vec![sign_credential(id, CredentialRole::Checker)]);
    send_forwarded(&mut harness, build_forwarded(build_reads(0, 1), valid.clone()));
    let links = vec![(ShardId(0), 3)];
    send_forwarded(&mut harness, Forwarded { links, ..build_follow_up(valid) });
    harness.complete_action(GATEWAY, 0, Some(5));
    let responses = take_responses(&mut harness);
    let [Response::Certified(_), Response::Links(links), Response::StateProofs(..)] =
        &responses[..]
    else {
        panic!("{responses:?}")
    };
    assert_eq!(links, &[LogLink { shard: ShardId(0), from: 3, proof: Vec::new() }]);

    send_forwarded(&mut harness, build_follow_up(revoked));
    let responses = take_responses(&mut harness);
    assert_eq!(responses[0], Response::RefusedCredentials(vec![0]));
    assert_unauthorized(&responses[1..]);
    harness.advance_ms(300);
    harness.assert_idle();
}

#[test]
fn follow_up_of_an_admitted_round_passes_a_full_window() {
    let mut harness = start_harness();
    let credentials = vec![sign_credential(2, CredentialRole::Checker)];
    send_forwarded(&mut harness, build_forwarded(build_reads(0, 1), credentials.clone()));
    harness.complete_action(GATEWAY, 0, Some(5));
    take_responses(&mut harness);
    (0..2).for_each(|_| harness.send_reads(0, 256));
    assert_eq!(harness.service.get_load().waiting_count, 1);
    send_forwarded(&mut harness, build_follow_up(credentials));
    assert!(matches!(take_responses(&mut harness)[..], [Response::StateProofs(..)]));
}

#[test]
fn round_gets_ancestor_hints_with_every_response_but_that_to_its_first_follow_up() {
    let (mut harness, chains) = (start_harness(), vec![vec![ObjectKey::for_membership(); 2]]);
    harness.connections[GATEWAY].backend.hints.ancestor_chains.clone_from(&chains);
    let credentials = vec![sign_credential(2, CredentialRole::Checker)];
    send_forwarded(&mut harness, build_forwarded(build_reads(0, 1), credentials.clone()));
    harness.complete_action(GATEWAY, 0, Some(5));
    let hints = Response::AncestorHints(chains);
    assert_eq!(take_responses(&mut harness)[0], hints);
    for is_hinted in [false, true] {
        send_forwarded(&mut harness, build_follow_up(credentials.clone()));
        let mut responses = take_responses(&mut harness);
        assert!(matches!(responses.pop(), Some(Response::StateProofs(..))));
        assert_eq!(responses, is_hinted.then(|| hints.clone()).as_slice());
    }
}
