//! Which greetings let a client without heads allow in one step, and reads at a certified state.

use freshledger_planner::PlannedCheck;
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{Cell, Epoch, NodeId, ShardId, ShardMask};
use freshledger_verifier::{HeadTracker, InvalidProof};
use freshledger_wire::Greeting;

use crate::chains::{build_first_manifest, extend_chain};
use crate::history::Ids;
use crate::ledger::*;

const NODE: NodeId = NodeId(2);
const SIGNER: NodeId = NodeId(3);

/// The document is on shard 1, where its grant is leaf 0. The account is in the other cell.
fn create_ledger() -> (TestLedger, PlannedCheck) {
    let Ids { document, user, .. } = Ids::for_shards([1, 2, 3, 3]);
    let ledger = TestLedger::new(4, &format!("grant {document} {user} viewer"));
    (ledger, PlannedCheck::new(&build_id(&document), user))
}

fn get_cell() -> Cell {
    build_manifest(4, 1, 1).cells.remove(0)
}

fn build_valid_greeting() -> Greeting {
    build_greeting(&get_cell(), SIGNER, vec![0, 1])
}

fn create_tracker(greeting: Greeting) -> HeadTracker {
    let mut tracker = create_ledger().0.create_tracker();
    tracker.record_greeting(NODE, greeting);
    tracker
}

/// Reads the account before the document, so that only a greeting can end the check.
fn allows_in_one_step(tracker: &mut HeadTracker) -> bool {
    let (mut ledger, mut check) = create_ledger();
    let [account, document] = [1, 0].map(|index| ledger.run_read(tracker, check.reads()[index]));
    check.handle_reads(&[document, account]).is_some()
}

#[test]
fn signature_is_verified_once_and_only_if_the_heads_do_not_suffice() {
    let tracker = create_tracker(build_valid_greeting());
    assert_eq!(tracker.count_greeting_signatures(), 0);
    assert!((0..2).all(|_| allows_in_one_step(&mut tracker.clone())));
    assert_eq!(tracker.count_greeting_signatures(), 1);
    let mut tracker = create_tracker(build_valid_greeting());
    create_ledger().0.refresh_heads(&mut tracker).unwrap();
    assert!(allows_in_one_step(&mut tracker));
    assert_eq!(tracker.count_greeting_signatures(), 0);
}

/// Lists the greetings that wrongly end the check.
fn list_accepted_forgeries() -> Vec<&'static str> {
    let (cell, valid) = (get_cell(), build_valid_greeting());
    let old = Greeting { sizes: vec![9, 9], ..build_greeting(&cell, SIGNER, vec![1, 0]) };
    let mut altered = old.clone();
    altered.statement.as_mut().unwrap().sizes[1] = 1;
    let sign_sizes = |cell: &Cell, signer| build_greeting(cell, signer, vec![0, 1]);
    let forgeries = [
        ("no statement", Greeting { statement: None, ..valid.clone() }),
        ("old statement", old),
        ("altered statement", altered),
        ("own statement", sign_sizes(&cell, NODE)),
        ("signer of another cell", sign_sizes(&cell, NodeId(6))),
        ("other epoch", sign_sizes(&Cell { epoch: Epoch(2), ..get_cell() }, SIGNER)),
        ("other shards", sign_sizes(&Cell { shards: ShardMask(0b1100), ..get_cell() }, SIGNER)),
        ("too few sizes", build_greeting(&cell, SIGNER, vec![1])),
        ("too few node sizes", Greeting { sizes: vec![1], ..valid.clone() }),
        ("lying signer", Greeting { sizes: vec![0, 0], ..valid }),
    ];
    let is_accepted =
        |(_, greeting): &(_, Greeting)| allows_in_one_step(&mut create_tracker(greeting.clone()));
    forgeries.into_iter().filter(is_accepted).map(|(name, _)| name).collect()
}

#[test]
fn greeting_counts_only_if_two_members_cover_the_leaf() {
    assert_eq!(list_accepted_forgeries(), [""; 0]);
}

