//! One call's work on one shard.

use std::sync::Arc;
use std::time::Instant;

use freshledger_proof::Hash;
use freshledger_protocol::call::CheckItem;
use freshledger_protocol::wire::{CertifiedResponse, ShardRequest};
use freshledger_protocol::{FormatVersion, Nonce, Read, ShardId, Write};
use freshledger_verifier::{
    CertifiedHead, CertifiedState, HeadPair, PendingRequest, ProvenLeaf, ProvenRead, ResultSet,
    WriteReceipt,
};
use freshledger_wire::schedule::{Class, EstimateCost, HEAD_COST, ITEM_COST, LISTING_COST};
use tokio::sync::mpsc::UnboundedSender;

use crate::CallTrace;
use crate::dependent_proofs::DependentProofs;
use crate::inbox::{Caller, Reply};
use crate::relay::Relay;

/// The properties of a write for which a node may refuse its whole request.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct WriteKind {
    /// A nearly full disk refuses it.
    may_widen: bool,
    /// A cell refuses it until `cluster upgrade` has run.
    needs_upgrade: bool,
}

impl WriteKind {
    pub(crate) fn for_writes(writes: &[Write]) -> Self {
        Self {
            may_widen: writes.iter().any(|write| !write.body.is_only_narrowing()),
            needs_upgrade: (writes.iter())
                .any(|it| it.required_version() > FormatVersion::OLDEST_ACTIVE),
        }
    }
}

/// What a gateway finds the reads of.
#[derive(Clone)]
pub(crate) enum CallItem {
    Check(CheckItem),
    /// An encoded [`PageRequest`](freshledger_listing::PageRequest), which is alone in its call.
    Listing(Arc<[u8]>),
}

/// What a job asks for, and where its verified result goes.
pub(crate) enum Work {
    /// A fresh head, with any reads and writes. It is within the limits of one shard's request.
    Certify(ShardRequest, Reply<ShardResults>),
    /// The reads that a gateway has proven for this check, among those for other checks. They may not
    /// decide it, and are none if no gateway serves the client.
    Check(CallItem, Reply<Arc<ResultSet>>),
    /// The unverified state proof of further reads at the head that is certified for this nonce.
    /// Only the node that got the nonce can answer, so the job is never retried.
    FollowUp(Nonce, ShardRequest, Reply<Vec<u8>>),
    /// A request whose nonce the caller chose, and whose response it keeps for a saved proof.
    Record(Arc<PendingRequest>, Reply<CertifiedResponse>),
    /// The consistency proof between two heads.
    ProveConsistency(HeadPair, Reply<Vec<Hash>>),
    /// The root that the log of this head had at this size.
    FetchLogRoot(CertifiedHead, u64, Reply<Hash>),
    /// A connection for the shard, and those of the other cells, with their greetings. It sends nothing, and has the restore class.
    Connect(Reply<()>),
    /// A gateway's request for any shards of the cell. It is never retried.
    Relay(Box<Relay>),
}

impl Work {
    /// Makes a node certify a head of `shard`, which no caller needs.
    pub(crate) fn for_unawaited_head(shard: ShardId) -> Self {
        Self::Certify(ShardRequest::new(shard, 0), Reply::new(&Arc::default()))
    }
}

/// The result of a [`Work::Certify`].
pub(crate) struct ShardResults {
    pub(crate) head: CertifiedHead,
    /// Only for a job of [`Class::Restore`].
    pub(crate) state: Option<CertifiedState>,
    pub(crate) reads: Vec<ProvenRead>,
    pub(crate) writes: Vec<Option<WriteReceipt>>,
    pub(crate) leaves: Vec<ProvenLeaf>,
    /// Those of the whole response, if the job has reads.
    pub(crate) dependents: Option<Arc<DependentProofs>>,
}

