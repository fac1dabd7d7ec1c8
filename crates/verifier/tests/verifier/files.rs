//! Saved checks, histories and heads.

use freshledger_protocol::wire::{CertifiedResponse, ShardRequest};
use freshledger_protocol::{FormatVersion, LeafRead, Nonce, Role};
use freshledger_verifier::*;
use serde_json::{Value, json};

use crate::ledger::*;

const GROUP_SCRIPT: &str = "grant d group:g editor; add g user:u; grant d user:v owner";
const HISTORY_SCRIPT: &str = "grant d user:u editor; trash other; revoke d user:u; trash d";
const HISTORY_PAGE_LEAF_COUNT: u32 = 2;
const NONCE: Nonce = Nonce([1; 32]);

fn create_recorder(ledger: &TestLedger, principal: &str) -> CheckRecorder {
    CheckRecorder::new(ledger.manifest.clone(), build_id("d"), principal.parse().unwrap())
}

/// Answers each shard separately, with a link and a signature that the file does not need.
fn answer_step(
    ledger: &mut TestLedger,
    recorder: &impl Recorder,
    nonce: Nonce,
) -> Vec<CertifiedResponse> {
    let answer_shard = |mut request: ShardRequest| {
        if let Some(LeafRead::History { count, .. }) = &mut request.leaf_read {
            *count = HISTORY_PAGE_LEAF_COUNT;
        }
        let answer = ledger.prove_request(&request, 1);
        let mut response = ledger.certify_answers(nonce, vec![answer]);
        ledger.add_times(&request, &mut response.certificate);
        response.certificate.signatures.push(sign_round(&response.certificate, 99, SHARD.into()));
        response
    };
    recorder.build_requests().into_iter().map(answer_shard).collect()
}

/// Runs `recorder` with [`NONCE`] as its first nonce.
fn run_recorder<R: Recorder>(ledger: &mut TestLedger, mut recorder: R) -> R::Saved {
    let run_step = |seed| {
        let responses = answer_step(ledger, &recorder, recorder.derive_nonce(seed));
        recorder.handle_responses(seed, responses).unwrap()
    };
    (1..=12).map(|byte| [byte; 32]).find_map(run_step).unwrap()
}

fn record_check(script: &str, principal: &str) -> SavedCheck {
    let mut ledger = TestLedger::new(4, script);
    let recorder = create_recorder(&ledger, principal);
    run_recorder(&mut ledger, recorder)
}

/// Applies `script` to the empty `ledger` under format version 3.
fn apply_old_script(mut ledger: TestLedger, script: &str) -> TestLedger {
    ledger.format_version = FormatVersion::V3;
    ledger.apply_script(script);
    ledger
}

fn verify_check(text: &str) -> Result<Box<SavedCheck>, FileError> {
    match verify_file(text, &get_root_key(), Some(NONCE))? {
        VerifiedFile::Check(saved) => Ok(saved),
        other => panic!("expected a saved check, found {other:?}"),
    }
}

fn record_history(script: &str) -> SavedHistory {
    let mut ledger = TestLedger::new(1, "");
    ledger.apply_version_1_script(script);
    let recorder = HistoryRecorder::new(ledger.manifest.clone(), build_id("d"));
    run_recorder(&mut ledger, recorder)
}

fn save_heads() -> SavedHeads {
    let mut ledger = TestLedger::new(4, GROUP_SCRIPT);
    let mut tracker = ledger.create_tracker();
    ledger.refresh_heads(&mut tracker).unwrap();
    tracker.update_manifest(sign_manifest(build_manifest(4, 2, 2)));
    tracker.to_saved()
}

/// Lists copies of `text` in which one digit is replaced, for every `stride`th digit.
fn list_corruptions(text: &str, stride: usize) -> impl Iterator<Item = String> {
    text.match_indices(|character: char| character.is_ascii_hexdigit()).step_by(stride).map(
        |(offset, digit)| {
            format!(
                "{}{}{}",
                &text[..offset],
                if digit == "1" { 2 } else { 1 },
                &text[offset + 1..]
            )
        },
    )
}

