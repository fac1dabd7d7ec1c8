//! `/v1/acls`: the listings of many documents, for an app that rebuilds its copy of them.

use std::sync::Arc;

use bytes::Bytes;
use freshledger_client::{Listing, TargetStatus};
use freshledger_protocol::InputError;
use futures_util::{StreamExt, TryStreamExt, stream};
use hyper::body::Frame;
use serde::Deserialize;

use super::State;
use super::listings::TargetOutput;
use crate::error::ApiError;
use crate::input::Document;
use crate::limits::BATCH_ITEMS_MAX;
use crate::response::{ApiResult, append_line, build_stream_response};

/// Listings in progress for one request. They share requests to the nodes, and bound its memory.
const CONCURRENT_LISTINGS_MAX: usize = 256;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct AclsInput {
    documents: Vec<Document>,
}

pub(crate) async fn handle_acls(state: &Arc<State>, input: AclsInput) -> ApiResult {
    let document_count = input.documents.len();
    InputError::check_limit("documents", document_count, "items", BATCH_ITEMS_MAX)?;
    let state = Arc::clone(state);
    let list_acl = move |Document(document)| {
        let state = Arc::clone(&state);
        async move {
            let listing = state.client.list_acl(&document).await.map_err(ApiError::from);
            listing.inspect_err(|error| state.readiness.record_error(error))
        }
    };
    let listings = stream::iter(input.documents).map(list_acl).buffered(CONCURRENT_LISTINGS_MAX);
    let mut frames = listings.ready_chunks(CONCURRENT_LISTINGS_MAX).map(encode_frame).boxed();
    // An error at the start still gets its status.
    let first_frame = frames.try_next().await?;
    Ok(build_stream_response(stream::iter(first_frame.map(Ok)).chain(frames).boxed()))
}

fn encode_frame(listings: Vec<Result<Listing, ApiError>>) -> Result<Frame<Bytes>, ApiError> {
    let mut lines = Vec::new();
    for listing in listings {
        let listing = listing?;
        let output = TargetOutput::new(&listing, listing.version, TargetStatus::UnknownDocument);
        append_line(&mut lines, &output);
    }
    Ok(Frame::data(lines.into()))
}
