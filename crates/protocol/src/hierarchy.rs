//! The records that link an object to one on another shard, and the writes that maintain them.
//!
//! - A **reverse record** is on a member's shard and names a group, or is on a parent and names a child.
//!   While an [`Edge`] exists, so does its record. It can only shorten a denial or supply a candidate to a
//!   listing; no allow rests on it.
//! - A **departure record** is on a folder, and names a document that may be about to move. The
//!   folder rejects its own deletion and move until the record is pruned (R8).
//!
//! A writer chooses its base, writes the records, and then changes the membership or the parent on
//! that base. A pruner reads a record, writes a confirmation to the key of that membership or parent,
//! and removes the record if its `written_index` is unchanged. A writer whose record preceded that
//! read has an older base than the confirmation, so it is either already applied or rejected (R7).

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::state::Key;

use crate::{
    Entry, EntryPosition, GranteePrefix, Identifier, ObjectKey, ObjectKind, Principal, ShardId,
};

/// A reverse record or a departure record. It is encoded like the [`Entry`] of a group with the id
/// `target`, so that it is packed like one.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReverseRecord {
    /// The id of the group, of the child, or of the moving document.
    pub target: Identifier,
    /// Index of the newest leaf that wrote the record, or `u64::MAX` for a permanent one.
    pub written_index: u64,
}

impl BorshSerialize for ReverseRecord {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let (principal, added_index) = (Principal::Group(self.target.clone()), self.written_index);
        Entry { principal, role: None, added_index: Some(added_index), expires_at: None }
            .serialize(writer)
    }
}

impl BorshDeserialize for ReverseRecord {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match Entry::deserialize_reader(reader)? {
            Entry {
                principal: Principal::Group(target),
                role: None,
                added_index: Some(written_index),
                expires_at: None,
            } => Ok(Self { target, written_index }),
            _ => Err(io::Error::other("the entry is not a reverse record")),
        }
    }
}

/// A link between two objects, whether or not it exists. The first holds it, and the shard of the second
/// holds its reverse record.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Edge {
    /// A direct membership.
    Member {
        /// The group's id, without the `group:` prefix.
        group: Identifier,
        /// A user, a service or a group.
        member: Principal,
    },
    /// A document's link to its parent, restricted or not.
    Child {
        /// The document's id.
        child: Identifier,
        /// Its parent's id.
        parent: Identifier,
    },
}

impl Edge {
    /// Returns the id of the object that holds this edge, which its reverse record names.
    pub fn get_target(&self) -> &Identifier {
        let (Self::Member { group: target, .. } | Self::Child { child: target, .. }) = self;
        target
    }

    /// Returns the key of the object that holds this edge.
    pub fn compute_object_key(&self) -> ObjectKey {
        match self {
            Self::Member { group, .. } => ObjectKey::for_group(group),
            Self::Child { child, .. } => ObjectKey::for_document(child),
        }
    }

    fn locate_reverse_section(&self) -> (ObjectKey, EntryPosition) {
        match self {
            Self::Member { member, .. } => {
                (ObjectKey::for_memberships(member), EntryPosition::FIRST_REVERSE)
            }
            Self::Child { parent, .. } => {
                (ObjectKey::for_document(parent), EntryPosition::FIRST_CHILD)
            }
        }
    }

    /// Returns the state key of this edge's reverse record.
    pub fn compute_reverse_key(&self) -> Key {
        let (object, first) = self.locate_reverse_section();
        object.to_entry_key(&first.with_target(self.get_target()))
    }

    /// Returns the shard of this edge's reverse record in a cluster of `shard_count` shards.
    pub fn compute_reverse_shard(&self, shard_count: u8) -> ShardId {
        self.locate_reverse_section().0.compute_shard(shard_count)
    }
}

/// The state of a shard's indexes. All are incomplete on a shard without this record.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IndexState {
    /// An addition of a member or a move with a lower base is stale, because it may lack its records.
    pub base_size_min: u64,
    /// The id of the newest backfill, or of a later reset.
    pub id: [u8; 16],
    /// Whether every membership of this shard's accounts and groups has its reverse record.
    pub is_complete: bool,
    /// Whether every grant of this shard is in its [grant index](GranteePrefix). That stays true in a
    /// recovery, because a grant and its entry change in one leaf.
    pub has_all_grants: bool,
    /// Whether every child of this shard's documents has its reverse record.
    pub has_all_children: bool,
}

/// The indexes that an [`IndexWrite::Complete`] completes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum IndexScope {
    /// The reverse records of memberships, which checks use.
    Memberships,
    /// Also the grant index and the reverse records of children, which listings use.
    All,
}

