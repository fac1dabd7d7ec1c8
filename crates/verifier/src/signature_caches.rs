//! The signature caches of all cells, for a response that spans several.

use freshledger_protocol::Head;

use crate::{InvalidProof, SignatureCache, TrustedManifest};

/// A client's [`SignatureCache`] for each cell.
pub trait SignatureCaches {
    /// Returns the cache of the cell at `cell_index` in the manifest.
    fn get_cache(&self, cell_index: usize) -> &SignatureCache;
}

impl SignatureCaches for SignatureCache {
    fn get_cache(&self, _: usize) -> &SignatureCache {
        self
    }
}

impl dyn SignatureCaches + '_ {
    /// Returns the cache for a certificate whose unverified heads begin with `first_head`.
    pub(crate) fn select_cache(
        &self,
        manifest: &TrustedManifest,
        first_head: Option<&Head>,
    ) -> Result<&SignatureCache, InvalidProof> {
        let shard = first_head.ok_or(InvalidProof::UnsortedShards)?.shard;
        let cell_index = manifest.find_shard_cell(shard);
        Ok(self.get_cache(cell_index.ok_or(InvalidProof::UnexpectedShard(shard))?))
    }
}
