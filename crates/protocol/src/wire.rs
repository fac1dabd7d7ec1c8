//! The requests and responses that the verifier checks. Their frames are in `freshledger-wire`.

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::Hash;

use crate::limits::{
    LEAF_READ_COUNT_MAX, SHARD_LIST_ENTRIES_MAX, SHARD_READS_MAX, SHARD_WRITES_MAX,
};
pub use crate::wire_hints::{CheckDigests, EncodingHints, WriteLocation};
use crate::{
    Certificate, Head, InputError, LeafRead, Nonce, Read, ShardId, ShardMask, SignedManifest, Write,
};

/// Asks for the proof that links two heads which the client already holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LinkRequest {
    /// The shard.
    pub shard: ShardId,
    /// The smaller size.
    pub from: u64,
    /// The larger size.
    pub to: u64,
}

/// Reads and writes on shards of one cell, under one nonce.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedRequest {
    /// The nonce that the certificates must cover.
    pub nonce: Nonce,
    /// The version of the client's manifest. A node that holds a newer one refuses.
    pub manifest_version: u64,
    /// Whether this is background work, which yields to interactive requests.
    pub is_bulk: bool,
    /// The work for each shard, in strictly ascending order of shard.
    pub shards: Vec<ShardRequest>,
}

impl CertifiedRequest {
    /// Checks the request against the limits, and returns its shards.
    pub fn validate(&self, shard_count: u8) -> Result<ShardMask, InputError> {
        validate_shards(&self.shards, shard_count)
    }
}

pub(crate) fn validate_shards(
    shards: &[ShardRequest],
    shard_count: u8,
) -> Result<ShardMask, InputError> {
    if shards.is_empty() || !shards.is_sorted_by(|a, b| a.shard < b.shard) {
        return Err(InputError::new("shards", "expected 1 or more shards in ascending order"));
    }
    shards.iter().map(|request| request.validate(shard_count).map(|()| request.shard)).collect()
}

/// The work for one shard. Without reads and writes it asks for a certified head alone.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardRequest {
    /// The shard.
    pub shard: ShardId,
    /// The size of the client's newest head for the shard, or 0.
    pub known_size: u64,
    /// Reads, all answered at the certified head.
    pub reads: Vec<Read>,
    /// Writes, all decided at or below the certified head, in no guaranteed order.
    pub writes: Vec<Write>,
    /// A read of the log.
    pub leaf_read: Option<LeafRead>,
}

impl ShardRequest {
    /// Creates a request for the shard's certified head.
    pub fn new(shard: ShardId, known_size: u64) -> Self {
        Self { shard, known_size, reads: Vec::new(), writes: Vec::new(), leaf_read: None }
    }

    fn validate(&self, shard_count: u8) -> Result<(), InputError> {
        let shard = self.shard;
        if shard.0 >= shard_count {
            return Err(InputError::new("shard", format!("{shard} is not below {shard_count}")));
        }
        InputError::check_limit("reads", self.reads.len(), "reads", SHARD_READS_MAX)?;
        InputError::check_limit("writes", self.writes.len(), "writes", SHARD_WRITES_MAX)?;
        if self.reads.iter().any(|read| read.get_limit() == Some(0)) {
            return Err(InputError::new("limit", "expected at least 1 entry"));
        }
        let entry_count = self.reads.iter().map(Read::count_listed_entries).sum();
        InputError::check_limit("limit", entry_count, "entries", SHARD_LIST_ENTRIES_MAX)?;
        if let Some(LeafRead::Range { count, .. } | LeafRead::History { count, .. }) =
            self.leaf_read
            && !(1..=LEAF_READ_COUNT_MAX).contains(&count)
        {
            let reason = format!("{count} is not between 1 and {LEAF_READ_COUNT_MAX}");
            return Err(InputError::new("count", reason));
        }
        for Write { body, .. } in &self.writes {
            body.validate()?;
            let object_shard = body.compute_shard(shard_count);
            body.validate_record_shards(shard_count)?;
            if object_shard != shard {
                let reason = format!("a write to shard {object_shard} was sent to shard {shard}");
                return Err(InputError::new("shard", reason));
            }
        }
        Ok(())
    }
}

