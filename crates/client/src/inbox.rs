//! The way back from the engine to a call: each job's state and its result.

use std::sync::Arc;
use std::task::Waker;

use parking_lot::Mutex;

use crate::Error;

/// Returns why a write must not be sent any more.
pub(crate) type SendCheck = dyn Fn() -> Result<(), Error> + Send;

/// The state that a call shares with the engine.
///
/// One lock orders sending against finishing, so a write that was reported as not sent is never
/// sent afterward.
pub(crate) struct Inbox<T> {
    /// Empty once the call is dropped.
    pub(crate) jobs: Vec<JobState>,
    /// Each with its job's index.
    pub(crate) results: Vec<(usize, Result<T, Error>)>,
    pub(crate) waker: Option<Waker>,
    /// Must pass before each send of a job. `None` once the call is dropped.
    pub(crate) send_check: Option<Box<SendCheck>>,
}

#[derive(Default)]
pub(crate) struct JobState {
    pub(crate) is_finished: bool,
    pub(crate) was_sent: bool,
    has_sent_write: bool,
    /// The last of the most severe failures, to report if the job does not succeed.
    pub(crate) failure: Option<Arc<Error>>,
}

impl<T> Default for Inbox<T> {
    fn default() -> Self {
        Self { jobs: Vec::new(), results: Vec::new(), waker: None, send_check: None }
    }
}

impl<T> Inbox<T> {
    fn find_unfinished(&mut self, index: usize) -> Option<&mut JobState> {
        self.jobs.get_mut(index).filter(|state| !state.is_finished)
    }

    /// Adds `result` unless the job has finished, and returns the waker to call.
    pub(crate) fn finish_job(&mut self, index: usize, result: Result<T, Error>) -> Option<Waker> {
        let state = self.find_unfinished(index)?;
        state.is_finished = true;
        let result = match result {
            Err(cause) if state.has_sent_write => Err(Error::OutcomeUnknown(Box::new(cause))),
            result => result,
        };
        self.results.push((index, result));
        self.waker.take()
    }
}

/// One job's entry in an [`Inbox`].
pub(crate) struct Reply<T> {
    inbox: Arc<Mutex<Inbox<T>>>,
    index: usize,
}

impl<T> Reply<T> {
    pub(crate) fn new(inbox: &Arc<Mutex<Inbox<T>>>) -> Self {
        let jobs = &mut inbox.lock().jobs;
        jobs.push(JobState::default());
        Self { inbox: Arc::clone(inbox), index: jobs.len() - 1 }
    }

    #[must_use]
    pub(crate) fn send_result(&self, result: T) -> Option<Waker> {
        self.inbox.lock().finish_job(self.index, Ok(result))
    }
}

/// The part of a [`Reply`] that does not depend on its result's type.
pub(crate) trait Caller {
    fn is_waiting(&self) -> bool;
    /// Returns `false` if the job has finished, or now fails its [`SendCheck`].
    fn record_send(&self, has_write: bool) -> bool;
    fn record_failure(&self, error: &Arc<Error>);
    #[must_use]
    fn send_error(&self, error: Error) -> Option<Waker>;
}

impl<T> Caller for Reply<T> {
    fn is_waiting(&self) -> bool {
        self.inbox.lock().find_unfinished(self.index).is_some()
    }

    fn record_send(&self, has_write: bool) -> bool {
        let mut inbox = self.inbox.lock();
        if let Some(Err(cause)) = inbox.send_check.as_ref().map(|check_send| check_send()) {
            let waker = inbox.finish_job(self.index, Err(cause));
            drop(inbox);
            waker.into_iter().for_each(Waker::wake);
            return false;
        }
        let Some(state) = inbox.find_unfinished(self.index) else { return false };
        (state.was_sent, state.has_sent_write) = (true, has_write);
        true
    }

    fn record_failure(&self, error: &Arc<Error>) {
        if let Some(state) = self.inbox.lock().find_unfinished(self.index)
            && Some(error.get_severity()) >= state.failure.as_deref().map(Error::get_severity)
        {
            state.failure = Some(Arc::clone(error));
        }
    }

    fn send_error(&self, error: Error) -> Option<Waker> {
        self.inbox.lock().finish_job(self.index, Err(error))
    }
}
