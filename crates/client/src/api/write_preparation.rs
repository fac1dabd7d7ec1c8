//! The reads that precede a write's first attempt: for its format, its relative expiries and stray ids.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use freshledger_protocol::{InputError, ShardId, UnixTime};
use freshledger_verifier::WriteRequest;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};

use super::index_writes::IndexProof;
use super::write_bodies::needs_hierarchies;
use super::write_pipeline::WritePipeline;
use crate::Error;

type SharedRead<'a, T> = Shared<BoxFuture<'a, Result<T, Error>>>;

/// The reads that a call's writes to one shard share.
#[derive(Default)]
pub(super) struct Preparations<'a> {
    index_proofs: BTreeMap<ShardId, SharedRead<'a, IndexProof>>,
    start_times: BTreeMap<ShardId, SharedRead<'a, UnixTime>>,
}

impl<'a> WritePipeline<'a> {
    /// Returns whether `request` needs [`Self::prepare_write`].
    pub(super) fn needs_preparation(self, request: &WriteRequest) -> bool {
        self.needs_index_proof(request)
            || request.has_relative_expiry()
            || self.find_stray_ids(request).is_some()
    }

    fn needs_index_proof(self, request: &WriteRequest) -> bool {
        !self.context.state.has_index.load(Ordering::Relaxed) && needs_hierarchies(request.body())
    }

    /// Returns `request`, which is for `shard`, once it may be sent.
    pub(super) fn prepare_write(
        self,
        preparations: &mut Preparations<'a>,
        shard: ShardId,
        mut request: WriteRequest,
    ) -> impl Future<Output = Result<WriteRequest, Error>> + Send + use<'a> {
        let index_proof = self.needs_index_proof(&request).then(|| {
            let read = || self.prove_index(shard).boxed().shared();
            preparations.index_proofs.entry(shard).or_insert_with(read).clone()
        });
        let start_time = request.has_relative_expiry().then(|| {
            let object = request.body().compute_object_key();
            let read = || self.read_start_time(object).boxed().shared();
            preparations.start_times.entry(shard).or_insert_with(read).clone()
        });
        async move {
            // A node's refusal would prove nothing, so the write's outcome would be unknown.
            if let Some(proof) = index_proof
                && !proof.await?.has_index
            {
                let reason = "nothing was written: subgroups, restrictions and blocks need format version 5; run `cluster upgrade`";
                return Err(InputError::new("format_version", reason).into());
            }
            if let Some(start_time) = start_time {
                request.limit_relative_expiries(start_time.await?);
            }
            if let Some(stray_ids) = self.find_stray_ids(&request) {
                self.context.check_stray_ids(stray_ids).await?;
            }
            Ok(request)
        }
    }
}
