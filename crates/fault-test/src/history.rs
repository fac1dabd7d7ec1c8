//! What clients sent and received, and the file that holds it.
//!
//! The file is a [`HistoryHeader`] and then [`Event`]s, in Borsh. All times are nanoseconds since
//! the start of the recording, on one monotonic clock.

use std::collections::HashMap;
use std::fs::File;
use std::io::BufReader;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_protocol::{Head, NodeId, ObjectStatus, Rejection, Role, ShardId, Version};

use crate::model::{ObjectId, ObjectState, WriteCall};
use crate::namespace::Namespace;

/// The magic bytes and the format version.
pub(crate) const FILE_PREFIX: ([u8; 8], u32) = (*b"FLDGHIST", 4);

/// What a client was asked to do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Call {
    /// A write.
    Write(WriteCall),
    /// A check of a document for the principal in a slot.
    Check(ObjectId, u8),
    /// A listing of a document's grants or a group's members.
    List(ObjectId),
    /// A read of an object's status and version.
    ReadHeader(ObjectId),
    /// A read of every shard's head.
    FetchHeads,
    /// A revocation of all grants of a document.
    RevokeAll(ObjectId),
}

impl Call {
    pub(crate) fn get_object(&self) -> Option<ObjectId> {
        match *self {
            Self::Write(WriteCall { object, .. })
            | Self::Check(object, _)
            | Self::List(object)
            | Self::RevokeAll(object)
            | Self::ReadHeader(object) => Some(object),
            Self::FetchHeads => None,
        }
    }
}

/// The value that a read returned.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReadValue {
    /// The document's own or inherited status, and the role if access is allowed.
    Decision(ObjectStatus, Option<Role>),
    /// The listed state, and the bit mask of the slots that are marked as deleted accounts. Its high
    /// byte has those that are marked as suspended.
    Listing(ObjectState, u16),
    /// The object's status.
    Status(ObjectStatus),
    /// A restore's allow through a group, which reports no version.
    UnversionedAllow(Role),
}

impl ReadValue {
    /// Returns the role, if this is an allow.
    pub(crate) fn get_role(self) -> Option<Role> {
        match self {
            Self::Decision(_, role) => role,
            Self::UnversionedAllow(role) => Some(role),
            Self::Listing(..) | Self::Status(_) => None,
        }
    }
}

/// Why a call returned no answer.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Failure {
    /// The call timed out.
    Unavailable,
    /// An invalid proof, or a refusal of a valid request or credential. No honest node causes it.
    InvalidResponse(Box<str>),
    /// The client holds evidence of a fork or a rollback.
    Fork(Box<str>),
    /// A listing held an entry twice, or one that no operation wrote.
    UnexpectedEntry(Box<str>),
    /// A write named the link by its listed hash, and the link had no grant.
    LinkNotFound,
    /// The caller dropped the call's future.
    Canceled,
    /// A move or a subgroup would have formed a cycle, or an old or new ancestor is deleted.
    InvalidMove,
}

/// What a client returned.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    /// The write was acknowledged.
    Written {
        /// The index of its leaf.
        leaf_index: u64,
        /// The size of the acknowledging head.
        size: u64,
        /// Whether it changed the object.
        is_changed: bool,
    },
    /// The write was rejected, with a proof.
    Rejected(Rejection),
    /// The read was answered.
    Read {
        /// The size of the certified head.
        size: u64,
        /// The object's version at that head.
        version: Version,
        /// The answer.
        value: ReadValue,
    },
    /// A head for every shard, in order.
    Heads(Vec<Head>),
    /// The call failed and has no effect.
    Failed(Failure),
    /// The write may have been applied, or may be applied later.
    OutcomeUnknown(Failure),
    /// Every grant was revoked.
    RevokedAll,
}

impl Reply {
    /// Returns whether this is a verified answer.
    pub fn is_answer(&self) -> bool {
        !matches!(self, Self::Failed(_) | Self::OutcomeUnknown(_))
    }
}

