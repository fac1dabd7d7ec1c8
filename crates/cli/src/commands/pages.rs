//! `list-documents`, `list-principals`, `list-children` and `list-groups`, in bounded memory.

use clap::Args;
use freshledger_client::{
    Client, DecidingGrant, DocumentQuery, ListedChild, ListedDocument, ListedGrant, ListedGroup,
    ListedPrincipal, Page, Pager, PrincipalQuery,
};
use freshledger_protocol::Principal;
use serde::Serialize;
use serde_json::json;

use crate::client_arguments::ClientArguments;
use crate::output::{Report, format_table, format_value, print_diagnostic};
use crate::output_spool::OutputSpool;
use crate::quoting::quote_id;
use crate::values::parse_document;

#[derive(Debug, Args)]
struct PageArguments {
    /// Print at most COUNT items, and a token for the next page; by default, print all
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    limit: Option<u32>,
    /// Continue after the page that printed TOKEN; the other arguments must be the same
    #[arg(long, value_name = "TOKEN")]
    page_token: Option<String>,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(Debug, Args)]
pub(crate) struct DocumentsArguments {
    /// user:ID, service:ID, group:ID, link:TOKEN or anyone
    principal: String,
    /// The lowest role that counts: viewer, commenter, editor or owner
    #[arg(long, default_value = "viewer")]
    role: String,
    /// List only the descendants of DOCUMENT
    #[arg(long, value_name = "DOCUMENT")]
    under: Option<String>,
    /// List only the documents with their own grant to the principal or its groups, without their descendants
    #[arg(long)]
    shared: bool,
    /// Instead list every grant that names the principal itself, also those that give no access now
    #[arg(long, conflicts_with_all = ["role", "under", "shared"])]
    stored: bool,
    #[command(flatten)]
    page: PageArguments,
}

#[derive(Debug, Args)]
pub(crate) struct PrincipalsArguments {
    /// The document's id
    document: String,
    /// The lowest role that counts: viewer, commenter, editor or owner
    #[arg(long, default_value = "viewer")]
    role: String,
    #[command(flatten)]
    page: PageArguments,
}

#[derive(Debug, Args)]
pub(crate) struct ChildrenArguments {
    /// The parent's id
    document: String,
    #[command(flatten)]
    page: PageArguments,
}

#[derive(Debug, Args)]
pub(crate) struct GroupsArguments {
    /// user:ID, service:ID or group:ID
    principal: String,
    #[command(flatten)]
    page: PageArguments,
}

pub(crate) fn run_list_documents(
    arguments: &DocumentsArguments,
    is_json: bool,
) -> anyhow::Result<Report> {
    let principal = arguments.principal.parse()?;
    if arguments.stored {
        let output = PageOutput::new("documents", is_json, |item: &ListedGrant| {
            format!("{}\t{}", quote_id(&item.document), item.role)
        });
        return output.print_items(&arguments.page, |client| client.list_stored_grants(&principal));
    }
    let query = DocumentQuery {
        principal,
        role: arguments.role.parse()?,
        under: arguments.under.as_deref().map(parse_document).transpose()?,
        is_shared: arguments.shared,
    };
    let output = PageOutput::new("documents", is_json, |item: &ListedDocument| {
        format!("{}\t{}\t{}", quote_id(&item.document), item.role, describe_grant(&item.grant))
    });
    output.print_items(&arguments.page, |client| client.list_documents(query))
}

pub(crate) fn run_list_principals(
    arguments: &PrincipalsArguments,
    is_json: bool,
) -> anyhow::Result<Report> {
    let query = PrincipalQuery::new(parse_document(&arguments.document)?);
    let query = PrincipalQuery { role: arguments.role.parse()?, ..query };
    let output = PageOutput::new("principals", is_json, |item: &ListedPrincipal| {
        format!("{}\t{}\t{}", quote_id(&item.principal), item.role, describe_grant(&item.grant))
    });
    output.print_items(&arguments.page, |client| client.list_principals(query))
}

