//! One round at its coordinator: a closed batch of nonces, and the proposals made for it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshledger_merkle::log::MemoryTree;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{Hash, NodeId, NodeSignature, ShardId, ShardMask};

use super::access::RaftAccess;
use super::attempt::Attempt;
use super::context::Context;
use super::fast_peers::Recipients;
use super::floors::PeerFloors;
use super::message::{CommittedHead, Proposal, ProposalKind, ProposalSignature, Reply};
use super::requests::{QueuedRequest, Requests};
use crate::{CertifiedShards, CoreTimes, Output};

/// Proposals in one round. Four floors cause at most three; the rest is slack for forgotten floors.
const ATTEMPT_COUNT_MAX: usize = 8;

pub(super) struct Round {
    pub(super) nonce_root: Hash,
    pub(super) has_restore: bool,
    kind: ProposalKind,
    nonce_tree: Arc<MemoryTree>,
    /// The unanswered part of each request with its nonce index, ordered by connection.
    waiters: Vec<(QueuedRequest, u32)>,
    /// The union of the waiters' shards.
    pending_shards: ShardMask,
    /// The first proposes the coordinator's floors.
    attempts: Vec<Attempt>,
    trip_count: u32,
    peer_floors: PeerFloors,
    /// Each peer's last signature of other heads than the first proposal's, with their root.
    /// Peers that [exchange](super::exchange)
    /// floors sign the second proposal before the coordinator has made it.
    last_signatures: BTreeMap<NodeId, (Hash, NodeSignature)>,
    started_at: Duration,
    /// When a quorum had replied.
    replied_at: Option<Duration>,
    proposal_deadline: Duration,
    /// Until then, a request waits for one certificate of all its shards, and later requests of
    /// its connection wait for it.
    hold_deadline: Option<Duration>,
    /// When to ask the other peers, if only two have been asked.
    hedge_deadline: Option<Duration>,
    has_new_floors: bool,
    /// Whether a waiter may have become answerable.
    has_progress: bool,
}

impl Round {
    /// Closes `batch`, records the coordinator's floors, and sends the first proposal.
    ///
    /// Every shard of `batch` must be active. A write joins a batch only after this node applied
    /// it, so the floors include every write that the round acknowledges.
    pub(super) fn start(
        context: &mut Context,
        raft: &mut impl RaftAccess,
        mut batch: Vec<QueuedRequest>,
        kind: ProposalKind,
        salt: Hash,
    ) -> Self {
        batch.sort_by_key(|request| request.connection_id);
        let leaf_hashes = batch.iter().map(QueuedRequest::hash_nonce).chain([salt]);
        let nonce_tree = MemoryTree::from_leaf_hashes(leaf_hashes.collect());
        let proposal_deadline = context.now + context.compute_proposal_timeout(Duration::ZERO);
        let mut round = Self {
            nonce_root: nonce_tree.root(),
            has_restore: batch.iter().any(|request| request.is_restore),
            kind,
            nonce_tree: Arc::new(nonce_tree),
            waiters: batch.into_iter().zip(0..).collect(),
            pending_shards: ShardMask::EMPTY,
            attempts: Vec::new(),
            trip_count: 0,
            peer_floors: PeerFloors::default(),
            last_signatures: BTreeMap::new(),
            started_at: context.now,
            replied_at: None,
            proposal_deadline,
            hold_deadline: Some(proposal_deadline),
            hedge_deadline: None,
            has_new_floors: false,
            has_progress: false,
        };
        round.remove_finished_waiters();
        let floors = round.pending_shards.iter().map(|shard| *context.history(shard).newest());
        let floors = floors.collect();
        let raised_count_min = context.tuning.raised_round_count_min;
        let recipients = context.fast_peers.choose_recipients(context.now, raft, raised_count_min);
        context.metrics.exchange_count +=
            u64::from(matches!(recipients, Recipients::ExchangingPair(_)));
        let hedge_delay = context.reply_delay() * 2 + context.tuning.hedge_delay_min;
        // With a sole pair, a hedge would only make the same two late peers sign twice.
        let has_other_peer = recipients != Recipients::All && raft.find_sole_pair().is_none();
        round.hedge_deadline = has_other_peer.then(|| context.now + hedge_delay);
        round.propose_heads(context, raft, floors, recipients);
        round
    }

    /// Returns the coordinator's floor for `shard`, if the round still needs that shard.
    pub(super) fn find_floor(&self, shard: ShardId) -> Option<u64> {
        self.pending_shards.contains(shard).then(|| self.attempts[0].head(shard).head.size)
    }

