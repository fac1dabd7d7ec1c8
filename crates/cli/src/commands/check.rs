//! `check`, which decides on one access.

use std::path::PathBuf;

use clap::Args;
use freshledger_client::{CheckResult, Decision};
use freshledger_protocol::{Identifier, Principal, Role};
use freshledger_transport::{FileAccess, write_file_atomically};
use serde_json::{Value, json};

use crate::client_arguments::ClientArguments;
use crate::exit::ExitStatus;
use crate::output::Report;
use crate::values::parse_document;

#[derive(Debug, Args)]
pub(crate) struct CheckArguments {
    /// The document's id
    document: String,
    /// user:ID, service:ID, group:ID, link:TOKEN or anyone
    principal: String,
    /// The lowest role that is allowed: viewer, commenter, editor or owner
    #[arg(long, default_value = "viewer")]
    role: String,
    /// Write the proof to FILE, for `verify`
    #[arg(long, value_name = "FILE")]
    save_proof: Option<PathBuf>,
    #[command(flatten)]
    client: ClientArguments,
}

pub(crate) fn run_check(arguments: &CheckArguments) -> anyhow::Result<Report> {
    let document = parse_document(&arguments.document)?;
    let principal: Principal = arguments.principal.parse()?;
    let required_role: Role = arguments.role.parse()?;
    arguments.client.validate_output_path(arguments.save_proof.as_deref())?;
    let (result, proof) = arguments.client.run_operation(async |client| {
        if arguments.save_proof.is_none() {
            return Ok((client.check(&document, &principal).await?, None));
        }
        let saved = client.check_with_proof(&document, &principal).await?;
        Ok((saved.result, Some(saved.to_json())))
    })?;
    if let Some((path, proof)) = arguments.save_proof.as_ref().zip(proof) {
        write_file_atomically(path, proof.as_bytes(), FileAccess::Private)?;
    }
    let mut json = build_check_json(&document, &principal, &result);
    let decision = result.decision.require_role(required_role);
    json["decision"] = decision.as_str().into();
    let (status, description) = match (decision, result.decision) {
        (Decision::Allowed(_), _) => (ExitStatus::Success, describe_decision(decision)),
        (_, Decision::Allowed(role)) => {
            (ExitStatus::NotAllowed, format!("denied: {role} is below {required_role}"))
        }
        _ => (ExitStatus::NotAllowed, describe_decision(decision)),
    };
    let (shard, size, nonce) = (result.shard, result.size, hex::encode(result.nonce.0));
    let text = format!("{description} (shard {shard}, size {size}, nonce {nonce})");
    Ok(Report::new(text, json).with_status(status))
}

pub(crate) fn describe_decision(decision: Decision) -> String {
    match decision {
        Decision::Allowed(role) => format!("allowed as {role}"),
        _ => decision.as_str().to_owned(),
    }
}

pub(crate) fn build_check_json(
    document: &Identifier,
    principal: &Principal,
    result: &CheckResult,
) -> Value {
    json!({
        "decision": result.decision.as_str(),
        "role": result.decision.role(),
        "document": document.as_str(),
        "principal": principal,
        "version": result.version,
        "shard": result.shard,
        "size": result.size,
        "nonce": hex::encode(result.nonce.0),
    })
}
