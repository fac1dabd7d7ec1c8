//! Sends the writes that maintain reverse and departure records, and proves whether a shard needs them.

use std::sync::atomic::Ordering;
use std::time::Duration;

use freshledger_protocol::{IndexWrite, ObjectKey, Read, ShardId, WriteBody};
use freshledger_verifier::PendingWrite;
use freshledger_wire::filter_changes::build_empty_write;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;

use super::write_pipeline::WritePipeline;
use super::{Receipt, unwrap_single};
use crate::Error;
use crate::call::CallContext;

/// How long a write that has succeeded waits for the removal of records that nothing needs.
const PRUNE_TIMEOUT: Duration = Duration::from_secs(1);

/// Whether a shard's additions of members and its moves need records.
#[derive(Clone, Copy)]
pub(super) struct IndexProof {
    /// If `false`, a write on a base up to `size` needs none: a backfill covers it, or makes it stale.
    pub(super) has_index: bool,
    /// The size of the head that this proof has read, if any.
    pub(super) size: Option<u64>,
}

impl<'a> WritePipeline<'a> {
    /// Reads `shard`, unless any shard has shown its index before. All shards then accept the records.
    pub(super) async fn prove_index(self, shard: ShardId) -> Result<IndexProof, Error> {
        let state = self.context.state;
        while !state.has_index.load(Ordering::Relaxed) {
            let object = ObjectKey::for_index_marker(shard);
            let read = self.context.read_one(Read::Header { object }).await?;
            let has_index = read.header().is_some();
            state.has_index.fetch_or(has_index, Ordering::Relaxed);
            if read.size() > 0 {
                return Ok(IndexProof { has_index, size: Some(read.size()) });
            }
            // In a new cluster, a shard gets a complete index with its first leaf.
            let write = build_empty_write(shard, state.shard_count);
            unwrap_single(self.send_index_writes([write]).await)?;
        }
        Ok(IndexProof { has_index: true, size: None })
    }

    /// Returns the result of each of `writes`, in order. None changes an answer, so an unknown outcome
    /// is reported as its cause.
    ///
    /// The future's type is named, because the recursion could otherwise not be proven to be `Send`.
    pub(super) fn send_index_writes(
        self,
        writes: impl IntoIterator<Item = impl Into<WriteBody>>,
    ) -> BoxFuture<'a, Vec<Result<Receipt, Error>>> {
        let shard_count = self.context.state.shard_count;
        let writes = writes.into_iter().map(Into::<WriteBody>::into).enumerate();
        let writes = Vec::from_iter(writes.map(|(index, body)| {
            (body.compute_shard(shard_count), PendingWrite::new(index, body.into()))
        }));
        let sender = self.with_context(CallContext { has_started: true, ..self.context });
        let extract_cause =
            |error| if let Error::OutcomeUnknown(cause) = error { *cause } else { error };
        async move {
            let mut results = sender.write_to_shards(writes).await;
            results.sort_unstable_by_key(|(index, _)| *index);
            results.into_iter().map(|(_, result)| result.map_err(extract_cause)).collect()
        }
        .boxed()
    }

    /// Like [`Self::send_index_writes`], and fails with the most severe error.
    pub(super) async fn send_all_index_writes(self, writes: Vec<IndexWrite>) -> Result<(), Error> {
        let errors = self.send_index_writes(writes).await.into_iter().filter_map(Result::err);
        errors.max_by_key(Error::get_severity).map_or(Ok(()), Err)
    }

    /// Returns the pipeline for optional steps, whose failure only leaves records behind.
    pub(super) fn with_prune_timeout(self) -> Self {
        let context = self.halve_timeout();
        let deadline = context.deadline.min(context.runtime.get_time() + PRUNE_TIMEOUT);
        self.with_context(CallContext { deadline, ..context })
    }
}
