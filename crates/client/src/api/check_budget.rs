//! Bounds the memory of the reads of concurrent checks.
//!
//! The size of a record is unknown until it arrives. So a pending read counts with its largest
//! possible result, in a pool of its cell, and an unavailable cell exhausts only its own pool. The
//! records that checks hold count with their real size, in one further pool. Checks share ancestors,
//! so a repeated read of one counts by its last size.
//!
//! A call may grow only while it uses less of a pool than is free, which leaves room for other calls.
//! Batches and single checks have separate pools, so that neither kind delays the other.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use freshledger_planner::{ACCESS_READ_BYTES, HintTable, PlannedCheck};
use freshledger_protocol::limits::SHARD_COUNT_MAX;
use freshledger_protocol::{Read, Role, ShardId};
use freshledger_verifier::ProvenRead;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::sync::Notify;

use crate::Client;
use crate::call::CallContext;
use crate::record_size::estimate_record_bytes;

const BATCH_LIMITS: PoolLimits =
    PoolLimits { pending_bytes: 320 << 20, held_bytes: 256 << 20, allowance_bytes: 0 };
/// The allowance covers a document of unknown size with 16 small ancestors, or 100 memberships.
const SINGLE_CHECK_LIMITS: PoolLimits =
    PoolLimits { pending_bytes: 128 << 20, held_bytes: 128 << 20, allowance_bytes: 320 << 10 };
/// No check starts in this part of a pool of held records, so that started ones can finish. It exceeds
/// the records of the largest check.
const HELD_RESERVE_BYTES: usize = 16 << 20;
/// What a repeated read of an ancestor counts beyond twice its last size, for its proof and new grants.
const ANCESTOR_SLACK_BYTES: usize = ACCESS_READ_BYTES / 32;
/// Fills a hash table of about 1 MiB.
const ANCESTOR_SIZES_MAX: usize = 14_336;
/// Any other read of a check, with its proof.
const OTHER_READ_BYTES: usize = 2 << 10;
/// A cell with pending reads is stalled if none of its heads is younger than this.
const STALLED_HEAD_AGE: Duration = Duration::from_secs(1);

/// What a further read of each ancestor counts.
type AncestorSizes = Arc<Mutex<HintTable<u32, ANCESTOR_SIZES_MAX>>>;

#[derive(Debug)]
struct PoolLimits {
    /// The sum of the capacities of all cells' pools.
    pending_bytes: usize,
    held_bytes: usize,
    /// A call that uses no more than this counts in no pool, and never waits.
    allowance_bytes: usize,
}

/// The memory of one kind of call.
#[derive(Debug)]
struct Pools {
    limits: PoolLimits,
    /// Indexed by cell.
    pending_bytes: [AtomicUsize; SHARD_COUNT_MAX as usize],
    held_bytes: AtomicUsize,
}

impl Pools {
    fn new(limits: PoolLimits) -> Self {
        let pending_bytes = std::array::from_fn(|_| AtomicUsize::new(0));
        Self { limits, pending_bytes, held_bytes: AtomicUsize::new(0) }
    }
}

/// A bound of 576 MiB on the reads of all batches that share it. Batches of one check instead share
/// 256 MiB, unless they take at most 320 KiB. See [`Client::with_check_budget`].
#[derive(Debug)]
pub struct CheckBudget {
    batches: Pools,
    single_checks: Pools,
    /// The sizes that single checks have seen. A batch has so many reads that it trusts only its own.
    ancestor_sizes: AncestorSizes,
}

impl Default for CheckBudget {
    fn default() -> Self {
        let [batches, single_checks] = [BATCH_LIMITS, SINGLE_CHECK_LIMITS].map(Pools::new);
        Self { batches, single_checks, ancestor_sizes: AncestorSizes::default() }
    }
}

/// The batch calls of a [`Client`], within a [`CheckBudget`].
#[derive(Debug, Clone, Copy)]
pub struct BudgetedClient<'a> {
    pub(super) sufficient_roles: &'a [Role],
    pub(super) client: &'a Client,
    pub(super) budget: Option<&'a CheckBudget>,
}

impl Client {
    /// Returns calls whose checks wait, as a part of their timeout, while `budget` is used up. With
    /// `None`, they equal those of `self`, which bound only the number of reads in each round.
    pub fn with_check_budget<'a>(&'a self, budget: Option<&'a CheckBudget>) -> BudgetedClient<'a> {
        BudgetedClient { sufficient_roles: &[], client: self, budget }
    }
}

