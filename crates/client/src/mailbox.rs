//! A queue with one receiver, which takes all waiting items at once.

use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;

/// Unlike a channel it allocates nothing until it is used, and the sender chooses when to wake the
/// receiver. It holds at most one item for each job of a waiting call.
pub(crate) struct Mailbox<T>(Mutex<State<T>>);

struct State<T> {
    items: Vec<T>,
    waker: Option<Waker>,
}

impl<T> Mailbox<T> {
    pub(crate) fn new() -> Self {
        Self(Mutex::new(State { items: Vec::new(), waker: None }))
    }

    /// Adds `items`, and returns the receiver's waker if the receiver is waiting.
    #[must_use]
    pub(crate) fn extend(&self, items: impl IntoIterator<Item = T>) -> Option<Waker> {
        let mut state = self.0.lock();
        state.items.extend(items);
        state.waker.take()
    }

    /// Is ready while an item is waiting.
    pub(crate) fn poll_ready(&self, context: &Context<'_>) -> Poll<()> {
        let mut state = self.0.lock();
        if state.items.is_empty() {
            state.waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(())
    }

    /// Exchanges the waiting items with the empty `buffer`, so both allocations are reused.
    pub(crate) fn swap_items(&self, buffer: &mut Vec<T>) {
        debug_assert!(buffer.is_empty());
        std::mem::swap(&mut self.0.lock().items, buffer);
    }
}
