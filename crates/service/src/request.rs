//! An unanswered request: its validation, its class and its cost.

use std::sync::atomic::Ordering;

use freshledger_protocol::call::{Call, CallKind};
use freshledger_protocol::wire::{CertifiedRequest, Refusal, ShardRequest};
use freshledger_protocol::{
    Command, CredentialRole, HeadEvidence, Nonce, Read, ShardId, ShardMask, SignedManifest, Write,
    encode,
};
use freshledger_replica::{ClientRequest, EncodedWrite, VerifiedCredential};
use freshledger_wire::schedule::{Class, EstimateCost, HEAD_COST, REQUEST_COST};
use freshledger_wire::{FollowUpRequest, MembershipChange, RequiredRole, SignedLearnerList};

use crate::service::Service;

/// A request that needs no certificate, and which the runtime answers.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Query {
    /// A consistency proof between two sizes that are known to be certified.
    ConsistencyProof {
        /// The shard.
        shard: ShardId,
        /// The smaller size.
        from: u64,
        /// The larger size.
        to: u64,
    },
    /// A consistency proof that the node's gateway must ask the shard's cell for.
    RelayedConsistencyProof {
        /// The shard.
        shard: ShardId,
        /// The smaller size.
        from: u64,
        /// The larger size.
        to: u64,
    },
    /// The node's newest manifest.
    Manifest,
    /// The node's status.
    Status,
    /// The node's status with its details.
    DetailedStatus,
    /// A manifest to adopt.
    InstallManifest(Box<SignedManifest>),
    /// The hosts, decisions and hold that the node has applied.
    Roster,
    /// A change to submit to the node's cell.
    ChangeMembership(Box<MembershipChange>),
    /// A list of learners to adopt.
    InstallLearners(Box<SignedLearnerList>),
    /// A certified head to compare with the shard's log.
    ReportHead(Box<HeadEvidence>),
}

/// One shard of a request, until it is certified.
pub(crate) struct UncertifiedShard {
    pub(crate) request: ShardRequest,
    /// Empty until the shard's writes are decided.
    pub(crate) write_leaf_indexes: Vec<Option<u64>>,
    /// From a gateway, the credential of each undecided write. A write without one is not proposed.
    pub(crate) forwarded_writers: Vec<Option<VerifiedCredential>>,
    /// From a gateway, the sizes from which its clients need consistency proofs.
    pub(crate) link_sizes: Vec<u64>,
}

impl UncertifiedShard {
    pub(crate) fn new(request: ShardRequest) -> Self {
        let (write_leaf_indexes, forwarded_writers, link_sizes) = Default::default();
        Self { request, write_leaf_indexes, forwarded_writers, link_sizes }
    }

    /// Takes the leaf index of each proposed write from the core's `leaf_indexes`.
    pub(crate) fn record_leaf_indexes(
        &mut self,
        leaf_indexes: &mut impl Iterator<Item = Option<u64>>,
    ) {
        for index in self.write_leaf_indexes.len()..self.request.writes.len() {
            let is_proposed = self.forwarded_writers.get(index).is_none_or(Option::is_some);
            self.write_leaf_indexes.extend(if is_proposed {
                leaf_indexes.next()
            } else {
                Some(None)
            });
        }
    }
}

pub(crate) enum Work {
    /// `shards` is in ascending order.
    Certified {
        nonce: Nonce,
        is_bulk: bool,
        shards: Vec<UncertifiedShard>,
    },
    /// `shards` holds those that still wait for the certificate of the request with `nonce`.
    FollowUp {
        nonce: Nonce,
        shards: Vec<UncertifiedShard>,
    },
    Query(Query),
    /// `call` is present until the gateway gets it. `item_count` is that of its open items.
    Call {
        call: Option<Box<Call>>,
        item_count: usize,
    },
}

impl Work {
    pub(crate) fn from_certified(
        request: CertifiedRequest,
        shard_count: u8,
    ) -> Result<Self, Refusal> {
        let CertifiedRequest { nonce, is_bulk, .. } = request;
        Ok(Self::Certified { nonce, is_bulk, shards: validate_shards(request, shard_count)? })
    }

