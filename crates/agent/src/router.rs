//! Authenticates a request and passes it to its endpoint.

use std::sync::Arc;
use std::time::Instant;

use hyper::body::{Body, Incoming};
use hyper::header::{ALLOW, HeaderName, HeaderValue};
use hyper::{Method, Request, StatusCode, Version};

use crate::caller::Caller;
use crate::endpoints::writes::Writer;
use crate::endpoints::{
    State, acls, authzen, changes, checks, pages, reads, restore, revoke_all, writes,
};
use crate::error::{ApiError, ErrorKind};
use crate::metrics::METRICS_MEDIA_TYPE;
use crate::pause_monitor::PauseCount;
use crate::request_body::receive_json;
use crate::request_head::{find_forwarding_header, validate_get, validate_post};
use crate::response::{
    ApiResult, JSON_MEDIA_TYPE, Response, add_content_length, attach_permit, build_full_response,
    build_json_response,
};
use crate::unread_input::discard_body;

const OPENAPI_DESCRIPTION: &str = include_str!("../openapi.json");
const REQUEST_ID: HeaderName = HeaderName::from_static("x-request-id");

pub(crate) async fn handle_request(
    state: &Arc<State>,
    caller: &Caller,
    pause_count: PauseCount,
    mut request: Request<Incoming>,
) -> Response {
    let (start, uri) = (Instant::now(), request.uri().clone());
    let request_id = request.headers().get(REQUEST_ID).cloned();
    // AuthZEN defines the body of an error as a message string.
    let has_text_errors = request.uri().path().starts_with("/access/");
    // A stream of changes may never end, and its last line tells whether it is complete.
    let needs_length = request.version() == Version::HTTP_10 && uri.path() != "/v1/changes";
    let forwarding_header = find_forwarding_header(request.headers()).cloned();
    let forwarding_header = forwarding_header.as_ref();
    let writer = Writer { state, caller, pause_count, forwarding_header, has_exact_ids: false };
    let mut is_body_read = false;
    let result = if state.access.is_authenticated(caller.peer_uid, request.headers()) {
        match route_request(state, writer, &mut request, &mut is_body_read).await {
            Ok(response) if needs_length => add_content_length(response, &state.read_memory).await,
            result => result,
        }
    } else {
        let message = "expected the header Authorization: Bearer TOKEN, with the agent's token";
        Err(ApiError::new(ErrorKind::Unauthenticated, message))
    };
    let error_kind = result.as_ref().err().map(|error| error.kind);
    state.metrics.record_request(uri.path(), error_kind, start.elapsed());
    let mut response = result.unwrap_or_else(|error| {
        state.readiness.record_error(&error);
        if has_text_errors {
            build_full_response(error.kind.to_status(), "text/plain; charset=utf-8", error.message)
        } else {
            build_json_response(error.kind.to_status(), &error)
        }
    });
    response.headers_mut().extend(request_id.map(|id| (REQUEST_ID, id)));
    // A chunked body does not tell that it has ended.
    if !is_body_read && !request.body().is_end_stream() {
        discard_body(request, &mut response);
    }
    response
}

