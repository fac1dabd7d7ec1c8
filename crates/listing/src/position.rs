//! Where a listing has begun, and how far it has advanced.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::{Hash, hash_concatenation};
use freshledger_protocol::{EntryPosition, ObjectKey, ObjectKind, Read, ShardId, UnixTime};
use freshledger_verifier::{BrokenVariant, ProvenRead};

use crate::{ListingError, TOKEN_DOCUMENT_COUNT_MAX};

/// Among a cursor's fingerprints, it stands for listed documents that have none there.
pub(crate) const UNRECORDED_DOCUMENTS: u64 = u64::MAX;

/// All state of a listing between two pages. It holds no authority.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Position {
    pub(crate) start: Start,
    pub(crate) cursor: Cursor,
    #[borsh(skip)]
    pub(crate) progress: Progress,
}

/// The part of a [`Position`] that rarely selects a read. A page token has it, and a gateway does not.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Progress {
    /// See [`NEW_ITEM_EXCESS_MAX`](crate::NEW_ITEM_EXCESS_MAX).
    pub(crate) new_item_excess: i64,
    pub(crate) is_final_pass: bool,
    /// The fingerprints of the first old roots that a descent has listed.
    pub(crate) nested_roots: BTreeSet<u64>,
    /// A fresh size of each shard from before the present page, unless that is the first.
    #[borsh(skip)]
    pub(crate) page_sizes: Option<Vec<u64>>,
}

/// What the first page has fixed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Start {
    /// Decides which expiring records produce candidates, so that all pages agree on them.
    pub(crate) time: UnixTime,
    /// A fresh size of each shard.
    pub(crate) sizes: Vec<u64>,
    /// Covers the id of each shard's newest backfill. Every recovery and restore begins one.
    index_digest: [u8; 8],
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Cursor {
    /// The digest at which the listing's merge of ranges resumes, inclusive.
    pub(crate) next_digest: Hash,
    /// For documents, the shard whose grant index is being scanned. For principals, 1 once the grants
    /// to `anyone` and to groups are listed.
    pub(crate) phase: u8,
    /// Whether the documents are found by one descent from the query's `under`, without a scan.
    pub(crate) is_single_descent: bool,
    /// The unfinished descent: each folder from the top down, with the digest of its next child.
    pub(crate) stack: Vec<(ObjectKey, Hash)>,
    /// The fingerprint of each root from which a descent has begun.
    pub(crate) expanded_roots: BTreeSet<u64>,
    /// The fingerprints of the first [`TOKEN_DOCUMENT_COUNT_MAX`] listed documents.
    pub(crate) listed_documents: BTreeSet<u64>,
}

impl Cursor {
    /// Returns whether `listed_documents` has every document that an earlier page has listed.
    pub(crate) fn has_all_documents(&self) -> bool {
        self.listed_documents.len() < TOKEN_DOCUMENT_COUNT_MAX
            && !self.listed_documents.contains(&UNRECORDED_DOCUMENTS)
    }

    /// Adds `fingerprints` to `listed_documents`, as far as there is room.
    pub(crate) fn record_documents(&mut self, fingerprints: BTreeSet<u64>) {
        let free_count = TOKEN_DOCUMENT_COUNT_MAX.saturating_sub(self.listed_documents.len());
        self.listed_documents.extend(fingerprints.into_iter().take(free_count));
    }

    /// Returns whether no page of the present pass has ended.
    pub(crate) fn is_at_start(&self) -> bool {
        (self.phase, self.next_digest, self.is_single_descent) == Default::default()
            && self.stack.is_empty()
    }
}

/// Lists the reads with which each page begins: the state of every shard's indexes, in order of shard.
pub fn list_start_reads(shard_count: u8) -> Vec<Read> {
    // That object has no records, so the proof is the path of the state alone.
    let objects = (0..shard_count).map(|it| ObjectKey::for_shard(ObjectKind::Index, ShardId(it)));
    let start = EntryPosition::FIRST_REVERSE;
    objects.map(|object| Read::Reverse { object, start, limit: 1 }).collect()
}