#[test]
fn saved_check_verifies_only_for_its_nonce_and_root_key() {
    for (script, principal, expected) in [
        (GROUP_SCRIPT, "user:u", Decision::Allowed(Role::Editor)),
        (GROUP_SCRIPT, "user:other", Decision::Denied),
        ("grant d link:secret viewer", "link:secret", Decision::Allowed(Role::Viewer)),
        ("grant d anyone viewer; delete-account user:u", "user:u", Decision::Denied),
        ("delete d", "user:u", Decision::Deleted),
    ] {
        let saved = record_check(script, principal);
        let text = saved.to_json();
        assert!(!text.contains("secret"));
        assert_eq!((saved.result.decision, saved.result.nonce), (expected, NONCE));
        assert_eq!(
            verify_file(&text, &get_root_key(), Some(NONCE)),
            Ok(VerifiedFile::Check(saved.into()))
        );
        assert_eq!(verify_file(&text, &get_root_key(), None), Err(FileError::MissingNonce));
        assert!(matches!(
            verify_file(&text, &get_root_key(), Some(generate_nonce())),
            Err(FileError::Verify(_))
        ));
        assert!(matches!(
            verify_file(&text, &build_key(1).public_key(), Some(NONCE)),
            Err(FileError::Verify(_))
        ));
    }
}

#[test]
fn false_claim_is_rejected_although_a_duplicate_field_follows_it() {
    let text = record_check(GROUP_SCRIPT, "user:u").to_json();
    for (field, value) in [("role", "\"owner\""), ("format_version", "1"), ("seed", "\"00\"")] {
        let key = format!("\"{field}\":");
        let result = verify_check(&text.replacen(&key, &format!("{key} {value}, {key}"), 1));
        assert!(matches!(result, Err(FileError::Malformed(_))), "{field}: {result:?}");
    }
}

#[test]
fn every_corrupt_byte_of_a_saved_check_is_rejected() {
    for text in list_corruptions(&record_check(GROUP_SCRIPT, "user:u").to_json(), 2) {
        assert!(verify_file(&text, &get_root_key(), Some(NONCE)).is_err(), "{text}");
    }
}

#[test]
fn edited_fields_of_a_saved_check_are_rejected() {
    let file: Value =
        serde_json::from_str(&record_check(GROUP_SCRIPT, "user:u").to_json()).unwrap();
    let steps = file["steps"].as_array().unwrap();
    for (field, value) in [
        ("decision", json!("denied")),
        ("role", json!("owner")),
        ("principal", json!("user:other")),
        ("document", json!("other")),
        ("comment", json!("unproven")),
        ("format_version", json!(3)),
        ("steps", json!(steps[..steps.len() - 1])),
        ("steps", json!([&steps[..], &steps[..1]].concat())),
    ] {
        let mut edited = file.clone();
        edited[field] = value;
        assert!(verify_file(&edited.to_string(), &get_root_key(), Some(NONCE)).is_err(), "{field}");
    }
}

#[test]
fn membership_certified_before_the_first_step_is_rejected() {
    let mut ledger = TestLedger::new(4, GROUP_SCRIPT);
    let run_first_step = |ledger: &mut TestLedger| {
        let mut recorder = create_recorder(ledger, "user:u");
        let responses = answer_step(ledger, &recorder, NONCE);
        assert_eq!(recorder.handle_responses(NONCE.0, responses), Ok(None));
        recorder
    };
    let (seed, earlier) = ([2; 32], run_first_step(&mut ledger));
    let old_responses = answer_step(&mut ledger, &earlier, earlier.derive_nonce(seed));
    ledger.apply_script("remove g user:u; grant d group:g owner");
    let result = run_first_step(&mut ledger).handle_responses(seed, old_responses);
    assert!(matches!(result, Err(VerifyError::InvalidProof(InvalidProof::Nonce(_)))));
}

#[test]
fn saved_history_verifies_only_for_its_nonce() {
    for (script, expected_indexes) in [(HISTORY_SCRIPT, &[3, 2, 0][..]), ("trash other", &[])] {
        let saved = record_history(script);
        let text = saved.to_json();
        assert_eq!(Vec::from_iter(saved.leaves.iter().map(|leaf| leaf.index)), expected_indexes);
        let verify_for = |nonce| verify_file(&text, &get_root_key(), nonce);
        assert_eq!(verify_for(Some(NONCE)), Ok(VerifiedFile::History(saved.into())));
        assert_eq!(verify_for(None), Err(FileError::MissingNonce));
        assert!(matches!(verify_for(Some(generate_nonce())), Err(FileError::Verify(_))));
    }
}

#[test]
fn corrupt_or_incomplete_saved_history_is_rejected() {
    let text = record_history(HISTORY_SCRIPT).to_json();
    let file: Value = serde_json::from_str(&text).unwrap();
    let [header, newer, older] = &file["steps"].as_array().unwrap()[..] else {
        panic!("expected a header and two pages")
    };
    let edits = [
        ("document", json!("other")),
        ("steps", json!([header])),
        ("steps", json!([header, newer])),
        ("steps", json!([header, older])),
        ("steps", json!([header, newer, older, older])),
    ];
    let edited_texts = edits.map(|(field, value)| {
        let mut edited = file.clone();
        edited[field] = value;
        edited.to_string()
    });
    for text in list_corruptions(&text, 2).chain(edited_texts) {
        assert!(verify_file(&text, &get_root_key(), Some(NONCE)).is_err(), "{text}");
    }
}

