//! Finds the time from which a duration counts. Neither the writer's clock nor two nodes' can make
//! that time later, and two nodes' clocks cannot make it earlier.
//!
//! One of three signers has a right clock, so the earliest is never fast. It may be slow, which the
//! certificate cannot tell from a fast writer with two fast signers. Only then does the writer ask for
//! the median of the cell's clocks, which a leader puts into the timestamp of each leaf.

use freshledger_protocol::limits::CLOCK_ERROR_MAX;
use freshledger_protocol::{
    DocumentChange, FormatVersion, Identifier, ObjectKey, Principal, Read, ShardId, UnixTime,
    WriteBody,
};
use freshledger_verifier::{PendingWrite, WriteRequest};

use super::unwrap_single;
use super::write_pipeline::{WritePipeline, find_receipt};
use crate::Error;

const CLOCK_ERROR_MS: u64 = CLOCK_ERROR_MAX.as_millis() as u64;
/// No object has this version, so a write that requires it is always rejected.
pub(super) const IMPOSSIBLE_VERSION: u64 = u64::MAX;

impl WritePipeline<'_> {
    /// Returns the time from which the durations of a write to `object` count at the latest.
    pub(super) async fn read_start_time(self, object: ObjectKey) -> Result<UnixTime, Error> {
        self.read_cell_time(object, false).await
    }

    /// Returns a time that the cell of `object` has reached. `was_too_early` states that the last result
    /// may have been, which this host's clock does not show if it is slow too.
    pub(super) async fn read_cell_time(
        self,
        object: ObjectKey,
        was_too_early: bool,
    ) -> Result<UnixTime, Error> {
        let runtime = self.context.runtime;
        let (started_at, own_time) = (runtime.get_time(), runtime.get_unix_time());
        let read = self.context.read_one(Read::Time { object }).await?;
        let times = read.get_earliest_signer_time().zip(read.signers_time());
        let (earliest, latest) = times.expect("the verifier requires times for this read");
        let mut start_time = earliest;
        let is_behind = |time: UnixTime, lag_ms| time.0.saturating_sub(earliest.0) > lag_ms;
        if is_behind(own_time.min(latest), CLOCK_ERROR_MS)
            || (was_too_early && is_behind(latest, CLOCK_ERROR_MS / 2))
        {
            // The median may rest on readings from before a correction, unlike `latest`.
            start_time = self.probe_cell_time(read.shard()).await?.clamp(earliest, latest);
        }
        let (now, duration) = (runtime.get_unix_time(), runtime.get_time() - started_at);
        self.context.state.clock_alert.compare_clocks(start_time, now, duration);
        Ok(start_time)
    }

    /// Returns a time that three clocks of the cell of `shard` have reached. It costs a rejected leaf.
    async fn probe_cell_time(self, shard: ShardId) -> Result<UnixTime, Error> {
        let change = DocumentChange::Revoke(Principal::Anyone);
        let body = build_probe_body(shard, self.context.state.shard_count, change);
        let request = WriteRequest::from(body).if_version(Some(IMPOSSIBLE_VERSION));
        let mut probe = [PendingWrite::new(0, request)];
        let now = self.read_clocks();
        let base = self.context.choose_base(shard, &probe, None, Default::default()).await?;
        let (proofs, _) = self.send_chunk(shard, &mut probe, base, now).await?;
        let proof = match unwrap_single(proofs) {
            // The probe has no effect, and the caller's write was not sent.
            Err(Error::OutcomeUnknown(cause)) => return Err(*cause),
            proof => Ok(proof?),
        };
        // An older leaf has only its leader's time. A newer one is up to half the error ahead.
        let receipt = find_receipt(&proof).filter(|it| it.format_version >= FormatVersion::V3);
        Ok(UnixTime(receipt.map_or(0, |it| it.timestamp_ms.saturating_sub(CLOCK_ERROR_MS / 2))))
    }
}

/// Returns a write to a document of its own, so that no application's history shows it.
pub(super) fn build_probe_body(
    shard: ShardId,
    shard_count: u8,
    change: DocumentChange,
) -> WriteBody {
    let build_id = |number: u32| Identifier::parse("document", format!("clock-probe-{number}"));
    let mut ids = (1..).map(|number| build_id(number).expect("the id is valid"));
    let document = ids.find(|id| ObjectKey::for_document(id).compute_shard(shard_count) == shard);
    let document = document.expect("the ids have no end");
    WriteBody::Document { document, changes: vec![change] }
}
