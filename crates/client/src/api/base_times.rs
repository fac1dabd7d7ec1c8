//! Keeps the base of a widening write before its call's explicit deadline, by the nodes' clocks.
//!
//! Both of this host's clocks can stand still, as in a paused or restored virtual machine. A base from
//! after the deadline can then include a revocation that the write must not undo. A signer reads its
//! clock after it has applied the head, so a timed certificate shows that a base precedes the deadline.
//! The deadline is never converted by a measured offset: after a pause, that offset includes the pause.
//!
//! The three signers decide if they agree. Otherwise two of them may be wrong, and the median of the cell's
//! clocks decides. If the leader cannot read all clocks, two signers decide, so one wrong clock neither
//! permits nor refuses a write.

use freshledger_protocol::limits::{CLOCK_ERROR_MAX, QUORUM, WRITE_LIFETIME_MS_MAX};
use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{
    DocumentChange, FormatVersion, ObjectKey, Principal, Read, RequestId, ShardId, UnixTime, Write,
    WriteBody,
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
        if self.find_cached_times(shard, size).is_some_and(|[_, _, latest]| latest < deadline) {
            return Ok(());
        }
        let reads = vec![Read::Time { object: ObjectKey::for_first_account(shard) }];
        let request = ShardRequest { reads, ..ShardRequest::new(shard, 0) };
        let head = self.context.certify_request(request).await?.head;
        let [earliest, median, latest] =
            head.find_signer_times().expect("the verifier requires times for this read");
        let time = if latest < deadline {
            latest
        } else if median < deadline {
            self.probe_timestamp(shard, head.size).await?.min(latest)
        } else {
            // An expiry counts only within a lifetime, and the cell's time may be slightly before `earliest`.
            let lifetime_ms = WRITE_LIFETIME_MS_MAX - CLOCK_ERROR_MAX.as_millis() as u64;
            let expiry_ms = deadline.0.min(earliest.0.saturating_add(lifetime_ms));
            let is_timely =
                earliest < deadline && self.probe_expiry(shard, head.size, expiry_ms).await?;
            if is_timely { earliest } else { median }
        };
        match time.0.checked_sub(deadline.0) {
            Some(elapsed_ms) => Err(Unavailable::LateByNodeClocks { elapsed_ms }.into()),
            None => Ok(()),
        }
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
        let request_id = RequestId(self.create_generator().random()).with_expiry(expiry_ms);
        let receipt =
            self.send_probe(shard, base_size, request_id, DocumentChange::Untrash).await?;
        let is_timely =
            |it: WriteReceipt| it.format_version >= FormatVersion::V3 && it.is_unexpired();
        Ok(receipt.is_some_and(is_timely))
    }

    /// Returns the timestamp of a rejected leaf, which is the median of the cell's clocks as far as the leader
    /// can read them, or the maximum time without a receipt. Unlike an expiry, it needs no bound on that median.
    async fn probe_timestamp(self, shard: ShardId, base_size: u64) -> Result<UnixTime, Error> {
        let request_id = RequestId(self.create_generator().random());
        let change = DocumentChange::Revoke(Principal::Anyone);
        Ok(UnixTime(match self.send_probe(shard, base_size, request_id, change).await? {
            // An older leaf has only its leader's time, so the signers decide.
            Some(receipt) if receipt.format_version < FormatVersion::V3 => 0,
            Some(receipt) => receipt.timestamp_ms,
            None => u64::MAX,
        }))
    }

    async fn send_probe(
        self,
        shard: ShardId,
        base_size: u64,
        request_id: RequestId,
        change: DocumentChange,
    ) -> Result<Option<WriteReceipt>, Error> {
        let probe = Write {
            request_id,
            base_size,
            if_version: Some(Some(IMPOSSIBLE_VERSION)),
            actor: None,
            body: build_probe_body(shard, self.context.state.shard_count, change),
        };
        let request = ShardRequest { writes: vec![probe], ..ShardRequest::new(shard, 0) };
        let results = self.context.certify_writes([request], self.build_send_check(None)).await;
        match unwrap_single(results) {
            // The probe has no effect, and the caller's write was not sent.
            Err(Error::OutcomeUnknown(cause)) => Err(*cause),
            result => Ok(unwrap_single(result?.writes)),
        }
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
