//! `history`, which prints every write to one document, group or account.

use std::path::PathBuf;

use clap::Args;
use freshledger_audit::{History, read_history};
use freshledger_client::SavedHistory;
use freshledger_protocol::{ObjectKey, ObjectKind};
use freshledger_transport::{FileAccess, write_file_atomically};
use serde::Serialize;

use crate::change_row::format_change_row;
use crate::client_arguments::ClientArguments;
use crate::output::{Report, format_table, print_line};
use crate::quoting::quote_id;
use crate::unknown_target::ReadTarget;
use crate::values::parse_document;

#[derive(Debug, Args)]
pub(crate) struct HistoryArguments {
    /// The document's id
    document: String,
    /// Write the proofs of inclusion and completeness to FILE, for `verify`
    #[arg(long, value_name = "FILE")]
    save_proof: Option<PathBuf>,
    #[command(flatten)]
    client: ClientArguments,
}

pub(crate) fn run_history(arguments: &HistoryArguments, is_json: bool) -> anyhow::Result<Report> {
    let document = parse_document(&arguments.document)?;
    if let Some(path) = &arguments.save_proof {
        arguments.client.validate_output_path(Some(path))?;
        let saved = arguments.client.run_operation(async |client| {
            Ok(client.with_bulk_priority().read_history_with_proof(&document).await?)
        })?;
        write_file_atomically(path, saved.to_json().as_bytes(), FileAccess::Private)?;
        return print_saved_history(&saved, is_json);
    }
    let (_, empty_text) = ReadTarget::Document(&document).describe_unknown();
    print_history(&arguments.client, ObjectKey::for_document(&document), empty_text, is_json)
}

/// Prints the history of `object`, or `empty_text` if it has none.
pub(crate) fn print_history(
    client: &ClientArguments,
    object: ObjectKey,
    empty_text: String,
    is_json: bool,
) -> anyhow::Result<Report> {
    let history = client.run_operation(async |client| Ok(read_history(client, object).await?))?;
    // A report holds both formats, which would multiply the memory of a long history.
    let text = if is_json {
        serde_json::to_string(&history)?
    } else if history.entries.is_empty() {
        empty_text
    } else {
        format_history(&history, object.kind)
    };
    print_line(&text).map(|_| Report::empty())
}

/// Prints what `saved` proves, with the nonce for which it is valid.
pub(crate) fn print_saved_history(saved: &SavedHistory, is_json: bool) -> anyhow::Result<Report> {
    #[derive(Serialize)]
    struct Output<'a> {
        valid: bool,
        document: &'a str,
        nonce: &'a str,
        #[serde(flatten)]
        history: &'a History,
    }
    let history = &History::from_saved(saved)?;
    let (document, nonce) = (saved.document.as_str(), &hex::encode(saved.header_read.nonce().0));
    let text = if is_json {
        serde_json::to_string(&Output { valid: true, document, nonce, history })?
    } else {
        let (shard, size, table) =
            (history.shard, history.size, format_history(history, ObjectKind::Document));
        let document = quote_id(document);
        format!("valid: history of {document} (shard {shard}, size {size}, nonce {nonce})\n{table}")
    };
    print_line(&text).map(|_| Report::empty())
}

fn format_history(history: &History, kind: ObjectKind) -> String {
    let header = format!("INDEX\tTIME\tCREDENTIAL\tOUTCOME\t{kind:?}\tCHANGES").to_uppercase();
    format_table(&header, history.entries.iter().map(format_change_row))
}
