//! The consistency proofs between a client's heads and those that other processes have stored.
//!
//! Each shard is merged by itself. One whose proof fails keeps its stored head, so neither an outage
//! nor a fork keeps the other shards' heads out of the file.

use std::time::Duration;

use freshledger_protocol::{ShardId, ShardMask};
use freshledger_verifier::{CertifiedHead, SavedHeads, UnlinkedHeads, VerifyError};
use futures_util::future::join_all;

use crate::Error;
use crate::call::CallContext;

/// The proofs of one flush.
pub(crate) struct HeadMerge<'a> {
    pub(crate) context: CallContext<'a>,
    pub(crate) own: &'a SavedHeads,
    /// Heads that are proven to be prefixes or extensions of `own`.
    linked: SavedHeads,
    /// Half of the flush's timeout, so that an unavailable shard leaves time for the write.
    proof_timeout: Duration,
    /// The shards whose proof has failed, and the most severe of their errors.
    failed_shards: ShardMask,
    error: Option<Error>,
}

impl<'a> HeadMerge<'a> {
    /// `own` extends `earlier`, and `linked` holds prefixes and extensions of `earlier`.
    pub(crate) fn new(
        context: CallContext<'a>,
        own: &'a SavedHeads,
        earlier: &SavedHeads,
        linked: &SavedHeads,
    ) -> Self {
        // An extension of an earlier head can conflict with a head that the client has seen since.
        let linked_heads = linked.heads().iter().filter(|head| {
            let earlier_size = find_size(earlier, head.shard);
            Some(head.size) <= earlier_size || earlier_size == find_size(own, head.shard)
        });
        Self {
            context,
            own,
            linked: SavedHeads::new(own.manifest().clone(), linked_heads.cloned()),
            proof_timeout: (context.deadline - context.runtime.get_time()) / 2,
            failed_shards: ShardMask::EMPTY,
            error: None,
        }
    }

    /// Returns whether [`Self::replace_smaller_heads`] would wait for a node.
    pub(crate) fn needs_proof_to_replace(&self, stored: &SavedHeads) -> bool {
        let mut links = self.list_replaceable(stored).map(|head| self.begin_link(head));
        links.any(|unlinked| unlinked.is_ok_and(|it| !it.pairs().is_empty()))
    }

    /// Returns `stored` with the newer manifest, and with each own head that is proven to extend it.
    pub(crate) async fn replace_smaller_heads(&mut self, stored: &SavedHeads) -> SavedHeads {
        self.link_heads(Vec::from_iter(self.list_replaceable(stored))).await;
        let own_heads = self.own.heads().iter().filter(|it| !self.failed_shards.contains(it.shard));
        SavedHeads::new(stored.manifest().clone(), stored.heads().iter().chain(own_heads).cloned())
            .with_newer_manifest(self.own.manifest())
    }

    /// Proves that the larger of the `merged` heads extend the own ones. No write depends on that,
    /// so it follows the write. Returns the `linked` heads of the next flush, and any shard's error.
    pub(crate) async fn link_larger_heads(
        mut self,
        merged: &SavedHeads,
    ) -> (SavedHeads, Option<Error>) {
        let heads = merged.heads().iter().filter(|it| !self.failed_shards.contains(it.shard));
        self.link_heads(Vec::from_iter(heads)).await;
        (self.linked, self.error)
    }

    fn list_replaceable<'b>(
        &self,
        stored: &'b SavedHeads,
    ) -> impl Iterator<Item = &'b CertifiedHead> {
        stored.heads().iter().filter(|head| {
            !self.failed_shards.contains(head.shard)
                && Some(head.size) < find_size(self.own, head.shard)
        })
    }

    fn begin_link(&self, stored: &CertifiedHead) -> Result<UnlinkedHeads, VerifyError> {
        let stored = SavedHeads::new(self.own.manifest().clone(), [stored.clone()]);
        UnlinkedHeads::for_merge(self.own, &stored, &self.linked)
    }

    async fn link_heads(&mut self, heads: Vec<&CertifiedHead>) {
        let deadline = self.context.runtime.get_time() + self.proof_timeout;
        let context = CallContext { deadline, ..self.context };
        let links = heads.iter().map(|head| context.link_heads(self.begin_link(head)));
        let results = join_all(links).await;
        let mut linked_heads = self.linked.heads().to_vec();
        for (head, result) in heads.into_iter().zip(results) {
            match result {
                Ok(_) => {
                    linked_heads.retain(|other| other.shard != head.shard);
                    linked_heads.push(head.clone());
                }
                Err(error) => {
                    self.failed_shards.insert(head.shard);
                    self.error = Some(error.keep_more_severe(self.error.take()));
                }
            }
        }
        self.linked = SavedHeads::new(self.own.manifest().clone(), linked_heads);
    }
}

fn find_size(heads: &SavedHeads, shard: ShardId) -> Option<u64> {
    heads.get_head(shard).map(|head| head.size)
}
