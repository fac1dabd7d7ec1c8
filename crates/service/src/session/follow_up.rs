//! A restore's reads of groups and ancestors: the hints that name them, and the certified versions that answer them.
//!
//! No safety rule depends on this module. A client verifies a follow-up's proof against the head that
//! it has accepted for the nonce, and uses a hint only to choose what it reads.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{Nonce, ShardId, ShardMask};
use freshledger_replica::prover::{
    RestoreHints, append_group_hints, append_hints, list_ancestor_chains, prefetch_for_hints,
};
use freshledger_replica::{RequestHandle, ShardVersion};
use freshledger_wire::schedule::{Class, HEAD_COST};
use freshledger_wire::{Response, ResponseFrame};

use super::{Backend, Session, Stage};
use crate::answer_queue::AnswerJob;
use crate::budget::Reservation;
use crate::request::Work;
use crate::tuning::{
    GATEWAY_RETAINED_CERTIFICATES_MAX, RETAINED_CERTIFICATES_MAX, RETENTION_DURATION,
    RETENTION_LEAF_COUNT_MAX, WAIT_TIMEOUT,
};

/// The versions of one certificate for a request of the restore class, or for a gateway's reads.
pub(super) struct RetainedVersions {
    nonce: Nonce,
    versions: Vec<Arc<ShardVersion>>,
    pub(super) expires_at: Instant,
    /// The retention is not renewed after this time.
    deadline: Instant,
    certified_at: Instant,
    has_answered_follow_up: bool,
    /// Whether the response has had the proofs that a first follow-up would ask for.
    follows_reads: bool,
    _memory: Reservation,
}

impl<Address: Clone> Session<Address> {
    /// Builds the hints for the next admitted restore, whose round has begun meanwhile. An empty list
    /// is sent too, because the client waits for the hints of all its cells.
    pub(super) fn poll_hints(
        &mut self,
        now: Instant,
        backend: &impl Backend,
    ) -> Option<ResponseFrame> {
        let request = std::iter::from_fn(|| self.unhinted_handles.pop_front())
            .find_map(|handle| self.requests.get(&handle))?;
        let shards = request.work.list_shard_requests().filter(|shard| !shard.reads.is_empty());
        let shards: Vec<_> = shards
            .filter_map(|shard| Some((&shard.reads, backend.find_applied_version(shard.shard)?)))
            .collect();
        let mut hints = RestoreHints::default();
        for (reads, version) in prefetch_for_hints(&shards) {
            let Work::FollowUp { nonce, .. } = request.work else {
                append_hints(reads, &version.state, &mut hints);
                continue;
            };
            append_group_hints(reads, &version.state, &mut hints.reads);
            // The chains of a first follow-up would repeat those of its request, unless they are stale.
            if self
                .retained_versions
                .iter()
                .any(|it| it.nonce == nonce && it.has_answered_follow_up)
            {
                hints.chains.extend(list_ancestor_chains(reads, &version.state));
            }
        }
        let (id, response) = (request.id, Response::GroupHints(hints.reads));
        // Not recorded as sent, so a follow-up that must wait still gets its early notice.
        let credit = Some(self.compute_credit(now, Class::Restore));
        let group_frame = ResponseFrame { id, response, credit };
        if hints.chains.is_empty() {
            return Some(group_frame);
        }
        self.responses.push_front(group_frame);
        Some(ResponseFrame::new(id, Response::AncestorHints(hints.chains)))
    }

    pub(super) fn retain_versions(
        &mut self,
        now: Instant,
        nonce: Nonce,
        deadline: Option<Instant>,
        follows_reads: bool,
        jobs: &[AnswerJob],
    ) {
        let count_max = match self.is_gateway() {
            true => GATEWAY_RETAINED_CERTIFICATES_MAX,
            false => RETAINED_CERTIFICATES_MAX,
        };
        // A shard is certified again only if its earlier head was never sent.
        for retained in self.retained_versions.iter_mut().filter(|retained| retained.nonce == nonce)
        {
            retained
                .versions
                .retain(|version| jobs.iter().all(|job| job.request.shard != version.head.shard));
        }
        if self.retained_versions.len() == count_max {
            self.retained_versions.pop_front();
        }
        let budget = &self.service.admission.request_bytes;
        self.retained_versions.push_back(RetainedVersions {
            nonce,
            versions: jobs.iter().map(|job| Arc::clone(&job.version)).collect(),
            expires_at: now + RETENTION_DURATION,
            deadline: deadline.unwrap_or(now).min(now + WAIT_TIMEOUT),
            certified_at: now,
            has_answered_follow_up: false,
            follows_reads,
            _memory: budget.reserve(Class::Restore, jobs.len() * HEAD_COST),
        });
    }

