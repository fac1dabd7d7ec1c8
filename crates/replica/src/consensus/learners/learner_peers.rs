//! What a voter knows of its cell's learners and spares.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshledger_protocol::{
    Command, NodeId, PublicKey, ShardId, SignedCredential, SignedManifest, Write, decode,
};
use freshledger_wire::{Endpoint, RecoveryReset, RequiredRole};

use super::feed::Feed;
use super::message::{LearnerMessage, LearnerOutbox};
use super::roster::FollowerHosts;
use super::spare_pool::SparePool;
use crate::CredentialVerifier;

pub(in crate::consensus) struct LearnerPeers {
    pub(super) roster: FollowerHosts,
    pub(super) spares: SparePool,
    /// The members that have confirmed this node's retirement.
    pub(super) retirement_witnesses: BTreeSet<NodeId>,
    pub(in crate::consensus) feed: Feed,
    pub(in crate::consensus) outbox: LearnerOutbox,
    pub(super) learners: BTreeMap<NodeId, LearnerState>,
    pub(super) is_growth_stopped: bool,
    pub(super) shard_count: u8,
    pub(super) credentials: CredentialVerifier,
}

#[derive(Default)]
pub(super) struct LearnerState {
    pub(super) serving_until_tick: u64,
    pub(super) sizes_sent_at: Duration,
}

impl LearnerPeers {
    pub(in crate::consensus) fn new(
        root_key: PublicKey,
        cell_index: usize,
        shard_count: u8,
    ) -> Self {
        let (spares, retirement_witnesses, feed, outbox, learners) = Default::default();
        let roster = FollowerHosts::new(root_key, cell_index);
        let credentials = CredentialVerifier::new(root_key);
        Self {
            roster,
            spares,
            retirement_witnesses,
            feed,
            outbox,
            learners,
            is_growth_stopped: false,
            shard_count,
            credentials,
        }
    }

    /// A learner may forward only what the client with `signed` could have written, and no command of
    /// the protocol.
    pub(super) fn is_client_write(
        &self,
        command: &[u8],
        shard: ShardId,
        signed: Option<SignedCredential>,
    ) -> bool {
        let Ok(Command::Write(id, Write { body, .. })) = decode(command) else { return false };
        let is_authorized = |signed| {
            let credential = self.credentials.verify(signed).map(|it| it.get_credential());
            credential.is_ok_and(|it| it.id == id && it.role >= body.get_required_role())
        };
        RecoveryReset::list_resets(id, &body).next().is_none()
            && body.validate().is_ok()
            && body.compute_shard(self.shard_count) == shard
            && signed.is_none_or(is_authorized)
    }

    /// Returns the index up to which no learner needs the entries of `shard`.
    pub(in crate::consensus) fn find_received_index(&self, shard: ShardId) -> u64 {
        self.feed.find_received_index(shard)
    }

    pub(in crate::consensus) fn find_advertised(&self) -> Option<Arc<[Endpoint]>> {
        self.roster.find_advertised()
    }

    pub(in crate::consensus) fn send_manifest(&mut self, to: NodeId, manifest: &SignedManifest) {
        self.outbox.send(to, LearnerMessage::Manifest(Box::new(manifest.clone())));
    }

    pub(in crate::consensus) fn broadcast_manifest(&mut self, manifest: &SignedManifest) {
        for learner in Vec::from_iter(self.learners.keys().copied()) {
            self.send_manifest(learner, manifest);
        }
    }

    /// A learner that has missed five replacements knows no member, so it sends no ping.
    pub(in crate::consensus) fn offer_manifest(&mut self, manifest: &SignedManifest) {
        let learners = self.roster.list_learners().map(|learner| learner.id);
        for learner in Vec::from_iter(learners.filter(|id| !self.learners.contains_key(id))) {
            self.send_manifest(learner, manifest);
        }
    }

    pub(in crate::consensus) fn handle_disconnected(&mut self, node: NodeId) {
        self.learners.remove(&node);
    }
}

#[cfg(test)]
mod tests {
    use freshledger_protocol::{
        Credential, CredentialId, CredentialRole, RequestId, Signed, SigningKey, WriteBody, encode,
    };

    use super::*;

    #[test]
    fn forwarded_write_needs_the_signed_credential_that_it_names() {
        let [root_key, other_key] = [0, 1].map(|seed| SigningKey::from_seed(&[seed; 32]));
        let learners = LearnerPeers::new(root_key.public_key(), 0, 1);
        let body = WriteBody::SuspendAccount("user:ann".parse().unwrap());
        let request_id = RequestId([0; 16]);
        let write = Write { request_id, base_size: 0, if_version: None, actor: None, body };
        let command = encode(&Command::Write(CredentialId(1), write));
        for (id, role, key, expected) in [
            (1, CredentialRole::Writer, &root_key, true),
            (2, CredentialRole::Admin, &root_key, false),
            (1, CredentialRole::Reader, &root_key, false),
            (1, CredentialRole::Writer, &other_key, false),
        ] {
            let signed = Signed::new(Credential { id: CredentialId(id), role }, key);
            let actual = learners.is_client_write(&command, ShardId(0), Some(signed));
            assert_eq!(actual, expected, "credential {id} with role {role}");
        }
    }
}
