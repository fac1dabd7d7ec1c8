//! Checks of parents, expiries and suspensions, without concurrent writes.

use freshledger_planner::PlannedCheck;
use freshledger_protocol::{FormatVersion, ObjectKey, Read, Role, UnixTime, decode, encode};
use freshledger_verifier::*;
use serde_json::{Value, json};

use crate::ledger::*;

/// Checks `user:u` on `d` as a running client whose clock shows `client_ms`. Also counts the steps.
fn run_check(ledger: &mut TestLedger, client_ms: u64) -> (CheckResult, usize) {
    let mut tracker = ledger.create_tracker();
    ledger.refresh_heads(&mut tracker).unwrap();
    let mut check = PlannedCheck::new(&build_id("d"), "user:u".parse().unwrap());
    check.set_client_time(UnixTime(client_ms));
    let run_step = |step_count| {
        let results =
            Vec::from_iter(check.reads().iter().map(|it| ledger.run_read(&mut tracker, *it)));
        Some((check.handle_reads(&results)?, step_count))
    };
    (1..120).find_map(run_step).unwrap()
}

fn explain_check(script: &str) -> (Decision, Value) {
    let (result, _) = run_check(&mut TestLedger::new(8, script), 0);
    (result.decision, json!(freshledger_planner::Explanation::new(&result, Role::Viewer)))
}

fn build_grant(principal: &str, role: &str, inherited_from: Option<&str>) -> Value {
    json!({ "principal": principal, "role": role, "inherited_from": inherited_from, "expires_at": null })
}

#[test]
fn check_names_the_highest_grant_of_the_chain_and_the_ancestor_that_decides() {
    let base = "set-parent d f; set-parent f top; grant d user:u viewer; grant top group:g editor; add g user:u";
    let mut inherited = build_grant("group:g", "editor", Some("top"));
    inherited["via_folders"] = json!(["f"]);
    let own = json!({ "grant": build_grant("user:u", "viewer", None) });
    for (script, decision, explanation) in [
        ("", Decision::Allowed(Role::Editor), json!({ "grant": inherited })),
        ("clear-parent f", Decision::Allowed(Role::Viewer), own.clone()),
        ("delete f; clear-parent d", Decision::Allowed(Role::Viewer), own),
        (
            "trash d",
            Decision::Trashed,
            json!({ "grant": inherited, "role_if_untrashed": "editor" }),
        ),
        (
            "trash f",
            Decision::Trashed,
            json!({ "grant": inherited, "role_if_untrashed": "editor", "ancestor": "f" }),
        ),
        ("trash f; suspend user:u", Decision::Trashed, json!({ "ancestor": "f" })),
        ("trash d; delete top", Decision::Deleted, json!({ "ancestor": "top" })),
        ("suspend user:u", Decision::Denied, json!({ "reason": "account_suspended" })),
        (
            "suspend user:u; resume user:u",
            Decision::Allowed(Role::Editor),
            json!({ "grant": inherited }),
        ),
        ("set-parent top f", Decision::Denied, json!({ "reason": "parent_cycle" })),
    ] {
        assert_eq!(explain_check(&format!("{base};{script}")), (decision, explanation), "{script}");
    }
}

#[test]
fn chain_may_have_100_ancestors_in_format_5_and_takes_one_step_for_each() {
    for (format_version, count) in [(FormatVersion::V4, 16), (FormatVersion::V5, 100)] {
        let moves =
            String::from_iter((1..count).map(|index| format!("set-parent {index} {};", index + 1)));
        let mut ledger = TestLedger { format_version, ..TestLedger::new(8, "") };
        ledger.apply_script(&format!("set-parent d 1; {moves} grant {count} anyone owner"));
        let (result, step_count) = run_check(&mut ledger, 0);
        assert_eq!((result.decision, step_count), (Decision::Allowed(Role::Owner), count + 1));
        ledger.apply_script(&format!("set-parent {count} top"));
        assert_eq!(run_check(&mut ledger, 0).0.reason, Some(DenialReason::ChainTooLong));
        ledger.format_version = FormatVersion::V5;
        ledger.apply_script("grant 16 user:v viewer");
        assert_eq!(run_check(&mut ledger, 0).0.reason.is_none(), count < 100);
    }
}

/// Each gives `user:u` access to `d` until the time 100.
const EXPIRING_SCRIPTS: [&str; 4] = [
    "grant d user:u viewer 100",
    "set-parent d f; grant f anyone viewer 100",
    "grant d group:g viewer 100; add g user:u",
    "grant d group:g viewer; add g user:u 100",
];

/// Lists which of the client's clock and the three signers' can be the only right one, and still allow.
fn list_ignored_clocks(script: &str) -> Vec<usize> {
    let is_ignored = |&index: &usize| {
        let [client_ms, signer_clocks @ ..]: [u64; 4] =
            std::array::from_fn(|it| if it == index { 100 } else { 0 });
        let mut ledger = TestLedger { signer_clocks, ..TestLedger::new(8, script) };
        run_check(&mut ledger, client_ms).0.decision != Decision::Denied
    };
    (0..4).filter(is_ignored).collect()
}