/// One call with its reply.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Operation {
    /// The index in [`History::operations`].
    pub id: u64,
    /// The client that made the call.
    pub client_id: u32,
    /// The node that the client is pinned to.
    pub coordinator: Option<NodeId>,
    /// A time before the call began.
    pub start_ns: u64,
    /// A time after it returned.
    pub end_ns: u64,
    /// The call.
    pub call: Call,
    /// Its reply.
    pub reply: Reply,
}

/// What a fault implies for the operations that run during it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Effect {
    /// No majority exists during the whole interval, so nothing is answered.
    NoMajority,
    /// These nodes reach no majority during the whole interval, so they answer nothing.
    Isolation(Vec<NodeId>),
    /// The client with this id receives altered responses.
    Tampering(u32),
    /// Like [`Self::Isolation`], for calls on these shards. Other cells serve the same clients.
    ShardIsolation(Vec<NodeId>, Vec<ShardId>),
    /// The cell keeps a majority, so no call fails unless its client is pinned to a node.
    Availability,
}

/// An injected fault.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fault {
    /// The kind of fault, by which the report groups.
    pub name: String,
    /// The start of its interval.
    pub start_ns: u64,
    /// The end of its interval.
    pub end_ns: u64,
}

/// An interval in which an [`Effect`] holds.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Condition {
    /// What holds.
    pub effect: Effect,
    /// A time after it began to hold.
    pub start_ns: u64,
    /// A time before it ceased to hold.
    pub end_ns: u64,
}

/// The commit positions that a node reported in its status.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PositionSample {
    /// The node.
    pub node: NodeId,
    /// A time after it reported them.
    pub time_ns: u64,
    /// The size of the newest head that each of its replicas had applied, in order of shard.
    pub sizes: Vec<(ShardId, u64)>,
}

/// A head that a client accepted for a nonce of one operation.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedHead {
    /// The operation.
    pub operation_id: u64,
    /// The head's shard.
    pub shard: ShardId,
    /// The head's size.
    pub size: u64,
    /// The nodes whose signatures in the certificate cover that shard.
    pub signers: Vec<NodeId>,
}

/// The parameters of a recording.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryHeader {
    /// The prefix of its identifiers.
    pub namespace: Namespace,
    /// The Unix time of its start. Only [`History::add_external_faults`] uses it.
    pub start_unix_ns: u64,
    /// The cluster's number of shards.
    pub shard_count: u8,
    /// The cluster's duplicate window, in leaves.
    pub window: u64,
}

impl HistoryHeader {
    /// Returns the shard of `object`.
    pub fn compute_shard(&self, object: ObjectId) -> ShardId {
        self.namespace.compute_key(object).compute_shard(self.shard_count)
    }
}

/// One record of a history file.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum Event {
    /// An operation returned.
    Operation(Operation),
    /// A fault ended.
    Fault(Fault),
    /// A condition ended.
    Condition(Condition),
    /// Every operation has returned.
    End,
    /// The members of all cells at the start of the recording.
    InitialMembers(Vec<NodeId>),
    /// A node reported its commit positions.
    PositionSample(PositionSample),
    /// An operation returned whose certificates are known.
    SignedHeads(Vec<SignedHead>),
    /// A write returned with an unknown outcome.
    WriteDeadline {
        /// The write.
        operation_id: u64,
        /// A time at or after the deadline of its call, or the end of a canceled call's validity.
        deadline_ns: u64,
    },
}

/// A complete recording.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct History {
    /// Its parameters.
    pub header: HistoryHeader,
    /// All operations, indexed by id.
    pub operations: Vec<Operation>,
    /// The injected faults.
    pub faults: Vec<Fault>,
    /// What those faults imply.
    pub conditions: Vec<Condition>,
    /// The members of all cells at the start. The log holds the later ones.
    pub initial_members: Vec<NodeId>,
    /// The nodes' commit positions, in ascending order of time.
    pub position_samples: Vec<PositionSample>,
    /// The heads whose signers are known.
    pub signed_heads: Vec<SignedHead>,
    /// By operation id, a time at or after the deadline of each write with an unknown outcome.
    pub write_deadlines_ns: HashMap<u64, u64>,
}

