//! What a listing asks, and why one is refused.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{Identifier, Principal, Role, ShardId};

use crate::{GROUP_COUNT_MAX, TOKEN_FOLDER_COUNT_MAX};

/// What a listing asks.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ListingQuery {
    /// The documents that a principal may access.
    Documents(DocumentQuery),
    /// The principals that may access a document.
    Principals(PrincipalQuery),
    /// The documents whose parent is this one.
    Children(Identifier),
    /// The groups that have this account or group as a member, directly or through subgroups.
    Groups(Principal),
    /// The grants that name this principal, whether or not they give it access now.
    Grants(Principal),
}

/// Asks for the documents on which `principal` has at least `role`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DocumentQuery {
    /// Who asks for access.
    pub principal: Principal,
    /// The lowest role that counts.
    pub role: Role,
    /// If set, only the descendants of this document are listed.
    pub under: Option<Identifier>,
    /// Whether only documents with their own grant to `principal` or to its groups are listed.
    pub is_shared: bool,
}

impl DocumentQuery {
    /// Asks for every document that `principal` may view.
    pub fn new(principal: Principal) -> Self {
        Self { principal, role: Role::Viewer, under: None, is_shared: false }
    }
}

/// Asks for the principals that have at least `role` on `document`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PrincipalQuery {
    /// The accessed document.
    pub document: Identifier,
    /// The lowest role that counts.
    pub role: Role,
    /// Whether the granted groups are listed, instead of the accounts, the links and `anyone`.
    pub is_for_groups: bool,
}

impl PrincipalQuery {
    /// Asks for every account and link that may view `document`, and for `anyone`.
    pub fn new(document: Identifier) -> Self {
        Self { document, role: Role::Viewer, is_for_groups: false }
    }
}

/// Why a listing is refused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ListingError {
    /// A shard's indexes may lack records.
    #[error("the listing indexes of shard {0} are incomplete; `cluster upgrade` backfills them")]
    IncompleteIndex(ShardId),
    /// See [`GROUP_COUNT_MAX`].
    #[error("it depends on more than {GROUP_COUNT_MAX} groups")]
    TooManyGroups,
    /// See [`TOKEN_FOLDER_COUNT_MAX`].
    #[error(
        "a page token records at most {TOKEN_FOLDER_COUNT_MAX} separately shared folders; \
         list without a limit, or only the shared documents"
    )]
    TooManyFolders,
    /// The token was truncated or altered, or is no page token.
    #[error("it is malformed; pass the previous page's token unchanged")]
    MalformedToken,
    /// The token has another cluster's id.
    #[error("it belongs to another cluster")]
    OtherCluster,
    /// The token has the digest of another query.
    #[error("it belongs to another listing; repeat the arguments of the first page")]
    OtherQuery,
    /// Leaf indexes may have been reused since the first page, so new records could pass for old ones.
    #[error("a recovery, a restore or a backfill has outdated it; start the listing again")]
    OutdatedToken,
    /// The listing could only continue by omitting or repeating an item, or might never end.
    #[error("writes since the first page have outdated it; start the listing again")]
    ConcurrentWrites,
}
