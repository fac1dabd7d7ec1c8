//! The head tracker delivers only extensions of the newest head, and keeps evidence otherwise.

use std::fmt::Debug;

use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{Epoch, Manifest, ShardId};
use freshledger_verifier::*;
use freshledger_wire::MovePlan;

use crate::ledger::*;

pub(crate) fn build_ledger(size: usize) -> TestLedger {
    TestLedger::new(1, &"trash d;".repeat(size))
}

pub(crate) fn build_fork(size: usize) -> TestLedger {
    TestLedger::new(1, &"trash fork;".repeat(size))
}

pub(crate) fn build_tracker(size: usize) -> HeadTracker {
    let mut ledger = build_ledger(size);
    let mut tracker = ledger.create_tracker();
    ledger.refresh_heads(&mut tracker).unwrap();
    tracker
}

/// Verifies `ledger`'s head with a proof from `linked_size`, without passing it to `tracker`.
pub(crate) fn fetch_answer(
    tracker: &HeadTracker,
    mut ledger: TestLedger,
    linked_size: u64,
) -> VerifiedAnswer {
    let pending = begin_head_request(tracker);
    let answer = ledger.prove_request(&ShardRequest::new(SHARD, 0), linked_size);
    verify_single(&pending, ledger.certify_answers(pending.request().nonce, vec![answer])).unwrap()
}

/// Returns the kind of the evidence in `result`, after checking that its file verifies offline.
#[track_caller]
pub(crate) fn expect_fork(result: Result<impl Debug, VerifyError>) -> ForkKind {
    let Err(VerifyError::Fork(evidence)) = result else {
        panic!("expected a fork, found {result:?}")
    };
    let expected = match evidence.kind() {
        ForkKind::Rollback => VerifiedFile::ReportedRollback(evidence.clone()),
        _ => VerifiedFile::Fork(evidence.clone()),
    };
    assert_eq!(verify_file(&evidence.to_json(), &get_root_key(), None), Ok(expected));
    evidence.kind().clone()
}

#[test]
fn replies_that_link_to_the_previous_reply_need_no_extra_request() {
    for size_step in 1..4 {
        let mut tracker = build_tracker(1);
        let sizes = (1..20).step_by(size_step);
        let answers = Vec::from_iter(
            sizes.map(|size| fetch_answer(&tracker, build_ledger(size + size_step), size as u64)),
        );
        for answer in answers {
            let answer = expect_delivery(tracker.accept_answer(answer).unwrap());
            assert_eq!(tracker.get_head(SHARD).unwrap().as_certified(), Some(answer.head()));
        }
    }
}

#[test]
fn crossed_reply_is_delivered_only_after_it_is_linked() {
    let mut tracker = build_tracker(3);
    let [first, second] = [5, 7].map(|size| fetch_answer(&tracker, build_ledger(size), 3));
    expect_delivery(tracker.accept_answer(first).unwrap());
    let Ok(Acceptance::NeedsLink(unlinked)) = tracker.accept_answer(second) else {
        panic!("expected NeedsLink")
    };
    assert_eq!(tracker.get_head(SHARD).unwrap().size, 5);

    let proof = build_ledger(7).prove_consistency(unlinked.to_request());
    for index in 0..proof.len() {
        let mut corrupt = proof.clone();
        corrupt[index][0] ^= 1;
        let result = unlinked.heads().verify_link(&corrupt);
        assert!(matches!(result, Err(VerifyError::InvalidProof(InvalidProof::Consistency(..)))));
    }
    let answer = tracker.accept_answer(unlinked.verify_link(&proof).unwrap()).unwrap();
    assert_eq!(expect_delivery(answer).head().size, 7);
}

