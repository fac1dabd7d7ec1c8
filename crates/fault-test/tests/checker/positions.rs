//! R1, R2 and R3: answers against sampled commit positions.

use freshledger_cluster::{ClusterDirectory, InitOptions};
use freshledger_fault_test::checker::Property::{Linearizability, P4, R1, R2, R3, R4};
use freshledger_fault_test::history::{Call, Failure, ReadValue, Reply};
use freshledger_fault_test::model::WriteCall;
use freshledger_protocol::{
    Chain, Epoch, LeafContent, Manifest, NodeId, ObjectStatus, Outcome, SigningKey,
};

use crate::script::{DOCUMENT, Script};
use crate::{
    ACCOUNT, DELETION, EDITOR, GRANT, GROUP, MEMBERSHIP, REVOCATION, UNKNOWN, build_granted,
    build_write,
};

/// Appends a revocation whose call has an unknown outcome.
fn add_unacknowledged_revocation(script: Script) -> Script {
    script.add_operation(build_write(REVOCATION), UNKNOWN).append_leaf(1, 1, Outcome::Changed)
}

/// Builds a grant and its unacknowledged revocation, which `nodes` report as applied at 17 ns.
fn build_applied_on(nodes: &[u32]) -> Script {
    add_unacknowledged_revocation(build_granted()).add_samples(nodes, DOCUMENT, 2)
}

/// Adds a read at `size` that shows the version of the grant.
fn add_stale_read(script: Script, size: u64) -> Script {
    let reply =
        Reply::Read { size, version: Some(0), value: ReadValue::Status(ObjectStatus::Active) };
    script.add_operation(Call::ReadHeader(DOCUMENT), reply)
}

/// Builds a grant, and then the epoch leaf in which node 6 replaces node 5.
fn build_replaced() -> Script {
    let directory = tempfile::tempdir().unwrap();
    let cluster = ClusterDirectory::init(directory.path(), InitOptions::default()).unwrap();
    let mut manifest = Manifest::clone(&cluster.load_manifest().unwrap());
    manifest.cells[0].members[4].id = NodeId(6);
    let manifest = Chain::new(manifest, &SigningKey::from_seed(&[0; 32]));
    build_granted().append_content(None, LeafContent::Epoch(manifest))
}

#[test]
fn answer_below_an_unacknowledged_write_is_reported_once_a_majority_applied_it() {
    add_stale_read(build_applied_on(&[1, 2, 3]), 1).assert_violations(&[R1]);
    add_stale_read(build_applied_on(&[1, 2, 2]), 1).assert_violations(&[]);
    add_stale_read(build_applied_on(&[1, 2, 3]), 1).set_start(16).assert_violations(&[]);
    build_applied_on(&[1, 2, 3]).add_head(build_granted().compute_head()).assert_violations(&[R1]);
    build_applied_on(&[1, 2, 3]).add_check(1, Some(0), EDITOR).assert_violations(&[R1, R4]);
    build_applied_on(&[1, 2, 3]).add_check(2, Some(1), None).assert_violations(&[]);
}

#[test]
fn acknowledgement_below_the_majority_position_is_reported() {
    let build_script =
        |size| build_granted().add_samples(&[1, 2, 3], DOCUMENT, size).add_write(GROUP, MEMBERSHIP);
    build_script(1).assert_violations(&[]);
    build_script(3).assert_violations(&[R1]);
}

#[test]
fn check_that_misses_an_unacknowledged_write_on_another_shard_is_reported() {
    let deletion = WriteCall { base_size: Some(0), ..WriteCall::new(ACCOUNT, DELETION) };
    let script = Script::with_separate_shards().add_write(DOCUMENT, GRANT);
    script.clone().add_check(1, Some(0), None).assert_violations(&[Linearizability]);
    let script =
        script.add_operation(Call::Write(deletion), UNKNOWN).append_leaf(1, 0, Outcome::Changed);
    for (nodes, expected) in [(&[1, 2][..], &[][..]), (&[1, 2, 3], &[P4, R4])] {
        let script = script.clone().add_samples(nodes, ACCOUNT, 1);
        script.add_check(1, Some(0), EDITOR).assert_violations(expected);
    }
}

#[test]
fn lagging_coordinator_is_reported_unless_it_refuses_or_catches_up() {
    let applied = build_applied_on(&[1, 2, 3]).add_samples(&[5], DOCUMENT, 1);
    let refusal = Reply::Failed(Failure::Unavailable);
    for (mut script, expected) in [
        (add_stale_read(applied.clone(), 1), &[R1, R2][..]),
        (applied.clone().add_operation(Call::ReadHeader(DOCUMENT), refusal), &[]),
        (applied.add_check(2, Some(1), None), &[]),
    ] {
        script.history.operations[2].coordinator = Some(NodeId(5));
        script.assert_violations(expected);
    }
}

#[test]
fn signature_below_the_signers_own_position_is_reported() {
    let stale = add_stale_read(build_applied_on(&[1]), 1);
    stale.clone().add_signed_head(1, [1, 4, 5]).assert_violations(&[R3]);
    stale.clone().add_signed_head(1, [2, 4, 5]).assert_violations(&[]);
    stale.set_start(16).add_signed_head(1, [1, 4, 5]).assert_violations(&[]);
}

#[test]
fn restart_with_an_old_disk_is_no_violation_and_lowers_no_position() {
    let restarted = build_applied_on(&[1, 2, 3]).add_samples(&[1, 2], DOCUMENT, 0);
    restarted
        .clone()
        .add_check(2, Some(1), None)
        .add_signed_head(2, [1, 2, 4])
        .assert_violations(&[]);
    let stale = add_stale_read(restarted, 1).add_signed_head(1, [1, 4, 5]);
    stale.assert_violations(&[R1, R3]);
    stale.set_start(16).assert_violations(&[]);
}

#[test]
fn majority_consists_of_the_members_of_one_epoch() {
    let activated =
        build_replaced().append_content(None, LeafContent::Activation(Epoch(2), Vec::new()));
    let revoked = add_unacknowledged_revocation(activated);
    for (nodes, expected) in [([1, 2, 6], &[R1][..]), ([1, 2, 5], &[]), ([1, 5, 6], &[])] {
        add_stale_read(revoked.clone().add_samples(&nodes, DOCUMENT, 4), 3)
            .assert_violations(expected);
    }
    // Until the activation, nodes 3, 4 and 5 may certify the old epoch.
    for (nodes, expected) in [([1, 2, 6], &[][..]), ([1, 2, 5], &[R1])] {
        add_stale_read(build_replaced().add_samples(&nodes, DOCUMENT, 2), 1)
            .assert_violations(expected);
    }
}
