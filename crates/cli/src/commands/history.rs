//! `history`, which prints every write to one document, group or account.

use std::path::PathBuf;

use clap::Args;
use freshledger_audit::{Change, History, HistoryReader};
use freshledger_client::SavedHistory;
use freshledger_protocol::{ObjectKey, ObjectKind};
use freshledger_transport::{FileAccess, write_file_atomically};
use serde::Serialize;

use crate::change_row::format_change_row;
use crate::client_arguments::ClientArguments;
use crate::output::{Report, format_table, print_line};
use crate::output_spool::OutputSpool;
use crate::quoting::quote_id;
use crate::unknown_target::ReadTarget;
use crate::values::parse_document;

/// No JSON string holds this text, because its quotes would be escaped.
const ENTRIES_PREFIX: &str = r#""entries":["#;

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
    let mut output = HistoryOutput::new(object.kind, is_json);
    let summary = client.run_operation(async |client| {
        let mut reader = HistoryReader::open(client, object).await?;
        while let Some(page) = reader.read_page().await? {
            output.prepend_page(page, reader.is_complete())?;
        }
        Ok(reader.to_summary())
    })?;
    if !is_json && output.spool.is_empty() {
        return print_line(&empty_text).map(|_| Report::empty());
    }
    output.print_history("", &summary)
}

/// Prints what `saved` proves, with the nonce for which it is valid.
pub(crate) fn print_saved_history(saved: &SavedHistory, is_json: bool) -> anyhow::Result<Report> {
    #[derive(Serialize)]
    struct Summary<'a> {
        valid: bool,
        document: &'a str,
        nonce: &'a str,
        #[serde(flatten)]
        history: History,
    }
    let mut output = HistoryOutput::new(ObjectKind::Document, is_json);
    let (history, mut pages) = History::decode_pages(saved);
    while let Some(page) = pages.next() {
        output.prepend_page(page?, pages.len() == 0)?;
    }
    let (document, nonce) = (saved.document.as_str(), &hex::encode(saved.header_read.nonce().0));
    let (shard, size, quoted_id) = (history.shard, history.size, quote_id(document));
    let mut title =
        format!("valid: history of {quoted_id} (shard {shard}, size {size}, nonce {nonce})\n");
    if output.spool.is_empty() {
        title += &output.format_rows(&[], true);
    }
    output.print_history(&title, &Summary { valid: true, document, nonce, history })
}

/// The log yields the newest page first, and the output begins with the oldest.
struct HistoryOutput {
    spool: OutputSpool,
    kind: ObjectKind,
    is_json: bool,
}

impl HistoryOutput {
    fn new(kind: ObjectKind, is_json: bool) -> Self {
        Self { spool: OutputSpool::new(), kind, is_json }
    }

    /// `page` is newest first.
    fn prepend_page(&mut self, mut page: Vec<Change>, is_oldest: bool) -> anyhow::Result<()> {
        page.reverse();
        if !self.is_json {
            return self.spool.append_part(&self.format_rows(&page, is_oldest));
        }
        let mut json = serde_json::to_string(&page)?;
        json.pop();
        json.replace_range(..1, if is_oldest { "" } else { "," });
        self.spool.append_part(&json)
    }

    /// Aligns the columns of one page.
    fn format_rows(&self, changes: &[Change], has_header: bool) -> String {
        let header = format!("INDEX\tTIME\tCREDENTIAL\tOUTCOME\t{:?}\tCHANGES", self.kind);
        let header = has_header.then(|| header.to_uppercase());
        let mut rows = header.into_iter().chain(changes.iter().map(format_change_row));
        format_table(&rows.next().unwrap_or_default(), rows) + "\n"
    }

    /// Prints the pages after `title`, or as the `entries` of the JSON of `summary`, which has none.
    fn print_history(mut self, title: &str, summary: &impl Serialize) -> anyhow::Result<Report> {
        self.spool.reverse_parts();
        let json = serde_json::to_string(summary)? + "\n";
        let offset =
            json.find(ENTRIES_PREFIX).expect("a history has entries") + ENTRIES_PREFIX.len();
        let (prefix, suffix) = if self.is_json { json.split_at(offset) } else { (title, "") };
        self.spool.print_parts(prefix, suffix).map(|()| Report::empty())
    }
}