#[test]
fn two_extensions_of_one_head_are_not_thereby_linked() {
    for (newest_size, linked_size) in [(5, 3), (5, 5), (5, 9), (5, 0), (4, 4)] {
        let build_branch =
            || TestLedger::new(1, &("trash d;".repeat(3) + &"trash fork;".repeat(6)));
        let mut tracker = build_tracker(3);
        let forked = fetch_answer(&tracker, build_branch(), linked_size);
        build_ledger(newest_size).refresh_heads(&mut tracker).unwrap();
        match tracker.accept_answer(forked) {
            Ok(Acceptance::NeedsLink(unlinked)) => {
                let proof = build_branch().prove_consistency(unlinked.to_request());
                assert!(matches!(
                    expect_fork(unlinked.verify_link(&proof)),
                    ForkKind::DivergentPrefix { .. }
                ));
            }
            other => panic!("linked_size {linked_size}: {other:?}"),
        }
        assert_eq!(tracker.get_head(SHARD).unwrap().size, newest_size as u64);
    }
}

#[test]
fn older_head_is_never_delivered_but_still_linked() {
    let mut tracker = build_ledger(0).create_tracker();
    let answers = [build_ledger(3), build_fork(3)].map(|ledger| fetch_answer(&tracker, ledger, 0));
    let mut ledger = build_ledger(7);
    ledger.refresh_heads(&mut tracker).unwrap();
    let [honest, forked] = answers.map(|answer| match tracker.accept_answer(answer) {
        Ok(Acceptance::Superseded(Some(heads))) => {
            heads.verify_link(&ledger.prove_consistency(heads.to_request()))
        }
        other => panic!("expected Superseded, found {other:?}"),
    });
    assert_eq!(honest, Ok(()));
    assert!(matches!(expect_fork(forked), ForkKind::DivergentPrefix { .. }));
    assert_eq!(tracker.get_head(SHARD).unwrap().size, 7);
}

#[test]
fn head_that_does_not_extend_the_known_head_is_evidence() {
    let mut tracker = build_tracker(5);
    let saved = tracker.to_saved();
    assert_eq!(expect_fork(build_ledger(4).refresh_heads(&mut tracker)), ForkKind::Rollback);
    assert_eq!(expect_fork(build_fork(5).refresh_heads(&mut tracker)), ForkKind::ConflictingHeads);
    let kind = expect_fork(build_fork(9).refresh_heads(&mut tracker));
    assert!(matches!(kind, ForkKind::DivergentPrefix { .. }));
    assert_eq!(tracker.to_saved(), saved);
}

#[test]
fn concurrent_heads_that_differ_only_in_state_root_are_a_fork() {
    let (mut ledger, mut tracker) = (build_ledger(5), build_tracker(3));
    let pending = begin_head_request(&tracker);
    let mut answers = ledger.answer_request(pending.request()).answers;
    answers[0].head.state_root[0] ^= 1;
    let forked = verify_single(&pending, ledger.certify_answers(pending.request().nonce, answers));
    ledger.refresh_heads(&mut tracker).unwrap();
    assert_eq!(expect_fork(tracker.accept_answer(forked.unwrap())), ForkKind::ConflictingHeads);
}

#[test]
fn larger_head_of_an_older_epoch_is_a_fork() {
    let (mut ledger, mut tracker) = (build_ledger(5), build_tracker(3));
    let old_epoch_answer = fetch_answer(&tracker, build_ledger(7), 5);
    ledger.manifest = sign_manifest(build_manifest(1, 2, 2));
    tracker.update_manifest(ledger.manifest.clone());
    let pending = begin_head_request(&tracker);
    let mut answers = ledger.answer_request(pending.request()).answers;
    answers[0].head.epoch = Epoch(2);
    let answer = verify_single(&pending, ledger.certify_answers(pending.request().nonce, answers));
    expect_delivery(tracker.accept_answer(answer.unwrap()).unwrap());
    assert_eq!(expect_fork(tracker.accept_answer(old_epoch_answer)), ForkKind::ConflictingHeads);
}

