//! `/v1/acl` and `/v1/group/list`, in bounded memory.

use bytes::Bytes;
use freshledger_client::{Client, Error, ListedEntry, Listing, TargetStatus};
use freshledger_protocol::{ObjectKey, Version};
use futures_util::{StreamExt, stream};
use hyper::body::Frame;
use serde::Serialize;

use super::State;
use crate::error::ApiError;
use crate::response::{ApiResult, FrameStream, build_json_stream_response, build_success};

/// A listing with one batch of entries, or the JSON of one with several.
pub(super) enum ListingOutput {
    Complete(TargetOutput<Listing>),
    Chunked(FrameStream),
}

#[derive(Serialize)]
pub(super) struct TargetOutput<T> {
    #[serde(flatten)]
    object: T,
    target: TargetStatus,
}

impl<T> TargetOutput<T> {
    /// Adds `target` to `object`. It is `unknown_status` if the object has no `version`.
    pub(super) fn new(object: T, version: Version, unknown_status: TargetStatus) -> Self {
        Self { object, target: version.map_or(unknown_status, |_| TargetStatus::Known) }
    }
}

/// Answers with one JSON object, which is sent in chunks if it has several batches of entries.
pub(super) async fn list_entries(
    state: &State,
    object: ObjectKey,
    unknown_status: TargetStatus,
) -> ApiResult {
    Ok(match open_listing(&state.client, object, unknown_status).await? {
        ListingOutput::Complete(output) => build_success(&output),
        ListingOutput::Chunked(frames) => build_json_stream_response(frames),
    })
}

pub(super) async fn open_listing(
    client: &Client,
    object: ObjectKey,
    unknown_status: TargetStatus,
) -> Result<ListingOutput, Error> {
    let mut listing = client.stream_listing(object).await?;
    let entries = listing.read_entries().await?.unwrap_or_default();
    let (summary, second_batch) = (listing.summary().clone(), listing.read_entries().await?);
    let version = summary.version;
    let Some(second_batch) = second_batch else {
        let listing = Listing { entries, ..summary };
        return Ok(ListingOutput::Complete(TargetOutput::new(listing, version, unknown_status)));
    };
    let prefix = summary.format_json_prefix(TargetStatus::Known);
    let start = prefix
        + &ListedEntry::format_json(&entries, true)
        + &ListedEntry::format_json(&second_batch, false);
    let rest = stream::try_unfold(listing, async |mut listing| {
        let entries = listing.read_entries().await.map_err(ApiError::from)?;
        Ok(entries.map(|entries| (ListedEntry::format_json(&entries, false), listing)))
    });
    let texts = stream::iter([Ok(start)]).chain(rest).chain(stream::iter([Ok("]}".to_owned())]));
    let frames = texts.map(|text| text.map(|text| Frame::data(Bytes::from(text))));
    Ok(ListingOutput::Chunked(frames.boxed()))
}
