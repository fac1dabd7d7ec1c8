//! The commands that read listings, statuses and heads.

use std::path::PathBuf;

use clap::Args;
use freshledger_client::{ObjectSummary, save_cursor};
use freshledger_protocol::{Head, ObjectKey, Principal};
use serde_json::json;

use super::history::print_history;
use super::listing::run_listing;
use crate::client_arguments::ClientArguments;
use crate::output::{Report, format_table, format_value};
use crate::quoting::quote_id;
use crate::unknown_target::ReadTarget;
use crate::values::parse_document;

#[derive(Debug, Args)]
pub(crate) struct DocumentArguments {
    /// The document's id
    document: String,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(Debug, Args)]
pub(crate) struct AccountArguments {
    /// user:ID or service:ID
    principal: String,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(Debug, Args)]
pub(crate) struct HeadsArguments {
    /// Also write the heads to a cursor file, which the application backs up with its data
    #[arg(long, value_name = "CURSOR")]
    save: Option<PathBuf>,
    #[command(flatten)]
    client: ClientArguments,
}

pub(crate) fn run_acl(
    DocumentArguments { document, client }: &DocumentArguments,
    is_json: bool,
) -> anyhow::Result<Report> {
    run_listing(client, ReadTarget::Document(&parse_document(document)?), is_json)
}

pub(crate) fn run_document_status(arguments: &DocumentArguments) -> anyhow::Result<Report> {
    let document = parse_document(&arguments.document)?;
    let summary = read_summary(&arguments.client, ObjectKey::for_document(&document))?;
    Ok(build_status_report(summary.clone())
        .with_read_target(ReadTarget::Document(&document), summary.version))
}

pub(crate) fn run_account_status(arguments: &AccountArguments) -> anyhow::Result<Report> {
    let account = Principal::parse_account(&arguments.principal)?;
    read_summary(&arguments.client, ObjectKey::for_account(&account)).map(build_status_report)
}

fn read_summary(client: &ClientArguments, object: ObjectKey) -> anyhow::Result<ObjectSummary> {
    client.run_operation(async |client| Ok(client.read_summary(object).await?))
}

fn build_status_report(summary: ObjectSummary) -> Report {
    let (status, version) = (format_value(summary.status), format_value(summary.version));
    let mut text = format!("{status} (shard {}, version {version})", summary.shard);
    if let Some(parent) = &summary.parent {
        text += &format!("\nparent: {}", quote_id(parent));
        text += if summary.no_inherit { " (no-inherit)" } else { "" };
    } else if summary.no_inherit {
        text += "\nno parent (no-inherit)";
    }
    if let Some(ancestor) = &summary.ancestor {
        text += &format!("\nthe ancestor {} is {status}", quote_id(ancestor));
    }
    Report::new(text, summary)
}

pub(crate) fn run_heads(
    HeadsArguments { save, client }: &HeadsArguments,
) -> anyhow::Result<Report> {
    client.validate_output_path(save.as_deref())?;
    let cursor = client.run_operation(async |client| Ok(client.fetch_heads().await?))?;
    if let Some(path) = save {
        save_cursor(path, &cursor)?;
    }
    let heads: Vec<_> = cursor.heads().iter().map(|head| head.head()).collect();
    let rows = heads.iter().map(|Head { shard, epoch, size, log_root, .. }| {
        format!("{shard}\t{epoch}\t{size}\t{}", hex::encode(log_root))
    });
    Ok(Report::new(format_table("SHARD\tEPOCH\tSIZE\tLOG ROOT", rows), json!({ "heads": heads })))
}

pub(crate) fn run_account_history(
    arguments: &AccountArguments,
    is_json: bool,
) -> anyhow::Result<Report> {
    let object = ObjectKey::for_account(&Principal::parse_account(&arguments.principal)?);
    let empty_text = "the account was never suspended or deleted".to_owned();
    print_history(&arguments.client, object, empty_text, is_json)
}
