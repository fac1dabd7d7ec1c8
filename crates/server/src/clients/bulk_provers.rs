//! The threads that build the large proofs of bulk reads, below the priority of all other threads.
//!
//! Such a proof takes milliseconds, in which a client thread would poll no socket. See
//! `journal/background-proofs.md`.

use std::io;
use std::sync::{Arc, mpsc};

use parking_lot::Mutex;

use super::reader_pool::Task;

/// The lowest priority.
const NICENESS: i32 = 19;

/// Admission bounds the waiting tasks. The threads end after this is dropped.
pub(crate) struct BulkProvers(mpsc::Sender<Task>);

impl BulkProvers {
    /// Starts a thread for every two cores, which leaves the others free for latency-sensitive work.
    pub(crate) fn start(core_count: usize) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel::<Task>();
        let receiver = Arc::new(Mutex::new(receiver));
        for _ in 0..core_count.div_ceil(2) {
            let receiver = Arc::clone(&receiver);
            std::thread::Builder::new().name("bulk".to_owned()).spawn(move || {
                // Only Linux has a niceness for each thread.
                if cfg!(target_os = "linux") {
                    _ = rustix::process::setpriority_process(None, NICENESS);
                }
                std::iter::from_fn(|| receiver.lock().recv().ok()).for_each(|task| task());
            })?;
        }
        Ok(Self(sender))
    }

    /// Runs `prove`, and then any continuation that it returns on the current runtime.
    ///
    /// `prove` must start no thread: it would inherit [`NICENESS`], which only a privileged process can lower.
    pub(super) fn submit_proof<Continuation: FnOnce() + Send + 'static>(
        &self,
        prove: impl FnOnce() -> Option<Continuation> + Send + 'static,
    ) {
        let runtime = tokio::runtime::Handle::current();
        let task = move || {
            if let Some(continuation) = prove() {
                runtime.spawn(async { continuation() });
            }
        };
        self.0.send(Box::new(task)).expect("the threads outlive the sender");
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use freshledger_wire::schedule::Class;
    use rustix::process::getpriority_process;

    use super::*;
    use crate::clients::reader_pool::ReaderPool;

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn proof_continues_on_a_disk_reader_with_the_priority_of_the_runtime() {
        let ((sender, receiver), readers) = (mpsc::channel(), ReaderPool::new(1));
        let provers = BulkProvers::start(2).unwrap();
        let send_niceness = move || sender.send(getpriority_process(None)).unwrap();
        provers.submit_proof(|| Some(move || readers.submit_task(Class::Bulk, send_niceness)));
        assert_eq!(receiver.recv(), Ok(getpriority_process(None)));
    }

    #[tokio::test]
    async fn proof_runs_at_the_lowest_priority() {
        let (sender, receiver) = mpsc::channel();
        let provers = BulkProvers::start(2).unwrap();
        provers.submit_proof(move || {
            sender.send(getpriority_process(None)).unwrap();
            None::<fn()>
        });
        assert_eq!(receiver.recv(), Ok(Ok(19)));
    }
}
