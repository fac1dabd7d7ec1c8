//! Receives and parses a JSON body within the limits of size, time and total memory.

use std::sync::Arc;

use bytes::Bytes;
use freshledger_protocol::InputError;
use http_body_util::BodyExt;
use hyper::body::Body;
use serde::de::DeserializeOwned;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

use crate::error::{ApiError, ErrorKind};
use crate::limits::{
    BODY_BYTES_MAX, BODY_SEPARATORS_MAX, BODY_TIMEOUT, MESSAGE_BYTES_MAX, PARALLEL_BODY_BYTES_MAX,
    PENDING_BODY_BYTES_MAX, UNMETERED_BODY_BYTES,
};

/// What the bodies of all requests share.
pub(crate) struct BodyBudget {
    /// One permit for each byte that the bodies of further requests may take.
    bytes: Arc<Semaphore>,
    /// Held while a large body is parsed, whose intermediate form can be far larger than its text.
    large_parse: Mutex<()>,
}

impl Default for BodyBudget {
    fn default() -> Self {
        Self {
            bytes: Arc::new(Semaphore::new(PENDING_BODY_BYTES_MAX)),
            large_parse: Mutex::new(()),
        }
    }
}

impl BodyBudget {
    /// Reserves `byte_count` bytes by which a parsed body has grown, as if it had held them.
    pub(crate) fn reserve_expansion(
        &self,
        byte_count: usize,
    ) -> Result<OwnedSemaphorePermit, ApiError> {
        acquire_bytes(&self.bytes, byte_count.saturating_sub(UNMETERED_BODY_BYTES))
    }
}

/// Returns the parsed body and its share of `budget`, to hold until the response has been sent.
pub(crate) async fn receive_json<T: DeserializeOwned>(
    body: impl Body<Data = Bytes, Error: ToString> + Unpin,
    budget: &BodyBudget,
) -> Result<(T, OwnedSemaphorePermit), ApiError> {
    let receiving = receive_bytes(body, &budget.bytes);
    let (bytes, permit) = tokio::time::timeout(BODY_TIMEOUT, receiving).await.map_err(|_| {
        let message = format!("the body is incomplete after {BODY_TIMEOUT:?}");
        ApiError::new(ErrorKind::RequestTimeout, message)
    })??;
    let mut _guard = None;
    if bytes.len() > PARALLEL_BODY_BYTES_MAX {
        check_separator_count("body", &bytes, BODY_SEPARATORS_MAX)?;
        _guard = Some(budget.large_parse.lock().await);
    }
    let value = parse_json(&bytes).map_err(|reason| {
        ApiError::new(ErrorKind::BadInput, &reason[..reason.floor_char_boundary(MESSAGE_BYTES_MAX)])
    })?;
    Ok((value, permit))
}

/// Bounds the number of values in `json` without parsing it.
pub(crate) fn check_separator_count(
    field: &'static str,
    json: &[u8],
    count_max: usize,
) -> Result<(), InputError> {
    let count = json.iter().filter(|byte| matches!(byte, b',' | b'[' | b'{')).count();
    InputError::check_limit(field, count, "commas and opening brackets", count_max)
}

async fn receive_bytes(
    mut body: impl Body<Data = Bytes, Error: ToString> + Unpin,
    byte_budget: &Arc<Semaphore>,
) -> Result<(Vec<u8>, OwnedSemaphorePermit), ApiError> {
    let mut permit =
        Arc::clone(byte_budget).try_acquire_many_owned(0).expect("the budget is never closed");
    // A declared length is refused before any byte is read, and a chunked body as it grows.
    let declared_length = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
    reserve_bytes(byte_budget, &mut permit, declared_length)?;
    let mut bytes = Vec::with_capacity(declared_length);
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|error| ApiError::new(ErrorKind::BadInput, error))?;
        let Some(data) = frame.data_ref() else {
            return Err(ApiError::new(ErrorKind::BadInput, "no path takes trailer fields"));
        };
        reserve_bytes(byte_budget, &mut permit, bytes.len() + data.len())?;
        bytes.extend_from_slice(data);
    }
    Ok((bytes, permit))
}

