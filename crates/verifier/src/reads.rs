//! Checks that a state proof answers exactly the requested reads.

use std::sync::Arc;

use freshledger_proof::Hash;
use freshledger_proof::state::{self, Record};
use freshledger_protocol::account_filter::{Bucket, FilterStage, Fingerprint};
use freshledger_protocol::limits::{ACCESS_RECORD_LIMIT, INDIRECT_GRANTS_MAX};
use freshledger_protocol::{
    Entry, EntryPosition, Header, Nonce, ObjectKey, ObjectKind, ObjectStatus, Parent, Principal,
    Read, ShardId, UnixTime, UntrashRecord, Version, decode,
};

use crate::request_start::RequestStart;
use crate::{BrokenVariant, CertifiedHead, InvalidProof};

/// The proven result of one [`Read`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ProvenRead {
    read: Read,
    records: ObjectRecords,
    shard: ShardId,
    size: u64,
    /// The hash of a subtree that holds the whole account filter at that size.
    filter_hash: Option<Hash>,
    /// The earliest and the latest clock of the signers of a timed round.
    signer_times: Option<(UnixTime, UnixTime)>,
    start: Arc<RequestStart>,
}

/// The records of one object that a read covers.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
struct ObjectRecords {
    header: Option<Header>,
    /// The key of the header's parent. A check follows it many times.
    parent_key: Option<Box<ObjectKey>>,
    untrash_index: Option<u64>,
    entries: Vec<Entry>,
    /// For a [`Read::Mark`], the filter's stage and whether it marks the fingerprint.
    mark: Option<(FilterStage, bool)>,
    /// For a [`Read::Mark`], the bucket of the fingerprint.
    bucket: Option<Arc<Bucket>>,
    /// The result of a [`Read::Accounts`].
    accounts: Box<[(ObjectKey, Version)]>,
}

impl ProvenRead {
    /// Returns the read that this answers.
    pub fn read(&self) -> &Read {
        &self.read
    }

    /// Returns the object's header, or `None` if the object was never written.
    pub fn header(&self) -> Option<&Header> {
        self.records.header.as_ref()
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
        self.records.parent_key.as_deref()
    }

    /// Returns the latest clock of the head's signers, if their round was timed.
    pub fn signers_time(&self) -> Option<UnixTime> {
        self.signer_times.map(|(_, latest)| latest)
    }

    /// Returns the earliest clock of the head's signers, if their round was timed.
    pub fn get_earliest_signer_time(&self) -> Option<UnixTime> {
        self.signer_times.map(|(earliest, _)| earliest)
    }

    /// Returns whether `entry` expires, and this read's certificate cannot tell whether it has.
    pub(crate) fn lacks_time_for(&self, entry: &Entry) -> bool {
        entry.expires_at.is_some()
            && self.signer_times.is_none()
            && !BrokenVariant::UntimedExpiry.is_enabled()
    }

    /// Returns whether a client of format version 2 could not verify this result.
    pub(crate) fn needs_version_3(&self) -> bool {
        self.signer_times.is_some()
            || self.header().is_some_and(Header::needs_version_3)
            || self.entries().iter().any(|entry| entry.expires_at.is_some())
    }

    /// For a [`Read::Access`], returns an index that no untrash of format version 2 or later exceeds.
    pub(crate) fn untrash_index(&self) -> Option<u64> {
        self.records.untrash_index
    }

    /// Returns every entry that the read covers, in order of position. For [`Read::Access`] these
    /// are the grants to `anyone`, to groups and to the principal.
    pub fn entries(&self) -> &[Entry] {
        &self.records.entries
    }

    /// Lists the groups among the principals of [`Self::entries`].
    pub fn list_groups(&self) -> impl Iterator<Item = ObjectKey> {
        self.entries().iter().filter_map(|entry| match &entry.principal {
            Principal::Group(group) => Some(ObjectKey::for_group(group)),
            _ => None,
        })
    }

    /// Returns [`Self::entries`] without copying them.
    pub fn into_entries(self) -> Vec<Entry> {
        self.records.entries
    }

    /// Returns the `start` of the next page of a [`Read::List`], or `None` after the last page.
    pub fn find_next_start(&self) -> Option<EntryPosition> {
        let Read::List { object, limit, .. } = self.read else { return None };
        let last_entry =
            self.entries().last().filter(|_| self.entries().len() == limit as usize)?;
        let last_key = object.to_entry_key(&EntryPosition::for_principal(&last_entry.principal));
        let next_key = state::increment_key(&last_key)?;
        let position = &next_key[next_key.len() - size_of::<EntryPosition>()..];
        Some(decode(position).expect("a state key ends with a position"))
    }

