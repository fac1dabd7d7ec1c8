//! A member of a cell: consensus and certification, and the rounds that learners delegate to it.

use std::time::Duration;

use freshledger_protocol::limits::QUORUM;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{Cell, Epoch, NodeId, ShardId, ShardMask, SignedManifest};

use crate::certification::{
    Certification, CertificationMessage, CertificationTuning, Delegate, LogAccess, RaftAccess,
};
use crate::consensus::{
    Consensus, FrameError, MembershipError, Startup, StartupError, is_learner_frame,
};
use crate::output::replace_refusals;
use crate::{BrokenVariant, Output, RaftPosition};

pub(crate) struct Voter {
    pub(crate) consensus: Consensus,
    pub(crate) certification: Certification,
    pub(crate) delegate: Delegate,
    /// The signers for which `certification` holds floors, proposals and signatures.
    signers: Option<Signers>,
}

/// The epoch, the shards, and the sum of the members' incarnations.
type Signers = (Epoch, ShardMask, Option<u128>);

impl Voter {
    pub(crate) fn new(startup: Startup, tuning: CertificationTuning) -> Result<Self, StartupError> {
        let identity = startup.build_identity()?;
        let certification =
            Certification::new(identity, tuning, startup.seed, startup.now, &startup.checkpoints);
        Ok(Self {
            consensus: Consensus::new(startup)?,
            certification,
            delegate: Delegate::default(),
            signers: None,
        })
    }

    pub(crate) fn handle_frame(&mut self, from: NodeId, frame: &[u8]) -> Result<(), FrameError> {
        if is_learner_frame(frame) {
            if self.consensus.handle_root_frame(from, frame)? {
                return Ok(());
            }
            for round in self.consensus.handle_learner_frame(from, frame)? {
                self.delegate.handle_round(&self.certification, from, round);
            }
            return Ok(());
        }
        let messages = self.consensus.handle_peer_frame(from, frame)?;
        self.update_signers();
        for message in messages {
            self.certification.handle_message(&mut self.consensus, from, message);
        }
        Ok(())
    }

    pub(crate) fn handle_manifest(
        &mut self,
        manifest: SignedManifest,
    ) -> Result<(), MembershipError> {
        self.consensus.handle_manifest(manifest)
    }

    pub(crate) fn flush(&mut self, outputs: &mut Vec<Output>) {
        let first_index = outputs.len();
        self.update_signers();
        self.delegate.submit_rounds(&mut self.certification, &mut self.consensus);
        self.certification.flush(&mut self.consensus, outputs);
        replace_refusals(
            outputs,
            first_index,
            self.consensus.get_fenced_shards(),
            Refusal::for_fenced_shard,
        );
        for (learner, reply) in self.delegate.take_replies(outputs) {
            self.consensus.send_delegation_reply(learner, reply);
        }
        if self.consensus.is_retired() {
            for output in &mut outputs[first_index..] {
                if let Output::Refused { refusal, .. } = output {
                    *refusal =
                        Refusal::ManifestOutdated(Box::new(self.consensus.manifest().clone()));
                }
            }
        }
        self.consensus.set_divergence_count(self.certification.metrics().divergence_count);
        self.consensus.flush(outputs);
    }

    /// Must precede all signing, because any input may reveal a newer epoch, a handover, or a newer
    /// incarnation of a member.
    fn update_signers(&mut self) {
        let tracks_incarnations = !BrokenVariant::KeepRoundsAcrossIncarnations.is_enabled();
        let Cell { epoch, shards, .. } = *self.consensus.cell();
        let signers =
            (epoch, shards, tracks_incarnations.then(|| self.consensus.sum_incarnations()));
        if self.signers.replace(signers) != Some(signers) {
            self.certification.handle_signer_change();
        }
    }
}

impl LogAccess for Consensus {
    fn is_active(&self, shard: ShardId) -> bool {
        Consensus::is_active(self, shard) && !self.get_fenced_shards().contains(shard)
    }

    fn is_changing_epoch(&self, shard: ShardId) -> bool {
        Consensus::is_changing_epoch(self, shard)
    }

    fn leader(&self, shard: ShardId) -> Option<NodeId> {
        Consensus::leader(self, shard)
    }

    fn propose_write(&mut self, write: &crate::EncodedWrite) {
        self.propose(write.shard, write.command.clone());
    }
}

impl RaftAccess for Consensus {
    fn cell(&self) -> &Cell {
        Consensus::cell(self)
    }

    fn handle_commit_hint(&mut self, shard: ShardId, position: RaftPosition) {
        Consensus::handle_commit_hint(self, shard, position);
    }

    fn send(&mut self, to: NodeId, message: CertificationMessage) {
        Consensus::send(self, to, message);
    }

    fn find_sole_pair(&self) -> Option<[NodeId; 2]> {
        Vec::from_iter(self.list_answering_peers()).try_into().ok()
    }

    fn find_dispensable_slow_peer(&self) -> Option<NodeId> {
        let last_peer = self.list_answering_peers().max_by_key(|peer| self.rank_peer(*peer))?;
        let (_, is_slow, _) = self.rank_peer(last_peer);
        (is_slow && self.list_answering_peers().count() >= QUORUM).then_some(last_peer)
    }

    fn get_quorum_delay(&self) -> Duration {
        Consensus::get_quorum_delay(self)
    }

    fn get_send_time(&self) -> Duration {
        Consensus::get_send_time(self)
    }
}
