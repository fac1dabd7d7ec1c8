//! `/v1/check` and `/v1/checks`.

use freshledger_client::{CheckResult, Explanation};
use freshledger_protocol::{Role, ShardId, Version};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::State;
use super::batch::build_batch_response;
use crate::input::{Batch, Document, RoleName, Subject};
use crate::response::{ApiResult, attach_permit, build_success};
use crate::restore::Versions;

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
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ChecksInput {
    checks: Batch<CheckItem>,
    // Off by default, because callers rely on `version`. It spares a restore under writes its second
    // nonce, so turn it on unless a conditional write follows. See journal/agent-restore.md.
    #[serde(default)]
    omit_versions: bool,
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
    fn new(result: &CheckResult, required_role: Role) -> Self {
        Self {
            decision: result.decision.require_role(required_role).as_str(),
            role: result.decision.role(),
            explanation: result.to_explanation(required_role),
            version: Some(result.version),
            shard: result.shard,
            size: result.size,
            nonce: result.nonce.0,
            proof: None,
        }
    }
}

pub(crate) async fn handle_check(state: &State, input: CheckInput) -> ApiResult {
    let (document, principal) = (input.document.0, input.principal.0);
    if !input.include_proof {
        let result = state.check_single(document, principal, Versions::Reported).await?;
        return Ok(build_success(&CheckOutput::new(&result, input.role.0)));
    }
    let mut reservation = state.read_memory.begin_read();
    let admit_bytes = |byte_count| reservation.reserve_proof(byte_count);
    let saved = state.client.check_with_metered_proof(&document, &principal, admit_bytes).await?;
    let proof = Some(RawValue::from_string(saved.to_json()).expect("a proof is JSON"));
    let output = CheckOutput { proof, ..CheckOutput::new(&saved.result, input.role.0) };
    Ok(attach_permit(build_success(&output), reservation.permit))
}

pub(crate) async fn handle_checks(state: &State, input: ChecksInput) -> ApiResult {
    let split_item = |item: CheckItem| ((item.document.0, item.principal.0), item.role.0);
    let (checks, roles): (Vec<_>, Vec<_>) = input.checks.0.into_iter().map(split_item).unzip();
    let versions = if input.omit_versions { Versions::Omitted } else { Versions::Reported };
    let (results, permit) = state.check_batch(&checks, versions).await?;
    let outputs = results.into_iter().zip(roles).map(|(result, role)| {
        let output = CheckOutput::new(&result?, role);
        Ok(CheckOutput {
            version: output.version.filter(|_| versions == Versions::Reported),
            ..output
        })
    });
    Ok(attach_permit(build_batch_response(state, &Vec::from_iter(outputs)), permit))
}
