//! `/v1/changes`: the change feed as a stream of JSON lines.
//!
//! A cursor holds certified heads, so it cannot point into the middle of a shard's changes, and
//! pages could not be bounded. A stream reads the log only as fast as the caller consumes it.

use std::sync::Arc;
use std::time::Duration;

use freshledger_audit::{Change, ChangeFeed, ChangeFilter};
use futures_util::{StreamExt, stream};
use hyper::body::Frame;
use serde::{Deserialize, Serialize};

use super::State;
use super::cursor::Cursor;
use crate::error::{ApiError, ErrorKind};
use crate::response::{ApiResult, append_line, start_stream_response};

const FOLLOW_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A cursor is as large as about 100 changes, so this keeps cursors near 1% of a long stream.
const CHANGES_PER_CURSOR: usize = 10_000;
/// Pages are encoded on other threads, so that the feed keeps fetching: see journal/agent.md.
const CONCURRENT_ENCODINGS_MAX: usize = 4;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ChangesInput {
    since: Option<Cursor>,
    #[serde(default)]
    all: bool,
    #[serde(default)]
    follow: bool,
}

#[derive(Serialize)]
#[serde(tag = "kind", rename = "cursor")]
struct CursorLine {
    is_caught_up: bool,
    cursor: Cursor,
}

struct Page {
    changes: Vec<Change>,
    cursor_line: Option<CursorLine>,
}

struct ChangeStream {
    state: Arc<State>,
    feed: ChangeFeed,
    is_following: bool,
    /// Whether the feed is between two passes.
    is_pass_complete: bool,
    /// Whether the last line was a cursor with `is_caught_up`.
    is_caught_up: bool,
    changes_since_cursor: usize,
}

pub(crate) async fn handle_changes(state: &Arc<State>, input: ChangesInput) -> ApiResult {
    let since = input.since.map(|since| since.verify(&state.root_key)).transpose()?;
    let filter = if input.all { ChangeFilter::All } else { ChangeFilter::Effective };
    let changes = ChangeStream {
        state: Arc::clone(state),
        feed: ChangeFeed::open(&state.client, since.as_ref(), filter).await?,
        is_following: input.follow,
        is_pass_complete: false,
        is_caught_up: false,
        changes_since_cursor: 0,
    };
    let pages = stream::try_unfold(changes, |mut changes| async {
        let page = changes.read_page().await.inspect_err(|error| {
            changes.state.readiness.record_error(error);
            tracing::warn!(%error, "aborting a change stream");
        })?;
        Ok::<_, ApiError>(page.map(|page| (page, changes)))
    });
    let frames = pages.map(|page| async {
        let page = page?;
        let lines = tokio::task::spawn_blocking(move || page.encode_lines()).await;
        Ok(Frame::data(lines.map_err(|error| ApiError::new(ErrorKind::Internal, error))?.into()))
    });
    start_stream_response(frames.buffered(CONCURRENT_ENCODINGS_MAX).boxed()).await
}

impl ChangeStream {
    /// Returns one or more lines, or `None` at the end, which always follows a caught-up cursor.
    async fn read_page(&mut self) -> Result<Option<Page>, ApiError> {
        while !self.is_pass_complete || self.wait_for_next_pass().await {
            let changes = self.feed.read_changes().await?;
            self.is_pass_complete = changes.is_none();
            let mut page = Page { changes: changes.unwrap_or_default(), cursor_line: None };
            self.changes_since_cursor += page.changes.len();
            self.is_caught_up &= page.changes.is_empty();
            let has_caught_up = self.is_pass_complete && !self.is_caught_up;
            if has_caught_up || self.changes_since_cursor >= CHANGES_PER_CURSOR {
                (self.is_caught_up, self.changes_since_cursor) = (has_caught_up, 0);
                let cursor = self.feed.cursor().into();
                page.cursor_line = Some(CursorLine { is_caught_up: has_caught_up, cursor });
            }
            if !page.changes.is_empty() || page.cursor_line.is_some() {
                return Ok(Some(page));
            }
        }
        Ok(None)
    }

    /// Returns `false` if there is no next pass.
    async fn wait_for_next_pass(&mut self) -> bool {
        let delay = tokio::time::sleep(FOLLOW_POLL_INTERVAL);
        self.is_following && self.state.shutdown.run_until_cancelled(delay).await.is_some()
    }
}

impl Page {
    fn encode_lines(self) -> Vec<u8> {
        let mut lines = Vec::new();
        self.changes.iter().for_each(|change| append_line(&mut lines, change));
        self.cursor_line.iter().for_each(|cursor_line| append_line(&mut lines, cursor_line));
        lines
    }
}
