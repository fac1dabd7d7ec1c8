//! Reads at the heads that one restore has asked for, without a further round or signature.
//!
//! A hint only starts such a read early. Its result is used only if the verifier asks for that very
//! read, and only after its proof has verified against a head of this call. Every failure leaves the
//! read without a result, and the check then repeats it under a new nonce.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Instant;

use freshledger_protocol::limits::{GROUP_HINTS_MAX, SHARD_READS_MAX};
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{Nonce, ObjectKind, Read, ShardId};
use freshledger_verifier::{CertifiedState, ProvenRead};
use tokio::sync::mpsc;

use super::check_budget::{BudgetShare, CheckBudget, ReadCharge};
use super::checks::CheckCall;
use crate::call::{Call, CallContext};
use crate::job::{Step, Work};

pub(super) struct FollowUps<'a> {
    call: Call<'a, (ShardId, Nonce, Vec<Read>), Vec<u8>>,
    /// Every requested read stays counted as pending, because its result stays in `results`.
    share: BudgetShare<'a>,
    /// Nothing is requested or awaited after this time.
    hold_deadline: Instant,
    /// For each shard, the nonce of the call's request for its head, and then the state at that head.
    nonces: Vec<Option<Nonce>>,
    states: Vec<Option<CertifiedState>>,
    /// The nonce under which each read was last requested.
    requested_reads: HashMap<Read, Nonce>,
    /// The reads that have ended, with the result of each that succeeded.
    results: HashMap<Read, Option<ProvenRead>>,
}

impl<'a> FollowUps<'a> {
    pub(super) fn new(
        context: CallContext<'a>,
        budget: Option<&'a CheckBudget>,
        hold_deadline: Instant,
    ) -> Self {
        let shard_count = context.state.shard_count.into();
        Self {
            call: Call::new(context),
            share: BudgetShare::new(context, budget),
            hold_deadline,
            nonces: vec![None; shard_count],
            states: vec![None; shard_count],
            requested_reads: HashMap::new(),
            results: HashMap::new(),
        }
    }

    /// Submits `step`, and requests the reads that its hints name, and then those of the groups that an
    /// ancestor has gained since. It is the first step of `checks`.
    pub(super) async fn submit_with_hints(&mut self, step: Step, checks: &mut CheckCall<'_>) {
        let parent_hints = &self.call.context.state.parent_hints;
        let mut reads = self.fetch_hints(step).await;
        reads.extend(parent_hints.list_ancestor_reads(checks.list_pending_reads()));
        self.add_jobs(reads.iter());
        let step = self.call.take_step();
        if step.jobs.is_empty() {
            return;
        }
        let reads = self.fetch_hints(step).await;
        // The first hints have omitted these for an owner, which the node of an ancestor cannot know.
        let known_reads = parent_hints.list_group_reads(checks.list_pending_reads());
        self.add_jobs(reads.iter().filter(|read| !known_reads.contains(read)));
        self.call.submit_jobs();
    }

    /// Submits `step`, and waits for all its hints, so that each cell gets one follow-up for them.
    async fn fetch_hints(&mut self, mut step: Step) -> Vec<Read> {
        let ((sender, mut receiver), runtime) =
            (mpsc::unbounded_channel(), self.call.context.runtime);
        let hinted_jobs = step.jobs.iter_mut().filter(|job| match &job.work {
            Work::FollowUp(_, request, _) => {
                request.reads.iter().any(|it| matches!(it, Read::Access { .. }))
            }
            _ => true,
        });
        hinted_jobs.for_each(move |job| job.hint_sender = Some(sender.clone()));
        runtime.submit_step(step);
        let (mut timer, mut hinted_reads) =
            (runtime.sleep_until(self.hold_deadline), BTreeMap::new());
        while let Some((head_shard, hints)) =
            tokio::select! { biased; message = receiver.recv() => message, () = &mut timer => None }
        {
            if let Some(shard) = head_shard {
                self.nonces[shard.index()] = Some(hints.nonce);
            }
            hinted_reads.insert(hints.nonce.0, hints);
        }
        let reads = hinted_reads.values().flat_map(|it| it.reads.iter().take(GROUP_HINTS_MAX));
        let is_dependent = |read: &&Read| match read {
            Read::Entry { object, .. } => object.kind == ObjectKind::Group,
            Read::Access { object, .. } => object.kind == ObjectKind::Document,
            _ => false,
        };
        reads.filter(is_dependent).copied().collect()
    }

