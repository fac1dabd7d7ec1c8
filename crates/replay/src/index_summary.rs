//! Summarizes a shard's replayed state for the audit of the indexes of listings.

use std::collections::HashSet;

use freshledger_merkle::state::{KEY_MAX, KEY_MIN, Key, PageError, StateTree, increment_key};
use freshledger_protocol::{
    EntryPosition, GranteePrefix, Header, IndexState, IndexedGrant, ObjectKey, ObjectKind,
    ObjectStatus, ReverseRecord, decode,
};

const SCAN_RECORD_COUNT: usize = 4_096;
const REPLAYED_RECORD: &str = "the state machine wrote this record";

/// Identifies the link between two documents. A collision can only hide a finding.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LinkFingerprint(u64);

impl LinkFingerprint {
    fn new(child: &ObjectKey, parent: &ObjectKey) -> Self {
        let get_word = |object: &ObjectKey, offset: usize| {
            u64::from_le_bytes(
                *object.digest[offset..].first_chunk().expect("a digest has 32 bytes"),
            )
        };
        Self(get_word(child, 0) ^ get_word(parent, 8))
    }
}

/// What one shard's state holds of the indexes, and of the records that they stand for.
#[derive(Debug, Default)]
pub(super) struct IndexSummary {
    /// The entries that a complete grant index lacks. The replay has computed every entry that it has.
    pub(super) missing_entry_count: u64,
    /// The link of each document with a parent, and the index of a leaf of that document.
    pub(super) links: Vec<(LinkFingerprint, u64)>,
    /// The links that have a reverse record on this shard.
    pub(super) recorded_links: Vec<LinkFingerprint>,
}

impl IndexSummary {
    /// Scans `state`, unless its grant index is incomplete.
    pub(super) fn new(state: &StateTree) -> Result<Self, PageError> {
        let (mut summary, index_key) = (Self::default(), IndexState::compute_key());
        let index =
            state.get(&index_key)?.map(|it| decode::<IndexState>(&it).expect(REPLAYED_RECORD));
        if !index.is_some_and(|index| index.has_all_grants) {
            return Ok(summary);
        }
        let (mut deleted_documents, mut last_grant) = (HashSet::new(), None);
        visit_records(state, KEY_MIN, ObjectKind::Document, |object, position, value| {
            if position == EntryPosition::HEADER {
                let header: Header = decode(value).expect(REPLAYED_RECORD);
                deleted_documents
                    .extend((header.status == ObjectStatus::Deleted).then_some(object));
                summary.links.extend(header.parent.map(|parent| {
                    let parent_key = ObjectKey::for_document(&parent.document);
                    (LinkFingerprint::new(&object, &parent_key), parent.added_index)
                }));
            } else if position.section == EntryPosition::FIRST_CHILD.section {
                let record: ReverseRecord = decode(value).expect(REPLAYED_RECORD);
                let child = ObjectKey::for_document(&record.target);
                summary.recorded_links.push(LinkFingerprint::new(&child, &object));
            } else if (EntryPosition::FIRST..=EntryPosition::LAST).contains(&position) {
                let grant = (object, GranteePrefix::from(&position));
                summary.missing_entry_count += u64::from(last_grant.replace(grant) != Some(grant));
            }
        })?;
        let first_key = increment_key(&index_key).expect("the index's key ends in zeros");
        visit_records(state, first_key, ObjectKind::Index, |_, _, value| {
            let grant = IndexedGrant::decode(value).expect(REPLAYED_RECORD);
            let is_deleted = deleted_documents.contains(&ObjectKey::for_document(&grant.document));
            summary.missing_entry_count -= u64::from(!is_deleted);
        })?;
        Ok(summary)
    }
}

/// Calls `visitor` with each record of `kind` from `first_key` on.
fn visit_records(
    state: &StateTree,
    first_key: Key,
    kind: ObjectKind,
    mut visitor: impl FnMut(ObjectKey, EntryPosition, &[u8]),
) -> Result<(), PageError> {
    let (mut next_key, mut last_key) = (Some(first_key), KEY_MAX);
    last_key[0] = kind as u8;
    while let Some(first_key) = next_key {
        let records = state.scan(&first_key, &last_key, SCAN_RECORD_COUNT)?;
        for (key, value) in &records {
            let (object, position) = decode(key).expect("a state key is an object and a position");
            visitor(object, position, value);
        }
        next_key = records.get(SCAN_RECORD_COUNT - 1).and_then(|(key, _)| increment_key(key));
    }
    Ok(())
}
