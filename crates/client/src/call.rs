//! The jobs of one call, from the caller's side: submission, deadline and cancellation.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Instant;

use freshledger_protocol::wire::ShardRequest;
use freshledger_protocol::{InputError, ShardId};
use freshledger_wire::schedule::Class;
use parking_lot::Mutex;

use crate::inbox::{Inbox, Reply, SendCheck};
use crate::job::{Job, ShardResults, Step, Work};
use crate::runtime::Runtime;
use crate::state::ClientState;
use crate::{CallTrace, Error};

/// What all steps of one public call have in common.
#[derive(Clone, Copy)]
pub(crate) struct CallContext<'a> {
    pub(crate) state: &'a ClientState,
    pub(crate) runtime: &'a dyn Runtime,
    pub(crate) deadline: Instant,
    pub(crate) class: Class,
    /// Whether its jobs go to their cells, and not to a gateway.
    pub(crate) is_direct: bool,
    /// Whether a node has already worked for the call, so that it waits behind no new one.
    pub(crate) has_started: bool,
    /// The least cost of a restore in all cells together, which their nodes reserve when they admit it.
    pub(crate) announced_cost: usize,
    pub(crate) trace: Option<&'a CallTrace>,
}

impl CallContext<'_> {
    /// Returns the context for jobs of `class`. Bulk work stays bulk work.
    pub(crate) fn with_class(self, class: Class) -> Self {
        if self.class == Class::Bulk { self } else { Self { class, ..self } }
    }

    pub(crate) async fn run_job<T>(
        self,
        shard: ShardId,
        build_work: impl FnOnce(Reply<T>) -> Work,
    ) -> Result<T, Error> {
        let mut call = Call::new(self);
        call.add_job(shard, (), build_work);
        call.receive_result().await.expect("one job was submitted").1
    }

    pub(crate) async fn certify_request(
        self,
        request: ShardRequest,
    ) -> Result<ShardResults, Error> {
        self.run_job(request.shard, |reply| Work::Certify(request, reply)).await
    }

    /// Returns the result of each of `requests`, in order. One is sent or retried only if
    /// `send_check` passes.
    pub(crate) async fn certify_writes(
        self,
        requests: impl IntoIterator<Item = ShardRequest>,
        send_check: Box<SendCheck>,
    ) -> Vec<Result<ShardResults, Error>> {
        let (mut call, mut results) = (Call::new(self), Vec::new());
        call.inbox.lock().send_check = Some(send_check);
        for (index, request) in requests.into_iter().enumerate() {
            call.add_job(request.shard, index, |reply| Work::Certify(request, reply));
        }
        while let Some(result) = call.receive_result().await {
            results.push(result);
        }
        results.sort_unstable_by_key(|(index, _)| *index);
        results.into_iter().map(|(_, result)| result).collect()
    }

    /// Returns `shard`, a caller's input, if the cluster has it.
    pub(crate) fn validate_shard(self, shard: ShardId) -> Result<ShardId, InputError> {
        let shard_count = self.state.shard_count;
        if shard.0 >= shard_count {
            return Err(InputError::new("shard", format!("{shard} is not below {shard_count}")));
        }
        Ok(shard)
    }
}

/// Jobs in progress, each with a `Tag` that comes back with its result. Dropping it cancels them.
pub(crate) struct Call<'a, Tag, T> {
    pub(crate) context: CallContext<'a>,
    tags: Vec<Option<(ShardId, Tag)>>,
    unsubmitted: Vec<Job>,
    pending_count: usize,
    inbox: Arc<Mutex<Inbox<T>>>,
    received: Vec<(usize, Result<T, Error>)>,
}

impl<'a, Tag, T> Call<'a, Tag, T> {
    pub(crate) fn new(context: CallContext<'a>) -> Self {
        Self {
            context,
            tags: Vec::new(),
            unsubmitted: Vec::new(),
            pending_count: 0,
            inbox: Arc::default(),
            received: Vec::new(),
        }
    }

    /// Adds a job, which starts when the call next waits for a result.
    pub(crate) fn add_job(
        &mut self,
        shard: ShardId,
        tag: Tag,
        build_work: impl FnOnce(Reply<T>) -> Work,
    ) {
        let CallContext { class, deadline, trace, is_direct, .. } = self.context;
        let work = build_work(Reply::new(&self.inbox));
        let mut job = Job::new(shard, class, deadline, work).with_route(is_direct);
        job.trace = trace.cloned();
        self.unsubmitted.push(job);
        self.tags.push(Some((shard, tag)));
        self.pending_count += 1;
    }

