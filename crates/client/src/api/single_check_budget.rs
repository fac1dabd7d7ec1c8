//! Bounds the memory of concurrent single checks, which cannot yield to each other like a batch's.
//!
//! Each has an allowance, within which it never waits. It reserves any excess before a step. If that
//! fails, it drops its records and waits in order of arrival, so checks cannot deadlock.

use freshledger_planner::HintTable;
use freshledger_protocol::ObjectKey;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Covers a document of unknown size with 16 small ancestors, or 100 memberships.
const ALLOWANCE_BYTES: usize = 256 << 10;
/// The sum of all checks' reservations.
const RESERVED_BYTES_MAX: usize = 256 << 20;
/// Takes about 1 MiB.
const ANCESTOR_SIZES_MAX: usize = 14_336;

pub(super) struct SingleCheckBudget {
    /// One permit for each byte.
    bytes: Semaphore,
    /// The size of each recently read ancestor's record.
    ancestor_bytes: Mutex<HintTable<u32, ANCESTOR_SIZES_MAX>>,
}

impl Default for SingleCheckBudget {
    fn default() -> Self {
        Self { bytes: Semaphore::new(RESERVED_BYTES_MAX), ancestor_bytes: Mutex::default() }
    }
}

impl std::fmt::Debug for SingleCheckBudget {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.bytes.fmt(formatter)
    }
}

/// One check's part of a [`SingleCheckBudget`], until it is dropped.
pub(super) struct SingleCheckShare<'a> {
    budget: &'a SingleCheckBudget,
    permit: Option<SemaphorePermit<'a>>,
    /// What the check waits for after a refused step.
    requested_bytes: usize,
}

impl<'a> SingleCheckShare<'a> {
    pub(super) fn new(budget: &'a SingleCheckBudget) -> Self {
        Self { budget, permit: None, requested_bytes: 0 }
    }

    pub(super) fn find_ancestor_bytes(&self, ancestor: &ObjectKey) -> Option<usize> {
        self.budget.ancestor_bytes.lock().find_value(&ancestor.digest).map(|it| *it as usize)
    }

    pub(super) fn record_ancestor_bytes(&self, ancestor: &ObjectKey, byte_count: usize) {
        self.budget.ancestor_bytes.lock().set_value(ancestor.digest, Some(byte_count as u32));
    }

    /// Reserves a step of `step_bytes`, including the held records, and if possible its `hint_bytes`.
    /// Returns whether those fit too, or `None` if the check must [wait](Self::wait_for_bytes).
    pub(super) fn reserve_step(&mut self, step_bytes: usize, hint_bytes: usize) -> Option<bool> {
        if self.try_reserve_total(step_bytes + hint_bytes) {
            return Some(true);
        }
        // Doubling bounds the number of restarts.
        self.requested_bytes = step_bytes + hint_bytes.max(step_bytes);
        self.try_reserve_total(step_bytes).then_some(false)
    }

    fn try_reserve_total(&mut self, byte_count: usize) -> bool {
        let reserved_count = self.permit.as_ref().map_or(0, SemaphorePermit::num_permits);
        let missing_count = byte_count.saturating_sub(ALLOWANCE_BYTES + reserved_count);
        if missing_count == 0 {
            return true;
        }
        // This fails while another check waits.
        let Ok(mut permit) = self.budget.bytes.try_acquire_many(missing_count as u32) else {
            return false;
        };
        if let Some(earlier) = self.permit.take() {
            permit.merge(earlier);
        }
        self.permit = Some(permit);
        true
    }

    /// Replaces the reservation by one for the refused step. The check must hold no record.
    pub(super) async fn wait_for_bytes(&mut self) {
        self.permit = None;
        let count = self.requested_bytes.saturating_sub(ALLOWANCE_BYTES).min(RESERVED_BYTES_MAX);
        let permit = self.budget.bytes.acquire_many(count as u32).await;
        self.permit = Some(permit.expect("the semaphore is never closed"));
    }
}