pub(crate) fn run_list_children(
    arguments: &ChildrenArguments,
    is_json: bool,
) -> anyhow::Result<Report> {
    let parent = parse_document(&arguments.document)?;
    let output = PageOutput::new("documents", is_json, |item: &ListedChild| {
        let restriction = if item.no_inherit { "no-inherit" } else { "" };
        format!("{}\t{}\t{restriction}", quote_id(&item.document), format_value(item.status))
    });
    output.print_items(&arguments.page, |client| client.list_children(&parent))
}

pub(crate) fn run_list_groups(
    arguments: &GroupsArguments,
    is_json: bool,
) -> anyhow::Result<Report> {
    let member = Principal::parse_member(&arguments.principal)?;
    let output = PageOutput::new("groups", is_json, |item: &ListedGroup| {
        let membership = if item.is_direct { "direct" } else { "nested" };
        format!("{}\t{membership}", quote_id(format!("group:{}", item.group)))
    });
    output.print_items(&arguments.page, |client| client.list_groups(&member))
}

fn describe_grant(grant: &DecidingGrant) -> String {
    let ancestor = grant.inherited_from.as_ref().map(|id| format!(" on {}", quote_id(id)));
    let expiry = grant.expires_at.map(|time| format!(", until {time}"));
    let (ancestor, expiry) = (ancestor.unwrap_or_default(), expiry.unwrap_or_default());
    format!("granted to {}{ancestor}{expiry}", quote_id(&grant.principal))
}

struct PageOutput<Item> {
    /// The JSON field that holds the items.
    field: &'static str,
    is_json: bool,
    format_row: fn(&Item) -> String,
    spool: OutputSpool,
}

impl<Item: Serialize> PageOutput<Item> {
    fn new(field: &'static str, is_json: bool, format_row: fn(&Item) -> String) -> Self {
        Self { field, is_json, format_row, spool: OutputSpool::new() }
    }

    /// Prints nothing until every item is verified and the trusted heads are stored.
    fn print_items(
        mut self,
        arguments: &PageArguments,
        open_pager: impl FnOnce(&Client) -> Pager<Item>,
    ) -> anyhow::Result<Report> {
        let next_page_token = arguments.client.run_parallel_operation(async |client| {
            let pager = open_pager(client).with_page_token(arguments.page_token.as_deref())?;
            self.spool_items(pager, arguments.limit).await
        })?;
        if self.is_json {
            let token = next_page_token.map(|it| format!(",\"next_page_token\":{}", json!(it)));
            let suffix = format!("]{}}}\n", token.unwrap_or_default());
            self.spool.print_parts(&format!("{{\"{}\":[", self.field), &suffix)?;
        } else {
            if self.spool.is_empty() {
                print_diagnostic(&format!("no {}", self.field));
            }
            let token = next_page_token.map(|it| format!("next page: --page-token {it}\n"));
            self.spool.print_parts("", &token.unwrap_or_default())?;
        }
        Ok(Report::empty())
    }

    /// Returns the token of the next page, if `limit` items precede the end of the listing.
    async fn spool_items(
        &mut self,
        mut pager: Pager<Item>,
        limit: Option<u32>,
    ) -> anyhow::Result<Option<String>> {
        let Some(mut remaining_count) = limit else {
            while let Some(items) = pager.read_batch().await? {
                self.append_items(&items)?;
            }
            return Ok(None);
        };
        loop {
            let Page { items, next_page_token } = pager.read_page(remaining_count).await?;
            self.append_items(&items)?;
            remaining_count -= items.len() as u32;
            if remaining_count == 0 || next_page_token.is_none() {
                return Ok(next_page_token);
            }
        }
    }

    fn append_items(&mut self, items: &[Item]) -> anyhow::Result<()> {
        let text = match items.split_first() {
            None => return Ok(()),
            Some(_) if self.is_json => {
                let (array, separator) =
                    (serde_json::to_string(items)?, if self.spool.is_empty() { "" } else { "," });
                format!("{separator}{}", &array[1..array.len() - 1])
            }
            Some((first, others)) => {
                format_table(&(self.format_row)(first), others.iter().map(self.format_row)) + "\n"
            }
        };
        self.spool.append_part(&text)
    }
}
