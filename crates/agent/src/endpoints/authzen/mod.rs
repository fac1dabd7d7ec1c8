//! The OpenID AuthZEN Authorization API 1.0: evaluation, evaluations, search and discovery.
//!
//! Unlike the other endpoints, these ignore unknown fields, as the specification requires. A field
//! that it defines must have its JSON type. An item of a batch that lacks one is denied.

mod entities;
mod search;

use freshledger_client::Decision;
use freshledger_protocol::limits::IDENTIFIER_BYTES_MAX;
use freshledger_protocol::{Identifier, Principal, Role};
use hyper::HeaderMap;
use hyper::header::HOST;
use serde::{Deserialize, Serialize};
use serde_json::json;

use self::entities::{
    Action, Attributes, Denial, Entity, describe_missing_field, parse_action, parse_resource,
    parse_subject,
};
pub(crate) use self::search::{
    handle_action_search, handle_resource_search, handle_subject_search,
};
use super::State;
use crate::input::Batch;
use crate::json_types::{Keyword, Object, Optional};
use crate::response::{ApiResult, Response, attach_permit, build_success};
use crate::restore::Detail;

pub(crate) const EVALUATION_PATH: &str = "/access/v1/evaluation";
pub(crate) const EVALUATIONS_PATH: &str = "/access/v1/evaluations";
pub(crate) const SUBJECT_SEARCH_PATH: &str = "/access/v1/search/subject";
pub(crate) const RESOURCE_SEARCH_PATH: &str = "/access/v1/search/resource";
pub(crate) const ACTION_SEARCH_PATH: &str = "/access/v1/search/action";

/// What an item of a batch counts as a pending body besides its ids: about the JSON of a denial.
const ITEM_BYTES: usize = 128;

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct EvaluationInput {
    subject: Optional<Object<Entity>>,
    action: Optional<Object<Action>>,
    resource: Optional<Object<Entity>>,
    #[serde(rename = "context")]
    _context: Attributes,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct EvaluationsInput {
    subject: Optional<Object<Entity>>,
    action: Optional<Object<Action>>,
    resource: Optional<Object<Entity>>,
    context: Attributes,
    evaluations: Optional<Batch<EvaluationInput>>,
    options: Optional<Object<Options>>,
}

#[derive(Deserialize)]
struct Options {
    #[serde(default)]
    evaluations_semantic: Optional<Keyword<Semantic>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Semantic {
    ExecuteAll,
    DenyOnFirstDeny,
    PermitOnFirstPermit,
}

/// A permit has no context, because a caller may reject one whose context it does not understand.
#[derive(Serialize)]
struct EvaluationOutput {
    decision: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    context: Option<Denial>,
}

#[derive(Serialize)]
struct EvaluationsOutput {
    evaluations: Vec<EvaluationOutput>,
}

impl From<Denial> for EvaluationOutput {
    fn from(denial: Denial) -> Self {
        Self { decision: false, context: Some(denial) }
    }
}

impl EvaluationOutput {
    fn new(decision: Decision, required_role: Role) -> Self {
        match decision.require_role(required_role) {
            Decision::Allowed(_) => Self { decision: true, context: None },
            Decision::Denied => Denial::Denied.into(),
            Decision::Trashed => Denial::Trashed.into(),
            Decision::Deleted => Denial::Deleted.into(),
        }
    }
}

/// An evaluation with its defaults applied.
struct Evaluation<'a> {
    subject_type: &'a str,
    subject_id: &'a str,
    action_name: &'a str,
    resource_type: &'a str,
    resource_id: &'a str,
}

impl EvaluationInput {
    /// An object of `self` replaces that of `defaults` as a whole. The error names a missing field.
    fn apply_defaults<'a>(&'a self, defaults: &'a Self) -> Result<Evaluation<'a>, &'static str> {
        let subject = select_field(&self.subject, &defaults.subject).ok_or("subject")?;
        let action = select_field(&self.action, &defaults.action).ok_or("action")?;
        let resource = select_field(&self.resource, &defaults.resource).ok_or("resource")?;
        Ok(Evaluation {
            subject_type: subject.r#type.0.as_deref().ok_or("subject.type")?,
            subject_id: subject.id.0.as_deref().ok_or("subject.id")?,
            action_name: action.name.0.as_deref().ok_or("action.name")?,
            resource_type: resource.r#type.0.as_deref().ok_or("resource.type")?,
            resource_id: resource.id.0.as_deref().ok_or("resource.id")?,
        })
    }

    /// Returns the bytes of the valid ids that `evaluation` has from the defaults, and not from `self`.
    fn count_inherited_bytes(&self, evaluation: &Evaluation<'_>) -> usize {
        let ids =
            [(&self.subject, evaluation.subject_id), (&self.resource, evaluation.resource_id)];
        let inherited = ids.into_iter().filter(|(own, _)| own.0.is_none());
        inherited.map(|(_, id)| id.len().min(IDENTIFIER_BYTES_MAX)).sum()
    }
}