#[test]
fn saved_heads_restore_the_tracker_and_detect_corruption() {
    let (saved, root_key) = (save_heads(), get_root_key());
    let text = saved.to_json();
    assert_eq!(SavedHeads::from_json(&text, &root_key).as_ref(), Ok(&saved));
    assert_eq!(SavedHeads::from_trusted_json(&text, &root_key).as_ref(), Ok(&saved));
    assert_eq!(HeadTracker::from_saved(&saved).to_saved(), saved);
    assert!(SavedHeads::from_trusted_json(&text, &build_key(1).public_key()).is_err());
    assert!(
        list_corruptions(&text, 3)
            .all(|text| SavedHeads::from_trusted_json(&text, &root_key).is_err())
    );
}

#[test]
fn heads_without_a_certificate_convince_no_third_party() {
    let mut ledger = TestLedger::new(4, "");
    let head = freshledger_protocol::Head { size: 9, ..*save_heads().heads()[0] };
    let mut tracker = ledger.create_tracker();
    tracker.pin_head(head).unwrap();
    assert_eq!(tracker.to_saved().heads(), []);
    for shard in [head.shard, freshledger_protocol::ShardId(4)] {
        assert!(tracker.pin_head(freshledger_protocol::Head { shard, size: 0, ..head }).is_err());
    }
    let Err(VerifyError::Fork(evidence)) = ledger.refresh_heads(&mut tracker) else {
        panic!("expected a rollback")
    };
    assert!(matches!(
        verify_file(&evidence.to_json(), &get_root_key(), None),
        Err(FileError::Verify(_))
    ));
}

#[test]
fn saved_check_of_format_version_2_still_verifies() {
    let text = include_str!("../fixtures/check-v2.json");
    let saved = verify_check(text).unwrap();
    assert_eq!(saved.result.decision, Decision::Allowed(Role::Editor));
    assert_eq!((saved.format_version, saved.is_account_unvalidated), (2, false));
    assert_eq!(saved.to_json(), text);
}

#[test]
fn saved_check_has_a_third_step_after_an_untrash_but_not_after_another_write() {
    for (scripts, expected) in [
        (&["", "revoke d user:u"][..], include_str!("../fixtures/check-v2-grant-index.json")),
        (
            &["", "revoke d user:u; trash d; untrash d", ""],
            include_str!("../fixtures/check-v2-untrash.json"),
        ),
    ] {
        let mut ledger = TestLedger::with_separate_shards("");
        ledger.format_version = freshledger_protocol::FormatVersion::V2;
        ledger.apply_script("grant d anyone viewer; grant d user:u editor; grant d group:g owner");
        let mut recorder = create_recorder(&ledger, "user:u");
        let mut saved = None;
        for (script, byte) in scripts.iter().zip(1..) {
            assert_eq!(saved, None);
            ledger.apply_script(script);
            let responses = answer_step(&mut ledger, &recorder, recorder.derive_nonce([byte; 32]));
            saved = recorder.handle_responses([byte; 32], responses).unwrap();
        }
        assert_eq!(saved, Some(*verify_check(expected).unwrap()));
    }
}

#[test]
fn version_1_allow_whose_last_step_proves_the_revocation_is_rejected() {
    let text = include_str!("../fixtures/check-v1-contradicted.json");
    assert_eq!(verify_check(text), Err(InvalidProof::ContradictedDecision.into()));
}

#[test]
fn allow_without_its_account_step_verifies_only_as_an_unvalidated_version_1_file() {
    let mut ledger =
        apply_old_script(TestLedger::with_separate_shards(""), "grant d user:u editor");
    let recorder = create_recorder(&ledger, "user:u");
    let text = run_recorder(&mut ledger, recorder).to_json();
    let mut file: Value = serde_json::from_str(&text).unwrap();
    file["steps"].as_array_mut().unwrap().truncate(1);
    assert_eq!(verify_check(&file.to_string()), Err(InvalidProof::FieldMismatch("steps").into()));
    file["format_version"] = json!(1);
    assert!(verify_check(&file.to_string()).unwrap().is_account_unvalidated);
}

