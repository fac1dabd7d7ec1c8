//! A voter's side of [delegation](super::delegation): each learner's round becomes one request.

use std::collections::BTreeMap;
use std::time::Duration;

use freshledger_merkle::log::prove_inclusion;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{ABSENT_HEAD_HASH, Hash, NodeId, Nonce, ShardMask};

use super::delegation::{DelegatedCertificate, DelegatedRound, DelegationReply};
use super::{Certification, RaftAccess};
use crate::{CertifiedRound, CertifiedShards, ClientRequest, NoncePath, Output, RequestHandle};

/// The runtime counts its handles and connections from zero, and never gets this far.
pub(super) const FIRST_DELEGATED_HANDLE: RequestHandle = RequestHandle(1 << 63);
/// Unanswered rounds of all learners. Further ones are dropped, and go to another voter.
const ROUND_COUNT_MAX: usize = 4_096;

#[derive(Default)]
pub(crate) struct Delegate {
    request_count: u64,
    /// Rounds that wait until this node has applied their `sizes_min`, with their arrival times.
    waiting: Vec<(NodeId, DelegatedRound, Duration)>,
    /// The learner, the root and the unanswered shards of each request.
    requests: BTreeMap<RequestHandle, (NodeId, Hash, ShardMask)>,
    replies: Vec<(NodeId, DelegationReply)>,
    /// Rounds received since the start.
    pub(crate) round_count: u64,
}

impl Delegate {
    pub(crate) fn handle_round(
        &mut self,
        certification: &Certification,
        learner: NodeId,
        round: DelegatedRound,
    ) {
        if self.waiting.len() + self.requests.len() < ROUND_COUNT_MAX {
            self.round_count += 1;
            self.waiting.push((learner, round, certification.context.now));
        }
    }

    /// Submits the rounds whose sizes this node has reached. After `apply_timeout`, it submits the
    /// shards that it has reached without the others. Raft's ticks cause the necessary flushes.
    pub(crate) fn submit_rounds(
        &mut self,
        certification: &mut Certification,
        raft: &mut impl RaftAccess,
    ) {
        self.waiting.retain_mut(|(learner, round, received_at)| {
            let (context, subtree_root) = (&certification.context, round.subtree_root);
            let (age, tuning) = (context.now - *received_at, context.tuning);
            let reached = round.sizes_min.iter().filter(|(shard, size)| {
                !context.shards.contains(**shard)
                    || **size <= context.history(**shard).newest().head.size
            });
            let shards: ShardMask = reached.map(|(shard, _)| *shard).collect();
            if shards.len() == round.sizes_min.len()
                || (age >= tuning.apply_timeout && !shards.is_empty())
            {
                round.sizes_min.retain(|shard, _| !shards.contains(*shard));
                self.request_count += 1;
                let handle = RequestHandle(FIRST_DELEGATED_HANDLE.0 + self.request_count);
                self.requests.insert(handle, (*learner, subtree_root, shards));
                let request = ClientRequest {
                    connection_id: FIRST_DELEGATED_HANDLE.0 + u64::from(learner.0),
                    nonce: Nonce(subtree_root),
                    is_restore: round.has_restore,
                    is_timed: round.is_timed,
                    shards,
                    writes: Vec::new(),
                };
                certification.handle_request(raft, handle, request);
            }
            if age >= tuning.lag_timeout && !round.sizes_min.is_empty() {
                let shards = std::mem::take(&mut round.sizes_min).into_keys().collect();
                let result = Err((shards, Refusal::Lagging));
                self.replies.push((*learner, DelegationReply { subtree_root, result }));
            }
            !round.sizes_min.is_empty()
        });
    }

    /// Removes the results of learners' rounds from `outputs`, and returns them as replies.
    pub(crate) fn take_replies(
        &mut self,
        outputs: &mut Vec<Output>,
    ) -> Vec<(NodeId, DelegationReply)> {
        if !self.requests.is_empty() {
            outputs.retain(|output| self.convert_output(output).is_none());
        }
        std::mem::take(&mut self.replies)
    }

    fn convert_output(&mut self, output: &Output) -> Option<()> {
        let (handle, shards, result) = match output {
            Output::Certified(certified) if certified.handle >= FIRST_DELEGATED_HANDLE => {
                let shards = certified.versions.iter().map(|version| version.head.shard).collect();
                (certified.handle, shards, Ok(build_certificate(certified)))
            }
            Output::Refused { handle, shards, refusal } => {
                (*handle, *shards, Err((*shards, refusal.clone())))
            }
            _ => return None,
        };
        let (learner, subtree_root, unanswered) = self.requests.remove(&handle)?;
        if unanswered != shards {
            self.requests.insert(handle, (learner, subtree_root, unanswered - shards));
        }
        self.replies.push((learner, DelegationReply { subtree_root, result }));
        Some(())
    }
}

fn build_certificate(certified: &CertifiedShards) -> DelegatedCertificate {
    let CertifiedRound { certificate, nonce_tree, heads_tree, .. } = &*certified.round;
    let (index, count) = (certified.nonce_index, nonce_tree.size());
    let proof =
        prove_inclusion(&**nonce_tree, index.into(), count).expect("the root is in the round");
    let head_hashes = heads_tree.list_leaf_hashes().iter();
    DelegatedCertificate {
        certificate: certificate.clone(),
        subtree_path: NoncePath { index, count: count as u32, proof },
        head_hashes: head_hashes
            .map(|hash| Some(*hash).filter(|it| *it != ABSENT_HEAD_HASH))
            .collect(),
        sizes: certified.versions.iter().map(|it| (it.head.shard, it.head.size)).collect(),
    }
}
