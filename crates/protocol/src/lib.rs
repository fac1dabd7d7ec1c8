//! Records, heads, manifest, certificates and wire types, with their canonical encoding.
//!
//! The order of fields and of enum variants is part of the byte formats in `docs/reference/`.

#![forbid(unsafe_code)]

pub mod account_filter;
mod actor;
pub mod call;
mod certificate;
mod chain;
mod change;
mod characters;
mod credential;
mod encoding;
mod entry_position;
mod error;
mod evidence;
mod expiry;
mod format_version;
mod grant_index;
mod head;
mod header;
mod hierarchy;
mod identifier;
mod identity;
mod ids;
pub mod import_ids;
mod leaf;
pub mod limits;
mod link;
mod log_link;
mod manifest;
mod principal;
pub mod principal_index;
mod quorum_sizes;
mod read;
mod record;
mod replacement;
mod shard_move;
mod signature_batch;
mod signing;
mod unix_time;
pub mod wire;
mod wire_hints;
mod write;

pub use actor::{Actor, RoleCondition};
pub use certificate::{Certificate, NodeSignature, RoundStatement};
pub use chain::{
    Chain, ChainLink, ChainPosition, MemberKeys, SignedManifest, Transition, TransitionReason,
};
pub use change::{Assignment, DocumentChange, GroupChange, NewParent};
pub use characters::{is_invisible, is_normalized};
pub use credential::{Credential, CredentialRole, SignedCredential};
pub use encoding::{DecodeError, decode, deserialize_trailer, encode, serialize_trailer};
pub use entry_position::EntryPosition;
pub use error::InputError;
pub use evidence::{DISCARDED_HISTORY_REASON, FENCE_WITNESS_COUNT, HeadEvidence};
pub use expiry::compute_expiry;
pub use format_version::FormatVersion;
pub use freshledger_proof::Hash;
pub use grant_index::{GranteePrefix, IndexedGrant};
pub use head::{ABSENT_HEAD_HASH, Head};
pub use header::{
    EXTENSION_BIT, Header, HeaderExtension, ObjectStatus, PARENT_FLAG, Parent, Version,
};
pub use hierarchy::{Edge, IndexScope, IndexState, IndexWrite, ReverseRecord};
pub use identifier::Identifier;
pub use identity::{Enrollment, Hold, HostRole, IDENTITY_ID_STEP, Identity, Release, Removal};
pub use ids::{ClusterId, CredentialId, Epoch, NodeId, Nonce, RequestId, ShardId, ShardMask};
pub use leaf::{Command, EpochStatement, Leaf, LeafContent, MembershipCommand, Outcome, Rejection};
pub use link::LinkHash;
pub use log_link::LogLink;
pub use manifest::{Cell, Manifest, ManifestError, Member, MovePhase, Replacement, ShardMove};
pub use principal::{Principal, Role};
pub use quorum_sizes::{GreetingSizes, SignedSizes, SizeStatement};
pub use read::{LeafRead, Read};
pub use record::{Access, BlockRecord, Entry, ObjectKey, ObjectKind, UntrashRecord};
pub use signing::{InvalidSignature, PublicKey, Signable, Signature, Signed, SigningKey};
pub use unix_time::UnixTime;
pub use write::{Write, WriteBody, WriteCondition};
