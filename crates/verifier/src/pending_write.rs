//! One write across its attempts: the identity and expiry of each, and whether another follows.
//!
//! An attempt is retried byte for byte. A write gets a new identity only for a [`WriteProof`] that no
//! copy of the old one was or can be applied:
//!
//! - Its leaf records a stale base, departure records or an expired check, which every duplicate gets too.
//! - A certified head is beyond its window, and the object's history since its base lacks it.
//!
//! Without an expiry, any narrowing of the object since the base rejects an attempt, whatever the
//! clocks read. An attempt gets one after the rejection of a recent base, or from
//! [`AttemptBase::time_sample`]. It may then follow such a narrowing, but only for a short time.
//!
//! Any other attempt states its send time, if there is an [`AttemptBase::cell_sample`]. Narrowings
//! that precede it then do not count, and it acts as an expiry on an object that was contended before.
//!
//! Each attempt consumes a new proof of the write's conditions, which also limits its base.

use std::ops::Range;
use std::time::{Duration, Instant};

use freshledger_protocol::limits::{ATTEMPT_LIFETIME_MAX, CLOCK_ERROR_MAX, WRITE_LIFETIME_MS_MAX};
use freshledger_protocol::{
    Head, InputError, Outcome, Principal, Read, Rejection, RequestId, Role, RoleCondition,
    UnixTime, Write, WriteBody, compute_expiry,
};

use crate::write_conditions::ConditionProof;
use crate::{
    BrokenVariant, DecidingGrant, ProvenRead, RetrySearch, WriteProof, WriteReceipt, WriteRequest,
};

/// An attempt with an expiry lives this long plus about two round trips, and at most
/// [`ATTEMPT_LIFETIME_MAX`]. Its caller may be canceled or killed long before the deadline.
const LIFETIME_MIN: Duration = Duration::from_millis(100);
const LIFETIME_MAX: Duration = Duration::from_millis(WRITE_LIFETIME_MS_MAX);
/// Twice the rate at which NTP slews a clock.
const CLOCK_DRIFT_MAX: f64 = 0.001;

/// A reading of the ledger's clock.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TimeSample {
    timestamp_ms: u64,
    attempt: Range<Instant>,
    /// How old the leaf was at least when `attempt` ended.
    leaf_age: Duration,
}

impl TimeSample {
    /// Takes the `timestamp_ms` of a leaf whose write was sent and proven within `attempt`.
    pub fn new(timestamp_ms: u64, attempt: Range<Instant>) -> Self {
        Self { timestamp_ms, attempt, leaf_age: Duration::ZERO }
    }

    /// States that the leaf was at least `leaf_age` old at its receipt, by the clock of its own cell.
    #[must_use]
    pub fn with_leaf_age(self, leaf_age: Duration) -> Self {
        Self { leaf_age, ..self }
    }

    /// Returns how old the leaf of `other`, which is from the same cell, was at least at its receipt. A
    /// slow commit hides that age, and a reissue would expire before it is sent. Whatever the client's
    /// clock has gained between the two receipts, the result is at most the latency of `other`.
    pub fn compute_leaf_age(&self, other: &Self) -> Duration {
        let to_time = |sample: &Self| Duration::from_millis(sample.timestamp_ms);
        let (start, end) = (self.attempt.end, other.attempt.end);
        let elapsed = (end - start).mul_f64(1.0 - CLOCK_DRIFT_MAX);
        let time = (to_time(self) + self.leaf_age + elapsed).saturating_sub(start - end);
        time.saturating_sub(to_time(other)).min(end - other.attempt.start)
    }

    /// Makes this sample at most `age_max` old at `now`. An overstated age would prolong an attempt.
    pub fn limit_age(&mut self, now: Instant, age_max: Duration) {
        let excess = (now - self.attempt.end).saturating_sub(age_max);
        self.attempt = self.attempt.start + excess..self.attempt.end + excess;
    }