    pub(crate) fn from_follow_up(
        FollowUpRequest { nonce, reads }: FollowUpRequest,
        shard_count: u8,
    ) -> Result<Self, Refusal> {
        let build_request = |(shard, reads)| ShardRequest { reads, ..ShardRequest::new(shard, 0) };
        let shards = reads.into_iter().map(build_request).collect();
        let request = CertifiedRequest { nonce, manifest_version: 0, is_bulk: false, shards };
        Ok(Self::FollowUp { nonce, shards: validate_shards(request, shard_count)? })
    }

    fn get_shards(&self) -> &[UncertifiedShard] {
        match self {
            Self::Certified { shards, .. } | Self::FollowUp { shards, .. } => shards,
            Self::Query(_) | Self::Call { .. } => &[],
        }
    }

    pub(crate) fn get_shards_mut(&mut self) -> &mut [UncertifiedShard] {
        match self {
            Self::Certified { shards, .. } | Self::FollowUp { shards, .. } => shards,
            Self::Query(_) | Self::Call { .. } => &mut [],
        }
    }

    fn find_call_kind(&self) -> Option<&CallKind> {
        if let Self::Call { call: Some(call), .. } = self { Some(&call.kind) } else { None }
    }

    pub(crate) fn is_call(&self) -> bool {
        matches!(self, Self::Call { .. })
    }

    pub(crate) fn list_shard_requests(&self) -> impl Iterator<Item = &ShardRequest> {
        let called = match self.find_call_kind() {
            Some(CallKind::Shards(shards)) => &shards[..],
            _ => &[],
        };
        self.get_shards().iter().map(|shard| &shard.request).chain(called)
    }

    /// Returns whether this gets hints in the restore class. A follow-up does if it reads an ancestor.
    pub(crate) fn has_hints(&self) -> bool {
        let mut reads = self.list_shard_requests().flat_map(|request| &request.reads);
        matches!(self, Self::Certified { .. })
            || (!self.is_call() && reads.any(|read| matches!(read, Read::Access { .. })))
    }

    /// Returns whether this asks for many documents, and for the head of every shard that their checks
    /// can depend on.
    pub(crate) fn is_self_contained(&self, shard_count: u8) -> bool {
        let reads = self.list_shard_requests().flat_map(|request| &request.reads);
        let mut documents = reads.filter(|read| matches!(read, Read::Access { .. }));
        matches!(self, Self::Certified { shards, .. } if shards.len() == usize::from(shard_count))
            && documents.nth(freshledger_wire::FOLLOWED_DOCUMENTS_MIN - 1).is_some()
    }

    pub(crate) fn may_widen(&self) -> bool {
        self.list_writes().any(|write| !write.body.is_only_narrowing())
    }

    pub(crate) fn list_writes(&self) -> impl Iterator<Item = &Write> {
        self.list_shard_requests().flat_map(|request| &request.writes)
    }

    pub(crate) fn list_uncertified_shards(&self) -> ShardMask {
        self.get_shards().iter().map(|shard| shard.request.shard).collect()
    }

    /// Checks that the node of `service` can answer.
    pub(crate) fn validate<Address>(&self, service: &Service<Address>) -> Result<(), Refusal> {
        let check_hosted = |shard| match service.config.hosted_shards.contains(shard) {
            true => Ok(()),
            false => Err(Refusal::Invalid(format!("shard {shard} is not in this node's cell"))),
        };
        if let Self::Query(Query::ConsistencyProof { shard, from, to }) = *self {
            check_hosted(shard)?;
            if !(1..=to).contains(&from) {
                return Err(Refusal::Invalid(format!("from is {from}; expected 1 to {to}")));
            }
            // The proof reveals the root at `to`, which must not be above a certified head.
            if to > service.certified_sizes[shard.index()].load(Ordering::Relaxed) {
                return Err(Refusal::Lagging);
            }
        }
        if let Self::Query(Query::ReportHead(evidence)) = self {
            check_hosted(evidence.shard)?;
        }
        self.list_uncertified_shards().iter().try_for_each(check_hosted)
    }

