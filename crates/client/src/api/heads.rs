//! Fresh heads, and cursors: files of heads that the application owns.

use freshledger_proof::Hash;
use freshledger_proof::log::{EMPTY_ROOT, Frontier};
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{Head, InputError, ShardId, ShardMask};
use freshledger_verifier::{CertifiedHead, SavedHeads, UnlinkedHeads, VerifyError};

use crate::call::{Call, CallContext};
use crate::fork_report_state::ReportedHeads;
use crate::job::{ShardResults, Work};
use crate::{Client, Error, Unavailable};

impl<'a> CallContext<'a> {
    /// Fetches the consistency proofs that `unlinked` needs, and returns its heads.
    pub(crate) async fn link_heads(
        self,
        unlinked: Result<UnlinkedHeads, VerifyError>,
    ) -> Result<SavedHeads, Error> {
        let unlinked = self.state.trust.lock().tracker.record_fork(unlinked);
        if let Err(VerifyError::Fork(evidence)) = &unlinked {
            self.state.schedule_fork_report(evidence, ReportedHeads::Both);
        }
        let unlinked = unlinked?;
        let mut call = Call::new(self);
        for pair in unlinked.pairs() {
            call.add_job(pair.smaller().shard, (), |reply| {
                Work::ProveConsistency(pair.clone(), reply)
            });
        }
        Ok(unlinked.verify_links(&call.collect_results().await?)?)
    }

    /// `size` must not exceed that of `head`.
    pub(super) async fn fetch_log_root(
        self,
        head: &CertifiedHead,
        size: u64,
    ) -> Result<Hash, Error> {
        if size == 0 {
            return Ok(EMPTY_ROOT);
        }
        self.run_job(head.shard, |reply| Work::FetchLogRoot(head.clone(), size, reply)).await
    }

    pub(super) fn build_head_call(self) -> Call<'a, (), ShardResults> {
        let mut call = Call::new(self);
        for shard in (0..self.state.shard_count).map(ShardId) {
            call.add_job(shard, (), |reply| Work::Certify(ShardRequest::new(shard, 0), reply));
        }
        call
    }

    pub(super) async fn fetch_heads(self) -> Result<SavedHeads, Error> {
        let results = self.build_head_call().collect_results().await?;
        let heads = results.into_iter().map(|results| results.head);
        Ok(SavedHeads::new(self.state.get_manifest(), heads))
    }
}

impl Client {
    /// Makes every answer of a new client extend `heads`, which the caller trusts out of band.
    ///
    /// They have no certificate, so [`Self::trusted_heads`] omits them. Fails for a shard that does
    /// not exist or already has a head.
    pub fn pin_heads(&self, heads: impl IntoIterator<Item = Head>) -> Result<(), Error> {
        let mut trust = self.begin_call().state.trust.lock();
        Ok(heads.into_iter().try_for_each(|head| trust.tracker.pin_head(head))?)
    }

    /// Gives a new client the `frontiers` of its heads, which halves their consistency proofs. They need
    /// no trust. [`Self::open`] takes them from a file beside the head file.
    pub fn add_frontiers(&self, frontiers: impl IntoIterator<Item = (ShardId, Frontier)>) {
        let dictionary = &self.begin_call().state.dictionary;
        for (shard, frontier) in frontiers {
            dictionary.set_frontier(shard, frontier.into());
        }
    }

    /// Returns a fresh head of `shard`.
    pub async fn fetch_head(&self, shard: ShardId) -> Result<CertifiedHead, Error> {
        let context = self.begin_call();
        Ok(context
            .certify_request(ShardRequest::new(context.validate_shard(shard)?, 0))
            .await?
            .head)
    }

    /// Returns the root that the log of `head` is proven to have had at `size`.
    pub async fn fetch_log_root(&self, head: &CertifiedHead, size: u64) -> Result<Hash, Error> {
        if size > head.size {
            let reason = format!("{size} exceeds the head's size of {}", head.size);
            return Err(InputError::new("size", reason).into());
        }
        let context = self.begin_call();
        context.validate_shard(head.shard)?;
        context.fetch_log_root(head, size).await
    }

    /// Returns a fresh head of every shard.
    pub async fn fetch_heads(&self) -> Result<SavedHeads, Error> {
        self.begin_call().fetch_heads().await
    }

    /// Returns a fresh head of every shard, each proven to extend the head in `cursor`.
    pub async fn fetch_heads_since(&self, cursor: &SavedHeads) -> Result<SavedHeads, Error> {
        self.validate_cursor(cursor)?;
        let context = self.begin_call();
        let heads = context.fetch_heads().await?;
        context.link_heads(UnlinkedHeads::for_cursor(cursor, &heads)).await
    }

    /// Like [`Self::fetch_heads_since`], but a fenced shard keeps its head in `cursor`. Also returns
    /// those shards.
    pub async fn fetch_unfenced_heads_since(
        &self,
        cursor: &SavedHeads,
    ) -> Result<(SavedHeads, ShardMask), Error> {
        self.validate_cursor(cursor)?;
        let context = self.begin_call();
        let (mut call, mut heads, mut fenced_shards) =
            (Call::new(context), Vec::new(), ShardMask::EMPTY);
        for shard in cursor.manifest().shards().iter() {
            call.add_job(shard, shard, |reply| Work::Certify(ShardRequest::new(shard, 0), reply));
        }
        while let Some((shard, result)) = call.receive_result().await {
            heads.push(match (result, cursor.get_head(shard)) {
                (Err(Error::Unavailable(Unavailable::Fenced(_))), Some(earlier)) => {
                    fenced_shards.insert(shard);
                    earlier.clone()
                }
                (result, _) => result?.head,
            });
        }
        let heads = SavedHeads::new(self.manifest(), heads);
        Ok((context.link_heads(UnlinkedHeads::for_cursor(cursor, &heads)).await?, fenced_shards))
    }

    fn validate_cursor(&self, cursor: &SavedHeads) -> Result<(), InputError> {
        if cursor.manifest().cluster_id != self.manifest().cluster_id {
            return Err(InputError::new("cursor", "it belongs to another cluster"));
        }
        Ok(())
    }
}
