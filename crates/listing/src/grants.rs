//! The grants that name one principal, in the order of their shards and digests. The grant index is a
//! superset, so each document's own entry decides.

use freshledger_proof::Hash;
use freshledger_protocol::{EntryPosition, ObjectKey, Principal, Read, ShardId};

use crate::merge::Merge;
use crate::page::{Flow, PageBuilder};
use crate::position::increment_digest;
use crate::records::Records;
use crate::{Candidate, ListedGrant};

pub(crate) fn list_grants<Proof>(
    records: &Records<'_, '_, Proof>,
    principal: &Principal,
    page: &mut PageBuilder,
) -> Flow {
    let position = EntryPosition::for_principal(principal);
    while usize::from(page.cursor.phase) < records.start.sizes.len() {
        let start = EntryPosition { digest: page.cursor.next_digest, ..EntryPosition::FIRST };
        let range = Read::for_grants(principal, ShardId(page.cursor.phase), start, 1);
        // The first pages of all further shards are read in one step.
        let mut merge = Merge::open(records, &[range], page.limit);
        while let Some(merge) = &mut merge
            && let Some((digest, found)) = merge.take_records()
        {
            let (_, (record, index)) = found[0];
            let document = &record.indexed_grants()[index].document;
            let object = ObjectKey::for_document(document);
            match records.find_result(Read::Entry { object, position }) {
                None => page.add_prediction(1.0)?,
                Some(record) => {
                    if let [entry] = record.entries()
                        && let Some(role) = entry.role
                    {
                        let is_old = records.is_old_entry(record, entry);
                        let grant = ListedGrant { document: document.clone(), role };
                        page.add_candidate(Candidate::Grant(grant), is_old)?;
                    }
                }
            }
            page.cursor.next_digest = increment_digest(digest);
            page.add_prediction(merge.take_unread_count())?;
            page.count_records(1)?;
        }
        (page.cursor.phase, page.cursor.next_digest) = (page.cursor.phase + 1, Hash::default());
    }
    Flow::Continue(())
}
