//! The commands that write a document or an account.

use std::str::FromStr;

use clap::Args;
use freshledger_client::{Client, DeletionPolicy, ParsedExpiry, Receipt, WriteRequest};
use freshledger_protocol::{
    DocumentChange, Identifier, InputError, ObjectKey, ObjectStatus, Principal, Version, WriteBody,
};
use serde_json::json;

use crate::client_arguments::{ActorArgument, ClientArguments, RoleArgument};
use crate::output::{Report, print_diagnostic};
use crate::quoting::quote_id;
use crate::unknown_target::describe_write_target;
use crate::values::{parse_document, parse_expiry};

#[derive(Debug, Args)]
pub(crate) struct DocumentWriteArguments {
    /// The document's id
    document: String,
    #[command(flatten)]
    condition: WriteCondition,
    #[command(flatten)]
    role: RoleArgument,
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
    expires: Option<ParsedExpiry>,
}

#[derive(Debug, Args)]
pub(crate) struct MoveArguments {
    #[command(flatten)]
    write: DocumentWriteArguments,
    /// Move although an old or new ancestor is deleted, as after a restore; needs --config admin.toml
    #[arg(long)]
    override_deletion: bool,
    /// Restrict the document: it inherits none of its ancestors' grants, but still their blocks, trash and deletion
    #[arg(long)]
    no_inherit: bool,
    /// End the document's restriction, which a move otherwise keeps
    #[arg(long, conflicts_with = "no_inherit")]
    inherit: bool,
}

#[derive(Debug, Args)]
pub(crate) struct SetParentArguments {
    #[command(flatten)]
    source: MoveArguments,
    /// The parent's id
    parent: String,
}

#[derive(Debug, Args)]
pub(crate) struct BlockArguments {
    #[command(flatten)]
    write: DocumentWriteArguments,
    /// user:ID or service:ID
    principal: String,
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
    let (write, expiry) = (&arguments.write, arguments.expires);
    let change =
        DocumentChange::for_grant(principal, arguments.role.parse()?, expiry.map(|it| it.time));
    submit_document_write(
        write,
        build_request(build_body(write, change)?, expiry),
        DeletionPolicy::default(),
    )
}

pub(crate) fn run_set_parent(arguments: &SetParentArguments) -> anyhow::Result<Report> {
    let parent = Identifier::parse("parent", &arguments.parent)?;
    move_document(&arguments.source, Some(parent))
}

pub(crate) fn move_document(
    arguments: &MoveArguments,
    parent: Option<Identifier>,
) -> anyhow::Result<Report> {
    let policy = match arguments.override_deletion {
        true => DeletionPolicy::Override,
        false => DeletionPolicy::default(),
    };
    let body =
        build_body(&arguments.write, DocumentChange::for_move(parent, arguments.no_inherit))?;
    let request = WriteRequest::from(body);
    let request = if arguments.inherit { request.lift_restriction() } else { request };
    submit_document_write(&arguments.write, request, policy)
}

pub(crate) fn run_revoke(arguments: &RevokeArguments) -> anyhow::Result<Report> {
    let principal = Principal::parse_listed(&arguments.principal)?;
    change_document(&arguments.write, DocumentChange::Revoke(principal))
}

pub(crate) fn change_block(
    arguments: &BlockArguments,
    build_change: fn(Principal) -> DocumentChange,
) -> anyhow::Result<Report> {
    change_document(&arguments.write, build_change(Principal::parse_account(&arguments.principal)?))
}

pub(crate) fn change_account(
    arguments: &AccountWriteArguments,
    build_body: fn(Principal) -> WriteBody,
) -> anyhow::Result<Report> {
    let body = build_body(Principal::parse_account(&arguments.principal)?);
    submit_write(&arguments.client, &arguments.condition, body, None)
}

pub(crate) fn change_document(
    arguments: &DocumentWriteArguments,
    change: DocumentChange,
) -> anyhow::Result<Report> {
    let request = build_body(arguments, change)?.into();
    submit_document_write(arguments, request, DeletionPolicy::default())
}

fn build_body(
    arguments: &DocumentWriteArguments,
    change: DocumentChange,
) -> anyhow::Result<WriteBody> {
    Ok(WriteBody::Document {
        document: parse_document(&arguments.document)?,
        changes: vec![change],
    })
}

/// `expiry` is that of the only change in `body`.
fn build_request(body: WriteBody, expiry: Option<ParsedExpiry>) -> WriteRequest {
    let relative_expiry = expiry.and_then(|expiry| Some((0, expiry.duration?)));
    WriteRequest::from(body).with_relative_expiries(relative_expiry)
}

fn submit_document_write(
    DocumentWriteArguments { condition, role, client, .. }: &DocumentWriteArguments,
    request: WriteRequest,
    deletion_policy: DeletionPolicy,
) -> anyhow::Result<Report> {
    let configure_client =
        |client: Client| role.build_client(&client.with_deletion_policy(deletion_policy));
    submit_with_client(client, condition, request, configure_client)
}

/// `expiry` is that of the only change in `body`.
pub(crate) fn submit_write(
    client: &ClientArguments,
    condition: &WriteCondition,
    body: WriteBody,
    expiry: Option<ParsedExpiry>,
) -> anyhow::Result<Report> {
    submit_with_client(client, condition, build_request(body, expiry), Ok)
}

fn submit_with_client(
    client: &ClientArguments,
    condition: &WriteCondition,
    mut request: WriteRequest,
    configure_client: impl FnOnce(Client) -> Result<Client, InputError>,
) -> anyhow::Result<Report> {
    let body = request.body().clone();
    if let Some(ExpectedVersion(version)) = condition.if_version {
        request = request.if_version(version);
    }
    let (Receipt { shard, leaf_index, size, is_changed, target }, warning) =
        client.run_operation(async |client| {
            let client = configure_client(condition.actor.build_client(client)?)?;
            let client = if condition.exact_ids { client.with_exact_ids() } else { client };
            let receipt = client.write(request).await?;
            Ok((receipt, find_parent_warning(&client, &body).await))
        })?;
    if let Some(warning) = warning {
        print_diagnostic(&format!("warning: {warning}"));
    }
    let text = if is_changed {
        format!("saved (shard {shard}, version {leaf_index})")
    } else {
        format!("saved, no change (shard {shard}, leaf {leaf_index})")
    };
    let json =
        json!({ "changed": is_changed, "shard": shard, "leaf_index": leaf_index, "size": size });
    Ok(Report::new(text, json).with_target(target, describe_write_target(&body, target)))
}

/// After a move or an untrash, describes a parent that is unknown, trashed or deleted. The write has
/// succeeded, so a failed read only omits the warning.
async fn find_parent_warning(client: &Client, body: &WriteBody) -> Option<String> {
    let WriteBody::Document { document, changes } = body else { return None };
    let read_summary = async |id| client.read_summary(ObjectKey::for_document(id)).await.ok();
    let parent = match &changes[..] {
        [DocumentChange::SetParent(parent) | DocumentChange::SetRestrictedParent(parent)] => {
            parent.document.clone()
        }
        [DocumentChange::Untrash] => read_summary(document).await?.parent?,
        _ => return None,
    };
    let summary = read_summary(&parent).await?;
    let state = match (summary.status, summary.version) {
        (ObjectStatus::Deleted, _) => "is deleted, so checks report the document as deleted",
        (ObjectStatus::Trashed, _) => "is in the trash, and so is the document",
        (_, None) => "has no record in the ledger yet",
        _ => return None,
    };
    Some(format!("the parent {} {state}", quote_id(&parent)))
}
