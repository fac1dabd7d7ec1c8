//! AuthZEN's subject, resource and action search.
//!
//! An entity that no evaluation could permit has no results, and the response's `context` has the reason.

use freshledger_client::{DocumentQuery, Page, Pager, PrincipalQuery};
use freshledger_protocol::{Identifier, InputError, ObjectKey, Principal, Role};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::entities::{
    ACTIONS, Action, Attributes, Denial, Entity, RESOURCE_TYPE, describe_missing_field,
    parse_action, parse_resource, parse_subject,
};
use crate::endpoints::State;
use crate::endpoints::pages::read_metered_page;
use crate::error::ApiError;
use crate::json_types::{Object, Optional};
use crate::limits::DEFAULT_PAGE_ITEM_COUNT;
use crate::response::{ApiResult, Response, attach_permit, build_success};
use crate::restore::Detail;

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct SearchInput {
    subject: Optional<Object<Entity>>,
    action: Optional<Object<Action>>,
    resource: Optional<Object<Entity>>,
    #[serde(rename = "context")]
    _context: Attributes,
    page: Optional<Object<PageInput>>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct PageInput {
    token: Optional<String>,
    limit: Optional<u64>,
    #[serde(rename = "properties")]
    _properties: Attributes,
}

#[derive(Serialize)]
struct SearchOutput {
    page: PageOutput,
    #[serde(skip_serializing_if = "Option::is_none")]
    context: Option<Denial>,
    results: Vec<Value>,
}

#[derive(Default, Serialize)]
struct PageOutput {
    next_token: String,
    count: usize,
}

/// A page of a search. Its AuthZEN token is `LIMIT.SCOPE.TOKEN`, because a later request may omit the
/// limit, and must be refused if it changes the limit or what `TOKEN` does not cover.
struct PageSelection<'a> {
    limit: u32,
    scope: &'a str,
    token: Option<&'a str>,
}

