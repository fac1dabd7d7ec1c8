//! Checks the signatures of one faulty round. A signature names its heads only by their root, and a
//! signer may have raised them in an exchange, so the round derives every possible result.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use freshledger_merkle::build_heads_tree;
use freshledger_protocol::{Hash, NodeId};
use freshledger_replica::certification::{CommittedHead, ProposalSignature, Reply, raise_heads};
use rand::RngExt;

use crate::environment::Environment;
use crate::observer::Timestamp;
use crate::{Counter, Property, Violation};

pub(super) struct FaultyRound {
    pub(super) nonce_root: Hash,
    created_at: Timestamp,
    shard_count: u8,
    /// The heads that a peer may sign, by `heads_root`, and whether an exchange yields them.
    candidates: BTreeMap<Hash, (Vec<CommittedHead>, bool)>,
    /// Each set of floors that a signer has reported, or was sent.
    floors: Vec<Vec<CommittedHead>>,
    /// Signatures of heads that are no candidate yet, because the partner's reply is missing.
    unchecked_signatures: Vec<(NodeId, ProposalSignature)>,
}

impl FaultyRound {
    pub(super) fn new(environment: &mut Environment) -> Self {
        Self {
            nonce_root: environment.random.random(),
            created_at: environment.observer.take_timestamp(),
            shard_count: environment.config.shard_count,
            candidates: BTreeMap::new(),
            floors: Vec::new(),
            unchecked_signatures: Vec::new(),
        }
    }

    pub(super) fn add_proposal(&mut self, heads: &[CommittedHead]) {
        self.add_candidate(heads.to_vec(), false);
    }

    fn add_candidate(&mut self, heads: Vec<CommittedHead>, is_raised: bool) {
        let root = build_heads_tree(self.shard_count, heads.iter().map(|it| &it.head)).root();
        if let Entry::Vacant(entry) = self.candidates.entry(root) {
            entry.insert((heads.clone(), is_raised));
            for floors in self.floors.clone() {
                self.add_raised_candidate(heads.clone(), &floors);
            }
        }
    }

    fn add_raised_candidate(&mut self, mut heads: Vec<CommittedHead>, floors: &[CommittedHead]) {
        raise_heads(&mut heads, floors);
        self.add_candidate(heads, true);
    }

    pub(super) fn add_floors(&mut self, floors: Vec<CommittedHead>) {
        if !self.floors.contains(&floors) {
            self.floors.push(floors.clone());
            for (heads, _) in self.candidates.clone().into_values() {
                self.add_raised_candidate(heads, &floors);
            }
        }
    }

    pub(super) fn check_reply(
        &mut self,
        environment: &mut Environment,
        peer: NodeId,
        reply: Reply,
    ) -> Result<(), Violation> {
        self.add_floors(reply.floors.unwrap_or_default());
        self.unchecked_signatures.extend(reply.signature.map(|signature| (peer, signature)));
        for (signer, signature) in std::mem::take(&mut self.unchecked_signatures) {
            let Some((heads, is_raised)) = self.candidates.get(&signature.heads_root) else {
                self.unchecked_signatures.push((signer, signature));
                continue;
            };
            if *is_raised {
                environment.increment_counter(Counter::RaisedSignatureForFaultyCoordinator);
            }
            let heads = heads.iter().map(|proposed| &proposed.head);
            for head in heads.filter(|head| signature.shard_mask.contains(head.shard)) {
                environment.increment_counter(Counter::SignatureForFaultyCoordinator);
                let property = Property::SignerIndependence;
                environment.observer.check_signature(property, self.created_at, signer, head)?;
            }
        }
        Ok(())
    }
}
