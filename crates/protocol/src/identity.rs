//! What the root key signs in advance, so that a cell can replace members without it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ClusterId, Hash, Manifest, Member, NodeId, Signable};

/// The difference between the ids of a host's consecutive identities. The first is the host's own.
pub const IDENTITY_ID_STEP: u32 = 1_000_000;

impl NodeId {
    /// Returns the id of the host that has this identity.
    #[must_use]
    pub fn to_host(self) -> Self {
        Self(self.0 % IDENTITY_ID_STEP)
    }
}

/// A member that one link may admit to a cell.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Identity {
    /// The cluster.
    pub cluster_id: ClusterId,
    /// The id, key, zone and addresses.
    pub member: Member,
}

impl Signable for Identity {
    const DOMAIN: &[u8] = b"freshledger/v5/identity\0";
}

/// The role for which a host was installed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HostRole {
    /// A member of a root-signed manifest. Once retired, it is a warm spare of that cell.
    Voter,
    /// A warm spare of the cell with this index, or an empty one that any cell can claim.
    Spare(Option<u32>),
    /// A learner of the cell with this index.
    Learner(u32),
    /// A gateway.
    Gateway,
}

/// An installed node. It uses its identities in ascending order, each at most once.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Enrollment {
    /// The cluster.
    pub cluster_id: ClusterId,
    /// The host's first id, which names it.
    pub host: NodeId,
    /// The id of its last [`Identity`], or `host`. A later enrollment of the host must raise it.
    pub last_id: NodeId,
    /// Its failure domain.
    pub zone: String,
    /// `host:port` for clients.
    pub address: String,
    /// `host:port` for other nodes.
    pub peer_address: String,
    /// Its role.
    pub role: HostRole,
}

impl Signable for Enrollment {
    const DOMAIN: &[u8] = b"freshledger/v5/enrollment\0";
}

/// Permanently ends a host's enrollment, so that none of its identities is admitted again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Removal {
    /// The cluster.
    pub cluster_id: ClusterId,
    /// The host.
    pub host: NodeId,
}

impl Signable for Removal {
    const DOMAIN: &[u8] = b"freshledger/v5/removal\0";
}

/// Stops a cell's replacements before the root key signs `manifest`. Cell 0's hold commits it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hold {
    /// The next manifest.
    pub manifest: Manifest,
    /// The [digest](Manifest::compute_digest) of the root-signed manifest that it follows.
    pub previous: Hash,
}

impl Signable for Hold {
    const DOMAIN: &[u8] = b"freshledger/v5/hold\0";
}

/// Ends a cell's hold, and refuses later holds, up to a version of the manifest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Release {
    /// The cluster.
    pub cluster_id: ClusterId,
    /// The highest released version.
    pub version: u64,
}

impl Signable for Release {
    const DOMAIN: &[u8] = b"freshledger/v5/release\0";
}
