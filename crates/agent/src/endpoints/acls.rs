//! `/v1/acls`: the listings of many documents, for an app that rebuilds its copy of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use freshledger_client::{Error, ListedEntry, TargetStatus, Unavailable};
use freshledger_protocol::limits::IDENTIFIER_BYTES_MAX;
use freshledger_protocol::{Identifier, InputError, ObjectKey, ShardId};
use futures_util::future::{Either, ready};
use futures_util::stream::FuturesOrdered;
use futures_util::{FutureExt, Stream, StreamExt, stream};
use hyper::body::Frame;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::task::AbortOnDropHandle;

use super::State;
use super::listings::{ListingOutput, TargetOutput, open_listing};
use crate::error::{ApiError, ErrorKind};
use crate::input::Document;
use crate::limits::BATCH_ITEMS_MAX;
use crate::response::{ApiResult, FrameStream, append_line, start_stream_response};

/// Listings of one page in progress for one request. They share requests to the nodes.
const SHORT_LISTINGS_MAX: usize = 256;
/// An entry with the longest id.
const ENTRY_BYTES: usize = size_of::<ListedEntry>() + IDENTIFIER_BYTES_MAX;
/// A listing of one page in progress: 256 entries, each in a response and decoded.
const SHORT_LISTING_BYTES: usize = 2 * 256 * ENTRY_BYTES;
/// Longer listings in progress for one request. Each takes as much memory as one `/v1/acl`.
const LONG_LISTINGS_MAX: usize = 4;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct AclsInput {
    documents: Vec<Document>,
}

/// The listings of one request.
struct Lister {
    state: Arc<State>,
    /// The shards that have outlasted a timeout. Their further documents fail at once.
    unavailable_shards: Mutex<BTreeMap<ShardId, Error>>,
}

impl Lister {
    /// Returns the listing of `document`, or else `document` if that has more than one page.
    /// The listing keeps the part of `permit` that its entries need.
    async fn list_short(
        self: Arc<Self>,
        document: Identifier,
        mut permit: OwnedSemaphorePermit,
    ) -> Result<Either<ListingOutput, Identifier>, ApiError> {
        let client = &self.state.client;
        let shard = ObjectKey::for_document(&document).compute_shard(client.manifest().shard_count);
        if let Some(error) = self.unavailable_shards.lock().get(&shard) {
            return Err(error.clone().into());
        }
        let listing = client.list_short_acl(&document).await.map_err(|it| self.record_error(it))?;
        Ok(listing.map_or(Either::Right(document), |listing| {
            let (version, byte_count) = (listing.version, listing.entries.capacity() * ENTRY_BYTES);
            drop(permit.split(permit.num_permits().saturating_sub(byte_count)));
            let output = TargetOutput::new(listing, version, TargetStatus::UnknownDocument);
            Either::Left(ListingOutput::Complete(output, permit))
        }))
    }

    /// Applies [`Self::list_short`] to `documents` in order, and reads ahead as far as memory allows.
    fn list_all_short(
        self: Arc<Self>,
        documents: Vec<Document>,
    ) -> impl Stream<Item = Result<Either<ListingOutput, Identifier>, ApiError>> + Unpin {
        let (mut documents, mut listings) = (documents.into_iter(), FuturesOrdered::new());
        stream::poll_fn(move |context| {
            while listings.len() < SHORT_LISTINGS_MAX && documents.len() > 0 {
                let permit = match (&self.state.read_memory, listings.len()) {
                    (memory, 0) => Some(memory.begin_read().permit),
                    (memory, count) => memory.try_reserve_read_ahead(SHORT_LISTING_BYTES, count),
                };
                let Some(permit) = permit else { break };
                let Document(document) = documents.next().expect("a document remains");
                listings.push_back(spawn_listing(Arc::clone(&self).list_short(document, permit)));
            }
            listings.poll_next_unpin(context)
        })
    }

    async fn list_long(self: Arc<Self>, document: Identifier) -> Result<ListingOutput, ApiError> {
        let object = ObjectKey::for_document(&document);
        let record_error = |error| self.record_error(error);
        open_listing(&self.state, object, TargetStatus::UnknownDocument, record_error).await
    }

    fn record_error(&self, error: Error) -> ApiError {
        if let Error::Unavailable(
            Unavailable::Timeout(shard)
            | Unavailable::NotSent(shard)
            | Unavailable::NoConnection(shard, _),
        ) = error
        {
            self.unavailable_shards.lock().insert(shard, error.clone());
        }
        let error = error.into();
        self.state.readiness.record_error(&error);
        error
    }
}

/// The stream is not polled while its reader pauses, but a listing must meet its timeout.
fn spawn_listing<T: Send + 'static>(
    listing: impl Future<Output = Result<T, ApiError>> + Send + 'static,
) -> impl Future<Output = Result<T, ApiError>> {
    AbortOnDropHandle::new(tokio::spawn(listing))
        .map(|result| result.map_err(|error| ApiError::new(ErrorKind::Internal, error))?)
}

pub(crate) async fn handle_acls(state: &Arc<State>, input: AclsInput) -> ApiResult {
    let document_count = input.documents.len();
    InputError::check_limit("documents", document_count, "items", BATCH_ITEMS_MAX)?;
    let lister =
        Arc::new(Lister { state: Arc::clone(state), unavailable_shards: Mutex::default() });
    let mut listings = Arc::clone(&lister)
        .list_all_short(input.documents)
        .map(move |result| match result {
            Ok(Either::Right(document)) => {
                spawn_listing(Arc::clone(&lister).list_long(document)).left_future()
            }
            Ok(Either::Left(output)) => ready(Ok(output)).right_future(),
            Err(error) => ready(Err(error)).right_future(),
        })
        .buffered(LONG_LISTINGS_MAX);
    // The status waits for the first listing, so that a request without any has that of its error.
    let mut first_results = Vec::new();
    while let Some(result) = listings.next().await {
        match result {
            Err(error) if error.kind != ErrorKind::Unavailable => return Err(error),
            Err(error) if first_results.len() + 1 == document_count => return Err(error),
            Err(_) => first_results.push(result),
            Ok(_) => {
                first_results.push(result);
                break;
            }
        }
    }
    start_stream_response(stream::iter(first_results).chain(listings).flat_map(encode_line).boxed())
        .await
}

/// An outage fails only its line. Any other error aborts the response.
fn encode_line(result: Result<ListingOutput, ApiError>) -> FrameStream {
    let frame = match result {
        Ok(ListingOutput::Chunked(frames)) => {
            return frames.chain(stream::iter([Ok(Frame::data(Bytes::from("\n")))])).boxed();
        }
        Ok(ListingOutput::Complete(output, _)) => Ok(build_line_frame(&output)),
        Err(error) if error.kind == ErrorKind::Unavailable => Ok(build_line_frame(&error)),
        Err(error) => Err(error),
    };
    stream::iter([frame]).boxed()
}

fn build_line_frame(value: &impl Serialize) -> Frame<Bytes> {
    let mut line = Vec::new();
    append_line(&mut line, value);
    Frame::data(line.into())
}
