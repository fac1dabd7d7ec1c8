//! `changes`, which prints the log from a cursor on.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use clap::Args;
use freshledger_audit::{Change, ChangeFeed, ChangeFilter};
use freshledger_client::{Client, Error};
use serde_json::{Value, json};

use super::cursor_output::save_cursor_after_output;
use crate::change_row::format_change_row;
use crate::client_arguments::ClientArguments;
use crate::output::{Report, print_diagnostic, print_line};
use crate::values::parse_duration;

/// The shortest time between two printed cursors while the feed catches up.
const CURSOR_INTERVAL: Duration = Duration::from_secs(1);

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

pub(crate) fn run_changes(arguments: &ChangesArguments, is_json: bool) -> anyhow::Result<Report> {
    let since = arguments.client.load_cursor(arguments.since.as_deref())?;
    arguments.client.validate_output_path(arguments.save.as_deref())?;
    let filter = if arguments.all { ChangeFilter::All } else { ChangeFilter::Effective };
    let (cursor, is_written) = arguments.client.run_parallel_operation(async |client| {
        let feed = ChangeFeed::open(client, since.as_ref(), filter).await?;
        let mut printer = FeedPrinter { arguments, is_json, client, feed, printed_size: None };
        let is_open = if arguments.follow {
            printer.follow_feed().await.map(|()| false)?
        } else {
            printer.print_pass().await?
        };
        Ok((printer.feed.cursor().clone(), is_open))
    })?;
    if let Some(path) = &arguments.save {
        save_cursor_after_output(path, &cursor, is_written)?;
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
                if !self.print_cursor()? {
                    return Ok(false);
                }
            }
        }
        self.print_cursor()
    }

    fn format_change(&self, change: &Change) -> String {
        if self.is_json {
            return serde_json::to_string(change).expect("every key is a string");
        }
        format!("{}\t{}", change.shard, format_change_row(change))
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