/// Answers for one or more shards under one certificate.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedResponse {
    /// The certificate.
    pub certificate: Certificate,
    /// Index of the client's nonce in the nonce tree.
    pub nonce_index: u32,
    /// Number of leaves in the nonce tree.
    pub nonce_count: u32,
    /// Inclusion proof of the nonce in `nonce_root`.
    pub nonce_proof: Vec<Hash>,
    /// Multi-leaf proof of the answers' heads in `heads_root`.
    pub heads_proof: Vec<Hash>,
    /// The answers, in strictly ascending order of shard.
    pub answers: Vec<ShardAnswer>,
}

/// The answer to a [`ShardRequest`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardAnswer {
    /// The certified head. On one connection a shard's sizes never decrease.
    pub head: Head,
    /// The larger of `known_size` and the size last sent on this connection, at most `head.size`.
    pub linked_size: u64,
    /// Consistency proof from `linked_size` to `head.size`; empty if the first is 0 or both are equal.
    pub consistency_proof: Vec<Hash>,
    /// State proof for the queries of all reads, in order; empty without reads.
    pub state_proof: Vec<u8>,
    /// For each write, the index of its leaf, or `None` if it was outside the duplicate window.
    pub write_leaf_indexes: Vec<Option<u64>>,
    /// Index and encoding of the writes' and the leaf read's leaves, in strictly ascending order.
    pub leaves: Vec<(u64, Vec<u8>)>,
    /// Multi-leaf proof of `leaves` in `head.log_root`.
    pub leaves_proof: Vec<Hash>,
    /// The prover's input to the compact encoding. It must be reset if another field is changed.
    #[borsh(skip)]
    pub hints: EncodingHints,
}

impl ShardAnswer {
    /// Creates the answer to a request for a head alone.
    pub fn new(head: Head, linked_size: u64, consistency_proof: Vec<Hash>) -> Self {
        Self {
            head,
            linked_size,
            consistency_proof,
            state_proof: Vec::new(),
            write_leaf_indexes: Vec::new(),
            leaves: Vec::new(),
            leaves_proof: Vec::new(),
            hints: EncodingHints::default(),
        }
    }
}

/// Why a node does not answer.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    /// A queue is full.
    #[error("the node is overloaded; retry after {retry_after_ms} ms")]
    Overloaded {
        /// How long the client should wait before it asks this node again.
        retry_after_ms: u32,
    },
    /// The node's replica is recovering, or the node is stopping. Another node may answer.
    #[error("the node's replica is not active")]
    NotActive,
    /// The node's replica is behind the certified head. Another node may answer.
    #[error("the node's replica is lagging")]
    Lagging,
    /// No majority signed, or committed the write, in time.
    #[error("no majority of replicas answered")]
    NoQuorum,
    /// The node could not read data that the answer needs, or has no space for a write. Another node may answer.
    #[error("the node cannot use its storage: {0:?}")]
    Storage(String),
    /// The node's manifest, which this holds, is newer than the client's, or the node is retired.
    #[error("the client's manifest is outdated")]
    ManifestOutdated(Box<SignedManifest>),
    /// The credential is invalid or revoked, or its role is too low.
    #[error("credential refused: {0:?}")]
    Unauthorized(String),
    /// The request breaks a rule or a limit.
    #[error("request refused: {0:?}")]
    Invalid(String),
    /// The node does not hold the certified state that a follow-up names.
    #[error("the node holds no certified state for the nonce")]
    NotRetained,
    /// No node of the cell with these shards accepts the gateway's connections.
    #[error("the gateway cannot connect to a cell")]
    Unreachable(ShardMask),
}