    /// Returns a ledger time that has passed at `now`, and when an attempt with that send time has
    /// expired on every node. The limit by `deadline` holds even if the client's clock has jumped
    /// since this sample, whose true age is then 0.
    fn compute_send_time(&self, now: Instant, deadline: Instant) -> Option<(u64, Instant)> {
        let age = now.checked_duration_since(self.attempt.end)?;
        let (expiry_ms, expired_at) =
            limit_expiry(self.timestamp_ms, age + ATTEMPT_LIFETIME_MAX, now, deadline)?;
        let send_time_ms = expiry_ms.checked_sub(ATTEMPT_LIFETIME_MAX.as_millis() as u64)?;
        self.is_unexpired_at_age(expiry_ms, age).then_some((send_time_ms, expired_at))
    }

    fn is_unexpired_at_age(&self, expiry_ms: u64, age: Duration) -> bool {
        Duration::from_millis(expiry_ms - self.timestamp_ms) > age
    }

    /// Returns the distance from `timestamp_ms` to the expiry of an attempt that begins when this
    /// sample has `age`. The leaf is at least that old, so the rest bounds the attempt's validity.
    fn compute_lifetime(&self, age: Duration) -> Duration {
        let latency = self.attempt.end - self.attempt.start;
        if BrokenVariant::UnboundedAttemptLifetime.is_enabled() {
            return age + LIFETIME_MIN + 2 * latency;
        }
        age + ATTEMPT_LIFETIME_MAX.min(LIFETIME_MIN + 2 * latency)
    }
}

/// What the client knows of the ledger when attempts begin.
#[derive(Debug, Clone)]
pub struct AttemptBase {
    /// A certified size of the writes' shard.
    pub size: u64,
    /// Whether `size` is so recent that its rejection shows contention, and so permits an expiry.
    pub is_recent: bool,
    /// Gives even a first attempt an expiry, which stays valid if the call is canceled. It may be
    /// from any shard, and of any age.
    pub time_sample: Option<TimeSample>,
    /// Gives an attempt without an expiry a send time. It may be of any age, but must be from the
    /// shard's own cell, and from a leaf of version 3: only those clocks are compared.
    pub cell_sample: Option<TimeSample>,
}

/// What follows an attempt.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[must_use]
pub enum WriteDecision {
    /// The write took effect.
    Applied {
        /// The write's leaf.
        receipt: WriteReceipt,
        /// The size of a certified head that includes the leaf.
        size: u64,
    },
    /// The write had no effect, and never will.
    Rejected(Rejection),
    /// The attempt had no effect, and never will. Begin another one.
    Reissue,
}

/// Why no further attempt may begin.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum CallEnded {
    /// `is_caller_waiting` returned `false`.
    #[error("the caller stopped waiting")]
    CallerLeft,
    /// `now` is not before `deadline`.
    #[error("the deadline passed")]
    DeadlinePassed,
}

/// One write in progress. Call [`Self::prove_conditions`] and [`Self::begin_attempts`], send
/// [`Self::build_write`], and pass the result to [`Self::handle_proof`], for as long as that demands
/// a reissue.
#[derive(Debug)]
pub struct PendingWrite {
    index: usize,
    pub(crate) request: WriteRequest,
    /// The `request_id` and `base_size` of the attempt that has no proof yet.
    identity: Option<(RequestId, u64)>,
    /// For the next attempt only.
    condition_proof: Option<ConditionProof>,
    /// Likewise, with the highest base.
    role_proof: Option<(RoleCondition, u64)>,
    has_expired_check: bool,
    expired_at: Option<Instant>,
    /// No attempt is exempt from its object's narrowings in a leaf with this or a later timestamp.
    expiry_ms_max: u64,
    has_expiry: bool,
    /// [`AttemptBase::is_recent`] of the newest attempt, or `true` if the caller chose the base.
    is_base_recent: bool,
    /// The leaf that rejected the previous attempt, if `is_base_recent` held for that.
    rejection: Option<TimeSample>,
    /// The index of the leaf that rejected the previous attempt.
    rejection_index: u64,
}

impl PendingWrite {
    /// Starts the write that has `index` in its caller's batch.
    pub fn new(index: usize, request: WriteRequest) -> Self {
        Self {
            index,
            request,
            identity: None,
            condition_proof: None,
            role_proof: None,
            has_expired_check: false,
            expired_at: None,
            expiry_ms_max: u64::MAX,
            has_expiry: false,
            is_base_recent: false,
            rejection: None,
            rejection_index: 0,
        }
    }