impl IndexState {
    /// Returns whether the shard's indexes are complete. A listing needs that of every shard, because a
    /// recovery can undo a removal whose record another shard has pruned.
    pub fn supports_listings(&self) -> bool {
        self.is_complete && self.has_all_grants && self.has_all_children
    }

    /// Returns the state key of the record, which is equal on all shards.
    pub fn compute_key() -> Key {
        ObjectKey { kind: ObjectKind::Index, digest: [0; 32] }.to_header_key()
    }
}

/// A write that maintains reverse records, departure records or the grant index. It changes no object's version, and its
/// outcome is never [`Changed`](crate::Outcome::Changed). Only a confirmation is in an object's history.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum IndexWrite {
    /// Writes a reverse record for each edge, or renews its `written_index`.
    AddReverse {
        /// The shard of each edge's record.
        shard: ShardId,
        /// One or more edges.
        edges: Vec<Edge>,
        /// Whether no prune may ever remove these records. An addition may then choose its base after
        /// them, which keeps its attempts short on a key that others keep writing.
        is_permanent: bool,
    },
    /// Is rejected if the edge exists, and otherwise counts as a write to its key.
    ConfirmAbsent(Edge),
    /// Removes the reverse record of each edge, unless its `written_index` exceeds the given one.
    PruneReverse {
        /// The shard of each edge's record.
        shard: ShardId,
        /// One or more edges.
        edges: Vec<(Edge, u64)>,
    },
    /// Writes a departure record for each of `documents`, or renews its `written_index`.
    Depart {
        /// The document that gets the records. It must not be deleted.
        ancestor: Identifier,
        /// The parent that `ancestor` must have.
        parent: Option<Identifier>,
        /// One or more moving documents.
        documents: Vec<Identifier>,
    },
    /// Counts as a write to the key of this document's parent, and so aborts its moves in progress.
    ConfirmParent(Identifier),
    /// Removes the departure record of each document, unless its `written_index` exceeds the given one.
    PruneDepartures {
        /// The document that has the records.
        ancestor: Identifier,
        /// One or more moving documents.
        documents: Vec<(Identifier, u64)>,
    },
    /// Begins a backfill. An admin sends it only once every shard has certified format version 5.
    Begin {
        /// The shard whose [`IndexState`] becomes incomplete.
        shard: ShardId,
        /// The backfill's random id.
        id: [u8; 16],
    },
    /// Ends a backfill. It is rejected as a version mismatch unless `id` is the shard's current one.
    Complete {
        /// The shard whose [`IndexState`] becomes complete.
        shard: ShardId,
        /// The backfill's id.
        id: [u8; 16],
        /// What the backfill has indexed.
        scope: IndexScope,
    },
    /// Recomputes entries of the grant index from the present grants, for a backfill.
    IndexGrants {
        /// The shard of each document.
        shard: ShardId,
        /// Each document, with one or more prefixes.
        documents: Vec<(Identifier, Vec<GranteePrefix>)>,
    },
}

impl IndexWrite {
    /// Returns the key of the written object.
    pub fn compute_object_key(&self) -> ObjectKey {
        match self {
            Self::ConfirmAbsent(edge) => edge.compute_object_key(),
            Self::ConfirmParent(document)
            | Self::Depart { ancestor: document, .. }
            | Self::PruneDepartures { ancestor: document, .. } => ObjectKey::for_document(document),
            Self::AddReverse { shard, .. }
            | Self::PruneReverse { shard, .. }
            | Self::IndexGrants { shard, .. }
            | Self::Begin { shard, .. }
            | Self::Complete { shard, .. } => ObjectKey::for_shard(ObjectKind::Memberships, *shard),
        }
    }

    /// Returns whether the write's leaf becomes the newest in its object's header.
    pub fn is_confirmation(&self) -> bool {
        matches!(self, Self::ConfirmAbsent(_) | Self::ConfirmParent(_))
    }

    /// Returns the number of records or keys that the write names.
    pub fn count_changes(&self) -> usize {
        match self {
            Self::AddReverse { edges, .. } => edges.len(),
            Self::PruneReverse { edges, .. } => edges.len(),
            Self::Depart { documents, .. } => documents.len(),
            Self::PruneDepartures { documents, .. } => documents.len(),
            Self::IndexGrants { documents, .. } => {
                documents.iter().map(|(_, prefixes)| prefixes.len().max(1)).sum()
            }
            _ => 1,
        }
    }

    /// Lists the edges whose reverse records this adds or prunes.
    pub fn list_reverse_edges(&self) -> impl Iterator<Item = &Edge> {
        let (added, pruned): (&[_], &[_]) = match self {
            Self::AddReverse { edges, .. } => (edges, &[]),
            Self::PruneReverse { edges, .. } => (&[], edges),
            _ => (&[], &[]),
        };
        added.iter().chain(pruned.iter().map(|(edge, _)| edge))
    }
}
