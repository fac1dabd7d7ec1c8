//! The reads of one object: listings, statuses, membership and history.

use freshledger_audit::History;
use freshledger_client::TargetStatus;
use freshledger_protocol::{InputError, ObjectKey};
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::RawValue;

use super::State;
use super::history::send_history;
use super::listings::{TargetOutput, list_entries};
use crate::input::{Account, Document, Group};
use crate::json_types::Optional;
use crate::response::{ApiResult, attach_permit, build_success};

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

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct HistoryInput {
    document: Optional<Document>,
    group: Optional<Group>,
    account: Optional<Account>,
    include_proof: bool,
}

#[derive(Serialize)]
struct ProvenHistoryOutput {
    #[serde(flatten)]
    history: History,
    #[serde(with = "hex")]
    nonce: [u8; 32],
    proof: Box<RawValue>,
}

pub(crate) async fn handle_acl(state: &State, input: DocumentInput) -> ApiResult {
    list_entries(state, ObjectKey::for_document(&input.document.0), TargetStatus::UnknownDocument)
        .await
}

pub(crate) async fn handle_group_list(state: &State, input: GroupInput) -> ApiResult {
    list_entries(state, ObjectKey::for_group(&input.group.0), TargetStatus::UnknownGroup).await
}

pub(crate) async fn handle_group_check(state: &State, input: MemberInput) -> ApiResult {
    let is_member = state.client.is_member(&input.group.0, &input.principal.0).await?;
    Ok(build_success(&json!({ "member": is_member })))
}

pub(crate) async fn handle_document_status(state: &State, input: DocumentInput) -> ApiResult {
    let summary = state.client.read_summary(ObjectKey::for_document(&input.document.0)).await?;
    Ok(build_success(&TargetOutput::new(&summary, summary.version, TargetStatus::UnknownDocument)))
}

pub(crate) async fn handle_account_status(state: &State, input: AccountInput) -> ApiResult {
    let object = ObjectKey::for_account(&input.principal.0);
    Ok(build_success(&state.client.read_summary(object).await?))
}

pub(crate) async fn handle_history(state: &State, input: HistoryInput) -> ApiResult {
    let object = match (input.document.0, input.group.0, input.account.0) {
        (Some(document), None, None) if input.include_proof => {
            let (client, mut reservation) =
                (state.client.with_bulk_priority(), state.read_memory.begin_read());
            let admit_bytes = |byte_count| reservation.reserve_proof(byte_count);
            let saved = client.read_history_with_metered_proof(&document.0, admit_bytes).await?;
            let response = build_success(&ProvenHistoryOutput {
                history: History::from_saved(&saved)?,
                nonce: saved.header_read.nonce().0,
                proof: RawValue::from_string(saved.to_json()).expect("a proof is JSON"),
            });
            return Ok(attach_permit(response, reservation.permit));
        }
        _ if input.include_proof => {
            Err(InputError::new("include_proof", "expected a document, and no group or account"))?
        }
        (Some(document), None, None) => ObjectKey::for_document(&document.0),
        (None, Some(group), None) => ObjectKey::for_group(&group.0),
        (None, None, Some(account)) => ObjectKey::for_account(&account.0),
        _ => Err(InputError::new("body", "expected exactly one of document, group and account"))?,
    };
    send_history(state, object).await
}
