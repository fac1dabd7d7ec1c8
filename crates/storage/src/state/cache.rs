//! The node-wide budget for resident state pages, enforced by CLOCK eviction.
//!
//! A page's contents live in its handle, so a hit takes no lock of the cache and needs no lookup.
//!
//! Pages of the grant index have a queue of their own, and are evicted first. No check reads them, and
//! writes spread uniformly over them, so they would displace the pages of rarely checked documents.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};

use freshledger_merkle::state::{DirtyBytes, PageHandle};
use freshledger_protocol::{IndexState, ObjectKind};
use parking_lot::Mutex;

/// Threads count hits in separate cache lines, or the counter would cost more than a hit.
const HIT_COUNTER_COUNT: usize = 32;
/// Bounds the time for which one admission holds the lock. Later admissions continue the sweep.
const SWEEP_STEPS_MAX: usize = 1024;
/// Summing the shards' dirty gauges reads a contended cache line for each shard.
const ADMISSIONS_PER_DIRTY_SUM: u64 = 16;
/// In a full cache, the grant index keeps one page for this many others, so that a listing's pages stay
/// until they are read.
const PAGES_PER_INDEX_PAGE: usize = 16;

/// Returns whether `page` holds only entries of the grant index.
pub(super) fn is_index_page(page: &PageHandle) -> bool {
    let first_key = page.summary().prefix.first_key();
    first_key[0] == ObjectKind::Index as u8 && *first_key > IndexState::compute_key()
}

/// A sample of the cache's gauges and counters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CacheStatistics {
    /// The limit for `resident_bytes + dirty_bytes`.
    pub budget_bytes: u64,
    /// Memory in stored pages, which can be evicted.
    pub resident_bytes: u64,
    /// Memory in pages that only a checkpoint can make evictable.
    pub dirty_bytes: u64,
    /// Accesses to a stored page that was resident.
    pub hit_count: u64,
    /// Pages read from disk, by a scrub too.
    pub miss_count: u64,
    /// Bytes written to page files and page indexes.
    pub written_bytes: u64,
}

#[derive(Default)]
#[repr(align(128))]
struct PaddedCounter(AtomicU64);

#[derive(Default)]
struct Clock {
    /// One entry for each resident stored page, and entries of dropped pages that await removal. The
    /// second queue is that of the grant index.
    queues: [VecDeque<Weak<PageHandle>>; 2],
    admission_count: u64,
    sampled_dirty_bytes: u64,
}

/// Bounds the memory of the state pages of all shards on a node.
pub struct PageCache {
    budget_bytes: AtomicU64,
    clock: Mutex<Clock>,
    dirty_gauges: Mutex<Vec<Weak<DirtyBytes>>>,
    resident_bytes: AtomicU64,
    resident_page_count: AtomicU64,
    hit_counters: [PaddedCounter; HIT_COUNTER_COUNT],
    miss_count: AtomicU64,
    written_bytes: AtomicU64,
}

impl PageCache {
    /// Creates a cache that evicts stored pages while all pages together exceed `budget_bytes`.
    ///
    /// Stored pages may always use a quarter of the budget. To stay within it, the caller must
    /// checkpoint before `dirty_bytes` reaches the other three quarters.
    pub fn new(budget_bytes: u64) -> Arc<Self> {
        Arc::new(Self {
            budget_bytes: budget_bytes.into(),
            clock: Mutex::default(),
            dirty_gauges: Mutex::default(),
            resident_bytes: AtomicU64::new(0),
            resident_page_count: AtomicU64::new(0),
            hit_counters: Default::default(),
            miss_count: AtomicU64::new(0),
            written_bytes: AtomicU64::new(0),
        })
    }

    /// The limit for all pages together.
    pub fn budget_bytes(&self) -> u64 {
        self.budget_bytes.load(Relaxed)
    }

    /// Lowers the limit to at most `budget_bytes`. Later admissions evict any excess.
    pub fn lower_budget(&self, budget_bytes: u64) {
        self.budget_bytes.fetch_min(budget_bytes, Relaxed);
    }

