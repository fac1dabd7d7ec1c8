//! The order in which a leader appends the grants and revocations of one document.

use freshledger_protocol::{CredentialId, Identifier, Principal, Role};

use super::*;

pub(crate) const GRANT: DocumentChange = DocumentChange::Grant(Principal::Anyone, Role::Editor);
const OTHER_GRANT: DocumentChange = DocumentChange::Grant(Principal::Anyone, Role::Viewer);
pub(crate) const REVOCATION: DocumentChange = DocumentChange::Revoke(Principal::Anyone);

pub(crate) fn build_command(
    id: u16,
    change: DocumentChange,
    base_size: u64,
    expiry_ms: u64,
) -> Vec<u8> {
    encode_changes(id, vec![change], base_size, expiry_ms)
}

fn encode_changes(
    id: u16,
    changes: Vec<DocumentChange>,
    base_size: u64,
    expiry_ms: u64,
) -> Vec<u8> {
    let document = Identifier::parse("document", "plan").unwrap();
    let body = WriteBody::Document { document, changes };
    let request_id = RequestId(u128::from(id).to_le_bytes()).with_expiry(expiry_ms);
    let write = Write { request_id, base_size, if_version: None, body, actor: None };
    encode(&Command::Write(CredentialId(1), write))
}

fn build_entry(time_ms: u64, has_quorum_delay: bool) -> NextEntry {
    let now = Duration::from_millis(time_ms);
    NextEntry { index: time_ms, now, timestamp_ms: time_ms, has_quorum_delay }
}

/// Returns the state after a revocation that ends at size 10, and a grant with an older base.
fn create_after_rejection(has_quorum_delay: bool) -> Contention {
    let (mut contention, entry) = (Contention::default(), build_entry(0, has_quorum_delay));
    assert!(contention.admit_command(&build_command(1, REVOCATION, 0, 0), entry));
    contention.record_progress(0, 10, Duration::ZERO);
    assert!(contention.admit_command(&build_command(2, GRANT, 9, 0), entry));
    contention
}

#[test]
fn revocation_waits_for_the_expected_reissue_and_precedes_later_stale_attempts() {
    // The rejection may precede the detection of the delay.
    for mut contention in [false, true].map(create_after_rejection) {
        let entry = build_entry(1_000, true);
        let deferred = [build_command(3, REVOCATION, 0, 0), build_command(4, OTHER_GRANT, 9, 0)];
        assert!(!deferred.iter().chain(&deferred).any(|it| contention.admit_command(it, entry)));
        assert!(contention.admit_command(&build_command(2, GRANT, 9, 0), entry), "a duplicate");
        assert!(contention.admit_command(&build_command(5, DocumentChange::Trash, 0, 0), entry));
        assert!(contention.take_due_commands(entry).is_empty());
        assert!(contention.admit_command(&build_command(6, GRANT, 10, 0), entry));
        assert_eq!(contention.take_due_commands(entry), deferred);
        assert!(!contention.has_deferred_commands());
    }
}

#[test]
fn deferral_is_bounded_in_time_and_length() {
    let mut contention = create_after_rejection(true);
    for id in 100..400 {
        let is_admitted =
            contention.admit_command(&build_command(id, REVOCATION, 0, 0), build_entry(0, true));
        assert_eq!(is_admitted, usize::from(id) >= 100 + WRITE_COUNT_MAX);
    }
    let counts = [1_749, 1_750].map(|ms| contention.take_due_commands(build_entry(ms, true)).len());
    assert_eq!(counts, [0, WRITE_COUNT_MAX]);
    contention.record_progress(0, 10, DELAYED_REISSUE_TIMEOUT + RETENTION_DURATION);
    assert!(contention.objects.is_empty());
}

#[test]
fn revocation_without_a_quorum_delay_waits_only_after_a_rejected_reissue_without_an_expiry() {
    for (reissue, is_deferred) in [
        (build_command(3, GRANT, 9, 0), true),
        (build_command(3, GRANT, 10, 0), false),
        (build_command(3, GRANT, 9, 100), false),
        (build_command(3, OTHER_GRANT, 9, 0), false),
    ] {
        let (mut contention, entry) = (create_after_rejection(false), build_entry(0, false));
        assert!(contention.admit_command(&reissue, entry));
        assert_eq!(
            contention.admit_command(&build_command(4, REVOCATION, 0, 0), entry),
            !is_deferred
        );
        let counts = [99, 100].map(|ms| contention.take_due_commands(build_entry(ms, false)).len());
        assert_eq!(counts, [0, usize::from(is_deferred)]);
    }
}

#[test]
fn trash_or_deletion_is_not_deferred_with_a_grant_in_its_write() {
    let (mut contention, entry) = (create_after_rejection(true), build_entry(0, true));
    assert!(!contention.admit_command(&build_command(3, REVOCATION, 0, 0), entry));
    for (id, change) in [(4, DocumentChange::Trash), (5, DocumentChange::Delete)] {
        assert!(contention.admit_command(&encode_changes(id, vec![GRANT, change], 9, 0), entry));
    }
}

#[test]
fn repeated_stale_attempts_do_not_keep_the_timeout_of_an_ended_quorum_delay() {
    let mut contention = create_after_rejection(true);
    assert!(!contention.admit_command(&build_command(3, REVOCATION, 0, 0), build_entry(0, true)));
    for (time_ms, expected_count) in [(50, 0), (100, 1)] {
        let entry = build_entry(time_ms.into(), false);
        assert!(contention.admit_command(&build_command(time_ms, GRANT, 9, 0), entry));
        assert_eq!(contention.take_due_commands(entry).len(), expected_count);
    }
}

#[test]
fn object_that_is_narrowed_every_second_keeps_only_its_recent_writes() {
    let mut contention = Contention::default();
    for id in 0..300 {
        let entry = build_entry(u64::from(id) * 1_000, false);
        assert!(contention.admit_command(&build_command(id, REVOCATION, 0, 0), entry));
        contention.record_progress(entry.index, id.into(), entry.now);
    }
    let counts = Vec::from_iter(contention.objects.values().map(|object| object.appended.len()));
    assert_eq!(counts, [4]);
}
