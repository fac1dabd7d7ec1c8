//! Verified reads of records and of log leaves.

use freshledger_planner::PlannedCheck;
use freshledger_protocol::limits::{LEAF_READ_COUNT_MAX, SHARD_LIST_ENTRIES_MAX, SHARD_READS_MAX};
use freshledger_protocol::{
    CredentialId, CredentialRole, Identifier, InputError, LeafRead, ObjectKey, ObjectKind,
    ObjectStatus, Principal, Read, ShardId, ShardMask,
};
use freshledger_verifier::{CertifiedHead, ProvenLeaf, ProvenRead};
use freshledger_wire::RequiredRole;
use std::time::Instant;

use super::checks::CheckCall;
use super::{unwrap_results, unwrap_single};
use crate::call::{Call, CallContext};
use crate::job::{ShardResults, Work};
use crate::{Client, Error};
use freshledger_protocol::wire::ShardRequest;

/// Reads wait for a call's earlier reads for at most its remaining time divided by this.
const HOLD_TIME_DIVISOR: u32 = 4;

/// The result of [`Client::read_leaves`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LeafPage {
    /// A fresh head, whose log holds the leaves.
    pub head: CertifiedHead,
    /// The leaves, without a gap. A node may return fewer than requested, but one if any exists.
    pub leaves: Vec<ProvenLeaf>,
}

/// Each tag of a job, with the index of its result. Tags of equal reads are adjacent. The job of a single
/// check has one tag, which this holds without an allocation.
pub(super) type JobTags<Tag> = smallvec::SmallVec<[(usize, Tag); 1]>;

/// Reads in progress. Each has a `Tag` that comes back with its result. Equal reads that are submitted
/// together are sent once.
pub(super) struct ReadCall<'a, Tag> {
    pub(super) call: Call<'a, JobTags<Tag>, ShardResults>,
    unsent: Vec<(ShardId, Read, Tag)>,
    /// The latest time at which further reads are submitted.
    submit_at: Option<Instant>,
    /// The indexes of the jobs for which further reads wait, and of those that have outlasted a wait.
    awaited_jobs: Vec<usize>,
    stalled_jobs: Vec<usize>,
}

impl<'a, Tag: Copy> ReadCall<'a, Tag> {
    pub(super) fn new(context: CallContext<'a>) -> Self {
        let (unsent, submit_at, awaited_jobs, stalled_jobs) = Default::default();
        Self { call: Call::new(context), unsent, submit_at, awaited_jobs, stalled_jobs }
    }

    pub(super) fn reserve_reads(&mut self, read_count: usize) {
        self.unsent.reserve(read_count);
    }

    pub(super) fn add_read(&mut self, shard: ShardId, read: Read, tag: Tag) {
        self.unsent.push((shard, read, tag));
    }

    pub(super) fn list_unsent_shards(&self) -> ShardMask {
        self.unsent.iter().map(|(shard, ..)| *shard).collect()
    }

    /// Returns the tags and results of some submitted reads of one shard, or `None` if none is left.
    pub(super) async fn receive_reads(
        &mut self,
    ) -> Option<(JobTags<Tag>, Result<Vec<ProvenRead>, Error>)> {
        let (tags, results) = self.call.receive_result().await?;
        Some((tags, results.map(|results| results.reads)))
    }

    /// Holds back further reads while earlier ones are in progress, so that they share one request
    /// for each cell, and are sent when the heads of all cells are known. The call waits for its
    /// slowest read anyway. A stalled shard holds them for only a part of the remaining time, and
    /// only once if other shards set the pace.
    /// Returns `false` once they are due.
    pub(super) async fn wait_for_earlier_read(&mut self) -> bool {
        let submit_at =
            *self.submit_at.get_or_insert_with(|| self.call.context.compute_hold_deadline());
        while self.awaited_jobs.pop_if(|it| self.call.find_pending_shard(*it).is_none()).is_some() {
        }
        let has_result =
            !self.awaited_jobs.is_empty() && self.call.wait_for_result(submit_at).await;
        if !has_result {
            self.stalled_jobs.append(&mut self.awaited_jobs);
        }
        has_result
    }

    /// Lets further reads wait for the jobs from `first_index` on, except on stalled shards. If they
    /// are all on those, the wait is the only bound on the rate of rounds.
    fn await_jobs(&mut self, first_index: usize) {
        let call = &self.call;
        self.stalled_jobs.retain(|index| call.find_pending_shard(*index).is_some());
        let stalled_shards: ShardMask =
            self.stalled_jobs.iter().filter_map(|index| call.find_pending_shard(*index)).collect();
        let is_stalled =
            |index| call.find_pending_shard(index).is_some_and(|it| stalled_shards.contains(it));
        let indexes = first_index..call.get_job_count();
        let are_all_stalled = indexes.clone().all(is_stalled);
        self.awaited_jobs.extend(indexes.filter(|index| are_all_stalled || !is_stalled(*index)));
    }

