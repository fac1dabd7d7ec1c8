//! An application's listing, which continues from each page's token on a new pager.

use freshledger_client::{Client, Error, Pager};

use crate::observer::{ListedItem, ListingQuery};

/// What a listing has returned up to its end or its first error.
pub(super) struct ListingOutput {
    pub(super) items: Vec<ListedItem>,
    pub(super) result: Result<(), Error>,
}

/// Reads all pages of `query`, each of at most `limit` items.
pub(super) async fn run_listing(
    client: &Client,
    query: &ListingQuery,
    limit: u32,
) -> ListingOutput {
    let mut items = Vec::new();
    let result = match query {
        ListingQuery::Documents(query) => {
            let open_pager = || client.list_documents(query.clone());
            read_pages(open_pager, limit, |it| items.push(ListedItem::Document(it))).await
        }
        ListingQuery::Principals(query) => {
            let open_pager = || client.list_principals(query.clone());
            read_pages(open_pager, limit, |it| items.push(ListedItem::Principal(it))).await
        }
        ListingQuery::Children(parent) => {
            let open_pager = || client.list_children(parent);
            read_pages(open_pager, limit, |it| items.push(ListedItem::Child(it))).await
        }
        ListingQuery::Groups(member) => {
            let open_pager = || client.list_groups(member);
            read_pages(open_pager, limit, |it| items.push(ListedItem::Group(it))).await
        }
    };
    ListingOutput { items, result }
}

async fn read_pages<Item>(
    open_pager: impl Fn() -> Pager<Item>,
    limit: u32,
    mut add_item: impl FnMut(Item),
) -> Result<(), Error> {
    let mut token = None;
    loop {
        let page = open_pager().with_page_token(token.as_deref())?.read_page(limit).await?;
        assert!(page.items.len() <= limit as usize, "a page exceeds its limit of {limit} items");
        page.items.into_iter().for_each(&mut add_item);
        token = page.next_page_token;
        if token.is_none() {
            return Ok(());
        }
    }
}
