//! The decoded records that answer one read, whether or not they are proven.

use std::sync::OnceLock;

use freshledger_proof::state::{self, Record};
use freshledger_protocol::account_filter::FilterStage;
use freshledger_protocol::limits::INDIRECT_GRANTS_MAX;
use freshledger_protocol::{
    BlockRecord, DecodeError, Entry, EntryPosition, Header, HeaderExtension, IndexState,
    IndexedGrant, ObjectKey, ObjectStatus, Parent, Principal, Read, ReverseRecord, UntrashRecord,
    Version, decode,
};

use crate::BrokenVariant;

/// The result of one [`Read`]. `Proof` states why it is true: [`Certified`](crate::Certified) in a
/// [`ProvenRead`](crate::ProvenRead), and anything else for a caller that only selects reads.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ReadResult<Proof> {
    read: Read,
    header: Option<Header>,
    parent_key: Option<ObjectKey>,
    untrash_index: Option<u64>,
    pub(crate) entries: Vec<Entry>,
    /// The result of [`Self::find_group_key`] for each of `entries`, once it is cached.
    group_keys: OnceLock<Box<[Option<ObjectKey>]>>,
    /// The lowest `added_index` among `entries`.
    first_added_index: Option<u64>,
    has_expiry: bool,
    /// Whether the result comes with a reading of the clocks.
    is_timed: bool,
    /// The result of a [`Read::Mark`].
    filter_stage: Option<FilterStage>,
    blocks: Box<[BlockRecord]>,
    index_page: Option<Box<IndexPage>>,
    pub(crate) proof: Proof,
}

/// The result of a [`Read::Reverse`], a [`Read::Children`] or a [`Read::Grants`].
#[derive(Debug, Clone, Default, PartialEq, Eq)]
struct IndexPage {
    state: Option<IndexState>,
    records: Vec<ReverseRecord>,
    grants: Vec<IndexedGrant>,
}

impl<Proof> ReadResult<Proof> {
    fn without_records(read: Read, is_timed: bool, proof: Proof) -> Self {
        let (header, parent_key, untrash_index, entries, group_keys) = Default::default();
        let (first_added_index, has_expiry, filter_stage) = Default::default();
        Self {
            read,
            header,
            parent_key,
            untrash_index,
            entries,
            group_keys,
            first_added_index,
            has_expiry,
            is_timed,
            filter_stage,
            blocks: Box::default(),
            index_page: None,
            proof,
        }
    }

    /// Decodes the records of the up to two [queries](Read::append_queries) of `read`. `is_timed`
    /// states whether they come with a reading of the clocks. Only this crate can create a `Certified`.
    pub fn decode_unproven(
        read: Read,
        [first, second]: [&[Record]; 2],
        is_timed: bool,
        proof: Proof,
    ) -> Result<Self, DecodeError> {
        let mut result = Self::without_records(read, is_timed, proof);
        match read {
            Read::Mark { .. } => {
                let value = first.first().map(|record| record.value);
                result.filter_stage = Some(FilterStage::from_record(value)?);
            }
            Read::Block { .. } | Read::Blocks { .. } => {
                result.decode_object(first, &[])?;
                let blocks = second.iter().map(|record| decode(record.value));
                result.blocks = blocks.collect::<Result<_, _>>()?;
            }
            Read::Reverse { .. } | Read::Children { .. } | Read::Grants { .. } => {
                let (mut page, values) = (IndexPage::default(), second.iter().map(|it| it.value));
                match read {
                    Read::Children { .. } => result.decode_object(first, &[])?,
                    _ => page.state = first.first().map(|it| decode(it.value)).transpose()?,
                }
                match read {
                    Read::Grants { .. } => {
                        page.grants = values.map(IndexedGrant::decode).collect::<Result<_, _>>()?;
                    }
                    _ => page.records = values.map(decode).collect::<Result<_, _>>()?,
                }
                result.index_page = Some(Box::new(page));
            }
            Read::Accounts { .. } => {}
            _ => result.decode_object(first, second)?,
        }
        Ok(result)
    }

    /// Decodes the records of a read's `first` query, which starts at the header, and its `second`.
    fn decode_object(&mut self, first: &[Record], second: &[Record]) -> Result<(), DecodeError> {
        // The queries overlap when `anyone` or a group asks for access.
        let is_new = |record: &&Record| first.last().is_none_or(|last| last.key < record.key);
        let mut records = first.iter().chain(second.iter().filter(is_new)).peekable();
        let mut take_value = |position| {
            let key = self.read.object().to_entry_key(position);
            records.next_if(|record| record.key == key).map(|record| record.value)
        };
        self.header = take_value(&EntryPosition::HEADER).map(decode).transpose()?;
        self.untrash_index = match take_value(&EntryPosition::UNTRASH) {
            Some(value) => Some(decode::<UntrashRecord>(value)?.leaf_index),
            // A document with that many indirect grants omits its untrash record.
            None => self.version().filter(|_| first.len() > INDIRECT_GRANTS_MAX),
        };
        self.parent_key = self.parent().map(|parent| ObjectKey::for_document(&parent.document));
        self.entries.reserve_exact(records.clone().count());
        for record in records {
            let entry: Entry = decode(record.value)?;
            self.has_expiry |= entry.expires_at.is_some();
            self.entries.push(entry);
        }
        self.first_added_index = self.entries.iter().filter_map(|entry| entry.added_index).min();
        Ok(())
    }