async fn route_request(
    state: &Arc<State>,
    writer: Writer<'_>,
    request: &mut Request<Incoming>,
    is_body_read: &mut bool,
) -> ApiResult {
    // Reads are POSTs too: that keeps link tokens out of URLs, and answers out of caches.
    macro_rules! post {
        ($handler:path) => {
            post!($handler, state)
        };
        ($handler:path, $context:expr) => {{
            if request.method() != Method::POST {
                return Ok(refuse_method("POST"));
            }
            validate_post(request)?;
            let (input, permit) = receive_json(request.body_mut(), &state.body_budget).await?;
            *is_body_read = true;
            Ok(attach_permit($handler($context, input).await?, permit))
        }};
    }
    match request.uri().path() {
        "/v1/check" => post!(checks::handle_check),
        "/v1/checks" => post!(checks::handle_checks),
        "/v1/acl" => post!(reads::handle_acl),
        "/v1/acls" => post!(acls::handle_acls),
        "/v1/list-documents" => post!(pages::handle_list_documents),
        "/v1/list-principals" => post!(pages::handle_list_principals),
        "/v1/list-children" => post!(pages::handle_list_children),
        "/v1/list-groups" => post!(pages::handle_list_groups),
        "/v1/document-status" => post!(reads::handle_document_status),
        "/v1/account-status" => post!(reads::handle_account_status),
        "/v1/group/list" => post!(reads::handle_group_list),
        "/v1/group/check" => post!(reads::handle_group_check),
        "/v1/history" => post!(reads::handle_history),
        "/v1/heads" => post!(restore::handle_heads),
        "/v1/reconcile" => post!(restore::handle_reconcile),
        "/v1/changes" => post!(changes::handle_changes),
        "/v1/grant" => post!(writes::handle_grant, writer),
        "/v1/revoke" => post!(writes::handle_revoke, writer),
        "/v1/revoke-all" => post!(revoke_all::handle_revoke_all, writer),
        "/v1/trash" => post!(writes::handle_trash, writer),
        "/v1/untrash" => post!(writes::handle_untrash, writer),
        "/v1/delete" => post!(writes::handle_delete, writer),
        "/v1/delete-account" => post!(writes::handle_delete_account, writer),
        "/v1/suspend-account" => post!(writes::handle_suspend_account, writer),
        "/v1/resume-account" => post!(writes::handle_resume_account, writer),
        "/v1/block" => post!(writes::handle_block, writer),
        "/v1/unblock" => post!(writes::handle_unblock, writer),
        "/v1/set-parent" => post!(writes::handle_set_parent, writer),
        "/v1/clear-parent" => post!(writes::handle_clear_parent, writer),
        "/v1/group/add" => post!(writes::handle_group_add, writer),
        "/v1/group/remove" => post!(writes::handle_group_remove, writer),
        "/v1/group/remove-all" => post!(revoke_all::handle_remove_all, writer),
        "/v1/write" => post!(writes::handle_write, writer),
        "/v1/writes" => post!(writes::handle_writes, writer),
        authzen::EVALUATION_PATH => post!(authzen::handle_evaluation),
        authzen::EVALUATIONS_PATH => post!(authzen::handle_evaluations),
        authzen::SUBJECT_SEARCH_PATH => post!(authzen::handle_subject_search),
        authzen::RESOURCE_SEARCH_PATH => post!(authzen::handle_resource_search),
        authzen::ACTION_SEARCH_PATH => post!(authzen::handle_action_search),
        _ => route_get_request(state, request).await,
    }
}

async fn route_get_request(state: &State, request: &Request<Incoming>) -> ApiResult {
    macro_rules! get {
        ($response:expr) => {
            match *request.method() {
                Method::GET | Method::HEAD => {
                    validate_get(request)?;
                    Ok($response)
                }
                _ => Ok(refuse_method("GET, HEAD")),
            }
        };
    }
    match request.uri().path() {
        "/.well-known/authzen-configuration" => {
            get!(authzen::build_metadata(state, request.headers()))
        }
        "/ready" => get!(report_readiness(state).await),
        "/metrics" => get!(report_metrics(state).await),
        "/openapi.json" => {
            get!(build_full_response(StatusCode::OK, JSON_MEDIA_TYPE, OPENAPI_DESCRIPTION))
        }
        _ => Err(ApiError::new(ErrorKind::NotFound, "unknown path; /openapi.json lists all paths")),
    }
}

async fn report_readiness(state: &State) -> Response {
    state.readiness.wait_for_update(&state.client).await;
    let report = state.readiness.build_report(&state.client);
    let status = if report.ready { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    build_json_response(status, &report)
}

async fn report_metrics(State { client, readiness, metrics, .. }: &State) -> Response {
    readiness.wait_for_update(client).await;
    let text = metrics.render_text(&readiness.build_report(client), client.statistics());
    build_full_response(StatusCode::OK, METRICS_MEDIA_TYPE, text)
}

fn refuse_method(allowed_methods: &'static str) -> Response {
    let message = format!("this path allows only {allowed_methods}");
    let error = ApiError::new(ErrorKind::MethodNotAllowed, message);
    let mut response = build_json_response(error.kind.to_status(), &error);
    response.headers_mut().insert(ALLOW, HeaderValue::from_static(allowed_methods));
    response
}
