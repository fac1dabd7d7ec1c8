//! `check`, which decides on one access.

use std::path::PathBuf;

use clap::Args;
use freshledger_client::{CheckResult, Decision, DenialReason, Error, Explanation};
use freshledger_protocol::{Identifier, Principal, Role};
use freshledger_transport::{FileAccess, write_file_atomically};
use serde_json::{Value, json};

use crate::client_arguments::ClientArguments;
use crate::exit::ExitStatus;
use crate::output::Report;
use crate::quoting::quote_id;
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
    /// Prove only the decision for --role, which takes fewer bytes; omits the highest role and the version
    #[arg(long)]
    decision_only: bool,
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
    let sufficient_role = arguments.decision_only.then_some(required_role);
    let (result, proof) = arguments.client.run_operation(async |client| {
        let saved = match (&arguments.save_proof, sufficient_role) {
            (None, None) => return Ok((client.check(&document, &principal).await?, None)),
            (None, Some(role)) => {
                return Ok((client.decide(&document, &principal, role).await?, None));
            }
            (Some(_), _) => {
                client
                    .record_check(&document, &principal, sufficient_role, |_| Ok::<_, Error>(()))
                    .await?
            }
        };
        Ok((saved.result.clone(), Some(saved.to_json())))
    })?;
    if let Some((path, proof)) = arguments.save_proof.as_ref().zip(proof) {
        write_file_atomically(path, proof.as_bytes(), FileAccess::Private)?;
    }
    let is_allowed = result.decision.role() >= Some(required_role);
    let (shard, size, nonce) = (result.shard, result.size, hex::encode(result.nonce.0));
    let description = describe_decision(result.decision, required_role, arguments.decision_only);
    let text = format!("{description} (shard {shard}, size {size}, nonce {nonce})");
    let json =
        build_check_json(&document, &principal, &result, required_role, arguments.decision_only);
    let status = if is_allowed { ExitStatus::Success } else { ExitStatus::NotAllowed };
    Ok(Report::new(text + &describe_cause(&result), json).with_status(status))
}

pub(crate) fn describe_decision(
    decision: Decision,
    required_role: Role,
    is_decision_only: bool,
) -> String {
    match decision {
        Decision::Allowed(_) | Decision::Denied if is_decision_only => {
            format!("{} for the role {required_role}", decision.as_str())
        }
        Decision::Allowed(role) if role < required_role => {
            format!("denied: {role} is below {required_role}")
        }
        Decision::Allowed(role) => format!("allowed as {role}"),
        decision => decision.as_str().to_owned(),
    }
}

/// Returns further lines about what the document's own ACL and status do not show.
pub(crate) fn describe_cause(result: &CheckResult) -> String {
    let reason = result
        .reason
        .filter(|it| !matches!(it, DenialReason::NoGrant | DenialReason::AccountDeleted));
    let grant = result.grant.as_deref();
    let lines = [
        reason.map(|reason| reason.to_string()),
        result.ancestor.as_ref().map(|id| match result.reason {
            Some(_) => format!("the block is on the ancestor {}", quote_id(id)),
            None => format!("the ancestor {} is {}", quote_id(id), result.decision.as_str()),
        }),
        result
            .get_role_if_untrashed()
            .map(|role| format!("outside the trash, the role would be {role}")),
        grant.and_then(|grant| {
            let ancestor = quote_id(grant.inherited_from.as_ref()?);
            Some(format!(
                "inherited from the grant to {} on {ancestor}",
                quote_id(&grant.principal)
            ))
        }),
        grant.and_then(|grant| describe_path("folders", grant.via_folders.iter().map(quote_id))),
        grant.filter(|grant| !grant.via_groups.is_empty()).and_then(|grant| {
            describe_path(
                "groups",
                [&grant.principal].into_iter().chain(&grant.via_groups).map(quote_id),
            )
        }),
        grant.and_then(|grant| grant.expires_at).map(|time| format!("expires at {time}")),
    ];
    lines.into_iter().flatten().map(|line| format!("\n{line}")).collect()
}

fn describe_path(kind: &str, ids: impl Iterator<Item = impl ToString>) -> Option<String> {
    let ids = Vec::from_iter(ids.map(|id| id.to_string()));
    (!ids.is_empty()).then(|| format!("through the {kind} {}", ids.join(", ")))
}

pub(crate) fn build_check_json(
    document: &Identifier,
    principal: &Principal,
    result: &CheckResult,
    required_role: Role,
    is_decision_only: bool,
) -> Value {
    let mut json = json!({
        "decision": result.decision.require_role(required_role).as_str(),
        "role": result.decision.role(),
        "document": document.as_str(),
        "principal": principal,
        "version": result.version,
        "shard": result.shard,
        "size": result.size,
        "nonce": hex::encode(result.nonce.0),
    });
    if let Value::Object(fields) = json!(Explanation::new(result, required_role)) {
        fields.into_iter().for_each(|(name, value)| json[name] = value);
    }
    if let (Value::Object(fields), true) = (&mut json, is_decision_only) {
        fields.remove("version");
        fields.extend([
            ("role".into(), Value::Null),
            ("sufficient_role".into(), json!(required_role)),
        ]);
    }
    json
}
