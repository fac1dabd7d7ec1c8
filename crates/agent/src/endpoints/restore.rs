//! `/v1/heads`, which gives a backup its cursor, and `/v1/reconcile`, which a restore sends it to.

use freshledger_audit::{DocumentChanges, Reconciliation};
use freshledger_protocol::InputError;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::State;
use super::cursor::Cursor;
use super::principal_lists::PrincipalLists;
use crate::input::{Document, Grantee};
use crate::limits::CURSOR_OBJECTS_MAX;
use crate::response::{ApiResult, build_success};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct HeadsInput {
    since: Option<Cursor>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ReconcileInput {
    documents: Vec<Document>,
    since: Option<Cursor>,
    /// The only groups and accounts to report.
    principals: Option<Vec<Grantee>>,
    /// Skips groups and accounts, which a list that spans several requests needs only once.
    #[serde(default)]
    documents_only: bool,
    #[serde(default)]
    assume_complete: bool,
}

#[derive(Serialize)]
struct ReconcileOutput {
    #[serde(flatten)]
    documents: DocumentChanges,
    document_count: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    cursor: Option<Cursor>,
    /// Why `cursor` is still `since`. With `documents_only`, why the caller must keep `since`.
    #[serde(skip_serializing_if = "Option::is_none")]
    cursor_not_advanced: Option<String>,
}

pub(crate) async fn handle_heads(state: &State, input: HeadsInput) -> ApiResult {
    let (client, _head_fetch) = state.restore.begin_head_fetch();
    let fresh = match input.since {
        Some(since) => client.fetch_heads_since(&since.verify(&state.root_key)?).await?,
        None => client.fetch_heads().await?,
    };
    let heads = Vec::from_iter(fresh.heads().iter().map(|head| head.head()));
    Ok(build_success(&json!({ "heads": heads, "cursor": Cursor::from(&fresh) })))
}

pub(crate) async fn handle_reconcile(state: &State, input: ReconcileInput) -> ApiResult {
    if input.principals.is_some() && (input.since.is_none() || input.documents_only) {
        return Err(InputError::new("principals", "it needs since, and no documents_only").into());
    }
    let since = input.since.map(|since| since.verify(&state.root_key)).transpose()?;
    let identifiers = Vec::from_iter(input.documents.into_iter().map(|document| document.0));
    let (client, head_fetch) = state.restore.begin_head_fetch();
    let mut reconciliation = Reconciliation::begin(client, since.as_ref()).await?;
    drop(head_fetch);
    if input.assume_complete {
        reconciliation.assume_complete_list();
    }
    if let Some(principals) = input.principals {
        reconciliation.limit_principals(principals.into_iter().map(|it| it.0).collect())?;
    }
    let documents = reconciliation.reconcile_documents(&identifiers).await?;
    let mut output = ReconcileOutput {
        documents,
        document_count: identifiers.len(),
        cursor: None,
        cursor_not_advanced: None,
    };
    if since.is_some() && !input.documents_only {
        let mut principals = PrincipalLists::new(&state.read_memory);
        while let Some(page) = reconciliation.read_principal_changes().await? {
            principals.append_page(&page)?;
        }
        let mut cursor = reconciliation.cursor().clone();
        if let Some(previous) = cursor.get_previous_mut() {
            previous.limit_reported(CURSOR_OBJECTS_MAX);
        }
        output.cursor = Some((&cursor).into());
        output.cursor_not_advanced =
            reconciliation.check_completeness().err().map(|cause| cause.to_string());
        return principals.build_response(&output);
    } else if since.is_some() {
        // The unlisted document may be in another request, so this list is not invalid input.
        output.cursor_not_advanced =
            reconciliation.check_unknown_ids().await?.err().map(|cause| cause.to_string());
    }
    Ok(build_success(&output))
}
