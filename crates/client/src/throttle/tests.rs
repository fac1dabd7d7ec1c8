//! The throttle on explicit time. Shards 0 and 1 are one cell, and shard 2 is another.

use freshledger_protocol::{CredentialId, ObjectKey, Read};

use super::*;
use crate::job::{Class, Work};
use crate::mailbox::Mailbox;

const ALLOWANCE: usize = 10;
const TIMEOUT: Duration = Duration::from_secs(5);

struct Harness {
    throttle: Throttle,
    now: Instant,
    /// The jobs of each call, by call index.
    calls: Vec<Vec<Arc<Job>>>,
}

impl Harness {
    fn new() -> Self {
        let now = Instant::now();
        let throttle = Throttle::new(ALLOWANCE, &[ShardMask(0b011), ShardMask(0b100)], now);
        Self { throttle, now, calls: Vec::new() }
    }

    fn build_job(&self, shard: u8, read_count: usize) -> Arc<Job> {
        let read = Read::Header { object: ObjectKey::for_credential(CredentialId(1)) };
        Arc::new(Job {
            shard: ShardId(shard),
            class: Class::Read,
            work: Work::Reads(vec![read; read_count].into()),
            deadline: self.now + TIMEOUT,
            index: self.calls.len(),
            completions: Arc::new(Mailbox::new()),
            state: Default::default(),
        })
    }

    /// Submits a call with `read_count` reads on each of `shards`, and returns the started jobs.
    fn submit_call(&mut self, shards: &[u8], read_count: usize) -> Vec<(usize, u8)> {
        let jobs: Vec<_> = shards.iter().map(|&shard| self.build_job(shard, read_count)).collect();
        self.calls.push(jobs.clone());
        self.throttle.admit_call(jobs, self.now);
        self.release_jobs()
    }

    fn finish_call(&mut self, call_index: usize, is_answered: bool) -> Vec<(usize, u8)> {
        for job in &self.calls[call_index] {
            job.cancel();
            self.throttle.finish_job(job, is_answered, self.now);
        }
        self.release_jobs()
    }

    /// Returns the call index and the shard of each job that starts.
    fn release_jobs(&mut self) -> Vec<(usize, u8)> {
        self.throttle.release_jobs(self.now).iter().map(|job| (job.index, job.shard.0)).collect()
    }
}

#[test]
fn call_waits_whole_for_a_full_cell_and_other_cells_continue() {
    let mut harness = Harness::new();
    assert_eq!(harness.submit_call(&[0], 1_000), [(0, 0)]);
    assert_eq!(harness.submit_call(&[1, 2], 1), []);
    assert_eq!(harness.submit_call(&[2], 1), [(2, 2)]);
    assert_eq!(harness.finish_call(0, false), [(1, 1), (1, 2)]);
    assert!(!harness.throttle.has_waiting_job());
}

#[test]
fn call_for_a_cell_with_capacity_overtakes_the_calls_for_a_full_cell() {
    let mut harness = Harness::new();
    for shard in [0, 2, 0, 2, 2, 0] {
        harness.submit_call(&[shard], 1_000);
    }
    let mut started_jobs = harness.finish_call(1, false);
    harness.throttle.scan_jobs(harness.now);
    started_jobs.extend(harness.release_jobs());
    assert_eq!(started_jobs, [(3, 2)]);
    assert_eq!(harness.finish_call(0, false), [(2, 0)]);
    assert_eq!(harness.throttle.waiting_job_count, 2);
}

#[test]
fn limit_grows_with_recent_answers_and_decays() {
    let mut harness = Harness::new();
    harness.submit_call(&[0], 100);
    harness.finish_call(0, true);
    let started_count = (0..20).flat_map(|_| harness.submit_call(&[0], 10)).count();
    assert_eq!(started_count, (ALLOWANCE + 100) / 10);
    harness.now += 3 * BACKLOG_DURATION;
    let started_count = (1..=11).flat_map(|index| harness.finish_call(index, false)).count();
    assert_eq!(started_count, 2);
}

#[test]
fn burst_is_served_in_order_and_a_lasting_overload_newest_first() {
    let mut harness = Harness::new();
    (0..4).for_each(|_| drop(harness.submit_call(&[0], 1_000)));
    assert_eq!(harness.finish_call(0, false), [(1, 0)]);
    harness.now += TIMEOUT / 2;
    // The shard has a single answer, so that it does not count as stalled.
    let job = harness.build_job(0, 1);
    harness.throttle.start_job(Arc::clone(&job), harness.now);
    harness.throttle.finish_job(&job, true, harness.now);
    harness.release_jobs();
    assert_eq!(harness.finish_call(1, false), [(3, 0)]);
    assert_eq!(harness.finish_call(3, false), [(2, 0)]);
}

#[test]
fn stalled_shard_gets_no_further_job_and_blocks_no_other_shard() {
    let mut harness = Harness::new();
    harness.submit_call(&[0], ALLOWANCE);
    assert_eq!(harness.submit_call(&[0, 1], 1), []);
    harness.now += STALL_TIMEOUT;
    assert_eq!(harness.release_jobs(), [(1, 1)]);
    assert_eq!(harness.submit_call(&[1], 1), [(2, 1)]);
    assert_eq!(harness.submit_call(&[0], 1), []);
    assert_eq!(harness.finish_call(0, true), [(1, 0), (3, 0)]);
    assert!(!harness.throttle.has_waiting_job());
}

#[test]
fn refusal_resets_the_allowance_which_then_doubles() {
    for (interval_count, expected_count) in [(0, 1), (1, 2), (3, 8), (10_000, ALLOWANCE)] {
        let mut harness = Harness::new();
        harness.throttle.record_refusal(0, harness.now);
        harness.now += interval_count * ALLOWANCE_DOUBLING_INTERVAL;
        assert_eq!((0..20).flat_map(|_| harness.submit_call(&[0], 1)).count(), expected_count);
    }
}

#[test]
fn silent_shard_of_a_refusing_cell_still_counts() {
    let mut harness = Harness::new();
    harness.submit_call(&[0], ALLOWANCE);
    harness.now += STALL_TIMEOUT;
    harness.throttle.record_refusal(0, harness.now);
    assert_eq!(harness.submit_call(&[0, 1], 1), []);
}

#[test]
fn canceled_calls_never_start_and_leave_no_load() {
    let mut harness = Harness::new();
    harness.submit_call(&[0], ALLOWANCE);
    (0..3).for_each(|_| drop(harness.submit_call(&[0], 1)));
    assert_eq!(harness.finish_call(2, false), []);
    assert_eq!(harness.finish_call(0, false), [(1, 0), (3, 0)]);
    assert_eq!(harness.throttle.cells[0].item_count, 2);
}

#[test]
fn full_queue_fails_its_oldest_call() {
    let mut harness = Harness::new();
    harness.submit_call(&[0], ALLOWANCE);
    (0..=QUEUED_JOBS_MAX).for_each(|_| drop(harness.submit_call(&[0], 1)));
    let mut completions = Vec::new();
    harness.calls[1][0].completions.swap_items(&mut completions);
    assert!(matches!(completions[..], [(1, Err(Error::Unavailable(_)))]));
    assert_eq!(harness.throttle.waiting_job_count, QUEUED_JOBS_MAX);
}
