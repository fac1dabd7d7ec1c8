//! The certification model with one write. The `model` command checks it with more.

use freshledger_simulator::model::CertificationModel;

#[test]
fn no_state_certifies_a_stale_head() {
    let report = CertificationModel { size_max: 1, variant: None }.check_exhaustively(1);
    assert_eq!(report.counterexample, None);
    assert!(report.is_goal_reachable);
}

#[test]
fn broken_variants_of_certification_each_certify_a_stale_head() {
    for variant in CertificationModel::VARIANTS {
        let model = CertificationModel { size_max: 1, variant: Some(variant) };
        assert!(model.check_exhaustively(1).counterexample.is_some(), "{variant:?}");
    }
}
