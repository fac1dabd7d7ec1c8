//! Certificates: a majority's signatures over a batch of nonces and a set of heads.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use freshledger_proof::Hash;

use crate::encoding::serialize_trailer;
use crate::{ClusterId, NodeId, ShardMask, Signable, Signature, UnixTime, encode};

/// What a node signs in a round.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub struct RoundStatement {
    /// The cluster.
    pub cluster_id: ClusterId,
    /// Root of the round's nonce tree.
    pub nonce_root: Hash,
    /// Root of the tree of proposed heads.
    pub heads_root: Hash,
    /// The shards whose proposed head the signer has applied, and is not below the signer's floor.
    pub shard_mask: ShardMask,
    /// In a timed round, the signer's own clock when it signed.
    #[borsh(serialize_with = "serialize_trailer")]
    pub time: Option<UnixTime>,
}

const TIMED_DOMAIN: &[u8] = b"freshledger/v3/timed-round\0";

impl Signable for RoundStatement {
    const DOMAIN: &[u8] = b"freshledger/v1/round\0";

    fn to_message(&self) -> Vec<u8> {
        [if self.time.is_some() { TIMED_DOMAIN } else { Self::DOMAIN }, &encode(self)].concat()
    }
}

/// One node's signature of a [`RoundStatement`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct NodeSignature {
    /// The signer.
    pub node: NodeId,
    /// The statement's `shard_mask`.
    pub shard_mask: ShardMask,
    /// The statement's `time`.
    pub time: Option<UnixTime>,
    /// The signature.
    pub signature: Signature,
}

/// Certifies each shard whose bit three distinct members have set.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    /// Root of the round's nonce tree.
    pub nonce_root: Hash,
    /// Root of the tree of proposed heads.
    pub heads_root: Hash,
    /// Signatures in ascending order of node.
    #[borsh(serialize_with = "serialize_signatures", deserialize_with = "deserialize_signatures")]
    pub signatures: Vec<NodeSignature>,
}

impl Certificate {
    /// Returns whether any signer states its clock. Clients before format version 3 cannot decode that.
    pub fn has_times(&self) -> bool {
        self.signatures.iter().any(|signer| signer.time.is_some())
    }

    /// Returns the latest of the signers' clocks, if all of them state one.
    pub fn find_latest_time(&self) -> Option<UnixTime> {
        let times = self.signatures.iter().map(|signer| signer.time);
        times.reduce(|left, right| Some(left?.max(right?)))?
    }

    /// Returns the earliest of the signers' clocks, if all of them state one.
    pub fn find_earliest_time(&self) -> Option<UnixTime> {
        // `None` is less than every time.
        self.signatures.iter().map(|signer| signer.time).min()?
    }
}

/// Writes a `u16` count of signatures, and one of the times that follow them. Without times, that is
/// the `Vec` of earlier versions.
fn serialize_signatures(signers: &[NodeSignature], writer: &mut impl io::Write) -> io::Result<()> {
    let count = u16::try_from(signers.len()).map_err(io::Error::other)?;
    let has_times = signers.iter().all(|signer| signer.time.is_some());
    (count, if has_times { count } else { 0 }).serialize(writer)?;
    signers.iter().try_for_each(|it| (it.node, it.shard_mask, it.signature).serialize(writer))?;
    let mut times = signers.iter().filter_map(|signer| signer.time.filter(|_| has_times));
    times.try_for_each(|time| time.serialize(writer))
}

fn deserialize_signatures(reader: &mut impl io::Read) -> io::Result<Vec<NodeSignature>> {
    let (count, time_count) = <(u16, u16)>::deserialize_reader(reader)?;
    if time_count != 0 && time_count != count {
        return Err(io::Error::other(format!("{count} signatures have {time_count} times")));
    }
    let mut signers = Vec::new();
    for _ in 0..count {
        let (node, shard_mask, signature) = BorshDeserialize::deserialize_reader(reader)?;
        signers.push(NodeSignature { node, shard_mask, time: None, signature });
    }
    for signer in &mut signers[..time_count.into()] {
        signer.time = Some(UnixTime::deserialize_reader(reader)?);
    }
    Ok(signers)
}