    /// Turns the unsent reads into jobs of `call`.
    pub(super) fn submit_reads(&mut self) {
        self.submit_at = None;
        self.unsent.sort_unstable_by(|left, right| (left.0, &left.1).cmp(&(right.0, &right.1)));
        let first_index = self.call.get_job_count();
        for mut remaining in self.unsent.chunk_by(|left, right| left.0 == right.0) {
            while let Some(&(shard, ..)) = remaining.first() {
                let mut reads = Vec::with_capacity(remaining.len().min(SHARD_READS_MAX));
                let (mut tags, mut entry_count) = (JobTags::with_capacity(reads.capacity()), 0);
                for equal_reads in remaining.chunk_by(|left, right| left.1 == right.1) {
                    let (_, read, _) = equal_reads[0];
                    entry_count += read.count_listed_entries();
                    if reads.len() == SHARD_READS_MAX || entry_count > SHARD_LIST_ENTRIES_MAX {
                        break;
                    }
                    tags.extend(equal_reads.iter().map(|&(.., tag)| (reads.len(), tag)));
                    reads.push(read);
                }
                remaining = &remaining[tags.len()..];
                let request = ShardRequest { reads, ..ShardRequest::new(shard, 0) };
                self.call.add_job(shard, tags, |reply| Work::Certify(request, reply));
            }
        }
        self.unsent.clear();
        self.await_jobs(first_index);
    }
}

impl CallContext<'_> {
    /// Returns until when a stalled shard may delay the further reads of other shards.
    pub(super) fn compute_hold_deadline(self) -> Instant {
        let now = self.runtime.get_time();
        now + (self.deadline - now) / HOLD_TIME_DIVISOR
    }

    pub(super) fn compute_shard(self, read: &Read) -> ShardId {
        read.object().compute_shard(self.state.shard_count)
    }

    pub(super) async fn read_many(self, reads: &[Read]) -> Vec<Result<ProvenRead, Error>> {
        self.read_on_shards(reads.iter().map(|read| (self.compute_shard(read), *read)).collect())
            .await
    }

    pub(super) async fn read_one(self, read: Read) -> Result<ProvenRead, Error> {
        unwrap_single(self.read_many(&[read]).await)
    }

    fn validate_read(self, read: &Read) -> Result<(), Error> {
        // Its records are no header or entries, so the whole response would fail to verify.
        if read.object().kind == ObjectKind::AccountFilter {
            return Err(InputError::new("object", "only a read of a mark opens the filter").into());
        }
        let Some(limit) = read.get_limit() else { return Ok(()) };
        validate_count("limit", limit, SHARD_LIST_ENTRIES_MAX as u32)?;
        self.state.check_role(read.get_required_role())
    }

    async fn read_on_shards(self, reads: Vec<(ShardId, Read)>) -> Vec<Result<ProvenRead, Error>> {
        let mut results = vec![None; reads.len()];
        let mut call = ReadCall::new(self);
        call.reserve_reads(reads.len());
        for (index, (shard, read)) in reads.into_iter().enumerate() {
            match self.validate_read(&read) {
                Ok(()) => call.add_read(shard, read, index),
                Err(error) => results[index] = Some(Err(error)),
            }
        }
        call.submit_reads();
        while let Some((indexes, reads)) = call.receive_reads().await {
            for (result_index, index) in indexes {
                let read = reads.as_ref().map(|reads| reads[result_index].clone());
                results[index] = Some(read.map_err(Error::clone));
            }
        }
        unwrap_results(results)
    }

    pub(super) async fn read_leaves(
        self,
        shard: ShardId,
        read: LeafRead,
    ) -> Result<LeafPage, Error> {
        let (LeafRead::Range { count, .. } | LeafRead::History { count, .. }) = read;
        validate_count("count", count, LEAF_READ_COUNT_MAX)?;
        self.state.check_role(CredentialRole::Reader)?;
        let request = ShardRequest {
            leaf_read: Some(read),
            ..ShardRequest::new(self.validate_shard(shard)?, 0)
        };
        let ShardResults { head, leaves, .. } = self.certify_request(request).await?;
        Ok(LeafPage { head, leaves })
    }
}

fn validate_count(field: &'static str, count: u32, maximum: u32) -> Result<(), InputError> {
    if !(1..=maximum).contains(&count) {
        return Err(InputError::new(field, format!("{count} is not between 1 and {maximum}")));
    }
    Ok(())
}