    /// Takes the `state` at the head that this call has received for `shard`.
    pub(super) fn record_state(&mut self, shard: ShardId, state: Option<CertifiedState>) {
        self.nonces[shard.index()] = state.as_ref().map(CertifiedState::nonce);
        self.states[shard.index()] = state;
    }

    fn add_jobs<'b>(&mut self, reads: impl Iterator<Item = &'b Read>) {
        let context = self.call.context;
        if context.runtime.get_time() >= self.hold_deadline {
            return;
        }
        let mut shard_reads = BTreeMap::<ShardId, (Nonce, Vec<Read>)>::new();
        for read in reads {
            let shard = context.compute_shard(read);
            if let Some(nonce) = self.nonces[shard.index()]
                && self.share.admits_reads(context, &[*read])
                && self.requested_reads.insert(*read, nonce) != Some(nonce)
            {
                self.share.add_read(ReadCharge::new(context, read));
                shard_reads.entry(shard).or_insert((nonce, Vec::new())).1.push(*read);
            }
        }
        self.share.publish_usage();
        for (shard, (nonce, reads)) in shard_reads {
            for chunk in reads.chunks(SHARD_READS_MAX) {
                let request = ShardRequest { reads: chunk.to_vec(), ..ShardRequest::new(shard, 0) };
                let tag = (shard, nonce, chunk.to_vec());
                self.call.add_job(shard, tag, |reply| Work::FollowUp(nonce, request, reply));
            }
        }
    }

    /// Requests those of `reads` that no hint has named, with their probable ancestors, and waits until
    /// each of `reads` has ended.
    pub(super) async fn fetch_reads(&mut self, reads: Vec<Read>) {
        let new_reads = reads.iter().filter(|read| !self.requested_reads.contains_key(read));
        let ancestor_reads = self.call.context.state.parent_hints.list_ancestor_reads(new_reads);
        self.add_jobs(reads.iter().chain(&ancestor_reads));
        self.call.submit_jobs();
        let mut awaited_reads: HashSet<_> = reads
            .into_iter()
            .filter(|read| {
                self.requested_reads.contains_key(read) && !self.results.contains_key(read)
            })
            .collect();
        while !awaited_reads.is_empty()
            && let Some(((shard, nonce, reads), proof)) =
                self.call.receive_result_until(self.hold_deadline).await
        {
            // The request for the head may have been retried under a new nonce.
            if self.nonces[shard.index()] != Some(nonce) {
                continue;
            }
            reads.iter().for_each(|read| _ = awaited_reads.remove(read));
            let mut results = self.verify_reads(shard, &reads, proof.ok()).into_iter().flatten();
            self.results.extend(reads.into_iter().map(|read| (read, results.next())));
        }
    }

    fn verify_reads(
        &self,
        shard: ShardId,
        reads: &[Read],
        proof: Option<Vec<u8>>,
    ) -> Option<Vec<ProvenRead>> {
        let result = self.states[shard.index()].as_ref()?.verify_reads(reads, &proof?);
        result
            .inspect_err(|reason| tracing::warn!(%reason, "a node sent an invalid follow-up proof"))
            .ok()
    }

    pub(super) fn find_result(&self, read: &Read) -> Option<&ProvenRead> {
        self.results.get(read)?.as_ref()
    }
}
