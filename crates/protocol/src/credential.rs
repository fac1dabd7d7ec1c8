//! Client credentials.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{CredentialId, Signable, Signed};

/// What a credential permits. Each role includes the ones before it.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum CredentialRole {
    /// May read records, the log and node status.
    Reader,
    /// May also write documents, groups and accounts.
    Writer,
    /// May also revoke credentials and change membership.
    Admin,
}

impl fmt::Display for CredentialRole {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Reader => "reader",
            Self::Writer => "writer",
            Self::Admin => "admin",
        })
    }
}

/// A client's identity and role.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Credential {
    /// Recorded in every leaf that the credential writes.
    pub id: CredentialId,
    /// What it permits.
    pub role: CredentialRole,
}

impl Signable for Credential {
    const DOMAIN: &[u8] = b"freshledger/v1/credential\0";
}

/// A credential signed by the root key. It is a bearer secret, sent only inside TLS.
pub type SignedCredential = Signed<Credential>;