impl Client {
    /// Performs one read. Its result also holds the object's status and version.
    pub async fn read(&self, read: Read) -> Result<ProvenRead, Error> {
        self.begin_call().read_one(read).await
    }

    /// Performs any number of reads, and returns a result for each, in order.
    ///
    /// Each result is fresh, but together they are not a snapshot. To decide on access, use
    /// [`Self::check`] or [`Self::is_member`].
    pub async fn read_many(&self, reads: &[Read]) -> Vec<Result<ProvenRead, Error>> {
        self.begin_call().read_many(reads).await
    }

    /// Like [`Self::read_many`], for objects that every shard has, such as the principal index.
    /// Fails as a whole if a read names a shard that does not hold its object.
    pub async fn read_on_shards(
        &self,
        reads: Vec<(ShardId, Read)>,
    ) -> Result<Vec<Result<ProvenRead, Error>>, InputError> {
        let (context, manifest) = (self.begin_call(), self.manifest());
        for &(shard, read) in &reads {
            if !manifest.is_on_shard(read.object(), context.validate_shard(shard)?) {
                return Err(InputError::new("shard", format!("{shard} does not hold the object")));
            }
        }
        Ok(context.read_on_shards(reads).await)
    }

    /// Returns `false` if the credential is a checker's, which [`Self::read_leaves`] refuses.
    pub fn may_read_log(&self) -> bool {
        let state = self.begin_call().state;
        state.get_credential().get_role(&state.root_key) != Some(CredentialRole::Checker)
    }

    /// Reads leaves of the log of `shard`.
    pub async fn read_leaves(&self, shard: ShardId, read: LeafRead) -> Result<LeafPage, Error> {
        self.begin_call().read_leaves(shard, read).await
    }

    /// Returns whether `document` is active, trashed or deleted, itself or through an ancestor.
    pub async fn get_document_status(&self, document: &Identifier) -> Result<ObjectStatus, Error> {
        unwrap_single(self.get_document_statuses(std::slice::from_ref(document)).await)
    }

    /// Returns the status of each of `documents`, in order.
    pub async fn get_document_statuses(
        &self,
        documents: &[Identifier],
    ) -> Vec<Result<ObjectStatus, Error>> {
        self.get_statuses(documents, ObjectKey::for_document).await
    }

    /// Returns whether `account` is active, suspended or deleted.
    pub async fn get_account_status(&self, account: &Principal) -> Result<ObjectStatus, Error> {
        unwrap_single(self.get_account_statuses(std::slice::from_ref(account)).await)
    }

    /// Returns the status of each of `accounts`, in order.
    pub async fn get_account_statuses(
        &self,
        accounts: &[Principal],
    ) -> Vec<Result<ObjectStatus, Error>> {
        self.get_statuses(accounts, ObjectKey::for_account).await
    }

    /// Returns the status of `credential` on each shard, in order. A revoked one is deleted.
    pub async fn get_credential_statuses(
        &self,
        credential: CredentialId,
    ) -> Vec<Result<ObjectStatus, Error>> {
        self.get_credential_statuses_on(credential, self.manifest().shards()).await
    }

    /// Like [`Self::get_credential_statuses`], for only `shards`.
    pub async fn get_credential_statuses_on(
        &self,
        credential: CredentialId,
        shards: freshledger_protocol::ShardMask,
    ) -> Vec<Result<ObjectStatus, Error>> {
        let read = Read::Header { object: ObjectKey::for_credential(credential) };
        let reads = shards.iter().map(|shard| (shard, read)).collect();
        extract_statuses(self.begin_call().read_on_shards(reads).await)
    }

    /// Returns whether `group` had `principal` as an unexpired member while that account was active,
    /// at one instant during the call.
    pub async fn is_member(
        &self,
        group: &Identifier,
        principal: &Principal,
    ) -> Result<bool, Error> {
        let check = PlannedCheck::for_membership(group, principal.clone());
        let result = unwrap_single(CheckCall::new(self.begin_call(), [check]).run_steps().await)?;
        Ok(result.decision.role().is_some())
    }

    async fn get_statuses<Id>(
        &self,
        ids: &[Id],
        compute_key: fn(&Id) -> ObjectKey,
    ) -> Vec<Result<ObjectStatus, Error>> {
        let summaries = self.read_summaries(&Vec::from_iter(ids.iter().map(compute_key))).await;
        summaries.into_iter().map(|summary| Ok(summary?.status)).collect()
    }
}

fn extract_statuses(reads: Vec<Result<ProvenRead, Error>>) -> Vec<Result<ObjectStatus, Error>> {
    reads.into_iter().map(|read| Ok(read?.status())).collect()
}
