//! Bounds the work that a node has accepted and not yet answered.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Instant;

use freshledger_protocol::limits::{IDENTIFIER_BYTES_MAX, LEAF_READ_BYTES_MAX, WRITE_CHANGES_MAX};
use freshledger_protocol::wire::{CertifiedRequest, Refusal, ShardRequest};
use freshledger_protocol::{CredentialRole, LeafRead, Read};
use prometheus_client::metrics::histogram::Histogram;

use super::queue_limit::QueueLimit;
use crate::metrics::Metrics;

/// The unit of cost is one point read, which takes a few microseconds to prove. This budget is
/// about a quarter of a second of work. A [`QueueLimit`] lowers it while the node is slower than that.
const READ_BUDGET_PER_THREAD: usize = 65_536;
/// The cost of a request apart from its reads and writes.
pub(super) const REQUEST_COST: usize = 8;
/// Request bytes that cost as much as one read. It bounds the memory of large writes.
const BYTES_PER_COST: usize = 128;
/// Bytes of leaves in a response that cost as much as one read, whose proof is about as long.
const LEAF_BYTES_PER_COST: usize = 1_024;
const WRITE_BUDGET: usize = 131_072;
/// About 24 MiB, which leaves space for other writes in the 32 MiB that the core queues for Raft.
const BULK_WRITE_BUDGET: usize = 196_608;
const WRITE_BASE_BUDGET: usize = 65_536;
const STATUS_BUDGET: usize = 8_192;
/// A read's latency counts for at most this multiple of its wait for proofs. A node that is short of
/// CPU delays rounds and proofs alike. A congested network delays only rounds, which any number of
/// reads share, so refusing some would not help.
const PROOF_DELAY_FACTOR: u32 = 4;

/// Each class has a budget of its own, so a herd of reads cannot displace a revocation, and an
/// import cannot either.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Class {
    Read,
    Write,
    /// A writer's request for heads alone, which it needs for the `base_size` of a write. It uses
    /// the read budget first, and its own once that is exhausted.
    WriteBase,
    BulkRead,
    BulkWrite,
    /// Status and manifests, which operators need most while other budgets are exhausted.
    Status,
}

const CLASS_COUNT: usize = Class::Status as usize + 1;

/// The cost that one connection holds in each [`Class`].
pub(super) type ConnectionCosts = Arc<[AtomicUsize; CLASS_COUNT]>;

struct Budget {
    limit: usize,
    used: AtomicUsize,
    queue_limit: QueueLimit,
    latency_seconds: Histogram,
}

pub(super) struct Admission {
    budgets: [Arc<Budget>; CLASS_COUNT],
}

/// A share of a budget, held until the request's last response is queued.
pub(crate) struct Permit {
    budget: Arc<Budget>,
    connection_costs: ConnectionCosts,
    class: Class,
    cost: usize,
    admitted_at: Instant,
    /// The budget's use at that time, with this request.
    queued_cost: usize,
    has_answer: AtomicBool,
}

impl Permit {
    /// Records that a response to the request is queued, whose round ended at `certified_at`.
    pub(super) fn record_answer(&self, certified_at: Instant, now: Instant) {
        let mut latency = now - self.admitted_at;
        if !matches!(self.class, Class::Write | Class::BulkWrite) {
            latency = latency.min(PROOF_DELAY_FACTOR * (now - certified_at));
        }
        if !self.has_answer.swap(true, Ordering::Relaxed) {
            self.budget.queue_limit.record_answer(self.queued_cost, latency, now);
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.budget.used.fetch_sub(self.cost, Ordering::Relaxed);
        self.connection_costs[self.class as usize].fetch_sub(self.cost, Ordering::Relaxed);
        self.budget.latency_seconds.observe(self.admitted_at.elapsed().as_secs_f64());
    }
}

impl Admission {
    pub(super) fn new(thread_count: usize, metrics: &Metrics) -> Self {
        let read_limit = thread_count * READ_BUDGET_PER_THREAD;
        let limits = [
            ("read", read_limit),
            ("write", WRITE_BUDGET),
            ("read", WRITE_BASE_BUDGET),
            ("bulk", read_limit / 2),
            ("bulk", BULK_WRITE_BUDGET),
            ("status", STATUS_BUDGET),
        ];
        let budgets = limits.map(|(label, limit)| {
            let latency_seconds = metrics.get_latency_histogram(label);
            let (used, queue_limit) = (AtomicUsize::new(0), QueueLimit::new(thread_count));
            Arc::new(Budget { limit, used, queue_limit, latency_seconds })
        });
        Self { budgets }
    }

