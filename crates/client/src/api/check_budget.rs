//! Bounds the memory of the reads of concurrent batches of checks.
//!
//! The size of a record is unknown until it arrives. So a pending read counts with its largest
//! possible result, in a pool of its cell, and an unavailable cell exhausts only its own pool. The
//! records that checks hold count with their real size, in one further pool. The checks of a batch
//! share ancestors, so a repeated read of one counts by the size that it has had during the call.
//!
//! A call may grow only while it uses less of a pool than is free, which leaves room for other calls.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use freshledger_planner::PlannedCheck;
use freshledger_protocol::limits::{ACCESS_RECORD_LIMIT, IDENTIFIER_BYTES_MAX, SHARD_COUNT_MAX};
use freshledger_protocol::{Entry, ObjectKey, Principal, Read, ShardId};
use freshledger_verifier::{Certified, ProvenRead, ReadResult};
use tokio::sync::Notify;

use super::single_check_budget::{SingleCheckBudget, SingleCheckShare};
use crate::Client;
use crate::call::CallContext;

/// A result without its entries.
pub(super) const RESULT_BYTES: usize = size_of::<ReadResult<Certified>>();
/// The sum of the capacities of all cells' pools.
const PENDING_BYTES_MAX: usize = 320 << 20;
/// The capacity of the pool of held records.
const HELD_BYTES_MAX: usize = 256 << 20;
/// No check starts in this part of that pool, so that started ones can finish. It exceeds the records
/// of the largest check.
const HELD_RESERVE_BYTES: usize = 16 << 20;
/// A document's header and grants, each in a response and decoded.
const ACCESS_READ_BYTES: usize =
    2 * ACCESS_RECORD_LIMIT as usize * (size_of::<Entry>() + IDENTIFIER_BYTES_MAX);
/// What a repeated read of an ancestor counts beyond twice its last size, for its proof and new grants.
const ANCESTOR_SLACK_BYTES: usize = ACCESS_READ_BYTES / 32;
/// The ancestors whose sizes one call records.
const ANCESTOR_SIZES_MAX: usize = 4_096;
/// Any other read of a check, with its proof.
const OTHER_READ_BYTES: usize = 2 << 10;
/// A cell with pending reads is stalled if none of its heads is younger than this.
const STALLED_HEAD_AGE: Duration = Duration::from_secs(1);

/// A bound of 576 MiB on the reads of all batches that share it. Batches of one check instead share
/// 256 MiB beyond the first 256 KiB of each. See [`Client::with_check_budget`].
#[derive(Debug)]
pub struct CheckBudget {
    /// Indexed by cell.
    pending_bytes: [AtomicUsize; SHARD_COUNT_MAX as usize],
    held_bytes: AtomicUsize,
    single_checks: SingleCheckBudget,
}

impl Default for CheckBudget {
    fn default() -> Self {
        let pending_bytes = std::array::from_fn(|_| AtomicUsize::new(0));
        Self {
            pending_bytes,
            held_bytes: AtomicUsize::new(0),
            single_checks: SingleCheckBudget::default(),
        }
    }
}

/// The batch calls of a [`Client`], within a [`CheckBudget`].
#[derive(Debug, Clone, Copy)]
pub struct BudgetedClient<'a> {
    pub(super) client: &'a Client,
    pub(super) budget: Option<&'a CheckBudget>,
}

impl Client {
    /// Returns calls whose checks wait, as a part of their timeout, while `budget` is used up. With
    /// `None`, they equal those of `self`, which bound only the number of reads in each round.
    pub fn with_check_budget<'a>(&'a self, budget: Option<&'a CheckBudget>) -> BudgetedClient<'a> {
        BudgetedClient { client: self, budget }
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
            budget.pending_bytes[index].load(Ordering::Relaxed) > 0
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
struct PoolShare<'a> {
    total_bytes: &'a AtomicUsize,
    capacity: usize,
    own_bytes: usize,
    /// The value of `own_bytes` that `total_bytes` includes.
    published_bytes: usize,
}

impl<'a> PoolShare<'a> {
    fn new(total_bytes: &'a AtomicUsize, capacity: usize) -> Self {
        Self { total_bytes, capacity, own_bytes: 0, published_bytes: 0 }
    }

