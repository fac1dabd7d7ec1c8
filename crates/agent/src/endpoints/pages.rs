//! `/v1/list-documents`, `/v1/list-principals`, `/v1/list-children` and `/v1/list-groups`.

use freshledger_client::{DocumentQuery, PAGE_ITEM_COUNT_MAX, Page, Pager, PrincipalQuery};
use freshledger_protocol::{InputError, Role};
use serde::ser::SerializeMap;
use serde::{Deserialize, Serialize, Serializer};
use tokio::sync::OwnedSemaphorePermit;

use super::State;
use crate::error::ApiError;
use crate::input::{Document, Member, RoleName, Subject};
use crate::json_types::Optional;
use crate::limits::DEFAULT_PAGE_ITEM_COUNT;
use crate::response::{ApiResult, attach_permit, build_success};

/// The memory of a page's records, and that of each item: its records, its check and its JSON.
const PAGE_BYTES: usize = 1 << 20;
const ITEM_BYTES: usize = 4 << 10;

/// Defines the body of a listing. Serde cannot flatten a struct into one that denies unknown fields.
macro_rules! define_input {
    ($name:ident { $($fields:tt)* }) => {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        pub(crate) struct $name {
            #[serde(default)]
            limit: Optional<u32>,
            #[serde(default)]
            page_token: Optional<String>,
            $($fields)*
        }
    };
}

define_input!(DocumentsInput {
    principal: Subject,
    #[serde(default)]
    role: Optional<RoleName>,
    #[serde(default)]
    under: Optional<Document>,
    #[serde(default)]
    shared: bool,
    #[serde(default)]
    stored: bool,
});
define_input!(PrincipalsInput {
    document: Document,
    #[serde(default)]
    role: Optional<RoleName>,
});
define_input!(ChildrenInput { document: Document });
define_input!(GroupsInput { principal: Member });

/// A page, with the name of the field that holds its items.
struct PageOutput<Item>(&'static str, Page<Item>);

impl<Item: Serialize> Serialize for PageOutput<Item> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (Self(field, page), mut map) = (self, serializer.serialize_map(None)?);
        map.serialize_entry(field, &page.items)?;
        page.next_page_token
            .iter()
            .try_for_each(|it| map.serialize_entry("next_page_token", it))?;
        map.end()
    }
}

/// Reads one page of `pager`. Returns it with a permit to attach to its response.
pub(super) async fn read_metered_page<Item>(
    state: &State,
    pager: Pager<Item>,
    limit: u32,
    page_token: Option<&str>,
) -> Result<(Page<Item>, OwnedSemaphorePermit), ApiError> {
    let mut pager = pager.with_page_token(page_token)?;
    let mut reservation = state.read_memory.begin_read();
    reservation.reserve_total(PAGE_BYTES + ITEM_BYTES * limit.min(PAGE_ITEM_COUNT_MAX) as usize)?;
    Ok((pager.read_page(limit).await?, reservation.permit))
}

async fn send_page<Item: Serialize>(
    state: &State,
    (field, pager): (&'static str, Pager<Item>),
    limit: Optional<u32>,
    page_token: Optional<String>,
) -> ApiResult {
    let limit = limit.0.unwrap_or(DEFAULT_PAGE_ITEM_COUNT);
    let (page, permit) = read_metered_page(state, pager, limit, page_token.0.as_deref()).await?;
    Ok(attach_permit(build_success(&PageOutput(field, page)), permit))
}

fn get_required_role(role: Optional<RoleName>) -> Role {
    role.0.map_or(Role::Viewer, |role| role.0)
}

pub(crate) async fn handle_list_documents(state: &State, input: DocumentsInput) -> ApiResult {
    if input.stored {
        if input.role.0.is_some() || input.under.0.is_some() || input.shared {
            return Err(InputError::new("stored", "it excludes role, under and shared").into());
        }
        let pager = state.client.list_stored_grants(&input.principal.0);
        return send_page(state, ("documents", pager), input.limit, input.page_token).await;
    }
    let pager = state.client.list_documents(DocumentQuery {
        principal: input.principal.0,
        role: get_required_role(input.role),
        under: input.under.0.map(|folder| folder.0),
        is_shared: input.shared,
    });
    send_page(state, ("documents", pager), input.limit, input.page_token).await
}

pub(crate) async fn handle_list_principals(state: &State, input: PrincipalsInput) -> ApiResult {
    let role = get_required_role(input.role);
    let pager = state
        .client
        .list_principals(PrincipalQuery { role, ..PrincipalQuery::new(input.document.0) });
    send_page(state, ("principals", pager), input.limit, input.page_token).await
}

pub(crate) async fn handle_list_children(state: &State, input: ChildrenInput) -> ApiResult {
    let pager = state.client.list_children(&input.document.0);
    send_page(state, ("documents", pager), input.limit, input.page_token).await
}

pub(crate) async fn handle_list_groups(state: &State, input: GroupsInput) -> ApiResult {
    let pager = state.client.list_groups(&input.principal.0);
    send_page(state, ("groups", pager), input.limit, input.page_token).await
}