    /// For a [`Read::Mark`], returns the stage of the shard's account filter.
    pub fn filter_stage(&self) -> Option<FilterStage> {
        self.records.mark.map(|(stage, _)| stage)
    }

    /// For a [`Read::Mark`], returns whether the filter has a mark for every deleted account.
    pub fn is_filter_complete(&self) -> Option<bool> {
        let stage = self.filter_stage()?;
        Some(stage == FilterStage::Complete || BrokenVariant::IncompleteFilter.is_enabled())
    }

    /// Returns whether this is a [`Read::Mark`] that leaves the account's status open. Any other one
    /// proves that the account was active from the start until the read's instant.
    pub fn is_inconclusive_mark(&self) -> bool {
        let is_marked = self.records.mark.is_some_and(|(_, is_marked)| is_marked);
        self.is_filter_complete() == Some(false)
            || (is_marked && !BrokenVariant::IgnoredMark.is_enabled())
    }

    /// Returns whether this is a [`Read::Mark`] of the very filter that the head of `other` has.
    pub(crate) fn is_mark_at_head_of(&self, other: &Self) -> bool {
        self.records.mark.is_some()
            && self.filter_hash.is_some()
            && self.filter_hash == other.filter_hash
    }

    pub(crate) fn filter_hash(&self) -> Option<Hash> {
        self.filter_hash
    }

    /// For a [`Read::Mark`], returns the fingerprint's bucket. Below the stage `Complete`, the absence of
    /// a mark proves nothing.
    pub fn get_bucket(&self) -> Option<&Bucket> {
        self.records.bucket.as_deref()
    }

    /// For a [`Read::Mark`] of a complete filter, returns the fingerprint's bucket.
    pub fn get_complete_bucket(&self) -> Option<&Bucket> {
        self.get_bucket().filter(|_| self.is_filter_complete() == Some(true))
    }

    /// Returns the result of the [`Read::Mark`] `read` at this read's head, whose filter the caller has
    /// proven complete and without that mark.
    pub(crate) fn to_absent_mark(&self, read: Read) -> Self {
        let mark = Some((FilterStage::Complete, false));
        let records = ObjectRecords { mark, ..ObjectRecords::default() };
        Self { read, records, start: Arc::clone(&self.start), ..*self }
    }

    /// Lists the accounts in the page of a [`Read::Accounts`] that were ever deleted or suspended.
    pub fn list_changed_accounts(&self) -> impl Iterator<Item = ObjectKey> {
        let accounts = self.records.accounts.iter();
        accounts.filter(|(_, version)| version.is_some()).map(|(account, _)| *account)
    }

    /// Returns the last account of a full page of a [`Read::Accounts`], at which the next page starts.
    pub fn find_next_account(&self) -> Option<ObjectKey> {
        let accounts = &self.records.accounts;
        let is_full = self.read.get_limit() == Some(accounts.len() as u32);
        accounts.last().filter(|_| is_full).map(|(account, _)| *account)
    }

    /// Returns the object's shard.
    pub fn shard(&self) -> ShardId {
        self.shard
    }

    /// Returns the size of the head at which the result holds.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// Returns the nonce for which that head was certified.
    pub fn nonce(&self) -> Nonce {
        self.start.nonce
    }

    /// Returns a size of `shard` that was certified before this read's nonce was sent.
    pub(crate) fn get_known_size(&self, shard: ShardId) -> u64 {
        self.start.known_sizes[shard.index()]
    }

    /// Returns what the client knew before it sent this read's nonce.
    pub(crate) fn request_start(&self) -> &RequestStart {
        &self.start
    }

    /// Returns whether the client had an answer from the shard of `object` before it sent this
    /// read's nonce. No safety rule depends on it.
    pub(crate) fn follows_answer_for(&self, object: &ObjectKey) -> bool {
        self.start.answered_shards.contains(object.compute_shard(self.start.shard_count))
    }
}