impl BudgetedClient<'_> {
    /// Lists the cells for which the budget's batches wait, and that have certified no recent nonce.
    pub(super) fn list_stalled_cells(self) -> Vec<usize> {
        let Some(budget) = self.budget else { return Vec::new() };
        let is_recent = |shard: ShardId| {
            self.client.get_head_age(shard).is_some_and(|it| it < STALLED_HEAD_AGE)
        };
        let manifest = self.client.manifest();
        let stalled = (0..manifest.cells.len()).filter(|&index| {
            budget.batches.pending_bytes[index].load(Ordering::Relaxed) > 0
                && !manifest.cells[index].shards.iter().any(is_recent)
        });
        stalled.collect()
    }

    /// Returns whether batches wait for a cell that has not answered for a second.
    pub fn has_stalled_cell(self) -> bool {
        !self.list_stalled_cells().is_empty()
    }
}

/// Cells to which a call sends no read.
pub(super) struct AvoidedCells {
    pub(super) indexes: Vec<usize>,
    /// Notified if a check cannot continue without one of them.
    pub(super) needed: Notify,
}

impl AvoidedCells {
    pub(super) fn contains_read(&self, context: CallContext<'_>, read: &Read) -> bool {
        self.indexes.contains(&context.state.get_cell_index(context.compute_shard(read)))
    }
}

/// One call's part of one pool.
#[derive(Clone, Copy, Default)]
struct PoolUsage {
    own_bytes: usize,
    /// What the pool's total includes for this call.
    published_bytes: usize,
}

impl PoolUsage {
    fn publish_usage(&mut self, total_bytes: &AtomicUsize, is_counted: bool) {
        let byte_count = if is_counted { self.own_bytes } else { 0 };
        if byte_count != self.published_bytes {
            // The addition wraps too, so it also applies a decrease.
            total_bytes.fetch_add(byte_count.wrapping_sub(self.published_bytes), Ordering::Relaxed);
            self.published_bytes = byte_count;
        }
    }

    fn count_free_bytes(self, total_bytes: &AtomicUsize, capacity: usize) -> usize {
        let other_bytes = total_bytes.load(Ordering::Relaxed) - self.published_bytes;
        capacity.saturating_sub(other_bytes + self.own_bytes)
    }
}

/// What a pending read counts in the pool of its cell.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReadCharge {
    cell_index: u8,
    byte_count: u32,
}

impl ReadCharge {
    pub(super) fn new(context: CallContext<'_>, read: &Read) -> Self {
        let cell_index = context.state.get_cell_index(context.compute_shard(read)) as u8;
        let is_access = matches!(read, Read::Access { .. });
        let byte_count = if is_access { ACCESS_READ_BYTES } else { OTHER_READ_BYTES };
        Self { cell_index, byte_count: byte_count as u32 }
    }

    fn get_byte_count(self) -> usize {
        self.byte_count as usize
    }
}

/// One call's part of a [`CheckBudget`], until it is dropped. Without a budget, everything fits.
#[derive(Default)]
pub(super) struct BudgetShare<'a> {
    pools: Option<&'a Pools>,
    /// The capacity of each cell's pool.
    cell_capacity: usize,
    /// Indexed by cell.
    pending: SmallVec<[PoolUsage; 4]>,
    held: PoolUsage,
    /// The sum of the call's own bytes in all pools.
    own_bytes: usize,
    ancestor_sizes: Option<AncestorSizes>,
    pub(super) avoided_cells: Option<&'a AvoidedCells>,
}

impl<'a> BudgetShare<'a> {
    pub(super) fn new(context: CallContext<'_>, budget: Option<&'a CheckBudget>) -> Self {
        budget
            .map_or_else(Self::default, |it| Self::with_pools(context, &it.batches, Arc::default()))
    }

    pub(super) fn for_single_check(
        context: CallContext<'_>,
        budget: Option<&'a CheckBudget>,
    ) -> Self {
        budget.map_or_else(Self::default, |budget| {
            Self::with_pools(context, &budget.single_checks, Arc::clone(&budget.ancestor_sizes))
        })
    }

    fn with_pools(context: CallContext<'_>, pools: &'a Pools, sizes: AncestorSizes) -> Self {
        let mut share = Self::default();
        (share.pools, share.ancestor_sizes) = (Some(pools), Some(sizes));
        share.cell_capacity = pools.limits.pending_bytes / context.state.get_manifest().cells.len();
        share
    }

    /// Returns what `read` counts while it is pending.
    pub(super) fn compute_charge(&self, context: CallContext<'_>, read: &Read) -> ReadCharge {
        let Some(sizes) = &self.ancestor_sizes else { return ReadCharge::default() };
        let mut charge = ReadCharge::new(context, read);
        if let Read::Access { object, .. } = read
            && let Some(&byte_count) = sizes.lock().find_value(&object.digest)
        {
            charge.byte_count = byte_count;
        }
        charge
    }

    /// Records the size of `record`, if it holds the grants of a document.
    pub(super) fn record_ancestor_size(&mut self, record: &ProvenRead) {
        if let (Some(sizes), Read::Access { object, .. }) = (&self.ancestor_sizes, record.read()) {
            let byte_count = ANCESTOR_SLACK_BYTES + 2 * estimate_record_bytes(record);
            sizes.lock().set_value(object.digest, Some(byte_count.min(ACCESS_READ_BYTES) as u32));
        }
    }

