//! Range queries, and which of them are active at each node of a pre-order traversal.
//!
//! The prover and the verifier run the same traversal, so a proof does not say which nodes it
//! expands, and a prover cannot choose to omit one.

use std::hint::select_unpredictable;

use super::prefix::{compare_keys, count_common_bits, get_bit};
use super::{Key, Prefix};

/// Asks for the first `limit` records of `first..=last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Query {
    /// The lowest key of the range.
    pub first: Key,
    /// The highest key of the range. If it is below `first`, the range is empty.
    pub last: Key,
    /// The maximum number of records. A shorter result is the complete range.
    pub limit: u32,
}

impl Query {
    /// Creates a query for the record of `key`.
    pub fn for_key(key: Key) -> Self {
        Self { first: key, last: key, limit: 1 }
    }
}

/// A query that is below its limit and whose range intersects the current node's position.
#[derive(Clone, Copy)]
struct ActiveQuery {
    index: u32,
    /// Whether `first` and `last` lie inside the position. A bound outside it excludes nothing.
    is_bound_inside: [bool; 2],
}

/// The active queries of one node: a range of `QueryTracker::stack`.
#[derive(Clone, Copy)]
pub struct ActiveSet {
    start: usize,
    end: usize,
}

impl ActiveSet {
    /// Returns whether no query is active.
    pub fn is_empty(self) -> bool {
        self.start == self.end
    }
}

/// The prefix that all keys in the ranges of an active set share.
///
/// Most branches of a proof lie on such a path. There the whole set moves to one child, so the
/// traversal is a loop with no filtering and no jump that depends on a key bit.
#[derive(Clone, Copy)]
pub struct CommonPath<'a> {
    /// The lowest `first`. A proof omits key bits that equal this key's.
    pub key: &'a Key,
    bit_count: u16,
}

impl CommonPath<'_> {
    /// Returns whether the path continues past the branch at a position of `depth` bits whose prefix
    /// is the first `bit_count` bits of `key`. Does not read `key` if the two lengths are equal.
    #[inline]
    pub fn passes_branch(&self, depth: u16, key: &Key, bit_count: u16) -> bool {
        bit_count < self.bit_count
            && (bit_count == depth || count_common_bits(self.key, key) >= bit_count)
    }
}

/// A query's result, as a range of all matched records in key order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct MatchRange {
    pub(super) end: usize,
    pub(super) count: u32,
}

/// The state of all queries during one traversal.
pub struct QueryTracker<'a> {
    queries: &'a [Query],
    matches: Vec<MatchRange>,
    matched_record_count: usize,
    /// The active sets of the current node and its ancestors.
    stack: Vec<ActiveQuery>,
}

impl<'a> QueryTracker<'a> {
    /// Returns the tracker and the root's active set.
    pub fn new(queries: &'a [Query]) -> (Self, ActiveSet) {
        let mut stack = Vec::with_capacity(4 * queries.len() + 64);
        for (query, index) in queries.iter().zip(0..) {
            if query.limit > 0 && compare_keys(&query.first, &query.last).is_le() {
                stack.push(ActiveQuery { index, is_bound_inside: [true; 2] });
            }
        }
        let active = ActiveSet { start: 0, end: stack.len() };
        let matches = vec![MatchRange::default(); queries.len()];
        (Self { queries, matches, matched_record_count: 0, stack }, active)
    }

    /// Returns the common path of `active`, which must not be empty.
    #[inline]
    pub fn find_common_path(&self, active: ActiveSet) -> CommonPath<'a> {
        let get_query = |entry: &ActiveQuery| &self.queries[entry.index as usize];
        let query = get_query(&self.stack[active.start]);
        let (mut first, mut last) = (&query.first, &query.last);
        for query in self.stack[active.start + 1..active.end].iter().map(get_query) {
            let is_lower = compare_keys(&query.first, first).is_lt();
            first = select_unpredictable(is_lower, &query.first, first);
            last = select_unpredictable(compare_keys(&query.last, last).is_gt(), &query.last, last);
        }
        CommonPath { key: first, bit_count: count_common_bits(first, last) }
    }

    /// Pushes the subset of `active` for which `update` returns the new `is_bound_inside`. Sets
    /// pushed after `active` become invalid.
    #[inline]
    fn push_subset(
        &mut self,
        active: ActiveSet,
        update: impl Fn(&Query, [bool; 2]) -> Option<[bool; 2]>,
    ) -> ActiveSet {
        self.stack.truncate(active.end);
        for position in active.start..active.end {
            let ActiveQuery { index, is_bound_inside } = self.stack[position];
            let query = &self.queries[index as usize];
            if let Some(is_bound_inside) = update(query, is_bound_inside)
                && self.matches[index as usize].count < query.limit
            {
                self.stack.push(ActiveQuery { index, is_bound_inside });
            }
        }
        ActiveSet { start: active.end, end: self.stack.len() }
    }

    /// Narrows `active` to a branch whose `prefix` is longer than its position.
    pub fn enter_prefix(&mut self, active: ActiveSet, prefix: &Prefix) -> ActiveSet {
        self.push_subset(active, |query, _| {
            let (first, last) = (prefix.locate_key(&query.first), prefix.locate_key(&query.last));
            (first.is_le() && last.is_ge()).then_some([first.is_eq(), last.is_eq()])
        })
    }

    /// Narrows `active` to child `side` of a branch whose prefix has `bit_count` bits.
    #[inline]
    pub fn enter_child(&mut self, active: ActiveSet, bit_count: u16, side: usize) -> ActiveSet {
        self.push_subset(active, |query, is_inside| {
            let is_on_side = [&query.first, &query.last].map(|key| get_bit(key, bit_count) == side);
            // Only `first` can exclude the left child, and only `last` the right child.
            (!is_inside[side] | is_on_side[side])
                .then_some([is_inside[0] & is_on_side[0], is_inside[1] & is_on_side[1]])
        })
    }

    /// Counts the leaf `key` for each active query that contains it. Returns whether any does.
    pub fn match_leaf(&mut self, active: ActiveSet, key: &Key) -> bool {
        let end = self.matched_record_count + 1;
        for entry in &self.stack[active.start..active.end] {
            let query = &self.queries[entry.index as usize];
            if (!entry.is_bound_inside[0] || compare_keys(&query.first, key).is_le())
                && (!entry.is_bound_inside[1] || compare_keys(key, &query.last).is_le())
            {
                let range = &mut self.matches[entry.index as usize];
                *range = MatchRange { end, count: range.count + 1 };
                self.matched_record_count = end;
            }
        }
        self.matched_record_count == end
    }

    pub(super) fn into_matches(self) -> Vec<MatchRange> {
        self.matches
    }
}
