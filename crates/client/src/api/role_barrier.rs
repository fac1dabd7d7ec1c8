//! Keeps a write with a required role from applying after a `block` or a `revoke_all` has taken that role
//! and returned.
//!
//! The narrowed document's own shard rejects such a write by its base. A descendant can be on any shard,
//! where the write is valid until 650 ms after its check, and can then still be in a leader's uncommitted
//! log. So after that time every shard gets a leaf, which the write either precedes or follows as expired.

use std::sync::atomic::Ordering;

use freshledger_protocol::limits::CANCELED_WRITE_VALIDITY_MAX;
use freshledger_protocol::{Assignment, EntryPosition, FormatVersion, Identifier, ObjectKey, Read};
use freshledger_verifier::{BrokenVariant, WriteRequest};
use freshledger_wire::filter_changes::build_empty_write;
use futures_util::future::join_all;

use super::Receipt;
use super::write_pipeline::WritePipeline;
use crate::call::CallContext;
use crate::clock_reading::ClockReading;
use crate::{Client, Error, Unavailable};

/// Returns the document on which `request` blocks an account, unless the caller chose its identity.
pub(super) fn find_blocked_document(request: &WriteRequest) -> Option<Identifier> {
    let mut assignments = request.body().list_assignments();
    let is_block = assignments.any(|it| matches!(it, Assignment::Block(_, true)));
    request.body().find_document().filter(|_| is_block && !request.has_identity()).cloned()
}

impl Client {
    /// Gives acknowledged blocks on `documents` the guarantee of [`Self::block`], which a request from
    /// [`WriteRequest::from_write`] lacks: no write applies afterward that rests on a required role from before them.
    ///
    /// Returns whether one of `documents` may have a child. The call then takes 650 ms, needs every
    /// cell, and covers the earlier blocks on all other documents too.
    pub async fn commit_role_barrier(&self, documents: &[Identifier]) -> Result<bool, Error> {
        let pipeline = WritePipeline::new(self);
        let narrowed_at = pipeline.read_clocks();
        let needs = join_all(documents.iter().map(|it| pipeline.needs_barrier(it))).await;
        let is_needed = needs.into_iter().collect::<Result<Vec<_>, _>>()?.contains(&true);
        if is_needed {
            pipeline.write_to_every_shard(narrowed_at).await.map_err(describe_barrier_error)?;
        }
        Ok(is_needed)
    }
}

fn describe_barrier_error(error: Error) -> Error {
    match error {
        Error::Unavailable(cause) => Unavailable::MissingBarrier(Box::new(cause)).into(),
        error => error,
    }
}

impl WritePipeline<'_> {
    /// Waits for the barrier of each of `blocks` that has succeeded, which has its index in `results` and its
    /// document. Without that barrier, its result becomes unknown.
    pub(super) async fn finish_blocks(
        self,
        mut blocks: Vec<(usize, Identifier)>,
        results: &mut [Result<Receipt, Error>],
    ) {
        blocks.retain(|(index, _)| results[*index].is_ok());
        let (indexes, documents): (Vec<_>, Vec<_>) = blocks.into_iter().unzip();
        for (index, result) in
            indexes.into_iter().zip(self.commit_barrier(&documents, self.read_clocks()).await)
        {
            if let Err(error) = result {
                results[index] = Err(Error::OutcomeUnknown(Box::new(error)));
            }
        }
    }

    /// Returns, for each of `documents`, whether no write to a descendant can still rest on a check from
    /// before `narrowed_at`.
    pub(super) async fn commit_barrier(
        self,
        documents: &[Identifier],
        narrowed_at: ClockReading,
    ) -> Vec<Result<(), Error>> {
        let pipeline = self.with_context(CallContext { has_started: true, ..self.context });
        let needs = join_all(documents.iter().map(|it| pipeline.needs_barrier(it))).await;
        let mut barrier = Ok(());
        if needs.contains(&Ok(true)) && !BrokenVariant::ReturnWithoutBarrier.is_enabled() {
            barrier = pipeline.write_to_every_shard(narrowed_at).await;
        }
        let results =
            needs.into_iter().map(|is_needed| if is_needed? { barrier.clone() } else { Ok(()) });
        results.map(|result| result.map_err(describe_barrier_error)).collect()
    }

    /// Returns whether `document` may have a child, in a ledger whose writes can require a role.
    pub(super) async fn needs_barrier(self, document: &Identifier) -> Result<bool, Error> {
        let state = self.context.state;
        if !state.has_index.load(Ordering::Relaxed) {
            let shard = ObjectKey::for_document(document).compute_shard(state.shard_count);
            if self.context.fetch_format_version(shard).await? < Some(FormatVersion::V5) {
                return Ok(false);
            }
        }
        let reads = [
            Read::for_departures(document, 1),
            Read::for_children(document, EntryPosition::FIRST, 1),
        ];
        let pages =
            self.context.read_many(&reads).await.into_iter().collect::<Result<Vec<_>, _>>()?;
        let index = pages[0].index_state();
        state.has_index.fetch_or(index.is_some(), Ordering::Relaxed);
        let is_complete =
            index.is_some_and(|it| it.has_all_children) && pages[0].size() <= pages[1].size();
        Ok(!is_complete || !pages[1].reverse_records().is_empty())
    }

    async fn write_to_every_shard(self, narrowed_at: ClockReading) -> Result<(), Error> {
        let CallContext { runtime, state, deadline, .. } = self.context;
        let expired_at = narrowed_at.instant + CANCELED_WRITE_VALIDITY_MAX;
        if deadline <= expired_at {
            return Err(Unavailable::ShortTimeout.into());
        }
        narrowed_at.sleep_until(runtime, expired_at, CANCELED_WRITE_VALIDITY_MAX).await;
        let shards = state.get_manifest().shards();
        let writes = shards.iter().map(|shard| build_empty_write(shard, state.shard_count));
        let errors = self.send_index_writes(writes).await.into_iter().filter_map(Result::err);
        errors.max_by_key(Error::get_severity).map_or(Ok(()), Err)
    }
}
