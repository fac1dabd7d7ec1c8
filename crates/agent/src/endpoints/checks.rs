//! `/v1/check` and `/v1/checks`.

use freshledger_client::{CheckResult, Explanation};
use freshledger_protocol::{Role, ShardId, Version};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::State;
use super::batch::build_batch_response;
use crate::input::{Batch, Document, RoleName, Subject};
use crate::response::{ApiResult, attach_permit, build_success};
use crate::restore::Detail;

// Unknown fields are errors, because ignoring a misspelled `role` would allow a viewer to edit.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct CheckInput {
    document: Document,
    principal: Subject,
    #[serde(default = "get_default_role")]
    role: RoleName,
    #[serde(default)]
    include_proof: bool,
    #[serde(default)]
    decision_only: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ChecksInput {
    checks: Batch<CheckItem>,
    // Off by default, because callers rely on `version`. It spares a restore under writes its second
    // nonce, so turn it on unless a conditional write follows. See journal/agent-restore.md.
    #[serde(default)]
    omit_versions: bool,
    #[serde(default)]
    decision_only: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CheckItem {
    document: Document,
    principal: Subject,
    #[serde(default = "get_default_role")]
    role: RoleName,
}

fn get_default_role() -> RoleName {
    RoleName(Role::Viewer)
}

#[derive(Serialize)]
struct CheckOutput {
    decision: &'static str,
    role: Option<Role>,
    #[serde(flatten)]
    explanation: Explanation,
    #[serde(skip_serializing_if = "Option::is_none")]
    version: Option<Version>,
    shard: ShardId,
    size: u64,
    #[serde(with = "hex")]
    nonce: [u8; 32],
    #[serde(skip_serializing_if = "Option::is_none")]
    proof: Option<Box<RawValue>>,
}

impl CheckOutput {
    fn new(result: &CheckResult, required_role: Role, detail: Detail<'_>) -> Self {
        Self {
            decision: result.decision.require_role(required_role).as_str(),
            role: result.decision.role().filter(|_| !matches!(detail, Detail::Decisions(_))),
            explanation: Explanation::new(result, required_role),
            version: (detail == Detail::Versions).then_some(result.version),
            shard: result.shard,
            size: result.size,
            nonce: result.nonce.0,
            proof: None,
        }
    }
}

pub(crate) async fn handle_check(state: &State, input: CheckInput) -> ApiResult {
    let (document, principal) = (input.document.0, input.principal.0);
    let (role, sufficient_role) = (input.role.0, input.decision_only.then_some(input.role.0));
    let detail = if input.decision_only { Detail::Decisions(&[role]) } else { Detail::Versions };
    if !input.include_proof {
        let result = state.check_single(document, principal, detail).await?;
        return Ok(build_success(&CheckOutput::new(&result, role, detail)));
    }
    let mut reservation = state.read_memory.begin_read();
    let admit_bytes = |byte_count| reservation.reserve_proof(byte_count);
    let saved =
        state.client.record_check(&document, &principal, sufficient_role, admit_bytes).await?;
    let proof = Some(RawValue::from_string(saved.to_json()).expect("a proof is JSON"));
    let output = CheckOutput { proof, ..CheckOutput::new(&saved.result, role, detail) };
    Ok(attach_permit(build_success(&output), reservation.permit))
}

pub(crate) async fn handle_checks(state: &State, input: ChecksInput) -> ApiResult {
    let split_item = |item: CheckItem| ((item.document.0, item.principal.0), item.role.0);
    let (checks, roles): (Vec<_>, Vec<_>) = input.checks.0.into_iter().map(split_item).unzip();
    let detail = match (input.decision_only, input.omit_versions) {
        (true, _) => Detail::Decisions(&roles),
        (false, true) => Detail::HighestRoles,
        (false, false) => Detail::Versions,
    };
    let (results, permit) = state.check_batch(&checks, detail).await?;
    let outputs = results
        .into_iter()
        .zip(&roles)
        .map(|(result, role)| Ok(CheckOutput::new(&result?, *role, detail)));
    Ok(attach_permit(build_batch_response(state, &Vec::from_iter(outputs)), permit))
}
