//! Removes the departure records that ended calls have left, such as those that ran out of time.

use std::collections::BTreeMap;
use std::time::Duration;

use freshledger_protocol::{Identifier, ObjectKey};
use futures_util::future::join_all;

use super::write_pipeline::WritePipeline;
use crate::Client;
use crate::abandoned_departures::DepartureKey;

const CLEANUP_INTERVAL: Duration = Duration::from_millis(500);
/// The records that share one timeout.
const PAGE_LENGTH: usize = 4_096;

impl Client {
    /// Removes what this client's failed moves have left on their folders, and has been there for 2 s.
    /// Until then, the deletion or the move of such a folder needs the cell of the moved document.
    ///
    /// A client from [`Self::open`] calls this by itself. What fails remains for the next call.
    pub async fn remove_abandoned_records(&self) {
        let context = self.begin_call();
        let (state, now) = (context.state, context.runtime.get_time());
        let keys = state.abandoned_departures.lock().take_due_records(now, usize::MAX, |_| true);
        let find_cell = |id: &Identifier| {
            state.get_cell_index(ObjectKey::for_document(id).compute_shard(state.shard_count))
        };
        // A stopped cell must not take the timeout of the records that do not need it.
        let mut lists = BTreeMap::<_, Vec<_>>::new();
        for key in keys {
            lists.entry((find_cell(&key.0), find_cell(&key.1))).or_default().push(key);
        }
        join_all(lists.into_values().map(|keys| self.remove_record_pages(keys))).await;
    }

    /// Stops at the first page of `keys` that fails.
    async fn remove_record_pages(&self, mut keys: Vec<DepartureKey>) {
        // Each page confirms the parent of each of its documents.
        keys.sort_unstable_by(|(_, first), (_, second)| first.cmp(second));
        while !keys.is_empty() {
            let page = keys.split_off(keys.len().saturating_sub(PAGE_LENGTH));
            let pipeline = WritePipeline::new(self);
            let remaining = pipeline.remove_departures(page).await;
            if !remaining.is_empty() {
                let (state, now) = (pipeline.context.state, pipeline.context.runtime.get_time());
                let keys = remaining.into_iter().chain(keys);
                return state.abandoned_departures.lock().add_records(keys, now);
            }
        }
    }

    pub(crate) async fn remove_records_periodically(self) {
        loop {
            let runtime = self.begin_call().runtime;
            runtime.sleep_until(runtime.get_time() + CLEANUP_INTERVAL).await;
            self.remove_abandoned_records().await;
        }
    }
}
