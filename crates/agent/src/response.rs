//! Builds HTTP responses.

use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, StreamExt, TryStreamExt};
use http_body_util::{BodyExt, Either, Full, StreamBody};
use hyper::StatusCode;
use hyper::body::Frame;
use hyper::header::{
    CACHE_CONTROL, CONNECTION, CONTENT_LENGTH, CONTENT_TYPE, HeaderValue, RETRY_AFTER,
    WWW_AUTHENTICATE,
};
use serde::Serialize;
use tokio::sync::OwnedSemaphorePermit;

use crate::error::ApiError;
use crate::read_memory::ReadMemory;
use crate::spool::Spool;

pub(crate) const JSON_MEDIA_TYPE: &str = "application/json";

/// An error aborts the connection, so that no caller takes a partial stream for a complete one.
pub(crate) type FrameStream = BoxStream<'static, Result<Frame<Bytes>, ApiError>>;
type Body = Either<Full<Bytes>, StreamBody<FrameStream>>;
pub(crate) type Response = hyper::Response<Body>;
pub(crate) type ApiResult = Result<Response, ApiError>;

pub(crate) fn build_success(value: &impl Serialize) -> Response {
    build_json_response(StatusCode::OK, value)
}

pub(crate) fn build_json_response(status: StatusCode, value: &impl Serialize) -> Response {
    let bytes = serde_json::to_vec(value).expect("responses have only string keys");
    build_full_response(status, JSON_MEDIA_TYPE, bytes)
}

pub(crate) fn build_full_response(
    status: StatusCode,
    media_type: &'static str,
    bytes: impl Into<Bytes>,
) -> Response {
    build_response(status, media_type, Either::Left(Full::new(bytes.into())))
}

/// Waits for the first of `frames`, so that an error at the start still gets its status.
pub(crate) async fn start_stream_response(mut frames: FrameStream) -> ApiResult {
    let frames = stream::iter(frames.try_next().await?.map(Ok)).chain(frames).boxed();
    let body = Either::Right(StreamBody::new(frames));
    Ok(build_response(StatusCode::OK, "application/x-ndjson", body))
}

/// Completes a streamed `response` before it is sent, and states its length. HTTP/1.0 has no chunks,
/// so its caller could not otherwise tell an aborted stream from a complete one.
pub(crate) async fn add_content_length(mut response: Response, memory: &ReadMemory) -> ApiResult {
    let Either::Right(frames) = response.body_mut() else { return Ok(response) };
    let mut spool = Spool::new_metered(memory);
    while let Some(frame) = frames.try_next().await? {
        spool.append_chunks(frame.data_ref().expect("no response has trailers"))?;
    }
    let length = spool.get_byte_count();
    *frames = StreamBody::new(stream::iter(spool.into_frames()).boxed());
    response.headers_mut().insert(CONTENT_LENGTH, length.into());
    Ok(response)
}

/// Bytes that hold a permit until the HTTP server has written them.
struct MeteredBytes {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for MeteredBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub(crate) fn meter_bytes(bytes: Bytes, permit: OwnedSemaphorePermit) -> Bytes {
    Bytes::from_owner(MeteredBytes { bytes, _permit: permit })
}

/// Makes `response` hold its request's `permit`, so that responses that nobody reads are bounded too.
/// A stream does not: it may never end, so it reserves its own memory.
pub(crate) fn attach_permit(response: Response, permit: OwnedSemaphorePermit) -> Response {
    response.map(|body| match body {
        Either::Left(full) if permit.num_permits() > 0 => {
            let Ok(collected) = full.collect().now_or_never().expect("a full body is ready");
            Either::Left(Full::new(meter_bytes(collected.to_bytes(), permit)))
        }
        body => body,
    })
}

pub(crate) fn build_json_stream_response(frames: FrameStream) -> Response {
    build_response(StatusCode::OK, JSON_MEDIA_TYPE, Either::Right(StreamBody::new(frames)))
}

pub(crate) fn append_line(lines: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(&mut *lines, value).expect("lines have only string keys");
    lines.push(b'\n');
}

fn build_response(status: StatusCode, media_type: &'static str, body: Body) -> Response {
    let mut response = Response::new(body);
    *response.status_mut() = status;
    let headers = response.headers_mut();
    headers.insert(CONTENT_TYPE, HeaderValue::from_static(media_type));
    headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    if status == StatusCode::SERVICE_UNAVAILABLE {
        headers.insert(RETRY_AFTER, HeaderValue::from_static("1"));
    } else if status == StatusCode::UNAUTHORIZED {
        headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer realm=\"freshledger\""));
        headers.insert(CONNECTION, HeaderValue::from_static("close"));
    }
    response
}
