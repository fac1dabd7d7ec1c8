//! The threads that read the disk for clients: ahead of a proof during its round, or for the proof.
//!
//! A page that has arrived by the end of the round is proven on the client thread.
//! See `journal/cold-cache.md`.

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use freshledger_merkle::state::QueuedRead;
use freshledger_wire::schedule::{Class, PerClass};

use super::reader_pool::ReaderPool;
use crate::host_share::HostShare;

/// Threads that wait for cold pages and segments.
const PROOF_THREAD_COUNT: usize = 64;
/// Threads that read ahead. Each waits for its pages, which bounds the device's FIFO queue.
/// Otherwise the reads of restores and of the apply threads would wait there behind all others.
const READ_AHEAD_THREAD_COUNT: usize = 8;
/// Beyond this many waiting tasks of a class, each proof reads its own pages.
const READ_AHEAD_TASKS_MAX: usize = 4_096;
/// Classes share the disk by tasks, so the tasks of large and small requests must be alike.
const PAGES_PER_TASK: usize = 4;
/// A search for missing pages costs a descent for each read, so it ends this many ticks after a miss.
const READ_AHEAD_TICK_COUNT: u8 = 10;

pub(crate) struct DiskReaders {
    proofs: ReaderPool,
    read_ahead: ReaderPool,
    remaining_tick_count: AtomicU8,
}

impl DiskReaders {
    pub(crate) fn new(host_share: HostShare) -> Self {
        Self {
            proofs: ReaderPool::new(host_share.divide_threads(PROOF_THREAD_COUNT)),
            read_ahead: ReaderPool::new(host_share.divide_threads(READ_AHEAD_THREAD_COUNT)),
            remaining_tick_count: AtomicU8::new(0),
        }
    }

    /// Returns the most blocking threads that they take from the runtime.
    pub(crate) fn get_thread_count_max(&self) -> usize {
        self.proofs.thread_count_max + self.read_ahead.thread_count_max
    }

    pub(super) fn submit_proof(&self, class: Class, prove: impl FnOnce() + Send + 'static) {
        self.record_miss();
        self.proofs.submit_task(class, prove);
    }

    /// Starts the result of `list_reads`, which is called only if the node had a recent miss.
    pub(super) fn read_ahead(&self, class: Class, list_reads: impl FnOnce() -> Vec<QueuedRead>) {
        if self.remaining_tick_count.load(Relaxed) == 0 {
            return;
        }
        let mut reads = list_reads();
        while !reads.is_empty() && self.read_ahead.count_waiting_tasks(class) < READ_AHEAD_TASKS_MAX
        {
            self.record_miss();
            let batch = reads.split_off(reads.len().saturating_sub(PAGES_PER_TASK));
            self.read_ahead.submit_task(class, || QueuedRead::load_pages(batch));
        }
    }

    fn record_miss(&self) {
        self.remaining_tick_count.store(READ_AHEAD_TICK_COUNT, Relaxed);
    }

    /// Returns how long the oldest task of each class has waited for a thread.
    pub(crate) fn handle_tick(&self, now: Instant) -> PerClass<Duration> {
        let tick_count = self.remaining_tick_count.load(Relaxed);
        self.remaining_tick_count.store(tick_count.saturating_sub(1), Relaxed);
        PerClass(Class::ALL.map(|class| {
            self.proofs.compute_delay(now, class).max(self.read_ahead.compute_delay(now, class))
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn missing_pages_are_searched_only_for_some_ticks_after_a_miss() {
        let host_share = HostShare::from_addresses(freshledger_protocol::NodeId(1), &[]);
        let (readers, mut search_count) = (DiskReaders::new(host_share), 0);
        for tick in 0..4 * READ_AHEAD_TICK_COUNT {
            if tick == READ_AHEAD_TICK_COUNT {
                readers.submit_proof(Class::Read, || {});
            }
            readers.read_ahead(Class::Read, || {
                search_count += 1;
                Vec::new()
            });
            readers.handle_tick(Instant::now());
        }
        assert_eq!(search_count, READ_AHEAD_TICK_COUNT);
    }
}