    /// Returns the pools, unless the call would be within its allowance with `byte_count` further bytes.
    fn find_limiting_pools(&self, byte_count: usize) -> Option<&'a Pools> {
        self.pools.filter(|pools| self.own_bytes + byte_count >= pools.limits.allowance_bytes)
    }

    /// Returns whether the cell of each of `reads` may get further reads.
    pub(super) fn admits_reads<'b>(
        &mut self,
        context: CallContext<'_>,
        reads: impl IntoIterator<Item = &'b Read> + Clone,
    ) -> bool {
        if self.find_avoided_cells(context, reads.clone()).is_some() {
            return false;
        }
        let Some(pools) = self.pools else { return true };
        self.publish_usage();
        if self.find_limiting_pools(0).is_none() {
            let charges = reads.clone().into_iter().map(|read| self.compute_charge(context, read));
            let step_bytes = charges.map(ReadCharge::get_byte_count).sum();
            if self.find_limiting_pools(step_bytes).is_none() {
                return true;
            } else if !self.has_room_for_check(pools) {
                return false;
            }
        }
        reads.into_iter().all(|read| {
            let cell_index = usize::from(ReadCharge::new(context, read).cell_index);
            let usage = self.pending.get(cell_index).copied().unwrap_or_default();
            usage.own_bytes
                < usage.count_free_bytes(&pools.pending_bytes[cell_index], self.cell_capacity)
        })
    }

    /// Returns the call's avoided cells if one of `reads` needs one.
    pub(super) fn find_avoided_cells<'b>(
        &self,
        context: CallContext<'_>,
        reads: impl IntoIterator<Item = &'b Read>,
    ) -> Option<&'a AvoidedCells> {
        self.avoided_cells
            .filter(|cells| reads.into_iter().any(|it| cells.contains_read(context, it)))
    }

    pub(super) fn add_read(&mut self, charge: ReadCharge) {
        let cell_index = usize::from(charge.cell_index);
        if self.pending.len() <= cell_index {
            self.pending.resize(cell_index + 1, PoolUsage::default());
        }
        self.pending[cell_index].own_bytes += charge.get_byte_count();
        self.own_bytes += charge.get_byte_count();
    }

    pub(super) fn remove_read(&mut self, charge: ReadCharge) {
        self.pending[usize::from(charge.cell_index)].own_bytes -= charge.get_byte_count();
        self.own_bytes -= charge.get_byte_count();
    }

    /// Replaces `held_bytes`, one check's part of the held records, by `byte_count`.
    pub(super) fn set_held_bytes(&mut self, held_bytes: &mut usize, byte_count: usize) {
        self.held.own_bytes = self.held.own_bytes - *held_bytes + byte_count;
        self.own_bytes = self.own_bytes - *held_bytes + byte_count;
        *held_bytes = byte_count;
    }

    fn count_free_held_bytes(&self, pools: &Pools) -> usize {
        self.held.count_free_bytes(&pools.held_bytes, pools.limits.held_bytes)
    }

    fn has_room_for_check(&self, pools: &Pools) -> bool {
        2 * self.held.own_bytes + HELD_RESERVE_BYTES < self.count_free_held_bytes(pools)
    }

    /// Returns whether a check may start. It holds well before [`Self::is_exceeded`] does, so that a
    /// check is not restarted again and again.
    pub(super) fn admits_check(&self) -> bool {
        self.find_limiting_pools(0).is_none_or(|pools| self.has_room_for_check(pools))
    }

    /// Returns whether the call must drop records.
    pub(super) fn is_exceeded(&mut self) -> bool {
        self.publish_usage();
        self.find_limiting_pools(0).is_some_and(|pools| {
            let free_bytes = self.count_free_held_bytes(pools);
            free_bytes == 0 || self.held.own_bytes > free_bytes.max(HELD_RESERVE_BYTES)
        })
    }

    /// Lets other calls see the changes so far. Call it before waiting.
    pub(super) fn publish_usage(&mut self) {
        self.publish_pools(self.find_limiting_pools(0).is_some());
    }

    fn publish_pools(&mut self, is_counted: bool) {
        let Some(pools) = self.pools else { return };
        self.held.publish_usage(&pools.held_bytes, is_counted);
        for (usage, total_bytes) in self.pending.iter_mut().zip(&pools.pending_bytes) {
            usage.publish_usage(total_bytes, is_counted);
        }
    }
}

impl Drop for BudgetShare<'_> {
    fn drop(&mut self) {
        self.publish_pools(false);
    }
}

/// Estimates the memory of `check` between two steps.
pub(super) fn estimate_check_bytes(check: &PlannedCheck) -> usize {
    let record_bytes = check.list_results().map(estimate_record_bytes);
    size_of_val(check.reads()) + record_bytes.sum::<usize>()
}