impl SearchInput {
    fn get_subject_type(&self) -> Result<&str, ApiError> {
        let Object(subject) = require_field(&self.subject, "subject")?;
        Ok(require_field(&subject.r#type, "subject.type")?)
    }

    fn get_resource_type(&self) -> Result<&str, ApiError> {
        let Object(resource) = require_field(&self.resource, "resource")?;
        Ok(require_field(&resource.r#type, "resource.type")?)
    }

    fn parse_principal(&self) -> Result<Result<Principal, Denial>, ApiError> {
        let (subject_type, Object(subject)) =
            (self.get_subject_type()?, require_field(&self.subject, "subject")?);
        Ok(parse_subject(subject_type, require_field(&subject.id, "subject.id")?))
    }

    fn parse_document(&self) -> Result<Result<Identifier, Denial>, ApiError> {
        let (resource_type, Object(resource)) =
            (self.get_resource_type()?, require_field(&self.resource, "resource")?);
        Ok(parse_resource(resource_type, require_field(&resource.id, "resource.id")?))
    }

    fn parse_role(&self) -> Result<Result<Role, Denial>, ApiError> {
        let Object(action) = require_field(&self.action, "action")?;
        Ok(parse_action(require_field(&action.name, "action.name")?))
    }

    fn select_page<'a>(&'a self, scope: &'a str) -> Result<PageSelection<'a>, InputError> {
        let page = self.page.0.as_ref().map(|Object(page)| page);
        let limit = page.and_then(|page| page.limit.0).map(|it| it.try_into().unwrap_or(u32::MAX));
        let Some(token) = page.and_then(|it| it.token.0.as_deref()).filter(|it| !it.is_empty())
        else {
            return Ok(PageSelection {
                limit: limit.unwrap_or(DEFAULT_PAGE_ITEM_COUNT),
                scope,
                token: None,
            });
        };
        let reason = match token.splitn(3, '.').collect::<Vec<_>>()[..] {
            [first_limit, first_scope, token] if let Ok(first_limit) = first_limit.parse() => {
                if first_limit == 0 {
                    "a search with a page.limit of 0 cannot continue"
                } else if first_scope != scope || limit.is_some_and(|it| it != first_limit) {
                    "it belongs to another search; repeat the entities and the limit of the first page"
                } else {
                    return Ok(PageSelection { limit: first_limit, scope, token: Some(token) });
                }
            }
            _ => "it is malformed; pass the previous page's next_token unchanged",
        };
        Err(InputError::new("page.token", reason))
    }
}

fn require_field<'a, T>(field: &'a Optional<T>, path: &str) -> Result<&'a T, ApiError> {
    field.0.as_ref().ok_or_else(|| describe_missing_field(path))
}

impl PageSelection<'_> {
    fn build_response(&self, results: Vec<Value>, next_token: Option<String>) -> Response {
        let next_token = next_token.map(|token| format!("{}.{}.{token}", self.limit, self.scope));
        let page = PageOutput { next_token: next_token.unwrap_or_default(), count: results.len() };
        build_success(&SearchOutput { page, context: None, results })
    }

    /// Answers with this page of `pager`. `format_item` returns `None` for an item of another type.
    async fn send_page<Item>(
        &self,
        state: &State,
        pager: Pager<Item>,
        format_item: impl Fn(Item) -> Option<Value>,
    ) -> ApiResult {
        if self.limit == 0 {
            return Ok(self.build_response(Vec::new(), Some(String::new())));
        }
        let (Page { items, next_page_token }, permit) =
            read_metered_page(state, pager, self.limit, self.token).await?;
        let results = items.into_iter().filter_map(format_item).collect();
        Ok(attach_permit(self.build_response(results, next_page_token), permit))
    }
}

fn build_denial(denial: Denial) -> ApiResult {
    let (page, results) = Default::default();
    Ok(build_success(&SearchOutput { page, context: Some(denial), results }))
}

pub(crate) async fn handle_subject_search(state: &State, input: SearchInput) -> ApiResult {
    let subject_type = input.get_subject_type()?;
    let (role, document) = match (input.parse_role()?, input.parse_document()?) {
        (Ok(role), Ok(document)) => (role, document),
        (Err(denial), _) | (_, Err(denial)) => return build_denial(denial),
    };
    // The ledger has only the hash of a link's token, for which no evaluation permits.
    if !matches!(subject_type, "user" | "service" | "group" | "anyone") {
        return build_denial(Denial::UnknownSubjectType);
    }
    let query = PrincipalQuery { document, role, is_for_groups: subject_type == "group" };
    let page = input.select_page(subject_type)?;
    page.send_page(state, state.client.list_principals(query), |item| {
        let principal = item.principal.to_string();
        let (kind, id) = principal.split_once(':').unwrap_or((&principal, "*"));
        (kind == subject_type).then(|| json!({ "type": kind, "id": id }))
    })
    .await
}

pub(crate) async fn handle_resource_search(state: &State, input: SearchInput) -> ApiResult {
    let query = match (input.parse_principal()?, input.parse_role()?, input.get_resource_type()?) {
        (Ok(principal), Ok(role), RESOURCE_TYPE) => {
            DocumentQuery { role, ..DocumentQuery::new(principal) }
        }
        (Err(denial), ..) | (_, Err(denial), _) => return build_denial(denial),
        _ => return build_denial(Denial::UnknownResourceType),
    };
    let page = input.select_page(RESOURCE_TYPE)?;
    page.send_page(state, state.client.list_documents(query), |item| {
        Some(json!({ "type": RESOURCE_TYPE, "id": item.document }))
    })
    .await
}

pub(crate) async fn handle_action_search(state: &State, input: SearchInput) -> ApiResult {
    let (principal, document) = match (input.parse_principal()?, input.parse_document()?) {
        (Ok(principal), Ok(document)) => (principal, document),
        (Err(denial), _) | (_, Err(denial)) => return build_denial(denial),
    };
    let digests = [principal.compute_digest(), ObjectKey::for_document(&document).digest];
    let scope = digests.map(|digest| hex::encode(&digest[..4])).concat();
    let page = input.select_page(&scope)?;
    let first_index = page.token.map_or(Ok(0), str::parse::<usize>);
    let first_index = first_index.map_err(|_| InputError::new("page.token", "it is malformed"))?;
    let role = state.check_single(document, principal, Detail::HighestRoles).await?.decision.role();
    let actions = ACTIONS.into_iter().filter(|(_, required_role)| Some(*required_role) <= role);
    let mut results =
        Vec::from_iter(actions.skip(first_index).map(|(name, _)| json!({ "name": name })));
    let limit = page.limit as usize;
    let next_token = (results.len() > limit).then(|| (first_index + limit).to_string());
    results.truncate(limit);
    Ok(page.build_response(results, next_token))
}
