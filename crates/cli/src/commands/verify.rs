//! `verify`, which checks a saved proof or fork evidence offline.

use std::path::PathBuf;

use anyhow::Context;
use clap::Args;
use freshledger_protocol::{Nonce, PublicKey, Role};
use freshledger_verifier::{SavedCheck, VerifiedFile, verify_file};
use hex::FromHex;
use serde_json::json;

use super::check::{build_check_json, describe_cause, describe_decision};
use super::history::print_saved_history;
use crate::client_arguments::ClientArguments;
use crate::exit::ExitStatus;
use crate::output::Report;
use crate::quoting::quote_id;

const IGNORED_SUPERGROUPS_NOTE: &str = "a file below format version 5 ignores the groups above the \
    checked group, which may give it a higher role; save the proof again";
const UNVALIDATED_ACCOUNT_NOTE: &str = "this file of format version 1 proves that the account was \
    active after the nonce was sent, but not that it was still active when the grant applied; \
    run `check --save-proof` again for a proof of that";

#[derive(Debug, Args)]
pub(crate) struct VerifyArguments {
    /// A proof from `check --save-proof` or `history --save-proof`, or fork evidence
    file: PathBuf,
    /// The nonce that the proof must be fresh for; fork evidence needs none
    #[arg(long, value_name = "HEX", value_parser = parse_hex)]
    nonce: Option<[u8; 32]>,
    /// The cluster's root public key, instead of a configuration
    #[arg(long, value_name = "HEX", value_parser = parse_hex)]
    root_key: Option<[u8; 32]>,
    #[command(flatten)]
    client: ClientArguments,
}

fn parse_hex(text: &str) -> Result<[u8; 32], &'static str> {
    FromHex::from_hex(text.trim()).map_err(|_| "expected 64 hex digits")
}

fn build_check_report(saved: &SavedCheck) -> Report {
    let (role, is_decision_only) =
        (saved.sufficient_role.unwrap_or(Role::Viewer), saved.sufficient_role.is_some());
    let mut json =
        build_check_json(&saved.document, &saved.principal, &saved.result, role, is_decision_only);
    json["valid"] = true.into();
    json["format_version"] = saved.format_version.into();
    let decision = describe_decision(saved.result.decision, role, is_decision_only)
        + &describe_cause(&saved.result);
    let mut text = format!(
        "valid: {} on {}: {decision}",
        quote_id(&saved.principal),
        quote_id(&saved.document)
    );
    let limitation = (saved.is_account_unvalidated.then_some(UNVALIDATED_ACCOUNT_NOTE))
        .or(saved.ignores_supergroups().then_some(IGNORED_SUPERGROUPS_NOTE));
    if let Some(limitation) = limitation {
        json["limitation"] = limitation.into();
        text = format!("{text}\nlimitation: {limitation}");
    }
    Report::new(text, json)
}

pub(crate) fn run_verify(arguments: &VerifyArguments, is_json: bool) -> anyhow::Result<Report> {
    let root_key = match arguments.root_key {
        Some(bytes) => PublicKey(bytes),
        None => arguments.client.load_config()?.root_key,
    };
    let path = &arguments.file;
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
    // Invalid UTF-8 is one more way to tamper with a proof, so the verifier must reject it.
    let verified =
        verify_file(&String::from_utf8_lossy(&bytes), &root_key, arguments.nonce.map(Nonce))
            .with_context(|| format!("cannot verify {path:?}"))?;
    let (kind, evidence) = match verified {
        VerifiedFile::Check(saved) => return Ok(build_check_report(&saved)),
        VerifiedFile::History(saved) => return print_saved_history(&saved, is_json),
        VerifiedFile::Fork(evidence) => ("fork", evidence),
        VerifiedFile::ReportedRollback(evidence) => ("reported_rollback", evidence),
    };
    let heads = [evidence.heads().smaller().head(), evidence.heads().larger().head()];
    // Exit code 0 would let evidence pass for a proof that is fresh for `--nonce`.
    Ok(Report::new(format!("{kind}: {evidence}"), json!({ "evidence": kind, "heads": heads }))
        .with_status(ExitStatus::VerificationFailed))
}
