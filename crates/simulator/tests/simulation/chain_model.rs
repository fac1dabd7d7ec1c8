//! The models of membership in the log, and each departure that they must detect.

use clap::ValueEnum;
use freshledger_simulator::chain_model::*;

#[test]
fn two_successive_replacements_keep_every_property() {
    let report = ChainModel { decision_count: 2, variant: None }.check_exhaustively(2);
    assert_eq!((report.counterexample, report.is_goal_reachable), (None, true));
}

#[test]
fn each_variant_violates_its_property() {
    use ChainVariant::*;
    for &variant in ChainVariant::value_variants() {
        let expected = match variant {
            SignUnappliedTransition
            | SecondDecision
            | TwoSignatureLink
            | LinkSignedByNewMembers => ONE_LINK,
            UnsignedIdentity | ReusedIdentity => SIGNED_MEMBERS,
            PromotionSkipsLogRecovery | TwoRecoveredPeers | BadDisksInOldConfiguration => {
                NO_STALE_QUORUM
            }
            DecideDuringHold | ReleaseWithoutFirstCell => HELD_EPOCHS,
            HoldWithoutPrevious => ONE_MANIFEST_CHAIN,
        };
        let report = ChainModel { decision_count: 2, variant: Some(variant) }.check_exhaustively(1);
        assert_eq!(report.violated_property, Some(expected), "{variant:?}");
    }
}