    /// Returns the index that the next job gets.
    pub(crate) fn get_job_count(&self) -> usize {
        self.tags.len()
    }

    /// Returns the shard of the job at `index`, unless its result was received.
    pub(crate) fn find_pending_shard(&self, index: usize) -> Option<ShardId> {
        self.tags[index].as_ref().map(|(shard, _)| *shard)
    }

    pub(crate) fn has_pending_job(&self) -> bool {
        self.pending_count > 0
    }

    /// Removes the jobs that have not started. The caller must submit them.
    pub(crate) fn take_step(&mut self) -> Step {
        let is_first = !std::mem::replace(&mut self.context.has_started, true);
        if is_first && self.context.class == Class::Restore {
            let jobs =
                self.unsubmitted.iter_mut().filter(|it| !matches!(it.work, Work::FollowUp(..)));
            jobs.for_each(|job| job.announced_cost = Some(self.context.announced_cost));
        }
        Step { jobs: std::mem::take(&mut self.unsubmitted), is_first }
    }

    pub(crate) fn submit_jobs(&mut self) {
        if !self.unsubmitted.is_empty() {
            self.context.runtime.submit_step(self.take_step());
        }
    }

    /// Returns the result of any job, or `None` if none is left or none has finished by `deadline`.
    pub(crate) async fn receive_result_until(
        &mut self,
        deadline: Instant,
    ) -> Option<(Tag, Result<T, Error>)> {
        if self.wait_for_result(deadline).await { self.receive_result().await } else { None }
    }

    /// Returns whether [`Self::receive_result`] has a result that needs no waiting.
    pub(crate) fn has_result(&self) -> bool {
        !self.received.is_empty()
    }

    /// Waits until a job has a result. Returns `false` if none is left, or at `deadline`.
    pub(crate) async fn wait_for_result(&mut self, deadline: Instant) -> bool {
        let runtime = self.context.runtime;
        self.submit_jobs();
        if !self.has_result() && self.pending_count > 0 {
            let mut timer = None;
            poll_fn(|context| {
                let mut inbox = self.inbox.lock();
                std::mem::swap(&mut inbox.results, &mut self.received);
                if !self.received.is_empty() {
                    return Poll::Ready(());
                }
                inbox.waker = Some(context.waker().clone());
                drop(inbox);
                timer.get_or_insert_with(|| runtime.sleep_until(deadline)).as_mut().poll(context)
            })
            .await;
        }
        self.has_result()
    }

    /// Returns the result of any job, or `None` if none is left. At the deadline all jobs fail.
    pub(crate) async fn receive_result(&mut self) -> Option<(Tag, Result<T, Error>)> {
        let (index, result) = self.receive_indexed_result().await?;
        Some((self.tags[index].take().expect("a job finishes once").1, result))
    }

    async fn receive_indexed_result(&mut self) -> Option<(usize, Result<T, Error>)> {
        if !self.wait_for_result(self.context.deadline).await && self.pending_count > 0 {
            self.expire_jobs();
        }
        let (index, result) = self.received.pop()?;
        self.pending_count -= 1;
        Some((index, result))
    }

    /// Returns the results of all jobs in order, or the most severe of their errors.
    pub(crate) async fn collect_results(mut self) -> Result<Vec<T>, Error> {
        let (mut results, mut failure) = (Vec::with_capacity(self.pending_count), None);
        while (failure.is_none() || self.has_result())
            && let Some((index, result)) = self.receive_indexed_result().await
        {
            match result {
                Ok(result) => results.push((index, result)),
                Err(error) => failure = Some(error.keep_more_severe(failure)),
            }
        }
        results.sort_unstable_by_key(|(index, _)| *index);
        failure.map_or_else(|| Ok(results.into_iter().map(|(_, result)| result).collect()), Err)
    }

    fn expire_jobs(&mut self) {
        let mut inbox = self.inbox.lock();
        for (index, tag) in self.tags.iter().enumerate() {
            let job = &inbox.jobs[index];
            if let Some((shard, _)) = tag.as_ref().filter(|_| !job.is_finished) {
                let describe_timeout = || self.context.state.describe_timeout(*shard, job.was_sent);
                let error = job.failure.as_deref().cloned().unwrap_or_else(describe_timeout);
                inbox.finish_job(index, Err(error));
            }
        }
        self.received.append(&mut inbox.results);
    }
}

impl<Tag, T> Drop for Call<'_, Tag, T> {
    fn drop(&mut self) {
        let mut inbox = self.inbox.lock();
        inbox.jobs.clear();
        // It may own the caller's connection, which a queued job must not keep open.
        inbox.send_check = None;
    }
}
