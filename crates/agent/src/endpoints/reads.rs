//! The reads of one object: listings, statuses, membership and history.

use freshledger_audit::read_history;
use freshledger_protocol::{InputError, ObjectKey};
use serde::Deserialize;
use serde_json::json;

use super::State;
use crate::input::{Account, Document, Group};
use crate::response::{ApiResult, build_success};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct DocumentInput {
    document: Document,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct AccountInput {
    principal: Account,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct GroupInput {
    group: Group,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct MemberInput {
    group: Group,
    principal: Account,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct HistoryInput {
    document: Option<Document>,
    group: Option<Group>,
    account: Option<Account>,
}

pub(crate) async fn handle_acl(state: &State, input: DocumentInput) -> ApiResult {
    Ok(build_success(&state.client.list_acl(&input.document.0).await?))
}

pub(crate) async fn handle_group_list(state: &State, input: GroupInput) -> ApiResult {
    Ok(build_success(&state.client.list_members(&input.group.0).await?))
}

pub(crate) async fn handle_group_check(state: &State, input: MemberInput) -> ApiResult {
    let is_member = state.client.is_member(&input.group.0, &input.principal.0).await?;
    Ok(build_success(&json!({ "member": is_member })))
}

pub(crate) async fn handle_document_status(state: &State, input: DocumentInput) -> ApiResult {
    read_status(state, ObjectKey::for_document(&input.document.0)).await
}

pub(crate) async fn handle_account_status(state: &State, input: AccountInput) -> ApiResult {
    read_status(state, ObjectKey::for_account(&input.principal.0)).await
}

async fn read_status(state: &State, object: ObjectKey) -> ApiResult {
    Ok(build_success(&state.client.read_summary(object).await?))
}

pub(crate) async fn handle_history(state: &State, input: HistoryInput) -> ApiResult {
    let object = match (input.document, input.group, input.account) {
        (Some(document), None, None) => ObjectKey::for_document(&document.0),
        (None, Some(group), None) => ObjectKey::for_group(&group.0),
        (None, None, Some(account)) => ObjectKey::for_account(&account.0),
        _ => Err(InputError::new("body", "expected exactly one of document, group and account"))?,
    };
    Ok(build_success(&read_history(&state.client, object).await?))
}
