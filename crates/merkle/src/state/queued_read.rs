//! Lets one thread find the missing pages of a proof, and another submit their reads.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::{Key, PageHandle, StateTree};

/// A read that is not yet submitted. Until it is started or dropped, a cached-only access does not
/// try the page's source: that would submit the read out of turn, and block on a full device queue.
pub struct QueuedRead(Arc<PageHandle>);

impl QueuedRead {
    /// Calls [`PageHandle::read_ahead`].
    pub fn start_read(self) {
        self.0.read_ahead();
    }

    /// Starts all `reads`, and waits until their pages are resident. It skips a page that another
    /// thread has read meanwhile: the proof has probably used it, and it may be evicted already.
    pub fn load_pages(mut reads: Vec<Self>) {
        reads.retain(|read| read.0.is_read_queued.load(Relaxed));
        let pages = Vec::from_iter(reads.iter().map(|read| Arc::clone(&read.0)));
        reads.into_iter().for_each(Self::start_read);
        // A failed load queues the page for repair, and the proof reports it.
        pages.iter().for_each(|page| _ = page.load_into_cache());
    }
}

impl Drop for QueuedRead {
    fn drop(&mut self) {
        self.0.is_read_queued.store(false, Relaxed);
    }
}

impl StateTree {
    /// Appends to `reads` one for each page of `keys` that is not resident. It never blocks.
    pub fn queue_reads(&self, keys: impl IntoIterator<Item = Key>, reads: &mut Vec<QueuedRead>) {
        for handle in self.find_pages(keys) {
            if handle.resident.try_read().is_some_and(|page| page.is_none())
                && !reads.last().is_some_and(|last| Arc::ptr_eq(&last.0, handle))
            {
                handle.is_read_queued.store(true, Relaxed);
                reads.push(QueuedRead(Arc::clone(handle)));
            }
        }
    }
}