#[test]
fn fork_suggests_a_restore_only_if_the_earlier_members_are_retired() {
    let initial = build_manifest(2, 1, 1);
    let new_members = build_manifest(4, 1, 1).cells.remove(1).members;
    let moved = initial.begin_move(new_members).unwrap().hand_over_shards().unwrap();
    // Empty logs of two epochs have different heads of one size.
    let certify_head = |manifest: &Manifest| {
        let (shard, cell) = (ShardId(1), manifest.cells.last().unwrap());
        let mut tracker = HeadTracker::new(sign_manifest(manifest.clone()));
        let (nonce, mut ledger) = (generate_nonce(), TestLedger::new(2, ""));
        let pending = tracker.begin_request(nonce, false, vec![ShardRequest::new(shard, 0)]);
        let mut answers = ledger.answer_request(pending.request()).answers;
        answers[0].head.epoch = cell.epoch;
        let mut response = ledger.certify_answers(nonce, answers);
        let signers = cell.members[..3].iter().map(|member| member.id.0);
        response.certificate.signatures =
            signers.map(|node| sign_round(&response.certificate, node, shard.into())).collect();
        let answer = verify_single(&pending, response).unwrap();
        expect_delivery(tracker.accept_answer(answer).unwrap()).head().clone()
    };
    for (later, expected) in [(build_manifest(2, 6, 6), true), (moved, false)] {
        for (first, second) in [(&initial, &later), (&later, &initial)] {
            let result = HeadPair::new(certify_head(first), certify_head(second));
            let Err(VerifyError::Fork(evidence)) = result else { panic!("{result:?}") };
            assert_eq!(evidence.to_string().contains("cluster restore"), expected, "{evidence}");
        }
    }
}

#[test]
fn older_versions_and_epochs_are_never_accepted() {
    let mut tracker = build_tracker(3);
    let in_flight = fetch_answer(&tracker, build_ledger(5), 3);
    assert!(tracker.update_manifest(sign_manifest(build_manifest(1, 3, 2))));
    for (shard_count, version, epoch) in [(1, 2, 2), (1, 3, 3), (1, 4, 1), (2, 4, 2)] {
        assert!(!tracker.update_manifest(sign_manifest(build_manifest(
            shard_count,
            version,
            epoch
        ))));
    }
    assert!(matches!(tracker.accept_answer(in_flight), Ok(Acceptance::Superseded(None))));
}

#[test]
fn fork_yields_offline_evidence_from_every_size() {
    for known_size in 1..9 {
        let mut branch = TestLedger::new(1, &"trash fork;".repeat(9));
        let result = branch.refresh_heads(&mut build_tracker(known_size));
        let Err(VerifyError::Fork(evidence)) = result else {
            panic!("known_size {known_size}: {result:?}")
        };
        let verified = verify_file(&evidence.to_json(), &get_root_key(), None);
        assert_eq!(verified, Ok(VerifiedFile::Fork(evidence)));
    }
}

#[test]
fn two_consistent_heads_are_no_proof_of_a_fork() {
    let Err(VerifyError::Fork(rollback)) = build_ledger(3).refresh_heads(&mut build_tracker(5))
    else {
        panic!("expected a rollback")
    };
    let proof = build_ledger(5).prove_consistency(rollback.heads().to_request());
    let proof = hex::encode(freshledger_protocol::encode(&proof));
    let [true_root, false_root] = [rollback.heads().smaller().log_root, [1; 32]].map(hex::encode);
    let mut file: serde_json::Value = serde_json::from_str(&rollback.to_json()).unwrap();
    for conflict in [
        serde_json::json!({"kind": "conflicting_heads"}),
        serde_json::json!({"kind": "divergent_prefix", "prefix_root": true_root, "proof": proof}),
        serde_json::json!({"kind": "divergent_prefix", "prefix_root": false_root, "proof": proof}),
    ] {
        file["conflict"] = conflict;
        let result = verify_file(&file.to_string(), &get_root_key(), None);
        assert!(
            matches!(result, Err(FileError::Verify(VerifyError::InvalidProof(_)))),
            "{result:?}"
        );
    }
}
