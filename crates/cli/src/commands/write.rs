//! The commands that write a document or an account.

use std::str::FromStr;

use clap::Args;
use freshledger_client::{Receipt, WriteRequest};
use freshledger_protocol::{DocumentChange, Principal, Version, WriteBody};
use serde_json::json;

use crate::client_arguments::ClientArguments;
use crate::output::Report;
use crate::unknown_target::describe_write_target;
use crate::values::parse_document;

#[derive(Debug, Args)]
pub(crate) struct DocumentWriteArguments {
    /// The document's id
    document: String,
    #[command(flatten)]
    condition: WriteCondition,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(Debug, Args)]
pub(crate) struct GrantArguments {
    #[command(flatten)]
    write: DocumentWriteArguments,
    /// user:ID, service:ID, group:ID, link:TOKEN or anyone
    principal: String,
    /// viewer, commenter, editor or owner
    role: String,
}

#[derive(Debug, Args)]
pub(crate) struct RevokeArguments {
    #[command(flatten)]
    write: DocumentWriteArguments,
    /// user:ID, service:ID, group:ID, anyone, or a link by its token or its listed hash
    principal: String,
}

#[derive(Debug, Args)]
pub(crate) struct DeleteAccountArguments {
    /// user:ID or service:ID
    principal: String,
    #[command(flatten)]
    condition: WriteCondition,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(Debug, Args)]
pub(crate) struct WriteCondition {
    /// Write only if the object has this version; `none` means that it was never changed
    #[arg(long, value_name = "VERSION")]
    if_version: Option<ExpectedVersion>,
    /// Narrow an id with outer whitespace or invisible characters even if the ledger does not know it
    #[arg(long)]
    exact_ids: bool,
}

#[derive(Debug, Clone, Copy)]
struct ExpectedVersion(Version);

impl FromStr for ExpectedVersion {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            // `null` is what a script reads from the JSON output.
            "none" | "null" => Ok(Self(None)),
            _ => text.parse().map(Some).map(Self).map_err(|_| "expected a number or none"),
        }
    }
}

pub(crate) fn run_grant(arguments: &GrantArguments) -> anyhow::Result<Report> {
    let principal = Principal::parse_listed(&arguments.principal)?;
    change_document(&arguments.write, DocumentChange::Grant(principal, arguments.role.parse()?))
}

pub(crate) fn run_revoke(arguments: &RevokeArguments) -> anyhow::Result<Report> {
    let principal = Principal::parse_listed(&arguments.principal)?;
    change_document(&arguments.write, DocumentChange::Revoke(principal))
}

pub(crate) fn run_delete_account(arguments: &DeleteAccountArguments) -> anyhow::Result<Report> {
    let body = WriteBody::DeleteAccount(Principal::parse_account(&arguments.principal)?);
    submit_write(&arguments.client, &arguments.condition, body)
}

pub(crate) fn change_document(
    arguments: &DocumentWriteArguments,
    change: DocumentChange,
) -> anyhow::Result<Report> {
    let document = parse_document(&arguments.document)?;
    let body = WriteBody::Document { document, changes: vec![change] };
    submit_write(&arguments.client, &arguments.condition, body)
}

pub(crate) fn submit_write(
    client: &ClientArguments,
    condition: &WriteCondition,
    body: WriteBody,
) -> anyhow::Result<Report> {
    let mut request = WriteRequest::from(body.clone());
    if let Some(ExpectedVersion(version)) = condition.if_version {
        request = request.if_version(version);
    }
    let Receipt { shard, leaf_index, size, is_changed, target } =
        client.run_operation(async |client| {
            let client = if condition.exact_ids { client.with_exact_ids() } else { client.clone() };
            Ok(client.write(request).await?)
        })?;
    let text = if is_changed {
        format!("saved (shard {shard}, version {leaf_index})")
    } else {
        format!("saved, no change (shard {shard}, leaf {leaf_index})")
    };
    let json =
        json!({ "changed": is_changed, "shard": shard, "leaf_index": leaf_index, "size": size });
    Ok(Report::new(text, json).with_target(target, describe_write_target(&body, target)))
}
