//! The writes: one endpoint for each single change, `/v1/write` and `/v1/writes`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use freshledger_client::{
    Client, Error, ProvenRead, Receipt, TargetStatus, Unavailable, WriteRequest,
    validate_account_id,
};
use freshledger_protocol::{
    DocumentChange, GroupChange, InputError, Principal, Read, ShardId, WriteBody,
};
use hyper::header::HeaderName;
use serde::Serialize;

use super::State;
use super::batch::build_batch_response;
use super::write_inputs::{
    AccountInput, AdditionInput, BlockInput, ClearParentInput, DocumentAction, DocumentInput,
    GrantInput, GroupAction, ParentInput, RemovalInput, RevokeInput, WriteInput, WriteOptions,
    WritesInput,
};
use crate::caller::Caller;
use crate::deadline::Deadline;
use crate::error::{ApiError, ErrorKind};
use crate::input::{Document, Grantee, Group};
use crate::json_types::Optional;
use crate::pause_monitor::PauseCount;
use crate::response::{ApiResult, build_success};

/// A read that fails sooner shows a short deadline, and no outage of its cell.
const OUTAGE_SILENCE_MIN: Duration = Duration::from_secs(1);

#[derive(Serialize)]
struct WriteOutput {
    changed: bool,
    shard: ShardId,
    leaf_index: u64,
    size: u64,
    target: TargetStatus,
}

impl From<Receipt> for WriteOutput {
    fn from(Receipt { is_changed, shard, leaf_index, size, target }: Receipt) -> Self {
        Self { changed: is_changed, shard, leaf_index, size, target }
    }
}

pub(crate) async fn handle_grant(writer: Writer<'_>, input: GrantInput) -> ApiResult {
    let (document, principal, role, expires_at, mut options) = input.into_parts();
    options.record_expiries([expires_at.0.as_ref()]);
    let action = DocumentAction::Grant { principal, role, expires_at };
    writer.change_document((document, options), action.into()).await
}

pub(crate) async fn handle_revoke(writer: Writer<'_>, input: RevokeInput) -> ApiResult {
    let (document, principal, options) = input.into_parts();
    writer.change_document((document, options), DocumentChange::Revoke(principal.0)).await
}

pub(crate) async fn handle_set_parent(writer: Writer<'_>, input: ParentInput) -> ApiResult {
    let (document, parent, no_inherit, options) = input.into_parts();
    writer.move_document(document, DocumentAction::SetParent { parent, no_inherit }, options).await
}

pub(crate) async fn handle_block(writer: Writer<'_>, input: BlockInput) -> ApiResult {
    let (document, account, options) = input.into_parts();
    writer.change_document((document, options), DocumentChange::Block(account.0)).await
}

pub(crate) async fn handle_unblock(writer: Writer<'_>, input: BlockInput) -> ApiResult {
    let (document, account, options) = input.into_parts();
    writer.change_document((document, options), DocumentChange::Unblock(account.0)).await
}

pub(crate) async fn handle_clear_parent(writer: Writer<'_>, input: ClearParentInput) -> ApiResult {
    let (document, no_inherit, options) = input.into_parts();
    writer.move_document(document, DocumentAction::ClearParent { no_inherit }, options).await
}

pub(crate) async fn handle_trash(writer: Writer<'_>, input: DocumentInput) -> ApiResult {
    writer.change_document(input.into_parts(), DocumentChange::Trash).await
}

pub(crate) async fn handle_untrash(writer: Writer<'_>, input: DocumentInput) -> ApiResult {
    writer.change_document(input.into_parts(), DocumentChange::Untrash).await
}

pub(crate) async fn handle_delete(writer: Writer<'_>, input: DocumentInput) -> ApiResult {
    writer.change_document(input.into_parts(), DocumentChange::Delete).await
}

pub(crate) async fn handle_delete_account(writer: Writer<'_>, input: AccountInput) -> ApiResult {
    writer.change_account(input, WriteBody::DeleteAccount).await
}

pub(crate) async fn handle_suspend_account(writer: Writer<'_>, input: AccountInput) -> ApiResult {
    writer.change_account(input, WriteBody::SuspendAccount).await
}

pub(crate) async fn handle_resume_account(writer: Writer<'_>, input: AccountInput) -> ApiResult {
    writer.change_account(input, WriteBody::ResumeAccount).await
}

pub(crate) async fn handle_group_add(writer: Writer<'_>, input: AdditionInput) -> ApiResult {
    let (group, principal, expires_at, mut options) = input.into_parts();
    options.record_expiries([expires_at.0.as_ref()]);
    writer.change_group(group, GroupAction::Add { principal, expires_at }.into(), options).await
}