#[test]
fn version_1_file_that_needs_no_account_step_is_fully_validated() {
    for (mut ledger, principal) in [
        (apply_old_script(TestLedger::new(1, ""), "grant d user:u editor"), "user:u"),
        (apply_old_script(TestLedger::with_separate_shards(""), "grant d anyone editor"), "anyone"),
        (apply_old_script(TestLedger::with_separate_shards(""), "grant d user:v editor"), "user:u"),
    ] {
        let recorder = create_recorder(&ledger, principal);
        let saved = run_recorder(&mut ledger, recorder);
        let mut file: Value = serde_json::from_str(&saved.to_json()).unwrap();
        file["format_version"] = json!(1);
        let verified = verify_check(&file.to_string()).unwrap();
        assert_eq!((verified.result, verified.is_account_unvalidated), (saved.result, false));
    }
}

#[test]
fn files_of_format_version_1_still_verify() {
    let text = include_str!("../fixtures/check-v1.json");
    let saved = verify_check(text).unwrap();
    let mut ledger = TestLedger::new(4, "");
    ledger.apply_version_1_script(GROUP_SCRIPT);
    let recorder = create_recorder(&ledger, "user:u");
    assert_eq!(saved.result, run_recorder(&mut ledger, recorder).result);
    assert_eq!((saved.format_version, saved.is_account_unvalidated), (1, true));
    assert_eq!(saved.to_json(), text);
    let text = include_str!("../fixtures/history-v1.json");
    let expected = VerifiedFile::History(record_history(HISTORY_SCRIPT).into());
    assert_eq!(verify_file(text, &get_root_key(), Some(NONCE)), Ok(expected));
    let text = include_str!("../fixtures/heads-v1.json");
    assert_eq!(SavedHeads::from_json(text, &get_root_key()).unwrap().to_json(), text);
}

#[test]
fn saved_check_of_a_new_record_has_version_3_and_cannot_pass_for_an_older_one() {
    for (script, expected) in [
        ("set-parent d f; grant f group:g editor; add g user:u", Decision::Allowed(Role::Editor)),
        ("grant d anyone viewer; set-parent d f; trash f", Decision::Trashed),
        ("grant d anyone viewer 1", Decision::Allowed(Role::Viewer)),
        ("grant d anyone viewer 0", Decision::Denied),
        ("grant d anyone viewer; suspend user:u", Decision::Denied),
    ] {
        let mut ledger = apply_old_script(TestLedger::new(4, ""), script);
        let recorder = create_recorder(&ledger, "user:u");
        let text = run_recorder(&mut ledger, recorder).to_json();
        let saved = verify_check(&text).unwrap();
        assert_eq!((saved.result.decision, saved.format_version), (expected, 3), "{script}");
        for version in [1, 2] {
            let mut file: Value = serde_json::from_str(&text).unwrap();
            file["format_version"] = json!(version);
            let expected_error = InvalidProof::FieldMismatch("format_version").into();
            assert_eq!(verify_check(&file.to_string()), Err(expected_error), "{script}");
        }
    }
}

const HIERARCHY_SCRIPT: &str = "complete-index; restrict d f; grant f anyone owner; grant d group:all editor; \
    grant d group:staff owner; join staff group:other; join all group:team; join team user:u; \
    block f user:u; unblock f user:u; block f user:v; join team user:v";

fn record_hierarchy_check(principal: &str, sufficient_role: Option<Role>) -> SavedCheck {
    let mut ledger = TestLedger::new(4, HIERARCHY_SCRIPT);
    let (manifest, principal) = (ledger.manifest.clone(), principal.parse().unwrap());
    run_recorder(
        &mut ledger,
        CheckRecorder::with_sufficient_role(manifest, build_id("d"), principal, sufficient_role),
    )
}

#[test]
fn saved_check_of_a_hierarchy_proves_its_own_claim_and_no_other() {
    for (principal, sufficient_role, expected) in [
        ("user:u", None, Decision::Allowed(Role::Editor)),
        ("user:u", Some(Role::Viewer), Decision::Allowed(Role::Editor)),
        ("user:u", Some(Role::Owner), Decision::Denied),
        ("user:v", None, Decision::Denied),
        ("user:w", None, Decision::Denied),
    ] {
        let saved = record_hierarchy_check(principal, sufficient_role);
        let text = saved.to_json();
        assert_eq!((saved.result.decision, saved.format_version), (expected, 4));
        assert_eq!(verify_check(&text), Ok(saved.into()));
        let file: Value = serde_json::from_str(&text).unwrap();
        let (mut shorter, mut older) = (file.clone(), file.clone());
        ["reads", "steps"].into_iter().for_each(|it| _ = shorter[it].as_array_mut().unwrap().pop());
        older["format_version"] = json!(3);
        let mut other_role = file;
        other_role["sufficient_role"] = json!(sufficient_role.xor(Some(Role::Owner)));
        for file in [shorter, older, other_role] {
            assert!(verify_check(&file.to_string()).is_err(), "{principal}, {sufficient_role:?}");
        }
    }
}
