//! What a client accepts from a gateway: round nonces, anchors, and reads that the gateway has chosen.

use freshledger_merkle::log::{self, MemoryTree};
use freshledger_planner::PlannedCheck;
use freshledger_protocol::call::{Anchor, CallPart, Round, ShardProof, hash_anchor_leaf};
use freshledger_protocol::limits::PART_READS_MAX;
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{EntryPosition, Nonce, Read, ShardId};
use freshledger_verifier::{
    CertifiedAnswer, ForkKind, HeadTracker, InvalidProof, PendingCall, SignatureCache, VerifyError,
};

use crate::history::Ids;
use crate::ledger::*;

/// The document is on shard 1, where its grant is leaf 0. The account is in the other cell, so the
/// check ends only if the grant is proven to precede the round.
struct Fixture {
    ledger: TestLedger,
    check: PlannedCheck,
    tracker: HeadTracker,
    nonce: Nonce,
    call: PendingCall,
}

impl Fixture {
    fn new() -> Self {
        let Ids { document, user, .. } = Ids::for_shards([1, 2, 3, 3]);
        let ledger = TestLedger::new(4, &format!("grant {document} {user} viewer"));
        let (tracker, nonce) = (ledger.create_tracker(), generate_nonce());
        let call = tracker.begin_call(nonce, Vec::new());
        Self { ledger, check: PlannedCheck::new(&build_id(&document), user), tracker, nonce, call }
    }

    fn build_part(&mut self, anchors: Vec<Anchor>) -> CallPart {
        let reads = self.check.reads().to_vec();
        build_part(&mut self.ledger, self.nonce, anchors, &reads)
    }

    fn accept_part(&mut self, part: CallPart) -> Result<Vec<CertifiedAnswer>, VerifyError> {
        let answers =
            self.call.verify_part(part, &SignatureCache::default(), || unreachable!())?.answers;
        answers.into_iter().map(|it| self.tracker.accept_answer(it).map(expect_delivery)).collect()
    }

    fn is_decided(&mut self, part: CallPart) -> Result<bool, VerifyError> {
        let answers = self.accept_part(part)?.into_iter();
        let results = Vec::from_iter(answers.flat_map(|answer| answer.into_results().reads));
        Ok(self.check.handle_reads(&results).is_some())
    }
}

fn build_anchor(ledger: &mut TestLedger) -> Anchor {
    let answer = ledger.prove_request(&ShardRequest::new(ShardId(1), 0), 0);
    let heads = vec![answer.head];
    let response = ledger.certify_answers(generate_nonce(), vec![answer]);
    Anchor {
        leaf_index: 2,
        certificate: response.certificate,
        heads,
        heads_proof: response.heads_proof,
    }
}

/// Builds a round of another client's nonce, `nonce` and at most one anchor.
fn build_part(
    ledger: &mut TestLedger,
    nonce: Nonce,
    anchors: Vec<Anchor>,
    reads: &[Read],
) -> CallPart {
    let mut leaves = vec![generate_nonce().hash_leaf(), nonce.hash_leaf()];
    leaves.extend(anchors.iter().map(|anchor| hash_anchor_leaf(&anchor.certificate)));
    let (indexes, tree) =
        (Vec::from_iter(1..leaves.len() as u64), MemoryTree::from_leaf_hashes(leaves));
    let proof = log::prove_leaves(&tree, &indexes, tree.size()).unwrap();
    let round = Round { leaf_count: tree.size() as u32, nonce_index: 1, anchors, proof };
    let mut part = CallPart { round: Some(round), decided: vec![0], ..CallPart::default() };
    for &read in reads {
        let shard = read.object().compute_shard(4);
        let mut answer = ledger.prove_request(&build_read_request(shard, read), 0);
        let state_proof = std::mem::take(&mut answer.state_proof);
        part.proofs.push(ShardProof {
            shard,
            reads: vec![read],
            state_proof,
            hints: Default::default(),
        });
        part.heads.push(ledger.certify_answers(Nonce(tree.root()), vec![answer]));
    }
    part
}

#[test]
fn anchor_above_the_grant_ends_the_check_and_changes_no_head() {
    for has_anchor in [false, true] {
        let mut fixture = Fixture::new();
        let anchors = Vec::from_iter(has_anchor.then(|| build_anchor(&mut fixture.ledger)));
        let part = fixture.build_part(anchors);
        assert_eq!(fixture.is_decided(part), Ok(has_anchor));
    }
    let mut fixture = Fixture::new();
    let anchors = vec![build_anchor(&mut fixture.ledger)];
    let part = build_part(&mut fixture.ledger, fixture.nonce, anchors, &fixture.check.reads()[1..]);
    assert_eq!(fixture.accept_part(part).unwrap().len(), 1);
    assert!(fixture.tracker.get_head(ShardId(1)).is_none());
}

#[test]
fn anchor_below_the_grant_or_of_another_epoch_counts_for_nothing() {
    let mut other_epoch = TestLedger::from_manifest(sign_manifest(build_manifest(4, 2, 2)));
    other_epoch.apply_script(&format!("trash {}", Ids::for_shards([1, 2, 3, 3]).document));
    let mut answer = other_epoch.prove_request(&ShardRequest::new(ShardId(1), 0), 0);
    answer.head.epoch = answer.head.epoch.next();
    let heads = vec![answer.head];
    let response = other_epoch.certify_answers(generate_nonce(), vec![answer]);
    let (certificate, heads_proof) = (response.certificate, response.heads_proof);
    let foreign = Anchor { leaf_index: 2, certificate, heads, heads_proof };
    for anchor in [build_anchor(&mut TestLedger::new(4, "")), foreign] {
        let mut fixture = Fixture::new();
        let part = fixture.build_part(vec![anchor]);
        assert_eq!(fixture.is_decided(part), Ok(false));
    }
}

