//! The writes: one endpoint for each single change, `/v1/write` and `/v1/writes`.

use freshledger_client::{Receipt, WriteRequest};
use freshledger_protocol::{DocumentChange, GroupChange, Principal, ShardId, WriteBody};
use serde::{Deserialize, Serialize};

use super::State;
use super::batch::build_batch_response;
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
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RevokeInput {
    document: Document,
    principal: Grantee,
    #[serde(default)]
    if_version: IfVersion,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct StatusInput {
    document: Document,
    #[serde(default)]
    if_version: IfVersion,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct AccountInput {
    principal: Account,
    #[serde(default)]
    if_version: IfVersion,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct MemberInput {
    group: Group,
    principal: Account,
    #[serde(default)]
    if_version: IfVersion,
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
    },
    Group {
        group: Group,
        changes: Vec<StringObject<GroupAction>>,
        #[serde(default)]
        if_version: IfVersion,
    },
    DeleteAccount {
        account: Account,
        #[serde(default)]
        if_version: IfVersion,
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
}

#[derive(Serialize)]
struct WriteOutput {
    changed: bool,
    shard: ShardId,
    leaf_index: u64,
    size: u64,
}

impl From<Receipt> for WriteOutput {
    fn from(Receipt { is_changed, shard, leaf_index, size, .. }: Receipt) -> Self {
        Self { changed: is_changed, shard, leaf_index, size }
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
    fn into_parts(self) -> (WriteBody, IfVersion) {
        match self {
            Self::Document { document, changes, if_version } => {
                let changes = changes.into_iter().map(|action| action.0.into()).collect();
                (WriteBody::Document { document: document.0, changes }, if_version)
            }
            Self::Group { group, changes, if_version } => {
                let changes = changes.into_iter().map(|action| action.0.into()).collect();
                (WriteBody::Group { group: group.0, changes }, if_version)
            }
            Self::DeleteAccount { account, if_version } => {
                (WriteBody::DeleteAccount(account.0), if_version)
            }
        }
    }
}

pub(crate) async fn handle_grant(state: &State, input: GrantInput) -> ApiResult {
    let change = DocumentChange::Grant(input.principal.0, input.role.0);
    change_document(state, input.document, change, input.if_version).await
}

pub(crate) async fn handle_revoke(state: &State, input: RevokeInput) -> ApiResult {
    let change = DocumentChange::Revoke(input.principal.0);
    change_document(state, input.document, change, input.if_version).await
}

pub(crate) async fn handle_trash(state: &State, input: StatusInput) -> ApiResult {
    change_document(state, input.document, DocumentChange::Trash, input.if_version).await
}

pub(crate) async fn handle_untrash(state: &State, input: StatusInput) -> ApiResult {
    change_document(state, input.document, DocumentChange::Untrash, input.if_version).await
}

pub(crate) async fn handle_delete(state: &State, input: StatusInput) -> ApiResult {
    change_document(state, input.document, DocumentChange::Delete, input.if_version).await
}

pub(crate) async fn handle_delete_account(state: &State, input: AccountInput) -> ApiResult {
    send_write(state, WriteBody::DeleteAccount(input.principal.0), input.if_version).await
}

pub(crate) async fn handle_group_add(state: &State, input: MemberInput) -> ApiResult {
    change_group(state, input, GroupChange::Add).await
}

pub(crate) async fn handle_group_remove(state: &State, input: MemberInput) -> ApiResult {
    change_group(state, input, GroupChange::Remove).await
}

pub(crate) async fn handle_write(state: &State, input: WriteInput) -> ApiResult {
    let (body, if_version) = input.into_parts();
    send_write(state, body, if_version).await
}

/// Validates every write before it sends any, so that invalid input changes nothing.
pub(crate) async fn handle_writes(state: &State, input: WritesInput) -> ApiResult {
    let mut requests = Vec::with_capacity(input.writes.0.len());
    for (index, write) in input.writes.0.into_iter().enumerate() {
        let (body, if_version) = write.into_parts();
        if let Err(error) = body.validate() {
            return Err(ApiError::new(ErrorKind::BadInput, format!("writes[{index}]: {error}")));
        }
        requests.push(build_request(body, if_version));
    }
    let receipts = state.client.write_many(requests).await;
    let outputs = receipts.into_iter().map(|receipt| Ok(WriteOutput::from(receipt?)));
    Ok(build_batch_response(state, &Vec::from_iter(outputs)))
}

async fn change_document(
    state: &State,
    Document(document): Document,
    change: DocumentChange,
    if_version: IfVersion,
) -> ApiResult {
    send_write(state, WriteBody::Document { document, changes: vec![change] }, if_version).await
}

async fn change_group(
    state: &State,
    input: MemberInput,
    build_change: fn(Principal) -> GroupChange,
) -> ApiResult {
    let changes = vec![build_change(input.principal.0)];
    send_write(state, WriteBody::Group { group: input.group.0, changes }, input.if_version).await
}

async fn send_write(state: &State, body: WriteBody, if_version: IfVersion) -> ApiResult {
    let receipt = state.client.write(build_request(body, if_version)).await?;
    Ok(build_success(&WriteOutput::from(receipt)))
}

fn build_request(body: WriteBody, if_version: IfVersion) -> WriteRequest {
    match if_version.0 {
        Some(version) => WriteRequest::from(body).if_version(version),
        None => body.into(),
    }
}
