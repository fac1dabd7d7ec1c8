//! Finds the items of one page of a listing, as a pure function of the results of reads.
//!
//! [`evaluate_listing`] returns the reads that it lacks, or else a page. A gateway runs it over unproven
//! results to find those reads, and a client over proven ones. A range read proves all records of its
//! range, so a node can neither omit nor add a candidate. A listing's completeness and scope, and each child
//! and group, depend on this crate. No allow does: a client returns a document or a principal only after
//! its check.
//!
//! A listing's [`Position`] holds a certified size of each shard from before its first page. A grant, a
//! membership or a parent link is *old* if it began below that size. A new record may have replaced one
//! that gave the same access, so it produces candidates too. Children, groups, grants, principals and shared
//! documents are listed in the order of their digests, which no write changes. So none repeats, and none
//! that qualifies throughout is omitted. [`documents`] has the rules for a descent through folders.
//!
//! Old records can only disappear, and [`NEW_ITEM_EXCESS_MAX`] bounds the other candidates. So a listing
//! ends, however many records are written meanwhile.

#![forbid(unsafe_code)]

mod children;
mod documents;
mod grants;
mod groups;
mod merge;
mod page;
mod position;
mod principals;
mod query;
mod records;
mod token;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{Read, UnixTime};
use freshledger_verifier::ReadResult;

pub use self::page::{Candidate, ListedChild, ListedGrant, ListedGroup};
use self::page::{Flow, PageBuilder};
use self::position::Progress;
pub use self::position::{Position, list_start_reads};
pub use self::query::{DocumentQuery, ListingError, ListingQuery, PrincipalQuery};
use self::records::Records;

/// The items of one page.
pub const PAGE_ITEM_COUNT_MAX: u32 = 10_000;
/// The items of a page whose reads a gateway can find. A larger page reads longer ranges.
pub const GATEWAY_ITEM_COUNT_MAX: u32 = 1_024;
/// The groups above a principal, or below the grants of a document, that a listing visits.
pub const GROUP_COUNT_MAX: usize = 16_384;
/// The separately shared folders that a page token records as listed.
pub const TOKEN_FOLDER_COUNT_MAX: usize = 8_192;
/// The first documents of a listing, which its page token records as listed.
pub const TOKEN_DOCUMENT_COUNT_MAX: usize = 2_048;
/// The documents with a grant of their own that a page token records as listed within a shared folder.
pub const TOKEN_NESTED_ROOT_COUNT_MAX: usize = 1_024;
/// How far the items that a listing finds only through new records may outnumber its other items.
pub const NEW_ITEM_EXCESS_MAX: i64 = 2_048;

/// One page of a listing, as a gateway receives it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PageRequest {
    /// What is listed.
    pub query: ListingQuery,
    /// Where the page begins.
    pub position: Position,
    /// The most candidates to return, from 1 to [`PAGE_ITEM_COUNT_MAX`].
    pub limit: u32,
}

/// The result of [`evaluate_listing`].
#[derive(Debug)]
#[expect(
    clippy::large_enum_variant,
    reason = "it is returned once for each step, and never stored"
)]
pub enum PageStep {
    /// The page depends on these reads. Some only save a later step.
    Missing(Vec<Read>),
    /// The page's candidates, and where the next page begins, if there is one. A page has fewer
    /// candidates than its limit if it has examined many records that produce none.
    Finished(Vec<Candidate>, Option<Position>),
}

/// Evaluates `request`. `find_result` returns the result of a read, which must have been sent after
/// the results of the previous page had arrived. `now` decides the expiries of groups and shared documents.
pub fn evaluate_listing<'a, Proof: 'a>(
    request: &PageRequest,
    now: UnixTime,
    find_result: impl Fn(&Read) -> Option<&'a ReadResult<Proof>>,
) -> Result<PageStep, ListingError> {
    let Position { start, cursor, progress } = &request.position;
    let records = Records::new(start, &find_result);
    let mut page = PageBuilder::new(request.limit, cursor.clone(), progress.nested_roots.clone());
    let flow = match &request.query {
        ListingQuery::Documents(query) => {
            documents::list_documents(&records, query, now, &mut page)?
        }
        ListingQuery::Principals(query) => principals::list_principals(&records, query, &mut page)?,
        ListingQuery::Children(parent) => children::list_children(&records, parent, &mut page),
        ListingQuery::Grants(principal) => grants::list_grants(&records, principal, &mut page),
        ListingQuery::Groups(member) => groups::list_groups(&records, member, now, &mut page)?,
    };
    let missing_reads = records.into_missing_reads();
    if !missing_reads.is_empty() {
        return Ok(PageStep::Missing(missing_reads));
    }
    // Whatever a final pass finds had no old path in the first.
    let page_excess =
        if progress.is_final_pass { page.candidates.len() as i64 } else { page.new_item_excess };
    let new_item_excess = progress.new_item_excess.saturating_add(page_excess);
    if page.is_ambiguous || flow.is_break() && new_item_excess > NEW_ITEM_EXCESS_MAX {
        return Err(ListingError::ConcurrentWrites);
    }
    let progress =
        Progress { new_item_excess, nested_roots: page.nested_roots, ..progress.clone() };
    let mut next = Position { start: start.clone(), cursor: page.cursor, progress };
    next.cursor.record_documents(page.listed_documents);
    let is_descent = matches!(&request.query, ListingQuery::Documents(query) if !query.is_shared);
    let next = match flow {
        Flow::Break(()) => Some(next),
        Flow::Continue(()) => next.begin_final_pass().filter(|_| is_descent),
    };
    Ok(PageStep::Finished(page.candidates, next))
}
