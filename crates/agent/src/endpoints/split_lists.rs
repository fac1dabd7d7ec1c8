//! Relates the requests of one split `/v1/reconcile` list, which have only their `since` in common.
//!
//! The caller stores the first part's cursor. If that part is repeated or overtaken, a later part has
//! read an earlier state, and a fresh cursor would skip the changes in between. The next
//! reconciliation finds them by the cursor's predecessor, but `/v1/changes` uses only its heads.

use std::collections::VecDeque;

use freshledger_client::{CertifiedHead, SavedHeads};
use freshledger_protocol::ShardId;
use parking_lot::Mutex;

/// Beyond this many lists, the oldest is forgotten. Each takes up to about 50 KiB.
const LIST_COUNT_MAX: usize = 256;

type Sizes = Vec<(ShardId, u64)>;

/// For each `since`, heads that precede the reads of all its later parts.
#[derive(Default)]
pub(crate) struct SplitLists(Mutex<VecDeque<(Sizes, SavedHeads)>>);

impl SplitLists {
    /// Must precede the reads of a `documents_only` request, and follow the fetch of its `heads`.
    pub(super) fn record_later_part(&self, since: &SavedHeads, heads: &SavedHeads) {
        let (key, mut lists) = (list_sizes(since), self.0.lock());
        if lists.iter().all(|(other, _)| *other != key) {
            if lists.len() == LIST_COUNT_MAX {
                lists.pop_front();
            }
            lists.push_back((key, heads.clone()));
        }
    }

    /// Returns `cursor`, with an older head for each shard that a later part has read at an earlier size.
    pub(super) fn limit_cursor(&self, since: &SavedHeads, cursor: &SavedHeads) -> SavedHeads {
        let (key, mut lists) = (list_sizes(since), self.0.lock());
        let Some(index) = lists.iter().position(|(other, _)| *other == key) else {
            return cursor.clone();
        };
        let select_head = |head: &CertifiedHead| {
            lists[index]
                .1
                .get_head(head.shard)
                .filter(|it| it.size < head.size)
                .unwrap_or(head)
                .clone()
        };
        let limited =
            SavedHeads::new(cursor.manifest().clone(), cursor.heads().iter().map(select_head));
        // The caller's next reconciliation then has the same `since`, and its cursor must advance.
        if list_sizes(&limited) == key && list_sizes(cursor) != key {
            lists.remove(index);
        }
        limited.with_previous(cursor.get_previous().cloned())
    }
}

fn list_sizes(heads: &SavedHeads) -> Sizes {
    heads.heads().iter().map(|head| (head.shard, head.size)).collect()
}
