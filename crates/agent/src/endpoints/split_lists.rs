//! Relates the requests of one split `/v1/reconcile` list, which have only their `since` in common.
//!
//! The caller stores the first part's cursor. If that part is repeated or overtaken, a later part has
//! read an earlier state, and a fresh cursor would skip the changes in between. And if a later part is
//! incomplete, the first has already returned a cursor that would skip a change.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};

use freshledger_client::{CertifiedHead, SavedHeads};
use freshledger_protocol::{Identifier, ShardId};
use parking_lot::Mutex;

/// Beyond this many lists or cursors, the oldest is forgotten. Each takes up to about 50 KiB.
const LIST_COUNT_MAX: usize = 256;

type Sizes = Vec<(ShardId, u64)>;

#[derive(Default)]
pub(crate) struct SplitLists {
    lists: Mutex<VecDeque<SplitList>>,
    /// In the order of their responses.
    cursors: Mutex<VecDeque<ReturnedCursor>>,
    hasher: RandomState,
}

struct SplitList {
    since: Sizes,
    /// They precede the reads of all its later parts.
    heads: SavedHeads,
    /// Whether `heads` have kept a cursor from advancing at all. The caller's next reconciliation then
    /// has the same `since`, as a repetition of that request has.
    is_stalled: bool,
    /// The hash of that request's documents, until another later part arrives.
    first_part_hash: Option<u64>,
}

struct ReturnedCursor {
    sizes: Sizes,
    /// The heads after which its reconciliation has listed changes.
    start: SavedHeads,
    /// Whether a later part of that reconciliation may have missed one of them.
    is_incomplete: bool,
}

impl SplitLists {
    /// Returns the heads after which a request with `since` must list changes. They precede `since` if
    /// that is the cursor of an incomplete reconciliation.
    pub(super) fn find_start(&self, since: &SavedHeads) -> SavedHeads {
        let (sizes, cursors) = (list_sizes(since), self.cursors.lock());
        let cursor = cursors.iter().find(|it| it.is_incomplete && it.sizes == sizes);
        cursor.map_or(since, |it| &it.start).clone()
    }

    /// Must precede the reads of a `documents_only` request, and follow the fetch of its `heads`.
    pub(super) fn record_later_part(&self, since: &SavedHeads, heads: &SavedHeads) {
        let (since, mut lists) = (list_sizes(since), self.lists.lock());
        if let Some(list) = lists.iter_mut().find(|list| list.since == since) {
            list.first_part_hash = None;
            return;
        }
        if lists.len() == LIST_COUNT_MAX {
            lists.pop_front();
        }
        let heads = heads.clone();
        lists.push_back(SplitList { since, heads, is_stalled: false, first_part_hash: None });
    }

    /// Records that a later part has `cursor_not_advanced` for the changes after `start`.
    pub(super) fn record_incomplete_part(&self, start: &SavedHeads) {
        let (sizes, mut cursors) = (list_sizes(start), self.cursors.lock());
        if let Some(cursor) = cursors.iter_mut().rfind(|it| list_sizes(&it.start) == sizes) {
            cursor.is_incomplete = true;
        }
    }

    /// Returns the cursor for a first part with `since`, which has listed the changes of `documents`
    /// from `start` to `target`. It has an older head for each shard that a later part has read earlier.
    pub(super) fn issue_cursor(
        &self,
        documents: &[Identifier],
        [since, start, target]: [&SavedHeads; 3],
    ) -> SavedHeads {
        let hashes = documents.iter().map(|document| self.hasher.hash_one(document));
        let (hash, since) = (hashes.fold(0, u64::wrapping_add), list_sizes(since));
        let (mut cursor, mut is_incomplete) = (target.clone(), false);
        if let Some(list) = self.lists.lock().iter_mut().find(|list| list.since == since) {
            if list.is_stalled {
                is_incomplete = list.first_part_hash.is_none_or(|it| it == hash);
            } else {
                cursor = limit_cursor(target, &list.heads);
                list.is_stalled = list_sizes(&cursor) == since && list_sizes(target) != since;
                list.first_part_hash = Some(hash);
            }
        }
        let sizes = list_sizes(&cursor);
        // The later parts have this `since` too, and must keep its start.
        if sizes != since {
            self.record_cursor(ReturnedCursor { sizes, start: start.clone(), is_incomplete });
        }
        cursor
    }

    fn record_cursor(&self, cursor: ReturnedCursor) {
        let (start_sizes, mut cursors) = (list_sizes(&cursor.start), self.cursors.lock());
        cursors.retain(|it| it.sizes != cursor.sizes || list_sizes(&it.start) != start_sizes);
        if cursors.len() == LIST_COUNT_MAX {
            let index = cursors.iter().position(|it| !it.is_incomplete);
            cursors.remove(index.unwrap_or(0));
        }
        cursors.push_back(cursor);
    }
}

/// Returns the smaller head of each shard.
fn limit_cursor(cursor: &SavedHeads, limits: &SavedHeads) -> SavedHeads {
    let select_head = |head: &CertifiedHead| {
        limits.get_head(head.shard).filter(|it| it.size < head.size).unwrap_or(head).clone()
    };
    SavedHeads::new(cursor.manifest().clone(), cursor.heads().iter().map(select_head))
}

fn list_sizes(heads: &SavedHeads) -> Sizes {
    heads.heads().iter().map(|head| (head.shard, head.size)).collect()
}
