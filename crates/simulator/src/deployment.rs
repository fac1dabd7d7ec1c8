//! The keys and the manifest of the simulated cell.

use std::sync::LazyLock;

use freshledger_protocol::limits::{CELL_SIZE, FIRST_EPOCH};
use freshledger_protocol::{
    Cell, Chain, Credential, CredentialId, CredentialRole, Enrollment, HostRole, IDENTITY_ID_STEP,
    Identity, Manifest, Member, NodeId, ShardId, Signable, Signed, SignedCredential, SigningKey,
};
use freshledger_replica::VerifiedCredential;
use freshledger_verifier::TrustedManifest;
use freshledger_wire::{LearnerList, SignedLearnerList};

use crate::Config;

/// The credential of every client.
pub(crate) const CREDENTIAL: Credential =
    Credential { id: CredentialId(1), role: CredentialRole::Admin };
pub(crate) static VERIFIED_CREDENTIAL: LazyLock<VerifiedCredential> =
    LazyLock::new(|| VerifiedCredential::issue(CREDENTIAL, &derive_key(NodeId(0))));

/// Returns the key of `node`. Node ids start at 1, so id 0 names the root key.
pub(crate) fn derive_key(node: NodeId) -> SigningKey {
    let mut seed = [node.to_host().0 as u8; 32];
    seed[0] ^= (node.0 / IDENTITY_ID_STEP) as u8;
    SigningKey::from_seed(&seed)
}

pub(crate) fn sign_by_root<T: Signable>(value: T) -> Signed<T> {
    Signed::new(value, &derive_key(NodeId(0)))
}

pub(crate) fn get_next_identity(node: NodeId) -> NodeId {
    NodeId(node.0 + IDENTITY_ID_STEP)
}

/// Under a chained manifest, the hosts share three zones.
pub(crate) fn build_chained_member(id: NodeId) -> Member {
    let (host, public_key) = (id.to_host(), derive_key(id).public_key());
    Member { id, public_key, zone: format!("zone-{}", host.0 / 2 % 3), ..build_member(host) }
}

pub(crate) fn build_identity(id: NodeId) -> Signed<Identity> {
    let cluster_id = derive_key(NodeId(0)).public_key().to_cluster_id();
    sign_by_root(Identity { cluster_id, member: build_chained_member(id) })
}

/// No run uses up a host's identities.
pub(crate) fn build_enrollment(host: NodeId, role: HostRole) -> Enrollment {
    let Identity { cluster_id, member } = build_identity(host).get_unverified().clone();
    let Member { zone, address, peer_address, .. } = member;
    let last_id = NodeId(host.0 + 200 * IDENTITY_ID_STEP);
    Enrollment { cluster_id, host, last_id, zone, address, peer_address, role }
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
    sign_manifest(Manifest { is_chained: config.is_chained, ..manifest })
}

pub(crate) fn sign_manifest(manifest: Manifest) -> TrustedManifest {
    let root_key = derive_key(NodeId(0));
    TrustedManifest::open(&root_key.public_key(), Chain::new(manifest, &root_key))
        .expect("shard_count and window are within the manifest's limits")
}

pub(crate) fn sign_learners(list: &LearnerList) -> SignedLearnerList {
    Signed::new(list.clone(), &derive_key(NodeId(0)))
}
