//! Reads, and the state tree queries that prover and verifier both derive from them.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::Hash;
use freshledger_proof::state::{Key, Query};

use crate::account_filter::{FilterStage, Fingerprint};
use crate::entry_position::EntryPosition;
use crate::limits::{ACCESS_RECORD_LIMIT, CHECK_PAGE_MAX};
use crate::{GranteePrefix, Identifier, IndexState, ObjectKey, ObjectKind, Principal, ShardId};

/// A read of current records. A read of one object proves the object's header too.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Read {
    /// The header alone. One query.
    Header {
        /// The object to read.
        object: ObjectKey,
    },
    /// One grant or membership. Two queries: the header, and the entry.
    Entry {
        /// The object to read.
        object: ObjectKey,
        /// The entry to read.
        position: EntryPosition,
    },
    /// A document's part of a check. Two queries: the header with any untrash record and all grants
    /// to `anyone` and to groups, and one principal's grant.
    Access {
        /// The document to read.
        object: ObjectKey,
        /// The position of the principal that asks for access.
        position: EntryPosition,
    },
    /// One page of entries. Two queries: the header, and the page.
    List {
        /// The object to read.
        object: ObjectKey,
        /// The first position of the page, inclusive.
        start: EntryPosition,
        /// The most entries to return. Fewer entries prove the end of the listing.
        limit: u32,
    },
    /// Whether a shard's account filter marks a fingerprint. Two queries: the filter's stage, and the
    /// fingerprint's bucket.
    Mark {
        /// Selects the shard. None of its records is read.
        object: ObjectKey,
        /// The fingerprint of an account.
        fingerprint: Fingerprint,
    },
    /// One page of the headers of a shard's accounts. One query.
    Accounts {
        /// The first account of the page, inclusive. It selects the shard.
        object: ObjectKey,
        /// The most headers to return. Fewer prove the end of the listing.
        limit: u32,
    },
    /// Demands a certificate whose signers state their clocks. No query.
    Time {
        /// Selects the shard. None of its records is read.
        object: ObjectKey,
    },
    /// One account's block. Two queries: the header, and the block. A deletion drops a document's
    /// blocks, so this proves an absence only if the header is not deleted.
    Block {
        /// The document to read.
        object: ObjectKey,
        /// The result of [`EntryPosition::for_block`]. Its section is ignored.
        position: EntryPosition,
    },
    /// One page of a document's blocks, ended ones included. Two queries: the header, and the page.
    Blocks {
        /// The document to read.
        object: ObjectKey,
        /// The first position of the page, inclusive. Its section is ignored.
        start: EntryPosition,
        /// The most records to return. Fewer prove the end of the listing.
        limit: u32,
    },
    /// One page of reverse or departure records. Two queries: the shard's [`IndexState`], and the page.
    Reverse {
        /// The result of [`ObjectKey::for_memberships`], or a document.
        object: ObjectKey,
        /// The first position of the page, inclusive. The object's kind decides its section.
        start: EntryPosition,
        /// The most records to return. Fewer prove the end of the listing.
        limit: u32,
    },
    /// One page of the members of a group that are groups. Two queries: the header, and the page.
    Subgroups {
        /// The group to read.
        object: ObjectKey,
        /// The first position of the page, inclusive. Its section is ignored.
        start: EntryPosition,
        /// The most entries to return. Fewer prove the end of the listing.
        limit: u32,
    },
    /// One page of the reverse records of a document's children. Two queries: the header, and the page.
    Children {
        /// The parent.
        object: ObjectKey,
        /// The first position of the page, inclusive. Its section is ignored.
        start: EntryPosition,
        /// The most records to return. Fewer prove the end of the listing.
        limit: u32,
    },
    /// One page of one shard's [grant index](GranteePrefix). Two queries: the shard's [`IndexState`], and
    /// the page.
    Grants {
        /// The result of [`GranteePrefix::to_object`].
        object: ObjectKey,
        /// The first position of the page, inclusive. Its section is ignored.
        start: EntryPosition,
        /// The most entries to return. Fewer prove the end of the listing.
        limit: u32,
    },
}

impl Read {
    /// Returns the read of the documents of `shard` that may have a grant to `principal`. A document's
    /// position is the result of [`EntryPosition::with_target`].
    pub fn for_grants(
        principal: &Principal,
        shard: ShardId,
        start: EntryPosition,
        limit: u32,
    ) -> Self {
        Self::Grants {
            object: GranteePrefix::for_principal(principal).to_object(shard),
            start,
            limit,
        }
    }

    /// Returns the read of the documents that may be children of `parent`, in the order of
    /// [`Self::for_grants`].
    pub fn for_children(parent: &Identifier, start: EntryPosition, limit: u32) -> Self {
        Self::Children { object: ObjectKey::for_document(parent), start, limit }
    }

    /// Returns the read of the first `limit` reverse records of `member`.
    pub fn for_memberships(member: &Principal, limit: u32) -> Self {
        let object = ObjectKey::for_memberships(member);
        Self::Reverse { object, start: EntryPosition::FIRST_REVERSE, limit }
    }

    /// Returns the read of the first `limit` departure records of `ancestor`.
    pub fn for_departures(ancestor: &Identifier, limit: u32) -> Self {
        let object = ObjectKey::for_document(ancestor);
        Self::Reverse { object, start: EntryPosition::FIRST_DEPARTURE, limit }
    }

    /// Returns the most records that a listing returns, or `None` for any other read.
    pub fn get_limit(&self) -> Option<u32> {
        match *self {
            Self::List { limit, .. }
            | Self::Accounts { limit, .. }
            | Self::Blocks { limit, .. }
            | Self::Reverse { limit, .. }
            | Self::Children { limit, .. }
            | Self::Grants { limit, .. }
            | Self::Subgroups { limit, .. } => Some(limit),
            _ => None,
        }
    }

