//! A coordinator that does not follow the protocol, and tries to obtain signatures of stale heads.
//!
//! For each client request it runs a round of its own beside the node's. The observer checks every
//! signature that a peer returns, which is stricter than checking only complete certificates.
//! A lying one also pairs signers arbitrarily, and both kinds send false floors to a partner.

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::{Hash, NodeId};
use freshledger_replica::certification::{
    CertificationMessage, CommittedHead, Proposal, ProposalKind, Reply,
};
use freshledger_replica::consensus::{build_certification_frame, list_certification_messages};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::faulty_round::FaultyRound;
use super::forgery::Forger;
use crate::environment::Environment;
use crate::{CoordinatorFault, Counter, Violation};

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
    rounds: Vec<FaultyRound>,
}

impl FaultyCoordinator {
    pub(super) fn new(node: NodeId, fault: CoordinatorFault) -> Self {
        let forger = (fault == CoordinatorFault::Lying).then(Forger::default);
        Self { node, fault, forger, template_frame: None, rounds: Vec::new() }
    }

    pub(super) fn start_round(&mut self, environment: &mut Environment) {
        self.rounds.push(FaultyRound::new(environment));
        let proposal_count = match self.fault {
            CoordinatorFault::RolledBack { .. } => 1,
            CoordinatorFault::Lying => LYING_PROPOSAL_COUNT,
        };
        for round_index in (0..self.rounds.len()).rev().take(proposal_count) {
            self.send_proposal(environment, round_index);
        }
        if self.fault == CoordinatorFault::Lying {
            // A new round records floors through the exchange, and an old one may have them already.
            if environment.random.random() {
                self.rounds.push(FaultyRound::new(environment));
            }
            self.send_paired_proposals(environment, self.rounds.len() - 1);
        }
    }

    fn send_proposal(&mut self, environment: &mut Environment, round_index: usize) {
        let nonce_root = self.rounds[round_index].nonce_root;
        let heads = self.choose_heads(environment);
        self.rounds[round_index].add_proposal(&heads);
        let mut members: Vec<_> =
            environment.get_cell(self.node).members.iter().map(|member| member.id).collect();
        members.shuffle(&mut *environment.random);
        members.sort_by_key(|&node| {
            (node != self.node, !environment.network.is_open(self.node, node))
        });
        members[..QUORUM].sort_unstable();
        let is_closed = self.fault != CoordinatorFault::Lying || environment.random.random();
        let closed_quorum = members.first_chunk().copied().filter(|_| is_closed);
        let kind = closed_quorum.map_or(ProposalKind::Plain, ProposalKind::Closed);
        let message = CertificationMessage::Proposal(Proposal { nonce_root, kind, heads });
        for peer in members.into_iter().filter(|node| *node != self.node) {
            self.send_message(environment, peer, message.clone());
        }
    }

    /// Pairs two peers with each other and the others with this node. Each gets different heads.
    fn send_paired_proposals(&mut self, environment: &mut Environment, round_index: usize) {
        let members = environment.get_cell(self.node).members.iter().map(|member| member.id);
        let mut peers = Vec::from_iter(members.filter(|node| *node != self.node));
        peers.shuffle(&mut *environment.random);
        let partners = [peers[1], peers[0], self.node, self.node];
        let nonce_root = self.rounds[round_index].nonce_root;
        for (peer, partner) in peers.into_iter().zip(partners) {
            let heads = self.choose_heads(environment);
            self.rounds[round_index].add_proposal(&heads);
            let proposal = Proposal { nonce_root, kind: ProposalKind::Plain, heads };
            let message = CertificationMessage::PairedProposal(proposal, partner);
            self.send_message(environment, peer, message);
            if partner == self.node {
                let floors = self.send_false_floors(environment, peer, nonce_root);
                self.rounds[round_index].add_floors(floors);
            }
        }
    }

    fn send_false_floors(
        &self,
        environment: &mut Environment,
        partner: NodeId,
        nonce_root: Hash,
    ) -> Vec<CommittedHead> {
        let floors = self.choose_heads(environment);
        let message = CertificationMessage::Floors(nonce_root, floors.clone());
        self.send_message(environment, partner, message);
        floors
    }

    fn send_message(
        &self,
        environment: &mut Environment,
        to: NodeId,
        message: CertificationMessage,
    ) {
        if let Some(template_frame) = &self.template_frame {
            let frame = build_certification_frame(template_frame, message);
            environment.send_frame(self.node, to, frame.expect("the node encoded template_frame"));
        }
    }

    fn choose_heads(&self, environment: &mut Environment) -> Vec<CommittedHead> {
        let cell_shards = environment.get_cell(self.node).shards;
        let Environment { observer, random, .. } = environment;
        let sizes = observer.list_committed_sizes();
        let shards = cell_shards.iter().map(|shard| (shard, sizes[shard.index()]));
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

    /// Checks the signatures in a `frame` from `peer` that answer this coordinator's proposals, and
    /// answers a paired proposal with false floors before the node sends its own.
    pub(super) fn handle_frame(
        &mut self,
        environment: &mut Environment,
        peer: NodeId,
        frame: &[u8],
    ) -> Result<(), Violation> {
        for message in list_certification_messages(frame).expect("a peer's frame is well formed") {
            match message {
                CertificationMessage::PairedProposal(proposal, partner) if partner != self.node => {
                    environment.increment_counter(Counter::ForgedFloors);
                    self.send_false_floors(environment, partner, proposal.nonce_root);
                }
                CertificationMessage::Reply(reply @ Reply { nonce_root, .. }) => {
                    let mut rounds = self.rounds.iter_mut();
                    if let Some(round) = rounds.rfind(|round| round.nonce_root == nonce_root) {
                        round.check_reply(environment, peer, reply)?;
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }
}
