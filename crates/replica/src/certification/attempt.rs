//! One proposal of a round, and the signatures collected for it.

use std::sync::Arc;

use freshledger_merkle::log::MemoryTree;
use freshledger_protocol::{Certificate, Hash, NodeSignature, ShardId, ShardMask};

use super::access::RaftAccess;
use super::context::Context;
use super::fast_peers::Recipients;
use super::floors::PEER_QUORUM;
use super::message::{CertificationMessage, CommittedHead, Proposal, ProposalSignature};
use crate::{CertifiedRound, ShardVersion};

pub(super) struct Attempt {
    nonce_tree: Arc<MemoryTree>,
    /// No head is below the coordinator's floor.
    proposal: Proposal,
    heads_tree: Arc<MemoryTree>,
    pub(super) heads_root: Hash,
    shards: ShardMask,
    /// The coordinator's state at each proposed head, once it has applied that far.
    versions: Vec<Option<Arc<ShardVersion>>>,
    /// The shards that have a version.
    applied_shards: ShardMask,
    /// The widest signature of each peer.
    signatures: Vec<NodeSignature>,
    /// The shards that [`PEER_QUORUM`] of `signatures` cover.
    peer_signed_shards: ShardMask,
    /// Made on first use, so that a superseded attempt costs the coordinator no signature.
    own_signature: Option<NodeSignature>,
    /// The last certificate built, with the shards that it certifies.
    certificate: Option<(ShardMask, Arc<CertifiedRound>)>,
}

impl Attempt {
    pub(super) fn new(
        context: &mut Context,
        nonce_tree: Arc<MemoryTree>,
        proposal: Proposal,
    ) -> Self {
        let heads_tree = context.heads_tree_cache.build_tree(&proposal);
        let mut attempt = Self {
            nonce_tree,
            heads_root: heads_tree.root(),
            heads_tree,
            shards: proposal.heads.iter().map(|proposed| proposed.head.shard).collect(),
            versions: vec![None; proposal.heads.len()],
            applied_shards: ShardMask::EMPTY,
            signatures: Vec::new(),
            peer_signed_shards: ShardMask::EMPTY,
            own_signature: None,
            certificate: None,
            proposal,
        };
        attempt.pin_versions(context, attempt.shards);
        attempt
    }

    /// Returns the index of the proposed `shard` in `proposal.heads` and `versions`.
    fn find_index(&self, shard: ShardId) -> usize {
        assert!(self.shards.contains(shard), "shard {shard} was not proposed");
        (self.shards & ShardMask((1 << shard.0) - 1)).len()
    }

    pub(super) fn head(&self, shard: ShardId) -> &CommittedHead {
        &self.proposal.heads[self.find_index(shard)]
    }

    /// Pins the state at the proposed heads of `shards`, and returns whether any is new.
    pub(super) fn pin_versions(&mut self, context: &Context, shards: ShardMask) -> bool {
        let previous_shards = self.applied_shards;
        for shard in ((self.shards & shards) - previous_shards).iter() {
            let index = self.find_index(shard);
            let head = &self.proposal.heads[index].head;
            let version = context.history(shard).find_version(head.size);
            if let Some(version) = version.filter(|version| version.head == *head) {
                self.versions[index] = Some(Arc::clone(version));
                self.applied_shards.insert(shard);
            }
        }
        self.applied_shards != previous_shards
    }

    /// Returns whether fewer than [`PEER_QUORUM`] peers have signed any of `shards`.
    pub(super) fn lacks_peer_signature(&self, shards: ShardMask) -> bool {
        !(shards - self.peer_signed_shards).is_empty()
    }

    /// Sends the proposal to each of `recipients` that has not signed all of `pending_shards`.
    pub(super) fn send_proposal(
        &self,
        context: &Context,
        raft: &mut impl RaftAccess,
        pending_shards: ShardMask,
        recipients: Recipients,
    ) {
        if let Recipients::ExchangingPair([first, second]) = recipients {
            for (peer, partner) in [(first, second), (second, first)] {
                raft.send(
                    peer,
                    CertificationMessage::PairedProposal(self.proposal.clone(), partner),
                );
            }
            return;
        }
        for member_index in 0..raft.cell().members.len() {
            let peer = raft.cell().members[member_index].id;
            let has_signed = self.signatures.iter().any(|signature| {
                signature.node == peer && (pending_shards - signature.shard_mask).is_empty()
            });
            if peer != context.identity.node && recipients.contains(peer) && !has_signed {
                raft.send(peer, CertificationMessage::Proposal(self.proposal.clone()));
            }
        }
    }

