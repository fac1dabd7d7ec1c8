//! `/v1/changes`: the change feed as a stream of JSON lines.
//!
//! A cursor holds certified heads, so it cannot point into the middle of a shard's changes, and
//! pages could not be bounded. A stream reads the log only as fast as the caller consumes it.
//!
//! A stream reads ahead only within the shared read memory. Without that, it reads one page at a
//! time, which waits in a file. So streams that nobody reads neither stop nor abort another one.

use std::sync::Arc;
use std::time::Duration;

use freshledger_audit::{Change, ChangeFeed, ChangeFilter};
use futures_util::{StreamExt, TryStreamExt, stream};
use hyper::body::Frame;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::State;
use super::cursor::Cursor;
use crate::error::{ApiError, ErrorKind};
use crate::response::{ApiResult, FrameStream, append_line, meter_bytes, start_stream_response};
use crate::spool::Spool;

const FOLLOW_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A cursor is as large as about 100 changes, so this keeps cursors near 1% of a long stream.
const CHANGES_PER_CURSOR: usize = 10_000;
/// Pages are encoded on other threads, so that the feed keeps fetching: see journal/agent.md.
const CONCURRENT_ENCODINGS_MAX: usize = 4;
/// The pages of one stream that are being encoded, and the one that is being sent.
const PENDING_PAGES_MAX: u32 = CONCURRENT_ENCODINGS_MAX as u32 + 1;
/// A full page of the shortest changes: its response, its leaves, its changes and their JSON.
const PAGE_BYTES_MAX: usize = 32 << 20;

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
    memory: PageMemory,
    /// The page's share of [`ChangeStream::pending_pages`].
    pending_permit: OwnedSemaphorePermit,
}

enum PageMemory {
    /// The page has reserved [`PAGE_BYTES_MAX`], and its lines stay in memory.
    Reserved(OwnedSemaphorePermit),
    /// The page holds one of the `unmetered_pages` until its lines are in the spool.
    Unmetered(OwnedSemaphorePermit, Spool),
}

struct ChangeStream {
    state: Arc<State>,
    feed: ChangeFeed,
    pending_pages: Arc<Semaphore>,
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
    let mut feed = ChangeFeed::open(&state.client, since.as_ref(), filter).await?;
    let feed_state = Arc::clone(state);
    feed.meter_read_ahead(move |byte_count, read_count| {
        Some(Box::new(feed_state.read_memory.try_reserve_read_ahead(byte_count, read_count)?))
    });
    let changes = ChangeStream {
        state: Arc::clone(state),
        feed,
        pending_pages: Arc::new(Semaphore::new(PENDING_PAGES_MAX as usize)),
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
        let frames = tokio::task::spawn_blocking(move || page.encode_frames()).await;
        frames.map_err(|error| ApiError::new(ErrorKind::Internal, error))?
    });
    start_stream_response(frames.buffered(CONCURRENT_ENCODINGS_MAX).try_flatten().boxed()).await
}

impl ChangeStream {
    /// Returns one or more lines, or `None` at the end, which always follows a caught-up cursor.
    async fn read_page(&mut self) -> Result<Option<Page>, ApiError> {
        while !self.is_pass_complete || self.wait_for_next_pass().await {
            self.feed.refresh_target().await?;
            let (memory, pending_permit) = self.reserve_page().await;
            let changes = self.feed.read_changes().await?;
            self.is_pass_complete = changes.is_none();
            let changes = changes.unwrap_or_default();
            let mut page = Page { changes, cursor_line: None, memory, pending_permit };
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

    async fn reserve_page(&mut self) -> (PageMemory, OwnedSemaphorePermit) {
        let memory = &self.state.read_memory;
        let mut pending_permit = acquire_permits(&self.pending_pages, 1).await;
        if let Some(permit) = memory.try_reserve_read_ahead(PAGE_BYTES_MAX, 1) {
            return (PageMemory::Reserved(permit), pending_permit);
        }
        // Once all earlier pages are sent, only this page can stall the stream. So its caller cannot
        // make it hold a permit of `unmetered_pages`.
        pending_permit.merge(acquire_permits(&self.pending_pages, PENDING_PAGES_MAX - 1).await);
        let permit = acquire_permits(&memory.unmetered_pages, 1).await;
        (PageMemory::Unmetered(permit, Spool::new_metered(memory)), pending_permit)
    }

    /// Returns `false` if there is no next pass.
    async fn wait_for_next_pass(&mut self) -> bool {
        let delay = tokio::time::sleep(FOLLOW_POLL_INTERVAL);
        self.is_following && self.state.shutdown.run_until_cancelled(delay).await.is_some()
    }
}

async fn acquire_permits(semaphore: &Arc<Semaphore>, count: u32) -> OwnedSemaphorePermit {
    Arc::clone(semaphore).acquire_many_owned(count).await.expect("the semaphore is never closed")
}

impl Page {
    fn encode_frames(self) -> Result<FrameStream, ApiError> {
        let Self { changes, cursor_line, memory, pending_permit } = self;
        let mut lines = Vec::new();
        changes.into_iter().for_each(|change| append_line(&mut lines, &change));
        cursor_line.iter().for_each(|cursor_line| append_line(&mut lines, cursor_line));
        let frames = match memory {
            PageMemory::Reserved(mut permit) => {
                lines.shrink_to_fit();
                drop(permit.split(permit.num_permits().saturating_sub(lines.len())));
                stream::iter([Ok(Frame::data(meter_bytes(lines.into(), permit)))]).boxed()
            }
            PageMemory::Unmetered(_permit, mut spool) => {
                spool.append_chunks(&lines)?;
                stream::iter(spool.into_frames()).boxed()
            }
        };
        Ok(frames.inspect(move |_| _ = pending_permit.num_permits()).boxed())
    }
}