impl Position {
    /// Begins a listing at the time `now`. `states` answer [`list_start_reads`].
    pub fn new(states: &[ProvenRead], now: UnixTime) -> Result<Self, ListingError> {
        let mut ids = Vec::new();
        for result in states {
            // The first leaf of an empty shard creates its state.
            match result.index_state() {
                Some(state) if state.supports_listings() => ids.extend(state.id),
                _ if BrokenVariant::ListingBeforeBackfill.is_enabled() => {}
                None if result.size() == 0 => ids.extend([0; 16]),
                _ => return Err(ListingError::IncompleteIndex(result.shard())),
            }
        }
        let sizes = states.iter().map(|result| result.size()).collect();
        let start = Start { time: now, sizes, index_digest: compute_short_digest(&ids) };
        Ok(Self { start, cursor: Cursor::default(), progress: Progress::default() })
    }

    /// Checks that the listing can continue. `states` answer [`list_start_reads`] anew.
    pub fn validate_states(&self, states: &[ProvenRead]) -> Result<(), ListingError> {
        let (first, current) = (&self.start, Self::new(states, self.start.time)?.start);
        let is_valid = first.index_digest == current.index_digest
            && first.sizes.len() == current.sizes.len()
            && first.sizes.iter().zip(&current.sizes).all(|(first, current)| first <= current);
        if is_valid { Ok(()) } else { Err(ListingError::OutdatedToken) }
    }

    /// Returns this position for a later page, after [`Self::validate_states`].
    pub fn resume_listing(&self, states: &[ProvenRead]) -> Result<Self, ListingError> {
        self.validate_states(states)?;
        let mut position = self.clone();
        position.progress.page_sizes = Some(states.iter().map(|result| result.size()).collect());
        Ok(position)
    }

    /// Takes the end of a pass over the documents. Returns the start of another, which finds those that have
    /// moved between the pages, if any write has happened and the cursor can tell which are listed.
    pub(crate) fn begin_final_pass(self) -> Option<Self> {
        let Self { start, cursor, progress } = self;
        let sizes = progress.page_sizes.filter(|sizes| *sizes != start.sizes)?;
        (cursor.has_all_documents() && !progress.is_final_pass).then(|| Self {
            start: Start { sizes, ..start },
            cursor: Cursor { listed_documents: cursor.listed_documents, ..Cursor::default() },
            progress: Progress {
                new_item_excess: progress.new_item_excess,
                is_final_pass: true,
                ..Progress::default()
            },
        })
    }

    /// Returns whether an evaluation can begin here, in a cluster of `shard_count` shards.
    pub fn is_well_formed(&self, shard_count: u8) -> bool {
        /// Bounds the recursion. Only moves between pages can make a descent deeper than a chain.
        const STACK_DEPTH_MAX: usize = 512;
        let stack = &self.cursor.stack;
        self.start.sizes.len() == usize::from(shard_count)
            && stack.len() <= STACK_DEPTH_MAX
            && stack.iter().all(|(folder, _)| folder.kind == ObjectKind::Document)
    }

    /// Returns the number of folders that this records as listed. Each takes 8 bytes.
    pub fn count_folders(&self) -> usize {
        self.cursor.expanded_roots.len()
    }
}

pub(crate) fn compute_short_digest(bytes: &[u8]) -> [u8; 8] {
    *hash_concatenation([bytes]).first_chunk().expect("a hash has 32 bytes")
}

/// Returns the digest that follows `digest`.
pub(crate) fn increment_digest(mut digest: Hash) -> Hash {
    for byte in digest.iter_mut().rev() {
        *byte = byte.wrapping_add(1);
        if *byte != 0 {
            break;
        }
    }
    digest
}