impl History {
    /// Creates a history without events.
    pub fn new(header: HistoryHeader) -> Self {
        Self {
            header,
            operations: Vec::new(),
            faults: Vec::new(),
            conditions: Vec::new(),
            initial_members: Vec::new(),
            position_samples: Vec::new(),
            signed_heads: Vec::new(),
            write_deadlines_ns: HashMap::new(),
        }
    }

    /// Reads the history file at `path`.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        Self::read_events(path).with_context(|| format!("cannot read the history {path:?}"))
    }

    fn read_events(path: &Path) -> anyhow::Result<Self> {
        let reader = &mut BufReader::with_capacity(1 << 20, File::open(path)?);
        let prefix = <([u8; 8], u32)>::deserialize_reader(reader)?;
        ensure!(prefix == FILE_PREFIX, "it is not a history of format version {}", FILE_PREFIX.1);
        let mut history = Self::new(HistoryHeader::deserialize_reader(reader)?);
        loop {
            match Event::deserialize_reader(reader).context("the recording is incomplete")? {
                Event::Operation(operation) => history.operations.push(operation),
                Event::Fault(fault) => history.faults.push(fault),
                Event::Condition(condition) => history.conditions.push(condition),
                Event::End => break,
                Event::InitialMembers(members) => history.initial_members = members,
                Event::PositionSample(sample) => history.position_samples.push(sample),
                Event::SignedHeads(heads) => history.signed_heads.extend(heads),
                Event::WriteDeadline { operation_id, deadline_ns } => {
                    history.write_deadlines_ns.insert(operation_id, deadline_ns);
                }
            }
        }
        history.position_samples.sort_unstable_by_key(|sample| sample.time_ns);
        history.operations.sort_unstable_by_key(|operation| operation.id);
        for (operation, expected_id) in history.operations.iter().zip(0..) {
            ensure!(operation.id == expected_id, "operation {expected_id} is missing");
        }
        Ok(history)
    }

    /// Adds faults from lines of `NAME START END [no-majority | isolated NODE... shards SHARD...]`,
    /// with times in Unix seconds.
    pub fn add_external_faults(&mut self, text: &str) -> anyhow::Result<()> {
        for (line, line_number) in text.lines().zip(1..) {
            self.add_external_fault(line)
                .with_context(|| format!("line {line_number}: {line:?}"))?;
        }
        Ok(())
    }

    fn add_external_fault(&mut self, line: &str) -> anyhow::Result<()> {
        let fields: Vec<_> = line.split([' ', '\t', ',']).filter(|it| !it.is_empty()).collect();
        let (name, start, end, effect) = match fields[..] {
            [] => return Ok(()),
            [name, start, end] => (name, start, end, None),
            [name, start, end, "no-majority"] => (name, start, end, Some(Effect::NoMajority)),
            [name, start, end, "isolated", ref ids @ ..] => {
                (name, start, end, Some(parse_isolation(ids)?))
            }
            _ => bail!("expected NAME START END [no-majority | isolated NODE... shards SHARD...]"),
        };
        let parse_time = |text: &str| {
            let unix_ns = (text.parse::<f64>()? * 1e9) as u64;
            anyhow::Ok(unix_ns.saturating_sub(self.header.start_unix_ns))
        };
        let (start_ns, end_ns) = (parse_time(start)?, parse_time(end)?);
        ensure!(start_ns <= end_ns && end_ns > 0, "END is before START or before the recording");
        self.faults.push(Fault { name: name.escape_debug().to_string(), start_ns, end_ns });
        if let Some(effect) = effect {
            self.conditions.push(Condition { effect, start_ns, end_ns });
        }
        Ok(())
    }
}

/// Parses the fields `NODE... shards SHARD...`.
fn parse_isolation(fields: &[&str]) -> anyhow::Result<Effect> {
    let lists = Vec::from_iter(fields.split(|field| *field == "shards"));
    let [nodes @ [_, ..], shards @ [_, ..]] = lists[..] else {
        bail!("expected isolated NODE... shards SHARD...")
    };
    Ok(Effect::ShardIsolation(
        nodes.iter().map(|id| id.parse().map(NodeId)).collect::<Result<_, _>>()?,
        shards.iter().map(|id| id.parse().map(ShardId)).collect::<Result<_, _>>()?,
    ))
}
