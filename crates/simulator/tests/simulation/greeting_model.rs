//! The greeting model. The `greeting-model` command checks it with more concurrent restarts.

use clap::ValueEnum;
use freshledger_protocol::limits::CELL_SIZE;
use freshledger_simulator::greeting_model::{
    GreetingModel, GreetingRule, QUORUM_APPLIED, WRITE_VISIBILITY,
};

const MODEL: GreetingModel = GreetingModel {
    log: GreetingModel::LOGS[0],
    liar_count_max: 1,
    recovering_count_max: 1,
    broken_rule: None,
    property: None,
};

fn assert_safe(model: GreetingModel) {
    let report = model.check_exhaustively(1);
    assert_eq!(report.counterexample, None, "{model:?}");
    assert!(report.is_goal_reachable, "{model:?}");
}

fn is_violated(model: GreetingModel, property: &'static str) -> bool {
    GreetingModel::LOGS.into_iter().any(|log| {
        let model = GreetingModel { log, property: Some(property), ..model };
        model.check_exhaustively(1).violated_property == Some(property)
    })
}

#[test]
fn every_leaf_of_an_accepted_greeting_took_effect_before_the_nonce() {
    assert_safe(GreetingModel { recovering_count_max: CELL_SIZE + 1, ..MODEL });
    for log in GreetingModel::LOGS {
        assert_safe(GreetingModel { log, ..MODEL });
    }
}

#[test]
fn greeting_model_finds_a_violation_without_each_rule() {
    for &rule in GreetingRule::value_variants() {
        let model = GreetingModel { broken_rule: Some(rule), ..MODEL };
        // ReadIndex catch-up concerns only what a replica signs after its report.
        if rule != GreetingRule::AwaitCatchUp {
            assert!(is_violated(model, QUORUM_APPLIED), "{rule:?}");
        }
        assert!(is_violated(model, WRITE_VISIBILITY), "{rule:?}");
    }
}

#[test]
fn two_lying_members_can_forge_a_greeting() {
    assert!(is_violated(GreetingModel { liar_count_max: 2, ..MODEL }, WRITE_VISIBILITY));
}
