//! The keys and the manifest of the simulated cell.

use std::sync::LazyLock;

use freshledger_protocol::limits::{CELL_SIZE, FIRST_EPOCH};
use freshledger_protocol::{
    Cell, Chain, Credential, CredentialId, CredentialRole, Manifest, Member, NodeId, ShardId,
    Signed, SignedCredential, SigningKey,
};
use freshledger_replica::VerifiedCredential;
use freshledger_verifier::TrustedManifest;

use crate::Config;

/// The credential of every client.
pub(crate) const CREDENTIAL: Credential =
    Credential { id: CredentialId(1), role: CredentialRole::Admin };
pub(crate) static VERIFIED_CREDENTIAL: LazyLock<VerifiedCredential> =
    LazyLock::new(|| VerifiedCredential::issue(CREDENTIAL, &derive_key(NodeId(0))));

/// Returns the key of `node`. Node ids start at 1, so id 0 names the root key.
pub(crate) fn derive_key(node: NodeId) -> SigningKey {
    SigningKey::from_seed(&[node.0 as u8; 32])
}

pub(crate) fn build_credential() -> SignedCredential {
    Signed::new(CREDENTIAL, &derive_key(NodeId(0)))
}

pub(crate) fn build_member(id: NodeId) -> Member {
    Member {
        id,
        public_key: derive_key(id).public_key(),
        zone: format!("zone-{}", id.0 / 2),
        address: format!("node-{id}:1"),
        peer_address: format!("node-{id}:2"),
    }
}

pub(crate) fn build_manifest(config: &Config) -> TrustedManifest {
    let root_key = derive_key(NodeId(0));
    let members = (1..=CELL_SIZE as u32).map(NodeId).map(build_member);
    let shards = (0..config.shard_count).map(ShardId).collect();
    let manifest = Manifest::new(
        root_key.public_key().to_cluster_id(),
        config.shard_count,
        config.window,
        vec![Cell {
            epoch: FIRST_EPOCH,
            shards,
            members: members.collect(),
            replacements: Vec::new(),
        }],
    );
    sign_manifest(manifest)
}

pub(crate) fn sign_manifest(manifest: Manifest) -> TrustedManifest {
    let root_key = derive_key(NodeId(0));
    TrustedManifest::open(&root_key.public_key(), Chain::new(manifest, &root_key))
        .expect("shard_count and window are within the manifest's limits")
}
