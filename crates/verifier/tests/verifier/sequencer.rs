//! The sequencer delivers a shard's answers in order, and a fork stays reported.

use freshledger_planner::{AnswerSequencer, LinkId, Sequenced};
use freshledger_protocol::ShardId;
use freshledger_protocol::wire::ShardRequest;
use freshledger_verifier::*;

use crate::heads::{build_fork, build_ledger, build_tracker, fetch_answer};
use crate::ledger::*;

/// An answer's tag is its size. Its request precedes the tracker's first head.
struct Harness {
    tracker: HeadTracker,
    sequencer: AnswerSequencer<u64>,
    links: Vec<(LinkId, HeadPair)>,
}

impl Harness {
    fn new(size: usize) -> Self {
        Self {
            tracker: build_tracker(size),
            sequencer: AnswerSequencer::default(),
            links: Vec::new(),
        }
    }

    fn handle_answer(&mut self, ledger: TestLedger, linked_size: u64) -> String {
        let size = ledger.shards[0].1.size();
        let answer = fetch_answer(&ledger.create_tracker(), ledger, linked_size);
        self.sequencer.handle_answer(&mut self.tracker, size, answer);
        self.describe_outputs()
    }

    /// Completes the oldest link with a proof from `ledger`, or without a proof.
    fn handle_link(&mut self, ledger: Option<TestLedger>) -> String {
        let (id, heads) = self.links.remove(0);
        let proof = ledger.map(|ledger| ledger.prove_consistency(heads.to_request()));
        self.sequencer.handle_link(&mut self.tracker, id, proof.as_deref());
        self.describe_outputs()
    }

    fn describe_outputs(&mut self) -> String {
        let outputs =
            std::iter::from_fn(|| self.sequencer.poll_output()).map(|output| match output {
                Sequenced::Delivered(size, answer) => {
                    assert_eq!(answer.head().size, size);
                    format!("delivered {size}")
                }
                Sequenced::Superseded(size) => format!("superseded {size}"),
                Sequenced::Failed(size, VerifyError::Fork(_)) => format!("fork {size}"),
                Sequenced::Failed(size, _) => format!("invalid {size}"),
                Sequenced::NeedsLink(id, heads) => {
                    self.links.push((id, heads.clone()));
                    format!("link {} to {}", heads.smaller().size, heads.larger().size)
                }
            });
        Vec::from_iter(outputs).join(", ")
    }
}

#[test]
fn later_answers_wait_behind_a_link_and_need_none_themselves() {
    let mut harness = Harness::new(5);
    assert_eq!(harness.handle_answer(build_ledger(7), 3), "link 5 to 7");
    assert_eq!(harness.handle_answer(build_ledger(8), 7), "");
    assert_eq!(harness.handle_answer(build_ledger(11), 9), "");
    assert_eq!(harness.handle_answer(build_ledger(12), 11), "");
    assert_eq!(
        harness.handle_link(Some(build_ledger(7))),
        "delivered 7, delivered 8, link 8 to 11"
    );
    assert_eq!(harness.handle_link(Some(build_ledger(11))), "delivered 11, delivered 12");
}

#[test]
fn answer_without_a_valid_link_is_never_delivered() {
    for (prover, expected) in [(None, "superseded 7"), (Some(build_fork(7)), "invalid 7")] {
        let mut harness = Harness::new(5);
        harness.handle_answer(build_ledger(7), 3);
        harness.handle_answer(build_ledger(8), 7);
        assert_eq!(harness.handle_link(prover), format!("{expected}, link 5 to 8"));
        assert_eq!(harness.tracker.find_fork(SHARD), None);
    }
}

#[test]
fn link_from_a_head_that_is_no_longer_the_newest_is_not_enough() {
    let mut harness = Harness::new(5);
    harness.handle_answer(build_ledger(7), 3);
    build_ledger(6).refresh_heads(&mut harness.tracker).unwrap();
    assert_eq!(harness.handle_link(Some(build_ledger(7))), "link 6 to 7");
}

#[test]
fn older_answers_are_linked_one_at_a_time_and_block_nothing() {
    let mut harness = Harness::new(5);
    assert_eq!(harness.handle_answer(build_ledger(2), 0), "link 2 to 5, superseded 2");
    assert_eq!(harness.handle_answer(build_ledger(3), 2), "superseded 3");
    assert_eq!(harness.handle_answer(build_ledger(6), 5), "delivered 6");
    assert_eq!(harness.handle_link(None), "");
    assert_eq!(harness.handle_answer(build_ledger(4), 3), "link 4 to 6, superseded 4");
}

#[test]
fn fork_in_a_link_fails_the_waiting_and_all_later_answers() {
    let mut harness = Harness::new(5);
    assert_eq!(harness.handle_answer(build_fork(7), 3), "link 5 to 7");
    harness.handle_answer(build_ledger(6), 5);
    assert_eq!(harness.handle_link(Some(build_fork(7))), "fork 7, fork 6");
    assert_eq!(harness.handle_answer(build_ledger(8), 5), "fork 8");
    assert_eq!(harness.tracker.get_head(SHARD).unwrap().size, 5);
}

#[test]
fn conflicting_head_fails_all_later_answers_of_its_shard_only() {
    let mut harness = Harness::new(5);
    assert_eq!(harness.handle_answer(build_fork(5), 0), "fork 5");
    assert_eq!(harness.handle_answer(build_ledger(6), 5), "fork 6");

    let fork = Err::<(), _>(VerifyError::Fork(harness.tracker.find_fork(SHARD).unwrap()));
    let mut ledger = TestLedger::new(2, "");
    let mut tracker = ledger.create_tracker();
    assert_eq!(tracker.record_fork(fork.clone()), fork);
    let results = [SHARD, ShardId(1)]
        .map(|shard| ledger.run_request(&mut tracker, ShardRequest::new(shard, 0)).map(drop));
    assert_eq!(results, [fork, Ok(())]);
}
