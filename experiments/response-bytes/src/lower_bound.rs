//! Counts the bytes that any proof must hold, from a shard's sorted keys and without the prover.

use std::collections::HashSet;
use std::ops::Range;

use freshledger_merkle::state::{KEY_MIN, Key, Prefix, Query};

use crate::Totals;

const UUID_BYTES: usize = 16;
const LEAF_INDEX_BYTES: usize = 2;
const SECTION_OFFSET: usize = 33;

pub(crate) struct Traversal<'a> {
    pub(crate) keys: &'a [Key],
    pub(crate) queries: &'a [Query],
    /// The subtrees of groups and accounts whose hash the client has received or computed.
    pub(crate) known_subtrees: &'a mut HashSet<Range<usize>>,
    pub(crate) totals: &'a mut Totals,
}

impl Traversal<'_> {
    pub(crate) fn count_tree(&mut self) {
        self.count_subtree(0..self.keys.len(), Prefix::new(&KEY_MIN, 0));
    }

    fn count_subtree(&mut self, range: Range<usize>, position: Prefix) {
        let keys = &self.keys[range.clone()];
        let is_document = keys[0][0] == 0;
        let is_known = !is_document && !self.known_subtrees.insert(range.clone());
        if !self.queries.iter().any(|query| position.intersects_range(&query.first, &query.last)) {
            let row = match (is_document, is_known) {
                (true, _) => "bound: hashes of documents",
                (false, false) => "bound: hashes of accounts and groups, new",
                (false, true) => "bound: hashes of accounts and groups, seen before",
            };
            return self.totals.add_value(row, 32);
        }
        if let [key] = keys {
            let is_requested = self.queries.iter().any(|query| query.first == *key);
            let bytes = match (key[SECTION_OFFSET], is_requested) {
                (0, true) => LEAF_INDEX_BYTES,
                (0, false) => 30 + LEAF_INDEX_BYTES,
                (_, true) => 0,
                (_, false) => UUID_BYTES,
            };
            return self.totals.add_value("bound: keys and values", bytes);
        }
        let prefix = Prefix::from_common_bits(&keys[0], &keys[keys.len() - 1]);
        let right = prefix.append_bit(1);
        let split = range.start + keys.partition_point(|key| key < right.first_key());
        self.count_subtree(range.start..split, prefix.append_bit(0));
        self.count_subtree(split..range.end, right);
    }
}