#[test]
fn round_must_commit_to_the_nonce_and_to_the_anchors_signatures() {
    let forgeries: [fn(&mut Fixture, Anchor) -> CallPart; 3] = [
        |it, anchor| build_part(&mut it.ledger, generate_nonce(), vec![anchor], it.check.reads()),
        |it, anchor| {
            let mut part = it.build_part(vec![build_anchor(&mut TestLedger::new(4, ""))]);
            part.round.as_mut().unwrap().anchors = vec![anchor];
            part
        },
        |it, anchor| {
            let mut unsigned = anchor.clone();
            unsigned.certificate.signatures.pop();
            let mut part = it.build_part(vec![unsigned]);
            part.round.as_mut().unwrap().anchors = vec![anchor];
            part
        },
    ];
    for forge_part in forgeries {
        let mut fixture = Fixture::new();
        let anchor = build_anchor(&mut fixture.ledger);
        let part = forge_part(&mut fixture, anchor);
        let result = fixture.is_decided(part);
        assert!(
            matches!(result, Err(VerifyError::InvalidProof(InvalidProof::Nonce(_)))),
            "{result:?}"
        );
    }
}

#[test]
fn anchor_needs_a_quorum_for_its_heads() {
    let alterations: [fn(&mut Anchor); 3] = [
        |anchor| _ = anchor.certificate.signatures.pop(),
        |anchor| anchor.certificate.signatures[0].signature.0[0] ^= 1,
        |anchor| anchor.heads[0].size += 1,
    ];
    for alter_anchor in alterations {
        let mut fixture = Fixture::new();
        let mut anchor = build_anchor(&mut fixture.ledger);
        alter_anchor(&mut anchor);
        let part = fixture.build_part(vec![anchor]);
        assert!(matches!(fixture.is_decided(part), Err(VerifyError::InvalidProof(_))));
    }
}

#[test]
fn head_below_its_rounds_anchor_is_a_rollback() {
    let (mut fixture, mut later) = (Fixture::new(), Fixture::new());
    later.ledger.apply_script(&format!("trash {}", Ids::for_shards([1, 2, 3, 3]).document));
    let part = fixture.build_part(vec![build_anchor(&mut later.ledger)]);
    let Err(VerifyError::Fork(evidence)) = fixture.is_decided(part) else { panic!("no fork") };
    assert_eq!(*evidence.kind(), ForkKind::Rollback);
}

#[test]
fn absence_on_another_shard_is_no_result() {
    let mut fixture = Fixture::new();
    let (mut part, account_read) = (fixture.build_part(Vec::new()), fixture.check.reads()[1]);
    let answer = fixture.ledger.prove_request(&build_read_request(ShardId(1), account_read), 0);
    (part.proofs[0].reads, part.proofs[0].state_proof) = (vec![account_read], answer.state_proof);
    let expected = Err(InvalidProof::UnexpectedShard(ShardId(1)).into());
    assert_eq!(fixture.is_decided(part), expected);
}

#[test]
fn listing_that_a_gateway_has_chosen_is_refused() {
    let mut fixture = Fixture::new();
    let object = *fixture.check.reads()[0].object();
    let listing = Read::List { object, start: EntryPosition::FIRST, limit: u32::MAX };
    let part = build_part(&mut fixture.ledger, fixture.nonce, Vec::new(), &[listing]);
    assert_eq!(fixture.is_decided(part), Err(InvalidProof::UnrequestedData(ShardId(1)).into()));
}

#[test]
fn proof_beyond_the_reads_of_one_part_is_dropped() {
    // The account's read follows the copies of the document's.
    for (copy_count, expected_count) in [
        (PART_READS_MAX - 1, PART_READS_MAX),
        (PART_READS_MAX, PART_READS_MAX),
        (PART_READS_MAX + 1, 0),
    ] {
        let mut fixture = Fixture::new();
        let mut part = fixture.build_part(Vec::new());
        part.proofs[0].reads = vec![part.proofs[0].reads[0]; copy_count];
        let answers = fixture.accept_part(part).unwrap().into_iter();
        assert_eq!(answers.flat_map(|it| it.into_results().reads).count(), expected_count);
    }
}

#[test]
fn later_proof_needs_a_head_of_its_own_round() {
    let mut fixture = Fixture::new();
    let [first, second] = [(); 2].map(|()| fixture.build_part(Vec::new()));
    let answers = fixture.accept_part(CallPart { proofs: Vec::new(), ..first.clone() }).unwrap();
    let states = Vec::from_iter(answers.iter().map(CertifiedAnswer::to_state));
    for (part, expected_count) in [(first, 2), (second, 0)] {
        let part = CallPart { heads: Vec::new(), ..part };
        let verified =
            fixture.call.verify_part(part, &SignatureCache::default(), || unreachable!()).unwrap();
        let results = verified.remaining_proofs.unwrap().verify_proofs(&states).unwrap();
        assert_eq!(results.len(), expected_count);
    }
}