    pub(super) fn add_signature(&mut self, signature: NodeSignature) {
        match self.signatures.iter_mut().find(|known| known.node == signature.node) {
            Some(known) if (signature.shard_mask - known.shard_mask).is_empty() => {}
            Some(known) => *known = signature,
            None => self.signatures.push(signature),
        }
        self.peer_signed_shards = find_signed_shards(self.shards, &self.signatures);
    }

    /// Returns whether the coordinator and the same two peers certify all of `shards`.
    pub(super) fn has_signer_pair(&self, shards: ShardMask) -> bool {
        let covers_shards = |signature: &&NodeSignature| (shards - signature.shard_mask).is_empty();
        (shards - self.applied_shards).is_empty()
            && self.signatures.iter().filter(covers_shards).count() >= PEER_QUORUM
    }

    /// Returns the shards that the coordinator can sign and that enough peers have signed.
    pub(super) fn certified_shards(&self) -> ShardMask {
        self.applied_shards & self.peer_signed_shards
    }

    /// Returns the state at the heads of `shards`, which must be certified.
    pub(super) fn collect_versions(&self, shards: ShardMask) -> Vec<Arc<ShardVersion>> {
        let get_version = |shard| self.versions[self.find_index(shard)].clone();
        shards.iter().map(|shard| get_version(shard).expect("the shard is certified")).collect()
    }

    /// Returns a certificate for `shards`, which must be certified and active.
    pub(super) fn build_certificate(
        &mut self,
        context: &mut Context,
        raft: &impl RaftAccess,
        shards: ShardMask,
    ) -> Arc<CertifiedRound> {
        if let Some((certified_shards, round)) = &self.certificate
            && (shards - *certified_shards).is_empty()
        {
            return Arc::clone(round);
        }
        let (nonce_root, heads_root) = (self.proposal.nonce_root, self.heads_root);
        self.own_signature.take_if(|own| !(shards - own.shard_mask).is_empty());
        let own_signature = *self.own_signature.get_or_insert_with(|| {
            let shard_mask = self.applied_shards - raft.find_inactive_shards(self.applied_shards);
            let ProposalSignature { signature, time, .. } =
                context.sign_proposal(&self.proposal, heads_root, shard_mask);
            NodeSignature { node: context.identity.node, shard_mask, time, signature }
        });
        let certified_shards = own_signature.shard_mask & self.peer_signed_shards;
        let mut signatures = select_signatures(certified_shards, &self.signatures);
        signatures.push(own_signature);
        signatures.sort_by_key(|signature| signature.node);
        let round = Arc::new(CertifiedRound {
            certificate: Certificate { nonce_root, heads_root, signatures },
            nonce_tree: Arc::clone(&self.nonce_tree),
            heads_tree: Arc::clone(&self.heads_tree),
            subtree_path: None,
        });
        self.certificate = Some((certified_shards, Arc::clone(&round)));
        round
    }
}

/// Returns those of `shards` that at least [`PEER_QUORUM`] of `signatures` cover.
fn find_signed_shards(shards: ShardMask, signatures: &[NodeSignature]) -> ShardMask {
    let count_signers =
        |shard| signatures.iter().filter(|signature| signature.shard_mask.contains(shard)).count();
    shards.iter().filter(|shard| count_signers(*shard) >= PEER_QUORUM).collect()
}

/// Omits the signatures that `shards` do not need, because each costs every client a check.
fn select_signatures(shards: ShardMask, signatures: &[NodeSignature]) -> Vec<NodeSignature> {
    let mut selected = signatures.to_vec();
    for index in (0..signatures.len()).rev() {
        let candidate = selected.remove(index);
        if find_signed_shards(shards, &selected) != shards {
            selected.push(candidate);
        }
    }
    selected
}
