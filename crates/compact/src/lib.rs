//! The compact encoding of certified responses, which omits what the client holds: its request, what
//! the connection has carried before, and what the client has declared.
//!
//! It is lossless: [`ResponseDecoder`] returns exactly the frame that a prover gave to
//! [`ResponseEncoder`], even if that proves a fork. The verifier sees only the decoded frame, so no
//! safety rule depends on this crate. `docs/reference/wire-protocol.md` defines the bytes of a
//! certified response, and the notation of these further forms:
//!
//! - A request's `Declaration` names the frontiers that the client holds at its `known_size`, each by
//!   the first 8 bytes of `H(00 || hashes)`. A node omits only data whose checksum equals its own, so
//!   a fork still arrives whole. The declared frontier at `linked_size` is the dictionary of a
//!   `HeadProof`. The head `4 Declared { epoch: Var, linked_size: Var, added_size: Var, state_root: Hash,
//!   extension: Hash.. }` extends it, and sets the connection's frontier.
//! - A segment of kind 7 occurs only on a gateway's connection to a cell. It has a `u16` slot among 8,192
//!   that each shard has, all zero at first, and the proof continues with that slot's hash. If 8,192 is
//!   added to the slot, a new hash for it follows.
//! - A `StateProofs` for a gateway, or one that holds a parent, is `{ id: u64, tag: u8 = 253, credit: Var, proofs: List<{ shard: u8,
//!   state_proof: Segments }> }`.
//! - A `CallPart` is `{ id: u64, tag: u8 = 252, credit: Var, round, refused, decided: List<Var>, heads, proofs }`,
//!   and then each proof's reads. Each of `heads` is a `CompactFrame` from its `nonce_root` on. A read's
//!   digests are references to the call's checks, or to the ids in those proofs.
//! - A `DependentProofs` has the tag 251, and only those proofs and reads.

#![forbid(unsafe_code)]

mod cache;
mod decoder;
mod dictionary;
mod encoder;
mod extension;
mod leaves;
mod primitives;
mod reads;
mod record;
mod state_proof;
mod upper_cache;

use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::Hash;
use freshledger_proof::log::{Frontier, hash_children};

pub use self::decoder::ResponseDecoder;
pub use self::dictionary::{Dictionary, Frontiers};
pub use self::encoder::ResponseEncoder;
pub use self::extension::{
    compute_new_root, extend_frontier, extract_old_frontier, split_prefix_proof,
};
pub use self::leaves::locate_writes;
pub use self::primitives::{Reader, Writer};
use freshledger_protocol::limits::SHARD_COUNT_MAX;
use freshledger_protocol::{ABSENT_HEAD_HASH, Head, ShardId, ShardMask, UnixTime};

/// Stands where the Borsh encoding of a frame has the tag of its response.
const COMPACT_TAG: u8 = u8::MAX;
/// Like [`COMPACT_TAG`], for a frame without the roots and the writes that follow from its request.
const RELATIVE_TAG: u8 = u8::MAX - 1;
/// Marks the state proofs of a follow-up, with their records in short forms.
const STATE_PROOFS_TAG: u8 = u8::MAX - 2;
/// Marks a part of a call. Its heads are encoded as after [`COMPACT_TAG`].
const CALL_PART_TAG: u8 = u8::MAX - 3;
/// Marks the proofs of dependent reads.
const DEPENDENT_PROOFS_TAG: u8 = u8::MAX - 4;
/// Is added to the number of a certificate's signatures if each has a time.
const TIMED_COUNT_OFFSET: u64 = 256;

const OMITTED_ROOT: Hash = [u8::MAX; _];

/// The hash of a heads tree's subtree without a head, for each level.
static ABSENT_SUBTREE_HASHES: LazyLock<Vec<Hash>> = LazyLock::new(|| {
    let hashes =
        std::iter::successors(Some(ABSENT_HEAD_HASH), |hash| Some(hash_children(hash, hash)));
    hashes.take(SHARD_COUNT_MAX.ilog2() as usize).collect()
});

/// How an answer's head, `linked_size` and consistency proof are encoded.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum HeadEncoding {
    Literal,
    /// The connection's previous head of the shard, linked to itself.
    Repeated,
    /// An extension of the frontier of that head.
    Extended,
    /// Like `Literal`, without the `log_root`, which follows from the consistency proof.
    Linked,
    /// An extension of a frontier that the client has declared.
    Declared,
    /// Like `Extended`, without the `state_root`, which follows from the state proof.
    ExtendedLog,
    /// Like `Repeated`, with the `state_root` that an `ExtendedLog` has omitted.
    RepeatedLog,
}

/// A shard's head in the connection's last compact frame that answered it.
#[derive(Debug, Clone)]
struct PreviousHead {
    /// An omitted `state_root` is [`OMITTED_ROOT`], because the client may have abandoned the request.
    head: Head,
    /// `None` until an extension has carried it.
    frontier: Option<Arc<Frontier>>,
}

/// The state that is equal at both ends of a connection after each frame.
#[derive(Debug, Clone, Default)]
struct ConnectionState {
    /// The `shard_mask` of the previous signature.
    shard_mask: ShardMask,
    /// The time of the previous signature that had one.
    time: UnixTime,
    /// In ascending order of shard.
    heads: Vec<PreviousHead>,
    /// The shards of `heads`. A search of the heads themselves would miss the CPU cache at each step.
    head_shards: Vec<ShardId>,
}

impl ConnectionState {
    fn search_shard(&self, shard: ShardId) -> Result<usize, usize> {
        self.head_shards.binary_search(&shard)
    }

    fn find_head(&self, shard: ShardId) -> Option<&PreviousHead> {
        self.search_shard(shard).ok().map(|index| &self.heads[index])
    }

    fn set_head(&mut self, head: Head, frontier: Option<Arc<Frontier>>) {
        match self.search_shard(head.shard) {
            Ok(index) => self.heads[index] = PreviousHead { head, frontier },
            Err(index) => {
                self.heads.insert(index, PreviousHead { head, frontier });
                self.head_shards.insert(index, head.shard);
            }
        }
    }

    /// Returns the hashes that the `leaves_proof` of the answer for `shard` may refer to.
    fn get_log_dictionary<'a>(&'a self, shard: ShardId, proof: &'a [Hash]) -> &'a [Hash] {
        let frontier = self.find_head(shard).and_then(|previous| previous.frontier.as_deref());
        frontier.map_or(proof, Frontier::hashes)
    }
}
