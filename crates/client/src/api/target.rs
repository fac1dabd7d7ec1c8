//! Whether the ledger knew what a write names.

use freshledger_protocol::{DocumentChange, GroupChange, Outcome, WriteBody};
use serde::Serialize;

/// What a write's leaf proves about its target before the write.
///
/// A write to an unknown target is saved like any other, because it must also stop a grant that
/// arrives later. But it often has a mistyped id, and then the intended target is unchanged.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TargetStatus {
    /// An earlier write named the object, and no other status applies.
    Known,
    /// No earlier write named the document.
    UnknownDocument,
    /// No earlier write changed, or tried to change, the group's members.
    UnknownGroup,
    /// The write only revokes, and none of its principals had a grant on the document.
    UnknownGrant,
    /// The write only removes members, and none of them was in the group.
    UnknownMember,
    /// The ledger cannot tell: an account or a credential has no record until it is deleted.
    Untracked,
}

impl TargetStatus {
    pub(super) fn new(body: &WriteBody, outcome: Outcome, is_first_write: bool) -> Self {
        let is_unchanged = outcome == Outcome::Unchanged;
        match body {
            WriteBody::Document { .. } if is_first_write => Self::UnknownDocument,
            WriteBody::Group { .. } if is_first_write => Self::UnknownGroup,
            _ if is_first_write => Self::Untracked,
            WriteBody::Document { changes, .. }
                if is_unchanged
                    && changes.iter().all(|change| matches!(change, DocumentChange::Revoke(_))) =>
            {
                Self::UnknownGrant
            }
            WriteBody::Group { changes, .. }
                if is_unchanged
                    && changes.iter().all(|change| matches!(change, GroupChange::Remove(_))) =>
            {
                Self::UnknownMember
            }
            _ => Self::Known,
        }
    }
}