#[cfg(feature = "broken-variants")]
#[test]
fn broken_variants_each_accept_a_forgery() {
    use freshledger_verifier::BrokenVariant;
    for (variant, expected) in [
        (BrokenVariant::UnverifiedSizes, "altered statement"),
        (BrokenVariant::SelfSignedSizes, "own statement"),
        (BrokenVariant::UnconfirmedSizes, "lying signer"),
    ] {
        BrokenVariant::set_enabled(Some(variant));
        let accepted = list_accepted_forgeries();
        BrokenVariant::set_enabled(None);
        assert_eq!(accepted.first(), Some(&expected), "{variant:?}");
    }
}

#[test]
fn greeting_counts_for_the_epoch_that_later_links_prove() {
    let first = build_first_manifest();
    // The first member, node 1, is replaced. The greeting is from that epoch or from the first.
    for (successor, signer, is_later, has_link, expected) in [
        (20, 20, true, true, true),
        (20, 3, true, true, true),
        (20, 20, true, false, false),
        (20, 1, true, true, false),
        (20, 1, false, true, false),
        (1_000_002, 1_000_002, true, true, false),
    ] {
        let (mut ledger, mut check) = create_ledger();
        let (later, mut tracker) =
            (extend_chain(&first, 0, successor), HeadTracker::new(first.clone()));
        let cell = &if is_later { &later } else { &first }.cells[0];
        tracker.record_greeting(NODE, build_greeting(cell, NodeId(signer), vec![0, 1]));
        let [account, document] =
            [1, 0].map(|index| ledger.run_read(&mut tracker, check.reads()[index]));
        assert!(!has_link || tracker.append_links(later.signed().get_links()));
        let is_allowed = check.handle_reads(&[document, account]).is_some();
        assert_eq!(is_allowed, expected, "signer {signer}, later: {is_later}, link: {has_link}");
    }
}

#[test]
fn greeting_does_not_serve_an_earlier_nonce() {
    let (mut ledger, mut check) = create_ledger();
    let (mut tracker, account_read) = (ledger.create_tracker(), check.reads()[1]);
    let answer = ledger.run_request(&mut tracker, ShardRequest::new(ShardId(2), 0)).unwrap();
    tracker.record_greeting(NODE, build_valid_greeting());
    let document = ledger.run_read(&mut tracker, check.reads()[0]);
    let proof = ledger.prove_request(&build_read_request(ShardId(2), account_read), 0).state_proof;
    let account = answer.to_state().verify_reads(&[account_read], &proof).unwrap().remove(0);
    assert_eq!(check.handle_reads(&[document, account]), None);
}

#[test]
fn greeting_ends_with_its_epoch() {
    for (epoch, expected) in [(1, true), (2, false)] {
        let ((mut ledger, mut check), mut tracker) =
            (create_ledger(), create_tracker(build_valid_greeting()));
        let document = ledger.run_read(&mut tracker.clone(), check.reads()[0]);
        assert!(tracker.update_manifest(sign_manifest(build_manifest(4, 2, epoch))));
        let account = ledger.run_read(&mut tracker, check.reads()[1]);
        assert_eq!(check.handle_reads(&[document, account]).is_some(), expected);
    }
}

#[test]
fn follow_up_proof_must_be_for_the_certified_state_and_its_shard() {
    let (mut ledger, check) = create_ledger();
    let (read, request) = (check.reads()[0], ShardRequest::new(ShardId(1), 0));
    let state = ledger.run_request(&mut ledger.create_tracker(), request).unwrap().to_state();
    let verify_read = |ledger: &mut TestLedger, read| {
        let answer = ledger.prove_request(&build_read_request(ShardId(1), read), 0);
        state.verify_reads(&[read], &answer.state_proof)
    };
    assert_eq!(verify_read(&mut ledger, read).unwrap()[0].entries().len(), 1);
    let expected = Err(InvalidProof::UnexpectedShard(ShardId(1)));
    assert_eq!(verify_read(&mut ledger, check.reads()[1]), expected);
    ledger.apply_script(&format!("trash {}", Ids::for_shards([1, 2, 3, 3]).document));
    assert!(matches!(verify_read(&mut ledger, read), Err(InvalidProof::State(..))));
}
