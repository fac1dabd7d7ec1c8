//! Refuses the parts of a request line and its headers that the agent would not act on.
//!
//! Clients and proxies add many headers of their own, so an unknown header cannot be an error. Only
//! the standard headers that restrict a request or change the meaning of its body are examined.

use hyper::body::Body;
use hyper::header::{
    AUTHORIZATION, CONTENT_ENCODING, CONTENT_RANGE, CONTENT_TYPE, HOST, HeaderName, IF_MATCH,
    IF_NONE_MATCH, IF_UNMODIFIED_SINCE, TRANSFER_ENCODING,
};
use hyper::{HeaderMap, Request};

use crate::error::{ApiError, ErrorKind};

const SINGLETON_HEADERS: [HeaderName; 3] = [AUTHORIZATION, CONTENT_TYPE, HOST];
const UNSUPPORTED_HEADERS: [HeaderName; 4] =
    [IF_MATCH, IF_NONE_MATCH, IF_UNMODIFIED_SINCE, CONTENT_RANGE];
const FORWARDING_HEADERS: [&str; 3] = ["forwarded", "via", "x-real-ip"];
/// Names of UTF-8 and of its subset ASCII, without hyphens and underscores.
const UTF8_CHARSETS: [&str; 3] = ["utf8", "usascii", "ascii"];

pub(crate) fn validate_get(request: &Request<impl Body>) -> Result<(), ApiError> {
    validate_head(request)?;
    if !request.body().is_end_stream() {
        return Err(ApiError::new(ErrorKind::BadInput, "this path takes no body"));
    }
    Ok(())
}

pub(crate) fn validate_post<B>(request: &Request<B>) -> Result<(), ApiError> {
    validate_head(request)?;
    let headers = request.headers();
    let message = if !is_json(headers) {
        "expected the header Content-Type: application/json, with no parameter but charset=utf-8"
    } else if has_other_value(headers, CONTENT_ENCODING, "identity")
        || has_other_value(headers, TRANSFER_ENCODING, "chunked")
    {
        "unsupported Content-Encoding or Transfer-Encoding; expected an uncompressed body"
    } else {
        return Ok(());
    };
    Err(ApiError::new(ErrorKind::UnsupportedMediaType, message))
}

/// Returns a header by which a proxy says that it has forwarded the request.
pub(crate) fn find_forwarding_header(headers: &HeaderMap) -> Option<&HeaderName> {
    let mut names = headers.keys();
    names.find(|name| {
        FORWARDING_HEADERS.contains(&name.as_str()) || name.as_str().starts_with("x-forwarded-")
    })
}

fn validate_head<B>(request: &Request<B>) -> Result<(), ApiError> {
    let count_values = |name: &HeaderName| request.headers().get_all(name).iter().count();
    // The query is not quoted, because it may hold a link's token.
    let message = if request.uri().query().is_some_and(|query| !query.is_empty()) {
        "no path takes a query string; parameters belong in the JSON body".to_owned()
    } else if let Some(name) = SINGLETON_HEADERS.into_iter().find(|name| count_values(name) > 1) {
        format!("duplicate header {name}")
    } else if let Some(name) = UNSUPPORTED_HEADERS.into_iter().find(|name| count_values(name) > 0) {
        format!("unsupported header {name}; a write's condition is the field if_version")
    } else {
        return Ok(());
    };
    Err(ApiError::new(ErrorKind::BadInput, message))
}

fn has_other_value(headers: &HeaderMap, name: HeaderName, expected: &str) -> bool {
    let mut values = headers.get_all(name).iter();
    values.any(|value| !value.as_bytes().eq_ignore_ascii_case(expected.as_bytes()))
}

fn is_json(headers: &HeaderMap) -> bool {
    let value = headers.get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
    let mut parts = value.unwrap_or_default().split(';').map(str::trim);
    parts.next().is_some_and(|media_type| media_type.eq_ignore_ascii_case("application/json"))
        && parts.all(|part| part.is_empty() || is_utf8_charset(part))
}

fn is_utf8_charset(parameter: &str) -> bool {
    let parameter = parameter.to_ascii_lowercase();
    let Some((name, value)) = parameter.split_once('=') else { return false };
    let charset = value.trim().trim_matches(['"', '\'']).replace(['-', '_'], "");
    name.trim() == "charset" && UTF8_CHARSETS.contains(&charset.as_str())
}