    /// Returns the number of proposals that were sent. Each takes about as long as the first.
    pub(super) fn count_trips(&self) -> u32 {
        self.trip_count
    }

    pub(super) fn is_awaiting_replies(&self) -> bool {
        self.replied_at.is_none()
    }

    pub(super) fn is_finished(&self, context: &Context) -> bool {
        self.waiters.is_empty()
            || self.attempts.len() > ATTEMPT_COUNT_MAX
            || self.started_at + context.tuning.round_timeout <= context.now
    }

    pub(super) fn next_deadline(&self) -> Duration {
        let deadlines = [self.hold_deadline, self.hedge_deadline].into_iter().flatten();
        deadlines.fold(self.proposal_deadline, Duration::min)
    }

    /// Ends the round, and queues its unanswered shards for a new one.
    pub(super) fn requeue_waiters(self, requests: &mut Requests) {
        for (waiter, _) in self.waiters {
            requests.enqueue_shards(waiter.handle, waiter.shards);
        }
    }

    pub(super) fn handle_reply(&mut self, context: &mut Context, from: NodeId, reply: Reply) {
        self.peer_floors.record_reply(from, reply.floors, reply.stalled_shards);
        (self.has_new_floors, self.has_progress) = (true, true);
        let signed_shards = reply.signature.as_ref().map_or(ShardMask::EMPTY, |it| it.shard_mask);
        if !(self.pending_shards - signed_shards).is_empty() {
            self.hedge_deadline = self.hedge_deadline.and(Some(context.now));
        }
        if let Some(ProposalSignature { heads_root, shard_mask, signature, time }) = reply.signature
        {
            let signature = NodeSignature { node: from, shard_mask, time, signature };
            for attempt in self.attempts.iter_mut().filter(|a| a.heads_root == heads_root) {
                attempt.add_signature(signature);
            }
            if heads_root != self.attempts[0].heads_root {
                self.last_signatures.insert(from, (heads_root, signature));
            }
        }
        if self.replied_at.is_none() && self.peer_floors.has_quorum() {
            self.handle_quorum(context);
        }
    }

    /// Handles the reply that completes a quorum.
    fn handle_quorum(&mut self, context: &mut Context) {
        self.replied_at = Some(context.now);
        let delay = context.now - self.started_at;
        context.record_reply_delay(delay);
        // Long enough for a second trip that is twice as slow as the first.
        let hold = delay * 2 + context.tuning.apply_timeout;
        self.hold_deadline = Some(context.now + hold.min(context.tuning.proposal_timeout_min));
        let pair = self.peer_floors.find_first_pair(self.pending_shards);
        context.fast_peers.record_round(pair, context.now);
        context.fast_peers.record_floors(self.pending_shards.iter().any(|shard| {
            let floor = self.peer_floors.find_first_peers_floor(shard);
            floor.is_some_and(|floor| floor.head.size > self.attempts[0].head(shard).head.size)
        }));
    }

    /// Answers what is certified, and proposes again where that is needed.
    pub(super) fn advance(
        &mut self,
        context: &mut Context,
        raft: &mut impl RaftAccess,
        requests: &mut Requests,
        earlier_rounds: &[Round],
    ) {
        for attempt in &mut self.attempts {
            self.has_progress |= attempt.pin_versions(context, context.advanced_shards);
        }
        if self.hedge_deadline.take_if(|deadline| *deadline <= context.now).is_some() {
            self.ask_remaining_peers(context, raft);
        }
        self.has_progress |= self.hold_deadline.take_if(|hold| *hold <= context.now).is_some();
        let is_timed_out = self.proposal_deadline <= context.now;
        if !std::mem::take(&mut self.has_progress) && !is_timed_out {
            return;
        }
        if is_timed_out {
            self.waiters.retain(|(waiter, _)| requests.contains(waiter.handle));
        }
        let inactive_shards = raft.find_inactive_shards(self.pending_shards);
        self.refuse_shards(context, requests, inactive_shards, &Refusal::NotActive);
        self.answer_waiters(context, raft, requests, earlier_rounds);
        if !self.is_finished(context) && (std::mem::take(&mut self.has_new_floors) || is_timed_out)
        {
            self.propose_again(context, raft, is_timed_out);
            if self.has_progress {
                self.answer_waiters(context, raft, requests, earlier_rounds);
            }
        }
    }

    fn ask_remaining_peers(&self, context: &mut Context, raft: &mut impl RaftAccess) {
        let uncertified_shards = self.find_uncertified_shards();
        if !uncertified_shards.is_empty() {
            context.fast_peers.record_round(None, context.now);
            self.latest_attempt().send_proposal(context, raft, uncertified_shards, Recipients::All);
        }
    }

