//! Only three distinct members of the shard's epoch, each with the shard's bit, make a quorum.

use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{Epoch, NodeId, ShardId, ShardMask};
use freshledger_verifier::{InvalidProof, SignatureCache, VerifyError};

use crate::ledger::*;

#[test]
fn every_combination_of_masks_agrees_with_a_plain_count() {
    let (mut ledger, cache) = (TestLedger::new(2, ""), SignatureCache::default());
    let shards = [ShardId(0), ShardId(1)];
    let requests = shards.map(|shard| ShardRequest::new(shard, 0)).to_vec();
    let pending = ledger.create_tracker().begin_request(generate_nonce(), false, requests);
    let mut response = ledger.answer_request(pending.request());
    for bits in 0..1 << 10 {
        let get_mask = |node: u32| ShardMask(bits >> (2 * (node - 1)) & 3);
        response.certificate.signatures =
            (1..=5).map(|node| sign_round(&response.certificate, node, get_mask(node))).collect();
        let lacks_quorum =
            |shard: &ShardId| (1..=5).filter(|&node| get_mask(node).contains(*shard)).count() < 3;
        let expected = shards.into_iter().find(lacks_quorum).map(InvalidProof::NoQuorum);
        assert_eq!(
            pending.verify_response(response.clone(), &cache).err(),
            expected.map(Into::into)
        );
    }
}

#[test]
fn repeated_renamed_and_foreign_signers_make_no_quorum() {
    let mut ledger = TestLedger::new(4, "");
    let pending = begin_head_request(&ledger.create_tracker());
    let response = ledger.answer_request(pending.request());
    let verify_signers = |keys: [u32; 3], names: [u32; 3]| {
        let mut forged = response.clone();
        for (index, signer) in forged.certificate.signatures.iter_mut().enumerate() {
            *signer = sign_round(&response.certificate, keys[index], SHARD.into());
            signer.node = NodeId(names[index]);
        }
        expect_invalid(&pending, forged)
    };
    assert_eq!(verify_signers([1, 1, 1], [1, 1, 1]), InvalidProof::UnsortedSigners);
    assert_eq!(verify_signers([1, 2, 1], [1, 2, 1]), InvalidProof::UnsortedSigners);
    assert_eq!(verify_signers([1, 1, 1], [1, 2, 3]), InvalidProof::Signature(NodeId(2)));
    assert_eq!(verify_signers([1, 2, 6], [1, 2, 6]), InvalidProof::NoQuorum(SHARD));
}

#[test]
fn removed_members_certify_neither_the_old_epoch_nor_the_new() {
    let mut retired = TestLedger::new(1, "");
    let mut tracker = retired.create_tracker();
    assert!(tracker.update_manifest(sign_manifest(build_manifest(1, 4, 4))));
    let pending = begin_head_request(&tracker);
    let mut response = retired.answer_request(pending.request());
    let expected =
        VerifyError::EpochMismatch { shard: SHARD, expected: Epoch(4), actual: Epoch(1) };
    assert_eq!(verify_single(&pending, response.clone()).unwrap_err(), expected);
    response.answers[0].head.epoch = Epoch(4);
    let response = retired.certify_answers(pending.request().nonce, response.answers);
    assert_eq!(expect_invalid(&pending, response), InvalidProof::NoQuorum(SHARD));
}

#[test]
fn only_three_signatures_of_a_certificate_are_verified_and_only_once() {
    let (mut ledger, cache) = (TestLedger::new(1, ""), SignatureCache::default());
    let pending = begin_head_request(&ledger.create_tracker());
    let mut response = ledger.answer_request(pending.request());
    response.certificate.signatures.push(sign_round(&response.certificate, 4, SHARD.into()));
    for _ in 0..3 {
        assert_eq!(pending.verify_response(response.clone(), &cache).unwrap().len(), 1);
        assert_eq!(cache.verified_count(), 3);
    }
    response.certificate.signatures[2].signature.0[0] ^= 1;
    for _ in 0..2 {
        let error = pending.verify_response(response.clone(), &cache).unwrap_err();
        assert_eq!(error, InvalidProof::Signature(NodeId(3)).into());
    }
}
