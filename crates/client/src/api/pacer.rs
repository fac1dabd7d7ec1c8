//! Keeps a loop over a request's items from stalling other calls, or from outlasting its own.

use std::task::Poll;
use std::time::Duration;

use futures_util::future::BoxFuture;

use crate::call::CallContext;
use crate::{Error, Unavailable};

/// A step takes about as long as a lookup in a hash table.
const SLICE_STEP_COUNT: usize = 4_096;
/// A task whose poll takes longer lets other calls run.
const POLL_DURATION_MAX: Duration = Duration::from_millis(1);

pub(super) struct Pacer<'a> {
    context: CallContext<'a>,
    /// Since the last yield.
    step_count: usize,
}

impl<'a> Pacer<'a> {
    pub(super) fn new(context: CallContext<'a>) -> Self {
        Self { context, step_count: 0 }
    }

    /// Counts an item that has taken `step_count` further steps, and yields after each slice.
    pub(super) async fn count_item(&mut self, step_count: usize) {
        self.step_count += 1 + step_count;
        if self.step_count >= SLICE_STEP_COUNT {
            self.step_count = 0;
            let mut has_yielded = false;
            std::future::poll_fn(|context| {
                if std::mem::replace(&mut has_yielded, true) {
                    return Poll::Ready(());
                }
                context.waker().wake_by_ref();
                Poll::Pending
            })
            .await;
        }
    }

    /// Makes `task` wake itself after a long poll. A `FuturesUnordered` yields after two such tasks,
    /// instead of polling the queues of all shards in a row.
    pub(super) fn pace_task<T: 'a>(&self, mut task: BoxFuture<'a, T>) -> BoxFuture<'a, T> {
        let runtime = self.context.runtime;
        Box::pin(std::future::poll_fn(move |context| {
            let (started_at, poll) = (runtime.get_time(), task.as_mut().poll(context));
            if poll.is_pending() && runtime.get_time() - started_at > POLL_DURATION_MAX {
                context.waker().wake_by_ref();
            }
            poll
        }))
    }

    pub(super) fn check_deadline(&self) -> Result<(), Error> {
        match self.context.runtime.get_time() < self.context.deadline {
            true => Ok(()),
            false => Err(Unavailable::DeadlinePassed.into()),
        }
    }
}
