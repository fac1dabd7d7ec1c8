//! Keeps a loop over a request's items from stalling other calls, or from outlasting its own.

use std::task::Poll;

use crate::call::CallContext;
use crate::{Error, Unavailable};

/// A step takes about as long as a lookup in a hash table.
const SLICE_STEP_COUNT: usize = 4_096;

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

    pub(super) fn check_deadline(&self) -> Result<(), Error> {
        match self.context.runtime.get_time() < self.context.deadline {
            true => Ok(()),
            false => Err(Unavailable::DeadlinePassed.into()),
        }
    }
}