/// A node's unverified prediction of the group reads that the request with `nonce` leads to.
pub(crate) struct GroupHints {
    pub(crate) nonce: Nonce,
    pub(crate) reads: Vec<Read>,
}

/// Takes the hints of a job's request, with the job's shard if the job asks only for a head. The
/// channel closes once every job has its hints or has ended.
pub(crate) type HintSender = UnboundedSender<(Option<ShardId>, Arc<GroupHints>)>;

pub(crate) struct Job {
    pub(crate) shard: ShardId,
    pub(crate) class: Class,
    pub(crate) deadline: Instant,
    pub(crate) cost: usize,
    /// That of its call, if the job begins a restore, which a node must therefore admit.
    pub(crate) announced_cost: Option<usize>,
    pub(crate) failure_count: u32,
    /// Whether a refusal may have been for another job, so that it joins only those of its kind.
    pub(crate) is_isolated: bool,
    /// Whether it goes to a node of its cell, and not to a gateway.
    pub(crate) is_direct: bool,
    /// Its index among the items of the call to a gateway that holds it.
    pub(crate) item_index: u32,
    pub(crate) work: Work,
    pub(crate) hint_sender: Option<HintSender>,
    pub(crate) trace: Option<CallTrace>,
}

impl Job {
    pub(crate) fn new(shard: ShardId, class: Class, deadline: Instant, work: Work) -> Self {
        let cost = match &work {
            Work::Certify(request, _) | Work::FollowUp(_, request, _) => request.estimate_cost(),
            Work::Record(pending, _) => pending.request().shards[0].estimate_cost(),
            Work::ProveConsistency(..) | Work::FetchLogRoot(..) => HEAD_COST,
            Work::Check(CallItem::Listing(_), _) => LISTING_COST,
            // The document and the account.
            Work::Check(..) => 2 * ITEM_COST,
            Work::Connect(_) => 0,
            Work::Relay(relay) => relay.estimate_cost(),
        };
        Self {
            shard,
            class,
            deadline,
            cost,
            announced_cost: None,
            failure_count: 0,
            is_isolated: false,
            is_direct: true,
            item_index: 0,
            work,
            hint_sender: None,
            trace: None,
        }
    }

    /// Lets the job go to a gateway unless `is_direct`. A saved proof needs the nonce that its caller chose.
    pub(crate) fn with_route(self, is_direct: bool) -> Self {
        let is_direct = is_direct || matches!(self.work, Work::Record(..) | Work::FollowUp(..));
        Self { is_direct, ..self }
    }

    pub(crate) fn caller(&self) -> &dyn Caller {
        match &self.work {
            Work::Certify(_, reply) => reply,
            Work::Check(_, reply) => reply,
            Work::FollowUp(.., reply) => reply,
            Work::Record(_, reply) => reply,
            Work::ProveConsistency(_, reply) => reply,
            Work::FetchLogRoot(.., reply) => reply,
            Work::Connect(reply) => reply,
            Work::Relay(relay) => &**relay,
        }
    }

    pub(crate) fn compute_write_kind(&self) -> WriteKind {
        let Work::Certify(request, _) = &self.work else { return WriteKind::default() };
        WriteKind::for_writes(&request.writes)
    }

    pub(crate) fn is_awaited(&self, now: Instant) -> bool {
        now < self.deadline && self.caller().is_waiting()
    }

    /// Records that the job is being sent. Returns `false` if it must not be sent any more.
    pub(crate) fn begin_send(&self, now: Instant) -> bool {
        let has_write =
            matches!(&self.work, Work::Certify(request, _) if !request.writes.is_empty());
        now < self.deadline && self.caller().record_send(has_write)
    }
}

/// The jobs that one call starts together.
pub struct Step {
    /// Of one class and one deadline. A step without jobs only opens connections.
    pub(crate) jobs: Vec<Job>,
    /// Whether it begins a call. Only such a step waits for credit on all its cells.
    pub(crate) is_first: bool,
}