    /// Returns the write's index in its caller's batch.
    pub fn index(&self) -> usize {
        self.index
    }

    /// Returns the object and its changes.
    pub fn body(&self) -> &WriteBody {
        &self.request.body
    }

    /// Returns `false` if the caller chose the base.
    pub fn needs_base(&self) -> bool {
        self.request.identity.is_none()
    }

    /// Returns the head from [`WriteRequest::from_write`]. No attempt may be sent to a log that lacks it.
    pub fn get_base_head(&self) -> Option<&Head> {
        self.request.base_head.as_deref()
    }

    /// Replaces that head by a later `head`, which is proven to extend it.
    pub fn advance_base_head(&mut self, head: Head) {
        self.request.base_head.iter_mut().for_each(|base_head| **base_head = head);
    }

    /// Lists the reads that must precede each attempt. Only a role change of a link that is given
    /// by its hash, or by a short token, has any.
    pub fn list_condition_reads(&self) -> impl Iterator<Item = Read> {
        self.body().list_conditions().map(|condition| condition.read)
    }

    /// Permits one attempt if `results` show that every grant which the write requires exists.
    ///
    /// # Panics
    /// If `results` do not answer [`Self::list_condition_reads`] in order.
    pub fn prove_conditions(&mut self, results: &[ProvenRead]) -> Result<(), InputError> {
        if BrokenVariant::UncheckedReissue.is_enabled() && self.rejection.is_some() {
            self.condition_proof = Some(ConditionProof::UNLIMITED);
            return Ok(());
        }
        let fixed_base_size = self.request.identity.map(|(_, base_size)| base_size);
        self.condition_proof = Some(ConditionProof::new(self.body(), fixed_base_size, results)?);
        Ok(())
    }

    /// Returns the actor and the role, if a check of them must precede each attempt.
    pub fn get_required_role(&self) -> Option<(&Principal, Role)> {
        Some((&self.request.actor.as_ref()?.principal, self.request.required_role?))
    }

    /// Returns whether the ledger has rejected an attempt because that check had expired.
    pub fn has_expired_check(&self) -> bool {
        self.has_expired_check
    }

    /// Permits one attempt if `grant`, from a check of [`Self::get_required_role`], has that role. Before
    /// that check began, the document's shard had `size`, and three clocks of its cell had reached `time`.
    pub fn prove_role(
        &mut self,
        grant: Option<&DecidingGrant>,
        size: u64,
        time: UnixTime,
    ) -> Result<(), Rejection> {
        let (actor, role) = self.get_required_role().expect("the write requires a role");
        let grantee = match grant.filter(|grant| grant.role >= role) {
            Some(grant) => &grant.principal,
            None if BrokenVariant::ReissueWithoutCheck.is_enabled() && self.rejection_index > 0 => {
                actor
            }
            None => return Err(Rejection::MissingRole),
        };
        let valid_until_ms = time.0.saturating_add(ATTEMPT_LIFETIME_MAX.as_millis() as u64);
        self.role_proof =
            Some((RoleCondition { role, grantee: grantee.clone(), valid_until_ms }, size));
        Ok(())
    }

    /// Returns when the newest attempt's expiry or send time stops counting on every node. If its
    /// outcome is unknown, the call must not return earlier: the write could then follow a narrowing
    /// that begins after the call.
    pub fn expired_at(&self) -> Option<Instant> {
        self.expired_at
    }

    /// Applies [`TimeSample::limit_age`] to the rejection from which the next attempt gets its expiry.
    pub fn limit_rejection_age(&mut self, now: Instant, age_max: Duration) {
        self.rejection.iter_mut().for_each(|sample| sample.limit_age(now, age_max));
    }

    /// Ends every later expiry and send time before the cell's clocks reach `deadline`. The limit by the
    /// call's remaining time misses a pause in which the client's clocks stood still.
    pub fn limit_expiries(&mut self, deadline: UnixTime) {
        self.expiry_ms_max = deadline.0.saturating_sub(CLOCK_ERROR_MAX.as_millis() as u64);
    }

