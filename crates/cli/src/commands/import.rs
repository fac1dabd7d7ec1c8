//! `import`: its arguments, progress bar and summary.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::anyhow;
use clap::Args;
use freshledger_import::{
    ColumnMapping, ConflictPolicy, ImportError, ImportOptions, InputRules, Progress, Summary,
    TableFormat, prepare_import,
};
use indicatif::{ProgressBar, ProgressStyle};

use crate::client_arguments::{ActorArgument, ClientArguments};
use crate::exit::{ExitStatus, LateFailure};
use crate::output::Report;
use crate::values::parse_keyword;

const REDRAW_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, Args)]
pub(crate) struct ImportArguments {
    /// CSV or JSON Lines with document,principal,role[,expires_at] or group,principal[,expires_at]
    /// or document,parent,status[,no_inherit] or document,blocked or account,status; - is standard input
    file: PathBuf,
    /// How a table is written: csv, or text for the backslash escapes of PostgreSQL's COPY
    #[arg(long, value_parser = parse_keyword::<TableFormat>)]
    format: Option<TableFormat>,
    /// The columns of a table without a header, such as document,title,principal,role
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    columns: Vec<String>,
    /// The file's own names of the import's columns or keys, such as document=id,parent=folder_id
    #[arg(long, value_name = "NAME=COLUMN", value_delimiter = ',')]
    map_column: Vec<ColumnMapping>,
    /// Accept values in these other columns or keys; their rows are imported whatever they hold
    #[arg(long, value_name = "NAMES")]
    ignore_column: Vec<String>,
    /// Accept ids that look damaged, such as 1.2E+17, NULL or one with an invisible character
    #[arg(long)]
    verbatim_ids: bool,
    /// If rows disagree on a role, expiry, parent or status: reject, last or highest
    #[arg(long, value_name = "POLICY", default_value = "reject", value_parser = parse_keyword::<ConflictPolicy>)]
    on_conflict: ConflictPolicy,
    /// Overwrite the changes before this cursor, revocations too; by default all are kept
    #[arg(long, value_name = "CURSOR")]
    since: Option<PathBuf>,
    /// Validate the file and count what would be imported and skipped, but write nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    actor: ActorArgument,
    #[command(flatten)]
    client: ClientArguments,
}

pub(crate) fn run_import(arguments: &ImportArguments) -> anyhow::Result<Report> {
    let (file, actor) = (&arguments.file, arguments.actor.parse_actor()?);
    let options = ImportOptions {
        path: file.clone(),
        rules: InputRules {
            ignored_columns: arguments.ignore_column.clone(),
            has_verbatim_ids: arguments.verbatim_ids,
            format: arguments.format,
            columns: arguments.columns.clone(),
            mappings: arguments.map_column.clone(),
        },
        conflict_policy: arguments.on_conflict,
        since: arguments.client.load_cursor(arguments.since.as_deref())?,
    };
    let progress = Arc::new(Progress::default());
    let import_file = async |client: &_| {
        let describe_failure =
            |error| convert_error(error).context(format!("nothing was imported from {file:?}"));
        let import = prepare_import(client, &options, &progress).await.map_err(describe_failure)?;
        if arguments.dry_run {
            let summary = import.preview_rows(client).await.map_err(describe_failure)?;
            return Ok(build_report("dry run, would import", &summary));
        }
        let summary =
            import.with_actor(actor.clone()).write_rows(client).await.map_err(|error| {
                let message = "the import is incomplete; repeat the command to resume it";
                match progress.may_have_written.load(Ordering::Relaxed) {
                    true => convert_error(error).context(LateFailure(message)),
                    false => convert_error(error).context(message),
                }
            })?;
        Ok(build_report("imported", &summary))
    };
    arguments.client.run_parallel_operation(async |client| {
        tokio::select! {
            result = import_file(client) => result,
            never = draw_progress(&progress) => match never {},
        }
    })
}

/// Unwraps a client's error, which decides the exit code.
fn convert_error(error: ImportError) -> anyhow::Error {
    match error {
        ImportError::Client(error) => anyhow!(error),
        ImportError::UnavailableTitle { ref cause, .. } => {
            anyhow!(cause.clone()).context(error.to_string())
        }
        error => anyhow!(error),
    }
}

/// Draws on standard error if that is a terminal. Dropping the future clears the bar.
async fn draw_progress(progress: &Progress) -> std::convert::Infallible {
    let build_style =
        |template| ProgressStyle::with_template(template).expect("the template is valid");
    let bar =
        ProgressBar::no_length().with_style(build_style("{spinner} validating: {human_pos} rows"));
    loop {
        tokio::time::sleep(REDRAW_INTERVAL).await;
        let Some(total_row_count) = progress.total_row_count.get() else {
            bar.set_position(progress.read_row_count.load(Ordering::Relaxed));
            continue;
        };
        if bar.length().is_none() {
            bar.reset();
            bar.set_length(*total_row_count);
            bar.set_style(build_style(
                "importing {wide_bar} {human_pos}/{human_len} rows, {eta} left",
            ));
        }
        bar.set_position(progress.finished_row_count.load(Ordering::Relaxed));
    }
}

fn build_report(imported_label: &str, summary: &Summary) -> Report {
    let mut text = format!("{imported_label}: {}", summary.imported_count);
    for (label, row_count, lines) in [
        ("already imported", summary.already_imported_count, &[][..]),
        ("unchanged, no parent or active", summary.unchanged_count, &[]),
        ("skipped, document deleted", summary.deleted_document_count, &[]),
        (
            "skipped, revoked or set differently in the ledger",
            summary.superseded_count,
            &summary.superseded_lines,
        ),
        (
            "skipped, emptied by revoke-all or remove-all",
            summary.emptied_object_count,
            &summary.emptied_object_lines,
        ),
        (
            "rejected, too many group grants or ancestors, a cycle, or the deletion of a document \
             that the file keeps",
            summary.rejected_count - summary.withheld_count,
            &summary.rejected_lines,
        ),
        (
            "withheld, unsafe after a rejected or skipped row, or without a safe order of moves; correct \
             any rejected lines, remove skipped narrowings and skipped moves or apply them with --since, \
             or move the lower documents with set-parent, and repeat the command",
            summary.withheld_count,
            &[],
        ),
    ] {
        if row_count > 0 {
            text += &format!("\n{label}: {row_count}");
        }
        if !lines.is_empty() {
            text += &format!(", first lines: {lines:?}");
        }
    }
    if !summary.title_lines.is_empty() {
        text += &format!("\nskipped as titles, lines: {:?}", summary.title_lines);
    }
    let status =
        if summary.rejected_count == 0 { ExitStatus::Success } else { ExitStatus::Rejected };
    Report::new(text, summary).with_status(status)
}