    fn latest_attempt(&self) -> &Attempt {
        self.attempts.last().expect("a round starts with an attempt")
    }

    fn find_uncertified_shards(&self) -> ShardMask {
        self.attempts.iter().fold(self.pending_shards, |mask, a| mask - a.certified_shards())
    }

    fn propose_heads(
        &mut self,
        context: &mut Context,
        raft: &mut impl RaftAccess,
        heads: Vec<CommittedHead>,
        recipients: Recipients,
    ) {
        let proposal = Proposal { nonce_root: self.nonce_root, kind: self.kind, heads };
        let mut attempt = Attempt::new(context, Arc::clone(&self.nonce_tree), proposal);
        for (heads_root, signature) in self.last_signatures.values() {
            if *heads_root == attempt.heads_root {
                attempt.add_signature(*signature);
            }
        }
        if attempt.lacks_peer_signature(self.pending_shards) {
            context.metrics.reproposal_count += u64::from(self.trip_count > 0);
            self.trip_count += 1;
            attempt.send_proposal(context, raft, self.pending_shards, recipients);
        } else {
            (self.hedge_deadline, self.has_progress) = (None, true);
        }
        self.attempts.push(attempt);
    }

    /// Proposes again if the floors or a timeout call for other heads. The proposal repeats the
    /// unchanged heads of all unanswered shards, so that one certificate covers a whole request.
    fn propose_again(
        &mut self,
        context: &mut Context,
        raft: &mut impl RaftAccess,
        is_timed_out: bool,
    ) {
        let uncertified_shards = self.find_uncertified_shards();
        let mut has_changed = false;
        let heads = self.pending_shards.iter().map(|shard| {
            let proposed = *self.latest_attempt().head(shard);
            let floor = match (uncertified_shards.contains(shard), is_timed_out) {
                (false, _) => None,
                (true, true) => self.find_timeout_floor(context, shard),
                (true, false) => (self.peer_floors.find_quorum_floor(shard))
                    .filter(|floor| floor.head.size > proposed.head.size),
            };
            let chosen = floor.map_or(proposed, |floor| self.choose_head(context, floor));
            has_changed |= chosen.head != proposed.head;
            chosen
        });
        let mut heads: Vec<_> = heads.collect();
        if has_changed {
            if self.attempts.len() == 1 && !is_timed_out {
                self.raise_to_first_peers(context, &mut heads);
            }
            self.propose_heads(context, raft, heads, Recipients::All);
        } else if is_timed_out {
            self.latest_attempt().send_proposal(context, raft, uncertified_shards, Recipients::All);
        }
        if is_timed_out {
            context.metrics.proposal_timeout_count += 1;
            self.proposal_deadline =
                context.now + context.compute_proposal_timeout(context.now - self.started_at);
        }
    }

    /// Raises `heads` so that the same two peers can sign them all. The lowest floors of each shard
    /// would need signatures of further peers, and each of those costs every client a check.
    fn raise_to_first_peers(&self, context: &Context, heads: &mut [CommittedHead]) {
        for proposed in heads {
            let floor = self.peer_floors.find_first_peers_floor(proposed.head.shard);
            if let Some(floor) = floor.filter(|floor| floor.head.size > proposed.head.size) {
                *proposed = self.choose_head(context, floor);
            }
        }
    }

    /// Returns the highest floor, which every peer heard can sign, in case one of those with lower
    /// floors has failed. A floor above the quorum floor counts only once the coordinator has
    /// reached it, because the replica that reported it may be the one that failed.
    fn find_timeout_floor(&self, context: &Context, shard: ShardId) -> Option<&CommittedHead> {
        let floors = self.peer_floors.iter(shard).map(|(_, floor)| floor);
        let reached_floors = floors.filter(|floor| context.has_reached(floor));
        reached_floors
            .chain(self.peer_floors.find_quorum_floor(shard))
            .max_by_key(|floor| floor.head.size)
    }

    /// Returns the lowest head that the coordinator can answer from, now or after applying, and
    /// that is below neither `peer_floor` nor the coordinator's own floor.
    fn choose_head(&self, context: &Context, peer_floor: &CommittedHead) -> CommittedHead {
        let shard = peer_floor.head.shard;
        let history = context.history(shard);
        let size_min = peer_floor.head.size.max(self.attempts[0].head(shard).head.size);
        match history.find_version(size_min) {
            Some(version) => *history.find_head(version.head.size).expect("heads outlive versions"),
            None => *peer_floor,
        }
    }

