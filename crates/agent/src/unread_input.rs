//! Discards the input that follows an early refusal.
//!
//! Many callers send a whole request before they read. If the agent closed the socket meanwhile,
//! they would get `EPIPE` or a reset instead of the refusal.

use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use hyper::header::{CONNECTION, EXPECT, HeaderValue};
use hyper::{Request, StatusCode};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

use crate::limits::{BODY_BYTES_MAX, BODY_TIMEOUT, LINGER_IDLE_TIMEOUT};
use crate::response::Response;

/// Keeps the connection usable after the unread body of `request`, or announces its end in `response`.
pub(crate) fn discard_body(request: Request<Incoming>, response: &mut Response) {
    let is_small = request.body().size_hint().upper().is_some_and(|it| it <= BODY_BYTES_MAX as u64);
    // After `Expect`, the caller may or may not send the body.
    if !is_small
        || request.headers().contains_key(EXPECT)
        || matches!(response.status(), StatusCode::UNAUTHORIZED | StatusCode::REQUEST_TIMEOUT)
    {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        return;
    }
    let mut body = request.into_body();
    tokio::spawn(timeout(
        BODY_TIMEOUT,
        async move { while let Some(Ok(_)) = body.frame().await {} },
    ));
}

/// Ends the output of `stream`, and closes it once the caller has stopped sending (RFC 9112, 9.6).
pub(crate) async fn close_after_input(mut stream: impl AsyncRead + AsyncWrite + Unpin) {
    let _ = stream.shutdown().await;
    let mut buffer = vec![0; 16 << 10];
    let discard_input = async {
        while let Ok(Ok(1..)) = timeout(LINGER_IDLE_TIMEOUT, stream.read(&mut buffer)).await {}
    };
    let _ = timeout(BODY_TIMEOUT, discard_input).await;
}
