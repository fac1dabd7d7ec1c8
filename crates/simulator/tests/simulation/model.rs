//! The certification model with one write. The `model` command checks it with more.

use freshledger_replica::BrokenVariant;
use freshledger_simulator::model::{
    COMMIT_POSITION, CertificationModel, FRESHNESS, MAJORITY_APPLIED, SIGNER_INDEPENDENCE,
};

fn is_violated(variant: BrokenVariant, property: &'static str) -> bool {
    let model =
        CertificationModel { size_max: 1, variant: Some(variant), property: Some(property) };
    model.check_exhaustively(1).violated_property == Some(property)
}

#[test]
fn no_state_certifies_a_stale_head() {
    let model = CertificationModel { size_max: 1, variant: None, property: None };
    let report = model.check_exhaustively(1);
    assert_eq!(report.counterexample, None);
    assert!(report.is_goal_reachable);
}

#[test]
fn broken_variants_of_certification_each_certify_a_stale_head() {
    for variant in CertificationModel::VARIANTS {
        // Signed floors omit only unacknowledged writes, and an early acknowledgement changes no floor.
        assert_eq!(
            is_violated(variant, FRESHNESS),
            variant != BrokenVariant::SignedFloors,
            "{variant:?}"
        );
        for property in [MAJORITY_APPLIED, SIGNER_INDEPENDENCE] {
            let expected = variant != BrokenVariant::AcknowledgeAtRaftCommit;
            assert_eq!(is_violated(variant, property), expected, "{variant:?}: {property}");
        }
    }
}

#[test]
fn broken_variants_of_floors_each_sign_below_the_commit_position() {
    use BrokenVariant::{ClosedRounds, FloorWhileInactive, NoFloorCheck, SignedFloors};
    for variant in [NoFloorCheck, FloorWhileInactive, SignedFloors, ClosedRounds] {
        assert!(is_violated(variant, COMMIT_POSITION), "{variant:?}");
    }
}
