//! Merges ranges of records by their digests, and reads each range in growing pages.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use freshledger_proof::Hash;
use freshledger_protocol::limits::{CHECK_PAGE_MAX, SHARD_LIST_ENTRIES_MAX};
use freshledger_protocol::{EntryPosition, Read};
use freshledger_verifier::{BrokenVariant, ReadResult};
use smallvec::SmallVec;

use crate::GATEWAY_ITEM_COUNT_MAX;
use crate::records::Records;

/// Most ranges are shorter, or are needed only in part.
const FIRST_LIMIT: u32 = 8;
/// The first limit of a single range is at least a page's limit divided by this, which saves a step.
const FIRST_LIMIT_DIVISOR: u32 = 32;
const GROWTH_FACTOR: u32 = 16;
/// A range that outlasts its share of a page is the densest, or has many records without a candidate.
const LATE_GROWTH_FACTOR: u32 = 4;

/// A record, as a page of its range and its index there.
type Located<'a, Proof> = (&'a ReadResult<Proof>, usize);
/// The records with one digest, each with the index of its range.
type Matches<'a, Proof> = SmallVec<[(usize, Located<'a, Proof>); 2]>;

pub(crate) struct Merge<'a, 'b, Proof> {
    records: &'b Records<'a, 'b, Proof>,
    /// The next record of each range.
    heads: Vec<Located<'a, Proof>>,
    /// The digest and the index of each of `heads` that exists.
    queue: BinaryHeap<Reverse<(Hash, usize)>>,
    /// The records that a range is expected to supply to the listing's page.
    range_share: u32,
    /// The records that the missing pages are expected to hold.
    unread_count: f64,
}

impl<'a, 'b, Proof> Merge<'a, 'b, Proof> {
    /// Opens `ranges`, whose limits are ignored, for a listing's page of `page_limit` items. Returns
    /// `None` if the first page of any range is missing.
    pub(crate) fn open(
        records: &'b Records<'a, 'b, Proof>,
        ranges: &[Read],
        page_limit: u32,
    ) -> Option<Self> {
        let is_for_gateway = page_limit <= GATEWAY_ITEM_COUNT_MAX;
        let limit_max = if is_for_gateway { CHECK_PAGE_MAX } else { SHARD_LIST_ENTRIES_MAX as u32 };
        let compute_share = |range_count: usize| {
            let share = 2 * page_limit / range_count.max(1) as u32 + 3;
            share.min(page_limit + 1).min(limit_max)
        };
        let limit = match ranges.len() {
            1 => compute_first_limit(page_limit),
            range_count => compute_share(range_count).min(compute_first_limit(page_limit)),
        };
        let reads = ranges.iter().map(|range| select_page(*range, None, limit));
        let pages = Vec::from_iter(reads.map(|read| records.find_result(read)));
        let heads = pages.into_iter().map(|page| Some((page?, 0))).collect::<Option<Vec<_>>>()?;
        let full_count = heads.iter().filter(|(page, _)| page.find_next_start().is_some()).count();
        let (queue, range_share) = (BinaryHeap::new(), compute_share(full_count));
        let mut merge = Self { records, heads, queue, range_share, unread_count: 0.0 };
        (0..ranges.len()).for_each(|range_index| merge.queue_head(range_index));
        Some(merge)
    }

    /// Returns the lowest remaining digest, and the records that have it.
    pub(crate) fn take_records(&mut self) -> Option<(Hash, Matches<'a, Proof>)> {
        let (Reverse((digest, _)), mut found) = (*self.queue.peek()?, SmallVec::new());
        while let Some(&Reverse((other_digest, range_index))) = self.queue.peek()
            && other_digest == digest
        {
            self.queue.pop();
            found.push((range_index, self.heads[range_index]));
            self.heads[range_index].1 += 1;
            self.queue_head(range_index);
        }
        Some((digest, found))
    }

    /// Returns the expected records of the pages that were found missing since the last call.
    pub(crate) fn take_unread_count(&mut self) -> f64 {
        std::mem::take(&mut self.unread_count)
    }

    fn queue_head(&mut self, range_index: usize) {
        let (page, index) = self.heads[range_index];
        if let Some(digest) = compute_digest(page, index) {
            return self.queue.push(Reverse((digest, range_index)));
        }
        let (Some(start), Some(limit)) = (page.find_next_start(), page.read().get_limit()) else {
            return;
        };
        let limit = match limit < self.range_share {
            true => self.range_share.min(limit * GROWTH_FACTOR),
            false => limit.max(CHECK_PAGE_MAX.min(limit * LATE_GROWTH_FACTOR)),
        };
        match self.records.find_result(select_page(*page.read(), Some(start), limit)) {
            _ if BrokenVariant::TruncatedRange.is_enabled() => {}
            Some(next_page) => {
                self.heads[range_index] = (next_page, 0);
                self.queue_head(range_index);
            }
            None => {
                self.unread_count += estimate_remaining_count(page.read(), &start).min(limit.into())
            }
        }
    }
}

/// Returns the limit of the first page of a single range, for a listing's page of `page_limit` items.
pub(crate) fn compute_first_limit(page_limit: u32) -> u32 {
    (page_limit / FIRST_LIMIT_DIVISOR).clamp(FIRST_LIMIT, CHECK_PAGE_MAX)
}

/// Returns the share of all digests that are not below `digest`.
pub(crate) fn compute_remaining_share(digest: &Hash) -> f64 {
    let prefix = u64::from_be_bytes(*digest.first_chunk().expect("a hash has 32 bytes"));
    (!prefix as f64 + 1.0) / u64::MAX as f64
}

/// Estimates the records from `next_start` on, by the density of the full `page` before it.
fn estimate_remaining_count(page: &Read, next_start: &EntryPosition) -> f64 {
    let start = *page.to_start_key().last_chunk().expect("a key ends with a digest");
    let [before, after] = [start, next_start.digest].map(|it| compute_remaining_share(&it));
    f64::from(page.get_limit().unwrap_or(0)) * after / (before - after).max(f64::MIN_POSITIVE)
}

fn select_page(mut range: Read, new_start: Option<EntryPosition>, new_limit: u32) -> Read {
    let (Read::Grants { start, limit, .. }
    | Read::Children { start, limit, .. }
    | Read::List { start, limit, .. }) = &mut range
    else {
        unreachable!("{range:?} is no range of a listing")
    };
    (*start, *limit) = (new_start.unwrap_or(*start), new_limit);
    range
}

/// Returns the digest by which the record at `index` of `page` is ordered, if there is one.
fn compute_digest<Proof>(page: &ReadResult<Proof>, index: usize) -> Option<Hash> {
    let document = match page.read() {
        Read::Grants { .. } => &page.indexed_grants().get(index)?.document,
        Read::Children { .. } => &page.reverse_records().get(index)?.target,
        _ => return Some(page.entries().get(index)?.principal.compute_digest()),
    };
    Some(EntryPosition::FIRST.with_target(document).digest)
}
