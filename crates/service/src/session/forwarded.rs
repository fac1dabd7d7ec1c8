//! A gateway's requests, which carry its clients' credentials (R9).
//!
//! A gateway holds no credential. The reads of a request are served if one of its credentials has the
//! role and is not revoked in the certified state. Each write is proposed under its own credential.

use std::sync::Arc;
use std::time::Instant;

use freshledger_merkle::state::ListedHashes;
use freshledger_protocol::limits::SHARD_READS_MAX;
use freshledger_protocol::wire::Refusal;
use freshledger_protocol::{CredentialRole, ShardId, SignedCredential};
use freshledger_replica::prover::HintOptions;
use freshledger_replica::{RequestHandle, ShardVersion, VerifiedCredential};
use freshledger_wire::{Forwarded, ForwardedRequest, RequiredRole, Response, ResponseFrame};

use super::{Backend, Session};
use crate::request::{UncertifiedShard, Work};

/// The credentials of a forwarded request, in its order. A refused one is `None`.
#[derive(Clone, Default)]
pub(super) struct ForwardedCredentials(Vec<Option<VerifiedCredential>>);

impl ForwardedCredentials {
    pub(super) fn find_highest_role(&self) -> Option<CredentialRole> {
        self.0.iter().flatten().map(|verified| verified.get_credential().role).max()
    }

    fn authorize_reads(&self, work: &Work) -> Result<(), Refusal> {
        let role = work.find_read_role();
        if self.find_highest_role() >= Some(role) {
            return Ok(());
        }
        Err(Refusal::Unauthorized(format!("no valid forwarded credential has the role {role}")))
    }

    /// Gives each write of `shards` the credential that `indexes` names for it.
    fn assign_writers(
        &self,
        shards: &mut [UncertifiedShard],
        indexes: &[u16],
    ) -> Result<(), Refusal> {
        let build_refusal = || {
            let reason = "write_credentials must have one index of credentials for each write";
            Refusal::Invalid(reason.to_owned())
        };
        let mut writers = indexes.iter().map(|&index| self.0.get(usize::from(index)));
        for UncertifiedShard { request, forwarded_writers, .. } in shards {
            for write in &request.writes {
                let writer = writers.next().flatten().ok_or_else(build_refusal)?;
                let role = write.body.get_required_role();
                if writer.as_ref().is_some_and(|writer| writer.get_credential().role < role) {
                    let reason =
                        format!("the credential of a forwarded write lacks the role {role}");
                    return Err(Refusal::Unauthorized(reason));
                }
                forwarded_writers.push(writer.clone());
            }
        }
        writers.next().map_or(Ok(()), |_| Err(build_refusal()))
    }
}

fn assign_links(shards: &mut [UncertifiedShard], links: &[(ShardId, u64)]) -> Result<(), Refusal> {
    for &(shard, from) in links {
        let index = shards.binary_search_by_key(&shard, |it| it.request.shard).map_err(|_| {
            Refusal::Invalid(format!("links names shard {shard}, which the request lacks"))
        })?;
        if shards[index].link_sizes.len() == SHARD_READS_MAX {
            let reason = format!("links has over {SHARD_READS_MAX} sizes of shard {shard}");
            return Err(Refusal::Invalid(reason));
        }
        shards[index].link_sizes.push(from);
    }
    Ok(())
}

impl<Address: Clone> Session<Address> {
    pub(super) fn is_gateway(&self) -> bool {
        self.credential.is_none()
    }

    /// The chains of a round's first follow-up would repeat those of its first step, unless they are stale.
    pub(super) fn build_hint_options(&self, is_first_follow_up: bool) -> HintOptions {
        match self.is_gateway() {
            true => HintOptions {
                listed_hashes: ListedHashes::NearRoot,
                omits_chains: is_first_follow_up,
            },
            false => HintOptions::default(),
        }
    }

    /// Validates and authorizes the request with `id`, and reports the credentials that it refuses.
    pub(super) fn accept_forwarded(
        &mut self,
        backend: &impl Backend,
        id: u64,
        Forwarded { credentials, write_credentials, links, request }: Forwarded,
    ) -> Result<(Work, ForwardedCredentials), Refusal> {
        if !self.is_gateway() {
            let reason = "a forwarded request needs the TLS certificate of a node";
            return Err(Refusal::Unauthorized(reason.to_owned()));
        }
        backend.authorize(CredentialRole::Checker)?;
        let shard_count = self.service.config.shard_count;
        let mut work = match request {
            ForwardedRequest::Certified(request) => {
                backend.check_manifest_version(request.manifest_version)?;
                Work::from_certified(request, shard_count)?
            }
            ForwardedRequest::FollowUp(request) => Work::from_follow_up(request, shard_count)?,
        };
        let credentials = self.authenticate_credentials(backend, id, credentials)?;
        credentials.assign_writers(work.get_shards_mut(), &write_credentials)?;
        assign_links(work.get_shards_mut(), &links)?;
        credentials.authorize_reads(&work)?;
        Ok((work, credentials))
    }

    fn authenticate_credentials(
        &mut self,
        backend: &impl Backend,
        id: u64,
        credentials: Vec<SignedCredential>,
    ) -> Result<ForwardedCredentials, Refusal> {
        if credentials.len() > usize::from(u16::MAX) {
            return Err(Refusal::Invalid(format!("credentials has over {} elements", u16::MAX)));
        }
        let verified = Vec::from_iter(credentials.into_iter().map(|it| backend.authenticate(it)));
        let refused = verified.iter().zip(0..).filter(|(verified, _)| verified.is_none());
        self.report_refused_credentials(id, refused.map(|(_, index)| index).collect());
        Ok(ForwardedCredentials(verified))
    }

    /// Looks for revocations in the first of the certified `versions` that can be read, before any of
    /// them is answered. Returns whether the reads are still permitted, and otherwise refuses their shards.
    pub(super) fn authorize_forwarded(
        &mut self,
        now: Instant,
        backend: &impl Backend,
        handle: RequestHandle,
        versions: &[Arc<ShardVersion>],
    ) -> bool {
        if !self.is_gateway() || versions.is_empty() {
            return true;
        }
        let Err(refusal) = self.remove_revoked_credentials(backend, handle, versions) else {
            return true;
        };
        let shards = versions.iter().map(|version| version.head.shard).collect();
        self.handle_refused(now, backend, handle, shards, refusal);
        false
    }

    fn remove_revoked_credentials(
        &mut self,
        backend: &impl Backend,
        handle: RequestHandle,
        versions: &[Arc<ShardVersion>],
    ) -> Result<(), Refusal> {
        let request = self.requests.get_mut(&handle).expect("a request stays until it is answered");
        let mut refused_indexes = Vec::new();
        let lookup = request.credentials.0.iter_mut().zip(0..).try_for_each(|(slot, index)| {
            if let Some(verified) = slot
                && backend.is_revoked(verified.get_credential(), versions)?
            {
                *slot = None;
                refused_indexes.push(index);
            }
            Ok(())
        });
        let (id, result) =
            (request.id, lookup.and(request.credentials.authorize_reads(&request.work)));
        self.report_refused_credentials(id, refused_indexes);
        result
    }

    fn report_refused_credentials(&mut self, id: u64, indexes: Vec<u16>) {
        if !indexes.is_empty() {
            self.responses.push_back(ResponseFrame::new(id, Response::RefusedCredentials(indexes)));
        }
    }
}