/// Grows `permit` to cover a body of `byte_count` bytes.
fn reserve_bytes(
    byte_budget: &Arc<Semaphore>,
    permit: &mut OwnedSemaphorePermit,
    byte_count: usize,
) -> Result<(), ApiError> {
    if byte_count > BODY_BYTES_MAX {
        let message = format!("the body's {byte_count} bytes exceed the limit of {BODY_BYTES_MAX}");
        return Err(ApiError::new(ErrorKind::TooLarge, message));
    }
    let missing_count = byte_count.saturating_sub(UNMETERED_BODY_BYTES + permit.num_permits());
    permit.merge(acquire_bytes(byte_budget, missing_count)?);
    Ok(())
}

fn acquire_bytes(
    byte_budget: &Arc<Semaphore>,
    byte_count: usize,
) -> Result<OwnedSemaphorePermit, ApiError> {
    Arc::clone(byte_budget).try_acquire_many_owned(byte_count as u32).map_err(|_| {
        let message = format!("pending bodies exceed the limit of {PENDING_BODY_BYTES_MAX} bytes");
        ApiError::new(ErrorKind::Overloaded, message)
    })
}

fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    // Serde would also read a structure from an array of its fields.
    if !bytes.trim_ascii_start().starts_with(b"{") {
        return Err("the body must be a JSON object".to_owned());
    }
    serde_json::from_slice(bytes).map_err(|error| {
        // Tracking the path allocates for every key, so only a failed parse pays for it.
        let mut deserializer = serde_json::Deserializer::from_slice(bytes);
        let tracked = serde_path_to_error::deserialize::<_, T>(&mut deserializer).err();
        tracked.map_or_else(|| error.to_string(), |error| error.to_string())
    })
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use futures_util::stream;
    use http_body_util::StreamBody;
    use hyper::body::Frame;

    use super::*;

    type Chunk = Result<Frame<Bytes>, Infallible>;

    async fn receive_chunks(
        chunk_count: usize,
        byte_budget: &Arc<Semaphore>,
    ) -> Result<OwnedSemaphorePermit, ErrorKind> {
        let build_chunk =
            |_| Chunk::Ok(Frame::data(Bytes::from_static(&[0; UNMETERED_BODY_BYTES])));
        let body = StreamBody::new(stream::iter((0..chunk_count).map(build_chunk)));
        receive_bytes(body, byte_budget).await.map(|(_, permit)| permit).map_err(|error| error.kind)
    }

    #[tokio::test]
    async fn an_exhausted_budget_refuses_only_large_bodies() {
        let byte_budget = Arc::new(Semaphore::new(2 * UNMETERED_BODY_BYTES));
        let permit = receive_chunks(3, &byte_budget).await.unwrap();
        assert_eq!(receive_chunks(2, &byte_budget).await.err(), Some(ErrorKind::Overloaded));
        assert!(receive_chunks(1, &byte_budget).await.is_ok());
        drop(permit);
        assert!(receive_chunks(3, &byte_budget).await.is_ok());
    }

    #[tokio::test]
    async fn an_endless_chunked_body_is_refused_and_releases_its_bytes() {
        let byte_budget = Arc::new(Semaphore::new(PENDING_BODY_BYTES_MAX));
        assert_eq!(receive_chunks(usize::MAX, &byte_budget).await.err(), Some(ErrorKind::TooLarge));
        assert_eq!(byte_budget.available_permits(), PENDING_BODY_BYTES_MAX);
    }

    #[tokio::test(start_paused = true)]
    async fn a_stalled_body_times_out() {
        let body = StreamBody::new(stream::pending::<Chunk>());
        let error = receive_json::<()>(body, &BodyBudget::default()).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::RequestTimeout);
    }
}