    fn publish_usage(&mut self) {
        // The addition wraps too, so it also applies a decrease.
        let difference = self.own_bytes.wrapping_sub(self.published_bytes);
        if difference != 0 {
            self.total_bytes.fetch_add(difference, Ordering::Relaxed);
            self.published_bytes = self.own_bytes;
        }
    }

    fn count_free_bytes(&mut self) -> usize {
        self.publish_usage();
        self.capacity.saturating_sub(self.total_bytes.load(Ordering::Relaxed))
    }
}

impl Drop for PoolShare<'_> {
    fn drop(&mut self) {
        self.own_bytes = 0;
        self.publish_usage();
    }
}

/// What a pending read counts in the pool of its cell.
#[derive(Clone, Copy)]
pub(super) struct ReadCharge {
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
    pending: Vec<PoolShare<'a>>,
    held: Option<PoolShare<'a>>,
    /// What a further read of each ancestor counts.
    ancestor_bytes: HashMap<ObjectKey, u32>,
    /// Replaces the pools in a call of one check.
    pub(super) single: Option<SingleCheckShare<'a>>,
    pub(super) avoided_cells: Option<&'a AvoidedCells>,
}

impl<'a> BudgetShare<'a> {
    pub(super) fn new(context: CallContext<'_>, budget: Option<&'a CheckBudget>) -> Self {
        let Some(budget) = budget else { return Self::default() };
        let capacity = PENDING_BYTES_MAX / context.state.get_manifest().cells.len();
        Self {
            pending: budget.pending_bytes.iter().map(|it| PoolShare::new(it, capacity)).collect(),
            held: Some(PoolShare::new(&budget.held_bytes, HELD_BYTES_MAX)),
            ..Self::default()
        }
    }

    pub(super) fn for_single_check(budget: Option<&'a CheckBudget>) -> Self {
        let single = budget.map(|budget| SingleCheckShare::new(&budget.single_checks));
        Self { single, ..Self::default() }
    }

    /// Reserves a single check's step of `reads` beside its `held_bytes`, and clears `hinted_reads`
    /// unless they fit too. Returns whether the step may start.
    pub(super) fn reserve_single_step(
        &mut self,
        held_bytes: usize,
        reads: &[Read],
        hinted_reads: &mut Vec<Read>,
    ) -> bool {
        let Some(share) = &mut self.single else { return true };
        let estimate_read_bytes = |read: &Read| match read {
            Read::Access { object, .. } => share
                .find_ancestor_bytes(object)
                .map_or(ACCESS_READ_BYTES, |it| OTHER_READ_BYTES + 2 * it),
            _ => OTHER_READ_BYTES,
        };
        let [step_bytes, hint_bytes]: [usize; 2] =
            [reads, hinted_reads].map(|reads| reads.iter().map(estimate_read_bytes).sum());
        let admits_hints = share.reserve_step(held_bytes + step_bytes, hint_bytes);
        if admits_hints == Some(false) {
            hinted_reads.clear();
        }
        admits_hints.is_some()
    }

    /// Returns what `read` counts while it is pending.
    pub(super) fn compute_charge(&self, context: CallContext<'_>, read: &Read) -> ReadCharge {
        let charge = ReadCharge::new(context, read);
        let byte_count = self.ancestor_bytes.get(read.object()).copied();
        let byte_count = byte_count.filter(|_| matches!(read, Read::Access { .. }));
        ReadCharge { byte_count: byte_count.unwrap_or(charge.byte_count), ..charge }
    }

