//! Client credentials.

use std::cmp::Ordering;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{CredentialId, Signable, Signature, Signed};

/// What a credential permits. A greater role includes all lesser ones, and `Checker` is the least.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum CredentialRole {
    /// May also list records and read the log.
    Reader,
    /// May also write documents, groups and accounts.
    Writer,
    /// May also revoke credentials and change membership.
    Admin,
    /// May check access, read single records and the principal index, and get heads and node status.
    Checker,
}

impl Ord for CredentialRole {
    fn cmp(&self, other: &Self) -> Ordering {
        // The order of declaration is that of the encoding, in which `Checker` came last.
        let get_rank = |role: Self| (role != Self::Checker, role as u8);
        get_rank(*self).cmp(&get_rank(*other))
    }
}

impl PartialOrd for CredentialRole {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for CredentialRole {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Checker => "checker",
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

impl SignedCredential {
    /// Returns the invalid credential in a gateway's hello. Its TLS certificate authenticates it instead.
    pub fn placeholder() -> Self {
        let value = Credential { id: CredentialId(0), role: CredentialRole::Checker };
        Self { value, signature: Signature([0; _]) }
    }
}