    fn answer_waiters(
        &mut self,
        context: &mut Context,
        raft: &impl RaftAccess,
        requests: &mut Requests,
        earlier_rounds: &[Round],
    ) {
        let uncertified_shards = self.find_uncertified_shards();
        let expected_shards = match self.hold_deadline {
            Some(_) => {
                uncertified_shards - self.peer_floors.find_stalled_shards(uncertified_shards)
            }
            None => ShardMask::EMPTY,
        };
        let holding_rounds: Vec<&Round> =
            earlier_rounds.iter().filter(|round| round.hold_deadline.is_some()).collect();
        let replied_at = self.replied_at.unwrap_or(context.now);
        for (waiter, nonce_index) in &mut self.waiters {
            let mut ready_shards = waiter.shards - uncertified_shards;
            if ready_shards.is_empty() || !(waiter.shards & expected_shards).is_empty() {
                continue;
            }
            if self.hold_deadline.is_some()
                && is_signer_pair_expected(&self.attempts, &self.peer_floors, ready_shards)
            {
                continue;
            }
            if holding_rounds.iter().any(|r| r.has_waiter(waiter.connection_id, ready_shards)) {
                self.has_progress = true;
                continue;
            }
            waiter.shards = waiter.shards - ready_shards;
            while !ready_shards.is_empty() {
                // The earliest attempt wins a tie: a later round's heads are never below its heads.
                let attempt = (self.attempts.iter_mut().rev())
                    .max_by_key(|attempt| (attempt.certified_shards() & ready_shards).len())
                    .expect("a round starts with an attempt");
                let shards = attempt.certified_shards() & ready_shards;
                ready_shards = ready_shards - shards;
                let Some(write_leaf_indexes) = requests.finish_shards(waiter.handle, shards) else {
                    break;
                };
                let round = attempt.build_certificate(context, raft, shards);
                context.outputs.push(Output::Certified(CertifiedShards {
                    handle: waiter.handle,
                    round,
                    nonce_index: *nonce_index,
                    versions: attempt.collect_versions(shards),
                    write_leaf_indexes,
                    times: CoreTimes {
                        commit: waiter.queued_at - waiter.admitted_at,
                        batch: self.started_at - waiter.queued_at,
                        first_trip: replied_at - self.started_at,
                        second_trip: context.now - replied_at,
                    },
                }));
            }
        }
        self.remove_finished_waiters();
    }

    /// Returns whether a request of the connection still waits for any of `shards`.
    fn has_waiter(&self, connection_id: u64, shards: ShardMask) -> bool {
        let start =
            self.waiters.partition_point(|(waiter, _)| waiter.connection_id < connection_id);
        (self.waiters[start..].iter())
            .take_while(|(waiter, _)| waiter.connection_id == connection_id)
            .any(|(waiter, _)| !(waiter.shards & shards).is_empty())
    }

    /// Returns the quorum floors that the coordinator has not reached within `lag_timeout`.
    pub(super) fn find_overdue_floors(&self, context: &Context) -> Vec<CommittedHead> {
        let lag_deadline = self.replied_at.map(|replied| replied + context.tuning.lag_timeout);
        if lag_deadline.is_none_or(|deadline| context.now < deadline.max(self.proposal_deadline)) {
            return Vec::new();
        }
        let shards = self.find_uncertified_shards().iter();
        let floors = shards.filter_map(|shard| self.peer_floors.find_quorum_floor(shard));
        floors.filter(|floor| !context.has_reached(floor)).copied().collect()
    }

    pub(super) fn refuse_shards(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        shards: ShardMask,
        refusal: &Refusal,
    ) {
        if !(shards & self.pending_shards).is_empty() {
            for (waiter, _) in &mut self.waiters {
                requests.refuse_shards(context, waiter, shards, refusal);
            }
            self.remove_finished_waiters();
            self.has_progress = true;
        }
    }

    fn remove_finished_waiters(&mut self) {
        self.waiters.retain(|(waiter, _)| !waiter.shards.is_empty());
        self.pending_shards =
            self.waiters.iter().fold(ShardMask::EMPTY, |mask, (waiter, _)| mask | waiter.shards);
    }
}

/// Returns whether the first two peers have yet to sign `shards` in the second proposal, and can.
/// Other peers' partial signatures may complete a quorum sooner, but would split the response.
fn is_signer_pair_expected(attempts: &[Attempt], floors: &PeerFloors, shards: ShardMask) -> bool {
    attempts.len() > 1
        && !attempts.iter().any(|attempt| attempt.has_signer_pair(shards))
        && shards.iter().all(|shard| floors.find_first_peers_floor(shard).is_some())
}
