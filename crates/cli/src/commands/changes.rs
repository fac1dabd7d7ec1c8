//! `changes` and `history`, which print leaves of the log.

use std::fmt::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Context;
use clap::Args;
use freshledger_audit::{Change, ChangeFeed, ChangeFilter, read_history};
use freshledger_client::{Client, Error, save_cursor};
use freshledger_protocol::{
    DocumentChange, GroupChange, LeafContent, ObjectKey, Outcome, WriteBody,
};
use serde_json::{Value, json};

use crate::client_arguments::ClientArguments;
use crate::output::{Report, format_table, format_value, print_diagnostic, print_line};
use crate::values::{parse_document, parse_duration};

/// The shortest time between two printed cursors while the feed catches up.
const CURSOR_INTERVAL: Duration = Duration::from_secs(1);
/// The end of the year 9999, after which a time has no RFC 3339 form.
const TIMESTAMP_MS_MAX: u64 = 253_402_300_799_999;

#[derive(Debug, Args)]
pub(crate) struct ChangesArguments {
    /// Start after this cursor, instead of at the beginning of the log
    #[arg(long, value_name = "CURSOR")]
    since: Option<PathBuf>,
    /// After the last change, write the cursor to continue from
    #[arg(long, value_name = "CURSOR", conflicts_with = "follow")]
    save: Option<PathBuf>,
    /// Keep printing new changes, also across outages
    #[arg(long)]
    follow: bool,
    /// The pause between two polls of --follow
    #[arg(long, default_value = "200ms", requires = "follow", value_parser = parse_duration)]
    interval: Duration,
    /// Print {"cursor": ...} lines; save one after handling the lines before it
    #[arg(long)]
    print_cursors: bool,
    /// Also print rejected and unchanged writes, and membership changes
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(Debug, Args)]
pub(crate) struct HistoryArguments {
    /// The document's id
    document: String,
    #[command(flatten)]
    client: ClientArguments,
}

pub(crate) fn run_changes(arguments: &ChangesArguments, is_json: bool) -> anyhow::Result<Report> {
    let since = arguments.client.load_cursor(arguments.since.as_deref())?;
    arguments.client.validate_output_path(arguments.save.as_deref())?;
    let filter = if arguments.all { ChangeFilter::All } else { ChangeFilter::Effective };
    let cursor = arguments.client.run_parallel_operation(async |client| {
        let feed = ChangeFeed::open(client, since.as_ref(), filter).await?;
        let mut printer = FeedPrinter { arguments, is_json, client, feed, printed_size: None };
        let is_open = if arguments.follow {
            printer.follow_feed().await.map(|()| false)?
        } else {
            printer.print_pass().await?
        };
        Ok(is_open.then(|| printer.feed.cursor().clone()))
    })?;
    if let Some(path) = &arguments.save {
        save_cursor(path, &cursor.context("standard output closed early, so no cursor is saved")?)?;
    }
    Ok(Report::empty())
}

/// Its methods return `false` once the reader has closed standard output.
struct FeedPrinter<'a> {
    arguments: &'a ChangesArguments,
    is_json: bool,
    client: &'a Client,
    feed: ChangeFeed,
    /// The sum of the sizes in the last printed cursor.
    printed_size: Option<u64>,
}

