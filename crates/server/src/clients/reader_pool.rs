//! Runs blocking tasks in the order of a [`DiskQueue`], on a bounded number of threads.

use std::sync::Arc;
use std::time::{Duration, Instant};

use freshledger_service::DiskQueue;
use freshledger_wire::schedule::Class;
use parking_lot::Mutex;

pub(super) type Task = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct State {
    queue: DiskQueue<Task>,
    thread_count: usize,
}

/// Borrows its threads from the runtime. Each stays until the queue is empty.
pub(super) struct ReaderPool {
    state: Arc<Mutex<State>>,
    pub(super) thread_count_max: usize,
}

impl ReaderPool {
    pub(super) fn new(thread_count_max: usize) -> Self {
        Self { state: Arc::default(), thread_count_max }
    }

    pub(super) fn submit_task(&self, class: Class, task: impl FnOnce() + Send + 'static) {
        let (now, task) = (Instant::now(), Box::new(task));
        let mut state = self.state.lock();
        state.queue.push_task(now, class, task);
        if state.thread_count < self.thread_count_max {
            state.thread_count += 1;
            drop(state);
            let state = Arc::clone(&self.state);
            tokio::task::spawn_blocking(move || {
                std::iter::from_fn(|| take_task(&state)).for_each(|task| task());
            });
        }
    }

    pub(super) fn count_waiting_tasks(&self, class: Class) -> usize {
        self.state.lock().queue.count_tasks(class)
    }

    pub(super) fn compute_delay(&self, now: Instant, class: Class) -> Duration {
        self.state.lock().queue.compute_delay(now, class)
    }
}

/// After `None`, the calling thread no longer counts as one of the pool.
fn take_task(state: &Mutex<State>) -> Option<Task> {
    let mut state = state.lock();
    let task = state.queue.pop_task();
    state.thread_count -= usize::from(task.is_none());
    task
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn restore_overtakes_the_reads_that_wait_for_a_thread() {
        let (pool, (resume, resumed)) = (ReaderPool::new(1), mpsc::sync_channel(0));
        pool.submit_task(Class::Read, move || resumed.iter().for_each(|()| {}));
        resume.send(()).unwrap();
        let (sender, finished) = mpsc::channel();
        for class in [Class::Read, Class::Read, Class::Restore] {
            let sender = sender.clone();
            pool.submit_task(class, move || sender.send(class).unwrap());
        }
        drop((resume, sender));
        assert_eq!(Vec::from_iter(finished), [Class::Restore, Class::Read, Class::Read]);
    }
}
