//! Verified reads of records and of log leaves.

use freshledger_planner::PlannedCheck;
use freshledger_protocol::limits::{LEAF_READ_COUNT_MAX, SHARD_LIST_ENTRIES_MAX};
use freshledger_protocol::{
    CredentialId, CredentialRole, Identifier, InputError, LeafRead, ObjectKey, ObjectKind,
    ObjectStatus, Principal, Read, ShardId,
};
use freshledger_verifier::{CertifiedHead, ProvenLeaf, ProvenRead};
use freshledger_wire::RequiredRole;

use super::checks::CheckCall;
use super::read_call::ReadCall;
use super::{unwrap_results, unwrap_single};
use crate::call::CallContext;
use crate::job::ShardResults;
use crate::{Client, Error};
use freshledger_protocol::wire::ShardRequest;

/// The result of [`Client::read_leaves`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LeafPage {
    /// A fresh head, whose log holds the leaves.
    pub head: CertifiedHead,
    /// The leaves, without a gap. A node may return fewer than requested, but one if any exists.
    pub leaves: Vec<ProvenLeaf>,
}

impl CallContext<'_> {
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
