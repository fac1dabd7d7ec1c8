//! The model of log recovery with two faults. The `recovery-model` command checks it with more.

use freshledger_simulator::recovery_model::Cause::*;
use freshledger_simulator::recovery_model::RecoveryRule::*;
use freshledger_simulator::recovery_model::Step::*;
use freshledger_simulator::recovery_model::*;

const MODEL: RecoveryModel = RecoveryModel {
    fault_count_max: 3,
    delayed_count_max: 0,
    is_loss_detected: false,
    broken_rule: None,
};

/// Runs the steps of each node in `script`, and skips those that are disabled.
fn run_script(broken_rule: Option<RecoveryRule>, script: &[(usize, &[Step])]) -> State {
    run_model_script(RecoveryModel { broken_rule, ..MODEL }, script)
}

fn run_model_script(model: RecoveryModel, script: &[(usize, &[Step])]) -> State {
    let steps = script.iter().flat_map(|(index, steps)| steps.iter().map(|step| (*index, *step)));
    steps.fold(State::create_initial(), |state, (index, step)| {
        model.apply_step(&state, index, step).unwrap_or(state)
    })
}

#[test]
fn no_state_loses_a_committed_entry_or_blocks_a_recovery() {
    for (fault_count_max, delayed_count_max) in [(1, 4), (2, 0)] {
        let model = RecoveryModel { fault_count_max, delayed_count_max, ..MODEL };
        let report = model.check_exhaustively(1);
        assert_eq!(report.counterexample, None);
        assert!(report.is_goal_reachable);
    }
}

#[test]
fn search_finds_a_violation_without_each_rule() {
    for (rule, expected_property) in [
        (UseUniqueIncarnations, DURABILITY),
        (SendWholeVector, DURABILITY),
        (ForgetAcknowledgements, DURABILITY),
        (DropOutdatedFrames, DURABILITY),
        (ExceedOwnIncarnation, CONVERGENCE),
        (CountOnlyPassedPeers, DURABILITY),
        (ReachTarget, DURABILITY),
    ] {
        let delayed_count_max = usize::from(rule == DropOutdatedFrames);
        let model = RecoveryModel {
            fault_count_max: 2,
            delayed_count_max,
            broken_rule: Some(rule),
            ..MODEL
        };
        assert_eq!(
            model.check_exhaustively(1).violated_property,
            Some(expected_property),
            "{rule:?}"
        );
    }
}

#[test]
fn slow_cold_start_loses_the_entry_unless_answers_are_discarded() {
    let script: &[(usize, &[Step])] = &[
        (1, &[CopyEntry, SendAcknowledgement]),
        (2, &[CopyEntry, SendAcknowledgement]),
        (0, &[CommitEntry]),
        (2, &[TakeIncarnation(DiskLoss, 1)]),
        (1, &[TakeIncarnation(DiskLoss, 1), LearnIncarnation(2, 1)]),
        (1, &[QueryPeer(2), QueryPeer(3), QueryPeer(4)]),
        // Node 2 recovers the entry after its answer, so node 0 may lose its disk.
        (2, &[QueryPeer(0), QueryPeer(3), QueryPeer(4), AdoptTarget, CopyEntry]),
        (0, &[TakeIncarnation(DiskLoss, 1)]),
        (1, &[LearnIncarnation(0, 1), QueryPeer(0), AdoptTarget]),
    ];
    assert!(run_script(None, script).is_durable());
    assert!(!run_script(Some(DiscardAnswers), script).is_durable());
}

#[test]
fn aborted_recovery_isolates_a_node_unless_it_exceeds_its_own_incarnation() {
    let recovery_steps =
        &[QueryPeer(0), QueryPeer(2), QueryPeer(3), QueryPeer(4), AdoptTarget, CopyEntry];
    let script: &[(usize, &[Step])] = &[
        (1, &[TakeIncarnation(DiskLoss, 1), QueryPeer(4)]),
        // The second suffix is lower, so node 4 now knows rank 2, and drops the request.
        (1, &[TakeIncarnation(DiskLoss, 1)]),
        (1, recovery_steps),
        (1, &[TakeIncarnation(HigherIncarnation, 3)]),
        (1, recovery_steps),
    ];
    assert!(run_script(None, script).has_converged());
    assert!(!run_script(Some(ExceedOwnIncarnation), script).has_converged());
}

#[test]
fn three_detected_disk_losses_lose_the_entry_unless_they_count_as_damage() {
    let recovery_steps = &[QueryPeer(1), QueryPeer(2), QueryPeer(3), QueryPeer(4), AdoptTarget];
    let script: &[(usize, &[Step])] = &[
        (1, &[CopyEntry, SendAcknowledgement]),
        (2, &[CopyEntry, SendAcknowledgement]),
        (0, &[CommitEntry, TakeIncarnation(DiskLoss, 1)]),
        (1, &[TakeIncarnation(DiskLoss, 1)]),
        (2, &[TakeIncarnation(DiskLoss, 1)]),
        (0, &[LearnIncarnation(1, 1), LearnIncarnation(2, 1)]),
        (0, recovery_steps),
    ];
    let model = RecoveryModel { is_loss_detected: true, ..MODEL };
    assert!(run_model_script(model, script).is_durable());
    let broken_model = RecoveryModel { broken_rule: Some(CountDamagedDisks), ..model };
    assert!(!run_model_script(broken_model, script).is_durable());
}
