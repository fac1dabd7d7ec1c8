//! `reconcile`: its arguments and its streamed output.

use std::io::{self, BufWriter, ErrorKind, Seek, Write};
use std::path::PathBuf;

use anyhow::{Context, bail};
use clap::Args;
use freshledger_audit::Reconciliation;
use serde::Serialize;
use tempfile::SpooledTempFile;

use super::cursor_output::save_cursor_after_output;
use super::reconcile_input::{DocumentReader, read_principals};
use crate::client_arguments::ClientArguments;
use crate::output::{Report, SPOOL_MEMORY_BYTES_MAX, print_diagnostic, print_line};
use crate::quoting::quote_ambiguous_id;

#[derive(Debug, Args)]
pub(crate) struct ReconcileArguments {
    /// The backup's documents, one id on each line; - is standard input
    file: PathBuf,
    /// The backup's cursor; also lists changed documents, groups and accounts
    #[arg(long, value_name = "CURSOR")]
    since: Option<PathBuf>,
    /// Report only these groups and accounts: one group:ID, user:ID or service:ID on each line
    #[arg(long, value_name = "FILE", requires = "since")]
    principals: Option<PathBuf>,
    /// Write the cursor that the application adopts once it has acted on the result
    #[arg(long, value_name = "CURSOR", requires = "since")]
    save: Option<PathBuf>,
    /// State that FILE is right, so that --save also accepts an empty list or unknown ids
    #[arg(long, requires = "save")]
    assume_complete: bool,
    #[command(flatten)]
    client: ClientArguments,
}

pub(crate) fn run_reconcile(
    arguments: &ReconcileArguments,
    is_json: bool,
) -> anyhow::Result<Report> {
    let since = arguments.client.load_cursor(arguments.since.as_deref())?;
    arguments.client.validate_output_path(arguments.save.as_deref())?;
    let principals = arguments.principals.as_deref().map(read_principals).transpose()?;
    let mut documents = DocumentReader::open(&arguments.file)?;
    let mut output = Output::new(is_json, since.is_some());
    let reconciliation = arguments.client.run_parallel_operation(async |client| {
        let mut reconciliation = Reconciliation::begin(client, since.as_ref()).await?;
        if arguments.assume_complete || arguments.save.is_none() {
            reconciliation.assume_complete_list();
        }
        principals.map(|principals| reconciliation.limit_principals(principals)).transpose()?;
        report_documents(&mut reconciliation, &mut documents, &mut output).await?;
        while since.is_some()
            && let Some(changes) = reconciliation.read_principal_changes().await?
        {
            output.append_ids("changed_groups", &changes.changed_groups)?;
            output.append_ids("deleted_accounts", &changes.deleted_accounts)?;
            output.append_ids("suspended_accounts", &changes.suspended_accounts)?;
            output.append_ids("resumed_accounts", &changes.resumed_accounts)?;
        }
        reconciliation.flush_heads().await?;
        Ok(reconciliation)
    })?;
    if let (Some(_), Err(cause)) = (&arguments.save, reconciliation.check_completeness()) {
        bail!(
            "no cursor is saved, because it could skip a change: {cause}; correct {:?}, or pass \
             --assume-complete if it lists every document of the backup",
            arguments.file
        );
    }
    let Output { document_count, unknown_count, .. } = output;
    if document_count == 0 {
        print_diagnostic(&format!("warning: {:?} lists no document", arguments.file));
    } else if unknown_count > 0 {
        print_diagnostic(&format!(
            "warning: the ledger has no record of {unknown_count} of the {document_count} ids, \
             which count as active; ids are compared byte for byte"
        ));
    }
    let is_written = output.finish_output()?;
    if let Some(path) = &arguments.save {
        save_cursor_after_output(path, reconciliation.cursor(), is_written)?;
    }
    Ok(Report::empty())
}

async fn report_documents(
    reconciliation: &mut Reconciliation,
    documents: &mut DocumentReader,
    output: &mut Output,
) -> anyhow::Result<()> {
    while let Some(batch) = documents.read_batch(reconciliation).await? {
        let changes = reconciliation.reconcile_documents(&batch).await?;
        reconciliation.flush_heads().await?;
        output.document_count += batch.len() as u64;
        output.unknown_count += changes.unknown_count;
        output.append_ids("deleted", &changes.deleted)?;
        output.append_ids("trashed", &changes.trashed)?;
        output.append_ids("changed", &changes.changed.unwrap_or_default())?;
    }
    Ok(reconciliation.flush_heads().await?)
}

/// Prints text at once. JSON is one object, so its lists are spooled until all are complete.
struct Output {
    /// Empty for text.
    json_lists: Vec<JsonList>,
    is_open: bool,
    document_count: u64,
    unknown_count: u64,
}

struct JsonList {
    name: &'static str,
    elements: BufWriter<SpooledTempFile>,
    is_empty: bool,
}

impl Output {
    fn new(is_json: bool, has_cursor: bool) -> Self {
        let names: &[_] = match (is_json, has_cursor) {
            (false, _) => &[],
            (true, false) => &["deleted", "trashed"],
            (true, true) => &[
                "deleted",
                "trashed",
                "changed",
                "changed_groups",
                "deleted_accounts",
                "suspended_accounts",
                "resumed_accounts",
            ],
        };
        let json_lists = names.iter().map(|name| {
            let elements = BufWriter::new(SpooledTempFile::new(SPOOL_MEMORY_BYTES_MAX));
            JsonList { name, elements, is_empty: true }
        });
        Self {
            json_lists: json_lists.collect(),
            is_open: true,
            document_count: 0,
            unknown_count: 0,
        }
    }

    fn append_ids(
        &mut self,
        name: &str,
        ids: &[impl Serialize + std::fmt::Display],
    ) -> anyhow::Result<()> {
        if let Some(list) = self.json_lists.iter_mut().find(|list| list.name == name) {
            let result = ids.iter().try_for_each(|id| list.append_element(id));
            return result.context("cannot write a temporary file under TMPDIR");
        }
        let lines =
            Vec::from_iter(ids.iter().map(|id| format!("{name}\t{}", quote_ambiguous_id(id))));
        self.is_open &= lines.is_empty() || print_line(&lines.join("\n"))?;
        Ok(())
    }

    /// Returns `false` if the reader closed standard output before the end.
    fn finish_output(self) -> anyhow::Result<bool> {
        if self.json_lists.is_empty() {
            return Ok(self.is_open);
        }
        match self.write_json(&mut io::stdout().lock()) {
            Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(false),
            result => result.map(|()| true).context("cannot write the result"),
        }
    }

    /// Ids hold no control character, so JSON's own escaping is enough for a terminal.
    fn write_json(self, writer: &mut impl Write) -> io::Result<()> {
        let Self { json_lists, document_count, unknown_count, .. } = self;
        write!(writer, "{{")?;
        for list in json_lists {
            let mut elements = list.elements.into_inner()?;
            elements.rewind()?;
            write!(writer, "\"{}\":[", list.name)?;
            io::copy(&mut elements, writer)?;
            write!(writer, "],")?;
        }
        writeln!(writer, "\"document_count\":{document_count},\"unknown_count\":{unknown_count}}}")
    }
}

impl JsonList {
    fn append_element(&mut self, element: &impl Serialize) -> io::Result<()> {
        if !std::mem::take(&mut self.is_empty) {
            self.elements.write_all(b",")?;
        }
        Ok(serde_json::to_writer(&mut self.elements, element)?)
    }
}
