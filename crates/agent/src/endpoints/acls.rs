//! `/v1/acls`: the listings of many documents, for an app that rebuilds its copy of them.

use std::sync::Arc;

use bytes::Bytes;
use freshledger_client::{Listing, TargetStatus};
use freshledger_protocol::InputError;
use futures_util::{FutureExt, StreamExt, stream};
use hyper::body::Frame;
use serde::Deserialize;
use tokio_util::task::AbortOnDropHandle;

use super::State;
use super::listings::TargetOutput;
use crate::error::{ApiError, ErrorKind};
use crate::input::Document;
use crate::limits::BATCH_ITEMS_MAX;
use crate::response::{ApiResult, append_line, start_stream_response};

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
        // The stream is not polled while its reader pauses, but a listing must meet its timeout.
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            let listing = state.client.list_acl(&document).await.map_err(ApiError::from);
            listing.inspect_err(|error| state.readiness.record_error(error))
        }));
        task.map(|result| result.map_err(|error| ApiError::new(ErrorKind::Internal, error))?)
    };
    let listings = stream::iter(input.documents).map(list_acl).buffered(CONCURRENT_LISTINGS_MAX);
    start_stream_response(listings.ready_chunks(CONCURRENT_LISTINGS_MAX).map(encode_frame).boxed())
        .await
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
