//! The calls of one round, and the tree whose root is its nonce.

use std::sync::Arc;
use std::time::Instant;

use freshledger_merkle::log;
use freshledger_merkle::log::MemoryTree;
use freshledger_protocol::call::Round;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{Nonce, ShardMask, SignedCredential};
use hashbrown::HashMap;

use crate::CallId;
use crate::downstream::{Downstream, ShardSizes};
use crate::upstream::{Certification, ShardState};

/// Its leaves are the nonces of its calls, its anchors, and its id. It never changes, so a call that
/// arrives later belongs to another round. The id tells apart two rounds of one call, whose follow-ups
/// name their heads by the nonce.
pub(crate) struct RoundTree {
    pub(crate) id: u64,
    pub(crate) nonce: Nonce,
    /// The latest of its calls' deadlines.
    pub(crate) deadline: Instant,
    /// Distinct.
    pub(crate) credentials: Vec<SignedCredential>,
    /// The call of each nonce, with the index of its credential.
    calls: Vec<(CallId, u16)>,
    /// Each with the shards whose anchor it is.
    anchors: Vec<(Arc<Certification>, ShardMask)>,
    /// The size of each shard's anchor, or 0.
    pub(crate) anchor_sizes: ShardSizes,
    tree: MemoryTree,
}

impl RoundTree {
    /// Builds the tree of the open `calls`, which are not empty, and of the anchors of `shards`.
    pub(crate) fn new(
        id: u64,
        downstream: &Downstream,
        calls: &[CallId],
        shards: &[ShardState],
    ) -> Self {
        let open_calls =
            calls.iter().map(|id| downstream.find_call(*id).expect("the call is open"));
        let (mut credentials, mut credential_indexes) = (Vec::new(), HashMap::new());
        let credential_indexes = open_calls.clone().map(|call| {
            *credential_indexes.entry(&call.credential).or_insert_with(|| {
                credentials.push(call.credential.clone());
                credentials.len() as u16 - 1
            })
        });
        let calls = Vec::from_iter(calls.iter().copied().zip(credential_indexes));
        let (mut anchors, mut anchor_sizes) = (Vec::<(Arc<_>, ShardMask)>::new(), [0; _]);
        for (head, certification) in shards.iter().filter_map(|shard| shard.anchor.as_ref()) {
            anchor_sizes[head.shard.index()] = head.size;
            match anchors.iter_mut().rev().find(|(other, _)| Arc::ptr_eq(other, certification)) {
                Some((_, shards)) => shards.insert(head.shard),
                None => anchors.push((Arc::clone(certification), head.shard.into())),
            }
        }
        let leaves = open_calls.clone().map(|call| call.nonce.hash_leaf());
        let leaves = leaves.chain(anchors.iter().map(|(anchor, _)| anchor.anchor_leaf));
        let tree = MemoryTree::from_leaf_hashes(
            leaves.chain([log::hash_leaf(&id.to_le_bytes())]).collect(),
        );
        let deadline = open_calls.map(|call| call.deadline).max().expect("a round has a call");
        Self {
            id,
            nonce: Nonce(tree.root()),
            deadline,
            credentials,
            calls,
            anchors,
            anchor_sizes,
            tree,
        }
    }

    pub(crate) fn get_credential_index(&self, nonce_index: usize) -> u16 {
        self.calls[nonce_index].1
    }

    /// Proves the nonce at `nonce_index`, and the anchors of `shards`.
    pub(crate) fn prove_nonce(&self, nonce_index: usize, shards: ShardMask) -> Round {
        let anchors = (self.calls.len() as u32..).zip(&self.anchors);
        let anchors = Vec::from_iter(anchors.filter_map(|(index, (certification, anchored))| {
            let needed_shards = *anchored & shards;
            (!needed_shards.is_empty()).then(|| certification.build_anchor(index, needed_shards))
        }));
        let anchor_indexes = anchors.iter().map(|anchor| anchor.leaf_index.into());
        let indexes = Vec::from_iter([nonce_index as u64].into_iter().chain(anchor_indexes));
        let leaf_count = self.tree.size();
        let proof =
            log::prove_leaves(&self.tree, &indexes, leaf_count).expect("it has those leaves");
        Round { leaf_count: leaf_count as u32, nonce_index: nonce_index as u32, anchors, proof }
    }

    /// Ends the calls of the credentials at `indexes`, which a cell has refused.
    pub(crate) fn refuse_credentials(&self, downstream: &mut Downstream, indexes: &[u16]) {
        for (call, _) in self.calls.iter().filter(|(_, index)| indexes.contains(index)) {
            downstream
                .refuse_call(*call, Refusal::Unauthorized("the credential is revoked".into()));
        }
    }
}