    /// Returns what this read counts toward the entries of a request's listings.
    pub fn count_listed_entries(&self) -> usize {
        match *self {
            Self::Reverse { limit, .. }
            | Self::Subgroups { limit, .. }
            | Self::Children { limit, .. }
            | Self::Grants { limit, .. }
                if limit <= CHECK_PAGE_MAX =>
            {
                0
            }
            _ => self.get_limit().unwrap_or(0) as usize,
        }
    }

    /// Returns the object that this read is about, which selects its shard.
    pub fn object(&self) -> &ObjectKey {
        let (Self::Header { object }
        | Self::Entry { object, .. }
        | Self::Access { object, .. }
        | Self::List { object, .. }
        | Self::Mark { object, .. }
        | Self::Accounts { object, .. }
        | Self::Block { object, .. }
        | Self::Blocks { object, .. }
        | Self::Reverse { object, .. }
        | Self::Subgroups { object, .. }
        | Self::Children { object, .. }
        | Self::Grants { object, .. }
        | Self::Time { object }) = self;
        object
    }

    /// Returns the key at which this read's last query starts.
    #[inline]
    pub fn to_start_key(&self) -> Key {
        let (object, block) = (self.object(), EntryPosition::FIRST_BLOCK);
        object.to_entry_key(&match *self {
            Self::Mark { fingerprint, .. } => return fingerprint.to_bucket_query().first,
            Self::Header { .. } | Self::Accounts { .. } | Self::Time { .. } => {
                EntryPosition::HEADER
            }
            Self::Entry { position, .. } | Self::Access { position, .. } => position,
            Self::List { start, .. } => start,
            Self::Block { position: start, .. } | Self::Blocks { start, .. } => {
                EntryPosition { digest: start.digest, ..block }
            }
            Self::Grants { start, .. } => return GranteePrefix::from_object(object).to_key(&start),
            Self::Children { start, .. } => {
                EntryPosition { digest: start.digest, ..EntryPosition::FIRST_CHILD }
            }
            Self::Subgroups { start, .. } => {
                EntryPosition { digest: start.digest, ..EntryPosition::FIRST }
            }
            Self::Reverse { start: EntryPosition { digest, .. }, .. } => match object.kind {
                ObjectKind::Document => EntryPosition { digest, ..EntryPosition::FIRST_DEPARTURE },
                _ => EntryPosition { digest, ..EntryPosition::FIRST_REVERSE },
            },
        })
    }

    /// Returns the query from the start key to the end of its section.
    fn build_section_query(&self, limit: u32) -> Query {
        let (first, mut last) = (self.to_start_key(), self.to_start_key());
        last[first.len() - size_of::<Hash>()..].fill(u8::MAX);
        Query { first, last, limit }
    }

    /// Appends the state tree queries that answer this read.
    pub fn append_queries(&self, queries: &mut Vec<Query>) {
        let object = self.object();
        let build_range = |first: &EntryPosition, last: &EntryPosition, limit| Query {
            first: object.to_entry_key(first),
            last: object.to_entry_key(last),
            limit,
        };
        let build_point = |position| build_range(position, position, 1);
        let header = &EntryPosition::HEADER;
        match self {
            Self::Header { .. } => queries.push(build_point(header)),
            Self::Entry { position, .. } => {
                queries.extend([build_point(header), build_point(position)])
            }
            Self::Access { position, .. } => {
                let last = &EntryPosition::LAST_INDIRECT;
                queries.push(build_range(header, last, ACCESS_RECORD_LIMIT));
                queries.push(build_point(position));
            }
            Self::List { start, limit, .. } => {
                let start = start.max(&EntryPosition::FIRST);
                queries.extend([
                    build_point(header),
                    build_range(start, &EntryPosition::LAST, *limit),
                ]);
            }
            Self::Mark { fingerprint, .. } => {
                let key = FilterStage::compute_key();
                queries.extend([
                    Query { first: key, last: key, limit: 1 },
                    fingerprint.to_bucket_query(),
                ]);
            }
            Self::Time { .. } => {}
            Self::Block { .. } => {
                let key = self.to_start_key();
                queries.extend([build_point(header), Query { first: key, last: key, limit: 1 }]);
            }
            Self::Blocks { limit, .. }
            | Self::Subgroups { limit, .. }
            | Self::Children { limit, .. } => {
                queries.extend([build_point(header), self.build_section_query(*limit)]);
            }
            Self::Reverse { limit, .. } | Self::Grants { limit, .. } => {
                let key = IndexState::compute_key();
                let index_state = Query { first: key, last: key, limit: 1 };
                queries.extend([index_state, self.build_section_query(*limit)]);
            }
            Self::Accounts { limit, .. } => {
                let [first, last] = [object.digest, [u8::MAX; _]]
                    .map(|digest| ObjectKey { kind: ObjectKind::Account, digest }.to_header_key());
                queries.push(Query { first, last, limit: *limit });
            }
        }
    }
}

/// A read of log leaves below the certified size.
///
/// An answer may end early to bound its bytes, but holds at least one leaf if one exists.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LeafRead {
    /// Consecutive leaves.
    Range {
        /// Index of the first leaf.
        start: u64,
        /// The most leaves to return.
        count: u32,
    },
    /// One object's leaves, following `previous_leaf_index` backward.
    History {
        /// Index of the newest leaf to return.
        start: u64,
        /// The most leaves to return.
        count: u32,
    },
}
