//! Decides which consistency proofs a set of heads needs before it replaces another.

use freshledger_proof::Hash;

use crate::{HeadPair, SavedHeads, VerifyError};

/// Heads that stay unreadable until [`Self::verify_links`] has a proof for each of [`Self::pairs`].
#[derive(Debug)]
#[must_use]
pub struct UnlinkedHeads {
    heads: SavedHeads,
    pairs: Vec<HeadPair>,
}

impl UnlinkedHeads {
    /// Selects the newer manifest, and the larger head of each shard, from a client's `own` heads
    /// and those `stored` in a file that other processes also write.
    ///
    /// A stored head needs no proof only if it is in `linked`, which must hold nothing but prefixes
    /// and extensions of `own`. The file may have been replaced, so it is not trusted to grow.
    pub fn for_merge(
        own: &SavedHeads,
        stored: &SavedHeads,
        linked: &SavedHeads,
    ) -> Result<Self, VerifyError> {
        let pairs = stored.heads().iter().filter_map(|stored| {
            let own = own.get_head(stored.shard)?;
            let is_linked = own.size != stored.size
                && linked.get_head(own.shard).is_some_and(|head| head.head() == stored.head());
            (!is_linked).then(|| HeadPair::new(own.clone(), stored.clone()))
        });
        let heads = own.heads().iter().chain(stored.heads()).cloned();
        let heads = SavedHeads::new(stored.manifest().clone(), heads);
        Self::new(heads.with_newer_manifest(own.manifest()), pairs)
    }

    /// Selects `fresh`, whose nonces were sent after the heads of `cursor` were accepted.
    ///
    /// # Panics
    /// If `fresh` lacks a shard of `cursor`.
    pub fn for_cursor(cursor: &SavedHeads, fresh: &SavedHeads) -> Result<Self, VerifyError> {
        let pairs = cursor.heads().iter().map(|earlier| {
            let later = fresh.get_head(earlier.shard).expect("every shard has a fresh head");
            HeadPair::from_sequence(earlier.clone(), later.clone())
        });
        Self::new(fresh.clone(), pairs)
    }

    fn new(
        heads: SavedHeads,
        pairs: impl Iterator<Item = Result<HeadPair, VerifyError>>,
    ) -> Result<Self, VerifyError> {
        let mut pairs: Vec<_> = pairs.collect::<Result<_, _>>()?;
        // Every log extends the empty one, and the heads of a pair are equal if their sizes are.
        pairs.retain(|pair| (1..pair.larger().size).contains(&pair.smaller().size));
        Ok(Self { heads, pairs })
    }

    /// Returns the pairs that need a proof.
    pub fn pairs(&self) -> &[HeadPair] {
        &self.pairs
    }

    /// Checks one of `proofs` for each of [`Self::pairs`], in order, and returns the selected heads.
    ///
    /// # Panics
    /// If the numbers of proofs and pairs differ.
    pub fn verify_links(self, proofs: &[Vec<Hash>]) -> Result<SavedHeads, VerifyError> {
        assert_eq!(proofs.len(), self.pairs.len(), "each pair needs one proof");
        self.pairs.iter().zip(proofs).try_for_each(|(pair, proof)| pair.verify_link(proof))?;
        Ok(self.heads)
    }
}
