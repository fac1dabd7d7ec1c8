//! `/v1/acl` and `/v1/group/list`, in bounded memory.

use bytes::Bytes;
use freshledger_client::{Error, ListedEntry, Listing, TargetStatus};
use freshledger_protocol::{ObjectKey, Version};
use futures_util::{StreamExt, stream};
use hyper::body::Frame;
use serde::Serialize;
use tokio::sync::OwnedSemaphorePermit;

use super::State;
use crate::error::ApiError;
use crate::response::{
    ApiResult, FrameStream, attach_permit, build_json_stream_response, build_success,
};

/// A listing with one batch of entries, or the JSON of one with several.
pub(super) enum ListingOutput {
    Complete(TargetOutput<Listing>, OwnedSemaphorePermit),
    Chunked(FrameStream),
}

enum OpenError {
    Client(Error),
    Refused(ApiError),
}

impl From<Error> for OpenError {
    fn from(error: Error) -> Self {
        Self::Client(error)
    }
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
    Ok(match open_listing(state, object, unknown_status, ApiError::from).await? {
        ListingOutput::Complete(output, permit) => attach_permit(build_success(&output), permit),
        ListingOutput::Chunked(frames) => build_json_stream_response(frames),
    })
}

/// `convert_error` gets each error of the client that precedes the output.
pub(super) async fn open_listing(
    state: &State,
    object: ObjectKey,
    unknown_status: TargetStatus,
    convert_error: impl Fn(Error) -> ApiError,
) -> Result<ListingOutput, ApiError> {
    let mut reservation = state.read_memory.begin_read();
    let admit_total =
        |byte_count| reservation.reserve_total(byte_count).map_err(OpenError::Refused);
    let opened = state.client.stream_metered_listing(object, admit_total).await;
    let mut listing = opened.map_err(|error| match error {
        OpenError::Client(error) => convert_error(error),
        OpenError::Refused(error) => error,
    })?;
    let entries = listing.read_entries().await.map_err(&convert_error)?.unwrap_or_default();
    let summary = listing.summary().clone();
    let second_batch = listing.read_entries().await.map_err(&convert_error)?;
    let version = summary.version;
    let Some(second_batch) = second_batch else {
        let listing = Listing { entries, ..summary };
        let output = TargetOutput::new(listing, version, unknown_status);
        return Ok(ListingOutput::Complete(output, reservation.permit));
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
    Ok(ListingOutput::Chunked(reservation.attach_to_stream(frames.boxed())))
}