/// Verifies `proof` against `head`, for the queries that the client derives from its own `reads`.
pub(crate) fn verify_reads(
    reads: &[Read],
    head: &CertifiedHead,
    proof: &[u8],
    start: &Arc<RequestStart>,
) -> Result<Vec<ProvenRead>, InvalidProof> {
    let (shard, size) = (head.shard, head.size);
    let certificate = &head.certification().certificate;
    let signer_times = certificate.find_earliest_time().zip(certificate.find_latest_time());
    if signer_times.is_none() && reads.iter().any(|read| matches!(read, Read::Time { .. })) {
        return Err(InvalidProof::MissingTime(shard));
    }
    let build_result = |read, records, filter_hash| ProvenRead {
        read,
        records,
        shard,
        size,
        filter_hash,
        signer_times,
        start: Arc::clone(start),
    };
    let mut queries = Vec::with_capacity(2 * reads.len());
    reads.iter().for_each(|read| read.append_queries(&mut queries));
    if queries.is_empty() {
        let results = reads.iter().map(|&read| build_result(read, ObjectRecords::default(), None));
        return proof
            .is_empty()
            .then(|| results.collect())
            .ok_or(InvalidProof::UnrequestedData(shard));
    }
    let records = state::verify_proof(&head.state_root, &queries, proof)
        .map_err(|error| InvalidProof::State(shard, error))?;
    let filter_hash = records.find_covering_hash(ObjectKind::AccountFilter as u8);
    let mut query_results = records.iter();
    let mut take_result = || query_results.next().expect("each query has a result");
    let mut proven_reads = Vec::with_capacity(reads.len());
    for &read in reads {
        let first = if matches!(read, Read::Time { .. }) { &[] } else { take_result() };
        if matches!(read, Read::Access { .. }) && first.len() >= ACCESS_RECORD_LIMIT as usize {
            return Err(InvalidProof::IncompleteAccess(shard));
        }
        let records = match read {
            Read::Header { .. } | Read::Time { .. } => decode_records(&read, first, &[]),
            Read::Mark { fingerprint, .. } => decode_mark(fingerprint, first, take_result()),
            Read::Accounts { .. } => decode_accounts(first),
            _ => decode_records(&read, first, take_result()),
        }?;
        proven_reads.push(build_result(read, records, filter_hash));
    }
    Ok(proven_reads)
}

/// Decodes the results of a read's `first` query, which starts at the header, and its `second`.
fn decode_records(
    read: &Read,
    first: &[Record],
    second: &[Record],
) -> Result<ObjectRecords, InvalidProof> {
    // The queries overlap when `anyone` or a group asks for access.
    let is_new = |record: &&Record| first.last().is_none_or(|last| last.key < record.key);
    let mut records = first.iter().chain(second.iter().filter(is_new)).peekable();
    let mut take_value = |position| {
        let key = read.object().to_entry_key(position);
        records.next_if(|record| record.key == key).map(|record| record.value)
    };
    let header: Option<Header> = take_value(&EntryPosition::HEADER).map(decode).transpose()?;
    let untrash: Option<UntrashRecord> =
        take_value(&EntryPosition::UNTRASH).map(decode).transpose()?;
    let untrash_index = match untrash {
        Some(record) => Some(record.leaf_index),
        // A document with that many indirect grants omits its untrash record.
        None if first.len() > INDIRECT_GRANTS_MAX => {
            header.as_ref().and_then(|header| header.version)
        }
        None => None,
    };
    let entries = records.map(|record| decode(record.value)).collect::<Result<_, _>>()?;
    let parent = header.as_ref().and_then(|header| header.parent.as_ref());
    let parent_key = parent.map(|parent| Box::new(ObjectKey::for_document(&parent.document)));
    Ok(ObjectRecords { header, parent_key, untrash_index, entries, ..ObjectRecords::default() })
}

fn decode_mark(
    fingerprint: Fingerprint,
    stage: &[Record],
    bucket: &[Record],
) -> Result<ObjectRecords, InvalidProof> {
    let stage = FilterStage::from_record(stage.first().map(|record| record.value))?;
    // A filter without a bucket for one fingerprint has no bucket at all.
    let bucket = bucket.first().map(|record| Bucket::from_record(fingerprint, record.value));
    let bucket = bucket.transpose()?.unwrap_or_default();
    let mark = Some((stage, bucket.contains_mark(fingerprint)));
    Ok(ObjectRecords { mark, bucket: Some(Arc::new(bucket)), ..ObjectRecords::default() })
}

fn decode_accounts(headers: &[Record]) -> Result<ObjectRecords, InvalidProof> {
    let accounts = headers.iter().map(|record| {
        let account = decode(&record.key[..size_of::<ObjectKey>()])?;
        Ok((account, decode::<Header>(record.value)?.version))
    });
    Ok(ObjectRecords {
        accounts: accounts.collect::<Result<_, InvalidProof>>()?,
        ..ObjectRecords::default()
    })
}
