//! A coordinator that does not follow the protocol, and tries to obtain signatures of stale heads.
//!
//! For each client request it runs a round of its own beside the node's. The observer checks every
//! signature that a peer returns, which is stricter than checking only complete certificates.

use std::collections::BTreeMap;

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Hash, NodeId, build_heads_tree};
use freshledger_replica::certification::{CertificationMessage, CommittedHead, Proposal, Reply};
use freshledger_replica::consensus::{build_certification_frame, list_certification_messages};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::forgery::Forger;
use crate::environment::Environment;
use crate::observer::Timestamp;
use crate::{CoordinatorFault, Counter, Property, Violation};

/// Proposals that a lying coordinator sends for each request, in the new round or in recent ones.
const LYING_PROPOSAL_COUNT: usize = 3;
/// Leaves by which its heads trail the true history, at most.
const LYING_LAG_MAX: u64 = 3;

pub(super) struct FaultyCoordinator {
    node: NodeId,
    fault: CoordinatorFault,
    /// Only for [`CoordinatorFault::Lying`].
    pub(super) forger: Option<Forger>,
    /// The node's last frame, whose header makes peers admit the proposals.
    pub(super) template_frame: Option<Vec<u8>>,
    /// The `nonce_root` of each round, with the time of its creation.
    rounds: Vec<(Hash, Timestamp)>,
    /// That time and the heads of each proposal, by `nonce_root` and `heads_root`.
    proposals: BTreeMap<(Hash, Hash), (Timestamp, Vec<CommittedHead>)>,
}

impl FaultyCoordinator {
    pub(super) fn new(node: NodeId, fault: CoordinatorFault) -> Self {
        let forger = (fault == CoordinatorFault::Lying).then(Forger::default);
        Self {
            node,
            fault,
            forger,
            template_frame: None,
            rounds: Vec::new(),
            proposals: BTreeMap::new(),
        }
    }

    pub(super) fn start_round(&mut self, environment: &mut Environment) {
        self.rounds.push((environment.random.random(), environment.observer.take_timestamp()));
        let proposal_count = match self.fault {
            CoordinatorFault::RolledBack { .. } => 1,
            CoordinatorFault::Lying => LYING_PROPOSAL_COUNT,
        };
        for round_index in (0..self.rounds.len()).rev().take(proposal_count) {
            self.send_proposal(environment, round_index);
        }
    }

    fn send_proposal(&mut self, environment: &mut Environment, round_index: usize) {
        let Some(template_frame) = &self.template_frame else { return };
        let (nonce_root, created_at) = self.rounds[round_index];
        let heads = self.choose_heads(environment);
        let heads_tree = build_heads_tree(
            environment.config.shard_count,
            heads.iter().map(|proposed| &proposed.head),
        );
        self.proposals.insert((nonce_root, heads_tree.root()), (created_at, heads.clone()));
        let mut members: Vec<_> = environment.manifest.members().map(|member| member.id).collect();
        members.shuffle(&mut *environment.random);
        members.sort_by_key(|&node| {
            (node != self.node, !environment.network.is_open(self.node, node))
        });
        members[..QUORUM].sort_unstable();
        let is_closed = self.fault != CoordinatorFault::Lying || environment.random.random();
        let closed_quorum = members.first_chunk().copied().filter(|_| is_closed);
        let message = CertificationMessage::Proposal(Proposal { nonce_root, closed_quorum, heads });
        let frame = build_certification_frame(template_frame, message)
            .expect("the node encoded template_frame");
        for peer in members.into_iter().filter(|node| *node != self.node) {
            environment.send_frame(self.node, peer, frame.clone());
        }
    }

    fn choose_heads(&self, environment: &mut Environment) -> Vec<CommittedHead> {
        let Environment { manifest, observer, random, .. } = environment;
        let shards = manifest.shards().iter().zip(observer.list_committed_sizes());
        let heads = shards.filter_map(|(shard, committed_size)| {
            let size_max = match self.fault {
                CoordinatorFault::RolledBack { size } => size,
                CoordinatorFault::Lying if random.random_ratio(1, 4) => return None,
                CoordinatorFault::Lying => {
                    committed_size.saturating_sub(random.random_range(0..=LYING_LAG_MAX))
                }
            };
            observer.find_committed_head(shard, size_max)
        });
        heads.collect()
    }

    /// Checks the signatures in a `frame` from `peer` that answer this coordinator's proposals.
    pub(super) fn check_replies(
        &self,
        environment: &mut Environment,
        peer: NodeId,
        frame: &[u8],
    ) -> Result<(), Violation> {
        for message in list_certification_messages(frame).expect("a peer's frame is well formed") {
            if let CertificationMessage::Reply(Reply {
                nonce_root, signature: Some(signature), ..
            }) = message
                && let Some((created_at, heads)) =
                    self.proposals.get(&(nonce_root, signature.heads_root))
            {
                let heads = heads.iter().map(|proposed| &proposed.head);
                for head in heads.filter(|head| signature.shard_mask.contains(head.shard)) {
                    environment.increment_counter(Counter::SignatureForFaultyCoordinator);
                    environment.observer.check_signature(
                        Property::SignerIndependence,
                        *created_at,
                        peer,
                        head,
                    )?;
                }
            }
        }
        Ok(())
    }
}
