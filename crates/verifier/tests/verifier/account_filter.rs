//! The account filter's records: its permits, its stages, and its end in format 5.

use freshledger_protocol::account_filter::{FilterStage, Fingerprint};
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{
    CredentialRole, FormatVersion, Leaf, LeafContent, LeafRead, ObjectKey, Outcome, Read, decode,
};
use freshledger_replica::state_machine::{StateMachine, StateMachineConfig};
use freshledger_wire::RequiredRole;
use freshledger_wire::filter_changes::FilterChange;

use crate::ledger::*;

fn create_old_ledger(script: &str) -> TestLedger {
    let mut ledger = TestLedger { format_version: FormatVersion::V3, ..TestLedger::new(1, "") };
    ledger.apply_script(script);
    ledger
}

fn read_stage(ledger: &mut TestLedger) -> FilterStage {
    let object = ObjectKey::for_first_account(SHARD);
    let read = Read::Mark { object, fingerprint: Fingerprint::for_account(&object) };
    ledger.run_read(&mut ledger.create_tracker(), read).filter_stage().unwrap()
}

fn list_leaves(ledger: &mut TestLedger) -> Vec<Vec<u8>> {
    let leaf_read = Some(LeafRead::Range { start: 0, count: 1_000 });
    let request = ShardRequest { leaf_read, ..ShardRequest::new(SHARD, 0) };
    ledger.prove_request(&request, 0).leaves.into_iter().map(|(_, bytes)| bytes).collect()
}

#[test]
fn a_deletion_adds_a_leaf_only_with_a_permit_or_for_a_deleted_account() {
    let mut ledger = create_old_ledger("delete-account user:a; complete-filter");
    let mut has_leaf = |script, account: &str| {
        ledger.apply_script(script);
        let write = ledger.build_write(parse_body(&format!("delete-account {account}")));
        ledger.apply_write(&write).is_some()
    };
    assert!(has_leaf("", "user:a"));
    assert!(!has_leaf("permit-deletion user:c", "user:b"));
    assert!(has_leaf("permit-deletion user:b", "user:b"));
}

#[test]
fn filter_leaves_are_unchanged_group_writes_whose_version_decides_a_replay() {
    let mut ledger = TestLedger::new(1, "");
    ledger.apply_version_1_script("complete-filter; delete-account user:a");
    ledger.format_version = FormatVersion::V3;
    ledger.apply_script("permit-deletion user:b; complete-filter; permit-deletion user:c");
    for version in FormatVersion::ACTIVATION_STEPS {
        ledger.format_version = version;
        ledger.apply_script("complete-filter");
    }
    let leaves = list_leaves(&mut ledger);
    let summaries = leaves.iter().map(|bytes| match decode(bytes).unwrap() {
        Leaf {
            format_version: FormatVersion(version),
            content: LeafContent::Write { outcome, .. },
            ..
        } => (version, outcome == Outcome::Changed),
        leaf => panic!("unexpected {leaf:?}"),
    });
    assert_eq!(
        Vec::from_iter(summaries),
        [
            (1, false),
            (1, true),
            (3, false),
            (3, false),
            (3, false),
            (4, false),
            (5, false),
            (6, false)
        ]
    );
    let (root_key, window) = (get_root_key(), ledger.manifest.window);
    for batch_length in [1, leaves.len()] {
        let mut machine = StateMachine::new(StateMachineConfig {
            root_key,
            shard: SHARD,
            shard_count: 1,
            window,
        });
        leaves.chunks(batch_length).for_each(|batch| machine.replay_leaves(batch).unwrap());
        assert_eq!(machine.version().head, ledger.shards[0].0.version().head);
    }
}

#[test]
fn only_an_admin_raises_the_stage() {
    let changes = [FilterChange::Permit([0; 32]), FilterChange::Raise(FilterStage::Marking)];
    let roles = [1, 2]
        .map(|count| FilterChange::build_write(SHARD, 1, &changes[..count]).get_required_role());
    assert_eq!(roles, [CredentialRole::Writer, CredentialRole::Admin]);
}

#[test]
fn version_4_keeps_the_filter_incomplete_and_version_5_needs_no_permit() {
    let mut ledger = create_old_ledger("complete-filter; permit-deletion user:b");
    assert_eq!(read_stage(&mut ledger), FilterStage::Complete);
    for (version, expected_stage, has_leaf) in [
        (FormatVersion::V4, FilterStage::Required, false),
        (FormatVersion::V5, FilterStage::Absent, true),
    ] {
        ledger.format_version = version;
        for script in ["grant d anyone viewer", "complete-filter"] {
            ledger.apply_script(script);
            assert_eq!(read_stage(&mut ledger), expected_stage, "{version:?}: {script}");
        }
        let write = ledger.build_write(parse_body("delete-account user:a"));
        assert_eq!(ledger.apply_write(&write).is_some(), has_leaf, "{version:?}");
    }
}
