//! The reasons of a check's result, as the agent and the command line print them.

use freshledger_protocol::{Identifier, Role};
use freshledger_verifier::{CheckResult, DecidingGrant, DenialReason};
use serde::Serialize;

/// Why a check has its result. Its JSON omits each field that does not apply.
#[derive(Debug, Clone, Serialize)]
pub struct Explanation {
    #[serde(skip_serializing_if = "Option::is_none")]
    grant: Option<Box<DecidingGrant>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    role_if_untrashed: Option<Role>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<DenialReason>,
    #[serde(skip_serializing_if = "Option::is_none")]
    ancestor: Option<Identifier>,
}

impl Explanation {
    /// Returns the JSON fields that explain the decision for an action that needs `required_role`.
    pub fn new(result: &CheckResult, required_role: Role) -> Self {
        let is_too_low = result.decision.require_role(required_role) != result.decision;
        Self {
            grant: result.grant.clone(),
            role_if_untrashed: result.get_role_if_untrashed(),
            reason: result.reason.or(is_too_low.then_some(DenialReason::RoleTooLow)),
            ancestor: result.ancestor.clone(),
        }
    }
}