pub(crate) async fn handle_group_remove(writer: Writer<'_>, input: RemovalInput) -> ApiResult {
    let (group, principal, options) = input.into_parts();
    writer.change_group(group, GroupChange::Remove(principal.0), options).await
}

pub(crate) async fn handle_write(writer: Writer<'_>, input: WriteInput) -> ApiResult {
    let (body, options) = input.into_parts();
    writer.send_write(body, options).await
}

/// Validates every write before it sends any, so that invalid input changes nothing.
pub(crate) async fn handle_writes(writer: Writer<'_>, input: WritesInput) -> ApiResult {
    let writer = Writer { has_exact_ids: input.exact_ids, ..writer };
    let mut requests = Vec::with_capacity(input.writes.0.len());
    for (index, write) in input.writes.0.into_iter().enumerate() {
        let request = build_batch_item(write, writer.has_exact_ids).and_then(|mut request| {
            input.actor.0.iter().for_each(|actor| request.set_default_actor(&actor.0));
            input.require_role.0.iter().for_each(|role| request.raise_required_role(role.0));
            request.validate_required_role().map(|()| request)
        });
        requests.push(request.map_err(|error| build_item_error(index, error))?);
    }
    let is_narrowing = requests.iter().all(|request| request.body().is_only_narrowing());
    let client = writer.build_client(input.deadline_ms, Optional(None), is_narrowing)?;
    let outage = refuse_new_short_links(&client, input.deadline_ms, &requests).await?;
    let errors = requests.iter().enumerate().filter_map(|(index, request)| {
        Some((index, outage.as_ref().filter(|_| !request.body().is_only_narrowing())?.clone()))
    });
    let errors = errors.collect();
    let results = client.write_many_except(requests, errors).await;
    let outputs = results.into_iter().map(|result| Ok(WriteOutput::from(result?)));
    Ok(build_batch_response(writer.state, &Vec::from_iter(outputs)))
}

/// Sends writes only while their caller waits for them.
#[derive(Clone, Copy)]
pub(crate) struct Writer<'a> {
    pub(crate) state: &'a State,
    pub(crate) caller: &'a Caller,
    pub(crate) pause_count: PauseCount,
    pub(crate) forwarding_header: Option<&'a HeaderName>,
    pub(crate) has_exact_ids: bool,
}

impl Writer<'_> {
    async fn change_document(
        self,
        (Document(document), options): (Document, WriteOptions),
        change: DocumentChange,
    ) -> ApiResult {
        self.send_write(WriteBody::Document { document, changes: vec![change] }, options).await
    }

    async fn move_document(
        self,
        document: Document,
        action: DocumentAction,
        mut options: WriteOptions,
    ) -> ApiResult {
        options.record_restriction([&action].into_iter());
        self.change_document((document, options), action.into()).await
    }

    async fn change_group(
        self,
        Group(group): Group,
        change: GroupChange,
        options: WriteOptions,
    ) -> ApiResult {
        self.send_write(WriteBody::Group { group, changes: vec![change] }, options).await
    }

    async fn change_account(
        self,
        input: AccountInput,
        build_body: fn(Principal) -> WriteBody,
    ) -> ApiResult {
        let (account, has_exact_ids, options) = input.into_parts();
        Self { has_exact_ids, ..self }.send_write(build_body(account.0), options).await
    }

    async fn send_write(self, body: WriteBody, options: WriteOptions) -> ApiResult {
        let client =
            self.build_client(options.deadline_ms, Optional(None), body.is_only_narrowing())?;
        Ok(build_success(&WriteOutput::from(client.write(options.build_request(body)).await?)))
    }

    /// A proxy's connection can outlast its caller's, so it does not show that the caller still waits.
    fn require_direct_caller(self) -> Result<(), InputError> {
        let cause = match self.forwarding_header {
            Some(name) => format!("with the header {name}"),
            None if self.caller.is_tcp() && !self.state.has_direct_tcp_callers => {
                "over TCP, unless the agent has --direct-tcp-callers".to_owned()
            }
            None if !self.caller.is_tcp() && !self.state.has_direct_socket_callers => {
                "on the Unix socket, unless the agent has --direct-callers".to_owned()
            }
            None => return Ok(()),
        };
        let reason = format!(
            "a write that can widen access needs this field {cause}, because a proxy could delay \
             the write past a later revocation; set it to the Unix time in milliseconds at which \
             the caller stops waiting"
        );
        Err(InputError::new("deadline_ms", reason))
    }

    pub(super) fn build_client(
        self,
        deadline: Deadline,
        actor: Optional<Grantee>,
        is_narrowing: bool,
    ) -> Result<Client, ApiError> {
        let (caller, pause_count) = (self.caller.clone(), self.pause_count);
        // A late narrowing allows nothing, and a deadline says whether its caller still waits.
        let relies_on_connection = !is_narrowing && deadline.0.is_none();
        if relies_on_connection {
            self.require_direct_caller()?;
        }
        let monitor = relies_on_connection.then(|| Arc::clone(&self.state.pause_monitor));
        let is_delayed =
            move || monitor.as_ref().is_some_and(|it| it.has_paused_since(pause_count));
        if is_delayed() {
            let message = "the request has no deadline_ms and may have waited while the agent was \
                           paused; nothing was written";
            return Err(ApiError::new(ErrorKind::Unavailable, message));
        }
        let is_caller_waiting =
            move || !deadline.has_passed() && !is_delayed() && caller.is_connected();
        let client = self.state.client.with_caller_check(is_caller_waiting);
        let client = if self.has_exact_ids { client.with_exact_ids() } else { client };
        let client = actor.0.map(|actor| client.with_actor(actor.0)).unwrap_or(client);
        Ok(match deadline.to_instant()? {
            Some(instant) => client.with_deadline(instant),
            None => client,
        })
    }
}

