//! The response to a request with many independent items.

use hyper::StatusCode;
use serde::Serialize;

use super::State;
use crate::error::ApiError;
use crate::response::{Response, build_json_response};

#[derive(Serialize)]
struct BatchOutput<'a, T> {
    #[serde(flatten)]
    failure: Option<BatchFailure>,
    results: Vec<ItemOutput<'a, T>>,
}

#[derive(Serialize)]
#[serde(tag = "error", rename = "partial_failure")]
struct BatchFailure {
    message: String,
}

#[derive(Serialize)]
#[serde(untagged)]
enum ItemOutput<'a, T> {
    Success(&'a T),
    Failure(&'a ApiError),
}

/// The status is 200 only if every item succeeded, so a caller that looks at nothing else fails
/// closed. Otherwise it is the highest status of a failed item, and the other results remain usable.
pub(super) fn build_batch_response<T: Serialize>(
    state: &State,
    results: &[Result<T, ApiError>],
) -> Response {
    let errors = Vec::from_iter(results.iter().filter_map(|result| result.as_ref().err()));
    errors.iter().for_each(|error| state.readiness.record_error(error));
    let worst_error = errors.iter().max_by_key(|error| error.kind.to_status());
    let failure = worst_error.map(|error| BatchFailure {
        message: format!("{} of {} items failed: {error}", errors.len(), results.len()),
    });
    let status = worst_error.map_or(StatusCode::OK, |error| error.kind.to_status());
    let items = results
        .iter()
        .map(|result| result.as_ref().map_or_else(ItemOutput::Failure, ItemOutput::Success));
    build_json_response(status, &BatchOutput { failure, results: items.collect() })
}
