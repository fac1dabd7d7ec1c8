//! Bounds the work that a node has accepted and not yet answered.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use freshledger_protocol::wire::{CertifiedRequest, Refusal, ShardRequest};
use freshledger_protocol::{LeafRead, Read};
use prometheus_client::metrics::histogram::Histogram;

use crate::metrics::Metrics;

/// The unit of cost is one point read, which takes a few microseconds to prove. This budget is
/// about a quarter of a second of work, so a whole herd is admitted without a refusal.
const READ_BUDGET_PER_THREAD: usize = 65_536;
/// The cost of a request apart from its reads and writes.
pub(super) const REQUEST_COST: usize = 8;
/// Request bytes that cost as much as one read. It bounds the memory of large writes.
const BYTES_PER_COST: usize = 128;
const WRITE_BUDGET: usize = 131_072;
const RETRY_AFTER_MS: u32 = 20;

/// Each class has a budget of its own, so a herd of reads cannot displace a revocation, and an
/// import cannot either.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Class {
    Read,
    Write,
    Bulk,
}

struct Budget {
    limit: usize,
    used: AtomicUsize,
    latency_seconds: Histogram,
}

pub(super) struct Admission {
    budgets: [Arc<Budget>; 3],
}

/// A share of a budget, held until the request's last response is queued.
pub(crate) struct Permit {
    budget: Arc<Budget>,
    connection_cost: Arc<AtomicUsize>,
    cost: usize,
    admitted_at: Instant,
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.budget.used.fetch_sub(self.cost, Ordering::Relaxed);
        self.connection_cost.fetch_sub(self.cost, Ordering::Relaxed);
        self.budget.latency_seconds.observe(self.admitted_at.elapsed().as_secs_f64());
    }
}

impl Admission {
    pub(super) fn new(thread_count: usize, metrics: &Metrics) -> Self {
        let read_limit = thread_count * READ_BUDGET_PER_THREAD;
        let limits = [("read", read_limit), ("write", WRITE_BUDGET), ("bulk", read_limit / 2)];
        let budgets = limits.map(|(class, limit)| {
            let latency_seconds = metrics.get_latency_histogram(class);
            Arc::new(Budget { limit, used: AtomicUsize::new(0), latency_seconds })
        });
        Self { budgets }
    }

    /// Admits a request while its budget is not exhausted, so a large request cannot starve.
    /// `connection_cost` is what the connection already holds: at most half of a budget.
    pub(super) fn admit(
        &self,
        class: Class,
        cost: usize,
        connection_cost: &Arc<AtomicUsize>,
    ) -> Result<Arc<Permit>, Refusal> {
        let budget = &self.budgets[class as usize];
        let reads = &self.budgets[Class::Read as usize];
        let must_yield =
            class == Class::Bulk && reads.used.load(Ordering::Relaxed) > reads.limit / 64;
        // Bulk work that yields keeps one request at a time, so it still makes progress.
        let limit = if must_yield { 1 } else { budget.limit };
        let reserve = |used| (used < limit).then_some(used + cost);
        if connection_cost.load(Ordering::Relaxed) > budget.limit / 2
            || budget.used.fetch_update(Ordering::Relaxed, Ordering::Relaxed, reserve).is_err()
        {
            return Err(Refusal::Overloaded { retry_after_ms: RETRY_AFTER_MS });
        }
        connection_cost.fetch_add(cost, Ordering::Relaxed);
        let (budget, connection_cost) = (Arc::clone(budget), Arc::clone(connection_cost));
        Ok(Arc::new(Permit { budget, connection_cost, cost, admitted_at: Instant::now() }))
    }
}

/// Returns the class and cost of `request`, whose frame had `frame_bytes` bytes.
pub(super) fn estimate_cost(request: &CertifiedRequest, frame_bytes: usize) -> (Class, usize) {
    let class = match request.shards.iter().any(|shard| !shard.writes.is_empty()) {
        _ if request.is_bulk => Class::Bulk,
        true => Class::Write,
        false => Class::Read,
    };
    let proof_cost: usize = request.shards.iter().map(estimate_proof_cost).sum();
    (class, REQUEST_COST + proof_cost.max(frame_bytes / BYTES_PER_COST))
}

fn estimate_proof_cost(request: &ShardRequest) -> usize {
    // Records and leaves of a range share their hashes and their disk reads.
    const RANGE_ITEMS_PER_COST: u32 = 8;
    let estimate_read_cost = |read: &Read| match read {
        Read::List { limit, .. } => limit.div_ceil(RANGE_ITEMS_PER_COST),
        _ => 1,
    };
    let leaf_cost = match request.leaf_read {
        Some(LeafRead::Range { count, .. }) => count.div_ceil(RANGE_ITEMS_PER_COST),
        Some(LeafRead::History { count, .. }) => count,
        None => 0,
    };
    let read_cost: u32 = request.reads.iter().map(estimate_read_cost).sum();
    1 + request.writes.len() + (read_cost + leaf_cost) as usize
}