fn build_batch_item(write: WriteInput, has_exact_ids: bool) -> Result<WriteRequest, InputError> {
    let (body, options) = write.into_parts();
    if options.deadline_ms.0.is_some() {
        return Err(InputError::new("deadline_ms", "a batch has one deadline, beside `writes`"));
    }
    body.validate()?;
    if !has_exact_ids {
        validate_account_id(&body)?;
    }
    Ok(options.build_request(body))
}

/// A short token is invalid input unless its link has a grant, which takes a read to find out. The
/// client proves that again for each attempt.
///
/// Returns the error of a read whose cell has no reachable node, or is silent while the batch has a
/// narrowing for another cell. That outage must not stop the batch's narrowings. Any other failed read
/// fails the batch.
async fn refuse_new_short_links(
    client: &Client,
    deadline: Deadline,
    requests: &[WriteRequest],
) -> Result<Option<Error>, ApiError> {
    let (mut reads, mut errors_if_absent) = (Vec::new(), Vec::new());
    for (index, request) in requests.iter().enumerate() {
        for condition in request.body().list_conditions().filter(|it| !it.link.is_listed()) {
            reads.push(condition.read);
            errors_if_absent.push(build_item_error(index, condition.error_if_absent));
        }
    }
    let remaining = deadline.to_instant()?.map(|deadline| deadline - Instant::now());
    let reader = client.with_timeout(remaining.unwrap_or(Duration::MAX).min(client.timeout()) / 2);
    let mut results = reader.read_many(&reads).await;
    let is_outage_assumed = reader.timeout() >= OUTAGE_SILENCE_MIN
        && has_independent_narrowing(client, requests, &reads, &results);
    let is_outage = |error: &Error| match error {
        Error::Unavailable(Unavailable::NoConnection(..)) => true,
        Error::Unavailable(_) => is_outage_assumed,
        _ => false,
    };
    if results.iter().any(|result| result.as_ref().is_err_and(|error| !is_outage(error))) {
        results = reader.read_many(&reads).await;
    }
    let mut outage = None;
    for (result, error_if_absent) in results.into_iter().zip(errors_if_absent) {
        match result {
            Ok(read) if read.entries().is_empty() => return Err(error_if_absent),
            Ok(_) => {}
            Err(error) if is_outage(&error) => outage = Some(error),
            Err(error) => return Err(error.into()),
        }
    }
    Ok(outage)
}

/// Returns whether one of `requests` is a narrowing in a cell where none of `reads` has failed.
fn has_independent_narrowing(
    client: &Client,
    requests: &[WriteRequest],
    reads: &[Read],
    results: &[Result<ProvenRead, Error>],
) -> bool {
    let manifest = client.manifest();
    let failed_reads = reads.iter().zip(results).filter(|(_, result)| result.is_err());
    let failed_cells = BTreeSet::from_iter(failed_reads.map(|(read, _)| {
        manifest.find_shard_cell(read.object().compute_shard(manifest.shard_count))
    }));
    requests.iter().map(WriteRequest::body).any(|body| {
        body.is_only_narrowing()
            && !failed_cells
                .contains(&manifest.find_shard_cell(body.compute_shard(manifest.shard_count)))
    })
}

fn build_item_error(index: usize, error: InputError) -> ApiError {
    ApiError::new(ErrorKind::BadInput, format!("writes[{index}]: {error}"))
}
