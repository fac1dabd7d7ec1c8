//! The consistency proofs that a head file or a cursor needs.

use freshledger_verifier::*;

use crate::ledger::*;

/// Returns a ledger with `size` writes to documents named by `prefix`, and its heads.
fn build_ledger(prefix: &str, size: u64) -> (TestLedger, SavedHeads) {
    let script: String = (0..size).map(|index| format!("trash {prefix}{index};")).collect();
    let mut ledger = TestLedger::new(1, &script);
    let mut tracker = ledger.create_tracker();
    ledger.refresh_heads(&mut tracker).unwrap();
    (ledger, tracker.to_saved())
}

fn verify_links(ledger: &TestLedger, unlinked: UnlinkedHeads) -> Result<SavedHeads, VerifyError> {
    let proofs = unlinked.pairs().iter().map(|pair| ledger.prove_consistency(pair.to_request()));
    let proofs: Vec<_> = proofs.collect();
    unlinked.verify_links(&proofs)
}

#[track_caller]
fn expect_fork<T: std::fmt::Debug>(result: Result<T, VerifyError>) -> ForkKind {
    match result {
        Err(VerifyError::Fork(evidence)) => evidence.kind().clone(),
        other => panic!("expected a fork, found {other:?}"),
    }
}

#[test]
fn merge_keeps_the_larger_head_and_skips_only_implied_links() {
    let (ledger, _) = build_ledger("d", 7);
    for (sizes, expected_pair_count) in [
        ([7, 3, 3], 0),
        ([3, 7, 3], 1),
        ([3, 7, 7], 0),
        ([7, 7, 3], 0),
        ([7, 0, 0], 0),
        ([7, 5, 3], 1),
        ([5, 7, 3], 1),
    ] {
        let [own, stored, ancestor] = sizes.map(|size| build_ledger("d", size).1);
        let unlinked = UnlinkedHeads::for_merge(&own, &stored, &ancestor).unwrap();
        assert_eq!(unlinked.pairs().len(), expected_pair_count, "sizes {sizes:?}");
        assert_eq!(verify_links(&ledger, unlinked).unwrap().heads()[0].size, 7);
    }
}

#[test]
fn merge_detects_a_stored_head_of_another_log() {
    let ((ledger, own), (_, ancestor)) = (build_ledger("d", 7), build_ledger("d", 3));
    let begin_merge = |size| UnlinkedHeads::for_merge(&own, &build_ledger("x", size).1, &ancestor);
    assert_eq!(expect_fork(begin_merge(7)), ForkKind::ConflictingHeads);
    for stored_size in [3, 5] {
        let kind = expect_fork(verify_links(&ledger, begin_merge(stored_size).unwrap()));
        assert!(matches!(kind, ForkKind::DivergentPrefix { .. }));
    }
}

#[test]
fn cursor_advances_only_to_a_proven_extension() {
    let ((ledger, larger), (_, smaller)) = (build_ledger("d", 7), build_ledger("d", 3));
    let begin_advance = || UnlinkedHeads::for_cursor(&smaller, &larger).unwrap();
    assert_eq!(verify_links(&ledger, begin_advance()).as_ref(), Ok(&larger));
    let unproven = begin_advance().verify_links(&[Vec::new()]);
    assert!(matches!(unproven, Err(VerifyError::InvalidProof(InvalidProof::Consistency(..)))));
    assert_eq!(expect_fork(UnlinkedHeads::for_cursor(&larger, &smaller)), ForkKind::Rollback);
}
