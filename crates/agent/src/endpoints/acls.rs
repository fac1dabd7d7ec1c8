//! `/v1/acls`: the listings of many documents, for an app that rebuilds its copy of them.

use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use freshledger_client::{Error, ListedEntry, TargetStatus, Unavailable};
use freshledger_protocol::limits::IDENTIFIER_BYTES_MAX;
use freshledger_protocol::{Identifier, InputError, ObjectKey, ShardId, ShardMask};
use futures_util::future::{Either, ready};
use futures_util::stream::FuturesOrdered;
use futures_util::{FutureExt, Stream, StreamExt, stream};
use hyper::body::Frame;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::task::AbortOnDropHandle;

use super::State;
use super::listings::{ListingOutput, TargetOutput, open_listing};
use super::shard_probes::{ShardProbes, UnavailableShards};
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
/// The result of a document whose shard is unavailable, with its message.
const ERROR_BYTES: usize = 512;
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
    unavailable_shards: UnavailableShards,
}

impl Lister {
    /// Returns the listing of `document`, or else `document` if that has more than one page.
    /// The listing keeps the part of `permit` that its entries need.
    async fn list_short(
        self: Arc<Self>,
        shard: ShardId,
        document: Identifier,
        mut permit: OwnedSemaphorePermit,
    ) -> Result<Either<ListingOutput, Identifier>, ApiError> {
        let avoided_shards = {
            let errors = self.unavailable_shards.lock();
            if let Some(error) = errors.get(&shard) {
                return Err(error.clone().into());
            }
            errors.keys().copied().collect()
        };
        let listing = self.state.client.list_short_acl(&document, avoided_shards).await;
        let listing = listing.map_err(|it| self.record_error(it, avoided_shards))?;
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
        let shard_count = self.state.client.manifest().shard_count;
        // The listing of a single document is its own probe.
        let mut probes = (documents.len() > 1)
            .then(|| ShardProbes::start_probes(&self.state, &self.unavailable_shards));
        let documents = documents.into_iter().map(move |Document(document)| {
            (ObjectKey::for_document(&document).compute_shard(shard_count), document)
        });
        let (mut documents, mut listings) = (documents.peekable(), FuturesOrdered::new());
        stream::poll_fn(move |context| {
            while listings.len() < SHORT_LISTINGS_MAX
                && let Some(&(shard, _)) = documents.peek()
            {
                if probes.as_mut().is_some_and(|it| it.poll_shard(shard, context).is_pending()) {
                    if listings.is_empty() {
                        return Poll::Pending;
                    }
                    break;
                }
                let permit = match (&self.state.read_memory, listings.len()) {
                    (memory, 0) => Some(memory.begin_read().permit),
                    (memory, count) => memory.try_reserve_read_ahead(SHORT_LISTING_BYTES, count),
                };
                let Some(permit) = permit else { break };
                let (_, document) = documents.next().expect("a document remains");
                let listing = Arc::clone(&self).list_short(shard, document, permit);
                listings.push_back(spawn_listing(listing));
            }
            listings.poll_next_unpin(context)
        })
    }

    async fn list_long(self: Arc<Self>, document: Identifier) -> Result<ListingOutput, ApiError> {
        let object = ObjectKey::for_document(&document);
        let record_error = |error| self.record_error(error, ShardMask::EMPTY);
        open_listing(&self.state, object, TargetStatus::UnknownDocument, record_error).await
    }

    /// A listing did not wait for `avoided_shards`, so its `error` says nothing new about them.
    fn record_error(&self, error: Error, avoided_shards: ShardMask) -> ApiError {
        if let Error::Unavailable(
            Unavailable::Timeout(shard)
            | Unavailable::NotSent(shard)
            | Unavailable::NoConnection(shard, _),
        ) = error
            && !avoided_shards.contains(shard)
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
    // A stream does not hold the permit of its request's body.
    let mut reservation = state.read_memory.begin_read();
    let id_bytes = input.documents.iter().map(|document| document.0.as_str().len()).sum::<usize>();
    let document_bytes = id_bytes + document_count * size_of::<Document>();
    reservation.reserve_total(document_bytes)?;
    let lister = Arc::new(Lister { state: Arc::clone(state), unavailable_shards: Arc::default() });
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
    reservation.reserve_total(document_bytes + first_results.len() * ERROR_BYTES)?;
    let frames = stream::iter(first_results).chain(listings).flat_map(encode_line).boxed();
    start_stream_response(reservation.attach_to_stream(frames)).await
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
