//! The direct children of a document. Their index is a superset, so each child's own header decides.

use freshledger_proof::Hash;
use freshledger_protocol::{EntryPosition, Header, Identifier, ObjectKey, Read};

use crate::merge::{Merge, compute_first_limit};
use crate::page::{Flow, MeanYield, PageBuilder};
use crate::position::increment_digest;
use crate::records::Records;
use crate::{Candidate, ListedChild};

/// Returns the first read of the children of `parent` from `digest` on.
pub(crate) fn build_children_read(parent: ObjectKey, digest: Hash, page_limit: u32) -> Read {
    let start = EntryPosition { digest, ..EntryPosition::FIRST };
    Read::Children { object: parent, start, limit: compute_first_limit(page_limit) }
}

pub(crate) fn list_children<Proof>(
    records: &Records<'_, '_, Proof>,
    parent: &Identifier,
    page: &mut PageBuilder,
) -> Flow {
    let parent = ObjectKey::for_document(parent);
    let range = build_children_read(parent, page.cursor.next_digest, page.limit);
    let Some(mut merge) = Merge::open(records, &[range], page.limit) else {
        return Flow::Break(());
    };
    let mut mean_yield = MeanYield::new(1.0);
    while let Some((digest, found)) = merge.take_records() {
        let (_, (record, index)) = found[0];
        let document = &record.reverse_records()[index].target;
        match records.find_result(Read::Header { object: ObjectKey::for_document(document) }) {
            None => page.add_prediction(mean_yield.get_mean())?,
            Some(child) if child.parent_key() == Some(&parent) => {
                let item = ListedChild {
                    document: document.clone(),
                    status: child.status(),
                    no_inherit: child.header().is_some_and(Header::is_restricted),
                };
                page.add_candidate(Candidate::Child(item), records.has_old_link(child))?;
                mean_yield.add_sample(1.0);
            }
            Some(_) => mean_yield.add_sample(0.0),
        }
        page.cursor.next_digest = increment_digest(digest);
        page.count_records(1)?;
    }
    Flow::Continue(())
}
