//! Keeps the base of a widening write before its call's explicit deadline, by the nodes' clocks.
//!
//! Both of this host's clocks can stand still, as in a paused or restored virtual machine. A base from
//! after the deadline can then include a revocation that the write must not undo. A signer reads its
//! clock after it has applied the head, so a timed certificate shows that a base precedes the deadline.
//! The deadline is never converted by a measured offset: after a pause, that offset includes the pause.
//!
//! Two of the three signers decide, so one wrong clock neither permits nor refuses a write. If only one
//! is before the deadline, the other two may be fast, and the median of the cell's clocks decides.

use freshledger_protocol::limits::{CLOCK_ERROR_MAX, QUORUM, WRITE_LIFETIME_MS_MAX};
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{
    DocumentChange, FormatVersion, ObjectKey, Read, RequestId, ShardId, UnixTime, Write, WriteBody,
};
use freshledger_verifier::{PendingWrite, WriteReceipt};
use rand::RngExt;

use super::relative_expiries::{IMPOSSIBLE_VERSION, build_probe_body};
use super::unwrap_single;
use super::write_pipeline::WritePipeline;
use crate::{Error, Unavailable};

impl WritePipeline<'_> {
    /// Enforces any explicit deadline on the widening writes of `chunk`, whose base is at most `size`.
    /// If they must not be sent, it moves them to the end, and returns the error of each.
    pub(super) async fn enforce_deadline(
        self,
        shard: ShardId,
        chunk: &mut [PendingWrite],
        size: u64,
    ) -> Vec<Error> {
        let Some(deadline) = self.client.get_wall_deadline().map(UnixTime::from) else {
            return Vec::new();
        };
        let widenings = chunk.iter_mut().filter(|pending| is_widening(pending));
        widenings.for_each(|pending| pending.limit_expiries(deadline));
        let write_count = chunk.iter().filter(|pending| needs_timed_base(pending)).count();
        if write_count == 0 {
            return Vec::new();
        }
        let is_whole_chunk = write_count == chunk.len();
        let reader = if is_whole_chunk { self } else { self.with_context(self.halve_timeout()) };
        // Boxed, so that a call without a deadline has a smaller future.
        let Err(error) = Box::pin(reader.prove_base_time(shard, size, deadline)).await else {
            return Vec::new();
        };
        chunk.sort_by_key(needs_timed_base);
        vec![error; write_count]
    }

    /// Fails unless `shard` had `size` leaves before `deadline`.
    async fn prove_base_time(
        self,
        shard: ShardId,
        size: u64,
        deadline: UnixTime,
    ) -> Result<(), Error> {
        if self.find_cached_times(shard, size).is_some_and(|[_, median, _]| median < deadline) {
            return Ok(());
        }
        let reads = vec![Read::Time { object: ObjectKey::for_first_account(shard) }];
        let request = ShardRequest { reads, ..ShardRequest::new(shard, 0) };
        let head = self.context.certify_request(request).await?.head;
        let [earliest, median, _] =
            head.find_signer_times().expect("the verifier requires times for this read");
        // An expiry counts only within a lifetime, and the cell's time may be slightly before `earliest`.
        let lifetime_ms = WRITE_LIFETIME_MS_MAX - CLOCK_ERROR_MAX.as_millis() as u64;
        let expiry_ms = deadline.0.min(earliest.0.saturating_add(lifetime_ms));
        if median < deadline
            || (earliest < deadline && self.probe_expiry(shard, head.size, expiry_ms).await?)
        {
            return Ok(());
        }
        Err(Unavailable::LateByNodeClocks { elapsed_ms: median.0 - deadline.0 }.into())
    }

    /// Returns the signers' times of the newest head of `shard`, if that has at least `size` leaves. After one
    /// read of the time, a node times all its rounds, so that head usually has them.
    fn find_cached_times(self, shard: ShardId, size: u64) -> Option<[UnixTime; QUORUM]> {
        let trust = self.context.state.trust.lock();
        let head = trust.tracker.get_head(shard)?.as_certified()?;
        head.find_signer_times().filter(|_| head.size >= size)
    }

    /// Returns whether the cell's time is before `expiry_ms`. It costs a rejected leaf. A leader orders an
    /// unexpired widening only while it can bound that time, so no single clock decides.
    async fn probe_expiry(
        self,
        shard: ShardId,
        base_size: u64,
        expiry_ms: u64,
    ) -> Result<bool, Error> {
        let probe = Write {
            request_id: RequestId(self.create_generator().random()).with_expiry(expiry_ms),
            base_size,
            if_version: Some(Some(IMPOSSIBLE_VERSION)),
            actor: None,
            body: build_probe_body(shard, self.context.state.shard_count, DocumentChange::Untrash),
        };
        let request = ShardRequest { writes: vec![probe], ..ShardRequest::new(shard, 0) };
        let results = self.context.certify_writes([request], self.build_send_check(None)).await;
        let receipt = match unwrap_single(results) {
            // The probe has no effect, and the caller's write was not sent.
            Err(Error::OutcomeUnknown(cause)) => return Err(*cause),
            result => unwrap_single(result?.writes),
        };
        let is_timely =
            |it: WriteReceipt| it.format_version >= FormatVersion::V3 && it.is_unexpired();
        Ok(receipt.is_some_and(is_timely))
    }
}

/// An index write gives no access.
fn is_widening(pending: &PendingWrite) -> bool {
    !pending.body().is_only_narrowing() && !matches!(pending.body(), WriteBody::Index(_))
}

/// A base that the caller chose precedes the call.
fn needs_timed_base(pending: &PendingWrite) -> bool {
    pending.needs_base() && is_widening(pending)
}