#[test]
fn one_right_clock_of_four_ends_a_grant_or_a_membership() {
    for script in EXPIRING_SCRIPTS {
        assert_eq!(list_ignored_clocks(script), [0; 0], "{script}");
        let mut ledger = TestLedger { signer_clocks: [99; 3], ..TestLedger::new(8, script) };
        let (result, _) = run_check(&mut ledger, 99);
        assert_eq!(result.grant.unwrap().expires_at, Some(UnixTime(100)), "{script}");
    }
}

#[cfg(feature = "broken-variants")]
#[test]
fn broken_variants_allow_an_expired_grant() {
    for (variant, expected) in [
        (BrokenVariant::IgnoredClientTime, vec![0]),
        (BrokenVariant::IgnoredSignersTime, vec![1, 2, 3]),
    ] {
        BrokenVariant::set_enabled(Some(variant));
        assert_eq!(list_ignored_clocks(EXPIRING_SCRIPTS[0]), expected);
    }
    BrokenVariant::set_enabled(None);
}

#[test]
fn expired_grant_passes_the_role_to_a_lower_group() {
    let script = "grant d user:u owner 100; grant d group:g viewer; add g user:u";
    let mut ledger = TestLedger { signer_clocks: [100; 3], ..TestLedger::new(8, script) };
    assert_eq!(run_check(&mut ledger, 0).0.decision, Decision::Allowed(Role::Viewer));
}

#[test]
fn only_an_expiry_under_an_untimed_certificate_costs_a_step() {
    for (script, is_always_timed, expected) in [
        ("grant d user:u viewer; grant d user:v viewer 100", false, (None, 1)),
        (EXPIRING_SCRIPTS[0], false, (Some(UnixTime(0)), 2)),
        (EXPIRING_SCRIPTS[0], true, (Some(UnixTime(0)), 1)),
    ] {
        let (result, step_count) =
            run_check(&mut TestLedger { is_always_timed, ..TestLedger::new(8, script) }, 0);
        assert_eq!((result.signers_time, step_count), expected, "{script}");
    }
}

#[test]
fn membership_check_applies_expiries_and_suspensions() {
    for (script, client_ms, signer_ms, expected) in [
        ("add g user:u 100", 99, 99, true),
        ("add g user:u 100", 100, 0, false),
        ("add g user:u 100", 0, 100, false),
        ("add g user:u; suspend user:u", 0, 0, false),
    ] {
        let mut ledger =
            TestLedger { signer_clocks: [0, signer_ms, 0], ..TestLedger::new(8, script) };
        let mut tracker = ledger.create_tracker();
        let mut check = PlannedCheck::for_membership(&build_id("g"), "user:u".parse().unwrap());
        check.set_client_time(UnixTime(client_ms));
        let run_step = |_| {
            let results = check.reads().iter().map(|read| ledger.run_read(&mut tracker, *read));
            let results = Vec::from_iter(results);
            Some(check.handle_reads(&results)?.decision.role().is_some())
        };
        assert_eq!((0..2).find_map(run_step), Some(expected), "{script}, {client_ms}, {signer_ms}");
    }
}

#[test]
fn node_can_neither_alter_nor_omit_the_time_of_a_signer() {
    let mut ledger = TestLedger { signer_clocks: [1_000, 5, 1 << 41], ..TestLedger::new(1, "") };
    let read = Read::Time { object: ObjectKey::for_document(&build_id("d")) };
    let pending = ledger.create_tracker().begin_request(
        generate_nonce(),
        false,
        vec![build_read_request(SHARD, read)],
    );
    let timed = ledger.answer_request(pending.request());
    assert!(verify_single(&pending, decode(&encode(&timed)).unwrap()).is_ok());
    let mut connection = TestConnection::default();
    (0..2).for_each(|_| drop(connection.send_response(&timed)));

    let untimed = ledger.certify_answers(pending.request().nonce, timed.answers.clone());
    let mut mixed = timed.clone();
    mixed.certificate.signatures[2] = untimed.certificate.signatures[2];
    for response in [untimed, mixed] {
        assert_eq!(expect_invalid(&pending, response), InvalidProof::MissingTime(SHARD));
    }
    for time in [None, Some(UnixTime(0))] {
        let mut altered = timed.clone();
        altered.certificate.signatures[2].time = time;
        assert!(matches!(expect_invalid(&pending, altered), InvalidProof::Signature(_)));
    }
}

#[test]
fn untrash_of_a_folder_in_a_cell_of_version_1_does_not_revive_a_revoked_grant() {
    let mut ledger = TestLedger::new(64, "");
    ledger.apply_version_1_script("trash f");
    ledger.apply_script("set-parent d f; grant d anyone viewer");
    let mut tracker = ledger.create_tracker();
    ledger.refresh_heads(&mut tracker).unwrap();
    let mut check = PlannedCheck::new(&build_id("d"), "anyone".parse().unwrap());
    assert_eq!(check.handle_reads(&[ledger.run_read(&mut tracker, check.reads()[0])]), None);
    ledger.apply_script("revoke d anyone");
    ledger.format_version = FormatVersion::V1;
    ledger.apply_script("untrash f");
    let run_step = |_| check.handle_reads(&[ledger.run_read(&mut tracker, check.reads()[0])]);
    assert_eq!((0..2).find_map(run_step).unwrap().decision, Decision::Denied);
}
