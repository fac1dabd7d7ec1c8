//! The jobs of one call, from the caller's side: submission, deadline and cancellation.

use std::future::poll_fn;
use std::sync::Arc;

use freshledger_protocol::{InputError, ShardId};
use tokio::time::{Instant, timeout_at};

use crate::Error;
use crate::job::{Class, Completion, Job, Output, Work};
use crate::mailbox::Mailbox;
use crate::shared::Shared;

/// What all steps of one public call have in common.
#[derive(Clone, Copy)]
pub(crate) struct Scope<'a> {
    pub(crate) shared: &'a Arc<Shared>,
    pub(crate) deadline: Instant,
    pub(crate) is_bulk: bool,
}

impl Scope<'_> {
    /// Runs a single job.
    pub(crate) async fn run_job(self, shard: ShardId, work: Work) -> Result<Output, Error> {
        let mut call = Call::new(self);
        call.add_job(shard, work, ());
        call.receive_result().await.expect("one job was submitted").1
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
        }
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
        let first_index = std::mem::replace(&mut self.submitted_count, self.jobs.len());
        self.scope
            .shared
            .submit_jobs(self.jobs[first_index..].iter().flatten().map(|(job, _)| job));
        if self.received.is_empty() && self.pending_count > 0 {
            let completions = &self.completions;
            _ = timeout_at(deadline, poll_fn(|context| completions.poll_ready(context))).await;
            self.completions.swap_items(&mut self.received);
        }
        self.has_result()
    }

    /// Returns the result of any job, or `None` if none is left. At the deadline all jobs fail.
    pub(crate) async fn receive_result(&mut self) -> Option<(Tag, Result<Output, Error>)> {
        if !self.wait_for_result(self.scope.deadline).await && self.pending_count > 0 {
            self.expire_jobs();
            self.completions.swap_items(&mut self.received);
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
            let describe_timeout = || self.scope.shared.describe_timeout(job.shard);
            drop(job.finish(Err(job.get_failure().unwrap_or_else(describe_timeout))));
        }
    }
}

impl<Tag> Drop for Call<'_, Tag> {
    fn drop(&mut self) {
        self.jobs.iter().flatten().for_each(|(job, _)| job.cancel());
    }
}
