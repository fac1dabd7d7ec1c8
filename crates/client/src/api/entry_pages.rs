//! Reads all entries of many documents or groups, in rounds of bounded size.

use freshledger_protocol::limits::SHARD_LIST_ENTRIES_MAX;
use freshledger_protocol::{EntryPosition, Identifier, ObjectKey, Read};
use freshledger_verifier::ProvenRead;

use crate::{Client, Error};

/// Most objects are small, and a listing costs its limit.
const FIRST_PAGE_ENTRY_COUNT: u32 = 16;
/// A round ends with the page whose limit reaches this sum.
const ROUND_ENTRY_COUNT: usize = 65_536;

/// Finds every entry that an object has from the first round until the last.
pub(super) struct EntryPages {
    compute_key: fn(&Identifier) -> ObjectKey,
    /// The object, the start and the limit of each page to read.
    unread: Vec<(Identifier, EntryPosition, u32)>,
}

impl EntryPages {
    pub(super) fn new(ids: Vec<Identifier>, compute_key: fn(&Identifier) -> ObjectKey) -> Self {
        let unread = ids.into_iter().map(|id| (id, EntryPosition::FIRST, FIRST_PAGE_ENTRY_COUNT));
        Self { compute_key, unread: unread.collect() }
    }

    /// Returns the next pages with the id of each one's object, or `None` after the last.
    pub(super) async fn read_round(
        &mut self,
        client: &Client,
    ) -> Result<Option<Vec<(Identifier, ProvenRead)>>, Error> {
        let (mut entry_count, mut ids, mut reads) = (0, Vec::new(), Vec::new());
        while entry_count < ROUND_ENTRY_COUNT
            && let Some((id, start, limit)) = self.unread.pop()
        {
            entry_count += limit as usize;
            reads.push(Read::List { object: (self.compute_key)(&id), start, limit });
            ids.push((id, (8 * limit).min(SHARD_LIST_ENTRIES_MAX as u32)));
        }
        if reads.is_empty() {
            return Ok(None);
        }
        let mut pages = Vec::with_capacity(reads.len());
        for ((id, next_limit), page) in ids.into_iter().zip(client.read_many(&reads).await) {
            let page = page?;
            self.unread.extend(page.find_next_start().map(|start| (id.clone(), start, next_limit)));
            pages.push((id, page));
        }
        Ok(Some(pages))
    }
}