fn select_field<'a, T>(
    field: &'a Optional<Object<T>>,
    default: &'a Optional<Object<T>>,
) -> Option<&'a T> {
    field.0.as_ref().or(default.0.as_ref()).map(|object| &object.0)
}

impl Evaluation<'_> {
    /// Returns the check and its required role, or the denial that no record could change.
    fn to_check(&self) -> Result<((Identifier, Principal), Role), Denial> {
        let required_role = parse_action(self.action_name)?;
        let principal = parse_subject(self.subject_type, self.subject_id)?;
        Ok(((parse_resource(self.resource_type, self.resource_id)?, principal), required_role))
    }
}

pub(crate) async fn handle_evaluation(state: &State, input: EvaluationInput) -> ApiResult {
    let defaults = EvaluationInput::default();
    let output = match input.apply_defaults(&defaults).map_err(describe_missing_field)?.to_check() {
        Ok(((document, principal), role)) => EvaluationOutput::new(
            state.check_single(document, principal, Detail::Decisions(&[role])).await?.decision,
            role,
        ),
        Err(denial) => denial.into(),
    };
    Ok(build_success(&output))
}

pub(crate) async fn handle_evaluations(state: &State, input: EvaluationsInput) -> ApiResult {
    let EvaluationsInput { subject, action, resource, context, evaluations, options } = input;
    let defaults = EvaluationInput { subject, action, resource, _context: context };
    let Some(Batch(items)) = evaluations.0.filter(|batch| !batch.0.is_empty()) else {
        return handle_evaluation(state, defaults).await;
    };
    let semantic = options.0.and_then(|Object(options)| options.evaluations_semantic.0);
    let final_decision = match semantic.map(|keyword| keyword.0) {
        None | Some(Semantic::ExecuteAll) => None,
        Some(Semantic::DenyOnFirstDeny) => Some(false),
        Some(Semantic::PermitOnFirstPermit) => Some(true),
    };
    let (mut checks, mut required_roles, mut byte_count) = (Vec::new(), Vec::new(), 0);
    for item in items {
        byte_count += ITEM_BYTES;
        let check = item.apply_defaults(&defaults).map_err(Denial::MissingField).and_then(|it| {
            byte_count += item.count_inherited_bytes(&it);
            it.to_check()
        });
        required_roles.push(check.map(|(check, role)| {
            checks.push(check);
            role
        }));
    }
    // An item of three bytes stands for a whole check.
    let body_permit = state.body_budget.reserve_expansion(byte_count)?;
    // One round for all items is faster than a short circuit with a round for each.
    let roles = Vec::from_iter(required_roles.iter().flatten().copied());
    let (results, _permit) = state.check_batch(&checks, Detail::Decisions(&roles)).await?;
    let mut results = results.into_iter();
    let mut evaluations = Vec::with_capacity(required_roles.len());
    for required_role in required_roles {
        let output = match required_role {
            Ok(role) => {
                // AuthZEN permits `false` for a failed item, but an outage must not look like a denial.
                let result = results.next().expect("each check has a result")?;
                EvaluationOutput::new(result.decision, role)
            }
            Err(denial) => denial.into(),
        };
        let is_final = final_decision == Some(output.decision);
        evaluations.push(output);
        if is_final {
            break;
        }
    }
    Ok(attach_permit(build_success(&EvaluationsOutput { evaluations }), body_permit))
}

pub(crate) fn build_metadata(state: &State, headers: &HeaderMap) -> Response {
    let host = headers.get(HOST).and_then(|host| host.to_str().ok()).unwrap_or("localhost");
    let base_url = state.public_url.clone().unwrap_or_else(|| format!("http://{host}"));
    build_success(&json!({
        "policy_decision_point": base_url,
        "access_evaluation_endpoint": format!("{base_url}{EVALUATION_PATH}"),
        "access_evaluations_endpoint": format!("{base_url}{EVALUATIONS_PATH}"),
        "search_subject_endpoint": format!("{base_url}{SUBJECT_SEARCH_PATH}"),
        "search_resource_endpoint": format!("{base_url}{RESOURCE_SEARCH_PATH}"),
        "search_action_endpoint": format!("{base_url}{ACTION_SEARCH_PATH}"),
    }))
}