    /// Records the size of `record`, if it holds the grants of a document.
    pub(super) fn record_ancestor_size(&mut self, record: &ProvenRead) {
        if let (Some(share), Read::Access { object, .. }) = (&self.single, record.read()) {
            share.record_ancestor_bytes(object, estimate_record_bytes(record));
        }
        if let (Some(_), Read::Access { object, .. }) = (&self.held, record.read())
            && (self.ancestor_bytes.len() < ANCESTOR_SIZES_MAX
                || self.ancestor_bytes.contains_key(object))
        {
            let byte_count = ANCESTOR_SLACK_BYTES + 2 * estimate_record_bytes(record);
            self.ancestor_bytes.insert(*object, byte_count.min(ACCESS_READ_BYTES) as u32);
        }
    }

    /// Returns whether the cell of each of `reads` may get further reads.
    pub(super) fn admits_reads(&mut self, context: CallContext<'_>, reads: &[Read]) -> bool {
        if self.find_avoided_cells(context, reads).is_some() {
            return false;
        }
        self.held.is_none()
            || reads.iter().all(|read| {
                let cell_index = usize::from(ReadCharge::new(context, read).cell_index);
                let share = self.pending.get_mut(cell_index);
                share.is_none_or(|share| share.own_bytes < share.count_free_bytes())
            })
    }

    /// Returns the call's avoided cells if one of `reads` needs one.
    pub(super) fn find_avoided_cells(
        &self,
        context: CallContext<'_>,
        reads: &[Read],
    ) -> Option<&'a AvoidedCells> {
        self.avoided_cells.filter(|cells| reads.iter().any(|it| cells.contains_read(context, it)))
    }

    pub(super) fn add_read(&mut self, charge: ReadCharge) {
        if let Some(share) = self.pending.get_mut(usize::from(charge.cell_index)) {
            share.own_bytes += charge.get_byte_count();
        }
    }

    pub(super) fn remove_read(&mut self, charge: ReadCharge) {
        if let Some(share) = self.pending.get_mut(usize::from(charge.cell_index)) {
            share.own_bytes -= charge.get_byte_count();
        }
    }

    /// Replaces `held_bytes`, one check's part of the held records, by `byte_count`.
    pub(super) fn set_held_bytes(&mut self, held_bytes: &mut usize, byte_count: usize) {
        if let Some(share) = &mut self.held {
            share.own_bytes = share.own_bytes - *held_bytes + byte_count;
        }
        *held_bytes = byte_count;
    }

    /// Returns whether a check may start. It holds well before [`Self::is_exceeded`] does, so that a
    /// check is not restarted again and again.
    pub(super) fn admits_check(&mut self) -> bool {
        let share = self.held.as_mut();
        share.is_none_or(|it| 2 * it.own_bytes + HELD_RESERVE_BYTES < it.count_free_bytes())
    }

    /// Returns whether the call must drop records.
    pub(super) fn is_exceeded(&mut self) -> bool {
        self.held.as_mut().is_some_and(|share| {
            let free_bytes = share.count_free_bytes();
            free_bytes == 0 || share.own_bytes > free_bytes.max(HELD_RESERVE_BYTES)
        })
    }

    /// Lets other calls see the changes so far. Call it before waiting.
    pub(super) fn publish_usage(&mut self) {
        self.pending.iter_mut().chain(&mut self.held).for_each(PoolShare::publish_usage);
    }
}

/// Estimates the memory of `record`.
pub(super) fn estimate_record_bytes(record: &ProvenRead) -> usize {
    let id_bytes = record.entries().iter().map(|entry| match &entry.principal {
        Principal::User(id) | Principal::Service(id) | Principal::Group(id) => id.as_str().len(),
        Principal::Anyone | Principal::Link(_) => 0,
    });
    let key_bytes = record.entries().len() * size_of::<ObjectKey>();
    let parent_bytes = record.parent().map_or(0, |parent| parent.document.as_str().len());
    RESULT_BYTES
        + size_of_val(record.entries())
        + key_bytes
        + id_bytes.sum::<usize>()
        + parent_bytes
}

/// Estimates the memory of `check` between two steps.
pub(super) fn estimate_check_bytes(check: &PlannedCheck) -> usize {
    let record_bytes = check.list_results().map(estimate_record_bytes);
    size_of_val(check.reads()) + record_bytes.sum::<usize>()
}