    pub(crate) fn find_read_role(&self) -> CredentialRole {
        let roles = self.list_shard_requests().flat_map(|request| {
            let log_role = request.leaf_read.map(|_| CredentialRole::Reader);
            request.reads.iter().map(Read::get_required_role).chain(log_role)
        });
        let is_listing = matches!(self.find_call_kind(), Some(CallKind::Listing(_)));
        roles
            .chain(is_listing.then_some(CredentialRole::Reader))
            .max()
            .unwrap_or(CredentialRole::Checker)
    }

    pub(crate) fn find_required_role(&self) -> CredentialRole {
        let write_roles = self.list_writes().map(|write| write.body.get_required_role());
        match self {
            Self::Query(
                Query::InstallManifest(_) | Query::InstallLearners(_) | Query::ChangeMembership(_),
            ) => CredentialRole::Admin,
            _ => write_roles.fold(self.find_read_role(), Ord::max),
        }
    }

    /// Returns the `stated` class, unless the contents do not belong in the share of writes.
    pub(crate) fn classify(&self, stated: Option<Class>, role: CredentialRole) -> Class {
        let has_read =
            |request: &ShardRequest| !request.reads.is_empty() || request.leaf_read.is_some();
        match (self, stated) {
            (Self::Query(query), _)
                if role >= CredentialRole::Writer
                    && !matches!(
                        query,
                        Query::ConsistencyProof { .. }
                            | Query::RelayedConsistencyProof { .. }
                            | Query::ReportHead(_)
                    ) =>
            {
                Class::Narrowing
            }
            (Self::Certified { is_bulk: true, .. }, _) => Class::Bulk,
            (_, Some(class @ (Class::Restore | Class::Read | Class::Bulk))) => class,
            _ if role < CredentialRole::Writer
                || matches!(
                    self.find_call_kind(),
                    Some(CallKind::Checks(..) | CallKind::Listing(_))
                )
                || self.list_shard_requests().any(has_read) =>
            {
                Class::Read
            }
            (_, None | Some(Class::Narrowing)) if !self.may_widen() => Class::Narrowing,
            _ => Class::Write,
        }
    }

    pub(crate) fn estimate_cost(&self) -> usize {
        let costs = (self.get_shards().iter())
            .map(|shard| shard.request.estimate_cost() + shard.link_sizes.len() * HEAD_COST);
        REQUEST_COST
            + costs.sum::<usize>()
            + self.find_call_kind().map_or(0, CallKind::estimate_cost)
    }
}

fn validate_shards(
    request: CertifiedRequest,
    shard_count: u8,
) -> Result<Vec<UncertifiedShard>, Refusal> {
    request.validate(shard_count).map_err(|error| Refusal::Invalid(error.to_string()))?;
    Ok(request.shards.into_iter().map(UncertifiedShard::new).collect())
}

/// Builds the core's part of a request. It proposes only the writes that are not yet decided.
/// `credential` is that of the connection, which a gateway lacks.
pub(crate) fn build_client_request(
    connection_id: u64,
    credential: Option<&VerifiedCredential>,
    nonce: Nonce,
    is_timed: bool,
    class: Class,
    shards: &[UncertifiedShard],
) -> ClientRequest {
    let undecided = shards.iter().filter(|shard| shard.write_leaf_indexes.is_empty());
    let writes = undecided.flat_map(|UncertifiedShard { request, forwarded_writers, .. }| {
        request.writes.iter().enumerate().filter_map(move |(index, write)| {
            let credential = credential.or_else(|| forwarded_writers[index].as_ref())?.clone();
            let command = encode(&Command::Write(credential.get_credential().id, write.clone()));
            let (shard, request_id) = (request.shard, write.request_id);
            Some(EncodedWrite { shard, request_id, command, credential })
        })
    });
    let shards = shards.iter().map(|shard| shard.request.shard).collect();
    let is_restore = class == Class::Restore;
    ClientRequest { connection_id, nonce, is_timed, is_restore, shards, writes: writes.collect() }
}