    /// Drops the versions whose time has ended, unless a follow-up is expected. In a herd, a client
    /// can wait long for the hints of another cell, and its follow-up for this node's window. A page
    /// that was not cached gave no hint, so its groups need a further follow-up.
    pub(super) fn expire_versions(&mut self, now: Instant) {
        let Self { retained_versions, requests, service, disk_busy_at, .. } = self;
        let count_later_leaves = |version: &Arc<ShardVersion>| {
            let size = service.certified_sizes[version.head.shard.index()].load(Ordering::Relaxed);
            size.saturating_sub(version.head.size)
        };
        retained_versions.retain_mut(|retained| {
            if now < retained.expires_at {
                return true;
            }
            retained.expires_at = now + RETENTION_DURATION;
            let has_nonce = |work: &Work| match work {
                Work::FollowUp { nonce, .. } => *nonce == retained.nonce,
                Work::Certified { nonce, .. } => retained.follows_reads && *nonce == retained.nonce,
                _ => false,
            };
            let is_expected = !(retained.has_answered_follow_up || retained.follows_reads)
                || *disk_busy_at >= Some(retained.certified_at)
                || requests.values().any(|request| has_nonce(&request.work));
            let leaf_counts = retained.versions.iter().map(count_later_leaves);
            is_expected
                && now < retained.deadline
                && leaf_counts.sum::<u64>() < RETENTION_LEAF_COUNT_MAX
        });
    }

    pub(super) fn advance_follow_ups(&mut self, now: Instant, backend: &impl Backend) {
        let mut handles = std::mem::take(&mut self.follow_ups);
        handles.retain(|handle| self.advance_follow_up(now, backend, *handle));
        self.follow_ups = handles;
    }

    /// Queues the answers of the shards that are certified, and refuses those that will not be.
    /// Returns whether any shard still waits.
    fn advance_follow_up(
        &mut self,
        now: Instant,
        backend: &impl Backend,
        handle: RequestHandle,
    ) -> bool {
        let work = &self.requests[&handle].work;
        let Work::FollowUp { nonce, .. } = *work else { return false };
        let unanswered = work.list_uncertified_shards();
        let versions: Vec<_> = unanswered
            .iter()
            .filter_map(|shard| self.find_version(now, backend, nonce, shard))
            .collect();
        let certified: ShardMask = versions.iter().map(|version| version.head.shard).collect();
        let mut is_first = true;
        for retained in &mut self.retained_versions {
            if retained.nonce == nonce && !certified.is_empty() {
                is_first &= !std::mem::replace(&mut retained.has_answered_follow_up, true);
                retained.expires_at = now + RETENTION_DURATION;
            }
        }
        let hint_options = self.build_hint_options(is_first);
        let refused = unanswered - certified - self.list_shards_in_rounds(nonce);
        let is_authorized = self.authorize_forwarded(now, backend, handle, &versions);
        let Some(Work::FollowUp { shards, .. }) =
            self.requests.get_mut(&handle).map(|request| &mut request.work)
        else {
            return false;
        };
        let ended = if is_authorized { refused } else { refused | certified };
        shards.retain(|shard| !ended.contains(shard.request.shard));
        let ready = shards.extract_if(.., |shard| certified.contains(shard.request.shard));
        let jobs = ready.zip(versions).map(|(shard, version)| AnswerJob {
            request: shard.request,
            write_leaf_indexes: Vec::new(),
            linked_size: version.head.size,
            link_sizes: shard.link_sizes,
            hint_options,
            version,
        });
        self.answers.push_batch(now, handle, None, jobs.collect(), 0);
        if !refused.is_empty() {
            self.handle_refused(now, backend, handle, refused, Refusal::NotRetained);
        }
        certified | refused != unanswered
    }

    /// After the first [`RETENTION_DURATION`], a lease must show that the credential is still valid.
    fn find_version(
        &self,
        now: Instant,
        backend: &impl Backend,
        nonce: Nonce,
        shard: ShardId,
    ) -> Option<Arc<ShardVersion>> {
        let certificates = self.retained_versions.iter().filter(|retained| {
            retained.nonce == nonce
                && (now < retained.certified_at + RETENTION_DURATION
                    || backend.find_applied_version(shard).is_some())
        });
        let mut versions = certificates.flat_map(|retained| &retained.versions);
        versions.find(|version| version.head.shard == shard).cloned()
    }

    /// Lists the shards that the core is certifying for `nonce`. A request that waits for the window
    /// does not count, or its follow-up could hold the part that it needs.
    fn list_shards_in_rounds(&self, nonce: Nonce) -> ShardMask {
        let requests = self.requests.values().filter(|request| {
            (request.class == Class::Restore || self.is_gateway())
                && !matches!(request.stage, Stage::Unadmitted | Stage::Waiting)
                && matches!(request.work, Work::Certified { nonce: other, .. } if other == nonce)
        });
        requests.fold(ShardMask::EMPTY, |all, request| all | request.work.list_uncertified_shards())
    }
}
