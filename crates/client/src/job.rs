//! One call's work on one shard, shared between the caller and the cell's driver.

use std::sync::Arc;
use std::task::Waker;

use freshledger_merkle::Hash;
use freshledger_protocol::wire::CertifiedResponse;
use freshledger_protocol::{LeafRead, Read, ShardId, Write};
use freshledger_verifier::{
    CertifiedHead, HeadPair, PendingRequest, ProvenLeaf, ProvenRead, WriteReceipt,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Error;
use crate::mailbox::Mailbox;

/// The job of a single check has one read, which this holds without an allocation.
pub(crate) type JobItems<T> = smallvec::SmallVec<[T; 1]>;

/// What a job asks for. It is within the limits of one shard's request.
pub(crate) enum Work {
    Head,
    Reads(JobItems<Read>),
    Writes(Vec<Write>),
    Leaves(LeafRead),
    /// A request whose nonce the caller chose, and whose response it keeps for a saved proof.
    Recorded(Arc<PendingRequest>),
    /// The consistency proof between two heads.
    Link(HeadPair),
    /// The root that the log of this head had at this size.
    LogRoot(CertifiedHead, u64),
}

impl Work {
    /// Returns the number of reads of records or of writes, and 1 for other work.
    pub(crate) fn count_items(&self) -> usize {
        match self {
            Self::Reads(reads) => reads.len(),
            Self::Writes(writes) => writes.len(),
            _ => 1,
        }
    }
}

/// Returns the sum of the limits of the listings among `reads`.
pub(crate) fn count_list_entries(reads: &[Read]) -> usize {
    let get_limit = |read: &Read| if let Read::List { limit, .. } = read { *limit } else { 0 };
    reads.iter().map(|read| get_limit(read) as usize).sum()
}

/// Returns the length of the encoding of `value`.
pub(crate) fn count_bytes(value: &impl borsh::BorshSerialize) -> usize {
    borsh::object_length(value).expect("every length fits in a u32")
}

/// The verified result of the [`Work`] variant of the same name.
pub(crate) enum Output {
    Head(CertifiedHead),
    Reads(JobItems<ProvenRead>),
    Writes(CertifiedHead, Vec<Option<WriteReceipt>>),
    Leaves(CertifiedHead, Vec<ProvenLeaf>),
    Recorded(Box<CertifiedResponse>),
    Link(Vec<Hash>),
    LogRoot(Hash),
}

impl Output {
    /// Unwraps the output of a [`Work::Reads`].
    pub(crate) fn into_reads(self) -> JobItems<ProvenRead> {
        let Self::Reads(reads) = self else { unreachable!("the output matches the work") };
        reads
    }

    /// Unwraps the output of a [`Work::Head`].
    pub(crate) fn into_head(self) -> CertifiedHead {
        let Self::Head(head) = self else { unreachable!("the output matches the work") };
        head
    }
}

/// Jobs of different classes never share a request: a read must not wait for a write's commit, and a
/// node admits each class separately.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Class {
    Write,
    Read,
    BulkWrite,
    BulkRead,
}

impl Class {
    /// All classes, in the order in which their requests are sent.
    pub(crate) const ALL: [Self; 4] = [Self::Write, Self::Read, Self::BulkRead, Self::BulkWrite];

    pub(crate) fn for_work(work: &Work, is_bulk: bool) -> Self {
        match (matches!(work, Work::Writes(_)), is_bulk) {
            (true, false) => Self::Write,
            (false, false) => Self::Read,
            (true, true) => Self::BulkWrite,
            (false, true) => Self::BulkRead,
        }
    }

    pub(crate) fn is_bulk(self) -> bool {
        matches!(self, Self::BulkWrite | Self::BulkRead)
    }
}

/// One value for each [`Class`], indexed by its discriminant.
pub(crate) type PerClass<T> = [T; Class::ALL.len()];

/// A job's index in its call, and its result.
pub(crate) type Completion = (usize, Result<Output, Error>);

pub(crate) struct Job {
    pub(crate) shard: ShardId,
    pub(crate) class: Class,
    pub(crate) work: Work,
    pub(crate) deadline: Instant,
    pub(crate) index: usize,
    pub(crate) completions: Arc<Mailbox<Completion>>,
    pub(crate) state: Mutex<JobState>,
}

#[derive(Default)]
pub(crate) struct JobState {
    is_finished: bool,
    /// Whether a throttle counts the job as in progress, or did so until it finished.
    has_started: bool,
    /// Whether a throttle counts the job now.
    is_counted: bool,
    is_answered: bool,
    was_sent: bool,
    failure_count: u32,
    /// The failure to report if the job does not succeed.
    failure: Option<Arc<Error>>,
}

impl Job {
    /// Returns whether the caller still waits for this job.
    pub(crate) fn is_awaited(&self, now: Instant) -> bool {
        now < self.deadline && !self.state.lock().is_finished
    }

    /// Records that the job leaves its throttle. Returns `false` if it has finished meanwhile.
    pub(crate) fn mark_started(&self) -> bool {
        let mut state = self.state.lock();
        state.has_started = !state.is_finished;
        state.is_counted = state.has_started;
        state.has_started
    }

    /// Records that the throttle stops counting the job. Returns whether it did count it.
    pub(crate) fn mark_uncounted(&self) -> bool {
        std::mem::take(&mut self.state.lock().is_counted)
    }

    /// Returns whether the job has finished with an [`Output`].
    pub(crate) fn is_answered(&self) -> bool {
        self.state.lock().is_answered
    }

    pub(crate) fn has_started(&self) -> bool {
        self.state.lock().has_started
    }

    /// Records that the job is being sent. Returns `false` if it must not be sent any more.
    ///
    /// One lock orders this against [`Self::finish`], so a write that was reported as not sent is
    /// never sent afterward.
    pub(crate) fn begin_send(&self, now: Instant) -> bool {
        let mut state = self.state.lock();
        let is_awaited = now < self.deadline && !state.is_finished;
        state.was_sent |= is_awaited;
        is_awaited
    }

    /// Records a failed attempt, and returns the number of earlier ones.
    pub(crate) fn record_failure(&self, error: &Arc<Error>) -> u32 {
        let mut state = self.state.lock();
        if Some(error.get_severity()) >= state.failure.as_deref().map(Error::get_severity) {
            state.failure = Some(Arc::clone(error));
        }
        state.failure_count += 1;
        state.failure_count - 1
    }

    pub(crate) fn get_failure_count(&self) -> u32 {
        self.state.lock().failure_count
    }

    /// Returns the last of the most severe failures so far.
    pub(crate) fn get_failure(&self) -> Option<Error> {
        self.state.lock().failure.as_deref().cloned()
    }

    /// Passes `result` to the call unless the job has finished, and returns the waker to call.
    #[must_use]
    pub(crate) fn finish(&self, result: Result<Output, Error>) -> Option<Waker> {
        let mut state = self.state.lock();
        if std::mem::replace(&mut state.is_finished, true) {
            return None;
        }
        state.is_answered = result.is_ok();
        let result = match result {
            Err(cause) if state.was_sent && matches!(self.work, Work::Writes(_)) => {
                Err(Error::OutcomeUnknown(Box::new(cause)))
            }
            result => result,
        };
        self.completions.extend([(self.index, result)])
    }

    /// Ends the job without a result.
    pub(crate) fn cancel(&self) {
        self.state.lock().is_finished = true;
    }
}
