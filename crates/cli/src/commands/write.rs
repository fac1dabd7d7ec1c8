//! The commands that write a document or an account.

use std::str::FromStr;

use clap::Args;
use freshledger_client::{Receipt, WriteRequest};
use freshledger_protocol::{DocumentChange, Identifier, Principal, UnixTime, Version, WriteBody};
use serde_json::json;

use crate::client_arguments::{ActorArgument, ClientArguments};
use crate::output::Report;
use crate::unknown_target::describe_write_target;
use crate::values::{parse_document, parse_expiry};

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
    /// End the grant at an RFC 3339 time, or after a duration such as 30d; by default it has no end
    #[arg(long, value_name = "WHEN", value_parser = parse_expiry)]
    expires: Option<UnixTime>,
}

#[derive(Debug, Args)]
pub(crate) struct SetParentArguments {
    #[command(flatten)]
    write: DocumentWriteArguments,
    /// The parent's id
    parent: String,
}

#[derive(Debug, Args)]
pub(crate) struct RevokeArguments {
    #[command(flatten)]
    write: DocumentWriteArguments,
    /// user:ID, service:ID, group:ID, anyone, or a link by its token or its listed hash
    principal: String,
}

#[derive(Debug, Args)]
pub(crate) struct AccountWriteArguments {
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
    #[command(flatten)]
    actor: ActorArgument,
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
    let change = DocumentChange::for_grant(principal, arguments.role.parse()?, arguments.expires);
    change_document(&arguments.write, change)
}

pub(crate) fn run_set_parent(arguments: &SetParentArguments) -> anyhow::Result<Report> {
    let parent = Identifier::parse("parent", &arguments.parent)?;
    change_document(&arguments.write, DocumentChange::for_parent(Some(parent)))
}

pub(crate) fn run_revoke(arguments: &RevokeArguments) -> anyhow::Result<Report> {
    let principal = Principal::parse_listed(&arguments.principal)?;
    change_document(&arguments.write, DocumentChange::Revoke(principal))
}

pub(crate) fn change_account(
    arguments: &AccountWriteArguments,
    build_body: fn(Principal) -> WriteBody,
) -> anyhow::Result<Report> {
    let body = build_body(Principal::parse_account(&arguments.principal)?);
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
            let client = condition.actor.build_client(client)?;
            let client = if condition.exact_ids { client.with_exact_ids() } else { client };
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