    /// Admits a request while its budget is not exhausted, so a large request cannot starve, and
    /// while its connection holds at most half of that budget.
    pub(super) fn admit(
        &self,
        class: Class,
        cost: usize,
        connection_costs: &ConnectionCosts,
    ) -> Result<Arc<Permit>, Refusal> {
        if class == Class::WriteBase
            && let Ok(permit) = self.admit(Class::Read, cost, connection_costs)
        {
            return Ok(permit);
        }
        let budget = &self.budgets[class as usize];
        let reads = &self.budgets[Class::Read as usize];
        let admitted_at = Instant::now();
        // Even a lowered budget of reads is at least twice this threshold.
        let must_yield = matches!(class, Class::BulkRead | Class::BulkWrite)
            && reads.used.load(Ordering::Relaxed) > reads.limit / 64;
        // Bulk work that yields keeps one request at a time, so it still makes progress.
        let full_limit = budget.limit.min(budget.queue_limit.compute_limit(admitted_at));
        let limit = if must_yield { 1 } else { full_limit };
        let connection_cost = &connection_costs[class as usize];
        let has_share = connection_cost.load(Ordering::Relaxed) <= full_limit / 2;
        let reserve = |used| (has_share && used < limit).then_some(used + cost);
        let Ok(used) = budget.used.fetch_update(Ordering::Relaxed, Ordering::Relaxed, reserve)
        else {
            let retry_after_ms = budget.queue_limit.compute_retry_after().as_millis() as u32;
            return Err(Refusal::Overloaded { retry_after_ms });
        };
        connection_cost.fetch_add(cost, Ordering::Relaxed);
        Ok(Arc::new(Permit {
            budget: Arc::clone(budget),
            connection_costs: Arc::clone(connection_costs),
            class,
            cost,
            admitted_at,
            queued_cost: used + cost,
            has_answer: AtomicBool::new(false),
        }))
    }
}

/// Returns the class and cost of `request`, whose frame had `frame_bytes` bytes.
pub(super) fn estimate_cost(
    request: &CertifiedRequest,
    role: CredentialRole,
    frame_bytes: usize,
) -> (Class, usize) {
    let write_count: usize = request.shards.iter().map(|shard| shard.writes.len()).sum();
    let read_cost: usize = request.shards.iter().map(estimate_read_cost).sum();
    // One write must not move any number of reads into the budget of writes.
    let is_write = write_count >= read_cost.max(1);
    let class = match (request.is_bulk, is_write) {
        (true, true) => Class::BulkWrite,
        (true, false) => Class::BulkRead,
        (false, true) => Class::Write,
        (false, false) if read_cost == 0 && role >= CredentialRole::Writer => Class::WriteBase,
        (false, false) => Class::Read,
    };
    let proof_cost = request.shards.len() + write_count + read_cost;
    (class, REQUEST_COST + proof_cost.max(frame_bytes / BYTES_PER_COST))
}

fn estimate_read_cost(request: &ShardRequest) -> usize {
    // Records of a range share their hashes and their disk reads.
    const LIST_ENTRIES_PER_COST: usize = 8;
    const LARGEST_LEAF_BYTES: usize = WRITE_CHANGES_MAX * IDENTIFIER_BYTES_MAX;
    let estimate_state_cost = |read: &Read| match read {
        Read::List { limit, .. } => (*limit as usize).div_ceil(LIST_ENTRIES_PER_COST),
        _ => 1,
    };
    // The sizes of the leaves are unknown, and a few can fill an answer.
    let estimate_leaf_cost = |count: u32| {
        LEAF_READ_BYTES_MAX.min(count as usize * LARGEST_LEAF_BYTES) / LEAF_BYTES_PER_COST
    };
    let leaf_cost = match request.leaf_read {
        Some(LeafRead::Range { count, .. }) => estimate_leaf_cost(count),
        Some(LeafRead::History { count, .. }) => estimate_leaf_cost(count).max(count as usize),
        None => 0,
    };
    leaf_cost + request.reads.iter().map(estimate_state_cost).sum::<usize>()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use freshledger_protocol::{
        CredentialId, Nonce, ObjectKey, Principal, RequestId, ShardId, Write, WriteBody,
    };

    use super::*;

    const COST: usize = 100;

    fn build_admission() -> Admission {
        Admission::new(1, &Metrics::new())
    }

    /// Admits requests, each from a new connection, until one is refused.
    fn exhaust_budget(admission: &Admission, class: Class) -> Vec<Arc<Permit>> {
        std::iter::from_fn(|| admission.admit(class, COST, &Arc::default()).ok()).collect()
    }

    fn build_request(read_count: usize, write_count: usize, is_bulk: bool) -> CertifiedRequest {
        let read = Read::Header { object: ObjectKey::for_credential(CredentialId(1)) };
        let body = WriteBody::DeleteAccount(Principal::Anyone);
        let write = Write { request_id: RequestId([0; 16]), base_size: 0, if_version: None, body };
        let (reads, writes) = (vec![read; read_count], vec![write; write_count]);
        let shards = vec![ShardRequest { reads, writes, ..ShardRequest::new(ShardId(0), 0) }];
        CertifiedRequest { nonce: Nonce([0; 32]), manifest_version: 1, is_bulk, shards }
    }

    #[test]
    fn other_classes_displace_neither_writes_nor_their_bases() {
        let admission = build_admission();
        let _permits = [Class::BulkWrite, Class::BulkRead, Class::Status, Class::Read]
            .map(|class| exhaust_budget(&admission, class));
        for (class, limit) in [(Class::Write, WRITE_BUDGET), (Class::WriteBase, WRITE_BASE_BUDGET)]
        {
            assert_eq!(exhaust_budget(&admission, class).len(), limit.div_ceil(COST));
        }
    }

    #[test]
    fn slow_round_lowers_the_budget_of_writes_but_not_of_reads() {
        for (class, is_lowered) in [(Class::Read, false), (Class::Write, true)] {
            let admission = build_admission();
            let permit = admission.admit(class, COST, &Arc::default()).unwrap();
            let now = Instant::now() + Duration::from_secs(3_600);
            permit.record_answer(now, now);
            let limit = admission.budgets[class as usize].queue_limit.compute_limit(now);
            assert_eq!(limit < usize::MAX, is_lowered);
        }
    }

    #[test]
    fn slow_answers_lower_a_budget_and_the_share_of_a_connection() {
        for class in [Class::Read, Class::Write, Class::BulkWrite] {
            let admission = build_admission();
            let queue_limit = &admission.budgets[class as usize].queue_limit;
            // The limit outlasts any delay of this test.
            let now = Instant::now() + Duration::from_secs(3_600);
            (0..200).for_each(|_| queue_limit.record_answer(33_500, Duration::from_secs(1), now));
            assert_eq!(exhaust_budget(&admission, class).len(), 10_050_usize.div_ceil(COST));
            let costs = Arc::default();
            let permits: Vec<_> =
                std::iter::from_fn(|| admission.admit(class, COST, &costs).ok()).collect();
            assert_eq!(permits.len(), 5_025_usize.div_ceil(COST));
        }
    }

    #[test]
    fn bulk_work_yields_before_a_lowered_budget_refuses_reads() {
        for class in [Class::BulkRead, Class::BulkWrite] {
            let admission = Admission::new(16, &Metrics::new());
            let queue_limit = &admission.budgets[Class::Read as usize].queue_limit;
            let now = Instant::now() + Duration::from_secs(3_600);
            (0..200).for_each(|_| queue_limit.record_answer(8_000, Duration::from_secs(1), now));
            let _reads = exhaust_budget(&admission, Class::Read);
            assert_eq!(exhaust_budget(&admission, class).len(), 1);
        }
    }

    #[test]
    fn bulk_work_keeps_one_request_while_reads_are_queueing() {
        for class in [Class::BulkRead, Class::BulkWrite] {
            let admission = build_admission();
            let reads = admission.admit(Class::Read, READ_BUDGET_PER_THREAD / 32, &Arc::default());
            assert_eq!(exhaust_budget(&admission, class).len(), 1);
            drop(reads);
            assert!(exhaust_budget(&admission, class).len() > 100);
        }
    }

    #[test]
    fn connection_holds_half_of_a_budget_until_its_permits_are_dropped() {
        let (admission, costs) = (build_admission(), Arc::default());
        let admit = |class| admission.admit(class, COST, &costs);
        for _ in 0..3 {
            let permits: Vec<_> = std::iter::from_fn(|| admit(Class::Read).ok()).collect();
            assert_eq!(permits.len(), (READ_BUDGET_PER_THREAD / 2).div_ceil(COST));
            assert!(admit(Class::Write).is_ok());
            assert_eq!(exhaust_budget(&admission, Class::Read).len(), permits.len());
        }
    }

    #[test]
    fn request_larger_than_its_budget_is_admitted_alone() {
        let admission = build_admission();
        let admit = |cost| admission.admit(Class::Read, cost, &Arc::default());
        let _permit = admit(2 * READ_BUDGET_PER_THREAD).unwrap();
        assert_eq!(admit(1).err(), Some(Refusal::Overloaded { retry_after_ms: 20 }));
    }

    #[test]
    fn class_follows_the_larger_part_of_a_request() {
        use CredentialRole::{Reader, Writer};
        for (read_count, write_count, is_bulk, role, expected) in [
            (0, 0, false, Reader, Class::Read),
            (0, 0, false, Writer, Class::WriteBase),
            (1, 0, false, Writer, Class::Read),
            (1, 1, false, Writer, Class::Write),
            (500, 1, false, Writer, Class::Read),
            (0, 0, true, Writer, Class::BulkRead),
            (0, 1, true, Writer, Class::BulkWrite),
        ] {
            let request = build_request(read_count, write_count, is_bulk);
            let expected_cost = REQUEST_COST + 1 + read_count + write_count;
            assert_eq!(estimate_cost(&request, role, 0), (expected, expected_cost));
        }
    }

    #[test]
    fn cost_covers_large_frames_and_large_leaves() {
        let mut request = build_request(0, 0, false);
        assert!(estimate_cost(&request, CredentialRole::Writer, 1 << 20).1 > 8_192);
        request.shards[0].leaf_read = Some(LeafRead::Range { start: 0, count: 9 });
        assert!(estimate_cost(&request, CredentialRole::Reader, 0).1 > 2_048);
    }
}
