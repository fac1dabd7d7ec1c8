//! The role that a node requires of the credential of a read or a write.

use freshledger_protocol::{CredentialRole, IndexWrite, Read, WriteBody, principal_index};

use crate::filter_changes::FilterChange;

/// Work that not every credential may send.
pub trait RequiredRole {
    /// Returns the lowest role that may send it.
    fn get_required_role(&self) -> CredentialRole;
}

impl RequiredRole for Read {
    fn get_required_role(&self) -> CredentialRole {
        match *self {
            Self::Header { .. }
            | Self::Entry { .. }
            | Self::Access { .. }
            | Self::Mark { .. }
            | Self::Time { .. }
            | Self::Block { .. }
            | Self::Reverse { .. }
            | Self::Subgroups { .. }
            | Self::List { object: principal_index::OBJECT, .. } => CredentialRole::Checker,
            Self::List { .. }
            | Self::Accounts { .. }
            | Self::Blocks { .. }
            | Self::Children { .. }
            | Self::Grants { .. } => CredentialRole::Reader,
        }
    }
}

impl RequiredRole for WriteBody {
    fn get_required_role(&self) -> CredentialRole {
        let is_raise = |change| matches!(change, FilterChange::Raise(_));
        match self {
            Self::RevokeCredential { .. } | Self::ActivateFormat { .. } => CredentialRole::Admin,
            Self::Index(write)
                if matches!(
                    **write,
                    IndexWrite::Begin { .. }
                        | IndexWrite::Complete { .. }
                        | IndexWrite::IndexGrants { .. }
                ) =>
            {
                CredentialRole::Admin
            }
            _ if FilterChange::list_changes(self).any(is_raise) => CredentialRole::Admin,
            _ => CredentialRole::Writer,
        }
    }
}
