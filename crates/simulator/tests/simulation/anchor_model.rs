//! The model of a gateway's rounds and anchors.

use clap::ValueEnum;
use freshledger_simulator::anchor_model::{AnchorModel, AnchorVariant, ONE_INSTANT};

#[test]
fn no_gateway_makes_a_client_allow_what_never_held() {
    let report = AnchorModel { variant: None }.check_exhaustively(1);
    assert_eq!(report.counterexample, None);
    assert!(report.is_goal_reachable);
}

#[test]
fn anchor_model_finds_a_violation_in_each_variant() {
    for &variant in AnchorVariant::value_variants() {
        let report = AnchorModel { variant: Some(variant) }.check_exhaustively(1);
        assert_eq!(report.violated_property, Some(ONE_INSTANT), "{variant:?}");
    }
}
