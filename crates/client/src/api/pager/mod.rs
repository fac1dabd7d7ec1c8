//! Listings that are proven complete: a principal's documents and groups, and a document's principals
//! and children.

mod items;
mod page_call;

use std::ops::RangeInclusive;

use freshledger_listing::{
    DocumentQuery, GATEWAY_ITEM_COUNT_MAX, ListedChild, ListedGrant, ListedGroup, ListingQuery,
    PAGE_ITEM_COUNT_MAX, Position, PrincipalQuery,
};
use freshledger_protocol::{Identifier, InputError, Principal};

use self::items::BuildItem;
pub use self::items::{ListedDocument, ListedPrincipal};
use self::page_call::PageCall;
use crate::{Client, Error};

/// The limits of a batch of [`Pager::read_batch`]. The first has the most items that a gateway serves.
const BATCH_ITEM_COUNTS: RangeInclusive<u32> = GATEWAY_ITEM_COUNT_MAX..=8_192;
/// A batch is sized to take its timeout divided by this, at the pace of the previous one.
const BATCH_TIME_DIVISOR: u32 = 3;

/// One page of a listing.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Page<Item> {
    /// At most the page's limit. A page may have fewer, or none, before the listing's end.
    pub items: Vec<Item>,
    /// Continues the listing on any client of the cluster. `None` if the listing is complete.
    pub next_page_token: Option<String>,
}

/// One listing. It reads nothing before its first page, and needs a reader's credential.
///
/// Each page is fresh, and has its own timeout. No item repeats, the listing ends, and it has every item
/// that qualifies from the first page to the last. If writes in between prevent that, a page fails with
/// an invalid `page_token`, and the caller begins again. After any other error or a cancellation, the next
/// call continues without a gap.
pub struct Pager<Item> {
    client: Client,
    query: ListingQuery,
    /// `None` before the first page.
    position: Option<Position>,
    is_complete: bool,
    batch_limit: u32,
    build_item: BuildItem<Item>,
}

impl<Item> Pager<Item> {
    fn new(client: &Client, query: ListingQuery, build_item: BuildItem<Item>) -> Self {
        let (client, batch_limit) = (client.clone(), *BATCH_ITEM_COUNTS.start());
        Self { client, query, position: None, is_complete: false, batch_limit, build_item }
    }

    /// Continues the listing after the page that has returned `page_token`, if there is one.
    pub fn with_page_token(self, page_token: Option<&str>) -> Result<Self, Error> {
        let Some(token) = page_token else { return Ok(self) };
        let manifest = self.client.manifest();
        let cluster = (manifest.cluster_id, manifest.shard_count);
        Ok(Self { position: Some(Position::parse_token(token, cluster, &self.query)?), ..self })
    }

    /// Returns the next page, of up to `limit` items, and at most [`PAGE_ITEM_COUNT_MAX`].
    pub async fn read_page(&mut self, limit: u32) -> Result<Page<Item>, Error> {
        let (items, next) = self.fetch_items(limit).await?;
        let cluster_id = self.client.manifest().cluster_id;
        let token = next.as_ref().map(|next| next.format_token(cluster_id, &self.query));
        let next_page_token = token.transpose()?;
        (self.is_complete, self.position) = (next.is_none(), next);
        Ok(Page { items, next_page_token })
    }

    /// Returns one or more further items, or `None` after the last. It lists any number of items in
    /// bounded memory, apart from 8 bytes for each separately shared folder.
    pub async fn read_batch(&mut self) -> Result<Option<Vec<Item>>, Error> {
        while !self.is_complete {
            let runtime = self.client.begin_call().runtime;
            let started_at = runtime.get_time();
            let result = self.fetch_items(self.batch_limit).await;
            let target_time = self.client.timeout() / BATCH_TIME_DIVISOR;
            let factor = target_time.div_duration_f64(runtime.get_time() - started_at);
            self.batch_limit = ((f64::from(self.batch_limit) * factor) as u32)
                .clamp(*BATCH_ITEM_COUNTS.start(), *BATCH_ITEM_COUNTS.end());
            let (items, next) = result?;
            (self.is_complete, self.position) = (next.is_none(), next);
            if !items.is_empty() {
                return Ok(Some(items));
            }
        }
        Ok(None)
    }

    /// Returns all further items.
    pub async fn collect_items(mut self) -> Result<Vec<Item>, Error> {
        let mut items = Vec::new();
        while let Some(batch) = self.read_batch().await? {
            items.extend(batch);
        }
        Ok(items)
    }

    async fn fetch_items(&self, limit: u32) -> Result<(Vec<Item>, Option<Position>), Error> {
        if limit == 0 {
            return Err(InputError::new("limit", "expected at least 1 item").into());
        }
        if self.is_complete {
            return Ok((Vec::new(), None));
        }
        let call =
            PageCall::new(self.client.begin_call(), &self.query, limit.min(PAGE_ITEM_COUNT_MAX));
        call.fetch_items(self.position.as_ref(), self.build_item).await
    }
}

impl Client {
    /// Lists the documents that a principal may access. Each has passed its [check](Self::check).
    pub fn list_documents(&self, query: DocumentQuery) -> Pager<ListedDocument> {
        Pager::new(self, ListingQuery::Documents(query), items::build_document)
    }

    /// Lists the grants that name `principal` itself, also those that give no access now, as in the trash,
    /// below a block or to a suspended account. Use it to remove them, and never to decide on access.
    pub fn list_stored_grants(&self, principal: &Principal) -> Pager<ListedGrant> {
        Pager::new(self, ListingQuery::Grants(principal.clone()), items::build_grant)
    }

    /// Lists the accounts and links that may access a document through a grant to them or to their
    /// groups, and `anyone` if it may. Each has passed its [check](Self::check).
    pub fn list_principals(&self, query: PrincipalQuery) -> Pager<ListedPrincipal> {
        Pager::new(self, ListingQuery::Principals(query), items::build_principal)
    }

    /// Lists the documents whose parent is `parent`, trashed ones included. A deleted document has no parent.
    pub fn list_children(&self, parent: &Identifier) -> Pager<ListedChild> {
        Pager::new(self, ListingQuery::Children(parent.clone()), items::build_child)
    }

    /// Lists the direct and nested groups of an account or a group, whatever the account's status is.
    pub fn list_groups(&self, member: &Principal) -> Pager<ListedGroup> {
        Pager::new(self, ListingQuery::Groups(member.clone()), items::build_group)
    }
}