    /// Returns the read that this answers.
    pub fn read(&self) -> &Read {
        &self.read
    }

    /// Returns the object's header, or `None` if the object was never written.
    pub fn header(&self) -> Option<&Header> {
        self.header.as_ref()
    }

    /// Returns why the result is true.
    pub fn proof(&self) -> &Proof {
        &self.proof
    }

    /// Returns the header's fields of format version 5.
    pub(crate) fn get_extension(&self) -> Option<HeaderExtension> {
        self.header()?.extension
    }

    pub(crate) fn has_subgroups(&self) -> bool {
        self.header().is_some_and(Header::has_subgroups)
    }

    /// Returns the object's status.
    pub fn status(&self) -> ObjectStatus {
        self.header().map(|header| header.status).unwrap_or_default()
    }

    /// Returns the object's version.
    pub fn version(&self) -> Version {
        self.header()?.version
    }

    /// Returns the document's parent.
    pub fn parent(&self) -> Option<&Parent> {
        self.header()?.parent.as_deref()
    }

    /// Returns the key of the document's parent.
    pub fn parent_key(&self) -> Option<&ObjectKey> {
        self.parent_key.as_ref()
    }

    /// Returns whether an entry expires, and this result cannot tell whether it has.
    pub(crate) fn lacks_time(&self) -> bool {
        self.has_expiry && !self.is_timed && !BrokenVariant::UntimedExpiry.is_enabled()
    }

    /// Returns whether that is true of `entry`, which is one of [`Self::entries`].
    pub(crate) fn lacks_time_for(&self, entry: &Entry) -> bool {
        entry.expires_at.is_some() && self.lacks_time()
    }

    /// Returns whether a client of format version 2 could not verify this result.
    pub(crate) fn needs_version_3(&self) -> bool {
        self.is_timed || self.has_expiry || self.header().is_some_and(Header::needs_version_3)
    }

    /// For a [`Read::Access`] without an extension, returns an index that no untrash of format version
    /// 2 or later exceeds.
    pub(crate) fn get_untrash_index(&self) -> Option<u64> {
        self.untrash_index
    }

    pub(crate) fn get_first_added_index(&self) -> Option<u64> {
        self.first_added_index
    }

    /// Returns every entry that the read covers, in order of position. For [`Read::Access`] these
    /// are the grants to `anyone`, to groups and to the principal.
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// Returns the record of a [`Read::Block`], if the account was ever blocked.
    pub fn block(&self) -> Option<&BlockRecord> {
        self.blocks.first()
    }

    /// Returns the page of a [`Read::Blocks`].
    pub fn blocks(&self) -> &[BlockRecord] {
        &self.blocks
    }

    /// Returns the page of a [`Read::Grants`].
    pub fn indexed_grants(&self) -> &[IndexedGrant] {
        self.index_page.as_ref().map_or(&[], |page| &page.grants)
    }

    /// Returns the page of a [`Read::Reverse`] or a [`Read::Children`].
    pub fn reverse_records(&self) -> &[ReverseRecord] {
        self.index_page.as_ref().map_or(&[], |page| &page.records)
    }

    /// For a [`Read::Reverse`] or a [`Read::Grants`], returns the state of the shard's indexes, if it has one.
    pub fn index_state(&self) -> Option<IndexState> {
        self.index_page.as_ref()?.state
    }

    /// Returns the key of the principal of the entry at `index`, if that is a group.
    pub(crate) fn find_group_key(&self, index: usize) -> Option<ObjectKey> {
        match (self.group_keys.get(), &self.entries[index].principal) {
            (Some(keys), _) => keys[index],
            (None, Principal::Group(group)) => Some(ObjectKey::for_group(group)),
            (None, _) => None,
        }
    }

    /// Hashes the ids of the groups once, for a result that many checks will evaluate.
    pub fn cache_group_keys(&self) {
        let keys = (0..self.entries.len()).map(|index| self.find_group_key(index));
        _ = self.group_keys.set(keys.collect());
    }

    /// Lists the groups among the principals of [`Self::entries`].
    pub fn list_groups(&self) -> impl Iterator<Item = ObjectKey> {
        (0..self.entries.len()).filter_map(|index| self.find_group_key(index))
    }

    /// Returns the `start` of the next page of a listing of entries, blocks or reverse records, or
    /// `None` after the last page.
    pub fn find_next_start(&self) -> Option<EntryPosition> {
        let last_index = (self.read.get_limit()? as usize).checked_sub(1)?;
        let last_position = match self.read {
            Read::Blocks { .. } => {
                EntryPosition::for_block(&self.blocks.get(last_index)?.principal)
            }
            Read::Grants { start, .. } => {
                start.with_target(&self.indexed_grants().get(last_index)?.document)
            }
            Read::Reverse { start, .. } | Read::Children { start, .. } => {
                start.with_target(&self.reverse_records().get(last_index)?.target)
            }
            _ => EntryPosition::for_principal(&self.entries().get(last_index)?.principal),
        };
        let last_key = self.read.object().to_entry_key(&last_position);
        let next_key = state::increment_key(&last_key)?;
        let position = &next_key[next_key.len() - size_of::<EntryPosition>()..];
        Some(decode(position).expect("a state key ends with a position"))
    }

    /// For a [`Read::Mark`], returns the stage of the shard's account filter.
    pub fn filter_stage(&self) -> Option<FilterStage> {
        self.filter_stage
    }
}
