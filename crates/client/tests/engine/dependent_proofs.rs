//! A node adds the proof of a membership to its answer. All records are in the first cell.

use freshledger_client::Decision;
use freshledger_protocol::call::ShardProof;
use freshledger_protocol::wire::{CertifiedRequest, ShardRequest};
use freshledger_protocol::*;
use freshledger_wire::{Request, Response};

use crate::harness::Harness;
use crate::restores::{find_id, find_user};

fn write_membership(harness: &mut Harness, change: fn(Principal) -> GroupChange) {
    let (group, changes) = (find_id(1, ObjectKey::for_group), vec![change(find_user())]);
    harness.ledger.write(WriteBody::Group { group, changes });
}

/// Grants access to a document on shard 0 through a group on shard 1.
fn create_harness() -> Harness {
    let mut harness = Harness::new(0);
    let group = Principal::Group(find_id(1, ObjectKey::for_group));
    let changes = vec![DocumentChange::Grant(group, Role::Viewer)];
    let document = find_id(0, ObjectKey::for_document);
    harness.ledger.write(WriteBody::Document { document, changes });
    write_membership(&mut harness, GroupChange::Add);
    harness
}

/// Proves the read of the membership in the present state of `shard`.
fn prove_membership(harness: &mut Harness, shard: ShardId) -> ShardProof {
    let object = ObjectKey::for_group(&find_id(1, ObjectKey::for_group));
    let reads = vec![Read::Entry { object, position: EntryPosition::for_principal(&find_user()) }];
    let shards = vec![ShardRequest { reads: reads.clone(), ..ShardRequest::new(shard, 0) }];
    let nonce = Nonce([0; _]);
    let request = CertifiedRequest { nonce, manifest_version: 1, is_bulk: false, shards };
    let response = harness.ledger.handle_request(&Request::Certified(request), &mut [0; _]);
    let Response::Certified(response) = response else { panic!("unexpected {response:?}") };
    let state_proof = response.answers[0].state_proof.clone();
    ShardProof { shard, reads, state_proof, hints: Default::default() }
}

/// Runs a check whose first answer has `proof`. Returns its decision, and whether it took a further step.
fn run_check(harness: &mut Harness, proof: ShardProof) -> (Decision, bool) {
    let heads = harness.start_call(async |client| client.fetch_heads().await);
    harness.answer_requests();
    heads.take().unwrap().unwrap();
    let document = find_id(0, ObjectKey::for_document);
    let result =
        harness.start_call(async move |client| client.check(&document, &find_user()).await);
    let request = harness.take_request();
    harness.send_response(&request, Response::DependentProofs(vec![proof]), None);
    harness.send_answer(&request);
    let has_further_step = !harness.answer_requests().is_empty();
    (result.take().unwrap().unwrap().decision, has_further_step)
}

#[test]
fn proof_at_the_answered_head_saves_the_second_step() {
    let mut harness = create_harness();
    let proof = prove_membership(&mut harness, ShardId(1));
    assert_eq!(run_check(&mut harness, proof), (Decision::Allowed(Role::Viewer), false));
}

#[test]
fn proof_from_before_a_removal_is_ignored() {
    let mut harness = create_harness();
    let proof = prove_membership(&mut harness, ShardId(1));
    write_membership(&mut harness, GroupChange::Remove);
    assert_eq!(run_check(&mut harness, proof), (Decision::Denied, true));
}

#[test]
fn proof_of_absence_on_another_shard_is_ignored() {
    let mut harness = create_harness();
    let proof = prove_membership(&mut harness, ShardId(0));
    assert_eq!(run_check(&mut harness, proof), (Decision::Allowed(Role::Viewer), true));
}