    /// Samples the gauges and counters.
    pub fn get_statistics(&self) -> CacheStatistics {
        CacheStatistics {
            budget_bytes: self.budget_bytes(),
            resident_bytes: self.resident_bytes.load(Relaxed),
            dirty_bytes: self.sum_dirty_bytes(),
            hit_count: self.hit_counters.iter().map(|counter| counter.0.load(Relaxed)).sum(),
            miss_count: self.miss_count.load(Relaxed),
            written_bytes: self.written_bytes.load(Relaxed),
        }
    }

    /// Counts `gauge` against the budget for as long as a tree or a page refers to it.
    pub(super) fn register_dirty_gauge(&self, gauge: &Arc<DirtyBytes>) {
        let gauge = Arc::downgrade(gauge);
        let mut gauges = self.dirty_gauges.lock();
        gauges.retain(|other| other.strong_count() > 0 && !other.ptr_eq(&gauge));
        gauges.push(gauge);
    }

    fn sum_dirty_bytes(&self) -> u64 {
        self.dirty_gauges.lock().iter().filter_map(Weak::upgrade).map(|gauge| gauge.get()).sum()
    }

    pub(super) fn admit_page(&self, page: &Arc<PageHandle>, resident_bytes: usize) {
        self.resident_bytes.fetch_add(resident_bytes as u64, Relaxed);
        self.resident_page_count.fetch_add(1, Relaxed);
        let mut clock = self.clock.lock();
        if clock.admission_count.is_multiple_of(ADMISSIONS_PER_DIRTY_SUM) {
            clock.sampled_dirty_bytes = self.sum_dirty_bytes();
        }
        clock.admission_count += 1;
        self.sweep_queue(&mut clock);
        clock.queues[usize::from(is_index_page(page))].push_back(Arc::downgrade(page));
    }

    fn sweep_queue(&self, clock: &mut Clock) {
        let budget_bytes = self.budget_bytes();
        let resident_bytes_max =
            budget_bytes.saturating_sub(clock.sampled_dirty_bytes).max(budget_bytes / 4);
        for step in 0..SWEEP_STEPS_MAX {
            let is_over_budget = self.resident_bytes.load(Relaxed) > resident_bytes_max;
            // A cache that never fills must still remove the entries of dropped pages.
            let [other_count, index_count] = clock.queues.each_ref().map(VecDeque::len);
            let has_many_dropped =
                (other_count + index_count) as u64 > self.resident_page_count.load(Relaxed) * 5 / 4;
            let is_index_turn = match is_over_budget {
                true => index_count > other_count / PAGES_PER_INDEX_PAGE,
                false => index_count > 0 && (other_count == 0 || step % 2 == 1),
            };
            let queue = &mut clock.queues[usize::from(is_index_turn)];
            let entry = queue.pop_front_if(|_| is_over_budget || has_many_dropped);
            let Some(entry) = entry else { return };
            let Some(page) = entry.upgrade() else { continue };
            if is_over_budget
                && !page.take_reference_bit()
                && let Some(resident_bytes) = page.evict()
            {
                self.subtract_resident_page(resident_bytes);
            } else {
                queue.push_back(entry);
            }
        }
    }

    /// Takes no lock, because a sweep that drops a page's last reference calls it too.
    pub(super) fn subtract_resident_page(&self, resident_bytes: usize) {
        self.resident_bytes.fetch_sub(resident_bytes as u64, Relaxed);
        self.resident_page_count.fetch_sub(1, Relaxed);
    }

    pub(super) fn record_hit(&self) {
        static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static THREAD_INDEX: usize = THREAD_COUNT.fetch_add(1, Relaxed));
        let index = THREAD_INDEX.with(|index| index % HIT_COUNTER_COUNT);
        self.hit_counters[index].0.fetch_add(1, Relaxed);
    }

    pub(super) fn record_miss(&self) {
        self.miss_count.fetch_add(1, Relaxed);
    }

    pub(super) fn record_write(&self, written_bytes: usize) {
        self.written_bytes.fetch_add(written_bytes as u64, Relaxed);
    }

    #[cfg(test)]
    pub(super) fn count_queue_entries(&self) -> usize {
        self.clock.lock().queues.iter().map(VecDeque::len).sum()
    }
}
