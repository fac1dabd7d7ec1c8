//! Compares two trusted heads of one shard, and keeps them as evidence if they conflict.

use std::fmt;
use std::sync::Arc;

use freshledger_proof::{Hash, log};
use freshledger_protocol::wire::LinkRequest;

use crate::{CertifiedHead, InvalidProof, TrustedHead, VerifyError};

const RESTORE_ADVICE: &str = "; all members changed in between, as in `cluster restore`. If the operator confirms a restore, \
    it has lost writes that this client has seen: stop the client, rename its head file and cursors to keep them as \
    evidence, and repeat its writes since the backup";

/// How two trusted heads conflict.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ForkKind {
    /// The heads differ at one size, or the larger one has the lower epoch.
    ConflictingHeads,
    /// The larger log starts with other leaves than the smaller one.
    DivergentPrefix {
        /// The root that the larger log had at the smaller size.
        prefix_root: Hash,
        /// The consistency proof from `prefix_root` to the larger head.
        proof: Vec<Hash>,
    },
    /// The smaller head was certified for a nonce that was sent after the larger one was accepted.
    /// Only the client that sent the nonce knows that order; a third party cannot check it.
    Rollback,
}

/// Two trusted heads of one shard that a correct cluster never produces.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub struct ForkEvidence {
    heads: HeadPair,
    kind: ForkKind,
}

impl ForkEvidence {
    /// Returns the two heads.
    pub fn heads(&self) -> &HeadPair {
        &self.heads
    }

    /// Returns how they conflict.
    pub fn kind(&self) -> &ForkKind {
        &self.kind
    }

    /// Returns the head that the cell's log lacked when the conflict was found: the earlier one, or
    /// the one that a node's proof has shown to be no prefix.
    pub fn get_missing_head(&self) -> &TrustedHead {
        let HeadPair { smaller, larger } = &self.heads;
        match self.kind {
            ForkKind::Rollback => larger,
            ForkKind::ConflictingHeads if larger.epoch < smaller.epoch => larger,
            // Two heads of one size are in the order in which they were accepted.
            ForkKind::ConflictingHeads | ForkKind::DivergentPrefix { .. } => smaller,
        }
    }

    /// Returns whether the newer of the heads' manifests has retired every member that the shard has
    /// in the older one, as after a restore from a backup. A move of the shard retires none.
    pub fn has_disjoint_members(&self) -> bool {
        let HeadPair { smaller, larger } = &self.heads;
        let mut manifests = [smaller.manifest(), larger.manifest()];
        manifests.sort_by_key(|it| (it.get_rank(), it.signed().get_links().len()));
        let [older, newer] = manifests;
        let cells = older.cells.iter().filter(|cell| cell.shards.contains(smaller.shard));
        cells.flat_map(|cell| &cell.members).all(|member| newer.find_node_cell(member.id).is_none())
    }
}

impl fmt::Display for ForkEvidence {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let HeadPair { smaller, larger } = &self.heads;
        let (shard, smaller, larger) = (smaller.shard, smaller.size, larger.size);
        match self.kind {
            ForkKind::Rollback => write!(
                formatter,
                "rollback on shard {shard}: size {smaller} was certified after size {larger}"
            ),
            _ => write!(
                formatter,
                "fork on shard {shard}: the certified heads of sizes {smaller} and {larger} conflict"
            ),
        }?;
        if self.has_disjoint_members() { formatter.write_str(RESTORE_ADVICE) } else { Ok(()) }
    }
}

/// Two trusted heads of one shard, which a consistency proof may link.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HeadPair {
    smaller: TrustedHead,
    larger: TrustedHead,
}

impl HeadPair {
    /// Orders two heads by size. Fails if they conflict in a way that needs no proof.
    pub fn new(first: impl Into<TrustedHead>, second: CertifiedHead) -> Result<Self, VerifyError> {
        let (first, second) = (first.into(), TrustedHead::from(second));
        if first.shard != second.shard {
            return Err(InvalidProof::UnexpectedShard(second.shard).into());
        }
        check_conflict(&first, &second)?;
        Ok(Self::order_heads(first, second))
    }

    /// Like [`Self::new`], where `later` was certified for a nonce sent after `earlier` was accepted.
    /// A smaller `later` is then a rollback.
    pub fn from_sequence(
        earlier: impl Into<TrustedHead>,
        later: CertifiedHead,
    ) -> Result<Self, VerifyError> {
        let earlier = earlier.into();
        let is_rollback = later.size < earlier.size;
        let heads = Self::new(earlier, later)?;
        if is_rollback { Err(heads.into_error(ForkKind::Rollback)) } else { Ok(heads) }
    }

    pub(crate) fn order_heads(first: TrustedHead, second: TrustedHead) -> Self {
        if first.size <= second.size {
            Self { smaller: first, larger: second }
        } else {
            Self { smaller: second, larger: first }
        }
    }

    /// Returns the head with the smaller size.
    pub fn smaller(&self) -> &TrustedHead {
        &self.smaller
    }

    /// Returns the head with the larger size.
    pub fn larger(&self) -> &TrustedHead {
        &self.larger
    }

    /// Returns the request for the proof that [`Self::verify_link`] needs.
    pub fn to_request(&self) -> LinkRequest {
        let Self { smaller, larger } = self;
        LinkRequest { shard: larger.shard, from: smaller.size, to: larger.size }
    }

    /// Checks that the larger head extends the smaller one.
    ///
    /// A proof that merely fails is invalid, since anyone can make one. It is evidence of a fork
    /// only if it links the larger head to another root at the smaller size.
    pub fn verify_link(&self, proof: &[Hash]) -> Result<(), VerifyError> {
        let Self { smaller, larger } = self;
        let (prefix_root, proof) =
            log::verify_prefix(smaller.size, larger.size, &larger.log_root, proof)
                .map_err(|error| InvalidProof::Consistency(larger.shard, error))?;
        if prefix_root == smaller.log_root {
            Ok(())
        } else {
            self.verify_prefix_root(&prefix_root, proof)
        }
    }

    /// Checks `proof` that the larger log had `prefix_root` at the smaller size, and reports a fork
    /// if that is not the smaller head's root.
    pub(crate) fn verify_prefix_root(
        &self,
        prefix_root: &Hash,
        proof: &[Hash],
    ) -> Result<(), VerifyError> {
        let Self { smaller, larger } = self;
        log::verify_consistency(smaller.size, prefix_root, larger.size, &larger.log_root, proof)
            .map_err(|error| InvalidProof::Consistency(smaller.shard, error))?;
        if *prefix_root == smaller.log_root {
            return Ok(());
        }
        let kind = ForkKind::DivergentPrefix { prefix_root: *prefix_root, proof: proof.to_vec() };
        Err(self.clone().into_error(kind))
    }

    pub(crate) fn into_error(self, kind: ForkKind) -> VerifyError {
        VerifyError::Fork(Arc::new(ForkEvidence { heads: self, kind }))
    }
}

/// Fails if two heads of one shard are [`ForkKind::ConflictingHeads`].
pub(crate) fn check_conflict(first: &TrustedHead, second: &TrustedHead) -> Result<(), VerifyError> {
    let is_conflict = if first.size == second.size {
        first.head() != second.head()
    } else {
        first.size.cmp(&second.size) == second.epoch.cmp(&first.epoch)
    };
    if is_conflict {
        let heads = HeadPair::order_heads(first.clone(), second.clone());
        return Err(heads.into_error(ForkKind::ConflictingHeads));
    }
    Ok(())
}