    /// Returns whether the next attempt is the reissue of a write whose identity the caller chose.
    pub fn is_fixed_reissue(&self) -> bool {
        !self.needs_base() && self.rejection.is_some()
    }

    /// If [`Self::is_fixed_reissue`], starts a search for the reissue of an earlier call.
    pub fn begin_retry_search(&self, shard_count: u8) -> Option<RetrySearch> {
        let identity = self.request.identity.filter(|_| self.is_fixed_reissue())?;
        let (write, reissue_id) = (self.request.to_write(identity), Some(identity.0));
        Some(
            RetrySearch::for_write(write, reissue_id, shard_count).after_leaf(self.rejection_index),
        )
    }

    /// Returns whether the newest attempt has an expiry. If so, its rejection usually means that
    /// another write named the same key.
    pub fn has_expiry(&self) -> bool {
        self.has_expiry
    }

    /// Gives each of `writes` its next identity: the caller's, or else a generated id and `base.size`.
    /// No base is after the head at which the write's conditions were proven.
    ///
    /// `base.size` must be certified before `now` is read. The process can pause at any time, and a
    /// base from after the call's end could include a revocation that the write must not undo.
    ///
    /// # Panics
    /// If the previous attempt of a write has no proof, so that both could be applied, or if a write
    /// has conditions that were not proven since that attempt.
    pub fn begin_attempts(
        writes: &mut [Self],
        base: &AttemptBase,
        now: Instant,
        deadline: Instant,
        is_caller_waiting: impl FnOnce() -> bool,
        mut generate_id: impl FnMut() -> RequestId,
    ) -> Result<(), CallEnded> {
        if !is_caller_waiting() {
            return Err(CallEnded::CallerLeft);
        }
        if now >= deadline {
            return Err(CallEnded::DeadlinePassed);
        }
        for write in writes {
            assert!(write.identity.is_none(), "a reissue needs a proof for the previous attempt");
            let base_size = write.take_condition_proof().into_base_size(base.size);
            let base_size = base_size.min(write.take_role_proof());
            let (request_id, base_size) =
                write.request.identity.unwrap_or((generate_id(), base_size));
            let (timed_id, expired_at) = write.add_time(request_id, base, now, deadline).unzip();
            write.identity = Some((timed_id.unwrap_or(request_id), base_size));
            write.is_base_recent = base.is_recent || !write.needs_base();
            write.expired_at = expired_at;
        }
        Ok(())
    }

    fn take_condition_proof(&mut self) -> ConditionProof {
        let proof = self.condition_proof.take();
        let proof = proof.or_else(|| ConditionProof::for_unconditional(self.body()));
        proof.expect("each attempt needs a new proof of the write's conditions")
    }

    /// Gives the actor its condition, if it needs one. Returns the highest base.
    fn take_role_proof(&mut self) -> u64 {
        let (Some(actor), Some(_)) = (&mut self.request.actor, self.request.required_role) else {
            return u64::MAX;
        };
        let (condition, size) =
            self.role_proof.take().expect("each attempt needs a new check of the role");
        actor.condition = Some(condition);
        size
    }

    /// Returns `request_id` with an expiry or else a send time, and when that stops counting.
    fn add_time(
        &mut self,
        request_id: RequestId,
        base: &AttemptBase,
        now: Instant,
        deadline: Instant,
    ) -> Option<(RequestId, Instant)> {
        let expiry = self.take_expiry(base, now, deadline);
        self.has_expiry = expiry.is_some();
        if let Some((expiry_ms, expired_at)) = expiry {
            return Some((request_id.with_expiry(expiry_ms.min(self.expiry_ms_max)), expired_at));
        }
        let sample = base.cell_sample.as_ref().filter(|_| self.may_use_earlier_sample())?;
        let (send_time_ms, expired_at) = sample.compute_send_time(now, deadline)?;
        let time_ms_max = self.expiry_ms_max.checked_sub(ATTEMPT_LIFETIME_MAX.as_millis() as u64)?;
        Some((request_id.with_send_time(send_time_ms.min(time_ms_max)), expired_at))
    }

