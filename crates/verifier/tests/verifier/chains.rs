//! Trackers and head files that follow the links of a chain.

use freshledger_protocol::*;
use freshledger_verifier::*;

use crate::ledger::*;

/// Returns a chained manifest of two cells.
pub(crate) fn build_first_manifest() -> TrustedManifest {
    sign_manifest(Manifest { is_chained: true, ..build_manifest(4, 1, 1) })
}

/// Returns the link by which `successor` replaces the first member of `cell`.
fn build_link(manifest: &Manifest, cell: u32, successor: u32) -> ChainLink {
    let (cluster_id, Cell { epoch, members, .. }) =
        (manifest.cluster_id, &manifest.cells[cell as usize]);
    let (id, public_key) = (NodeId(successor), build_key(successor).public_key());
    let member = Member { id, public_key, ..members[0].clone() };
    let transition = Transition {
        cluster_id,
        cell,
        epoch: epoch.next(),
        previous: MemberKeys::from_iter(members).compute_digest(),
        retired: members[0].id,
        successor: Signed::new(Identity { cluster_id, member }, &build_key(0)),
        reason: TransitionReason::Silent,
    };
    let signers = [2, 3, 4].map(|index| members[index].id);
    let signatures = signers.map(|id| (id, build_key(id.0).sign(&transition)));
    ChainLink::Replacement(transition, signatures)
}

pub(crate) fn extend_chain(
    manifest: &TrustedManifest,
    cell: u32,
    successor: u32,
) -> TrustedManifest {
    manifest.append_links(&[build_link(manifest, cell, successor)]).unwrap()
}

fn list_epochs(manifest: &Manifest) -> Vec<u64> {
    manifest.cells.iter().map(|cell| cell.epoch.0).collect()
}

#[test]
fn chains_that_are_ahead_in_different_cells_merge() {
    let first = build_first_manifest();
    let [left, right] = [0, 1].map(|cell| extend_chain(&first, cell, 20 + cell));
    let mut tracker = HeadTracker::new(left.clone());
    assert!(tracker.update_manifest(right.clone()));
    assert!(!tracker.update_manifest(left.clone()) && !tracker.update_manifest(first));
    assert_eq!(list_epochs(tracker.manifest()), [2, 2]);
    let saved = SavedHeads::new(left, []).with_newer_manifest(&right);
    assert_eq!(saved.manifest(), tracker.manifest());
}

#[test]
fn head_file_keeps_the_links_and_the_heads_of_an_earlier_epoch() {
    let mut ledger = TestLedger::from_manifest(build_first_manifest());
    let mut tracker = ledger.create_tracker();
    ledger.refresh_heads(&mut tracker).unwrap();
    for successor in 20..120 {
        assert!(tracker.append_links(&[build_link(tracker.manifest(), 0, successor)]));
    }
    let saved = tracker.to_saved();
    assert_eq!((list_epochs(saved.manifest()), saved.heads().len()), (vec![101, 1], 4));
    assert_eq!(SavedHeads::from_json(&saved.to_json(), &get_root_key()), Ok(saved));
}

#[test]
fn second_link_for_an_epoch_fails_every_answer_of_that_cell() {
    let first = build_first_manifest();
    let fork = InvalidProof::Manifest(ManifestError::Fork { cell: 0, epoch: Epoch(2) });
    for is_whole_chain in [false, true] {
        let mut ledger = TestLedger::from_manifest(first.clone());
        let mut tracker = ledger.create_tracker();
        let pending = begin_head_request(&tracker);
        let answer = verify_single(&pending, ledger.answer_request(pending.request())).unwrap();
        assert!(tracker.append_links(&[build_link(&first, 0, 20)]));
        assert!(!match is_whole_chain {
            true => tracker.update_manifest(extend_chain(&first, 0, 21)),
            false => tracker.append_links(&[build_link(&first, 0, 21)]),
        });
        assert_eq!(tracker.accept_answer(answer).unwrap_err(), fork.clone().into());
        assert_eq!(tracker.find_chain_fork(ShardId(1)), Some(fork.clone()));
        ledger.run_request(&mut tracker, wire::ShardRequest::new(ShardId(2), 0)).unwrap();
    }
}

#[test]
fn link_without_a_quorum_is_no_fork() {
    let first = build_first_manifest();
    let mut tracker = HeadTracker::new(extend_chain(&first, 0, 20));
    let ChainLink::Replacement(transition, mut signatures) = build_link(&first, 0, 21);
    signatures[0].1 = signatures[1].1;
    assert!(!tracker.append_links(&[ChainLink::Replacement(transition, signatures)]));
    assert_eq!(tracker.find_chain_fork(SHARD), None);
}

#[test]
fn link_that_a_restore_has_discarded_is_ignored() {
    let first = build_first_manifest();
    let restored = sign_manifest(Manifest { is_chained: true, ..build_manifest(4, 6, 6) });
    let mut tracker = HeadTracker::new(restored.clone());
    assert!(!tracker.update_manifest(extend_chain(&first, 0, 40)));
    assert!(!tracker.append_links(&[build_link(&first, 0, 40)]));
    assert_eq!((tracker.manifest(), tracker.find_chain_fork(SHARD)), (&restored, None));
}

#[test]
fn no_manifest_of_the_old_domain_succeeds_a_chained_one() {
    let (old, chained) = (sign_manifest(build_manifest(4, 9, 1)), build_first_manifest());
    assert!(HeadTracker::new(old.clone()).update_manifest(chained.clone()));
    assert!(!HeadTracker::new(chained).update_manifest(old));
}
