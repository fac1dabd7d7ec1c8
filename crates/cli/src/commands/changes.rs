//! `changes`, which prints the log from a cursor on.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use clap::Args;
use freshledger_audit::{Change, ChangeFeed, ChangeFilter};
use freshledger_client::{Client, Error};
use serde_json::{Value, json};
use tokio::task::spawn_blocking;

use super::cursor_output::save_cursor_after_output;
use crate::change_row::format_change_row;
use crate::client_arguments::ClientArguments;
use crate::output::{EscapedLine, Report, print_diagnostic, print_line};
use crate::values::parse_duration;

/// The shortest time between two printed cursors while the feed catches up.
const CURSOR_INTERVAL: Duration = Duration::from_secs(1);
/// The pages that other threads format while the feed fetches the next one.
const PENDING_PAGE_COUNT_MAX: usize = 4;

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
        let (mut pages, is_json) = (VecDeque::new(), self.is_json);
        loop {
            let mut result = self.feed.read_changes().await;
            let is_last = !matches!(result, Ok(Some(_)));
            if let Ok(changes) = &mut result {
                let changes = changes.take().filter(|changes| !changes.is_empty());
                pages.extend(changes.map(|it| spawn_blocking(move || format_page(it, is_json))));
            }
            // The feed's cursor is past `pages`, so they precede a cursor and an error.
            let needs_cursor = is_last || cursor_time.elapsed() >= CURSOR_INTERVAL;
            let kept_count = if needs_cursor { 0 } else { PENDING_PAGE_COUNT_MAX };
            for page in pages.drain(..pages.len().saturating_sub(kept_count)) {
                if !page.await?.print_line()? {
                    return Ok(false);
                }
            }
            result?;
            if needs_cursor {
                cursor_time = Instant::now();
                let is_open = self.print_cursor()?;
                if is_last || !is_open {
                    return Ok(is_open);
                }
            }
        }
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

fn format_page(changes: Vec<Change>, is_json: bool) -> EscapedLine {
    let format_change = |change: Change| match is_json {
        true => serde_json::to_string(&change).expect("every key is a string"),
        false => format!("{}\t{}", change.shard, format_change_row(&change)),
    };
    EscapedLine::new(&Vec::from_iter(changes.into_iter().map(format_change)).join("\n"))
}
