//! The writes: one endpoint for each single change, `/v1/write` and `/v1/writes`.

use freshledger_client::{Client, Receipt, TargetStatus, WriteRequest};
use freshledger_protocol::{
    DocumentChange, GroupChange, InputError, Principal, ShardId, WriteBody,
};
use serde::{Deserialize, Serialize};

use super::State;
use super::batch::build_batch_response;
use crate::caller::Caller;
use crate::deadline::Deadline;
use crate::error::{ApiError, ErrorKind};
use crate::input::{Account, Batch, Document, Grantee, Group, IfVersion, RoleName};
use crate::json_types::StringObject;
use crate::response::{ApiResult, build_success};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct GrantInput {
    document: Document,
    principal: Grantee,
    role: RoleName,
    #[serde(default)]
    if_version: IfVersion,
    #[serde(default)]
    deadline_ms: Deadline,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RevokeInput {
    document: Document,
    principal: Grantee,
    #[serde(default)]
    if_version: IfVersion,
    #[serde(default)]
    deadline_ms: Deadline,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct StatusInput {
    document: Document,
    #[serde(default)]
    if_version: IfVersion,
    #[serde(default)]
    deadline_ms: Deadline,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct AccountInput {
    principal: Account,
    #[serde(default)]
    exact_ids: bool,
    #[serde(default)]
    if_version: IfVersion,
    #[serde(default)]
    deadline_ms: Deadline,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct MemberInput {
    group: Group,
    principal: Account,
    #[serde(default)]
    if_version: IfVersion,
    #[serde(default)]
    deadline_ms: Deadline,
}

/// One atomic write, in the form in which the change feed reports it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, tag = "kind", rename_all = "snake_case")]
pub(crate) enum WriteInput {
    Document {
        document: Document,
        changes: Vec<StringObject<DocumentAction>>,
        #[serde(default)]
        if_version: IfVersion,
        #[serde(default)]
        deadline_ms: Deadline,
    },
    Group {
        group: Group,
        changes: Vec<StringObject<GroupAction>>,
        #[serde(default)]
        if_version: IfVersion,
        #[serde(default)]
        deadline_ms: Deadline,
    },
    DeleteAccount {
        account: Account,
        #[serde(default)]
        if_version: IfVersion,
        #[serde(default)]
        deadline_ms: Deadline,
    },
}

/// Variants without fields have braces, because Serde ignores unknown fields of unit variants. A
/// `delete` with a `principal` is a mistaken revocation, and must not delete the document.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, tag = "action", rename_all = "snake_case")]
pub(crate) enum DocumentAction {
    Grant { principal: Grantee, role: RoleName },
    Revoke { principal: Grantee },
    Trash {},
    Untrash {},
    Delete {},
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, tag = "action", rename_all = "snake_case")]
pub(crate) enum GroupAction {
    Add { principal: Account },
    Remove { principal: Account },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct WritesInput {
    writes: Batch<WriteInput>,
    #[serde(default)]
    exact_ids: bool,
    #[serde(default)]
    deadline_ms: Deadline,
}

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

impl From<DocumentAction> for DocumentChange {
    fn from(action: DocumentAction) -> Self {
        match action {
            DocumentAction::Grant { principal, role } => Self::Grant(principal.0, role.0),
            DocumentAction::Revoke { principal } => Self::Revoke(principal.0),
            DocumentAction::Trash {} => Self::Trash,
            DocumentAction::Untrash {} => Self::Untrash,
            DocumentAction::Delete {} => Self::Delete,
        }
    }
}

impl From<GroupAction> for GroupChange {
    fn from(action: GroupAction) -> Self {
        match action {
            GroupAction::Add { principal } => Self::Add(principal.0),
            GroupAction::Remove { principal } => Self::Remove(principal.0),
        }
    }
}

impl WriteInput {
    fn into_parts(self) -> (WriteBody, IfVersion, Deadline) {
        match self {
            Self::Document { document, changes, if_version, deadline_ms } => {
                let changes = changes.into_iter().map(|action| action.0.into()).collect();
                (WriteBody::Document { document: document.0, changes }, if_version, deadline_ms)
            }
            Self::Group { group, changes, if_version, deadline_ms } => {
                let changes = changes.into_iter().map(|action| action.0.into()).collect();
                (WriteBody::Group { group: group.0, changes }, if_version, deadline_ms)
            }
            Self::DeleteAccount { account, if_version, deadline_ms } => {
                (WriteBody::DeleteAccount(account.0), if_version, deadline_ms)
            }
        }
    }
}

pub(crate) async fn handle_grant(writer: Writer<'_>, input: GrantInput) -> ApiResult {
    let changes = vec![DocumentChange::Grant(input.principal.0, input.role.0)];
    let body = WriteBody::Document { document: input.document.0, changes };
    writer.send_write(body, input.if_version, input.deadline_ms).await
}

pub(crate) async fn handle_revoke(writer: Writer<'_>, input: RevokeInput) -> ApiResult {
    let changes = vec![DocumentChange::Revoke(input.principal.0)];
    let body = WriteBody::Document { document: input.document.0, changes };
    writer.send_write(body, input.if_version, input.deadline_ms).await
}

pub(crate) async fn handle_trash(writer: Writer<'_>, input: StatusInput) -> ApiResult {
    writer.change_status(input, DocumentChange::Trash).await
}

pub(crate) async fn handle_untrash(writer: Writer<'_>, input: StatusInput) -> ApiResult {
    writer.change_status(input, DocumentChange::Untrash).await
}

pub(crate) async fn handle_delete(writer: Writer<'_>, input: StatusInput) -> ApiResult {
    writer.change_status(input, DocumentChange::Delete).await
}

pub(crate) async fn handle_delete_account(writer: Writer<'_>, input: AccountInput) -> ApiResult {
    let writer = Writer { has_exact_ids: input.exact_ids, ..writer };
    let body = WriteBody::DeleteAccount(input.principal.0);
    writer.send_write(body, input.if_version, input.deadline_ms).await
}

pub(crate) async fn handle_group_add(writer: Writer<'_>, input: MemberInput) -> ApiResult {
    writer.change_group(input, GroupChange::Add).await
}

pub(crate) async fn handle_group_remove(writer: Writer<'_>, input: MemberInput) -> ApiResult {
    writer.change_group(input, GroupChange::Remove).await
}

pub(crate) async fn handle_write(writer: Writer<'_>, input: WriteInput) -> ApiResult {
    let (body, if_version, deadline) = input.into_parts();
    writer.send_write(body, if_version, deadline).await
}

/// Validates every write before it sends any, so that invalid input changes nothing.
pub(crate) async fn handle_writes(writer: Writer<'_>, input: WritesInput) -> ApiResult {
    let writer = Writer { has_exact_ids: input.exact_ids, ..writer };
    let mut requests = Vec::with_capacity(input.writes.0.len());
    for (index, write) in input.writes.0.into_iter().enumerate() {
        requests.push(build_batch_item(write).map_err(|error| build_item_error(index, error))?);
    }
    let client = writer.build_client(input.deadline_ms)?;
    refuse_new_short_links(&client, &requests).await?;
    let receipts = client.write_many(requests).await;
    let outputs = receipts.into_iter().map(|receipt| Ok(WriteOutput::from(receipt?)));
    Ok(build_batch_response(writer.state, &Vec::from_iter(outputs)))
}

/// Sends writes only while their caller waits for them.
#[derive(Clone, Copy)]
pub(crate) struct Writer<'a> {
    pub(crate) state: &'a State,
    pub(crate) caller: &'a Caller,
    pub(crate) has_exact_ids: bool,
}

impl Writer<'_> {
    async fn change_status(self, input: StatusInput, change: DocumentChange) -> ApiResult {
        let body = WriteBody::Document { document: input.document.0, changes: vec![change] };
        self.send_write(body, input.if_version, input.deadline_ms).await
    }

    async fn change_group(
        self,
        input: MemberInput,
        build_change: fn(Principal) -> GroupChange,
    ) -> ApiResult {
        let changes = vec![build_change(input.principal.0)];
        let body = WriteBody::Group { group: input.group.0, changes };
        self.send_write(body, input.if_version, input.deadline_ms).await
    }

    async fn send_write(
        self,
        body: WriteBody,
        if_version: IfVersion,
        deadline: Deadline,
    ) -> ApiResult {
        let receipt = self.build_client(deadline)?.write(build_request(body, if_version)).await?;
        Ok(build_success(&WriteOutput::from(receipt)))
    }

    pub(super) fn build_client(self, deadline: Deadline) -> Result<Client, ApiError> {
        let caller = self.caller.clone();
        let is_caller_waiting = move || !deadline.has_passed() && caller.is_connected();
        let client = self.state.client.with_caller_check(is_caller_waiting);
        let client = if self.has_exact_ids { client.with_exact_ids() } else { client };
        Ok(match deadline.to_instant()? {
            Some(instant) => client.with_deadline(instant),
            None => client,
        })
    }
}

fn build_batch_item(write: WriteInput) -> Result<WriteRequest, InputError> {
    let (body, if_version, deadline) = write.into_parts();
    if deadline.0.is_some() {
        return Err(InputError::new("deadline_ms", "a batch has one deadline, beside `writes`"));
    }
    body.validate()?;
    Ok(build_request(body, if_version))
}

/// A short token is invalid input unless its link has a grant, which takes a read to find out. The
/// client proves that again for each attempt.
async fn refuse_new_short_links(
    client: &Client,
    requests: &[WriteRequest],
) -> Result<(), ApiError> {
    let (mut reads, mut errors_if_absent) = (Vec::new(), Vec::new());
    for (index, request) in requests.iter().enumerate() {
        for condition in request.body().list_conditions().filter(|it| !it.link.is_listed()) {
            reads.push(condition.read);
            errors_if_absent.push(build_item_error(index, condition.error_if_absent));
        }
    }
    for (result, error) in client.read_many(&reads).await.into_iter().zip(errors_if_absent) {
        if result?.entries().is_empty() {
            return Err(error);
        }
    }
    Ok(())
}

fn build_item_error(index: usize, error: InputError) -> ApiError {
    ApiError::new(ErrorKind::BadInput, format!("writes[{index}]: {error}"))
}

fn build_request(body: WriteBody, if_version: IfVersion) -> WriteRequest {
    match if_version.0 {
        Some(version) => WriteRequest::from(body).if_version(version),
        None => body.into(),
    }
}