    fn may_use_earlier_sample(&self) -> bool {
        // No narrowing rejects an index write, and a time would make it wait for the members' clocks.
        self.needs_base()
            && !self.body().is_only_narrowing()
            && !matches!(self.body(), WriteBody::Index(_))
    }

    /// Returns the next attempt's expiry, and when it has passed on every node.
    fn take_expiry(
        &mut self,
        base: &AttemptBase,
        now: Instant,
        deadline: Instant,
    ) -> Option<(u64, Instant)> {
        if let Some(sample) = self.rejection.take() {
            // Only after a lost expiry: beside a delayed member, a leader holds back a valid one, and
            // defers revocations instead. The limit by `deadline` still takes the leaf's age as zero.
            let leaf_age = base
                .cell_sample
                .as_ref()
                .filter(|_| self.has_expiry)
                .map(|it| it.compute_leaf_age(&sample));
            let lifetime =
                sample.compute_lifetime(now - sample.attempt.end + leaf_age.unwrap_or_default());
            return limit_expiry(sample.timestamp_ms, lifetime, sample.attempt.end, deadline);
        }
        let sample = base.time_sample.as_ref().filter(|_| self.may_use_earlier_sample())?;
        let age = now.checked_duration_since(sample.attempt.end)?;
        let (timestamp_ms, lifetime) = (sample.timestamp_ms, sample.compute_lifetime(age));
        // The limit counts from `now`, so it holds even if the clock jumped and the true age is 0.
        limit_expiry(timestamp_ms, lifetime, now, deadline)
            .filter(|(expiry_ms, _)| sample.is_unexpired_at_age(*expiry_ms, age))
    }

    /// Returns the write of the attempt in progress.
    ///
    /// # Panics
    /// If no attempt has begun.
    pub fn build_write(&self) -> Write {
        let mut write = self.request.to_write(self.identity.expect("an attempt has begun"));
        write.actor.take_if(|_| BrokenVariant::OmittedActor.is_enabled());
        write
    }

    /// Takes the `proof` for [`Self::build_write`], which was sent and proven within `attempt`.
    ///
    /// # Panics
    /// If `proof` holds the receipt of another write.
    pub fn handle_proof(&mut self, proof: WriteProof, attempt: Range<Instant>) -> WriteDecision {
        if let WriteProof::Logged { receipt, .. } = proof {
            let expected = self.identity.map(|(request_id, _)| request_id);
            assert_eq!(Some(receipt.request_id), expected, "the receipt must match the attempt");
        }
        match proof {
            WriteProof::Absent(_) if self.needs_base() => {}
            WriteProof::Absent(_) => return WriteDecision::Rejected(Rejection::StaleBase),
            WriteProof::Logged { receipt, size } => match receipt.outcome {
                Outcome::Rejected(Rejection::StaleBase | Rejection::HasDepartures)
                    if self.request.advance_identity() =>
                {
                    self.rejection_index = receipt.leaf_index;
                    self.rejection =
                        self.is_base_recent.then(|| TimeSample::new(receipt.timestamp_ms, attempt));
                }
                Outcome::Rejected(Rejection::Expired) if self.needs_base() => {
                    self.has_expired_check = true;
                    self.rejection_index = receipt.leaf_index;
                }
                Outcome::Rejected(rejection) => return WriteDecision::Rejected(rejection),
                _ => return WriteDecision::Applied { receipt, size },
            },
        }
        self.identity = None;
        WriteDecision::Reissue
    }
}

/// Returns an expiry at most `lifetime` after `timestamp_ms`, and when it has passed on every node,
/// which is not after `deadline`. The leaf with `timestamp_ms` must exist at `stamped_by`.
fn limit_expiry(
    timestamp_ms: u64,
    lifetime: Duration,
    stamped_by: Instant,
    deadline: Instant,
) -> Option<(u64, Instant)> {
    let expired_at = deadline.min(stamped_by + lifetime.min(LIFETIME_MAX) + CLOCK_ERROR_MAX);
    let timeout = expired_at.saturating_duration_since(stamped_by);
    Some((compute_expiry(timestamp_ms, timeout)?, expired_at))
}