impl FeedPrinter<'_> {
    async fn follow_feed(&mut self) -> anyhow::Result<()> {
        let mut is_available = true;
        loop {
            match self.print_pass().await {
                Ok(false) => return Ok(()),
                Ok(true) => is_available = true,
                Err(error) if matches!(error.downcast_ref(), Some(Error::Unavailable(_))) => {
                    if std::mem::take(&mut is_available) {
                        print_diagnostic(&format!("warning: {error}; retrying"));
                    }
                }
                Err(error) => return Err(error),
            }
            tokio::time::sleep(self.arguments.interval).await;
        }
    }

    async fn print_pass(&mut self) -> anyhow::Result<bool> {
        self.feed.refresh_target().await?;
        // Every printed leaf is below the target, so later heads need not be stored first.
        self.client.flush().await?;
        let mut cursor_time = Instant::now();
        while let Some(changes) = self.feed.read_changes().await? {
            let lines = Vec::from_iter(changes.iter().map(|change| self.format_change(change)));
            if !lines.is_empty() && !print_line(&lines.join("\n"))? {
                return Ok(false);
            }
            if cursor_time.elapsed() >= CURSOR_INTERVAL {
                cursor_time = Instant::now();
                self.print_cursor()?;
            }
        }
        self.print_cursor()
    }

    fn format_change(&self, change: &Change) -> String {
        if self.is_json {
            return serde_json::to_string(change).expect("every key is a string");
        }
        format!("{}\t{}", change.shard, format_row(change))
    }

    fn print_cursor(&mut self) -> anyhow::Result<bool> {
        let cursor = self.feed.cursor();
        let size = cursor.heads().iter().map(|head| head.size).sum();
        if !self.arguments.print_cursors || self.printed_size.replace(size) == Some(size) {
            return Ok(true);
        }
        let file: Value = serde_json::from_str(&cursor.to_json())?;
        print_line(&json!({ "cursor": file }).to_string())
    }
}

pub(crate) fn run_history(arguments: &HistoryArguments, is_json: bool) -> anyhow::Result<Report> {
    let object = ObjectKey::for_document(&parse_document(&arguments.document)?);
    let history =
        arguments.client.run_operation(async |client| Ok(read_history(client, object).await?))?;
    // A report holds both formats, which would multiply the memory of a long history.
    let text = if is_json {
        serde_json::to_string(&history)?
    } else {
        let header = "INDEX\tTIME\tCREDENTIAL\tOUTCOME\tDOCUMENT\tCHANGES";
        format_table(header, history.entries.iter().map(format_row))
    };
    print_line(&text).map(|_| Report::empty())
}

/// Returns the tab-separated index, time, credential, outcome, object and changes.
fn format_row(Change { index, leaf, .. }: &Change) -> String {
    let time = UNIX_EPOCH + Duration::from_millis(leaf.timestamp_ms.min(TIMESTAMP_MS_MAX));
    let mut row = format!("{index}\t{}\t", humantime::format_rfc3339_millis(time));
    let result = match &leaf.content {
        LeafContent::Write { credential, write, outcome, .. } => {
            write!(row, "{credential}\t{}\t{}", format_outcome(*outcome), format_body(&write.body))
        }
        LeafContent::Epoch(_) => write!(row, "none\tchanged\tmembership\tbegin an epoch"),
        LeafContent::Activation(epoch, _) => {
            write!(row, "none\tchanged\tmembership\tactivate epoch {epoch}")
        }
    };
    result.expect("writing to a String cannot fail");
    row
}

fn format_outcome(outcome: Outcome) -> String {
    match outcome {
        Outcome::Changed => "changed".to_owned(),
        Outcome::Unchanged => "unchanged".to_owned(),
        Outcome::Rejected(rejection) => format!("rejected: {}", format_value(rejection)),
    }
}

fn format_body(body: &WriteBody) -> String {
    match body {
        WriteBody::Document { document, changes } => {
            let changes = changes.iter().map(|change| match change {
                DocumentChange::Grant(principal, role) => format!("grant {principal} {role}"),
                DocumentChange::Revoke(principal) => format!("revoke {principal}"),
                DocumentChange::Trash => "trash".to_owned(),
                DocumentChange::Untrash => "untrash".to_owned(),
                DocumentChange::Delete => "delete".to_owned(),
            });
            format!("{document}\t{}", Vec::from_iter(changes).join(", "))
        }
        WriteBody::Group { group, changes } => {
            let changes = changes.iter().map(|change| match change {
                GroupChange::Add(member) => format!("add {member}"),
                GroupChange::Remove(member) => format!("remove {member}"),
            });
            format!("group:{group}\t{}", Vec::from_iter(changes).join(", "))
        }
        WriteBody::DeleteAccount(account) => format!("{account}\tdelete-account"),
        WriteBody::RevokeCredential { credential, .. } => {
            format!("credential {credential}\trevoke-credential")
        }
    }
}
