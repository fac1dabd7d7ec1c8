//! The jobs of one call, from the caller's side: submission, deadline and cancellation.

use std::future::poll_fn;
use std::sync::Arc;

use freshledger_protocol::{InputError, ShardId};
use tokio::time::{Instant, timeout_at};

use crate::Error;
use crate::job::{Class, Completion, Job, Output, Work};
use crate::mailbox::Mailbox;
use crate::shared::Shared;
use crate::throttle::describe_backlog;

/// What all steps of one public call have in common.
#[derive(Clone, Copy)]
pub(crate) struct Scope<'a> {
    pub(crate) shared: &'a Arc<Shared>,
    pub(crate) deadline: Instant,
    pub(crate) is_bulk: bool,
}

impl Scope<'_> {
    /// Runs a single job, which no throttle delays.
    pub(crate) async fn run_job(self, shard: ShardId, work: Work) -> Result<Output, Error> {
        Call::new(self).run_job(shard, work).await
    }

    /// Runs a write, or the request for its base. Unless `is_continuation`, it waits for capacity.
    pub(crate) async fn run_write_step(
        self,
        shard: ShardId,
        work: Work,
        is_continuation: bool,
    ) -> Result<Output, Error> {
        let mut call = Call::new_throttled(self, Class::Write);
        call.is_admitted = is_continuation;
        call.run_job(shard, work).await
    }

    /// Returns `shard`, a caller's input, if the cluster has it.
    pub(crate) fn validate_shard(self, shard: ShardId) -> Result<ShardId, InputError> {
        let shard_count = self.shared.shard_count;
        if shard.0 >= shard_count {
            return Err(InputError::new("shard", format!("{shard} is not below {shard_count}")));
        }
        Ok(shard)
    }
}

/// Jobs in progress, each with a `Tag` that comes back with its result. Dropping it cancels them.
pub(crate) struct Call<'a, Tag> {
    pub(crate) scope: Scope<'a>,
    jobs: Vec<Option<(Arc<Job>, Tag)>>,
    /// The jobs below this index were passed to their drivers.
    submitted_count: usize,
    pending_count: usize,
    completions: Arc<Mailbox<Completion>>,
    received: Vec<Completion>,
    /// The class whose throttle counts the jobs.
    throttled_class: Option<Class>,
    /// Whether further jobs start without waiting in that throttle.
    is_admitted: bool,
}

impl Call<'_, ()> {
    async fn run_job(mut self, shard: ShardId, work: Work) -> Result<Output, Error> {
        self.add_job(shard, work, ());
        self.receive_result().await.expect("one job was submitted").1
    }
}

impl<'a, Tag> Call<'a, Tag> {
    pub(crate) fn new(scope: Scope<'a>) -> Self {
        let completions = Arc::new(Mailbox::new());
        Self {
            scope,
            jobs: Vec::new(),
            submitted_count: 0,
            pending_count: 0,
            completions,
            received: Vec::new(),
            throttled_class: None,
            is_admitted: false,
        }
    }

    /// Creates a call whose first jobs wait in the throttle of `class`, unless it is bulk work.
    pub(crate) fn new_throttled(scope: Scope<'a>, class: Class) -> Self {
        let mut call = Self::new(scope);
        call.throttled_class = (!scope.is_bulk).then_some(class);
        call
    }

    /// Adds a job, which starts when the call next waits for a result.
    pub(crate) fn add_job(&mut self, shard: ShardId, work: Work, tag: Tag) {
        let job = Arc::new(Job {
            shard,
            class: Class::for_work(&work, self.scope.is_bulk),
            work,
            deadline: self.scope.deadline,
            index: self.jobs.len(),
            completions: Arc::clone(&self.completions),
            state: Default::default(),
        });
        self.jobs.push(Some((job, tag)));
        self.pending_count += 1;
    }

    /// Returns whether [`Self::receive_result`] has a result that needs no waiting.
    fn has_result(&self) -> bool {
        !self.received.is_empty()
    }

    /// Waits until a job has a result. Returns `false` if none is left, or at `deadline`.
    pub(crate) async fn wait_for_result(&mut self, deadline: Instant) -> bool {
        self.submit_jobs();
        if self.received.is_empty() && self.pending_count > 0 {
            let completions = &self.completions;
            _ = timeout_at(deadline, poll_fn(|context| completions.poll_ready(context))).await;
            self.take_completions();
        }
        self.has_result()
    }

    fn submit_jobs(&mut self) {
        let first_index = std::mem::replace(&mut self.submitted_count, self.jobs.len());
        let jobs = self.jobs[first_index..].iter().flatten().map(|(job, _)| job);
        if first_index == self.jobs.len() {
            return;
        }
        let shared = self.scope.shared;
        let Some(class) = self.throttled_class else { return shared.submit_jobs(jobs) };
        let jobs: Vec<_> = jobs.cloned().collect();
        let is_admitted = std::mem::replace(&mut self.is_admitted, true);
        shared.update_throttle(class, |throttle, now| match is_admitted {
            false => throttle.admit_call(jobs, now),
            true => jobs.into_iter().for_each(|job| throttle.start_job(job, now)),
        });
    }

    fn take_completions(&mut self) {
        self.completions.swap_items(&mut self.received);
        let Some(class) = self.throttled_class.filter(|_| self.has_result()) else { return };
        self.scope.shared.update_throttle(class, |throttle, now| {
            for (index, result) in &self.received {
                let (job, _) = self.jobs[*index].as_ref().expect("a job finishes once");
                throttle.finish_job(job, result.is_ok(), now);
            }
        });
    }

    /// Returns the result of any job, or `None` if none is left. At the deadline all jobs fail.
    pub(crate) async fn receive_result(&mut self) -> Option<(Tag, Result<Output, Error>)> {
        if !self.wait_for_result(self.scope.deadline).await && self.pending_count > 0 {
            self.expire_jobs();
            self.take_completions();
        }
        let (index, result) = self.received.pop()?;
        self.pending_count -= 1;
        Some((self.jobs[index].take().expect("a job finishes once").1, result))
    }

    /// Returns the outputs of all jobs in any order, or the most severe of their errors.
    pub(crate) async fn collect_outputs(mut self) -> Result<Vec<Output>, Error> {
        let (mut outputs, mut failure) = (Vec::with_capacity(self.pending_count), None);
        while (failure.is_none() || self.has_result())
            && let Some((_, result)) = self.receive_result().await
        {
            match result {
                Ok(output) => outputs.push(output),
                Err(error) => failure = Some(error.keep_more_severe(failure)),
            }
        }
        failure.map_or(Ok(outputs), Err)
    }

    fn expire_jobs(&self) {
        for (job, _) in self.jobs.iter().flatten() {
            let is_waiting = self.throttled_class.is_some() && !job.has_started();
            let describe_timeout = || match is_waiting {
                true => describe_backlog(job.shard),
                false => self.scope.shared.describe_timeout(job.shard),
            };
            drop(job.finish(Err(job.get_failure().unwrap_or_else(describe_timeout))));
        }
    }
}

impl<Tag> Drop for Call<'_, Tag> {
    fn drop(&mut self) {
        // The throttle has already seen these finish.
        self.received.iter().for_each(|(index, _)| self.jobs[*index] = None);
        let jobs = self.jobs[..self.submitted_count].iter().flatten().map(|(job, _)| job);
        jobs.clone().for_each(|job| job.cancel());
        if let Some(class) = self.throttled_class.filter(|_| self.pending_count > 0) {
            self.scope.shared.update_throttle(class, |throttle, now| {
                jobs.for_each(|job| throttle.finish_job(job, false, now));
            });
        }
    }
}
